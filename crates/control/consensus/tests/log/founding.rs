//! Tests that a cluster is founded when an operator asks, at no other time, and at most once.

use std::collections::BTreeSet;

use rand::Rng;
use tidewater_consensus::AffiliationState;
use tidewater_types::WorkerId;

use crate::cluster::{RaftCluster, ms};

fn empty_workers(size: usize, seed: u64) -> RaftCluster {
    let mut cluster = RaftCluster::switched_off(size, seed);
    (0..size).for_each(|index| cluster.start(index));
    cluster
}

fn count_clusters(cluster: &RaftCluster) -> usize {
    let ids = cluster.machines.iter().filter_map(|machine| machine.process.as_ref()?.cluster());
    BTreeSet::from_iter(ids).len()
}

#[test]
fn founders_take_their_ids_from_the_list_and_are_ready_at_once() {
    for size in [1, 2, 3, 12, 200] {
        let cluster = RaftCluster::bootstrap(size, 1);
        println!("{size} founded in {:?}", cluster.now);
        assert!(cluster.now < ms(1000));
        assert!((0..size).all(|index| cluster.id(index) == WorkerId(index as u64 + 1)));
    }
}

#[test]
fn workers_found_nothing_until_they_are_asked() {
    for (size, peers) in [(1, 0), (1, 1), (3, 0), (3, 3)] {
        let mut cluster = RaftCluster::switched_off(size, 1);
        cluster.founders = peers;
        (0..size).for_each(|index| cluster.start(index));
        cluster.run(ms(60_000));
        assert_eq!(count_clusters(&cluster), 0);
        cluster.init(0..size);
        cluster.run_until("founded", ms(2000), RaftCluster::is_healthy);
    }
}

#[test]
fn emptied_founders_found_nothing_while_every_other_member_is_off() {
    let mut cluster = RaftCluster::grown(3, 7, 1);
    cluster.replaces_lost_disks = true;
    cluster.commit(ms(100));
    (0..7).for_each(|index| cluster.kill(index));
    cluster.run(ms(1000));
    (0..3).for_each(|index| cluster.restart_with(index, None));
    cluster.run(ms(60_000));
    assert_eq!(count_clusters(&cluster), 0);
    (3..7).for_each(|index| cluster.start(index));
    cluster.run_until("healthy", ms(20_000), RaftCluster::is_healthy);
}

#[test]
fn a_request_founds_nothing_if_any_founder_is_a_member() {
    for member in 0..3 {
        let mut cluster = RaftCluster::bootstrap(3, 1);
        cluster.replaces_lost_disks = true;
        let id = cluster.process(0).cluster();
        // The others get no call from the member, so only its missing pledge stops them.
        cluster.cuts.extend((0..3).map(|other| (member, other)));
        (0..3).for_each(|index| cluster.kill(index));
        cluster.run(ms(1000));
        (0..3).filter(|&index| index != member).for_each(|index| cluster.restart_with(index, None));
        cluster.start(member);
        for round in 0..40 {
            cluster.init(0..3);
            cluster.run(ms(1000));
            if round == 20 {
                cluster.cuts.clear();
            }
        }
        assert_eq!((count_clusters(&cluster), cluster.process(member).cluster()), (1, id));
        let other = cluster.process((member + 1) % 3).affiliation();
        assert_eq!(other.state, AffiliationState::Awaiting(id.unwrap()));
    }
}

#[test]
fn an_unfinished_request_does_not_found_a_cluster_later() {
    let mut cluster = empty_workers(3, 1);
    cluster.kill(2);
    cluster.init(0..3);
    cluster.run(ms(11_000));
    cluster.start(2);
    cluster.run(ms(30_000));
    assert_eq!(count_clusters(&cluster), 0);
    // Nor does it keep a worker from another list.
    cluster.init(1..3);
    cluster.commit(ms(2000));
}

#[test]
fn requests_that_share_a_worker_never_found_two_clusters() {
    let lists = [[0, 1, 2], [1, 2, 3], [2, 3, 4], [0, 3, 4], [1, 2, 4]];
    let mut founded = 0;
    for (seed, (first, second)) in (0..200).zip([(0, 0), (0, 1), (0, 2), (3, 4)].into_iter().cycle()) {
        let mut cluster = empty_workers(5, seed);
        cluster.network_fault_rate = 0.2;
        cluster.machines.iter_mut().for_each(|machine| machine.write_time = ms(1000));
        for _ in 0..100 {
            let list = if cluster.random.random() { first } else { second };
            cluster.init(lists[list]);
            cluster.run(ms(100));
        }
        assert!(count_clusters(&cluster) <= 1, "seed {seed}");
        founded += count_clusters(&cluster);
    }
    assert!(founded > 150, "{founded}");
}

#[test]
fn a_repeated_request_ends_a_founding_that_a_power_cut_interrupted_at_any_point() {
    for (size, delay) in [1, 2, 3, 5].into_iter().flat_map(|size| (0..30).map(move |delay| (size, delay))) {
        let mut cluster = empty_workers(size, delay);
        cluster.replaces_lost_disks = true;
        cluster.init(0..size);
        cluster.run(ms(10 * delay));
        (0..size).for_each(|index| cluster.kill(index));
        cluster.run(ms(1000));
        (0..size).for_each(|index| cluster.start(index));
        cluster.init(0..size);
        cluster.run_until("healthy", ms(20_000), RaftCluster::is_healthy);
        assert_eq!(count_clusters(&cluster), 1);
    }
}

/// This shows a known bug. See journal/bugs/power-cut-during-init.md.
#[test]
fn expected_failure_an_interrupted_founding_ends_although_no_disk_is_declared_lost() {
    let mut cluster = empty_workers(3, 1);
    cluster.machines.iter_mut().for_each(|machine| machine.write_time = ms(100));
    cluster.init(0..3);
    cluster.run_until("founded", ms(2000), |cluster| cluster.machines[0].disk.is_some());
    (1..3).for_each(|index| cluster.restart_with(index, None));
    cluster.restart_with(0, cluster.machines[0].disk.clone());
    cluster.init(0..3);
    assert_eq!(cluster.try_commit(ms(60_000)), None);
    cluster.replaces_lost_disks = true;
    (1..3).for_each(|index| cluster.restart_with(index, None));
    cluster.commit(ms(10_000));
}
