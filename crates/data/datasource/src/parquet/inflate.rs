//! A page's contents as a stream, through a window of 64 KiB.
//!
//! DuckDB writes pages of up to 100 MB, so no page is assumed to fit in memory. Snappy and plain
//! pages flow straight through the window. The other codecs need a large window of their own, which
//! a scan cannot afford for every column, so each such page is first inflated into a [`Stash`]. The
//! exception is a zstd page for which there is room: it is decompressed in one call, into a larger window.

use std::cell::RefCell;
use std::io::{self, BufRead, Read};
use std::ops::Range;

use tidewater_sys::Reservation;
use zstd::zstd_safe::DCtx;

use super::lz4;
use super::snappy::{self, BLOCK};
use crate::budget::{Budget, Granted};
use crate::lane::Lane;
use crate::stash::Stash;
use crate::stream::{LOOK_AHEAD, Stream};
use crate::trouble::{Result, Trouble, corrupt};

/// What a decompressor's history is called where it is reserved, and in the error if it cannot be.
pub(super) const WINDOW_MEMORY: &str = "a compressed page's window";

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Codec {
    None,
    Snappy,
    Gzip,
    Brotli,
    Lz4Hadoop,
    Zstd,
    Lz4,
}

impl Codec {
    pub fn numbered(number: u64) -> Result<Self> {
        Ok(match number {
            0 => Self::None,
            1 => Self::Snappy,
            2 => Self::Gzip,
            3 => return Err(Trouble::Unsupported("LZO compression".into())),
            4 => Self::Brotli,
            5 => Self::Lz4Hadoop,
            6 => Self::Zstd,
            7 => Self::Lz4,
            _ => return Err(corrupt("it names an unknown codec")),
        })
    }
}

