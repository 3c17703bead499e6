//! The buffer in which records are sorted into buckets.
//!
//! Each bucket of each stream is a chain of short *extents*, cut from one arena as they are needed. So
//! a crowded bucket takes what an empty one leaves, and the arena is nearly full when it is spilled.

use std::ops::Range;
use std::rc::Rc;

use serde::{Deserialize, Serialize};
use tidewater_machine::{Pages, prefetch};
use tidewater_record::{Batch, Lane, StreamId, copy_string};

use crate::block::{Block, CHECKSUM_BYTES};
use crate::layout::Layout;
use crate::pack::Packer;

/// Rows are stored and loaded in whole words, which may reach this far past a row's end.
const PADDING: usize = CHECKSUM_BYTES;
const EXTENT_BYTES: Range<usize> = 128..32 << 10;
/// Positions in the arena are kept in 32 bits.
const LARGEST_ARENA: usize = 1 << 30;
const EXTENTS_PER_CHAIN: usize = 12;
/// Each extent costs cache misses when it is spilled, so a chain of shorter ones than this has half as many.
const SHORT_EXTENT_BYTES: usize = 2 << 10;
/// Layouts after each stream's first may take an eighth as much as the arena, or this.
const LEAST_LAYOUT_BYTES: usize = 256 << 10;
const NONE: u32 = u32::MAX;

/// Some consecutive buckets of a hash space that is cut into `of` equal ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Buckets {
    pub span: Range<u32>,
    pub of: u32,
}

impl Buckets {
    pub fn all(of: u32) -> Self {
        Self { span: 0..of, of }
    }

    /// The same part of the hash space, with each bucket cut into `count` equal ones.
    pub fn subdivided(&self, count: u32) -> Self {
        Self { span: self.span.start * count..self.span.end * count, of: self.of * count }
    }

    /// The bucket that a hash falls in. Cutting each bucket into equal parts moves no boundary.
    #[inline(always)]
    pub fn of_hash(&self, hash: u64) -> u32 {
        (((hash >> 32) * u64::from(self.of)) >> 32) as u32
    }

    /// A hash that falls in this bucket.
    pub fn hash_in(&self, bucket: u32) -> u64 {
        (u64::from(bucket) << 32).div_ceil(self.of.into()) << 32
    }
}

/// Rows that lie together and share a layout.
struct Extent {
    start: u32,
    end: u32,
    next: u32,
    layout: u32,
}

/// Where a chain's next row goes. Kept apart from the rest so that all of them fit the fastest cache.
#[derive(Clone, Copy, Default)]
struct Cursor {
    at: u32,
    limit: u32,
}

#[derive(Default)]
struct Chains {
    packer: Packer,
    /// A position in [`Partitioner::layouts`].
    layout: Option<u32>,
    cursors: Vec<Cursor>,
    /// Each bucket's first and last extent.
    ends: Vec<(u32, u32)>,
}

pub struct Partitioner {
    buckets: Buckets,
    arena: Pages,
    used: usize,
    /// How many chains have been set up since it was last cleared.
    chains_used: usize,
    extents: Vec<Extent>,
    layouts: Vec<Rc<Layout>>,
    /// Of those that are not their stream's first. Wide, sparse records need a new one for most batches.
    further_layout_bytes: usize,
    streams: Vec<Chains>,
    rows: u64,
    words: Vec<u64>,
}

impl Partitioner {
    pub fn new(buckets: Buckets, memory: usize) -> Self {
        Self {
            buckets,
            arena: Pages::huge(memory.min(LARGEST_ARENA)),
            used: 0,
            chains_used: 0,
            extents: Vec::new(),
            layouts: Vec::new(),
            further_layout_bytes: 0,
            streams: Vec::new(),
            rows: 0,
            words: Vec::new(),
        }
    }

    /// Empties it, and changes its buckets.
    pub fn reset(&mut self, buckets: Buckets) {
        self.buckets = buckets;
        self.clear();
    }

    pub fn buckets(&self) -> &Buckets {
        &self.buckets
    }

    pub fn clear(&mut self) {
        (self.used, self.chains_used, self.rows, self.further_layout_bytes) = (0, 0, 0, 0);
        self.extents.clear();
        self.layouts.clear();
        for chains in &mut self.streams {
            *chains = Chains { packer: std::mem::take(&mut chains.packer), ..Chains::default() };
        }
    }

    pub fn capacity(&self) -> usize {
        self.arena.len()
    }

    pub(crate) fn rows(&self) -> u64 {
        self.rows
    }

