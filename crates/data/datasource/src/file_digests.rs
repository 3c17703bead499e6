//! Notices a local file that has been replaced by another of the same size and modification time.
//!
//! The client hashes both ends of each file, which for Parquet include the footer, and a scan does the same when it
//! opens the file. Only content is compared, so copies on several machines, `chmod` and skewed clocks do no harm. To bound
//! the cost of planning, the middle of a large file and most files of a large table are left out.

use std::collections::HashSet;

use tidewater_fileio::{ByteStream, FileOpener, OpenFile, Result, ScanMemory};
use tidewater_types::{Failure, FileLocation, InputFile, ReadOptions, TaskError};
use xxhash_rust::xxh3::xxh3_64;

use crate::read_files::read_each;

/// The most files of one table that get a digest.
pub(crate) const MAX_FILES: usize = 1024;
/// This many bytes are hashed at each end of a file.
const END_BYTES: u64 = 32 << 10;
/// An entry is the hash of a file's path and that of its content, each of this many hexadecimal digits.
const HASH_DIGITS: usize = 12;

/// Records the digests of those files that are local. A file that cannot be read fails only the scans that need it.
pub(crate) fn record(
    mut files: Vec<InputFile>,
    options: &mut ReadOptions,
    open: &dyn FileOpener,
) -> Result<(), Failure> {
    files.retain(|file| matches!(file.location, FileLocation::Path { .. }));
    let digests = read_each(&files, open, |file, budget| digest(&file, budget), |outcome| Ok(outcome.ok()))?;
    let entry = |(file, digest): (&InputFile, Option<String>)| Some(hash(file.name().as_bytes()) + &digest?);
    let encoded = String::from_iter(files.iter().zip(digests).filter_map(entry));
    if !encoded.is_empty() {
        options.set_file_digests(encoded);
    }
    Ok(())
}

/// Keeps only the digests of these files.
pub(crate) fn retain(files: &[InputFile], options: &mut ReadOptions) {
    let Some(encoded) = options.take_file_digests() else { return };
    let keys: HashSet<String> = files.iter().map(|file| hash(file.name().as_bytes())).collect();
    let entries = (0..encoded.len()).step_by(2 * HASH_DIGITS).map(|at| &encoded[at..][..2 * HASH_DIGITS]);
    options.set_file_digests(entries.filter(|entry| keys.contains(&entry[..HASH_DIGITS])).collect());
}

/// Fails if the file has a digest, and no longer matches it.
pub(crate) fn check(
    file: &InputFile,
    opened: &OpenFile,
    options: &ReadOptions,
    budget: &ScanMemory,
) -> Result<()> {
    let Some(encoded) = options.file_digests() else { return Ok(()) };
    let name = file.name();
    let key = hash(name.as_bytes());
    let mut entries = encoded.as_bytes().chunks(2 * HASH_DIGITS);
    match entries.find_map(|entry| entry.strip_prefix(key.as_bytes())) {
        Some(recorded) if recorded != digest(opened, budget)?.as_bytes() => {
            let message = format!("{name} changed while the job was running");
            Err(TaskError::UnsuitableWorker(Failure::data(message)).into())
        }
        _ => Ok(()),
    }
}

fn digest(file: &OpenFile, budget: &ScanMemory) -> Result<String> {
    let head_end = file.size.min(END_BYTES);
    let tail_start = file.size.saturating_sub(END_BYTES).max(head_end);
    let mut content = Vec::new();
    for bytes in [0..head_end, tail_start..file.size].into_iter().filter(|bytes| !bytes.is_empty()) {
        let length = (bytes.end - bytes.start) as usize;
        file.reader_at(bytes, 4 * END_BYTES as usize, budget)?.append_to(&mut content, length)?;
    }
    Ok(hash(&content))
}

fn hash(bytes: &[u8]) -> String {
    format!("{:0HASH_DIGITS$x}", xxh3_64(bytes) >> (64 - 4 * HASH_DIGITS))
}
