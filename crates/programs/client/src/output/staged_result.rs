//! Lets a retry finish a rewrite from the staging folder of a client that was killed between its swaps.
//!
//! A query that reads its output cannot run again then, since it would read its own rows. So before its swaps, a client
//! lists its files in its staging folder, and names that list in its pending receipt. No export removes the folder while
//! the receipt names it and a swap has been made. The retry copies the files that are left into a staging folder of its
//! own, and publishes them like any others. It does not change the killed client's files, so it may be killed in turn.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use arrow::datatypes::{Field, Schema};
use rustix::fs::{Mode, OFlags};
use serde::{Deserialize, Serialize};
use tidewater_datasource::{decode_schema, encode_schema};
use tidewater_export::{StagedData, StagedFile};
use tidewater_sys::{HashingWriter, sync_folder};
use tidewater_types::ByteCount;
use xxhash_rust::xxh3::xxh3_64;

use super::checksums;
use super::folder::OUTPUT;
use super::receipts::SwapProgress;

/// It holds a [`StagedResult`], in postcard. Another layout needs another name.
pub(super) const RECORD: &str = "result-1";

#[derive(Serialize, Deserialize)]
pub(super) struct StagedResult {
    /// The pending receipt, relative to the folder that holds the table.
    receipt: OsString,
    /// The partition columns, as an encoded schema.
    columns: Vec<u8>,
    files: Vec<ResultFile>,
    #[serde(skip)]
    staging: PathBuf,
    /// Anyone who may write next to the table could forge a list, so only this user's and the table's owner's are published.
    #[serde(skip)]
    is_trusted: bool,
}

#[derive(Serialize, Deserialize)]
struct ResultFile {
    /// Relative to the staged output.
    path: String,
    values: Vec<Option<String>>,
    /// The folder that it goes to, relative to the table.
    partition: OsString,
    rows: u64,
    size: u64,
    /// A worker of release 0.2.0 records none.
    checksum: Option<u64>,
}

/// Durably lists those of the files that have a folder to go to, which `partitions` gives by their values. Returns the
/// name of the staging folder and the digest of the list.
pub(super) fn record(
    staging: &Path,
    receipt: &Path,
    files: &[StagedFile],
    columns: &[Field],
    partitions: &BTreeMap<&[Option<String>], PathBuf>,
) -> io::Result<(PathBuf, PathBuf)> {
    let parent = staging.parent().unwrap_or(staging);
    let relative = |path: &Path| path.strip_prefix(parent).unwrap_or(path).to_owned();
    let checksums = checksums::recorded(staging)?;
    let describe = |file: &StagedFile| {
        let StagedData::File { attempt } = file.data else { return None };
        Some(ResultFile {
            path: file.path.clone(),
            values: file.partition.clone(),
            partition: partitions.get(&file.partition[..])?.into(),
            rows: file.rows,
            size: file.size.0,
            checksum: checksums.get(&attempt).copied(),
        })
    };
    let result = StagedResult {
        receipt: relative(receipt).into(),
        columns: encode_schema(&Schema::new(columns.to_vec())).to_vec(),
        files: files.iter().filter_map(describe).collect(),
        staging: staging.into(),
        is_trusted: true,
    };
    let bytes = postcard::to_allocvec(&result).map_err(io::Error::other)?;
    let mut file = File::create_new(staging.join(RECORD))?;
    file.write_all(&bytes)?;
    file.sync_all()?;
    sync_folder(staging)?;
    sync_folder(parent)?;
    Ok((relative(staging), digest(&bytes)))
}

fn digest(record: &[u8]) -> PathBuf {
    format!("{:016x}", xxh3_64(record)).into()
}

/// Another user may have put anything in the file's place, such as a pipe.
fn open_plain_file(path: &Path) -> io::Result<(File, Metadata)> {
    let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
    let metadata = file.metadata()?;
    if !metadata.is_file() {
        return Err(ErrorKind::InvalidInput.into());
    }
    Ok((file, metadata))
}

/// Makes a durable copy. The path may lead to any file of this user's, so others may read the copy only once it has the checksum.
fn copy_verified(from: &Path, to: &Path, checksum: u64) -> io::Result<()> {
    let (source, metadata) = open_plain_file(from)?;
    let mut writer = HashingWriter::new(File::options().write(true).create_new(true).mode(0o600).open(to)?);
    io::copy(&mut BufReader::with_capacity(checksums::READ_BUFFER_BYTES, source), &mut writer)?;
    let (copy, found) = writer.finish();
    if found != checksum {
        return Err(io::Error::other("it is damaged"));
    }
    // The copy is this user's, so it must not become a program that runs as its owner.
    copy.set_permissions(Permissions::from_mode(metadata.mode() & 0o666))?;
    copy.sync_all()
}

