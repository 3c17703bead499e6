//! Merges the measures of rows into their groups, with SIMD.
//!
//! Four vectors of four rows are transposed once, which gives each row a register that lines up with one of a group's.
//! That register then updates the row's group in each of several grouping sets.

use std::ops::Range;

use tidewater_sys::{prefetch, vectorized};
use wide::i64x4;

/// The words in a register.
pub const LANES: usize = 4;
/// The groups of this many rows stay in the first-level cache from one register to the next.
pub const STEP_ROWS: usize = 128;
/// At most this many grouping sets share one transposition.
pub const MAX_SETS: usize = 4;

static ZEROS: [i64; STEP_ROWS] = [0; STEP_ROWS];

/// For each row of a step, the first register of its group in one set.
pub type GroupStarts = [u32; STEP_ROWS];

/// How rows update one register of their groups.
#[derive(Default)]
pub struct Update<'a> {
    pub at: usize,
    pub adds: bool,
    /// A lane without a column reads zeros, which change neither a sum nor an unsigned maximum.
    pub columns: [Option<&'a [i64]>; LANES],
    /// What is XORed with each row: the lane's word if that is constant, and its identity. The latter turns a signed
    /// minimum or maximum into an unsigned maximum.
    pub flipped: [i64; LANES],
}

impl Update<'_> {
    /// `rows` are those of one step, and `sets` has their groups.
    pub fn run(&self, registers: &mut [[i64; LANES]], rows: Range<usize>, sets: &[GroupStarts]) {
        let by_sets = match self.adds {
            true => [
                Self::apply::<1, true>,
                Self::apply::<2, true>,
                Self::apply::<3, true>,
                Self::apply::<MAX_SETS, true>,
            ],
            false => [
                Self::apply::<1, false>,
                Self::apply::<2, false>,
                Self::apply::<3, false>,
                Self::apply::<MAX_SETS, false>,
            ],
        };
        by_sets[sets.len() - 1](self, &mut registers[self.at..], rows, sets);
    }

    /// Runs this update, which adds to a group's first register, and one of maxima in the second, in one pass over all rows. That is the usual pair, and it fills a cache
    /// line. `sets` has the first register of each row's group.
    pub fn run_with(&self, extremes: &Self, registers: &mut [[i64; LANES]], sets: &[&[u32]]) {
        let by_sets = [
            Self::apply_with::<1>,
            Self::apply_with::<2>,
            Self::apply_with::<3>,
            Self::apply_with::<MAX_SETS>,
        ];
        by_sets[sets.len() - 1](self, extremes, registers, sets);
    }

    fn apply_with<const SETS: usize>(
        &self,
        extremes: &Self,
        registers: &mut [[i64; LANES]],
        sets: &[&[u32]],
    ) {
        const AHEAD_ROWS: usize = 48;
        assert!(self.at == 0 && extremes.at == 1, "the count of rows comes first");
        let rows = sets[0].len();
        let mut states = [[[0; LANES]; STEP_ROWS]; 2];
        let mut starts = [[0; STEP_ROWS + AHEAD_ROWS]; SETS];
        for first in (0..rows).step_by(STEP_ROWS) {
            let count = STEP_ROWS.min(rows - first);
            for (starts, set) in starts.iter_mut().zip(sets) {
                let known = &set[first..rows.min(first + STEP_ROWS + AHEAD_ROWS)];
                starts[..known.len()].copy_from_slice(known);
            }
            self.transpose(first..first + count, &mut states[0]);
            extremes.transpose(first..first + count, &mut states[1]);
            let (states, starts) = (&states, &starts);
            vectorized!(&mut *registers, |registers| {
                for row in 0..count.min(STEP_ROWS) {
                    let (sums, extremes) = (states[0][row], states[1][row]);
                    for starts in starts {
                        prefetch(registers, starts[row + AHEAD_ROWS] as usize);
                        let at = starts[row] as usize;
                        let group = &mut registers[at..at + 2];
                        (group[0], group[1]) =
                            (merged::<true>(group[0], sums), merged::<false>(group[1], extremes));
                    }
                }
            });
        }
    }

    /// Gives each row of a step its register.
    #[inline(never)]
    fn transpose(&self, rows: Range<usize>, states: &mut [[i64; LANES]; STEP_ROWS]) {
        let count = rows.len().min(STEP_ROWS);
        let [a, b, c, d] =
            self.columns.map(|words| &words.map_or(&ZEROS[..], |words| &words[rows.start..])[..count]);
        let flipped = i64x4::from(self.flipped);
        for (block, states) in states[..count].as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
            let load = |words: &[i64]| i64x4::from(words.as_chunks().0[block]);
            *states =
                i64x4::transpose([load(a), load(b), load(c), load(d)]).map(|it| (it ^ flipped).to_array());
        }
        for row in count / LANES * LANES..count {
            states[row] = (i64x4::from([a[row], b[row], c[row], d[row]]) ^ flipped).to_array();
        }
    }

    fn apply<const SETS: usize, const ADDS: bool>(
        &self,
        registers: &mut [[i64; LANES]],
        rows: Range<usize>,
        sets: &[GroupStarts],
    ) {
        let starts = sets.first_chunk().expect("so many sets");
        vectorized!(registers, |registers| {
            let count = rows.len().min(STEP_ROWS);
            let column =
                |at: usize| &self.columns[at].map_or(&ZEROS[..], |words| &words[rows.start..])[..count];
            let (a, b, c, d) = (column(0), column(1), column(2), column(3));
            let flipped = i64x4::from(self.flipped);
            for block in 0..count / LANES {
                let load = |words: &[i64]| i64x4::from(words.as_chunks().0[block]);
                let states = i64x4::transpose([load(a), load(b), load(c), load(d)]);
                for (row, state) in (block * LANES..).zip(states) {
                    merge::<SETS, ADDS>(registers, starts, row, state ^ flipped);
                }
            }
            for row in count / LANES * LANES..count {
                merge::<SETS, ADDS>(
                    registers,
                    starts,
                    row,
                    i64x4::from([a[row], b[row], c[row], d[row]]) ^ flipped,
                );
            }
        })
    }
}

/// No two sets share a group, so all are loaded before any is stored. No load then waits to learn that it is of
/// another group than the store before it.
#[inline(always)]
fn merge<const SETS: usize, const ADDS: bool>(
    registers: &mut [[i64; LANES]],
    starts: &[GroupStarts; SETS],
    row: usize,
    state: i64x4,
) {
    let mut held = [[0; LANES]; SETS];
    for set in 0..SETS {
        held[set] = registers[starts[set][row] as usize];
    }
    for set in 0..SETS {
        registers[starts[set][row] as usize] = merged::<ADDS>(held[set], state.to_array());
    }
}

#[inline(always)]
fn merged<const ADDS: bool>(mut held: [i64; LANES], state: [i64; LANES]) -> [i64; LANES] {
    for (held, word) in held.iter_mut().zip(state) {
        *held = if ADDS { held.wrapping_add(word) } else { (*held as u64).max(word as u64) as i64 };
    }
    held
}
