//! The bytes of a text file, decompressed if the file starts as gzip or zstd does, and converted to UTF-8 if it starts
//! with the byte order mark of UTF-16.
//!
//! No text in UTF-8 starts with either format's magic number, so a file's name does not matter. Neither format can be
//! entered in the middle, so a compressed file is always one slice. A file in UTF-16 counts as compressed.

use std::io::Read;
use std::ops::Range;

use encoding_rs::{Encoding, UTF_8};
use flate2::bufread::MultiGzDecoder;
use tidewater_fileio::{
    ByteStream, IoAdapter, MAX_LOOKAHEAD, OpenFile, RangeReader, Result, ScanError, ScanMemory, codec_error,
    corrupt,
};
use tidewater_memory::MemoryReservation;

use super::evidence::Sampling;

const BYTE_ORDER_MARK: &[u8] = b"\xEF\xBB\xBF";
const GZIP_MAGIC: &[u8] = b"\x1F\x8B";
const ZSTD_MAGIC: &[u8] = b"\x28\xB5\x2F\xFD";
/// `pzstd` starts a file with a skippable frame.
const ZSTD_SKIPPABLE_MAGIC: &[u8] = b"\x50\x2A\x4D\x18";
const BUFFER_BYTES: usize = 64 << 10;
const COMPRESSED_READ_BYTES: usize = 512 << 10;
/// What a decompressor needs besides its window.
const DECODER_BYTES: usize = 512 << 10;
/// The window of zstd's default level, 2 MiB. A later frame may need it even if the first does not.
const MIN_ZSTD_WINDOW_LOG: u32 = 21;
/// The client must decompress a file's first rows, and has no memory for a larger window.
const MAX_ZSTD_WINDOW_LOG: u32 = 24;
/// The read buffer for a file's first lines, and for counting lines.
pub(super) const SMALL_READ_BYTES: usize = 128 << 10;

pub(super) struct TextStream {
    file: OpenFile,
    source: TextSource,
    /// The offset of the next byte in the decompressed text.
    position: u64,
}

enum TextSource {
    Plain(Box<RangeReader>),
    Compressed(Decompressor),
}

impl TextStream {
    /// Opens a slice that will be read to its end, with the scan's full read-ahead.
    pub fn open(file: &OpenFile, bytes: Range<u64>, budget: &ScanMemory) -> Result<Self> {
        Self::new(&file.stage_ranges([[bytes.clone()]], budget)?, bytes, budget.read_ahead, budget)
    }

    /// Opens a file for its first lines.
    pub fn open_start(file: &OpenFile, budget: &ScanMemory) -> Result<Self> {
        Self::new(file, 0..file.size, SMALL_READ_BYTES, budget)
    }

    /// Opens a file for inferring its types. Small reads of a long sample would each wait for the object store.
    pub fn open_sample(file: &OpenFile, sampling: &Sampling, budget: &ScanMemory) -> Result<Self> {
        const MIN_LONG_ROWS: usize = 2048;
        let is_long = sampling.rows >= MIN_LONG_ROWS || sampling.bytes > SMALL_READ_BYTES as u64;
        if !(is_long && file.is_remote()) {
            return Self::open_start(file, budget);
        }
        let mut budget = budget.clone();
        budget.read_to_end();
        Self::open(file, 0..file.size, &budget)
    }

    fn new(file: &OpenFile, bytes: Range<u64>, memory: usize, budget: &ScanMemory) -> Result<Self> {
        let mut reader = file.reader_at(bytes.clone(), memory, budget)?;
        let start = if bytes.start == 0 { reader.fill(MAX_LOOKAHEAD)? } else { &[] };
        let has_magic = [GZIP_MAGIC, ZSTD_MAGIC, ZSTD_SKIPPABLE_MAGIC].iter().any(|it| start.starts_with(it));
        let source = match has_magic || utf16(start).is_some() {
            true => {
                // Decompression is slower than the disk, and its window needs the memory more than read-ahead does.
                drop(reader);
                let reader = file.reader_at(bytes.clone(), memory.min(COMPRESSED_READ_BYTES), budget)?;
                TextSource::Compressed(Decompressor::new(reader, budget)?)
            }
            false => TextSource::Plain(reader.into()),
        };
        let mut stream = Self { file: file.clone(), source, position: bytes.start };
        if bytes.start == 0 && stream.fill(BYTE_ORDER_MARK.len())?.starts_with(BYTE_ORDER_MARK) {
            stream.consume(BYTE_ORDER_MARK.len());
        }
        Ok(stream)
    }

