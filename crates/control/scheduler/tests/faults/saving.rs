//! Jobs on fleets that lose workers, and the use that they make of a spill store.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{
    ByteCount, JobId, Member, SpillStoreUse, TaskDescription, TaskError, TaskStats, WorkerId,
};

use crate::common::{exchange, member, plan, succeed};
use crate::external_table;

const TICK: Duration = Duration::from_millis(100);
const TICKS_PER_TASK: u32 = 4;
/// This is more than a review of the copies takes to come.
const TICKS_TO_SAVE: u32 = 6;

#[derive(Clone, Copy)]
enum Fault {
    Notice(usize),
    Loss(usize),
}

/// Runs a job with merges on three members and on workers 3 to 6, which are elastic. Each fault comes with its tick. Returns how
/// many runs were made a second time, and how many ticks the job took.
fn run(faults: &[(u32, Fault)]) -> (usize, u32) {
    let elastic = |n| Member { id: WorkerId::elastic(&format!("host:{n}")), ..member(n, n, 1) };
    let workers = Vec::from_iter((0..3).map(|n| member(n, n, 1)).chain((3..7).map(elastic)));
    let plan = plan(external_table(&workers, 36), vec![exchange(14, &[(7, 7, 12)]), exchange(4, &[])]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &workers, Duration::ZERO);
    workers.iter().for_each(|it| scheduler.set_store_use(it.id, SpillStoreUse::WhenNeeded));
    // No run of this size is worth saving before the losses.
    let stats = TaskStats { run_bytes: ByteCount::mib(100), ..TaskStats::default() };
    let mut running = BTreeMap::<WorkerId, (u32, TaskDescription)>::new();
    let mut made = BTreeSet::new();
    let mut repeated = 0;
    for tick in 0..1000 {
        let now = TICK * tick;
        for (worker, (_, task)) in running.extract_if(.., |_, (end, _)| *end <= tick) {
            let is_new = made.insert((task.stage, task.ranges.start, task.coverage.clone()));
            repeated += usize::from(!is_new);
            let mut output = succeed(worker, task, stats.clone());
            output.files.iter_mut().for_each(|file| file.holders.retain(|it| !it.is_elastic()));
            scheduler.attempt_succeeded(worker, output, now);
        }
        scheduler.tick(now);
        carry_out(&mut scheduler, &mut running, now);
        for &(_, fault) in faults.iter().filter(|(at, _)| *at == tick) {
            match fault {
                Fault::Notice(n) => scheduler.worker_leaving(workers[n].id, now),
                Fault::Loss(n) => scheduler.worker_lost(workers[n].id, now),
            }
        }
        carry_out(&mut scheduler, &mut running, now);
        scheduler.assert_invariants();
        if let Some(outcome) = scheduler.outcome() {
            assert!(outcome.is_ok(), "{outcome:?}");
            return (repeated, tick);
        }
        for worker in Vec::from_iter(workers.iter().map(|it| it.id).filter(|it| !running.contains_key(it))) {
            let task = scheduler.next_task(worker, false, now);
            running.extend(task.map(|task| (worker, (tick + TICKS_PER_TASK, task))));
        }
    }
    panic!("the job did not end");
}

/// Saves take no time. A reader that is redirected starts again.
fn carry_out(
    scheduler: &mut JobScheduler,
    running: &mut BTreeMap<WorkerId, (u32, TaskDescription)>,
    now: Duration,
) {
    while let Some(action) = scheduler.poll_action() {
        match action {
            SchedulerAction::Cancel(worker, _) => _ = running.remove(&worker),
            SchedulerAction::SaveRun(holder, run) => scheduler.copy_ended(holder, run, true, now),
            SchedulerAction::Redirect(worker, attempt, _) => {
                running.remove(&worker);
                scheduler.attempt_failed(worker, attempt, TaskError::Cancelled, now);
            }
            _ => {}
        }
    }
}

#[test]
fn after_a_notice_and_two_losses_at_any_moment_further_losses_cost_no_run() {
    let (_, ticks) = run(&[]);
    let mut does_a_second_loss_cost_runs = false;
    for notice in (0..ticks).step_by(3) {
        for losses in notice..ticks {
            let first = [(notice, Fault::Notice(3)), (losses, Fault::Loss(4)), (losses, Fault::Loss(5))];
            let further = [3, 6].map(|n| (losses + TICKS_TO_SAVE, Fault::Loss(n)));
            let cost = |first: &[_]| run(&[first, &further].concat()).0.saturating_sub(run(first).0);
            assert_eq!(cost(&first), 0, "notice at {notice}, losses at {losses}");
            does_a_second_loss_cost_runs |= cost(&first[..2]) > 0;
        }
    }
    assert!(does_a_second_loss_cost_runs, "the runs were saved before the job had lost two workers");
}

