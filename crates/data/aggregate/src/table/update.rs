//! Combining records' states into their groups.
//!
//! Records come as lanes, and groups are rows. Four lanes of four records are transposed in registers, which gives
//! each record a vector that lines up with four words of its group. One pass over the records updates a vector of
//! sums and a vector of maxima, and a wider state takes more passes. A lane that would be alone in its vector, or
//! that is mostly zero, is cheaper to update by itself.
//!
//! A sum that wraps is noted, and its carry is added to the next lane afterwards. So nothing overflows.

use arrow::buffer::ScalarBuffer;
use wide::i64x4;

use super::Table;
use super::layout::{Place, VECTOR_WORDS, inversion};
use crate::Lane;
use crate::state::Op;

/// Records are combined this many at a time, so that their groups stay in the fastest cache from pass to pass.
const STEP_ROWS: usize = 256;

/// What the words of a vector that no lane fills are combined with.
static NO_ADDENDS: [i64; STEP_ROWS] = [0; STEP_ROWS];
static NO_MAXIMA: [i64; STEP_ROWS] = [i64::MIN; STEP_ROWS];

/// A lane of the records' state.
struct Source {
    lane: usize,
    /// Its position in a row.
    at: usize,
    inversion: i64,
    /// A constant lane has only the words of one step.
    words: ScalarBuffer<i64>,
    is_constant: bool,
}

/// The lanes that lie within one vector of a row, which starts at word `at`.
struct Window<'a> {
    at: usize,
    sources: [Option<&'a Source>; VECTOR_WORDS],
}