    pub fn position(&self) -> u64 {
        self.position
    }

    /// Moves past the next line ending, of any of the three kinds. Returns whether there is one.
    pub fn skip_line(&mut self) -> Result<bool> {
        loop {
            let block = self.fill(1)?;
            let end = memchr::memchr2(b'\n', b'\r', block);
            let length = end.unwrap_or(block.len());
            self.consume(length);
            if end.is_some() {
                let ending = if self.fill(2)?.starts_with(b"\r\n") { 2 } else { 1 };
                self.consume(ending);
            }
            if end.is_some() || length == 0 {
                return Ok(end.is_some());
            }
        }
    }

    pub fn is_compressed(&self) -> bool {
        matches!(self.source, TextSource::Compressed(_))
    }

    /// The offset in the file that has been read up to. For a compressed file it is an estimate.
    pub fn file_position(&self) -> u64 {
        match &self.source {
            TextSource::Plain(_) => self.position,
            TextSource::Compressed(decompressor) => {
                let produced = self.position + decompressor.unread.len() as u64;
                let consumed = decompressor.decoder.input().reader.remaining().start;
                (u128::from(consumed) * u128::from(self.position) / u128::from(produced.max(1))) as u64
            }
        }
    }

    /// Adds the number of the line at `offset` to an error. Counting lines reads the file from its start, so it is
    /// done only for errors.
    pub fn with_line_number(&self, offset: u64, error: ScanError) -> ScanError {
        let count_lines = || {
            let mut stream =
                Self::new(&self.file, 0..self.file.size, 4 * SMALL_READ_BYTES, &ScanMemory::new(0))?;
            let mut lines = 1;
            stream.for_each_chunk(offset.saturating_sub(stream.position) as usize, |chunk| {
                lines += memchr::memchr_iter(b'\n', chunk).count() as u64;
                Ok(())
            })?;
            Ok::<_, ScanError>(lines)
        };
        match error {
            ScanError::Task(_) => error,
            _ => match count_lines() {
                Ok(line) => ScanError::OnLine(line, Box::new(error)),
                Err(_) => error,
            },
        }
    }
}

impl ByteStream for TextStream {
    #[inline]
    fn fill(&mut self, at_least: usize) -> Result<&[u8]> {
        match &mut self.source {
            TextSource::Plain(reader) => reader.fill(at_least),
            TextSource::Compressed(decompressor) => decompressor.fill(at_least),
        }
    }

    #[inline]
    fn consume(&mut self, count: usize) {
        self.position += count as u64;
        match &mut self.source {
            TextSource::Plain(reader) => reader.consume(count),
            TextSource::Compressed(decompressor) => decompressor.unread.start += count,
        }
    }
}

struct Decompressor {
    decoder: StreamDecoder,
    buffer: Vec<u8>,
    unread: Range<usize>,
    _reserved: MemoryReservation,
}

enum StreamDecoder {
    Gzip(Box<MultiGzDecoder<IoAdapter<RangeReader>>>),
    Zstd(Box<zstd::Decoder<'static, IoAdapter<RangeReader>>>),
    Utf16(Box<(encoding_rs::Decoder, IoAdapter<RangeReader>)>),
}

fn utf16(start: &[u8]) -> Option<&'static Encoding> {
    Encoding::for_bom(start).map(|(encoding, _)| encoding).filter(|&encoding| encoding != UTF_8)
}

