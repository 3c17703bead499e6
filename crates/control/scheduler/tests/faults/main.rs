//! Random plans on random clusters under random faults, and then each fault by itself.
//!
//! `SEEDS=10000` runs more seeds, and `SEEDS=7..8` replays one.

mod capacity;
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod copies;
mod exclusions;
mod graphs;
mod losses;
mod outages;
mod passes;
#[path = "../../../../../tools/sim/src/random_stages.rs"]
mod random_stages;
mod remapping;
mod resuming;
mod saving;
mod slow;
mod splitting;
mod third_replicas;
mod waiting;

use std::ops::Range;
use std::time::Duration;

use cluster::{Fault, Health, SimCluster};
use common::{exchange, member, plan, table};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{
    ByteCount, Exchange, FailureKind, FileLocation, InputFile, JobId, JobInput, JobPlan, Member, WavePlan,
    WorkerId,
};

fn seeds(default: u64) -> Range<u64> {
    let Ok(text) = std::env::var("SEEDS") else { return 0..default };
    let (first, end) = text.split_once("..").unwrap_or(("0", &text));
    first.parse().unwrap()..end.parse().unwrap()
}

fn random_cluster(random: &mut StdRng) -> Vec<Member> {
    let workers = match random.random_range(0..100) {
        0 => random.random_range(200..=1000),
        1..15 => random.random_range(20..120),
        _ => random.random_range(1..20),
    };
    let (per_domain, max_slots) = (*[1, 1, 2].choose(random).unwrap(), *[1, 1, 4].choose(random).unwrap());
    (0..workers).map(|id| member(id, id / per_domain, random.random_range(1..=max_slots))).collect()
}

fn random_exchange(random: &mut StdRng, workers: u32) -> Exchange {
    let (mut parts, mut levels) = (1, Vec::new());
    for _ in 0..random.random_range(u32::from(workers > 150)..=3) {
        parts *= *[1, 1, 2, 3, workers.isqrt().min(64 / parts).max(1)].choose(random).unwrap();
        let batch_pieces = random.random_range(1 + workers / 20..2 * workers + 8);
        levels.push((parts, random.random_range(1..workers.isqrt() + 4), batch_pieces));
    }
    exchange(parts * random.random_range(1..=(3 * workers / parts).max(1)), &levels)
}

fn random_plan(random: &mut StdRng, members: &[Member]) -> JobPlan {
    let workers = members.len() as u32;
    let (files, splits) = (random.random_range(0..=2 * workers), random.random_range(1..5));
    let mut input = table(members, files.into(), splits, ByteCount::mib(1));
    if random.random_bool(0.3) {
        let location = || FileLocation::Path { path: "scans".into(), modified_ns: 0 };
        input.files = input.files.iter().map(|file| InputFile { location: location(), ..file }).collect();
    }
    plan(input, (0..random.random_range(1..=3)).map(|_| random_exchange(random, workers)).collect())
}

/// Plans faults. Permanent faults affect at most a minority, and always leave two failure domains.
fn plan_random_faults(random: &mut StdRng, members: &[Member], cluster: &mut SimCluster) {
    let count = members.len();
    let mut victims: Vec<usize> = (0..count).collect();
    victims.shuffle(random);
    victims.truncate(if count < 5 {
        usize::from(count == 4)
    } else {
        random.random_range(0..=(count - 1) / 2)
    });
    let span_ms = *[2_000, 8_000, 40_000].choose(random).unwrap();
    for worker in victims {
        let (at_ms, other) = (random.random_range(0..span_ms), random.random_range(0..count));
        let faults = match random.random_range(0..10) {
            0..3 => vec![Fault::Death { worker, silent: random.random() }],
            3 => vec![Fault::Drain(worker)],
            4 => vec![Fault::Degrade(worker, Health::FullDisk)],
            5 => vec![Fault::Degrade(worker, Health::HungDisk)],
            6 => vec![Fault::Degrade(worker, Health::Slow)],
            7 => vec![Fault::CutLink(worker, other), Fault::CutLink((other + 1) % count, worker)],
            8 => (0..count).map(|other| Fault::CutLink(worker, other)).collect(),
            _ => (0..count).map(|other| Fault::CutLink(other, worker)).collect(),
        };
        let is_real = |fault: &Fault| !matches!(fault, Fault::CutLink(from, to) if from == to);
        faults.into_iter().filter(is_real).for_each(|fault| cluster.plan_fault(at_ms, fault));
    }
    for _ in 0..random.random_range(0..8) {
        let worker = random.random_range(0..count);
        let fault = match random.random_range(0..8) {
            0 => Fault::Restart(worker),
            1 => Fault::Join(member(0, worker as u64, 1)),
            2 => Fault::Heal,
            3 | 4 => Fault::Corruption(worker),
            _ => Fault::NewLeader,
        };
        cluster.plan_fault(random.random_range(0..span_ms), fault);
    }
}

