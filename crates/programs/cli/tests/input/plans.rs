//! Inputs for which a careless plan would be slow, or too large.

use tidewater_types::ByteCount;

use crate::check_workers;
use crate::common::{Cluster, duckdb, read_json, tidewater};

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

#[test]
fn a_large_result_is_sorted_by_many_tasks() {
    let cluster = Cluster::start(3);
    let path = cluster.path("t.parquet");
    let rows =
        "SELECT nullif(hash(i) % 90000, 7)::INT AS n, 'k' || hash(i, 1) % 3 AS s FROM range(300000) t(i)";
    duckdb(&format!("COPY ({rows}) TO '{path}'"));
    let run = |sql: &str| {
        let words = ["run", sql, "--table", &format!("t={path}"), "--format", "csv", "--task-memory", "2MiB"];
        cluster.run(&[&words[..], &["--compress", "true"]].concat()).succeeded().stdout.clone()
    };
    let select =
        "SELECT coalesce(n, -1), coalesce(s, '-'), count(*) AS c FROM t GROUP BY ROLLUP (n, s) ORDER BY";
    for (order, is_divided) in [
        ("n DESC NULLS FIRST, s NULLS LAST, c", true),
        ("2, 1 DESC, c", true),
        ("c DESC, 1, 2", true),
        ("1, 2, c OFFSET 100000", false),
    ] {
        let sql = format!("{select} {order}");
        assert_eq!(run(&format!("EXPLAIN {sql}")).contains("Stage order: 1 range"), !is_divided, "{sql}");
        let expected = duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {sql}"));
        assert!(run(&sql).lines().skip(1).eq(&expected), "{sql}");
    }
}

#[test]
fn many_columns_with_dictionaries_stay_within_the_cap() {
    let cluster = Cluster::start(1);
    let path = cluster.path("t.parquet");
    let list = |item: &dyn Fn(usize) -> String| (0..60).map(item).collect::<Vec<_>>().join(", ");
    let columns = list(&|j| format!("if(i % 7 = {j}, NULL, hash(i, {j}) % 100000)::BIGINT AS c{j}"));
    let layout = "ROW_GROUP_SIZE 300000, DICTIONARY_SIZE_LIMIT 300000";
    duckdb(&format!("COPY (SELECT {columns} FROM range(300000) t(i)) TO '{path}' ({layout})"));
    let sql = format!(
        "SELECT c0 % 10, {} FROM t WHERE c0 >= 0 GROUP BY 1 ORDER BY 1",
        list(&|j| format!("sum(c{j})"))
    );
    let ran = cluster.run(&["run", &sql, "--table", &format!("t={path}"), "--format", "csv"]);
    check_workers(&cluster);
    let expected = duckdb(&format!("CREATE VIEW t AS FROM '{path}'; {sql}"));
    assert_eq!(ran.succeeded().stdout.lines().skip(1).collect::<Vec<_>>(), expected);
}

#[test]
fn a_small_file_of_many_rows_is_split() {
    let cluster = Cluster::start(2);
    let path = cluster.path("t.parquet");
    duckdb(&format!("COPY (SELECT i // 1000 AS n FROM range(10000000) t(i)) TO '{path}'"));
    let ran = cluster.run(&["run", "EXPLAIN SELECT sum(n) FROM t", "--table", &format!("t={path}")]);
    let plan = &ran.succeeded().stdout;
    assert!(plan.contains(" splits of "), "{plan}");
}

#[test]
fn a_value_that_is_hot_late_in_every_file_is_seen() {
    let cluster = Cluster::start(1);
    let path = cluster.path("days");
    std::fs::create_dir(&path).unwrap();
    let day = |day| {
        let rows = format!(
            "SELECT hash(i, {day}, 1) AS other, if(i > 70000, 0, hash(i, {day})) AS n FROM range(100000) t(i)"
        );
        format!("COPY ({rows}) TO '{path}/{day}.parquet' (ROW_GROUP_SIZE 10240);")
    };
    duckdb(&(0..16).map(day).collect::<String>());
    let ran =
        cluster.run(&["run", "EXPLAIN SELECT count(DISTINCT n) FROM t", "--table", &format!("t={path}")]);
    let plan = &ran.succeeded().stdout;
    assert!(plan.contains("Its 1 hot value"), "{plan}");
}

/// If two jobs divided keys alike, an input could be chosen to fall in one range.
#[test]
fn each_job_divides_the_keys_among_its_ranges_differently() {
    let cluster = Cluster::start(3);
    let path = cluster.path("t.parquet");
    duckdb(&format!("COPY (SELECT i FROM range(1000000) t(i)) TO '{path}'"));
    let table = format!("t={path}");
    let sums_of_files = |name| {
        let output = cluster.path(name);
        let sql = "SELECT i, count(*) FROM t GROUP BY i";
        cluster
            .run(&["run", sql, "--table", &table, "--task-memory", "4MiB", "--output", &output])
            .succeeded();
        duckdb(&format!("SELECT sum(i) FROM '{output}/*.parquet' GROUP BY filename ORDER BY 1"))
    };
    assert_ne!(sums_of_files("first"), sums_of_files("second"));
}

