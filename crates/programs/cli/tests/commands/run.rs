//! `run` and `demo`: results, reports, refusals, and what a temporary cluster leaves behind.

use std::fs;
use std::path::Path;

use serde_json::json;

use crate::common::{
    Cluster, Running, Signal, command, duckdb, eventually, python, read_json, scratch, signal, tidewater,
};
use crate::{ENDLESS, TOTALS, TOTALS_CSV, endless, names_in, trips};

/// Returns the command lines that mention this folder.
fn processes_in(folder: &Path) -> Vec<String> {
    let lines =
        fs::read_dir("/proc").unwrap().filter_map(|entry| fs::read(entry.ok()?.path().join("cmdline")).ok());
    let lines = lines.map(|line| String::from_utf8_lossy(&line).replace('\0', " "));
    lines.filter(|line| line.contains(folder.to_str().unwrap())).collect()
}

#[test]
fn the_demo_shows_totals_and_leaves_nothing() {
    let temporary = scratch();
    let mut demo = command(&["demo", "--rows", "200000", "--workers", "3"]);
    let shown = Running::start(demo.env("TMPDIR", temporary.path())).wait().succeeded().stdout;
    assert!(
        shown.contains("HUB-MEM") && shown.contains("200,000 rows kept, 600,000 sent to groups"),
        "{shown}"
    );
    assert!(names_in(temporary.path()).is_empty() && processes_in(temporary.path()).is_empty());
}

#[test]
fn one_temporary_worker_is_enough() {
    let folder = scratch();
    let arguments = ["run", TOTALS, "--table", &trips(&folder), "--workers", "1", "--format", "csv"];
    assert_eq!(tidewater(&arguments).succeeded().stdout, TOTALS_CSV);
}

#[test]
fn a_temporary_cluster_goes_however_its_client_ends() {
    let input = scratch();
    let table = endless(&input);
    for ending in [Signal::INT, Signal::KILL] {
        let temporary = scratch();
        let mut run = command(&["run", ENDLESS, "--table", &table, "--workers", "3"]);
        let client = Running::start(run.env("TMPDIR", temporary.path()));
        let workers = || processes_in(temporary.path()).iter().filter(|line| line.contains(" node ")).count();
        eventually("three workers", || (workers() == 3).then_some(()));
        signal(client.pid(), ending);
        let outcome = client.wait();
        let is_clean = || processes_in(temporary.path()).is_empty() && names_in(temporary.path()).is_empty();
        if ending == Signal::INT {
            outcome.ended_with(1, "cancelled");
            assert!(is_clean());
        }
        eventually("the cluster to go", || is_clean().then_some(()));
    }
}

#[test]
fn bad_arguments_and_bad_sql_run_nothing() {
    let folder = scratch();
    let (table, full) = (trips(&folder), folder.path().to_str().unwrap());
    let refusals: [(&[&str], &str); 11] = [
        (&[], "required"),
        (&["SELEKT 1"], "SELEKT"),
        (&["SELECT sum(tip) FROM t"], "tip"),
        (&["SELECT count(*) FROM elsewhere"], "--table elsewhere=PATH"),
        (&["SELECT count(*) FROM u", "--table", "u=/no/such/path"], "/no/such/path"),
        (&["-f", "/no/such.sql"], "/no/such.sql"),
        (&[TOTALS, "--memory", "8MiB"], "too small"),
        (&[TOTALS, "--output", full], "is not empty"),
        (&[TOTALS, "--save", "totals"], "--cluster"),
        (&[TOTALS, "--deadline", "dawn"], "06:00"),
        (&[TOTALS, "--cluster", full], "holds no cluster"),
    ];
    for (arguments, words) in refusals {
        let outcome = tidewater(&[&["run", "--table", &table], arguments].concat()).ended_with(2, words);
        assert_eq!(outcome.stdout, "");
    }
    assert_eq!(names_in(&folder), ["trips.csv"]);
}

#[test]
fn explain_needs_no_workers_and_analyze_adds_the_figures() {
    let folder = scratch();
    let explain = |words: &str, workers: &str| {
        let sql = format!("{words} {TOTALS}");
        tidewater(&["run", &sql, "--table", &trips(&folder), "--workers", workers]).succeeded().stdout
    };
    let plan = explain("EXPLAIN", "800");
    // The leader of such a large cluster runs no tasks.
    assert!(plan.contains("running 799 tasks at once") && !plan.contains("succeeded"), "{plan}");
    let analyzed = explain("EXPLAIN ANALYZE", "2");
    assert!(["succeeded", "spilled", "city=Oslo"].iter().all(|words| analyzed.contains(words)), "{analyzed}");
    assert!(!analyzed.contains("│ Oslo") && !analyzed.contains("Bergen"), "the rows are printed: {analyzed}");
}

#[test]
fn with_no_size_given_one_worker_gets_the_whole_machine() {
    let folder = scratch();
    let sql = format!("EXPLAIN {TOTALS}");
    let plan = tidewater(&["run", &sql, "--table", &trips(&folder)]).succeeded().stdout;
    assert!(plan.contains("Cluster: 1 worker") && !plan.contains("each worker's 64 MiB"), "{plan}");
}

