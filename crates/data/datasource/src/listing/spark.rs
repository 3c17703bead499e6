//! The files that Spark reads of a folder, for a path with the option `rules=spark`.
//!
//! Spark reads the files of the folder itself, or else those of its partitions, and no other subfolder. It takes each match of a glob
//! for such a folder. A layout that it reads in several ways, depending on its catalog, is refused.

use tidewater_types::{Failure, InputFormat};

use super::found::FoundFiles;
use crate::partition_columns::parse_partition_folder;
use crate::partition_types::{FolderColumn, folder_columns, folder_columns_of_spark};
use crate::spec::TableSpec;

/// Hadoop gives an upload this suffix until it has finished.
const UPLOADING: &str = "._COPYING_";

/// Whether a table leaves out this file of its folder, although it is not hidden.
pub fn is_left_out(path: &str, size: u64) -> bool {
    path.ends_with(UPLOADING) || super::names::check_skippable(path, size).is_ok()
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Rules {
    Spark,
    /// The path is remembered in a form that either dialect may have written, so it is read only where they agree.
    Unknown,
    /// This asks whether they agree on everything. If not, the error has [`RULES_DIFFER`].
    Both,
}

pub const RULES_DIFFER: &str = "Spark and Tidewater read its subfolders differently";

impl Rules {
    pub fn named(name: &str) -> Option<Self> {
        [("spark", Self::Spark), ("unknown", Self::Unknown), ("both", Self::Both)]
            .into_iter()
            .find(|it| it.0 == name)
            .map(|it| it.1)
    }
}

/// Fails if Spark would read other files than these, or find other partition columns. Returns those to which it would give another kind
/// of type. The arguments are those of [`retain_read`].
pub(super) fn check_read_alike(
    found: &FoundFiles,
    spec: &TableSpec,
    root: &str,
    declared: Option<Vec<String>>,
) -> Result<Vec<String>, Failure> {
    let is_declared = declared.is_some();
    // Spark's name for a path without columns has no format of text.
    let Some(first) =
        found.representatives().next().filter(|it| is_declared || it.format == InputFormat::Parquet)
    else {
        return Ok(Vec::new());
    };
    let kinds = |columns: Vec<FolderColumn>| -> (Vec<_>, Vec<_>) {
        let kind = |column: &FolderColumn| column.data_type().ok().map(|it| (!it.is_integer()).then_some(it));
        columns
            .iter()
            .filter(|it| it.is_discovered && !is_declared)
            .map(|it| (it.name.clone(), kind(it)))
            .unzip()
    };
    let paths = || found.representatives().map(|it| it.path.as_str());
    let (names, own) = kinds(folder_columns(root, paths()));
    let (names_in_spark, in_spark) =
        kinds(folder_columns_of_spark(given_levels(spec, root, &first.path), paths()));
    match retain_read(found, spec, root, declared) {
        Ok(read) if read.len() == found.len() && names == names_in_spark => {
            Ok((0..names.len()).filter(|&at| own[at] != in_spark[at]).map(|at| names[at].clone()).collect())
        }
        _ => Err(spec.invalid(format!(
            "{RULES_DIFFER}, and the table or the view that was made of it does not say whose rules it has. Drop that, and create it \
             again in the dialect that you mean"
        ))),
    }
}

/// `root` is the part of the path before any wildcard. `declared` has the partition columns, if the table declares its columns.
pub(super) fn retain_read(
    found: &FoundFiles,
    spec: &TableSpec,
    root: &str,
    declared: Option<Vec<String>>,
) -> Result<FoundFiles, Failure> {
    if spec.path[root.len()..].contains("**") {
        return Err(spec.invalid("** matches only one level in Spark: write *"));
    }
    let matched_levels = parts(&spec.path[root.len()..]).count();
    // For each folder between the table's and a file, the column that it names.
    let levels_of = |path: &str| {
        let mut names = Vec::from_iter(parts(path.strip_prefix(root).unwrap_or(path)).skip(matched_levels));
        names.pop();
        Vec::from_iter(names.into_iter().map(|name| Some(parse_partition_folder(name)?.0.to_lowercase())))
    };
    let is_declared = declared.is_some();
    let columns = match declared {
        Some(names) => names.iter().map(|name| Some(name.to_lowercase())).collect(),
        None => {
            let mut all = found.representatives().map(|it| levels_of(&it.path));
            all.find(|levels| !levels.is_empty() && levels.iter().all(Option::is_some)).unwrap_or_default()
        }
    };
    for file in found.representatives() {
        let levels = levels_of(&file.path);
        let other = levels.iter().enumerate().find(|&(at, level)| columns.get(at) != Some(level));
        let is_read_or_skipped = match is_declared {
            true => other.is_none_or(|(_, level)| level.is_none()),
            false => {
                levels == columns
                    || levels.iter().all(Option::is_none) && (columns.is_empty() || levels.is_empty())
            }
        };
        if !is_read_or_skipped {
            let columns = Vec::from_iter(columns.iter().flatten().map(String::as_str)).join(", ");
            return Err(spec.invalid(format!(
                "the folders of {} are not those of its partition columns ({columns})",
                file.path
            )));
        }
    }
    let first = found.representatives().find(|it| !it.path.ends_with(UPLOADING)).map(|it| it.path.clone());
    let read = FoundFiles::from_iter(
        found.iter().filter(|it| !it.path.ends_with(UPLOADING) && levels_of(&it.path) == columns),
    );
    match first.filter(|_| read.is_empty()) {
        Some(path) => Err(spec.invalid(format!(
            "Spark would read none of its files, such as {path}. It reads only a folder's own, or those of its partitions"
        ))),
        None => Ok(read),
    }
}

/// The number of partitions' folders in the path itself, and in what its wildcards match. Spark makes no columns of them.
pub(super) fn given_levels(spec: &TableSpec, root: &str, file: &str) -> usize {
    let given = parts(root).count() + parts(&spec.path[root.len()..]).count();
    let folder = file.rsplit_once('/').unwrap_or_default().0;
    crate::partition_columns::partition_values(&String::from_iter(
        parts(folder).take(given).flat_map(|it| [it, "/"]),
    ))
    .count()
}

fn parts(path: &str) -> impl Iterator<Item = &str> {
    path.split('/').filter(|part| !part.is_empty() && *part != ".")
}
