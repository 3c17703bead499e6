//! Counts the values of the DISTINCT columns whose rows carry nothing else.
//!
//! Such a count needs no whole group. A key with a position gets two bytes for each column, and any other shares a direct-mapped
//! cache of keys and counts.

use std::rc::Rc;

use arrow::buffer::ScalarBuffer;
use tidewater_sys::{PageBuffer, prefetch};
use tidewater_types::TaskError;
use tidewater_vector::all_rows_where;

use super::SetRows;
use super::packing::{KeyPacking, fair_shares};
use super::placement::filter;
use crate::{
    BATCH_BYTES, BATCH_ROWS, BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind, random_seed,
};

const COUNT_BYTES: usize = size_of::<u16>();
const WORD_BYTES: usize = size_of::<i64>();
const PREFETCH_ROWS: usize = 16;

pub struct ValueCounts<'a> {
    grouping: &'a Grouping,
    packings: Rc<[KeyPacking]>,
    /// The DISTINCT columns that it counts.
    columns: Vec<usize>,
    regions: Vec<Region>,
    memory: PageBuffer,
    /// It is random, so that no input can be chosen to collide.
    multiplier: u64,
}

/// The part of the memory that belongs to one set.
#[derive(Clone, Copy)]
struct Region {
    /// From this byte on, each column has a count for each position.
    first_byte: usize,
    positions: usize,
    /// From this word on, each slot has an *entry*: a packed key, and a count for each column.
    first_word: usize,
    slots: usize,
}

impl<'a> ValueCounts<'a> {
    /// It takes up to `memory`, of which the sets that need caches get at most `cache_memory`.
    pub fn new(
        grouping: &'a Grouping,
        packings: Rc<[KeyPacking]>,
        columns: Vec<usize>,
        memory: usize,
        cache_memory: usize,
    ) -> Self {
        let position_bytes = COUNT_BYTES * columns.len().max(1);
        let caches = packings.iter().filter(|packing| !packing.is_dense).count();
        let demand = |packing: &KeyPacking| {
            if packing.is_dense { packing.positions * position_bytes } else { cache_memory / caches }
        };
        let shares = fair_shares(&Vec::from_iter(packings.iter().map(demand)), memory);
        let mut end = 0;
        let region = |(packing, share): (&KeyPacking, usize)| {
            let room = if packing.is_dense { share } else { share / 2 };
            let positions = packing.positions.min(room / position_bytes);
            let entry_words = packing.words() + columns.len();
            let slots = (share - positions * position_bytes) / (WORD_BYTES * entry_words);
            let first_word = (end + positions * position_bytes).div_ceil(WORD_BYTES);
            let first_byte = std::mem::replace(&mut end, WORD_BYTES * (first_word + slots * entry_words));
            Region { first_byte, positions, first_word, slots }
        };
        let regions = packings.iter().zip(shares).filter(|_| !columns.is_empty()).map(region).collect();
        let mut memory = PageBuffer::huge(end);
        memory.fill(0);
        Self { grouping, packings, columns, regions, memory, multiplier: random_seed() | 1 }
    }

    pub fn bytes(&self) -> usize {
        self.memory.len()
    }

    pub fn has(&self, column: usize) -> bool {
        self.columns.contains(&column)
    }

    /// Adds one to the group of each counted row.
    pub fn add(&mut self, column: usize, rows: &SetRows, emit: BatchSink) -> Result<(), TaskError> {
        let lane = self.columns.iter().position(|&it| it == column).expect("one of its columns");
        let Region { first_byte, positions, first_word, slots } = self.regions[rows.set];
        let places = rows.packed.places(positions as u32, slots as u32, self.multiplier);
        let counts = &mut self.memory[first_byte..].as_chunks_mut().0[lane * positions..][..positions];
        let (coded, others);
        if places.iter().fold(0, |greatest, &place| place.max(greatest)) < positions as u32 {
            (coded, others) = (None, Vec::new());
        } else {
            coded = Some(filter(rows.counted(), |row| places[row as usize] < positions as u32));
            others = filter(rows.counted(), |row| places[row as usize] >= positions as u32);
        }
        let wrapped = increment(counts, coded.as_deref().unwrap_or(rows.counted()), &places);
        self.emit_rows(rows, column, &wrapped, 1 << u16::BITS, emit)?;
        self.emit_rows(rows, column, &filter(&others, |row| places[row as usize] == u32::MAX), 1, emit)?;

        let cached = filter(&others, |row| places[row as usize] != u32::MAX);
        let slots = Vec::from_iter(cached.iter().map(|&row| places[row as usize] - positions as u32));
        let step = self.batch_rows(rows.set);
        for (cached, slots) in cached.chunks(step).zip(slots.chunks(step)) {
            let (cache, keys) = (&mut self.memory.words_mut()[first_word..], &rows.packed.words[..]);
            // The usual sizes get loops of their own, with no inner loop.
            let evicted = match (keys.len(), self.columns.len()) {
                (1, 1) => update_cache(cache, &keys[..1], 1, 0, cached, slots),
                (1, 2) => update_cache(cache, &keys[..1], 2, lane, cached, slots),
                (_, columns) => update_cache(cache, keys, columns, lane, cached, slots),
            };
            self.emit_entries(rows.set, &evicted, emit)?;
        }
        Ok(())
    }

    /// How many of a set's groups may leave at once. A query may have hundreds of DISTINCT columns.
    fn batch_rows(&self, set: usize) -> usize {
        (BATCH_BYTES / (WORD_BYTES * (self.packings[set].words() + self.columns.len()))).clamp(1, BATCH_ROWS)
    }

