//! The alternative of fully sorted runs.
//!
//! A spill sorts each bucket's rows by the rest of their hash. A reducer then has no need to unpack, pack and
//! scatter them again: it keeps the blocks as they came, and a sheaf is one stretch of each.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use tidewater_aggregate::{StreamId, hash_lanes};
use tidewater_machine::Pages;

use crate::block::{Block, CHECKSUM_BYTES, Corrupt, Seal};
use crate::layout::{Field, Layout};
use crate::unpack::{Unpacker, bits};
use crate::write::{BLOCK_BYTES, Staging};

/// The streams that are sorted, each with the lanes that are hashed, and the seed.
pub type SortBy = Vec<(StreamId, Range<usize>, u64)>;

/// Each row's hash, unpacking only the lanes that it needs.
fn hashes(blocks: &[Block], rows: usize, lanes: &Range<usize>, seed: u64) -> Result<Vec<u64>, Corrupt> {
    let whole = blocks[0].layout;
    let only = |(lane, &(field, at)): (usize, &(Field, usize))| match field {
        Field::Twin(twin) if lanes.contains(&lane) => whole.fields[twin],
        Field::Length { .. } => (field, at),
        _ if lanes.contains(&lane) => (field, at),
        _ => (Field::Constant(0), 0),
    };
    let layout =
        Layout { fields: whole.fields.iter().enumerate().map(only).collect(), row_bytes: whole.row_bytes };
    let (mut unpacker, mut hashes) = (Unpacker::new(rows, usize::MAX), Vec::new());
    blocks.iter().try_for_each(|block| unpacker.gather(&mut Block { layout: &layout, ..*block }))?;
    unpacker.take().inspect(|batch| hash_lanes(&batch.lanes[lanes.clone()], rows, seed, &mut hashes));
    Ok(hashes)
}

fn list_rows<'a>(block: &Block<'a>, rows: &mut Vec<&'a [u8]>) {
    let lengths: Vec<_> = block.layout.lengths().collect();
    let (padded, mut start) = (block.padded, 0);
    while start < padded.len() - CHECKSUM_BYTES {
        let strings: u64 = lengths.iter().map(|&(width, at)| bits(padded, start, at, width)).sum();
        let end = start + block.layout.row_bytes + strings as usize;
        rows.push(&padded[start..end]);
        start = end;
    }
}

pub(crate) fn add_bucket(
    staging: &mut Staging,
    extents: &[(u32, Block)],
    layouts: &[Vec<u8>],
    seal: Seal,
    sort_by: &SortBy,
) -> io::Result<()> {
    for alike in extents.chunk_by(|a, b| a.0 == b.0) {
        let (layout, Block { stream, bucket, .. }) = alike[0];
        let Some((_, lanes, seed)) = sort_by.iter().find(|sorted| sorted.0 == stream) else {
            staging.add_bucket(bucket, alike.iter().copied(), layouts, seal)?;
            continue;
        };
        let blocks: Vec<_> = alike.iter().map(|extent| extent.1).collect();
        let mut rows = Vec::with_capacity(2048);
        blocks.iter().for_each(|block| list_rows(block, &mut rows));
        let mut order = hashes(&blocks, rows.len(), lanes, *seed).map_err(io::Error::other)?;
        order.iter_mut().zip(0..).for_each(|(hash, row)| *hash = *hash << 32 | row);
        order.sort_unstable();
        for order in order.chunks(2 * BLOCK_BYTES / blocks[0].layout.row_bytes.max(16)) {
            staging.add_block(bucket, stream, &layouts[layout as usize], seal, |staging| {
                order.iter().for_each(|&key| staging.add(rows[key as u32 as usize]));
            })?;
        }
    }
    Ok(())
}

/// Sorted blocks, each with where its sheaves end.
pub struct SortedBlocks {
    sort_by: SortBy,
    bytes: Pages,
    used: usize,
    pub sheaves: u32,
    held: Vec<(StreamId, Rc<Layout>, Vec<u32>)>,
}

impl SortedBlocks {
    pub fn new(sort_by: SortBy, memory: usize) -> Self {
        Self { sort_by, bytes: Pages::huge(memory + CHECKSUM_BYTES), used: 0, sheaves: 1, held: Vec::new() }
    }

    pub fn restart(&mut self, sheaves: u32) {
        (self.used, self.sheaves) = (0, sheaves);
        self.held.clear();
    }

    /// Whether the block is of a sorted stream, and so has been taken.
    pub fn take(&mut self, block: &Block) -> Result<bool, Corrupt> {
        let Some((_, lanes, seed)) = self.sort_by.iter().find(|sorted| sorted.0 == block.stream) else {
            return Ok(false);
        };
        let mut rows = Vec::with_capacity(block.rows().len() / block.layout.row_bytes);
        list_rows(block, &mut rows);
        let mut cuts = vec![0; self.sheaves as usize + 1];
        for (row, hash) in rows.iter().zip(hashes(&[*block], rows.len(), lanes, *seed)?) {
            cuts[1 + ((u64::from(hash as u32) * u64::from(self.sheaves)) >> 32) as usize] += row.len() as u32;
        }
        cuts[0] = self.used as u32;
        (1..cuts.len()).for_each(|sheaf| cuts[sheaf] += cuts[sheaf - 1]);
        self.bytes[self.used..][..block.rows().len()].copy_from_slice(block.rows());
        self.used += block.rows().len();
        let known =
            self.held.iter().rev().take(8).map(|held| &held.1).find(|layout| ***layout == *block.layout);
        let layout = known.cloned().unwrap_or_else(|| Rc::new(block.layout.clone()));
        self.held.push((block.stream, layout, cuts));
        Ok(true)
    }

    /// Call it once all are taken.
    pub fn settle(&mut self) {
        self.held.sort_by_key(|(stream, layout, _)| (stream.0, Rc::as_ptr(layout)));
    }

    /// A sheaf's rows, stream by stream. Those with one layout are put together first.
    pub fn sheaf<'a>(&'a self, sheaf: usize, scratch: &'a mut Vec<u8>) -> Vec<Block<'a>> {
        scratch.clear();
        let mut places = Vec::new();
        for alike in self.held.chunk_by(|a, b| a.0 == b.0 && Rc::ptr_eq(&a.1, &b.1)) {
            let start = scratch.len();
            for (_, _, cuts) in alike {
                scratch.extend_from_slice(&self.bytes[cuts[sheaf] as usize..cuts[sheaf + 1] as usize]);
            }
            places.extend(
                (scratch.len() > start).then_some((&alike[0], start..scratch.len() + CHECKSUM_BYTES)),
            );
        }
        scratch.extend([0; CHECKSUM_BYTES]);
        let scratch = &*scratch;
        places
            .into_iter()
            .map(|(held, place)| Block {
                stream: held.0,
                bucket: 0,
                layout: &held.1,
                padded: &scratch[place],
            })
            .collect()
    }
}
