{{ config(materialized='incremental', unique_key=['hour', 'band']) }}

SELECT hour, band, count(*) AS scans
FROM {{ ref('banded_scans') }}
{% if is_incremental() %}
-- The latest hour may have been incomplete, and an empty table has none.
WHERE hour >= (SELECT coalesce(max(stored.hour), DATE '1900-01-01') FROM {{ this }} AS stored)
{% endif %}
GROUP BY hour, band
