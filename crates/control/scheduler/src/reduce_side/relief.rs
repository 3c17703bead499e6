//! Relieving the owners that would end their parts long after the others.
//!
//! Parts are sized by the pace of the map, which says nothing about a machine that slows down later. Taking some of its ranges gains
//! little, because serving a merged row costs its owner as much as reducing it. So a late owner loses its whole part. The others merge
//! that again from the runs of the map, which come from the whole cluster at once, and then share its ranges.
//!
//! This repeats work, so it begins only when some workers have finished their own parts, and goes on only as fast as they run out of
//! tasks. The owner with the most left to do is relieved first. See `journal/late-owners.md`.

use std::time::Duration;

use super::outlook::{Outlook, Part};
use crate::containers::BitSet;
use crate::execution::{Execution, State, lineage};
use crate::ids::{TaskId, WorkerIdx};
use crate::workers::WorkerState;

/// With fewer owners, too few are idle at once to redo a part faster than its owner can finish it.
const MIN_OWNERS: u32 = 32;
/// At most one owner in this many is relieved, which bounds the repeated work whatever the estimates say.
const OWNERS_PER_RELIEVED: usize = 5;
/// An owner that would gain less than this may only have paused.
const MIN_GAIN_S: f64 = 0.3;
/// An excluded owner's part is merged again only if more than this share of it has yet to be reduced.
const MIN_UNREDUCED_SHARE: f64 = 0.4;
/// A review reads the state of every merge and range.
const REVIEW_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub struct Relief {
    relieved: Vec<WorkerIdx>,
    next_review: Duration,
    /// How many attempts the job had started at the last review, and since when it has started no other.
    last_start: (u64, Duration),
}

impl Relief {
    /// Returns the owners that have lost a part, in that order.
    pub fn relieved(&self) -> &[WorkerIdx] {
        &self.relieved
    }

    /// The former owners keep their merged runs, so the repeated ones must fit in `room` bytes.
    pub fn review(&mut self, execution: &mut Execution, room: f64, now: Duration) {
        if !execution.has_started || now < self.next_review || execution.wait.is_some() {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;
        if execution.attempts.started() != self.last_start.0 {
            self.last_start = (execution.attempts.started(), now);
        }
        // The helpers may be unable to take the tasks that are left to them.
        let is_moving = now < self.last_start.1 + execution.absence_timeout();
        let mut spared = BitSet::default();
        for stage in 0..execution.graph.stage_count() {
            let shape = execution.graph[stage].shape();
            if !shape.is_reduce_side || shape.width < MIN_OWNERS {
                continue;
            }
            relieve_excluded(execution, stage, now);
            if let Some(outlook) = Outlook::of(execution, stage, now) {
                outlook.spared().filter(|_| is_moving).for_each(|worker| _ = spared.insert(worker.into()));
                outlook.final_paces().for_each(|(worker, pace)| execution.record_pace_as_owner(worker, pace));
                for (part, owner) in late_parts(execution, stage, &outlook, room) {
                    self.relieved.push(owner);
                    execution.disown(stage, part, now);
                    merge_again(execution, stage, part, |holder| holder == owner, now);
                }
            }
        }
        execution.set_spared(spared);
    }
}

/// Returns the parts that the helpers would finish before their owners, as far as there are idle slots to begin with.
fn late_parts(execution: &Execution, stage: usize, outlook: &Outlook, room: f64) -> Vec<(u32, WorkerIdx)> {
    let row = &execution.graph[stage].groups[0];
    let disowned = (0..row.owners().len()).filter(|&part| row.is_disowned(part)).count();
    let part_bytes = execution.graph[stage].projected_run_bytes() / row.owners().len() as f64;
    let most = (row.owners().len() / OWNERS_PER_RELIEVED).min((room / part_bytes.max(1.0)) as usize);
    let allowed = most.saturating_sub(disowned);
    let ownerless = outlook.parts.iter().filter(|part| part.owner.is_none());
    let mut waiting_merges: u32 = ownerless.clone().map(|part| part.unstarted_merges).sum();
    let mut work_s: f64 = ownerless.map(|part| part.merges_left_s + part.remote_ranges_s()).sum();

    let with_owner = |part| Some((part, Part::owner_if_unfinished(part)?));
    let mut owned = Vec::from_iter(outlook.parts.iter().filter_map(with_owner));
    owned.sort_by(|a, b| outlook.left_s(b.1).total_cmp(&outlook.left_s(a.1)));
    let late = owned.into_iter().take(allowed).take_while(|&(part, owner)| {
        work_s += part.merges_s + part.remote_ranges_s();
        let has_idle_slots = waiting_merges < outlook.idle_slots;
        waiting_merges += part.merges;
        has_idle_slots
            && outlook.left_s(owner) > outlook.time_to_help(work_s) + part.min_redo_s() + MIN_GAIN_S
    });
    late.map(|(part, owner)| (part.number, owner)).collect()
}

/// Has the others merge again what excluded workers have merged, unless most of it has been reduced. It would all pass through
/// one machine's link.
fn relieve_excluded(execution: &mut Execution, stage: usize, now: Duration) {
    let State { graph, workers, .. } = execution.state();
    let excluded = Vec::from_iter(workers.all().filter(|&it| workers[it].state() == WorkerState::Excluded));
    let reduce = &graph[graph.consumer(stage)];
    if excluded.is_empty() || reduce.pass.is_some() {
        return;
    }
    let is_unreduced = |&part: &u32| {
        f64::from(reduce.batch(part).wanted)
            > reduce.shape().tasks_of(part).len() as f64 * MIN_UNREDUCED_SHARE
    };
    for part in Vec::from_iter((0..graph[stage].shape().width).filter(is_unreduced)) {
        merge_again(execution, stage, part, |holder| excluded.binary_search(&holder).is_ok(), now);
    }
}

/// Has others repeat those merges of a part whose holders are `relieved`, unless a split would have to be mapped again for that.
fn merge_again(
    execution: &mut Execution,
    stage: usize,
    part: u32,
    relieved: impl Fn(WorkerIdx) -> bool,
    now: Duration,
) {
    let merges = &execution.graph[stage];
    let tasks = super::merges_of(merges, part);
    let tasks = tasks.filter(|&task| merges.batch_of(task).is_some_and(|batch| batch.missing == 0));
    let runs = tasks.flat_map(|task| execution.graph.fragments().outputs(TaskId::whole(stage, task)));
    let is_held =
        |&task: &TaskId| execution.runs().accepted(task).is_some_and(|(holder, _)| relieved(holder));
    for task in Vec::from_iter(runs.filter(is_held)) {
        lineage::retire(execution, task, now);
    }
}
