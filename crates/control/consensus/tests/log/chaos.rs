//! Randomized fault tests, with more faults at once than a cluster can make progress through. The harness
//! checks that the log never forks. After the faults stop, the cluster must become healthy again.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_consensus::PersistentState;

use crate::cluster::{Original, RaftCluster, ms};

struct Chaos {
    cluster: RaftCluster,
    backups: Vec<Option<PersistentState>>,
    originals: Vec<Option<Original>>,
    /// The one machine whose disk is old or empty and that has not caught up yet.
    stale_machine: Option<usize>,
    /// Whether most disks need several seconds for a write.
    has_slow_disks: bool,
}

impl Chaos {
    fn inject_fault(&mut self) {
        let Self { cluster, backups, originals, stale_machine, .. } = self;
        let size = cluster.machines.len();
        let [mut index, other] = [(); 2].map(|()| cluster.random.random_range(0..size));
        if cluster.random.random_bool(0.3) {
            index = cluster.leader().unwrap_or(index);
        }
        let voters = cluster.machines[index].process.as_ref().map_or(0, |process| {
            let membership = process.membership();
            membership
                .members()
                .filter(|member| membership.is_stable() && membership.is_voter(member.id))
                .count()
        });
        match cluster.random.random_range(0..if cluster.keeps_markers { 22 } else { 16 }) {
            0 => cluster.kill(index),
            1 | 2 => cluster.start(index),
            3 => (0..size).for_each(|index| cluster.start(index)),
            4 => cluster.isolate(index),
            5 | 6 => drop(cluster.cuts.insert((index, other))),
            7 | 8 => cluster.cuts.clear(),
            9 => {
                cluster.machines[index].paused_until =
                    cluster.now + ms(cluster.random.random_range(0..12_000))
            }
            10 => cluster.machines[index].write_time = ms([0, 0, 0, 300, 20_000][other % 5]),
            11 if voters > 1 => backups[index] = cluster.machines[index].disk.clone(),
            12 | 13 if stale_machine.is_none() && voters > 2 && backups[index].is_some() => {
                *stale_machine = Some(index);
                cluster.restart_with(index, backups[index].clone());
            }
            14 if stale_machine.is_none() && voters > 2 => {
                *stale_machine = Some(index);
                cluster.restart_with(index, None);
            }
            15 if size < backups.len() => drop(cluster.add()),
            16 => cluster.machines[index].marker = None,
            17 | 18 if voters > 1 => originals[index] = Some(cluster.run_copy_elsewhere(index)),
            19..22 if stale_machine.is_none() && voters > 2 && originals[index].is_some() => {
                *stale_machine = Some(index);
                cluster.start_original(index, originals[index].take().unwrap());
            }
            _ => {}
        }
    }

    /// Removes a worker, which then rejoins. The first three machines are never removed, so they can outvote
    /// a lost disk.
    fn remove(&mut self) {
        let cluster = &mut self.cluster;
        let id = cluster
            .machines
            .iter()
            .skip(3)
            .choose(&mut cluster.random)
            .and_then(|machine| machine.process.as_ref()?.id());
        if let Some((id, leader)) = id.zip(cluster.leader()).filter(|_| cluster.founders >= 3) {
            cluster.call(leader, |process, now| process.remove(now, id));
        }
    }

    fn work(&mut self) {
        let cluster = &mut self.cluster;
        for index in 0..cluster.machines.len() {
            cluster.propose(index);
            if cluster.machines[index].paused_until <= cluster.now {
                cluster.read(index);
            }
            if cluster.machines[index].removed {
                cluster.restart_with(index, None);
            }
        }
        let time = ms(cluster.random.random_range(10..if self.has_slow_disks { 6000 } else { 600 }));
        cluster.run(time);
        let has_recovered = |index: &mut usize| {
            let machine = &cluster.machines[*index];
            machine.state.len() == cluster.committed.len()
                && machine.process.as_ref().is_some_and(|process| {
                    let membership = process.membership();
                    process.is_caught_up()
                        && membership.is_stable()
                        && membership.is_voter(cluster.id(*index))
                })
        };
        self.stale_machine.take_if(has_recovered);
    }
}

