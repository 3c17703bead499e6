//! Tests of workers that restart with their own disk, an old copy of it, or an empty one.

use tidewater_consensus::PersistentState;
use tidewater_types::format::{Build, FormatVersion, Release, VersionRange};

use crate::cluster::{RaftCluster, ms};

fn cut_power(cluster: &mut RaftCluster) {
    (0..cluster.machines.len()).for_each(|index| cluster.kill(index));
    cluster.run(ms(1000));
}

#[test]
fn a_cluster_comes_back_from_a_power_cut_by_itself() {
    for size in [1, 2, 3, 8, 200] {
        let mut cluster = RaftCluster::bootstrap(size, 1);
        cluster.commit(ms(100));
        cut_power(&mut cluster);
        let before = cluster.messages;
        (0..size).for_each(|index| cluster.start(index));
        let time = cluster.commit(ms(3000));
        let each = (cluster.messages - before) / size as u64;
        println!("{size} workers: {time:?} and {each} messages each");
        assert!(each < 40);
    }
}

#[test]
fn recovery_from_a_power_cut_needs_a_majority_and_one_more() {
    for (size, needed) in [(3, 3), (4, 3), (5, 4), (15, 9)] {
        let mut cluster = RaftCluster::bootstrap(size, 1);
        cut_power(&mut cluster);
        (1..needed).for_each(|index| cluster.start(index));
        assert_eq!(cluster.try_commit(ms(60_000)), None);
        cut_power(&mut cluster);
        (0..needed).for_each(|index| cluster.start(index));
        cluster.commit(ms(15_000));
    }
}

#[test]
fn three_survive_a_power_cut_that_takes_a_disk_with_it() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    cluster.replaces_lost_disks = true;
    cluster.commit(ms(100));
    cut_power(&mut cluster);
    cluster.machines[0].disk = None;
    (0..3).for_each(|index| cluster.start(index));
    cluster.commit(ms(3000));
    cluster.run_until("healthy", ms(3000), RaftCluster::is_healthy);
}

#[test]
fn an_old_disk_catches_up_from_a_leader_that_thinks_it_holds_more() {
    for commands in [1, 100] {
        let mut cluster = RaftCluster::bootstrap(3, 1);
        let old = cluster.machines[1].disk.clone();
        for _ in 0..commands {
            cluster.commit(ms(100));
        }
        cluster.restart_with(1, old);
        cluster.run_until("healthy", ms(2000), RaftCluster::is_healthy);
    }
}

/// The leader and worker 1 commit a command that worker 2 never sees. Then the leader is cut off,
/// and worker 1 comes back with a disk from before.
fn old_disk_as_the_only_link(trust_disks: bool) -> RaftCluster {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    let old = cluster.machines[1].disk.clone();
    cluster.isolate(2);
    cluster.commit(ms(100));
    cluster.cuts.clear();
    cluster.isolate(0);
    cluster.trust_disks = trust_disks;
    cluster.restart_with(1, old);
    cluster
}

#[test]
fn an_old_disk_does_not_lose_a_commit() {
    let mut cluster = old_disk_as_the_only_link(false);
    assert_eq!(cluster.try_commit(ms(60_000)), None);
    cluster.cuts.clear();
    cluster.commit(ms(5000));
}

#[test]
fn an_empty_disk_does_not_vouch_for_an_old_one() {
    let mut cluster = old_disk_as_the_only_link(false);
    cluster.kill(0);
    let intact = cluster.machines[0].disk.take();
    cluster.cuts.clear();
    cluster.start(0);
    assert_eq!(cluster.try_commit(ms(60_000)), None);
    cluster.restart_with(0, intact);
    cluster.commit(ms(5000));
}

#[test]
#[should_panic(expected = "disagrees with the log")]
fn a_trusted_old_disk_loses_a_commit() {
    old_disk_as_the_only_link(true).try_commit(ms(60_000));
}

#[test]
fn an_old_disk_does_not_help_a_deposed_leader() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    let old = cluster.machines[1].disk.clone();
    cluster.machines[0].paused_until = cluster.now + ms(5000);
    cluster.isolate(0);
    cluster.commit(ms(4000));
    cluster.cuts.clear();
    cluster.isolate(2);
    cluster.restart_with(1, old);
    cluster.run_until("awake", ms(5000), |cluster| cluster.now >= cluster.machines[0].paused_until);
    cluster.read(0);
    cluster.propose(0);
    assert_eq!(cluster.try_commit(ms(30_000)), None);
    assert_eq!(cluster.reads_answered, 0);
}

