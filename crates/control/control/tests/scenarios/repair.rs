//! Tests of which files repair finds, and in which order.

use std::time::Duration;

use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_control::{ControlEvent, WorkerResources};
use tidewater_types::{ByteCount, FileId, JobId, TableManifest};

use crate::client::plan;
use crate::cluster::{FREE_DISK, SECOND, TestCluster};

fn listed_replicas(cluster: &mut TestCluster, name: &str) -> u32 {
    let ClientReply::Tables(tables) = cluster.request(ClientRequest::Tables) else { panic!() };
    tables.iter().find(|table| table.name == name).unwrap().copies
}

/// Restarts the second holder of the table's first file in the failure domain of its first holder.
fn move_holders_together(cluster: &mut TestCluster, table: &TableManifest) -> [usize; 2] {
    let [host, guest] = [0, 1].map(|at| cluster.index_of(table.files[0].holders[at]));
    cluster.machines[guest].disk.failure_domain = Some(format!("machine {host}"));
    cluster.restart(guest);
    [host, guest]
}

#[test]
fn replicas_move_apart_when_their_holders_come_to_share_a_failure_domain() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 20);
    let moved = move_holders_together(&mut cluster, &table);
    cluster.run_until(20 * SECOND, |cluster| {
        assert!(table.files.iter().all(|file| cluster.replicas(file.id) >= 3));
        let is_on_both = |id| moved.iter().all(|&at| cluster.machines[at].disk.files.contains_key(id));
        !table.files.iter().any(|file| is_on_both(&file.id))
    });
    assert_eq!(listed_replicas(&mut cluster, "scans"), 3);
}

#[test]
fn replicas_in_one_failure_domain_are_listed_as_one() {
    let mut cluster = TestCluster::new(3);
    let table = cluster.put("scans", 1);
    move_holders_together(&mut cluster, &table);
    cluster.run_for(10 * SECOND);
    assert_eq!(listed_replicas(&mut cluster, "scans"), 2);
    assert!(cluster.is_fully_replicated(&table));
}

#[test]
fn files_that_fit_on_no_disk_do_not_hold_up_the_repair_of_others() {
    let mut cluster = TestCluster::new(4);
    let (id, mut large) = cluster.upload(2000);
    large.files.iter_mut().for_each(|file| file.size = FREE_DISK);
    assert_eq!(cluster.publish(id, "large", large), ClientReply::Done);
    let small = cluster.put("small", 20);
    cluster.crash(cluster.follower());
    cluster.run_until(20 * SECOND, |cluster| cluster.is_fully_replicated(&small));
}

#[test]
fn moves_that_keep_failing_do_not_hold_up_the_repair_of_others() {
    let mut cluster = TestCluster::new(4);
    let corrupt = cluster.put("corrupt", 200);
    let intact = cluster.put("intact", 20);
    for machine in &mut cluster.machines {
        for file in &corrupt.files {
            machine.disk.files.entry(file.id).and_modify(|(_, is_intact)| *is_intact = false);
        }
    }
    cluster.crash(cluster.follower());
    cluster.run_until(30 * SECOND, |cluster| cluster.is_fully_replicated(&intact));
}

#[test]
fn fetches_that_keep_failing_do_not_hold_up_the_others_of_their_worker() {
    for (before, after) in [(1, 20), (300, 1)] {
        let mut cluster = TestCluster::new(3);
        let tables = [cluster.put("before", before), cluster.put("intact", 2), cluster.put("after", after)];
        for machine in &mut cluster.machines {
            for file in tables[0].files.iter().chain(&tables[2].files) {
                machine.disk.files.entry(file.id).and_modify(|(_, is_intact)| *is_intact = false);
            }
        }
        let restored = cluster.follower();
        cluster.machines[restored].disk.files.clear();
        cluster.fetch_delay = SECOND / 2;
        cluster.restart(restored);
        cluster.run_until(400 * SECOND, |cluster| cluster.is_fully_replicated(&tables[1]));
    }
}

