//! Every topology of an exchange gives the same answer.

use serde_json::Value;

use crate::check_workers;
use crate::common::{Cluster, duckdb, read_json};

/// The last rows share one value, which makes one sub-bucket far larger than the rest.
const ROWS: &str = "SELECT i % 1000 AS k, 'name ' || i % 7 AS s, i % 13 AS n, \
    CASE WHEN i % 97 > 0 THEN least(i // 3, 1990000) * 7919 END AS v FROM range(6000000) t(i)";

#[test]
fn a_reduce_side_merge_is_exact_and_sends_each_row_once() {
    let cluster = Cluster::start(4);
    let path = cluster.path("t.parquet");
    let report = cluster.path("report.json");
    duckdb(&format!("COPY ({ROWS}) TO '{path}'"));
    let queries = [
        "SELECT k, s, count(DISTINCT v), sum(n) FROM t GROUP BY GROUPING SETS (k, s) ORDER BY k NULLS LAST, s",
        "SELECT s, count(DISTINCT v::VARCHAR || s), count(DISTINCT v + n), max(s) FROM t GROUP BY s ORDER BY s",
    ];
    let mut undisturbed_runs = 0;
    for sql in queries {
        let expected =
            duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {sql}")).join("\n").replace("None", "");
        let run = |merges: &str| {
            let table = format!("t={path}");
            let options = ["--table", &table, "--format", "csv", "--report", &report, "--compress", "true"];
            let answer = cluster.run(&[&["run", sql, "--merge-on-reducers", merges], &options[..]].concat());
            assert_eq!(
                answer.succeeded().stdout.lines().skip(1).collect::<Vec<_>>().join("\n"),
                expected,
                "{sql}"
            );
            let report = read_json(&report);
            assert_eq!(report["shuffle"]["levels"], 1);
            report
        };
        run("false");
        let report = run("true");
        // A straggler's speculative attempt, a redone task and a fragment may fetch rows that have been sent before.
        let is_undisturbed = |stage: &Value| stage["split"] == 0 && stage["redone"] == 0;
        let [map, merge, reduce, ..] = &report["stages"].as_array().unwrap()[..] else { panic!("{report}") };
        let bytes = |stage: &Value, name: &str| stage[name].as_u64().unwrap();
        let (made, fetched) = (bytes(map, "run_bytes"), bytes(merge, "received_bytes"));
        if report["redone"]["backup_attempts"] == 0 && [map, merge, reduce].into_iter().all(is_undisturbed) {
            assert!(
                made / 2 < fetched && fetched < made / 10 * 9,
                "{fetched} of {made} bytes; a quarter are local"
            );
            assert_eq!(bytes(reduce, "received_bytes"), 0, "{reduce}");
            undisturbed_runs += 1;
        }
    }
    assert!(undisturbed_runs > 0, "no run could show that its rows were sent once");
    check_workers(&cluster);
}

/// One value has most of the rows, but none at the start of a row group, which is all that the sample reads.
const ROWS_WITH_A_HIDDEN_HOT_VALUE: &str = "SELECT hash(i) % 5000 AS k, 'name ' || i % 7 AS s, hash(i + 1) % 99991 AS n, \
    CASE WHEN i % 500000 > 100000 AND i % 5 > 0 THEN 42 WHEN i % 97 > 0 THEN (hash(i // 3) >> 30)::BIGINT END AS v";

