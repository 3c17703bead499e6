//! Finds the markers that an export has left in its folder, once they must go. In S3 they list the folder's files, whose paths have
//! the values of their partitions. Nothing reads them after the commit.

use std::collections::HashMap;

use tidewater_datasource::{STARTED_MARKER, SUCCESS_MARKER};

use super::files::ListedFile;

/// The first goes first, since a folder that has only that one looks like an export that has failed.
const NAMES: [&str; 2] = [STARTED_MARKER, SUCCESS_MARKER];

#[derive(Default)]
pub(super) struct ExportMarkers(HashMap<String, ExportFolder>);

#[derive(Default)]
struct ExportFolder {
    markers: [Option<ListedFile>; 2],
    loses_files: bool,
    /// Whether it has another file, or may yet get one.
    is_in_use: bool,
}

impl ExportMarkers {
    /// Takes the name of the file's export folder, and its path within that.
    pub fn add(&mut self, (name, path): (&str, &str), file: ListedFile, is_deleted: bool, is_young: bool) {
        let marker = NAMES.iter().position(|it| path == *it);
        let folder = self.0.entry(name.into()).or_default();
        folder.loses_files |= is_deleted;
        folder.is_in_use |= marker.is_none() || is_young;
        if let Some(marker) = marker {
            folder.markers[marker] = Some(file);
        }
    }

    /// Returns them in the order in which they must be deleted.
    pub fn outdated(mut self) -> [Vec<ListedFile>; 2] {
        self.0.retain(|_, folder| folder.loses_files || !folder.is_in_use);
        [0, 1].map(|marker| self.0.values_mut().filter_map(|it| it.markers[marker].take()).collect())
    }
}
