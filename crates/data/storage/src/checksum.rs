//! The on-disk format of a replica: the file's pages, with one page of CRC-32 checksums before every 1,024 of them.
//!
//! Because every page has its own checksum, any byte range can be verified in the reader's buffer, without reading
//! more than direct I/O reads anyway. Each checksum is seeded with the file's id and the page's number, so a valid
//! page in the wrong position is detected too.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_sys::{ALIGN, DirectFile, align_down, align_up};
use tidewater_types::{FileId, JobId};

use crate::reserve::SpaceGuard;

const PAGE: u64 = ALIGN as u64;
const CHECKSUMS_PER_PAGE: usize = ALIGN / 4;
/// The data that one page of checksums covers.
const SEGMENT: u64 = CHECKSUMS_PER_PAGE as u64 * PAGE;

#[repr(align(4096))]
struct ChecksumPage([u8; ALIGN]);

impl ChecksumPage {
    fn new() -> Box<Self> {
        Box::new(Self([0; ALIGN]))
    }

    fn of_page(&mut self, offset: u64) -> &mut [u8] {
        &mut self.0[(offset % SEGMENT / PAGE) as usize * 4..][..4]
    }
}

fn checksum(id: FileId, offset: u64, page: &[u8]) -> [u8; 4] {
    let mut hasher = crc32fast::Hasher::new_with_initial((id.0 ^ (id.0 >> 32) ^ (offset / PAGE)) as u32);
    hasher.update(page);
    hasher.finalize().to_le_bytes()
}

fn checksum_page_offset(segment: u64) -> u64 {
    segment * (SEGMENT + PAGE)
}

fn physical_offset(offset: u64) -> u64 {
    offset + (offset / SEGMENT + 1) * PAGE
}

/// Returns how many of the `bytes` that start at `offset` are in the same segment.
fn within_segment(offset: u64, bytes: usize) -> usize {
    bytes.min((SEGMENT - offset % SEGMENT) as usize)
}

pub(crate) struct ChecksumWriter {
    file: Arc<DirectFile>,
    id: FileId,
    job: Option<JobId>,
    space: Arc<SpaceGuard>,
    size: u64,
    checksums: Box<ChecksumPage>,
}

impl ChecksumWriter {
    pub fn new(file: Arc<DirectFile>, id: FileId, job: Option<JobId>, space: Arc<SpaceGuard>) -> Self {
        Self { file, id, job, space, size: 0, checksums: ChecksumPage::new() }
    }

    /// Zeroes the rest of the page in which the first `bytes` end, so that no stale memory is written to disk.
    pub fn pad(buffer: &mut [u8], bytes: usize) {
        buffer[bytes..align_up(bytes as u64) as usize].fill(0);
    }

    /// Appends the first `bytes` of an aligned buffer. Only the last call may end inside a page.
    pub fn append(&mut self, buffer: &[u8], bytes: usize) -> io::Result<()> {
        assert!(self.size.is_multiple_of(PAGE), "an append after the last");
        let mut pages = &buffer[..align_up(bytes as u64) as usize];
        let mut offset = self.size;
        while !pages.is_empty() {
            let (piece, rest) = pages.split_at(within_segment(offset, pages.len()));
            self.space
                .write(self.job, piece.len() as u64, || self.file.write(physical_offset(offset), piece))?;
            for page in piece.chunks(ALIGN) {
                self.checksums.of_page(offset).copy_from_slice(&checksum(self.id, offset, page));
                offset += PAGE;
            }
            if offset.is_multiple_of(SEGMENT) {
                self.file.write(checksum_page_offset(offset / SEGMENT - 1), &self.checksums.0)?;
            }
            pages = rest;
        }
        self.size += bytes as u64;
        Ok(())
    }

    /// Writes the last page of checksums, and returns the file's size.
    pub fn finish(&mut self) -> io::Result<u64> {
        if !align_up(self.size).is_multiple_of(SEGMENT) {
            self.file.write(checksum_page_offset(self.size / SEGMENT), &self.checksums.0)?;
        }
        Ok(self.size)
    }
}

/// A page of checksums that was read, and the number of its segment.
type Cached = Mutex<Option<(u64, Box<ChecksumPage>)>>;

pub(crate) struct ChecksumReader {
    file: Arc<DirectFile>,
    id: FileId,
    cache: Box<[Cached]>,
}

impl ChecksumReader {
    /// The reader caches up to `cached` pages of checksums. One is enough for sequential reads.
    pub fn new(file: Arc<DirectFile>, id: FileId, cached: usize) -> Self {
        Self { file, id, cache: (0..cached).map(|_| Mutex::new(None)).collect() }
    }

    /// As [`DirectFile::read`]. A page that fails its check is [`io::ErrorKind::InvalidData`].
    pub fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        let first = align_down(bytes.start);
        let mut offset = first;
        let mut pages = &mut buffer[..DirectFile::buffer_len_for(&bytes)];
        while !pages.is_empty() {
            let (piece, rest) = pages.split_at_mut(within_segment(offset, pages.len()));
            self.file.read(physical_offset(offset)..physical_offset(offset) + piece.len() as u64, piece)?;
            self.verify(offset, piece)?;
            offset += piece.len() as u64;
            pages = rest;
        }
        Ok((bytes.start - first) as usize..(bytes.end - first) as usize)
    }

    fn verify(&self, start: u64, pages: &[u8]) -> io::Result<()> {
        let segment = start / SEGMENT;
        let mut cached = self.cache[segment as usize % self.cache.len()].lock();
        let mut checksums = match cached.take() {
            Some((cached_segment, checksums)) if cached_segment == segment => checksums,
            other => {
                let mut checksums = other.map_or_else(ChecksumPage::new, |(_, checksums)| checksums);
                self.file.read(
                    checksum_page_offset(segment)..checksum_page_offset(segment) + PAGE,
                    &mut checksums.0,
                )?;
                checksums
            }
        };
        for (offset, page) in (start..).step_by(ALIGN).zip(pages.chunks(ALIGN)) {
            if *checksums.of_page(offset) != checksum(self.id, offset, page) {
                let message = format!("the page at byte {offset} fails its checksum");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        }
        *cached = Some((segment, checksums));
        Ok(())
    }
}
