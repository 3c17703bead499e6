//! Copies a possibly damaged log, and decodes as much of it as possible. The original file is never changed.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use xxhash_rust::xxh3::xxh3_64;

use crate::format::{is_marked_as_other_format, mark_format, other_version};
use crate::log_file::LogContents;

/// The bytes of a log file. They are read only once, because a failing disk may not return them a second time.
pub struct LogImage {
    path: PathBuf,
    bytes: Vec<u8>,
    /// When the file was last written, by the clock of the machine that wrote it.
    pub modified: SystemTime,
    /// The error that ended the read before the end of the file.
    pub read_error: Option<io::Error>,
}

impl LogImage {
    /// Reads as much as the disk returns. It fails if that is nothing, or if the log has another format.
    pub fn read(path: &Path) -> io::Result<Self> {
        if is_marked_as_other_format(path) {
            return Err(other_version(path));
        }
        let mut bytes = Vec::new();
        let mut file = File::open(path)?;
        let modified = file.metadata()?.modified()?;
        match file.read_to_end(&mut bytes) {
            Err(error) if bytes.is_empty() => Err(error),
            outcome => Ok(Self { path: path.into(), bytes, modified, read_error: outcome.err() }),
        }
    }

    /// Durably writes the log into `folder`, under a name made of `prefix` and a hash of its bytes.
    pub fn copy_to(&self, folder: &Path, prefix: &str) -> io::Result<()> {
        let temp = folder.join("draft");
        let mut file = File::create(&temp)?;
        file.write_all(&self.bytes)?;
        file.sync_all()?;
        mark_format(folder)?;
        fs::rename(temp, folder.join(format!("{prefix}{}", self.hash())))?;
        File::open(folder)?.sync_all()
    }

    /// Whether this is a file that [`Self::copy_to`] wrote, and it still has the same bytes.
    pub fn is_unchanged_copy(&self) -> bool {
        self.path.to_string_lossy().ends_with(&self.hash())
    }

    /// The end of the name that [`Self::copy_to`] gives the copy.
    pub fn hash(&self) -> String {
        format!("{:016x}", xxh3_64(&self.bytes))
    }

    /// Decodes the log up to its first invalid record.
    pub fn salvage(&self) -> io::Result<LogContents> {
        let mut contents = LogContents::parse(&self.bytes[..], self.bytes.len() as u64, &self.path)?;
        contents.is_damaged |= self.read_error.is_some();
        Ok(contents)
    }
}
