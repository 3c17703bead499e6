//! The partitions that a Hive-style folder has, and whether they can be replaced.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use arrow::datatypes::{DataType, Field};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tidewater_datasource::{
    PARTITION_TYPE_PREFIX, is_catalog_data_file, parse_partition_folder, table_format_at,
};
use tidewater_export::{STAGING_PREFIX, StagedFile, has_offset_in_names, with_offset_in_names};
use tidewater_types::{Failure, FailureKind};

use super::columns;
use super::partition_key::{self, PartitionKey};
use super::receipts::{entries_of, if_found};
use super::staging::is_mount_point;
use super::tasks::OutputLayout;
use crate::UTC;

pub(super) fn not_atomic(output: &dyn Display, why: &str) -> Failure {
    Failure::invalid(format!(
        "the partitions of {output} cannot be replaced, because {why}, so a reader could see one half replaced. \
         Write a Delta table instead, with --output-format delta"
    ))
}

/// On a full disk, or without the rights, a probe fails whatever the file system can do.
pub(super) fn failed_probe(output: &Path, conclusion: &str, error: &io::Error) -> Failure {
    let refusal = || not_atomic(&output.display(), &format!("{conclusion} ({error})"));
    match (unusable(output, error), error.kind()) {
        (_, ErrorKind::PermissionDenied) => Failure::invalid(format!(
            "{} cannot be replaced ({error}): this user must be allowed to write to it and to the folder that it is in",
            output.display()
        ))
        .for_now(),
        (_, ErrorKind::InvalidInput | ErrorKind::Unsupported) => refusal(),
        (Failure { kind: FailureKind::Invalid, .. }, _) => refusal().for_now(),
        (full, _) => full,
    }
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

pub(super) struct Partitions<'a> {
    table: &'a Path,
    columns: Vec<Field>,
    folders: Folders,
    /// The same folders, by [`PartitionKey::inferred`].
    inferred: Folders,
    /// For each level, whether some folder is plainly text, so that readers take all for text.
    is_text: Vec<bool>,
    /// For each level of numbers, how many decimals all its folders have. Readers infer no type if those differ.
    decimals: Vec<Option<usize>>,
}

impl<'a> Partitions<'a> {
    pub fn list(table: &'a Path, columns: Vec<Field>) -> Result<Self, Failure> {
        let folders = list_folders(table, &columns)?;
        let is_text = |level: usize| {
            folders.keys().any(|keys| {
                matches!(keys.get(level).map(PartitionKey::inferred), Some(PartitionKey::Text(_)))
            })
        };
        let is_text = Vec::from_iter((0..columns.len()).map(is_text));
        let inferred =
            folders.iter().map(|(keys, folder)| (inferred(keys, &is_text), folder.clone())).collect();
        let decimals = |level: usize| {
            let numbers = folders
                .iter()
                .filter(|(keys, _)| matches!(keys.get(level..), Some([PartitionKey::Number { .. }])));
            let mut counts = numbers.map(|(_, folder)| split_fraction(&folder.to_string_lossy()).1.len());
            counts.next().filter(|&first| counts.all(|it| it == first))
        };
        let decimals = Vec::from_iter((0..columns.len()).map(decimals));
        Ok(Self { table, columns, folders, inferred, is_text, decimals })
    }

    /// The relative paths of the partitions that may have files.
    pub fn innermost(&self) -> impl Iterator<Item = &Path> {
        let innermost = self.folders.iter().filter(|(keys, _)| keys.len() == self.columns.len());
        innermost.map(|(_, folder)| folder.strip_prefix(self.table).expect("it is in the table"))
    }

    /// See [`columns::conform`].
    pub fn conform(&self, result: OutputLayout) -> Result<OutputLayout, Failure> {
        let innermost = self.folders.iter().filter(|(keys, _)| keys.len() == self.columns.len());
        let is_padded = |level| self.values_at(level).any(|it| it.ends_with(' '));
        columns::conform(self.table, innermost.map(|(_, folder)| folder).collect(), is_padded, result)
    }

