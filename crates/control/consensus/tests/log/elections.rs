//! Tests of leader failover. Times are virtual, and a message or a write takes 10 ms.

use rand::seq::SliceRandom;

use crate::cluster::{RaftCluster, ms};

/// Kills the leader and `others` more workers for each seed. Returns the sorted times until the next commit.
fn failovers(size: usize, others: usize, seeds: u64) -> Vec<u128> {
    let failover = |seed| {
        let mut cluster = RaftCluster::bootstrap(size, seed);
        cluster.run(ms(seed * 70 % 500));
        let (leader, mut followers) = (cluster.leader().unwrap(), cluster.followers());
        followers.shuffle(&mut cluster.random);
        // One survivor has a longer log than the rest, so with a bare majority only it can win.
        cluster.cuts.extend(followers[1..].iter().map(|&follower| (leader, follower)));
        cluster.propose(leader);
        cluster.kill(leader);
        followers[1..=others].iter().for_each(|&index| cluster.kill(index));
        cluster.commit(ms(10_000)).as_millis()
    };
    let mut times: Vec<_> = (0..seeds).map(failover).collect();
    times.sort();
    println!(
        "{size} workers, leader and {others} killed: median {} ms, worst {:?}",
        times[times.len() / 2],
        times.last()
    );
    times
}

#[test]
fn a_lost_leader_is_soon_replaced() {
    for (size, others) in [(3, 0), (8, 0), (15, 6), (100, 0), (101, 49)] {
        let times = failovers(size, others, 40);
        assert!(times[times.len() / 2] < 3000, "{times:?}");
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn a_bare_majority_of_a_thousand_elects_its_longest_log() {
    assert!(failovers(1000, 498, 1)[0] < 5000);
}

#[test]
fn an_idle_cluster_sends_four_messages_a_second_for_each_follower() {
    let mut cluster = RaftCluster::bootstrap(101, 1);
    cluster.run(ms(1000));
    let before = cluster.messages;
    cluster.run(ms(10_000));
    assert_eq!(cluster.messages - before, 4 * 100 * 10);
}

#[test]
fn a_leader_whose_disk_hangs_transfers_leadership() {
    let mut cluster = RaftCluster::bootstrap(5, 1);
    let leader = cluster.leader().unwrap();
    cluster.machines[leader].write_time = ms(1_000_000);
    cluster.propose(leader);
    cluster.run_until("replaced", ms(4000), |cluster| cluster.leader().is_some_and(|index| index != leader));
    cluster.commit(ms(100));
    cluster.run(ms(5000));
    assert!(cluster.process(leader).is_disk_stalled(cluster.now));
}

#[test]
fn slow_disks_everywhere_still_elect_and_commit() {
    for seed in 0..20 {
        let mut cluster = RaftCluster::bootstrap(5, seed);
        cluster.machines.iter_mut().for_each(|machine| machine.write_time = ms(1500));
        cluster.kill(cluster.leader().unwrap());
        cluster.commit(ms(60_000));
    }
}

#[test]
fn disks_that_need_most_of_the_quorum_timeout_elect_a_leader_that_lasts_under_load() {
    for (size, write_ms) in [(3, 4000), (3, 5000), (3, 7000), (5, 5000), (9, 5000)] {
        for seed in 0..20 {
            let mut cluster = RaftCluster::bootstrap(size, seed);
            cluster.machines.iter_mut().for_each(|machine| machine.write_time = ms(write_ms));
            cluster.kill(cluster.leader().unwrap());
            cluster.commit(ms(150_000));
            let leader = cluster.leader().unwrap();
            let (term, before) = (cluster.process(leader).term(), cluster.committed.len());
            for _ in 0..600 {
                cluster.propose(leader);
                cluster.run(ms(100));
            }
            assert_eq!((cluster.leader(), cluster.process(leader).term()), (Some(leader), term));
            assert!(cluster.committed.len() >= before + 7);

            // Once the disks are fast again, the leader takes many commands at a time.
            cluster.machines.iter_mut().for_each(|machine| machine.write_time = ms(0));
            (0..2).for_each(|_| _ = cluster.commit(ms(2000)));
            let before = cluster.committed.len();
            (0..5).for_each(|_| cluster.propose(leader));
            cluster.run_until("committed", ms(1000), |cluster| cluster.committed.len() == before + 5);
        }
    }
}

/// This shows what is left of a known bug. See journal/bugs/slow-fsyncs-leave-no-leader.md.
#[test]
fn expected_failure_disks_that_need_the_whole_quorum_timeout_elect_a_leader() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    cluster.machines.iter_mut().for_each(|machine| machine.write_time = ms(8000));
    cluster.kill(cluster.leader().unwrap());
    assert_eq!(cluster.try_commit(ms(300_000)), None);
    cluster.machines.iter_mut().for_each(|machine| machine.write_time = ms(0));
    cluster.commit(ms(30_000));
}

/// Recovery relies on this: a voter may have restarted from an old disk since it voted.
#[test]
fn a_slow_candidate_uses_no_vote_that_is_older_than_the_quorum_timeout() {
    for (pause_ms, may_win) in [(7500, true), (8000, false)] {
        let mut cluster = RaftCluster::bootstrap(3, 1);
        let [candidate, voter] = cluster.followers()[..] else { unreachable!() };
        let leader = cluster.leader().unwrap();
        // Only the candidate has the latest entry.
        cluster.cuts.insert((leader, voter));
        cluster.commit(ms(100));
        cluster.kill(leader);
        cluster.machines[candidate].write_time = ms(5000);
        let term = cluster.process(voter).term() + 1;
        cluster.run_until("asked", ms(20_000), |cluster| cluster.process(voter).term() == term);
        cluster.machines[candidate].paused_until = cluster.now + ms(pause_ms);
        cluster.run(ms(pause_ms + 100));
        assert_eq!(cluster.process(voter).term(), term);
        assert_eq!(cluster.process(voter).leader().is_some(), may_win, "{pause_ms}");
    }
}

#[test]
fn a_leader_that_is_cut_off_answers_no_read_and_steps_down() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    let leader = cluster.leader().unwrap();
    cluster.read(leader);
    cluster.run_until("read", ms(50), |cluster| cluster.reads_answered == 1);
    cluster.isolate(leader);
    cluster.read(leader);
    cluster.run_until("deposed", ms(4100), |cluster| cluster.process(leader).leader().is_none());
    assert_eq!(cluster.reads_answered, 1);
}

#[test]
fn a_worker_that_receives_nothing_does_not_disrupt_the_leader() {
    let mut cluster = RaftCluster::bootstrap(5, 1);
    let (leader, deaf) = (cluster.leader().unwrap(), cluster.followers()[0]);
    let term = cluster.process(leader).term();
    cluster.cuts.extend((0..5).map(|other| (other, deaf)));
    cluster.run(ms(30_000));
    cluster.cuts.clear();
    cluster.run_until("healthy", ms(1000), RaftCluster::is_healthy);
    assert_eq!(cluster.process(leader).term(), term);
}

#[test]
fn slow_follower_disks_do_not_cause_an_election() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    let term = cluster.process(0).term();
    for follower in cluster.followers() {
        cluster.machines[follower].write_time = ms(6000);
    }
    cluster.commit(ms(7000));
    assert_eq!(cluster.process(0).term(), term);
}
