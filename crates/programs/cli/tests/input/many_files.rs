//! Jobs whose list of files is too long for a plan.

use std::fs;
use std::hash::{BuildHasher, RandomState};

use serde_json::json;

use crate::common::{Cluster, Worker, duckdb, eventually, read_json};

/// Random names do not pack, so these take about 7 MiB, and a plan may take 2.
const FILES: u64 = 60_000;
const DAYS: u64 = 20;

fn has_replicas(worker: &Worker) -> bool {
    fs::read_dir(worker.data_dir.join("files")).unwrap().next().is_some()
}

#[test]
fn a_long_list_is_stored_survives_the_loss_of_a_holder_and_goes_with_the_job() {
    let cluster = Cluster::start(5);
    let random = RandomState::new();
    for day in 0..DAYS {
        let folder = cluster.path(&format!("in/day={day}"));
        let original = cluster.path(&format!("{day}.parquet"));
        fs::create_dir_all(&folder).unwrap();
        if day == 0 {
            duckdb(&format!("COPY (SELECT 7 AS n) TO '{original}'"));
        } else {
            fs::copy(cluster.path("0.parquet"), &original).unwrap();
        }
        for file in 0..FILES / DAYS {
            let name: String =
                (0..6).map(|part| format!("{:020}", random.hash_one((day, file, part)))).collect();
            fs::hard_link(&original, format!("{folder}/{name}.parquet")).unwrap();
        }
    }
    let table = format!("t={}", cluster.path("in"));
    let report = cluster.path("report.json");
    let sql = "SELECT count(*), sum(n * day) FROM t WHERE day > 0";
    let job = cluster.spawn(&[
        "run",
        sql,
        "--table",
        &table,
        "--format",
        "csv",
        "--report",
        &report,
        "--split-size",
        "1MiB",
    ]);
    let workers = cluster.workers();
    eventually("the job to run", || {
        (cluster.run_json(&["job", "list"])[0]["state"] == "running").then_some(())
    });
    let victim = workers.iter().find(|worker| !worker.leader && has_replicas(worker)).unwrap();
    victim.kill();

    let per_day = FILES / DAYS;
    let expected = format!("{},{}", FILES - per_day, (0..DAYS).sum::<u64>() * 7 * per_day);
    assert_eq!(job.wait().succeeded().stdout.lines().nth(1), Some(&*expected));
    let input = &read_json(&report)["input"];
    let file_bytes = fs::metadata(cluster.path("0.parquet")).unwrap().len();
    assert_eq!([&input["pruned"]["files"], &input["bytes"]], [per_day, (FILES - per_day) * file_bytes]);
    assert_eq!(cluster.run_json(&["table", "list"]), json!([]));
    let survivors = || workers.iter().filter(|worker| worker.id != victim.id);
    eventually("the list to be deleted", || (!survivors().any(has_replicas)).then_some(()));
}

#[test]
fn a_plan_has_room_for_a_union_of_many_scans() {
    const DAYS: usize = 1024;
    const SCANS: usize = 90;
    let cluster = Cluster::start(1);
    for day in 0..DAYS {
        fs::create_dir_all(cluster.path(&format!("in/day={day}"))).unwrap();
        fs::write(cluster.path(&format!("in/day={day}/a.csv")), "n\n1\n").unwrap();
    }
    let table = format!("t={}", cluster.path("in"));
    let scans = Vec::from_iter((0..SCANS).map(|day| format!("SELECT n FROM t WHERE day = {day}")));
    let sql = format!("SELECT sum(n) FROM ({})", scans.join(" UNION ALL "));
    let output = cluster.run(&["run", &sql, "--table", &table, "--format", "csv"]).succeeded();
    assert_eq!(output.stdout.lines().nth(1), Some(&*SCANS.to_string()));
}
