//! Pipelines: the operators that rows pass through within one task.
//!
//! Each operator pushes its output into the next in pieces of bounded size, so a join that multiplies its rows needs
//! no more memory than one that does not. An operator that holds rows emits them when it is flushed, and then starts anew.

mod broadcasts;
mod key_bounds;

use std::rc::Rc;
use std::sync::Arc;

use arrow::array::{Int64Array, RecordBatch, new_null_array};
use tidewater_batch::{Rows, Sink, Workspace, batch_of, hash_rows};
use tidewater_expr::relation::{GenerateSpec, SortSpec, WindowSpec};
use tidewater_expr::{ColumnDef, Literal, Operation, RowEvaluator, ScalarExpr, schema_of};
use tidewater_join::{HashJoin, Prober, Side};
use tidewater_physical_plan::{Branch, JoinPlan, Operator};
use tidewater_sort::Sorter;
use tidewater_types::{Failure, TaskError};
use tidewater_window::Window;

pub use self::broadcasts::BroadcastCache;
use self::broadcasts::{LoadedBroadcast, LoadedBroadcasts};
use crate::context::TaskContext;

/// The position that [`Operator::Head`] adds has the row's number in this many bits, and the task's above them.
const ROW_NUMBER_BITS: u32 = 40;
const SAMPLE_SEED: u64 = 0xa409_3822_299f_31d0;

pub struct Pipeline<'a> {
    steps: Vec<Step<'a>>,
}

struct Step<'a> {
    /// The columns of its input.
    columns: Vec<ColumnDef>,
    workspace: Workspace<'a>,
    state: State<'a>,
}

/// Each `Option` is `None` until a row arrives.
enum State<'a> {
    Project { evaluator: Rc<RowEvaluator>, kept_rows: u64 },
    Join { plan: &'a JoinPlan, join: HashJoin, loaded: LoadedBroadcast, prober: Option<Box<Prober<'a>>> },
    Window(&'a WindowSpec, Option<Box<Window<'a>>>),
    Sort(&'a SortSpec, Option<Box<Sorter<'a>>>),
    Head { wanted_rows: u64, next_position: i64 },
    Hash,
    Generate { spec: GenerateSpec, kept_columns: usize },
    AtLeast { missing_rows: u64 },
}

pub fn compile_join(plan: &JoinPlan) -> Result<HashJoin, Failure> {
    let build = if plan.builds_left { Side::Left } else { Side::Right };
    HashJoin::new(&plan.spec, &plan.left, &plan.right, build, Some(&plan.outputs))
}

impl<'a> Pipeline<'a> {
    /// Each window and each sort gets the memory of `workspace`.
    pub fn new(
        attempt: &'a TaskContext,
        branch: &'a Branch,
        loaded: &LoadedBroadcasts,
        workspace: &Workspace<'a>,
    ) -> Result<Self, Failure> {
        let broadcasts = &attempt.job.physical.broadcasts;
        let mut columns = branch.columns.clone();
        let mut steps = Vec::new();
        for operator in &branch.operators {
            let mut workspace = workspace.clone();
            let state = match operator {
                Operator::Project { filter, outputs } => {
                    let evaluator = RowEvaluator::projecting(&columns, filter.as_ref(), outputs)?;
                    State::Project { evaluator: evaluator.into(), kept_rows: 0 }
                }
                Operator::Join(at) => {
                    let (plan, loaded) = (&broadcasts[*at].join, loaded[at].clone());
                    workspace = workspace.with_memory(loaded.probe_memory());
                    State::Join { plan, join: compile_join(plan)?, loaded, prober: None }
                }
                Operator::Hash => State::Hash,
                &Operator::Generate { spec, kept_columns } => State::Generate { spec, kept_columns },
                &Operator::AtLeast(missing_rows) => State::AtLeast { missing_rows },
                Operator::Window(spec) => State::Window(spec, None),
                Operator::Sort(spec) => State::Sort(spec, None),
                &Operator::Head(wanted_rows) => {
                    let next_position = i64::from(attempt.task_number()) << ROW_NUMBER_BITS;
                    State::Head { wanted_rows, next_position }
                }
            };
            let output = operator.output_columns(columns.clone(), broadcasts);
            steps.push(Step { columns: std::mem::replace(&mut columns, output), workspace, state });
        }
        Ok(Self { steps })
    }

    /// The sink gets no batch without rows.
    pub fn push(&mut self, batch: &RecordBatch, sink: &mut Sink) -> Result<(), TaskError> {
        push_through(&mut self.steps, batch, sink)
    }