#[test]
fn the_rollups_disk_estimate_is_close_to_what_it_writes() {
    let cluster = Cluster::start(4);
    let path = cluster.path("scans");
    let report = cluster.path("report.json");
    tidewater(&["scans", "write", &path, "--rows", "16000000"]).succeeded();
    let sql = format!("EXPLAIN ANALYZE {}", tidewater(&["scans", "sql"]).succeeded().stdout);
    let ran =
        cluster.run(&["run", &sql, "--table", &format!("scans={path}"), "--report", &report]).succeeded();
    let (_, estimate) = ran.stdout.split_once("The job needs about ").unwrap();
    let estimate: ByteCount = estimate.split_once(" of disk").unwrap().0.parse().unwrap();
    let report = read_json(&report);
    let number = |value: &serde_json::Value| value.as_f64().unwrap();
    let runs: f64 =
        report["stages"].as_array().unwrap().iter().map(|stage| number(&stage["run_bytes"])).sum();
    let written = runs + number(&report["output"]["bytes"]) * number(&report["output"]["copies"]);
    assert!((0.85..1.3).contains(&(estimate.0 as f64 / written)), "{estimate} against {written} bytes");
}

#[test]
fn csv_numerals_are_numbers_and_explain_shows_their_types() {
    let cluster = Cluster::start(1);
    let path = cluster.path("t.csv");
    let start = "a,0E-15,,1e+400\n".repeat(50_000);
    let end = "a,99.857142857142857,99,1\na,142.714285714285714,142,1\n";
    std::fs::write(&path, format!("k,price,late,unused\n{start}{end}")).unwrap();
    let table = format!("t={path}#sample_rows=40000");
    let run = |sql: &str| cluster.run(&["run", sql, "--table", &table, "--format", "csv"]);
    assert_eq!(run("SELECT max(late) AS m FROM t").succeeded().stdout, "m\n142\n");
    assert_eq!(run("SELECT sum(late) AS m FROM t").succeeded().stdout, "m\n241\n");
    run("SELECT max(unused) FROM t").ended_with(1, "neither DOUBLE nor");
    // The sample has only zeros, which a double holds, so the longer decimals after it are refused.
    run("SELECT max(price) FROM t").ended_with(1, "would change");

    std::fs::write(&path, format!("k,price,late,unused\n{end}{start}")).unwrap();
    assert_eq!(run("SELECT max(price) AS m FROM t").succeeded().stdout, "m\n142.714285714285714\n");
    let plan = cluster.run(&["run", "EXPLAIN SELECT k, max(price) FROM t GROUP BY k", "--table", &table]);
    let plan = plan.succeeded().stdout;
    assert!(plan.contains("Inferred types: k VARCHAR, price DECIMAL(38, 15)."), "{plan}");
}

fn explain_as_json(table: &str, options: &[&str]) -> serde_json::Value {
    let sql = format!("EXPLAIN {}", tidewater(&["scans", "sql"]).succeeded().stdout);
    let words = ["run", &sql, "--table", table, "--format", "json"];
    serde_json::from_str(&tidewater(&[&words[..], options].concat()).succeeded().stdout).unwrap()
}

#[test]
fn a_cluster_that_does_not_exist_can_be_sized_and_always_gets_the_same_plan() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scans").display().to_string();
    tidewater(&["scans", "write", &path, "--rows", "4000000"]).succeeded();
    let table = format!("scans={path}");
    let cluster = ["--workers", "800", "--cores", "4", "--memory", "16GB", "--input-size", "40TB"];
    let plan = explain_as_json(&table, &cluster);
    assert_eq!(plan, explain_as_json(&table, &cluster));
    assert!(plan["plan"].as_str().unwrap().contains("on separate machines"), "{plan}");

    let seconds = |plan: &serde_json::Value| plan["estimate"]["seconds"].as_f64().unwrap();
    for limit in [["--disk-bandwidth", "50MB"], ["--disk-iops", "100"], ["--link-bandwidth", "20MB"]] {
        let limited = explain_as_json(&table, &[&cluster[..], &limit].concat());
        assert!(seconds(&limited) > 2.0 * seconds(&plan), "{limit:?}: {limited}");
    }

    let priced =
        |prices| explain_as_json(&table, &[&cluster[..], &["--prices", prices]].concat())["plan"].to_string();
    assert!(priced("million-reads=0.4,input-read-mb=16").contains("about 1.00: 0.00 for "));
    let between_zones = plan["estimate"]["network_bytes"].as_f64().unwrap() / 1e9 * 0.5 * 0.02;
    assert!(priced("zones=2,gb-between-zones=0.02").contains(&format!("about {between_zones:.2}: ")));

    let refused = tidewater(&["run", "SELECT count(*) FROM scans", "--table", &table, "--input-size", "1TB"]);
    assert!(refused.stderr.contains("only for EXPLAIN"), "{}", refused.stderr);
}

