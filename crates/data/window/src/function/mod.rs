//! The window functions. Each gets the frames of a chunk's rows, whose ends never move backwards.

mod extreme;
mod occurrences;
mod percentile;
mod rank;
mod sliding;
mod sums;
mod value;

use std::ops::Range;

use arrow::datatypes::Schema;
use tidewater_aggregate::AggregateExpr;
use tidewater_batch::{Column, Workspace};
use tidewater_expr::relation::{Frame, FrameBound, Ranking, WindowCall, WindowFunction};
use tidewater_types::{Failure, TaskError};

pub use self::extreme::Extreme;
use self::occurrences::Occurrences;
use self::percentile::MovingPercentile;
use self::sliding::Sliding;
pub use self::sums::{Summation, WideSum};
use crate::bounds::Chunk;
use crate::buffer::{Cursor, RowBuffer};
use crate::gather::Gather;
use crate::segments::Total;

/// An estimate cannot forget a value, so over a window it is the exact count.
const APPROX_COUNT_DISTINCT: &str = "approx_count_distinct";

pub trait Evaluator {
    fn evaluate(
        &mut self,
        chunk: &Chunk,
        frames: Frames,
        buffer: &mut RowBuffer,
    ) -> Result<Results, TaskError>;

    /// The earliest row that it may still read, after a chunk that ends with this frame.
    fn first_needed(&self, frame: Range<u64>) -> u64 {
        frame.start
    }
}

pub enum Results {
    Values(Column),
    OfRows(Gather),
}

#[derive(Clone, Copy)]
pub struct Frames<'a> {
    pub starts: &'a [u64],
    pub ends: &'a [u64],
}

impl Frames<'_> {
    #[inline(always)]
    fn iter(self) -> impl DoubleEndedIterator<Item = Range<u64>> {
        self.starts.iter().zip(self.ends).map(|(&start, &end)| start..end.max(start))
    }

    pub fn last(self) -> Range<u64> {
        self.iter().next_back().expect("a chunk has a row")
    }
}

/// Whether its results depend on the order among peers.
pub fn tells_peers_apart(call: &WindowCall) -> bool {
    use WindowFunction::*;
    match call.function {
        Ranking(self::Ranking::RowNumber) | Ntile(_) | Shift { .. } | Value { .. } => true,
        Ranking(_) | PercentRank | CumeDist => false,
        Aggregate(_) | Percentile { .. } => {
            [call.frame.start, call.frame.end].iter().any(|it| matches!(it, FrameBound::Rows(_)))
        }
    }
}

/// Whether it needs a workspace of its own, to sort its argument.
pub fn sorts_values(call: &WindowCall) -> bool {
    match &call.function {
        WindowFunction::Aggregate(aggregate) => is_distinct(aggregate),
        function => matches!(function, WindowFunction::Percentile { .. }),
    }
}

fn is_distinct(aggregate: &AggregateExpr) -> bool {
    aggregate.distinct || aggregate.function.name() == APPROX_COUNT_DISTINCT
}

/// Returns a call's evaluator, and the frame that it must be given. With DISTINCT, this reads the whole buffer.
pub fn compile<'a>(
    call: &WindowCall,
    schema: &Schema,
    outside: [&Total; 2],
    buffer: &mut RowBuffer,
    workspace: &Workspace<'a>,
) -> Result<(Frame, Box<dyn Evaluator + 'a>), TaskError> {
    use WindowFunction::*;
    let in_every_frame = Total::within(call.frame, outside).unwrap_or_default();
    Ok(match &call.function {
        Ranking(_) | PercentRank | CumeDist | Ntile(_) => {
            rank::compile(&call.function, outside.map(|total| total.rows))
        }
        Shift { value, offset, default, ignore_nulls } => {
            value::shift(*value, *offset, default, *ignore_nulls)?
        }
        Value { value, row, ignore_nulls } => (call.frame, value::of_frame(*value, *row, *ignore_nulls)),
        Aggregate(aggregate) => {
            let occurrences = is_distinct(aggregate)
                .then(|| Occurrences::find(aggregate.arguments[0], schema, buffer, workspace));
            (
                call.frame,
                compile_aggregate(aggregate, call.frame, schema, in_every_frame, occurrences.transpose()?)?,
            )
        }
        &Percentile { value, fraction, distinct } => {
            let half = workspace.with_memory(workspace.memory() / 2);
            let occurrences =
                distinct.then(|| Occurrences::find(value, schema, buffer, workspace)).transpose()?;
            let percentile = MovingPercentile::new(value, fraction, distinct, half);
            (
                call.frame,
                Sliding::boxed(percentile, Cursor::new(&[value]), call.frame, in_every_frame, occurrences),
            )
        }
    })
}

fn compile_aggregate<'a>(
    aggregate: &AggregateExpr,
    frame: Frame,
    schema: &Schema,
    outside: Total,
    occurrences: Option<Occurrences<'a>>,
) -> Result<Box<dyn Evaluator + 'a>, Failure> {
    let name = aggregate.function.name();
    if let Some(extreme) = Extreme::named(name, &aggregate.arguments) {
        return Ok(Box::new(extreme));
    }
    let summation = Summation::of(aggregate, schema)
        .ok_or_else(|| Failure::internal(format!("{name} has no window function")))?;
    let types = Vec::from_iter(aggregate.arguments.iter().map(|&at| schema.field(at).data_type().clone()));
    let arguments = Cursor::new(&aggregate.arguments).converting({
        let (summation, types) = (summation.clone(), types.clone());
        move |at, column| summation.convert(column, &types[at])
    });
    Ok(match summation {
        Summation::Count if types.is_empty() => Box::new(sums::CountRows(outside.rows)),
        Summation::Count | Summation::CountTrue => {
            Sliding::boxed(sums::Count, arguments, frame, outside, occurrences)
        }
        Summation::Decimals if name == "sum" => Sliding::boxed(
            sums::DecimalSum::new(aggregate.name.clone()),
            arguments,
            frame,
            outside,
            occurrences,
        ),
        Summation::Decimals => {
            Sliding::boxed(sums::DecimalMean::new(&types[0]), arguments, frame, outside, occurrences)
        }
        Summation::Floats(moving) => Sliding::boxed(moving, arguments, frame, outside, occurrences),
    })
}
