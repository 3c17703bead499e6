//! Merges the states of records into their groups, with SIMD.
//!
//! Records arrive as column vectors, and groups are rows. Four vectors of four records are transposed in
//! registers, which gives each record a register that lines up with four words of its group. One pass over the
//! records updates a register of sums and a register of maxima, and a wider state takes more passes. A vector that
//! would be alone in its register, or that is mostly zero, is cheaper to update with scalar code.
//!
//! If the table has only one group, each vector is reduced in registers instead.
//!
//! A sum that overflows is recorded, and its carry is added to the next vector afterwards. So no value is lost.

use arrow::buffer::ScalarBuffer;
use tidewater_sys::vectorized;
use wide::i64x4;

use super::GroupTable;
use super::layout::{RowOffset, SIMD_WORDS, inversion};
use crate::ColumnVector;
use crate::merge::MergeOp;

/// Records are combined this many at a time, so that their groups stay in the fastest cache from pass to pass.
const STEP_ROWS: usize = 256;

/// The identities that fill the unused words of a register.
static NO_ADDENDS: [i64; STEP_ROWS] = [0; STEP_ROWS];
static NO_MAXIMA: [i64; STEP_ROWS] = [i64::MIN; STEP_ROWS];

/// A vector of the records' state.
struct UpdateInput {
    vector: usize,
    /// Its position in a row.
    at: usize,
    inversion: i64,
    /// A constant vector has only the words of one step.
    words: ScalarBuffer<i64>,
    is_constant: bool,
}

/// The vectors that lie within one register of a row, which starts at word `at`.
struct SimdWindow<'a> {
    at: usize,
    sources: [Option<&'a UpdateInput>; SIMD_WORDS],
}

