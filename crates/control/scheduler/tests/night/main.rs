//! The nightly rollup on a model of one-core machines. All times are the model's, so none depends on
//! the machine that runs these tests.
//!
//! `cargo xtask test --test night -- --ignored --nocapture` prints a table.

#[path = "../common/mod.rs"]
mod common;
mod model;

use model::{Loss, NightModel, NightResult};
use tidewater_types::{ByteCount, WorkerId};

/// Runs a clean night, and then three nights on which 1% of the workers are lost.
fn nights(night: NightModel) -> (NightResult, [NightResult; 3]) {
    let clean = night.run(None);
    let lost = night.workers.div_ceil(100) as usize;
    let bad = [0.3, 0.6, 0.9].map(|at| night.run(Some((lost, at * clean.seconds))));
    (clean, bad)
}

fn check_limits(model: NightModel, min_transfer: ByteCount) {
    let (clean, bad) = nights(model);
    assert!(clean.report.redone.tasks < 20);
    // Only a reduce-side merge repeats merges on purpose, for its late owners.
    let max_repeated_merges = if model.source_sets > 0 { clean.report.stages[1].tasks / 40 } else { 0 };
    let repeats = clean.repeats(1).saturating_sub(max_repeated_merges)
        + [0, 2, 3, 4].map(|it| clean.repeats(it)).iter().sum::<u32>();
    assert!(repeats < 20, "{:?}", clean.attempts);
    let redone = &clean.report.redone;
    let repeated_merges = u64::from(clean.repeats(1).min(max_repeated_merges));
    assert!(redone.tasks + redone.speculative_attempts < 20 + repeated_merges, "{redone:?}");
    assert!(clean.progress_error < 0.2, "{}", clean.progress_error);
    for night in bad.iter().chain([&clean]) {
        assert!(night.seconds < 1.15 * clean.seconds + 5.0, "{} s against {}", night.seconds, clean.seconds);
        assert!(night.reread_fraction() < 0.015, "{}", night.reread_fraction());
        assert!(night.receive_skew() < 1.5, "{}", night.receive_skew());
        assert!(night.report.shuffle.median_transfer_bytes >= min_transfer);
    }
}

#[test]
fn a_bad_night_on_800_workers_keeps_its_limits() {
    check_limits(NightModel::new(800, 0), ByteCount::mib(1));
}

/// This is the plan that 800 workers get. Its transfers are smaller than a grid's, at about 640 KiB.
#[test]
fn a_bad_night_with_a_reduce_side_merge_keeps_its_limits() {
    check_limits(NightModel::as_planned(800, 0), ByteCount::kib(512));
}

#[test]
fn small_clusters_receive_evenly_although_machines_differ_fourfold() {
    for (workers, seed) in [3, 8, 15].into_iter().flat_map(|workers| (0..5).map(move |seed| (workers, seed)))
    {
        let night = NightModel { spread: 4.0, ..NightModel::new(workers, seed) }.run(None);
        assert!(night.receive_skew() < 1.5, "{workers} workers, seed {seed}: {}", night.receive_skew());
    }
}

/// A dead member's merges must not wait behind its row's reduce tasks, because a whole column waits for them.
#[test]
fn an_early_loss_does_not_hold_a_column_back() {
    for seed in 0..4 {
        let night = NightModel { parts: 10, ..NightModel::new(103, seed) }.run(Some((4, 10.0)));
        let [_, merge, reduce, ..] = &night.report.stages[..] else { panic!("five stages") };
        assert!(merge.ended_s < reduce.started_s + 5.0, "{} s and {} s", merge.ended_s, reduce.started_s);
    }
}

/// The columns that recover first must not take all the remote workers.
#[test]
fn a_column_that_recovers_late_still_gets_remote_workers() {
    let night = NightModel::new(800, 4).run(Some((8, 23.5)));
    assert!(night.seconds < 49.0, "{} s", night.seconds);
}

#[test]
fn slow_owners_of_a_reduce_side_merge_get_smaller_parts() {
    let night = NightModel::as_planned(800, 0);
    let sized = night.run(None);
    // With 19 ranges each, parts cannot be cut into quarters.
    let equal = NightModel { ranges: [19.0, 1.0], ..night }.run(None);
    assert!(sized.seconds < 0.95 * equal.seconds, "{} s against {}", sized.seconds, equal.seconds);
    let [_, merge, reduce, ..] = &sized.report.stages[..] else { panic!("five stages") };
    assert!(reduce.received_bytes.0 < merge.received_bytes.0 / 20, "few rows are sent twice");
}