fn read_utf16(decoder: &mut encoding_rs::Decoder, reader: &mut RangeReader, out: &mut [u8]) -> Result<usize> {
    /// The longest character, and the byte order mark before it.
    const MIN_BYTES: usize = 6;
    let remaining = reader.remaining();
    let input = reader.fill(MIN_BYTES)?;
    if input.is_empty() {
        return Ok(0);
    }
    let is_last = input.len() as u64 == remaining.end - remaining.start;
    let (result, read, written) = decoder.decode_to_utf8_without_replacement(input, out, is_last);
    reader.consume(read);
    match result {
        encoding_rs::DecoderResult::Malformed(..) => {
            Err(corrupt("it starts as UTF-16 does, but is not UTF-16"))
        }
        _ => Ok(written),
    }
}

impl Decompressor {
    fn new(mut reader: RangeReader, budget: &ScanMemory) -> Result<Self> {
        let start = reader.fill(MAX_LOOKAHEAD)?;
        let encoding = utf16(start);
        let window_log =
            (encoding.is_none() && !start.starts_with(GZIP_MAGIC)).then(|| zstd_window_log(start));
        if window_log > Some(MAX_ZSTD_WINDOW_LOG) {
            return Err(ScanError::Unsupported(
                "a zstd window of over 16 MiB, as --long and --ultra use,".into(),
            ));
        }
        let window = window_log.map_or(0, |log| 1 << log);
        let reserved = budget.reserve(window + DECODER_BYTES, "a compressed file's window")?;
        let input = IoAdapter { reader, error: None };
        let decoder = match (encoding, window_log) {
            (Some(encoding), _) => {
                StreamDecoder::Utf16((encoding.new_decoder_with_bom_removal(), input).into())
            }
            (None, None) => StreamDecoder::Gzip(MultiGzDecoder::new(input).into()),
            (None, Some(log)) => {
                let mut decoder = zstd::Decoder::with_buffer(input).map_err(codec_error)?;
                decoder.window_log_max(log).map_err(corrupt)?;
                StreamDecoder::Zstd(decoder.into())
            }
        };
        Ok(Self { decoder, buffer: vec![0; BUFFER_BYTES], unread: 0..0, _reserved: reserved })
    }

    fn fill(&mut self, at_least: usize) -> Result<&[u8]> {
        while self.unread.len() < at_least {
            self.buffer.copy_within(self.unread.clone(), 0);
            self.unread = 0..self.unread.len();
            match self.decoder.read(&mut self.buffer[self.unread.end..])? {
                0 => break,
                count => self.unread.end += count,
            }
        }
        Ok(&self.buffer[self.unread.clone()])
    }
}

impl StreamDecoder {
    fn read(&mut self, out: &mut [u8]) -> Result<usize> {
        let (outcome, input) = match self {
            Self::Gzip(decoder) => (decoder.read(out), decoder.get_mut()),
            Self::Zstd(decoder) => (decoder.read(out), decoder.get_mut()),
            Self::Utf16(decoder) => return read_utf16(&mut decoder.0, &mut decoder.1.reader, out),
        };
        input.error.take().map_or(outcome.map_err(codec_error), Err)
    }

    fn input(&self) -> &IoAdapter<RangeReader> {
        match self {
            Self::Gzip(decoder) => decoder.get_ref(),
            Self::Zstd(decoder) => decoder.get_ref(),
            Self::Utf16(decoder) => &decoder.1,
        }
    }
}

/// Returns the base 2 logarithm of the first frame's window, rounded up (RFC 8878, section 3.1.1.1).
fn zstd_window_log(start: &[u8]) -> u32 {
    const SINGLE_SEGMENT: u8 = 0x20;

    let window = match *start {
        _ if !start.starts_with(ZSTD_MAGIC) => 0,
        [_, _, _, _, flags, descriptor, ..] if flags & SINGLE_SEGMENT == 0 => {
            (128 << (descriptor >> 3)) * (8 + u64::from(descriptor & 7))
        }
        _ => zstd::zstd_safe::get_frame_content_size(start).ok().flatten().unwrap_or(0),
    };
    (u64::BITS - window.saturating_sub(1).leading_zeros()).max(MIN_ZSTD_WINDOW_LOG)
}
