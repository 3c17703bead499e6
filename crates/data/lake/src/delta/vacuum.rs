//! Delta's part of [VACUUM](crate::vacuum).
//!
//! A file of any version within the retention is either still in the table, or was removed within the retention. The log's commits
//! say when, and for those that are gone its checkpoint does. The log itself is left as it is, since retries look for their commits there.

use std::collections::HashSet;

use delta_kernel::actions::{LOG_REMOVE_SCHEMA, Protocol};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::transaction::UpdateTableOperation;
use tidewater_datasource::parallel_map_with;
use tidewater_s3::{S3Error, S3Url};
use tidewater_types::Failure;

use super::LOG_FOLDER;
use super::checkpoint::interval_seconds;
use super::committer::CountingCommitter;
use super::definition::Definition;
use super::dropped::{DROPPED, without_stale_mark};
use super::features::{with_definition, without_unused_features};
use super::named_files::NamedFile;
use super::redefine::as_json;
use super::write::{DeltaWriter, UpdateKind};
use crate::commit::{self, CommitOutcome, CommitRecord, Rejection, TableHistory};
use crate::own_files::OwnFiles;
use crate::storage;
use crate::vacuum::{Census, GC_ENABLED, Need, VacuumTarget};

const RETENTION_SETTING: &str = "delta.deletedFileRetentionDuration";
const DEFAULT_RETENTION_S: u64 = 7 * 24 * 3600;
/// The version that is recorded with this transaction id is the oldest that RESTORE accepts.
pub(super) const FENCE_ID: &str = "tidewater-vacuum";
/// The commits that are read together.
const COMMITS_PER_BATCH: usize = 16;

pub(crate) struct DeltaVacuum {
    writer: DeltaWriter,
    /// The census has all the commits before this one.
    next_version: u64,
    /// The version that was current at the cutoff.
    oldest_kept: u64,
    /// The location of each deletion vector that an expired version has, and that of its data file.
    expired_vectors: HashSet<(String, String)>,
}

#[derive(Default)]
struct NamedInCommit {
    files: Vec<(NamedFile, Need)>,
    retention_s: Option<Result<u64, Failure>>,
}

impl DeltaWriter {
    pub(super) fn oldest_restorable_version(&self) -> Result<u64, Failure> {
        Ok(self.transaction_version(FENCE_ID)?.unwrap_or(0) as u64)
    }
}

impl DeltaVacuum {
    pub fn new(writer: DeltaWriter) -> Self {
        Self { writer, next_version: 0, oldest_kept: 0, expired_vectors: HashSet::new() }
    }

    fn snapshot(&self) -> Result<&SnapshotRef, Failure> {
        self.writer.snapshot.as_ref().ok_or_else(|| self.refuse_vacuum("does not exist"))
    }

    /// The writer's own snapshot lacks the features that the table does not use.
    fn protocol(&self) -> Result<Protocol, Failure> {
        let logged = self.writer.table.snapshot_at(self.snapshot()?.version())?;
        Ok(logged.table_configuration().protocol().clone())
    }

    /// Returns the files that a commit names, and any settings that it gives the table since the census began. If it `is_old`, that
    /// leaves out the files that it adds, of which later commits tell.
    fn named_in(&self, version: u64, is_old: bool, cutoff_ms: i64) -> Result<NamedInCommit, Failure> {
        let table = &self.writer.table;
        let mut named = NamedInCommit::default();
        for action in table.all_actions(version)? {
            let action = action?;
            // Spark's RESTORE repeats the protocol.
            if version >= self.next_version
                && let Some(protocol) = action.get("protocol")
                && serde_json::from_value::<Protocol>(protocol.clone()).ok().as_ref()
                    != Some(&self.protocol()?)
            {
                return Err(Failure::data(format!(
                    "the protocol of {} has just been changed: run VACUUM again",
                    table.name
                )));
            }
            if version >= self.next_version
                && let Some(settings) = action["metaData"]["configuration"].as_object()
            {
                let settings =
                    settings.iter().map(|(key, value)| (&**key, value.as_str().unwrap_or_default()));
                named.retention_s = Some(self.retention_in(settings));
            }
            for file in ["remove", "cdc", "add"]
                .into_iter()
                .filter(|kind| !is_old || *kind != "add")
                .filter_map(|kind| action.get(kind))
            {
                let has_expired =
                    is_old && file["deletionTimestamp"].as_i64().is_none_or(|time| time < cutoff_ms);
                named
                    .files
                    .push((table.named_by(file)?, if has_expired { Need::Expired } else { Need::Retained }));
            }
        }
        Ok(named)
    }

    fn record_commit(&mut self, named: NamedInCommit, census: &mut Census) -> Result<(), Failure> {
        named.retention_s.into_iter().for_each(|it| census.obey(it));
        named.files.into_iter().try_for_each(|(file, need)| self.record(file, need, census))
    }

    fn record(&mut self, file: NamedFile, need: Need, census: &mut Census) -> Result<(), Failure> {
        census.record_sized(&file.location, file.size, need)?;
        let Some(vector) = file.vector else { return Ok(()) };
        census.record(&vector, need)?;
        self.expired_vectors.extend((need == Need::Expired).then_some((vector, file.location)));
        Ok(())
    }