    /// Adds records, each to the bucket of its hash, and says how many there was room for.
    pub(crate) fn push(&mut self, stream: StreamId, batch: &Batch, hashes: &[u64]) -> usize {
        let mut chains = self.take_chains(stream);
        let mut words = std::mem::take(&mut self.words);
        let layout = chains.packer.pack(batch, &mut words);
        let has_room = self.adopt(&mut chains, &layout);
        let strings: Vec<_> = batch.lanes.iter().filter(|lane| matches!(lane, Lane::Bytes(_))).collect();
        let (hashes, row_bytes) = (&hashes[..batch.rows], layout.row_bytes);
        let taken = match row_bytes.div_ceil(8) {
            _ if !has_room => 0,
            _ if !strings.is_empty() => self.scatter_any(&mut chains, &words, row_bytes, hashes, &strings),
            1 => self.scatter::<1>(&mut chains, &words, row_bytes, hashes),
            2 => self.scatter::<2>(&mut chains, &words, row_bytes, hashes),
            3 => self.scatter::<3>(&mut chains, &words, row_bytes, hashes),
            4 => self.scatter::<4>(&mut chains, &words, row_bytes, hashes),
            5 => self.scatter::<5>(&mut chains, &words, row_bytes, hashes),
            _ => self.scatter_any(&mut chains, &words, row_bytes, hashes, &[]),
        };
        (self.streams[stream.index()], self.words) = (chains, words);
        self.rows += taken as u64;
        taken
    }

    /// Puts back a block of a spill, as it is, unless the arena is full. Until the buffer is cleared,
    /// it then takes only more of these.
    pub fn restore(&mut self, block: &Block) -> bool {
        let (start, end) = (self.used, self.used + block.rows().len());
        let known = self.layouts.iter().rposition(|layout| **layout == *block.layout);
        let is_another = known.is_none() && !self.layouts.is_empty();
        if end + PADDING > self.arena.len() || is_another && !self.admit(block.layout) {
            return false;
        }
        self.arena[start..end].copy_from_slice(block.rows());
        self.used = end;
        let layout = known.unwrap_or_else(|| {
            self.layouts.push(Rc::new(block.layout.clone()));
            self.layouts.len() - 1
        });
        let mut chains = self.take_chains(block.stream);
        let bucket = (block.bucket - self.buckets.span.start) as usize;
        chains.layout = Some(layout as u32);
        self.link(&mut chains, bucket, Cursor { at: start as u32, limit: end as u32 });
        chains.cursors[bucket].at = end as u32;
        self.streams[block.stream.index()] = chains;
        true
    }

    /// Lends out a stream's chains, made ready for use.
    fn take_chains(&mut self, stream: StreamId) -> Chains {
        if self.streams.len() <= stream.index() {
            self.streams.resize_with(stream.index() + 1, Chains::default);
        }
        let mut chains = std::mem::take(&mut self.streams[stream.index()]);
        self.chains_used += self.buckets.span.len() - chains.cursors.len();
        chains.cursors.resize(self.buckets.span.len(), Cursor::default());
        chains.ends.resize(self.buckets.span.len(), (NONE, NONE));
        chains
    }

    /// Counts a further layout of some stream, and says whether there is room for it.
    fn admit(&mut self, layout: &Layout) -> bool {
        self.further_layout_bytes += size_of_val(&layout.fields[..]);
        self.further_layout_bytes <= (self.arena.len() / 8).max(LEAST_LAYOUT_BYTES)
    }

    /// Makes `layout` that of the stream's next rows, unless there is no room for it. They start new
    /// extents, in the old ones' room.
    fn adopt(&mut self, chains: &mut Chains, layout: &Rc<Layout>) -> bool {
        match chains.layout {
            Some(held) if Rc::ptr_eq(&self.layouts[held as usize], layout) => return true,
            Some(_) if self.rows > 0 && !self.admit(layout) => return false,
            _ => {}
        }
        chains.layout = Some(self.layouts.len() as u32);
        self.layouts.push(layout.clone());
        for bucket in 0..chains.cursors.len() {
            let cursor = chains.cursors[bucket];
            if chains.ends[bucket].1 != NONE {
                self.link(chains, bucket, cursor);
            }
        }
        true
    }

    /// Ends a chain's last extent, and starts its next.
    fn link(&mut self, chains: &mut Chains, bucket: usize, room: Cursor) {
        let (new, (first, last)) = (self.extents.len() as u32, &mut chains.ends[bucket]);
        match self.extents.get_mut(*last as usize) {
            Some(extent) => (extent.end, extent.next) = (chains.cursors[bucket].at, new),
            None => *first = new,
        }
        (*last, chains.cursors[bucket]) = (new, room);
        self.extents.push(Extent {
            start: room.at,
            end: room.at,
            next: NONE,
            layout: chains.layout.expect("adopted"),
        });
    }

    /// Gives a chain room for a row of `bytes`, unless the arena is full.
    #[cold]
    fn extend(&mut self, chains: &mut Chains, bucket: usize, bytes: usize) -> bool {
        // Each chain's last extent is half empty on average, so a chain should have many.
        let share = self.arena.len() / (EXTENTS_PER_CHAIN * self.chains_used);
        let share = share.max((2 * share).min(SHORT_EXTENT_BYTES));
        let end = self.used
            + share.clamp(EXTENT_BYTES.start, EXTENT_BYTES.end).max(bytes + PADDING).next_multiple_of(64);
        // What keeps track of the arena is counted as part of it.
        let bookkeeping = if self.used == 0 {
            0
        } else {
            2 * size_of::<Extent>() * (self.extents.len() + self.chains_used / 2)
        };
        if end + bookkeeping > self.arena.len() {
            return false;
        }
        self.link(chains, bucket, Cursor { at: self.used as u32, limit: (end - PADDING) as u32 });
        self.used = end;
        true
    }

