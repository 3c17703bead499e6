//! Prefetched ranges stay with their workers, unless one of those falls behind.

#[allow(dead_code, reason = "shared with the other tests")]
mod common;

use std::sync::Arc;
use std::time::Duration;

use tidewater_model::{ByteCount, Exchange, JobId, StageId, TaskStats, WorkerId};
use tidewater_schedule::Schedule;

const RANGES_EACH: u32 = 8;

/// Runs a job on workers whose tasks take these times. Returns the ranges that each reduced, in order.
fn ranges_reduced(task_ms: [u64; 3]) -> [Vec<u32>; 3] {
    let members = [1, 2, 3].map(|id| common::member(id, id, 1));
    let prefetchers = [3, 1, 2].map(WorkerId).into();
    let exchange = Exchange { prefetchers, ..common::exchange(3 * RANGES_EACH, &[]) };
    let plan = common::plan(common::table(&members, 1, 1, ByteCount::mib(8)), vec![exchange]);
    let mut schedule = Schedule::new(JobId(1), 1, Arc::new(plan), &members, Duration::ZERO);
    let mut running = [None, None, None];
    let mut reduced = [Vec::new(), Vec::new(), Vec::new()];
    for now_ms in (0..60_000).step_by(10) {
        let now = Duration::from_millis(now_ms);
        for (at, member) in members.iter().enumerate() {
            if let Some((_, task)) = running[at].take_if(|(end_ms, _)| *end_ms <= now_ms) {
                schedule.sealed(member.id, common::seal(member.id, task, TaskStats::default()), now);
            }
            if running[at].is_none()
                && let Some(task) = schedule.next_task(member.id, false, now)
            {
                reduced[at].extend((task.stage == StageId(1)).then_some(task.ranges.start));
                running[at] = Some((now_ms + task_ms[at], task));
            }
        }
    }
    assert!(matches!(schedule.outcome(), Some(Ok(_))), "{:?}", schedule.outcome());
    reduced
}

#[test]
fn a_worker_that_is_a_little_slower_keeps_its_ranges() {
    assert_eq!(ranges_reduced([100, 100, 130]), [8..16, 16..24, 0..8].map(Vec::from_iter));
}

#[test]
fn a_slow_worker_loses_all_the_ranges_that_it_has_not_started() {
    assert_eq!(ranges_reduced([100, 100, 2000])[2], [0]);
}
