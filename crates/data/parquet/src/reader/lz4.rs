//! LZ4 pages, in the raw block format or in Hadoop's frames.
//!
//! A page that fits in memory beside its compressed form goes to the library. DuckDB and fastparquet
//! write a whole column chunk as one block, and the library cannot decode part of a block. But a match
//! reaches back at most 64 KiB, so a larger page is decoded here, through a sliding window.

use tidewater_fileio::{ByteStream, RangeReader, Result, ScanError, ScanMemory, SpillableBuffer, corrupt};

use super::codec::{WINDOW_MEMORY, decompress_whole};

const MAX_OFFSET: usize = u16::MAX as usize;
const MIN_MATCH: usize = 4;
/// The window is emptied into the output buffer, but for its last `MAX_OFFSET` bytes, when it reaches this size.
const WINDOW_BYTES: usize = 256 << 10;

/// Decompresses the rest of the reader's current range to `size` bytes. Some writers use Hadoop's codec number
/// and leave out its frames, so a page that `may_be_framed` is tried both ways.
pub(super) fn decompress(
    reader: &mut RangeReader,
    may_be_framed: bool,
    size: usize,
    budget: &ScanMemory,
) -> Result<SpillableBuffer> {
    let page = reader.remaining();
    let length = (page.end - page.start) as usize;
    if let Ok(mut reserved) = budget.reserve(length + size, "an LZ4 page") {
        // `decompress_whole` reserves the output.
        reserved.shrink_to(length);
        let mut compressed = Vec::with_capacity(length);
        reader.append_to(&mut compressed, length)?;
        return decompress_whole(size, budget, |out| {
            Ok(may_be_framed && decompress_frames_in_memory(&compressed, out).is_some()
                || lz4_flex::block::decompress_into(&compressed, out).is_ok_and(|count| count == size))
        });
    }
    let _reserved = budget.reserve(WINDOW_BYTES, WINDOW_MEMORY)?;
    if !may_be_framed {
        return stream_raw(reader, length, size, budget);
    }
    match stream_frames(reader, size, budget) {
        Err(ScanError::Corrupt(_)) => {
            let mut again = reader.file.reader_at(page, WINDOW_BYTES, budget)?;
            stream_raw(&mut again, length, size, budget)
        }
        outcome => outcome,
    }
}

/// Each frame has its uncompressed size, and then blocks that each have their length before them.
fn decompress_frames_in_memory(mut compressed: &[u8], mut out: &mut [u8]) -> Option<()> {
    while !out.is_empty() {
        let mut frame = out.split_off_mut(..frame_number(&mut compressed).ok()?)?;
        while !frame.is_empty() {
            let length = frame_number(&mut compressed).ok()?;
            let count = lz4_flex::block::decompress_into(compressed.split_off(..length)?, frame).ok()?;
            frame = &mut frame[count..];
        }
    }
    Some(())
}

fn frame_number(input: &mut impl ByteStream) -> Result<usize> {
    input.array().map(|bytes| u32::from_be_bytes(bytes) as usize)
}

fn stream_frames(input: &mut impl ByteStream, size: usize, budget: &ScanMemory) -> Result<SpillableBuffer> {
    let mut window = Lz4Window::new(size, budget)?;
    let mut left = size;
    while left > 0 {
        let mut left_in_frame = frame_number(input)?;
        left = left.checked_sub(left_in_frame).ok_or_else(malformed)?;
        while left_in_frame > 0 {
            let length = frame_number(input)?;
            left_in_frame -= stream_block(input, length, left_in_frame, &mut window)?;
        }
    }
    window.finish()
}

fn stream_raw(
    input: &mut impl ByteStream,
    length: usize,
    size: usize,
    budget: &ScanMemory,
) -> Result<SpillableBuffer> {
    let mut window = Lz4Window::new(size, budget)?;
    if stream_block(input, length, size, &mut window)? != size {
        return Err(malformed());
    }
    window.finish()
}

/// Decodes a block of `length` bytes to at most `max_size`, and returns its size. A block is a series
/// of *sequences*, each of literal bytes and then a match. The last one has no match.
fn stream_block(
    input: &mut impl ByteStream,
    length: usize,
    max_size: usize,
    window: &mut Lz4Window,
) -> Result<usize> {
    let mut block = Lz4Block { input, left: length };
    let mut size = 0;
    loop {
        let [token] = block.array()?;
        let literals = block.length(token >> 4)?;
        size += literals;
        if size > max_size {
            return Err(malformed());
        }
        block.take(literals)?.for_each_chunk(literals, |piece| window.push_literals(piece))?;
        if block.left == 0 {
            return Ok(size);
        }
        let offset = usize::from(u16::from_le_bytes(block.array()?));
        let count = MIN_MATCH + block.length(token & 15)?;
        if offset == 0 || offset > size || size + count > max_size {
            return Err(malformed());
        }
        size += count;
        window.push_match(offset, count)?;
    }
}

/// The compressed bytes of one block.
struct Lz4Block<'a, S> {
    input: &'a mut S,
    left: usize,
}