    /// The first operator, which must be a window. Until it is flushed, it computes one segment of a hot partition.
    pub fn segment(&mut self) -> Result<&mut Window<'a>, Failure> {
        let Some(Step { columns, workspace, state: State::Window(spec, window) }) = self.steps.first_mut()
        else {
            return Err(Failure::invalid("only a window can read segments"));
        };
        started(window, || Window::for_segment(spec, columns, workspace))
    }

    /// Makes this many of the first operators emit the rows that they hold.
    pub fn flush(&mut self, operators: usize, sink: &mut Sink) -> Result<(), TaskError> {
        (0..operators.min(self.steps.len())).try_for_each(|position| {
            let (step, rest) = self.steps[position..].split_first_mut().expect("it is within the pipeline");
            step.flush(&mut |batch| push_through(rest, batch, sink))
        })
    }

    pub fn finish(mut self, sink: &mut Sink) -> Result<(), TaskError> {
        self.flush(self.steps.len(), sink)
    }

    /// Whether further rows would all be dropped.
    pub fn has_enough(&self) -> bool {
        self.steps.iter().any(|step| matches!(step.state, State::Head { wanted_rows: 0, .. }))
    }

    /// The evaluator that reads the pipeline's input, if it starts with one.
    pub fn first_filter(&self) -> Option<Rc<RowEvaluator>> {
        let State::Project { evaluator, .. } = &self.steps.first()?.state else { return None };
        Some(evaluator.clone())
    }

    /// How many rows have passed [`Self::first_filter`].
    pub fn first_filtered_rows(&self) -> u64 {
        match self.steps.first().map(|step| &step.state) {
            Some(State::Project { kept_rows, .. }) => *kept_rows,
            _ => 0,
        }
    }

    /// How many of the first operators only append the values of scalar subqueries, and those values.
    pub fn leading_constants(&self) -> (usize, Vec<Literal>) {
        let values = Vec::from_iter(self.steps.iter().map_while(Step::constants));
        (values.len(), values.concat())
    }

    /// What an input row must satisfy to pass the joins among the pipeline's `operators`. Returns `None` if none can.
    pub fn key_conditions(&self, operators: &[Operator]) -> Option<Vec<ScalarExpr>> {
        let width = self.steps.first().map_or(0, |step| step.columns.len());
        let mut origins = Vec::from_iter((0..width).map(|at| Some(ScalarExpr::Column(at))));
        let mut conditions = Vec::new();
        for (step, operator) in self.steps.iter().zip(operators) {
            origins = match (&step.state, operator) {
                (_, Operator::Project { outputs, .. }) => {
                    outputs.iter().map(|it| origin(&it.scalar, &origins)).collect()
                }
                (State::Join { plan, loaded, .. }, _) => {
                    for bounds in &loaded.bounds {
                        if let Some(key) = &origins[bounds.probe_column] {
                            conditions.extend(bounds.conditions(key)?);
                        }
                    }
                    let first = if plan.builds_left { plan.left.len() } else { 0 };
                    plan.outputs.iter().map(|at| origins.get(at.checked_sub(first)?)?.clone()).collect()
                }
                _ => break,
            };
        }
        Some(conditions)
    }
}

/// Restates a column, or a cast of one, over the pipeline's input.
fn origin(scalar: &ScalarExpr, origins: &[Option<ScalarExpr>]) -> Option<ScalarExpr> {
    match scalar {
        ScalarExpr::Column(at) => origins[*at].clone(),
        ScalarExpr::Apply(cast @ Operation::Cast(_), value) => {
            Some(ScalarExpr::Apply(cast.clone(), vec![origin(value.first()?, origins)?]))
        }
        _ => None,
    }
}

fn push_through(steps: &mut [Step], batch: &RecordBatch, sink: &mut Sink) -> Result<(), TaskError> {
    match steps.split_first_mut() {
        _ if batch.num_rows() == 0 => Ok(()),
        None => sink(batch),
        Some((step, rest)) => step.push(batch, &mut |output| push_through(rest, output, sink)),
    }
}

