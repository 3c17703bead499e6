//! Combining records' states into their groups, a few lanes at a time.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::buffer::ScalarBuffer;

use super::{Place, Table};
use crate::duplicates::Duplicates;
use crate::state::Op;
use crate::{Batch, Lane};

/// Records are combined this many at a time, so that their groups stay in the fastest cache from the
/// first lane to the last.
const STEP_ROWS: usize = 256;

/// The groups of a batch's records, from the `first` on.
#[derive(Clone, Copy)]
struct Records<'a> {
    first: usize,
    groups: &'a [u32],
}

impl Table {
    /// Combines records into their groups. [`Table::make_room`] comes first.
    pub fn add(&mut self, batch: &Batch) {
        let groups = self.find(batch);
        self.update(&groups, &batch.lanes[self.shape.keys..]);
    }

    /// Like [`Table::add`], but the lanes of state in `once` count only once for each class of duplicates.
    /// The records of a class have the same key, so only its representative is looked up.
    pub fn add_counting(&mut self, batch: &Batch, duplicates: &Duplicates, once: Range<usize>) {
        let Duplicates { representative_of, representatives } = duplicates;
        let (keys, states) = batch.lanes.split_at(self.shape.keys);
        let lanes = keys.iter().map(|lane| lane.take(representatives)).collect();
        let found = self.find(&Batch { rows: representatives.len(), lanes });

        let mut for_each_record = states.to_vec();
        let mut for_each_class: Vec<_> =
            self.shape.ops.iter().map(|op| Lane::Constant(op.identity())).collect();
        for state in once {
            for_each_class[state] = states[state].take(representatives);
            for_each_record[state] = Lane::ZERO;
        }
        self.update(&found, &for_each_class);

        let mut by_record = vec![0; batch.rows];
        representatives.iter().zip(found).for_each(|(&record, group)| by_record[record as usize] = group);
        let groups: Vec<_> = representative_of.iter().map(|&record| by_record[usize::from(record)]).collect();
        self.update(&groups, &for_each_record);
    }

    fn update(&mut self, groups: &[u32], states: &[Lane]) {
        let (mut sums, mut extremes, mut strings) = (Vec::new(), Vec::new(), Vec::new());
        for (state, (&op, lane)) in self.shape.ops.iter().zip(states).enumerate() {
            if matches!(lane, Lane::Constant(word) if *word == op.identity()) {
                continue;
            }
            let (Place::Word(at) | Place::String(at)) = self.places[self.shape.keys + state] else {
                unreachable!("room was made for every lane that is not zero")
            };
            let words = || Words { state, op, at, words: lane.words(groups.len()) };
            match op {
                Op::Add { .. } => sums.push(words()),
                Op::Min | Op::Max => extremes.push(words()),
                Op::MinString => strings.push((at, lane, Ordering::Less)),
                Op::MaxString => strings.push((at, lane, Ordering::Greater)),
            }
        }
        // A minimum comes just before the maximum of the same column.
        let extremes: Vec<_> = extremes.chunk_by(|a, b| (a.op, b.op) == (Op::Min, Op::Max)).collect();
        let (sparse_sums, sums): (Vec<_>, Vec<_>) = sums.into_iter().partition(Words::looks_sparse);
        let mut wraps = Vec::new();
        let mut starts = [0; STEP_ROWS];
        for (step, groups) in groups.chunks(STEP_ROWS).enumerate() {
            let records = Records { first: step * STEP_ROWS, groups };
            let mut rows = Rows::new(self.rows.words_mut(), self.blank.len(), records, &mut starts);
            for lanes in sums.chunks(4) {
                match lanes {
                    [a, b, c, d] => rows.add([a, b, c, d], &mut wraps),
                    [a, b, c] => rows.add([a, b, c], &mut wraps),
                    [a, b] => rows.add([a, b], &mut wraps),
                    _ => rows.add([&lanes[0]], &mut wraps),
                }
            }
            sparse_sums.iter().for_each(|lane| rows.add_sparse(lane, &mut wraps));
            for lanes in &extremes {
                match lanes {
                    [a, b] => rows.each([a, b], |lane, _, held, word| {
                        *held = if lane == 0 { word.min(*held) } else { word.max(*held) }
                    }),
                    [a] if a.op == Op::Min => rows.each([a], |_, _, held, word| *held = word.min(*held)),
                    _ => rows.each([&lanes[0]], |_, _, held, word| *held = word.max(*held)),
                }
            }
            strings.iter().for_each(|&(at, lane, better)| self.keep_strings(at, records, lane, better));
        }
        wraps.into_iter().for_each(|(group, state, amount)| self.carry(group, state, amount));
    }

    #[cold]
    fn carry(&mut self, group: u32, state: usize, amount: i64) {
        let lane = self.shape.keys + state;
        if self.places[lane] == Place::Absent {
            self.places[lane] = Place::Word(self.widen(0));
        }
        let (Place::Word(at), Op::Add { carry }) = (self.places[lane], self.shape.ops[state]) else {
            unreachable!("a sum's last limb cannot wrap")
        };
        let held = &mut self.rows.words_mut()[group as usize * self.blank.len() + at];
        let wrapped;
        (*held, wrapped) = held.overflowing_add(amount);
        if wrapped {
            self.carry(group, state + 1, amount.signum() * carry);
        }
    }

