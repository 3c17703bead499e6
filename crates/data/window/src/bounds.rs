//! Finds where each row's frame starts or ends.

use std::cmp::Ordering;

use tidewater_batch::{Order, Rows};
use tidewater_expr::relation::{FrameBound, SortColumn};
use tidewater_sort::{NEW_GROUP, NEW_PARTITION};
use tidewater_types::TaskError;

use crate::buffer::{Cursor, RowBuffer};

/// The rows whose results are being computed.
pub struct Chunk<'a> {
    /// The position of the first.
    pub start: u64,
    pub rows: &'a Rows,
    pub marks: &'a [u8],
}

/// One end of a frame. It gives the position of the frame's first row, or the one after its last.
pub struct Bound {
    pub bound: FrameBound,
    pub is_end: bool,
    /// One for each row of the latest chunk.
    pub positions: Vec<u64>,
    position: u64,
    /// How many groups of peers `position` is ahead of the current row.
    groups_ahead: i64,
    marks: Cursor,
    key: Option<(Cursor, Order)>,
}

impl Bound {
    /// `marks` is the buffer's column that says where partitions and groups begin.
    pub fn new(bound: FrameBound, is_end: bool, marks: usize, key: Option<&SortColumn>) -> Self {
        let key = key.map(|&SortColumn { column, descending, nulls_first }| {
            (Cursor::new(&[column]), Order { descending, nulls_first, is_bitwise: false })
        });
        Self {
            bound,
            is_end,
            positions: Vec::new(),
            position: 0,
            groups_ahead: 0,
            marks: Cursor::new(&[marks]),
            key,
        }
    }

    /// The earliest row before the next chunk that it will read, if any.
    pub fn first_needed(&self) -> Option<u64> {
        matches!(self.bound, FrameBound::Groups(_) | FrameBound::Value(_)).then_some(self.position)
    }

    pub fn advance(&mut self, chunk: &Chunk, buffer: &mut RowBuffer) -> Result<(), TaskError> {
        let mut positions = std::mem::take(&mut self.positions);
        positions.resize(chunk.marks.len(), 0);
        let rows = (chunk.start..).zip(chunk.marks).zip(&mut positions);
        let mut rows = rows.map(|((row, &mark), found)| (row, mark, found));
        let past = i64::from(self.is_end);
        match self.bound {
            FrameBound::Unbounded if !self.is_end => {
                rows.for_each(|(row, mark, found)| *found = self.enter(row, mark))
            }
            FrameBound::Rows(offset) if offset <= -past => rows.for_each(|(row, mark, found)| {
                *found = self.enter(row, mark).max(row.saturating_add_signed(offset + past));
            }),
            FrameBound::Unbounded | FrameBound::Rows(_) => {
                let offset = if let FrameBound::Rows(offset) = self.bound {
                    offset.saturating_add(past)
                } else {
                    i64::MAX
                };
                for (row, mark, found) in rows {
                    *found = self.move_to_row(row, mark, row.saturating_add_signed(offset), buffer)?;
                }
            }
            FrameBound::Groups(offset) => {
                for (row, mark, found) in rows {
                    *found = self.move_by_groups(row, mark, offset.saturating_add(past), buffer)?;
                }
            }
            FrameBound::Value(column) => rows.try_for_each(|(row, mark, found)| {
                self.move_to_value(row, mark, chunk, column, buffer).map(|position| *found = position)
            })?,
        }
        self.positions = positions;
        Ok(())
    }

    /// Moves to the start of the row's partition if that is a new one.
    #[inline(always)]
    fn enter(&mut self, row: u64, mark: u8) -> u64 {
        self.position = std::hint::select_unpredictable(mark == NEW_PARTITION, row, self.position);
        self.position
    }

    #[inline(always)]
    fn mark(&mut self, buffer: &mut RowBuffer) -> Result<u8, TaskError> {
        Ok(self.marks.try_seek(buffer, self.position)?.map_or(NEW_PARTITION, |at| self.marks.number(0, at)))
    }

    /// Whether `position` has not yet left the partition of a row.
    #[inline(always)]
    fn is_inside(&mut self, row: u64, buffer: &mut RowBuffer) -> Result<bool, TaskError> {
        Ok(self.position <= row || self.mark(buffer)? != NEW_PARTITION)
    }

    #[inline(always)]
    fn move_to_row(
        &mut self,
        row: u64,
        mark: u8,
        target: u64,
        buffer: &mut RowBuffer,
    ) -> Result<u64, TaskError> {
        self.enter(row, mark);
        while self.position < target && self.is_inside(row, buffer)? {
            self.position += 1;
        }
        Ok(self.position)
    }

    #[inline(always)]
    fn move_by_groups(
        &mut self,
        row: u64,
        mark: u8,
        offset: i64,
        buffer: &mut RowBuffer,
    ) -> Result<u64, TaskError> {
        self.enter(row, mark);
        self.groups_ahead = if mark == NEW_PARTITION { 0 } else { self.groups_ahead - i64::from(mark) };
        while self.groups_ahead < offset && self.is_inside(row, buffer)? {
            self.position += 1;
            self.groups_ahead += i64::from(self.mark(buffer)? & NEW_GROUP);
        }
        Ok(self.position)
    }

    fn move_to_value(
        &mut self,
        row: u64,
        mark: u8,
        chunk: &Chunk,
        column: usize,
        buffer: &mut RowBuffer,
    ) -> Result<u64, TaskError> {
        self.enter(row, mark);
        let stop = if self.is_end { Ordering::Greater } else { Ordering::Equal };
        while self.is_inside(row, buffer)? {
            let (key, order) = self.key.as_mut().expect("a RANGE frame with an offset has a key");
            let at = key.seek(buffer, self.position)?;
            if key.columns[0].compare(at, &chunk.rows.columns[column], (row - chunk.start) as usize, *order)
                >= stop
            {
                break;
            }
            self.position += 1;
        }
        Ok(self.position)
    }
}
