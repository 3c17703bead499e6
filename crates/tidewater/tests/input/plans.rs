//! Inputs for which a careless plan would be slow, or too large.

use crate::check_workers;
use crate::common::{Cluster, duckdb};

#[test]
fn large_dictionaries_get_memory_within_the_cap() {
    let cluster = Cluster::start(1);
    let (path, output) = (cluster.path("t.parquet"), cluster.path("output"));
    let rows =
        "SELECT md5((hash(i) % 300000 + i // 1000000 * 300000)::VARCHAR) AS s FROM range(3000000) t(i)";
    let layout =
        "ROW_GROUP_SIZE 1000000, DICTIONARY_SIZE_LIMIT 1000000, STRING_DICTIONARY_PAGE_SIZE_LIMIT 100000000";
    duckdb(&format!("COPY ({rows}) TO '{path}' (COMPRESSION zstd, {layout})"));
    let (sql, table) = ("SELECT s, count(*) FROM t GROUP BY s", format!("t={path}"));
    let plan = cluster.run(&["run", &format!("EXPLAIN {sql}"), "--table", &table]).succeeded().stdout.clone();
    assert!(plan.contains(", dictionaries "), "{plan}");
    cluster.run(&["run", sql, "--table", &table, "--output", &output, "--split-size", "1GiB"]).succeeded();
    check_workers(&cluster);
    let missing = format!("SELECT count(*) FROM (({sql}) EXCEPT FROM '{output}/*.parquet')");
    assert_eq!(duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {missing}")), ["0"]);
}

#[test]
fn groups_are_spread_though_the_filter_refuses_all_of_the_sample() {
    let cluster = Cluster::start(2);
    let path = cluster.path("t.parquet");
    duckdb(&format!(
        "COPY (SELECT i, repeat(md5(i::VARCHAR), 4) AS s FROM range(2000000) t(i)) TO '{path}' (ROW_GROUP_SIZE 2000000)"
    ));
    let sql = "EXPLAIN SELECT s, count(*) FROM t WHERE i > 1000000 GROUP BY s";
    let plan = cluster.run(&["run", sql, "--table", &format!("t={path}")]).succeeded().stdout.clone();
    assert!(plan.contains(" ranges") && !plan.contains(" 1 range"), "{plan}");
}
