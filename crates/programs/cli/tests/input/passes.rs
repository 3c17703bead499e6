//! Shuffles that are several times larger than the workers' disks.

use crate::common::{Machines, duckdb, read_json};

#[test]
fn every_kind_of_exchange_runs_in_passes_on_disks_that_cannot_hold_it() {
    let mut machines = Machines::stopped(&["a", "b", "c", "d"], "64MiB");
    (0..4).for_each(|worker| machines.start_on_small_disk(worker, "24m"));
    machines.run(&["cluster", "init"]).succeeded();
    let (path, report) = (machines.path("t.parquet"), machines.path("report.json"));
    let rows = "SELECT i % 100 AS k, (hash(i % 3000000) >> 1)::BIGINT AS v, (hash(i) >> 1)::BIGINT AS n";
    duckdb(&format!("COPY ({rows} FROM range(10000000) t(i)) TO '{path}'"));
    let distinct = "SELECT k, count(DISTINCT v), count(DISTINCT n) FROM t GROUP BY k ORDER BY k";
    let cases = [
        (distinct, "--levels=1"),
        (distinct, "--levels=2"),
        (distinct, "--merge-on-reducers=true"),
        (distinct, "--compress=true"),
        // One DISTINCT column carries the sums, and has NULLs and a hot value.
        (
            "SELECT count(*), sum(d * g), sum(s * g) FROM (SELECT v % 50000 AS g, sum(k) AS s, \
             count(DISTINCT CASE WHEN n % 20 = 0 THEN 7 WHEN n % 20 > 1 THEN v END) AS d FROM t GROUP BY g)",
            "--levels=1",
        ),
        ("SELECT count(*), sum(m % 1000) FROM (SELECT v, max(n) AS m FROM t GROUP BY v)", "--levels=1"),
        ("SELECT count(*), sum((a.n % 7) * b.k) FROM t a JOIN t b ON a.v = b.n", "--levels=1"),
        (
            "SELECT sum(r * k) FROM (SELECT k, rank() OVER (PARTITION BY v ORDER BY n) AS r FROM t)",
            "--levels=1",
        ),
    ];
    for (sql, plan) in cases {
        let expected = duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {sql}"));
        let answer = machines.run(&[
            "run",
            sql,
            plan,
            "--table",
            &format!("t={path}"),
            "--format=csv",
            "--report",
            &report,
        ]);
        assert!(answer.succeeded().stdout.lines().skip(1).eq(&expected), "{sql} {plan}");
        let stages = read_json(&report)["stages"].take();
        assert!(
            stages.as_array().unwrap().iter().any(|stage| stage["passes"].as_u64() > Some(1)),
            "{sql} {plan}: {stages}"
        );
    }
}