#[test]
fn replicas_that_a_holder_has_yet_to_fetch_are_not_listed() {
    let mut cluster = TestCluster::new(3);
    // The first two tables have more files than one report can name.
    let tables = [cluster.put("large", 4000), cluster.put("medium", 200), cluster.put("small", 2)];
    let restored = cluster.follower();
    cluster.machines[restored].disk.files.clear();
    cluster.fetch_delay = SECOND;
    cluster.restart(restored);
    cluster.run_for(10 * SECOND);
    assert!(tables.iter().all(|table| !cluster.is_fully_replicated(table)));
    assert_eq!(["large", "small"].map(|name| listed_replicas(&mut cluster, name)), [2, 2]);

    cluster.fetch_delay = Duration::ZERO;
    cluster.run_until(120 * SECOND, |cluster| cluster.files() == 3 * 4202);
    cluster.run_for(SECOND);
    assert_eq!(["large", "small"].map(|name| listed_replicas(&mut cluster, name)), [3, 3]);
}

#[test]
fn a_new_leader_does_not_count_replicas_before_their_holder_has_reported() {
    for loses_files in [false, true] {
        let mut cluster = TestCluster::new(3);
        cluster.put("scans", 5);
        let holder = cluster.follower();
        cluster.fetch_delay = 60 * SECOND;
        if loses_files {
            cluster.machines[holder].disk.files.clear();
        }
        (0..3).for_each(|index| cluster.restart(index));
        cluster.run_until(30 * SECOND, |cluster| cluster.leader().is_some());
        if !loses_files {
            cluster.crash(cluster.follower());
        }
        for _ in 0..20 {
            assert!(listed_replicas(&mut cluster, "scans") <= 2);
            cluster.run_for(SECOND / 20);
        }
    }
}

#[test]
fn a_new_leader_ends_no_drain_before_the_other_holders_have_reported() {
    let mut cluster = TestCluster::new(4);
    cluster.put("scans", 20);
    let leader = cluster.leader().unwrap();
    let [drained, restored] = [1, 2].map(|step| (leader + step) % 4);
    let restart_without_files = |cluster: &mut TestCluster, workers: std::ops::Range<usize>| {
        cluster.machines[restored].disk.files.clear();
        workers.for_each(|index| cluster.restart(index));
        cluster.machines[restored].fails_fetches = true;
    };
    restart_without_files(&mut cluster, restored..restored + 1);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    for _ in 0..5 {
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.cluster_status().workers.len(), 4);
        restart_without_files(&mut cluster, 0..4);
    }
    cluster.run_for(10 * SECOND);
    // The holder's report arrives after the new leader's first pass, and before it would be declared dead.
    for delay in (4..10).map(|tenths| tenths * SECOND / 10) {
        // Neither of the others would do as the leader: one knows what it lacks, and one cannot remove itself.
        let is_elected = |_| {
            restart_without_files(&mut cluster, 0..4);
            cluster.run_until(30 * SECOND, |cluster| cluster.leader().is_some());
            cluster.leader() == Some(leader)
        };
        assert!((0..50).any(is_elected));
        cluster.stalled_links.insert((restored, leader), cluster.now + delay);
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.cluster_status().workers.len(), 4, "{delay:?}");
    }
}

#[test]
fn a_draining_worker_keeps_the_last_intact_replica_if_a_move_to_it_is_given_up() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 1);
    let file = &table.files[0];
    let holders: Vec<_> = file.holders.iter().map(|&id| cluster.index_of(id)).collect();
    let others: Vec<_> = (0..5).filter(|index| !holders.contains(index)).collect();
    let (drained, stale) = (others[0], others[1]);
    let (owner, _) = cluster.machines[holders[0]].disk.files[&file.id];
    for &index in &holders {
        cluster.machines[index].disk.files.clear();
        cluster.inject(index, ControlEvent::FileDeleted(file.id));
    }
    // An open upload keeps the drain from ending.
    cluster.upload(0);
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    cluster.machines[drained].fails_fetches = true;
    cluster.store(drained, file.id, owner);
    cluster.run_for(5 * SECOND);
    cluster.store(stale, file.id, owner);
    cluster.machines[stale].disk.files.insert(file.id, (owner, false));
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.machines[drained].removed, None);
    assert_eq!(cluster.machines[drained].disk.files.get(&file.id), Some(&(owner, true)));

    cluster.machines[drained].fails_fetches = false;
    cluster.inject(stale, ControlEvent::FileDamaged(file.id));
    cluster.run_until(60 * SECOND, |cluster| cluster.is_fully_replicated(&table));
}

