//! The counts and sums of rows that lie outside a segment.

use arrow::datatypes::Schema;
use tidewater_aggregate::MovingAggregate;
use tidewater_batch::{Column, Rows, Value};
use tidewater_expr::relation::{Frame, FrameBound, WindowCall, WindowFunction};
use tidewater_types::Failure;

use crate::function::{Summation, WideSum};

/// The rows that count for one call, and their sums.
#[derive(Clone, Default)]
pub struct Total {
    pub rows: u64,
    pub decimal: WideSum,
    pub floats: Option<MovingAggregate>,
}

/// For each call, the total of the partition's earlier rows and of its later ones, apart from those that the segment has
/// copies of.
pub struct Outside {
    pub earlier: Vec<Total>,
    pub later: Vec<Total>,
}

/// The arguments of a call in some rows, as its total adds them up.
pub struct Terms {
    summation: Summation,
    columns: Vec<Column>,
}

impl Terms {
    /// A call that needs no sums counts every row.
    pub fn of(call: &WindowCall, input: &Schema, rows: &Rows) -> Result<Self, Failure> {
        let is_unbounded =
            call.frame.start == FrameBound::Unbounded || call.frame.end == FrameBound::Unbounded;
        if let (WindowFunction::Aggregate(aggregate), true) = (&call.function, is_unbounded)
            && let Some(summation) = Summation::of(aggregate, input)
        {
            let convert =
                |&at: &usize| summation.convert(rows.columns[at].clone(), input.field(at).data_type());
            return Ok(Self {
                columns: aggregate.arguments.iter().map(convert).collect::<Result<_, _>>()?,
                summation,
            });
        }
        Ok(Self { summation: Summation::Count, columns: Vec::new() })
    }

    pub fn zero(self) -> Total {
        Total {
            floats: if let Summation::Floats(zero) = self.summation { Some(zero) } else { None },
            ..Total::default()
        }
    }

    /// Adds a row if `sign` is 1, and removes it if that is -1. A row may be removed before it is added.
    #[inline]
    pub fn change(&self, total: &mut Total, row: usize, sign: i64) {
        if self.columns.iter().any(|column| column.is_null(row)) {
            return;
        }
        total.rows = total.rows.wrapping_add_signed(sign);
        if let Some(floats) = &mut total.floats {
            floats.change(
                &[0, self.columns.len() - 1].map(|at| f64::unwrap(&self.columns[at].values)[row]),
                sign,
            );
        } else if matches!(self.summation, Summation::Decimals) {
            total.decimal.add(i128::unwrap(&self.columns[0].values)[row].wrapping_mul(sign.into()));
        }
    }
}

impl Total {
    pub fn merge(&mut self, other: &Self) {
        self.merge_encoded(&other.encode());
    }

    /// Equal totals have equal encodings.
    pub fn encode(&self) -> Vec<u8> {
        let floats = self.floats.as_ref().map_or(Vec::new(), MovingAggregate::state);
        [
            &self.rows.to_le_bytes()[..],
            &self.decimal.low.to_le_bytes(),
            &self.decimal.wraps.to_le_bytes(),
            &floats,
        ]
        .concat()
    }

    pub fn merge_encoded(&mut self, encoded: &[u8]) {
        let (rows, encoded) = encoded.split_first_chunk().expect("a total is whole");
        let (low, encoded) = encoded.split_first_chunk().expect("a total is whole");
        let (wraps, encoded) = encoded.split_first_chunk().expect("a total is whole");
        self.rows = self.rows.wrapping_add(u64::from_le_bytes(*rows));
        self.decimal.add(i128::from_le_bytes(*low));
        self.decimal.wraps += i64::from_le_bytes(*wraps);
        self.floats.iter_mut().for_each(|floats| floats.merge(encoded));
    }

    /// The part of the rows outside a segment that is in every frame.
    pub fn within(frame: Frame, [earlier, later]: [&Self; 2]) -> Option<Self> {
        let sides = [(frame.start, earlier), (frame.end, later)].into_iter();
        sides.filter(|(bound, _)| *bound == FrameBound::Unbounded).map(|(_, total)| total.clone()).reduce(
            |mut both, later| {
                both.merge(&later);
                both
            },
        )
    }
}

impl Outside {
    pub fn nothing(calls: &[WindowCall], input: &Schema, layout: &Rows) -> Result<Self, Failure> {
        let zeros = calls
            .iter()
            .map(|call| Ok(Terms::of(call, input, layout)?.zero()))
            .collect::<Result<Vec<_>, Failure>>()?;
        Ok(Self { earlier: zeros.clone(), later: zeros })
    }
}
