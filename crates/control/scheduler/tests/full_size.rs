//! Limits on the leader's work, and on the cost of losses, in the model of the `full_size` benchmark. Work is counted in operations and
//! time is the model's, so nothing here depends on the machine.

#[allow(dead_code)]
mod common;
#[allow(dead_code)]
#[path = "../benches/full_size/model/mod.rs"]
mod model;

use std::time::Duration;

use model::{Night, NightResult, Settings};
use tidewater_scheduler::{JobScheduler, StepBudget};
use tidewater_types::{
    ByteCount, FileLocation, InputFile, InputFormat, JobId, JobInput, TaskStats, WorkerId,
};

/// A tick has four loops that the budget limits, and may list a batch's sources besides.
const MAX_OPERATIONS_IN_STEP: u64 = 6 * StepBudget::OPERATIONS;

fn run(settings: &Settings, night: Night, clean_s: f64) -> NightResult {
    let result = model::run(settings, night, clean_s);
    assert_eq!(result.outcome, Some(Ok(())), "{night:?}");
    result
}

fn check_steps(settings: &Settings, night: Night, clean_s: f64) {
    let most = run(settings, night, clean_s).leader.most_operations_in_step;
    assert!(most < MAX_OPERATIONS_IN_STEP, "{night:?}: {most} operations in one step");
}

#[test]
fn no_step_is_long_when_200_workers_are_lost_together() {
    for share in [1.0 / 3.0, 1.0] {
        check_steps(&Settings::default(), Night::Loss { share, at: 0.8 }, 2121.0);
    }
}

#[test]
fn no_step_is_long_when_4000_workers_are_lost_together() {
    let settings = Settings { workers: 4000, ranges: 64_000, ..Settings::default() };
    check_steps(&settings, Night::Loss { share: 1.0, at: 0.6 }, 131.0);
}

/// Returns the operations that it takes to start a reader while ten of a map's runs are being recomputed.
fn cost_of_a_start(splits: u64) -> u64 {
    const READERS: u64 = 100;
    let now = Duration::ZERO;
    let members = Vec::from_iter((0..40).map(|id| common::member(id, id, 4)));
    let file =
        InputFile::new(FileLocation::Path { path: "scans".into(), modified_ns: 0 }, ByteCount::mib(splits));
    let input = JobInput::new(InputFormat::Parquet, [file].into_iter().collect(), ByteCount::mib(1));
    let plan = common::plan(input, vec![common::exchange(1000, &[])]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, now);
    for split in 0..splits {
        let worker = WorkerId(if split < 10 { 0 } else { 1 + split % 39 });
        let task = scheduler.next_task(worker, false, now).unwrap();
        scheduler.attempt_succeeded(worker, common::succeed(worker, task, TaskStats::default()), now);
    }
    scheduler.worker_lost(WorkerId(0), now);
    let mut start =
        |turn: u64| scheduler.next_task(WorkerId(1 + turn % 39), false, now).unwrap().sources.len();
    assert_eq!(Vec::from_iter((0..11).map(&mut start)), [[0; 10].as_slice(), &[40]].concat());
    let budget = StepBudget::begin();
    assert!((11..11 + READERS).all(|turn| start(turn) == 40));
    budget.used() / READERS
}

#[test]
fn a_reader_that_starts_during_a_recovery_costs_nothing_for_each_split() {
    assert_eq!(cost_of_a_start(1000), cost_of_a_start(100_000));
}

#[test]
fn slow_readers_make_no_good_run_be_mapped_again() {
    let settings = Settings::default();
    let night = run(&settings, Night::Spot { notice: 0.1 }, 2121.0);
    // The lost machines hold 30% of the runs.
    assert!(night.maps < u64::from(settings.splits) * 14 / 10, "{} maps", night.maps);
}

#[test]
fn readers_of_large_workers_keep_their_progress_through_steady_losses() {
    let settings = Settings { workers: 50, splits: 28_000, ranges: 4400, ..Settings::default() };
    let clean_s = model::run_clean(&settings).seconds;
    let night = run(&settings, Night::Churn { share: 0.6 }, clean_s);
    assert!(night.cancelled_s < 0.05 * clean_s, "{} s of each slot were thrown away", night.cancelled_s);
}

/// Without copies of the partials, a late loss needs the distinct tasks again, and so every lost run of the map.
#[test]
fn a_stage_of_25568_tasks_gets_copies_under_a_large_leader() {
    let settings = Settings { splits: 30_000, ranges: 25_568, ..Settings::default() };
    assert!(model::run_clean(&settings).copies >= 25_000);
}

/// Each small disk has no room for a whole run on every slot, but has room for those of a pass.
#[test]
fn one_roomy_newcomer_does_not_idle_the_others_during_passes() {
    let settings = Settings {
        workers: 20,
        splits: 600,
        ranges: 400,
        disk_share: Some(0.4),
        limit: 20.0,
        ..Settings::default()
    };
    let clean_s = model::run_clean(&settings).seconds;
    let alone = run(&settings, Night::Clean, clean_s).seconds;
    let joined = run(&settings, Night::RoomyNewcomer { at: 0.5 }, clean_s).seconds;
    assert!(joined < 1.1 * alone, "{joined} s against {alone}");
}

/// The members go on alone for a while, which fills their disks with runs.
#[test]
fn runs_give_way_to_the_result_on_the_members() {
    let settings = Settings {
        workers: 20,
        splits: 4000,
        ranges: 600,
        disk_share: Some(1.5),
        result_share: 0.01,
        ..Settings::default()
    };
    let night = run(&settings, Night::Loss { share: 1.0, at: 0.8 }, model::run_clean(&settings).seconds);
    assert_eq!(night.report.excluded_workers, []);
    assert!(night.full_disks < 20, "{} attempts met a full disk", night.full_disks);
}

/// The partials alone would fill three quarters of the disks, and so they are kept only until they have been merged.
#[test]
fn disks_for_a_tenth_of_the_shuffle_need_no_nested_passes() {
    let settings = Settings {
        workers: 20,
        splits: 5000,
        ranges: 1751,
        disk_share: Some(0.1),
        limit: 12.0,
        ..Settings::default()
    };
    let night = run(&settings, Night::Clean, model::run_clean(&settings).seconds);
    assert!(
        night.passes <= 15 && night.full_disks == 0,
        "{} passes, {} full disks",
        night.passes,
        night.full_disks
    );
}
