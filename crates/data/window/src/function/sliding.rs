//! Follows a frame with an aggregate from which rows can be removed.

use std::ops::Range;

use tidewater_batch::{Column, Value, nulls_unless};
use tidewater_expr::relation::{Frame, FrameBound};
use tidewater_types::TaskError;

use super::occurrences::Occurrences;
use super::{Evaluator, Frames, Results};
use crate::bounds::Chunk;
use crate::buffer::{Cursor, RowBuffer};
use crate::segments::Total;

/// It gets only the rows that have no NULL among their arguments, and with DISTINCT only one row for each value.
pub trait Accumulator {
    type Output: Value;
    /// Whether its result may read the frame's rows again.
    const READS_FRAME: bool = false;

    fn add(&mut self, arguments: &Cursor, at: usize);

    fn remove(&mut self, arguments: &Cursor, at: usize);

    /// Removes all rows but those outside the segment.
    fn reset(&mut self, outside: &Total);

    /// It holds `rows` rows of the frame.
    fn result(
        &mut self,
        rows: u64,
        frame: Range<u64>,
        buffer: &mut RowBuffer,
    ) -> Result<Option<Self::Output>, TaskError>;
}

pub struct Sliding<'a, A: Accumulator> {
    accumulator: A,
    /// The frame whose rows the accumulator holds, how many of them count, and its result.
    held: Range<u64>,
    rows: u64,
    result: Option<Option<A::Output>>,
    entering: Cursor,
    leaving: Cursor,
    removes_rows: bool,
    /// The rows of other segments that every frame has.
    outside: Total,
    occurrences: Option<Occurrences<'a>>,
}

impl<'a, A: Accumulator + 'a> Sliding<'a, A> {
    pub fn boxed(
        accumulator: A,
        arguments: Cursor,
        frame: Frame,
        outside: Total,
        occurrences: Option<Occurrences<'a>>,
    ) -> Box<dyn Evaluator + 'a> {
        Box::new(Self {
            accumulator,
            held: 0..0,
            outside,
            rows: 0,
            result: None,
            entering: arguments.clone(),
            leaving: arguments,
            removes_rows: frame.start != FrameBound::Unbounded,
            occurrences,
        })
    }

    #[inline(always)]
    fn move_to(&mut self, frame: Range<u64>, buffer: &mut RowBuffer) -> Result<(), TaskError> {
        let has_values = |cursor: &Cursor, at| cursor.columns.iter().all(|column| !column.is_null(at));
        if frame.start >= self.held.end {
            self.accumulator.reset(&self.outside);
            (self.held, self.rows) = (frame.start..frame.start, self.outside.rows);
        }
        for position in self.held.start..frame.start {
            let at = self.leaving.seek(buffer, position)?;
            let is_repeated = match &mut self.occurrences {
                Some(occurrences) => occurrences.occurs_again(position, self.held.end)?,
                None => false,
            };
            if has_values(&self.leaving, at) && !is_repeated {
                self.accumulator.remove(&self.leaving, at);
                self.rows -= 1;
            }
        }
        for position in self.held.end..frame.end {
            let at = self.entering.seek(buffer, position)?;
            let is_repeated = match &mut self.occurrences {
                Some(occurrences) => occurrences.has_occurred(position, frame.start)?,
                None => false,
            };
            if has_values(&self.entering, at) && !is_repeated {
                self.accumulator.add(&self.entering, at);
                self.rows += 1;
            }
        }
        self.held = frame;
        Ok(())
    }
}

impl<'a, A: Accumulator + 'a> Evaluator for Sliding<'a, A> {
    fn evaluate(
        &mut self,
        chunk: &Chunk,
        frames: Frames,
        buffer: &mut RowBuffer,
    ) -> Result<Results, TaskError> {
        let mut results = vec![A::Output::default(); chunk.marks.len()];
        let mut are_valid = vec![false; chunk.marks.len()];
        for (frame, (to, is_valid)) in frames.iter().zip(results.iter_mut().zip(&mut are_valid)) {
            let result = match self.result {
                Some(result) if frame == self.held => result,
                _ => {
                    self.move_to(frame.clone(), buffer)?;
                    *self.result.insert(self.accumulator.result(self.rows, frame, buffer)?)
                }
            };
            (*to, *is_valid) = (result.unwrap_or_default(), result.is_some());
        }
        let first_needed = self.first_needed(frames.last());
        self.occurrences.iter_mut().for_each(|occurrences| occurrences.release_before(first_needed));

        Ok(Results::Values(Column::new(results, nulls_unless(&are_valid, |is_valid| is_valid))))
    }

    fn first_needed(&self, frame: Range<u64>) -> u64 {
        if self.removes_rows || A::READS_FRAME { frame.start } else { frame.end }
    }
}
