//! Finds each record's group, by linear probing with software prefetching.

use std::hint::select_unpredictable;

use arrow::buffer::ScalarBuffer;
use tidewater_sys::prefetch;

use super::heap::StringHeap;
use super::layout::RowOffset;
use super::perfect_hash::UNKNOWN;
use super::{GroupTable, SLOTS_PER_GROUP};
use crate::{ColumnVector, hash_vectors};

const GROUP_MASK: u32 = (1 << 24) - 1;
/// A table smaller than this is in the cache already.
const CACHED_BYTES: usize = 256 << 10;
/// The perfect hash is tried for a batch in which at most this fraction of the keys have strings.
const PERFECT_HASH_MISSES_DIVISOR: usize = 32;
const PREFETCH_DISTANCE: usize = 20;

/// The high bits of the hash choose the slot.
#[inline(always)]
fn home_slot(hash: u64, slots: usize) -> usize {
    (((hash >> 32) * slots as u64) >> 32) as usize
}

/// The low bits of the hash are the slot's tag. A tag is never zero, because zero marks an empty slot.
#[inline(always)]
fn tag(hash: u64) -> u32 {
    (hash as u32 | 1) << 24
}

/// The group in the first or the second slot of a hash that has its tag, or else group zero, which is in the cache.
#[inline(always)]
fn likely_group(index: &[u32], hash: u64) -> usize {
    let home = home_slot(hash, index.len());
    let [first, second] = [home, (home + 1).min(index.len() - 1)].map(|at| index[at] ^ tag(hash));
    let group = first.min(second);
    select_unpredictable(group <= GROUP_MASK, group, 0) as usize
}

/// A batch's keys. The probe is compiled once for each implementation, so that the usual keys need no inner loop.
trait Keys {
    fn matches(&self, record: usize, row: &[i64], heap: &StringHeap) -> bool;
    fn store(&self, record: usize, row: &mut [i64], heap: &mut StringHeap);

    /// Fetches what `matches` will need beyond the row itself.
    #[inline(always)]
    fn prefetch<'a>(&self, _row: impl FnOnce() -> &'a [i64], _: &StringHeap) {}
}

/// Vectors of words, each with its position in a row.
struct Words<T>(T);

impl<'a, T: AsRef<[(usize, &'a [i64])]>> Keys for Words<T> {
    #[inline(always)]
    fn matches(&self, record: usize, row: &[i64], _: &StringHeap) -> bool {
        self.0.as_ref().iter().all(|&(at, words)| row[at] == words[record])
    }

    #[inline(always)]
    fn store(&self, record: usize, row: &mut [i64], _: &mut StringHeap) {
        self.0.as_ref().iter().for_each(|&(at, words)| row[at] = words[record]);
    }
}

