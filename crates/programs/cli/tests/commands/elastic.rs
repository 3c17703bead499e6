//! Elastic workers.

use std::fs;

use crate::cluster::{check_trips, save_trips};
use crate::common::{
    Cluster, Machines, Running, Signal, Worker, duckdb, eventually, is_alive, names_in, read_json, tidewater,
};

const ROWS: &str = "3000000";

fn mixed_cluster(workers: &str, elastic: &str, more: &[&str]) -> Cluster {
    Cluster::with_options(&[&["--workers", workers, "--elastic", elastic], more].concat(), Vec::new())
}

fn elastic_workers(cluster: &Cluster) -> Vec<Worker> {
    cluster.workers().into_iter().filter(|worker| worker.role == "elastic" && worker.state == "up").collect()
}

#[test]
fn a_rollup_is_exact_after_the_leader_and_every_elastic_worker_fall_silent() {
    let cluster = mixed_cluster("9", "6", &["--network-rate", "3MB"]);
    cluster.run(&["scans", "save", "scans", "--rows", ROWS, "--rows-per-file", "100000"]).succeeded();
    let rollup = tidewater(&["scans", "sql"]).succeeded().stdout;
    let victims = [elastic_workers(&cluster), vec![cluster.leader()]].concat();
    let job = cluster.run(&["run", &rollup, "--save", "totals", "--detach"]).succeeded().stdout;
    let report = || cluster.run_json(&["job", "show", job.trim()]);
    eventually("the shuffle", || (report()["stages"][1]["running"].as_u64() > Some(0)).then_some(()));
    victims.iter().for_each(|victim| victim.signal(Signal::STOP));
    cluster.run(&["cluster", "up", "--elastic", "8"]).succeeded();

    cluster.run(&["job", "wait", job.trim()]).succeeded();
    let expected = tidewater(&["scans", "expect", "--rows", ROWS]).succeeded().stdout;
    assert_eq!(cluster.run(&["scans", "digest", "totals"]).succeeded().stdout, expected);
    assert!(report()["redone"]["input_bytes"].as_u64() > Some(0));

    victims.iter().for_each(|victim| victim.signal(Signal::CONT));
    let returned = eventually("their return", || Some(elastic_workers(&cluster)).filter(|up| up.len() == 8));
    for worker in returned {
        assert!(names_in(worker.data_dir.join("files")).is_empty() && !worker.data_dir.join("log").exists());
    }
}

#[test]
fn elastic_workers_fetch_a_large_plan_and_write_the_result_to_a_sole_member() {
    let cluster = mixed_cluster("13", "12", &[]);
    let input = cluster.path("input");
    fs::create_dir(&input).unwrap();
    duckdb(&format!("COPY (SELECT i AS n FROM range(20000) AS t(i)) TO '{input}/first.parquet'"));
    // These groups are enough for several tasks to write the result.
    duckdb(&format!("COPY (SELECT i AS n FROM range(20000, 3000000) AS t(i)) TO '{input}/others.parquet'"));
    for number in 1..3000u128 {
        let name = format!(
            "{input}/{:032x}.parquet",
            number.wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835)
        );
        fs::hard_link(format!("{input}/first.parquet"), name).unwrap();
    }
    let (table, report) = (format!("--table=t={input}"), cluster.path("report.json"));
    let sql = "SELECT n, count(*) AS copies FROM t GROUP BY n";
    cluster.run(&["run", sql, &table, "--save=counts", "--report", &report]).succeeded();
    let report = read_json(&report);
    let mut readers =
        report["workers"].as_array().unwrap().iter().filter(|it| it["received_bytes"].as_u64() > Some(0));
    assert!(readers.any(|worker| worker["id"].as_str().unwrap().starts_with('e')), "{report}");
    let check = cluster.run(&["run", "SELECT count(*) AS n FROM counts WHERE copies = 3000", "--format=csv"]);
    assert_eq!(check.succeeded().stdout, "n\n20000\n");
}

#[test]
fn an_elastic_worker_exits_when_it_is_drained_or_stopped_and_only_a_stopped_one_is_started_again() {
    let cluster = mixed_cluster("5", "2", &[]);
    save_trips(&cluster);
    let [drained, stopped] = &elastic_workers(&cluster)[..] else { panic!("there are two") };
    let through_elastic = &mut cluster.command_with_key(&["table", "list", "--cluster", &drained.address]);
    Running::start(through_elastic).wait().succeeded();
    cluster.run(&["cluster", "remove", &drained.id]).ended_with(2, "is not down");
    cluster.run(&["cluster", "drain", &drained.id]).succeeded();
    stopped.signal(Signal::TERM);
    for worker in [drained, stopped] {
        eventually("its exit", || worker.pid.filter(|&pid| !is_alive(pid)));
    }
    assert_eq!(cluster.count_in_logs("declared dead"), 0);
    cluster.up();
    assert_eq!(Vec::from_iter(elastic_workers(&cluster).iter().map(|worker| &worker.id)), [&stopped.id]);
    check_trips(&cluster);
}

#[test]
fn cluster_init_leaves_out_elastic_workers() {
    let machines = Machines::stopped(&["a", "b", "c", "d"], "64MiB");
    let _elastic = Running::start(machines.node(0, &machines.addresses).arg("--elastic"));
    let _members = [1, 2, 3].map(|worker| machines.spawn(worker, &machines.addresses));
    machines.run(&["cluster", "init"]).ended_with(0, "with 3 workers");
    machines.await_ready(0);
}

#[test]
fn impossible_roles_and_sizes_are_refused() {
    let cluster = Cluster::start(1);
    cluster.run(&["cluster", "up", "--workers=3", "--elastic=3"]).ended_with(2, "needs members");
    cluster.run(&["cluster", "up", "--elastic=3000"]).ended_with(3, "2048 elastic workers");
    tidewater(&["cluster", "up", "--workers=1400", "--cluster", &cluster.path("large")])
        .ended_with(3, "1264 members");

    save_trips(&cluster);
    let member = cluster.leader();
    member.kill();
    let node = [
        "node",
        "--elastic",
        "--open",
        "--memory=64MiB",
        "--listen=127.0.0.1:0",
        "--data",
        member.data_dir.to_str().unwrap(),
    ];
    tidewater(&node).ended_with(2, "needs --peers");
    tidewater(&[&node[..], &["--peers", &member.address]].concat()).ended_with(1, "holds a member's log");
    cluster.up();
    check_trips(&cluster);
}
