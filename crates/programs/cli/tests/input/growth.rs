//! Expressions and aggregates whose values are far larger than the rows that they are made from.

use std::hash::{BuildHasher, RandomState};

use crate::check_workers;
use crate::common::{Cluster, duckdb, eventually, scratch};

/// Each expression makes 20 kB or more for a row, which is 80 MB for a batch.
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

/// Sums `columns` columns of doubles beside the `other` aggregates. `value` is an expression over the row `i` and the
/// column `j`, and each `key` has two rows.
fn check_sums(rows: usize, columns: usize, key: &str, value: &str, other: &str) {
    let cluster = Cluster::start(1);
    let (path, output) = (cluster.path("t.parquet"), cluster.path("output"));
    let list = |item: &dyn Fn(usize) -> String| (0..columns).map(item).collect::<Vec<_>>().join(", ");
    let columns = list(&|j| format!("({})::DOUBLE AS f{j}", value.replace('j', &j.to_string())));
    let table = format!("SELECT {key} AS k, i // 3 AS v, {columns} FROM range({rows}) t(i)");
    duckdb(&format!("COPY ({table}) TO '{path}' (ROW_GROUP_SIZE {rows})"));
    let sql = format!("SELECT k, {other}, {} FROM t GROUP BY k", list(&|j| format!("sum(f{j})")));
    cluster.run(&["run", &sql, "--table", &format!("t={path}"), "--output", &output]).succeeded();
    check_workers(&cluster);
    // One addition is rounded once in DuckDB too.
    let missing = format!("SELECT count(*) FROM (({sql}) EXCEPT FROM '{output}/*.parquet')");
    assert_eq!(duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {missing}")), ["0"]);
}

#[test]
fn sums_of_doubles_of_every_size_stay_within_the_cap() {
    let value = "hash(i, j) * pow(10, (hash(i * 31 + j) % 560)::INT - 290)";
    check_sums(100_000, 16, "i % 50000", value, "count(*)");
}

#[test]
fn groups_that_widen_late_stay_within_the_cap() {
    let value = "if(i < 300000, 0, pow(10, (hash(i * 31 + j) % 40)::INT))";
    check_sums(600_000, 16, "i // 2", value, "count(*)");
}

#[test]
fn many_sums_with_a_rare_nan_beside_a_distinct_count_stay_within_the_cap() {
    let value = "if(i = 77777 OR hash(i, j) % 100000 = 0, 'NaN'::DOUBLE, hash(i, j, 1) % 9999 / 100)";
    check_sums(100_000, 200, "i % 50000", value, "count(DISTINCT v)");
}

#[test]
fn sums_with_some_extreme_values_beside_a_distinct_count_stay_within_the_cap() {
    let value =
        "if(hash(i, j) % 10 = 0, pow(10, (hash(i * 31 + j) % 500)::INT - 250), hash(i, j, 1) % 9999 / 100)";
    check_sums(400_000, 16, "i % 200000", value, "count(DISTINCT v)");
}

/// A worker holds the plans of all running jobs, and a long one takes memory from every job's tasks.
#[test]
fn many_sums_succeed_beside_jobs_with_long_file_lists() {
    let cluster = Cluster::start(1);
    let path = cluster.path("t.parquet");
    duckdb(&format!(
        "COPY (SELECT i % 10000 AS k, hash(i) % 9999 / 100 AS v FROM range(20000) t(i)) TO '{path}'"
    ));
    let folder = cluster.path("many");
    std::fs::create_dir(&folder).unwrap();
    let random = RandomState::new();
    for file in 0..17_500 {
        // Two lists of such names are nearly as long as a worker accepts.
        let name = format!("{:020}{:020}", random.hash_one(file), random.hash_one(!file));
        std::fs::hard_link(&path, format!("{folder}/{name}.parquet")).unwrap();
    }
    let slow = "SELECT max(regexp_replace(repeat(v::VARCHAR, 5), '(.)(.)', '\\2\\1', 'g')) FROM t";
    // A long plan is accepted only between tasks, so they are short.
    let arguments = ["run", slow, "--table", &format!("t={folder}"), "--split-size", "1MiB"];
    let mut others = [(); 2].map(|()| cluster.spawn(&arguments));
    eventually("two running jobs", || {
        let jobs = cluster.run_json(&["job", "list"]);
        (jobs.as_array()?.iter().filter(|job| job["state"] == "running").count() == 2).then_some(())
    });

    let sums: Vec<_> = (1..=550).map(|more| format!("sum(v + {more})")).collect();
    let sql = format!("SELECT k, {} FROM t WHERE k < 2000 GROUP BY k", sums.join(", "));
    let output = cluster.path("output");
    cluster.run(&["run", &sql, "--table", &format!("t={path}"), "--output", &output]).succeeded();
    assert!(others.iter_mut().all(|other| !other.has_ended()));
    check_workers(&cluster);
    let missing = format!("SELECT count(*) FROM (({sql}) EXCEPT FROM '{output}/*.parquet')");
    assert_eq!(duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {missing}")), ["0"]);
}

/// Each batch brings values for sums that had none, so each needs a new layout, of 4,700 state words.
#[test]
fn a_pivot_of_a_year_stays_within_the_cap_and_a_far_wider_one_is_refused() {
    let cluster = Cluster::start(1);
    let (path, output) = (cluster.path("t.parquet"), cluster.path("output"));
    let rows =
        "SELECT i AS k, (hash(i) % 365)::INT AS day, hash(i, 1) % 9999 / 100 AS v FROM range(4000) t(i)";
    duckdb(&format!("COPY ({rows}) TO '{path}'"));
    let pivot = |days: u32| {
        let sums: Vec<_> = (0..days).map(|day| format!("sum(v) FILTER (WHERE day = {day})")).collect();
        format!("SELECT k, {} FROM t GROUP BY k", sums.join(", "))
    };
    let run = |sql: &str| cluster.run(&["run", sql, "--table", &format!("t={path}"), "--output", &output]);
    run(&pivot(2000)).ended_with(2, "too many aggregates for the memory cap");
    run(&pivot(365)).succeeded();
    check_workers(&cluster);
    let missing = format!("SELECT count(*) FROM (({}) EXCEPT FROM '{output}/*.parquet')", pivot(365));
    assert_eq!(duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {missing}")), ["0"]);
}

/// Runs the largest CUBE that is allowed, and compares how many groups have each value of `counts`.
fn check_cube(workers: usize, rows: u32, counts: &str) {
    let cluster = Cluster::start(workers);
    let (path, output) = (cluster.path("t.parquet"), cluster.path("output"));
    let columns = "(hash(i) >> 1)::BIGINT AS n, if(i % 3 = 0, i % 2, i) AS v";
    duckdb(&format!("COPY (SELECT {columns} FROM range({rows}) t(i)) TO '{path}'"));
    let primes = [2, 3, 5, 7, 11, 13, 17, 19, 23, 29, 31, 37];
    let keys = primes.map(|prime| format!("n % {prime}"));
    let sql = format!("SELECT {counts} FROM t GROUP BY CUBE ({})", keys.join(", "));
    cluster.run(&["run", &sql, "--table", &format!("t={path}"), "--output", &output]).succeeded();
    check_workers(&cluster);
    // By the Chinese remainder theorem, a set's groups are the remainders by the product of its primes.
    let factor = |(bit, prime)| format!("if((s >> {bit}) % 2 = 1, {prime}, 1)::BIGINT");
    let product = primes.iter().enumerate().map(factor).collect::<Vec<_>>().join(" * ");
    let expected =
        format!("(SELECT {counts} FROM '{path}', range(4096) sets(s) GROUP BY s, n % ({product}))");
    let sizes = |groups: &str| duckdb(&format!("SELECT *, count(*) FROM {groups} GROUP BY ALL ORDER BY ALL"));
    assert_eq!(sizes(&format!("'{output}/*.parquet'")), sizes(&expected));
}

#[test]
fn a_large_cube_of_many_sums_of_doubles_is_refused() {
    let cluster = Cluster::start(1);
    let path = cluster.path("t.parquet");
    duckdb(&format!("COPY (SELECT i AS n, i / 10 AS v FROM range(100) t(i)) TO '{path}'"));
    let keys: Vec<_> = (2..14).map(|divisor| format!("n % {divisor}")).collect();
    let sums: Vec<_> = (1..=20).map(|more| format!("sum(v + {more})")).collect();
    let sql = format!("SELECT {} FROM t GROUP BY CUBE ({})", sums.join(", "), keys.join(", "));
    cluster.run(&["run", &sql, "--table", &format!("t={path}")]).ended_with(2, "fewer grouping sets");
}

/// The tables of its 4,096 grouping sets do not fit a task together, even with one group each.
#[test]
fn the_largest_cube_ends_within_the_cap() {
    check_cube(1, 300, "count(*) AS c");
}

/// Each row with a hot value becomes thousands of (key, value) pairs. The other rows must not be expanded in that
/// way.
#[test]
fn the_largest_cube_counts_distinct_values_of_which_some_are_hot() {
    check_cube(2, 1000, "count(*) AS c, count(DISTINCT v) AS d");
}

#[test]
fn the_memory_that_a_refusal_names_is_enough_to_print_a_very_wide_result() {
    let folder = scratch();
    let path = folder.path().join("t.parquet").to_str().unwrap().to_owned();
    duckdb(&format!("COPY (SELECT i FROM range(300) t(i)) TO '{path}'"));
    let columns: Vec<_> = (0..6000).map(|factor| format!("count(*)+i*{factor}")).collect();
    let sql = format!("SELECT {} FROM t GROUP BY i", columns.join(","));
    let run = |memory: &str| {
        let cluster = Cluster::with_memory(1, memory);
        cluster.run(&["run", &sql, "--table", &format!("t={path}"), "--format", "csv"])
    };
    let refusal = run("64MiB").ended_with(2, "too many result columns").stderr;
    let advice = refusal.split_once("--memory ").expect("a cap that would do").1;
    let printed = run(advice.split_once(',').unwrap().0).succeeded().stdout;
    assert_eq!(printed.lines().count(), 1 + 300);
}