#[test]
fn an_old_disk_learns_of_its_removal_from_workers_that_it_never_knew() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    let old = cluster.machines[0].disk.clone();
    for index in 0..3 {
        cluster.restart_with(index, None);
        cluster.run_until("healthy", ms(5000), RaftCluster::is_healthy);
    }
    cluster.restart_with(0, old);
    cluster.run_until("told", ms(2000), |cluster| cluster.machines[0].removed);
}

/// Worker 0 has a backup from before the `replaced` workers got new disks. It commits a command with the `holders`,
/// which are then cut off, and comes back with the backup. The other workers are a majority only with its vote.
fn old_disk_after_replacements(size: usize, replaced: &[usize], holders: &[usize]) {
    let mut cluster = RaftCluster::bootstrap(size, 1);
    cluster.replaces_lost_disks = true;
    let old = cluster.machines[0].disk.clone();
    for &index in replaced {
        cluster.restart_with(index, None);
        cluster.run_until("healthy", ms(5000), RaftCluster::is_healthy);
    }
    let others: Vec<_> = (1..size).filter(|index| !holders.contains(index)).collect();
    others.iter().for_each(|&index| cluster.isolate(index));
    cluster.commit(ms(5000));
    cluster.kill(0);
    cluster.run(ms(10_000));

    // The old disk's own rounds reach everyone, and nobody else's do.
    cluster.cuts.clear();
    for from in 1..size {
        cluster.cuts.extend((1..size).map(|to| (from, to)));
    }
    cluster.restart_with(0, old);
    cluster.run(ms(3000));
    assert!(cluster.process(0).is_recovering());
    cluster.cuts.clear();
    holders.iter().for_each(|&index| cluster.isolate(index));
    assert_eq!(cluster.try_commit(ms(60_000)), None);
    cluster.cuts.clear();
    cluster.commit(ms(15_000));
    cluster.run_until("healthy", ms(15_000), RaftCluster::is_healthy);
}

#[test]
fn an_old_disk_does_not_take_the_successors_of_its_peers_for_empty_disks() {
    old_disk_after_replacements(3, &[1, 2], &[1]);
    old_disk_after_replacements(5, &[1, 2, 3, 4], &[1, 2]);
}

#[test]
fn an_old_disk_does_not_recover_among_empty_disks() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    cluster.replaces_lost_disks = true;
    cut_power(&mut cluster);
    (1..3).for_each(|index| cluster.restart_with(index, None));
    cluster.start(0);
    cluster.run(ms(30_000));
    assert!(cluster.process(0).is_recovering());
}

#[test]
fn every_worker_may_restart_at_any_point_of_the_replacement_of_a_disk() {
    for delay in 0..40 {
        let mut cluster = RaftCluster::bootstrap(3, delay);
        cluster.replaces_lost_disks = true;
        cluster.commit(ms(100));
        cluster.restart_with(2, None);
        cluster.run(ms(10 * delay));
        cut_power(&mut cluster);
        (0..3).for_each(|index| cluster.start(index));
        cluster.commit(ms(15_000));
        cluster.run_until("healthy", ms(15_000), RaftCluster::is_healthy);
    }
}

/// Starts a cluster of one as release 0.2.1 did. The program is upgraded at its next start.
fn sole_member_of_release_0_2() -> RaftCluster {
    let formats = VersionRange { oldest: FormatVersion::FIRST, newest: FormatVersion::V11 };
    let mut cluster = RaftCluster::switched_off(1, 1);
    cluster.machines[0].build = Some(Build { formats, ..Build::CURRENT });
    let mut cluster = cluster.found();
    cluster.machines[0].build = None;
    cluster
}

/// Returns a cluster of one that can grow, as those of release 0.2 could, and a copy of its disk in that release's format.
/// Both are founded from one seed, so they have the same id and the same log.
fn sole_member_and_its_backup() -> (RaftCluster, Option<PersistentState>) {
    let mut cluster = RaftCluster::growable(1, 1);
    let mut twin = sole_member_of_release_0_2();
    cluster.commit(ms(100));
    twin.commit(ms(100));
    assert_eq!(cluster.process(0).cluster(), twin.process(0).cluster());
    (cluster, twin.machines[0].disk.take())
}

