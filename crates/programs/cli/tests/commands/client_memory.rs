//! Sorts, joins and aggregations that are larger than the memory of both the client and the worker.

use crate::common::{Cluster, Outcome, check_workers, duckdb};

/// Runs a query over about 140 MB of rows, with 256 MiB for the planner.
fn run_in_little_memory(cluster: &Cluster, sql: &str) -> Outcome {
    let input = cluster.path("rows.parquet");
    duckdb(&format!("COPY (SELECT i, hash(i)::VARCHAR AS s FROM range(4500000) AS r(i)) TO '{input}'"));
    let (table, output) = (format!("--table=t={input}"), cluster.path("output"));
    cluster.run(&["run", sql, &table, "--output", &output, "--planning-memory=256MiB"])
}

#[test]
fn a_sort_that_does_not_fit_spills() {
    let cluster = Cluster::start(1);
    run_in_little_memory(&cluster, "SELECT i, s FROM t ORDER BY s, s || s").succeeded();
    let output = format!("'{}/*.parquet'", cluster.path("output"));
    let pairs = format!("SELECT i, s < lag(s) OVER () AS is_out_of_order FROM {output}");
    let check = "count(DISTINCT i) = 4500000 AND count(*) = 4500000 AND NOT bool_or(is_out_of_order)";
    assert_eq!(duckdb(&format!("SELECT {check} FROM ({pairs})")), duckdb("SELECT true"));
}

#[test]
fn the_inputs_of_a_sorted_union_share_the_memory() {
    let cluster = Cluster::start(1);
    let inputs = Vec::from_iter((0..4).map(|part| format!("SELECT i, s FROM t WHERE i % 4 = {part}")));
    run_in_little_memory(&cluster, &format!("{} ORDER BY s", inputs.join(" UNION ALL "))).succeeded();
    let rows = format!("SELECT count(DISTINCT i) FROM '{}/*.parquet'", cluster.path("output"));
    assert_eq!(duckdb(&rows), duckdb("SELECT 4500000"));
}

#[test]
fn a_join_that_does_not_fit_spills() {
    let cluster = Cluster::start(1);
    let sql = "SELECT a.i, b.s FROM t AS a FULL JOIN t AS b ON a.s = b.s";
    run_in_little_memory(&cluster, sql).succeeded();
    let right =
        format!("SELECT count(*) FROM '{}/*.parquet' WHERE s = hash(i)::VARCHAR", cluster.path("output"));
    assert_eq!(duckdb(&right), duckdb("SELECT 4500000"));
    check_workers(&cluster);
}

#[test]
fn exact_averages_that_do_not_fit_spill() {
    let cluster = Cluster::start(1);
    let input = cluster.path("rows.parquet");
    duckdb(&format!("COPY (SELECT i FROM range(1000000) AS r(i)) TO '{input}'"));
    let table = format!("--table=t={input}");
    for (name, value) in [("integers", "avg(i)"), ("both", "(avg(i) + sum(i * 1e0)) / 2")] {
        let sql = format!("SELECT i, {value} AS mean FROM (SELECT i FROM t LIMIT 1000000) GROUP BY i");
        let output = cluster.path(name);
        cluster.run(&["run", &sql, &table, "--output", &output, "--planning-memory=128MiB"]).succeeded();
        let right = format!("SELECT count(*) FROM '{output}/*.parquet' WHERE mean = i");
        assert_eq!(duckdb(&right), duckdb("SELECT 1000000"));
    }
}
