//! A task of a stage, which passes the rows of its source through a pipeline to its sink.

use arrow::array::RecordBatch;
use tidewater_expr::RowEvaluator;
use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::{
    Branch, ExchangeContent, ExchangeKind, RowExchange, SinkKind, Source, SourceKind, stage_budget,
};
use tidewater_types::{Fragment, Split, StageSink, StageSource, TaskError, TaskStats};

use crate::context::{AggregationTask, JobContext, TaskContext};
use crate::files::FileWriter;
use crate::mapper::Mapper;
use crate::pipeline::Pipeline;
use crate::rows::RowWriter;
use crate::services::InputStats;
use crate::{materialized, reduce, rows, scan};

/// One task's part of its stage's source.
enum Input<'a> {
    Split(Split),
    Materialized,
    Values(RecordBatch),
    Rows(&'a RowExchange, InputStats),
    /// The last exchange of an aggregation, by its position there.
    Aggregation(AggregationTask<'a>, usize, InputStats),
}

pub enum Output<'a> {
    Aggregation(Box<Mapper<'a>>),
    Rows(Box<RowWriter<'a>>),
    Files(Box<FileWriter<'a>>),
}

/// `position` is that of the stage in the plan.
pub fn run(attempt: &TaskContext, position: usize) -> Result<TaskStats, TaskError> {
    let JobContext { plan, physical, .. } = attempt.job;
    let (branch, input) = find_input(attempt, position)?;
    let sink = match plan.stages[position].sink {
        StageSink::Exchange(exchange) => Some(&physical.exchanges[exchange]),
        StageSink::Files => None,
    };
    let fed = match sink {
        Some(&ExchangeContent::Aggregation { aggregation, .. }) => Some(attempt.for_aggregation(aggregation)),
        _ => None,
    };
    // Loading uses the memory of the buffers, so it comes before they are allocated.
    let broadcasts = attempt.job.broadcasts.borrow_mut().load(attempt, branch)?;
    let sink_kind = match (&fed, sink) {
        (Some(fed), _) => SinkKind::Aggregation { combines: fed.aggregation.physical.map_combines },
        (None, Some(_)) => SinkKind::Rows,
        (None, None) => SinkKind::Files { columns: physical.output_columns(position).len() },
    };
    let (budget, operator_memory) = divide_memory(attempt, position, branch, &input, sink_kind);
    let workspace = attempt.workspace(operator_memory);
    let mut pipeline = Pipeline::new(attempt, branch, &broadcasts, &workspace)?;

    let query = fed.as_ref().map(|fed| &fed.aggregation.physical.query);
    let evaluator = query.map(RowEvaluator::new).transpose()?;
    let mut output = match (fed.as_ref().zip(evaluator.as_ref()), sink) {
        (Some((fed, evaluator)), _) => Output::Aggregation(Mapper::new(fed, evaluator, budget)?.into()),
        (_, Some(ExchangeContent::Rows(exchange))) => {
            let side = physical.stages[position].side;
            Output::Rows(RowWriter::new(attempt, exchange, side, budget.buffer)?.into())
        }
        _ => Output::Files(FileWriter::new(attempt, position, budget)?.into()),
    };

    let mut stats = TaskStats::default();
    let mut push = |batch: &RecordBatch| pipeline.push(batch, &mut |rows| output.add(rows));
    match input {
        Input::Values(batch) => push(&batch)?,
        Input::Materialized => materialized::read(
            attempt,
            &attempt.task.materialized.scanned,
            &branch.columns,
            budget,
            &mut push,
        )?,
        Input::Aggregation(finished, step, sizes) => {
            reduce::emit_result(&finished, step, &sizes, budget, &mut stats, &mut push)?
        }
        Input::Rows(exchange, sizes) => {
            let reducer = rows::Reducer { attempt, exchange, sizes, fetch_memory: budget.input, workspace };
            stats.received = reducer.run(&mut pipeline, &mut |rows| output.add(rows))?;
        }
        Input::Split(split) => {
            let scan =
                scan::TableScan { attempt, branch, aggregation: query.zip(evaluator.as_ref()), budget };
            scan.run(split, &mut pipeline, &mut output, &mut stats)?;
        }
    }
    pipeline.finish(&mut |rows| output.add(rows))?;
    output.finish(&mut stats)?;
    Ok(stats)
}

fn find_input<'a>(attempt: &'a TaskContext, position: usize) -> Result<(&'a Branch, Input<'a>), TaskError> {
    let JobContext { plan, physical, splits, .. } = attempt.job;
    let branches = &physical.stages[position].branches;
    let branch = match &plan.stages[position].source {
        StageSource::Inputs(inputs) => {
            let (input, split) =
                splits.get(&plan.inputs, splits.of_inputs(inputs.clone()).start + attempt.task_number());
            return Ok((&branches[input - inputs.start], Input::Split(split)));
        }
        StageSource::Generated { .. } => &branches[attempt.task_number() as usize],
        StageSource::Exchange(_) | StageSource::Materialized(_) => &branches[0],
    };
    let input = match &branch.source {
        Source::Table(_) => unreachable!("in a valid plan, only a stage with inputs scans a table"),
        Source::Values(rows) => {
            Input::Values(tidewater_expr::relation::batch_of_values(&branch.columns, rows)?)
        }
        Source::Materialized(_) => Input::Materialized,
        &Source::Exchange(exchange) => match &physical.exchanges[exchange] {
            ExchangeContent::Rows(rows) => match attempt.task.fragment {
                Some(Fragment::Reduce(partitioning, ref own)) => {
                    Input::Rows(rows, rows::split::input_stats(attempt, partitioning, own)?)
                }
                _ => {
                    let sizes = attempt.input_stats(&attempt.job.exchanges[exchange]);
                    Input::Rows(
                        rows,
                        sizes.map_err(|error| rows::missed_keys::with_guide(attempt, rows, error))?,
                    )
                }
            },
            &ExchangeContent::Aggregation { aggregation, step } => {
                let sizes = attempt.input_stats(&attempt.job.exchanges[exchange])?;
                Input::Aggregation(attempt.for_aggregation(aggregation), step, sizes)
            }
        },
    };
    Ok((branch, input))
}

/// Returns the budgets of the source and the sink, and the memory of each other operator that holds rows.
fn divide_memory(
    attempt: &TaskContext,
    position: usize,
    branch: &Branch,
    input: &Input,
    sink: SinkKind,
) -> (OperatorBudgets, usize) {
    let stage = &attempt.job.physical.stages[position];
    let budget = attempt.job.budget_beside_broadcasts();
    let holders = branch.blocking_operators();
    let source = match input {
        Input::Rows(exchange, _) => {
            let shares = stage_budget(budget, SourceKind::Rows, sink);
            return (shares, shares.table / (holders + exchange.join.iter().len()).max(1));
        }
        Input::Aggregation(task, step, _) => match task.aggregation.physical.exchanges[*step].kind {
            ExchangeKind::Order => SourceKind::Rows,
            _ => SourceKind::Groups,
        },
        _ => SourceKind::Scan { columns: branch.columns.len(), dictionaries: stage.dictionaries },
    };
    let held = if holders > 0 { budget.available.0 / 3 } else { 0 };
    let rest = budget.limited_to(tidewater_types::ByteCount(budget.available.0 - held));
    let shares = match input {
        Input::Split(_) if attempt.job.physical.reads_object_store => {
            rest.with_downloads(|rest| stage_budget(rest, source, sink))
        }
        _ => stage_budget(rest, source, sink),
    };
    (shares, held as usize / holders.max(1))
}

impl Output<'_> {
    pub fn add(&mut self, rows: &RecordBatch) -> Result<(), TaskError> {
        match self {
            Self::Aggregation(mapper) => mapper.add(rows),
            Self::Rows(writer) => writer.add(rows),
            Self::Files(writer) => writer.write(rows),
        }
    }

    /// The rows that have passed the filter of the aggregation that it feeds.
    pub fn kept_rows(&self) -> u64 {
        if let Self::Aggregation(mapper) = self { mapper.kept_rows() } else { 0 }
    }

    fn finish(self, stats: &mut TaskStats) -> Result<(), TaskError> {
        match self {
            Self::Aggregation(mapper) => stats.routed_rows = mapper.finish()?,
            Self::Rows(writer) => stats.sent = writer.finish()?,
            Self::Files(writer) => writer.finish()?,
        }
        Ok(())
    }
}
