//! Deliberately reproduces the bugs of journal/bugs/early-audit.md that the trials hit only occasionally.

use std::fs;
use std::time::Duration;

use crate::common::{self, Cluster, Running, Signal, duckdb, eventually};

fn is_staging(folder: &str) -> bool {
    let mut entries = fs::read_dir(folder).unwrap().flatten();
    entries.any(|entry| entry.file_name().to_string_lossy().starts_with(".tidewater-staged"))
}

/// Returns a cluster, and a `table get` of its table that is stopped before it has fetched half of the table.
fn stop_a_reader_half_way(leader_timeout: &str) -> (Cluster, Running) {
    // The workers may not write the output, so the reader fetches it, and its own writes show how far it has come.
    let cluster = Cluster::with_options(
        &["--workers", "3", "--memory", "64MiB", "--allow-path", "/nowhere"],
        Vec::new(),
    );
    let input = cluster.path("t.parquet");
    duckdb(&format!("COPY (SELECT hash(i) AS n FROM range(12000000) AS t(i)) TO '{input}'"));
    cluster.run(&["table", "put", "t", &input]).succeeded();
    // Each reader is stopped once it has begun to fetch. One that has almost finished by then is discarded.
    let reader = eventually("a reader to be caught half way", || {
        let _ = fs::remove_dir_all(cluster.path("output"));
        let mut reader = cluster.spawn(&[
            "table",
            "get",
            "t",
            &cluster.path("output"),
            "--leader-timeout",
            leader_timeout,
        ]);
        let is_fetching = eventually("the reader to begin", || {
            is_staging(&cluster.path("")).then_some(true).or(reader.has_ended().then_some(false))
        });
        is_fetching.then(|| common::signal(reader.pid(), Signal::STOP))?;
        let io = fs::read_to_string(format!("/proc/{}/io", reader.pid())).unwrap();
        let written: u64 = io.lines().find_map(|line| line.strip_prefix("wchar: "))?.parse().ok()?;
        if written < fs::metadata(&input).unwrap().len() / 2 {
            return Some(reader);
        }
        common::signal(reader.pid(), Signal::CONT);
        reader.wait();
        None
    });
    (cluster, reader)
}

#[test]
fn a_reader_that_loses_the_majority_half_way_says_so() {
    let (cluster, reader) = stop_a_reader_half_way("5s");
    cluster.workers().iter().for_each(|worker| worker.signal(Signal::STOP));
    common::signal(reader.pid(), Signal::CONT);
    reader.wait().ended_with(4, "no majority");
}

#[test]
fn an_export_continues_after_every_worker_has_restarted() {
    let (cluster, reader) = stop_a_reader_half_way("120s");
    cluster.workers().iter().for_each(|worker| worker.kill());
    common::signal(reader.pid(), Signal::CONT);
    // The reader needs only a moment to find that every holder refuses its connection.
    std::thread::sleep(Duration::from_secs(1));
    cluster.up();
    reader.wait().succeeded();
    let totals = |path: &str| duckdb(&format!("SELECT count(*), sum(n) FROM '{}'", cluster.path(path)));
    assert_eq!(totals("output/*.parquet"), totals("t.parquet"));
}
