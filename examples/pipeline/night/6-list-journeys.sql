INSERT OVERWRITE journeys PARTITION (day = DATE '{day}')
SELECT shipment_id, array_agg(depot ORDER BY received_at, scan_id) FROM scans WHERE day = DATE '{day}' GROUP BY shipment_id
