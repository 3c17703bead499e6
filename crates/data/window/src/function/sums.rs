//! Counts, and exact sums, averages and moments. They give what an aggregation of the frame's rows would.

use std::ops::Range;

use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType, Schema, i256};
use tidewater_aggregate::{AggregateExpr, MovingAggregate, decimal_mean};
use tidewater_batch::{Column, Value, Values};
use tidewater_types::{Failure, TaskError};

use super::sliding::Accumulator;
use super::{Evaluator, Frames, Results};
use crate::bounds::Chunk;
use crate::buffer::{Cursor, NO_POSITION, RowBuffer};
use crate::segments::Total;

/// Every frame has this many rows more than the buffer shows.
pub struct CountRows(pub u64);

pub struct Count;

pub struct DecimalSum {
    name: String,
    sum: WideSum,
}

pub struct DecimalMean {
    scale: i8,
    sum: WideSum,
}

/// A sum that has wrapped around `wraps` times.
#[derive(Clone, Copy, Default)]
pub struct WideSum {
    pub low: i128,
    pub wraps: i64,
}

/// What an aggregate adds up.
#[derive(Clone)]
pub enum Summation {
    Count,
    CountTrue,
    Decimals,
    /// It holds the sums of no rows.
    Floats(MovingAggregate),
}

impl Summation {
    pub fn of(aggregate: &AggregateExpr, input: &Schema) -> Option<Self> {
        match aggregate.function.name() {
            "count_star" | "count" | super::APPROX_COUNT_DISTINCT => Some(Self::Count),
            "count_if" => Some(Self::CountTrue),
            "sum" | "avg" if !input.field(aggregate.arguments[0]).data_type().is_floating() => {
                Some(Self::Decimals)
            }
            name => MovingAggregate::named(name).map(Self::Floats),
        }
    }

    pub fn convert(&self, argument: Column, data_type: &DataType) -> Result<Column, Failure> {
        match self {
            Self::Count => Ok(argument),
            Self::CountTrue => Ok(null_unless_true(argument)),
            Self::Decimals => Ok(to_decimals(argument)),
            Self::Floats(_) => to_doubles(argument, data_type),
        }
    }
}

impl Evaluator for CountRows {
    fn evaluate(&mut self, _: &Chunk, frames: Frames, _: &mut RowBuffer) -> Result<Results, TaskError> {
        Ok(Results::Values(Column::new(
            frames.iter().map(|frame| (self.0 + frame.end - frame.start) as i64).collect(),
            None,
        )))
    }

    fn first_needed(&self, _: Range<u64>) -> u64 {
        NO_POSITION
    }
}

impl Accumulator for Count {
    type Output = i64;

    fn add(&mut self, _: &Cursor, _: usize) {}

    fn remove(&mut self, _: &Cursor, _: usize) {}

    fn reset(&mut self, _: &Total) {}

    #[inline(always)]
    fn result(&mut self, rows: u64, _: Range<u64>, _: &mut RowBuffer) -> Result<Option<i64>, TaskError> {
        Ok(Some(rows as i64))
    }
}

impl WideSum {
    #[inline(always)]
    pub fn add(&mut self, value: i128) {
        let has_wrapped;
        (self.low, has_wrapped) = self.low.overflowing_add(value);
        if has_wrapped {
            self.wraps += value.signum() as i64;
        }
    }
}

impl DecimalSum {
    pub fn new(name: String) -> Self {
        Self { name, sum: WideSum::default() }
    }
}

impl Accumulator for DecimalSum {
    type Output = i128;

    #[inline(always)]
    fn add(&mut self, arguments: &Cursor, at: usize) {
        self.sum.add(arguments.number(0, at));
    }

    #[inline(always)]
    fn remove(&mut self, arguments: &Cursor, at: usize) {
        self.sum.add(arguments.number::<i128>(0, at).wrapping_neg());
    }

    fn reset(&mut self, outside: &Total) {
        self.sum = outside.decimal;
    }

