//! An array of groups without keys, which rows update with SIMD additions and maxima.
//!
//! Each state vector that has been used gets a *lane*. Four lanes make a *register*, which either adds or keeps maxima.
//! Four rows are transposed into registers once, and those then update the groups of several grouping sets.
//!
//! An empty group is all zeros, because extremes are kept as unsigned maxima. No sum can overflow, so none is checked:
//! a vector with words of over 32 bits gets a second lane for their high halves.

use std::ops::Range;

use tidewater_sys::{PageBuffer, prefetch_to_l2, vectorized};
use wide::i64x4;

use crate::ColumnVector;
use crate::merge::MergeOp;

const LANES: usize = 4;
/// The groups of this many rows stay in the first-level cache from one register to the next.
const STEP_ROWS: usize = 128;
const PREFETCH_ROWS: usize = 64;
/// At most this many grouping sets share one transposition.
pub const MAX_SETS: usize = 4;
/// A group may get this many rows before it is taken.
pub const MAX_GROUP_ROWS: usize = 1 << 31;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Lane {
    vector: usize,
    is_high_half: bool,
}

#[derive(Clone)]
struct Register {
    adds: bool,
    lanes: [Option<Lane>; LANES],
}

/// The states of some rows, by lane.
pub struct Addends(Vec<(Lane, ColumnVector)>);

impl Addends {
    /// Leaves out the opaque states.
    pub fn new(ops: &[MergeOp], states: &[ColumnVector], rows: usize) -> Self {
        let mut addends = Vec::new();
        for (vector, (op, state)) in ops.iter().zip(states).enumerate() {
            let [low, high] = [false, true].map(|is_high_half| Lane { vector, is_high_half });
            match (op, state) {
                (MergeOp::Opaque(_), _) => {}
                (_, ColumnVector::Constant(word)) if *word == op.identity() => {}
                (MergeOp::Add { .. }, _) if !fits_half(state) => {
                    let words = state.words(rows);
                    addends.push((low, words.iter().map(|&word| i64::from(word as i32)).collect()));
                    addends.push((high, words.iter().map(|&word| (word >> 32) + (word >> 31 & 1)).collect()));
                }
                _ => addends.push((low, state.clone())),
            }
        }
        Self(addends)
    }
}

fn fits_half(vector: &ColumnVector) -> bool {
    let ColumnVector::Words(words) = vector else { return i32::try_from(vector.word(0)).is_ok() };
    words.iter().fold(0, |union, word| union | word.wrapping_add(1 << 31)) >> 32 == 0
}

pub struct Accumulators<'a> {
    ops: &'a [MergeOp],
    /// The vectors from this one on count DISTINCT values, so only some rows add to them.
    measures: usize,
    registers: Vec<Register>,
    memory: PageBuffer,
    /// The words that have been initialized. A small job never touches most of the memory.
    cleared_words: usize,
}

impl<'a> Accumulators<'a> {
    pub fn new(ops: &'a [MergeOp], measures: usize, bytes: usize) -> Self {
        Self { ops, measures, registers: Vec::new(), memory: PageBuffer::huge(bytes), cleared_words: 0 }
    }

    /// The words in a group.
    fn width(&self) -> usize {
        LANES * self.registers.len().max(1)
    }

    /// How many groups it has room for.
    pub fn capacity(&self) -> usize {
        self.memory.words().len() / self.width()
    }

    /// Whether [`Accumulators::add_lanes`] would change the size of a group. All groups must then be empty.
    pub fn must_widen_for(&self, addends: &Addends) -> bool {
        self.registers_with(addends).len() > self.registers.len()
    }

    pub fn add_lanes(&mut self, addends: &Addends) {
        self.registers = self.registers_with(addends);
    }

