-- Their customers have asked to be forgotten. Without its table's name, a column that the subquery lacks would be the scan's own.
DELETE FROM scans WHERE scans.shipment_id IN (SELECT erasures.shipment_id FROM erasures)
