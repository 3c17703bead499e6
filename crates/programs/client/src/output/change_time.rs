//! Tells whether a partition's folder has changed since some moment, by the file system's own clock.
//!
//! Unlike a modification time, an inode's change time cannot be set, and a rename advances it too.

use std::fs::{self, File, Metadata};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

/// The clock of a local file system ticks every few milliseconds, and that of an old one every second.
const MAX_POLLS: usize = 2000;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct ChangeTime {
    seconds: i64,
    nanoseconds: i64,
}

impl ChangeTime {
    fn of(metadata: Metadata) -> Self {
        Self { seconds: metadata.ctime(), nanoseconds: metadata.ctime_nsec() }
    }

    /// Waits for the next tick of the clock, so that changes before this call are older, and those after it are not.
    pub fn next(scratch: &File) -> io::Result<Self> {
        let touch =
            || scratch.set_modified(SystemTime::now()).and_then(|()| scratch.metadata()).map(Self::of);
        let first = touch()?;
        for _ in 0..MAX_POLLS {
            let now = touch()?;
            if now != first {
                return Ok(now);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(first)
    }

    /// Whether the folder or a file in it has changed since this time.
    pub fn precedes_change_of(self, folder: &Path) -> io::Result<bool> {
        let mut latest = Self::of(folder.metadata()?);
        for entry in fs::read_dir(folder)? {
            latest = latest.max(Self::of(entry?.metadata()?));
        }
        Ok(latest >= self)
    }
}