thread_local! {
    /// Making a context takes longer than decompressing a small page. It holds about 100 KiB, and no window.
    static ZSTD: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

enum Origin {
    Plain,
    /// With the page's place in the file, in case it must be read again.
    Snappy(Range<u64>),
    Stashed(Stash),
}

pub(super) struct Page {
    pub lane: Lane,
    pub budget: Budget,
    origin: Origin,
    size: usize,
    /// How much of the page has entered the window.
    inflated: usize,
    /// Room for bytes left from the block before, and then a block.
    window: Vec<u8>,
    unread: Range<usize>,
    reserved: Option<Reservation>,
    /// Present while the window is larger than a block.
    enlarged: Option<(Granted, Reservation)>,
}

impl Page {
    pub fn new(lane: Lane, budget: Budget) -> Self {
        Self {
            lane,
            budget,
            origin: Origin::Plain,
            size: 0,
            inflated: 0,
            window: vec![],
            unread: 0..0,
            reserved: None,
            enlarged: None,
        }
    }

    /// Makes the window large enough for a page of this size.
    pub fn make_room(&mut self, size: usize) -> Result<()> {
        let window = LOOK_AHEAD + size.min(BLOCK);
        if self.window.len() < window {
            self.reserved = None;
            self.reserved = Some(self.budget.reserve(window, "a window for yet another column")?);
            self.window = vec![0; window];
        }
        Ok(())
    }

    /// Starts on the page that is the rest of the lane's stream.
    pub fn start(&mut self, codec: Codec, size: usize) -> Result<()> {
        (self.origin, self.size, self.inflated, self.unread) = (Origin::Plain, size, 0, 0..0);
        // The next page of a column is usually much like the last, and can then use its window.
        let suits_page = codec == Codec::Zstd
            && (size..2 * size).contains(&(self.window.len().saturating_sub(LOOK_AHEAD)));
        if !suits_page && self.enlarged.take().is_some() {
            self.window = vec![0; LOOK_AHEAD + BLOCK];
        }
        self.make_room(size)?;
        if codec == Codec::Zstd && size > 0 && self.inflate_zstd_whole()? {
            return Ok(());
        }
        self.origin = match codec {
            _ if size == 0 => Origin::Plain,
            // Different sizes mean that the page is compressed after all, or that its header is damaged.
            Codec::None if self.lane.rest().end - self.lane.rest().start != size as u64 => {
                return Err(wrong_size());
            }
            Codec::None => Origin::Plain,
            Codec::Snappy if self.lane.varint()? == size as u64 => Origin::Snappy(self.lane.rest()),
            Codec::Snappy => return Err(wrong_size()),
            Codec::Lz4 | Codec::Lz4Hadoop => {
                Origin::Stashed(lz4::inflate(&mut self.lane, codec == Codec::Lz4Hadoop, size, &self.budget)?)
            }
            Codec::Gzip | Codec::Brotli | Codec::Zstd => Origin::Stashed(self.inflate_stream(codec)?),
        };
        Ok(())
    }

    /// The bytes of the page that are not yet consumed.
    pub fn left(&self) -> usize {
        self.size - self.inflated + self.unread.len()
    }

    /// Moves the rest of the page to where it can be read at random.
    pub fn stash_rest(&mut self) -> Result<Stash> {
        let mut stash = Stash::new(self.left(), &self.budget)?;
        self.pour(self.left(), |piece| stash.append(piece))?;
        Ok(stash)
    }

    #[cold]
    fn next_block(&mut self) -> Result<()> {
        let (kept, length) = (self.unread.len(), (self.size - self.inflated).min(BLOCK));
        self.window.copy_within(self.unread.clone(), LOOK_AHEAD - kept);
        let block = &mut self.window[LOOK_AHEAD..LOOK_AHEAD + length];
        match &mut self.origin {
            Origin::Plain => self.lane.copy_to(block)?,
            Origin::Stashed(stash) => stash.read(self.inflated, block)?,
            Origin::Snappy(bytes) => {
                if !snappy::inflate(&mut self.lane, block)? {
                    let mut again = self.lane.file.lane(bytes.clone(), 4 * BLOCK, &self.budget)?;
                    let whole = |out: &mut [u8]| snappy::inflate(&mut again, out);
                    let mut stash = inflate_at_once(self.size, &self.budget, whole)?;
                    stash.read(self.inflated, block)?;
                    self.origin = Origin::Stashed(stash);
                }
            }
        }
        self.inflated += length;
        self.unread = LOOK_AHEAD - kept..LOOK_AHEAD + length;
        Ok(())
    }

    /// Decompresses all of a zstd page into the window. Returns false, having read nothing, if there is no room.
    fn inflate_zstd_whole(&mut self) -> Result<bool> {
        if self.window.len() < LOOK_AHEAD + self.size {
            let room = self.size + self.size / 32;
            self.enlarged = self.budget.ask_to_stash(room);
            if self.enlarged.is_none() {
                return Ok(false);
            }
            self.window = vec![0; LOOK_AHEAD + room];
        }
        let length = (self.lane.rest().end - self.lane.rest().start) as usize;
        let out = &mut self.window[LOOK_AHEAD..][..self.size];
        let mut decompress = |packed: &[u8]| ZSTD.with_borrow_mut(|context| context.decompress(out, packed));
        let decompressed = if let Some(packed) = self.lane.fill(1)?.get(..length) {
            decompress(packed)
        } else if let Ok(_reserved) = self.budget.reserve(length, "a compressed page") {
            let mut packed = Vec::with_capacity(length);
            self.lane.append_to(&mut packed, length)?;
            decompress(&packed)
        } else {
            return Ok(false);
        };
        if decompressed.map_err(|code| corrupt(zstd::zstd_safe::get_error_name(code)))? != self.size {
            return Err(wrong_size());
        }
        self.inflated = self.size;
        self.unread = LOOK_AHEAD..LOOK_AHEAD + self.size;
        Ok(true)
    }

    fn inflate_stream(&mut self, codec: Codec) -> Result<Stash> {
        let mut stash = Stash::new(self.size, &self.budget)?;
        let history = history_bytes(codec, self.lane.fill(6)?).min(self.size.next_power_of_two());
        let _reserved = self.budget.reserve(history + (384 << 10), WINDOW_MEMORY)?;
        let mut input = Reader { lane: &mut self.lane, trouble: None };
        let mut decoder: Box<dyn Read> = match codec {
            Codec::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(&mut input)),
            Codec::Brotli => Box::new(brotli::Decompressor::new(&mut input, 16 << 10)),
            _ => Box::new(zstd::Decoder::with_buffer(&mut input).map_err(corrupt)?),
        };
        let mut left = self.size;
        // It reads on to the end, where the codec checks its own sum.
        let ended = loop {
            match decoder.read(&mut self.window) {
                Ok(0) if left == 0 => break Ok(()),
                Ok(count) if count == 0 || count > left => break Err(wrong_size()),
                Ok(count) => left -= stash.append(&self.window[..count]).map(|()| count)?,
                Err(error) => break Err(corrupt(error)),
            }
        };
        drop(decoder);
        input.trouble.map_or(ended, Err).map(|()| stash)
    }
}

impl Stream for Page {
    #[inline]
    fn fill(&mut self, at_least: usize) -> Result<&[u8]> {
        if self.unread.len() < at_least && self.inflated < self.size {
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

/// For a codec that needs all of its output in memory. `fill` says whether it made sense of the page.
pub(super) fn inflate_at_once(
    size: usize,
    budget: &Budget,
    fill: impl FnOnce(&mut [u8]) -> Result<bool>,
) -> Result<Stash> {
    let _reserved = budget.reserve(size, "a compressed page")?;
    let mut bytes = vec![0; size];
    if !fill(&mut bytes)? {
        return Err(corrupt("a page cannot be decompressed"));
    }
    let mut stash = Stash::new(size, budget)?;
    stash.append(&bytes).map(|()| stash)
}

fn wrong_size() -> Trouble {
    corrupt("a page is not of the size that it says")
}

/// A lane for the codecs' libraries. It keeps the lane's own errors, which are not corruption.
struct Reader<'a> {
    lane: &'a mut Lane,
    trouble: Option<Trouble>,
}

impl BufRead for Reader<'_> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        self.lane.fill(1).map_err(|trouble| {
            self.trouble.get_or_insert(trouble);
            io::ErrorKind::Other.into()
        })
    }

    fn consume(&mut self, count: usize) {
        self.lane.consume(count);
    }
}

impl Read for Reader<'_> {
    fn read(&mut self, out: &mut [u8]) -> io::Result<usize> {
        let count = self.fill_buf()?.read(out)?;
        self.lane.consume(count);
        Ok(count)
    }
}
