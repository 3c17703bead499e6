//! When the leader has the objects of ended jobs deleted from the spill store.

use std::time::Duration;

use tidewater_types::JobId;
use tidewater_types::format::FormatVersion;

use super::sessions::Sessions;
use crate::context::ControlContext;
use crate::event::ControlAction;
use crate::message::{StoreSweep, WorkerCommand};
use crate::protocol::CatalogVersion;

/// A sweep is repeated at growing intervals, because it may fail, and an upload may arrive after its job has ended.
const MIN_INTERVAL: Duration = Duration::from_secs(1);
const MAX_INTERVAL: Duration = Duration::from_secs(600);
/// A worker deletes an unlogged job's objects only at the second sweep that sees them.
const SWEEPS_PER_TURN: usize = 4;

#[derive(Default)]
pub(super) struct StoreSweeps {
    /// The jobs that were open at the last tick.
    open: Vec<(JobId, CatalogVersion)>,
    latest: Duration,
    interval: Duration,
    count: usize,
}

impl StoreSweeps {
    /// A store that cannot be used is swept too, since it may only be full.
    pub fn tick(&mut self, cx: &mut ControlContext, sessions: &mut Sessions) {
        let open = Vec::from_iter(cx.open_jobs().map(|it| (it.job.id, it.accepted)));
        if self.count == 0 || self.open.iter().any(|job| !open.contains(job)) {
            self.interval = MIN_INTERVAL;
        }
        self.open = open;
        if cx.uptime >= self.latest + self.interval {
            self.latest = cx.uptime;
            self.interval = (2 * self.interval).min(MAX_INTERVAL);
            self.count += 1;
            let version = cx.catalog.version;
            let open = self.open.clone();
            if let Some(sweeper) = sessions.store_sweeper(cx, self.count / SWEEPS_PER_TURN)
                && cx.catalog.members.cluster_version() >= FormatVersion::V15
            {
                let sweep = StoreSweep { version, open: open.clone() };
                sessions.send(sweeper, WorkerCommand::SweepStore(sweep.into()));
            }
            cx.act(ControlAction::SweepStore { version, open });
        }
    }
}