#[test]
fn a_drain_waits_until_the_last_replica_is_listed_again_or_its_table_is_dropped() {
    for is_corrupt in [false, true] {
        let mut cluster = TestCluster::new(5);
        let table = cluster.put("scans", 1);
        let file = &table.files[0];
        let holders: Vec<_> = file.holders.iter().map(|&id| cluster.index_of(id)).collect();
        let drained = (0..5).find(|index| !holders.contains(index)).unwrap();
        let (owner, _) = cluster.machines[holders[0]].disk.files[&file.id];
        for &index in &holders {
            cluster.machines[index].disk.files.clear();
            cluster.inject(index, ControlEvent::FileDeleted(file.id));
        }
        cluster.machines[drained].fails_fetches = true;
        cluster.store(drained, file.id, owner);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.machines[drained].removed, None);

        cluster.machines[drained].fails_fetches = false;
        if is_corrupt {
            cluster.machines[drained].disk.files.insert(file.id, (owner, false));
            cluster.inject(drained, ControlEvent::FileDamaged(file.id));
            cluster.run_for(30 * SECOND);
            assert_eq!(cluster.machines[drained].removed, None);
            cluster.drop_table("scans");
        }
        cluster.run_until(60 * SECOND, |cluster| cluster.machines[drained].removed == Some(true));
        assert_eq!(cluster.replicas(file.id), if is_corrupt { 0 } else { 3 });
    }
}

#[test]
fn moves_that_succeed_after_failed_fetches_are_finished_although_messages_are_lost() {
    for period in [3, 10, 13] {
        let mut cluster = TestCluster::new(4);
        let table = cluster.put("scans", 300);
        let last = cluster.add();
        cluster.wait_until_up(5);
        cluster.machines[last].fails_fetches = true;
        let owner = cluster.machines[0].disk.files.values().next().unwrap().0;
        for file in &table.files {
            for index in 0..4 {
                cluster.machines[index].disk.files.clear();
                cluster.inject(index, ControlEvent::FileDeleted(file.id));
            }
            cluster.store(last, file.id, owner);
        }
        cluster.run_for(20 * SECOND);
        cluster.machines[last].fails_fetches = false;
        cluster.network_fault_period = Some(period);
        cluster.run_for(60 * SECOND);
        cluster.network_fault_period = None;
        cluster
            .run_until(60 * SECOND, |cluster| cluster.files() == 900 && cluster.is_fully_replicated(&table));
    }
}

/// Returns a worker that is no holder of a table's only file, the holders, and the file's owner.
fn a_worker_and_the_holders(cluster: &TestCluster, table: &TableManifest) -> (usize, Vec<usize>, JobId) {
    let holders: Vec<_> = table.files[0].holders.iter().map(|&id| cluster.index_of(id)).collect();
    let other = (0..).find(|index| !holders.contains(index)).unwrap();
    let (owner, _) = cluster.machines[holders[0]].disk.files[&table.files[0].id];
    (other, holders, owner)
}

#[test]
fn a_drain_waits_for_surplus_replicas_through_a_restart_and_a_change_of_leader() {
    let mut cluster = TestCluster::new(4);
    let table = cluster.put("scans", 3000);
    let drained = cluster.add();
    cluster.wait_until_up(5);
    let owner = cluster.machines[0].disk.files.values().next().unwrap().0;
    table.files.iter().for_each(|file| cluster.store(drained, file.id, owner));
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    for index in [drained, cluster.leader().unwrap()] {
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.machines[drained].removed, None);
        cluster.crash(index);
        cluster.run_for(6 * SECOND);
        cluster.restart(index);
    }
    cluster.run_until(120 * SECOND, |cluster| cluster.machines[drained].removed == Some(true));
    assert!(cluster.machines[drained].disk.files.is_empty());
}

#[test]
fn a_drain_waits_for_a_surplus_replica_that_is_the_last_intact_one() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 1);
    let file = table.files[0].id;
    let (drained, holders, owner) = a_worker_and_the_holders(&cluster, &table);
    for index in holders {
        cluster.machines[index].disk.files.insert(file, (owner, false));
    }
    cluster.store(drained, file, owner);
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    finish_drain(&mut cluster, drained);
    // A former holder may have rebuilt its corrupt replica, and has yet to delete it.
    assert!(cluster.replicas(file) >= 3);
    cluster.run_until(10 * SECOND, |cluster| cluster.replicas(file) == 3 && cluster.files() == 3);
}

