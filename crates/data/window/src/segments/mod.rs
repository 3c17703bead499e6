//! Lets several tasks compute one large partition, by cutting it into *segments* of its order.
//!
//! A segment needs little from the rest of its partition, and the producers of its rows can send that along. So the
//! segments do not wait for each other. Each producer sends each segment these *carries*, about its own rows only:
//!
//! - The counts and exact sums of its rows before the segment, and of those after it.
//! - Copies of the few rows that a frame could read: the nearest ones, the first and the last, the least and the greatest.
//!
//! The segment is then computed together with the copies, as a partition whose counts and sums do not start at zero.
//! Carries depend only on the multiset of a producer's rows, so all of its attempts send the same.

mod totals;
mod writer;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use tidewater_batch::Order;
use tidewater_expr::relation::{
    Frame, FrameBound, FrameRow, Ranking, WindowCall, WindowFunction, WindowSpec,
};
use tidewater_sort::RowOrder;

pub(crate) use self::totals::{Outside, Terms, Total};
pub use self::writer::CarryWriter;
use crate::function::{self, Extreme};
use crate::operator::sort_keys;

/// A window that reads rows from further away than this is not cut.
const MAX_REACH_ROWS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Carry {
    EarlierRows,
    LaterRows,
    /// The rows of these two have a binary column for each call.
    EarlierTotals,
    LaterTotals,
}

impl Carry {
    pub const ALL: [Self; 4] = [Self::EarlierRows, Self::LaterRows, Self::EarlierTotals, Self::LaterTotals];

    pub fn schema(self, spec: &WindowSpec, input: &SchemaRef) -> SchemaRef {
        match self {
            Self::EarlierRows | Self::LaterRows => input.clone(),
            _ => Schema::new(vec![Field::new("", DataType::Binary, true); spec.calls.len()]).into(),
        }
    }
}

/// How the partitions of a window can be cut.
pub struct Segmentation {
    /// The rows that it takes for equal must stay in one segment.
    pub order: RowOrder,
    picks: Vec<Pick>,
    divides_peers: bool,
}

/// Some rows that a segment needs: the first in some order, among those on one side of it.
#[derive(Clone, PartialEq)]
struct Pick {
    order: Vec<(usize, Order)>,
    count: u64,
    /// Rows with a NULL in one of these columns are passed over.
    required: Vec<usize>,
    sides: Vec<Carry>,
}

impl Segmentation {
    /// It is `None` if a call needs more than carries can give, as `dense_rank` and a RANGE frame with an offset do.
    pub fn of(spec: &WindowSpec, input: &Schema) -> Option<Self> {
        let spec = with_explicit_frames(spec);
        let order = RowOrder::new(input, &sort_keys(&spec)).without_first(spec.partition.len());
        let mut picks = Vec::<Pick>::new();
        for pick in spec.calls.iter().map(|call| picks_of(call, &order)).collect::<Option<Vec<_>>>()?.concat()
        {
            match picks
                .iter_mut()
                .find(|it| (&it.order, &it.required, &it.sides) == (&pick.order, &pick.required, &pick.sides))
            {
                Some(alike) => alike.count = alike.count.max(pick.count),
                None if pick.count > 0 => picks.push(pick),
                None => {}
            }
        }
        let needs_peers = spec.calls.iter().any(needs_peers);
        let order = if needs_peers { order.without_tie_breaker() } else { order };
        let is_possible = spec.top.is_none()
            && !order.columns().is_empty()
            && picks.iter().all(|it| it.count <= MAX_REACH_ROWS);
        is_possible.then_some(Self { order, picks, divides_peers: !needs_peers })
    }

    pub(crate) fn copies_peers(&self) -> bool {
        self.divides_peers && !self.picks.is_empty()
    }

    /// The least memory with which a producer can find its carries. It sorts whole rows for each pick.
    pub fn min_memory(&self, columns: usize, row_bytes: usize) -> usize {
        const SORTER_BYTES: usize = 16 << 10;
        const SORTER_BYTES_PER_COLUMN: usize = 512;
        const MIN_SORTED_ROWS: usize = 8;
        self.picks.len() * (SORTER_BYTES + columns * SORTER_BYTES_PER_COLUMN + MIN_SORTED_ROWS * row_bytes)
    }

