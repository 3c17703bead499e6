//! Prefetching changes no answer, whatever happens to its workers or to what they have prefetched.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde_json::Value;

use crate::check_workers;
use crate::common::{Cluster, Running, Worker, duckdb, eventually, read_json};

const ROWS: &str = "SELECT hash(i, 1) % 5000 AS k, hash(i // 3) AS v, (hash(i, 2) % 1000000)::INT AS n FROM range(12000000) t(i)";
const SQL: &str = "SELECT k, count(DISTINCT v), sum(n) FROM t GROUP BY k ORDER BY k";

/// The link is slow enough that the job is still running when the test has found prefetched data.
fn start_cluster() -> Cluster {
    let cluster = Cluster::with_options(&["--workers", "4", "--network-rate", "8MB"], Vec::new());
    duckdb(&format!("COPY ({ROWS}) TO '{}'", cluster.path("t.parquet")));
    cluster
}

fn submit(cluster: &Cluster, options: &[&str]) -> Running {
    let table = format!("t={}", cluster.path("t.parquet"));
    let report = cluster.path("report.json");
    let words = ["run", SQL, "--table", &table, "--format", "csv", "--report", &report];
    cluster.spawn(&[&words[..], options].concat())
}

/// Returns the job's report.
fn check_answer(cluster: &Cluster, job: Running) -> Value {
    let answer = job.wait().succeeded().stdout;
    let expected = duckdb(&format!("CREATE VIEW t AS FROM '{}'; {SQL}", cluster.path("t.parquet")));
    assert!(answer.lines().skip(1).eq(&expected));
    read_json(&cluster.path("report.json"))
}

fn prefetched_files(worker: &Worker) -> Vec<PathBuf> {
    let paths = fs::read_dir(worker.data_dir.join("runs")).unwrap().flatten().map(|entry| entry.path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "prefetch")).collect()
}

fn await_prefetching(worker: &Worker) {
    let has_data = |path: &PathBuf| fs::metadata(path).is_ok_and(|file| file.len() > 0);
    eventually("prefetched data", || prefetched_files(worker).iter().any(has_data).then_some(()));
}

#[test]
fn prefetched_bytes_are_reported_and_their_files_removed() {
    let cluster = start_cluster();
    let workers = cluster.workers();
    let bytes_sent = |job| check_answer(&cluster, job)["shuffle"]["bytes"].as_f64().unwrap();
    let plain = bytes_sent(submit(
        &cluster,
        &["--prefetch", "false", "--merge-on-reducers", "false", "--levels", "1"],
    ));
    let job = submit(&cluster, &["--prefetch", "true"]);
    await_prefetching(&workers[0]);
    let prefetched = bytes_sent(job);
    // A stolen range is sent twice, but tasks that ignored the cache would nearly double the bytes.
    assert!((0.9..1.5).contains(&(prefetched / plain)), "{prefetched} bytes against {plain}");
    eventually("the files to be removed", || {
        workers.iter().all(|it| prefetched_files(it).is_empty()).then_some(())
    });
    check_workers(&cluster);
}

#[test]
fn a_worker_or_a_leader_may_die_while_it_is_prefetched_from() {
    for is_leader in [false, true] {
        let cluster = start_cluster();
        let workers = cluster.workers();
        let job = submit(&cluster, &["--prefetch", "true"]);
        workers.iter().for_each(await_prefetching);
        workers.iter().find(|worker| worker.leader == is_leader).unwrap().kill();
        let report = check_answer(&cluster, job);
        assert!(report["redone"]["input_bytes"].as_u64() > Some(0), "{report}");
    }
}

#[test]
fn corrupt_prefetched_data_is_fetched_again_and_blamed_on_nobody() {
    let cluster = start_cluster();
    let victim = cluster.leader();
    let mut job = submit(&cluster, &["--prefetch", "true"]);
    eventually("the job to end", || {
        for file in prefetched_files(&victim).iter().flat_map(|path| File::options().write(true).open(path)) {
            for offset in (100..file.metadata().unwrap().len()).step_by(64 << 10) {
                file.write_all_at(b"corrupt", offset).unwrap();
            }
        }
        job.has_ended().then_some(())
    });
    let report = check_answer(&cluster, job);
    assert_eq!(report["redone"]["tasks"], 0, "{report}");
    let logs = fs::read_dir(cluster.path("cluster/logs")).unwrap().flatten();
    assert!(
        logs.map(|log| fs::read_to_string(log.path()).unwrap()).any(|log| log.contains("may be corrupt"))
    );
}