    #[inline(always)]
    fn result(&mut self, rows: u64, _: Range<u64>, _: &mut RowBuffer) -> Result<Option<i128>, TaskError> {
        const LIMIT: u128 = 10u128.pow(DECIMAL128_MAX_PRECISION as u32);
        if self.sum.wraps != 0 || self.sum.low.unsigned_abs() >= LIMIT {
            return Err(
                Failure::data(format!("{} overflows: it needs more than 38 digits", self.name)).into()
            );
        }
        Ok((rows > 0).then_some(self.sum.low))
    }
}

impl DecimalMean {
    pub fn new(data_type: &DataType) -> Self {
        Self {
            scale: if let DataType::Decimal128(_, scale) = data_type { *scale } else { 0 },
            sum: WideSum::default(),
        }
    }
}

impl Accumulator for DecimalMean {
    type Output = f64;

    #[inline(always)]
    fn add(&mut self, arguments: &Cursor, at: usize) {
        self.sum.add(arguments.number(0, at));
    }

    #[inline(always)]
    fn remove(&mut self, arguments: &Cursor, at: usize) {
        self.sum.add(arguments.number::<i128>(0, at).wrapping_neg());
    }

    fn reset(&mut self, outside: &Total) {
        self.sum = outside.decimal;
    }

    #[inline(always)]
    fn result(&mut self, rows: u64, _: Range<u64>, _: &mut RowBuffer) -> Result<Option<f64>, TaskError> {
        let sum = i256::from_i128(self.sum.low).wrapping_add(i256::from_parts(0, self.sum.wraps.into()));
        Ok((rows > 0).then(|| decimal_mean(sum, rows, self.scale)))
    }
}

impl Accumulator for MovingAggregate {
    type Output = f64;

    #[inline(always)]
    fn add(&mut self, arguments: &Cursor, at: usize) {
        self.add(&[0, arguments.columns.len() - 1].map(|column| arguments.number(column, at)));
    }

    #[inline(always)]
    fn remove(&mut self, arguments: &Cursor, at: usize) {
        self.remove(&[0, arguments.columns.len() - 1].map(|column| arguments.number(column, at)));
    }

    fn reset(&mut self, outside: &Total) {
        match &outside.floats {
            Some(floats) => self.clone_from(floats),
            None => self.clear(),
        }
    }

    #[inline(always)]
    fn result(&mut self, _: u64, _: Range<u64>, _: &mut RowBuffer) -> Result<Option<f64>, TaskError> {
        Ok(Self::result(self))
    }
}

fn null_unless_true(conditions: Column) -> Column {
    let bytes = u8::unwrap(&conditions.values);
    let is_true = NullBuffer::new(BooleanBuffer::collect_bool(bytes.len(), |row| bytes[row] != 0));
    Column { nulls: NullBuffer::union(conditions.nulls.as_ref(), Some(&is_true)), ..conditions }
}

fn to_decimals(column: Column) -> Column {
    fn widen<T: Copy + Into<i128>>(integers: &[T]) -> Values {
        Values::I128(Vec::from_iter(integers.iter().map(|&integer| integer.into())).into())
    }
    let values = match column.values {
        Values::I8(integers) => widen(&integers),
        Values::I16(integers) => widen(&integers),
        Values::I32(integers) => widen(&integers),
        Values::I64(integers) => widen(&integers),
        Values::U8(integers) => widen(&integers),
        Values::U16(integers) => widen(&integers),
        Values::U32(integers) => widen(&integers),
        Values::U64(integers) => widen(&integers),
        decimals => decimals,
    };
    Column { values, ..column }
}

fn to_doubles(column: Column, data_type: &DataType) -> Result<Column, Failure> {
    let doubles = cast(&column.into_array(data_type), &DataType::Float64);
    Column::of(&doubles.map_err(|error| Failure::internal(error.to_string()))?, &DataType::Float64)
}
