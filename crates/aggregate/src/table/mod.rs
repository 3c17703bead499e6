//! A hash table of groups.
//!
//! Each group is one row of words, holding only the lanes that have ever been other than zero. So a
//! group of the usual sums and counts fills one cache line. A string lies in a heap, and its word
//! says where. An index of tagged group numbers, probed linearly, leads to the rows.

mod probe;
mod shortcut;
mod update;

use std::sync::Arc;

use tidewater_machine::{Pages, prefetch};
use tidewater_record::copy_string;

use crate::state::Op;
use crate::{BATCH_BYTES, BATCH_ROWS, Batch, Lane, random_seed};
use shortcut::Shortcut;

/// A slot of the index has 24 bits for a group's number.
const MOST_GROUPS: usize = 1 << 24;
/// Positions in the rows and in the heap are kept in 32 bits.
const MOST_BYTES: usize = 1 << 31;
const SLOTS_PER_GROUP: usize = 3;
const SLOT_BYTES: usize = 4;

/// What a stream's records hold: `keys` lanes of key, then a lane of state for each of `ops`.
#[derive(Clone, Debug)]
pub struct Shape {
    pub keys: usize,
    pub ops: Arc<[Op]>,
}

impl Shape {
    pub fn keys_only(keys: usize) -> Self {
        Self { keys, ops: Arc::new([]) }
    }
}

/// Where a lane lies in a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Place {
    /// Nowhere: it is zero in every group.
    Absent,
    Word(usize),
    String(usize),
}

pub struct Table {
    shape: Shape,
    places: Vec<Place>,
    /// A new group's row. Its length is that of every row.
    blank: Vec<i64>,
    rows: Pages,
    index: Pages,
    shortcut: Shortcut,
    heap: Heap,
    groups: usize,
    capacity: usize,
    hashes: Vec<u64>,
    /// Random, so that neither chosen keys nor the records of one range crowd one part of the index.
    /// Groups are numbered in the order of their arrival, so no output depends on it.
    seed: u64,
}

struct Heap {
    bytes: Pages,
    used: usize,
}

impl Heap {
    /// An empty string is the word zero.
    fn push(&mut self, string: &[u8]) -> i64 {
        if string.is_empty() {
            return 0;
        }
        let start = self.used;
        self.used += string.len();
        copy_string(string, &mut self.bytes[start..self.used]);
        (start as i64) << 32 | string.len() as i64
    }

    #[inline]
    fn prefetch(&self, word: i64) {
        let start = (word >> 32) as usize;
        prefetch(&self.bytes, start);
        prefetch(&self.bytes, start + (word as u32 as usize).saturating_sub(1));
    }

    #[inline]
    fn get(&self, word: i64) -> &[u8] {
        &self.bytes[(word >> 32) as usize..][..word as u32 as usize]
    }
}

impl Table {
    pub fn new(shape: Shape) -> Self {
        let mut table = Self {
            places: vec![Place::Absent; shape.keys + shape.ops.len()],
            blank: Vec::new(),
            rows: Pages::empty(),
            index: Pages::empty(),
            shortcut: Shortcut::default(),
            heap: Heap { bytes: Pages::empty(), used: 0 },
            groups: 0,
            capacity: 0,
            hashes: Vec::new(),
            seed: random_seed(),
            shape: shape.clone(),
        };
        for (lane, op) in (shape.keys..).zip(shape.ops.iter()).filter(|(_, op)| op.identity() != 0) {
            table.places[lane] = Place::Word(table.widen(op.identity()));
        }
        table
    }

    pub fn groups(&self) -> usize {
        self.groups
    }

    /// The most input rows that any group stands for, if its groups count their rows.
    pub fn largest_count(&self) -> Option<i64> {
        let Place::Word(at) = *self.places.get(self.shape.keys)? else { return None };
        self.rows.words().chunks_exact(self.blank.len()).take(self.groups).map(|row| row[at]).max()
    }

    /// The memory that it holds.
    pub fn bytes(&self) -> usize {
        self.rows.len()
            + self.index.len()
            + self.heap.bytes.len()
            + self.hashes.capacity() * 8
            + self.shortcut.bytes()
    }

