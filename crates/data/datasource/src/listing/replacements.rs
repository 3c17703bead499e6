//! Keeps a listing from showing a folder in which an export has replaced only some of its partitions.
//!
//! Such an export creates [`INTENT_RECORD`] in the folder's root, swaps the partitions, adds a receipt, and removes the
//! record. So the receipts work like the counter of a seqlock: a listing is whole if the root had the same receipts before
//! and after it, and no record after it. A reader holds no lock meanwhile, so one that pauses delays no writer.
//!
//! If the export was interrupted, a reader finishes it. One that may not do so reads the folder only if all of the partitions are new, or none.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use tidewater_types::{Failure, FailureKind};

use super::folder::unreadable;
use super::found::FoundFiles;

/// The hidden folder that says which partitions are being replaced.
pub const INTENT_RECORD: &str = ".tidewater-replacing";
/// The start of the name of the hidden folder that says that a job has written to a folder.
pub const RECEIPT_PREFIX: &str = ".tidewater-written-by-";

const MAX_WAIT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_LISTINGS: usize = 20;
const RUN_AGAIN: &str = "Run that export again to finish it";

/// Finishes the interrupted replacement in a root, and returns whether it could.
pub type FinishReplacement = fn(&Path) -> io::Result<bool>;

static FINISH_REPLACEMENT: OnceLock<FinishReplacement> = OnceLock::new();

/// Lets this process's listings finish the replacements that they find. The client has that code, since it publishes exports.
pub fn finish_replacements_with(finish: FinishReplacement) {
    FINISH_REPLACEMENT.get_or_init(|| finish);
}

/// Repeats a listing of local files until no replacement has overlapped it. Only a folder with receipts is listed twice.
pub(super) fn between_replacements(
    list: impl Fn() -> Result<FoundFiles, Failure>,
) -> Result<FoundFiles, Failure> {
    let mut before = BTreeSet::new();
    for _ in 0..MAX_LISTINGS {
        let found = list()?;
        let mut after = BTreeSet::new();
        for root in possible_roots(found.representatives().map(|it| it.path.as_str())) {
            if is_interrupted(&root)? {
                after.extend(settle(&root)?);
            }
            after.extend(receipts_in(&root)?);
        }
        if after == before {
            after.iter().try_for_each(|receipt| check_old_receipt(receipt))?;
            return Ok(found);
        }
        before = after;
    }
    Err(Failure::new(
        FailureKind::Faults,
        "the input's partitions are replaced faster than they can be listed",
    ))
}

/// Refuses files that are named one by one, if their folder is half replaced.
pub(super) fn check_whole<'a>(files: impl Iterator<Item = &'a str>) -> Result<(), Failure> {
    // The list may lack a new partition, so it is not right even once the replacement has been finished.
    possible_roots(files).iter().try_for_each(|root| match is_interrupted(root)? {
        true => Err(half_replaced(root, RUN_AGAIN)),
        false => Ok(()),
    })
}

/// The folders that hold a partition which one of the files is in.
fn possible_roots<'a>(files: impl Iterator<Item = &'a str>) -> BTreeSet<PathBuf> {
    let folders = HashSet::<_>::from_iter(files.filter_map(|it| Path::new(it).parent()));
    let mut roots = BTreeSet::new();
    for folder in folders.iter().map(|folder| Path::new(".").join(folder)) {
        // A link may lead into a table, or out of one.
        for path in [std::path::absolute(&folder), folder.canonicalize()].into_iter().flatten() {
            let is_partition =
                |it: &&Path| it.file_name().is_some_and(|it| it.to_string_lossy().contains('='));
            roots.extend(path.ancestors().filter(is_partition).filter_map(Path::parent).map(PathBuf::from));
        }
    }
    roots
}

