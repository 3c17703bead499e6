SELECT date_trunc('hour', scanned_at) AS hour, depot, band, shipment_id, weight_g
FROM {{ source('raw', 'scans') }}
JOIN {{ ref('weight_bands') }} ON weight_g >= from_g AND weight_g < to_g
