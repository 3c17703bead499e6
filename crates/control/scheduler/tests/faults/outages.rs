//! Retries after an outage of the input.

use std::time::Duration;

use tidewater_scheduler::JobScheduler;
use tidewater_types::{JobId, TaskError, TaskStats, WorkerId};

use crate::common::{exchange, member, plan, succeed};
use crate::external_table;

/// A retry goes to the worker on which it has failed least, and that is the same one for all.
#[test]
fn retries_do_not_wait_for_one_worker_after_an_outage() {
    const TICK: Duration = Duration::from_millis(100);
    const OUTAGE_TICKS: u32 = 300;
    let members = Vec::from_iter((0..8).map(|id| member(id, id, 1)));
    let plan = plan(external_table(&members, 17), vec![exchange(1, &[])]);
    let mut scheduler = JobScheduler::new(JobId(1), 1, plan.into(), &members, Duration::ZERO);
    let mut running = vec![None; members.len()];
    let mut tick = 0;
    while scheduler.report().stages[0].done < 17 {
        let now = tick * TICK;
        for (worker, slot) in (0..).map(WorkerId).zip(&mut running) {
            match slot.take_if(|(end, _)| *end <= tick) {
                Some((_, task)) if tick >= OUTAGE_TICKS => {
                    scheduler.attempt_succeeded(worker, succeed(worker, task, TaskStats::default()), now)
                }
                Some((_, task)) => scheduler.attempt_failed(
                    worker,
                    task.attempt,
                    TaskError::ObjectStoreOutage("503".into(), false),
                    now,
                ),
                None => {}
            }
            if slot.is_none() {
                // The first worker's requests take long to fail, so it has the fewest failures.
                let ticks = if tick >= OUTAGE_TICKS {
                    30
                } else if worker.0 == 0 {
                    45
                } else {
                    1
                };
                *slot = scheduler.next_task(worker, false, now).map(|task| (tick + ticks, task));
            }
        }
        scheduler.tick(now);
        while scheduler.poll_action().is_some() {}
        assert!(scheduler.outcome().is_none(), "{:?}", scheduler.outcome());
        tick += 1;
    }
    // The tasks take three turns of all the workers.
    assert!(tick - OUTAGE_TICKS < 5 * 30, "the map took {} ticks after the outage", tick - OUTAGE_TICKS);
}
