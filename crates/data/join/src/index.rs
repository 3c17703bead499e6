//! Finds the rows that have a key. The rows that share one form a linked list, in their order.

use arrow::buffer::NullBuffer;
use tidewater_batch::{Column, MAX_BATCH_ROWS, NO_ROW, PageVec, Rows, Value, hash_rows, match_values};
use tidewater_sys::prefetch;

use crate::bloom::BloomFilter;
use crate::output::select;

/// Partitions use the seeds after it.
pub const TABLE_SEED: u64 = 0;
/// An index may be sparser than it must be, as long as it fits the processor's cache.
const CACHE_BYTES: usize = 1 << 20;
const FILTER_BYTES_PER_KEY: usize = 2;
const MIN_FILTERED_KEYS: usize = 20_000;
const PREFETCH_ROWS: usize = 24;

pub struct KeyIndex {
    keys: Rows,
    heads: Heads,
    /// For each row, the next one with the same key. It is empty if there is never one.
    next: PageVec<u32>,
    distinct_keys: usize,
}

/// The first row for each key.
enum Heads {
    /// An array with one entry for each number from `least` on, and then one for all others.
    Dense {
        least: u64,
        rows: PageVec<u32>,
    },
    Hashed(Slots),
}

/// A hash table with linear probing.
struct Slots {
    words: PageVec<u32>,
    /// Whether the hash identifies the key, so that a lookup touches only its slot.
    is_exact: bool,
    /// A large table has this if there is room, so that a key without a match misses no cache.
    filter: Option<BloomFilter>,
}

/// The halves of a hash, and a row.
type Slot = [u32; 3];

/// The least and the greatest digit of a key that is one number.
#[derive(Clone, Copy)]
pub struct KeyRange(u64, u64);

impl KeyRange {
    pub const EMPTY: Self = Self(u64::MAX, 0);
    /// It also stands for keys of any other kind.
    pub const WHOLE: Self = Self(0, u64::MAX);

    /// Leaves out the rows that are NULL in `skipped`.
    pub fn of(keys: &Rows, skipped: Option<&NullBuffer>) -> Self {
        let Some(column) = only_number(keys, skipped) else { return Self::WHOLE };
        let widen = |range: Self, digit| range.union(Self(digit, digit));
        match_values!(&column.values,
            numbers => match skipped {
                None => numbers.iter().map(|number| number.digit(0)).fold(Self::EMPTY, widen),
                Some(skipped) => skipped.valid_indices().map(|row| numbers[row].digit(0)).fold(Self::EMPTY, widen),
            },
            _ => Self::WHOLE,
        )
    }

    #[inline(always)]
    pub fn union(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }

    fn dense_bytes(self) -> usize {
        (self.1.saturating_sub(self.0) as usize).saturating_add(2).saturating_mul(size_of::<u32>())
    }
}

/// The column of a key that is one number of one digit, and is NULL only in rows that are skipped.
fn only_number<'a>(keys: &'a Rows, skipped: Option<&NullBuffer>) -> Option<&'a Column> {
    fn has_one_digit<T: Value>(_: &[T]) -> bool {
        T::DIGITS == 1
    }
    let [column] = &keys.columns[..] else { return None };
    let skips_nulls =
        column.nulls.as_ref().is_none_or(|nulls| skipped.is_some_and(|skipped| skipped.contains(nulls)));
    (skips_nulls && match_values!(&column.values, numbers => has_one_digit(numbers), _ => false))
        .then_some(column)
}

impl KeyIndex {
    /// The memory that an index needs.
    pub fn min_bytes(rows: usize, range: KeyRange) -> usize {
        rows * size_of::<u32>() + range.dense_bytes().min(min_slots(rows) * size_of::<Slot>())
    }

