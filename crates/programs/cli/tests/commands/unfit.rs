//! Workers that restart in a state in which they cannot run a job that the others can.

use std::fs;

use serde_json::Value;
use tidewater_audit::launcher;

use crate::common::{BINARY, Cluster, Running, Worker, eventually, read_json, tidewater};
use crate::endless;

const FILES: usize = 40;
const ROWS_PER_FILE: usize = 100;
const COUNT: &str = "SELECT count(*) AS trips FROM t";
/// On the endless table, each task of this is short, and the job takes minutes.
const DIGITS: &str = "SELECT sum(length(CAST(n AS VARCHAR))) FROM t";

/// Kills two workers of five, and starts them again with this prefix to the command and these options.
fn restart_minority(
    cluster: &Cluster,
    prefix: &[&str],
    memory: &str,
    options: &[&str],
) -> Vec<(Worker, Running)> {
    let workers = cluster.workers();
    let peers = Vec::from_iter(workers.iter().map(|worker| &*worker.address)).join(",");
    let restart = |worker: &Worker| {
        let label = status_of(cluster, worker)["failure_domain"].as_str().unwrap().to_owned();
        worker.kill();
        eventually("its death", || (status_of(cluster, worker)["down_for_s"].is_u64()).then_some(()));
        let mut node =
            launcher::node(&[prefix, &[BINARY]].concat(), &worker.data_dir, &worker.address, memory);
        node.args(["--peers", &peers, "--failure-domain", &label, "--cores", "1"]);
        let process = Running::start(node.args(["--credentials", &cluster.keys()]).args(options));
        eventually("its return", || (status_of(cluster, worker)["state"] == "up").then_some(()));
        (worker.clone(), process)
    };
    workers.iter().filter(|worker| !worker.leader).take(2).map(restart).collect()
}

/// This connects by address, because a local cluster's folder lists a worker that it did not start as down.
fn status_of(cluster: &Cluster, worker: &Worker) -> Value {
    let status = tidewater(&[
        "cluster",
        "status",
        "--json",
        "--cluster",
        &cluster.leader().address,
        "--credentials",
        &cluster.keys(),
    ])
    .json();
    status["workers"].as_array().unwrap().iter().find(|it| it["id"] == worker.id).unwrap().clone()
}

/// Writes a folder of small files, and returns its path.
fn write_input(cluster: &Cluster, name: &str) -> String {
    let folder = cluster.path(name);
    fs::create_dir_all(&folder).unwrap();
    let city = name.split('/').next().unwrap();
    let text = format!("city,fare\n{}", format!("{city},1\n").repeat(ROWS_PER_FILE));
    (0..FILES).for_each(|file| fs::write(format!("{folder}/{file}.csv"), &text).unwrap());
    folder
}

/// Writes a folder with the two inputs of [`check_done_without`], and returns its path.
fn write_mount(cluster: &Cluster, name: &str) -> String {
    write_input(cluster, &format!("{name}/small"));
    endless(cluster.path(name));
    cluster.path(name)
}

