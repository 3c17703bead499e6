//! Forms of the rollup that use different operators, and all have the same answer.

use tidewater_datagen::ROLLUP;

use crate::history::{QueryForm, RollupRequest};

pub const INPUT_TABLE: &str = "audit_scans";
/// An extra column of a partitioned result, which the answer's fingerprint ignores.
pub const PARTITION_COLUMN: &str = "part";

/// The weights' sums are exact as doubles, and the charges' are within far
/// less than half a cent.
const STRINGS_AND_DOUBLES: &str = "
    SELECT route_id, depot, CAST(substr(customer, 10) AS BIGINT) AS customer_id,
           GROUPING(route_id, depot, customer) AS level,
           count(*) AS scans,
           CAST(sum(weight) * 1024 AS BIGINT) AS weight_g,
           CAST(round(sum(price), 2) AS DECIMAL(18, 2)) AS charge,
           min(scanned_at) AS first_scan,
           max(scanned_at) AS last_scan,
           count(DISTINCT shipment) AS shipments
    FROM (SELECT route_id, depot, scanned_at,
                 'customer-' || CAST(customer_id AS VARCHAR) AS customer,
                 'SHP-' || CAST(shipment_id AS VARCHAR) AS shipment,
                 CAST(weight_g AS DOUBLE) / 1024 AS weight,
                 CAST(charge AS DOUBLE) AS price
          FROM scans)
    GROUP BY GROUPING SETS ((route_id), (depot), (customer))";

/// The first semi join drops scans if its dimension lacks any split, since most
/// customers are rare. The left join finds no match, so it must keep each group exactly once.
const PIPELINE: &str = "
    SELECT route_id, depot, customer_id,
           GROUPING(route_id, depot, customer_id) AS level,
           sum(scans) AS scans,
           sum(weight_g) AS weight_g,
           sum(charge) AS charge,
           min(first_scan) AS first_scan,
           max(last_scan) AS last_scan,
           count(DISTINCT shipment_id) AS shipments
    FROM (SELECT shipment_id, route_id, depot, customer_id, count(*) AS scans, sum(weight_g) AS weight_g,
                 sum(charge) AS charge, min(scanned_at) AS first_scan, max(scanned_at) AS last_scan
          FROM (SELECT * FROM scans WHERE charge < 20 UNION ALL SELECT * FROM scans WHERE charge >= 20)
          WHERE customer_id IN (SELECT customer_id FROM scans)
          GROUP BY shipment_id, route_id, depot, customer_id)
    LEFT JOIN (SELECT shipment_id AS light_shipment FROM scans WHERE weight_g < 60) ON shipment_id = -1 - light_shipment
    WHERE light_shipment IS NULL AND depot IN (SELECT depot FROM scans)
    GROUP BY GROUPING SETS ((route_id), (depot), (customer_id))";

/// Every group passes HAVING, unless its sketch, its variance or its `bool_and` is wrong.
const AGGREGATES: &str = "
    SELECT route_id, depot, customer_id,
           GROUPING(route_id, depot, customer_id) AS level,
           count_if(weight_g > -1) AS scans,
           sum(weight_g) AS weight_g,
           sum(charge) AS charge,
           percentile_disc(0) WITHIN GROUP (ORDER BY scanned_at) AS first_scan,
           arg_max(scanned_at, scanned_at) AS last_scan,
           count(DISTINCT (shipment_id, shipment_id % 7)) AS shipments
    FROM scans
    GROUP BY GROUPING SETS ((route_id), (depot), (customer_id))
    HAVING approx_count_distinct(shipment_id % 16) = count(DISTINCT shipment_id % 16) AND bool_and(weight_g > -1)
       AND abs(var_pop(weight_g % 2) - avg(weight_g % 2) * (1 - avg(weight_g % 2))) < 1e-9";

/// Returns the SQL of a request.
///
/// A request id is refused with different SQL, so the text cannot identify the submission. The rows carry the
/// time at which the job was planned instead, which falls within exactly one submission.
pub fn tagged_rollup(run: &RollupRequest) -> String {
    let rollup = match run.form {
        QueryForm::Plain => ROLLUP,
        QueryForm::StringsAndDoubles => STRINGS_AND_DOUBLES,
        QueryForm::Pipeline => PIPELINE,
        QueryForm::Aggregates => AGGREGATES,
    };
    let mut tags = format!("SELECT {} AS request, now() AS planned,", run.write_id.request);
    if run.is_partitioned {
        tags += &format!(" count(*) % 3 AS {PARTITION_COLUMN},");
    }
    rollup.replacen("SELECT", &tags, 1).replace("FROM scans", &format!("FROM {INPUT_TABLE}"))
}
