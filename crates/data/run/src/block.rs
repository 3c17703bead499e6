//! The framing of a block: a header before its layout and its rows, and a checksum after them.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use tidewater_record::{BlockCodec, Codebook, CorruptBlock, RecordKindId, RowBlock, RowLayout};
use tidewater_types::{AttemptId, JobId};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

/// The header holds the block's whole length, its bucket and its record kind, in four bytes each.
pub const HEADER_BYTES: usize = 12;
pub const CHECKSUM_BYTES: usize = 8;
/// This bit of the record kind's field is set if the rows are in the dense form of a [`BlockCodec`].
const IS_SORTED: u32 = 1 << 31;

/// A reader caches this many parsed layouts, or fewer if together they exceed this many bytes.
const MAX_CACHED_LAYOUTS: usize = 8;
const MAX_CACHED_LAYOUT_BYTES: usize = 64 << 10;

/// The seed of a run's checksums. It differs between runs, so an intact block of another run is rejected too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct ChecksumSeed(u64);

impl ChecksumSeed {
    pub fn new(job: JobId, attempt: AttemptId) -> Self {
        Self(job.0 ^ (u64::from(attempt.term) << 32 | u64::from(attempt.serial)))
    }

    pub(crate) fn checksum(self, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        xxh3_64_with_seed(bytes, self.0).to_le_bytes()
    }

    /// Fills in the header and the checksum, around a layout and rows that are already in place.
    pub(crate) fn finish_block(self, block: &mut [u8], bucket: u32, kind: RecordKindId, is_sorted: bool) {
        let header = [block.len() as u32, bucket, if is_sorted { kind.0 | IS_SORTED } else { kind.0 }]
            .map(u32::to_le_bytes);
        block[..HEADER_BYTES].copy_from_slice(header.as_flattened());
        let (body, checksum) = block.split_at_mut(block.len() - CHECKSUM_BYTES);
        checksum.copy_from_slice(&self.checksum(body));
    }
}

/// Finds and checks the blocks in bytes that arrive in pieces of any size.
pub struct BlockReader {
    /// The start of a block that the last piece ended in the middle of.
    partial_block: Vec<u8>,
    /// The blocks of a spill share a few layouts, so the latest are kept.
    layouts: VecDeque<(RecordKindId, Rc<RowLayout>)>,
    codec: BlockCodec,
    codebook: Codebook,
    max_block_bytes: usize,
}

impl BlockReader {
    pub fn new(max_block_bytes: usize, codebook: Codebook) -> Self {
        Self {
            partial_block: Vec::new(),
            layouts: VecDeque::new(),
            codec: BlockCodec::default(),
            codebook,
            max_block_bytes,
        }
    }

    /// Takes the next whole block from `piece`, or returns `None` if more bytes are needed. Every block must
    /// belong to one of `buckets`.
    pub fn next<'a, 'p: 'a>(
        &'a mut self,
        piece: &mut &'p [u8],
        checksum_seed: ChecksumSeed,
        buckets: &Range<u32>,
    ) -> Result<Option<RowBlock<'a>>, CorruptBlock> {
        if self.length(&self.partial_block)? == Some(self.partial_block.len()) {
            self.partial_block.clear();
        }
        let whole = if self.partial_block.is_empty() {
            self.length(piece)?.and_then(|length| piece.split_off(..length))
        } else {
            None
        };
        if whole.is_none() && !self.extend_partial_block(piece)? {
            return Ok(None);
        }
        let block = whole.unwrap_or(&self.partial_block);
        let (body, checksum) = block.split_at(block.len() - CHECKSUM_BYTES);
        if checksum_seed.checksum(body) != checksum {
            return Err(CorruptBlock("a block fails its checksum"));
        }
        if !buckets.contains(&header_field(block, 1)) {
            return Err(CorruptBlock("a block belongs to another range"));
        }
        let kind = RecordKindId(header_field(block, 2) & !IS_SORTED);
        let is_sorted = header_field(block, 2) & IS_SORTED != 0;
        let layout = find_layout(&mut self.layouts, &self.codebook, kind, &body[HEADER_BYTES..])?;
        let rows = &body[HEADER_BYTES + layout.serialized().len()..];
        let block = RowBlock { kind, bucket: header_field(block, 1), layout, rows };
        Ok(Some(if is_sorted { self.codec.unpack(block)? } else { block }))
    }

    /// Moves bytes from `piece` to the partial block, and returns whether that block is now complete.
    fn extend_partial_block(&mut self, piece: &mut &[u8]) -> Result<bool, CorruptBlock> {
        loop {
            let length = self.length(&self.partial_block)?;
            let missing = length.unwrap_or(HEADER_BYTES) - self.partial_block.len();
            if missing == 0 || piece.is_empty() {
                return Ok(missing == 0);
            }
            self.partial_block
                .extend_from_slice(piece.split_off(..missing.min(piece.len())).expect("within the piece"));
        }
    }

    /// Returns the length of the block that starts here, or `None` until its whole header has arrived.
    fn length(&self, start: &[u8]) -> Result<Option<usize>, CorruptBlock> {
        if start.len() < HEADER_BYTES {
            return Ok(None);
        }
        let length = header_field(start, 0) as usize;
        let is_valid = (HEADER_BYTES + CHECKSUM_BYTES..=self.max_block_bytes).contains(&length);
        if is_valid { Ok(Some(length)) } else { Err(CorruptBlock("a block has an invalid length")) }
    }

    /// Checks that a run's bytes ended where a block did.
    pub fn end(&mut self) -> Result<(), CorruptBlock> {
        let is_whole = self.partial_block.is_empty()
            || self.length(&self.partial_block)? == Some(self.partial_block.len());
        self.partial_block.clear();
        if is_whole { Ok(()) } else { Err(CorruptBlock("a block is truncated")) }
    }
}