    /// Refuses plain text with padding for a column that the folder declares as a `CHAR` and names without padding, unless
    /// all values have one length. Readers could then take the column neither for a `CHAR` nor for text.
    pub fn check_padding(&self, layout: &OutputLayout, files: &[StagedFile]) -> Result<(), Failure> {
        for (level, column) in self.columns.iter().enumerate() {
            let name = column.name();
            let is_declared =
                layout.schema.metadata().contains_key(&format!("{PARTITION_TYPE_PREFIX}{name}"));
            let Some(length) = tidewater_sql::char_length(column).filter(|_| !is_declared) else { continue };
            let new = files.iter().filter_map(|file| file.partition.get(level)?.clone());
            if let Some(padded) = new.clone().find(|it| it.ends_with(' '))
                && new.chain(self.values_at(level)).any(|it| it.chars().count() != length)
            {
                return Err(Failure::invalid(format!(
                    "the output folder {} has \"{name}\" as CHAR({length}), and the result has the padded text '{padded}': \
                     use rtrim",
                    self.table.display()
                )));
            }
        }
        Ok(())
    }

    /// The values that the folders of one level name, with any padding.
    fn values_at(&self, level: usize) -> impl Iterator<Item = String> {
        let folders = self.folders.iter().filter(move |(keys, _)| keys.len() == level + 1);
        folders.filter_map(|(_, folder)| parse_partition_folder(&folder.file_name()?.to_string_lossy())?.1)
    }

    /// Spells a partition's relative path with the folders that the table already has for its values.
    pub fn place_of(&self, partition: &Path) -> Result<PathBuf, Failure> {
        let mut keys = Vec::new();
        let mut place = PathBuf::new();
        for (level, (name, column)) in partition.iter().zip(&self.columns).enumerate() {
            let key = parse_partition_folder(&name.to_string_lossy())
                .and_then(|(_, value)| PartitionKey::parse(value.as_deref(), column));
            keys.extend(key);
            match (self.folders.get(&keys).and_then(|it| it.file_name()), self.decimals[level]) {
                (None, Some(decimals)) if matches!(keys.get(level), Some(PartitionKey::Number { .. })) => {
                    place.push(with_decimals(&name.to_string_lossy(), decimals))
                }
                (existing, _) => place.push(existing.unwrap_or(name)),
            }
        }
        if keys.len() != self.columns.len() || keys.len() != partition.iter().count() {
            return Err(Failure::data(format!("{} names no partition", partition.display())));
        } else if let Some(other) = self.mistakable_for(&keys) {
            return Err(Failure::invalid(format!(
                "the result has the partition {} as text, which may or may not be meant to replace {}. If it is, cast the \
                 column to a number, a date or a timestamp. Otherwise create the new partition's folder first",
                partition.display(),
                other.display()
            )));
        }
        Ok(place)
    }

    /// If a partition is new, finds a folder that may mean the same to a reader, in some time zone.
    fn mistakable_for(&self, keys: &[PartitionKey]) -> Option<&PathBuf> {
        let in_other_zone = |level: usize| {
            let has_offset = keys[level].text_has_offset().filter(|_| !self.is_text[level])?;
            let mut times = self
                .folders
                .iter()
                .filter_map(|(keys, folder)| Some((keys.get(level)?.text_has_offset()?, folder)));
            times
                .clone()
                .all(|(other, _)| other != has_offset)
                .then(|| times.next())?
                .map(|(_, folder)| folder)
        };
        if self.folders.contains_key(keys) {
            return None;
        }
        self.inferred.get(&inferred(keys, &self.is_text)).or_else(|| (0..keys.len()).find_map(in_other_zone))
    }

    /// Whether a folder at this level names a time or a date, and has an offset or lacks one.
    fn has_time(&self, level: usize, with_offset: bool) -> bool {
        self.folders.iter().any(|(keys, path)| {
            let has_offset = || {
                let name = path.file_name().unwrap_or_default().to_string_lossy();
                let value = parse_partition_folder(&name).and_then(|(_, value)| value).unwrap_or_default();
                partition_key::has_offset(&value)
            };
            matches!(keys.get(level..), Some([PartitionKey::Time(_)])) && has_offset() == with_offset
        })
    }

