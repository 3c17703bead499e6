//! Jobs are independent of their clients: request ids, Ctrl-C, detaching, and leaders that go silent.

use std::fs;

use serde_json::Value;

use crate::common::{Cluster, Running, Signal, eventually, signal};
use crate::{ENDLESS, TOTALS, TOTALS_CSV, endless, trips};

fn jobs(cluster: &Cluster) -> Vec<Value> {
    serde_json::from_value(cluster.run_json(&["job", "list"])).unwrap()
}

fn running_job(cluster: &Cluster) -> String {
    let job = eventually("a running job", || jobs(cluster).into_iter().find(|job| job["state"] == "running"));
    assert!((0.0..1.0).contains(&job["progress"].as_f64().unwrap()));
    job["id"].as_str().unwrap().into()
}

#[test]
fn a_request_id_gives_one_job_however_often_it_is_sent() {
    let cluster = Cluster::start(3);
    let table = trips(cluster.path(""));
    let arguments = ["run", TOTALS, "--table", &table, "--request-id", "night-1", "--format", "csv"];
    for client in [(); 3].map(|()| cluster.spawn(&arguments)) {
        assert_eq!(client.wait().succeeded().stdout, TOTALS_CSV);
    }
    fs::remove_file(cluster.path("trips.csv")).unwrap();
    assert_eq!(cluster.run(&arguments).succeeded().stdout, TOTALS_CSV);
    assert_eq!(jobs(&cluster).len(), 1);
}

#[test]
fn a_repeated_request_does_not_publish_again() {
    let cluster = Cluster::start(3);
    let arguments =
        ["run", TOTALS, "--table", &trips(cluster.path("")), "--request-id", "once", "--save", "totals"];
    cluster.run(&arguments).succeeded();
    cluster.run(&["table", "drop", "totals"]).succeeded();
    cluster.run(&arguments).succeeded();
    assert_eq!(cluster.run_json(&["table", "list"]), Value::Array(vec![]));
}

#[test]
fn ctrl_c_cancels_a_job_but_a_killed_client_does_not() {
    let cluster = Cluster::start(3);
    let arguments = ["run", ENDLESS, "--table", &endless(cluster.path("")), "--save", "never"];

    let client = cluster.spawn(&arguments);
    let id = running_job(&cluster);
    signal(client.pid(), Signal::INT);
    client.wait().ended_with(1, "cancelled");
    assert_eq!(cluster.run_json(&["job", "show", &id])["error"]["kind"], "cancelled");

    let client = cluster.spawn(&arguments);
    let id = running_job(&cluster);
    drop(client);
    let waiter = cluster.spawn(&["job", "wait", &id]);
    assert_eq!(cluster.run_json(&["job", "show", &id])["state"], "running");
    assert_eq!(cluster.run_json(&["job", "cancel", &id])["state"], "failed");
    waiter.wait().ended_with(1, "cancelled");
    assert_eq!(cluster.run_json(&["table", "list"]), Value::Array(vec![]));
}

#[test]
fn a_detached_job_is_fetched_later() {
    let cluster = Cluster::start(3);
    let id =
        cluster.run(&["run", TOTALS, "--table", &trips(cluster.path("")), "--detach"]).succeeded().stdout;
    assert_eq!(cluster.run(&["job", "wait", id.trim(), "--format", "csv"]).succeeded().stdout, TOTALS_CSV);
    cluster.run(&["job", "show", "0123456789abcdef"]).ended_with(2, "no job 0123456789abcdef");
}

#[test]
fn a_client_that_knew_only_the_leader_follows_its_job_when_that_freezes() {
    let cluster = Cluster::start(3);
    let leader = cluster.leader();
    let arguments = ["run", ENDLESS, "--table", &endless(cluster.path("")), "--cluster", &leader.address];
    let client = Running::start(&mut cluster.command_with_key(&arguments));
    let id = running_job(&cluster);
    leader.signal(Signal::STOP);
    cluster.run(&["job", "cancel", &id]).succeeded();
    client.wait().ended_with(1, "cancelled");
}

#[test]
fn frozen_workers_at_the_head_of_the_list_hold_nothing_up() {
    let cluster = Cluster::start(5);
    let mut workers = cluster.workers();
    workers.sort_by_key(|worker| !worker.leader);
    workers[..2].iter().for_each(|worker| worker.signal(Signal::STOP));
    let addresses = workers[..3].iter().map(|worker| worker.address.as_str()).collect::<Vec<_>>().join(",");
    let arguments =
        ["run", TOTALS, "--table", &trips(cluster.path("")), "--format", "csv", "--cluster", &addresses];
    assert_eq!(
        Running::start(&mut cluster.command_with_key(&arguments)).wait().succeeded().stdout,
        TOTALS_CSV
    );
}

#[test]
fn without_a_majority_the_client_names_the_job_to_ask_about() {
    let cluster = Cluster::start(3);
    let followers: Vec<_> = cluster.workers().into_iter().filter(|worker| !worker.leader).collect();
    let client =
        cluster.spawn(&["run", ENDLESS, "--table", &endless(cluster.path("")), "--leader-timeout", "10s"]);
    let id = running_job(&cluster);
    followers.iter().for_each(|worker| worker.signal(Signal::STOP));
    client.wait().ended_with(4, &format!("job show {id}"));
    cluster.run(&["job", "list", "--leader-timeout", "1s"]).ended_with(4, "no majority");

    followers.iter().for_each(|worker| worker.signal(Signal::CONT));
    assert_eq!(cluster.run_json(&["job", "show", &id])["id"], id);
}
