//! Keeping a prefetched range on the worker that has prefetched it.
//!
//! The plan names the prefetchers, so every leader makes the same assignment without being told what any worker
//! has received. The assignment is only a preference, and a range that is stolen is fetched again.

use std::time::Duration;

use tidewater_model as model;

use crate::execution::Execution;
use crate::graph::{MemberQueue, Membership};
use crate::job::Job;

/// A worker is behind if it has more than this share of its ranges left when another has finished.
const MIN_SHARE_LEFT_TO_STEAL: f64 = 0.25;
/// So is one whose task has run this many times as long as the stage's mean.
const MIN_SLOWDOWN_TO_STEAL: u32 = 3;

/// Call this once a stage's groups have been formed.
pub fn assign_ranges(job: &Job, execution: &mut Execution, stage: usize) {
    let model::Stage::Reduce { exchange } = execution.graph[stage].kind else { return };
    let exchange = &job.plan.exchanges[exchange];
    for (position, &id) in exchange.prefetchers.iter().enumerate() {
        let worker = execution.workers.find(id).map(|worker| &execution.workers[worker]);
        let membership = worker.and_then(|worker| worker.memberships_in(stage).next());
        let member = membership.map_or(u32::MAX, |membership| membership.member);
        let end = exchange.prefetched_ranges(position).end as usize;
        execution.graph[stage].groups[0].prefetchers.resize(end, member);
    }
}

pub fn has_own_ranges_left(execution: &Execution, membership: Membership) -> bool {
    let group = execution.graph.group(membership);
    !group.prefetchers.is_empty() && group.members[membership.member as usize].queue.len() > 0
}

/// Whether a member of the thief's group may be stolen from. When the link is the limit, fetching a range again
/// takes longer than waiting for a worker that has it already and is keeping up.
pub fn may_steal_from(execution: &Execution, thief: Membership, victim: &MemberQueue, now: Duration) -> bool {
    let group = execution.graph.group(thief);
    if group.prefetchers.is_empty() {
        return true;
    }
    let worker = &execution.workers[victim.worker];
    let ranges_each = group.prefetchers.len() as f64 / group.members.len() as f64;
    let is_behind = victim.queue.len() > worker.slots.max((ranges_each * MIN_SHARE_LEFT_TO_STEAL) as u32);
    let mean = execution.graph[usize::from(thief.stage)].metrics.mean_task_time();
    let mut attempts = worker.attempts.iter().map(|&(_, task)| execution.attempt(task, victim.worker));
    let is_slow = mean.is_some_and(|mean| attempts.any(|it| now > it.started + mean * MIN_SLOWDOWN_TO_STEAL));
    // A worker that has only just been woken is about to ask for the task itself.
    let is_not_asking = worker.attempts.is_empty() && now > worker.seen_at;
    is_behind || is_slow || is_not_asking || worker.is_absent(now, execution.absence_timeout())
}
