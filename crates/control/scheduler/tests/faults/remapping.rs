//! Jobs whose map ran on a few workers, because the others were busy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{
    ByteCount, JobId, JobPlan, Member, Redirect, SpillStoreUse, StagePlan, StageSink, StageSource,
    TaskDescription, TaskStats, WorkerId,
};

use crate::common::{exchange, member, plan, succeed, table};
use crate::external_table;

const TICK: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);

/// Runs a job on six workers, of which all but `free` are busy for the first 12 s. A map task takes one tick. A reduce
/// task takes `time_to_read` for the most runs that it reads from one holder. Returns the time and the redone tasks.
fn run(free: u64, is_stored: bool, time_to_read: fn(u32) -> Duration) -> (Duration, u64) {
    let members = Vec::from_iter((0..6).map(|id| member(id, id, 1)));
    let input =
        if is_stored { table(&members, 48, 1, ByteCount::mib(1)) } else { external_table(&members, 48) };
    run_plan(plan(input, vec![exchange(18, &[])]), &members, free, SpillStoreUse::None, time_to_read)
}

/// The files of a broadcast are lost after those 12 s. They take 5 s to write.
fn run_plan(
    plan: JobPlan,
    members: &[Member],
    free: u64,
    store: SpillStoreUse,
    time_to_read: fn(u32) -> Duration,
) -> (Duration, u64) {
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), members, Duration::ZERO);
    members.iter().for_each(|it| scheduler.set_store_use(it.id, store));
    let mut broadcast = BTreeSet::new();
    let mut running = BTreeMap::<WorkerId, (Duration, TaskDescription)>::new();
    let mut now = Duration::ZERO;
    while scheduler.outcome().is_none() {
        for worker in (0..if now < 12 * SECOND { free } else { 6 }).map(WorkerId) {
            let is_free = !running.contains_key(&worker);
            if let Some(task) = is_free.then(|| scheduler.next_task(worker, false, now)).flatten() {
                let most_runs = task.sources.iter().map(|source| source.runs.len() as u32).max();
                let time_to_scan = if task.consumer.is_some() { TICK } else { 5 * SECOND };
                broadcast
                    .extend(task.materialized.broadcasts.iter().flat_map(|it| it.iter()).map(|file| file.id));
                running.insert(worker, (now + most_runs.map_or(time_to_scan, time_to_read), task));
            }
        }
        now += TICK;
        for (worker, (_, task)) in running.extract_if(.., |_, (end, _)| *end <= now) {
            scheduler.attempt_succeeded(worker, succeed(worker, task, TaskStats::default()), now);
        }
        if now == 12 * SECOND && !broadcast.is_empty() {
            members.iter().for_each(|holder| scheduler.replicas_lost(holder.id, &broadcast, now));
        }
        scheduler.tick(now);
        while let Some(action) = scheduler.poll_action() {
            match action {
                SchedulerAction::Cancel(worker, _) => _ = running.remove(&worker),
                SchedulerAction::SaveRun(holder, run) => scheduler.copy_ended(holder, run, true, now),
                // This is the worst case, in which every redirected reader starts again.
                SchedulerAction::Redirect(worker, _, Redirect::Moved(moves)) => {
                    let (end, task) = running.get_mut(&worker).unwrap();
                    task.sources = task.sources.redirected(&moves);
                    *end =
                        now + time_to_read(task.sources.iter().map(|it| it.runs.len() as u32).max().unwrap());
                }
                _ => {}
            }
        }
    }
    assert!(scheduler.outcome().unwrap().is_ok(), "{:?}", scheduler.outcome());
    (now, scheduler.redone().tasks)
}

#[test]
fn a_shuffle_is_not_left_to_the_links_of_the_few_workers_that_were_free_for_the_map() {
    let slow_links = |runs| runs * SECOND;
    for is_stored in [false, true] {
        let (alone, redone) = run(6, is_stored, slow_links);
        assert_eq!(redone, 0);
        for free in 1..=3 {
            let (time, _) = run(free, is_stored, slow_links);
            assert!(
                time < 12 * SECOND + alone.mul_f64(1.25),
                "{time:?} against {alone:?}, {free} free, {is_stored}"
            );
        }
    }
}

#[test]
fn saved_runs_are_spread_without_being_mapped_again() {
    let members = Vec::from_iter((0..6).map(|id| member(id, id, 1)));
    let night = |free| {
        let plan = plan(external_table(&members, 48), vec![exchange(18, &[])]);
        run_plan(plan, &members, free, SpillStoreUse::WriteThrough, |runs| runs * SECOND)
    };
    for free in 1..=3 {
        let (time, redone) = night(free);
        assert_eq!(redone, 0, "{free} free");
        assert!(time < 12 * SECOND + night(6).0.mul_f64(1.25), "{time:?}, {free} free");
    }
}

#[test]
fn nothing_is_mapped_again_if_reading_costs_little_more_than_the_map() {
    for free in 1..=3 {
        assert_eq!(run(free, false, |_| 8 * TICK).1, 0);
    }
}

#[test]
fn splits_that_are_mapped_again_wait_for_a_lost_broadcast() {
    let members = Vec::from_iter((0..6).map(|id| member(id, id, 1)));
    let mut plan = plan(external_table(&members, 1), vec![exchange(18, &[])]);
    plan.inputs.push(external_table(&members, 48));
    plan.stages = vec![
        StagePlan { source: StageSource::Inputs(0..1), broadcasts: vec![], sink: StageSink::Files },
        StagePlan { source: StageSource::Inputs(1..2), broadcasts: vec![0], sink: StageSink::Exchange(0) },
        StagePlan { source: StageSource::Exchange(0), broadcasts: vec![], sink: StageSink::Files },
    ];
    let (_, redone) = run_plan(plan, &members, 2, SpillStoreUse::None, |runs| runs * SECOND);
    assert!(redone > 10, "only {redone} tasks were redone");
}