fn check(seed: u64, removes: bool, keeps_markers: bool) {
    check_with_disks(seed, removes, keeps_markers, false, false);
}

/// With `is_operator_late`, workers get `--replace-lost-disk` only after the faults.
fn check_with_disks(
    seed: u64,
    removes: bool,
    keeps_markers: bool,
    has_slow_disks: bool,
    is_operator_late: bool,
) {
    let size = 2 + seed as usize % 6;
    let mut chaos = Chaos {
        cluster: RaftCluster::growable(size, seed),
        backups: vec![None; size + 3],
        originals: vec![None; size + 3],
        stale_machine: None,
        has_slow_disks,
    };
    chaos.cluster.keeps_markers = keeps_markers;
    chaos.cluster.replaces_lost_disks = !is_operator_late;
    chaos.cluster.network_fault_rate = [0.0, 0.01, 0.1][seed as usize / 6 % 3];
    for _ in 0..60 {
        if has_slow_disks {
            let index = chaos.cluster.random.random_range(0..chaos.cluster.machines.len());
            chaos.cluster.machines[index].write_time = ms(chaos.cluster.random.random_range(2000..7900));
        }
        chaos.inject_fault();
        if removes && chaos.cluster.random.random_bool(0.2) {
            chaos.remove();
        }
        (0..chaos.cluster.random.random_range(0..8)).for_each(|_| chaos.work());
    }
    chaos.has_slow_disks = false;
    let cluster = &mut chaos.cluster;
    (cluster.network_fault_rate, cluster.cuts) = (0.0, Default::default());
    cluster.replaces_lost_disks = true;
    for index in 0..cluster.machines.len() {
        cluster.machines[index].write_time = ms(0);
        if is_operator_late && cluster.machines[index].disk.is_none() {
            cluster.kill(index);
        }
        if cluster.machines[index].process.is_none() {
            cluster.start(index);
        }
    }
    (0..150).for_each(|_| chaos.work());
    chaos.cluster.run_until("healthy", ms(5000), RaftCluster::is_healthy);
    chaos.cluster.commit(ms(100));
}

#[test]
fn seeds_that_once_failed() {
    [1273, 1278, 2946, 4230, 4518, 5328].into_iter().for_each(|seed| check(seed, false, false));
    [776, 958, 1207, 1403, 1919, 2204].into_iter().for_each(|seed| check(seed, true, false));
}

#[test]
fn the_log_never_forks_and_always_recovers() {
    check_seeds(false, false);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn the_log_never_forks_while_live_workers_are_removed() {
    check_seeds(true, false);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn the_log_never_forks_when_processes_restart_and_folders_are_copied() {
    check_seeds(false, true);
    check_seeds(true, true);
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn the_log_never_forks_when_writes_take_seconds() {
    check_each_seed(|seed| check_with_disks(seed, seed / 18 % 2 == 1, seed / 36 % 2 == 1, true, false));
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn the_log_never_forks_while_nobody_vouches_for_an_empty_disk() {
    check_each_seed(|seed| check_with_disks(seed, seed / 18 % 2 == 1, seed / 36 % 2 == 1, false, true));
}

fn check_seeds(removes: bool, keeps_markers: bool) {
    check_each_seed(|seed| check(seed, removes, keeps_markers));
}

fn check_each_seed(check: impl Fn(u64) + Sync) {
    let seeds = std::env::var("TIDEWATER_SEEDS").map_or(600, |count| count.parse().unwrap());
    let fails = |seed: &u64| catch_unwind(AssertUnwindSafe(|| check(*seed))).is_err();
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let share = |first| (first..seeds).step_by(threads).filter(fails).take(3).collect::<Vec<u64>>();
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let shares: Vec<_> = (0..threads as u64).map(|first| scope.spawn(move || share(first))).collect();
        shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
    });
    assert_eq!(failed, [0_u64; 0], "these seeds failed");
}