#[test]
fn a_surplus_replica_of_a_lost_file_holds_up_a_drain_until_a_drop_or_a_removal() {
    for ending in ["drop", "removal"] {
        let mut cluster = TestCluster::new(5);
        let table = cluster.put("scans", 1);
        let file = table.files[0].id;
        let (drained, holders, owner) = a_worker_and_the_holders(&cluster, &table);
        for index in holders {
            cluster.machines[index].disk.files.clear();
            cluster.inject(index, ControlEvent::FileDeleted(file));
        }
        cluster.store(drained, file, owner);
        cluster.machines[drained].disk.files.insert(file, (owner, false));
        cluster.inject(drained, ControlEvent::FileDamaged(file));
        assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.machines[drained].removed, None);

        match ending {
            "removal" => {
                cluster.crash(drained);
                cluster.run_for(60 * SECOND);
                assert_eq!(cluster.cluster_status().workers.len(), 5);
                assert_eq!(cluster.request(ClientRequest::Remove(cluster.id(drained))), ClientReply::Done);
            }
            _ => {
                let request = cluster.drop_request("scans");
                assert_eq!(cluster.request(request), ClientReply::Done);
            }
        }
        cluster.run_until(60 * SECOND, |cluster| cluster.cluster_status().workers.len() == 4);
    }
}

#[test]
fn a_drain_waits_while_a_surplus_replica_is_kept_for_a_file_with_one_live_holder() {
    let mut cluster = TestCluster::new(7);
    let table = cluster.put("scans", 1);
    let file = table.files[0].id;
    let (drained, holders, owner) = a_worker_and_the_holders(&cluster, &table);
    cluster.machines.iter_mut().for_each(|machine| machine.fails_fetches = true);
    holders[..2].iter().for_each(|&index| cluster.crash(index));
    cluster.run_for(10 * SECOND);
    cluster.store(drained, file, owner);
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.machines[drained].removed, None);
    assert!(cluster.machines[drained].disk.files.contains_key(&file));

    cluster.machines.iter_mut().for_each(|machine| machine.fails_fetches = false);
    finish_drain(&mut cluster, drained);
    assert!(cluster.replicas(file) >= 2);
}

#[test]
fn a_drain_waits_for_a_worker_that_is_down_with_the_last_intact_replica() {
    let mut cluster = TestCluster::new(5);
    let table = cluster.put("scans", 1);
    let file = table.files[0].id;
    let (drained, holders, owner) = a_worker_and_the_holders(&cluster, &table);
    cluster.crash(drained);
    cluster.machines[drained].disk.files.insert(file, (owner, true));
    for index in holders {
        cluster.machines[index].disk.files.insert(file, (owner, false));
    }
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    cluster.run_for(60 * SECOND);
    cluster.restart(cluster.leader().unwrap());
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.cluster_status().workers.len(), 5);

    cluster.restart(drained);
    finish_drain(&mut cluster, drained);
    // A former holder may have rebuilt its corrupt replica, and has yet to delete it.
    assert!(cluster.replicas(file) >= 3);
    cluster.run_until(10 * SECOND, |cluster| cluster.replicas(file) == 3 && cluster.files() == 3);
}

#[test]
fn the_drain_of_a_worker_that_is_down_ends_once_no_table_is_left() {
    let mut cluster = TestCluster::new(5);
    cluster.put("scans", 1);
    let drained = cluster.follower();
    cluster.crash(drained);
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(drained))), ClientReply::Done);
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.cluster_status().workers.len(), 5);
    let request = cluster.drop_request("scans");
    assert_eq!(cluster.request(request), ClientReply::Done);
    cluster.run_until(60 * SECOND, |cluster| cluster.cluster_status().workers.len() == 4);
}

#[track_caller]
pub fn drain(cluster: &mut TestCluster, index: usize) {
    assert_eq!(cluster.request(ClientRequest::Drain(cluster.id(index))), ClientReply::Done);
}

#[track_caller]
pub fn refusal_of_drain(cluster: &mut TestCluster, index: usize) -> String {
    match cluster.request(ClientRequest::Drain(cluster.id(index))) {
        ClientReply::Refused(refusal) => refusal.message,
        other => panic!("{other:?}"),
    }
}