/// Grows a cluster from one worker to three, and gives the first its disk from before. It is stopped and cut off.
fn first_worker_with_its_first_disk() -> RaftCluster {
    let (mut cluster, old) = sole_member_and_its_backup();
    (0..2).for_each(|_| _ = cluster.add());
    cluster.run_until("healthy", ms(5000), RaftCluster::is_healthy);
    cluster.kill(0);
    cluster.machines[0].disk = old;
    cluster.isolate(0);
    cluster
}

#[test]
fn a_copy_of_a_sole_member_waits_for_its_seeds() {
    let mut cluster = first_worker_with_its_first_disk();
    cluster.commit(ms(5000));
    cluster.founders = 3;
    cluster.start(0);
    cluster.run(ms(30_000));
    assert!(cluster.process(0).is_recovering());
    cluster.cuts.clear();
    cluster.run_until("healthy", ms(15_000), RaftCluster::is_healthy);
    assert!(!cluster.machines[0].has_diverged);
}

#[test]
fn a_sole_member_that_can_never_have_grown_leads_at_once_whatever_its_seeds() {
    let mut cluster = RaftCluster::bootstrap(1, 1);
    cluster.commit(ms(100));
    cluster.founders = 3;
    cluster.start(0);
    cluster.commit(ms(100));
}

#[test]
fn a_copy_of_a_sole_member_that_has_no_seeds_stops_when_it_hears_from_the_cluster() {
    let mut cluster = first_worker_with_its_first_disk();
    // The others cannot elect a leader yet, so the copy leads a term that nobody else does.
    cluster.isolate(1);
    cluster.run(ms(100));
    cluster.trust_disks = true;
    cluster.start(0);
    cluster.run_until("elected", ms(7000), |cluster| cluster.process(0).leader().is_some());
    cluster.cuts.clear();
    cluster.run_until("stopped", ms(5000), |cluster| cluster.machines[0].has_diverged);
}

#[test]
fn a_copy_of_a_sole_member_that_leads_beside_a_connected_majority_stops_when_it_hears_from_it() {
    let mut cluster = first_worker_with_its_first_disk();
    // The others have not elected a leader yet, so the copy leads a term that nobody else does.
    cluster.trust_disks = true;
    cluster.start(0);
    cluster.run_until("elected", ms(100), |cluster| cluster.process(0).leader().is_some());
    cluster.cuts.clear();
    cluster.run_until("stopped", ms(5000), |cluster| cluster.machines[0].has_diverged);
    cluster.commit(ms(5000));
}

#[test]
fn a_sole_member_of_release_0_2_needs_to_be_trusted_once_and_grows_no_more() {
    let mut cluster = sole_member_of_release_0_2();
    cluster.commit(ms(100));
    for is_trusted in [true, false] {
        cluster.trust_disks = is_trusted;
        cluster.start(0);
        cluster.commit(ms(100));
        cluster.run(ms(3000));
    }
    let joiner = cluster.add();
    cluster.run_until("refused", ms(2000), |cluster| cluster.machines[joiner].was_refused);
}

#[test]
fn a_cluster_comes_back_from_a_power_cut_in_which_a_minority_changed_addresses() {
    // Two workers of five swap their addresses, or one of three gets an unused one.
    for ((size, other), seed) in [(5, 1), (3, 3)].into_iter().cycle().zip(0..20) {
        let mut cluster = RaftCluster::bootstrap(size, seed);
        cluster.commit(ms(100));
        cut_power(&mut cluster);
        cluster.machines.resize_with(size.max(other + 1), Default::default);
        cluster.machines.swap(0, other);
        for index in 0..cluster.machines.len() {
            if cluster.machines[index].disk.is_some() {
                cluster.start(index);
            }
        }
        cluster.commit(ms(20_000));
        cluster.run(ms(15_000));
        assert!(cluster.is_healthy());
        let moved = cluster.process(other).membership().member(cluster.id(other));
        assert_eq!(moved.unwrap().address, other.to_string());
    }
}

#[test]
fn a_joiner_with_the_longest_log_does_not_hold_up_an_election() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    cluster.replaces_lost_disks = true;
    let joiner = cluster.add();
    cluster.run_until("admitted", ms(2000), |cluster| cluster.process(1).membership().len() == 4);
    cluster.cuts.extend([(0, 1), (0, 2)]);
    cluster.run(ms(1000));
    cluster.propose(0);
    cluster.run(ms(100));
    assert!(!cluster.process(joiner).membership().is_voter(cluster.id(joiner)));
    cut_power(&mut cluster);
    cluster.cuts.clear();
    cluster.machines[0].disk = None;
    (0..4).for_each(|index| cluster.start(index));
    cluster.commit(ms(5000));
}

