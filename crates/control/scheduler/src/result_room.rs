//! Keeping the members' disks for the job's files.
//!
//! Only members store replicas, and they hold runs too. By the time that files are written, most runs have been read, and are kept only
//! for lineage. A member that lacks room for its share of the files deletes those, which costs time only after a further loss.

use std::time::Duration;

use tidewater_types::ByteCount;

use crate::execution::{Execution, lineage};
use crate::graph::{RunBatch, StageState};
use crate::ids::WorkerIdx;
use crate::work::StepBudget;

/// The figure of a disk's free space is up to a second old.
const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// This bounds the leader's step.
const MAX_DELETED_AT_ONCE: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct ResultRoom {
    next_review: Duration,
}

impl ResultRoom {
    /// Deletes the spent runs of the members that have too little room for their share of `replicas` replicas.
    pub fn review(&mut self, execution: &mut Execution, replicas: usize, now: Duration) {
        let bytes: u64 = execution.graph.stages().iter().map(unwritten_bytes).fold(0, u64::saturating_add);
        if now < self.next_review || bytes == 0 {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;
        let workers = &execution.workers;
        let members = Vec::from_iter(workers.usable().filter(|&it| !workers[it].id.is_elastic()));
        let share = ByteCount((bytes as f64 * (replicas as f64 / members.len() as f64).min(1.0)) as u64);
        let is_short = |&it: &WorkerIdx| {
            workers[it].is_disk_full(now) || workers[it].disk.free().is_some_and(|free| free < share)
        };
        let budget = StepBudget::begin();
        let mut spent = Vec::new();
        for member in members.into_iter().filter(is_short).take_while(|_| !budget.is_spent()) {
            let held = execution.runs().held_by(member).into_iter().map(|(task, _)| task);
            spent.extend(
                held.filter(|&task| !execution.graph.is_needed(task)).take(MAX_DELETED_AT_ONCE - spent.len()),
            );
        }
        lineage::delete(execution, spent, now);
    }
}

/// Estimates one replica of the files that a stage has yet to write, as the size of their input. It is zero until the stage can start.
fn unwritten_bytes(stage: &StageState) -> u64 {
    if stage.node().consumer.is_some() {
        return 0;
    }
    let open = stage.batches().iter().zip(0..).filter(|(batch, _)| batch.closed && batch.wanted > 0);
    let of_batch = |(batch, number): (&RunBatch, u32)| {
        (batch.bytes / stage.shape().tasks_of(number).len() as u64).saturating_mul(batch.wanted.into())
    };
    open.map(of_batch).fold(0, u64::saturating_add)
}
