//! Expressions whose values are far larger than the rows that they are made from.

use crate::check_workers;
use crate::common::{Cluster, duckdb};

/// Each makes 20 kB or more of a row, which is 80 MB of a batch.
const GROWING: [&str; 7] = [
    "repeat(s, 5000 + n % 7)",
    "lpad(s, 20000 + n::INT, 'ab')",
    "replace(replace(s, '0', repeat('1', 100)), '1', repeat('2', 200))",
    "regexp_replace(s, '.', repeat('x', 5000), 'g')",
    "s || repeat('a', 10000) || s || repeat('b', 10000)",
    "CASE WHEN n % 9 > 0 THEN repeat('a', 30000) ELSE s END",
    "upper(long)",
];

#[test]
fn strings_that_grow_stay_within_the_cap() {
    let cluster = Cluster::start(1);
    let path = cluster.path("t.parquet");
    let rows =
        "SELECT i AS n, lpad(i::VARCHAR, 5, '0') AS s, repeat('ab', 10000) AS long FROM range(5000) t(i)";
    duckdb(&format!("COPY ({rows}) TO '{path}'"));
    let run = |sql: &str| cluster.run(&["run", sql, "--table", &format!("t={path}"), "--format", "csv"]);
    let check = |sql: &str| {
        let expected = duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {sql}"));
        assert_eq!(run(sql).succeeded().stdout.lines().skip(1).collect::<Vec<_>>(), expected, "{sql}");
        check_workers(&cluster);
    };
    for value in GROWING {
        check(&format!("SELECT sum(length({value})) FROM t"));
    }
    check("SELECT s FROM t GROUP BY s HAVING length(repeat(s, 5000 + min(n))) > 49990 ORDER BY s");
    run("SELECT max(repeat(s, n * 1000000)) FROM t").ended_with(1, "too large for the memory cap");
    check_workers(&cluster);
}
