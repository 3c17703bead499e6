//! An order of rows.

use std::cmp::Ordering;

use arrow::datatypes::Schema;
use tidewater_batch::{Order, Rows};
use tidewater_expr::relation::SortColumn;

#[derive(Clone)]
pub struct RowOrder {
    pub(crate) columns: Vec<(usize, Order)>,
    /// How many of the columns are keys. The others only break ties.
    pub(crate) key_count: usize,
}

impl RowOrder {
    /// Orders rows by some keys, and then by all columns.
    pub fn new(schema: &Schema, keys: &[SortColumn]) -> Self {
        let of_key = |key: &SortColumn| {
            (
                key.column,
                Order { descending: key.descending, nulls_first: key.nulls_first, is_bitwise: false },
            )
        };
        let can_differ = |&at: &usize| {
            schema.field(at).data_type().is_floating() || keys.iter().all(|key| key.column != at)
        };
        let others = (0..schema.fields().len()).filter(can_differ);
        let others = others.map(|at| (at, Order { descending: false, nulls_first: true, is_bitwise: true }));
        Self { columns: keys.iter().map(of_key).chain(others).collect(), key_count: keys.len() }
    }

    /// Orders rows by just these columns.
    pub fn of(columns: Vec<(usize, Order)>) -> Self {
        Self { key_count: columns.len(), columns }
    }

    pub fn columns(&self) -> &[(usize, Order)] {
        &self.columns
    }

    /// The order among rows that agree in the first keys.
    pub fn without_first(mut self, keys: usize) -> Self {
        Self { columns: self.columns.split_off(keys), key_count: self.key_count - keys }
    }

    pub fn without_tie_breaker(mut self) -> Self {
        self.columns.truncate(self.key_count);
        self
    }

    #[inline]
    pub fn compare(&self, rows: &Rows, row: usize, others: &Rows, other: usize) -> Ordering {
        self.compare_from(0, rows, row, others, other)
    }

    /// Compares rows that are equal in the order's columns before `first`.
    #[inline]
    pub(crate) fn compare_from(
        &self,
        first: usize,
        rows: &Rows,
        row: usize,
        others: &Rows,
        other: usize,
    ) -> Ordering {
        let by =
            |&(at, order): &(usize, Order)| rows.columns[at].compare(row, &others.columns[at], other, order);
        self.columns[first..].iter().map(by).find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}
