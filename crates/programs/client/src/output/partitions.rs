//! Replaces some partitions of a Hive-style folder, like Spark's dynamic partition overwrite.
//!
//! Each partition's folder is swapped with its replacement by one `renameat2(RENAME_EXCHANGE)`, so it is never missing
//! and never has files of both versions. The versions share no file name, so a reader that listed the old files before
//! the swap fails to open them instead of reading a mixture. Different partitions are swapped one after another.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::Duration;

use arrow::datatypes::Field;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tidewater_datasource::{is_catalog_data_file, parse_partition_folder, table_format_at};
use tidewater_export::{STAGING_PREFIX, StagedFile};
use tidewater_sys::sync_folder;
use tidewater_types::Failure;

use super::change_time::FolderState;
use super::folder::is_mount_point;
use super::late_files::{self, CheckedSwap};
use super::owner::Owner;
use super::partition_key::PartitionKey;
use super::receipts::{self, PartitionAge, Receipts, SwapProgress};
use super::staged_result;
use crate::{Error, Result};

/// The old files are deleted this long after the swap. A reader that had just opened an old folder would otherwise
/// list it as empty.
const DELETION_DELAY: Duration = Duration::from_millis(250);
const SWAP_MARK_PREFIX: &str = ".tidewater-swap-";

pub(super) fn not_atomic(output: &dyn Display, why: &str) -> Failure {
    Failure::invalid(format!(
        "the partitions of {output} cannot be replaced, because {why}, so a reader could see one half replaced. \
         Write a Delta table instead, with --output-format delta"
    ))
}

/// Checks that the file system of `parent` can exchange folders. NFS and most FUSE file systems cannot.
pub(super) fn probe_exchange(parent: &Path) -> io::Result<()> {
    let folder = || tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent);
    rename(folder()?.path(), folder()?.path(), RenameFlags::EXCHANGE)
}

pub(super) fn rename(from: &Path, to: &Path, flags: RenameFlags) -> io::Result<()> {
    Ok(renameat_with(CWD, from, CWD, to, flags)?)
}

/// The folders of a table at every level, by the values that they and the folders above them name.
type Folders = BTreeMap<Vec<PartitionKey>, PathBuf>;

/// Lists the folders of a table's partitions. It fails if the table has anything else that a reader would read,
/// because replacing partitions would then leave old rows next to the new.
pub(super) fn list(table: &Path, columns: &[Field]) -> Result<Folders, Failure> {
    let refuse = |path: &Path, why: &str| {
        let table = table.display();
        let columns = Vec::from_iter(columns.iter().map(|column| column.name().as_str())).join(", ");
        let path = path.display();
        Failure::invalid(format!("the output folder {table} is not partitioned by {columns}: {path} {why}"))
    };
    let children =
        |folder: &Path| visible_children(folder).map_err(|error| refuse(folder, &format!("({error})")));
    let mut outer_levels = Folders::new();
    let mut level = Folders::from([(Vec::new(), table.to_owned())]);
    for column in columns {
        for (outer_keys, folder) in std::mem::take(&mut level) {
            for (name, path) in children(&folder)? {
                let parsed = parse_partition_folder(&name)
                    .filter(|(found, _)| found == column.name() && path.is_dir());
                let (_, value) = parsed
                    .ok_or_else(|| refuse(&path, &format!("is not a folder like {}=…", column.name())))?;
                let key = PartitionKey::parse(value.as_deref(), column.data_type()).ok_or_else(|| {
                    refuse(&path, &format!("does not name a value of type {}", column.data_type()))
                })?;
                if let Some(other) = level.insert([&outer_keys[..], &[key]].concat(), path.clone()) {
                    return Err(refuse(&path, &format!("names the same partition as {}", other.display())));
                }
            }
            outer_levels.insert(outer_keys, folder);
        }
    }
    // One partition is enough to show that the table has further partition columns.
    if let Some(first) = level.values().next()
        && let Some((_, path)) = children(first)?.iter().find(|(_, path)| path.is_dir())
    {
        return Err(refuse(path, "is a further level of folders"));
    }
    outer_levels.append(&mut level);
    Ok(outer_levels)
}

/// The values that a folder names, whose path is relative to the table.
fn keys_of(folder: &Path, columns: &[Field]) -> Option<Vec<PartitionKey>> {
    let key = |(name, column): (&OsStr, &Field)| {
        let (_, value) =
            parse_partition_folder(name.to_str()?).filter(|(found, _)| found == column.name())?;
        PartitionKey::parse(value.as_deref(), column.data_type())
    };
    folder.iter().zip(columns).map(key).collect()
}