#[test]
fn results_are_printed_in_each_format() {
    let cluster = Cluster::start(3);
    let table = trips(cluster.path(""));
    let run = |more: &[&str]| cluster.run(&[&["run", TOTALS, "--table", &table], more].concat()).succeeded();
    assert!(run(&[]).stdout.contains("│ Oslo   │     2 │    15 │"));
    assert_eq!(run(&["--format", "csv"]).stdout, TOTALS_CSV);
    assert_eq!(run(&["--format", "json"]).json()[0], json!({"city": "Bergen", "trips": 1, "fares": 7}));
    assert_eq!(run(&["--save", "totals"]).stdout, "");
}

#[test]
fn output_keeps_its_order_and_is_readable_when_empty() {
    let cluster = Cluster::start(3);
    let input = cluster.path("numbers.parquet");
    duckdb(&format!("COPY (SELECT i * 7919 % 300007 AS n FROM range(300007) AS t(i)) TO '{input}'"));
    let export = |sql: &str, name: &str| {
        let output = cluster.path(name);
        cluster.run(&["run", sql, "--table", &format!("t={input}"), "--output", &output]).succeeded();
        let script = "import sys, pyarrow.parquet as pq\n\
            n = pq.read_table(sys.argv[1])['n'].to_pylist()\n\
            print(len(n), n == sorted(n, reverse=True))";
        python(script, &[&output])
    };
    assert_eq!(export("SELECT DISTINCT n FROM t ORDER BY n DESC", "made/on/demand"), "300007 True\n");
    fs::create_dir(cluster.path("empty")).unwrap();
    assert_eq!(export("SELECT DISTINCT n FROM t WHERE n < 0", "empty"), "0 True\n");
    assert_eq!(names_in(cluster.path("")), ["cluster", "empty", "made", "numbers.parquet"]);
}

#[test]
fn the_report_has_its_fields_on_success_and_on_failure() {
    let cluster = Cluster::start(3);
    let (table, path, output) = (trips(cluster.path("")), cluster.path("report.json"), cluster.path("out"));
    let run = |sql, more: &[&str]| {
        cluster.run(&[&["run", sql, "--table", &table, "--report", &path], more].concat())
    };

    run(TOTALS, &["--save", "totals"]).succeeded();
    let report = read_json(&path);
    let numbers = "seconds input/bytes redone/input_bytes shuffle/levels shuffle/fan_in shuffle/bytes \
        shuffle/connections shuffle/transfers shuffle/median_transfer_bytes \
        workers/0/peak_rss_bytes workers/0/spilled_bytes workers/0/received_bytes coverage/grouped_rows";
    for field in numbers.split_whitespace() {
        assert!(
            report.pointer(&format!("/{field}")).is_some_and(|value| value.is_number()),
            "{field}: {report}"
        );
    }
    assert_eq!((&report["state"], &report["progress"]), (&json!("succeeded"), &json!(1.0)));
    assert_eq!([&report["input"]["rows"], &report["output"]["rows"], &report["output"]["copies"]], [3, 2, 3]);
    assert_eq!(
        cluster.run_json(&["job", "show", report["id"].as_str().unwrap()])["output"],
        report["output"]
    );

    run("SELECT sum(CAST(city AS INT)) FROM t", &["--output", &output]).ended_with(1, "cast");
    assert_eq!(read_json(&path)["error"]["kind"], "data");
    assert!(!Path::new(&output).exists());

    run("SELECT sum(tip) FROM t", &[]).ended_with(2, "tip");
    let report = read_json(&path);
    assert_eq!([&report["state"], &report["error"]["kind"]], ["failed", "invalid"]);
}

#[test]
fn completions_name_the_commands() {
    assert!(tidewater(&["completions", "bash"]).succeeded().stdout.contains("--request-id"));
}

#[test]
fn values_beyond_the_usual_calendar_are_printed_in_every_format_and_as_hot_keys() {
    let cluster = crate::common::Cluster::start(1);
    let path = cluster.path("far.parquet");
    let values = "TIMESTAMP '290000-01-02 03:04:05' AS ts, DATE '5000000-06-07' AS d, TIME '24:00:00' AS t";
    crate::common::duckdb(&format!("COPY (SELECT {values} FROM range(3)) TO '{path}'"));
    let table = format!("far={path}");
    let report = cluster.path("report.json");
    let run =
        |sql, format| cluster.run(&["run", sql, "--table", &table, "--format", format, "--report", &report]);
    for format in ["table", "csv", "json"] {
        let printed =
            run("SELECT ts, d, t, count(*) FROM far GROUP BY ALL", format).succeeded().stdout.clone();
        for text in [printed, fs::read_to_string(&report).unwrap()] {
            let has_values =
                ["+290000-01-02", "+5000000-06-07", "24:00:00"].iter().all(|it| text.contains(it));
            assert!(has_values && !text.contains("ERROR"), "{text}");
        }
    }
    let texts = run("SELECT max(CAST(ts AS STRING)) AS a, max(concat(d, '')) AS b FROM far", "csv");
    assert_eq!(texts.succeeded().stdout, "a,b\n+290000-01-02 03:04:05,+5000000-06-07\n");
    for sql in [
        "SELECT max(t || '') FROM far",
        "SELECT max(date_format(ts, 'yyyy')) FROM far",
        "SELECT max(date_format(d, 'yyyy')) FROM far",
        "SELECT max(year(ts)) FROM far",
        "SELECT max(year(d)) FROM far",
        "SELECT max(hour(t)) FROM far",
    ] {
        let outcome = run(sql, "csv");
        assert_eq!((outcome.code, outcome.stdout.as_str()), (Some(1), ""), "{sql}");
    }
}
