//! Reads objects at the speed of a local disk, by downloading them ahead of their readers.
//!
//! A request to an object store waits tens of milliseconds, so requests must be large and concurrent, which a range
//! reader's are not. So the ranges that a slice will read are divided into *segments* of one request each (`plan`).
//! A scan has one [`DownloadWindow`], which downloads the segments of its files in the order in which they will be
//! needed, and goes on from one file to the next without a pause.
//!
//! A segment arrives in *blocks*. Each can be read as soon as it has arrived, and is freed as soon as it has been read.
//! A block that finds the window's memory full is spilled (`spill`), so a download never waits for a reader. That is
//! rare unless the scan has more columns than the window has segments.
//!
//! Bytes that the window does not have are read directly from the object, so it never changes what is read.

mod concurrency;
mod plan;
mod spill;
#[cfg(test)]
mod tests;
mod window;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tidewater_sys::DirectFile;
use tidewater_types::TaskError;

use self::spill::SpillFile;
pub use self::window::DownloadWindow;
use self::window::{SegmentId, Source};
use crate::{DownloadSink, ReadAt, RemoteFile, ScanMemory};

/// An object whose wanted ranges are in a window. They leave it when this is dropped.
pub(crate) struct StagedFile {
    window: DownloadWindow,
    object: Arc<dyn RemoteFile>,
    /// The segments in the order of the file.
    segments: Vec<(Range<u64>, SegmentId)>,
    /// The segments in which the readers start. The first batch needs all of them.
    first_needed: Range<SegmentId>,
}

impl StagedFile {
    /// `readers` has the ascending ranges of each reader. The readers are expected to advance together.
    pub fn new(object: Arc<dyn RemoteFile>, readers: &[Vec<Range<u64>>], budget: &ScanMemory) -> Self {
        let window = budget.downloads.clone();
        let planned = plan::segments(readers, window.budget());
        let starting = planned.iter().take_while(|segment| segment.needed_at == 0.0).count();
        let ranges = Vec::from_iter(planned.iter().map(|segment| segment.bytes.clone()));
        let first = window.append(Source { object: object.clone(), spill: SpillFile::new(budget) }, planned);
        let mut segments = Vec::from_iter(ranges.into_iter().zip(first..));
        segments.sort_by_key(|(bytes, _)| bytes.start);
        Self { window, object, segments, first_needed: first..first + starting }
    }

    fn segments_of(&self, bytes: &Range<u64>) -> impl Iterator<Item = SegmentId> {
        let first = self.segments.partition_point(|(segment, _)| segment.end <= bytes.start);
        self.segments[first..].iter().take_while(|(segment, _)| segment.start < bytes.end).map(|&(_, id)| id)
    }

    /// Fills the start of `out`, and returns the number of bytes.
    fn read_some(&self, offset: u64, out: &mut [u8]) -> Result<usize, TaskError> {
        if let Some(id) = self.segments_of(&(offset..offset + 1)).next() {
            let needed = self.first_needed.start..self.first_needed.end.max(id + 1);
            if let Some(count) = self.window.read(id, needed, offset, out)? {
                self.window.release(id, &(offset..offset + count as u64));
                return Ok(count);
            }
        }
        out.copy_from_slice(&request_bytes(&*self.object, offset..offset + out.len() as u64).wait().clone()?);
        Ok(out.len())
    }
}

impl ReadAt for StagedFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let filled = DirectFile::position_in_buffer(&bytes);
        let out = &mut buffer[filled.clone()];
        let mut done = 0;
        while done < out.len() {
            done += self.read_some(bytes.start + done as u64, &mut out[done..])?;
        }
        Ok(filled)
    }

    fn reads_ahead(&self) -> bool {
        true
    }

    fn skip(&self, bytes: Range<u64>) {
        self.segments_of(&bytes).for_each(|id| self.window.release(id, &bytes));
    }
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        self.window.remove(self.segments.iter().map(|&(_, id)| id));
    }
}

/// The outcome of a small download, once it has ended. Clones share it.
pub(crate) type PendingBytes = Arc<OnceLock<Result<Arc<Vec<u8>>, TaskError>>>;

/// Starts a small download outside any window.
pub(crate) fn request_bytes(object: &dyn RemoteFile, bytes: Range<u64>) -> PendingBytes {
    let pending = PendingBytes::default();
    let received = Vec::with_capacity((bytes.end - bytes.start) as usize);
    object.download(bytes, Box::new(BytesSink { received, pending: pending.clone() }));
    pending
}

struct BytesSink {
    received: Vec<u8>,
    pending: PendingBytes,
}

impl DownloadSink for BytesSink {
    fn receive(&mut self, bytes: &[u8]) -> Result<(), TaskError> {
        self.received.extend_from_slice(bytes);
        Ok(())
    }

    fn finish(self: Box<Self>, outcome: Result<(), TaskError>) {
        let Self { received, pending } = *self;
        pending.get_or_init(|| outcome.map(|()| Arc::new(received)));
    }
}
