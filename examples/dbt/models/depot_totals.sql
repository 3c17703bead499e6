{{ config(materialized='table') }}

SELECT depot, count(*) AS scans, count(DISTINCT shipment_id) AS shipments, kilograms(sum(weight_g)) AS kg
FROM {{ ref('banded_scans') }}
GROUP BY depot