    /// Grows until every row of the batch could be a new group, unless that takes over `limit` bytes.
    /// An empty table grows whatever the limit, since nothing else would help.
    pub fn make_room(&mut self, batch: &Batch, limit: usize) -> bool {
        let is_new = |(place, lane): &(&Place, &Lane)| **place == Place::Absent && !lane.is_zero();
        let new_lanes = self.places.iter().zip(&batch.lanes).filter(is_new).count();
        let (groups, heap) = (self.groups + batch.rows, self.heap.used + batch.string_bytes());
        if new_lanes == 0 && groups <= self.capacity && heap <= self.heap.bytes.len() {
            return true;
        }
        let group_bytes = (self.blank.len() + new_lanes) * 8 + SLOTS_PER_GROUP * SLOT_BYTES;
        let (least_groups, least_heap) = (groups.max(self.capacity), heap.max(self.heap.bytes.len()));
        let spare = limit.min(MOST_BYTES).saturating_sub(least_groups * group_bytes + least_heap);
        // Its capacity was granted to narrower groups. Filled with these, it would be far over the limit.
        if self.groups == 0 && self.capacity > 0 && new_lanes > 0 && spare == 0 {
            (self.rows, self.index, self.capacity) = (Pages::empty(), Pages::empty(), 0);
            return self.make_room(batch, limit);
        }
        // Growing by a sliver would rebuild the index for almost nothing.
        let is_full = groups > self.capacity && spare < self.capacity * group_bytes / 16;
        if self.groups > 0 && (spare == 0 || is_full || groups > MOST_GROUPS) {
            return false;
        }
        let spare_groups = spare / (group_bytes + heap / groups.max(1));
        if heap > self.heap.bytes.len() {
            self.heap.bytes.resize(heap + (heap / 2).min(spare_groups * (heap / groups)));
        }
        for (at, lane) in batch.lanes.iter().enumerate() {
            if self.places[at] == Place::Absent && !lane.is_zero() {
                let word = self.widen(0);
                self.places[at] =
                    if matches!(lane, Lane::Bytes(_)) { Place::String(word) } else { Place::Word(word) };
            }
        }
        if groups > self.capacity {
            // Round sizes, so that the next task can use this one's pages.
            self.grow((groups + spare_groups).min((groups + 1).next_power_of_two()).min(MOST_GROUPS));
        }
        true
    }

    /// Adds a word to every row, in place, and gives its position.
    fn widen(&mut self, initial: i64) -> usize {
        let width = self.blank.len();
        self.blank.push(initial);
        self.shortcut = Shortcut::default();
        self.rows.resize(self.capacity * (width + 1) * 8);
        let words = self.rows.words_mut();
        for group in (0..self.groups).rev() {
            words.copy_within(group * width..(group + 1) * width, group * (width + 1));
            words[group * (width + 1) + width] = initial;
        }
        width
    }

    fn grow(&mut self, capacity: usize) {
        self.capacity = capacity;
        self.rows.resize(capacity * self.blank.len() * 8);
        self.index = Pages::empty();
        self.index = Pages::huge(capacity * SLOTS_PER_GROUP * SLOT_BYTES);
        // Even a fresh page is cleared: if read before it is written, it faults twice, and interrupts every core.
        self.index.fill(0);
        self.rebuild_index();
    }

    /// The groups from `first` on, as many as make a batch, with their first `lanes` lanes.
    fn batch(&self, first: usize, lanes: usize) -> Batch {
        let (words, width) = (self.rows.words(), self.blank.len());
        let column =
            |at: usize, rows: usize| (first..first + rows).map(move |group| words[group * width + at]);
        let mut rows = (BATCH_BYTES / (8 * width.max(1))).clamp(1, BATCH_ROWS).min(self.groups - first);
        let string_bytes = |rows| -> usize {
            let strings = self
                .places
                .iter()
                .filter_map(|place| if let Place::String(at) = place { Some(*at) } else { None });
            strings.flat_map(|at| column(at, rows)).map(|word| word as u32 as usize).sum()
        };
        while rows > 1 && string_bytes(rows) > BATCH_BYTES {
            rows /= 2;
        }
        let lane = |place: &Place| match *place {
            Place::Absent => Lane::ZERO,
            Place::Word(at) => column(at, rows).collect(),
            Place::String(at) => Lane::strings(column(at, rows).map(|word| self.heap.get(word))),
        };
        Batch { rows, lanes: self.places[..lanes].iter().map(lane).collect() }
    }

    /// Gives up every group, and keeps the memory for the next.
    pub fn drain<E>(&mut self, mut emit: impl FnMut(Batch) -> Result<(), E>) -> Result<(), E> {
        let mut first = 0;
        while first < self.groups {
            let batch = self.batch(first, self.places.len());
            first += batch.rows;
            emit(batch)?;
        }
        self.clear();
        Ok(())
    }

    pub fn clear(&mut self) {
        self.index.fill(0);
        self.shortcut = Shortcut::default();
        (self.groups, self.heap.used) = (0, 0);
    }

    /// Moves an empty table that has reached its size onto huge pages, which is free just then.
    pub fn settle(&mut self) {
        assert_eq!(self.groups, 0);
        let bytes = self.rows.len();
        self.rows = Pages::empty();
        self.rows = Pages::huge(bytes);
    }
}
