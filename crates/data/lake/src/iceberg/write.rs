//! Iceberg's part of a [swap of files](crate::change): one snapshot, which a REST catalog commits if the main branch has not moved.
//!
//! A snapshot's summary has the id of its commit. Snapshots expire, so the ids of requests are kept in a property of the table too.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::Schema;
use iceberg::spec::{FormatVersion, MAIN_BRANCH, ManifestContentType, Operation, SnapshotRef, TableMetadata};
use serde_json::{Value, json};
use tidewater_datasource::AllowedPaths;
use tidewater_types::{Alteration, Cause, Failure, TableOperation};

use super::manifests::{LiveFile, Manifests};
use super::new_snapshot::NewSnapshot;
use super::past_definition::PastDefinition;
use super::redefine::{LAST_ADDED, Redefinition};
use super::rest::{CommitReply, RestTable};
use super::schema::IcebergColumns;
use super::versions::{OPERATION_KEY, RESTORED_FROM_KEY, snapshot_at};
use super::written_schema;
use crate::change::SwapTarget;
use crate::commit::{CommitRecord, Position, Rejection, Reply, SentCommit, TableHistory, commit};
use crate::own_files::OwnFiles;
use crate::schema_edits::operation_name;
use crate::{ChangeIntent, CommitOutcome, FileSwap, LakeLayout, WrittenStatistics, storage};

/// Both in a summary and among the properties, this is a list like `ID=DIGEST,ID=DIGEST`, with the latest first.
pub(super) const COMMITS_KEY: &str = "tidewater.commits";
/// Each takes about 50 bytes in every later metadata file.
pub(super) const MAX_REMEMBERED_REQUESTS: usize = 1000;
/// Marks an append whose rows were computed from the table.
const READS_TABLE_KEY: &str = "tidewater.reads-table";

#[derive(Clone)]
pub struct IcebergWriter {
    pub(super) catalog: RestTable,
    pub(crate) allowed: AllowedPaths,
    pub(super) current: Option<Arc<TableMetadata>>,
    /// What a new table will be.
    pub(super) staged: Option<Arc<TableMetadata>>,
    /// What the current table will be, if the change redefines it, and the updates that make it so.
    redefined: Option<(Arc<TableMetadata>, Vec<Value>)>,
}

impl IcebergWriter {
    pub(crate) fn open(
        uri: &str,
        warehouse: Option<String>,
        name: &str,
        allowed: &AllowedPaths,
    ) -> Result<Self, Failure> {
        Self {
            catalog: RestTable::new(allowed, uri, warehouse, name)?,
            allowed: allowed.clone(),
            current: None,
            staged: None,
            redefined: None,
        }
        .reopened()
    }

    pub(crate) fn exists(&self) -> bool {
        self.current.is_some()
    }

    pub(crate) fn snapshot_id(&self) -> Option<i64> {
        self.current.as_ref()?.current_snapshot_id()
    }

    /// Takes the table out of its catalog, or gives it another name there. Its files stay.
    pub fn drop_or_rename(&self, to: Option<&str>) -> CommitOutcome {
        let sent = self
            .keep_requests()
            .and_then(|()| to.map_or_else(|| self.catalog.drop(), |it| self.catalog.rename(it)));
        let (failure, is_refused) = match sent {
            Ok(CommitReply::Confirmed) => return CommitOutcome::Applied,
            Ok(CommitReply::Unconfirmed(failure)) => (failure, false),
            Ok(CommitReply::Conflict) => (self.refuse("cannot take a name that another table has"), true),
            Ok(CommitReply::Refused(failure)) => (failure, true),
            Err(failure) => return CommitOutcome::NotApplied(Rejection::Failed(failure)),
        };
        // Something on the way may have sent the request twice, so even a refusal proves nothing by itself. Nor does it prove a
        // drop that the name is free, since another client may have renamed the table.
        match self.reopened().map(|latest| latest.uuid() == self.uuid()) {
            Ok(true) if is_refused => CommitOutcome::NotApplied(Rejection::Failed(failure)),
            Ok(false) if !is_refused && to.is_some_and(|name| self.is_named(name)) => CommitOutcome::Applied,
            Ok(false) => CommitOutcome::Unknown(Failure {
                message: format!(
                    "{}. The table no longer has that name, but another client may have dropped or renamed it",
                    failure.message
                ),
                cause: Cause::Missing,
                ..failure
            }),
            _ => CommitOutcome::Unknown(failure),
        }
    }