    /// Returns the partition column at this level as it must be written, so that its folders are spelled like those that
    /// the table has. `is_in_utc` says whether the statement runs in UTC, where an instant and its local time are the same.
    pub fn conform_time(&self, level: usize, is_in_utc: bool) -> Result<Field, Failure> {
        let column = self.columns[level].clone();
        let refuse = |found: &str, advice: &str| {
            Failure::invalid(format!(
                "the output folder {} names the partitions of \"{}\" by {found}, so outside UTC it is not known which of \
                 them the result replaces. {advice}",
                self.table.display(),
                self.columns[level].name()
            ))
        };
        match (column.data_type(), self.has_time(level, true), self.has_time(level, false)) {
            (DataType::Timestamp(..) | DataType::Date32, true, true) if !is_in_utc => {
                Err(refuse("times with and without an offset", "Write a new folder"))
            }
            (DataType::Timestamp(_, Some(_)), false, true) if !is_in_utc => Err(refuse(
                "dates or times without an offset, and the result has instants",
                "If those are local times, cast the column to DATE or TIMESTAMP_NTZ. If they are in UTC, as release 0.2.0 \
                 wrote instants, run the statement in UTC",
            )),
            (DataType::Date32, true, _) if !is_in_utc => {
                Err(refuse("instants, and the result has dates", "Cast the column to TIMESTAMPTZ"))
            }
            (DataType::Timestamp(_, Some(_)), false, true) => Ok(column),
            (DataType::Timestamp(_, Some(_)), ..) => Ok(with_offset_in_names(column)),
            (&DataType::Timestamp(unit, None), true, _) => {
                Ok(with_offset_in_names(column.with_data_type(DataType::Timestamp(unit, Some(UTC.into())))))
            }
            _ => Ok(column),
        }
    }

    /// Whether the timestamps among the columns, which [`Self::conform_time`] has returned, still fit the table.
    pub fn spells_times_like_columns(&self) -> bool {
        self.columns.iter().enumerate().all(|(level, column)| {
            let has_offset = has_offset_in_names(column);
            !matches!(column.data_type(), DataType::Timestamp(..))
                || self.has_time(level, has_offset)
                || !self.has_time(level, !has_offset)
        })
    }
}

/// Splits a path that ends in a folder like `price=1.50` at that value's decimal point, if it has one.
fn split_fraction(folder: &str) -> (&str, &str) {
    let is_fraction = |(_, digits): &(&str, &str)| digits.bytes().all(|it| it.is_ascii_digit());
    folder.rsplit_once('.').filter(is_fraction).unwrap_or((folder, ""))
}

/// Only zeros are added or dropped, so a value that needs more decimals keeps them.
fn with_decimals(folder: &str, decimals: usize) -> String {
    let (whole, fraction) = split_fraction(folder);
    format!("{whole}.{:0<decimals$}", fraction.trim_end_matches('0')).trim_end_matches('.').into()
}

fn inferred(keys: &[PartitionKey], is_text: &[bool]) -> Vec<PartitionKey> {
    keys.iter()
        .zip(is_text)
        .map(|(key, &is_text)| if is_text { key.clone() } else { key.inferred() })
        .collect()
}