/// Waits until the worker has left, with an empty folder.
#[track_caller]
pub fn finish_drain(cluster: &mut TestCluster, index: usize) {
    cluster.run_until(60 * SECOND, |cluster| cluster.machines[index].removed == Some(true));
    assert_eq!(cluster.machines[index].disk.files.len(), 0);
}

/// Saves a table of one file, and returns that file and its holders.
pub fn put_one_file(cluster: &mut TestCluster) -> (FileId, [usize; 3]) {
    let file = cluster.put("scans", 1).files.remove(0);
    (file.id, [0, 1, 2].map(|at| cluster.index_of(file.holders[at])))
}

pub fn damage_unnoticed(cluster: &mut TestCluster, file: FileId, holders: &[usize]) {
    holders.iter().for_each(|&index| cluster.machines[index].disk.files.get_mut(&file).unwrap().1 = false);
}

#[test]
fn a_drain_is_refused_if_a_table_would_lose_a_failure_domain() {
    let mut cluster = TestCluster::with_containers(5, Some(2));
    let table = cluster.put("scans", 10);
    let message = refusal_of_drain(&mut cluster, 4);
    assert!(message.contains("\"scans\" needs replicas in 3 failure domains"), "{message}");

    cluster.add();
    cluster.wait_until_up(6);
    drain(&mut cluster, 4);
    finish_drain(&mut cluster, 4);
    assert!(cluster.is_fully_replicated(&table));
}

#[test]
fn a_drain_is_refused_if_its_replicas_do_not_fit_on_the_other_disks() {
    let mut cluster = TestCluster::new(4);
    let (file, holders) = put_one_file(&mut cluster);
    let target = (0..4).find(|index| !holders.contains(index)).unwrap();
    let set_free_disk = |cluster: &mut TestCluster, free_disk| {
        let resources = WorkerResources { device: target as u64, free_disk, ..WorkerResources::default() };
        cluster.inject(target, ControlEvent::Resources(resources));
        cluster.run_for(SECOND);
    };
    set_free_disk(&mut cluster, ByteCount::mib(1));
    let message = refusal_of_drain(&mut cluster, holders[0]);
    assert!(message.contains("too little free disk"), "{message}");

    set_free_disk(&mut cluster, FREE_DISK);
    drain(&mut cluster, holders[0]);
    finish_drain(&mut cluster, holders[0]);
    assert_eq!(cluster.replicas(file), 3);
}

#[test]
fn a_drain_gives_up_a_replica_that_is_one_too_many() {
    let mut cluster = TestCluster::new(4);
    let (upload, mut table) = cluster.upload(1);
    let (drained, ..) = a_worker_and_the_holders(&cluster, &table);
    cluster.store(drained, table.files[0].id, upload);
    table.files[0].holders.push(cluster.id(drained));
    assert_eq!(cluster.publish(upload, "scans", table.clone()), ClientReply::Done);
    drain(&mut cluster, drained);
    finish_drain(&mut cluster, drained);
    assert!(cluster.is_fully_replicated(&table));
}

#[test]
fn a_drain_waits_for_a_replica_that_has_nowhere_to_go_and_is_the_last_intact_one() {
    for delay in (0..10).map(|step| step * SECOND / 20) {
        let mut cluster = TestCluster::new(4);
        let (file, holders) = put_one_file(&mut cluster);
        damage_unnoticed(&mut cluster, file, &holders[1..]);
        let target = (0..4).find(|index| !holders.contains(index)).unwrap();
        cluster.machines[target].fails_fetches = true;
        cluster.run_for(3 * SECOND + delay);
        drain(&mut cluster, holders[0]);
        cluster.run_for(3 * SECOND + delay);
        refusal_of_drain(&mut cluster, target);
        cluster.run_for(20 * SECOND);
        assert_eq!((cluster.machines[holders[0]].removed, cluster.replicas(file)), (None, 1));

        cluster.machines[target].fails_fetches = false;
        finish_drain(&mut cluster, holders[0]);
        assert_eq!(cluster.replicas(file), 3, "{delay:?}");
    }
}