/// So few owners are never relieved, which leaves the gain of sizing by itself.
#[test]
fn sizing_parts_alone_saves_time_and_sends_no_row_twice() {
    for seed in 0..3 {
        let night =
            NightModel { workers: 30, source_sets: 3, batches: [6, 1], ..NightModel::as_planned(800, seed) };
        let (sized, equal) = (night.run(None), NightModel { ranges: [19.0, 1.0], ..night }.run(None));
        assert!(sized.seconds < 0.93 * equal.seconds, "{} s against {}", sized.seconds, equal.seconds);
        assert_eq!(sized.report.stages[2].received_bytes, ByteCount(0), "no row is sent twice");
    }
}

/// With this seed, two holders of some files are lost. The third must run its last map tasks before its
/// eleven merges.
#[test]
fn the_last_wave_does_not_wait_for_one_workers_merges() {
    let night = NightModel::as_planned(800, 0).run(Some((8, 12.8)));
    assert!(
        night.report.stages[0].ended_s < 26.0,
        "{} s, and 29.7 without the rule",
        night.report.stages[0].ended_s
    );
}

#[test]
fn ranges_that_are_lost_late_are_redone_by_many_workers() {
    let night = NightModel { can_copy: false, ..NightModel::as_planned(188, 0) };
    let whole = NightModel { is_splittable: false, ..night }.run(Some((4, 32.0)));
    let split = night.run(Some((4, 32.0)));
    assert!(split.seconds < whole.seconds - 2.0, "{} s against {}", split.seconds, whole.seconds);
}

#[test]
fn equal_machines_receive_evenly_beside_a_hot_value_and_split_nothing_without_one() {
    for workers in [188, 400] {
        let night = NightModel { spread: 1.01, ..NightModel::as_planned(workers, 0) };
        assert!(night.run(None).report.stages.iter().all(|stage| stage.split == 0));
        for hot_share in [0.002, 0.05] {
            let receive_skew = NightModel { hot_share, ..night }.run(None).receive_skew();
            assert!(receive_skew < 1.3, "{workers} workers, a share of {hot_share}: {receive_skew}");
        }
    }
}

/// Returns the time of a night in which `share` of the workers restart in each clean night's time, over that of the clean one.
fn slowdown_by_steady_losses(night: NightModel, share: f64) -> f64 {
    let night = NightModel { has_external_input: true, suspected_s: 0.5, ..night };
    let clean_s = night.run(None).seconds;
    let gap_s = clean_s / (share * f64::from(night.workers));
    let loss = |at_s: f64| Loss { at_s, notice_s: None, replaced_s: Some(at_s + 2.0) };
    let losses =
        Vec::from_iter((1..(4.0 * clean_s / gap_s) as u32).map(|number| loss(f64::from(number) * gap_s)));
    night.run_with(&losses).seconds / clean_s
}

#[test]
fn a_job_keeps_moving_through_steady_losses() {
    let slowdown = slowdown_by_steady_losses(NightModel::as_planned(20, 0), 0.3);
    assert!(slowdown < 1.6, "{slowdown}");
}

/// This is bug 889. Mapping the lost splits again takes nearly all of the slots' time.
#[test]
#[should_panic(expected = "only when the losses stopped")]
fn expected_failure_a_job_ends_although_every_worker_loses_its_runs_within_its_usual_time() {
    let slowdown = slowdown_by_steady_losses(NightModel::as_planned(8, 0), 1.2);
    assert!(slowdown < 4.0, "it ended only when the losses stopped");
}

#[test]
#[ignore = "prints a table, and checks nothing"]
fn table_of_recoveries() {
    println!(
        "plan | clean | added by 1% lost at 30, 50, 60, 70, 80, 90, 95% | 30, 60% steadily | 30% with, without notice"
    );
    let merge = |night| NightModel { source_sets: 1, ranges: [4.0, 1.0], batches: [1, 1], ..night };
    let [small, medium, large, largest] =
        [20, 48, 188, 400].map(|workers| NightModel::as_planned(workers, 0));
    for night in [small, medium, merge(medium), large, largest] {
        let clean_s = night.run(None).seconds;
        print!("{:4} workers, {} source sets | {clean_s:5.1} |", night.workers, night.source_sets);
        for at in [0.3, 0.5, 0.6, 0.7, 0.8, 0.9, 0.95] {
            print!(
                " {:4.1}",
                night.run(Some((night.workers.div_ceil(100) as usize, at * clean_s))).seconds - clean_s
            );
        }
        for share in [0.3, 0.6].into_iter().filter(|_| night.workers < 100) {
            print!(" | {:4.2}", slowdown_by_steady_losses(night, share));
        }
        for notice_s in [Some(0.4 * clean_s), None] {
            let loss = Loss { at_s: 0.5 * clean_s, notice_s, replaced_s: Some(0.7 * clean_s) };
            print!(
                " | {:4.2}",
                night.run_with(&vec![loss; night.workers as usize * 3 / 10]).seconds / clean_s
            );
        }
        println!();
    }
}