/// Waits for a replacement that is going on. A writer locks the root for as long as its record exists, so a record without a lock is that of one that has ended.
fn is_interrupted(root: &Path) -> Result<bool, Failure> {
    let record = root.join(INTENT_RECORD);
    let has_record = || record.try_exists().map_err(|error| unreadable(&record, &error));
    let started = Instant::now();
    while has_record()? {
        let folder = File::open(root).map_err(|error| unreadable(root, &error))?;
        if !matches!(folder.try_lock_shared(), Err(TryLockError::WouldBlock)) && has_record()? {
            return Ok(true);
        } else if started.elapsed() > MAX_WAIT {
            let message = format!("an export is still replacing partitions of {}", root.display());
            return Err(Failure::new(FailureKind::Faults, message));
        }
        drop(folder);
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(false)
}

/// Makes a root whose replacement was interrupted readable. If its record stays, this returns names for the state that it is in,
/// which count like receipts.
fn settle(root: &Path) -> Result<Vec<PathBuf>, Failure> {
    let finished = FINISH_REPLACEMENT.get().map_or(Ok(false), |finish| finish(root));
    // Another reader may be finishing it.
    if !is_interrupted(root)? {
        return Ok(Vec::new());
    }
    let record = root.join(INTENT_RECORD);
    let failed = |error| unreadable(&record, &error);
    // A new file is recorded as STAGING/PARTITION/FILE.CHECKSUM, and a receipt as one name.
    let (mut state, mut swapped, mut new_files) = (Vec::new(), 0, BTreeMap::<PathBuf, usize>::new());
    for recorded in recorded_paths(&record).map_err(failed)? {
        let file = root.join(PathBuf::from_iter(recorded.iter().skip(1)).with_extension(""));
        match file.parent().filter(|_| recorded.iter().count() > 1) {
            Some(partition) => {
                swapped += usize::from(file.try_exists().map_err(failed)?);
                *new_files.entry(partition.into()).or_default() += 1;
            }
            None => state.push(record.join(recorded).with_added_extension("interrupted")),
        }
    }
    // An old partition may have a file with a new one's name, beside others.
    let has_only_new_files = |(partition, &count): (&PathBuf, &usize)| {
        let entries = fs::read_dir(partition).and_then(Iterator::collect::<io::Result<Vec<_>>>)?;
        io::Result::Ok(
            entries.iter().filter(|it| !it.file_name().to_string_lossy().starts_with(['.', '_'])).count()
                == count,
        )
    };
    let is_all_new = swapped == new_files.values().sum::<usize>()
        && new_files
            .iter()
            .try_fold(true, |all, it| io::Result::Ok(all && has_only_new_files(it)?))
            .map_err(failed)?;
    if !is_all_new && swapped > 0 || state.is_empty() {
        return Err(half_replaced(
            root,
            &match finished {
                Ok(_) => RUN_AGAIN.into(),
                Err(error) => format!("This query could not finish it ({error}). {RUN_AGAIN}"),
            },
        ));
    }
    state.push(record.join(swapped.to_string()));
    Ok(state)
}

fn half_replaced(root: &Path, advice: &str) -> Failure {
    Failure::invalid(format!(
        "{} is half replaced, because an export was interrupted while it swapped partitions. {advice}",
        root.display()
    ))
}

fn receipts_in(root: &Path) -> Result<Vec<PathBuf>, Failure> {
    let entries: Vec<_> = match fs::read_dir(root).and_then(Iterator::collect) {
        // A user may have been given only one partition.
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Vec::new(),
        entries => entries.map_err(|error| unreadable(root, &error))?,
    };
    let receipts = entries.iter().filter(|it| it.file_name().to_string_lossy().starts_with(RECEIPT_PREFIX));
    Ok(receipts.map(fs::DirEntry::path).collect())
}

/// Release 0.2.1 recorded a file of each new partition in `RECEIPT.pending/intended`, and left that if it was killed.
fn check_old_receipt(receipt: &Path) -> Result<(), Failure> {
    if receipt.extension().is_none_or(|it| it != "pending") || receipt.with_extension("").exists() {
        return Ok(());
    }
    let root = receipt.parent().expect("it is in a root");
    let intended = recorded_paths(&receipt.join("intended")).map_err(|error| unreadable(receipt, &error))?;
    let swapped = intended.iter().filter(|file| root.join(file).exists()).count();
    if swapped == 0 || swapped == intended.len() {
        return Ok(());
    }
    let advice =
        format!("Run that export again, or remove {} to read the folder as it is", receipt.display());
    Err(half_replaced(root, &advice))
}

/// Reads a list of relative paths that is stored as a tree of empty folders. A missing tree has none.
pub fn recorded_paths(tree: &Path) -> io::Result<Vec<PathBuf>> {
    let mut leaves = Vec::new();
    let mut unvisited = vec![PathBuf::new()];
    while let Some(folder) = unvisited.pop() {
        let entries: Vec<_> = match fs::read_dir(tree.join(&folder)).and_then(Iterator::collect) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            entries => entries?,
        };
        unvisited.extend(entries.iter().map(|entry| folder.join(entry.file_name())));
        if entries.is_empty() && folder.parent().is_some() {
            leaves.push(folder);
        }
    }
    Ok(leaves)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::AllowedPaths;

    #[test]
    fn a_listing_that_a_replacement_has_overlapped_is_repeated() {
        let root = tempfile::tempdir().unwrap();
        let write = |version: usize| {
            for day in ["day=1", "day=2"].map(|day| root.path().join(day)) {
                let _ = fs::remove_dir_all(&day);
                fs::create_dir(&day).unwrap();
                fs::write(day.join(format!("{version}.parquet")), "PAR1").unwrap();
            }
            fs::create_dir(root.path().join(format!("{RECEIPT_PREFIX}job.{version}"))).unwrap();
        };
        let list = |day| {
            let path = format!("{}/day={day}", root.path().display());
            super::super::local::list(&path, None, &AllowedPaths::unrestricted())
        };
        write(0);
        let listings = Cell::new(0);
        let found = between_replacements(|| {
            let first = list(1)?;
            listings.set(listings.get() + 1);
            if listings.get() <= 3 {
                write(listings.get());
            }
            Ok(first.iter().chain(list(2)?.iter()).collect())
        });
        assert_eq!(found.unwrap().iter().filter(|it| it.path.ends_with("/3.parquet")).count(), 2);
    }
}