struct WithStrings<'a>(Words<&'a [(usize, &'a [i64])]>, &'a [(usize, &'a ColumnVector)]);

impl Keys for WithStrings<'_> {
    #[inline(always)]
    fn matches(&self, record: usize, row: &[i64], heap: &StringHeap) -> bool {
        self.0.matches(record, row, heap)
            && self.1.iter().all(|&(at, vector)| heap.holds(row[at], vector.string(record)))
    }

    #[inline(always)]
    fn store(&self, record: usize, row: &mut [i64], heap: &mut StringHeap) {
        self.0.store(record, row, heap);
        self.1.iter().for_each(|&(at, vector)| row[at] = heap.push(vector.string(record)));
    }

    #[inline(always)]
    fn prefetch<'a>(&self, row: impl FnOnce() -> &'a [i64], heap: &StringHeap) {
        let row = row();
        self.1.iter().for_each(|&(at, _)| heap.prefetch(row[at]));
    }
}

impl GroupTable {
    /// Returns each record's group, and creates the groups that are missing. Groups are numbered from zero in the
    /// order of their creation. [`GroupTable::try_reserve`] must be called first.
    pub fn find(&mut self, keys: &[ColumnVector], rows: usize) -> Vec<u32> {
        let buffers = self.key_words(keys, rows);
        let words: Vec<(usize, &[i64])> = buffers.iter().map(|(at, words)| (*at, &words[..])).collect();
        let is_absent = |place: &RowOffset| matches!(place, RowOffset::Absent);
        if self.groups == 1 && self.layout.offsets()[..keys.len()].iter().all(is_absent) {
            return vec![0; rows];
        }
        // The perfect hash handles only keys without strings, and a dictionary may have left a few literals.
        let max_misses = rows / PERFECT_HASH_MISSES_DIVISOR;
        let with_strings = ColumnVector::rows_with_strings(keys, max_misses).filter(|_| self.groups > 0);
        let Some((with_strings, slots)) =
            with_strings.and_then(|rows| Some((rows, self.perfect_hash.slots(&words)?)))
        else {
            return self.find_by_hash(keys, rows);
        };
        let mut found = self.perfect_hash.find(&slots);
        with_strings.iter().for_each(|&row| found[row as usize] = UNKNOWN);
        if !found.contains(&UNKNOWN) {
            return found;
        }
        let misses: Vec<_> =
            (0..).zip(&found).filter(|(_, group)| **group == UNKNOWN).map(|(row, _)| row).collect();
        let missed_keys: Vec<_> = keys.iter().map(|vector| vector.take(&misses)).collect();
        for (&row, group) in misses.iter().zip(self.find_by_hash(&missed_keys, misses.len())) {
            found[row as usize] = group;
            if with_strings.binary_search(&row).is_err() {
                self.perfect_hash.learn(slots[row as usize], group);
            }
        }
        found
    }

    /// The key's vectors that the table holds as words, each with its position in a row.
    fn key_words(&self, keys: &[ColumnVector], rows: usize) -> Vec<(usize, ScalarBuffer<i64>)> {
        let words = |(place, vector): (&RowOffset, &ColumnVector)| {
            if let RowOffset::Word(at) = *place { Some((at, vector.words(rows))) } else { None }
        };
        self.layout.offsets().iter().zip(keys).filter_map(words).collect()
    }

    fn find_by_hash(&mut self, keys: &[ColumnVector], rows: usize) -> Vec<u32> {
        let buffers = self.key_words(keys, rows);
        let words: Vec<(usize, &[i64])> = buffers.iter().map(|(at, words)| (*at, &words[..])).collect();
        let string =
            |(place, vector)| if let &RowOffset::String(at) = place { Some((at, vector)) } else { None };
        let strings: Vec<(usize, &ColumnVector)> =
            self.layout.offsets().iter().zip(keys).filter_map(string).collect();
        hash_vectors(keys, rows, self.seed, &mut self.hashes);
        match words[..] {
            _ if !strings.is_empty() => self.probe(WithStrings(Words(&words), &strings)),
            [a] => self.probe(Words([a])),
            [a, b] => self.probe(Words([a, b])),
            _ => self.probe(Words(&words[..])),
        }
    }

    #[inline(never)]
    fn probe(&mut self, keys: impl Keys) -> Vec<u32> {
        let (width, is_large) = (self.layout.width(), self.groups * self.layout.width() * 8 > CACHED_BYTES);
        let index = &mut self.index.half_words_mut()[..self.capacity * SLOTS_PER_GROUP];
        let (rows, hashes, mut groups) = (self.rows.words_mut(), &self.hashes[..], self.groups);
        let initial_row = self.layout.initial_row();
        let mut found = vec![0; hashes.len()];
        if is_large {
            hashes
                .iter()
                .take(2 * PREFETCH_DISTANCE)
                .for_each(|&hash| prefetch(index, home_slot(hash, index.len())));
        }
        for (record, (&hash, found)) in hashes.iter().zip(&mut found).enumerate() {
            if is_large && let Some(&far) = hashes.get(record + 2 * PREFETCH_DISTANCE) {
                prefetch(index, home_slot(far, index.len()));
                let near = likely_group(index, hashes[record + PREFETCH_DISTANCE]);
                prefetch(rows, near * width);
                prefetch(rows, near * width + width - 1);
                prefetch(rows, (groups + PREFETCH_DISTANCE) * width);
                let nearest = || likely_group(index, hashes[record + PREFETCH_DISTANCE / 2]);
                keys.prefetch(|| &rows[nearest() * width..], &self.heap);
            }
            let mut at = home_slot(hash, index.len());
            *found = loop {
                let (slot, group) = (index[at], index[at] & GROUP_MASK);
                if slot & !GROUP_MASK == tag(hash)
                    && keys.matches(record, &rows[group as usize * width..], &self.heap)
                {
                    break group;
                }
                if slot == 0 {
                    let row = &mut rows[groups * width..][..width];
                    row.copy_from_slice(initial_row);
                    keys.store(record, row, &mut self.heap);
                    index[at] = tag(hash) | groups as u32;
                    groups += 1;
                    break groups as u32 - 1;
                }
                at = if at + 1 == index.len() { 0 } else { at + 1 };
            };
        }
        self.groups = groups;
        found
    }

    /// Enters every group in an empty index.
    pub(super) fn rebuild_index(&mut self) {
        let mut group = 0;
        while group < self.groups {
            let keys = self.batch(group, self.schema.keys);
            hash_vectors(&keys.vectors, keys.rows, self.seed, &mut self.hashes);
            let index = &mut self.index.half_words_mut()[..self.capacity * SLOTS_PER_GROUP];
            for &hash in &self.hashes {
                let mut at = home_slot(hash, index.len());
                while index[at] != 0 {
                    at = if at + 1 == index.len() { 0 } else { at + 1 };
                }
                index[at] = tag(hash) | group as u32;
                group += 1;
            }
        }
    }
}
