//! Decompresses a page as a stream, through a window of 64 KiB.
//!
//! DuckDB writes pages of up to 100 MB, so no page is assumed to fit in memory. Snappy and uncompressed pages flow
//! straight through the window. The other codecs need a large window of their own, which a scan cannot afford for
//! every column, so each such page is first decompressed into a [`SpillableBuffer`]. The exception is a zstd page
//! that fits in memory: it is decompressed in one call, into a larger window.

use std::alloc::{Layout, handle_alloc_error};
use std::cell::RefCell;
use std::io::Read;
use std::ops::Range;

use tidewater_fileio::{
    ByteStream, IoAdapter, MAX_LOOKAHEAD, RangeReader, Result, ScanError, ScanMemory, SpillableBuffer,
    SpillableReservation, codec_error, corrupt,
};
use tidewater_memory::MemoryReservation;
use zstd::zstd_safe::DCtx;

use super::codec::{Codec, WINDOW_MEMORY, decompress_whole};
use super::lz4;
use super::snappy::{self, BLOCK};

thread_local! {
    /// Making a context takes longer than decompressing a small page. It holds about 100 KiB, and no window.
    static ZSTD: RefCell<DCtx<'static>> = RefCell::new(DCtx::try_create().unwrap_or_else(|| handle_alloc_error(Layout::new::<DCtx>())));
}

enum PageSource {
    Plain,
    /// The range is the page's location in the file, in case it must be read again.
    Snappy(Range<u64>),
    Buffered(SpillableBuffer),
}

pub(super) struct PageStream {
    pub reader: RangeReader,
    pub budget: ScanMemory,
    source: PageSource,
    size: usize,
    /// How much of the page has entered the window.
    decompressed_len: usize,
    /// Space for the unconsumed end of the previous block, followed by one block.
    window: Vec<u8>,
    unread: Range<usize>,
    reserved: Option<MemoryReservation>,
    /// Present while the window is larger than a block.
    enlarged: Option<(SpillableReservation, MemoryReservation)>,
}

impl PageStream {
    pub fn new(reader: RangeReader, budget: ScanMemory) -> Self {
        Self {
            reader,
            budget,
            source: PageSource::Plain,
            size: 0,
            decompressed_len: 0,
            window: vec![],
            unread: 0..0,
            reserved: None,
            enlarged: None,
        }
    }

    /// Makes the window large enough for a page of this size.
    pub fn ensure_capacity(&mut self, size: usize) -> Result<()> {
        let window = MAX_LOOKAHEAD + size.min(BLOCK);
        if self.window.len() < window {
            self.reserved = None;
            self.reserved = Some(self.budget.reserve(window, "a window for yet another column")?);
            self.window = vec![0; window];
        }
        Ok(())
    }

    /// Starts to decompress the page that occupies the rest of the reader's current range.
    pub fn start(&mut self, codec: Codec, size: usize) -> Result<()> {
        (self.source, self.size, self.decompressed_len, self.unread) = (PageSource::Plain, size, 0, 0..0);
        // The next page of a column is usually much like the last, and can then use its window.
        let suits_page = codec == Codec::Zstd
            && (size..2 * size).contains(&(self.window.len().saturating_sub(MAX_LOOKAHEAD)));
        if !suits_page && self.enlarged.take().is_some() {
            self.window = vec![0; MAX_LOOKAHEAD + BLOCK];
        }
        self.ensure_capacity(size)?;
        if codec == Codec::Zstd && size > 0 && self.decompress_zstd_whole()? {
            return Ok(());
        }
        self.source = match codec {
            _ if size == 0 => PageSource::Plain,
            // Different sizes mean that the page is compressed after all, or that its header is damaged.
            Codec::Uncompressed
                if self.reader.remaining().end - self.reader.remaining().start != size as u64 =>
            {
                return Err(wrong_size());
            }
            Codec::Uncompressed => PageSource::Plain,
            Codec::Snappy if self.reader.varint()? == size as u64 => {
                PageSource::Snappy(self.reader.remaining())
            }
            Codec::Snappy => return Err(wrong_size()),
            Codec::Lz4Raw | Codec::Lz4Hadoop => PageSource::Buffered(lz4::decompress(
                &mut self.reader,
                codec == Codec::Lz4Hadoop,
                size,
                &self.budget,
            )?),
            Codec::Gzip | Codec::Brotli | Codec::Zstd => PageSource::Buffered(self.decompress_stream(codec)?),
        };
        Ok(())
    }

    /// The bytes of the page that are not yet consumed.
    pub fn remaining_len(&self) -> usize {
        self.size - self.decompressed_len + self.unread.len()
    }

    /// Copies the rest of the page to a buffer that can be read at random.
    pub fn buffer_remaining(&mut self) -> Result<SpillableBuffer> {
        let mut buffer = SpillableBuffer::new(self.remaining_len(), &self.budget)?;
        self.for_each_chunk(self.remaining_len(), |piece| buffer.append(piece))?;
        Ok(buffer)
    }

