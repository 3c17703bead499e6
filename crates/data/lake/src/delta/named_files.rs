//! The files that a Delta table's actions name, and those of them that a VACUUM has set aside.

use std::collections::HashSet;

use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::scan::StatsOptions;
use delta_kernel::snapshot::SnapshotRef;
use serde_json::Value;
use tidewater_datasource::parallel_map_with;
use tidewater_types::{Failure, FailureKind};

use super::engine::DeltaEngine;
use super::redefine::as_json;
use crate::vacuum::TableFolder;

pub(super) struct NamedFile {
    pub location: String,
    pub size: Option<u64>,
    pub has_deleted_rows: bool,
    /// The location of its deletion vector, unless the log itself has that.
    pub vector: Option<String>,
}

impl NamedFile {
    pub fn locations(self) -> impl Iterator<Item = String> {
        [self.location].into_iter().chain(self.vector)
    }
}

/// A VACUUM's tag starts with a version of which it sets no file aside.
pub(super) fn new_tag(snapshot: &SnapshotRef) -> String {
    format!("{}-{:08x}", snapshot.version(), rand::random::<u32>())
}

impl DeltaEngine {
    pub(super) fn named_by(&self, action: &Value) -> Result<NamedFile, Failure> {
        let invalid = || {
            Failure::invalid(format!(
                "the Delta table {} has an action that is not understood: {action}",
                self.name
            ))
        };
        let path = action["path"].as_str().filter(|it| !it.contains(['#', '?'])).ok_or_else(invalid)?;
        let vector: Option<DeletionVectorDescriptor> =
            serde_json::from_value(action["deletionVector"].clone()).map_err(|_| invalid())?;
        let url = vector.as_ref().map_or(Ok(None), |it| it.absolute_path(&self.url));
        Ok(NamedFile {
            location: self.locate(path)?,
            size: action["size"].as_u64(),
            has_deleted_rows: vector.is_some(),
            vector: url
                .map_err(|error| self.failure(error))?
                .map(|it| self.locate(it.as_str()))
                .transpose()?,
        })
    }

    pub(super) fn visit_live_files(
        &self,
        snapshot: &SnapshotRef,
        mut visit: impl FnMut(NamedFile) -> Result<(), Failure>,
    ) -> Result<(), Failure> {
        let failed = |error| self.failure(error);
        let scan = snapshot.clone().scan_builder().with_stats(StatsOptions::none()).without_row_transforms();
        for batch in scan.build().map_err(failed)?.scan_metadata(&*self.engine).map_err(failed)? {
            let files = batch
                .and_then(|it| as_json(&it.scan_files.apply_selection_vector()?.try_into_record_batch()?));
            files.map_err(failed)?.iter().try_for_each(|file| visit(self.named_by(file)?))?;
        }
        Ok(())
    }

    /// Puts back the files that another engine has restored while a VACUUM set them aside. That VACUUM may have been killed.
    pub(super) fn put_back_restored(&self, snapshot: &SnapshotRef) -> Result<(), Failure> {
        let folder = TableFolder::new(self.folder()?, &self.allowed)?;
        // A reader needs no right to list this. If a file stays aside, the statement fails when it reads that file.
        for tag in folder.tags().unwrap_or_default() {
            let begun = tag.split_once('-').and_then(|(version, _)| version.parse::<u64>().ok());
            let Some(begun) = begun.filter(|it| *it < snapshot.version()) else { continue };
            let mut added = HashSet::new();
            self.visit_live_files(snapshot, |file| {
                added.extend(file.locations());
                Ok(())
            })?;
            match self.snapshot_at(begun) {
                Err(failure) if failure.kind == FailureKind::Faults => return Err(failure),
                // The log has been cleaned since, so every file is looked for.
                Err(_) => {}
                Ok(earlier) => self.visit_live_files(&earlier, |file| {
                    file.locations().for_each(|location| _ = added.remove(&location));
                    Ok(())
                })?,
            }
            let prefix = format!("{}/", folder.root);
            let paths = Vec::from_iter(added.iter().filter_map(|location| location.strip_prefix(&prefix)));
            parallel_map_with(&paths, || (), |path, ()| folder.put_back(path, &tag))?;
        }
        Ok(())
    }
}