#[test]
fn a_hot_value_that_the_sample_misses_is_split_in_every_topology() {
    let cluster = Cluster::start(4);
    let folder = cluster.path("t");
    let report = cluster.path("report.json");
    std::fs::create_dir(&folder).unwrap();
    for file in 0..12 {
        let rows =
            format!("{ROWS_WITH_A_HIDDEN_HOT_VALUE} FROM range({file} * 500000, ({file} + 1) * 500000) t(i)");
        duckdb(&format!("COPY ({rows}) TO '{folder}/{file}.parquet' (ROW_GROUP_SIZE 500000)"));
    }
    let sql = "SELECT s, k, count(*), sum(n), count(DISTINCT v), sum(DISTINCT v), count(DISTINCT n) FROM t \
        GROUP BY ROLLUP (s, k) ORDER BY s NULLS LAST, k NULLS LAST";
    let expected =
        duckdb(&format!("CREATE VIEW t AS FROM '{folder}/*.parquet'; {sql}")).join("\n").replace("None", "");
    for topology in [["--merge-on-reducers", "false"], ["--merge-on-reducers", "true"], ["--levels", "2"]] {
        let table = format!("t={folder}");
        let options = ["run", sql, "--table", &table, "--format", "csv", "--report", &report];
        let answer = cluster.run(&[&options[..], &topology].concat()).succeeded();
        assert!(answer.stdout.lines().skip(1).eq(expected.lines()), "{topology:?}");
        let report = read_json(&report);
        let stages = report["stages"].as_array().unwrap();
        let distinct = stages.iter().find(|stage| stage["name"] == "distinct").unwrap();
        assert!(
            distinct["split"] == 1 && distinct["fragments"].as_u64() > Some(4),
            "{topology:?}: {distinct}"
        );
    }
    check_workers(&cluster);
}

/// Two columns drift, and most have outliers, in rows that share their values with ordinary ones. The last file's
/// weights and ids are unlike any that the sample sees.
const ROWS_WITH_OUTLIERS: &str = "SELECT \
    CASE WHEN odd = 0 THEN -h WHEN i > 2900000 THEN h ELSE h >> 25 END AS id, \
    CASE WHEN odd = 1 THEN 'odd ' || i ELSE 'depot ' || hash(i) % 300 END AS depot, \
    CASE WHEN odd = 2 THEN -i ELSE (hash(floor(pow(9000, h % 1000 / 1000))) >> 24)::BIGINT END AS customer, \
    CASE WHEN odd = 3 THEN NULL WHEN i > 2950000 THEN i << 20 ELSE 1 << (h % 15) END AS weight, \
    CASE WHEN odd = 4 THEN 1 ELSE 1700000000000 + 1000 * (i + hash(i) % 500)::BIGINT END AS rising, \
    CASE WHEN odd = 5 THEN 1099511627776 ELSE -i END AS falling \
    FROM (SELECT i, (hash(i % 700000) >> 1)::BIGINT AS h, hash(i + 1) % 4000 AS odd";

#[test]
fn rows_that_miss_the_plans_layout_meet_those_that_fit_it_in_every_topology() {
    let cluster = Cluster::start(4);
    let folder = cluster.path("t");
    std::fs::create_dir(&folder).unwrap();
    for file in 0..6 {
        let rows = format!("{ROWS_WITH_OUTLIERS} FROM range({file} * 500000, ({file} + 1) * 500000) t(i))");
        duckdb(&format!("COPY ({rows}) TO '{folder}/{file}.parquet' (ROW_GROUP_SIZE 500000)"));
    }
    let sql = "SELECT depot, customer, count(DISTINCT id), count(weight), sum(weight), min(rising), max(rising), \
        min(falling), count(DISTINCT id % 1000003) FROM t \
        GROUP BY GROUPING SETS (depot, customer, (depot, customer)) HAVING count(*) > 50 OR grouping(depot, customer) > 0 \
        ORDER BY depot NULLS LAST, customer NULLS LAST";
    let expected =
        duckdb(&format!("CREATE VIEW t AS FROM '{folder}/*.parquet'; {sql}")).join("\n").replace("None", "");
    let table = format!("t={folder}");
    for topology in [["--merge-on-reducers", "false"], ["--merge-on-reducers", "true"], ["--levels", "2"]] {
        for compresses in ["true", "false"] {
            let options = ["run", sql, "--table", &table, "--format", "csv", "--compress", compresses];
            let answer = cluster.run(&[&options[..], &topology].concat()).succeeded();
            assert!(answer.stdout.lines().skip(1).eq(expected.lines()), "{topology:?}, {compresses}");
        }
    }
    check_workers(&cluster);
}
