//! The number of elastic workers that the open jobs call for.
//!
//! It follows from the jobs' remaining work in slot-seconds, which does not depend on the size of the fleet. So an
//! autoscaler that follows it settles, as it would not on a measure of utilization: a job fills any number of slots.

use tidewater_client::{WorkerLiveness, WorkerStatus};
use tidewater_memory::{ConnectionLimits, slots};

use super::view::{ClusterView, JobView};

/// A job without a deadline counts as due this long after it was accepted.
const DEFAULT_DEADLINE_S: f64 = 600.0;
/// New machines take about this long to arrive, so no job is expected to end sooner.
const MIN_TIME_LEFT_S: f64 = 60.0;

struct Demand {
    tasks_left: u32,
    slot_seconds: f64,
    seconds_to_deadline: f64,
}

impl Demand {
    /// `slots_per_attempt` is below one while attempts are queued on the workers.
    fn of(job: &JobView, slots_per_attempt: f64, now_ms: u64) -> Option<Self> {
        let stages = &job.report()?.stages;
        let attempts: u32 = stages.iter().map(|stage| stage.running).sum();
        let deadline = job.summary.metadata.due_ms.map(|due_ms| (due_ms as f64 - now_ms as f64) / 1e3);
        Some(Self {
            tasks_left: stages.iter().map(|stage| stage.tasks.saturating_sub(stage.done)).sum(),
            slot_seconds: job.seconds_left()? * f64::from(attempts) * slots_per_attempt,
            seconds_to_deadline: deadline.unwrap_or(DEFAULT_DEADLINE_S - job.summary.seconds),
        })
    }

    fn slots(&self) -> f64 {
        (self.slot_seconds / self.seconds_to_deadline.max(MIN_TIME_LEFT_S)).min(self.tasks_left.into())
    }
}

pub fn wanted_elastic_workers(view: &ClusterView, now_ms: u64) -> f64 {
    let live = view.workers().iter().filter(|worker| worker.state != WorkerLiveness::Down);
    let busy_slots: u32 = live.clone().map(|worker| worker.attempts.min(slots(&worker.member))).sum();
    let attempts: u32 = live.clone().map(|worker| worker.attempts).sum();
    let slots_per_attempt = f64::from(busy_slots) / f64::from(attempts.max(1));
    let demands = view.open.iter().filter_map(|job| Demand::of(job, slots_per_attempt, now_ms));
    let wanted_slots: f64 = demands.map(|demand| demand.slots()).sum();

    let (elastic, members): (Vec<_>, Vec<_>) = live.partition(|worker| worker.member.id.is_elastic());
    let slots_of =
        |workers: &[&WorkerStatus]| workers.iter().map(|it| f64::from(slots(&it.member))).sum::<f64>();
    // Until there is an elastic worker, it is presumed to be like the members.
    let models = if elastic.is_empty() { &members } else { &elastic };
    let slots_per_worker = (slots_of(models) / models.len() as f64).max(1.0);
    let smallest_cap = members.iter().map(|worker| worker.member.memory).min().unwrap_or_default();
    let lacking_slots = (wanted_slots - slots_of(&members)).max(0.0);
    (lacking_slots / slots_per_worker).ceil().min(ConnectionLimits::max_elastic_workers(smallest_cap) as f64)
}

#[test]
fn a_job_wants_the_slots_that_end_it_on_time_but_no_more_than_it_has_tasks() {
    let slots = |tasks_left, seconds_to_deadline| {
        Demand { tasks_left, slot_seconds: 36_000.0, seconds_to_deadline }.slots()
    };
    assert_eq!(slots(10_000, 3600.0), 10.0);
    assert_eq!(slots(10_000, -5.0), 600.0);
    assert_eq!(slots(40, -5.0), 40.0);
}
