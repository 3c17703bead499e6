//! Having the workers that lose runs check all of theirs.
//!
//! An attempt finds only one corrupt run, and a faulty disk can lose them faster than that. So once a job has lost a
//! second run, the workers that have lost any read their own, and all that they find are recomputed together.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidewater_types::AttemptId;

use crate::execution::{Execution, lineage};
use crate::ids::WorkerIdx;

/// A worker's next check waits this many times as long as its last one took, which leaves most of its disk to the job.
const PAUSE_FACTOR: u32 = 3;
/// A check is asked for again after this long, because its answer is lost if the worker's session ends.
const CHECK_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(Debug, Default)]
pub struct RunChecks(BTreeMap<WorkerIdx, LatestCheck>);

#[derive(Debug)]
struct LatestCheck {
    started: Duration,
    next_allowed: Duration,
}

impl RunChecks {
    /// Asks a worker for a check, unless it has one running or has just finished one.
    pub fn request(&mut self, execution: &mut Execution, holder: WorkerIdx, now: Duration) {
        if execution.holds_runs(holder) && self.0.get(&holder).is_none_or(|latest| now >= latest.next_allowed)
        {
            self.0.insert(holder, LatestCheck { started: now, next_allowed: now + CHECK_TIMEOUT });
            execution.check_runs(holder);
        }
    }

    /// Recomputes the runs that a check has found lost, as far as they are needed.
    pub fn ended(&mut self, execution: &mut Execution, holder: WorkerIdx, lost: &[AttemptId], now: Duration) {
        if let Some(latest) = self.0.get_mut(&holder) {
            latest.next_allowed = now + now.saturating_sub(latest.started) * PAUSE_FACTOR;
        }
        let lost = BTreeSet::from_iter(lost);
        let held = execution.runs().held_by(holder).into_iter();
        lineage::delete(
            execution,
            held.filter(|(_, run)| lost.contains(run)).map(|(task, _)| task).collect(),
            now,
        );
    }

    pub fn worker_lost(&mut self, worker: WorkerIdx) {
        self.0.remove(&worker);
    }
}
