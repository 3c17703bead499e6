//! Every topology of an exchange gives the same answer.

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
        let bytes_sent = |merges: &str| {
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
            report["shuffle"]["bytes"].as_u64().unwrap()
        };
        let direct = bytes_sent("false");
        let merged = bytes_sent("true");
        // Work that is stolen from a slow worker crosses twice, but two hops for every row would double this.
        assert!(merged < 2 * direct, "{merged} bytes against {direct}");
    }
    check_workers(&cluster);
}
