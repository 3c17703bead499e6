//! The functions of a row's place in its partition.

use std::ops::Range;

use tidewater_batch::{Column, Value};
use tidewater_expr::relation::{Frame, FrameBound, WindowFunction};
use tidewater_sort::Ranks;
use tidewater_types::TaskError;

use super::{Evaluator, Frames, Results};
use crate::bounds::Chunk;
use crate::buffer::{NO_POSITION, RowBuffer};

struct Rank {
    function: WindowFunction,
    ranks: Ranks,
    /// The partition's rows that the buffer lacks, before its first row and after its last.
    earlier_rows: u64,
    later_rows: u64,
}

pub fn compile(
    function: &WindowFunction,
    [earlier_rows, later_rows]: [u64; 2],
) -> (Frame, Box<dyn Evaluator>) {
    let frame = match function {
        // It needs no frame, and this one is found without looking ahead.
        WindowFunction::Ranking(_) => Frame { start: FrameBound::Unbounded, end: FrameBound::Rows(-1) },
        WindowFunction::CumeDist => Frame { start: FrameBound::Groups(1), end: FrameBound::Unbounded },
        _ => Frame::WHOLE_PARTITION,
    };
    (frame, Box::new(Rank { function: function.clone(), ranks: Ranks::default(), earlier_rows, later_rows }))
}

impl Rank {
    /// `result` gets each row's frame as positions within its partition.
    #[inline(always)]
    fn map<T: Value>(
        &mut self,
        chunk: &Chunk,
        frames: Frames,
        result: impl Fn(Ranks, Range<u64>) -> T,
    ) -> Column {
        let mut ranks = self.ranks;
        let results =
            Vec::from_iter(chunk.marks.iter().zip(frames.iter()).enumerate().map(|(at, (&mark, frame))| {
                let first = chunk.start + at as u64 + 1 - ranks.advance(mark).row_number;
                let Self { earlier_rows, later_rows, .. } = *self;
                let whole = Ranks {
                    row_number: ranks.row_number + earlier_rows,
                    rank: ranks.rank + earlier_rows,
                    ..ranks
                };
                result(
                    whole,
                    frame.start - first + earlier_rows..frame.end - first + earlier_rows + later_rows,
                )
            }));
        self.ranks = ranks;
        Column::new(results, None)
    }
}

impl Evaluator for Rank {
    fn evaluate(&mut self, chunk: &Chunk, frames: Frames, _: &mut RowBuffer) -> Result<Results, TaskError> {
        Ok(Results::Values(match self.function {
            WindowFunction::Ranking(ranking) => self.map(chunk, frames, |ranks, _| ranks.get(ranking) as i64),
            WindowFunction::CumeDist => {
                self.map(chunk, frames, |_, later| later.start as f64 / later.end as f64)
            }
            WindowFunction::Ntile(tiles) => {
                self.map(chunk, frames, |ranks, all| tile_of(ranks.row_number - 1, all.end, tiles) as i64 + 1)
            }
            _ => self.map(chunk, frames, |ranks, all| (ranks.rank - 1) as f64 / (all.end - 1).max(1) as f64),
        }))
    }

    fn first_needed(&self, _: Range<u64>) -> u64 {
        NO_POSITION
    }
}

/// The first tiles have one row more than the others.
fn tile_of(row: u64, rows: u64, tiles: u64) -> u64 {
    let small_tile_rows = rows / tiles;
    let large_tiles = rows % tiles;
    match row.checked_sub(large_tiles * (small_tile_rows + 1)) {
        Some(later_row) => large_tiles + later_row / small_tile_rows,
        None => row / (small_tile_rows + 1),
    }
}
