//! Delta's part of [VACUUM](crate::vacuum).
//!
//! A file of any version within the retention is either still in the table, or was removed within the retention. The log's commits
//! say when, and for those that are gone its checkpoint does. The log itself is left as it is, since retries look for their commits there.

use delta_kernel::actions::deletion_vector::DeletionVectorDescriptor;
use delta_kernel::actions::{LOG_REMOVE_SCHEMA, Protocol};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::scan::StatsOptions;
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::transaction::UpdateTableOperation;
use serde_json::Value;
use tidewater_datasource::parallel_map_with;
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::Failure;

use super::LOG_FOLDER;
use super::checkpoint::interval_seconds;
use super::committer::CountingCommitter;
use super::definition::Definition;
use super::dropped::DROPPED;
use super::features::{with_definition, without_unused_features};
use super::redefine::as_json;
use super::write::{DeltaWriter, UpdateKind};
use crate::commit::{self, CommitOutcome, CommitRecord, Rejection, TableHistory};
use crate::storage;
use crate::vacuum::{Census, Need, VacuumTarget};

const RETENTION_SETTING: &str = "delta.deletedFileRetentionDuration";
const DEFAULT_RETENTION_S: u64 = 7 * 24 * 3600;
/// The version that is recorded with this transaction id is the oldest that RESTORE accepts.
const FENCE_ID: &str = "tidewater-vacuum";
/// The commits that are read together.
const COMMITS_PER_BATCH: usize = 16;

pub(crate) struct DeltaVacuum {
    writer: DeltaWriter,
    /// The census has all the commits before this one.
    next_version: u64,
    /// The version that was current at the cutoff.
    oldest_kept: u64,
}

impl DeltaWriter {
    pub(super) fn oldest_restorable_version(&self) -> Result<u64, Failure> {
        Ok(self.transaction_version(FENCE_ID)?.unwrap_or(0) as u64)
    }
}

impl DeltaVacuum {
    pub fn new(writer: DeltaWriter) -> Self {
        Self { writer, next_version: 0, oldest_kept: 0 }
    }

    fn snapshot(&self) -> Result<&SnapshotRef, Failure> {
        self.writer.snapshot.as_ref().ok_or_else(|| self.refuse_vacuum("does not exist"))
    }

    /// The writer's own snapshot lacks the features that the table does not use.
    fn protocol(&self) -> Result<Protocol, Failure> {
        let logged = self.writer.table.snapshot_at(self.snapshot()?.version())?;
        Ok(logged.table_configuration().protocol().clone())
    }

    /// Returns the locations of the file that an action names, and of its deletion vector.
    fn locations(&self, action: &Value) -> Result<Vec<String>, Failure> {
        let table = &self.writer.table;
        let invalid = || self.refuse_vacuum(&format!("has an action that is not understood: {action}"));
        let mut locations =
            vec![table.locate(
                action["path"].as_str().filter(|it| !it.contains(['#', '?'])).ok_or_else(invalid)?,
            )?];
        if !action["deletionVector"].is_null() {
            let vector: DeletionVectorDescriptor =
                serde_json::from_value(action["deletionVector"].clone()).map_err(|_| invalid())?;
            let url = vector.absolute_path(&table.url).map_err(|error| table.failure(error))?;
            locations.extend(url.map(|url| table.locate(url.as_str())).transpose()?);
        }
        Ok(locations)
    }

    /// Returns the files that a commit names. If it `is_old`, that leaves out those that it adds, of which later commits tell.
    fn named_in(&self, version: u64, is_old: bool, cutoff_ms: i64) -> Result<Vec<(String, Need)>, Failure> {
        let mut named = Vec::new();
        for action in self.writer.table.all_actions(version)? {
            let action = action?;
            // Spark's RESTORE repeats the protocol.
            if version >= self.next_version
                && let Some(protocol) = action.get("protocol")
                && serde_json::from_value::<Protocol>(protocol.clone()).ok().as_ref()
                    != Some(&self.protocol()?)
            {
                return Err(Failure::data(format!(
                    "the protocol of {} has just been changed: run VACUUM again",
                    self.writer.table.name
                )));
            }
            for file in ["remove", "cdc", "add"]
                .into_iter()
                .filter(|kind| !is_old || *kind != "add")
                .filter_map(|kind| action.get(kind))
            {
                let has_expired =
                    is_old && file["deletionTimestamp"].as_i64().is_none_or(|time| time < cutoff_ms);
                let need = if has_expired { Need::Expired } else { Need::Retained };
                named.extend(self.locations(file)?.into_iter().map(|location| (location, need)));
            }
        }
        Ok(named)
    }