/// Checks only the checksums of blocks that arrive in pieces. Unlike a [`BlockReader`], it holds no block in memory.
pub struct BlockChecker {
    hasher: Xxh3,
    /// How many bytes of the current block have arrived.
    position: usize,
    header: [u8; HEADER_BYTES],
}

impl BlockChecker {
    pub fn new(seed: ChecksumSeed) -> Self {
        Self { hasher: Xxh3::with_seed(seed.0), position: 0, header: [0; HEADER_BYTES] }
    }

    pub fn feed(&mut self, mut piece: &[u8]) -> Result<(), CorruptBlock> {
        while !piece.is_empty() {
            let start = self.position;
            let length = header_field(&self.header, 0) as usize;
            let mut take_until = |end: usize| {
                let bytes = piece.split_off(..piece.len().min(end - start)).expect("within the piece");
                self.position += bytes.len();
                bytes
            };
            if start < HEADER_BYTES {
                let bytes = take_until(HEADER_BYTES);
                self.header[start..][..bytes.len()].copy_from_slice(bytes);
                self.hasher.update(bytes);
            } else if length < HEADER_BYTES + CHECKSUM_BYTES {
                return Err(CorruptBlock("a block has an invalid length"));
            } else if let Some(compared) = start.checked_sub(length - CHECKSUM_BYTES) {
                if !self.hasher.digest().to_le_bytes()[compared..].starts_with(take_until(length)) {
                    return Err(CorruptBlock("a block fails its checksum"));
                }
                if self.position == length {
                    self.position = 0;
                    self.hasher.reset();
                }
            } else {
                self.hasher.update(take_until(length - CHECKSUM_BYTES));
            }
        }
        Ok(())
    }

    /// Checks that a run's bytes ended where a block did.
    pub fn end(&self) -> Result<(), CorruptBlock> {
        if self.position == 0 { Ok(()) } else { Err(CorruptBlock("a block is truncated")) }
    }
}

/// Returns the layout at the start of `bytes`, which is parsed unless it is in the cache.
fn find_layout<'a>(
    cache: &'a mut VecDeque<(RecordKindId, Rc<RowLayout>)>,
    codebook: &Codebook,
    kind: RecordKindId,
    bytes: &[u8],
) -> Result<&'a Rc<RowLayout>, CorruptBlock> {
    if let Some(at) =
        cache.iter().position(|(id, layout)| *id == kind && bytes.starts_with(layout.serialized()))
    {
        return Ok(&cache[at].1);
    }
    cache.push_front((kind, RowLayout::parse(bytes, codebook.preset(kind))?.into()));
    cache.truncate(MAX_CACHED_LAYOUTS);
    while cache.len() > 1
        && cache.iter().map(|(_, layout)| layout.memory()).sum::<usize>() > MAX_CACHED_LAYOUT_BYTES
    {
        cache.pop_back();
    }
    Ok(&cache[0].1)
}

fn header_field(header: &[u8], position: usize) -> u32 {
    u32::from_le_bytes(header[position * 4..][..4].try_into().expect("four bytes"))
}

#[test]
fn a_checker_accepts_intact_blocks_in_any_pieces_and_finds_any_flipped_bit() {
    let seed = ChecksumSeed(7);
    let blocks = [HEADER_BYTES + CHECKSUM_BYTES, 100, 1500, 300].map(|length| {
        let mut block = Vec::from_iter((0..length).map(|at| at as u8));
        seed.finish_block(&mut block, 1, RecordKindId(0), false);
        block
    });
    let mut bytes = blocks.concat();
    let is_intact = |bytes: &[u8], piece_bytes| {
        let mut checker = BlockChecker::new(seed);
        bytes.chunks(piece_bytes).all(|piece| checker.feed(piece).is_ok()) && checker.end().is_ok()
    };
    assert!((1..=bytes.len()).all(|piece_bytes| is_intact(&bytes, piece_bytes)));
    assert!(!is_intact(&bytes[..bytes.len() - 1], 50));
    for at in 0..bytes.len() {
        bytes[at] ^= 4;
        assert!(!is_intact(&bytes, 50), "{at}");
        bytes[at] ^= 4;
    }
}
