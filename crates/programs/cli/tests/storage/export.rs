//! Workers write the output themselves, in partitions or not, and it appears whole or not at all.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};

use crate::answer;
use crate::common::{Cluster, Outcome, Running, Signal, check_workers, duckdb, eventually, names_in, signal};
use crate::proxy::Fault;
use crate::server::Server;

const ROWS: &str = "SELECT DISTINCT n, word, day, city FROM t";
const BY_DAY_AND_CITY: [&str; 4] = ["--partition-by", "day", "--partition-by", "city"];
const THROUGH_THE_CLIENT: &str = "went through this client";

/// Writes rows that do not compress, so that the result is too large for the client to write by itself. Returns the
/// value for `--table`.
pub fn write_input(path: &str, rows: u64) -> String {
    duckdb(&format!(
        "COPY (SELECT i AS n, md5(i::VARCHAR) AS word, DATE '2027-01-01' + (i % 3)::INT AS day, \
         ['Oslo', 'a/b=c 100%', 'Tromsø', NULL][1 + i % 4] AS city FROM range({rows}) t(i)) TO '{path}'"
    ));
    format!("t={path}")
}

/// Checks with DuckDB that a folder has exactly the rows of a query over the input file.
#[track_caller]
pub fn check_rows(folder: &str, expected: &str) {
    let got = format!(
        "SELECT n, word, day, city FROM read_parquet('{folder}/**/*.parquet', hive_partitioning = true)"
    );
    let differences = format!("({got} EXCEPT ALL ({expected})) UNION ALL (({expected}) EXCEPT ALL {got})");
    assert_eq!(duckdb(&format!("SELECT count(*) FROM ({differences})")), ["0"]);
}

#[track_caller]
fn check_written_by_workers(outcome: Outcome) {
    let stderr = outcome.succeeded().stderr;
    assert!(!stderr.contains(THROUGH_THE_CLIENT), "{stderr}");
}

/// Waits until the client has a staging folder in `parent` with a file in it.
pub fn await_staged_file(parent: &str, client: &mut Running) {
    eventually("a staged file", || {
        assert!(!client.has_ended(), "the export ended unseen");
        let staging = names_in(parent).into_iter().find(|name| name.starts_with(".tidewater-staged"))?;
        names_in(format!("{parent}/{staging}")).pop()
    });
}

#[test]
fn workers_write_partitions_that_duckdb_and_tidewater_read_back_within_their_cap() {
    let cluster = Cluster::start(3);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 1_500_000);
    for (name, flags) in [("flat", &[][..]), ("partitioned", &BY_DAY_AND_CITY)] {
        let output = cluster.path(&format!("out/{name}"));
        check_written_by_workers(
            cluster.run(&[&["run", ROWS, "--table", &table, "--output", &output], flags].concat()),
        );
        check_rows(&output, &format!("FROM '{input}'"));
    }
    assert_eq!(names_in(cluster.path("out")), ["flat", "partitioned"]);
    assert_eq!(
        names_in(cluster.path("out/partitioned/day=2027-01-02")),
        ["city=Oslo", "city=Tromsø", "city=__HIVE_DEFAULT_PARTITION__", "city=a%2Fb%3Dc 100%25"]
    );
    let sql = "SELECT day, city, count(*), sum(n) FROM t GROUP BY ALL";
    let written = format!("t={}", cluster.path("out/partitioned"));
    assert_eq!(
        answer(&cluster, sql, &["--table", &written]).0,
        answer(&cluster, sql, &["--table", &table]).0
    );
    check_workers(&cluster);
}

#[test]
fn each_partition_keeps_the_order_of_the_result() {
    let cluster = Cluster::start(2);
    let table = write_input(&cluster.path("in.parquet"), 400_000);
    let output = cluster.path("out");
    let sql = format!("{ROWS} ORDER BY n DESC");
    cluster.run(&["run", &sql, "--table", &table, "--output", &output, "--partition-by", "DAY"]).succeeded();
    let rows = format!("read_parquet('{output}/*/*.parquet', filename = true, file_row_number = true)");
    let steps = format!(
        "SELECT n - lag(n) OVER (PARTITION BY day ORDER BY filename, file_row_number) AS step FROM {rows}"
    );
    assert_eq!(duckdb(&format!("SELECT count(*), min(step), max(step) FROM ({steps})")), ["400000,-3,-3"]);
}

#[test]
fn the_client_writes_what_the_workers_may_not() {
    let cluster = Cluster::with_options(&["--workers", "4", "--allow-path", "/nowhere"], Vec::new());
    let input = cluster.path("in.parquet");
    write_input(&input, 400_000);
    cluster.run(&["table", "put", "t", &input]).succeeded();
    let output = cluster.path("out");
    let outcome = cluster.run(&[&["run", ROWS, "--output", &output], &BY_DAY_AND_CITY[..]].concat());
    outcome.ended_with(0, THROUGH_THE_CLIENT).ended_with(0, "--allow-path");
    check_rows(&output, &format!("FROM '{input}'"));
}