/// Lists the folders of a table's partitions. It fails if the table has anything else that a reader would read,
/// because replacing partitions would then leave old rows next to the new.
fn list_folders(table: &Path, columns: &[Field]) -> Result<Folders, Failure> {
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
                let key = PartitionKey::parse(value.as_deref(), column).ok_or_else(|| {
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
    for (_, path) in level.values().next().map_or(Ok(Vec::new()), |first| children(first))? {
        if is_folder(&path)? {
            return Err(refuse(&path, "is a further level of folders"));
        }
    }
    outer_levels.append(&mut level);
    Ok(outer_levels)
}

/// Refuses folders that are, or lie below, the root of a table format such as Delta Lake. They need not exist.
pub(super) fn check_not_table_format<'a>(folders: impl IntoIterator<Item = &'a Path>) -> Result<(), Failure> {
    let mut checked = BTreeSet::new();
    for folder in folders {
        let nearest = folder.ancestors().find_map(|it| if_found(it.canonicalize()).transpose());
        let real = nearest.unwrap_or_else(|| Ok(folder.into())).map_err(|error| unusable(folder, &error))?;
        for root in real.ancestors().take_while(|root| checked.insert(root.to_path_buf())) {
            if let Some(format) = table_format_at(root).map_err(|error| unusable(root, &error))? {
                return Err(belongs_to_table(&root.display(), format));
            }
        }
    }
    Ok(())
}

/// Refuses to replace a folder that has more than the files of one partition, or that cannot be moved.
pub(super) fn check_replaceable(partition: &Path, replacement: &Path) -> Result<(), Failure> {
    for (_, path) in visible_children(partition).map_err(|error| unusable(partition, &error))? {
        if is_folder(&path)? {
            return Err(Failure::invalid(format!("{} is a further level of folders", path.display())));
        } else if is_catalog_data_file(&path) {
            return Err(belongs_to_table(&path.display(), "part of a table that a catalog manages"));
        }
    }
    // What is mounted in a hidden folder would move with the old partition, and be deleted with it. Of a link, only
    // the link is replaced.
    if !partition.is_symlink()
        && let Some(folder) = mount_point_below(partition).map_err(|error| unusable(partition, &error))?
    {
        let folder = folder.display();
        return Err(Failure::invalid(format!(
            "{folder} is a mount point, and replacing its partition would delete its files"
        )));
    }
    check_movable(partition, replacement).map_err(|error| match error.kind() {
        ErrorKind::NotFound if !replacement.exists() => Failure::invalid(format!(
            "the new files for {} have gone, as when another attempt at this request has taken over ({error})",
            partition.display()
        ))
        .for_now(),
        _ => failed_probe(partition, "that folder cannot be moved", &error),
    })
}

/// Tries a rename that cannot succeed, because its target is a folder with files. The kernel first checks all else that
/// could stop a swap: rights, mount points, and the layers of an overlay.
fn check_movable(folder: &Path, occupied: &Path) -> io::Result<()> {
    use ErrorKind::{AlreadyExists, DirectoryNotEmpty, IsADirectory, NotFound};
    if if_found(folder.symlink_metadata())?.is_none() {
        // A new partition moves into the nearest folder that exists.
        let parent = folder.ancestors().find(|it| it.exists()).unwrap_or(folder);
        return check_movable(
            tempfile::Builder::new().prefix(STAGING_PREFIX).tempdir_in(parent)?.path(),
            occupied,
        );
    }
    match fs::rename(folder, occupied) {
        Err(error) if matches!(error.kind(), DirectoryNotEmpty | AlreadyExists | IsADirectory) => Ok(()),
        Err(error) => Err(error),
        // Someone has just deleted the staged files.
        Ok(()) => fs::rename(occupied, folder).and(Err(NotFound.into())),
    }
}

/// Finds a mounted file or folder, or a btrfs subvolume, at any depth.
pub(super) fn mount_point_below(root: &Path) -> io::Result<Option<PathBuf>> {
    let Some(device) = if_found(root.metadata())?.map(|it| it.dev()) else { return Ok(None) };
    let mut folders = vec![root.to_owned()];
    while let Some(folder) = folders.pop() {
        let entries = match entries_of(&folder) {
            // Nothing can be deleted from a folder that cannot be listed.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => continue,
            entries => entries?,
        };
        for entry in entries {
            let inner = if_found(entry.metadata())?.filter(fs::Metadata::is_dir);
            if is_mount_point(CWD, &entry.path()) || inner.as_ref().is_some_and(|it| it.dev() != device) {
                return Ok(Some(entry.path()));
            }
            folders.extend(inner.map(|_| entry.path()));
        }
    }
    Ok(None)
}

pub(super) fn belongs_to_table(path: &dyn Display, format: &str) -> Failure {
    Failure::invalid(format!(
        "{path} is {format}, and an export there would add files that the table ignores, or delete files that \
         its metadata lists. Write elsewhere, or for a Delta table name its root"
    ))
}

pub(super) fn unusable(path: &Path, error: &io::Error) -> Failure {
    Failure::unusable_path(error, format!("{} cannot be used: {error}", path.display())).for_now()
}

/// This follows a link.
pub(super) fn is_folder(path: &Path) -> Result<bool, Failure> {
    Ok(if_found(path.metadata()).map_err(|error| unusable(path, &error))?.is_some_and(|it| it.is_dir()))
}

pub(super) fn visible_children(folder: &Path) -> io::Result<Vec<(String, PathBuf)>> {
    let entries = entries_of(folder)?;
    let named = entries.iter().map(|entry| (entry.file_name().to_string_lossy().into_owned(), entry.path()));
    Ok(named.filter(|(name, _)| !name.starts_with(['.', '_'])).collect())
}

#[test]
fn a_lack_of_rights_is_not_blamed_on_the_file_system() {
    let refusal = |kind: ErrorKind| failed_probe(Path::new("out"), "it cannot be moved", &kind.into());
    let [denied, unsupported] = [ErrorKind::PermissionDenied, ErrorKind::Unsupported].map(refusal);
    assert!(
        denied.may_pass() && denied.message.contains("allowed to write") && !denied.message.contains("Delta")
    );
    assert!(!unsupported.may_pass() && unsupported.message.contains("Delta"));
}

#[test]
fn staged_files_that_have_gone_are_not_blamed_on_the_file_system() {
    let table = tempfile::tempdir().unwrap();
    let refusal =
        check_replaceable(&table.path().join("day=1"), &table.path().join("gone/day=1")).unwrap_err();
    assert!(refusal.may_pass() && refusal.message.contains("another attempt"), "{refusal}");
}
