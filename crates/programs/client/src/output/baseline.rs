//! What a request first saw at its output. A late delivery replaces a partition only if that is still the same.
//!
//! A delivery is *late* if its client did not begin the request, as with a retry or `job wait`. It is a compare-and-swap:
//! states are only compared for equality, so no clock decides whose rows are newer. The client that began the request compares
//! nothing, since whatever was written meanwhile overlaps its own run. See `journal/late-deliveries.md`.

use std::collections::BTreeMap;
use std::fs::{self, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tidewater_datasource::{modified_ns, parallel_map_with, parse_partition_folder};
use tidewater_lake::delta::TableState;
use tidewater_types::{Cause, Failure};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::partition_key::PartitionKey;
use super::past_partitions::{PastPartitions, Tally};
use super::receipts::{entries_of, if_found};

/// A file of up to this size is known by its bytes. Reading all larger ones would cost more than most jobs.
const MAX_READ_BYTES: u64 = 64 << 10;

const PARTITION_BYTES: usize = size_of::<[[u8; 4]; 2]>();

type Stat = fn(&Path) -> io::Result<Metadata>;

/// The cluster stores this, so a variant never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Baseline {
    /// The request did not name this output when it began, or what it saw is no longer known.
    Unknown,
    Folder(FolderState),
    /// It is `None` if there was no table.
    Delta(Option<TableState>),
}

/// The files of a plain folder, as one digest for each partition.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct FolderState {
    /// It is `None` if the folder has no files that readers see.
    identity: Option<u64>,
    /// Partitions whose keys differ only in so many low bits share a digest, so that the state has a bounded size.
    dropped_bits: u32,
    digests: BTreeMap<[u8; 4], [u8; 4]>,
    /// The partitions that had ever been added. Only a baseline has it.
    added: Tally,
}

impl Baseline {
    /// This blocks.
    pub fn of_folder(folder: &Path) -> io::Result<Self> {
        let added = if_found(PastPartitions::of(folder))?.flatten().map(|it| it.added).unwrap_or_default();
        Ok(Self::Folder(FolderState { added, ..FolderState::of(folder)? }))
    }

    /// Makes it take at most about this many bytes. A change to one partition may then look like a change to another.
    pub fn within(mut self, bytes: usize) -> Self {
        if let Self::Folder(state) = &mut self {
            while state.digests.len() > bytes / PARTITION_BYTES {
                state.drop_bits(state.dropped_bits + 1);
            }
        }
        self
    }
}

impl FolderState {
    /// A missing folder has no files. This blocks.
    pub fn of(folder: &Path) -> io::Result<Self> {
        Self::walk(folder, Path::metadata)
    }

    /// Takes each link for a file, so that the state is the same wherever the folder is moved.
    pub fn without_following_links(folder: &Path) -> io::Result<Self> {
        Self::walk(folder, Path::symlink_metadata)
    }

    fn walk(folder: &Path, stat: Stat) -> io::Result<Self> {
        let mut state =
            Self { identity: None, dropped_bits: 0, digests: BTreeMap::new(), added: Tally::default() };
        let mut level = vec![PathBuf::new()];
        while !level.is_empty() {
            let found = parallel_map_with(
                &level,
                || (),
                |partition, ()| read_partition(folder, partition, stat, |_| false),
            )?;
            let mut below = Vec::new();
            for (partition, (digest, inner)) in level.iter().zip(found) {
                digest.inspect(|&digest| state.add(key_of(partition), digest));
                below.extend(inner);
            }
            level = below;
        }
        if !state.digests.is_empty() {
            state.identity = if_found(folder.metadata())?.as_ref().map(identity_of);
        }
        Ok(state)
    }

