//! Finds a file that the log adds under one spelling of its path, and removes under another.
//!
//! Spark logs the removal of `/data/a.parquet` as `file:///data/a.parquet`. The kernel pairs the two by their text, and so would
//! keep the file.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::schema::{DataType, StructField, StructType};
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::{KernelResult, Snapshot};
use serde_json::Value;
use tidewater_types::Failure;
use url::Url;

use super::engine::DeltaEngine;

/// A relative path has no other spelling in Spark.
fn is_absolute(path: &str) -> bool {
    path.starts_with('/') || Url::parse(path).is_ok()
}

impl DeltaEngine {
    /// `live` has the paths of the snapshot's files, as they are logged. Returns those whose files a later commit has removed
    /// or added again under another spelling.
    pub(super) fn superseded_spellings(
        &self,
        snapshot: &SnapshotRef,
        live: &[String],
    ) -> Result<BTreeSet<String>, Failure> {
        let mut spellings = BTreeMap::<_, BTreeSet<_>>::new();
        for path in live.iter().filter(|path| is_absolute(path)) {
            spellings.entry(self.locate(path)?).or_default().insert(path.clone());
        }
        let mut disputed = BTreeMap::new();
        if !spellings.is_empty() {
            let removals = self.removed_paths(snapshot).map_err(|error| self.failure(error))?;
            for path in removals.into_iter().filter(|it| is_absolute(it)) {
                let Ok(location) = self.locate(&path) else { continue };
                if spellings.get(&location).is_some_and(|added| added.iter().any(|it| *it != path)) {
                    disputed.extend(spellings.remove_entry(&location));
                }
            }
        }
        let mut superseded = BTreeSet::new();
        let mut versions = (0..=snapshot.version()).rev();
        while let Some(location) = disputed.keys().next() {
            // A checkpoint keeps no order, but the commits before it may still be there.
            let Some(actions) = versions.next().map_or(Ok(None), |version| self.actions_if_kept(version))?
            else {
                return Err(Failure::invalid(format!(
                    "the Delta table {} adds and removes the file {location} under different spellings, and its log no \
                         longer shows in which order. Have Spark write a checkpoint, or copy the table with Spark",
                    self.name
                )));
            };
            for (location, added) in self.files_changed_by(actions)? {
                let spellings = disputed.remove(&location).into_iter().flatten();
                superseded.extend(spellings.filter(|it| Some(it) != added.as_ref()));
            }
        }
        Ok(superseded)
    }

    /// Returns the locations that a commit names by absolute paths, each with the path under which it adds that file, if it does.
    fn files_changed_by(
        &self,
        actions: impl Iterator<Item = Result<Value, Failure>>,
    ) -> Result<BTreeMap<String, Option<String>>, Failure> {
        let mut files = BTreeMap::new();
        for action in actions {
            let action = action?;
            let path_of = |kind: &str| action[kind]["path"].as_str().filter(|path| is_absolute(path));
            if let Some(path) = path_of("add") {
                files.insert(self.locate(path)?, Some(path.into()));
            } else if let Some(path) = path_of("remove") {
                files.entry(self.locate(path)?).or_default();
            }
        }
        Ok(files)
    }

    fn removed_paths(&self, snapshot: &Snapshot) -> KernelResult<Vec<String>> {
        let action = StructType::try_new([StructField::nullable("path", DataType::STRING)])?;
        let schema = Arc::new(StructType::try_new([StructField::nullable("remove", action)])?);
        let mut paths = Vec::new();
        for batch in snapshot.log_segment().read_actions(&*self.engine, schema)? {
            let batch = batch?.actions.try_into_record_batch()?;
            let removals = batch.column(0).as_struct();
            let logged = removals.column(0).as_string::<i32>().iter().enumerate();
            paths.extend(
                logged
                    .filter(|(row, _)| removals.is_valid(*row))
                    .filter_map(|(_, path)| path.map(String::from)),
            );
        }
        Ok(paths)
    }
}
