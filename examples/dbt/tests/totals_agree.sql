SELECT *
FROM (SELECT sum(scans) AS by_depot FROM {{ ref('depot_totals') }}),
     (SELECT sum(scans) AS by_hour FROM {{ ref('hourly_totals') }})
WHERE by_depot IS DISTINCT FROM by_hour
