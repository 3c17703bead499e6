//! The result's files and their copies, and the last checks before a job may commit.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_model::{
    self as model, ExchangeReceipt, Failure, FailureKind, Manifest, Receipt, StoredFile, WorkerId,
};

use crate::stage::TaskId;
use crate::workers::{Standing, Who, Worker};
use crate::{Finished, Placement, Schedule};

/// How long a job waits for workers to come back, when those that are left cannot finish it.
const STRANDED_LIMIT: Duration = Duration::from_secs(60);

impl Schedule {
    /// A table is never confirmed with one copy, whatever the plan says.
    fn copies_wanted(&self) -> usize {
        let destination = &self.plan.destination;
        usize::from(destination.copies).max(1 + usize::from(destination.table.is_some()))
    }

    fn needs_two_copies(&self) -> bool {
        self.copies_wanted() > 1 && self.domains.known
    }

    /// Whether a task of the last stage could make enough copies now.
    pub(crate) fn can_save(&self) -> bool {
        !self.needs_two_copies() || self.domains.alive
    }

    /// Call this whenever a worker comes or goes.
    pub(crate) fn check_copies(&mut self, now: Duration) {
        self.domains.known = self.workers.span_domains(|_| true);
        self.domains.alive = self.workers.span_domains(|worker| worker.standing != Standing::Down);
        let stage = self.stages.len().saturating_sub(1);
        let mut results = std::mem::take(&mut self.results);
        results.retain(|&index, files| {
            let is_safe = self.is_safe(files);
            if !is_safe {
                self.lose(TaskId { stage, index }, now);
            }
            is_safe
        });
        self.results = results;
    }

    /// Strikes dead holders from some files, and says whether each still has enough.
    fn is_safe(&self, files: &mut [StoredFile]) -> bool {
        let alive = |id: WorkerId| {
            self.workers.find(id).map(|who| &self.workers[who]).filter(|it| it.standing != Standing::Down)
        };
        files.iter_mut().all(|file| {
            file.holders.retain(|&id| alive(id).is_some());
            let labels: BTreeSet<_> = file.holders.iter().filter_map(|&id| Some(&alive(id)?.label)).collect();
            labels.len() > usize::from(self.needs_two_copies())
        })
    }

    pub(crate) fn keep_result(&mut self, task: TaskId, mut files: Vec<StoredFile>) -> bool {
        let is_safe = self.is_safe(&mut files);
        if is_safe && !files.is_empty() {
            files.shrink_to_fit();
            self.results.insert(task.index, files);
        }
        is_safe
    }

    /// Partners that have given no trouble, or failing those, any living worker for the second copy.
    pub(crate) fn choose_copies(&mut self, writer: Who, task: TaskId) -> Vec<WorkerId> {
        let wanted = self.copies_wanted();
        let workers = &self.workers;
        let placement = self.placement.get_or_insert_with(|| {
            Placement::of(workers.iter().filter_map(|it| Some((it.id, it.label.as_deref()?))).collect())
        });
        let serial = u64::from(task.index) + self.mishaps.get(&task).map_or(0, |all| all.len() as u64);
        let mut holders = vec![workers[writer].id];
        let mut add = |copies: usize, admits: fn(&Worker) -> bool| {
            let usable = |id| workers.find(id).is_some_and(|who| admits(&workers[who]));
            holders.extend(placement.choose(&holders, copies, serial, usable));
        };
        add(wanted, Worker::is_usable);
        add(wanted.min(2), |worker| worker.standing != Standing::Down);
        holders.split_off(1)
    }

    pub(crate) fn fail_if_stranded(&mut self, now: Duration) {
        let cause = if self.workers.usable().next().is_none() {
            "no worker could take its tasks"
        } else if !self.can_save() {
            "its result needs a second copy, and the living workers were all in one failure domain"
        } else {
            self.stranded_since = None;
            return;
        };
        if now >= *self.stranded_since.get_or_insert(now) + STRANDED_LIMIT {
            let message =
                format!("the job was given up after {} s in which {cause}", STRANDED_LIMIT.as_secs());
            self.fail(Failure::new(FailureKind::Faults, message));
        }
    }

    pub(crate) fn fail(&mut self, failure: Failure) {
        self.outcome.get_or_insert(Err(failure));
    }

    /// Every accepted reduce task has been checked to cover each piece once. What is left to check is
    /// that every range has one, and that the rows add up.
    pub(crate) fn finish_if_complete(&mut self) {
        let last = &self.stages[self.stages.len() - 1];
        let mut fixed = self.stages.iter().filter(|stage| !stage.is_merge());
        if last.done < last.ranges || fixed.any(|stage| stage.tally.counted < stage.tasks().end) {
            return;
        }
        let receipt = self.receipt();
        if receipt.kept_rows.checked_mul(receipt.grouping_sets.into()) != Some(receipt.grouped_rows) {
            return self.fail(Failure::internal(format!(
                "the rows do not add up: {} were kept for each of {} grouping sets, but {} were grouped",
                receipt.kept_rows, receipt.grouping_sets, receipt.grouped_rows
            )));
        }
        let files = self.results.values().flatten().cloned().collect();
        let manifest = Manifest { schema: self.plan.result_schema.clone(), files };
        self.outcome.get_or_insert(Ok(Finished { manifest, receipt }));
    }

    fn receipt(&self) -> Receipt {
        let exchanges = self.stages.iter().filter_map(|stage| match stage.kind {
            model::Stage::Reduce { exchange } => Some(ExchangeReceipt {
                name: self.plan.exchanges[exchange].name.clone(),
                ranges: stage.tally.counted,
                pieces: stage.pieces,
            }),
            _ => None,
        });
        Receipt {
            exchanges: exchanges.collect(),
            kept_rows: self.totals.kept_rows,
            grouping_sets: self.plan.grouping_sets,
            grouped_rows: self.totals.grouped_rows,
        }
    }
}

/// Whether the workers are in more than one failure domain: all that are known, and those alive.
#[derive(Debug, Default)]
pub struct Domains {
    known: bool,
    alive: bool,
}