#[test]
fn workers_that_die_or_resume_late_during_an_export_change_nothing() {
    let cluster = Cluster::start(5);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 4_000_000);
    let job =
        cluster.run(&["run", ROWS, "--table", &table, "--detach", "--request-id", "kept"]).succeeded().stdout;
    cluster.run(&["job", "wait", job.trim()]).succeeded();
    let output = cluster.path("out/totals");
    let wait = [&["job", "wait", job.trim(), "--output", &output], &BY_DAY_AND_CITY[..]].concat();

    let mut killed = cluster.spawn(&wait);
    await_staged_file(&cluster.path("out"), &mut killed);
    drop(killed);
    assert!(!names_in(cluster.path("out")).contains(&"totals".into()));
    fs::rename(cluster.path("out"), cluster.path("abandoned")).unwrap();

    // The workers that are exporting are the ones with an executor, since the job has ended.
    let workers = cluster.workers();
    let executors = |worker: &crate::common::Worker| crate::common::descendants(worker.pid.unwrap());
    eventually("idle workers", || workers.iter().all(|worker| executors(worker).is_empty()).then_some(()));
    let mut client = cluster.spawn(&wait);
    await_staged_file(&cluster.path("out"), &mut client);
    let busy = eventually("two exporting workers", || {
        assert!(!client.has_ended(), "the export has ended before the faults");
        let busy: Vec<_> = workers.iter().filter(|worker| !executors(worker).is_empty()).collect();
        (busy.len() >= 2).then_some(busy)
    });
    let paused = [executors(busy[0]), vec![busy[0].pid.unwrap()]].concat();
    paused.iter().for_each(|&pid| signal(pid, Signal::STOP));
    busy[1].kill();
    client.wait().succeeded();
    let executor = paused[0];
    paused.iter().for_each(|&pid| signal(pid, Signal::CONT));
    eventually("the late attempt to end", || (!crate::common::is_alive(executor)).then_some(()));
    check_rows(&output, &format!("FROM '{input}'"));
}

#[test]
fn a_rerun_replaces_only_its_partitions_and_no_reader_sees_one_half_replaced() {
    let cluster = Cluster::start(1);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 3000);
    let output = cluster.path("out/totals");
    let replace = |rows: &str| {
        let sql = format!("{ROWS} WHERE {rows}");
        cluster.run(&[
            "run",
            &sql,
            "--table",
            &table,
            "--output",
            &output,
            "--partition-by",
            "day",
            "--replace-partitions",
            "--output-format=parquet",
        ])
    };
    replace("day < '2027-01-03' AND n < 100").succeeded();

    let is_over = AtomicBool::new(false);
    let outcomes = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                assert_eq!(names_in(format!("{output}/day=2027-01-02")).len(), 1);
            }
        });
        let outcomes = [(); 5].map(|()| replace("day > '2027-01-01'"));
        is_over.store(true, SeqCst);
        outcomes
    });
    outcomes.into_iter().for_each(|outcome| drop(outcome.succeeded()));
    replace("n < 0").succeeded();
    replace("1 / (n - 7) > 0").ended_with(1, "ivide by zero");
    check_rows(&output, &format!("FROM '{input}' WHERE day > '2027-01-01' OR n < 100"));
    assert_eq!(names_in(cluster.path("out")), ["totals"]);
}

#[test]
fn output_that_cannot_be_partitioned_or_replaced_is_refused_before_the_job() {
    let cluster = Cluster::start(1);
    let table = write_input(&cluster.path("in.parquet"), 100);
    let run = |sql: &str, output: &str, flags: &str| {
        let flags: Vec<_> = flags.split_whitespace().collect();
        cluster.run(&[&["run", sql, "--table", &table, "--output", output], &flags[..]].concat())
    };
    let [flat, nested, new] = ["flat", "nested", "new"].map(|name| cluster.path(name));
    run(ROWS, &flat, "").succeeded();
    run(ROWS, &nested, "--partition-by day --partition-by city").succeeded();
    for (sql, output, flags, words) in [
        (ROWS, &*new, "--partition-by month", "the result's columns are n, word, day, city"),
        ("SELECT DISTINCT day FROM t", &new, "--partition-by day", "every column"),
        ("SELECT day, avg(n) AS mean FROM t GROUP BY day", &new, "--partition-by mean", "Cast it"),
        (ROWS, &new, "--replace-partitions", "needs --partition-by"),
        (ROWS, &new, "--partition-by day --replace-partitions", "Give --output-format delta"),
        (ROWS, &new, "--output-format delta --replace-partitions", "use INSERT OVERWRITE"),
        (ROWS, &nested, "--partition-by day --partition-by city", "is not empty"),
        (ROWS, &flat, "--partition-by day --replace-partitions", "not partitioned by day"),
        (ROWS, &nested, "--partition-by city --replace-partitions", "not partitioned by city"),
        (ROWS, &nested, "--partition-by day --replace-partitions", "further level"),
    ] {
        run(sql, output, flags).ended_with(2, words);
    }
    assert_eq!(cluster.run_json(&["job", "list"]).as_array().unwrap().len(), 2);
}

