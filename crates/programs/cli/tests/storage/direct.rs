//! The tasks of a job write plain rows straight to the output, which still appears whole, once, or not at all.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};

use crate::common::{
    Cluster, Outcome, Signal, check_workers, descendants, duckdb, names_in, read_json, signal,
};
use crate::delta_output::compare;
use crate::export::{await_staged_file, check_rows, write_input};
use crate::proxy::Fault;
use crate::server::Server;

const ROWS: &str = "SELECT n, word, day, city FROM t";
/// Each task then has enough rows for several partitions.
const SPLITS: &str = "--split-size=20MiB";
const INPUT_ROWS: u64 = 1_500_000;
/// The rows take fifty times as much.
const MAX_LISTING_BYTES: u64 = 1 << 20;

/// Runs a command, and returns how many bytes of its result the cluster has stored.
#[track_caller]
fn stored_bytes(cluster: &Cluster, arguments: &[&[&str]]) -> u64 {
    let report = cluster.path("report.json");
    cluster.run(&[&arguments.concat()[..], &["--report", &report]].concat()).succeeded();
    let output = &read_json(&report)["output"];
    assert_eq!(output["rows"], INPUT_ROWS);
    output["bytes"].as_u64().unwrap()
}

fn latest_job(cluster: &Cluster) -> String {
    let jobs = cluster.run_json(&["job", "list"]);
    jobs.as_array().unwrap().last().unwrap()["id"].as_str().unwrap().into()
}

#[test]
fn rows_reach_a_folder_or_a_delta_table_without_being_stored() {
    let cluster = Cluster::start(3);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, INPUT_ROWS);
    let replace = ["--partition-by", "city", "--replace-partitions", "--output-format=parquet"];
    let delta = ["--partition-by", "day", "--output-format=delta"];
    for (name, flags) in [("flat", &[][..]), ("cities", &replace), ("cities", &replace), ("delta", &delta)] {
        let output = cluster.path(&format!("out/{name}"));
        let run = ["run", ROWS, SPLITS, "--table", &table, "--output", &output];
        assert!(stored_bytes(&cluster, &[&run, flags]) < MAX_LISTING_BYTES, "{name}");
        check_rows(&output, &format!("FROM '{input}'"));
    }
    assert_eq!(compare(&cluster.path("out/delta"), &format!("FROM '{input}'")), "version 0, 0 wrong");
    assert_eq!(names_in(cluster.path("out")), ["cities", "delta", "flat"]);
    check_workers(&cluster);
}

#[test]
fn rows_in_too_many_partitions_are_stored_and_every_partition_keeps_its_order() {
    let cluster = Cluster::start(2);
    let table = write_input(&cluster.path("in.parquet"), INPUT_ROWS);
    let output = cluster.path("out");
    let sql = "SELECT n, word, CASE WHEN n % 500000 > 480000 THEN n % 200 ELSE 0 END AS k FROM t ORDER BY n";
    let run = ["run", sql, "--table", &table, "--output", &output, "--partition-by", "k"];
    let stored = stored_bytes(&cluster, &[&run]);
    assert!((MAX_LISTING_BYTES..30 * MAX_LISTING_BYTES).contains(&stored), "{stored}");
    let rows = format!("read_parquet('{output}/*/*.parquet', filename = true, file_row_number = true)");
    let steps = format!(
        "SELECT n, n - lag(n) OVER (PARTITION BY k ORDER BY filename, file_row_number) AS step FROM {rows}"
    );
    assert_eq!(
        duckdb(&format!("SELECT count(*), count(DISTINCT n), min(step) FROM ({steps})")),
        ["1500000,1500000,1"]
    );
    check_workers(&cluster);
}

#[test]
fn tasks_write_no_tiny_files() {
    let cluster = Cluster::start(2);
    let table = write_input(&cluster.path("in.parquet"), INPUT_ROWS);
    for partitions in [7, 300] {
        let output = cluster.path(&format!("out-{partitions}"));
        let sql = format!("SELECT n, word, n % {partitions} AS k FROM t");
        let run =
            ["run", &sql, "--split-size=6MiB", "--table", &table, "--output", &output, "--partition-by=k"];
        assert!(stored_bytes(&cluster, &[&run]) > MAX_LISTING_BYTES);
        assert_eq!(names_in(format!("{output}/k=1")).len(), 1);
    }
}