/// Whether the partition of one of the files was in the table in that state, and has gone since.
pub(super) fn any_has_vanished(
    table: &Path,
    state: &FolderState,
    files: &[StagedFile],
    columns: &[Field],
) -> bool {
    let vanished = state.vanished().filter_map(|folder| keys_of(folder.strip_prefix(table).ok()?, columns));
    let vanished = BTreeSet::from_iter(vanished);
    files
        .iter()
        .filter_map(|file| keys_of(Path::new(&file.path).parent()?, columns))
        .any(|it| vanished.contains(&it))
}

/// Returns the levels at which folders name times, and none of them has an offset.
pub(super) fn levels_without_offsets(folders: &Folders) -> BTreeSet<usize> {
    let mut has_offset = BTreeMap::new();
    for (keys, path) in folders.iter().filter(|(keys, _)| matches!(keys.last(), Some(PartitionKey::Time(_))))
    {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let value = parse_partition_folder(&name).and_then(|(_, value)| value).unwrap_or_default();
        let time_of_day = value.split_once([' ', 'T']).map_or("", |(_, time)| time);
        *has_offset.entry(keys.len() - 1).or_insert(false) |= time_of_day.contains(['Z', 'z', '+', '-']);
    }
    has_offset.into_iter().filter(|(_, has_offset)| !has_offset).map(|(level, _)| level).collect()
}

/// Refuses folders that are, or lie below, the root of a table format such as Delta Lake. They need not exist.
pub(super) fn check_not_table_format<'a>(folders: impl IntoIterator<Item = &'a Path>) -> Result<(), Failure> {
    let mut checked = BTreeSet::new();
    for folder in folders {
        let real = folder.ancestors().find_map(|it| it.canonicalize().ok()).unwrap_or_else(|| folder.into());
        for root in real.ancestors().take_while(|root| checked.insert(root.to_path_buf())) {
            if let Some(format) = table_format_at(root).map_err(|error| unusable(root, &error))? {
                return Err(belongs_to_table(root, format));
            }
        }
    }
    Ok(())
}

/// Refuses to replace a folder that has more than the files of one partition.
fn check_replaceable(partition: &Path) -> Result<(), Failure> {
    for (_, path) in visible_children(partition).map_err(|error| unusable(partition, &error))? {
        if path.is_dir() {
            return Err(Failure::invalid(format!("{} is a further level of folders", path.display())));
        } else if is_catalog_data_file(&path) {
            return Err(belongs_to_table(&path, "part of a table that a catalog manages"));
        }
    }
    // What is mounted in a hidden folder would move with the old partition, and be deleted with it. Of a link, only
    // the link is replaced.
    if !partition.is_symlink()
        && let Some(folder) = mount_point_below(partition)
    {
        let folder = folder.display();
        return Err(Failure::invalid(format!(
            "{folder} is a mount point, and replacing its partition would delete its files"
        )));
    }
    Ok(())
}

/// Finds a folder that is a mount point, at any depth.
pub(super) fn mount_point_below(root: &Path) -> Option<PathBuf> {
    let subfolders = |folder: &Path| {
        let entries = fs::read_dir(folder).into_iter().flatten().flatten();
        entries.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())).map(|entry| entry.path())
    };
    let mut left = Vec::from_iter(subfolders(root));
    while let Some(folder) = left.pop() {
        if is_mount_point(CWD, &folder) {
            return Some(folder);
        }
        left.extend(subfolders(&folder));
    }
    None
}

fn belongs_to_table(path: &Path, format: &str) -> Failure {
    let path = path.display();
    Failure::invalid(format!(
        "{path} is {format}, and replacing partitions would delete files that its metadata lists"
    ))
}

fn may_be_newer(partition: &Path) -> Failure {
    Failure::invalid(format!(
        "this job wrote to the output folder before it was emptied, and {} may now hold the rows of a later \
         request. To replace them, use a new request id",
        partition.display()
    ))
}

fn changed_since_interruption(partition: &Path) -> Failure {
    Failure::invalid(format!(
        "{} has changed since the query read it, so the partitions that are left were not replaced",
        partition.display()
    ))
}

fn unusable(path: &Path, error: &io::Error) -> Failure {
    Failure::invalid(format!("{} cannot be used: {error}", path.display()))
}