#[test]
#[ignore = "prints a table, and checks nothing"]
fn table_as_planned() {
    println!(
        "workers seed | seconds, busy seconds and receive_skew: clean, and with a loss at 30, 60 and 90%"
    );
    for (workers, seed) in
        [100, 188, 800].into_iter().flat_map(|workers| (0..4).map(move |seed| (workers, seed)))
    {
        let (clean, bad) = nights(NightModel::as_planned(workers, seed));
        print!("{workers:7} {seed:4}");
        for night in [&clean].into_iter().chain(&bad) {
            print!(" | {:5.1} {:5.1} {:4.2}", night.seconds, night.busy_s, night.receive_skew());
        }
        println!();
    }
}

#[test]
#[ignore = "prints a table, and checks nothing"]
fn table() {
    println!("workers seed  seconds  pairs  receive_skew  read again");
    for (workers, seed) in
        [8, 100, 800].into_iter().flat_map(|workers| (0..8).map(move |seed| (workers, seed)))
    {
        let (clean, bad) = nights(NightModel::new(workers, seed));
        print!("{workers:7} {seed:4}");
        for night in [&clean].into_iter().chain(&bad) {
            let (pairs, again) = (night.report.shuffle.connections, 100.0 * night.reread_fraction());
            print!(" | {:5.1} {pairs:6} {:4.2} {again:5.2}%", night.seconds, night.receive_skew());
        }
        println!();
    }
}

#[test]
#[ignore = "prints a table, and checks nothing"]
fn table_of_unequal_machines() {
    println!("plan | equal | twofold | 4% at a third of the speed | at a fifth");
    let merge = NightModel {
        source_sets: 6,
        ranges: [20.0, 1.0],
        batches: [36, 1],
        ..NightModel::as_planned(100, 0)
    };
    let uneven = NightModel { ranges: [6.1, 1.0], ..NightModel::as_planned(100, 0) };
    for night in [NightModel::as_planned(48, 0), uneven, merge] {
        print!("{:4} workers, {} source sets", night.workers, night.source_sets);
        let weak = |speed| NightModel { weak: (night.workers as usize / 25, speed), ..night };
        for night in [NightModel { spread: 1.01, ..night }, night, weak(0.33), weak(0.2)] {
            print!(" | {:5.1}", night.run(None).seconds);
        }
        println!();
    }
}

#[test]
fn a_few_machines_at_a_fifth_of_the_speed_do_not_hold_up_the_others() {
    let direct = NightModel::as_planned(100, 0);
    let merge = NightModel { source_sets: 6, ranges: [20.0, 1.0], batches: [36, 1], ..direct };
    for (night, limit) in [(direct, 1.15), (merge, 1.4)] {
        let slowdown = NightModel { weak: (4, 0.2), ..night }.run(None).seconds / night.run(None).seconds;
        assert!(slowdown < limit, "{slowdown} with {} source sets", night.source_sets);
    }
}

/// The plan of 800 workers on separate machines, which has one wave.
fn one_wave(seed: u64) -> NightModel {
    NightModel { source_sets: 22, ranges: [20.0, 0.6], batches: [22, 2], ..NightModel::as_planned(800, seed) }
}

#[test]
fn owners_that_slow_down_after_the_map_lose_their_parts() {
    let night = NightModel { workers: 200, ..one_wave(0) };
    let clean = night.run(None);
    assert!(clean.late_owners.len() <= 10, "{:?}", clean.late_owners);
    // At 0.6, an owner that was slow in the map too may end its small part in time.
    for (speed, weak_from_s, min_relieved) in [(0.3, 7.0, 4), (0.3, 20.0, 4), (0.6, 7.0, 3)] {
        let slowed = NightModel { weak: (4, speed), weak_from_s, ..night }.run(None);
        let relieved = (0..4).filter(|&weak| slowed.late_owners.contains(&WorkerId(weak))).count();
        assert!(relieved >= min_relieved, "{:?}", slowed.late_owners);
        assert!(slowed.seconds < 1.2 * clean.seconds, "{} s against {}", slowed.seconds, clean.seconds);
    }
}

