//! The framing of a block: a header before its layout and its rows, and a checksum after them.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use tidewater_record::{RowBlock, Codebook, CorruptBlock, RowLayout, RecordKindId};
use tidewater_types::{AttemptId, JobId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The block's whole length, its bucket and its kind, in four bytes each.
pub const HEADER_BYTES: usize = 12;
pub const CHECKSUM_BYTES: usize = 8;

/// A reader keeps this many parsed layouts, or fewer if they take this much memory together.
const MAX_KEPT_LAYOUTS: usize = 8;
const MAX_KEPT_LAYOUT_BYTES: usize = 64 << 10;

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
    pub(crate) fn close(self, block: &mut [u8], bucket: u32, kind: RecordKindId) {
        let header = [block.len() as u32, bucket, kind.0].map(u32::to_le_bytes);
        block[..HEADER_BYTES].copy_from_slice(header.as_flattened());
        let (body, checksum) = block.split_at_mut(block.len() - CHECKSUM_BYTES);
        checksum.copy_from_slice(&self.checksum(body));
    }
}

/// Finds and checks the blocks in bytes that arrive in pieces of any size.
pub struct BlockReader {
    /// The start of a block that the last piece did not finish.
    carried: Vec<u8>,
    /// The blocks of a spill share a few layouts, so the latest are kept.
    layouts: VecDeque<(RecordKindId, Rc<RowLayout>)>,
    codebook: Codebook,
    longest_block: usize,
}

impl BlockReader {
    pub fn new(longest_block: usize, codebook: Codebook) -> Self {
        Self { carried: Vec::new(), layouts: VecDeque::new(), codebook, longest_block }
    }

    /// Takes the next whole block from `piece`. Every block must be of one of `buckets`.
    pub fn next<'a, 'p: 'a>(
        &'a mut self,
        piece: &mut &'p [u8],
        seal: Seal,
        buckets: &Range<u32>,
    ) -> Result<Option<RowBlock<'a>>, CorruptBlock> {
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
            return Err(CorruptBlock("a block fails its checksum"));
        }
        if !buckets.contains(&number(block, 1)) {
            return Err(CorruptBlock("a block is of the wrong range"));
        }
        let kind = RecordKindId(number(block, 2));
        let layout = find_layout(&mut self.layouts, &self.codebook, kind, &body[HEADER_BYTES..])?;
        let rows = &body[HEADER_BYTES + layout.serialized().len()..];
        Ok(Some(RowBlock { kind, bucket: number(block, 1), layout, rows }))
    }

    /// Moves bytes from `piece` to the carried block, and says whether that is now whole.
    fn carry(&mut self, piece: &mut &[u8]) -> Result<bool, CorruptBlock> {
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
    fn length(&self, start: &[u8]) -> Result<Option<usize>, CorruptBlock> {
        if start.len() < HEADER_BYTES {
            return Ok(None);
        }
        let length = number(start, 0) as usize;
        let is_sound = (HEADER_BYTES + CHECKSUM_BYTES..=self.longest_block).contains(&length);
        if is_sound { Ok(Some(length)) } else { Err(CorruptBlock("a block's length makes no sense")) }
    }

    /// Checks that a run's bytes ended where a block did.
    pub fn end(&mut self) -> Result<(), CorruptBlock> {
        let is_whole = self.carried.is_empty() || self.length(&self.carried)? == Some(self.carried.len());
        self.carried.clear();
        if is_whole { Ok(()) } else { Err(CorruptBlock("a block is cut short")) }
    }
}

/// The layout at the start of `bytes`. It is parsed unless it is among those `kept`.
fn find_layout<'a>(
    kept: &'a mut VecDeque<(RecordKindId, Rc<RowLayout>)>,
    codebook: &Codebook,
    kind: RecordKindId,
    bytes: &[u8],
) -> Result<&'a Rc<RowLayout>, CorruptBlock> {
    if let Some(at) =
        kept.iter().position(|(id, layout)| *id == kind && bytes.starts_with(layout.serialized()))
    {
        return Ok(&kept[at].1);
    }
    kept.push_front((kind, RowLayout::parse(bytes, codebook.preset(kind))?.into()));
    kept.truncate(MAX_KEPT_LAYOUTS);
    while kept.len() > 1
        && kept.iter().map(|(_, layout)| layout.memory()).sum::<usize>() > MAX_KEPT_LAYOUT_BYTES
    {
        kept.pop_back();
    }
    Ok(&kept[0].1)
}

fn number(header: &[u8], position: usize) -> u32 {
    u32::from_le_bytes(header[position * 4..][..4].try_into().expect("four bytes"))
}
