//! The probe phase, and the joins of the partitions that it has spilled.

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::RecordBatch;
use tidewater_batch::{MAX_BATCH_ROWS, Rows, Sink, Workspace, hash_rows};
use tidewater_types::TaskError;

use crate::build::{BuildSide, Builder};
use crate::index::TABLE_SEED;
use crate::matcher::{Emitter, Matcher, map_keys};
use crate::nested_loop;
use crate::output::RightSummary;
use crate::partitions::{Partitioner, Partitions};
use crate::plan::{Plan, Side};

pub struct Prober<'a> {
    plan: Rc<Plan>,
    workspace: Workspace<'a>,
    built: Arc<BuildSide>,
    matcher: Matcher,
    /// It exists if the build side has spilled.
    partitioner: Option<Partitioner>,
    right: RightSummary,
}

impl<'a> Prober<'a> {
    pub(crate) fn new(
        plan: &Rc<Plan>,
        built: Arc<BuildSide>,
        workspace: &Workspace<'a>,
    ) -> Result<Self, TaskError> {
        let scheme = built.spilled.as_ref().map(|spilled| spilled.partitions.scheme);
        Ok(Self {
            partitioner: scheme
                .map(|scheme| Partitioner::new(plan, &plan.probe, scheme, workspace))
                .transpose()?,
            matcher: Matcher::new(plan, built.table.clone()),
            plan: plan.clone(),
            workspace: workspace.clone(),
            right: built.right,
            built,
        })
    }

    /// A batch without rows may lack columns too. The sink never gets such a batch.
    pub fn push(&mut self, batch: &RecordBatch, sink: &mut Sink) -> Result<(), TaskError> {
        let Self { plan, workspace, built, matcher, partitioner, right } = self;
        let count = batch.num_rows();
        workspace.report_progress();
        if count == 0 {
            return Ok(());
        }
        if plan.probe.side == Side::Right {
            right.add(plan, batch, &plan.probe.keys);
        }
        let out = &mut Emitter { plan, workspace, right: *right, sink };
        if let Some(filter) = &built.filter {
            let states =
                map_keys(batch, &plan.probe.keys, out, |keys| filter.test(&hash_rows(keys, TABLE_SEED)))?;
            return matcher.emit_probe_rows(batch, &states, out);
        }
        match partitioner {
            Some(partitioner) => {
                Rows::for_each_piece(batch, &plan.probe.schema, workspace.batch_limit(), |rows| {
                    partitioner.push(&rows, workspace, &mut |number, block| {
                        join_if_resident(built, matcher, number, block, out)
                    })
                })
            }
            None if count <= MAX_BATCH_ROWS => matcher.join(batch, out),
            None => (0..count).step_by(MAX_BATCH_ROWS).try_for_each(|start| {
                matcher.join(&batch.slice(start, MAX_BATCH_ROWS.min(count - start)), out)
            }),
        }
    }

    /// Emits the build rows that appear without a partner, and joins whatever has spilled.
    pub fn finish(self, sink: &mut Sink) -> Result<(), TaskError> {
        let Self { plan, workspace, built, mut matcher, partitioner, right } = self;
        let out = &mut Emitter { plan: &plan, workspace: &workspace, right, sink };
        let Some((partitioner, spilled)) = partitioner.zip(built.spilled.clone()) else {
            return matcher.finish(out);
        };
        let probe = partitioner.finish(&workspace, &mut |number, block| {
            join_if_resident(&built, &mut matcher, number, block, out)
        })?;
        matcher.finish(out)?;
        let shared_bytes = Arc::try_unwrap(built).map_or_else(|shared| shared.memory_bytes(), |_| 0);
        let workspace = workspace.with_memory(workspace.memory().saturating_sub(shared_bytes));
        let out = &mut Emitter { plan: &plan, workspace: &workspace, right, sink };
        (0..probe.parts.len())
            .filter(|&number| {
                !spilled.is_resident[number] && (probe.parts[number].rows > 0 || plan.tracks(&plan.build))
            })
            .try_for_each(|number| join_partition(&plan, &spilled.partitions, &probe, number, out))
    }
}

fn join_if_resident(
    built: &BuildSide,
    matcher: &mut Matcher,
    partition: usize,
    block: Rows,
    out: &mut Emitter,
) -> Result<Option<Rows>, TaskError> {
    if built.spilled.as_ref().is_some_and(|spilled| !spilled.is_resident[partition]) {
        return Ok(Some(block));
    }
    for piece in block.pieces(out.workspace.batch_limit()) {
        matcher.join(&piece.into_batch(&out.plan.probe.schema), out)?;
    }
    Ok(None)
}

fn join_partition(
    plan: &Rc<Plan>,
    build: &Partitions,
    probe: &Partitions,
    number: usize,
    out: &mut Emitter,
) -> Result<(), TaskError> {
    // A partition with most of the rows is mostly one key. One more level takes away nearly all other keys' probe rows.
    let total: usize = build.parts.iter().map(|partition| partition.rows).sum();
    let rows = build.parts[number].rows;
    if rows == total || build.scheme.level > 0 && rows > total / 4 * 3 {
        return nested_loop::join(build, probe, number, out);
    }
    let mut builder = Builder::new(plan, out.workspace, build.scheme.level + 1);
    build.read(number).try_for_each(|block| builder.push_rows(&block?))?;
    let mut prober = Prober { right: out.right, ..Prober::new(plan, builder.finish()?, out.workspace)? };
    for block in probe.read(number) {
        for piece in block?.pieces(out.workspace.batch_limit()) {
            prober.push(&piece.into_batch(&plan.probe.schema), out.sink)?;
        }
    }
    prober.finish(out.sink)
}
