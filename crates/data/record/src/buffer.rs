//! The buffer that holds encoded rows by bucket.
//!
//! Each bucket of each kind is a chain of short *extents*, cut from one arena as they are needed. So
//! a crowded bucket takes what an empty one leaves, and the arena is nearly full when it is spilled.

use std::ops::RangeInclusive;
use std::rc::Rc;

use hashbrown::HashMap;
use tidewater_sys::{PageBuffer, prefetch};
use tidewater_types::{ByteCount, Failure, TaskError};

use crate::encode::EncodedRows;
use crate::scatter::RowScatter;
use crate::{RowBlock, Buckets, CorruptBlock, RowLayout, SpillFn, RecordKindId};

const EXTENT_BYTES: RangeInclusive<usize> = 128..=32 << 10;
/// Positions in the arena are kept in 32 bits.
const MAX_ARENA_BYTES: usize = 1 << 30;
/// Each chain's last extent is half empty on average, so a chain should have many.
const EXTENTS_PER_CHAIN: usize = 12;
/// Each extent costs cache misses when it is spilled, so a chain of shorter ones than this has half as many.
const SHORT_EXTENT_BYTES: usize = 2 << 10;
/// Layouts after each kind's first may take an eighth as much as the arena, or this.
const MIN_LAYOUT_BYTES: usize = 256 << 10;
/// A kind has chains for rows in its preset's layout, for other rows without strings, and for those with.
const CHAINS_PER_KIND: usize = 3;
/// So much of an extent is fetched while the one before it is read.
const PREFETCH_BYTES: usize = 1 << 10;
const NO_EXTENT: u32 = u32::MAX;

/// Rows that lie together and share a layout.
struct Extent {
    start: u32,
    end: u32,
    next: u32,
    layout: u32,
}

/// Where a chain's next row goes. Kept apart from the rest so that all of them fit the fastest cache.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor {
    pub at: u32,
    pub limit: u32,
}

/// A chain's last extent has no room for the next row.
pub(crate) struct SpaceRequest {
    /// Counted from the buffer's first.
    pub bucket: usize,
    pub bytes: usize,
}

/// Rows on their way into the arena.
pub(crate) trait RowSource {
    /// Takes room for rows, until there are no more or one does not fit.
    fn place(&mut self, arena: &mut [u8], cursors: &mut [Cursor]) -> Result<Option<SpaceRequest>, CorruptBlock>;

    /// Finishes storing the rows that have been placed since the last call. Returns their number and bytes.
    fn complete(&mut self, arena: &mut [u8]) -> (usize, usize);
}

/// A chain for each bucket.
#[derive(Default)]
struct Chains {
    /// A position in [`BucketBuffer::layouts`].
    layout: Option<u32>,
    cursors: Vec<Cursor>,
    /// Each bucket's first and last extent.
    ends: Vec<(u32, u32)>,
    /// The rows that it has been offered.
    rows: u64,
}

pub struct BucketBuffer {
    buckets: Buckets,
    arena: PageBuffer,
    used: usize,
    /// How many chains have been set up since it was last cleared.
    chains_used: usize,
    extents: Vec<Extent>,
    layouts: Vec<Rc<RowLayout>>,
    /// The positions of restored blocks' layouts, by their kind and serialized form.
    restored: HashMap<u32, HashMap<Box<[u8]>, u32>>,
    /// Of those that are not their kind's first. Wide, sparse records need a new one for most batches.
    extra_layout_bytes: usize,
    chains: Vec<Chains>,
    rows: u64,
    mixed_bytes: u64,
    /// The bucket of each row in hand, counted from the first, and then its place in the arena.
    targets: Vec<u32>,
}

fn chains_of(kind: RecordKindId, layout: &RowLayout) -> usize {
    CHAINS_PER_KIND * kind.index()
        + usize::from(layout.preset.is_none())
        + usize::from(layout.has_strings())
}

impl BucketBuffer {
    pub(crate) fn new(buckets: Buckets, memory: usize) -> Self {
        Self {
            buckets,
            arena: PageBuffer::huge(memory.min(MAX_ARENA_BYTES)),
            used: 0,
            chains_used: 0,
            extents: Vec::new(),
            layouts: Vec::new(),
            restored: HashMap::new(),
            extra_layout_bytes: 0,
            chains: Vec::new(),
            rows: 0,
            mixed_bytes: 0,
            targets: Vec::new(),
        }
    }

    pub(crate) fn reset(&mut self, buckets: Buckets) {
        self.buckets = buckets;
        self.clear();
    }

    pub fn clear(&mut self) {
        (self.used, self.chains_used, self.extra_layout_bytes) = (0, 0, 0);
        (self.rows, self.mixed_bytes) = (0, 0);
        self.extents.clear();
        self.layouts.clear();
        self.restored.clear();
        self.chains.clear();
    }