fn visible_children(folder: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let named = entries.iter().map(|entry| (entry.file_name().to_string_lossy().into_owned(), entry.path()));
    Ok(named.filter(|(name, _)| !name.starts_with(['.', '_'])).collect())
}

/// Moves the partitions of `staged`, which holds `files`, into `table`. The partitions that they replace are left in
/// `staged`. After [`Error::Failed`], the table is as it was.
///
/// A partition that the owner has published before, and that has been replaced since, is left alone. It fails if any other
/// that it would replace is not `unchanged_since`.
pub(super) fn replace(
    table: &Path,
    staged: &Path,
    files: &[StagedFile],
    columns: &[Field],
    owner: &Owner,
    unchanged_since: Option<&FolderState>,
) -> Result<()> {
    // Two clients must not interleave their swaps.
    let lock = receipts::lock(table).map_err(|error| Error::local(table, error))?;
    replace_under(lock, table, staged, files, columns, owner, unchanged_since)
}

/// Like [`replace`], for a caller that has locked the table.
pub(super) fn replace_under(
    lock: File,
    table: &Path,
    staged: &Path,
    files: &[StagedFile],
    columns: &[Field],
    owner: &Owner,
    unchanged_since: Option<&FolderState>,
) -> Result<()> {
    let failed = |error| Error::local(table, error);
    let one_of_each: BTreeMap<_, _> = files.iter().map(|file| (&file.partition, file)).collect();
    late_files::recover(table).map_err(failed)?;
    let mut receipts = Receipts::list(table).map_err(failed)?;
    receipts.record_if_emptied(staged).map_err(failed)?;
    receipts.check_request(owner)?;
    if receipts.has_finished(owner) {
        return Ok(());
    }
    receipts.settle(staged)?;
    // A job that had swapped nothing has lost its receipt, and so gets a new number.
    let receipts = Receipts::list(table).map_err(failed)?;
    let pending = receipts.pending_path(owner);
    let mut progress = SwapProgress::read(&pending).map_err(failed)?;
    let is_resumed = progress.has_begun(table);
    let existing = list(table, columns)?;
    let rerun = receipts.rerun(owner);
    let mut swaps = Vec::new();
    let mut partitions = BTreeMap::new();
    for file in one_of_each.into_values() {
        let swap = Swap::plan(table, staged, file, columns, &existing)?;
        let partition = swap.to.strip_prefix(table).expect("it is in the table");
        // The swap of another attempt must not count as another writer's change.
        let is_done = unchanged_since.is_some() && progress.has_published(partition);
        if is_done || progress.is_superseded(table, partition).map_err(failed)? {
            continue;
        }
        if let Some(rerun) = &rerun {
            if swap.flags == RenameFlags::EXCHANGE {
                match rerun.age_of(&swap.to).map_err(failed)? {
                    PartitionAge::NotNewer => {}
                    PartitionAge::Unknown if !progress.has_published(partition) => {
                        return Err(may_be_newer(&swap.to).into());
                    }
                    PartitionAge::Unknown | PartitionAge::Superseded => continue,
                }
            }
            rerun.label(&swap.from).map_err(failed)?;
        }
        let mut name = file.path.rsplit('/').next().unwrap_or_default().to_owned();
        // Equal results have equal file names, and a name that is there already cannot show that the swap was made.
        if unchanged_since.is_some() && swap.to.join(&name).try_exists().map_err(failed)? {
            name = format!("{SWAP_MARK_PREFIX}{:016x}", rand::random::<u64>());
            fs::create_dir(swap.from.join(&name)).and_then(|()| sync_folder(&swap.from)).map_err(failed)?;
        }
        progress.intend(partition, Path::new(&name));
        partitions.insert(&file.partition[..], partition.to_owned());
        swaps.push(swap);
    }
    check_not_table_format(swaps.iter().map(|swap| swap.to.as_path()))?;
    swaps.iter().try_for_each(|swap| check_replaceable(&swap.to))?;
    let mut checked = Vec::new();
    let keys = |partition: &Path| keys_of(partition.strip_prefix(table).ok()?, columns);
    let vanished =
        BTreeSet::from_iter(unchanged_since.into_iter().flat_map(FolderState::vanished).filter_map(keys));
    for swap in &swaps {
        let Some(state) = unchanged_since else { break };
        let has_changed = if swap.flags == RenameFlags::EXCHANGE {
            checked.push(CheckedSwap::list(table, &swap.from, &swap.to).map_err(failed)?);
            state.precedes_change_of(&swap.to).map_err(failed)?
        } else {
            // Writing it again would bring back deleted rows, or repeat those that were moved.
            keys(&swap.to).is_some_and(|it| vanished.contains(&it))
        };
        if has_changed {
            return Err(if is_resumed {
                changed_since_interruption(&swap.to)
            } else {
                super::changed_meanwhile(table)
            }
            .into());
        }
    }
    if let Some(state) = unchanged_since {
        progress.set_checked(table, state);
    }
    let staging = staged.parent().unwrap_or(staged);
    let may_be_retried = unchanged_since.is_some() && owner.digests().is_some();
    let result =
        may_be_retried.then(|| staged_result::record(staging, &pending, files, columns, &partitions));
    progress.set_staging(result.transpose().map_err(failed)?);
    late_files::record(table, staging, &checked).map_err(failed)?;
    progress.write(&pending, staged).map_err(failed)?;
    // An undone swap would count as a change of its partition, and the rewrite could then never be finished.
    let may_undo = unchanged_since.is_none() || !is_resumed;
    swap_all(table, &swaps, may_undo)?;
    let keep_late_files = || late_files::keep(table, &checked).map_err(|error| Error::unknown(table, error));
    keep_late_files()?;
    receipts.finish(owner, staged).map_err(|error| Error::unknown(table, error))?;
    drop(lock);
    if swaps.iter().any(|swap| swap.flags == RenameFlags::EXCHANGE) {
        std::thread::sleep(DELETION_DELAY);
    }
    // A writer may have opened an old folder just before its swap.
    keep_late_files()
}

