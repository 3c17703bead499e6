-- Each day's totals by region, and for all regions together. pipeline.sh fills in the dates.
WITH unique_scans AS (
    -- A scanner that gets no acknowledgement sends its scan again, so only received_at differs.
    SELECT scan_id, day, depot, shipment_id, charge, dwell_minutes, min(received_at) AS received_at
    FROM scans
    WHERE day BETWEEN DATE '{first_day}' AND DATE '{last_day}'
    GROUP BY scan_id, day, depot, shipment_id, charge, dwell_minutes
),
regions AS (
    -- A depot that is listed twice must not count twice.
    SELECT depot, CASE WHEN min(region) = max(region) THEN min(region) END AS region FROM depots GROUP BY depot
),
located_scans AS (
    -- A new depot may scan parcels before it is in the list.
    SELECT unique_scans.*, coalesce(regions.region, 'unknown') AS region
    FROM unique_scans LEFT JOIN regions ON unique_scans.depot = regions.depot
),
day_totals AS (
    SELECT day,
           CASE WHEN GROUPING(region) = 1 THEN 'all' ELSE region END AS area,
           count(*) AS scans,
           count(DISTINCT shipment_id) AS shipments,
           sum(charge) AS charge,
           percentile_disc(0.95) WITHIN GROUP (ORDER BY dwell_minutes) AS dwell_minutes_p95,
           max(received_at) AS last_received
    FROM located_scans
    GROUP BY GROUPING SETS ((day, region), (day))
)
-- Only the days that have a row are replaced, so a day with no scans gets one too.
SELECT days.day, coalesce(area, 'all') AS area, coalesce(scans, 0) AS scans, coalesce(shipments, 0) AS shipments,
       charge, dwell_minutes_p95, last_received
FROM (VALUES {days}) AS days(day) LEFT JOIN day_totals ON days.day = day_totals.day
