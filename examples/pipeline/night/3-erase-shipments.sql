-- Their customers have asked to be forgotten.
DELETE FROM scans WHERE shipment_id IN (SELECT shipment_id FROM erasures)
