//! Opens the objects that a scan will read next, so that it never waits for S3 between two of them.
//!
//! The ends of the next few objects are requested together. When the scan's [`DownloadWindow`] runs out of segments,
//! the next footer says which ranges to add to it. The last objects may belong to the slot's next task.
//!
//! All of this is a prediction. A slice that is read otherwise than was predicted only loses time, and an error is
//! ignored here, because it recurs when the scan reaches that file.

use std::collections::VecDeque;
use std::ops::Range;

use tidewater_fileio::{DownloadWindow, OpenFile, Result, ScanMemory, TAIL_BYTES};
use tidewater_parquet::MAGIC;
use tidewater_types::{InputFile, TaskError};

pub(crate) type Slice = (InputFile, Range<u64>);

#[derive(Default)]
pub(crate) struct UpcomingObjects {
    /// The object that is being read. Its next slice reuses its footer.
    current: Option<(Slice, OpenFile)>,
    upcoming: VecDeque<(Slice, OpenFile)>,
    /// How many of `upcoming` have their ranges in the window.
    staged: usize,
}

/// What a scan has fetched for the scan that follows it.
pub struct ReadAhead {
    pub(crate) objects: UpcomingObjects,
    pub(crate) window: DownloadWindow,
    pub(crate) memory: DownloadMemory,
}

impl ReadAhead {
    /// The most memory that its downloads and their connections take.
    pub fn memory_bytes(&self) -> usize {
        self.memory.0
    }
}

/// The bytes that a task has set aside for downloads. An idle connection keeps its buffers, so the connections are
/// closed when this is given up.
pub(crate) struct DownloadMemory(pub usize);

impl Drop for DownloadMemory {
    fn drop(&mut self) {
        tidewater_s3::close_idle_connections();
    }
}

impl UpcomingObjects {
    /// Makes the first of `slices` the next, and waits for its footer. It also requests the ends of the others.
    pub fn prepare<'a>(
        &mut self,
        slices: impl Iterator<Item = &'a Slice> + Clone,
        open: impl Fn(&InputFile) -> Result<OpenFile, TaskError>,
        budget: &ScanMemory,
    ) -> Result<()> {
        let slice = slices.clone().next().expect("there is a slice");
        if self.upcoming.front().is_none_or(|(expected, _)| expected != slice) {
            (self.upcoming, self.staged) = Default::default();
            self.push(slice, &open)?;
        }
        self.request_tails(slices, open, budget);
        let (_, file) = &mut self.upcoming[0];
        let missing = missing_footer_bytes(file.load_tail(budget)?);
        // The other files' footers will be about as long.
        if let Some(bytes) =
            missing.map(|bytes| bytes + bytes / 8).filter(|&bytes| bytes <= footer_memory(budget))
        {
            file.request_remote_tail(bytes);
            file.load_tail(budget)?;
        }
        Ok(())
    }

    /// Returns the object of the slice that was prepared.
    pub fn advance(&mut self) -> OpenFile {
        self.staged = self.staged.saturating_sub(1);
        self.current.insert(self.upcoming.pop_front().expect("it was prepared")).1.clone()
    }

    /// `slices` are all those after the current one.
    pub fn request_tails<'a>(
        &mut self,
        slices: impl Iterator<Item = &'a Slice>,
        open: impl Fn(&InputFile) -> Result<OpenFile, TaskError>,
        budget: &ScanMemory,
    ) {
        let wanted = ((footer_memory(budget) / self.tail_bytes()) as usize)
            .min(self.staged + budget.downloads.budget().requests);
        for slice in slices.take(wanted).skip(self.upcoming.len()) {
            if !slice.0.is_object_store() || self.push(slice, &open).is_err() {
                return;
            }
        }
    }

    fn push(
        &mut self,
        slice: &Slice,
        open: impl Fn(&InputFile) -> Result<OpenFile, TaskError>,
    ) -> Result<()> {
        let previous = self.upcoming.back().or(self.current.as_ref());
        let file = match previous.filter(|((file, _), _)| *file == slice.0) {
            Some((_, file)) => file.without_prefetched_ranges(),
            None => {
                let mut file = open(&slice.0)?;
                file.request_remote_tail(self.tail_bytes());
                file
            }
        };
        self.upcoming.push_back((slice.clone(), file));
        Ok(())
    }

    fn tail_bytes(&self) -> u64 {
        let current = self.current.as_ref().and_then(|(_, file)| file.arrived_tail());
        TAIL_BYTES.max(current.map_or(0, <[u8]>::len) as u64)
    }

    /// Whether an object is being read, and every known slice has its ranges in the window.
    pub fn is_all_staged(&self) -> bool {
        self.current.is_some() && self.staged == self.upcoming.len()
    }

    /// Adds the ranges of the next slices to the window while it wants more. It never waits.
    pub fn stage(
        &mut self,
        ranges_of: impl Fn(&Slice, &OpenFile) -> Result<Vec<Vec<Range<u64>>>>,
        budget: &ScanMemory,
    ) {
        while let Some((slice, file)) = self.upcoming.get_mut(self.staged)
            && file.arrived_tail().is_some_and(|tail| missing_footer_bytes(tail).is_none())
            && budget.reads_to_end
            && budget.downloads.wants_more()
        {
            let _ = ranges_of(slice, file).and_then(|readers| file.prefetch_ranges(readers, budget));
            self.staged += 1;
        }
    }
}

/// The readers of an object have small buffers, which leaves part of the read-ahead for footers.
fn footer_memory(budget: &ScanMemory) -> u64 {
    budget.read_ahead as u64 / 2
}

/// Returns the size of a Parquet file's footer, if that is longer than this end of the file.
fn missing_footer_bytes(tail: &[u8]) -> Option<u64> {
    let length = tail.strip_suffix(MAGIC)?.last_chunk()?;
    Some(u64::from(u32::from_le_bytes(*length)) + 8).filter(|&bytes| bytes > tail.len() as u64)
}