    /// Leaves out the rows that are NULL in `skipped`. A NULL key of any other row equals NULL. It may take `spare_bytes`
    /// more than it needs, to be faster.
    pub fn new(keys: Rows, skipped: Option<NullBuffer>, spare_bytes: usize) -> Self {
        let count = keys.count - skipped.as_ref().map_or(0, NullBuffer::null_count);
        let max_bytes = min_slots(count) * size_of::<Slot>() + spare_bytes;
        let slots = (2 * count + 1).max((8 * count).min(CACHE_BYTES / 4 / size_of::<Slot>()));
        let range = KeyRange::of(&keys, skipped.as_ref());
        let heads = if range.dense_bytes() <= (4 * slots * size_of::<Slot>()).max(CACHE_BYTES).min(max_bytes)
        {
            Heads::Dense {
                least: range.0,
                rows: PageVec::filled(NO_ROW, range.dense_bytes() / size_of::<u32>()),
            }
        } else {
            let words = slots.min(max_bytes / size_of::<Slot>()) * size_of::<Slot>() / size_of::<u32>();
            let is_exact = only_number(&keys, skipped.as_ref()).is_some();
            let has_room = words * size_of::<u32>() + FILTER_BYTES_PER_KEY * count < max_bytes;
            let filter = (has_room && count >= MIN_FILTERED_KEYS)
                .then(|| BloomFilter::new(FILTER_BYTES_PER_KEY * count));
            Heads::Hashed(Slots { words: PageVec::filled(NO_ROW, words), is_exact, filter })
        };
        let mut index = Self { keys, heads, next: PageVec::with_len(0), distinct_keys: count };
        for start in (0..index.keys.count).step_by(MAX_BATCH_ROWS).rev() {
            index.insert(start, skipped.as_ref());
        }
        index
    }

    /// Puts a batch of rows in front of their lists.
    fn insert(&mut self, start: usize, skipped: Option<&NullBuffer>) {
        let Self { keys, heads, next, distinct_keys } = self;
        let batch = start..keys.count.min(start + MAX_BATCH_ROWS);
        let rows = batch.clone().rev().filter(|&row| skipped.is_none_or(|skipped| skipped.is_valid(row)));
        let mut followers = vec![NO_ROW; batch.len()];
        match heads {
            Heads::Dense { least, rows: heads } => {
                let heads = &mut heads[..];
                match_values!(&keys.columns[0].values,
                    numbers => rows.for_each(|row| {
                        let head = &mut heads[(numbers[row].digit(0) - *least) as usize];
                        followers[row - start] = std::mem::replace(head, row as u32);
                    }),
                    _ => unreachable!("a dense key is a number"),
                );
            }
            Heads::Hashed(Slots { words, is_exact, filter }) => {
                let slots = words.as_chunks_mut().0;
                let hashes = hash_rows(&keys.slice(batch.clone()), TABLE_SEED);
                filter.iter_mut().for_each(|filter| filter.insert(&hashes));
                for row in rows {
                    prefetch(slots, home(hashes[(row - start).saturating_sub(PREFETCH_ROWS)], slots));
                    let hash = hashes[row - start];
                    let at = find(slots, hash, |other| *is_exact || keys.equals(row, keys, other));
                    followers[row - start] = slots[at][2];
                    slots[at] = [hash as u32, (hash >> 32) as u32, row as u32];
                }
            }
        }
        let repeated = followers.iter().filter(|&&row| row != NO_ROW).count();
        if repeated > 0 {
            *distinct_keys -= repeated;
            if next.is_empty() {
                *next = PageVec::filled(NO_ROW, keys.count);
            }
            next[batch].copy_from_slice(&followers);
        }
    }

    /// The first row for each of some keys, or [`NO_ROW`].
    pub fn first_rows(&self, keys: &Rows) -> Vec<u32> {
        let (mut rows, ignores_nulls) = match &self.heads {
            Heads::Dense { least, rows } => {
                let rows = &rows[..];
                let head = |digit: u64| rows[(digit.wrapping_sub(*least) as usize).min(rows.len() - 1)];
                match_values!(&keys.columns[0].values,
                    numbers => (numbers.iter().map(|number| head(number.digit(0))).collect(), true),
                    _ => unreachable!("a dense key is a number"),
                )
            }
            Heads::Hashed(slots) => (slots.first_rows(keys, &self.keys), slots.is_exact),
        };
        if ignores_nulls && let Some(nulls) = &keys.columns[0].nulls {
            (!nulls.inner()).set_indices().for_each(|row| rows[row] = NO_ROW);
        }
        rows
    }