    fn registers_with(&self, addends: &Addends) -> Vec<Register> {
        let mut registers = self.registers.clone();
        for &(lane, _) in addends.0.iter().filter(|(lane, _)| position(&self.registers, *lane).is_none()) {
            let adds = matches!(self.ops[lane.vector], MergeOp::Add { .. });
            let free = |adds| registers.iter().position(|it| it.adds == adds && it.lanes.contains(&None));
            // A register's update leaves the lanes of DISTINCT values alone, so they can fill up one of maxima.
            let at = free(false)
                .filter(|_| lane.vector >= self.measures)
                .or(free(adds))
                .unwrap_or(registers.len());
            if at == registers.len() {
                registers.push(Register { adds, lanes: [None; LANES] });
            }
            *registers[at].lanes.iter_mut().find(|it| it.is_none()).expect("a free lane") = Some(lane);
        }
        registers
    }

    /// Must be called before the groups below `end` are used.
    pub fn initialize(&mut self, end: u32) {
        let end = end as usize * self.width();
        if end > self.cleared_words {
            self.memory.words_mut()[self.cleared_words..end].fill(0);
            self.cleared_words = end;
        }
    }

    /// Adds the DISTINCT values of some rows. `groups` has the group of every row.
    ///
    /// This also brings the groups into the cache.
    #[inline(never)]
    pub fn add_values(&mut self, addends: &Addends, rows: &[u32], groups: &[u32]) {
        let width = self.width();
        let words = self.memory.words();
        rows.iter()
            .take(PREFETCH_ROWS)
            .for_each(|&row| prefetch_to_l2(words, groups[row as usize] as usize * width));
        for (lane, addend) in addends.0.iter().filter(|(lane, _)| lane.vector >= self.measures) {
            let words =
                &mut self.memory.words_mut()[position(&self.registers, *lane).expect("an added lane")..];
            let mut add = |at: usize, word: i64| {
                if let Some(&ahead) = rows.get(at + PREFETCH_ROWS) {
                    prefetch_to_l2(words, groups[ahead as usize] as usize * width);
                }
                words[groups[rows[at] as usize] as usize * width] += word;
            };
            match *addend {
                ColumnVector::Constant(word) => (0..rows.len()).for_each(|at| add(at, word)),
                _ => (0..rows.len()).for_each(|at| add(at, addend.word(rows[at] as usize))),
            }
        }
    }

    /// Adds the measures of every row to its group in each of `sets`.
    pub fn add_measures(&mut self, addends: &Addends, sets: &[Vec<u32>]) {
        let update_of = |(at, register): (usize, &Register)| {
            let mut update = None;
            for (lane, addend) in addends.0.iter().filter(|(lane, _)| lane.vector < self.measures) {
                let Some(word) = register.lanes.iter().position(|it| *it == Some(*lane)) else { continue };
                let update = update.get_or_insert(Update { at, adds: register.adds, ..Update::default() });
                update.flipped[word] = self.ops[lane.vector].identity();
                match addend {
                    ColumnVector::Words(words) => update.columns[word] = Some(words),
                    constant => update.flipped[word] ^= constant.word(0),
                }
            }
            update
        };
        let updates = Vec::from_iter(self.registers.iter().enumerate().filter_map(update_of));
        let run = [run::<1>, run::<2>, run::<3>, run::<MAX_SETS>][sets.len() - 1];
        run(&updates, self.memory.words_mut().as_chunks_mut().0, self.registers.len() as u32, sets);
    }

    /// Returns those of the groups that have had rows.
    pub fn used(&self, groups: Range<u32>) -> Vec<u32> {
        let width = self.width();
        let words = &self.memory.words()[..self.cleared_words];
        let all = words.chunks_exact(width).skip(groups.start as usize).zip(groups);
        all.filter(|(words, _)| words.iter().fold(0, |a, b| a | b) != 0).map(|(_, group)| group).collect()
    }