#[test]
fn workers_that_may_not_write_the_output_store_their_rows() {
    let cluster = Cluster::with_options(&["--workers", "2", "--allow-path", "/nowhere"], Vec::new());
    let input = cluster.path("in.parquet");
    write_input(&input, INPUT_ROWS);
    cluster.run(&["table", "put", "t", &input]).succeeded();
    let output = cluster.path("out/rows");
    assert!(stored_bytes(&cluster, &[&["run", ROWS, "--output", &output]]) > MAX_LISTING_BYTES);
    check_rows(&output, &format!("FROM '{input}'"));
    assert_eq!(names_in(cluster.path("out")), ["rows"]);
}

#[test]
fn a_job_that_fails_after_staging_files_leaves_nothing() {
    let cluster = Cluster::start(2);
    let table = write_input(&cluster.path("in.parquet"), INPUT_ROWS);
    let sql = "SELECT *, CAST(CASE WHEN n = 1499999 THEN word ELSE '1' END AS INT) AS bad FROM t";
    cluster
        .run(&["run", sql, "--table", &table, "--output", &cluster.path("out/a/rows")])
        .ended_with(1, "failed");
    assert!(!std::path::Path::new(&cluster.path("out")).exists());
}

#[test]
fn retries_publish_what_a_job_staged_although_its_client_and_a_worker_were_lost() {
    for retry in race_retries(&["--replace-partitions", "--output-format=parquet"]) {
        retry.succeeded();
    }
}

#[test]
fn retries_race_to_publish_what_a_job_staged_in_a_new_folder() {
    for retry in race_retries(&[]) {
        retry.succeeded();
    }
}

fn race_retries(flags: &[&str]) -> [Outcome; 3] {
    let cluster = Cluster::start(5);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, 4_000_000);
    let output = cluster.path("out/rows");
    let run = ["run", ROWS, SPLITS, "--table", &table, "--output", &output, "--partition-by=day"];
    let mut client = cluster.spawn(&run);
    await_staged_file(&cluster.path("out"), &mut client);
    drop(client);
    let worker = cluster.leader().pid.unwrap();
    let paused = [descendants(worker), vec![worker]].concat();
    paused.iter().for_each(|&pid| signal(pid, Signal::STOP));
    let job = latest_job(&cluster);
    cluster
        .run(&["job", "wait", &job])
        .ended_with(4, "succeeded, but its result may not have been delivered");
    paused.iter().for_each(|&pid| signal(pid, Signal::CONT));

    for (code, other_use) in
        [(1, &["--format", "csv"][..]), (4, &["--output", &output, "--partition-by", "city"])]
    {
        cluster
            .run(&[&["job", "wait", &job], other_use].concat())
            .ended_with(code, "the cluster has no copy");
    }
    assert!(!names_in(cluster.path("out")).contains(&"rows".into()));
    let wait = [&["job", "wait", &job, "--output", &output, "--partition-by=day"], flags].concat();
    let retries = [(); 3].map(|()| cluster.spawn(&wait)).map(|retry| retry.wait());
    cluster.run(&wait).succeeded();
    check_rows(&output, &format!("FROM '{input}'"));
    assert_eq!(names_in(cluster.path("out")), ["rows"]);
    assert_eq!(cluster.run_json(&["job", "list"]).as_array().unwrap().len(), 1);
    assert_eq!(cluster.run_json(&["job", "show", &job])["state"], "succeeded", "{retries:?}");
    retries
}

