//! Random faults, more of them at once than a cluster could work through. The harness checks that the
//! log never forks; once the faults stop, the cluster must become whole again.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_consensus::Saved;

use crate::cluster::{Cluster, Original, ms};

struct Chaos {
    cluster: Cluster,
    backups: Vec<Option<Saved>>,
    originals: Vec<Option<Original>>,
    /// The one machine whose disk is old or empty and that has yet to catch up.
    amnesiac: Option<usize>,
}

impl Chaos {
    fn strike(&mut self) {
        let Self { cluster, backups, originals, amnesiac } = self;
        let size = cluster.machines.len();
        let [mut at, other] = [(); 2].map(|()| cluster.random.random_range(0..size));
        if cluster.random.random_bool(0.3) {
            at = cluster.leader().unwrap_or(at);
        }
        let voters = cluster.machines[at].process.as_ref().map_or(0, |process| {
            let roster = process.roster();
            roster.members().filter(|member| roster.is_settled() && roster.is_voter(member.id)).count()
        });
        match cluster.random.random_range(0..if cluster.keeps_markers { 22 } else { 16 }) {
            0 => cluster.kill(at),
            1 | 2 => cluster.start(at),
            3 => (0..size).for_each(|at| cluster.start(at)),
            4 => cluster.isolate(at),
            5 | 6 => drop(cluster.cuts.insert((at, other))),
            7 | 8 => cluster.cuts.clear(),
            9 => cluster.machines[at].frozen_until = cluster.now + ms(cluster.random.random_range(0..12_000)),
            10 => cluster.machines[at].write_time = ms([0, 0, 0, 300, 20_000][other % 5]),
            11 if voters > 1 => backups[at] = cluster.machines[at].disk.clone(),
            12 | 13 if amnesiac.is_none() && voters > 2 && backups[at].is_some() => {
                *amnesiac = Some(at);
                cluster.restart_with(at, backups[at].clone());
            }
            14 if amnesiac.is_none() && voters > 2 => {
                *amnesiac = Some(at);
                cluster.restart_with(at, None);
            }
            15 if size < backups.len() => drop(cluster.add()),
            16 => cluster.machines[at].marker = None,
            17 | 18 if voters > 1 => originals[at] = Some(cluster.run_copy_elsewhere(at)),
            19..22 if amnesiac.is_none() && voters > 2 && originals[at].is_some() => {
                *amnesiac = Some(at);
                cluster.start_original(at, originals[at].take().unwrap());
            }
            _ => {}
        }
    }

    /// The first three machines always stay, to outvote a lost disk. Any other joins again.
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
        for at in 0..cluster.machines.len() {
            cluster.propose(at);
            if cluster.machines[at].frozen_until <= cluster.now {
                cluster.read(at);
            }
            if cluster.machines[at].removed {
                cluster.restart_with(at, None);
            }
        }
        let time = ms(cluster.random.random_range(10..600));
        cluster.run(time);
        let has_recovered = |at: &mut usize| {
            let machine = &cluster.machines[*at];
            machine.state.len() == cluster.committed.len()
                && machine.process.as_ref().is_some_and(|process| {
                    let roster = process.roster();
                    process.is_caught_up() && roster.is_settled() && roster.is_voter(cluster.id(*at))
                })
        };
        self.amnesiac.take_if(has_recovered);
    }
}

fn check(seed: u64, removes: bool, keeps_markers: bool) {
    let size = 2 + seed as usize % 6;
    let mut chaos = Chaos {
        cluster: Cluster::found(size, seed),
        backups: vec![None; size + 3],
        originals: vec![None; size + 3],
        amnesiac: None,
    };
    chaos.cluster.keeps_markers = keeps_markers;
    chaos.cluster.mischief = [0.0, 0.01, 0.1][seed as usize / 6 % 3];
    for _ in 0..60 {
        chaos.strike();
        if removes && chaos.cluster.random.random_bool(0.2) {
            chaos.remove();
        }
        (0..chaos.cluster.random.random_range(0..8)).for_each(|_| chaos.work());
    }
    let cluster = &mut chaos.cluster;
    (cluster.mischief, cluster.cuts) = (0.0, Default::default());
    for at in 0..cluster.machines.len() {
        cluster.machines[at].write_time = ms(0);
        if cluster.machines[at].process.is_none() {
            cluster.start(at);
        }
    }
    (0..150).for_each(|_| chaos.work());
    chaos.cluster.until("whole", ms(5000), Cluster::is_whole);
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
fn nor_while_live_workers_are_removed() {
    check_seeds(true, false);
}

#[test]
fn nor_when_processes_restart_and_folders_are_copied() {
    check_seeds(false, true);
    check_seeds(true, true);
}

fn check_seeds(removes: bool, keeps_markers: bool) {
    let seeds = std::env::var("TIDEWATER_SEEDS").map_or(600, |count| count.parse().unwrap());
    let fails = |seed: &u64| catch_unwind(AssertUnwindSafe(|| check(*seed, removes, keeps_markers))).is_err();
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let share = |first| (first..seeds).step_by(threads).filter(fails).take(3).collect::<Vec<u64>>();
    let failed: Vec<u64> = std::thread::scope(|scope| {
        let shares: Vec<_> = (0..threads as u64).map(|first| scope.spawn(move || share(first))).collect();
        shares.into_iter().flat_map(|share| share.join().unwrap()).collect()
    });
    assert_eq!(failed, [], "these seeds failed");
}