#[test]
fn no_owner_of_equal_machines_loses_its_part() {
    let night = NightModel { workers: 200, spread: 1.01, ..one_wave(0) }.run(None);
    assert_eq!((night.late_owners, night.report.stages[2].received_bytes), (Vec::new(), ByteCount(0)));
}

/// Without relief, these slots are idle for over a quarter of each night.
#[test]
fn slots_stay_busy_while_hosts_change_speed_after_a_loss_and_under_a_new_leader() {
    let night = NightModel::on_shared_hosts(400, 1);
    let under_new_leader = NightModel { leader_lost_s: Some(25.0), ..night };
    for (night, loss) in [(night, None), (night, Some((2, 20.0))), (under_new_leader, Some((1, 25.0)))] {
        let NightResult { seconds, busy_s, .. } = night.run(loss);
        let on_equal_hosts_s = NightModel { mean_spell_s: None, spread: 1.01, ..night }.run(loss).seconds;
        assert!(busy_s > 0.85 * seconds, "busy for {busy_s} s of {seconds}");
        assert!(seconds < 1.15 * on_equal_hosts_s, "{seconds} s against {on_equal_hosts_s}");
    }
}

#[test]
#[ignore = "prints a table, and checks nothing"]
fn table_of_late_slowdowns() {
    println!("(weak workers, their speed) from | seconds | the end of each stage");
    let cases = [
        ((0, 1.0), 0.0),
        ((12, 0.35), 0.0),
        ((12, 0.35), 7.0),
        ((12, 0.35), 20.0),
        ((12, 0.5), 7.0),
        ((12, 0.25), 7.0),
        ((60, 0.4), 7.0),
    ];
    for (weak, weak_from_s) in cases {
        let night = NightModel { weak, weak_from_s, ..one_wave(0) }.run(None);
        let ends = Vec::from_iter(night.report.stages.iter().map(|stage| stage.ended_s));
        println!("{weak:4?} {weak_from_s:2} | {:5.1} | {ends:.1?}", night.seconds);
    }
}

/// `WORKERS` and `SEEDS` set the size, and `CASE` has words of the nights to run, separated by commas.
#[test]
#[ignore = "prints a table, and checks nothing"]
fn table_of_shared_hosts() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().expect("a number"));
    let (workers, seeds) = (number("WORKERS", 800), number("SEEDS", 6));
    println!("night | mean seconds, busy seconds and ends of the stages | each seed");
    let usual = NightModel::on_shared_hosts(workers, 0);
    let slowed = |share: f64, speed, weak_from_s| NightModel {
        weak: ((f64::from(workers) * share) as usize, speed),
        weak_from_s,
        ..usual
    };
    let cases = [
        ("steady", NightModel { mean_spell_s: None, ..usual }, None),
        ("clean", usual, None),
        ("two hosts lost at 20 s", usual, Some((2, 20.0))),
        ("two hosts lost at 35 s", usual, Some((2, 35.0))),
        ("the leader lost at 25 s", NightModel { leader_lost_s: Some(25.0), ..usual }, Some((1, 25.0))),
        ("1% at 0.3 from 7 s", slowed(0.01, 0.3, 7.0), None),
        ("8% at 0.5 from 15 s", slowed(0.08, 0.5, 15.0), None),
        ("eight newcomers", NightModel { newcomers: 8, ..usual }, None),
    ];
    for (name, night, loss) in cases {
        if !std::env::var("CASE").unwrap_or_default().split(',').any(|it| name.contains(it)) {
            continue;
        }
        let night = |seed: u32| NightModel { seed: seed.into(), ..night };
        let nights: Vec<_> = std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..seeds).map(|seed| scope.spawn(move || night(seed).run(loss))));
            threads.into_iter().map(|thread| thread.join().expect("the night ends")).collect()
        });
        let mean = |of: &dyn Fn(&NightResult) -> f64| nights.iter().map(of).sum::<f64>() / f64::from(seeds);
        // A new leader counts from its own start.
        let end = |it: &NightResult, at: usize| {
            it.seconds - it.report.stages[4].ended_s + it.report.stages[at].ended_s
        };
        let ends = [0, 1, 2, 3].map(|stage| mean(&|it| end(it, stage)));
        let each = Vec::from_iter(nights.iter().map(|it| it.seconds));
        println!(
            "{name:24} | {:.1} {:.1} {ends:.1?} | {each:.1?}",
            mean(&|it| it.seconds),
            mean(&|it| it.busy_s)
        );
    }
}
