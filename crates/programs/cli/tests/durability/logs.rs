//! A worker whose log is damaged or missing, beside intact table files.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use crate::common::{Machines, Running};
use crate::{contents, flip};

/// Within the first record, which follows a watermark and a header of 16 bytes each.
pub const IN_FIRST_RECORD: usize = 34;
/// This is far longer than an idle cluster takes to admit a worker, and that worker takes to delete unlisted
/// files.
const OBSERVATION_TIME: Duration = Duration::from_secs(4);

type Damage = (&'static str, fn(&Path));

const DAMAGES: [Damage; 7] = [
    ("a bit in the first record", |log| flip(log, |_| IN_FIRST_RECORD)),
    ("a bit in the middle", |log| flip(log, |length| length / 2)),
    ("a bit in the last record", |log| flip(log, |length| length - 1)),
    ("cut in half", |log| {
        let bytes = fs::read(log).unwrap();
        fs::write(log, &bytes[..bytes.len() / 2]).unwrap();
    }),
    ("emptied", |log| fs::write(log, "").unwrap()),
    ("removed", |log| fs::remove_file(log).unwrap()),
    ("removed with its folder", |log| fs::remove_dir_all(log.parent().unwrap()).unwrap()),
];

#[test]
fn a_lone_worker_with_a_damaged_log_refuses_to_start_and_changes_nothing() {
    for (name, damage) in DAMAGES {
        let mut machines = Machines::start(&["a"]);
        machines.put("t", 10);
        // The last write may be torn if the worker is killed during it, so it must have been answered.
        machines.run(&["table", "drop", "other"]).ended_with(2, "no table");
        machines.kill(0);
        damage(&machines.data(0).join("log/log"));
        let before = contents(machines.data(0));
        for peers in [&[][..], &machines.addresses] {
            machines.spawn(0, peers).wait().ended_with(1, "tidewater recover");
            assert!(contents(machines.data(0)) == before, "{name}");
        }
    }
}

#[test]
fn a_worker_with_peers_recovers_by_itself_and_keeps_the_damaged_log_and_its_files() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    for (round, (name, damage)) in DAMAGES.into_iter().enumerate() {
        let worker = round % 3;
        let rows = 10 + round as u64;
        let table = format!("t{round}");
        machines.put(&table, rows);
        machines.kill(worker);
        let log = machines.data(worker).join("log/log");
        // A kill can leave a last record that was never fsynced, and damage to that is only a torn tail.
        let bytes = fs::read(&log).unwrap();
        let watermark = u64::from_le_bytes(bytes[..8].try_into().unwrap());
        fs::write(&log, &bytes[..watermark as usize]).unwrap();
        damage(&log);
        let mut expected_files: Vec<_> = contents(machines.data(worker).join("files")).into_iter().collect();
        expected_files.retain(|(path, _)| path.extension().is_none());
        expected_files.extend(fs::read(&log).map(|bytes| (log, bytes)));

        machines.restart(worker);
        let quarantine = machines.data(worker).join("quarantine");
        machines.await_ready(worker);
        machines.await_all_up();
        machines.check_rows(&table, rows);
        let kept = contents(&quarantine);
        for (path, bytes) in expected_files {
            assert!(kept.values().any(|kept| *kept == bytes), "{name}: {path:?} was not kept");
        }
        fs::remove_dir_all(quarantine).unwrap();
    }
}

#[test]
fn workers_that_have_all_lost_their_logs_do_not_found_a_new_cluster() {
    let mut machines = Machines::start(&["a", "b", "c"]);
    machines.put("t", 10);
    (0..3).for_each(|worker| machines.kill(worker));
    // The founder has lost its whole disk, so only the others know of the cluster.
    fs::remove_dir_all(machines.data(0)).unwrap();
    fs::remove_dir_all(machines.data(1).join("log")).unwrap();
    flip(&machines.data(2).join("log/log"), |_| IN_FIRST_RECORD);
    let before = [1, 2].map(|worker| contents(machines.data(worker).join("files")));
    (0..3).for_each(|worker| machines.restart(worker));
    machines.run(&["cluster", "init"]).ended_with(3, "waits to join cluster");
    machines.run(&["table", "list", "--leader-timeout", "4s"]).ended_with(4, "no majority");
    assert!([1, 2].map(|worker| contents(machines.data(worker).join("files"))) == before);
}

#[test]
fn a_worker_that_is_pinned_to_a_cluster_neither_founds_nor_serves_another() {
    let mut machines = Machines::start(&["a"]);
    machines.kill(0);
    assert!(machines.data(0).join("log/log").exists(), "`cluster init` succeeded, but left no log");
    let start_pinned = || Running::start(machines.node(0, &[]).args(["--cluster-id", "0123456789abcdef"]));
    start_pinned().wait().ended_with(1, "--cluster-id is 0123456789abcdef");
    fs::remove_dir_all(machines.data(0)).unwrap();
    let _waiting = start_pinned();
    machines.run(&["cluster", "init"]).ended_with(3, "waits to join cluster 0123456789abcdef");
    machines.run(&["table", "list", "--leader-timeout", "9s"]).ended_with(4, "no majority");
}

#[test]
fn a_folder_that_is_pointed_at_another_cluster_is_not_admitted_and_loses_nothing() {
    let mut ours = Machines::start(&["a"]);
    let theirs = Machines::start(&["b", "c", "d"]);
    ours.put("t", 10);
    ours.kill(0);
    fs::remove_dir_all(ours.data(0).join("log")).unwrap();
    let before = contents(ours.data(0).join("files"));
    // The second time, only the names of the table files identify their cluster.
    for _ in 0..2 {
        let stray = ours.spawn(0, &theirs.addresses);
        sleep(OBSERVATION_TIME);
        let status = theirs.run(&["cluster", "status", "--json"]).json();
        assert_eq!(status["workers"].as_array().unwrap().len(), 3);
        drop(stray);
        assert!(contents(ours.data(0).join("files")) == before);
        for mark in
            contents(ours.data(0)).keys().filter(|path| path.to_str().unwrap().starts_with("cluster-"))
        {
            fs::remove_file(ours.data(0).join(mark)).unwrap();
        }
    }
}

#[test]
fn table_files_of_another_cluster_are_never_taken_for_garbage() {
    let mut ours = Machines::start(&["a"]);
    let theirs = Machines::start(&["b"]);
    theirs.put("t", 10);
    ours.kill(0);
    let strays = contents(theirs.data(0).join("files"));
    for (name, bytes) in &strays {
        fs::write(ours.data(0).join("files").join(name), bytes).unwrap();
    }
    ours.spawn(0, &[]).wait().ended_with(1, "mixes two clusters");
    assert!(contents(ours.data(0).join("files")) == strays);
}
