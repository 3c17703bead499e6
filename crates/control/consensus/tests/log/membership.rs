//! Tests of joining a cluster and leaving it.

use tidewater_types::WorkerId;

use crate::cluster::{RaftCluster, ms};

#[test]
fn a_wiped_founder_joins_under_a_fresh_id() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    cluster.commit(ms(100));
    cluster.restart_with(0, None);
    cluster.run_until("healthy", ms(5000), RaftCluster::is_healthy);
    assert_eq!(cluster.id(0), WorkerId(4));
    assert_eq!(cluster.machines[0].state, [1]);
}

#[test]
fn wiped_founders_never_found_a_second_cluster() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    cluster.kill(2);
    cluster.restart_with(0, None);
    cluster.restart_with(1, None);
    cluster.run(ms(60_000));
    assert_eq!((cluster.process(0).id(), cluster.process(1).id()), (None, None));
}

fn temporary_cluster(size: usize) -> RaftCluster {
    let mut cluster = RaftCluster::switched_off(size, 1);
    cluster.is_temporary = true;
    cluster.found()
}

fn retire(cluster: &mut RaftCluster, index: usize) {
    let id = cluster.id(index);
    while !cluster.machines[index].removed {
        if let Some(leader) = cluster.leader() {
            cluster.call(leader, |process, now| process.remove(now, id));
        }
        cluster.run(ms(100));
    }
    cluster.kill(index);
}

#[test]
fn founders_that_all_lose_their_disks_rejoin_the_cluster_that_still_runs() {
    for (founders, size, seed) in (0..20).flat_map(|seed| [(1, 3, seed), (3, 7, seed)]) {
        let mut cluster = RaftCluster::grown(founders, size, seed);
        let id = cluster.process(0).cluster();
        (0..founders).for_each(|index| cluster.restart_with(index, None));
        cluster.run_until("healthy", ms(20_000), RaftCluster::is_healthy);
        assert!((0..size).all(|index| cluster.process(index).cluster() == id));
    }
}

#[test]
fn founders_found_nothing_while_a_cluster_without_a_majority_calls_any_of_them() {
    let mut cluster = RaftCluster::grown(3, 4, 1);
    cluster.replaces_lost_disks = true;
    retire(&mut cluster, 0);
    (0..3).for_each(|index| cluster.restart_with(index, None));
    cluster.run(ms(60_000));
    assert!((0..3).all(|index| cluster.process(index).id().is_none()));
}

#[test]
fn a_wiped_member_rejoins_after_every_founder_was_retired() {
    let mut cluster = RaftCluster::grown(3, 6, 1);
    (0..3).for_each(|index| retire(&mut cluster, index));
    cluster.restart_with(4, None);
    cluster.run_until("healthy", ms(20_000), RaftCluster::is_healthy);
}

#[test]
fn founders_that_were_all_retired_and_emptied_wait_until_a_member_is_their_peer() {
    for (founders, size, seed) in (0..10).flat_map(|seed| [(1, 2, seed), (1, 4, seed), (3, 6, seed)]) {
        let mut cluster = RaftCluster::grown(founders, size, seed);
        let id = cluster.process(0).cluster();
        (0..founders).for_each(|index| retire(&mut cluster, index));
        cluster.run(ms(10_000));
        (0..founders).for_each(|index| cluster.restart_with(index, None));
        cluster.run(ms(20_000));
        assert!((0..founders).all(|index| cluster.process(index).id().is_none()));
        cluster.founders = size;
        (0..founders).for_each(|index| cluster.start(index));
        cluster.run_until("healthy", ms(20_000), RaftCluster::is_healthy);
        assert!((0..size).all(|index| cluster.process(index).cluster() == id));
    }
}

#[test]
fn a_cluster_whose_workers_all_have_new_addresses_elects_a_leader_and_records_them() {
    for (founders, size, seed) in (0..10).flat_map(|seed| [(3, 3, seed), (1, 5, seed), (3, 20, seed)]) {
        let mut cluster = RaftCluster::grown(founders, size, seed);
        // The seeds miss the last entry, so none of them can be elected.
        if founders < size {
            (0..founders).for_each(|index| cluster.kill(index));
        }
        cluster.commit(ms(10_000));
        (0..size).for_each(|index| cluster.kill(index));
        cluster.first_address = 1000;
        (0..size).for_each(|index| cluster.start(index));
        cluster.run_until("moved", ms(40_000), |cluster| {
            let mut members = cluster.process(0).membership().members();
            cluster.is_healthy() && members.all(|member| member.address.parse::<usize>().unwrap() >= 1000)
        });
    }
}

