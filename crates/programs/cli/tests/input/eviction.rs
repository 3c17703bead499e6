//! Workers that merge their spills in memory and evict the rest, on healthy and on failing disks.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::Value;

use crate::common::{Cluster, Running, Worker, eventually, read_json, tidewater};

/// Each worker has about 40 MiB for runs, and makes about three times as much.
const CAP_MIB: u64 = 200;
const SCANS: [&str; 4] = ["--rows", "20000000", "--seed", "22"];

fn start() -> Cluster {
    let memory = format!("{CAP_MIB}MiB");
    let cluster = Cluster::with_options(&["--workers", "3", "--cores", "1", "--memory", &memory], Vec::new());
    tidewater(&[&["scans", "write", &cluster.path("scans")], &SCANS[..]].concat()).succeeded();
    cluster
}

/// The tasks are so small that a block has about 4 KB, which only merging makes large enough to read.
fn start_rollup(cluster: &Cluster) -> Running {
    let sql = tidewater(&["scans", "sql"]).succeeded().stdout;
    let table = format!("scans={}", cluster.path("scans"));
    let report = cluster.path("report.json");
    let options =
        ["--task-memory", "8MiB", "--split-size", "2MiB", "--levels", "1", "--merge-on-reducers", "false"];
    let output = ["--save", "totals", "--replicas", "2", "--report", &report];
    cluster.spawn(&[&["run", &sql, "--table", &table], &options[..], &output[..]].concat())
}

/// Checks the answer and the cap, and returns the report.
#[track_caller]
fn check(cluster: &Cluster, rollup: Running) -> Value {
    rollup.wait().succeeded();
    let expected = tidewater(&[&["scans", "expect"], &SCANS[..]].concat()).succeeded().stdout;
    assert_eq!(cluster.run(&["scans", "digest", "totals"]).succeeded().stdout, expected);
    for worker in cluster.workers() {
        assert!(worker.peak_rss_bytes.unwrap_or(0) <= CAP_MIB << 20, "{worker:?}");
    }
    read_json(&cluster.path("report.json"))
}

fn eviction_files(worker: &Worker) -> Vec<PathBuf> {
    let paths =
        fs::read_dir(worker.data_dir.join("runs")).into_iter().flatten().flatten().map(|file| file.path());
    paths.filter(|path| path.to_string_lossy().contains("evicted")).collect()
}

fn followers(cluster: &Cluster) -> Vec<Worker> {
    cluster.workers().into_iter().filter(|worker| !worker.leader).collect()
}

/// Returns the first of these workers to finish an eviction. List them before the job starts, which takes a while. One
/// that is chosen in advance may get so few tasks that it evicts only after its runs have been read.
fn await_eviction(workers: &[Worker]) -> &Worker {
    eventually("an eviction", || workers.iter().find(|worker| eviction_files(worker).len() > 1))
}

fn redone_bytes(report: &Value) -> u64 {
    report["redone"]["input_bytes"].as_u64().unwrap()
}

#[test]
fn rows_are_written_at_most_once_and_the_files_go_with_the_job() {
    let cluster = start();
    let report = check(&cluster, start_rollup(&cluster));
    let workers = report["workers"].as_array().unwrap();
    let spilled: u64 = workers.iter().map(|worker| worker["spilled_bytes"].as_u64().unwrap()).sum();
    let stages = report["stages"].as_array().unwrap();
    let runs: u64 = stages.iter().map(|stage| stage["run_bytes"].as_u64().unwrap()).sum();
    let kept_mib_each = (runs.saturating_sub(spilled) / 3) >> 20;
    assert!((20..45).contains(&kept_mib_each), "{spilled} of {runs} bytes");
    let workers = cluster.workers();
    eventually("the files to go", || workers.iter().all(|it| eviction_files(it).is_empty()).then_some(()));
}

#[test]
fn damage_to_an_eviction_file_costs_a_recomputation() {
    let damages: [fn(&File); 2] =
        [|file| file.write_all_at(b"damaged", 100_000).unwrap(), |file| file.set_len(100_000).unwrap()];
    let cluster = start();
    let workers = cluster.workers();
    for damage in damages {
        let rollup = start_rollup(&cluster);
        let files = eviction_files(await_eviction(&workers));
        let first = files.iter().find(|path| path.to_string_lossy().contains("evicted-0.")).unwrap();
        damage(&File::options().write(true).open(first).unwrap());
        assert!(redone_bytes(&check(&cluster, rollup)) > 0);
        eventually("the files to go", || {
            workers.iter().all(|it| eviction_files(it).is_empty()).then_some(())
        });
    }
}

#[test]
fn a_disk_that_refuses_evictions_costs_only_time() {
    let cluster = start();
    let followers = followers(&cluster);
    let rollup = start_rollup(&cluster);
    let runs = await_eviction(&followers).data_dir.join("runs");
    fs::rename(&runs, cluster.path("moved")).unwrap();
    fs::write(&runs, "not a folder").unwrap();
    check(&cluster, rollup);
}

#[test]
fn a_worker_that_dies_with_runs_in_memory_and_on_disk_costs_a_recomputation() {
    let cluster = start();
    let followers = followers(&cluster);
    let rollup = start_rollup(&cluster);
    let victim = await_eviction(&followers);
    let job = cluster.run_json(&["job", "list"])[0]["id"].as_str().unwrap().to_owned();
    // By then the survivors have served some buckets, and must serve them again.
    eventually("some ranges to be reduced", || {
        (cluster.run_json(&["job", "show", &job])["stages"][1]["done"].as_u64()? >= 6).then_some(())
    });
    victim.kill();
    check(&cluster, rollup);
}