#[test]
fn a_drain_never_deletes_the_last_intact_replica_while_messages_are_lost() {
    for (period, delay) in (3..8).flat_map(|period| (0..20).map(move |step| (period, step * SECOND / 50))) {
        let mut cluster = TestCluster::new(4);
        let (file, holders) = put_one_file(&mut cluster);
        damage_unnoticed(&mut cluster, file, &holders[1..]);
        // Collecting another table's file also confirms that the catalog knows of this one.
        cluster.put("other", 1);
        cluster.drop_table("other");
        cluster.run_until(60 * SECOND, |cluster| cluster.files() == 3);
        cluster.run_for(delay);
        drain(&mut cluster, holders[0]);
        // The worker exits only once a message tells it to, which can be long after it has applied its removal.
        cluster.network_fault_period = Some(period);
        finish_drain(&mut cluster, holders[0]);
        assert_eq!(cluster.replicas(file), 3, "{period}, {delay:?}");
    }
}

#[test]
fn a_drain_ends_while_jobs_keep_ending() {
    for restarts in [false, true] {
        let mut cluster = TestCluster::new(4);
        cluster.put("old", 3);
        let drained = cluster.follower();
        let id = cluster.id(drained);
        drain(&mut cluster, drained);
        let first = cluster.submit(plan(1, 10, Some("first")));
        cluster.finish(first);
        if restarts {
            cluster.restart(drained);
        }
        let start = cluster.now;
        while cluster.state_of(id).is_some() {
            assert!(cluster.now - start < 30 * SECOND, "still draining, restarts: {restarts}");
            cluster.submit(plan(1, 10, None));
            cluster.run_for(SECOND / 10);
        }
    }
}

#[test]
fn a_worker_that_restarts_during_its_drain_has_the_files_that_it_finds_verified() {
    for delay in (0..20).map(|step| step * SECOND / 10) {
        let mut cluster = TestCluster::new(4);
        let (file, holders) = put_one_file(&mut cluster);
        damage_unnoticed(&mut cluster, file, &holders[1..]);
        drain(&mut cluster, holders[0]);
        // The drain is then in the snapshot that the restart loads.
        (0..50).for_each(|_| _ = cluster.put("other", 1));
        cluster.run_for(delay);
        cluster.restart(holders[0]);
        finish_drain(&mut cluster, holders[0]);
        assert_eq!(cluster.replicas(file), 3, "{delay:?}");
    }
}

#[test]
fn a_drain_waits_for_holders_that_are_replacing_their_corrupt_replicas() {
    for damaged in [1, 2] {
        let mut cluster = TestCluster::new(4);
        let (file, holders) = put_one_file(&mut cluster);
        drain(&mut cluster, holders[0]);
        cluster.run_until(10 * SECOND, |cluster| cluster.replicas(file) == 4);
        // These fetches store nothing, and report that only after the delay.
        cluster.fetch_delay = 20 * SECOND;
        damage_unnoticed(&mut cluster, file, &holders[1..=damaged]);
        for &index in &holders[1..=damaged] {
            cluster.machines[index].fails_fetches = true;
            cluster.inject(index, ControlEvent::FileDamaged(file));
        }
        cluster.run_for(11 * SECOND);
        assert!(cluster.machines[holders[0]].disk.files.contains_key(&file), "{damaged} damaged");
        cluster.machines.iter_mut().for_each(|machine| machine.fails_fetches = false);
        finish_drain(&mut cluster, holders[0]);
        assert_eq!(cluster.replicas(file), 3);
    }
}

/// The last fetch may need a page of the draining worker's replica.
#[test]
fn a_drain_waits_for_the_first_fetch_of_the_last_of_three_corrupt_replicas() {
    let mut cluster = TestCluster::new(4);
    let (file, holders) = put_one_file(&mut cluster);
    cluster.run_for(SECOND);
    damage_unnoticed(&mut cluster, file, &holders);
    holders[..2].iter().for_each(|&index| cluster.inject(index, ControlEvent::FileDamaged(file)));
    cluster.run_for(SECOND);
    cluster.fetch_delay = 20 * SECOND;
    cluster.inject(holders[2], ControlEvent::FileDamaged(file));
    drain(&mut cluster, holders[0]);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.machines[holders[0]].removed, None, "left during the fetch");
    assert!(cluster.machines[holders[0]].disk.files.contains_key(&file));
}