    fn is_named(&self, name: &str) -> bool {
        let catalog = RestTable { name: name.into(), ..self.catalog.clone() };
        Self { catalog, ..self.clone() }.reopened().is_ok_and(|it| it.uuid() == self.uuid())
    }

    pub(super) fn check_changeable(&self, table: &TableMetadata) -> Result<(), Failure> {
        if table.format_version() != FormatVersion::V2 {
            let version = table.format_version() as u8;
            Err(self
                .refuse(&format!("has format version {version}, and Tidewater can change only version 2")))
        } else if table.properties().contains_key("encryption.key-id") {
            Err(self.refuse("is encrypted, which is not supported"))
        } else {
            Ok(())
        }
    }

    /// The snapshot whose files the change starts from. As in Spark, a replacement has none.
    fn parent(&self, intent: &ChangeIntent) -> Result<Option<&SnapshotRef>, Failure> {
        match (&self.current, &intent.alteration) {
            (Some(table), Some(Alteration::Restore(moment))) => {
                snapshot_at(table, moment).map(Some).map_err(|why| self.refuse(&why))
            }
            (table, _) => Ok(table
                .as_ref()
                .and_then(|it| it.current_snapshot())
                .filter(|_| intent.operation != TableOperation::Replace)),
        }
    }

    fn redefinition(&self, table: &TableMetadata, intent: &ChangeIntent) -> Result<Redefinition, Failure> {
        let refused = |why: String| self.refuse(&why);
        let mut redefinition = Redefinition::new(table);
        match (&intent.alteration, self.parent(intent)?) {
            (None, _) => {
                let folder = |location: &str| storage::normalize(location.trim_end_matches('/'));
                if let Some(location) = &intent.location
                    && folder(location)? != folder(table.location())?
                {
                    return Err(
                        self.refuse(&format!("is at {}, and a replacement cannot move it", table.location()))
                    );
                }
                redefinition.replace(table, intent).map_err(refused)?
            }
            (Some(Alteration::Restore(moment)), Some(snapshot)) => {
                let past = PastDefinition::find(table, moment, snapshot, &self.allowed)?;
                past.and_then(|it| redefinition.restore(table, it)).map_err(refused)?
            }
            (Some(alteration), _) => {
                self.check_not_keys(table, &redefinition.alter(table, intent, alteration).map_err(refused)?)?
            }
        }
        Ok(redefinition)
    }

    /// Few engines can apply equality deletes on a column that has been dropped.
    fn check_not_keys(&self, table: &TableMetadata, dropped: &[i32]) -> Result<(), Failure> {
        let manifests = self.manifests(table, table.current_snapshot().filter(|_| !dropped.is_empty()))?;
        let check =
            |entry: LiveFile| match entry.file.equality_ids.iter().any(|id| dropped.contains(id)) {
                true => Err(self
                    .refuse("has equality deletes on that column: use CREATE OR REPLACE TABLE … AS SELECT")),
                false => Ok(None::<()>),
            };
        manifests.map_entries(ManifestContentType::Deletes, check, drop)
    }

    pub(super) fn manifests(
        &self,
        table: &TableMetadata,
        snapshot: Option<&SnapshotRef>,
    ) -> Result<Manifests, Failure> {
        let columns = IcebergColumns::new(table.current_schema(), table)
            .map_err(|error| self.refuse(&error.to_string()))?;
        Manifests::of(&self.allowed, snapshot, table, columns)
    }

