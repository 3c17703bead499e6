//! Finds the folders on which reading a file depends: the one that holds it, and those that hold a symbolic link on the way.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use tidewater_datasource::parallel_map_with;
use tidewater_types::{Failure, FileList, FileStamp};

use crate::fingerprint::{normalized, resolved};

/// Linux follows no more links than this in one path.
const MAX_LINKS: usize = 40;
const FILES_PER_BATCH: usize = 1024;

/// Whether a replacement of partitions leaves this child of its root alone, as it does `_incoming`.
fn is_beside_partitions(child: &Path) -> bool {
    let name = child.file_name().unwrap_or_default().to_string_lossy();
    name.starts_with(['.', '_']) && !name.contains('=')
}

/// Returns the path and each folder above it whose table it may be a part of.
pub(crate) fn enclosing_tables(path: &Path) -> impl Iterator<Item = &Path> {
    let above = path.ancestors().filter(|it| !is_beside_partitions(it)).filter_map(Path::parent);
    std::iter::once(path).chain(above)
}

/// Returns the folders that hold a link on the way to one of the files, or the target of a file that is a link. This blocks.
pub(crate) fn linked_folders(files: &FileList) -> BTreeSet<PathBuf> {
    let of_batch = |&first: &u32, (): &mut ()| {
        let batch = files.starting_at(first).take(FILES_PER_BATCH);
        let mut folders = BTreeSet::new();
        let mut last_folder = None;
        // Objects and the files of lake tables have no stamp.
        for name in batch.filter(|file| file.stamp != FileStamp::default()).map(|file| file.name()) {
            let path = normalized(&name);
            if path.is_symlink() {
                folders.extend(resolved(&name).parent().map(PathBuf::from));
            } else if last_folder.as_deref() == path.parent() {
                continue;
            }
            last_folder = path.parent().map(PathBuf::from);
            add_folders_of_links(path, &mut folders);
        }
        Ok::<_, Failure>(folders)
    };
    let batches = Vec::from_iter((0..files.len() as u32).step_by(FILES_PER_BATCH));
    parallel_map_with(&batches, || (), of_batch).expect("no batch fails").into_iter().flatten().collect()
}

fn add_folders_of_links(mut path: PathBuf, folders: &mut BTreeSet<PathBuf>) {
    for _ in 0..MAX_LINKS {
        let outermost =
            path.ancestors().filter_map(|it| Some((it, it.parent()?, it.read_link().ok()?))).last();
        let Some((link, parent, target)) = outermost else { return };
        let folder = resolved(&parent.to_string_lossy());
        let followed = folder.join(target).join(path.strip_prefix(link).expect("it is an ancestor"));
        if !is_beside_partitions(link) {
            folders.insert(folder);
        } else {
            folders.extend(link.file_name().map(|name| folder.join(name)));
        }
        path = followed.components().collect();
    }
}