    /// For each row, the next one with the same key. It is `None` if the keys are unique.
    pub fn next_rows(&self) -> Option<&[u32]> {
        Some(&self.next[..]).filter(|next| !next.is_empty())
    }

    pub fn distinct_keys(&self) -> usize {
        self.distinct_keys
    }

    /// One row for each key, in ascending order.
    pub fn into_distinct_rows(self) -> Vec<u32> {
        drop(self.next);
        let mut rows = Vec::with_capacity(self.distinct_keys);
        match &self.heads {
            Heads::Dense { rows: heads, .. } => rows.extend(heads.iter().filter(|&&row| row != NO_ROW)),
            Heads::Hashed(slots) => {
                rows.extend(slots.slots().iter().map(|slot| slot[2]).filter(|&row| row != NO_ROW))
            }
        }
        rows.sort_unstable();
        rows
    }

    pub fn memory_bytes(&self) -> usize {
        let (Heads::Dense { rows: words, .. } | Heads::Hashed(Slots { words, .. })) = &self.heads;
        let filter = if let Heads::Hashed(slots) = &self.heads { slots.filter.as_ref() } else { None };
        size_of_val(&words[..]) + size_of_val(&self.next[..]) + filter.map_or(0, BloomFilter::bytes)
    }
}

impl Slots {
    fn slots(&self) -> &[Slot] {
        self.words.as_chunks().0
    }

    fn first_rows(&self, keys: &Rows, stored: &Rows) -> Vec<u32> {
        let slots = self.slots();
        let hashes = hash_rows(keys, TABLE_SEED);
        let candidates = match &self.filter {
            Some(filter) => select(&filter.test(&hashes), 0, |may_match| may_match != 0),
            None => Vec::from_iter(0..hashes.len() as u32),
        };
        let mut rows = vec![NO_ROW; hashes.len()];
        let later = |position: usize| candidates[position.min(candidates.len() - 1)] as usize;
        for (position, &at) in candidates.iter().enumerate() {
            prefetch(slots, home(hashes[later(position + PREFETCH_ROWS)], slots));
            rows[at as usize] = slots[find(slots, hashes[at as usize], |_| true)][2];
        }
        if !self.is_exact {
            for (position, at) in candidates.iter().map(|&at| at as usize).enumerate() {
                let ahead = |distance: usize| rows[later(position + distance)] as usize;
                for column in &stored.columns {
                    match_values!(&column.values,
                        numbers => prefetch(numbers, ahead(PREFETCH_ROWS)),
                        strings => {
                            prefetch(&strings.offsets, ahead(PREFETCH_ROWS));
                            let start = strings.offsets.get(ahead(PREFETCH_ROWS / 2));
                            prefetch(&strings.bytes, start.map_or(0, |&start| start as usize));
                        },
                    );
                }
                if rows[at] != NO_ROW && !keys.equals(at, stored, rows[at] as usize) {
                    rows[at] = slots[find(slots, hashes[at], |other| keys.equals(at, stored, other))][2];
                }
            }
        }
        rows
    }
}

fn min_slots(rows: usize) -> usize {
    rows + rows / 2 + 1
}

#[inline(always)]
fn home(hash: u64, slots: &[Slot]) -> usize {
    ((u128::from(hash) * slots.len() as u128) >> u64::BITS) as usize
}

/// The slot of a key, or the empty one where it belongs.
#[inline(always)]
fn find(slots: &[Slot], hash: u64, has_key: impl Fn(usize) -> bool) -> usize {
    let mut at = home(hash, slots);
    loop {
        let [low, high, row] = slots[at];
        if row == NO_ROW || u64::from(low) | u64::from(high) << 32 == hash && has_key(row as usize) {
            return at;
        }
        at = if at + 1 == slots.len() { 0 } else { at + 1 };
    }
}
