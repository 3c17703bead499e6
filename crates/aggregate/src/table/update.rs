//! Combining records' states into their groups, a lane at a time.

use std::cmp::Ordering;
use std::ops::Range;

use super::{Place, Table};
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

/// The values that a batch's records hold, when the batch has every record that holds any of them.
pub struct Sightings<'a> {
    /// Each record's value, as a number from zero.
    pub values: &'a [u32],
    /// The records, with those of each value next to each other.
    pub order: &'a [u32],
    /// The lanes of state that a group takes once for each value, and not once for each record.
    pub once: Range<usize>,
}

impl Table {
    /// Combines records into their groups. [`Table::make_room`] comes first.
    pub fn add(&mut self, batch: &Batch) {
        let groups = self.find(batch);
        self.update(&groups, &batch.lanes[self.shape.keys..]);
    }

    /// Like [`Table::add`], but some lanes count only for the first record of each group and value.
    ///
    /// Values are visited one after another, so a group has seen this one if and only if it was the
    /// last that it saw. One word for each group does the work of a set.
    pub fn add_counting(&mut self, batch: &Batch, sightings: &Sightings) {
        let groups = self.find(batch);
        if self.stamp == Place::Absent {
            self.stamp = Place::Word(self.widen(-1));
        }
        let Place::Word(at) = self.stamp else { unreachable!("just placed") };
        let (rows, width) = (self.rows.words_mut(), self.blank.len());
        let mut is_first = vec![0; batch.rows];
        for &record in sightings.order {
            let record = record as usize;
            let stamp = self.stamps_used + i64::from(sightings.values[record]);
            let last = std::mem::replace(&mut rows[groups[record] as usize * width + at], stamp);
            is_first[record] = i64::from(last != stamp);
        }
        self.stamps_used += batch.rows as i64;

        let mut states = batch.lanes[self.shape.keys..].to_vec();
        let (count, sum) = states[sightings.once.clone()].split_first_mut().expect("a count");
        for lane in sum.iter_mut().filter(|lane| !lane.is_zero()) {
            *lane = lane.words(batch.rows).iter().zip(&is_first).map(|(word, first)| word * first).collect();
        }
        *count = Lane::Words(is_first.into());
        self.update(&groups, &states);
    }

    fn update(&mut self, groups: &[u32], states: &[Lane]) {
        let ops = self.shape.ops.iter().zip(states).enumerate();
        let changes_nothing =
            |op: &Op, lane: &Lane| matches!(lane, Lane::Constant(word) if *word == op.identity());
        let lanes: Vec<_> = ops
            .filter(|(_, (op, lane))| !changes_nothing(op, lane))
            .map(|(state, (_, lane))| (state, lane))
            .collect();
        for (step, groups) in groups.chunks(STEP_ROWS).enumerate() {
            self.update_step(Records { first: step * STEP_ROWS, groups }, &lanes);
        }
    }

    fn update_step(&mut self, records: Records, lanes: &[(usize, &Lane)]) {
        for &(state, lane) in lanes {
            let (op, width) = (self.shape.ops[state], self.blank.len());
            let (Place::Word(at) | Place::String(at)) = self.places[self.shape.keys + state] else {
                unreachable!("room was made for every lane that is not zero")
            };
            let column = Column { words: &mut self.rows.words_mut()[at..], width };
            match op {
                Op::Add { carry } => {
                    for (group, sign) in column.add(records, lane) {
                        self.carry(group, state + 1, sign * carry);
                    }
                }
                Op::Min => column.each(records, lane, |_, held, word| *held = word.min(*held)),
                Op::Max => column.each(records, lane, |_, held, word| *held = word.max(*held)),
                Op::MinString => self.keep_strings(at, records, lane, Ordering::Less),
                Op::MaxString => self.keep_strings(at, records, lane, Ordering::Greater),
            }
        }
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

/// One word of every row.
struct Column<'a> {
    words: &'a mut [i64],
    width: usize,
}

impl Column<'_> {
    #[inline(always)]
    fn each(
        self,
        Records { first, groups }: Records,
        lane: &Lane,
        mut combine: impl FnMut(u32, &mut i64, i64),
    ) {
        let mut visit = |group: u32, word| combine(group, &mut self.words[group as usize * self.width], word);
        match lane {
            Lane::Constant(word) => groups.iter().for_each(|&group| visit(group, *word)),
            Lane::Words(words) => {
                groups.iter().zip(&words[first..]).for_each(|(&group, &word)| visit(group, word))
            }
            Lane::Bytes(_) => unreachable!("strings are kept, not added"),
        }
    }

    /// Gives the groups whose sums wrapped, with 1 for upwards and -1 for downwards.
    #[inline(never)]
    fn add(self, records: Records, lane: &Lane) -> Vec<(u32, i64)> {
        let mut wraps = Vec::new();
        self.each(records, lane, |group, held, word| {
            let wrapped;
            (*held, wrapped) = held.overflowing_add(word);
            if wrapped {
                std::hint::cold_path();
                wraps.push((group, word.signum()));
            }
        });
        wraps
    }
}
