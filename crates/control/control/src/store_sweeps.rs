//! When the leader has the objects of ended jobs deleted from the spill store.

use std::time::Duration;

use tidewater_types::JobId;

use crate::context::ControlContext;
use crate::event::ControlAction;
use crate::protocol::CatalogVersion;

/// A sweep is repeated at growing intervals, because it may fail, and an upload may arrive after its job has ended.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(crate) struct StoreSweeps {
    term: u64,
    /// The logged jobs that were open at the last tick.
    open: Vec<(JobId, CatalogVersion)>,
    latest: Duration,
    interval: Duration,
}

impl StoreSweeps {
    /// Call this while the worker leads. A store that cannot be used is swept too, since it may only be full.
    pub fn tick(&mut self, cx: &mut ControlContext) {
        let open = Vec::from_iter(cx.catalog.jobs.all_open().map(|it| (it.job.id, it.accepted)));
        if self.term != cx.term || self.open.iter().any(|job| !open.contains(job)) {
            self.interval = MIN_INTERVAL;
        }
        self.term = cx.term;
        self.open = open;
        if cx.uptime >= self.latest + self.interval {
            self.latest = cx.uptime;
            self.interval = (2 * self.interval).min(MAX_INTERVAL);
            let open = cx.open_jobs().map(|it| (it.job.id, it.accepted)).collect();
            cx.act(ControlAction::SweepStore { version: cx.catalog.version, open });
        }
    }
}
