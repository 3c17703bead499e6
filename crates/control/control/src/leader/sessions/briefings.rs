//! What each worker has been told of the open jobs that are not in its catalog. Only the workers that get a job's tasks hear of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_types::{FileId, JobId, WorkerId};

use crate::catalog::OpenJob;
use crate::context::ControlContext;
use crate::message::{JobBrief, JobUpdate, WorkerCommand};

/// A larger plan that is in the log is not part of the brief, and the worker fetches it.
const MAX_INCLUDED_PLAN_BYTES: usize = 16 << 10;
/// How many workers fetch a plan from each that has it.
const PLAN_FAN_OUT: usize = 8;

#[derive(Default)]
pub(in crate::leader) struct Briefings(BTreeMap<JobId, JobBriefings>);

struct JobBriefings {
    /// The workers that hold something of the job. One that got it in an earlier session has been told nothing yet.
    told: BTreeMap<WorkerId, Option<Told>>,
    /// The workers in the order in which they were briefed, which makes a tree in the manner of a heap.
    tree: Vec<WorkerId>,
    /// Every move of an input file since the job was planned, in order.
    moves: Vec<(FileId, Vec<WorkerId>)>,
}

#[derive(Clone, Copy, Default, PartialEq)]
struct Told {
    moves: usize,
    crashes: usize,
}

impl Briefings {
    /// Returns the commands that bring a worker up to date with a job. There are usually none.
    pub(super) fn catch_up(
        &mut self,
        cx: &ControlContext,
        worker: WorkerId,
        open: &OpenJob,
    ) -> Vec<WorkerCommand> {
        let job = self.of(cx, open);
        let current = Told { moves: job.moves.len(), crashes: open.crashes.iter().count() };
        let earlier = job.told.insert(worker, Some(current)).flatten();
        let mut commands = Vec::new();
        if earlier.is_none() {
            commands.push(WorkerCommand::Job(Arc::new(job.brief(cx, worker, open))));
        }
        let earlier = earlier.unwrap_or_default();
        if earlier != current {
            commands.push(WorkerCommand::JobUpdate(Arc::new(JobUpdate {
                id: open.job.id,
                moved_files: job.moves[earlier.moves..].to_vec(),
                crash_suspects: open.crashes.iter().skip(earlier.crashes).map(|crash| crash.task).collect(),
            })));
        }
        commands
    }

    /// Records that a worker has kept a job from an earlier session, so that it must be told of its end.
    pub(super) fn record_holder(&mut self, cx: &ControlContext, worker: WorkerId, open: &OpenJob) {
        self.of(cx, open).told.entry(worker).or_default();
    }

    /// A worker hears of the move with its next task. A running task can still read the replicas that have not moved.
    pub fn file_moved(&mut self, cx: &ControlContext, file: FileId, holders: &[WorkerId]) {
        let reads_tables =
            |id| cx.open_job(id).is_some_and(|open| open.job.reads.iter().any(Option::is_some));
        for (_, job) in self.0.iter_mut().filter(|&(&id, _)| reads_tables(id)) {
            job.moves.push((file, holders.to_vec()));
        }
    }

    /// Returns the workers that must be told.
    pub(super) fn job_ended(&mut self, job: JobId) -> impl Iterator<Item = WorkerId> + use<> {
        self.0.remove(&job).into_iter().flat_map(|job| job.told.into_keys())
    }

    pub(super) fn session_ended(&mut self, worker: WorkerId) {
        self.0.values_mut().for_each(|job| _ = job.told.remove(&worker));
    }

    fn of(&mut self, cx: &ControlContext, open: &OpenJob) -> &mut JobBriefings {
        self.0.entry(open.job.id).or_insert_with(|| {
            let reads_tables = open.job.reads.iter().any(Option::is_some);
            let moved = reads_tables.then(|| cx.catalog.moved_input(open, &open.plan()));
            JobBriefings {
                told: BTreeMap::new(),
                tree: Vec::new(),
                moves: moved.into_iter().flatten().collect(),
            }
        })
    }
}

impl JobBriefings {
    fn brief(&mut self, cx: &ControlContext, worker: WorkerId, open: &OpenJob) -> JobBrief {
        let plan = &open.job.plan;
        let is_included = plan.len() <= MAX_INCLUDED_PLAN_BYTES || cx.unlogged.jobs.is_open(open.job.id);
        let parent = (self.tree.len() / PLAN_FAN_OUT).checked_sub(1).and_then(|at| cx.worker(self.tree[at]));
        self.tree.extend((!is_included).then_some(worker));
        JobBrief {
            id: open.job.id,
            accepted: open.accepted,
            age: cx.age(open.job.id),
            plan_bytes: plan.len(),
            plan: if is_included { plan.clone() } else { Bytes::new() },
            plan_source: parent.map(|parent| parent.address.clone()),
        }
    }
}