    /// With more segments than this, a producer would send too many rows and sums as the carries of a window with these calls.
    pub fn max_segments(&self, calls: usize) -> u64 {
        const MAX_CARRIES: u64 = 32 << 10;
        MAX_CARRIES / (1 + self.carried_rows() + calls as u64)
    }

    /// The most rows that one producer copies for one segment.
    pub fn carried_rows(&self) -> u64 {
        self.picks.iter().map(|pick| pick.count * pick.sides.len() as u64).sum()
    }
}

/// Without an order, all rows are peers. A frame that ends at them is then unbounded, which lets the peers be divided.
pub(crate) fn with_explicit_frames(spec: &WindowSpec) -> WindowSpec {
    let mut spec = spec.clone();
    for bound in spec.calls.iter_mut().flat_map(|call| [&mut call.frame.start, &mut call.frame.end]) {
        if spec.order.is_empty() && *bound == FrameBound::Groups(0) {
            *bound = FrameBound::Unbounded;
        }
    }
    spec
}

fn needs_peers(call: &WindowCall) -> bool {
    use WindowFunction::*;
    match call.function {
        Ranking(self::Ranking::RowNumber) | Ntile(_) | Shift { .. } => false,
        Ranking(_) | PercentRank | CumeDist => true,
        _ => [call.frame.start, call.frame.end].iter().any(|bound| matches!(bound, FrameBound::Groups(_))),
    }
}

fn picks_of(call: &WindowCall, order: &RowOrder) -> Option<Vec<Pick>> {
    use Carry::{EarlierRows, LaterRows};
    let reverse = |&(at, it): &(usize, Order)| {
        (at, Order { descending: !it.descending, nulls_first: !it.nulls_first, ..it })
    };
    let first = |count, required: &[usize], sides: &[Carry]| Pick {
        order: order.columns().to_vec(),
        count,
        required: required.to_vec(),
        sides: sides.to_vec(),
    };
    let last = |count, required: &[usize], sides: &[Carry]| Pick {
        order: order.columns().iter().map(reverse).collect(),
        ..first(count, required, sides)
    };
    let unless_null = |value, ignore_nulls: bool| Vec::from_iter(ignore_nulls.then_some(value));
    let reach = match call.function {
        WindowFunction::Ranking(Ranking::DenseRank) => return None,
        WindowFunction::Shift { value, offset, ignore_nulls, .. } => {
            let required = &unless_null(value, ignore_nulls);
            let count = offset.unsigned_abs();
            return Some(vec![if offset < 0 {
                last(count, required, &[EarlierRows])
            } else {
                first(count, required, &[LaterRows])
            }]);
        }
        WindowFunction::Value { .. } | WindowFunction::Aggregate(_) | WindowFunction::Percentile { .. } => {
            reach_of(call.frame)?
        }
        _ => return Some(Vec::new()),
    };
    let mut picks = vec![last(reach, &[], &[EarlierRows]), first(reach, &[], &[LaterRows])];
    let both = &[EarlierRows, LaterRows];
    match &call.function {
        _ if call.frame.start != FrameBound::Unbounded && call.frame.end != FrameBound::Unbounded => {}
        &WindowFunction::Value { value, row, ignore_nulls } => {
            let count = reach.saturating_add(if let FrameRow::Nth(nth) = row { nth } else { 1 });
            let required = &unless_null(value, ignore_nulls);
            picks.extend([first(count, required, both), last(count, required, both)]);
        }
        WindowFunction::Aggregate(aggregate) if !function::sorts_values(call) => {
            if let Some(extreme) = Extreme::named(aggregate.function.name(), &aggregate.arguments) {
                let order = [&extreme.order(), order.columns()].concat();
                picks.push(Pick { order, ..first(reach + 1, extreme.required_columns(), both) });
            }
        }
        _ => return None,
    }
    Some(picks)
}

/// How many rows a bounded end of the frame can lie beyond the segment.
fn reach_of(frame: Frame) -> Option<u64> {
    let reach = |bound, next_group| match bound {
        FrameBound::Unbounded | FrameBound::Groups(0) => Some(0),
        FrameBound::Groups(offset) if offset == next_group => Some(0),
        FrameBound::Rows(offset) => Some(offset.unsigned_abs()),
        FrameBound::Groups(_) | FrameBound::Value(_) => None,
    };
    Some(reach(frame.start, 1)?.max(reach(frame.end, -1)?))
}
