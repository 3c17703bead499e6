//! A client uses one cluster, whatever else answers at its addresses.

use std::fs;
use std::process::Command;
use std::time::Duration;

use tidewater_client::{Client, Error, ReadTarget, TableSnapshot};

use crate::cluster::save_trips;
use crate::common::{Cluster, Outcome, Running, Signal, Worker, eventually, write_token};

const MIXED: &str = "belong to different clusters";

fn id_of(cluster: &Cluster) -> String {
    cluster.run_json(&["cluster", "status"])["cluster_id"].as_str().unwrap().into()
}

/// Starts another cluster with the same key, so that only its id tells it apart.
fn start_other(ours: &Cluster) -> Cluster {
    Cluster::with_options(&["--workers", "1", "--credentials", &ours.keys()], Vec::new())
}

fn list_tables(ours: &Cluster, addresses: &[&str]) -> Command {
    ours.command_with_key(&["table", "list", "--json", "--cluster", &addresses.join(",")])
}

fn finish(command: &mut Command) -> Outcome {
    Running::start(command).wait()
}

fn count_tables(command: &mut Command) -> usize {
    finish(command).json().as_array().unwrap().len()
}

/// Stops a worker, and starts the only worker of another cluster at its address.
fn replace_with_other_cluster(ours: &Cluster, worker: &Worker) -> Running {
    worker.kill();
    let mut node = crate::common::node(ours.path("stranger"), &worker.address);
    let node = Running::start(node.args(["--credentials", &ours.keys()]));
    finish(&mut ours.command_with_key(&["cluster", "init", "--cluster", &worker.address])).succeeded();
    node
}

#[test]
fn addresses_of_two_clusters_are_refused_in_any_order() {
    let ours = Cluster::start(3);
    let theirs = start_other(&ours);
    let workers = ours.workers();
    let foreign = theirs.leader();
    for position in 0..=workers.len() {
        let mut addresses: Vec<_> = workers.iter().map(|worker| &*worker.address).collect();
        addresses.insert(position, &foreign.address);
        finish(&mut list_tables(&ours, &addresses)).ended_with(2, MIXED).ended_with(2, &id_of(&theirs));
    }

    let mixed = format!("{},{}", workers[0].address, foreign.address);
    let token = write_token(&ours);
    let serve = ["serve", "--flight", "127.0.0.1:0", "--http", "127.0.0.1:0", "--token-file", &token];
    finish(&mut ours.command_with_key(&[&serve[..], &["--cluster", &mixed]].concat())).ended_with(2, MIXED);

    // The foreign worker answers only after our cluster has.
    foreign.signal(Signal::STOP);
    let listing = Running::start(&mut list_tables(&ours, &[&mixed]));
    std::thread::sleep(Duration::from_millis(300));
    foreign.signal(Signal::CONT);
    listing.wait().ended_with(2, MIXED);

    // Our cluster has no leader, and the foreign cluster has one.
    workers[1..].iter().for_each(Worker::kill);
    finish(&mut list_tables(&ours, &[&mixed])).ended_with(2, MIXED);
}

#[test]
fn dead_and_frozen_addresses_do_not_stop_a_command() {
    let ours = Cluster::start(5);
    let theirs = start_other(&ours);
    save_trips(&ours);
    let workers = ours.workers();
    let foreign = theirs.leader();
    workers[0].kill();
    workers[1].signal(Signal::STOP);
    foreign.signal(Signal::STOP);
    let addresses: Vec<_> = [&foreign].into_iter().chain(&workers).map(|worker| &*worker.address).collect();
    assert_eq!(count_tables(&mut list_tables(&ours, &addresses)), 1);
}

#[test]
fn the_id_can_be_pinned_by_flag_variable_or_file() {
    let ours = Cluster::start(1);
    let theirs = start_other(&ours);
    save_trips(&ours);
    let id = id_of(&ours);
    ours.run(&["cluster", "status"]).ended_with(0, &id);
    let both = [&*theirs.leader().address, &*ours.leader().address].join(",");
    let settings = ours.path("settings.toml");
    fs::write(&settings, format!("cluster-id = '{id}'")).unwrap();
    assert_eq!(count_tables(list_tables(&ours, &[&both]).args(["--cluster-id", &id])), 1);
    assert_eq!(count_tables(list_tables(&ours, &[&both]).env("TIDEWATER_CLUSTER_ID", &id)), 1);
    assert_eq!(count_tables(list_tables(&ours, &[&both]).args(["--config", &settings])), 1);
    assert_eq!(count_tables(list_tables(&ours, &[&both]).args(["--cluster-id", &id_of(&theirs)])), 0);

    let not_found = format!("no worker of cluster {id} was found");
    theirs.run(&["cluster", "status", "--cluster-id", &id]).ended_with(2, &not_found);
    theirs.run(&["run", "SELECT count(*) FROM t", "--cluster-id", &id]).ended_with(2, &not_found);
    ours.run(&["cluster", "down"]).succeeded();
    assert_eq!(id_of(&ours), id);
    finish(list_tables(&ours, &[&both]).args(["--cluster-id", &id, "--leader-timeout", "3s"]))
        .ended_with(2, &not_found);
}

#[test]
fn a_local_clusters_folder_pins_its_id() {
    let cluster = Cluster::start(3);
    save_trips(&cluster);
    let _foreign = replace_with_other_cluster(&cluster, &cluster.workers()[0]);
    for _ in 0..5 {
        assert_eq!(cluster.run_json(&["table", "list"]).as_array().unwrap().len(), 1);
    }
}

#[test]
fn a_client_stays_with_its_cluster_when_another_takes_the_address() {
    let cluster = Cluster::start(1);
    save_trips(&cluster);
    let worker = cluster.leader();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = Client::new(vec![worker.address.clone()], Duration::from_secs(3), cluster.credentials());
    let table = || runtime.block_on(TableSnapshot::open(&client, ReadTarget::Table("t".into()))).ok();
    let snapshot = eventually("the table", table);

    let _foreign = replace_with_other_cluster(&cluster, &worker);
    let error = runtime.block_on(client.tables()).unwrap_err();
    assert!(
        matches!(error, Error::NoMajority { .. }) && error.to_string().contains("another cluster"),
        "{error}"
    );
    // The foreign worker has the same id as the worker that stored the file.
    let error = snapshot.batches().find_map(Result::err).unwrap().to_string();
    assert!(error.contains("another cluster"), "{error}");
}