    /// Appends the states of some groups to `vectors`, and empties those groups.
    pub fn take(&mut self, groups: &[u32], vectors: &mut Vec<ColumnVector>) {
        let width = self.width();
        let words = self.memory.words_mut();
        let column = |vector: usize, is_high_half: bool| {
            let words = &*words;
            let lane = position(&self.registers, Lane { vector, is_high_half })?;
            Some(Vec::from_iter(groups.iter().map(move |&group| words[group as usize * width + lane])))
        };
        // What the last vector's sums carry into this one's, unless that is nothing.
        let mut carries: Vec<i128> = Vec::new();
        for (vector, &op) in self.ops.iter().enumerate() {
            vectors.push(match (op, column(vector, false), column(vector, true)) {
                (MergeOp::Add { carry }, low, high) if high.is_some() || !carries.is_empty() => {
                    let mut sums = std::mem::take(&mut carries);
                    sums.resize(groups.len(), 0);
                    for (half, shift) in [(low, 0), (high, 32)] {
                        sums.iter_mut()
                            .zip(half.into_iter().flatten())
                            .for_each(|(sum, it)| *sum += i128::from(it) << shift);
                    }
                    let wraps = sums.iter().map(|&sum| (sum - i128::from(sum as i64)) >> 64);
                    if wraps.clone().any(|wraps| wraps != 0) {
                        carries.extend(wraps.map(|wraps| wraps * i128::from(carry)));
                    }
                    sums.iter().map(|&sum| sum as i64).collect()
                }
                (_, Some(words), _) => words.into_iter().map(|word| word ^ op.identity()).collect(),
                (_, None, _) => ColumnVector::Constant(op.identity()),
            });
        }
        let registers = words.as_chunks_mut::<LANES>().0;
        for register in 0..width / LANES {
            groups
                .iter()
                .for_each(|&group| registers[group as usize * (width / LANES) + register] = [0; LANES]);
        }
    }
}

/// The lane's word in a group.
fn position(registers: &[Register], lane: Lane) -> Option<usize> {
    registers.iter().flat_map(|register| register.lanes).position(|it| it == Some(lane))
}

/// How rows update one register of their groups.
#[derive(Default)]
struct Update<'a> {
    at: usize,
    adds: bool,
    /// A lane without a column reads zeros, which change neither a sum nor an unsigned maximum.
    columns: [Option<&'a [i64]>; LANES],
    /// What is XORed with each row: the lane's word if that is constant, and its identity. The latter turns a signed
    /// minimum or maximum into an unsigned maximum.
    flipped: [i64; LANES],
}

/// A group takes `stride` of the `registers`.
fn run<const SETS: usize>(
    updates: &[Update],
    registers: &mut [[i64; LANES]],
    stride: u32,
    sets: &[Vec<u32>],
) {
    let mut starts = [[0; STEP_ROWS]; SETS];
    for first in (0..sets[0].len()).step_by(STEP_ROWS) {
        let rows = first..sets[0].len().min(first + STEP_ROWS);
        for (starts, groups) in starts.iter_mut().zip(sets) {
            starts.iter_mut().zip(&groups[rows.clone()]).for_each(|(start, group)| *start = group * stride);
        }
        for update in updates {
            let apply = if update.adds { Update::apply::<SETS, true> } else { Update::apply::<SETS, false> };
            apply(update, &mut registers[update.at..], rows.clone(), &starts);
        }
    }
}

impl Update<'_> {
    fn apply<const SETS: usize, const ADDS: bool>(
        &self,
        registers: &mut [[i64; LANES]],
        rows: Range<usize>,
        starts: &[[u32; STEP_ROWS]; SETS],
    ) {
        static ZEROS: [i64; STEP_ROWS] = [0; STEP_ROWS];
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
    starts: &[[u32; STEP_ROWS]; SETS],
    row: usize,
    state: i64x4,
) {
    let mut held = [[0; LANES]; SETS];
    for set in 0..SETS {
        held[set] = registers[starts[set][row] as usize];
    }
    for set in 0..SETS {
        for (held, word) in held[set].iter_mut().zip(state.to_array()) {
            *held = if ADDS { held.wrapping_add(word) } else { (*held as u64).max(word as u64) as i64 };
        }
        registers[starts[set][row] as usize] = held[set];
    }
}