fn random_simulation(seed: u64, has_faults: bool) -> SimCluster {
    let mut random = StdRng::seed_from_u64(seed);
    let members = random_cluster(&mut random);
    let mut cluster = SimCluster::new(seed, &members, random_plan(&mut random, &members));
    if has_faults {
        plan_random_faults(&mut random, &members, &mut cluster);
    }
    cluster
}

/// Returns a table of one file, which every worker can read.
fn external_table(members: &[Member], splits: u64) -> JobInput {
    let mut input = table(members, 1, splits, ByteCount::mib(1));
    let location = || FileLocation::Path { path: "scans".into(), modified_ns: 0 };
    input.files = input.files.iter().map(|file| InputFile { location: location(), ..file }).collect();
    input
}

#[test]
fn a_minority_of_faults_costs_time_but_never_the_answer() {
    for seed in seeds(1500) {
        println!("seed {seed}");
        let mut cluster = random_simulation(seed, true);
        if let Err(failure) = cluster.run() {
            assert!(
                cluster.has_lost_input() && failure.message.contains("table file"),
                "seed {seed}: {failure}"
            );
        }
    }
}

#[test]
fn suspicions_right_or_wrong_never_change_the_answer() {
    for seed in seeds(700) {
        println!("seed {seed}");
        let (mut cluster, mut random) = (random_simulation(seed, seed % 2 == 0), StdRng::seed_from_u64(seed));
        let workers = random_cluster(&mut random).len();
        for _ in 0..workers.min(20) {
            let suspicion = Fault::Suspicion(random.random_range(0..workers), random.random_range(1..2_000));
            cluster.plan_fault(random.random_range(0..6_000), suspicion);
        }
        if let Err(failure) = cluster.run() {
            let is_expected = cluster.has_lost_input() && failure.message.contains("table file");
            assert!(is_expected, "seed {seed}: {failure}");
        }
    }
}

/// Returns a reduce-side merge that was planned for slightly more or fewer workers than there are.
fn reduce_side_exchange(random: &mut StdRng, workers: u32) -> Exchange {
    let parts = (workers + random.random_range(0..=4)).saturating_sub(2).max(1);
    let level =
        (parts, random.random_range(1..=parts), random.random_range(1 + workers / 4..4 * workers + 4));

    Exchange { is_reduce_side_merge: true, ..exchange(parts * random.random_range(1..=4), &[level]) }
}

