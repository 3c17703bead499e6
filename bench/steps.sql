-- The steps of a parcel carrier's night, over the tables of `tidewater scans write --realistic`.

-- rollup
SELECT route_id, depot, day, count(*) n, sum(charge) charge, count(DISTINCT shipment_id) shipments FROM scans GROUP BY GROUPING SETS ((route_id),(depot),(day));

-- backfill
SELECT day, region, count(*) n, count(DISTINCT shipment_id) s, sum(charge) c, percentile_disc(0.95) WITHIN GROUP (ORDER BY weight_g) p FROM scans LEFT JOIN depots USING (depot) GROUP BY 1,2;

-- dedupe
SELECT * FROM scans QUALIFY row_number() OVER (PARTITION BY scan_id ORDER BY received_at DESC) = 1;

-- join_enrich
SELECT s.scan_id, s.depot, s.scanned_at, h.customer_id, h.service, h.dest_zip, h.promised_at FROM scans s LEFT JOIN shipments h ON s.shipment_id = h.shipment_id;

-- join_agg
SELECT s.depot, h.service, count(*) n, count(*) FILTER (WHERE s.scanned_at > h.promised_at) late FROM scans s LEFT JOIN shipments h ON s.shipment_id = h.shipment_id GROUP BY 1,2;

-- dwell
WITH d AS (SELECT depot, epoch(scanned_at) - epoch(lag(scanned_at) OVER (PARTITION BY shipment_id ORDER BY scanned_at, scan_id)) AS dwell FROM scans WHERE shipment_id IS NOT NULL) SELECT depot, count(dwell) n, round(avg(dwell),3) a, max(dwell) m FROM d GROUP BY depot;

-- dwell_p95
WITH d AS (SELECT depot, epoch(scanned_at) - epoch(lag(scanned_at) OVER (PARTITION BY shipment_id ORDER BY scanned_at, scan_id)) AS dwell FROM scans WHERE shipment_id IS NOT NULL) SELECT depot, percentile_disc(0.95) WITHIN GROUP (ORDER BY dwell) p95 FROM d GROUP BY depot;

-- sessions
WITH a AS (SELECT scanner_id, scanned_at, CASE WHEN scanned_at <= lag(scanned_at) OVER (PARTITION BY scanner_id ORDER BY scanned_at) + INTERVAL 3 HOUR THEN 0 ELSE 1 END AS is_new FROM scans), b AS (SELECT *, sum(is_new) OVER (PARTITION BY scanner_id ORDER BY scanned_at) AS sess FROM a) SELECT scanner_id, sess, min(scanned_at) t0, max(scanned_at) t1, count(*) n FROM b GROUP BY 1,2;

-- running
SELECT scan_id, depot, sum(weight_g) OVER (PARTITION BY depot ORDER BY scanned_at) running_g, rank() OVER (PARTITION BY depot ORDER BY scanned_at) r FROM scans;

-- share
SELECT scan_id, depot, sum(weight_g) OVER (PARTITION BY depot) total_g, percent_rank() OVER (PARTITION BY depot ORDER BY weight_g) pr FROM scans;

-- top10
SELECT * FROM (SELECT depot, scan_id, weight_g, row_number() OVER (PARTITION BY depot ORDER BY weight_g DESC, scan_id) rn FROM scans) t WHERE rn <= 10;

-- path
SELECT shipment_id, string_agg(depot, '>' ORDER BY scanned_at, scan_id) AS path FROM scans WHERE shipment_id > 0 GROUP BY 1;

-- etl
SELECT scan_id, shipment_id, lower(depot) depot, scanned_at, weight_g*2 w, payload, event FROM scans WHERE event <> 'SORT';

-- sort
SELECT * FROM scans ORDER BY depot, scanned_at;

-- unscanned
SELECT service, count(*) n FROM shipments h WHERE NOT EXISTS (SELECT 1 FROM scans s WHERE s.shipment_id = h.shipment_id AND s.event = 'DELIVERED') GROUP BY 1;
