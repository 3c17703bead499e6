//! A save whose writer has gone on without one of its replica targets.

use std::time::Duration;

use tidewater_scheduler::{JobScheduler, SchedulerAction};
use tidewater_types::{FileId, JobId, TaskStats, WorkerId};

use crate::common::{member, plan, succeed};
use crate::external_table;

const TICK: Duration = Duration::from_millis(100);

struct Save {
    scheduler: JobScheduler,
    now: Duration,
}

impl Save {
    /// Runs the only task, one of whose targets falls silent meanwhile.
    fn without_a_target(workers: u64, time_limit_s: Option<u32>) -> Self {
        let members = Vec::from_iter((0..workers).map(|id| member(id, id, 1)));
        let mut plan = plan(external_table(&members, 1), Vec::new());
        plan.time_limit_s = time_limit_s;
        let (writer, now) = (WorkerId(0), Duration::ZERO);
        let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, now);
        let mut task = scheduler.next_task(writer, false, now).unwrap();
        scheduler.worker_suspected(task.replica_targets.pop().unwrap(), now);
        scheduler.attempt_succeeded(writer, succeed(writer, task, TaskStats::default()), now);
        Self { scheduler, now }
    }

    fn tick(&mut self) -> Option<(WorkerId, FileId)> {
        self.now += TICK;
        self.scheduler.tick(self.now);
        std::iter::from_fn(|| self.scheduler.poll_action()).find_map(|action| match action {
            SchedulerAction::FetchFile(target, file) => Some((target, file.id)),
            _ => None,
        })
    }

    fn replicas(&self) -> Option<usize> {
        Some(self.scheduler.outcome()?.as_ref().unwrap().manifest.files[0].holders.len())
    }
}

#[test]
fn another_worker_takes_the_replica_before_the_save_ends() {
    let mut save = Save::without_a_target(4, None);
    assert_eq!(save.replicas(), None);
    let (target, file) = save.tick().unwrap();
    save.scheduler.fetch_ended(target, file, true);
    assert_eq!((save.tick(), save.replicas()), (None, Some(3)));
}

#[test]
fn a_worker_that_falls_silent_while_it_fetches_is_replaced_too() {
    let mut save = Save::without_a_target(5, None);
    let (silent, _) = save.tick().unwrap();
    save.scheduler.worker_suspected(silent, save.now);
    let (target, file) = save.tick().unwrap();
    save.scheduler.fetch_ended(target, file, true);
    assert_eq!((save.tick(), save.replicas()), (None, Some(3)));
}

#[test]
fn a_save_does_not_wait_while_workers_are_short() {
    assert_eq!(Save::without_a_target(3, None).replicas(), Some(2));
    let mut save = Save::without_a_target(4, None);
    let (target, file) = save.tick().unwrap();
    save.scheduler.fetch_ended(target, file, false);
    assert_eq!((save.tick(), save.replicas()), (None, Some(2)));
}

#[test]
fn a_fetch_that_never_ends_neither_hangs_nor_fails_a_save() {
    for (time_limit_s, seconds) in [(None, 20), (Some(3), 3)] {
        let mut save = Save::without_a_target(4, time_limit_s);
        while save.replicas().is_none() {
            save.tick();
        }
        assert_eq!((save.now.as_secs(), save.replicas()), (seconds, Some(2)));
    }
}
