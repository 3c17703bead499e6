//! Planner processes that serve one statement after another, so that a small query starts none.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidewater_types::ByteCount;

use super::process::PlannerProcess;
use super::protocol::PlannerStep;
use super::{Planner, PlannerLimits};

/// A process is stopped once it has been idle for this long, unless it is the last.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const RESET_TIMEOUT: Duration = Duration::from_secs(1);
/// What a statement has left behind would count against the next one's limit.
const MAX_IDLE_MEMORY: ByteCount = ByteCount::mib(48);

#[derive(Clone)]
pub struct PlannerPool {
    limits: PlannerLimits,
    /// The last was used last, and so has the most useful samples.
    idle: Arc<IdleProcesses>,
}

type IdleProcesses = Mutex<Vec<(PlannerProcess, Instant)>>;

impl PlannerPool {
    /// Call it inside the runtime.
    pub fn new(limits: PlannerLimits) -> Self {
        let idle = Arc::default();
        tokio::spawn(stop_idle_processes(Arc::downgrade(&idle)));
        Self { limits, idle }
    }

    /// Returns a planner for one statement.
    pub fn planner(&self) -> Planner {
        Planner::with_pool(self.limits, Some(self.clone()))
    }

    pub(super) fn take(&self) -> Option<PlannerProcess> {
        std::iter::from_fn(|| self.idle.lock().pop()).find_map(|(process, _)| process.if_alive())
    }

    pub(super) fn give_back(&self, mut process: PlannerProcess) {
        let idle = self.idle.clone();
        let max_memory = MAX_IDLE_MEMORY.min(ByteCount(self.limits.memory.0 / 8));
        tokio::spawn(async move {
            let reset = tokio::time::timeout(RESET_TIMEOUT, process.run(PlannerStep::Reset, None)).await;
            if matches!(reset, Ok(Ok(_))) && process.private_memory() <= max_memory {
                idle.lock().push((process, Instant::now()));
            }
        });
    }
}

async fn stop_idle_processes(idle: Weak<IdleProcesses>) {
    loop {
        tokio::time::sleep(IDLE_TIMEOUT / 4).await;
        let Some(idle) = idle.upgrade() else { return };
        let mut idle = idle.lock();
        let expired = idle.partition_point(|(_, since)| since.elapsed() >= IDLE_TIMEOUT);
        let spare = idle.len().saturating_sub(1);
        idle.drain(..expired.min(spare));
    }
}
