//! The buffer that holds encoded rows by bucket.
//!
//! Each bucket of each record kind is a linked list (a *chain*) of short *extents*, which are allocated from one
//! arena on demand. So a full bucket can use the space that an empty one does not, and the arena is nearly full
//! when it is spilled.

use std::ops::RangeInclusive;
use std::rc::Rc;

use hashbrown::HashMap;
use tidewater_sys::{PageBuffer, prefetch_to_l2};
use tidewater_types::{ByteCount, Failure, TaskError};

use crate::layout::Family;
use crate::{Buckets, CorruptBlock, RecordKindId, RowBlock, RowLayout, SpillFn};

const EXTENT_BYTES: RangeInclusive<usize> = 128..=32 << 10;
/// Positions in the arena are kept in 32 bits.
const MAX_ARENA_BYTES: usize = 1 << 30;
/// Each chain's last extent is half empty on average, so a chain should have many.
const EXTENTS_PER_CHAIN: usize = 12;
/// Each extent costs cache misses when it is spilled, so extents shorter than this are doubled in size.
const SHORT_EXTENT_BYTES: usize = 2 << 10;
/// Layouts other than each kind's first may take this many bytes, or an eighth of the arena if that is more.
const MIN_LAYOUT_BYTES: usize = 256 << 10;
/// In each bucket, a record kind has one chain for each family of layouts.
const CHAINS_PER_KIND: usize = Family::COUNT;
/// This many bytes of an extent are prefetched while the previous extent is read.
const PREFETCH_BYTES: usize = 2 << 10;
const NO_EXTENT: u32 = u32::MAX;

/// Consecutive rows in the arena that share a layout.
struct Extent {
    start: u32,
    end: u32,
    next: u32,
    layout: u32,
}

/// The write position of a chain. Cursors have an array of their own, so that all of them fit in the L1 cache.
#[derive(Clone, Copy, Default)]
pub(crate) struct Cursor {
    pub at: u32,
    pub limit: u32,
}

/// A request for a new extent, because the next row does not fit in its chain's last one.
pub(crate) struct SpaceRequest {
    /// The bucket, relative to the buffer's first.
    pub bucket: usize,
    pub bytes: usize,
}

/// A producer of rows for the arena.
pub(crate) trait RowSource {
    /// Allocates space for rows, until there are no more or one does not fit.
    fn place(
        &mut self,
        arena: &mut [u8],
        cursors: &mut [Cursor],
    ) -> Result<Option<SpaceRequest>, CorruptBlock>;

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
    /// The number of rows that have been offered to these chains.
    rows: u64,
}

pub struct BucketBuffer {
    buckets: Buckets,
    arena: PageBuffer,
    used: usize,
    /// The number of chains that have been set up since the buffer was last cleared.
    chains_used: usize,
    extents: Vec<Extent>,
    layouts: Vec<Rc<RowLayout>>,
    /// The positions of restored blocks' layouts, by their kind and serialized form.
    restored: HashMap<u32, HashMap<Box<[u8]>, u32>>,
    /// The bytes of the layouts other than each kind's first. Wide, sparse records need a new layout for most
    /// batches.
    extra_layout_bytes: usize,
    chains: Vec<Chains>,
    rows: u64,
    mixed_bytes: u64,
}

fn chains_of(kind: RecordKindId, layout: &RowLayout) -> usize {
    CHAINS_PER_KIND * kind.index() + layout.family as usize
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

    /// Estimates the bytes that those rows will take in a reader's buffer, among the rows of other writers.
    pub fn mixed_bytes(&self) -> u64 {
        self.mixed_bytes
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
                && let Some(SpaceRequest { bucket, bytes }) =
                    source.place(&mut self.arena, &mut chains.cursors)?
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

    /// Copies a spilled block back in, unchanged. Returns false if the arena is full. After this call, the buffer
    /// accepts only restored blocks until it is cleared.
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

    /// Initializes a set of chains and moves it out of the buffer. The caller puts it back.
    fn take_chains(&mut self, index: usize) -> Chains {
        self.chains.resize_with(self.chains.len().max(index + 1), Chains::default);
        let mut chains = std::mem::take(&mut self.chains[index]);
        self.chains_used += self.buckets.span.len() - chains.cursors.len();
        chains.cursors.resize(self.buckets.span.len(), Cursor::default());
        chains.ends.resize(self.buckets.span.len(), (NO_EXTENT, NO_EXTENT));
        chains
    }

    /// Accounts for the memory of one more layout, and returns whether it is within the limit.
    fn reserve_layout(&mut self, layout: &RowLayout) -> bool {
        self.extra_layout_bytes += layout.memory();
        self.extra_layout_bytes <= (self.arena.len() / 8).max(MIN_LAYOUT_BYTES)
    }

    /// Sets the layout of the chains' next rows, and returns false if there is no memory for it. Each chain starts
    /// a new extent in the unused space of its last one.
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
        // The extents' metadata counts against the arena's size.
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

    /// Returns one bucket's rows, ordered by record kind. Adjacent blocks with the same layout share one `Rc`.
    pub fn blocks(&self, bucket: u32) -> impl Iterator<Item = RowBlock<'_>> {
        self.blocks_with_prefetch(bucket, PREFETCH_BYTES)
    }

    /// Returns an upper bound on a bucket's size if every row were padded to at least `row_bytes`.
    pub fn padded_size(&self, bucket: u32, row_bytes: usize) -> usize {
        let size = |block: RowBlock| {
            block.rows.len().max(block.rows.len() / block.layout.min_row_bytes() * row_bytes)
        };
        self.blocks_with_prefetch(bucket, 0).map(size).sum()
    }

    fn blocks_with_prefetch(&self, bucket: u32, prefetch_bytes: usize) -> impl Iterator<Item = RowBlock<'_>> {
        let at = (bucket - self.buckets.span.start) as usize;
        let used = self.chains.iter().enumerate().filter(|(_, chains)| !chains.ends.is_empty());
        let blocks = used.flat_map(move |(index, chains)| {
            let first = self.extents.get(chains.ends[at].0 as usize);
            std::iter::successors(first, |extent| self.extents.get(extent.next as usize)).map(move |extent| {
                let end = self.extents.get(extent.next as usize).map_or(chains.cursors[at].at, |next| {
                    let ahead = (extent.end - extent.start) as usize;
                    (0..ahead.min(prefetch_bytes))
                        .step_by(64)
                        .for_each(|at| prefetch_to_l2(&self.arena, next.start as usize + at));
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

    /// Returns the size of each of [`BucketBuffer::blocks`] with its serialized layout, in no particular order.
    /// This neither follows the chains nor touches the arena.
    pub fn block_sizes(&self) -> impl Iterator<Item = usize> {
        let closed = self.extents.iter().map(|extent| (extent, extent.end));
        let open = self.chains.iter().flat_map(|chains| chains.ends.iter().zip(&chains.cursors));
        let open =
            open.filter_map(|(&(_, last), cursor)| Some((self.extents.get(last as usize)?, cursor.at)));
        // An open extent also appears in `closed`, where it has no end yet. The filter drops it there.
        let filled = closed.chain(open).filter(|(extent, end)| *end > extent.start);
        filled.map(|(extent, end)| {
            (end - extent.start) as usize + self.layouts[extent.layout as usize].serialized().len()
        })
    }
}