/// Bug 2002. The store loses each run that is written to it, and the job is larger than its disks.
#[test]
fn a_job_gives_up_a_store_that_keeps_losing_its_runs_and_blames_no_worker() {
    let workers = Vec::from_iter((0..4).map(|n| member(n, n, 1)));
    let plan = plan(external_table(&workers, 40), vec![exchange(16, &[])]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &workers, Duration::ZERO);
    let mut in_store = BTreeSet::new();
    for tick in 0..1000 {
        let now = TICK * tick;
        workers.iter().for_each(|it| scheduler.set_store_use(it.id, SpillStoreUse::WhenNeeded));
        scheduler.offer_space(ByteCount::mib(2000));
        scheduler.tick(now);
        for worker in workers.iter().map(|it| it.id) {
            let Some(task) = scheduler.next_task(worker, false, now) else { continue };
            let mut runs = task.sources.iter().flat_map(|it| it.runs.iter().map(|run| (it.holder, run)));
            if let Some((holder, run)) = runs.find(|(_, run)| in_store.contains(run)) {
                let error = TaskError::RunLost {
                    holder,
                    run,
                    detail: "the spill store lacks it".into(),
                    is_in_store: true,
                };
                scheduler.attempt_failed(worker, task.attempt, error, now);
                continue;
            }
            drop(runs);
            in_store.extend((!task.avoids_store).then_some(task.attempt));
            let share = task.output_pass.as_ref().map_or(1.0, |pass| pass.share());
            let stats = TaskStats { run_bytes: ByteCount((share * 1e8) as u64), ..TaskStats::default() };
            scheduler.attempt_succeeded(worker, succeed(worker, task, stats), now);
        }
        carry_out(&mut scheduler, &mut BTreeMap::new(), now);
        if let Some(outcome) = scheduler.outcome() {
            assert!(outcome.is_ok(), "{outcome:?}");
            let report = scheduler.report();
            assert!(report.stages[1].passes > 1 && report.excluded_workers.is_empty(), "{report:?}");
            return;
        }
    }
    panic!("the job did not end");
}

/// Bug 1923. One of four elastic workers is replaced every 8 s.
#[test]
fn a_job_keeps_few_records_of_a_fleet_that_turns_over() {
    const MAX_WORKERS: usize = 10;
    let elastic = |n| Member { id: WorkerId::elastic(&format!("host:{n}")), ..member(n, n, 1) };
    let mut workers = Vec::from_iter((0..3).map(|n| member(n, n, 1)).chain((3..7).map(elastic)));
    let plan = plan(external_table(&workers, 20), vec![exchange(2800, &[(7, 7, 12)]), exchange(4, &[])]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &workers, Duration::ZERO);
    let mut running = BTreeMap::<WorkerId, (u32, TaskDescription)>::new();
    for tick in 0..100_000 {
        let now = TICK * tick;
        for (worker, (_, task)) in running.extract_if(.., |_, (end, _)| *end <= tick) {
            let mut output = succeed(worker, task, TaskStats::default());
            output.files.iter_mut().for_each(|file| file.holders.retain(|it| !it.is_elastic()));
            scheduler.attempt_succeeded(worker, output, now);
        }
        if tick % 80 == 79 {
            scheduler.worker_lost(workers.remove(3).id, now);
            workers.push(elastic(tick.into()));
            assert!(scheduler.make_room_for(workers[6].id, MAX_WORKERS, now));
            scheduler.worker_up(&workers[6], now);
        }
        scheduler.tick(now);
        carry_out(&mut scheduler, &mut running, now);
        scheduler.assert_invariants();
        if let Some(outcome) = scheduler.outcome() {
            assert!(outcome.is_ok() && tick > 20 * 80, "{outcome:?} after {tick} ticks");
            let records = scheduler.report().workers.len();
            return assert!(records <= MAX_WORKERS + 2, "{records} records");
        }
        for worker in Vec::from_iter(workers.iter().map(|it| it.id).filter(|it| !running.contains_key(it))) {
            let task = scheduler.next_task(worker, false, now);
            running.extend(task.map(|task| (worker, (tick + TICKS_PER_TASK, task))));
        }
    }
    panic!("the job did not end");
}
