//! The commits that give a Delta table another [`Definition`]: CREATE OR REPLACE, ALTER, DROP and RESTORE.
//!
//! The kernel has no call for these. It is shown a snapshot that has the new definition already, and the committer adds the actions
//! that say so. None of them deletes a file.

use std::collections::BTreeSet;

use arrow::json::WriterBuilder;
use arrow::json::writer::LineDelimited;
use delta_kernel::actions::{LOG_ADD_SCHEMA, Metadata};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::table_features::{ColumnMappingMode, TableFeature};
use delta_kernel::transaction::{Transaction, UpdateTableOperation};
use delta_kernel::{FilteredEngineData, KernelError, KernelResult};
use serde_json::{Value, json};
use tidewater_datasource::parallel_map_with;
use tidewater_types::{Alteration, Failure, Moment, TableDescription};

use super::add_actions::NewFiles;
use super::committer::CountingCommitter;
use super::definition::{APPEND_ONLY, Definition};
use super::dropped::{DROPPED, NO_TRANSACTION};
use super::features::{needs_local_times, protocol_with, with_definition};
use super::write::{DeltaWriter, ENGINE_INFO, LiveFiles};
use crate::commit::Reply;
use crate::schema_edits::operation_name;
use crate::{ChangeIntent, FileSwap, LakeLayout, storage};

impl DeltaWriter {
    pub(crate) fn description(&self) -> TableDescription {
        self.snapshot.as_ref().map(|it| Definition::of(it).description()).unwrap_or_default()
    }

    /// The version whose definition a replacement keeps, if it does.
    pub(super) fn kept_snapshot(&self, intent: &ChangeIntent) -> Option<&SnapshotRef> {
        self.snapshot.as_ref().filter(|_| intent.keeps_definition() && !self.is_dropped())
    }

    /// Returns what the table is to be, or why it cannot.
    pub(super) fn definition_after(
        &self,
        intent: &ChangeIntent,
        layout: &LakeLayout,
    ) -> Result<Definition, Failure> {
        if let Some(snapshot) = self.kept_snapshot(intent) {
            return Definition::of(snapshot).with_columns(layout).map_err(|why| self.refuse(&why));
        }
        let (Some(snapshot), Some(alteration)) = (&self.snapshot, &intent.alteration) else {
            let old = self.snapshot.as_deref().map(Definition::of);
            let old = old.map(|it| if self.is_dropped { it.without_chosen_settings() } else { it });
            return Definition::new(layout, &intent.description, old).map_err(|why| self.refuse(&why));
        };
        match alteration {
            Alteration::AddColumns => {
                layout.schema.fields().iter().try_for_each(|it| self.check_column_name(it.name()))?
            }
            Alteration::RenameColumn { to, .. } => self.check_column_name(to)?,
            _ => {}
        }
        let mut definition = Definition::of(snapshot);
        match alteration {
            Alteration::Restore(moment) => {
                let current =
                    std::mem::replace(&mut definition, Definition::of(&*self.restorable(snapshot, moment)?));
                definition.inherit(&current);
            }
            Alteration::Drop { .. } => {
                _ = definition.properties.insert(DROPPED.into(), self.next_version().to_string())
            }
            _ => definition.alter(intent, alteration, layout).map_err(|why| self.refuse(&why))?,
        }
        if let Alteration::DropColumns { .. } = alteration {
            let clustering = snapshot.get_physical_clustering_columns(&*self.table.engine);
            let mut columns = clustering.map_err(|error| self.table.failure(error))?.into_iter().flatten();
            if columns.any(|column| !definition.has_physical_column(&column[0])) {
                return Err(self.refuse(
                    "is clustered by such a column, which cannot be dropped: change CLUSTER BY in Spark",
                ));
            }
        }
        Ok(definition)
    }

    pub(super) fn send_redefinition(
        &self,
        snapshot: &SnapshotRef,
        swap: &FileSwap,
        added: &NewFiles,
    ) -> Result<Reply, Failure> {
        let failure = |error| self.table.failure(error);
        let committer = CountingCommitter::default();
        let definition = self.definition_after(&swap.intent, &swap.layout)?;
        let name = swap.intent.alteration.as_ref().map_or("REPLACE", operation_name);
        let has_local_times = swap.layout.schema.fields().iter().any(|it| needs_local_times(snapshot, it));
        let features = definition
            .features()
            .into_iter()
            .chain(has_local_times.then_some(TableFeature::TimestampWithoutTimezone));
        let mut update = self
            .begin_redefinition(snapshot, definition, features.collect(), name, &committer)
            .map_err(failure)?;
        if self.is_dropped && swap.intent.alteration.is_none() {
            for id in self.table.transactions_of_others(snapshot).map_err(failure)? {
                update = update.with_transaction_id(id, NO_TRANSACTION);
            }
        }
        let mut kept = LiveFiles::new();
        if let Some(Alteration::Restore(moment)) = &swap.intent.alteration {
            kept = self.add_earlier_files(snapshot, &self.restorable(snapshot, moment)?, &committer)?;
        }
        if self.removes_files {
            self.select_files(snapshot, |file| Ok(!has(&kept, file)), |entries| update.remove_files(entries))
                .map_err(failure)?;
        }
        self.send(update, &committer, swap.record(), added)
    }