#[test]
fn workers_upload_to_s3_and_nothing_shows_before_the_client_commits() {
    let server = Server::start();
    let cluster = server.cluster(3);
    let input = server.path("in.parquet");
    let table = write_input(&input, 1_500_000);
    let run = |output, more: &[&str]| {
        cluster.spawn(
            &[&["run", ROWS, "--table", &table, "--output", output], &BY_DAY_AND_CITY[..], more].concat(),
        )
    };
    run("s3://lake/out", &["--replace-partitions"]).wait().ended_with(2, "Delta table");

    // Completing an upload is the only POST that names one.
    let completions = Arc::new(AtomicUsize::new(0));
    let counted = completions.clone();
    let is_completion = |head: &str| head.starts_with("POST") && head.contains("uploadId=");
    server.proxy.set(move |head| match is_completion(head) {
        true => (counted.fetch_add(1, SeqCst), Fault::Ignore).1,
        false => Fault::None,
    });
    let client = run("s3://lake/out", &["--request-id", "night"]);
    eventually("the commit", || (completions.load(SeqCst) > 0).then_some(()));
    drop(client);
    assert_eq!(server.names("out"), ["_STARTED"]);

    let writes = AtomicUsize::new(0);
    server.proxy.set(move |head| {
        match (head.starts_with('P') && writes.fetch_add(1, SeqCst).is_multiple_of(4), is_completion(head)) {
            (true, true) => Fault::DropResponse,
            (true, false) => Fault::error("503 Service Unavailable", "SlowDown"),
            (false, _) => Fault::None,
        }
    });
    check_written_by_workers(run("s3://lake/out", &["--request-id", "night"]).wait());
    assert!(server.names("out").contains(&"_SUCCESS".into()));
    check_rows(&server.path("buckets/lake/out"), &format!("FROM '{input}'"));
    check_workers(&cluster);
}

#[test]
fn a_worker_uploads_several_small_files_at_once_within_its_cap() {
    let server = Server::start();
    let cluster = server.cluster(1);
    let input = server.path("in.parquet");
    write_input(&input, 600_000);
    let parts = server.path("parts");
    duckdb(&format!(
        "COPY (SELECT *, n % 8 AS part FROM '{input}') TO '{parts}' (FORMAT parquet, PARTITION_BY part)"
    ));
    fs::create_dir(server.path("files")).unwrap();
    for part in 0..8 {
        fs::rename(
            format!("{parts}/part={part}/data_0.parquet"),
            server.path(&format!("files/{part}.parquet")),
        )
        .unwrap();
    }
    cluster.run(&["table", "put", "t", &server.path("files")]).succeeded();
    // The first part is answered only once another has been sent.
    let parts = AtomicUsize::new(0);
    let has_overlapped = Arc::new(AtomicBool::new(false));
    let overlapped = has_overlapped.clone();
    server.proxy.set(move |head| {
        if head.contains("partNumber=") && parts.fetch_add(1, SeqCst) == 0 {
            let has_second = |_| {
                std::thread::sleep(std::time::Duration::from_millis(100));
                parts.load(SeqCst) > 1
            };
            overlapped.store((0..150).any(has_second), SeqCst);
        }
        Fault::None
    });
    check_written_by_workers(cluster.run(&["table", "get", "t", "s3://lake/out"]));
    assert!(has_overlapped.load(SeqCst));
    check_rows(&server.path("buckets/lake/out"), &format!("FROM '{input}'"));
    check_workers(&cluster);
}

#[test]
fn a_result_that_ends_in_the_client_is_partitioned_and_committed_too() {
    let cluster = Cluster::start(1);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 3000);
    let latest = "QUALIFY row_number() OVER (PARTITION BY day, city ORDER BY n DESC) <= 2";
    let sql = format!("SELECT * FROM ({ROWS}) {latest}");
    for (name, flags) in [
        ("folder", &["--replace-partitions", "--output-format=parquet"][..]),
        ("delta", &["--output-format=delta"]),
    ] {
        let output = cluster.path(name);
        let run = ["run", &sql, "--table", &table, "--output", &output, "--request-id", name];
        for _ in 0..2 {
            cluster.run(&[&run[..], flags, &BY_DAY_AND_CITY].concat()).succeeded();
        }
    }
    let expected = format!("FROM '{input}' {latest}");
    check_rows(&cluster.path("folder"), &expected);
    assert_eq!(crate::delta_output::compare(&cluster.path("delta"), &expected), "version 0, 0 wrong");
}