    /// Takes room for one row, and says where it is.
    #[inline(always)]
    fn claim(&mut self, chains: &mut Chains, hash: u64, bytes: usize) -> Option<usize> {
        let bucket = self.buckets.of_hash(hash).wrapping_sub(self.buckets.span.start) as usize;
        let cursor = chains.cursors[bucket];
        if cursor.at as usize + bytes > cursor.limit as usize && !self.extend(chains, bucket, bytes) {
            return None;
        }
        let at = chains.cursors[bucket].at as usize;
        chains.cursors[bucket].at += bytes as u32;
        prefetch(&self.arena, at + 96);
        Some(at)
    }

    #[inline(never)]
    fn scatter<const WORDS: usize>(
        &mut self,
        chains: &mut Chains,
        words: &[u64],
        row_bytes: usize,
        hashes: &[u64],
    ) -> usize {
        let columns: [&[u64]; WORDS] =
            std::array::from_fn(|word| &words[word * hashes.len()..][..hashes.len()]);
        for (row, &hash) in hashes.iter().enumerate() {
            let Some(at) = self.claim(chains, hash, row_bytes) else { return row };
            let packed = columns.map(|column| column[row].to_le_bytes());
            self.arena[at..at + WORDS * 8].copy_from_slice(packed.as_flattened());
        }
        hashes.len()
    }

    #[inline(never)]
    fn scatter_any(
        &mut self,
        chains: &mut Chains,
        words: &[u64],
        row_bytes: usize,
        hashes: &[u64],
        strings: &[&Lane],
    ) -> usize {
        for (row, &hash) in hashes.iter().enumerate() {
            let bytes = row_bytes + strings.iter().map(|lane| lane.string(row).len()).sum::<usize>();
            let Some(at) = self.claim(chains, hash, bytes) else { return row };
            let room = &mut self.arena[at..];
            for (word, room) in room.as_chunks_mut().0[..row_bytes.div_ceil(8)].iter_mut().enumerate() {
                *room = words[word * hashes.len() + row].to_le_bytes();
            }
            let mut end = row_bytes;
            for string in strings.iter().map(|lane| lane.string(row)) {
                copy_string(string, &mut room[end..][..string.len()]);
                end += string.len();
            }
        }
        hashes.len()
    }

    /// One bucket's rows, stream by stream, each with the number of its layout.
    pub(crate) fn extents(&self, number: u32) -> impl Iterator<Item = (u32, Block<'_>)> {
        let bucket = (number - self.buckets.span.start) as usize;
        let used = self.streams.iter().enumerate().filter(|(_, chains)| !chains.ends.is_empty());
        let blocks = used.flat_map(move |(stream, chains)| {
            let first = self.extents.get(chains.ends[bucket].0 as usize);
            std::iter::successors(first, |extent| self.extents.get(extent.next as usize)).map(move |extent| {
                let end = self.extents.get(extent.next as usize).map_or(chains.cursors[bucket].at, |next| {
                    (0..4).for_each(|line| prefetch(&self.arena, next.start as usize + 64 * line));
                    extent.end
                });
                let padded = &self.arena[extent.start as usize..end as usize + PADDING];
                (
                    extent.layout,
                    Block {
                        stream: StreamId::at(stream),
                        bucket: number,
                        layout: &self.layouts[extent.layout as usize],
                        padded,
                    },
                )
            })
        });
        blocks.filter(|(_, block)| !block.is_empty())
    }

    /// One bucket's rows, stream by stream.
    pub fn blocks(&self, bucket: u32) -> impl Iterator<Item = Block<'_>> {
        self.extents(bucket).map(|(_, block)| block)
    }

    /// The number of each extent's layout and the size of its rows, in no order. Unlike
    /// [`Partitioner::extents`], this neither follows the chains nor touches the arena.
    pub(crate) fn extent_sizes(&self) -> impl Iterator<Item = (u32, usize)> {
        let closed = self.extents.iter().map(|extent| (extent, extent.end));
        let open = self.streams.iter().flat_map(|chains| chains.ends.iter().zip(&chains.cursors));
        let open =
            open.filter_map(|(&(_, last), cursor)| Some((self.extents.get(last as usize)?, cursor.at)));
        // An open extent has no end yet, so it seems empty among the closed ones.
        let sizes = closed.chain(open).map(|(extent, end)| (extent.layout, (end - extent.start) as usize));
        sizes.filter(|&(_, bytes)| bytes > 0)
    }

    /// The layouts, as they are written.
    pub(crate) fn written_layouts(&self) -> Vec<Vec<u8>> {
        self.layouts.iter().map(|layout| layout.to_bytes()).collect()
    }
}