/// Checks that a job succeeds without `unfit`, and that reports and `cluster status` say why each was excluded.
///
/// Only a failed attempt shows that a worker is unfit, and a worker starts none until the job's log entry is on its disk.
/// If that is slow, speculative attempts finish a short job first. So a second job runs until every worker has tried.
#[track_caller]
fn check_done_without(cluster: &Cluster, mount: &str, unfit: &[(Worker, Running)], cause: &str) {
    // Returns how many of them the job has excluded.
    let check_exclusions = |report: &Value| {
        assert!(report["redone"]["lost_workers"][0].is_null(), "{report}");
        let excluded = report["excluded_workers"].as_array().unwrap();
        for exclusion in excluded {
            let found = unfit.iter().find(|(worker, _)| exclusion["id"] == worker.id);
            let (worker, _) = found.unwrap_or_else(|| panic!("a fit worker was excluded: {report}"));
            assert!(exclusion["reason"].as_str().unwrap().contains(cause), "{report}");
            assert_eq!(excluded.iter().filter(|it| it["id"] == worker.id).count(), 1, "{report}");
            let status = status_of(cluster, worker);
            assert_eq!(status["state"], "up");
            assert_eq!(status["excluded"]["job"], report["id"], "{status}");
            assert!(status["excluded"]["reason"].as_str().unwrap().contains(cause), "{status}");
            cluster.run(&["cluster", "status"]).ended_with(0, &format!("{} is alive, but job", worker.id));
        }
        excluded.len()
    };

    let (table, path) = (format!("t={mount}/small"), cluster.path("report.json"));
    let arguments =
        ["run", COUNT, "--table", &table, "--split-size", "1KiB", "--format", "csv", "--report", &path];
    assert_eq!(cluster.run(&arguments).succeeded().stdout, format!("trips\n{}\n", FILES * ROWS_PER_FILE));
    let report = read_json(&path);
    // A worker goes unnoticed only if a speculative attempt has done its task.
    let speculative = report["redone"]["speculative_attempts"].as_u64().unwrap() as usize;
    assert!(check_exclusions(&report) + speculative >= unfit.len(), "{report}");

    let table = format!("t={mount}/endless");
    let running = cluster.run(&["run", DIGITS, "--table", &table, "--split-size", "1MiB", "--detach"]);
    let job = running.succeeded().stdout;
    let report = eventually("their exclusion", || {
        let report = cluster.run_json(&["job", "show", job.trim()]);
        assert!(report["state"] == "queued" || report["state"] == "running", "{report}");
        (report["excluded_workers"].as_array().unwrap().len() >= unfit.len()).then_some(report)
    });
    cluster.run(&["job", "cancel", job.trim()]).succeeded();
    assert_eq!(check_exclusions(&report), unfit.len(), "{report}");
}

#[test]
fn workers_with_a_narrower_allow_path_are_done_without() {
    let cluster = Cluster::start(5);
    let mount = write_mount(&cluster, "input");
    let unfit = restart_minority(&cluster, &[], "64MiB", &["--allow-path", "/nowhere"]);
    check_done_without(&cluster, &mount, &unfit, "--allow-path");
}

#[test]
fn workers_without_the_input_mount_or_with_a_stale_view_of_it_are_done_without() {
    for (is_stale, cause) in [(false, "No such file"), (true, "changed while")] {
        let cluster = Cluster::start(5);
        let mount = write_mount(&cluster, "input");
        let view = if is_stale {
            format!("--bind {}", write_mount(&cluster, "old"))
        } else {
            "-t tmpfs none".into()
        };
        let script = format!("mount {view} {mount} && exec \"$@\"");
        let unfit = restart_minority(&cluster, &["unshare", "-rm", "sh", "-c", &script, "sh"], "64MiB", &[]);
        check_done_without(&cluster, &mount, &unfit, cause);
    }
}

#[test]
fn workers_that_come_back_with_less_memory_end_no_job() {
    let cluster = Cluster::with_options(&["--workers", "5", "--memory", "1GiB", "--cores", "1"], Vec::new());
    let input = write_input(&cluster, "input");
    // These need a cap of about 80 MiB.
    let sums = Vec::from_iter((0..1500).map(|n| format!("sum(CAST(fare AS DOUBLE) + {n})"))).join(", ");
    let wide = format!("SELECT {sums} FROM t");
    let running =
        cluster.run(&["run", &wide.replace("fare", "n"), "--table", &endless(cluster.path("")), "--detach"]);
    let job = running.succeeded().stdout;
    let unfit = restart_minority(&cluster, &[], "48MiB", &[]);
    let report = || cluster.run_json(&["job", "show", job.trim()]);
    eventually("their exclusion", || {
        let report = report();
        assert_eq!(report["state"], "running", "{report}");
        (report["excluded_workers"].as_array().unwrap().len() >= unfit.len()).then_some(())
    });
    assert!(status_of(&cluster, &unfit[0].0)["excluded"]["reason"].as_str().unwrap().contains("memory"));
    cluster.run(&["job", "cancel", job.trim()]);

    cluster.run(&["run", &wide, "--table", &format!("t={input}"), "--split-size", "1KiB"]).succeeded();
}