struct Swap {
    from: PathBuf,
    to: PathBuf,
    flags: RenameFlags,
}

impl Swap {
    /// Finds the place for the staged partition that has this file. It reuses the table's folders at every level.
    fn plan(
        table: &Path,
        staged: &Path,
        file: &StagedFile,
        columns: &[Field],
        existing: &Folders,
    ) -> Result<Self, Failure> {
        let folder = Path::new(&file.path).parent().unwrap_or(Path::new(""));
        let mut keys = Vec::new();
        let mut to = table.to_owned();
        for ((name, value), column) in folder.iter().zip(&file.partition).zip(columns) {
            let key = PartitionKey::parse(value.as_deref(), column.data_type());
            keys.push(key.ok_or_else(|| Failure::data(format!("{} names no partition", file.path)))?);
            to = existing.get(&keys).cloned().unwrap_or_else(|| to.join(name));
        }
        if keys.is_empty() || keys.len() != columns.len() {
            return Err(Failure::internal(format!("{} was not staged in a partition", file.path)));
        }
        let flags = if existing.contains_key(&keys) { RenameFlags::EXCHANGE } else { RenameFlags::NOREPLACE };
        Ok(Self { from: staged.join(folder), to, flags })
    }
}

fn swap_all(table: &Path, swaps: &[Swap], may_undo: bool) -> Result<()> {
    let failed = |error| Error::local(table, error);
    let unknown = |error| Error::unknown(table, error);
    let ancestors =
        swaps.iter().flat_map(|swap| swap.to.ancestors().skip(1).take_while(|it| it.starts_with(table)));
    let parents: BTreeSet<&Path> = ancestors.collect();
    parents.iter().try_for_each(fs::create_dir_all).map_err(failed)?;
    for swap in swaps {
        super::access::copy_rights_and_owner(&swap.to, &swap.from).map_err(failed)?;
    }
    let names = |folder: &Path| {
        visible_children(folder).map(|it| BTreeSet::from_iter(it.into_iter().map(|(name, _)| name)))
    };
    let staged =
        swaps.iter().map(|swap| names(&swap.from)).collect::<io::Result<Vec<_>>>().map_err(failed)?;
    for (done, swap) in swaps.iter().enumerate() {
        if let Err(error) = rename(&swap.from, &swap.to, swap.flags) {
            if !may_undo && done > 0 {
                return Err(unknown(error));
            }
            let undo = |(swap, staged): (&Swap, &BTreeSet<String>)| {
                let is_as_staged = |folder| names(folder).is_ok_and(|it| it == *staged);
                // What another program has added to the new partition would be deleted with it.
                if is_as_staged(&swap.to) {
                    rename(&swap.to, &swap.from, swap.flags)?;
                    if is_as_staged(&swap.from) {
                        return Ok(());
                    }
                    rename(&swap.from, &swap.to, swap.flags)?;
                }
                Err(io::Error::other(format!(
                    "{error}, and {} has changed since its swap",
                    swap.to.display()
                )))
            };
            let undone = swaps[..done].iter().zip(&staged).rev().try_for_each(undo);
            // A power cut must not keep a swap and lose its reversal.
            if done > 0 {
                parents.iter().try_for_each(|parent| sync_folder(parent)).map_err(unknown)?;
            }
            undone.map_err(unknown)?;
            return Err(failed(error));
        }
    }
    parents.into_iter().try_for_each(sync_folder).map_err(unknown)
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::DataType;
    use tidewater_export::StagedData;

    use super::*;

    /// Replaces partitions of `root/table`. Each gets one file, which is named after the job.
    fn replace_as(root: &Path, job: &str, values: &[&str]) {
        replace_if_unchanged(root, job, values, None);
    }

    fn replace_if_unchanged(root: &Path, job: &str, values: &[&str], since: Option<&FolderState>) {
        let staged = tempfile::tempdir_in(root).unwrap();
        let stage = |value: &&str| {
            let path = format!("k={value}/{job}");
            fs::create_dir(staged.path().join(format!("k={value}"))).unwrap();
            fs::write(staged.path().join(&path), "").unwrap();
            let partition = vec![Some(value.to_string())];
            StagedFile {
                path,
                partition,
                rows: 1,
                size: Default::default(),
                data: StagedData::File { attempt: 0 },
            }
        };
        let files = Vec::from_iter(values.iter().map(stage));
        let columns = [Field::new("k", DataType::Int64, true)];
        replace(&root.join("table"), staged.path(), &files, &columns, &Owner::new(job.into()), since)
            .unwrap();
    }

    #[test]
    fn the_retry_of_a_killed_client_makes_only_the_swaps_that_it_had_not_made() {
        let root = tempfile::tempdir().unwrap();
        let table = root.path().join("table");
        fs::create_dir_all(table.join("k=1")).unwrap();
        fs::write(table.join("k=1/killed"), "").unwrap();
        let mut progress = SwapProgress::default();
        for partition in ["k=1", "k=2"] {
            progress.intend(Path::new(partition), Path::new("killed"));
        }
        let pending = Receipts::list(&table).unwrap().pending_path(&Owner::new("killed".into()));
        progress.write(&pending, root.path()).unwrap();
        assert!(pending.is_dir(), "some readers would take a hidden file for Parquet");

        replace_as(root.path(), "later", &["1", "2"]);
        replace_as(root.path(), "killed", &["1", "2"]);
        assert!(table.join("k=1/later").exists() && table.join("k=2/killed").exists() && !pending.exists());
    }

    #[test]
    fn a_rewrite_is_finished_although_a_killed_attempt_has_changed_a_partition() {
        let root = tempfile::tempdir().unwrap();
        let table = root.path().join("table");
        fs::create_dir_all(table.join("k=1")).unwrap();
        fs::create_dir_all(table.join("k=2")).unwrap();
        let state = FolderState::now(&table, 1, &tempfile::tempfile_in(&root).unwrap()).unwrap();
        fs::write(table.join("k=1/killed"), "").unwrap();
        fs::write(table.join("k=1/added"), "").unwrap();
        let mut progress = SwapProgress::default();
        progress.intend(Path::new("k=1"), Path::new("killed"));
        let pending = Receipts::list(&table).unwrap().pending_path(&Owner::new("killed".into()));
        progress.write(&pending, root.path()).unwrap();

        replace_if_unchanged(root.path(), "killed", &["1", "2"], Some(&state));
        assert!(table.join("k=1/added").exists() && table.join("k=2/killed").exists() && !pending.exists());
    }

    #[test]
    fn a_swap_that_fails_undoes_those_before_it() {
        let root = tempfile::tempdir().unwrap();
        let path = |name: &str| root.path().join(name);
        for folder in ["table/k=1/old", "staged/k=1/new", "staged/k=2/new"] {
            fs::create_dir_all(path(folder)).unwrap();
        }
        let swap =
            |name, flags| Swap { from: path("staged").join(name), to: path("table").join(name), flags };
        let swaps = [
            swap("k=1", RenameFlags::EXCHANGE),
            swap("k=2", RenameFlags::NOREPLACE),
            swap("k=missing", RenameFlags::NOREPLACE),
        ];
        assert!(swap_all(&path("table"), &swaps, true).is_err());
        assert!(path("table/k=1/old").exists() && !path("table/k=2").exists());
    }
}
