//! The functions that give the value of another row. Each is the nth value from one end of some frame.

use std::ops::Range;

use arrow::array::ArrayRef;
use tidewater_expr::Literal;
use tidewater_expr::relation::{Frame, FrameBound, FrameRow};
use tidewater_types::{Failure, TaskError};

use super::{Evaluator, Frames, Results};
use crate::bounds::Chunk;
use crate::buffer::{Cursor, NO_POSITION, RowBuffer};
use crate::gather::Gather;

struct NthValue {
    column: usize,
    /// It counts from 1.
    nth: u64,
    is_from_end: bool,
    default: Option<ArrayRef>,
    /// It exists with IGNORE NULLS.
    counter: Option<ValueCounter>,
}

/// The number of values in some rows of the frame.
struct ValueCounter {
    rows: Range<u64>,
    values: u64,
    first: Cursor,
    last: Cursor,
}

pub fn of_frame(column: usize, row: FrameRow, ignore_nulls: bool) -> Box<dyn Evaluator> {
    let nth = if let FrameRow::Nth(nth) = row { nth } else { 1 };
    let counter = ignore_nulls.then(|| ValueCounter::new(column));
    Box::new(NthValue { column, nth, is_from_end: row == FrameRow::Last, default: None, counter })
}

pub fn shift(
    column: usize,
    offset: i64,
    default: &Literal,
    ignore_nulls: bool,
) -> Result<(Frame, Box<dyn Evaluator>), Failure> {
    use FrameBound::{Rows, Unbounded};
    let default = default
        .value()
        .and_then(|value| value.to_array())
        .map_err(|error| Failure::internal(error.to_string()))?;
    let counter = (ignore_nulls && offset != 0).then(|| ValueCounter::new(column));
    let (start, end, nth) = match (&counter, offset) {
        (None, _) => (Rows(offset), Rows(offset), 1),
        (Some(_), ..0) => (Unbounded, Rows(-1), offset.unsigned_abs()),
        (Some(_), _) => (Rows(1), Unbounded, offset.unsigned_abs()),
    };
    let default = Some(default).filter(|default| default.logical_null_count() == 0);
    Ok((Frame { start, end }, Box::new(NthValue { column, nth, is_from_end: offset < 0, default, counter })))
}

impl Evaluator for NthValue {
    fn evaluate(&mut self, _: &Chunk, frames: Frames, buffer: &mut RowBuffer) -> Result<Results, TaskError> {
        let Self { nth, is_from_end, .. } = *self;
        let among_all_rows = |frame: Range<u64>| {
            let position =
                if is_from_end { frame.end.wrapping_sub(nth) } else { frame.start.wrapping_add(nth - 1) };
            if frame.end - frame.start < nth { NO_POSITION } else { position }
        };
        let positions = match &mut self.counter {
            None => frames.iter().map(among_all_rows).collect(),
            Some(counter) => frames
                .iter()
                .map(|frame| counter.find(nth, is_from_end, frame, buffer))
                .collect::<Result<_, _>>()?,
        };
        Ok(Results::OfRows(Gather { column: self.column, positions, default: self.default.clone() }))
    }

    fn first_needed(&self, frame: Range<u64>) -> u64 {
        match &self.counter {
            Some(counter) => counter.rows.start,
            None if self.is_from_end => frame.end.saturating_sub(self.nth),
            None => frame.start,
        }
    }
}

impl ValueCounter {
    fn new(column: usize) -> Self {
        Self { rows: 0..0, values: 0, first: Cursor::new(&[column]), last: Cursor::new(&[column]) }
    }

    /// Moves the rows so that they reach from one end of the frame to the nth value, and returns that value's position.
    fn find(
        &mut self,
        nth: u64,
        is_from_end: bool,
        frame: Range<u64>,
        buffer: &mut RowBuffer,
    ) -> Result<u64, TaskError> {
        if frame.start >= self.rows.end {
            (self.rows, self.values) = (frame.start..frame.start, 0);
        }
        while self.rows.start < frame.start {
            self.drop_first(buffer)?;
        }
        while self.rows.end < frame.end && (is_from_end || self.values < nth) {
            self.values += u64::from(self.last.has_value(buffer, self.rows.end)?);
            self.rows.end += 1;
        }
        while is_from_end
            && !self.rows.is_empty()
            && (self.values > nth || !self.first.has_value(buffer, self.rows.start)?)
        {
            self.drop_first(buffer)?;
        }
        Ok(match self.values == nth {
            false => NO_POSITION,
            true if is_from_end => self.rows.start,
            true => self.rows.end - 1,
        })
    }

    fn drop_first(&mut self, buffer: &mut RowBuffer) -> Result<(), TaskError> {
        self.values -= u64::from(self.first.has_value(buffer, self.rows.start)?);
        self.rows.start += 1;
        Ok(())
    }
}
