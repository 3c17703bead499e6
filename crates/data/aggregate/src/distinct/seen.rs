//! The values of a radix partition that have been counted, each with the groups that it has been counted for.
//!
//! A value is listed once, and has a list of keys in each grouping set. For a shipment of eight scans that takes about 23 bytes,
//! where its rows take 150.
//!
//! Most lists are short, so a new key is compared with a whole list at once. A wave rewrites far more pairs than it looks up, so
//! no other work is done for each pair: only the long lists that get new rows go through a hash table.

use std::ops::Range;

use tidewater_record::CorruptBlock;
use tidewater_sys::vectorized;
use wide::i64x4;

use super::duplicates::{DuplicateFinder, MAX_ROWS};
use super::packing::{Packer, Unpacker};
use super::placement::filter;
use crate::{ColumnVector, ColumnarBatch, Grouping};

/// A list of at most this many keys fits one register.
const SHORT_LIST: usize = 4;

#[derive(Default)]
pub struct SeenPairs {
    count: usize,
    values: Vec<ColumnVector>,
    /// One for each aggregated set, unless there is no value.
    sets: Vec<KeyLists>,
}

/// The keys of each value in one set. No list is empty.
#[derive(Clone)]
struct KeyLists {
    /// Where each list starts among the `keys`, and then their number.
    starts: Vec<u32>,
    keys: Vec<ColumnVector>,
}

/// The [classes](super::duplicates::Classes) of some new rows in one set.
pub struct SetClasses {
    pub first_of: Vec<u16>,
    pub unseen_rows: Vec<u32>,
}

impl SeenPairs {
    pub const MAX_NEW_ROWS: usize = 8 << 10;
    const MAX_BYTES: usize = 2 << 20;

    /// Whether no more rows may be counted beside these pairs.
    pub fn is_full(&self) -> bool {
        let bytes = |vector: &ColumnVector| match vector {
            ColumnVector::Words(words) => size_of_val(&words[..]),
            other => other.string_bytes(),
        };
        let vectors = self.values.iter().chain(self.sets.iter().flat_map(|set| &set.keys));
        self.sets.iter().any(|set| set.pairs() > MAX_ROWS - Self::MAX_NEW_ROWS)
            || vectors.map(bytes).sum::<usize>() > Self::MAX_BYTES
    }

    /// Yields each set's records of [`RecordKind::Pairs`](crate::RecordKind::Pairs).
    pub fn pairs(&self) -> impl Iterator<Item = ColumnarBatch> {
        self.sets.iter().map(|lists| {
            let owners = (0..self.count as u16).flat_map(|value| lists.of(value).map(move |_| value.into()));
            let values = take(&self.values, &Vec::from_iter(owners));
            ColumnarBatch { rows: lists.pairs(), vectors: [&lists.keys[..], &values].concat() }
        })
    }

    /// Classifies new rows in each set, and adds their pairs. Unless `more_follow`, it forgets all pairs instead.
    pub(super) fn add(
        &mut self,
        finder: &mut DuplicateFinder,
        grouping: &Grouping,
        column: usize,
        rows: &ColumnarBatch,
        more_follow: bool,
    ) -> Vec<SetClasses> {
        let Self { count, values, mut sets } = std::mem::take(self);
        let values = concat(&values, count, grouping.value_vectors(column, rows), rows.rows);
        let (numbers, first_rows) = finder.number_values(&values, count + rows.rows);
        let numbers = &numbers[count..];
        sets.resize(grouping.aggregated_sets().len(), KeyLists { starts: vec![0], keys: Vec::new() });
        let classes = Vec::from_iter(sets.iter_mut().enumerate().map(|(set, lists)| {
            let key = grouping.key_of(set, &rows.vectors);
            finder.set_numbered_values(numbers);
            let classes = finder.find(&key);
            let (first_of, candidates) = (classes.first_of.to_vec(), classes.first_rows());
            lists.starts.resize(first_rows.len() + 1, lists.pairs() as u32);
            lists.keys = concat(&lists.keys, lists.pairs(), &key, rows.rows);
            let unseen_rows = lists.unseen(candidates, numbers, finder);
            if more_follow {
                lists.insert(&unseen_rows, numbers);
            }
            SetClasses { first_of, unseen_rows }
        }));
        if more_follow {
            *self = Self { count: first_rows.len(), values: take(&values, &first_rows), sets };
        }
        classes
    }

    /// Appends the pairs to `bytes`.
    pub fn pack(&self, bytes: &mut Vec<u8>) {
        let mut packer = Packer(bytes);
        packer.vectors(&self.values, self.count);
        packer.number(self.sets.len() as u64);
        for lists in &self.sets {
            packer.vectors(&lists.keys, lists.pairs());
            packer.ascending(&lists.starts);
        }
        packer.finish();
    }

    pub fn unpack(bytes: &[u8]) -> Result<Self, CorruptBlock> {
        let unpack = |mut unpacker: Unpacker| {
            let (values, count) = unpacker.vectors()?;
            let sets = (0..unpacker.number()?).map(|_| {
                let (keys, pairs) = unpacker.vectors()?;
                Some(KeyLists { starts: unpacker.ascending(count + 1, pairs)?, keys })
            });
            Some(Self { count, values, sets: sets.collect::<Option<_>>()? })
        };
        unpack(Unpacker(bytes)).ok_or(CorruptBlock("a checkpoint is cut short"))
    }
}

/// While rows are being added, their keys follow those of the lists, and their new values have empty lists. `numbers` are the
/// positions of the rows' values.
impl KeyLists {
    fn pairs(&self) -> usize {
        self.starts[self.starts.len() - 1] as usize
    }