#[test]
fn a_rolling_restart_goes_on_while_a_minority_is_down() {
    let mut cluster = RaftCluster::bootstrap(7, 1);
    cluster.kill(5);
    cluster.kill(6);
    for index in 0..5 {
        cluster.start(index);
        cluster.commit(ms(5000));
        cluster.run_until("caught up", ms(12_000), |cluster| cluster.process(index).is_caught_up());
    }
}

fn with_markers(size: usize) -> RaftCluster {
    let mut cluster = RaftCluster::bootstrap(size, 1);
    cluster.keeps_markers = true;
    cluster.commit(ms(100));
    cluster
}

#[test]
fn a_bare_majority_survives_restarts_of_its_processes() {
    for size in [3, 5, 9, 101] {
        let mut cluster = with_markers(size);
        let alive = size / 2 + 1;
        (alive..size).for_each(|index| cluster.kill(index));
        for index in 0..alive.min(4) {
            cluster.start(index);
            println!("one of {alive} of {size}: {:?}", cluster.commit(ms(6000)));
        }
        (0..alive).for_each(|index| cluster.start(index));
        println!("all {alive} of {size}: {:?}", cluster.commit(ms(6000)));
    }
}

#[test]
fn a_worker_that_has_rebooted_before_can_restart_in_a_bare_majority() {
    let mut cluster = with_markers(3);
    cluster.machines.iter_mut().for_each(|machine| machine.marker = None);
    (0..3).for_each(|index| cluster.start(index));
    cluster.commit(ms(3000));
    cluster.kill(2);
    cluster.start(1);
    cluster.commit(ms(6000));
}

#[test]
fn a_marker_stays_valid_when_another_worker_changes_its_details() {
    let mut cluster = with_markers(3);
    cluster.kill(0);
    cluster.machines[1].cores = 16;
    cluster.start(1);
    cluster.commit(ms(6000));
    cluster.run(ms(5000));
    assert!(!cluster.process(1).has_outdated_resources());
    cluster.kill(2);
    cluster.start(0);
    cluster.commit(ms(6000));
}

#[test]
fn a_worker_that_is_upgraded_while_another_is_down_keeps_its_marker() {
    let mut cluster = RaftCluster::switched_off(5, 1);
    cluster.keeps_markers = true;
    for index in 0..5 {
        cluster.machines[index].build = Some(Build { release: Release([0, 0, 1]), ..Build::CURRENT });
        cluster.start(index);
    }
    cluster.init(0..5);
    cluster.run_until("founded", ms(5000), RaftCluster::is_healthy);
    cluster.commit(ms(100));
    cluster.kill(4);
    cluster.machines[1].build = None;
    cluster.start(1);
    cluster.run_until("upgraded", ms(3000), |cluster| {
        cluster.process(1).has_resumed() && !cluster.process(1).has_outdated_resources()
    });
}

#[test]
fn an_original_does_not_vote_away_what_its_copy_committed() {
    let mut cluster = with_markers(3);
    let original = cluster.run_copy_elsewhere(1);
    cluster.run_until("healthy", ms(2000), RaftCluster::is_healthy);
    cluster.isolate(2);
    cluster.commit(ms(1000));
    cluster.cuts.clear();
    cluster.isolate(0);
    cluster.start_original(1, original);
    cluster.start(2);
    assert_eq!(cluster.try_commit(ms(60_000)), None);
    cluster.cuts.clear();
    cluster.commit(ms(5000));
}

#[test]
fn an_original_does_not_vote_away_what_its_trusted_copy_committed() {
    for (is_away_at_first, restarts) in [(false, false), (true, false), (true, true)] {
        let mut cluster = with_markers(3);
        if is_away_at_first {
            cluster.isolate(2);
        }
        cluster.trust_disks = true;
        let original = cluster.run_copy_elsewhere(1);
        cluster.trust_disks = false;
        cluster.run(ms(10_000));
        if restarts {
            cluster.start(1);
            cluster.run(ms(10_000));
        }
        cluster.cuts.clear();
        cluster.run(ms(1000));
        cluster.isolate(2);
        cluster.commit(ms(1000));
        cluster.cuts.clear();
        cluster.isolate(0);
        cluster.start_original(1, original);
        cluster.start(2);
        assert_eq!(cluster.try_commit(ms(60_000)), None);
        cluster.cuts.clear();
        cluster.commit(ms(5000));
    }
}

