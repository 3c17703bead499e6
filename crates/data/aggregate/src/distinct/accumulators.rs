//! An array of groups, and the place of each state in them.
//!
//! Each state vector that has been used gets a *lane*, and so does each word of the key. Four lanes make a *register*, which either
//! adds or keeps maxima.
//!
//! An empty group is all zeros, because extremes are kept as unsigned maxima. No sum can overflow, so none is checked:
//! a vector with words of over 32 bits gets a second lane for their high halves.

use tidewater_sys::PageBuffer;

use super::packing::MAX_KEY_WORDS;
use super::update::{LANES, Update};
use crate::ColumnVector;
use crate::merge::MergeOp;

/// A group may get this many rows before it is taken.
pub const MAX_GROUP_ROWS: usize = 1 << 31;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Lane {
    vector: usize,
    is_high_half: bool,
}

/// The lane of one word of a packed key.
fn key_lane(word: usize) -> Lane {
    Lane { vector: usize::MAX - word, is_high_half: false }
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
    key_words: usize,
    registers: Vec<Register>,
    memory: PageBuffer,
    /// The words that have been initialized. A small job never touches most of the memory.
    cleared_words: usize,
}

impl<'a> Accumulators<'a> {
    pub fn new(ops: &'a [MergeOp], measures: usize, bytes: usize) -> Self {
        Self {
            ops,
            measures,
            key_words: 0,
            registers: Vec::new(),
            memory: PageBuffer::huge(bytes),
            cleared_words: 0,
        }
    }

    /// Gives each group room for its key.
    pub fn with_key_words(self, key_words: usize) -> Self {
        Self { key_words, ..self }
    }

    /// The words in a group.
    pub fn width(&self) -> usize {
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
        let lanes = addends.0.iter().map(|(lane, _)| *lane).chain((0..self.key_words).map(key_lane));
        for lane in lanes.filter(|lane| position(&self.registers, *lane).is_none()) {
            let adds = !matches!(self.ops.get(lane.vector), Some(MergeOp::Min | MergeOp::Max));
            let free = |adds| registers.iter().position(|it| it.adds == adds && it.lanes.contains(&None));
            // A register's update leaves the key and the lanes of DISTINCT values alone, so they can fill up one of maxima.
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

    pub fn words(&mut self) -> &mut [i64] {
        &mut self.memory.words_mut()[..self.cleared_words]
    }

    /// Where a group has each word of its key.
    pub fn key_positions(&self) -> [usize; MAX_KEY_WORDS] {
        std::array::from_fn(|word| position(&self.registers, key_lane(word)).unwrap_or(0))
    }

    /// What the first row with each group and value adds, and to which word of the group.
    pub fn value_addends<'b>(&self, addends: &'b Addends) -> Vec<(usize, &'b ColumnVector)> {
        let of_values = addends.0.iter().filter(|(lane, _)| lane.vector >= self.measures);
        of_values
            .map(|(lane, addend)| (position(&self.registers, *lane).expect("an added lane"), addend))
            .collect()
    }

    /// How every row updates its groups.
    pub fn measure_updates<'b>(&self, addends: &'b Addends) -> Vec<Update<'b>> {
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
        self.registers.iter().enumerate().filter_map(update_of).collect()
    }

    /// Appends the states of some groups to `vectors`. `groups` are their words, one group after another.
    pub fn states_of(&self, groups: &[i64], vectors: &mut Vec<ColumnVector>) {
        let groups = groups.chunks_exact(self.width());
        let column = |vector: usize, is_high_half: bool| {
            let lane = position(&self.registers, Lane { vector, is_high_half })?;
            Some(groups.clone().map(move |group| group[lane]))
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
                (_, Some(words), _) => {
                    let identity = op.identity();
                    words.map(move |word| word ^ identity).collect()
                }
                (_, None, _) => ColumnVector::Constant(op.identity()),
            });
        }
    }
}

/// The lane's word in a group.
fn position(registers: &[Register], lane: Lane) -> Option<usize> {
    registers.iter().flat_map(|register| register.lanes).position(|it| it == Some(lane))
}