impl<S: ByteStream> Lz4Block<'_, S> {
    /// The input, from which the caller must consume exactly `count` bytes.
    fn take(&mut self, count: usize) -> Result<&mut S> {
        self.left = self.left.checked_sub(count).ok_or_else(malformed)?;
        Ok(self.input)
    }

    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        self.take(N)?.array()
    }

    /// Half a token is a length. At its highest, the following bytes are added until one is not 255.
    fn length(&mut self, nibble: u8) -> Result<usize> {
        let mut length = usize::from(nibble);
        let mut has_more = nibble == 15;
        while has_more {
            let [byte] = self.array()?;
            length += usize::from(byte);
            has_more = byte == u8::MAX;
        }
        Ok(length)
    }
}

/// The latest output. What is too old for a match to reach has moved to the output buffer.
struct Lz4Window {
    recent: Vec<u8>,
    output: SpillableBuffer,
}

impl Lz4Window {
    fn new(size: usize, budget: &ScanMemory) -> Result<Self> {
        Ok(Self { recent: Vec::with_capacity(WINDOW_BYTES), output: SpillableBuffer::new(size, budget)? })
    }

    /// Slides the window if it is full, and returns how many bytes can be added.
    fn slide(&mut self) -> Result<usize> {
        if self.recent.len() == WINDOW_BYTES {
            self.output.append(&self.recent[..WINDOW_BYTES - MAX_OFFSET])?;
            self.recent.drain(..WINDOW_BYTES - MAX_OFFSET);
        }
        Ok(WINDOW_BYTES - self.recent.len())
    }

    fn push_literals(&mut self, mut literals: &[u8]) -> Result<()> {
        while !literals.is_empty() {
            let (piece, rest) = literals.split_at(self.slide()?.min(literals.len()));
            self.recent.extend_from_slice(piece);
            literals = rest;
        }
        Ok(())
    }

    fn push_match(&mut self, mut offset: usize, mut count: usize) -> Result<()> {
        while count > 0 {
            let piece = self.slide()?.min(offset).min(count);
            let start = self.recent.len() - offset;
            self.recent.extend_from_within(start..start + piece);
            count -= piece;
            // A match that overlaps its own output repeats a pattern, of which there is now twice as much.
            if piece == offset && 2 * offset <= MAX_OFFSET {
                offset *= 2;
            }
        }
        Ok(())
    }

    fn finish(mut self) -> Result<SpillableBuffer> {
        self.output.append(&self.recent)?;
        Ok(self.output)
    }
}

#[cold]
fn malformed() -> ScanError {
    corrupt("a page cannot be decompressed")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn contents(output: Result<SpillableBuffer>, size: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; size];
        output.ok()?.read(0, &mut bytes).unwrap();
        Some(bytes)
    }

    fn streamed(mut compressed: &[u8], size: usize) -> Option<Vec<u8>> {
        let length = compressed.len();
        contents(stream_raw(&mut compressed, length, size, &ScanMemory::new(0)), size)
    }

    #[test]
    fn a_hadoop_frame_may_hold_several_blocks() {
        let block = |text: &[u8]| {
            let compressed = lz4_flex::block::compress(text);
            [&(compressed.len() as u32).to_be_bytes()[..], &compressed].concat()
        };
        let compressed =
            [vec![0, 0, 0, 7], block(b"tide"), block(b"wat"), vec![0, 0, 0, 2], block(b"er")].concat();
        let mut out = [0; 9];
        assert_eq!((decompress_frames_in_memory(&compressed, &mut out), &out), (Some(()), b"tidewater"));
        assert_eq!(
            contents(stream_frames(&mut &compressed[..], 9, &ScanMemory::new(0)), 9).unwrap(),
            b"tidewater"
        );
    }

    proptest! {
        #[test]
        fn streaming_gives_back_what_the_library_compressed(
            pieces in prop::collection::vec((0u64..6, 0u32..17, 0u32..19), 0..24),
        ) {
            // Patterns of up to 64 KiB, each repeated for up to 256 KiB, reach every offset and slide the window.
            let mut plain = Vec::new();
            for (seed, period_bits, length_bits) in pieces {
                let period = (1u64 << period_bits).saturating_sub(seed).max(1);
                let byte = |index: u64| ((index % period + seed).pow(2).wrapping_mul(0x2545_F491_4F6C_DD1D) >> 56) as u8;
                plain.extend((0..(1 << length_bits) + seed).map(byte));
            }
            prop_assert!(streamed(&lz4_flex::block::compress(&plain), plain.len()) == Some(plain));
        }

        #[test]
        fn streaming_accepts_and_refuses_what_the_library_does(
            plain in prop::collection::vec(0u8..3, 1..200),
            place: prop::sample::Index,
            byte: u8,
        ) {
            let mut compressed = lz4_flex::block::compress(&plain);
            *place.get_mut(&mut compressed) = byte;
            let theirs = lz4_flex::block::decompress(&compressed, plain.len()).ok();
            prop_assert_eq!(streamed(&compressed, plain.len()), theirs.filter(|bytes| bytes.len() == plain.len()));
        }
    }
}