#[test]
fn large_workers_are_planned_to_write_each_row_once_and_to_read_it_in_large_pieces() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scans").display().to_string();
    tidewater(&["scans", "write", &path, "--rows", "4000000"]).succeeded();
    for (workers, memory, input) in [("800", "16GB", "40TB"), ("47", "1800MiB", "240GiB")] {
        let cluster = ["--workers", workers, "--cores", "4", "--memory", memory, "--input-size", input];
        let plan = explain_as_json(&format!("scans={path}"), &cluster);
        let bytes = |name: &str| plan["estimate"][name].as_u64().unwrap();
        assert!(bytes("spilled_bytes") <= bytes("network_bytes"), "{plan}");
        let text = plan["plan"].as_str().unwrap();
        assert!(!text.contains("sorted again"), "{text}");
        let (_, rest) = text.split_once("read from disk about ").expect(text);
        let (size, _) = rest.split_once(" at a time").unwrap();
        assert!(size.replace(' ', "").parse::<ByteCount>().unwrap() >= ByteCount::kib(64), "{text}");
    }
}

#[test]
fn a_shuffle_that_is_merged_is_compact_only_on_slow_links() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scans").display().to_string();
    tidewater(&["scans", "write", &path, "--rows", "8000000"]).succeeded();
    let cluster = ["--workers", "800", "--cores", "1", "--memory", "64MiB", "--input-size", "1TB"];
    for (link, is_compact) in [("1250MB", false), ("50MB", true)] {
        let options = [&cluster[..], &["--link-bandwidth", link]].concat();
        let plan = explain_as_json(&format!("scans={path}"), &options);
        let text = plan["plan"].as_str().unwrap();
        assert!(text.contains("Stage distinct merge"), "{text}");
        assert_eq!(text.contains("The shuffle is compact"), is_compact, "{text}");
    }
}

#[test]
fn the_keys_of_a_full_night_give_large_workers_a_direct_exchange_and_small_ones_plain_merges() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scans").display().to_string();
    tidewater(&["scans", "write", &path, "--rows", "38400000000", "--shards", "4800"]).succeeded();
    let plan = |cores, memory, input| {
        let cluster = ["--workers", "800", "--cores", cores, "--memory", memory, "--input-size", input];
        explain_as_json(&format!("scans={path}"), &cluster)["plan"].as_str().unwrap().to_owned()
    };
    let large = plan("4", "16GB", "40TB");
    assert!(!large.contains("Stage distinct merge"), "{large}");
    let small = plan("1", "64MiB", "1100GB");
    assert!(small.contains("Stage distinct merge") && !small.contains("The shuffle is compact"), "{small}");
}

#[test]
fn small_files_with_the_same_holders_share_a_task_of_a_logged_job() {
    let cluster = Cluster::start(4);
    let files = ["--rows", "200000", "--rows-per-file", "1000", "--replicas", "2"];
    cluster.run(&[&["scans", "save", "scans"], &files[..]].concat()).succeeded();
    let (sql, report) =
        ("SELECT depot, count(*) AS n FROM scans GROUP BY depot", cluster.path("report.json"));
    cluster.run(&["run", sql, "--save", "depots", "--report", &report]).succeeded();
    // The 200 files have at most twelve different lists of holders.
    let tasks = read_json(&report)["stages"][0]["tasks"].as_u64().unwrap();
    assert!(tasks <= 24, "{tasks} map tasks");
    let total = cluster.run(&["run", "SELECT sum(n) FROM depots", "--format", "csv"]);
    assert_eq!(total.succeeded().stdout.lines().nth(1), Some("200000"));
}

#[test]
fn a_compact_shuffle_does_not_send_pairs_that_are_larger_than_the_rows() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("scans").display().to_string();
    tidewater(&["scans", "write", &path, "--rows", "4000000"]).succeeded();
    let sql =
        "EXPLAIN SELECT depot, sum(weight_g), sum(charge), min(scanned_at), count(DISTINCT shipment_id),
        count(DISTINCT route_id) FROM scans GROUP BY depot";
    let cluster = ["--workers", "16", "--cores", "4", "--memory", "1800MiB", "--input-size", "4GB"];
    let words = ["run", sql, "--table", &format!("scans={path}"), "--compress", "true"];
    let plan = tidewater(&[&words[..], &cluster].concat()).succeeded().stdout.clone();
    assert!(plan.contains("The shuffle is compact"), "{plan}");
    assert!(plan.contains("DISTINCT route_id is routed by value"), "{plan}");
}
