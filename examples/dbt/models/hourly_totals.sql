{{ config(materialized='incremental', unique_key=['hour', 'band']) }}

SELECT hour, band, count(*) AS scans
FROM {{ ref('banded_scans') }}
{% if is_incremental() %}
-- The latest hour may have been incomplete.
WHERE hour >= (SELECT max(hour) FROM {{ this }})
{% endif %}
GROUP BY hour, band