    /// Commits a snapshot with the current rows, and without the delete files that apply to none.
    pub(super) fn commit_same_rows(&self) -> Result<(), Failure> {
        let swap = FileSwap {
            intent: ChangeIntent {
                operation: TableOperation::Optimize,
                columns: Schema::empty(),
                partition_by: Vec::new(),
                named_partition_columns: Vec::new(),
                needs_defaults: false,
                description: Default::default(),
                alteration: None,
                location: None,
            },
            layout: LakeLayout { schema: Schema::empty(), partition_by: Vec::new() },
            id: format!("tidewater-vacuum {}", storage::new_uuid()),
            digest: 0,
            reads_table: false,
            removed: Default::default(),
            added: Vec::new(),
            statistics: WrittenStatistics(Vec::new()),
        };
        let send = |latest: Self| match latest.uuid() == self.uuid() {
            true => Ok(latest.send_swap(&swap, self)?),
            false => Err(Rejection::Redefined),
        };
        match commit(self, swap.record(), send) {
            CommitOutcome::Applied => Ok(()),
            CommitOutcome::NotApplied(Rejection::Failed(failure)) | CommitOutcome::Unknown(failure) => {
                Err(failure)
            }
            CommitOutcome::NotApplied(_) => Err(self.refuse("has just been dropped or replaced")),
        }
    }

    /// The table as the change leaves it, apart from its snapshots.
    fn metadata(&self) -> &TableMetadata {
        self.redefined
            .as_ref()
            .map(|(table, _)| table)
            .or(self.current.as_ref())
            .or(self.staged.as_ref())
            .expect("the change has been prepared")
    }

    pub(crate) fn folder(&self) -> Result<String, Failure> {
        storage::normalize(self.metadata().location().trim_end_matches('/'))
    }

    pub(crate) fn data_location(&self) -> String {
        self.location_of("data")
    }

    pub(crate) fn own_files(&self) -> OwnFiles {
        // No file is within a folder that is not supported.
        let [data, manifests] =
            ["data", "metadata"].map(|kind| storage::normalize(&self.location_of(kind)).unwrap_or_default());
        OwnFiles::new(self.metadata().uuid().to_string(), data, Some(manifests))
    }

    pub(super) fn location_of(&self, kind: &str) -> String {
        let table = self.metadata();
        match table.properties().get(&format!("write.{kind}.path")) {
            Some(location) => location.trim_end_matches('/').into(),
            None => format!("{}/{kind}", table.location().trim_end_matches('/')),
        }
    }

    pub(super) fn refuse(&self, why: &str) -> Failure {
        Failure::invalid(format!("the Iceberg table {} {why}", self.catalog.name))
    }
}

impl TableHistory for IcebergWriter {
    const CAN_BE_RENAMED: bool = true;
    const RETRY_WINDOW: std::time::Duration = tidewater_s3::RETRY_WINDOW;

    fn reopened(&self) -> Result<Self, Failure> {
        Ok(Self { current: self.catalog.load(None)?, redefined: None, ..self.clone() })
    }

    fn uuid(&self) -> Option<String> {
        self.current.as_ref().map(|table| table.uuid().to_string())
    }

    fn recorded(&self, id: &str) -> Result<Option<i64>, Failure> {
        let Some(table) = &self.current else { return Ok(None) };
        let summaries = table.snapshots().map(|it| &it.summary().additional_properties);
        Ok(summaries.chain([table.properties()]).find_map(|properties| digest_in(properties, id)))
    }

    fn commit_at(&self, position: i64, record: CommitRecord) -> Result<Position, Failure> {
        let Some(table) = &self.current else { return Ok(Position::Free) };
        let is_own = match (&self.staged, table.snapshots().find(|it| it.sequence_number() == position)) {
            (Some(staged), _) => staged.uuid() == table.uuid(),
            (None, Some(snapshot)) => {
                digest_in(&snapshot.summary().additional_properties, record.id) == Some(record.digest)
            }
            (None, None) if table.last_sequence_number() < position => return Ok(Position::Free),
            (None, None) => return Ok(Position::Forgotten),
        };
        Ok(if is_own { Position::OwnCommit } else { Position::OtherCommit })
    }
}