    pub fn buckets(&self) -> &Buckets {
        &self.buckets
    }

    pub fn capacity(&self) -> usize {
        self.arena.len()
    }

    pub fn is_empty(&self) -> bool {
        self.used == 0
    }

    /// The rows of restored blocks are not counted.
    pub fn rows(&self) -> u64 {
        self.rows
    }

    /// About what those rows will take in a reader's buffer, among the rows of other writers.
    pub fn mixed_bytes(&self) -> u64 {
        self.mixed_bytes
    }

    /// Adds rows, each to the bucket of its hash, and spills whenever it is full.
    pub(crate) fn add(&mut self, rows: &EncodedRows, spill: SpillFn) -> Result<(), TaskError> {
        let mut targets = std::mem::take(&mut self.targets);
        let buckets = self.buckets.clone();
        targets.clear();
        targets.extend(
            rows.hashes.iter().map(move |&hash| buckets.bucket_of(hash).wrapping_sub(buckets.span.start)),
        );
        let mut scatter = RowScatter { rows, targets: &mut targets, placed: 0, stored: 0 };
        self.fill(rows.kind, rows.layout, rows.lengths.len(), &mut scatter, spill)?;
        self.targets = targets;
        Ok(())
    }

    /// Adds all of about `rows` rows from `source`, and spills whenever it is full.
    pub(crate) fn fill(
        &mut self,
        kind: RecordKindId,
        layout: &Rc<RowLayout>,
        rows: usize,
        source: &mut impl RowSource,
        spill: SpillFn,
    ) -> Result<(), TaskError> {
        loop {
            let index = chains_of(kind, layout);
            let mut chains = self.take_chains(index);
            chains.rows += rows as u64;
            let mut has_room = self.set_layout(&mut chains, layout);
            while has_room
                && let Some(SpaceRequest { bucket, bytes }) = source.place(&mut self.arena, &mut chains.cursors)?
            {
                has_room = self.extend(&mut chains, bucket, bytes);
            }
            self.chains[index] = chains;
            let (rows, bytes) = source.complete(&mut self.arena);
            self.rows += rows as u64;
            self.mixed_bytes += layout.bytes_after_merge(rows, bytes) as u64;
            if has_room {
                return Ok(());
            }
            if self.is_empty() {
                let room = ByteCount(self.capacity() as u64);
                let cause = format!(
                    "a row of over {room} is too large for the memory cap: give the workers more memory"
                );
                return Err(Failure::data(cause).into());
            }
            spill(self)?;
            self.clear();
        }
    }

    /// Puts back a block of a spill, as it is, unless the arena is full. Until the buffer is cleared,
    /// it then takes only more of these.
    pub fn restore(&mut self, block: &RowBlock) -> bool {
        let (start, end) = (self.used, self.used + block.rows.len());
        let serialized = block.layout.serialized();
        let known = self.restored.get(&block.kind.0).and_then(|layouts| layouts.get(serialized)).copied();
        let is_another = known.is_none() && !self.layouts.is_empty();
        if end > self.arena.len() || is_another && !self.reserve_layout(block.layout) {
            return false;
        }
        self.arena[start..end].copy_from_slice(block.rows);
        self.used = end;
        let layout = known.unwrap_or_else(|| {
            self.restored
                .entry(block.kind.0)
                .or_default()
                .insert(serialized.into(), self.layouts.len() as u32);
            self.layouts.push(block.layout.clone());
            self.layouts.len() as u32 - 1
        });
        let index = chains_of(block.kind, block.layout);
        let mut chains = self.take_chains(index);
        let bucket = (block.bucket - self.buckets.span.start) as usize;
        chains.layout = Some(layout);
        self.link(&mut chains, bucket, Cursor { at: start as u32, limit: end as u32 });
        chains.cursors[bucket].at = end as u32;
        self.chains[index] = chains;
        true
    }

    /// Lends out a set of chains, made ready for use.
    fn take_chains(&mut self, index: usize) -> Chains {
        self.chains.resize_with(self.chains.len().max(index + 1), Chains::default);
        let mut chains = std::mem::take(&mut self.chains[index]);
        self.chains_used += self.buckets.span.len() - chains.cursors.len();
        chains.cursors.resize(self.buckets.span.len(), Cursor::default());
        chains.ends.resize(self.buckets.span.len(), (NO_EXTENT, NO_EXTENT));
        chains
    }

    /// Counts a further layout of some kind, and says whether there is room for it.
    fn reserve_layout(&mut self, layout: &RowLayout) -> bool {
        self.extra_layout_bytes += layout.memory();
        self.extra_layout_bytes <= (self.arena.len() / 8).max(MIN_LAYOUT_BYTES)
    }

