//! Shares the reads of a cluster file's last bytes, which hold its footer.
//!
//! Each stratum of a sample opens its files for itself. In a small table they all open the same one, at the same time.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_types::{FileId, FileLocation, InputFile, TaskError};

const MAX_TAILS: usize = 64;
const MAX_TAIL_BYTES: u64 = 64 << 10;

type SharedRead = Arc<OnceLock<Result<Bytes, TaskError>>>;

/// The latest tails, by file and offset. A cluster's files never change.
#[derive(Default)]
pub(super) struct TailCache(Mutex<VecDeque<((FileId, u64), SharedRead)>>);

impl TailCache {
    pub fn get_or_read(
        &self,
        file: &InputFile,
        bytes: &Range<u64>,
        read: impl FnOnce() -> Result<Bytes, TaskError>,
    ) -> Result<Bytes, TaskError> {
        let is_tail = bytes.end == file.size.0 && bytes.end - bytes.start <= MAX_TAIL_BYTES;
        let key = match file.location {
            FileLocation::Stored { id, .. } if is_tail => (id, bytes.start),
            _ => return read(),
        };
        let outcome = self.entry(key).get_or_init(read).clone();
        outcome.inspect_err(|_| self.0.lock().retain(|(cached, _)| *cached != key))
    }

    fn entry(&self, key: (FileId, u64)) -> SharedRead {
        let mut tails = self.0.lock();
        if let Some((_, tail)) = tails.iter().find(|(cached, _)| *cached == key) {
            return tail.clone();
        }
        let tail = SharedRead::default();
        tails.push_front((key, tail.clone()));
        tails.truncate(MAX_TAILS);
        tail
    }
}
