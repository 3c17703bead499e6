//! A worker that slows down and recovers.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use serde_json::Value;

use crate::common::{Cluster, ROUTES, SetOnDrop, Signal, Worker, eventually};
use crate::{TOTALS, TOTALS_CSV, trips};

fn while_mostly_paused(worker: &Worker, test: impl FnOnce()) {
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Ordering::Relaxed) {
                worker.signal(Signal::STOP);
                thread::sleep(Duration::from_millis(450));
                worker.signal(Signal::CONT);
                thread::sleep(Duration::from_millis(50));
            }
        });
        let _guard = SetOnDrop(&is_over);
        test();
    });
}

fn status_of(cluster: &Cluster, worker: &Worker) -> Value {
    let status = cluster.run_json(&["cluster", "status"]);
    status["workers"].as_array().unwrap().iter().find(|it| it["id"] == worker.id).unwrap().clone()
}

#[test]
fn a_slow_leader_is_named_and_replaced_and_is_taken_back_when_it_recovers() {
    let cluster = Cluster::start(4);
    let victim = cluster.leader();
    while_mostly_paused(&victim, || {
        eventually("the leader to be named slow, and to hand over", || {
            let status = status_of(&cluster, &victim);
            (status["slow"]["resource"] == "processor" && status["leader"] == false).then_some(())
        });
        cluster.run(&["cluster", "status"]).ended_with(0, &format!("{} has a slow processor", victim.id));

        let table = trips(cluster.path(""));
        let path = cluster.path("report.json");
        for route in ROUTES {
            let run = ["run", TOTALS, "--table", &table, "--format", "csv", "--report", &path];
            assert_eq!(cluster.run(&[&run, route].concat()).succeeded().ran_once().stdout, TOTALS_CSV);
            let report: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
            assert_eq!(report["slow_workers"][0]["id"], victim.id);
            assert_eq!(report["slow_workers"][0]["resource"], "processor");
        }
    });
    eventually("the worker to be taken back", || {
        status_of(&cluster, &victim)["slow"].is_null().then_some(())
    });
}
