//! What may be lost when a statement overwrites a whole folder.

use std::path::Path;

use tidewater_datasource::is_catalog_data_file;
use tidewater_types::Failure;

use super::partitions::{belongs_to_table, is_folder, mount_point_below, unusable};
use super::receipts::{entries_of, if_found};

/// Refuses a folder that has anything but data files and partitions, at any depth. An empty variable easily names a folder far above
/// the one that was meant. `shown` is the output's path, from which the folder may have been moved. This blocks.
pub(super) fn check_overwritable(folder: &Path, shown: &Path) -> Result<(), Failure> {
    let refuse =
        |why: &str| Failure::invalid(format!("{} cannot be overwritten, since {why}", shown.display()));
    let is_within = |other: Option<std::path::PathBuf>| {
        other.and_then(|it| it.canonicalize().ok()).is_some_and(|it| it.starts_with(folder))
    };
    if folder.parent().is_none() || is_within(std::env::current_dir().ok()) || is_within(std::env::home_dir())
    {
        return Err(refuse("it holds the working folder or the home folder"));
    } else if if_found(folder.metadata()).map_err(|it| unusable(shown, &it))?.is_some_and(|it| !it.is_dir()) {
        return Err(refuse("it is not a folder"));
    } else if folder.is_symlink() {
        // Only the link is replaced.
        return Ok(());
    }
    let mut unvisited = vec![folder.to_owned()];
    while let Some(partition) = unvisited.pop() {
        for entry in entries_of(&partition).map_err(|error| unusable(&partition, &error))? {
            let (path, name) = (entry.path(), entry.file_name().to_string_lossy().into_owned());
            let relative = path.strip_prefix(folder).expect("it is below the folder");
            if !is_folder(&path)? {
                if is_catalog_data_file(relative) {
                    let file = shown.join(relative);
                    return Err(belongs_to_table(&file.display(), "part of a table that a catalog manages"));
                }
            } else if name.contains('=') {
                unvisited.extend((!path.is_symlink()).then_some(path));
            } else if !name.starts_with(".tidewater-") && name != "_temporary" {
                // It may be another table, or a cluster's data.
                return Err(refuse(&format!("{} is a folder, and no partition", relative.display())));
            }
        }
    }
    match mount_point_below(folder).map_err(|error| unusable(shown, &error))? {
        Some(mounted) => Err(refuse(&format!("{} is a mount point", mounted.display()))),
        None => Ok(()),
    }
}

pub(super) fn changed_while_read(folder: &Path) -> Failure {
    Failure::data(format!(
        "the statement reads {}, and another writer has changed it meanwhile, so it was not overwritten. Run the statement \
         again",
        folder.display()
    ))
}
