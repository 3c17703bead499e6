//! The buffer that holds encoded rows by bucket.
//!
//! Each bucket of each record kind is a linked list (a *chain*) of short *extents*, which are allocated from one
//! arena on demand. So a full bucket can use the space that an empty one does not, and the arena is nearly full
//! when it is spilled.
//!
//! Rows fill the arena from its start, and the chains' descriptions from its end. So a buffer takes the memory that it was
//! given, however many buckets, kinds and extents it has.

use std::ops::{Range, RangeInclusive};
use std::rc::Rc;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};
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
/// The end of the arena is handed out in slots of this size. One holds an extent, or a chain's cursor and ends.
const SLOT_BYTES: usize = size_of::<Extent>();
const CACHE_LINE_BYTES: usize = 64;

/// Consecutive rows in the arena that share a layout. An extent is known by the position of its slot.
#[derive(Clone, Copy)]
#[repr(C)]
struct Extent {
    start: u32,
    end: u32,
    next: u32,
    layout: u32,
}

/// The write position of a chain. Cursors have an array of their own, so that all of them fit in the L1 cache.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Cursor {
    pub at: u32,
    pub limit: u32,
}

#[expect(unsafe_code)]
const _: () = {
    // SAFETY: each of these types consists of `u32`s alone, without padding.
    unsafe impl Zeroable for Extent {}
    // SAFETY: as above.
    unsafe impl Pod for Extent {}
    // SAFETY: as above.
    unsafe impl Zeroable for Cursor {}
    // SAFETY: as above.
    unsafe impl Pod for Cursor {}
};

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
#[derive(Clone, Copy)]
struct Chains {
    /// A position in [`BucketBuffer::layouts`].
    layout: Option<u32>,
    /// Where in the arena each bucket's cursor is, followed by each bucket's first and last extent.
    table: usize,
    /// The number of rows that have been offered to these chains.
    rows: u64,
}

/// The sizes of some blocks, each with its serialized layout.
#[derive(Clone, Copy, Default)]
pub struct BlockSizes {
    pub count: usize,
    pub bytes: usize,
    pub largest: usize,
}

impl BlockSizes {
    fn add(&mut self, row_bytes: u32, layout: &RowLayout) {
        if row_bytes > 0 {
            let bytes = row_bytes as usize + layout.serialized().len();
            *self =
                Self { count: self.count + 1, bytes: self.bytes + bytes, largest: self.largest.max(bytes) };
        }
    }
}

pub struct BucketBuffer {
    buckets: Buckets,
    arena: PageBuffer,
    capacity: usize,
    /// The unused middle of the arena.
    free: Range<usize>,
    /// The extents that are not the last of their chains.
    closed: BlockSizes,
    layouts: Vec<Rc<RowLayout>>,
    /// The positions of restored blocks' layouts, by their kind and serialized form.
    restored: HashMap<u32, HashMap<Box<[u8]>, u32>>,
    /// The bytes of the layouts other than each kind's first. Wide, sparse records need a new layout for most
    /// batches.
    extra_layout_bytes: usize,
    chains: Vec<Option<Chains>>,
    rows: u64,
    mixed_bytes: u64,
}

fn chains_of(kind: RecordKindId, layout: &RowLayout) -> usize {
    CHAINS_PER_KIND * kind.index() + layout.family as usize
}

