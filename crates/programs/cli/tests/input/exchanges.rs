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
        check_rows_were_sent_once(&cluster, &run("true"));
    }
    check_workers(&cluster);
}

/// Checks the traffic of a reduce-side merge on four workers. On a busy machine the scheduler may repeat a task or
/// move it away from its owner, so the bounds widen by one part for each such attempt, and for each
/// time that an owner was out of service.
fn check_rows_were_sent_once(cluster: &Cluster, report: &Value) {
    let [map, merge, reduce, ..] = &report["stages"].as_array().unwrap()[..] else { panic!("{report}") };
    let number = |object: &Value, name: &str| object[name].as_u64().unwrap();
    // A split task may receive its input twice. Repeating a map task moves no rows between workers.
    let extra_attempts = |stage: &Value| number(stage, "redone") + 2 * number(stage, "split");
    let replaced_leaders = cluster.count_in_logs("leading term=") - 1;
    let absences = replaced_leaders
        + cluster.count_in_logs("is suspected")
        + cluster.count_in_logs("declared dead")
        + report["slow_workers"].as_array().unwrap().len()
        + report["excluded_workers"].as_array().unwrap().len();
    let moved_merges =
        number(&report["redone"], "speculative_attempts") + extra_attempts(merge) + absences as u64;
    // No task reads more than its owner's part, and the fastest owner's part is at most a third.
    let allowance = |attempts: u64, source: &Value| attempts * number(source, "run_bytes") / 3;

    let made = number(map, "run_bytes");
    let fetched = number(merge, "received_bytes");
    let slack = allowance(moved_merges, map);
    assert!(
        made / 2 < fetched + slack && fetched < made / 10 * 9 + slack,
        "{fetched} of {made} bytes, of which a quarter are local: {report}"
    );
    let sent_again = number(reduce, "received_bytes");
    assert!(sent_again <= allowance(moved_merges + extra_attempts(reduce), merge), "{report}");
}

/// One value has most of the rows, but none at the start of a row group, which is all that the sample reads.
const ROWS_WITH_A_HIDDEN_HOT_VALUE: &str = "SELECT hash(i) % 5000 AS k, 'name ' || i % 7 AS s, hash(i + 1) % 99991 AS n, \
    CASE WHEN i % 500000 > 100000 AND i % 5 > 0 THEN 42 WHEN i % 97 > 0 THEN (hash(i // 3) >> 30)::BIGINT END AS v";

#[test]
fn a_hot_value_that_the_sample_misses_is_split_in_every_topology() {
    let cluster = Cluster::start(4);
    let folder = write_files(&cluster, ROWS_WITH_A_HIDDEN_HOT_VALUE, 12);
    let sql = "SELECT s, k, count(*), sum(n), count(DISTINCT v), sum(DISTINCT v), count(DISTINCT n) FROM t \
        GROUP BY ROLLUP (s, k) ORDER BY s NULLS LAST, k NULLS LAST";
    for topology in [["--merge-on-reducers", "false"], ["--merge-on-reducers", "true"], ["--levels", "2"]] {
        let report = check(&cluster, &folder, sql, &topology);
        let distinct = stage(&report, "distinct");
        assert!(
            distinct["split"].as_u64() >= Some(1) && distinct["fragments"].as_u64() > Some(4),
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

/// Runs a query over the Parquet files in `folder`, compares its answer with DuckDB's, and gives its report.
fn check(cluster: &Cluster, folder: &str, sql: &str, options: &[&str]) -> Value {
    let expected =
        duckdb(&format!("CREATE VIEW t AS FROM '{folder}/*.parquet'; {sql}")).join("\n").replace("None", "");
    let table = format!("t={folder}");
    let report = cluster.path("report.json");
    let answer = cluster
        .run(&[&["run", sql, "--table", &table, "--format", "csv", "--report", &report], options].concat());
    assert!(answer.succeeded().stdout.lines().skip(1).eq(expected.lines()), "{options:?}");
    read_json(&report)
}

/// Writes files of one row group each. `columns` is a SELECT list over the row's number `i`.
fn write_files(cluster: &Cluster, columns: &str, files: u32) -> String {
    let folder = cluster.path("t");
    std::fs::create_dir(&folder).unwrap();
    for file in 0..files {
        let rows = format!("{columns} FROM range({file} * 500000, ({file} + 1) * 500000) t(i)");
        duckdb(&format!("COPY ({rows}) TO '{folder}/{file}.parquet' (ROW_GROUP_SIZE 500000)"));
    }
    folder
}

fn stage<'a>(report: &'a Value, name: &str) -> &'a Value {
    report["stages"].as_array().unwrap().iter().find(|stage| stage["name"] == name).unwrap()
}

/// The filter passes a tenth of the rows that the sample reads, and all the others.
#[test]
fn ranges_that_were_planned_too_large_are_split() {
    let cluster = Cluster::start(8);
    let columns = "SELECT i % 1000 AS k, (hash(i // 2) >> 1)::BIGINT AS v, (hash(i) >> 30)::BIGINT AS n, \
        i % 500000 > 20000 OR i % 10 = 0 AS is_kept";
    let folder = write_files(&cluster, columns, 24);
    let sql = "SELECT k, count(DISTINCT v), sum(n) FROM t WHERE is_kept GROUP BY k ORDER BY k";
    let report = check(&cluster, &folder, sql, &["--merge-on-reducers", "false", "--levels", "1"]);
    let distinct = stage(&report, "distinct");
    assert!(distinct["tasks"].as_u64() > Some(1) && distinct["split"] == distinct["tasks"], "{distinct}");
    check_workers(&cluster);
}

#[test]
fn a_reduce_side_merge_with_unequal_parts_is_exact() {
    let cluster = Cluster::start(3);
    cluster.run(&["cluster", "up", "--workers", "4", "--memory", "1GiB", "--cores", "4"]).succeeded();
    let folder = write_files(&cluster, "SELECT i % 1000 AS k, (hash(i // 2) >> 1)::BIGINT AS v", 12);
    let sql = "SELECT k, count(DISTINCT v) FROM t GROUP BY k ORDER BY k";
    let report = check(&cluster, &folder, sql, &["--merge-on-reducers", "true", "--task-memory", "4MiB"]);
    // The parts can then be cut into quarters, and the worker with four slots gets more of those than the others.
    assert!(stage(&report, "distinct")["tasks"].as_u64().unwrap().is_multiple_of(4 * 4), "{report}");
}

/// The sample misses the value 0, which occurs in most groups.
#[test]
fn a_hot_value_that_the_sample_misses_is_counted_exactly() {
    let cluster = Cluster::start(3);
    let columns = "SELECT i % 7 AS k, (hash(i // 3) % 60000)::BIGINT AS c, (i % 1000) / 8 AS n, \
        CASE WHEN i % 500000 > 300000 AND i % 9 = 0 THEN 0 WHEN i % 97 > 0 THEN (hash(i % 700001) >> 1)::BIGINT END AS v";
    let folder = write_files(&cluster, columns, 12);
    let sql = "SELECT k, c, count(DISTINCT v), count(DISTINCT v::VARCHAR || k), max(n * 8)::BIGINT, count(*) \
        FROM t GROUP BY GROUPING SETS (k, c, ()) ORDER BY k NULLS LAST, c NULLS LAST";
    check(&cluster, &folder, sql, &[]);
    check_workers(&cluster);
}