    pub(super) fn begin_redefinition(
        &self,
        snapshot: &SnapshotRef,
        definition: Definition,
        mut features: Vec<TableFeature>,
        operation: &str,
        committer: &CountingCommitter,
    ) -> KernelResult<Transaction> {
        let mut protocol = snapshot.table_configuration().protocol().clone();
        features.retain(|feature| !snapshot.table_configuration().is_feature_supported(feature));
        if !features.is_empty() {
            // The writer's own snapshot lacks the features that the table does not use.
            let logged = self.table.snapshot_at(snapshot.version()).map_err(KernelError::generic)?;
            committer.set_protocol(protocol_with(logged.table_configuration(), &features)?);
            protocol = protocol_with(snapshot.table_configuration(), &features)?;
        }
        let mut action = definition.into_action();
        committer.set_metadata(action.clone());
        // Only the old definition can forbid this commit to remove files.
        action["configuration"][APPEND_ONLY] = "false".into();
        let metadata: Metadata = serde_json::from_value(action)?;
        let operation = UpdateTableOperation::Custom(operation.into());
        let builder =
            with_definition(snapshot, metadata, protocol)?.update_table(operation, ENGINE_INFO, true);
        builder.build(&*self.table.engine, Box::new(committer.clone()))
    }

    /// Returns the version that a RESTORE goes back to.
    fn restorable(&self, latest: &SnapshotRef, moment: &Moment) -> Result<SnapshotRef, Failure> {
        let earlier = self.table.snapshot_at(self.table.version_at(moment)?)?;
        let [then, now] = [&earlier, latest].map(|it| it.table_configuration());
        let is_supported = |feature| now.is_feature_supported(feature);
        let why = if self.table.is_dropped(&earlier)? {
            "it was dropped in that version"
        } else if then.column_mapping_mode() != ColumnMappingMode::None
            || !then.protocol().reader_features().into_iter().flatten().all(is_supported)
        {
            "it had features then that it has lost"
        } else if self.oldest_restorable_version()? > earlier.version() {
            "VACUUM has given that version up"
        } else {
            return Ok(earlier);
        };
        Err(self.refuse(&format!("cannot be restored to version {}: {why}", earlier.version())))
    }

    /// Adds the files that only the `earlier` version has, and returns all of its files.
    fn add_earlier_files(
        &self,
        latest: &SnapshotRef,
        earlier: &SnapshotRef,
        committer: &CountingCommitter,
    ) -> Result<LiveFiles, Failure> {
        let failure = |error| self.table.failure(error);
        let current = self.select_files(latest, |_| Ok(true), drop).map_err(failure)?;
        let all = self.select_files(earlier, |_| Ok(true), drop).map_err(failure)?;
        let mut actions = Vec::new();
        let added = self.select_files(
            earlier,
            |file| Ok(!has(&current, file)),
            |entries| actions.push(add_actions(entries)),
        );
        let added = Vec::from_iter(added.map_err(failure)?);
        // One commit cannot say in which order it adds and removes a file under two spellings.
        let spellings = BTreeSet::from_iter(current.keys().chain(all.keys()));
        if spellings.iter().map(|path| self.table.locate(path)).collect::<Result<BTreeSet<_>, _>>()?.len()
            < spellings.len()
            || !self.table.superseded_spellings(earlier, &Vec::from_iter(all.keys().cloned()))?.is_empty()
        {
            return Err(self
                .refuse("spells the path of a file in two ways, so Tidewater cannot restore it: use Spark"));
        }
        let check = |(path, (deletions, _)): &(String, (delta_kernel::scan::state::DvInfo, i64)),
                     (): &mut ()| {
            let location = self.table.locate(path)?;
            if !storage::exists(&self.table.allowed, &location)? {
                return Err(self.refuse(&format!(
                    "cannot be restored to version {}: {location} is gone",
                    earlier.version()
                )));
            }
            deletions.get_row_indexes(&*self.table.engine, &self.table.url).map(drop).map_err(failure)
        };
        parallel_map_with(&added, || (), check)?;
        let tracks_rows = latest.table_configuration().is_feature_supported(&TableFeature::RowTracking);
        for batch in actions {
            let batch = batch.map_err(failure)?;
            if tracks_rows && batch.iter().any(|action| action["add"]["baseRowId"].is_null()) {
                return Err(self.refuse(&format!(
                    "tracks its rows, which it did not in version {}, so Tidewater cannot restore that: use Spark",
                    earlier.version()
                )));
            }
            committer.add_actions(LOG_ADD_SCHEMA.clone(), batch.iter().map(Value::to_string).collect());
        }
        Ok(all)
    }
}

fn has(files: &LiveFiles, file: &ScanFile) -> bool {
    files.get(&file.path).is_some_and(|(deletions, _)| *deletions == file.dv_info)
}

/// Turns the entries of a scan back into the actions that they came from.
fn add_actions(entries: FilteredEngineData) -> KernelResult<Vec<Value>> {
    let action = |mut entry: Value| {
        for (key, value) in entry["fileConstantValues"].take().as_object().into_iter().flatten() {
            entry[key] = value.clone();
        }
        entry["dataChange"] = true.into();
        json!({ "add": entry })
    };
    Ok(as_json(&entries.apply_selection_vector()?.try_into_record_batch()?)?
        .into_iter()
        .map(action)
        .collect())
}

pub(super) fn as_json(rows: &arrow::array::RecordBatch) -> KernelResult<Vec<Value>> {
    let mut writer = WriterBuilder::new().with_explicit_nulls(true).build::<_, LineDelimited>(Vec::new());
    writer.write(rows)?;
    Ok(serde_json::Deserializer::from_slice(&writer.into_inner()).into_iter().collect::<Result<_, _>>()?)
}