    #[cold]
    fn next_block(&mut self) -> Result<()> {
        let (kept, length) = (self.unread.len(), (self.size - self.decompressed_len).min(BLOCK));
        self.window.copy_within(self.unread.clone(), MAX_LOOKAHEAD - kept);
        let block = &mut self.window[MAX_LOOKAHEAD..MAX_LOOKAHEAD + length];
        match &mut self.source {
            PageSource::Plain => self.reader.copy_to(block)?,
            PageSource::Buffered(buffer) => buffer.read(self.decompressed_len, block)?,
            PageSource::Snappy(bytes) => {
                if !snappy::decompress(&mut self.reader, block)? {
                    let mut again = self.reader.file.reader_at(bytes.clone(), 4 * BLOCK, &self.budget)?;
                    let whole = |out: &mut [u8]| snappy::decompress(&mut again, out);
                    let mut buffer = decompress_whole(self.size, &self.budget, whole)?;
                    buffer.read(self.decompressed_len, block)?;
                    self.source = PageSource::Buffered(buffer);
                }
            }
        }
        self.decompressed_len += length;
        self.unread = MAX_LOOKAHEAD - kept..MAX_LOOKAHEAD + length;
        Ok(())
    }

    /// Decompresses all of a zstd page into the window. Returns false, having read nothing, if there is no room.
    fn decompress_zstd_whole(&mut self) -> Result<bool> {
        if self.window.len() < MAX_LOOKAHEAD + self.size {
            let room = self.size + self.size / 32;
            self.enlarged = self.budget.try_reserve_page(room);
            if self.enlarged.is_none() {
                return Ok(false);
            }
            self.window = vec![0; MAX_LOOKAHEAD + room];
        }
        let length = (self.reader.remaining().end - self.reader.remaining().start) as usize;
        let out = &mut self.window[MAX_LOOKAHEAD..][..self.size];
        let mut decompress =
            |compressed: &[u8]| ZSTD.with_borrow_mut(|context| context.decompress(out, compressed));
        let decompressed = if let Some(compressed) = self.reader.fill(1)?.get(..length) {
            decompress(compressed)
        } else if let Ok(_reserved) = self.budget.reserve(length, "a compressed page") {
            let mut compressed = Vec::with_capacity(length);
            self.reader.append_to(&mut compressed, length)?;
            decompress(&compressed)
        } else {
            return Ok(false);
        };
        if decompressed.map_err(|code| corrupt(zstd::zstd_safe::get_error_name(code)))? != self.size {
            return Err(wrong_size());
        }
        self.decompressed_len = self.size;
        self.unread = MAX_LOOKAHEAD..MAX_LOOKAHEAD + self.size;
        Ok(true)
    }

    fn decompress_stream(&mut self, codec: Codec) -> Result<SpillableBuffer> {
        let mut buffer = SpillableBuffer::new(self.size, &self.budget)?;
        let history = history_bytes(codec, self.reader.fill(6)?).min(self.size.next_power_of_two());
        let _reserved = self.budget.reserve(history + (384 << 10), WINDOW_MEMORY)?;
        let mut input = IoAdapter { reader: &mut self.reader, error: None };
        let mut decoder: Box<dyn Read> = match codec {
            Codec::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(&mut input)),
            Codec::Brotli => Box::new(brotli::Decompressor::new(&mut input, 16 << 10)),
            _ => Box::new(zstd::Decoder::with_buffer(&mut input).map_err(codec_error)?),
        };
        let mut left = self.size;
        // Reading to the end of the stream makes the codec verify its own checksum.
        let ended = loop {
            match decoder.read(&mut self.window) {
                Ok(0) if left == 0 => break Ok(()),
                Ok(count) if count == 0 || count > left => break Err(wrong_size()),
                Ok(count) => left -= buffer.append(&self.window[..count]).map(|()| count)?,
                Err(error) => break Err(codec_error(error)),
            }
        };
        drop(decoder);
        input.error.map_or(ended, Err).map(|()| buffer)
    }
}

impl ByteStream for PageStream {
    #[inline]
    fn fill(&mut self, at_least: usize) -> Result<&[u8]> {
        if self.unread.len() < at_least && self.decompressed_len < self.size {
            self.next_block()?;
        }
        Ok(&self.window[self.unread.clone()])
    }

    #[inline]
    fn consume(&mut self, count: usize) {
        self.unread.start += count;
    }
}

/// How far back a stream that starts with these bytes may refer.
fn history_bytes(codec: Codec, start: &[u8]) -> usize {
    match (codec, start) {
        (Codec::Gzip, _) => 32 << 10,
        (Codec::Zstd, [_, _, _, _, flags, window, ..]) if flags & 0x20 == 0 => {
            (128 << (window >> 3)) * (8 + usize::from(window & 7))
        }
        (Codec::Brotli, [first, ..]) => 1 << (17 + if first & 1 == 1 { first >> 1 & 7 } else { 0 }),
        _ => usize::MAX,
    }
}

fn wrong_size() -> ScanError {
    corrupt("a page is not of the size that it says")
}
