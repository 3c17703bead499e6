//! The block: some packed rows of one stream, with their layout and a checksum.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_model::{AttemptId, JobId, TaskError};
use tidewater_record::StreamId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::layout::Layout;

/// The block's whole length, its bucket and its stream, in four bytes each.
pub const HEADER_BYTES: usize = 12;
/// Also lets the last row be read with whole-word loads.
pub const CHECKSUM_BYTES: usize = 8;

/// A reader keeps this many parsed layouts, or fewer if they have this many lanes together.
const MAX_KEPT_LAYOUTS: usize = 8;
const MAX_KEPT_LANES: usize = 1024;

/// Seeds a run's checksums, so that a sound block of some other run is refused too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Seal(u64);

impl Seal {
    pub fn of(job: JobId, attempt: AttemptId) -> Self {
        Self(job.0 ^ (u64::from(attempt.term) << 32 | u64::from(attempt.serial)))
    }

    pub(crate) fn checksum(self, bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
        xxh3_64_with_seed(bytes, self.0).to_le_bytes()
    }

    /// Fills in the header and the checksum, around a layout and rows that are already in place.
    pub(crate) fn close(self, block: &mut [u8], bucket: u32, stream: StreamId) {
        let header = [block.len() as u32, bucket, stream.0].map(u32::to_le_bytes);
        block[..HEADER_BYTES].copy_from_slice(header.as_flattened());
        let (body, checksum) = block.split_at_mut(block.len() - CHECKSUM_BYTES);
        checksum.copy_from_slice(&self.checksum(body));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Corrupt(pub &'static str);

impl From<Corrupt> for TaskError {
    fn from(corrupt: Corrupt) -> Self {
        Self::Local(format!("spilled data is corrupt: {corrupt}"))
    }
}

/// Packed rows that have been checked, or that never left this process's memory.
#[derive(Clone, Copy)]
pub struct Block<'a> {
    pub stream: StreamId,
    pub(crate) bucket: u32,
    pub(crate) layout: &'a Layout,
    /// The rows, and then [`CHECKSUM_BYTES`] of anything.
    pub(crate) padded: &'a [u8],
}

impl Block<'_> {
    /// Every record has a lane, so a layout of none is free to mean this.
    pub fn is_compressed(&self) -> bool {
        self.layout.fields.is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.rows().is_empty()
    }

    /// Its size, were no row shorter than `row_bytes`. Strings count as further rows.
    pub fn size_at_least(&self, row_bytes: usize) -> usize {
        self.rows().len() / self.layout.row_bytes * self.layout.row_bytes.max(row_bytes)
    }

    /// How many rows it has, if they have no strings.
    pub(crate) fn fixed_rows(&self) -> usize {
        self.rows().len() / self.layout.row_bytes
    }

    /// The `width` bits from bit `at` of each of the first `rows` rows, which must have no strings.
    #[inline(always)]
    pub(crate) fn fields(&self, at: usize, width: usize, rows: usize) -> impl Iterator<Item = u64> {
        let row_bytes = self.layout.row_bytes;
        let mask = u64::MAX >> (64 - width);
        let first = self.padded[at / 8..][..rows.saturating_sub(1) * row_bytes + 8].as_ptr();
        (0..rows).map(move |row| {
            // SAFETY: the slice above spans the last row's eight bytes, and the iterator borrows the block.
            // Checking every row's bounds instead doubles the cost of unpacking.
            let word = unsafe { first.add(row * row_bytes).cast::<u64>().read_unaligned() };
            u64::from_le(word) >> (at % 8) & mask
        })
    }

    pub(crate) fn rows(&self) -> &[u8] {
        &self.padded[..self.padded.len() - CHECKSUM_BYTES]
    }
}

/// Finds and checks the blocks in bytes that arrive in pieces of any size.
pub struct BlockReader {
    /// The start of a block that the last piece did not finish.
    carried: Vec<u8>,
    /// The blocks of a spill share a few layouts, so the latest are kept with their written forms.
    layouts: VecDeque<(Vec<u8>, Layout)>,
    longest_block: usize,
}

impl BlockReader {
    pub fn new(longest_block: usize) -> Self {
        Self { carried: Vec::new(), layouts: VecDeque::new(), longest_block }
    }

