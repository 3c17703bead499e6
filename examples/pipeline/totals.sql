-- Each day's totals by region, and for all regions together. pipeline.sh fills in the two dates.
WITH unique_scans AS (
    -- A scanner that gets no acknowledgement sends its scan again, so only received_at differs.
    SELECT scan_id, day, depot, shipment_id, charge, dwell_minutes, min(received_at) AS received_at
    FROM scans
    WHERE day BETWEEN DATE '{first_day}' AND DATE '{last_day}'
    GROUP BY scan_id, day, depot, shipment_id, charge, dwell_minutes
),
located_scans AS (
    -- A new depot may scan parcels before it is in the list.
    SELECT unique_scans.*, coalesce(depots.region, 'unknown') AS region
    FROM unique_scans LEFT JOIN depots ON unique_scans.depot = depots.depot
)
SELECT day,
       CASE WHEN GROUPING(region) = 1 THEN 'all' ELSE region END AS area,
       count(*) AS scans,
       count(DISTINCT shipment_id) AS shipments,
       sum(charge) AS charge,
       percentile_disc(0.95) WITHIN GROUP (ORDER BY dwell_minutes) AS dwell_minutes_p95,
       max(received_at) AS last_received
FROM located_scans
GROUP BY GROUPING SETS ((day, region), (day))