/// One loop over the records of a step.
enum Pass<'a> {
    SimdBoth { sums: SimdWindow<'a>, maxima: SimdWindow<'a> },
    SimdSums(SimdWindow<'a>),
    SimdMaxima(SimdWindow<'a>),
    Sum(&'a UpdateInput),
    SparseSum(&'a UpdateInput),
    Maximum(&'a UpdateInput),
}

/// A sum that wrapped.
struct Overflow {
    group: u32,
    vector: usize,
    /// How often, which is negative for downwards.
    wraps: i64,
}

impl GroupTable {
    /// `groups` has the group of each record.
    pub(super) fn update(&mut self, groups: &[u32], states: &[ColumnVector]) {
        let mut sums = Vec::new();
        let mut sparse_sums = Vec::new();
        let mut maxima = Vec::new();
        let mut overflows = Vec::new();
        for ((vector, &op), records) in (self.schema.keys..).zip(self.schema.ops.iter()).zip(states) {
            if matches!(records, ColumnVector::Constant(word) if *word == op.identity()) {
                continue;
            }
            let at =
                self.layout.offsets()[vector].position().expect("a place for each vector that is not zero");
            let source = || UpdateInput::new(vector, at, op, records, groups.len());
            match op {
                MergeOp::Add { .. } | MergeOp::Min | MergeOp::Max if self.groups == 1 => {
                    let held = &mut self.rows.words_mut()[at];
                    let total = reduce(op, *held, records, groups.len());
                    *held = total as i64;
                    let wraps = ((total - i128::from(*held)) >> 64) as i64;
                    overflows.extend((wraps != 0).then_some(Overflow { group: 0, vector, wraps }));
                }
                MergeOp::Add { .. } if looks_sparse(records) => sparse_sums.push(source()),
                MergeOp::Add { .. } => sums.push(source()),
                MergeOp::Min | MergeOp::Max => maxima.push(source()),
                MergeOp::Opaque(opaque) => {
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

        for (first, groups) in (0..).step_by(STEP_ROWS).zip(groups.chunks(STEP_ROWS)) {
            let mut step =
                UpdateStep { rows: self.rows.words_mut(), width, first, groups, overflows: &mut overflows };
            passes.iter().for_each(|pass| step.run(pass));
        }
        overflows.into_iter().for_each(|wrap| self.carry(wrap));
    }

    #[cold]
    fn carry(&mut self, Overflow { group, vector, wraps }: Overflow) {
        let Some(MergeOp::Add { carry }) = self.schema.op(vector) else { unreachable!("only sums wrap") };
        let next = vector + 1;
        if self.layout.offsets()[next] == RowOffset::Absent {
            self.widen([(next, false)].into_iter());
        }
        let at = self.layout.offsets()[next].position().expect("the vector has just been given a place");
        let held = &mut self.rows.words_mut()[group as usize * self.layout.width() + at];
        let (sum, wrapped) = held.overflowing_add(wraps * carry);
        *held = sum;
        if wrapped {
            self.carry(Overflow { group, vector: next, wraps: wraps.signum() });
        }
    }
}

/// Merges a vector of `rows` records into a word as the table holds it.
fn reduce(op: MergeOp, held: i64, records: &ColumnVector, rows: usize) -> i128 {
    let is_sum = matches!(op, MergeOp::Add { .. });
    if let (true, &ColumnVector::Constant(word)) = (is_sum, records) {
        return i128::from(held) + i128::from(word) * rows as i128;
    }
    let (words, inversion) = (&records.words(rows)[..], inversion(Some(op)));
    vectorized!(&mut (), |_nothing| {
        if !is_sum {
            return words.iter().fold(held, |held, word| held.max(word ^ inversion)).into();
        }
        let halves = |(high, low): (i64, i64), word: &i64| {
            (high.wrapping_add(word >> 32), low.wrapping_add(word & 0xffff_ffff))
        };
        let (high, low) = words.iter().fold((0, 0), halves);
        i128::from(held) + (i128::from(high) << 32) + i128::from(low)
    })
}

/// Whether nearly all of a vector's first words are zero, as in a count of NULLs or an outer limb of a sum.
pub fn looks_sparse(vector: &ColumnVector) -> bool {
    let ColumnVector::Words(words) = vector else { return false };
    words.first_chunk::<64>().is_some_and(|words| words.iter().filter(|&&word| word != 0).count() <= 2)
}

/// `sums` and `maxima` must each be sorted by their position in the row.
fn plan_passes<'a>(sums: &'a [UpdateInput], maxima: &'a [UpdateInput], width: usize) -> Vec<Pass<'a>> {
    let (sum_windows, lone_sums) = windows(sums, width);
    let (mut maximum_windows, lone_maxima) = windows(maxima, width);
    let mut passes = Vec::new();
    for sums in sum_windows {
        // Loading a register that overlaps one which has just been stored would stall the processor.
        passes.push(match maximum_windows.pop_if(|maxima| maxima.at >= sums.at + SIMD_WORDS) {
            Some(maxima) => Pass::SimdBoth { sums, maxima },
            None => Pass::SimdSums(sums),
        });
    }
    passes.extend(maximum_windows.into_iter().map(Pass::SimdMaxima));
    passes.extend(lone_sums.into_iter().map(Pass::Sum));
    passes.extend(lone_maxima.into_iter().map(Pass::Maximum));
    passes
}

/// Divides sources into those that share a register, and those that are alone.
fn windows(mut sources: &[UpdateInput], width: usize) -> (Vec<SimdWindow<'_>>, Vec<&UpdateInput>) {
    let mut windows = Vec::new();
    let mut alone = Vec::new();
    while let Some(first) = sources.first() {
        let count = sources.partition_point(|source| source.at < first.at + SIMD_WORDS);
        let near = sources.split_off(..count).expect("within the sources");
        if count == 1 || width < SIMD_WORDS {
            alone.extend(near);
            continue;
        }
        let at = first.at.min(width - SIMD_WORDS);
        let sources = std::array::from_fn(|word| near.iter().find(|source| source.at == at + word));
        windows.push(SimdWindow { at, sources });
    }
    (windows, alone)
}

impl UpdateInput {
    fn new(vector: usize, at: usize, op: MergeOp, records: &ColumnVector, rows: usize) -> Self {
        let is_constant = matches!(records, ColumnVector::Constant(_));
        let words = records.words(if is_constant { rows.min(STEP_ROWS) } else { rows });
        Self { vector, at, inversion: inversion(Some(op)), words, is_constant }
    }
}

/// The table's rows, and the groups of the records from the `first` on.
struct UpdateStep<'a> {
    rows: &'a mut [i64],
    width: usize,
    first: usize,
    groups: &'a [u32],
    overflows: &'a mut Vec<Overflow>,
}

impl UpdateStep<'_> {
    fn run(&mut self, pass: &Pass) {
        match pass {
            Pass::SimdBoth { sums, maxima } => self.update_simd::<true, true>(sums, maxima),
            Pass::SimdSums(sums) => self.update_simd::<true, false>(sums, sums),
            Pass::SimdMaxima(maxima) => self.update_simd::<false, true>(maxima, maxima),
            Pass::Sum(source) => self.add(source),
            Pass::SparseSum(source) => self.add_sparse(source),
            Pass::Maximum(source) => self.keep_maximum(source),
        }
    }

    fn words_of<'s>(&self, source: &'s UpdateInput) -> &'s [i64] {
        &source.words[if source.is_constant { 0 } else { self.first }..][..self.groups.len()]
    }

    /// `sums` is ignored unless `SUMS` is set, and `maxima` unless `MAXIMA` is.
    fn update_simd<const SUMS: bool, const MAXIMA: bool>(&mut self, sums: &SimdWindow, maxima: &SimdWindow) {
        vectorized!(self, |step| {
            let groups = step.groups;
            let addends =
                sums.sources.map(|it| it.map_or(&NO_ADDENDS[..groups.len()], |it| step.words_of(it)));
            let candidates =
                maxima.sources.map(|it| it.map_or(&NO_MAXIMA[..groups.len()], |it| step.words_of(it)));
            let inversions = i64x4::from(maxima.sources.map(|it| it.map_or(0, |it| it.inversion)));
            let width = step.width;
            let last_group = groups.iter().fold(0, |last, &group| last.max(group));
            assert!((last_group as usize + 1) * width <= step.rows.len());
            assert!(sums.at.max(maxima.at) + SIMD_WORDS <= width);
            let rows = step.rows.as_mut_ptr();
            let first_sums = rows.wrapping_add(sums.at);
            let first_maxima = rows.wrapping_add(maxima.at);
            // SAFETY: as asserted, each group's row is within the table, which is borrowed mutably, and each window is
            // within a row. Only one of these references is alive at a time. Bounds checks would cost half as much again.
            let simd_at = |first: *mut i64, group: u32| unsafe {
                &mut *first.add(group as usize * width).cast::<[i64; SIMD_WORDS]>()
            };
            let overflows = &mut *step.overflows;
            let mut update = |group: u32, addend: i64x4, candidate: i64x4| {
                if SUMS {
                    let held = simd_at(first_sums, group);
                    let before = i64x4::from(*held);
                    let sum = before + addend;
                    *held = sum.to_array();
                    // A sum has wrapped if it fell although the addend is not negative, or the other way round.
                    let wrapped = before.simd_gt(sum) ^ addend;
                    if wrapped.to_bitmask() != 0 {
                        record_overflows(overflows, group, sums, wrapped, addend);
                    }
                }
                if MAXIMA {
                    let held = simd_at(first_maxima, group);
                    *held = i64x4::from(*held).max(candidate ^ inversions).to_array();
                }
            };
            let (blocks, rest) = groups.as_chunks::<SIMD_WORDS>();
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
                let register =
                    |vectors: [&[i64]; SIMD_WORDS]| i64x4::from(vectors.map(|words| words[record]));
                update(group, register(addends), register(candidates));
            }
        })
    }

    #[inline(never)]
    fn add(&mut self, source: &UpdateInput) {
        for (&group, &word) in self.groups.iter().zip(self.words_of(source)) {
            self.add_word(source, group, word);
        }
    }

    /// As [`UpdateStep::add`], but skips whole blocks of zeros.
    #[inline(never)]
    fn add_sparse(&mut self, source: &UpdateInput) {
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
    fn add_word(&mut self, source: &UpdateInput, group: u32, word: i64) {
        let held = &mut self.rows[group as usize * self.width + source.at];
        let (sum, wrapped) = held.overflowing_add(word);
        *held = sum;
        if wrapped {
            record_overflow(self.overflows, group, source, word);
        }
    }

    #[inline(never)]
    fn keep_maximum(&mut self, source: &UpdateInput) {
        for (&group, &word) in self.groups.iter().zip(self.words_of(source)) {
            let held = &mut self.rows[group as usize * self.width + source.at];
            *held = (word ^ source.inversion).max(*held);
        }
    }
}

/// The registers of the four records of one block.
#[inline(always)]
fn transposed(vectors: [&[[i64; SIMD_WORDS]]; SIMD_WORDS], block: usize) -> [i64x4; SIMD_WORDS] {
    let [a, b, c, d] = vectors;
    i64x4::transpose([a[block].into(), b[block].into(), c[block].into(), d[block].into()])
}

/// `wrapped` is negative where a sum wrapped.
#[cold]
#[inline(never)]
fn record_overflows(
    overflows: &mut Vec<Overflow>,
    group: u32,
    sums: &SimdWindow,
    wrapped: i64x4,
    addend: i64x4,
) {
    for word in (0..SIMD_WORDS).filter(|&word| wrapped.to_array()[word] < 0) {
        record_overflow(
            overflows,
            group,
            sums.sources[word].expect("adding zero cannot wrap"),
            addend.to_array()[word],
        );
    }
}

#[cold]
#[inline(never)]
fn record_overflow(overflows: &mut Vec<Overflow>, group: u32, source: &UpdateInput, addend: i64) {
    overflows.push(Overflow { group, vector: source.vector, wraps: addend.signum() });
}
