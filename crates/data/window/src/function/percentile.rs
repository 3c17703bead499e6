//! The exact percentile of a moving frame.
//!
//! It counts each distinct value within a *band*, which at first has all values. If those are too many, it sorts the frame
//! and narrows the band to the values around the percentile. A row moves the percentile by at most one rank, so the frame
//! is sorted again only after many rows.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::{Range, RangeInclusive};

use arrow::datatypes::DataType;
use tidewater_batch::{Rows, Value, Workspace};
use tidewater_expr::Percentile;
use tidewater_types::TaskError;

use super::occurrences::ascending;
use super::sliding::Accumulator;
use crate::buffer::{Cursor, RowBuffer};
use crate::segments::Total;

/// A node of a B-tree is at least half full, and a new tree is made from a list.
const BYTES_PER_VALUE: usize = 3 * size_of::<(u64, u64)>();
const ALL_VALUES: RangeInclusive<u64> = 0..=u64::MAX;
/// No double has this digit.
const NO_VALUES: RangeInclusive<u64> = 0..=0;

pub struct MovingPercentile<'a> {
    column: usize,
    fraction: u64,
    is_distinct: bool,
    /// Half of it is for the counts, and half for sorting.
    workspace: Workspace<'a>,
    band: RangeInclusive<u64>,
    /// The number of rows with each value of the band, by its digit.
    counts: BTreeMap<u64, u64>,
    /// A value of the band, from which the next search starts, and the number of rows below it.
    pivot: u64,
    rows_below: u64,
}

impl<'a> MovingPercentile<'a> {
    pub fn new(column: usize, fraction: u64, is_distinct: bool, workspace: Workspace<'a>) -> Self {
        Self {
            column,
            fraction,
            is_distinct,
            workspace,
            band: ALL_VALUES,
            counts: BTreeMap::new(),
            pivot: 0,
            rows_below: 0,
        }
    }

    fn clear(&mut self) {
        self.counts.clear();
        (self.band, self.pivot, self.rows_below) = (ALL_VALUES, 0, 0);
    }

    fn max_values(&self) -> usize {
        self.workspace.memory() / 2 / BYTES_PER_VALUE
    }

    fn value_at(&mut self, rank: u64, frame: &Range<u64>, buffer: &mut RowBuffer) -> Result<f64, TaskError> {
        if self.select(rank).is_none() {
            self.center_band(rank, frame.clone(), buffer)?;
            self.select(rank).expect("the band is around this rank");
        }
        let is_negative = self.pivot >> 63 == 0;
        Ok(f64::from_bits(if is_negative { !self.pivot } else { self.pivot ^ 1 << 63 }))
    }

    /// Moves the pivot to the value that has `rank` rows before it, if that is in the band.
    fn select(&mut self, rank: u64) -> Option<()> {
        let mut below = self.counts.range(..self.pivot);
        while self.rows_below > rank {
            let (&value, count) = below.next_back()?;
            (self.pivot, self.rows_below) = (value, self.rows_below - count);
        }
        let mut rows_below = self.rows_below;
        self.counts.range(self.pivot..).find_map(|(&value, count)| {
            (self.pivot, self.rows_below) = (value, rows_below);
            rows_below += count;
            (rank < rows_below).then_some(())
        })
    }

    fn center_band(&mut self, rank: u64, frame: Range<u64>, buffer: &mut RowBuffer) -> Result<(), TaskError> {
        let workspace = self.workspace.with_memory(self.workspace.memory() / 2);
        let mut sorter = ascending(&[DataType::Float64], 1, &workspace)?;
        buffer.for_each_slice(self.column, frame, |_, values| {
            sorter.push_rows(Rows { count: values.rows(), columns: vec![values] })
        })?;
        let mut sorted = sorter.finish()?;
        self.clear();
        let side = self.max_values() / 4;
        let mut counts: VecDeque<(u64, u64)> = VecDeque::new();
        let mut rows = 0;
        let mut greatest = u64::MAX;
        'values: while let Some(Rows { columns, .. }) = sorted.next_rows(workspace.batch_limit())? {
            let values = f64::unwrap(&columns[0].values)
                .iter()
                .enumerate()
                .filter(|&(row, _)| !columns[0].is_null(row));
            for value in values.map(|(_, value)| value.digit(0)) {
                if let Some((_, count)) = counts.back_mut().filter(|last| last.0 == value) {
                    *count += u64::from(!self.is_distinct);
                    rows += u64::from(!self.is_distinct);
                    continue;
                }
                if rows <= rank && counts.len() == side {
                    let (dropped, count) = counts.pop_front().expect("the band has room for some values");
                    (self.pivot, self.rows_below) = (dropped + 1, self.rows_below + count);
                } else if counts.len() == 2 * side {
                    greatest = value - 1;
                    break 'values;
                }
                counts.push_back((value, 1));
                rows += 1;
            }
        }
        (self.band, self.counts) = (self.pivot..=greatest, counts.into_iter().collect());
        Ok(())
    }
}

impl Accumulator for MovingPercentile<'_> {
    type Output = f64;
    const READS_FRAME: bool = true;

    fn add(&mut self, arguments: &Cursor, at: usize) {
        let value = arguments.number::<f64>(0, at).digit(0);
        self.rows_below += u64::from(value < self.pivot);
        if self.band.contains(&value) {
            *self.counts.entry(value).or_default() += 1;
        }
        if self.counts.len() > self.max_values() {
            self.clear();
            self.band = NO_VALUES;
        }
    }

    fn remove(&mut self, arguments: &Cursor, at: usize) {
        let value = arguments.number::<f64>(0, at).digit(0);
        self.rows_below -= u64::from(value < self.pivot);
        match self.counts.entry(value) {
            Entry::Occupied(last) if *last.get() == 1 => drop(last.remove()),
            Entry::Occupied(mut count) => *count.get_mut() -= 1,
            Entry::Vacant(_) => {}
        }
    }

    fn reset(&mut self, _: &Total) {
        self.clear();
    }

    fn result(
        &mut self,
        rows: u64,
        frame: Range<u64>,
        buffer: &mut RowBuffer,
    ) -> Result<Option<f64>, TaskError> {
        let Some(last_rank) = rows.checked_sub(1) else { return Ok(None) };
        let position = u128::from(self.fraction) * u128::from(last_rank);
        let rank = (position / u128::from(Percentile::ONE)) as u64;
        let remainder = (position % u128::from(Percentile::ONE)) as u64;
        let near = self.value_at(rank, &frame, buffer)?;
        let far = if remainder > 0 { self.value_at(rank + 1, &frame, buffer)? } else { near };
        let share = |units: u64| units as f64 / Percentile::ONE as f64;
        let is_between = remainder > 0 && far != near;
        Ok(Some(if is_between {
            near * share(Percentile::ONE - remainder) + far * share(remainder)
        } else {
            near
        }))
    }
}