    /// Makes `layout` that of the chains' next rows, unless there is no room for it. They start new
    /// extents, in the old ones' room.
    fn set_layout(&mut self, chains: &mut Chains, layout: &Rc<RowLayout>) -> bool {
        match chains.layout {
            Some(held) if Rc::ptr_eq(&self.layouts[held as usize], layout) => return true,
            Some(_) if !self.is_empty() && !self.reserve_layout(layout) => return false,
            _ => {}
        }
        let number = self.layouts.len() as u32;
        chains.layout = Some(number);
        self.layouts.push(layout.clone());
        for bucket in 0..chains.cursors.len() {
            let cursor = chains.cursors[bucket];
            match self.extents.get_mut(chains.ends[bucket].1 as usize) {
                Some(last) if last.start == cursor.at => last.layout = number,
                Some(_) => self.link(chains, bucket, cursor),
                None => {}
            }
        }
        true
    }

    /// Ends a chain's last extent, and starts its next.
    fn link(&mut self, chains: &mut Chains, bucket: usize, room: Cursor) {
        let new = self.extents.len() as u32;
        let (first, last) = &mut chains.ends[bucket];
        match self.extents.get_mut(*last as usize) {
            Some(extent) => (extent.end, extent.next) = (chains.cursors[bucket].at, new),
            None => *first = new,
        }
        (*last, chains.cursors[bucket]) = (new, room);
        let layout = chains.layout.expect("adopted");
        self.extents.push(Extent { start: room.at, end: room.at, next: NO_EXTENT, layout });
    }

    /// Gives a chain room for at least `bytes`, unless the arena is full.
    fn extend(&mut self, chains: &mut Chains, bucket: usize, bytes: usize) -> bool {
        // Chains are expected to go on getting the share of the rows that they have had so far.
        let share = chains.rows as f32 / self.rows.max(chains.rows) as f32;
        let usual =
            (share * self.arena.len() as f32 / (EXTENTS_PER_CHAIN * chains.cursors.len()) as f32) as usize;
        let usual =
            usual.max((2 * usual).min(SHORT_EXTENT_BYTES)).clamp(*EXTENT_BYTES.start(), *EXTENT_BYTES.end());
        let end = self.used + usual.max(bytes).next_multiple_of(64);
        // What keeps track of the arena is counted as part of it.
        let bookkeeping = match self.is_empty() {
            true => 0,
            false => 2 * size_of::<Extent>() * (self.extents.len() + self.chains_used / 2),
        };
        if end + bookkeeping > self.arena.len() {
            return false;
        }
        self.link(chains, bucket, Cursor { at: self.used as u32, limit: end as u32 });
        self.used = end;
        true
    }

    /// One bucket's rows, kind by kind. Neighbours with the same layout share its allocation.
    pub fn blocks(&self, bucket: u32) -> impl Iterator<Item = RowBlock<'_>> {
        let at = (bucket - self.buckets.span.start) as usize;
        let used = self.chains.iter().enumerate().filter(|(_, chains)| !chains.ends.is_empty());
        let blocks = used.flat_map(move |(index, chains)| {
            let first = self.extents.get(chains.ends[at].0 as usize);
            std::iter::successors(first, |extent| self.extents.get(extent.next as usize)).map(move |extent| {
                let end = self.extents.get(extent.next as usize).map_or(chains.cursors[at].at, |next| {
                    let ahead = (extent.end - extent.start) as usize;
                    (0..ahead.min(PREFETCH_BYTES))
                        .step_by(64)
                        .for_each(|at| prefetch(&self.arena, next.start as usize + at));
                    extent.end
                });
                let rows = &self.arena[extent.start as usize..end as usize];
                RowBlock {
                    kind: RecordKindId::at(index / CHAINS_PER_KIND),
                    bucket,
                    layout: &self.layouts[extent.layout as usize],
                    rows,
                }
            })
        });
        blocks.filter(|block| !block.is_empty())
    }

    /// The size of each of [`BucketBuffer::blocks`] with its serialized layout, in no order. This neither follows the
    /// chains nor touches the arena.
    pub fn block_sizes(&self) -> impl Iterator<Item = usize> {
        let closed = self.extents.iter().map(|extent| (extent, extent.end));
        let open = self.chains.iter().flat_map(|chains| chains.ends.iter().zip(&chains.cursors));
        let open =
            open.filter_map(|(&(_, last), cursor)| Some((self.extents.get(last as usize)?, cursor.at)));
        // An open extent has no end yet, so it seems empty among the closed ones.
        let filled = closed.chain(open).filter(|(extent, end)| *end > extent.start);
        filled.map(|(extent, end)| {
            (end - extent.start) as usize + self.layouts[extent.layout as usize].serialized().len()
        })
    }
}