/// One loop over the records of a step.
enum Pass<'a> {
    Vectors { sums: Window<'a>, maxima: Window<'a> },
    SumVector(Window<'a>),
    MaximumVector(Window<'a>),
    Sum(&'a Source),
    SparseSum(&'a Source),
    Maximum(&'a Source),
}

/// A sum that wrapped, upwards or downwards.
struct Wrap {
    group: u32,
    lane: usize,
    sign: i64,
}

impl Table {
    /// `groups` has the group of each record.
    pub(super) fn update(&mut self, groups: &[u32], states: &[Lane]) {
        let mut sums = Vec::new();
        let mut sparse_sums = Vec::new();
        let mut maxima = Vec::new();
        for ((lane, &op), records) in (self.shape.keys..).zip(self.shape.ops.iter()).zip(states) {
            if matches!(records, Lane::Constant(word) if *word == op.identity()) {
                continue;
            }
            let at = self.layout.places()[lane].position().expect("a place for each lane that is not zero");
            let source = || Source::new(lane, at, op, records, groups.len());
            match op {
                Op::Add { .. } if looks_sparse(records) => sparse_sums.push(source()),
                Op::Add { .. } => sums.push(source()),
                Op::Min | Op::Max => maxima.push(source()),
                Op::Opaque(opaque) => {
                    let rows = self.rows.words_mut();
                    for (record, &group) in groups.iter().enumerate() {
                        let state = records.string(record);
                        if !state.is_empty() {
                            let held = &mut rows[group as usize * self.layout.width() + at];
                            *held = self.heap.merge(*held, state, opaque.merge);
                        }
                    }
                }
            }
        }
        sums.sort_unstable_by_key(|source| source.at);
        let width = self.layout.width();
        let mut passes = plan_passes(&sums, &maxima, width);
        passes.extend(sparse_sums.iter().map(Pass::SparseSum));

        let mut wraps = Vec::new();
        for (first, groups) in (0..).step_by(STEP_ROWS).zip(groups.chunks(STEP_ROWS)) {
            let mut step = Step { rows: self.rows.words_mut(), width, first, groups, wraps: &mut wraps };
            passes.iter().for_each(|pass| step.run(pass));
        }
        wraps.into_iter().for_each(|wrap| self.carry(wrap));
    }

    #[cold]
    fn carry(&mut self, Wrap { group, lane, sign }: Wrap) {
        let Some(Op::Add { carry }) = self.shape.op(lane) else { unreachable!("only sums wrap") };
        let next = lane + 1;
        if self.layout.places()[next] == Place::Absent {
            self.widen([(next, false)].into_iter());
        }
        let at = self.layout.places()[next].position().expect("the lane has just been given a place");
        let held = &mut self.rows.words_mut()[group as usize * self.layout.width() + at];
        let (sum, wrapped) = held.overflowing_add(sign * carry);
        *held = sum;
        if wrapped {
            self.carry(Wrap { group, lane: next, sign });
        }
    }
}

/// Whether nearly all of a lane's first words are zero, as in a count of NULLs or an outer limb of a sum.
pub fn looks_sparse(lane: &Lane) -> bool {
    let Lane::Words(words) = lane else { return false };
    words.first_chunk::<64>().is_some_and(|words| words.iter().filter(|&&word| word != 0).count() <= 2)
}

/// Each kind of source comes in the order of its positions.
fn plan_passes<'a>(sums: &'a [Source], maxima: &'a [Source], width: usize) -> Vec<Pass<'a>> {
    let (sum_windows, lone_sums) = windows(sums, width);
    let (mut maximum_windows, lone_maxima) = windows(maxima, width);
    let mut passes = Vec::new();
    for sums in sum_windows {
        // Loading a vector that overlaps one which has just been stored would stall the processor.
        passes.push(match maximum_windows.pop_if(|maxima| maxima.at >= sums.at + VECTOR_WORDS) {
            Some(maxima) => Pass::Vectors { sums, maxima },
            None => Pass::SumVector(sums),
        });
    }
    passes.extend(maximum_windows.into_iter().map(Pass::MaximumVector));
    passes.extend(lone_sums.into_iter().map(Pass::Sum));
    passes.extend(lone_maxima.into_iter().map(Pass::Maximum));
    passes
}

/// Divides sources into those that share a vector, and those that are alone.
fn windows(mut sources: &[Source], width: usize) -> (Vec<Window<'_>>, Vec<&Source>) {
    let mut windows = Vec::new();
    let mut alone = Vec::new();
    while let Some(first) = sources.first() {
        let count = sources.partition_point(|source| source.at < first.at + VECTOR_WORDS);
        let near = sources.split_off(..count).expect("within the sources");
        if count == 1 || width < VECTOR_WORDS {
            alone.extend(near);
            continue;
        }
        let at = first.at.min(width - VECTOR_WORDS);
        let sources = std::array::from_fn(|word| near.iter().find(|source| source.at == at + word));
        windows.push(Window { at, sources });
    }
    (windows, alone)
}

impl Source {
    fn new(lane: usize, at: usize, op: Op, records: &Lane, rows: usize) -> Self {
        let is_constant = matches!(records, Lane::Constant(_));
        let words = records.words(if is_constant { rows.min(STEP_ROWS) } else { rows });
        Self { lane, at, inversion: inversion(Some(op)), words, is_constant }
    }
}

/// The table's rows, and the groups of the records from the `first` on.
struct Step<'a> {
    rows: &'a mut [i64],
    width: usize,
    first: usize,
    groups: &'a [u32],
    wraps: &'a mut Vec<Wrap>,
}

impl Step<'_> {
    fn run(&mut self, pass: &Pass) {
        match pass {
            Pass::Vectors { sums, maxima } => self.update_vectors::<true, true>(sums, maxima),
            Pass::SumVector(sums) => self.update_vectors::<true, false>(sums, sums),
            Pass::MaximumVector(maxima) => self.update_vectors::<false, true>(maxima, maxima),
            Pass::Sum(source) => self.add(source),
            Pass::SparseSum(source) => self.add_sparse(source),
            Pass::Maximum(source) => self.keep_maximum(source),
        }
    }

    fn words_of<'s>(&self, source: &'s Source) -> &'s [i64] {
        &source.words[if source.is_constant { 0 } else { self.first }..][..self.groups.len()]
    }

    /// A window whose flag is not set is ignored.
    #[inline(never)]
    fn update_vectors<const SUMS: bool, const MAXIMA: bool>(&mut self, sums: &Window, maxima: &Window) {
        let groups = self.groups;
        let addends = sums.sources.map(|it| it.map_or(&NO_ADDENDS[..groups.len()], |it| self.words_of(it)));
        let candidates =
            maxima.sources.map(|it| it.map_or(&NO_MAXIMA[..groups.len()], |it| self.words_of(it)));
        let inversions = i64x4::from(maxima.sources.map(|it| it.map_or(0, |it| it.inversion)));
        let width = self.width;
        let last_group = groups.iter().fold(0, |last, &group| last.max(group));
        assert!((last_group as usize + 1) * width <= self.rows.len());
        assert!(sums.at.max(maxima.at) + VECTOR_WORDS <= width);
        let rows = self.rows.as_mut_ptr();
        let first_sums = rows.wrapping_add(sums.at);
        let first_maxima = rows.wrapping_add(maxima.at);
        // SAFETY: as asserted, each group's row is within the table, which is borrowed mutably, and each window is
        // within a row. Only one of these references is alive at a time. Bounds checks would cost half as much again.
        let vector_of = |first: *mut i64, group: u32| unsafe {
            &mut *first.add(group as usize * width).cast::<[i64; VECTOR_WORDS]>()
        };
        let wraps = &mut *self.wraps;
        let mut update = |group: u32, addend: i64x4, candidate: i64x4| {
            if SUMS {
                let held = vector_of(first_sums, group);
                let before = i64x4::from(*held);
                let sum = before + addend;
                *held = sum.to_array();
                // A sum has wrapped if it fell although the addend is not negative, or the other way round.
                let wrapped = before.simd_gt(sum) ^ addend;
                if wrapped.to_bitmask() != 0 {
                    note_wraps(wraps, group, sums, wrapped, addend);
                }
            }
            if MAXIMA {
                let held = vector_of(first_maxima, group);
                *held = i64x4::from(*held).max(candidate ^ inversions).to_array();
            }
        };
        let (blocks, rest) = groups.as_chunks::<VECTOR_WORDS>();
        let addend_blocks = addends.map(|words| &words.as_chunks().0[..blocks.len()]);
        let candidate_blocks = candidates.map(|words| &words.as_chunks().0[..blocks.len()]);
        for (block, groups) in blocks.iter().enumerate() {
            let addends = transposed(addend_blocks, block);
            let candidates = transposed(candidate_blocks, block);
            update(groups[0], addends[0], candidates[0]);
            update(groups[1], addends[1], candidates[1]);
            update(groups[2], addends[2], candidates[2]);
            update(groups[3], addends[3], candidates[3]);
        }
        for (record, &group) in (groups.len() - rest.len()..).zip(rest) {
            let vector = |lanes: [&[i64]; VECTOR_WORDS]| i64x4::from(lanes.map(|words| words[record]));
            update(group, vector(addends), vector(candidates));
        }
    }

    #[inline(never)]
    fn add(&mut self, source: &Source) {
        for (&group, &word) in self.groups.iter().zip(self.words_of(source)) {
            self.add_word(source, group, word);
        }
    }

    /// As [`Step::add`], but skips whole blocks of zeros.
    #[inline(never)]
    fn add_sparse(&mut self, source: &Source) {
        const BLOCK_WORDS: usize = 16;
        for (groups, words) in self.groups.chunks(BLOCK_WORDS).zip(self.words_of(source).chunks(BLOCK_WORDS))
        {
            if words.first_chunk::<BLOCK_WORDS>().is_none_or(|words| words.iter().fold(0, |a, b| a | b) != 0)
            {
                groups.iter().zip(words).for_each(|(&group, &word)| self.add_word(source, group, word));
            }
        }
    }

    #[inline(always)]
    fn add_word(&mut self, source: &Source, group: u32, word: i64) {
        let held = &mut self.rows[group as usize * self.width + source.at];
        let (sum, wrapped) = held.overflowing_add(word);
        *held = sum;
        if wrapped {
            note_wrap(self.wraps, group, source, word);
        }
    }

    #[inline(never)]
    fn keep_maximum(&mut self, source: &Source) {
        for (&group, &word) in self.groups.iter().zip(self.words_of(source)) {
            let held = &mut self.rows[group as usize * self.width + source.at];
            *held = (word ^ source.inversion).max(*held);
        }
    }
}

/// The vectors of the four records of one block.
#[inline(always)]
fn transposed(lanes: [&[[i64; VECTOR_WORDS]]; VECTOR_WORDS], block: usize) -> [i64x4; VECTOR_WORDS] {
    let [a, b, c, d] = lanes;
    i64x4::transpose([a[block].into(), b[block].into(), c[block].into(), d[block].into()])
}

/// `wrapped` is negative where a sum wrapped.
#[cold]
#[inline(never)]
fn note_wraps(wraps: &mut Vec<Wrap>, group: u32, sums: &Window, wrapped: i64x4, addend: i64x4) {
    for word in (0..VECTOR_WORDS).filter(|&word| wrapped.to_array()[word] < 0) {
        note_wrap(
            wraps,
            group,
            sums.sources[word].expect("adding zero cannot wrap"),
            addend.to_array()[word],
        );
    }
}

#[cold]
#[inline(never)]
fn note_wrap(wraps: &mut Vec<Wrap>, group: u32, source: &Source, addend: i64) {
    wraps.push(Wrap { group, lane: source.lane, sign: addend.signum() });
}