    /// Takes the next whole block from `piece`. Every block must be of one of `buckets`.
    pub fn next<'a, 'p: 'a>(
        &'a mut self,
        piece: &mut &'p [u8],
        seal: Seal,
        buckets: &Range<u32>,
    ) -> Result<Option<Block<'a>>, Corrupt> {
        if self.length(&self.carried)? == Some(self.carried.len()) {
            self.carried.clear();
        }
        let whole = if self.carried.is_empty() {
            self.length(piece)?.and_then(|length| piece.split_off(..length))
        } else {
            None
        };
        if whole.is_none() && !self.carry(piece)? {
            return Ok(None);
        }
        let block = whole.unwrap_or(&self.carried);
        let (body, checksum) = block.split_at(block.len() - CHECKSUM_BYTES);
        if seal.checksum(body) != checksum {
            return Err(Corrupt("a block fails its checksum"));
        }
        if !buckets.contains(&number(block, 1)) {
            return Err(Corrupt("a block is of the wrong range"));
        }
        let (written, layout) = find_layout(&mut self.layouts, &body[HEADER_BYTES..])?;
        let padded = &block[HEADER_BYTES + written.len()..];
        Ok(Some(Block { stream: StreamId(number(block, 2)), bucket: number(block, 1), layout, padded }))
    }

    /// Moves bytes from `piece` to the carried block, and says whether that is now whole.
    fn carry(&mut self, piece: &mut &[u8]) -> Result<bool, Corrupt> {
        loop {
            let length = self.length(&self.carried)?;
            let missing = length.unwrap_or(HEADER_BYTES) - self.carried.len();
            if missing == 0 || piece.is_empty() {
                return Ok(missing == 0);
            }
            self.carried
                .extend_from_slice(piece.split_off(..missing.min(piece.len())).expect("within the piece"));
        }
    }

    /// The length of the block that starts here, once its header is there.
    fn length(&self, start: &[u8]) -> Result<Option<usize>, Corrupt> {
        if start.len() < HEADER_BYTES {
            return Ok(None);
        }
        let length = number(start, 0) as usize;
        let is_sound = (HEADER_BYTES + CHECKSUM_BYTES..=self.longest_block).contains(&length);
        if is_sound { Ok(Some(length)) } else { Err(Corrupt("a block's length makes no sense")) }
    }

    /// Checks that a run's bytes ended where a block did.
    pub fn end(&mut self) -> Result<(), Corrupt> {
        let is_whole = self.carried.is_empty() || self.length(&self.carried)? == Some(self.carried.len());
        self.carried.clear();
        if is_whole { Ok(()) } else { Err(Corrupt("a block is cut short")) }
    }
}

/// The layout at the start of `bytes`, with its written form. It is parsed unless it is among those `kept`.
fn find_layout<'a>(
    kept: &'a mut VecDeque<(Vec<u8>, Layout)>,
    bytes: &[u8],
) -> Result<&'a (Vec<u8>, Layout), Corrupt> {
    if let Some(at) = kept.iter().position(|(written, _)| bytes.starts_with(written)) {
        return Ok(&kept[at]);
    }
    let (layout, rows) = Layout::from_bytes(bytes).ok_or(Corrupt("a block's layout makes no sense"))?;
    kept.push_front((bytes[..bytes.len() - rows.len()].to_vec(), layout));
    kept.truncate(MAX_KEPT_LAYOUTS);
    while kept.len() > 1 && kept.iter().map(|(_, layout)| layout.fields.len()).sum::<usize>() > MAX_KEPT_LANES
    {
        kept.pop_back();
    }
    Ok(&kept[0])
}

fn number(header: &[u8], position: usize) -> u32 {
    u32::from_le_bytes(header[position * 4..][..4].try_into().expect("four bytes"))
}