impl Step<'_> {
    fn push(&mut self, batch: &RecordBatch, sink: &mut Sink) -> Result<(), TaskError> {
        let Self { columns, workspace, state } = self;
        workspace.report_progress();
        match state {
            State::Project { evaluator, kept_rows } => evaluator.slices(batch).try_for_each(|rows| {
                let rows = rows?;
                workspace.report_progress();
                *kept_rows += rows.count as u64;
                if rows.count == 0 { Ok(()) } else { sink(&batch_of(rows.count, rows.keys)) }
            }),
            State::Join { join, loaded, prober, .. } => {
                started(prober, || join.prober(loaded.built.clone(), workspace))?.push(batch, sink)
            }
            State::Window(spec, window) => {
                started(window, || Window::new(spec, columns, workspace))?.push(batch)
            }
            State::Sort(spec, sorter) => {
                let start = || {
                    let sorter = Sorter::new(schema_of(&*columns), &spec.order, workspace)?;
                    Ok::<_, Failure>(match spec.limit {
                        Some(limit) => sorter.with_limit(spec.offset + limit),
                        None => sorter,
                    })
                };
                started(sorter, start)?.push(batch)
            }
            State::Generate { spec, kept_columns } => {
                tidewater_batch::generate(*spec, *kept_columns, batch, workspace.batch_limit(), &mut |rows| {
                    workspace.report_progress();
                    sink(rows)
                })
            }
            State::Hash => {
                let schema = schema_of(&*columns);
                Rows::for_each_piece(batch, &schema, workspace.batch_limit(), |rows| {
                    let hashes = hash_rows(&rows, SAMPLE_SEED).into_iter().map(|hash| hash as i64);
                    let (_, mut arrays, count) = rows.into_batch(&schema).into_parts();
                    arrays.push(Arc::new(Int64Array::from_iter_values(hashes)));
                    sink(&batch_of(count, arrays))
                })
            }
            State::AtLeast { missing_rows } => {
                *missing_rows = missing_rows.saturating_sub(batch.num_rows() as u64);
                sink(batch)
            }
            State::Head { wanted_rows, next_position } => {
                let count = (*wanted_rows).min(batch.num_rows() as u64);
                let mut arrays = batch.slice(0, count as usize).columns().to_vec();
                let first = std::mem::replace(next_position, *next_position + count as i64);
                arrays.push(Arc::new(Int64Array::from_iter_values(first..*next_position)));
                *wanted_rows -= count;
                sink(&batch_of(count as usize, arrays))
            }
        }
    }

    fn flush(&mut self, sink: &mut Sink) -> Result<(), TaskError> {
        match &mut self.state {
            State::Project { .. } | State::Head { .. } | State::Hash | State::Generate { .. } => Ok(()),
            State::AtLeast { missing_rows: 0 } => Ok(()),
            State::AtLeast { .. } => Err(Failure::data(
                "the input lacks rows that its sample had: it has changed, or has false statistics",
            )
            .into()),
            State::Join { prober, .. } => prober.take().map_or(Ok(()), |prober| prober.finish(sink)),
            State::Window(_, window) => window.take().map_or(Ok(()), |window| window.finish(sink)),
            State::Sort(spec, sorter) => {
                let Some(sorter) = sorter.take() else { return Ok(()) };
                let mut to_skip = spec.offset;
                sorter.finish()?.try_for_each(|batch| {
                    let batch = batch?;
                    self.workspace.report_progress();
                    let skipped = to_skip.min(batch.num_rows() as u64);
                    to_skip -= skipped;
                    let rest = batch.slice(skipped as usize, batch.num_rows() - skipped as usize);
                    sink(&batch_of(rest.num_rows(), rest.columns()[..spec.kept_columns].to_vec()))
                })
            }
        }
    }

    /// If this joins a scalar subquery, returns what it appends to every row.
    fn constants(&self) -> Option<Vec<Literal>> {
        let State::Join { plan, join, loaded, .. } = &self.state else { return None };
        let keeps_all = plan.outputs.iter().copied().eq(0..plan.left.len() + plan.right.len());
        if !plan.spec.is_scalar_subquery() || !keeps_all || loaded.built.rows() > 1 {
            return None;
        }
        let any_row = batch_of(1, plan.left.iter().map(|it| new_null_array(&it.data_type.0, 1)).collect());
        let mut joined = None;
        let keep = &mut |batch: &RecordBatch| {
            joined = Some(batch.clone());
            Ok(())
        };
        let mut prober = join.prober(loaded.built.clone(), &self.workspace).ok()?;
        prober.push(&any_row, keep).and_then(|()| prober.finish(keep)).ok()?;
        let values = joined.as_ref()?.columns()[plan.left.len()..].iter().zip(&plan.right);
        values.map(|(array, column)| Literal::first_of(array, &column.data_type.0).ok()).collect()
    }
}

fn started<T, E>(slot: &mut Option<Box<T>>, start: impl FnOnce() -> Result<T, E>) -> Result<&mut T, E> {
    Ok(match slot {
        Some(operator) => operator,
        None => slot.insert(start()?.into()),
    })
}