#[test]
fn retries_complete_the_uploads_that_a_job_made() {
    let server = Server::start();
    let cluster = server.cluster(2);
    let input = server.path("in.parquet");
    let table = write_input(&input, INPUT_ROWS);
    for name in ["parquet", "delta"] {
        let output = format!("s3://lake/{name}");
        let delivery = ["--output", &output, "--partition-by=day", "--output-format", name];
        let run = [&["run", ROWS, SPLITS, "--table", &table], &delivery[..]].concat();
        let completions = Arc::new(AtomicUsize::new(0));
        server.proxy.set(move |head| {
            let is_completion = head.starts_with("POST") && head.contains("uploadId=");
            match is_completion && completions.fetch_add(1, SeqCst) > 1 {
                true => Fault::error("403 Forbidden", "AccessDenied"),
                false => Fault::None,
            }
        });
        cluster.run(&run).ended_with(1, "succeeded, but its result was not delivered");
        assert!(!server.names(name).iter().any(|it| it == "_SUCCESS" || it == "_delta_log"));

        server.proxy.set(|_| Fault::None);
        let job = latest_job(&cluster);
        let wait = [&["job", "wait", &job], &delivery[..]].concat();
        let other = cluster.spawn(&wait);
        assert!(stored_bytes(&cluster, &[&wait]) < MAX_LISTING_BYTES);
        other.wait().succeeded();
    }
    check_workers(&cluster);
    check_rows(&server.path("buckets/lake/parquet"), &format!("FROM '{input}'"));
    assert_eq!(compare(&server.path("buckets/lake/delta"), &format!("FROM '{input}'")), "version 0, 0 wrong");
}

#[test]
fn an_output_that_takes_no_more_bytes_fails_the_export_and_not_the_job() {
    let server = Server::start();
    let cluster = server.cluster(2);
    let input = server.path("in.parquet");
    let table = write_input(&input, INPUT_ROWS);
    // The workers probe the output with an upload outside any partition, which still succeeds.
    server.proxy.set(|head| match head.contains("partNumber=") && !head.contains("/out/part-") {
        true => Fault::error("403 Forbidden", "QuotaExceeded"),
        false => Fault::None,
    });
    let delivery = ["--output", "s3://lake/out", "--partition-by=day"];
    cluster
        .run(&[&["run", ROWS, SPLITS, "--table", &table], &delivery[..]].concat())
        .ended_with(1, "succeeded, but its result was not delivered");

    server.proxy.set(|_| Fault::None);
    assert!(
        stored_bytes(&cluster, &[&["job", "wait", &latest_job(&cluster)], &delivery]) > MAX_LISTING_BYTES
    );
    check_rows(&server.path("buckets/lake/out"), &format!("FROM '{input}'"));
}

#[test]
fn a_request_id_writes_removed_rows_again_only_to_another_output() {
    let cluster = Cluster::start(2);
    let input = cluster.path("in.parquet");
    let table = write_input(&input, INPUT_ROWS);
    let export = |output: &str| {
        cluster.run(&["run", ROWS, SPLITS, "--table", &table, "--output", output, "--request-id=night"])
    };
    let outputs = ["out", "copy"].map(|name| cluster.path(name));
    for output in &outputs {
        export(output).succeeded();
        check_rows(output, &format!("FROM '{input}'"));
        std::fs::remove_dir_all(output).unwrap();
    }
    export(&outputs[0]).ended_with(4, "new request id");
    assert_eq!(cluster.run_json(&["job", "list"]).as_array().unwrap().len(), 1);
}

#[test]
fn a_client_waits_for_an_upload_that_another_is_completing() {
    let server = Server::start();
    let cluster = server.cluster(2);
    let input = server.path("in.parquet");
    let table = write_input(&input, INPUT_ROWS);
    // Each file's completion takes effect but is refused, and the next two requests do not find its object.
    let misses = Mutex::new(HashMap::new());
    server.proxy.set(move |head| {
        let path = head.split([' ', '?']).nth(1).unwrap();
        let mut misses = misses.lock().unwrap();
        if head.starts_with("POST") && head.contains("uploadId=") && path.contains("/part-") {
            misses.insert(path.to_owned(), 0..2);
            return Fault::ReplaceStatus("403 Forbidden");
        }
        match misses.get_mut(path).and_then(Iterator::next) {
            Some(_) => Fault::Respond("404 Not Found", String::new()),
            None => Fault::None,
        }
    });
    let run = ["run", ROWS, SPLITS, "--table", &table, "--output", "s3://lake/out", "--partition-by=day"];
    assert!(stored_bytes(&cluster, &[&run]) < MAX_LISTING_BYTES);
    check_rows(&server.path("buckets/lake/out"), &format!("FROM '{input}'"));
}