#[test]
fn a_disk_that_was_trusted_once_can_restart_in_a_bare_majority() {
    let mut cluster = with_markers(3);
    cluster.kill(2);
    cluster.run_copy_elsewhere(1);
    assert_eq!(cluster.try_commit(ms(20_000)), None);
    for is_trusted in [true, false] {
        cluster.trust_disks = is_trusted;
        cluster.start(1);
        cluster.commit(ms(6000));
    }
}

#[test]
fn a_copy_of_a_sole_member_that_has_no_seeds_does_not_lead_by_itself() {
    let mut cluster = first_worker_with_its_first_disk();
    cluster.run(ms(100));
    cluster.start(0);
    cluster.run(ms(60_000));
    assert!(cluster.process(0).is_recovering());
}

/// `holders` of nine hold an entry that was not committed. All restart, and four die before the election.
fn four_of_nine_die_before_the_election(mut cluster: RaftCluster, holders: usize) {
    cluster.cuts.extend((holders..9).map(|follower| (0, follower)));
    cluster.propose(0);
    cluster.run(ms(100));
    cut_power(&mut cluster);
    cluster.cuts.clear();
    (0..9).for_each(|index| cluster.start(index));
    cluster.run_until("recovered", ms(3000), |cluster| {
        (4..9).all(|index| !cluster.process(index).is_recovering())
    });
    assert_eq!(cluster.leader(), None);
    (0..4).for_each(|index| cluster.kill(index));
    cluster.commit(ms(15_000));
}

#[test]
fn five_of_nine_elect_a_leader_if_the_longest_logs_die_just_after_a_restart() {
    four_of_nine_die_before_the_election(with_markers(9), 4);
    // After a reboot, an entry that four hold may have been committed with the help of an old disk.
    four_of_nine_die_before_the_election(RaftCluster::bootstrap(9, 1), 3);
}

#[test]
fn a_copy_of_a_sole_member_does_not_lead_if_it_is_cut_off_before_it_has_caught_up() {
    for founders in [1, 2] {
        let (mut cluster, old) = sole_member_and_its_backup();
        cluster.add();
        cluster.run_until("healthy", ms(5000), RaftCluster::is_healthy);
        cluster.commit(ms(100));
        cluster.kill(0);
        cluster.run(ms(10_000));
        cluster.founders = founders;
        cluster.restart_with(0, old);
        cluster.run_until("answered", ms(15_000), |cluster| !cluster.process(0).is_recovering());
        cluster.isolate(0);
        cluster.kill(1);
        cluster.run(ms(30_000));
        assert_eq!(cluster.process(0).leader(), None);
        cluster.cuts.clear();
        cluster.start(1);
        cluster.commit(ms(15_000));
    }
}

#[test]
fn a_copy_of_a_sole_member_that_has_no_seeds_catches_up_if_the_cluster_calls_it() {
    for size in 2..=4 {
        let (mut cluster, old) = sole_member_and_its_backup();
        (1..size).for_each(|_| _ = cluster.add());
        cluster.run_until("healthy", ms(5000), RaftCluster::is_healthy);
        cluster.commit(ms(100));
        cluster.restart_with(0, old);
        cluster.run(ms(15_000));
        assert!(cluster.is_healthy() && !cluster.machines[0].has_diverged);
    }
}

#[test]
fn a_sole_member_comes_back_from_a_reboot_at_any_point_of_an_admission() {
    for delay in 0..40 {
        let mut cluster = RaftCluster::growable(1, delay);
        cluster.add();
        cluster.run(ms(5 * delay));
        cluster.start(0);
        cluster.run_until("healthy", ms(20_000), RaftCluster::is_healthy);
        assert!(!cluster.machines[0].has_diverged);
    }
}

#[test]
fn a_log_shows_that_it_has_caught_up_since_a_prefix_that_ends_during_a_recovery() {
    let mut cluster = RaftCluster::bootstrap(3, 1);
    let index = cluster.followers()[0];
    // The worker writes its log, and gets no result for its recovery.
    cluster.cuts.extend((0..3).map(|other| (index, other)));
    cluster.start(index);
    cluster.commit(ms(1000));
    cluster.run(ms(1000));
    let prefix = cluster.machines[index].disk.clone().unwrap();
    let has_caught_up =
        |cluster: &RaftCluster| cluster.machines[index].disk.as_ref().unwrap().has_caught_up_since(&prefix);
    cluster.start(index);
    cluster.run(ms(10_000));
    assert!(!has_caught_up(&cluster));
    cluster.cuts.clear();
    cluster.run_until("caught up", ms(20_000), has_caught_up);
}
