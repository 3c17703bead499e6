//! The workers that are slower than most, but worth using. Jobs give them less work, and each job tells the next what it has found.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_scheduler::Weakness;
use tidewater_types::WorkerId;

use super::running::RunningJobs;
use crate::context::ControlContext;
use crate::leader::sessions::Sessions;

/// A review visits every worker.
const REVIEW_INTERVAL: Duration = Duration::from_millis(300);
/// Short jobs give a weak worker no task, and so never find that it has recovered.
const PACE_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct WeakWorkers {
    /// Each with the time at which a job last reported it.
    paces: BTreeMap<WorkerId, (f64, Duration)>,
    next_review: Duration,
}

impl WeakWorkers {
    /// Returns what recent jobs and the workers' links show now.
    pub fn find(&mut self, cx: &ControlContext, sessions: &Sessions) -> BTreeMap<WorkerId, Weakness> {
        self.paces
            .retain(|&worker, (_, at)| cx.uptime < *at + PACE_LIFETIME && sessions.get(worker).is_some());
        let mut weak = BTreeMap::<WorkerId, Weakness>::new();
        self.paces.iter().for_each(|(&worker, &(pace, _))| weak.entry(worker).or_default().pace = Some(pace));
        // A stated rate is known before the first transfer. It is compared only with other stated rates.
        let stated = |worker| {
            sessions.get(worker).map(|it| {
                (it.resources.io_limits.link().0, it.resources.io_limits.link_bytes_per_s.is_some())
            })
        };
        let measured = |worker| sessions.slow.links.of(worker, cx.uptime);
        for (worker, link) in weak_links(cx, stated).into_iter().chain(weak_links(cx, measured)) {
            weak.entry(worker).or_default().link.get_or_insert(link);
        }
        weak
    }

    pub fn review(&mut self, cx: &ControlContext, sessions: &Sessions, running: &mut RunningJobs) {
        if running.is_empty() || cx.uptime < self.next_review {
            return;
        }
        self.next_review = cx.uptime + REVIEW_INTERVAL;
        let found = running.values().flat_map(|job| job.schedule.weak_paces());
        self.paces.extend(found.map(|(worker, pace)| (worker, (pace, cx.uptime))));
        let weak = self.find(cx, sessions);
        running.values_mut().for_each(|job| job.schedule.set_weak_workers(weak.clone()));
    }
}

/// Returns the links that are limited to less than the median one carries, each as a [`Weakness::link`].
fn weak_links(
    cx: &ControlContext,
    rate_of: impl Fn(WorkerId) -> Option<(u64, bool)>,
) -> Vec<(WorkerId, (u64, u64))> {
    let mut rates = Vec::from_iter(cx.workers().filter_map(|worker| {
        let (rate, is_limit) = rate_of(worker.id)?;
        Some((rate / u64::from(tidewater_memory::slots(worker)), is_limit, worker.id))
    }));
    rates.sort_unstable();
    let typical = rates.get(rates.len() / 2).map_or(0, |&(rate, ..)| rate);
    let weak = rates.into_iter().filter(|&(rate, is_limit, _)| is_limit && rate < typical);
    weak.map(|(rate, _, worker)| (worker, (rate, typical))).collect()
}