/// Returns a simulation in which most exchanges are reduce-side merges.
fn reduce_side_simulation(seed: u64, has_faults: bool) -> SimCluster {
    let mut random = StdRng::seed_from_u64(seed);
    let mut members = random_cluster(&mut random);
    members.truncate(100);
    let workers = members.len() as u32;
    let mut plan = random_plan(&mut random, &members);
    for shape in plan.exchanges.iter_mut().filter(|_| !seed.is_multiple_of(5)) {
        *shape = reduce_side_exchange(&mut random, workers);
    }
    let mut cluster = SimCluster::new(seed, &members, plan);
    if has_faults {
        plan_random_faults(&mut random, &members, &mut cluster);
        let suspect = random.random_range(0..members.len());
        cluster.plan_fault(
            random.random_range(0..6_000),
            Fault::Suspicion(suspect, random.random_range(1..2_000)),
        );
    }
    cluster
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn faults_during_a_reduce_side_merge_never_change_the_answer() {
    for seed in seeds(800) {
        println!("seed {seed}");
        let mut cluster = reduce_side_simulation(seed, !seed.is_multiple_of(8));
        if let Err(failure) = cluster.run() {
            let is_expected = cluster.has_lost_input() && failure.message.contains("table file");
            assert!(is_expected, "seed {seed}: {failure}");
        }
    }
}

/// The faults come later than usual, since owners are relieved only near the end of an exchange.
#[test]
fn faults_while_late_owners_are_relieved_never_change_the_answer() {
    let mut with_relief = 0;
    let seeds = seeds(if cfg!(feature = "slow-tests") { 150 } else { 20 });
    for seed in seeds.clone() {
        println!("seed {seed}");
        let mut random = StdRng::seed_from_u64(seed);
        let workers = random.random_range(34..60);
        let members = Vec::from_iter((0..workers).map(|id| member(id, id / 2, 1 + (seed % 4 / 3) as u32)));
        let mut shape = || {
            let shape = reduce_side_exchange(&mut random, workers as u32);
            Exchange { ranges: shape.merges[0].parts * 4, is_splittable: seed % 3 > 0, ..shape }
        };
        let plan = plan(table(&members, 2 * workers, 3, ByteCount::mib(1)), vec![shape(), shape()]);
        let weak = Vec::from_iter((0..3).map(|_| random.random_range(0..members.len())));
        let simulation = || {
            let mut cluster = SimCluster::new(seed, &members, plan.clone());
            weak.iter().for_each(|&it| cluster.plan_fault(2_000, Fault::Degrade(it, Health::Weak)));
            cluster
        };
        let mut clean = simulation();
        let mut relieved_ms = 0;
        while clean.scheduler.outcome().is_none() && clean.scheduler.late_owners().len() == 0 {
            relieved_ms += 100;
            clean.run_until(relieved_ms);
        }
        let first_relieved = clean.scheduler.late_owners().next();
        clean.run().unwrap();

        let random_fault = |random: &mut StdRng, suspect: usize| {
            let worker = if random.random() { suspect } else { random.random_range(0..members.len()) };
            match random.random_range(0..7) {
                0 => Fault::Death { worker, silent: random.random() },
                1 => Fault::Restart(worker),
                2 => Fault::Notice(worker, 2_000),
                3 => Fault::FalseDeath(worker, 1_500),
                4 => Fault::Corruption(worker),
                5 => Fault::Suspicion(worker, 1_000),
                _ => Fault::NewLeader,
            }
        };
        let check = |mut cluster: SimCluster| {
            if let Err(failure) = cluster.run() {
                let is_expected = cluster.has_lost_input() && failure.message.contains("table file");
                assert!(is_expected, "seed {seed}: {failure}");
            }
        };
        let mut cluster = simulation();
        for _ in 0..random.random_range(1..5) {
            let fault = random_fault(&mut random, weak[0]);
            cluster.plan_fault(random.random_range(clean.now_ms / 3..clean.now_ms), fault);
        }
        check(cluster);

        // The first of these strikes within a tick of a relief, before its merges can have been repeated.
        let Some(owner) = first_relieved else { continue };
        let mut cluster = simulation();
        for delay_ms in [1, random.random_range(1..2_000)] {
            cluster.plan_fault(relieved_ms + delay_ms, random_fault(&mut random, owner.0 as usize));
        }
        cluster.run_until(relieved_ms);
        with_relief +=
            usize::from(cluster.scheduler.late_owners().len() > 0 && cluster.scheduler.outcome().is_none());
        check(cluster);
    }
    assert!(2 * with_relief >= seeds.count(), "{with_relief} jobs had a fault during a relief");
}

#[test]
fn a_clean_run_does_nothing_twice() {
    for seed in seeds(500) {
        let mut cluster = random_simulation(seed, false);
        cluster.run().unwrap();
        assert_eq!(cluster.scheduler.report().redone, Default::default(), "seed {seed}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    let trace = |seed| {
        let mut cluster = random_simulation(seed, true);
        (cluster.run(), cluster.trace)
    };
    (0..30).for_each(|seed| assert_eq!(trace(seed), trace(seed)));
}

/// A grid of four by four. Its clean run takes about 12 s.
fn grid() -> SimCluster {
    let members: Vec<_> = (0..16).map(|id| member(id, id, 1)).collect();
    let exchanges = vec![exchange(128, &[(4, 4, 4)]), exchange(16, &[(4, 4, 16)])];
    SimCluster::new(1, &members, plan(table(&members, 32, 4, ByteCount::mib(1)), exchanges))
}

#[test]
fn a_new_leader_keeps_the_sealed_work() {
    let mut clean = grid();
    clean.run().unwrap();
    for at_ms in (500..clean.now_ms).step_by(1000) {
        let mut cluster = grid();
        cluster.plan_fault(at_ms, Fault::NewLeader);
        cluster.run().unwrap();
        assert!(cluster.now_ms < clean.now_ms + 2_000, "{} ms after a change at {at_ms}", cluster.now_ms);
        assert_eq!(cluster.scheduler.report().redone.tasks, 0);
    }
}

#[test]
fn a_minority_lost_one_by_one_does_not_use_up_the_retries() {
    let members: Vec<_> = (0..101).map(|id| member(id, id, 1)).collect();
    let input = table(&members, 101, 20, ByteCount::mib(1));
    let mut cluster = SimCluster::new(1, &members, plan(input, vec![exchange(1010, &[]), exchange(1, &[])]));
    for worker in 0..50 {
        cluster.plan_fault(8_000 + 2_500 * worker as u64, Fault::Death { worker, silent: false });
    }
    cluster.run().unwrap();
    assert_eq!(cluster.scheduler.report().redone.lost_workers.len(), 50);
}

#[test]
fn a_worker_is_excluded_if_its_disk_hangs_and_only_spared_if_that_is_full() {
    for (health, within_ms, expected) in
        [(Health::FullDisk, 20_000, &[][..]), (Health::HungDisk, 50_000, &[("w5", true)])]
    {
        let mut cluster = grid();
        cluster.plan_fault(2_000, Fault::Degrade(5, health));
        cluster.run().unwrap();
        let report = cluster.scheduler.report();
        let excluded = report.excluded_workers.iter().map(|it| (&*it.id, it.are_runs_recomputed));
        assert_eq!(Vec::from_iter(excluded), expected);
        assert!(cluster.full_disk_errors <= 10, "{} attempts met the full disk", cluster.full_disk_errors);
        assert_eq!(report.redone.lost_workers, [""; 0]);
        assert!(cluster.now_ms < within_ms, "{health:?} took {} ms", cluster.now_ms);
    }
}

#[test]
fn a_straggler_gets_a_speculative_attempt() {
    let mut cluster = grid();
    cluster.plan_fault(10_000, Fault::Degrade(5, Health::Slow));
    cluster.run().unwrap();
    assert!(
        cluster.scheduler.report().redone.speculative_attempts > 0 && cluster.now_ms < 19_000,
        "{}",
        cluster.now_ms
    );
}

#[test]
fn a_job_that_cannot_succeed_names_the_cause() {
    let check = |fault: fn(usize) -> Option<Fault>, cause: &str| {
        let mut cluster = grid();
        (0..16).filter_map(fault).for_each(|fault| cluster.plan_fault(100, fault));
        let failure = cluster.run().unwrap_err();
        assert!(failure.kind == FailureKind::Faults && failure.message.contains(cause), "{failure}");
        assert!(u128::from(cluster.now_ms) <= cluster.scheduler.time_bound().as_millis() + 100);
    };
    check(|worker| Some(Fault::Degrade(worker, Health::FullDisk)), "the disk is full");
    check(|worker| Some(Fault::Degrade(worker, Health::HungDisk)), "within its bound");
    check(|worker| (worker > 1).then_some(Fault::Death { worker, silent: true }), "no replica of file");
    check(|worker| Some(Fault::Drain(worker)), "no worker could take its tasks");
}

#[test]
fn a_result_is_not_saved_in_one_failure_domain_of_two() {
    let members = [member(0, 0, 1), member(1, 0, 1), member(2, 1, 1)];
    let mut cluster =
        SimCluster::new(1, &members, plan(table(&members, 6, 4, ByteCount::mib(1)), vec![exchange(30, &[])]));
    cluster.plan_fault(4_000, Fault::Death { worker: 2, silent: true });
    assert!(cluster.run().unwrap_err().message.contains("needs a second copy"));
}

#[test]
fn work_that_does_not_add_up_is_never_committed() {
    let check = |tamper, cause: &str| {
        let mut cluster = grid();
        cluster.tamper = tamper;
        let failure = cluster.run().unwrap_err();
        assert!(failure.kind == FailureKind::Internal && failure.message.contains(cause), "{failure}");
    };
    check(|output| output.stats.routed_rows += 1, "the rows do not add up");
    check(|output| output.stats.sent.checksum += 1, "with the checksum");
    check(|output| output.ranges.end += u32::from(output.stage.0 == 1), "was to cover");
    check(|output| output.coverage = tidewater_types::Coverage::one(0), "was to cover");
}

#[test]
fn a_malformed_plan_is_refused() {
    let members = [member(0, 0, 1)];
    for exchanges in [
        vec![exchange(1, &[]); 4096],
        vec![exchange(0, &[])],
        vec![exchange(9, &[(2, 2, 2)])],
        vec![exchange(4, &[(0, 2, 2)])],
    ] {
        let mut cluster =
            SimCluster::new(1, &members, plan(table(&members, 1, 1, ByteCount::mib(1)), exchanges));
        assert_eq!(cluster.run().unwrap_err().kind, FailureKind::Invalid);
        cluster.scheduler.report();
    }
}

/// A remote worker that never asks must not count as help, or no other would be assigned and the job would
/// hang.
#[test]
fn a_remote_worker_that_never_asks_for_its_task_is_replaced() {
    let members: Vec<_> = (0..5).map(|id| member(id, id, 1)).collect();
    let plan = plan(table(&members[..3], 1, 1, ByteCount::mib(1)), vec![exchange(1, &[])]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    (0..3).for_each(|holder| scheduler.worker_draining(WorkerId(holder), Duration::ZERO));
    (3..5).for_each(|other| assert!(scheduler.next_task(WorkerId(other), false, Duration::ZERO).is_none()));
    let mut woken = Vec::new();
    for second in 0..10 {
        scheduler.tick(Duration::from_secs(second));
        woken.extend(scheduler.poll_action());
    }
    assert_eq!(woken, [SchedulerAction::Wake(WorkerId(3)), SchedulerAction::Wake(WorkerId(4))]);
    assert!(scheduler.next_task(WorkerId(4), false, Duration::from_secs(10)).is_some());
}

/// One reader's report must not cancel the other readers, or each timeout would find only one unreachable
/// worker.
#[test]
fn many_unreachable_workers_are_found_together() {
    let members: Vec<_> = (0..60).map(|id| member(id, id, 1)).collect();
    let input = table(&members, 60, 4, ByteCount::mib(1));
    let mut cluster = SimCluster::new(1, &members, plan(input, vec![exchange(120, &[])]));
    for (from, to) in (0..60).flat_map(|from| (0..20).map(move |to| (from, 3 * to))).filter(|(a, b)| a != b) {
        cluster.plan_fault(0, Fault::CutLink(from, to));
    }
    cluster.run().unwrap();
    assert!(cluster.now_ms < 60_000, "{} ms", cluster.now_ms);
}

#[test]
fn a_job_fails_soon_when_every_disk_is_full() {
    let mut cluster = grid();
    (0..16).for_each(|worker| cluster.plan_fault(2_000, Fault::Degrade(worker, Health::FullDisk)));
    assert!(cluster.run().unwrap_err().message.contains("the disk is full"));
    assert!(cluster.now_ms < 40_000, "{} ms", cluster.now_ms);
}

#[test]
fn workers_that_join_a_job_on_a_tiny_fleet_share_its_inner_merge_level() {
    let [alone_ms, grown_ms] = [0, 60].map(|joining| {
        let members = Vec::from_iter((0..3).map(|id| member(id, id, 1)));
        let file =
            InputFile::new(FileLocation::Path { path: "in".into(), modified_ns: 0 }, ByteCount::mib(1260));
        let input = JobInput::new(
            tidewater_types::InputFormat::Parquet,
            [file].into_iter().collect(),
            ByteCount::mib(1),
        );
        let exchanges = vec![exchange(126, &[(2, 63, 126), (126, 63, 126)])];
        let mut cluster = SimCluster::new(1, &members, plan(input, exchanges));
        (3..3 + joining).for_each(|id| cluster.plan_fault(100, Fault::Join(member(id, id, 1))));
        cluster.run().unwrap();
        cluster.now_ms
    });
    assert!(6 * grown_ms < alone_ms, "{grown_ms} ms against {alone_ms}");
}

#[test]
fn a_job_that_began_on_half_of_the_fleet_is_not_held_back_by_its_inner_merge_level() {
    let [whole_ms, grown_ms] = [100, 50].map(|present| {
        let members = Vec::from_iter((0..present).map(|id| member(id, id, 1)));
        let file =
            InputFile::new(FileLocation::Path { path: "in".into(), modified_ns: 0 }, ByteCount::mib(400));
        let input = JobInput::new(
            tidewater_types::InputFormat::Parquet,
            [file].into_iter().collect(),
            ByteCount::mib(1),
        );
        let exchanges = vec![exchange(20, &[(2, 10, 40), (20, 10, 40)])];
        let mut cluster = SimCluster::new(1, &members, plan(input, exchanges));
        (present..100).for_each(|id| cluster.plan_fault(100, Fault::Join(member(id, id, 1))));
        cluster.run().unwrap();
        cluster.now_ms
    });
    assert!(4 * grown_ms < 5 * whole_ms, "{grown_ms} ms against {whole_ms}");
}

#[test]
fn a_stored_plan_with_waves_runs_as_a_direct_exchange() {
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 2)));
    let asked = WavePlan { memory: ByteCount::mib(20), partition_size: ByteCount::kib(1), is_forced: true };
    let [with_waves, direct] = [Some(asked), None].map(|waves| {
        let exchanges = vec![Exchange { waves, ..exchange(16, &[]) }];
        let mut cluster = SimCluster::new(1, &members, plan(external_table(&members, 400), exchanges));
        cluster.run().unwrap();
        cluster.scheduler.report()
    });
    assert_eq!(with_waves, direct);
}
