//! Tests of the disk space that repair takes, and gives back.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_control::protocol::ClientReply;
use tidewater_control::{ControlEvent, WorkerResources};
use tidewater_types::{ByteCount, FileId, TableManifest};

use crate::cluster::{SECOND, TestCluster};

const WORKERS: usize = 8;
const FILES: u32 = 160;
const FILE_MIB: u64 = 10;

/// Each worker has about 60 replicas.
fn with_a_table() -> (TestCluster, TableManifest) {
    let mut cluster = TestCluster::new(WORKERS);
    let (id, mut table) = cluster.upload(FILES);
    table.files.iter_mut().for_each(|file| file.size = ByteCount::mib(FILE_MIB));
    assert_eq!(cluster.publish(id, "scans", table.clone()), ClientReply::Done);
    (cluster, table)
}

fn held(cluster: &TestCluster) -> Vec<BTreeSet<FileId>> {
    cluster.machines.iter().map(|machine| machine.disk.files.keys().copied().collect()).collect()
}

/// Runs the cluster on disks that have room for `room` more files than `before`. Returns the most that any took.
fn run_with_room(
    cluster: &mut TestCluster,
    before: &[BTreeSet<FileId>],
    room: usize,
    time: Duration,
) -> usize {
    let mut most = 0;
    for _ in 0..time.as_millis() / 100 {
        for (index, (now, before)) in held(cluster).iter().zip(before).enumerate() {
            most = most.max(now.len().saturating_sub(before.len()));
            let free_files = (before.len() + room).saturating_sub(now.len()) as u64;
            let resources = WorkerResources {
                device: index as u64,
                free_disk: ByteCount::mib(17 + free_files * FILE_MIB),
                disk_size: ByteCount::mib(17 + (before.len() + room) as u64 * FILE_MIB),
                ..WorkerResources::default()
            };
            if cluster.machines[index].control.is_some() {
                cluster.inject(index, ControlEvent::Resources(resources));
            }
        }
        cluster.run_for(SECOND / 10);
    }
    most
}

#[test]
fn a_holder_that_may_return_costs_the_others_a_quarter_of_their_room() {
    let (mut cluster, table) = with_a_table();
    let (before, lost) = (held(&cluster), cluster.follower());
    cluster.crash(lost);
    let taken = run_with_room(&mut cluster, &before, 12, 60 * SECOND);
    assert!((3..=4).contains(&taken), "a disk took {taken} files");
    assert!(!cluster.is_fully_replicated(&table));

    // Once it is given up, its replicas are worth more than most of that room.
    let taken = run_with_room(&mut cluster, &before, 12, 300 * SECOND);
    assert!(taken < 12, "a disk took {taken} files");
    assert!(cluster.is_fully_replicated(&table));
}

#[test]
fn replicas_that_take_under_half_of_the_room_are_all_replaced_at_once() {
    let (mut cluster, table) = with_a_table();
    let before = held(&cluster);
    cluster.crash(cluster.follower());
    run_with_room(&mut cluster, &before, 22, 30 * SECOND);
    assert!(cluster.is_fully_replicated(&table));
}

#[test]
fn only_an_urgent_copy_takes_the_last_room() {
    let (mut cluster, _) = with_a_table();
    let before = held(&cluster);
    let first = cluster.follower();
    cluster.crash(first);
    assert_eq!(run_with_room(&mut cluster, &before, 1, 20 * SECOND), 0);
    let shares_files = |&other: &usize| other != first && !before[other].is_disjoint(&before[first]);
    cluster.crash((0..WORKERS).find(shares_files).unwrap());
    assert!(run_with_room(&mut cluster, &before, 1, 20 * SECOND) > 0);
}

#[test]
fn a_holder_that_returns_gets_its_place_back() {
    // The copies have finished in the first case, and are under way in the second.
    for fetch_delay in [Duration::ZERO, 3 * SECOND] {
        let (mut cluster, table) = with_a_table();
        let (before, lost) = (held(&cluster), cluster.follower());
        cluster.fetch_delay = fetch_delay;
        cluster.crash(lost);
        assert!(run_with_room(&mut cluster, &before, 100, 20 * SECOND) > 0);
        cluster.fetch_delay = Duration::ZERO;
        cluster.restart(lost);
        cluster.run_until(30 * SECOND, |cluster| {
            assert!(table.files.iter().all(|file| cluster.replicas(file.id) >= 2));
            held(cluster) == before
        });
        cluster.run_for(30 * SECOND);
        assert!(held(&cluster) == before);
        let holders = |table: &TableManifest| {
            Vec::from_iter(table.files.iter().map(|file| BTreeSet::from_iter(file.holders.clone())))
        };
        assert!(holders(&cluster.open("scans").unwrap().1) == holders(&table));
    }
}

#[test]
fn a_holder_that_returns_with_a_failing_disk_can_be_drained() {
    for is_drained_at_once in [false, true] {
        let (mut cluster, table) = with_a_table();
        let lost = cluster.follower();
        cluster.crash(lost);
        cluster.run_for(20 * SECOND);
        cluster.machines[lost].fails_fetches = true;
        cluster.fetch_delay = SECOND / 5;
        cluster.restart(lost);
        cluster.run_for(if is_drained_at_once { 2 * SECOND } else { 60 * SECOND });
        crate::repair::drain(&mut cluster, lost);
        cluster.run_until(120 * SECOND, |cluster| cluster.machines[lost].removed == Some(true));
        assert!(cluster.is_fully_replicated(&table));
    }
}
