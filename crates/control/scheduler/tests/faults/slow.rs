//! Workers that are slow, and healthy workers that only look faulty, with every event scripted.

use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{
    ByteCount, Exchange, JobId, LoadMetric, Member, Slowdown, TaskDescription, TaskError, TaskOutput,
    TaskStats, WorkerId,
};

use crate::common::{exchange, member, plan};
use crate::external_table;

const TASK_TIME: Duration = Duration::from_millis(100);
const FIRST: WorkerId = WorkerId(0);

/// A scripted job with 40 map tasks, whose input every worker can read, and 40 reduce tasks. It has four
/// workers by default.
pub struct Script {
    pub scheduler: JobScheduler,
    pub now: Duration,
}

impl Script {
    pub fn new() -> Self {
        Self::with_members(&Vec::from_iter((0..4).map(|id| member(id, id, 1))))
    }

    pub fn with_members(members: &[Member]) -> Self {
        let plan = plan(external_table(members, 40), vec![exchange(40, &[])]);
        Self {
            scheduler: JobScheduler::new(JobId(1), 1, plan.into(), members, Duration::ZERO),
            now: Duration::ZERO,
        }
    }

    pub fn advance(&mut self, time: Duration) {
        self.now += time;
        self.scheduler.tick(self.now);
    }

    pub fn take(&mut self, worker: WorkerId) -> Option<TaskDescription> {
        self.scheduler.next_task(worker, false, self.now)
    }

    pub fn succeed(&mut self, worker: WorkerId, task: &TaskDescription) {
        let stats = TaskStats { run_bytes: ByteCount::mib(1), ..TaskStats::default() };
        let output = TaskOutput::new(task, task.coverage.clone(), Vec::new(), stats);
        self.scheduler.attempt_succeeded(worker, output, self.now);
    }

    /// Each of these workers runs a task if it is given one. Returns the tasks.
    pub fn round(&mut self, workers: &[u64]) -> Vec<TaskDescription> {
        let take = |&id: &u64| Some((WorkerId(id), self.take(WorkerId(id))?));
        let tasks: Vec<_> = workers.iter().filter_map(take).collect();
        self.advance(TASK_TIME);
        tasks.iter().for_each(|(worker, task)| self.succeed(*worker, task));
        tasks.into_iter().map(|(_, task)| task).collect()
    }

    pub fn finish(&mut self, workers: &[u64]) -> Vec<TaskDescription> {
        let mut tasks = Vec::new();
        while self.scheduler.outcome().is_none() {
            tasks.extend(self.round(workers));
        }
        assert!(self.scheduler.outcome().unwrap().is_ok(), "{:?}", self.scheduler.outcome());
        tasks
    }

    fn slow_down_first(&mut self, serving_bytes_per_second: u64) {
        let slowness =
            Slowdown { metric: LoadMetric::Outbound, rate: 1, peer_rate: 10, serving_bytes_per_second };
        self.scheduler.set_slow_workers(&[(FIRST, slowness)], self.now);
    }

    #[track_caller]
    pub fn assert_no_worker_was_excluded(&self) {
        let report = self.scheduler.report();
        assert_eq!((report.redone.lost_workers, report.excluded_workers), (Vec::new(), Vec::new()));
    }

    fn dropped_runs(&mut self) -> usize {
        let actions = std::iter::from_fn(|| self.scheduler.poll_action());
        actions.filter(|action| matches!(action, SchedulerAction::DropRun(..))).count()
    }
}

#[test]
fn a_slow_workers_runs_are_recomputed_only_if_fetching_them_would_take_longer() {
    for (serving_bytes_per_second, recomputed) in [(100 << 20, 0), (1 << 20, 5), (0, 5)] {
        let mut script = Script::new();
        (0..5).for_each(|_| _ = script.round(&[0, 1, 2, 3]));
        script.slow_down_first(serving_bytes_per_second);
        assert_eq!(script.take(FIRST), None);
        let tasks = script.finish(&[1, 2, 3]);
        assert!(tasks.iter().all(|task| !task.replica_targets.contains(&FIRST)));
        let redone = script.scheduler.redone();
        assert_eq!((redone.tasks, redone.lost_workers.len()), (recomputed as u64, 0));
    }
}

/// Each worker holds 2 MiB of the map's runs and 2 MiB of merged ones. Merging one part again reads 51 KiB of the former.
#[test]
fn a_slow_owner_has_its_part_merged_again_and_keeps_the_runs_of_the_map_if_it_can_serve_that() {
    for (serving_bytes_per_second, mapped_again) in [(1 << 30, 0), (100 << 10, 0), (1 << 10, 2), (0, 2)] {
        let members = Vec::from_iter((0..40).map(|id| member(id, id, 1)));
        let merge = Exchange { is_reduce_side_merge: true, ..exchange(40, &[(40, 40, 40)]) };
        let plan = plan(external_table(&members, 80), vec![merge]);
        let scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
        let mut script = Script { scheduler, now: Duration::ZERO };
        let workers = Vec::from_iter(0..40);
        (0..4).for_each(|_| _ = script.round(&workers));
        script.slow_down_first(serving_bytes_per_second);
        script.slow_down_first(serving_bytes_per_second);
        script.advance(Duration::from_millis(300));
        script.finish(&workers[1..]);
        let stages = script.scheduler.report().stages;
        assert_eq!((stages[0].redone, stages[1].redone), (mapped_again, 2), "{serving_bytes_per_second}");
    }
}

#[test]
fn a_slow_worker_is_used_again_when_it_recovers_or_too_few_others_are_left() {
    let mut script = Script::new();
    script.slow_down_first(0);
    assert_eq!(script.take(FIRST), None);
    script.scheduler.set_slow_workers(&[], script.now);
    assert!(script.take(FIRST).is_some());

    script.slow_down_first(0);
    (2..4).for_each(|id| script.scheduler.worker_lost(WorkerId(id), script.now));
    script.slow_down_first(0);
    assert!(script.take(FIRST).is_some());
}

/// On a shared machine, a speculative attempt that runs alone can be several times as fast as the first.
#[test]
fn losing_to_speculative_attempts_does_not_cost_a_worker_its_runs() {
    let mut script = Script::new();
    script.round(&[0, 1, 2, 3]);
    let mut stuck: Vec<TaskDescription> = (0..3).map(|_| script.take(FIRST).unwrap()).collect();
    while !stuck.is_empty() {
        let output = script.round(&[1, 2, 3]);
        stuck.retain(|task| output.iter().all(|other| other.key() != task.key()));
        if output.is_empty() {
            script.advance(Duration::from_secs(7));
        }
    }
    assert_eq!(script.dropped_runs(), 0);
    script.finish(&[0, 1, 2, 3]);
    script.assert_no_worker_was_excluded();
}

#[test]
fn scattered_failures_of_a_link_that_works_in_between_exclude_nobody() {
    let mut script = Script::new();
    while script.scheduler.report().stages[0].done < 40 {
        script.round(&[0, 1, 2, 3]);
    }
    for reader in 1..4 {
        let task = script.take(WorkerId(reader)).unwrap();
        let error = TaskError::Peer { peer: FIRST, detail: "connection reset".into() };
        script.scheduler.attempt_failed(WorkerId(reader), task.attempt, error, script.now);
        script.advance(Duration::from_secs(3));
        script.round(&[0, 1, 2, 3]);
    }
    script.finish(&[0, 1, 2, 3]);
    script.assert_no_worker_was_excluded();
}