    fn record_current_files(&self, census: &mut Census) -> Result<(), Failure> {
        let table = &self.writer.table;
        let failed = |error| table.failure(error);
        let scan =
            self.snapshot()?.clone().scan_builder().with_stats(StatsOptions::none()).without_row_transforms();
        for batch in scan.build().map_err(failed)?.scan_metadata(&*table.engine).map_err(failed)? {
            let files = batch
                .and_then(|it| as_json(&it.scan_files.apply_selection_vector()?.try_into_record_batch()?));
            for file in files.map_err(failed)? {
                census.has_marked_rows |= !file["deletionVector"].is_null();
                self.locations(&file)?
                    .iter()
                    .try_for_each(|location| census.record(location, Need::Current))?;
            }
        }
        Ok(())
    }

    fn record_tombstones(&self, census: &mut Census) -> Result<(), Failure> {
        let table = &self.writer.table;
        let failed = |error| table.failure(error);
        for batch in self
            .snapshot()?
            .log_segment()
            .read_actions(&*table.engine, LOG_REMOVE_SCHEMA.clone())
            .map_err(failed)?
        {
            let actions =
                batch.and_then(|it| as_json(&it.actions.try_into_record_batch()?)).map_err(failed)?;
            for removed in actions.iter().map(|action| &action["remove"]).filter(|it| !it["path"].is_null()) {
                let is_recent =
                    removed["deletionTimestamp"].as_i64().is_some_and(|time| time >= census.cutoff_ms);
                let need = if is_recent { Need::Retained } else { Need::Expired };
                self.locations(removed)?.iter().try_for_each(|location| census.record(location, need))?;
            }
        }
        Ok(())
    }

    /// A store that ignores the condition would let the fence overwrite another writer's commit.
    fn check_conditional_writes(&self) -> Result<(), Failure> {
        let Some(folder) = S3Url::parse(&self.writer.folder()?)? else { return Ok(()) };
        let probe = folder.join(&format!(".tidewater-probe-{}", storage::new_uuid()));
        let is_conditional = probe.create("").and_then(|text| probe.has_conditional_writes(&text));
        _ = probe.delete();
        match is_conditional.map_err(S3Error::into_client_failure)? {
            true => Ok(()),
            false => Err(self.refuse_vacuum("is in a store that ignores conditional writes (If-None-Match)")),
        }
    }

    fn commit_fence(&self, operation: &'static str) -> Result<(), Failure> {
        self.check_conditional_writes()?;
        let record = CommitRecord { id: &format!("{FENCE_ID} {}", storage::new_uuid()), digest: 0 };
        match commit::commit(&self.writer, record, |latest| self.send_fence(&latest, operation, record)) {
            CommitOutcome::Applied => Ok(()),
            CommitOutcome::NotApplied(Rejection::Failed(failure)) | CommitOutcome::Unknown(failure) => {
                Err(failure)
            }
            CommitOutcome::NotApplied(_) => Err(self.refuse_vacuum("has just been replaced")),
        }
    }

