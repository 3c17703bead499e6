//! The least or the greatest row of a moving frame, by the two-stack algorithm (Tangwongsan et al., 2017).
//!
//! The frame is cut in two. For its *back* only the best row is kept, and for its *front* the best row of each suffix. When
//! the front is used up, the whole frame becomes the front. The suffixes are listed for one block at a time, so a frame
//! takes memory in proportion to the square root of its length.

use std::ops::Range;

use tidewater_batch::Order;
use tidewater_types::TaskError;

use super::{Evaluator, Frames, Results};
use crate::bounds::Chunk;
use crate::buffer::{Cursor, NO_POSITION, RowBuffer};
use crate::gather::Gather;

const MIN_BLOCK_ROWS: u64 = 64;

pub struct Extreme {
    /// The arguments, from the one that decides to the one that is the result.
    keys: Vec<usize>,
    /// The row being considered, at each end of the frame.
    entering: Cursor,
    leaving: Cursor,
    front: Best,
    back: Best,
    back_rows: Range<u64>,
    /// The end of each later block of the front, with the best row of the front after it. The next block is last.
    blocks: Vec<(u64, u64)>,
    /// The best row of the front from each row of the current block on. The block's last row comes first.
    suffixes: Vec<u64>,
    block_end: u64,
}

#[derive(Clone)]
struct Best {
    position: u64,
    cursor: Cursor,
    order: Order,
    /// A row is skipped if it has a NULL among this many of the cursor's first columns.
    required_columns: usize,
}

impl Extreme {
    /// Returns `None` unless the aggregate of this name picks one row.
    pub fn named(name: &str, arguments: &[usize]) -> Option<Self> {
        let (descending, required_columns) = match name {
            "min" | "bool_and" | "min_by" => (false, 1),
            "max" | "bool_or" | "max_by" => (true, 1),
            "arg_min" => (false, 2),
            "arg_max" => (true, 2),
            _ => return None,
        };
        // A second argument is the order, and the first then breaks its ties.
        let keys = Vec::from_iter(arguments.iter().rev().copied());
        let cursor = Cursor::new(&keys);
        let order = Order { descending, nulls_first: !descending, is_bitwise: false };
        let best = Best { position: NO_POSITION, cursor: cursor.clone(), order, required_columns };
        Some(Self {
            keys,
            entering: cursor.clone(),
            leaving: cursor,
            front: best.clone(),
            back: best,
            back_rows: 0..0,
            blocks: Vec::new(),
            suffixes: Vec::new(),
            block_end: 0,
        })
    }

    /// The order in which the best row comes first.
    pub fn order(&self) -> Vec<(usize, Order)> {
        let by =
            |is_bitwise| self.keys.iter().map(move |&key| (key, Order { is_bitwise, ..self.back.order }));
        by(false).chain(by(true)).collect()
    }

    /// It skips the rows that have a NULL in one of these.
    pub fn required_columns(&self) -> &[usize] {
        &self.keys[..self.back.required_columns]
    }

    fn best_of(&mut self, frame: Range<u64>, buffer: &mut RowBuffer) -> Result<u64, TaskError> {
        if frame.start >= self.back_rows.end {
            (self.back_rows, self.back.position) = (frame.start..frame.start, NO_POSITION);
        } else if frame.start > self.back_rows.start {
            self.make_front(frame.clone(), buffer)?;
        }
        for position in self.back_rows.end..frame.end {
            self.back.consider(&mut self.entering, position, buffer)?;
        }
        self.back_rows.end = frame.end;
        if frame.start == self.back_rows.start {
            return Ok(self.back.position);
        }
        while frame.start >= self.block_end {
            (self.block_end, self.front.position) = self.blocks.pop().expect("the blocks cover the front");
            self.suffixes.clear();
            for position in (frame.start..self.block_end).rev() {
                self.suffixes.push(self.front.consider(&mut self.leaving, position, buffer)?);
            }
        }
        self.front.position = self.suffixes[(self.block_end - 1 - frame.start) as usize];
        match self.back.position {
            NO_POSITION => Ok(self.front.position),
            position => self.front.consider(&mut self.back.cursor, position, buffer),
        }
    }

    fn make_front(&mut self, frame: Range<u64>, buffer: &mut RowBuffer) -> Result<(), TaskError> {
        let block_rows = (frame.end - frame.start).isqrt().max(MIN_BLOCK_ROWS);
        (self.back_rows, self.back.position) = (frame.end..frame.end, NO_POSITION);
        (self.block_end, self.front.position) = (0, NO_POSITION);
        self.blocks.clear();
        let mut end = frame.end;
        while end - frame.start > block_rows {
            self.blocks.push((end, self.front.position));
            for position in (end - block_rows..end).rev() {
                self.front.consider(&mut self.leaving, position, buffer)?;
            }
            end -= block_rows;
        }
        self.blocks.push((end, self.front.position));
        Ok(())
    }
}

impl Best {
    /// Takes a row if it is better, and returns the position of the best.
    #[inline]
    fn consider(
        &mut self,
        other: &mut Cursor,
        position: u64,
        buffer: &mut RowBuffer,
    ) -> Result<u64, TaskError> {
        let at = other.seek(buffer, position)?;
        if other.columns[..self.required_columns].iter().any(|column| column.is_null(at)) {
            return Ok(self.position);
        }
        if self.position != NO_POSITION {
            let own = self.cursor.seek(buffer, self.position)?;
            let compare = |order| {
                let orderings = other
                    .columns
                    .iter()
                    .zip(&self.cursor.columns)
                    .map(|(other, best)| other.compare(at, best, own, order));
                orderings.fold(std::cmp::Ordering::Equal, std::cmp::Ordering::then)
            };
            // Peers may come in any order, so even the two zeros must not tie.
            if compare(self.order).then_with(|| compare(Order { is_bitwise: true, ..self.order })).is_gt() {
                return Ok(self.position);
            }
        }
        self.position = position;
        Ok(position)
    }
}

impl Evaluator for Extreme {
    fn evaluate(&mut self, _: &Chunk, frames: Frames, buffer: &mut RowBuffer) -> Result<Results, TaskError> {
        let positions = frames.iter().map(|frame| self.best_of(frame, buffer)).collect::<Result<_, _>>()?;
        Ok(Results::OfRows(Gather { column: self.keys[self.keys.len() - 1], positions, default: None }))
    }
}