#[test]
fn a_cluster_of_one_or_two_admits_nobody() {
    for size in [1, 2] {
        let mut cluster = RaftCluster::bootstrap(size, 1);
        let joiners = [cluster.add(), cluster.add()];
        cluster.run(ms(10_000));
        assert!(
            joiners.iter().all(|&it| cluster.machines[it].was_refused && cluster.process(it).id().is_none())
        );
        assert_eq!(cluster.process(0).membership().len(), size);
        cluster.commit(ms(100));
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn a_cluster_admits_only_as_many_members_as_its_leader_has_connections_for() {
    let mut cluster = RaftCluster::bootstrap(1263, 1);
    let joiners = [cluster.add(), cluster.add(), cluster.add()];
    cluster.run(ms(5000));
    assert_eq!(joiners.iter().filter(|&&it| cluster.machines[it].was_refused).count(), 2);
    assert_eq!(cluster.process(0).membership().len(), 1264);
}

#[test]
fn removals_wait_while_they_would_leave_fewer_than_three_voters() {
    let mut cluster = RaftCluster::bootstrap(5, 1);
    let leader = cluster.leader().unwrap();
    let leavers = &cluster.followers()[..3];
    for &index in leavers {
        let id = cluster.id(index);
        cluster.call(leader, |process, now| process.remove(now, id));
    }
    let removed =
        |cluster: &RaftCluster| leavers.iter().filter(|&&index| cluster.machines[index].removed).count();
    cluster.run(ms(20_000));
    assert_eq!((removed(&cluster), cluster.process(leader).membership().len()), (2, 3));
    cluster.add();
    cluster.run_until("removed", ms(10_000), |cluster| {
        let membership = cluster.process(leader).membership();
        assert!(membership.members().filter(|member| membership.is_voter(member.id)).count() >= 3);
        removed(cluster) == 3
    });
}

#[test]
fn many_join_at_once_through_a_snapshot() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    for _ in 0..100 {
        cluster.commit(ms(100));
    }
    for _ in 0..200 {
        cluster.add();
    }
    cluster.run_until("healthy", ms(2000), RaftCluster::is_healthy);
}

#[test]
fn a_temporary_cluster_shrinks_to_one_by_removing_its_leaders() {
    let mut cluster = temporary_cluster(4);
    for _ in 0..3 {
        let leaver = cluster.leader().unwrap();
        let id = cluster.id(leaver);
        for _ in 0..10 {
            if let Some(leader) = cluster.leader() {
                cluster.call(leader, |process, now| process.remove(now, id));
            }
            cluster.run(ms(100));
        }
        cluster.run_until("told", ms(5000), |cluster| cluster.machines[leaver].removed);
        cluster.kill(leaver);
        cluster.commit(ms(100));
    }
    let last = cluster.leader().unwrap();
    cluster.start(last);
    cluster.commit(ms(100));
}

#[test]
fn a_worker_that_the_majority_needs_is_not_removed() {
    let mut cluster = temporary_cluster(3);
    let (leader, followers) = (cluster.leader().unwrap(), cluster.followers());
    cluster.kill(followers[0]);
    cluster.run(ms(5000));
    let id = cluster.id(followers[1]);
    cluster.call(leader, |process, now| process.remove(now, id));
    cluster.run(ms(5000));
    cluster.commit(ms(100));
    cluster.start(followers[0]);
    cluster.run_until("told", ms(10_000), |cluster| cluster.machines[followers[1]].removed);
}

#[test]
fn a_worker_that_restarts_with_other_settings_keeps_its_id() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    cluster.machines[1].cores = 16;
    cluster.start(1);
    let has_changed =
        |cluster: &RaftCluster| cluster.process(2).membership().member(WorkerId(2)).unwrap().cores == 16;
    cluster.run_until("changed", ms(5000), has_changed);
}

#[test]
fn the_leader_may_be_lost_at_any_point_of_a_removal() {
    for delay in 0..60 {
        let mut cluster = RaftCluster::bootstrap(4, delay);
        let (leader, followers) = (cluster.leader().unwrap(), cluster.followers());
        let (leaver, id) = (followers[0], cluster.id(followers[0]));
        for index in [leader, leaver] {
            cluster.machines[index].write_time = ms(500);
        }
        cluster.call(leader, |process, now| process.remove(now, id));
        cluster.run(ms(50 * delay));
        cluster.cuts.extend(followers[1..].iter().flat_map(|&other| [(leader, other), (other, leader)]));
        for _ in 0..600 {
            if cluster.machines[leaver].removed {
                cluster.kill(leaver);
            }
            cluster.run(ms(10));
        }
        cluster.kill(leader);
        cluster.commit(ms(20_000));
        cluster.run_until("told", ms(20_000), |cluster| cluster.machines[leaver].removed);
    }
}

#[test]
fn workers_that_were_removed_together_soon_learn_of_it() {
    let mut cluster = RaftCluster::bootstrap(61, 0);
    let leader = cluster.leader().unwrap();
    let leavers = cluster.followers()[..30].to_vec();
    for &leaver in &leavers {
        let others = (0..61).filter(|other| !leavers.contains(other));
        cluster.cuts.extend(others.flat_map(|other| [(leaver, other), (other, leaver)]));
        let id = cluster.id(leaver);
        cluster.call(leader, |process, now| process.remove(now, id));
    }
    cluster.run(ms(60_000));
    cluster.cuts.clear();
    let are_told = |cluster: &RaftCluster| leavers.iter().all(|&leaver| cluster.machines[leaver].removed);
    cluster.run_until("told", ms(45_000), are_told);
}

/// This is bug 2418, which is open. Two of five members are a minority, but half of those that vote so far.
#[test]
#[should_panic(expected = "the cluster stopped")]
fn a_minority_may_be_lost_while_a_worker_joins() {
    let mut cluster = RaftCluster::growable(4, 1);
    cluster.commit(ms(1000));
    let (leader, victims) = (cluster.leader().unwrap(), cluster.followers());
    cluster.add();
    cluster.run_until("admitted", ms(5000), |cluster| cluster.process(leader).membership().len() == 5);
    victims[..2].iter().for_each(|&index| cluster.kill(index));
    assert!(cluster.try_commit(ms(60_000)).is_some(), "the cluster stopped");
}
