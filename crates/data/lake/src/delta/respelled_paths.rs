//! Finds a file that the log adds under one spelling of its path, and removes under another.
//!
//! Spark logs the removal of `/data/a.parquet` as `file:///data/a.parquet`. The kernel pairs the two by their text, and so would
//! keep the file.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::schema::{DataType, StructField, StructType};
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::{KernelResult, Snapshot};
use tidewater_types::Failure;
use url::Url;

use super::engine::DeltaEngine;

/// A relative path has no other spelling in Spark.
fn is_absolute(path: &str) -> bool {
    path.starts_with('/') || Url::parse(path).is_ok()
}

impl DeltaEngine {
    /// `live` has the paths of the snapshot's files, as they are logged.
    pub(super) fn check_spellings(&self, snapshot: &SnapshotRef, live: &[String]) -> Result<(), Failure> {
        let mut spellings = BTreeMap::new();
        for path in live.iter().filter(|path| is_absolute(path)) {
            spellings.insert(self.locate(path)?, path);
        }
        if spellings.is_empty() {
            return Ok(());
        }
        let removed_paths = self.removed_paths(snapshot).map_err(|error| self.failure(error))?;
        for removed in removed_paths.into_iter().filter(|path| is_absolute(path)) {
            let added = self.locate(&removed).ok().and_then(|location| spellings.get(&location));
            if let Some(added) = added.filter(|added| ***added != removed) {
                return Err(Failure::invalid(format!(
                    "the Delta table {} adds the file {added} and removes it as {removed}, so engines disagree on its \
                     rows. Have Spark write a checkpoint, or copy the table with Spark",
                    self.name
                )));
            }
        }
        Ok(())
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