    /// Returns the first of these partitions that may differ `now`, or an empty path if the whole folder is another.
    pub fn find_change<'a>(
        &self,
        mut now: Self,
        mut partitions: impl Iterator<Item = &'a Path>,
    ) -> Option<&'a Path> {
        if self.identity.is_some() && self.identity != now.identity {
            return partitions.next().map(|_| Path::new(""));
        }
        now.drop_bits(self.dropped_bits);
        partitions.find(|it| self.digest_of(it) != now.digest_of(it))
    }

    /// Returns the first of these partitions that may have been added and deleted again, until the folder was as it is `now`.
    pub fn find_come_and_gone<'a>(
        &self,
        now: &Self,
        past: &PastPartitions,
        mut partitions: impl Iterator<Item = &'a Path>,
    ) -> Option<&'a Path> {
        let keys = now.digests.keys().map(|&key| u32::from_be_bytes(key));
        let new = keys.filter(|&key| !self.digests.contains_key(&self.shortened(key)));
        // Either nothing has been added, or all that has is still there.
        if [self.added, new.fold(self.added, Tally::with)].contains(&past.added) {
            return None;
        }
        partitions.find(|it| !self.has(it) && past.may_have(it))
    }

    pub fn has(&self, partition: &Path) -> bool {
        self.digest_of(partition).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.digests.is_empty()
    }

    fn digest_of(&self, partition: &Path) -> Option<&[u8; 4]> {
        self.digests.get(&self.shortened(key_of(partition)))
    }

    fn shortened(&self, key: u32) -> [u8; 4] {
        (key & u32::MAX.unbounded_shl(self.dropped_bits)).to_be_bytes()
    }

    fn add(&mut self, key: u32, digest: u32) {
        let sum = self.digests.entry(self.shortened(key)).or_default();
        *sum = u32::from_be_bytes(*sum).wrapping_add(digest).to_be_bytes();
    }

    fn drop_bits(&mut self, bits: u32) {
        self.dropped_bits = bits;
        for (key, digest) in std::mem::take(&mut self.digests) {
            self.add(u32::from_be_bytes(key), u32::from_be_bytes(digest));
        }
    }
}

/// Names a partition by its values, so that it is the same however its folders spell them.
pub(super) fn key_of(partition: &Path) -> u32 {
    let of_level = |key: u64, name: &std::ffi::OsStr| {
        let value = parse_partition_folder(&name.to_string_lossy()).and_then(|(_, value)| value);
        let value = value.map(|it| PartitionKey::Text(it.trim_end_matches(' ').into()).inferred());
        xxh3_64_with_seed(value.unwrap_or(PartitionKey::Null).canonical().as_bytes(), key)
    };
    partition.iter().fold(0, of_level) as u32
}

/// Changes whenever a file of an innermost partition does, but not when the partition is moved.
pub(super) fn digest_of_files(partition: &Path, is_ignored: impl Fn(&str) -> bool) -> io::Result<u32> {
    Ok(read_partition(partition, Path::new(""), Path::metadata, is_ignored)?.0.unwrap_or_default())
}

/// Returns the digest of a partition's own files, if it has any, and the partitions below it.
fn read_partition(
    table: &Path,
    partition: &Path,
    stat: Stat,
    is_ignored: impl Fn(&str) -> bool,
) -> io::Result<(Option<u32>, Vec<PathBuf>)> {
    let (mut digest, mut below) = (None, Vec::new());
    let entries = match entries_of(&table.join(partition)) {
        // It is private to another user, so this one cannot replace it either.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => return Ok((Some(1), below)),
        entries => entries?,
    };
    for entry in entries {
        let name = entry.file_name().to_string_lossy().into_owned();
        if name.starts_with(['.', '_']) && !name.contains('=') || is_ignored(&name) {
            continue;
        }
        let Some(metadata) = if_found(stat(&entry.path()))? else { continue };
        if metadata.is_dir() && name.contains('=') {
            below.push(partition.join(entry.file_name()));
            continue;
        }
        let described = [identity_of(&metadata), metadata.len(), version_of(&entry.path(), &metadata)?];
        let file =
            xxh3_64_with_seed(described.map(u64::to_le_bytes).as_flattened(), xxh3_64(name.as_bytes()));
        digest = Some(digest.unwrap_or(0u32).wrapping_add(file as u32));
    }
    Ok((digest, below))
}

