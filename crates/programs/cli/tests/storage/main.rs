//! Tests against a real S3 server, Hive-style partitions, pruning and Spark's files.

#[path = "../common/mod.rs"]
mod common;

mod changes;
mod delta_output;
mod direct;
mod export;
mod lake;
mod output;
mod partitions;
mod proxy;
mod publishing;
mod reading;
mod refusals;
mod retries;
mod server;
mod spark;
mod spark_dialect;
mod temp_files;
mod written_types;

use common::{Cluster, duckdb, read_json};
use serde_json::Value;

/// Runs a query whose values contain no comma. Returns its sorted rows and its report.
#[track_caller]
fn answer(cluster: &Cluster, sql: &str, flags: &[&str]) -> (Vec<String>, Value) {
    let report = cluster.path("report.json");
    let outcome = cluster.run(&[&["run", sql, "--format", "csv", "--report", &report], flags].concat());
    let mut rows: Vec<String> = outcome.succeeded().stdout.lines().skip(1).map(String::from).collect();
    rows.sort();
    (rows, read_json(&report))
}

/// Returns DuckDB's rows for a query in which `t` is `source`, formatted as [`answer`] formats them.
#[track_caller]
fn reference(source: &str, sql: &str) -> Vec<String> {
    let as_text = "SELECT coalesce(COLUMNS(*)::VARCHAR, '')";
    let mut rows = duckdb(&format!("CREATE VIEW t AS FROM {source}; {as_text} FROM ({sql})"));
    assert!(!rows.is_empty(), "{sql} checks nothing");
    rows.sort();
    rows
}
