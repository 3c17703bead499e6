//! What a window computes. Every `usize` is the position of an input column, so the plan computes keys, arguments and
//! the bounds of RANGE frames in a projection below the window.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};
use tidewater_aggregate::AggregateExpr;

use crate::query::ColumnDef;
use crate::ranks::Percentile;
use crate::scalar::Literal;

/// Its output has the input's columns, and then one for each call.
///
/// Rows whose `order` keys are equal are *peers*. They are put in the order of all their columns, so every run gives the
/// same answer. Floats in keys compare as in SQL, so the plan need not normalize them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowSpec {
    pub partition: Vec<usize>,
    pub order: Vec<SortColumn>,
    pub calls: Vec<WindowCall>,
    /// With this, every call must be [`WindowFunction::is_ranking`]. `DISTINCT ON` is a top 1 without calls.
    pub top: Option<PartitionTop>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortColumn {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// Keeps the rows of each partition whose `ranking` is at most `limit`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionTop {
    pub ranking: Ranking,
    pub limit: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ranking {
    RowNumber,
    Rank,
    DenseRank,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WindowCall {
    pub column: ColumnDef,
    pub function: WindowFunction,
    /// Only `Value`, `Aggregate` and `Percentile` read it.
    pub frame: Frame,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum WindowFunction {
    Ranking(Ranking),
    PercentRank,
    CumeDist,
    /// The number of tiles is at least 1.
    Ntile(u64),
    /// `lead`, or `lag` if the offset is negative. The default has the value's type, and may be NULL.
    Shift {
        value: usize,
        offset: i64,
        default: Literal,
        ignore_nulls: bool,
    },
    /// `first_value`, `nth_value` or `last_value`.
    Value {
        value: usize,
        row: FrameRow,
        ignore_nulls: bool,
    },
    /// Its arguments are input columns, which are NULL where its FILTER does not hold. `approx_count_distinct` is exact.
    Aggregate(AggregateExpr),
    /// The ascending, interpolated percentile of a DOUBLE. The fraction is in units of one over [`Percentile::ONE`].
    Percentile {
        value: usize,
        fraction: u64,
        distinct: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameRow {
    /// It counts from 1.
    Nth(u64),
    Last,
}

/// The rows from `start` to `end`, both included. It is empty if the end comes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    pub start: FrameBound,
    pub end: FrameBound,
}

/// A negative offset is PRECEDING, and zero is CURRENT ROW.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FrameBound {
    /// The partition's first row for a start, and its last row for an end.
    Unbounded,
    Rows(i64),
    /// An offset in groups of peers. CURRENT ROW in a RANGE frame is `Groups(0)` too.
    Groups(i64),
    /// An offset of a RANGE frame: the column that holds the first order key plus or minus that offset, in the key's
    /// type. It is NULL where the key is. As in Spark, a bound never moves backwards, even if that column does.
    Value(usize),
}

impl Frame {
    pub const WHOLE_PARTITION: Self = Self { start: FrameBound::Unbounded, end: FrameBound::Unbounded };
    /// The frame of a window with ORDER BY that names none.
    pub const UP_TO_PEERS: Self = Self { start: FrameBound::Unbounded, end: FrameBound::Groups(0) };
}

impl WindowSpec {
    pub fn output_columns(&self, input: &[ColumnDef]) -> Vec<ColumnDef> {
        input.iter().chain(self.calls.iter().map(|call| &call.column)).cloned().collect()
    }

    /// Visits the position of each input column that it reads.
    pub fn for_each_column(&mut self, mut visit: impl FnMut(&mut usize)) {
        self.partition.iter_mut().for_each(&mut visit);
        self.order.iter_mut().for_each(|key| visit(&mut key.column));
        self.calls.iter_mut().for_each(|call| call.for_each_column(&mut visit));
    }

    /// Whether a planner could have made this window for an input with these columns.
    pub fn fits(&self, input: &[ColumnDef]) -> bool {
        let mut are_within = true;
        self.clone().for_each_column(|column| are_within &= *column < input.len());
        let is_bound = |bound| match (bound, self.order.first()) {
            (FrameBound::Value(at), key) => {
                key.is_some_and(|key| input[key.column].data_type == input[at].data_type)
            }
            _ => true,
        };
        let is_call = |call: &WindowCall| {
            call.function.result_type(input).as_ref() == Some(&call.column.data_type.0)
                && is_bound(call.frame.start)
                && is_bound(call.frame.end)
                && (self.top.is_none() || call.function.is_ranking())
        };
        are_within && self.calls.iter().all(is_call)
    }
}

impl WindowCall {
    /// Visits the position of each input column that it reads.
    pub fn for_each_column(&mut self, mut visit: impl FnMut(&mut usize)) {
        use WindowFunction::*;
        match &mut self.function {
            Ranking(_) | PercentRank | CumeDist | Ntile(_) => {}
            Shift { value, .. } | Value { value, .. } | Percentile { value, .. } => visit(value),
            Aggregate(aggregate) => aggregate.arguments.iter_mut().for_each(&mut visit),
        }
        for bound in [&mut self.frame.start, &mut self.frame.end] {
            if let FrameBound::Value(column) = bound {
                visit(column);
            }
        }
    }
}

impl WindowFunction {
    /// Whether its value depends only on how many rows or groups of peers come before the row.
    pub fn is_ranking(&self) -> bool {
        matches!(self, Self::Ranking(_))
    }

    /// Returns `None` if its arguments are not valid. Its columns must be among `input`.
    pub fn result_type(&self, input: &[ColumnDef]) -> Option<DataType> {
        let type_of = |column: &usize| input[*column].data_type.0.clone();
        match self {
            Self::Ranking(_) => Some(DataType::Int64),
            Self::PercentRank | Self::CumeDist => Some(DataType::Float64),
            Self::Ntile(tiles) => (*tiles > 0).then_some(DataType::Int64),
            Self::Shift { value, default, .. } => {
                Some(default.value().ok()?.data_type()).filter(|it| *it == type_of(value))
            }
            Self::Value { value, row, .. } => (*row != FrameRow::Nth(0)).then(|| type_of(value)),
            Self::Aggregate(aggregate) => {
                aggregate.checked_result_type(&Vec::from_iter(input.iter().map(ColumnDef::field)))
            }
            Self::Percentile { value, fraction, .. } => {
                Some(type_of(value)).filter(|it| *it == DataType::Float64 && *fraction <= Percentile::ONE)
            }
        }
    }
}