    /// A string that is beaten stays in the heap until the table is drained.
    fn keep_strings(&mut self, at: usize, records: Records, lane: &Lane, better: Ordering) {
        let (rows, width) = (self.rows.words_mut(), self.blank.len());
        for (record, &group) in (records.first..).zip(records.groups) {
            let (held, string) = (&mut rows[group as usize * width + at], lane.string(record));
            if !string.is_empty() && (*held == 0 || string.cmp(self.heap.get(*held)) == better) {
                *held = self.heap.push(string);
            }
        }
    }
}

/// A lane of state, with its position in a row.
struct Words {
    state: usize,
    op: Op,
    at: usize,
    words: ScalarBuffer<i64>,
}

impl Words {
    /// Whether most of its first words are zero, as in a conditional sum or a count of NULLs.
    fn looks_sparse(&self) -> bool {
        let first = self.words.first_chunk::<64>();
        first.is_some_and(|words| words.iter().filter(|&&word| word != 0).count() <= words.len() / 4)
    }
}

/// The table's rows, and some records to combine into them.
struct Rows<'a> {
    words: &'a mut [i64],
    width: usize,
    records: Records<'a>,
    /// Where each record's row starts. All of that row lies within `words`.
    starts: &'a [u32],
}

impl<'a> Rows<'a> {
    /// Finds and checks the rows with vector instructions, so that no loop over lanes needs to.
    fn new(words: &'a mut [i64], width: usize, records: Records<'a>, starts: &'a mut [u32]) -> Self {
        let starts = &mut starts[..records.groups.len()];
        let mut last = 0;
        for (start, &group) in starts.iter_mut().zip(records.groups) {
            *start = group * width as u32;
            last = last.max(*start);
        }
        assert!(last as usize + width <= words.len());
        Self { words, width, records, starts }
    }

    /// `combine` takes a position among `lanes` and one among the records, then the group's word and the record's.
    #[inline(never)]
    fn each<const N: usize>(
        &mut self,
        lanes: [&Words; N],
        mut combine: impl FnMut(usize, usize, &mut i64, i64),
    ) {
        let starts = self.starts;
        let table = self.words.as_mut_ptr();
        assert!(lanes.iter().all(|lane| lane.at < self.width));
        let held = lanes.map(|lane| table.wrapping_add(lane.at));
        let words = lanes.map(|lane| lane.words[self.records.first..][..starts.len()].as_ptr());
        for (record, &start) in starts.iter().enumerate() {
            for lane in 0..N {
                // SAFETY: `Rows::new` checked that the row is within the table, which is borrowed mutably. The
                // lane is within the row, and its words were cut to the length of `starts`. The compiler would
                // check these for every word, which doubles the cost of this loop.
                let (held, word) =
                    unsafe { (&mut *held[lane].add(start as usize), *words[lane].add(record)) };
                combine(lane, record, held, word);
            }
        }
    }

    fn add<const N: usize>(&mut self, lanes: [&Words; N], wraps: &mut Vec<(u32, usize, i64)>) {
        let groups = self.records.groups;
        self.each(lanes, |lane, record, held, word| {
            add_word(lanes[lane], || groups[record], held, word, wraps)
        });
    }

    /// As [`Rows::add`], but a vector comparison first finds the words that are not zero.
    #[inline(never)]
    fn add_sparse(&mut self, lane: &Words, wraps: &mut Vec<(u32, usize, i64)>) {
        let Records { first, groups } = self.records;
        let (chunks, rest) = lane.words[first..][..groups.len()].as_chunks::<64>();
        let mut add = |group: u32, word: i64| {
            add_word(lane, || group, &mut self.words[group as usize * self.width + lane.at], word, wraps)
        };
        for (words, groups) in chunks.iter().zip(groups.as_chunks::<64>().0) {
            let mut flags = nonzero_flags(words);
            while flags != 0 {
                let record = flags.trailing_zeros() as usize;
                add(groups[record], words[record]);
                flags &= flags - 1;
            }
        }
        groups[groups.len() - rest.len()..].iter().zip(rest).for_each(|(&group, &word)| add(group, word));
    }
}

#[inline(always)]
fn nonzero_flags(words: &[i64; 64]) -> u64 {
    static BITS: [u64; 64] = {
        let mut bits = [1; 64];
        let mut at = 0;
        while at < 64 {
            bits[at] <<= at;
            at += 1;
        }
        bits
    };
    !words.iter().zip(&BITS).fold(0, |flags, (&word, bit)| flags | bit & u64::from(word == 0).wrapping_neg())
}

/// Notes each sum that wraps: its group, the next lane of state, and what that is owed.
#[inline(always)]
fn add_word(
    lane: &Words,
    group: impl FnOnce() -> u32,
    held: &mut i64,
    word: i64,
    wraps: &mut Vec<(u32, usize, i64)>,
) {
    #[cold]
    #[inline(never)]
    fn note(wraps: &mut Vec<(u32, usize, i64)>, group: u32, lane: &Words, word: i64) {
        let Op::Add { carry } = lane.op else { unreachable!("only sums are added") };
        wraps.push((group, lane.state + 1, word.signum() * carry));
    }
    let wrapped;
    (*held, wrapped) = held.overflowing_add(word);
    if wrapped {
        note(wraps, group(), lane, word);
    }
}