/// A file system gives the number of a deleted inode to the next new one, but not its birth time.
fn identity_of(file: &Metadata) -> u64 {
    let born = file.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    xxh3_64_with_seed(&born.unwrap_or_default().as_nanos().to_le_bytes(), file.ino())
}

/// Changes when a file is written in place. For a large file, its modification time serves as an ETag would.
fn version_of(path: &Path, file: &Metadata) -> io::Result<u64> {
    if file.is_file() && file.len() <= MAX_READ_BYTES {
        match fs::read(path) {
            Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::NotFound) => {}
            bytes => return Ok(xxh3_64(&bytes?)),
        }
    }
    Ok(modified_ns(file) as u64)
}

/// The failure of a late delivery that has found `place` changed.
pub(super) fn changed(place: &Path) -> Failure {
    refusal(format!("{} has changed since this request began, and its rows", place.display()))
}

/// The failure of a late delivery that has nothing to compare `place` with.
pub(super) fn unproven(place: &Path) -> Failure {
    refusal(format!(
        "it is not known what {} held when this request began, as when `run` was not given that output or was of \
         release 0.4.0. Its rows",
        place.display()
    ))
}

fn refusal(rows: String) -> Failure {
    Failure::invalid(format!(
        "{rows} may be newer than this job's, so nothing was written. Only if they should be replaced, run the \
         statement again, with a new request id if it has one"
    ))
    .because(Cause::Undeliverable)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(table: &Path, file: &str, bytes: &str) {
        fs::create_dir_all(table.join(file).parent().unwrap()).unwrap();
        fs::write(table.join(file), bytes).unwrap();
    }

    fn finds_change(change: impl Fn(&Path)) -> bool {
        let root = tempfile::tempdir().unwrap();
        let table = &root.path().join("t");
        ["m=01/d=1/a", "m=01/d=2/a"].iter().for_each(|file| write(table, file, "old"));
        let first = FolderState::of(table).unwrap();
        change(table);
        let replaced = ["m=1/d=1", "m=1/d=3"].map(Path::new);
        first.find_change(FolderState::of(table).unwrap(), replaced.into_iter()).is_some()
    }

    #[test]
    fn only_the_replaced_partitions_and_the_folders_identity_count() {
        assert!(!finds_change(|_| {}));
        assert!(!finds_change(|table| write(table, "m=01/d=2/b", "new")));
        assert!(!finds_change(|table| write(table, "m=01/d=1/_SUCCESS", "")));
        assert!(!finds_change(|table| {
            fs::File::open(table.join("m=01/d=1/a")).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap()
        }));
        assert!(finds_change(|table| write(table, "m=01/d=1/a", "new")));
        assert!(finds_change(|table| write(table, "m=01/d=3/a", "new")));
        assert!(finds_change(|table| fs::remove_dir_all(table.join("m=01/d=1")).unwrap()));
        assert!(finds_change(|table| {
            fs::rename(table, table.with_file_name("old")).unwrap();
            fs::create_dir(table).unwrap();
            fs::rename(table.with_file_name("old").join("m=01"), table.join("m=01")).unwrap();
        }));
    }

    #[test]
    fn a_shortened_state_still_finds_every_change() {
        let table = tempfile::tempdir().unwrap();
        let days = Vec::from_iter((0..100).map(|day| format!("d={day}")));
        days.iter().for_each(|day| write(table.path(), &format!("{day}/a"), "old"));
        let now = || FolderState::of(table.path()).unwrap();
        let shortened = Baseline::Folder(now()).within(64);
        assert!(postcard::to_allocvec(&shortened).unwrap().len() < 64 + 16);
        let Baseline::Folder(first) = shortened else { unreachable!() };
        assert_eq!(first.find_change(now(), days.iter().map(Path::new)), None);
        for day in &days {
            write(table.path(), &format!("{day}/a"), "new");
            assert!(first.find_change(now(), [Path::new(day)].into_iter()).is_some());
            write(table.path(), &format!("{day}/a"), "old");
        }
    }
}
