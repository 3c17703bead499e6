-- A scanner that was offline uploads its scans in batches. Some have arrived before, some are corrected, and some withdrawn.
MERGE INTO scans
USING (
    SELECT DATE '{day}' AS day, scan.id AS scan_id, scanner.depot, scan.shipment_id,
           -- These charges replace those that the step before has refunded.
           scan.charge - CASE WHEN scan.dwell_minutes > 600 THEN 1.00 ELSE 0 END AS charge,
           scan.dwell_minutes, received_at, scan.is_withdrawn
    FROM uploads, UNNEST(batch) AS u(scan)
    WHERE NOT EXISTS (SELECT 1 FROM erasures WHERE erasures.shipment_id = scan.shipment_id)
    QUALIFY row_number() OVER (PARTITION BY scan.id ORDER BY received_at DESC) = 1
) AS late
-- The day keeps the files of all other days from being searched.
ON scans.scan_id = late.scan_id AND scans.day = DATE '{day}'
WHEN MATCHED AND late.is_withdrawn THEN DELETE
WHEN MATCHED THEN UPDATE SET charge = late.charge, dwell_minutes = late.dwell_minutes
WHEN NOT MATCHED AND late.is_withdrawn IS NOT TRUE THEN
    INSERT VALUES (late.day, late.scan_id, late.depot, late.shipment_id, late.charge, late.dwell_minutes, late.received_at)
