//! Divides an order into ranges, so that each can be sorted by a task of its own.
//!
//! A *bound* is the first digits of a row's place in the order, as bytes that compare as the rows do. It includes the
//! tie-breaker, so even rows with equal keys can be divided.

use std::ops::ControlFlow;

use tidewater_batch::{Order, Rows, Strings, Value, match_values};

use crate::keys::RowOrder;

const MAX_BOUND_BYTES: usize = 256;

pub struct RangeBounds {
    order: RowOrder,
    /// For each position, that digit of each bound. It is `None` after the bound's end.
    digits: Vec<Vec<Option<u64>>>,
    count: usize,
}

impl RowOrder {
    /// The bound of a range that starts with this row.
    pub fn bound_at(&self, rows: &Rows, row: usize) -> Vec<u8> {
        let mut bound = Vec::new();
        let _ = self.for_each_digit(rows, row, |digit| {
            bound.extend(digit.to_be_bytes());
            if bound.len() < MAX_BOUND_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        bound
    }

    #[inline(always)]
    fn for_each_digit(
        &self,
        rows: &Rows,
        row: usize,
        mut visit: impl FnMut(u64) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        fn digits_of<T: Value>(value: T, order: Order) -> impl Iterator<Item = u64> {
            (0..T::digits(order.is_bitwise)).map(move |position| value.digit(position))
        }
        for &(column, order) in &self.columns {
            let column = &rows.columns[column];
            let flip = if order.descending { u64::MAX } else { 0 };
            visit((column.is_null(row) != order.nulls_first).into())?;
            if column.is_null(row) {
                continue;
            }
            match_values!(&column.values,
                numbers => digits_of(numbers[row], order).try_for_each(|digit| visit(digit ^ flip))?,
                strings => for digit in (0..).map(|position| strings.digit(row, position)) {
                    visit(digit ^ flip)?;
                    if !Strings::goes_on_after(digit) {
                        break;
                    }
                },
            );
        }
        ControlFlow::Continue(())
    }
}

impl RangeBounds {
    /// The bounds are in ascending order. Any bytes are valid, and those from [`RowOrder::bound_at`] divide rows well.
    pub fn new(order: RowOrder, bounds: &[impl AsRef<[u8]>]) -> Self {
        let bounds = Vec::from_iter(bounds.iter().map(|bound| bound.as_ref().as_chunks().0));
        let longest = bounds
            .iter()
            .map(|bound| bound.len())
            .fold(0, usize::max)
            .min(MAX_BOUND_BYTES / size_of::<u64>());
        let at = |position: usize| {
            bounds.iter().map(|bound| bound.get(position).copied().map(u64::from_be_bytes)).collect()
        };
        Self { order, digits: (0..longest).map(at).collect(), count: bounds.len() }
    }

    /// The range of each row, which is the number of bounds that do not come after it.
    pub fn ranges(&self, rows: &Rows) -> Vec<u32> {
        (0..rows.count).map(|row| self.range_of(rows, row)).collect()
    }

    #[inline]
    pub fn range_of(&self, rows: &Rows, row: usize) -> u32 {
        let mut tied = 0..self.count;
        let mut positions = self.digits.iter();
        let _ = self.order.for_each_digit(rows, row, |digit| {
            let digit = Some(digit);
            let Some(digits @ [first, ..]) = positions.next().map(|digits| &digits[tied.clone()]) else {
                return ControlFlow::Break(());
            };
            if *first != digit || digits[digits.len() - 1] != digit {
                let before = digits.partition_point(|&other| other < digit);
                tied.start += before;
                if digits.get(before) != Some(&digit) {
                    tied.end = tied.start;
                    return ControlFlow::Break(());
                }
                tied.end = tied.start + digits[before..].partition_point(|&other| other == digit);
            }
            ControlFlow::Continue(())
        });
        tied.end as u32
    }
}