impl SwapTarget for IcebergWriter {
    fn prepare(&mut self, intent: &ChangeIntent) -> Result<LakeLayout, Failure> {
        if self.current.is_none() && self.staged.is_none() {
            let request = written_schema::new_table(intent).map_err(|why| self.refuse(&why))?;
            self.staged = Some(self.catalog.stage(request)?);
        }
        self.check_changeable(self.metadata())?;
        if let Some(table) = self.current.as_ref().filter(|_| intent.defines_table()) {
            let redefinition = self.redefinition(table, intent)?;
            self.redefined =
                Some((redefinition.outcome().map_err(|why| self.refuse(&why))?, redefinition.updates));
        }
        for location in [self.data_location(), self.location_of("metadata")] {
            self.allowed.check(storage::normalize(&location)?)?;
        }
        if intent.operation == TableOperation::Alter {
            return Ok(LakeLayout { schema: intent.columns.clone(), partition_by: Vec::new() });
        }
        written_schema::layout(self.metadata(), intent).map_err(|why| self.refuse(&why))
    }

    fn has_only_appends_since(&self, read: Option<i64>, operation: TableOperation) -> Result<bool, Failure> {
        let table = self.metadata();
        let mut id = table.current_snapshot_id();
        for _ in 0..table.snapshots().len() {
            let Some(snapshot) = id.filter(|_| id != read).and_then(|id| table.snapshot_by_id(id)) else {
                break;
            };
            let summary = snapshot.summary();
            if is_serializable(table, operation)
                || summary.operation != Operation::Append
                || summary.additional_properties.contains_key(READS_TABLE_KEY)
            {
                return Ok(false);
            }
            id = snapshot.parent_snapshot_id();
        }
        Ok(id == read)
    }

    fn send_swap(&self, swap: &FileSwap, opened: &Self) -> Result<Reply, Failure> {
        let table = self.metadata();
        let record = format!("{}={}", swap.id, swap.digest);
        crate::vacuum::check_not_abandoned(&storage::normalize(&opened.data_location())?, &swap.added)?;
        let parent = self.parent(&swap.intent)?;
        let uuid = self.own_files().new_manifest_uuid();
        let mut snapshot = NewSnapshot::new(table, parent, self.location_of("metadata"), uuid, &self.allowed)
            .write(self.manifests(table, parent)?, swap, &opened.data_location())?;
        snapshot["summary"][COMMITS_KEY] = record.as_str().into();
        if swap.reads_table {
            snapshot["summary"][READS_TABLE_KEY] = "true".into();
        }
        let (requirements, mut updates) =
            self.current.as_ref().map_or_else(|| creation(table), |it| (unchanged(it), Vec::new()));
        if let Some((_, redefinition)) = &self.redefined {
            snapshot["summary"][OPERATION_KEY] =
                swap.intent.alteration.as_ref().map_or("REPLACE TABLE", operation_name).into();
            updates.extend(redefinition.iter().cloned());
        }
        if let (Some(Alteration::Restore(_)), Some(current)) = (&swap.intent.alteration, self.snapshot_id()) {
            snapshot["summary"][RESTORED_FROM_KEY] = current.to_string().into();
        }
        let id = &snapshot["snapshot-id"];
        let mut branch = json!({"action": "set-snapshot-ref", "ref-name": MAIN_BRANCH, "type": "branch", "snapshot-id": id});
        // The update replaces the branch's settings for the expiry of snapshots too.
        let references = json!(table)["refs"].take();
        for (key, value) in
            references[MAIN_BRANCH].as_object().into_iter().flatten().filter(|(key, _)| *key != "snapshot-id")
        {
            branch[key] = value.clone();
        }
        updates.push(json!({"action": "add-snapshot", "snapshot": snapshot}));
        if let Some(Alteration::Restore(_)) = swap.intent.alteration {
            // The catalog refuses this step if the old snapshot has just expired, and its files may be gone.
            updates.push_mut(branch.clone())["snapshot-id"] = snapshot["parent-snapshot-id"].clone();
        }
        updates.push(branch);
        if swap.digest != 0 {
            let earlier = table.properties().get(COMMITS_KEY).into_iter().flat_map(|list| list.split(','));
            let records =
                Vec::from_iter([record.as_str()].into_iter().chain(earlier).take(MAX_REMEMBERED_REQUESTS));
            updates.push(json!({"action": "set-properties", "updates": {COMMITS_KEY: records.join(",")}}));
        }
        let sent = |may_be_in_flight| SentCommit {
            table: self.uuid(),
            position: table.next_sequence_number(),
            may_be_in_flight,
            is_remote: true,
        };
        Ok(
            match self.catalog.commit(&json!({"requirements": requirements, "updates": updates}), Some(id))? {
                CommitReply::Confirmed => Reply::Confirmed,
                CommitReply::Conflict => Reply::Conflict(sent(false)),
                CommitReply::Refused(failure) => Reply::Refused(sent(false), failure),
                CommitReply::Unconfirmed(failure) => Reply::Failed(sent(true), failure),
            },
        )
    }
}

