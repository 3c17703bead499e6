//! Keeping the map's output spread over the workers while other jobs occupy some of them.
//!
//! A worker that has run out of splits steals those of the others. Beside another job, the few workers where this job has
//! a slot would so map the whole input. The whole shuffle would then pass through their links and disks, even after the
//! other job has ended. So a job with a large shuffle gives up its slot on a worker that has mapped its own splits, if
//! another job wants that slot, and takes its share on the workers that have not.

use std::time::Duration;

use tidewater_types::ByteCount;

use crate::execution::Execution;
use crate::graph::MemberQueue;
use crate::ids::{GroupMembership, WorkerIdx};

/// One worker serves a smaller shuffle sooner than the job could move to other workers.
const MIN_SHUFFLE_TO_SPREAD: ByteCount = ByteCount::mib(16);

/// Whether the worker's next map task would be stolen from a worker that can still be expected to run it.
pub fn prefers_other_workers(execution: &Execution, worker: WorkerIdx, now: Duration) -> bool {
    if crate::off("spread") {
        return false;
    }
    let Execution { graph, workers, .. } = execution;
    let has_splits_to_spread = |membership: &&GroupMembership| {
        let stage = &graph[usize::from(membership.stage)];
        stage.is_map()
            && graph.group(**membership).ready() > 0
            && stage.projected_run_bytes() >= MIN_SHUFFLE_TO_SPREAD.0 as f64
    };
    let has_own_splits = |&it: &GroupMembership| graph.group(it).has_tasks_for(it.member);
    let is_expected = |member: &MemberQueue| {
        member.queue.len() > 0 && !workers[member.worker].is_absent(now, execution.absence_timeout())
    };
    let mut groups = workers[worker].memberships().iter().filter(has_splits_to_spread);
    !groups.clone().any(has_own_splits) && groups.any(|&it| graph.group(it).members().iter().any(is_expected))
}