    /// Emits its counts, and clears them.
    pub fn flush(&mut self, emit: BatchSink) -> Result<(), TaskError> {
        let mut entries = Vec::new();
        for (set, &Region { first_byte, positions, first_word, slots }) in self.regions.iter().enumerate() {
            let key_words = self.packings[set].words();
            let width = key_words + self.columns.len();
            let step = self.batch_rows(set);
            for cache in self.memory.words()[first_word..][..slots * width].chunks(step * width) {
                let used =
                    cache.chunks_exact(width).filter(|entry| entry[key_words..].iter().any(|&it| it != 0));
                entries.clear();
                entries.extend(used.flatten());
                self.emit_entries(set, &entries, emit)?;
            }
            // The rarest keys come first, so that the encoder's fields only widen.
            for first in (0..positions).step_by(step).rev() {
                let counts_of = |lane: usize| {
                    let all = &self.memory[first_byte..].as_chunks::<COUNT_BYTES>().0[lane * positions..];
                    &all[first..positions.min(first + step)]
                };
                let mut is_used = vec![false; counts_of(0).len()];
                for lane in 0..self.columns.len() {
                    is_used
                        .iter_mut()
                        .zip(counts_of(lane))
                        .for_each(|(is_used, count)| *is_used |= *count != [0; 2]);
                }
                let used = all_rows_where(&is_used, |is_used| is_used);
                let word_at = |at| {
                    used.iter().map(|&it| if at == 0 { first as i64 + i64::from(it) } else { 0 }).collect()
                };
                let counts = self.columns.iter().enumerate().map(|(lane, &column)| {
                    let counts = counts_of(lane);
                    (column, used.iter().map(|&at| u16::from_le_bytes(counts[at as usize]).into()).collect())
                });
                let key = ColumnarBatch { rows: used.len(), vectors: self.packings[set].unpack(word_at) };
                self.emit(set, key, counts, emit)?;
            }
        }
        self.memory.fill(0);
        Ok(())
    }

    fn emit_rows(
        &self,
        rows: &SetRows,
        column: usize,
        chosen: &[u32],
        count: i64,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        if chosen.is_empty() {
            return Ok(());
        }
        self.emit(
            rows.set,
            rows.key.take(chosen),
            [(column, ColumnVector::Constant(count))].into_iter(),
            emit,
        )
    }

    fn emit_entries(&self, set: usize, entries: &[i64], emit: BatchSink) -> Result<(), TaskError> {
        if entries.is_empty() {
            return Ok(());
        }
        let packing = &self.packings[set];
        let entries = entries.chunks_exact(packing.words() + self.columns.len());
        let word_at = |at: usize| Vec::from_iter(entries.clone().map(|entry| entry[at]));
        let counts = (packing.words()..).zip(&self.columns);
        let counts = counts.map(|(at, &column)| (column, ColumnVector::Words(word_at(at).into())));
        self.emit(set, ColumnarBatch { rows: entries.len(), vectors: packing.unpack(word_at) }, counts, emit)
    }

    fn emit(
        &self,
        set: usize,
        key: ColumnarBatch,
        counts: impl Iterator<Item = (usize, ColumnVector)>,
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        if key.rows == 0 {
            return Ok(());
        }
        let grouping = self.grouping;
        let mut partials = grouping.partials(set, key.vectors, &[], key.rows);
        for (column, counts) in counts {
            partials.vectors[grouping.key_vectors_of(set) + grouping.distinct_vectors(column).start] = counts;
        }
        emit(grouping.id(RecordKind::Partials { set }), partials)
    }
}

/// Adds one at the place of each of `rows`. Returns the rows that took a count back to zero.
#[inline(never)]
fn increment(counts: &mut [[u8; COUNT_BYTES]], rows: &[u32], places: &[u32]) -> Vec<u32> {
    let mut wrapped = Vec::new();
    for &row in rows {
        let count = &mut counts[places[row as usize] as usize];
        *count = u16::from_le_bytes(*count).wrapping_add(1).to_le_bytes();
        if *count == [0; COUNT_BYTES] {
            std::hint::cold_path();
            wrapped.push(row);
        }
    }
    wrapped
}

/// Adds one to a count of each row's key, in its slot. Returns the entries that had to leave. Which do is hard to predict, so each is
/// written, and is overwritten unless it leaves.
#[inline(always)]
fn update_cache(
    cache: &mut [i64],
    keys: &[ScalarBuffer<i64>],
    columns: usize,
    lane: usize,
    rows: &[u32],
    slots: &[u32],
) -> Vec<i64> {
    let width = keys.len() + columns;
    let mut evicted = vec![0; rows.len() * width];
    let mut end = 0;
    for (at, (&row, &slot)) in rows.iter().zip(slots).enumerate() {
        prefetch(cache, slots[(at + PREFETCH_ROWS).min(slots.len() - 1)] as usize * width);
        let entry = &mut cache[slot as usize * width..][..width];
        evicted[end..][..width].copy_from_slice(entry);
        let (key, counts) = entry.split_at_mut(keys.len());
        let mut differs = false;
        for (held, words) in key.iter_mut().zip(keys) {
            differs |= std::mem::replace(held, words[row as usize]) != words[row as usize];
        }
        let is_used = counts.iter().fold(0, |union, count| union | count) != 0;
        end += width * usize::from(differs & is_used);
        counts.iter_mut().for_each(|count| *count &= i64::from(differs) - 1);
        counts[lane] += 1;
    }
    evicted.truncate(end);
    evicted
}