fn digest_in(properties: &HashMap<String, String>, id: &str) -> Option<i64> {
    digest_in_list(properties.get(COMMITS_KEY)?, id)
}

pub(super) fn digest_in_list(list: &str, id: &str) -> Option<i64> {
    list.split(',').find_map(|record| record.strip_prefix(id)?.strip_prefix('=')?.parse().ok())
}

/// DELETE, UPDATE and MERGE each have a level of isolation, which is serializable by default. The other changes of rows have none,
/// and take the strictest of those. OPTIMIZE is serializable only if the table asks for that by name.
fn is_serializable(table: &TableMetadata, operation: TableOperation) -> bool {
    let setting = |command: &str| {
        let level = table.properties().get(&format!("write.{command}.isolation-level"));
        level.map(|level| !level.eq_ignore_ascii_case("snapshot"))
    };
    match operation {
        TableOperation::Replace => true,
        TableOperation::Delete => setting("delete").unwrap_or(true),
        TableOperation::Update => setting("update").unwrap_or(true),
        TableOperation::Merge => setting("merge").unwrap_or(true),
        TableOperation::Optimize => ["delete", "update", "merge"].map(setting).contains(&Some(true)),
        _ => ["delete", "update", "merge"].map(setting) != [Some(false); 3],
    }
}

fn unchanged(table: &TableMetadata) -> Vec<Value> {
    vec![
        json!({"type": "assert-table-uuid", "uuid": table.uuid()}),
        json!({"type": "assert-ref-snapshot-id", "ref": MAIN_BRANCH, "snapshot-id": table.current_snapshot_id()}),
        json!({"type": "assert-current-schema-id", "current-schema-id": table.current_schema_id()}),
        json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": table.last_column_id()}),
        json!({"type": "assert-default-spec-id", "default-spec-id": table.default_partition_spec_id()}),
    ]
}

/// The requirements and the updates that create a staged table.
fn creation(table: &TableMetadata) -> (Vec<Value>, Vec<Value>) {
    let updates = vec![
        json!({"action": "assign-uuid", "uuid": table.uuid()}),
        json!({"action": "upgrade-format-version", "format-version": table.format_version()}),
        json!({"action": "add-schema", "schema": **table.current_schema()}),
        json!({"action": "set-current-schema", "schema-id": LAST_ADDED}),
        json!({"action": "add-spec", "spec": **table.default_partition_spec()}),
        json!({"action": "set-default-spec", "spec-id": LAST_ADDED}),
        json!({"action": "add-sort-order", "sort-order": **table.default_sort_order()}),
        json!({"action": "set-default-sort-order", "sort-order-id": LAST_ADDED}),
        json!({"action": "set-location", "location": table.location()}),
        json!({"action": "set-properties", "updates": table.properties()}),
    ];
    (vec![json!({"type": "assert-create"})], updates)
}
