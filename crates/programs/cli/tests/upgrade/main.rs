//! Rolling upgrades of real workers under load, to a build whose messages, log and routing hash differ.
//!
//! `cargo xtask next-release` makes that build, and says how it differs.

#[path = "../common/mod.rs"]
mod common;

mod golden;
mod load;
mod released;

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::LazyLock;

use serde_json::Value;

use crate::common::{BINARY, Machines, Outcome, Running, eventually, in_repository};
use crate::load::Load;

const OLD: &str = BINARY;
static NEW: LazyLock<String> = LazyLock::new(|| {
    let path = in_repository("target/release/tidewater-next");
    assert!(path.exists(), "these tests need a second build: run `cargo xtask next-release --quick`");
    path.to_str().unwrap().into()
});
const NEW_RELEASE: &str = "99.0.0";

/// The new build is not optimised, so its code takes more memory.
const MEMORY: &str = "256MiB";

fn start(failure_domains: &[&str]) -> Machines {
    LazyLock::force(&NEW);
    Machines::with_memory(failure_domains, MEMORY)
}

fn run(machines: &Machines, binary: &str, arguments: &[&str]) -> Outcome {
    load::run(binary, &machines.addresses.join(","), arguments)
}

fn status(machines: &Machines) -> Value {
    run(machines, &NEW, &["cluster", "status", "--json"]).json()
}

fn worker_status(machines: &Machines, worker: usize) -> Value {
    let is_it = |listed: &&Value| listed["address"] == machines.addresses[worker];
    status(machines)["workers"].as_array().unwrap().iter().find(is_it).unwrap().clone()
}

fn leader(machines: &Machines) -> usize {
    eventually("a leader", || {
        (0..machines.addresses.len()).find(|&at| worker_status(machines, at)["leader"] == true)
    })
}

/// Restarts a worker with another build as an operator does, and lets every client work in the new mix of builds.
fn roll(machines: &mut Machines, load: &Load, worker: usize, binary: &str) {
    machines.stop(worker).succeeded();
    machines.install(worker, binary);
    machines.restart(worker);
    machines.await_ready(worker);
    let release = if binary == OLD { env!("CARGO_PKG_VERSION") } else { NEW_RELEASE };
    // The leader applies an entry only once its own disk has it, which may be after the followers have applied it.
    eventually("the worker's version", || {
        (worker_status(machines, worker)["version"] == release).then_some(())
    });
    load.await_progress();
}

/// Gives a worker an empty disk, so that it must be sent a snapshot.
fn replace_disk(machines: &mut Machines, worker: usize) {
    machines.kill(worker);
    fs::remove_dir_all(machines.data(worker)).unwrap();
    machines.restart(worker);
    machines.await_ready(worker);
    machines.await_all_up();
}

/// Returns the value of the field that the new build adds to a job's report.
fn new_report_field(machines: &Machines) -> Value {
    let report = machines.path("report.json");
    run(machines, &NEW, &["run", "SELECT count(DISTINCT v) FROM numbers", "--report", &report]).succeeded();
    common::read_json(&report)["ended_by"].take()
}

fn finalize(machines: &Machines) {
    let before = status(machines);
    assert_eq!((&before["greetings"], new_report_field(machines)), (&0.into(), "".into()));
    run(machines, &NEW, &["cluster", "finalize"]).ended_with(0, "is finalized");
    assert_eq!(status(machines)["format_version"], before["format_version"].as_u64().unwrap() + 1);
    eventually("the new command", || {
        (status(machines)["greetings"] == machines.addresses.len()).then_some(())
    });
    assert_eq!(new_report_field(machines), NEW_RELEASE);
}

fn copy_folder(from: &Path, to: &Path) {
    Running::start(Command::new("cp").arg("-a").arg(from).arg(to)).wait().succeeded();
}

#[test]
fn the_leader_is_upgraded_first_and_a_worker_is_killed_halfway() {
    let mut machines = start(&["a", "b", "c", "d", "e"]);
    let load = Load::start(&machines, [OLD, &NEW]);
    let first = leader(&machines);
    let order: Vec<_> = (0..5).map(|step| (first + step) % 5).collect();
    order[..2].iter().for_each(|&worker| roll(&mut machines, &load, worker, &NEW));
    run(&machines, &NEW, &["cluster", "finalize"]).ended_with(3, "upgrade every worker first");

    // The leader is killed while the builds are nearly even, and again once the new build leads.
    for &worker in &order[2..4] {
        let killed = leader(&machines);
        machines.restart(killed);
        machines.await_ready(killed);
        roll(&mut machines, &load, worker, &NEW);
    }
    roll(&mut machines, &load, order[4], &NEW);
    finalize(&machines);
    load.await_progress();

    // The new field of the catalog survives a snapshot, and a restart of the whole cluster.
    replace_disk(&mut machines, order[0]);
    let saved = load.finish();
    (0..5).for_each(|worker| machines.kill(worker));
    (0..5).for_each(|worker| machines.restart(worker));
    machines.await_all_up();
    eventually("a greeting from the new member", || (status(&machines)["greetings"] == 6).then_some(()));
    saved.check(&NEW);
}

#[test]
fn an_upgrade_is_rolled_back_and_then_repeated_with_the_leader_last() {
    let mut machines = start(&["a", "b", "c"]);
    let load = Load::start(&machines, [OLD, &NEW]);
    (0..3).for_each(|worker| roll(&mut machines, &load, worker, &NEW));

    // The old build must read the logs that the new one wrote, and a snapshot that a new leader sends.
    roll(&mut machines, &load, 0, OLD);
    replace_disk(&mut machines, 0);
    (1..3).for_each(|worker| roll(&mut machines, &load, worker, OLD));
    run(&machines, &NEW, &["cluster", "finalize"]).ended_with(0, "nothing to finalize");

    let last = leader(&machines);
    (1..=3).for_each(|step| roll(&mut machines, &load, (last + step) % 3, &NEW));
    finalize(&machines);
    load.await_progress();
    load.finish().check(OLD);
}

#[test]
fn the_old_build_is_refused_once_the_upgrade_is_finalized() {
    let mut machines = start(&["a", "b", "c"]);
    let load = Load::start(&machines, [OLD, &NEW]);
    (0..3).for_each(|worker| roll(&mut machines, &load, worker, &NEW));
    let saved = load.finish();
    let (data, unfinalized) = (machines.data(0), machines.path("unfinalized"));
    machines.stop(0).succeeded();
    copy_folder(&data, unfinalized.as_ref());
    machines.restart(0);
    machines.await_ready(0);
    finalize(&machines);

    machines.stop(0).succeeded();
    machines.install(0, OLD);
    let expect_refusal = || {
        let outcome = machines.spawn(0, &machines.addresses).wait();
        assert!(outcome.code != Some(0) && outcome.stderr.contains("cannot be rolled back"), "{outcome:?}");
    };
    // It is refused with a current folder, with an empty one, and with one that has missed the finalization.
    expect_refusal();
    fs::remove_dir_all(&data).unwrap();
    expect_refusal();
    fs::remove_dir_all(&data).unwrap();
    copy_folder(unfinalized.as_ref(), &data);
    expect_refusal();

    machines.install(0, &NEW);
    machines.restart(0);
    machines.await_all_up();
    saved.check(OLD);
}
