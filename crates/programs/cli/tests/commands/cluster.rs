//! A local cluster's processes: starting, restarting, growing, shrinking and stopping.

use std::collections::HashSet;
use std::fs;

use crate::common::{Cluster, Signal, eventually, is_alive};
use crate::{TOTALS, TOTALS_CSV, trips};

pub fn save_trips(cluster: &Cluster) {
    trips(cluster.path(""));
    cluster.run(&["table", "put", "t", &cluster.path("trips.csv")]).succeeded();
}

#[track_caller]
pub fn check_trips(cluster: &Cluster) {
    assert_eq!(cluster.run(&["run", TOTALS, "--format", "csv"]).succeeded().stdout, TOTALS_CSV);
}

#[test]
fn each_worker_is_a_process_with_its_own_port_and_folder() {
    let cluster = Cluster::start(4);
    let workers = cluster.workers();
    assert!(workers.iter().all(|worker| worker.state == "up" && worker.data_dir.is_dir()));
    assert_eq!(workers.iter().filter(|worker| worker.leader).count(), 1);
    let values = workers
        .iter()
        .flat_map(|w| [w.id.clone(), w.address.clone(), format!("{:?}", w.pid), format!("{:?}", w.data_dir)]);
    assert_eq!(values.collect::<HashSet<_>>().len(), 16);
    cluster.run(&["cluster", "status"]).ended_with(0, "replicas share one machine");
    cluster.run(&["cluster", "up", "--workers", "3"]).ended_with(2, "cannot shrink");
}

#[test]
fn up_again_restarts_only_what_is_not_running() {
    let cluster = Cluster::start(7);
    save_trips(&cluster);
    let before = cluster.workers();
    before[0].kill();
    before[1].kill();
    before[2].signal(Signal::STOP);
    for wiped in &before[1..3] {
        fs::remove_dir_all(&wiped.data_dir).unwrap();
    }
    cluster.run(&["cluster", "up", "--workers", "8"]).succeeded();

    let after = cluster.workers();
    assert!(after.len() == 8 && after.iter().all(|worker| worker.state == "up"), "{after:#?}");
    for (index, old) in before.iter().enumerate() {
        let new = after.iter().find(|worker| worker.address == old.address).unwrap();
        assert_eq!(
            (new.pid == old.pid, new.id == old.id),
            (index > 2, !(1..3).contains(&index)),
            "{after:#?}"
        );
    }
    check_trips(&cluster);
}

#[test]
fn down_stops_even_the_frozen_and_keeps_the_data() {
    let cluster = Cluster::start(3);
    save_trips(&cluster);
    let workers = cluster.workers();
    workers[0].signal(Signal::STOP);
    workers[1].kill();
    cluster.run(&["cluster", "down"]).ended_with(0, "Stopped 2 workers");
    assert!(workers.iter().all(|worker| !is_alive(worker.pid.unwrap())));
    assert!(cluster.workers().iter().all(|worker| worker.state == "down" && worker.pid.is_none()));
    cluster.run(&["table", "list"]).ended_with(4, "cluster up");
    cluster.run(&["cluster", "down"]).ended_with(0, "Stopped 0 workers");
    cluster.up();
    check_trips(&cluster);
}

#[test]
fn workers_are_drained_and_removed() {
    let cluster = Cluster::start(5);
    save_trips(&cluster);
    let workers = cluster.workers();
    cluster.run(&["cluster", "drain", &workers[0].id]).succeeded();
    eventually("the drain to end", || (cluster.workers().len() == 4).then_some(()));
    workers[1].kill();
    eventually("the removal", || {
        (cluster.run(&["cluster", "remove", &workers[1].id]).code == Some(0)).then_some(())
    });
    eventually("the worker to leave", || (cluster.workers().len() == 3).then_some(()));
    cluster.run(&["cluster", "drain", "w99"]).ended_with(2, "no worker w99");
    check_trips(&cluster);

    // Workers that have left stay out until more workers are requested.
    cluster.run(&["cluster", "down"]).succeeded();
    cluster.run(&["cluster", "up"]).ended_with(0, "3 workers");
    assert_eq!(cluster.workers().len(), 3);
    cluster.run(&["cluster", "up", "--workers", "6"]).ended_with(0, "of which 3 started now");
    assert_eq!(cluster.workers().iter().filter(|worker| worker.state == "up").count(), 6);
    check_trips(&cluster);
}

#[test]
fn the_network_rate_reaches_every_worker_and_outlasts_a_restart() {
    let cluster = Cluster::with_options(&["--workers", "3", "--network-rate", "20MB"], Vec::new());
    cluster.run(&["cluster", "down"]).succeeded();
    cluster.up();
    eventually("every worker to report its rate", || {
        let status = cluster.run_json(&["cluster", "status"]);
        let mut workers = status["workers"].as_array().unwrap().iter();
        workers.all(|worker| worker["speeds"]["link_bytes_per_s"] == 20_000_000).then_some(())
    });
}