/// Returns the bytes of a file, and its owner.
pub(super) fn read_record(path: &Path) -> io::Result<(Vec<u8>, u32)> {
    let (mut file, metadata) = open_plain_file(path)?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok((bytes, metadata.uid()))
}

/// Whether the staging folder may have the only copy of the partitions that a half rewritten table lacks.
pub(super) fn is_needed(staging: &Path) -> bool {
    let bytes = match read_record(&staging.join(RECORD)) {
        Ok((bytes, _)) => bytes,
        Err(error) => return error.kind() != ErrorKind::NotFound,
    };
    // A client that did not finish its record has swapped nothing.
    let Ok(result) = postcard::from_bytes::<StagedResult>(&bytes) else { return false };
    let receipt = staging.with_file_name(&result.receipt);
    // A table that is missing may only have been moved.
    if receipt.parent().is_some_and(|table| !table.exists()) {
        let output = staging.join(OUTPUT);
        return result.files.iter().any(|file| output.join(&file.path).exists());
    }
    // A client that is killed at the very end leaves its pending receipt beside the finished one.
    if receipt.with_extension("").exists() {
        return false;
    }
    SwapProgress::read(&receipt).map_or(true, |progress| {
        progress.staging().is_some_and(|(name, _)| staging.ends_with(name))
            && receipt.parent().is_some_and(|table| progress.has_begun(table))
    })
}

impl StagedResult {
    /// Reads the list that a pending receipt names.
    pub fn of(table: &Path, progress: &SwapProgress) -> io::Result<Self> {
        let (name, expected) =
            progress.staging().ok_or_else(|| io::Error::other("the receipt names no staging folder"))?;
        let staging = table.with_file_name(name);
        let path = staging.join(RECORD);
        let unusable = |why: &str| io::Error::other(format!("{} {why}", path.display()));
        let (bytes, owner) = read_record(&path)
            .map_err(|error| io::Error::new(error.kind(), unusable(&format!("cannot be read: {error}"))))?;
        let is_trusted = [rustix::process::geteuid().as_raw(), table.metadata()?.uid()].contains(&owner);
        let result = postcard::from_bytes(&bytes).ok().filter(|_| digest(&bytes) == expected);
        Ok(Self { staging, is_trusted, ..result.ok_or_else(|| unusable("is damaged"))? })
    }

    pub fn columns(&self) -> io::Result<Vec<Field>> {
        let schema = decode_schema(&self.columns).map_err(io::Error::other)?;
        Ok(schema.fields().iter().map(|field| field.as_ref().clone()).collect())
    }

    /// Whether a file has left the staged output, as it does in a swap.
    pub fn lacks_a_file(&self) -> bool {
        let output = self.staging.join(OUTPUT);
        // A clean-up renames the output before it deletes anything.
        self.files.iter().any(|file| !output.join(&file.path).exists()) && output.exists()
    }

    /// Stages copies of the files whose partitions `is_left` selects, as a worker would. The caller reads them back.
    pub fn copy_to(&self, staging: &Path, is_left: impl Fn(&Path) -> bool) -> io::Result<Vec<StagedFile>> {
        if !self.is_trusted {
            return Err(io::Error::other(format!("{} belongs to another user", self.staging.display())));
        }
        let copy = |(file, attempt): (&ResultFile, u64)| {
            let from = self.staging.join(OUTPUT).join(&file.path);
            let to = staging.join(StagedData::file_name(attempt));
            let unusable = |why: &str| io::Error::other(format!("{} {why}", from.display()));
            let checksum = file.checksum.ok_or_else(|| unusable("has no checksum"))?;
            copy_verified(&from, &to, checksum)
                .map_err(|error| unusable(&format!("cannot be copied: {error}")))?;
            File::create_new(staging.join(StagedData::checksum_name(attempt, checksum)))?;
            Ok(StagedFile {
                path: file.path.clone(),
                partition: file.values.clone(),
                rows: file.rows,
                size: ByteCount(file.size),
                data: StagedData::File { attempt },
            })
        };
        self.files.iter().filter(|file| is_left(Path::new(&file.partition))).zip(0..).map(copy).collect()
    }
}
