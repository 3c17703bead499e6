//! Iceberg's part of a [swap of files](crate::change): one snapshot, which a REST catalog commits if the main branch has not moved.
//!
//! A snapshot's summary has the id of its commit. Snapshots expire, so the ids of requests are kept in a property of the table too.

use std::collections::HashMap;
use std::sync::Arc;

use iceberg::spec::{FormatVersion, MAIN_BRANCH, Operation, TableMetadata};
use serde_json::{Value, json};
use tidewater_datasource::AllowedPaths;
use tidewater_types::{Failure, TableOperation};

use super::new_snapshot::NewSnapshot;
use super::rest::{CommitReply, RestTable};
use super::schema::NAME_MAPPING;
use super::written_schema;
use crate::change::SwapTarget;
use crate::commit::{CommitRecord, Position, Reply, SentCommit, TableHistory};
use crate::{ChangeIntent, FileSwap, LakeLayout, storage};

/// Both in a summary and among the properties, this is a list like `ID=DIGEST,ID=DIGEST`, with the latest first.
const COMMITS_KEY: &str = "tidewater.commits";
/// Each takes about 50 bytes in every later metadata file.
const MAX_REMEMBERED_REQUESTS: usize = 1000;
/// Marks an append whose rows were computed from the table.
const READS_TABLE_KEY: &str = "tidewater.reads-table";

#[derive(Clone)]
pub struct IcebergWriter {
    catalog: RestTable,
    allowed: AllowedPaths,
    current: Option<Arc<TableMetadata>>,
    /// What a new table will be.
    staged: Option<Arc<TableMetadata>>,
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
        }
        .reopened()
    }

    pub(crate) fn exists(&self) -> bool {
        self.current.is_some()
    }

    fn metadata(&self) -> &TableMetadata {
        self.current.as_ref().or(self.staged.as_ref()).expect("the change has been prepared")
    }

    pub(crate) fn data_location(&self) -> String {
        self.location_of("data")
    }

    fn location_of(&self, kind: &str) -> String {
        let table = self.metadata();
        match table.properties().get(&format!("write.{kind}.path")) {
            Some(location) => location.trim_end_matches('/').into(),
            None => format!("{}/{kind}", table.location().trim_end_matches('/')),
        }
    }

    fn refuse(&self, why: &str) -> Failure {
        Failure::invalid(format!("the Iceberg table {} {why}", self.catalog.name))
    }
}

impl TableHistory for IcebergWriter {
    const CAN_BE_RENAMED: bool = true;

    fn reopened(&self) -> Result<Self, Failure> {
        Ok(Self { current: self.catalog.load(None)?, ..self.clone() })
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
        let table = self.metadata();
        if table.format_version() != FormatVersion::V2 {
            return Err(self.refuse(&format!(
                "has format version {}, and Tidewater can change only version 2",
                table.format_version() as u8
            )));
        } else if table.properties().contains_key("encryption.key-id") {
            return Err(self.refuse("is encrypted, which is not supported"));
        }
        for location in [self.data_location(), self.location_of("metadata")] {
            self.allowed.check(storage::normalize(&location)?)?;
        }
        if intent.operation == TableOperation::AddColumns {
            written_schema::with_columns(table, &intent.columns)
                .and_then(|schema| written_schema::extended_name_mapping(table, &schema))
                .map_err(|why| self.refuse(&why))?;
        }
        written_schema::layout(table, intent).map_err(|why| self.refuse(&why))
    }

    fn has_only_appends_since(&self, read: Option<i64>, operation: TableOperation) -> bool {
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
                return false;
            }
            id = snapshot.parent_snapshot_id();
        }
        id == read
    }

    fn send_swap(&self, swap: &FileSwap, opened: &Self) -> Result<Reply, Failure> {
        let table = self.metadata();
        let record = format!("{}={}", swap.id, swap.digest);
        let mut snapshot = NewSnapshot::new(table, self.location_of("metadata"), &self.allowed)
            .write(swap, &opened.data_location())?;
        snapshot["summary"][COMMITS_KEY] = record.as_str().into();
        if swap.reads_table {
            snapshot["summary"][READS_TABLE_KEY] = "true".into();
        }
        let (requirements, mut updates) =
            if self.exists() { (unchanged(table), Vec::new()) } else { creation(table) };
        if swap.intent.operation == TableOperation::AddColumns {
            let schema =
                written_schema::with_columns(table, &swap.intent.columns).map_err(|why| self.refuse(&why))?;
            snapshot["schema-id"] = schema["schema-id"].clone();
            if let Some(mapping) =
                written_schema::extended_name_mapping(table, &schema).map_err(|why| self.refuse(&why))?
            {
                updates.push(json!({"action": "set-properties", "updates": {NAME_MAPPING: mapping}}));
            }
            updates.extend([
                json!({"action": "add-schema", "schema": schema}),
                json!({"action": "set-current-schema", "schema-id": LAST_ADDED}),
            ]);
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
        updates.extend([json!({"action": "add-snapshot", "snapshot": snapshot}), branch]);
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
        Ok(match self.catalog.commit(&json!({"requirements": requirements, "updates": updates}), id)? {
            CommitReply::Confirmed => Reply::Confirmed,
            CommitReply::Conflict => Reply::Conflict(sent(false)),
            CommitReply::Refused(failure) => Reply::Refused(sent(false), failure),
            CommitReply::Unconfirmed(failure) => Reply::Failed(sent(true), failure),
        })
    }
}

fn digest_in(properties: &HashMap<String, String>, id: &str) -> Option<i64> {
    let mut records = properties.get(COMMITS_KEY)?.split(',');
    records.find_map(|record| record.strip_prefix(id)?.strip_prefix('=')?.parse().ok())
}

/// DELETE, UPDATE and MERGE each have a level of isolation, which is serializable by default. The other operations have none,
/// and are serializable if the table asks for that by name.
fn is_serializable(table: &TableMetadata, operation: TableOperation) -> bool {
    let setting = |command: &str| {
        let level = table.properties().get(&format!("write.{command}.isolation-level"));
        level.map(|level| !level.eq_ignore_ascii_case("snapshot"))
    };
    match operation {
        TableOperation::Delete => setting("delete").unwrap_or(true),
        TableOperation::Update => setting("update").unwrap_or(true),
        TableOperation::Merge => setting("merge").unwrap_or(true),
        _ => ["delete", "update", "merge"].map(setting).contains(&Some(true)),
    }
}

/// In an update, this id stands for what an earlier update of the same commit has added.
const LAST_ADDED: i32 = -1;

fn unchanged(table: &TableMetadata) -> Vec<Value> {
    vec![
        json!({"type": "assert-table-uuid", "uuid": table.uuid()}),
        json!({"type": "assert-ref-snapshot-id", "ref": MAIN_BRANCH, "snapshot-id": table.current_snapshot_id()}),
        json!({"type": "assert-current-schema-id", "current-schema-id": table.current_schema_id()}),
        json!({"type": "assert-last-assigned-field-id", "last-assigned-field-id": table.last_column_id()}),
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