    #[inline(always)]
    fn of(&self, value: u16) -> Range<u32> {
        self.starts[usize::from(value)]..self.starts[usize::from(value) + 1]
    }

    /// Returns those of some different rows whose keys are not in their values' lists.
    fn unseen(&self, rows: Vec<u32>, numbers: &[u16], finder: &mut DuplicateFinder) -> Vec<u32> {
        let pairs = self.pairs();
        if pairs == 0 {
            return rows;
        }
        // Each row has a bit for each of its list's first keys that may still be equal to its own.
        let mut matches = vec![0u8; numbers.len()];
        let mut long_rows = Vec::new();
        let starts = Vec::from_iter(rows.iter().map(|&row| {
            let list = self.of(numbers[row as usize]);
            matches[row as usize] = 1u8.wrapping_shl(list.end - list.start) - 1;
            if list.end - list.start > SHORT_LIST as u32 {
                matches[row as usize] = (1 << SHORT_LIST) - 1;
                long_rows.push(row);
            }
            list.start
        }));
        let probes = || rows.iter().zip(&starts).map(|(&row, &start)| (row as usize, start as usize));
        for vector in &self.keys {
            match vector {
                ColumnVector::Constant(_) => {}
                ColumnVector::Words(words) if numbers.len() >= SHORT_LIST => {
                    let words = &words[..];
                    vectorized!(&mut matches[..], |matches| for (row, start) in probes() {
                        let list = i64x4::from(
                            *words[start..].first_chunk::<SHORT_LIST>().expect("the rows follow"),
                        );
                        matches[row] &= list.simd_eq(i64x4::splat(words[pairs + row])).to_bitmask() as u8;
                    })
                }
                _ => probes().for_each(|(row, start)| {
                    let key = |at| (vector.word(at), vector.string(at));
                    let is_equal =
                        |&bit: &usize| matches[row] >> bit & 1 == 1 && key(start + bit) == key(pairs + row);
                    matches[row] = (0..SHORT_LIST).filter(is_equal).map(|bit| 1 << bit).sum();
                }),
            }
        }
        long_rows.retain(|&row| matches[row as usize] == 0);
        if !long_rows.is_empty() {
            self.search_long_lists(&long_rows, numbers, finder, &mut matches);
        }
        filter(&rows, |row| matches[row as usize] == 0)
    }

    /// Puts the rows behind their lists, and marks those that repeat a pair.
    fn search_long_lists(
        &self,
        rows: &[u32],
        numbers: &[u16],
        finder: &mut DuplicateFinder,
        matches: &mut [u8],
    ) {
        let mut is_listed = vec![false; self.starts.len()];
        let mut positions = Vec::new();
        let mut owners = Vec::new();
        for value in rows.iter().map(|&row| numbers[row as usize]) {
            if !std::mem::replace(&mut is_listed[usize::from(value)], true) {
                positions.extend(self.of(value).skip(SHORT_LIST));
                owners.resize(positions.len(), value);
            }
        }
        let listed = positions.len();
        positions.extend(rows.iter().map(|row| self.pairs() as u32 + row));
        owners.extend(rows.iter().map(|&row| numbers[row as usize]));
        finder.set_numbered_values(&owners);
        for (&row, &first) in rows.iter().zip(&finder.find(&take(&self.keys, &positions)).first_of[listed..])
        {
            matches[row as usize] = (usize::from(first) < listed).into();
        }
    }

    /// Moves the keys of some rows to the ends of their lists, and drops those of the other rows.
    fn insert(&mut self, rows: &[u32], numbers: &[u16]) {
        let pairs = self.pairs();
        if rows.is_empty() {
            self.keys = ColumnarBatch { rows: pairs, vectors: std::mem::take(&mut self.keys) }
                .slice(0, pairs)
                .vectors;
            return;
        }
        // This is first how many keys each list gets, and then where its next one goes.
        let mut ends = vec![0; self.starts.len() - 1];
        rows.iter().for_each(|&row| ends[usize::from(numbers[row as usize])] += 1);
        let mut sources = vec![0; pairs + rows.len() + SHORT_LIST];
        let mut old = 0..0;
        let mut start = 0;
        for (next_start, end) in self.starts[1..].iter_mut().zip(&mut ends) {
            old = old.end..*next_start;
            let list = &mut sources[start as usize..];
            match old.len() {
                ..=SHORT_LIST => list[..SHORT_LIST].copy_from_slice(&[0, 1, 2, 3].map(|at| old.start + at)),
                _ => list.iter_mut().zip(old.clone()).for_each(|(source, at)| *source = at),
            }
            start += old.len() as u32;
            start += std::mem::replace(end, start);
            *next_start = start;
        }
        for &row in rows {
            let end = &mut ends[usize::from(numbers[row as usize])];
            sources[*end as usize] = pairs as u32 + row;
            *end += 1;
        }
        self.keys = take(&self.keys, &sources[..start as usize]);
    }
}

fn take(vectors: &[ColumnVector], rows: &[u32]) -> Vec<ColumnVector> {
    vectors.iter().map(|vector| vector.take(rows)).collect()
}

fn concat(
    seen: &[ColumnVector],
    seen_rows: usize,
    new: &[ColumnVector],
    new_rows: usize,
) -> Vec<ColumnVector> {
    if seen_rows == 0 {
        return new.to_vec();
    }
    let batch = |vectors: &[ColumnVector], rows| ColumnarBatch { rows, vectors: vectors.to_vec() };
    ColumnarBatch::concat(&[batch(seen, seen_rows), batch(new, new_rows)]).vectors
}
