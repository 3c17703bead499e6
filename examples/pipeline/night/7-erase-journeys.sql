-- The journeys of earlier nights were listed before these shipments were erased.
DELETE FROM journeys WHERE journeys.shipment_id IN (SELECT erasures.shipment_id FROM erasures)