    fn send_fence(
        &self,
        latest: &DeltaWriter,
        operation: &'static str,
        record: CommitRecord,
    ) -> Result<commit::Reply, Rejection> {
        let Some(snapshot) = latest.snapshot.clone().filter(|_| !self.writer.is_replaced_by(latest)) else {
            return Err(Rejection::Redefined);
        };
        let committer = CountingCommitter::default();
        let mut definition = Definition::of(&snapshot);
        let update = if latest.is_dropped() {
            definition.properties.insert(DROPPED.into(), latest.next_version().to_string());
            latest.begin_redefinition(&snapshot, definition, Vec::new(), operation, &committer)
        } else {
            let begin = || {
                let metadata = serde_json::from_value(definition.without_rules_for_rows().into_action())?;
                let shown =
                    with_definition(&snapshot, metadata, snapshot.table_configuration().protocol().clone())?;
                let kind = UpdateKind {
                    operation: UpdateTableOperation::Custom(operation.into()),
                    ..UpdateKind::WRITE
                };
                latest.begin_update(&without_unused_features(shown)?, kind, &committer)
            };
            begin()
        };
        let oldest = self.oldest_kept.max(latest.oldest_restorable_version()?);
        let update = update
            .map_err(|error| latest.table.failure(error))?
            .with_transaction_id(FENCE_ID.into(), oldest as i64);
        Ok(latest.send_without_files(update, &committer, record)?)
    }
}

impl VacuumTarget for DeltaVacuum {
    fn prepare_vacuum(&self) -> Result<(String, u64), Failure> {
        let snapshot = self.snapshot()?;
        self.writer.check_protocol()?;
        let mut retention_s = None;
        for (key, value) in snapshot.metadata_configuration() {
            if key.eq_ignore_ascii_case(RETENTION_SETTING) {
                let seconds = interval_seconds(value).ok_or_else(|| {
                    self.refuse_vacuum(&format!("sets {key} to \"{value}\", which is not understood"))
                })?;
                retention_s = retention_s.max(Some(seconds));
            } else if key == "gc.enabled" && !value.eq_ignore_ascii_case("true") {
                return Err(self.refuse_vacuum(&format!("sets {key} to {value}")));
            }
        }
        Ok((self.writer.folder()?, retention_s.unwrap_or(DEFAULT_RETENTION_S)))
    }

    fn take_census(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.next_version = self.writer.next_version() as u64;
        self.record_current_files(census)?;
        self.record_tombstones(census)?;
        let cutoff_ms = census.cutoff_ms;
        let commits = self.writer.table.commit_times()?;
        for batch in commits.chunks(COMMITS_PER_BATCH) {
            let named = |&(version, time_ms): &(u64, i64), (): &mut ()| {
                self.named_in(version, time_ms < cutoff_ms && version < self.next_version, cutoff_ms)
            };
            parallel_map_with(batch, || (), named)?
                .iter()
                .flatten()
                .try_for_each(|(location, need)| census.record(location, *need))?;
        }
        let old =
            commits.iter().rfind(|&&(version, time_ms)| time_ms < cutoff_ms && version < self.next_version);
        self.oldest_kept = old.map_or(0, |(version, _)| *version);
        Ok(())
    }

    fn expire(&mut self, census: &mut Census) -> Result<(), Failure> {
        if !census.has_expired_files() || self.writer.oldest_restorable_version()? >= self.oldest_kept {
            return Ok(());
        }
        self.commit_fence("VACUUM START")
    }

    fn has_unfenced_restores(&self) -> bool {
        true
    }

    /// Neither Spark nor `deltalake` repeats a RESTORE after a conflict.
    fn end_restores(&mut self) -> Result<(), Failure> {
        self.commit_fence("VACUUM END")
    }

    fn catch_up(&mut self, census: &mut Census) -> Result<(), Failure> {
        let table = &self.writer.table;
        let has = |version: u64| {
            storage::exists(&table.allowed, &table.locate(&format!("{LOG_FOLDER}/{version:020}.json"))?)
        };
        if !has(self.next_version - 1)? && self.writer.reopened()?.next_version() as u64 != self.next_version
        {
            return Err(Failure::data(format!(
                "the log of {} has just lost commits: run VACUUM again",
                table.name
            )));
        }
        while has(self.next_version)? {
            let named = self.named_in(self.next_version, false, census.cutoff_ms)?;
            named.iter().try_for_each(|(location, need)| census.record(location, *need))?;
            self.next_version += 1;
        }
        Ok(())
    }

    fn owns_metadata(&self, path: &str) -> bool {
        path.split('/').next() == Some(LOG_FOLDER)
    }

    fn refuse_vacuum(&self, why: &str) -> Failure {
        self.writer.refuse(&format!("{why}, so VACUUM is refused"))
    }
}