impl BucketBuffer {
    pub(crate) fn new(buckets: Buckets, memory: usize) -> Self {
        let arena = PageBuffer::huge(memory.min(MAX_ARENA_BYTES));
        Self {
            buckets,
            capacity: arena.len(),
            free: 0..arena.len(),
            arena,
            closed: BlockSizes::default(),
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
        (self.free, self.closed) = (0..self.arena.len(), BlockSizes::default());
        (self.rows, self.mixed_bytes, self.extra_layout_bytes) = (0, 0, 0);
        self.layouts.clear();
        self.restored.clear();
        self.chains.clear();
    }

    pub fn buckets(&self) -> &Buckets {
        &self.buckets
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    pub fn is_empty(&self) -> bool {
        self.free.start == 0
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
        let mut has_made_room = false;
        while !self.place(chains_of(kind, layout), layout, rows, source)? {
            if !self.is_empty() {
                spill(self)?;
                has_made_room = false;
            } else if std::mem::replace(&mut has_made_room, true) {
                let room = ByteCount(self.capacity as u64);
                let cause = format!(
                    "a row of over {room} is too large for the memory cap: give the workers more memory"
                );
                return Err(Failure::data(cause).into());
            } else {
                // Whether a row fits must not depend on the number of buckets.
                self.arena.resize(self.capacity + SLOT_BYTES * (self.buckets.span.len() + 1));
            }
            self.clear();
        }
        Ok(())
    }

    /// Adds rows to one set of chains. Returns false if the arena fills first.
    fn place(
        &mut self,
        index: usize,
        layout: &Rc<RowLayout>,
        rows: usize,
        source: &mut impl RowSource,
    ) -> Result<bool, CorruptBlock> {
        let Some(mut chains) = self.chains_at(index) else { return Ok(false) };
        chains.rows += rows as u64;
        let mut has_room = self.set_layout(&mut chains, layout);
        self.chains[index] = Some(chains);
        while has_room {
            let (arena, table) = self.arena.split_at_mut(chains.table);
            let cursors = &mut cast_slice_mut(table)[..self.buckets.span.len()];
            let Some(SpaceRequest { bucket, bytes }) = source.place(arena, cursors)? else { break };
            has_room = self.extend(chains, bucket, bytes);
        }
        let (rows, bytes) = source.complete(&mut self.arena);
        self.rows += rows as u64;
        self.mixed_bytes += layout.bytes_after_merge(rows, bytes) as u64;
        Ok(has_room)
    }

    /// Copies a spilled block back in, unchanged. Returns false if the arena is full. After this call, the buffer
    /// accepts only restored blocks until it is cleared.
    pub fn restore(&mut self, block: &RowBlock) -> bool {
        let index = chains_of(block.kind, block.layout);
        let Some(chains) = self.chains_at(index) else { return false };
        let (start, end) = (self.free.start, self.free.start + block.rows.len());
        let serialized = block.layout.serialized();
        let known = self.restored.get(&block.kind.0).and_then(|layouts| layouts.get(serialized)).copied();
        let is_another = known.is_none() && !self.layouts.is_empty();
        if end + SLOT_BYTES > self.free.end || is_another && !self.reserve_layout(block.layout) {
            return false;
        }
        self.arena[start..end].copy_from_slice(block.rows);
        self.free.start = end;
        let layout = known.unwrap_or_else(|| {
            self.restored
                .entry(block.kind.0)
                .or_default()
                .insert(serialized.into(), self.layouts.len() as u32);
            self.layouts.push(block.layout.clone());
            self.layouts.len() as u32 - 1
        });
        let bucket = (block.bucket - self.buckets.span.start) as usize;
        let chains = Chains { layout: Some(layout), ..chains };
        self.link(chains, bucket, Cursor { at: start as u32, limit: end as u32 });
        self.table_mut(chains).0[bucket].at = end as u32;
        self.chains[index] = Some(chains);
        true
    }

    /// Returns a set of chains, unless it is new and the arena has no room for it.
    fn chains_at(&mut self, index: usize) -> Option<Chains> {
        self.chains.resize(self.chains.len().max(index + 1), None);
        if self.chains[index].is_none() {
            self.free.end -=
                Some(SLOT_BYTES * self.buckets.span.len()).filter(|&it| it <= self.free.len())?;
            let chains = Chains { layout: None, table: self.free.end, rows: 0 };
            let (cursors, ends) = self.table_mut(chains);
            cursors.fill(Cursor::default());
            ends.fill([NO_EXTENT; 2]);
            self.chains[index] = Some(chains);
        }
        self.chains[index]
    }

    /// Each bucket's cursor, and its first and last extent.
    fn table(&self, chains: Chains) -> (&[Cursor], &[[u32; 2]]) {
        let table = &self.arena[chains.table..][..SLOT_BYTES * self.buckets.span.len()];
        let (cursors, ends) = table.split_at(table.len() / 2);
        (cast_slice(cursors), cast_slice(ends))
    }

    fn table_mut(&mut self, chains: Chains) -> (&mut [Cursor], &mut [[u32; 2]]) {
        let table = &mut self.arena[chains.table..][..SLOT_BYTES * self.buckets.span.len()];
        let (cursors, ends) = table.split_at_mut(table.len() / 2);
        (cast_slice_mut(cursors), cast_slice_mut(ends))
    }

    fn extent(&self, slot: u32) -> Option<&Extent> {
        cast_slice(&self.arena).get(slot as usize)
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
        for bucket in 0..self.buckets.span.len() {
            let (cursors, ends) = self.table(*chains);
            let (cursor, [_, last]) = (cursors[bucket], ends[bucket]);
            match cast_slice_mut::<_, Extent>(&mut self.arena).get_mut(last as usize) {
                Some(last) if last.start == cursor.at => last.layout = number,
                Some(_) if self.free.len() < SLOT_BYTES => return false,
                Some(_) => self.link(*chains, bucket, cursor),
                None => {}
            }
        }
        true
    }

    /// Ends a chain's last extent, and starts its next. The arena must have a free slot.
    fn link(&mut self, chains: Chains, bucket: usize, room: Cursor) {
        self.free.end -= SLOT_BYTES;
        let new = (self.free.end / SLOT_BYTES) as u32;
        let (cursors, ends) = self.table_mut(chains);
        let (end, [first, last]) = (std::mem::replace(&mut cursors[bucket], room).at, ends[bucket]);
        ends[bucket] = [if first == NO_EXTENT { new } else { first }, new];
        let extents: &mut [Extent] = cast_slice_mut(&mut self.arena);
        if let Some(extent) = extents.get_mut(last as usize) {
            (extent.end, extent.next) = (end, new);
            self.closed.add(end - extent.start, &self.layouts[extent.layout as usize]);
        }
        let layout = chains.layout.expect("adopted");
        extents[new as usize] = Extent { start: room.at, end: room.at, next: NO_EXTENT, layout };
    }

    /// Gives a chain room for at least `bytes`, unless the arena is full.
    fn extend(&mut self, chains: Chains, bucket: usize, bytes: usize) -> bool {
        // Chains are expected to go on getting the share of the rows that they have had so far.
        let share = chains.rows as f32 / self.rows.max(chains.rows) as f32;
        let usual =
            (share * self.capacity as f32 / (EXTENTS_PER_CHAIN * self.buckets.span.len()) as f32) as usize;
        let usual =
            usual.max((2 * usual).min(SHORT_EXTENT_BYTES)).clamp(*EXTENT_BYTES.start(), *EXTENT_BYTES.end());
        let end = self.free.start + usual.max(bytes).next_multiple_of(CACHE_LINE_BYTES);
        if end + SLOT_BYTES > self.free.end {
            return false;
        }
        self.link(chains, bucket, Cursor { at: self.free.start as u32, limit: end as u32 });
        self.free.start = end;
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
        let used = self
            .chains
            .iter()
            .enumerate()
            .filter_map(|(index, chains)| Some((index, self.table((*chains)?))));
        let blocks = used.flat_map(move |(index, (cursors, ends))| {
            std::iter::successors(self.extent(ends[at][0]), |extent| self.extent(extent.next)).map(
                move |extent| {
                    let end = self.extent(extent.next).map_or(cursors[at].at, |next| {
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
                },
            )
        });
        blocks.filter(|block| !block.is_empty())
    }

    /// Returns the sizes of all [`BucketBuffer::blocks`], without following the chains.
    pub fn block_sizes(&self) -> BlockSizes {
        let mut sizes = self.closed;
        for (cursors, ends) in self.chains.iter().flatten().map(|&chains| self.table(chains)) {
            for (cursor, &[_, last]) in cursors.iter().zip(ends) {
                if let Some(open) = self.extent(last) {
                    sizes.add(cursor.at - open.start, &self.layouts[open.layout as usize]);
                }
            }
        }
        sizes
    }
}