    /// Refuses settings that forbid VACUUM, or else returns their retention in seconds.
    fn retention_in<'a>(&self, settings: impl Iterator<Item = (&'a str, &'a str)>) -> Result<u64, Failure> {
        let mut retention_s = None;
        for (key, value) in settings {
            if key.eq_ignore_ascii_case(RETENTION_SETTING) {
                let seconds = interval_seconds(value).ok_or_else(|| {
                    self.refuse_vacuum(&format!("sets {key} to \"{value}\", which is not understood"))
                })?;
                retention_s = retention_s.max(Some(seconds));
            } else if key == GC_ENABLED && !value.eq_ignore_ascii_case("true") {
                return Err(self.refuse_vacuum(&format!("sets {key} to {value}")));
            }
        }
        Ok(retention_s.unwrap_or(DEFAULT_RETENTION_S))
    }

    fn retention_of(&self, snapshot: &SnapshotRef) -> Result<u64, Failure> {
        self.retention_in(snapshot.metadata_configuration().iter().map(|(key, value)| (&**key, &**value)))
    }

    fn record_tombstones(&mut self, snapshot: SnapshotRef, census: &mut Census) -> Result<(), Failure> {
        let table = self.writer.table.clone();
        let failed = |error| table.failure(error);
        for batch in
            snapshot.log_segment().read_actions(&*table.engine, LOG_REMOVE_SCHEMA.clone()).map_err(failed)?
        {
            let actions =
                batch.and_then(|it| as_json(&it.actions.try_into_record_batch()?)).map_err(failed)?;
            for removed in actions.iter().map(|action| &action["remove"]).filter(|it| !it["path"].is_null()) {
                let is_recent =
                    removed["deletionTimestamp"].as_i64().is_some_and(|time| time >= census.cutoff_ms);
                let need = if is_recent { Need::Retained } else { Need::Expired };
                self.record(table.named_by(removed)?, need, census)?;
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

    /// Commits nothing to a table that has been protected, since nothing more will be deleted.
    fn commit_fence(&self, operation: &'static str, census: &mut Census) -> Result<(), Failure> {
        self.check_conditional_writes()?;
        let record = CommitRecord { id: &format!("{FENCE_ID} {}", storage::new_uuid()), digest: 0 };
        let outcome = commit::commit(&self.writer, record, |latest| {
            latest.snapshot.iter().for_each(|it| census.obey(self.retention_of(it)));
            if census.is_protected {
                Err(Rejection::Overtaken)
            } else {
                self.send_fence(&latest, operation, record)
            }
        });
        match outcome {
            CommitOutcome::Applied | CommitOutcome::NotApplied(Rejection::Overtaken) => Ok(()),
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
            if let Some(unmarked) = without_stale_mark(&snapshot) {
                committer.set_metadata(unmarked.into_action());
            }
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
        Ok((self.writer.folder()?, self.retention_of(snapshot)?))
    }

    fn take_census(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.next_version = self.writer.next_version() as u64;
        self.writer.table.visit_live_files(self.snapshot()?, |file| {
            census.has_marked_rows |= file.has_deleted_rows;
            file.locations().try_for_each(|location| census.record(&location, Need::Current))
        })?;
        self.record_tombstones(self.snapshot()?.clone(), census)?;
        let cutoff_ms = census.cutoff_ms;
        let commits = self.writer.table.commit_times()?;
        // A checkpoint leaves out the tombstones that have expired, so the oldest has the most of those whose commits are gone.
        if commits.first().is_some_and(|(version, _)| *version > 0)
            && let Some(oldest) = self.writer.table.oldest_checkpoint()?
        {
            self.record_tombstones(oldest, census)?;
        }
        for batch in commits.chunks(COMMITS_PER_BATCH) {
            let named = |&(version, time_ms): &(u64, i64), (): &mut ()| {
                self.named_in(version, time_ms < cutoff_ms && version < self.next_version, cutoff_ms)
            };
            parallel_map_with(batch, || (), named)?
                .into_iter()
                .try_for_each(|it| self.record_commit(it, census))?;
        }
        for (vector, data) in std::mem::take(&mut self.expired_vectors) {
            if census.need_at(&data, None) > Some(Need::Expired) && census.need_at(&vector, None).is_some() {
                census.record(&vector, Need::Restorable)?;
            }
        }
        let old =
            commits.iter().rfind(|&&(version, time_ms)| time_ms < cutoff_ms && version < self.next_version);
        self.oldest_kept = old.map_or(0, |(version, _)| *version);
        Ok(())
    }

    fn expire(&mut self, census: &mut Census, has_orphans: bool) -> Result<(), Failure> {
        match has_orphans
            || census.has_expired_files() && self.writer.oldest_restorable_version()? < self.oldest_kept
        {
            true => self.commit_fence("VACUUM START", census),
            false => Ok(()),
        }
    }

    fn new_tag(&self) -> Option<String> {
        Some(super::named_files::new_tag(self.writer.snapshot.as_ref()?))
    }

    /// Neither Spark nor `deltalake` repeats a RESTORE after a conflict.
    fn end_restores(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.commit_fence("VACUUM END", census)
    }

    fn catch_up(&mut self, census: &mut Census) -> Result<(), Failure> {
        let table = self.writer.table.clone();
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
            self.record_commit(named, census)?;
            self.next_version += 1;
        }
        Ok(())
    }

    fn own_files(&self) -> OwnFiles {
        self.writer.own_files()
    }

    fn owns_metadata(&self, path: &str) -> bool {
        path.split('/').next() == Some(LOG_FOLDER)
    }

    fn refuse_vacuum(&self, why: &str) -> Failure {
        self.writer.refuse(&format!("{why}, so VACUUM is refused"))
    }
}
