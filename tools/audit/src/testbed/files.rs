//! Lists and damages the files on the machines' disks.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use rand::Rng;

use super::Testbed;

/// A stored file starts with a page of checksums, most of which is unused if the file is small.
const HEAD_BYTES: u64 = 4096;

/// A bit that was flipped.
pub struct BitFlip {
    pub path: PathBuf,
    offset: u64,
    damaged: u8,
}

impl BitFlip {
    /// Flips a random bit. Returns `None` if the file has just been deleted, or has no data yet.
    pub fn make(path: PathBuf, random: &mut impl Rng) -> Option<Self> {
        let file = File::options().read(true).write(true).open(&path).ok()?;
        // The last page is left out too, since it ends in padding.
        let data = HEAD_BYTES..file.metadata().ok()?.len().saturating_sub(HEAD_BYTES);
        let offset = (!data.is_empty()).then(|| random.random_range(data))?;
        let damaged = byte_at(&file, offset)? ^ 1 << random.random_range(0..8);
        file.write_all_at(&[damaged], offset).and_then(|()| file.sync_data()).ok()?;
        Some(Self { path, offset, damaged })
    }

    pub fn remains(&self) -> bool {
        File::open(&self.path).is_ok_and(|file| byte_at(&file, self.offset) == Some(self.damaged))
    }
}

fn byte_at(file: &File, offset: u64) -> Option<u8> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).ok().map(|()| byte[0])
}

/// Lists files recursively. Errors are ignored, because files are deleted concurrently.
fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

impl Testbed {
    pub fn runs(&self, machine: usize) -> Vec<PathBuf> {
        files_under(&self.data(machine).join("runs"))
    }

    pub fn log(&self, machine: usize) -> PathBuf {
        self.data(machine).join("log/log")
    }

    pub fn copies(&self, machine: usize) -> Vec<PathBuf> {
        files_under(&self.data(machine).join("files"))
    }

    /// Returns the names of the stored files that have at least one replica on a running worker, but fewer
    /// than `copies`.
    pub fn under_replicated(&self, copies: usize) -> BTreeSet<String> {
        let mut counts = BTreeMap::<String, usize>::new();
        for path in self.running().into_iter().flat_map(|machine| self.copies(machine)) {
            *counts.entry(path.file_name().unwrap_or_default().to_string_lossy().into()).or_default() += 1;
        }
        counts.into_iter().filter(|&(_, count)| count < copies).map(|(name, _)| name).collect()
    }
}
