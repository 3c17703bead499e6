//! Brings back a tag or a branch that was made just as VACUUM expired its snapshot.
//!
//! The protocol cannot make a commit depend on there being no new reference, and a catalog drops those of the snapshots that expire.
//! The metadata file before the expiry still has it, and no file of its snapshot is deleted before that has been looked at.

use std::collections::BTreeMap;

use iceberg::spec::{SnapshotRef, TableMetadata};
use serde_json::{Value, json};

/// Each expiry of ours gives this property a new value. Another engine's expiry may drop a reference on purpose.
pub(super) const EXPIRY_KEY: &str = "tidewater.expiry";

/// By name, each reference and its snapshot.
#[derive(Default)]
pub(super) struct LostReferences(pub BTreeMap<String, (Value, SnapshotRef)>);

pub(super) fn references(table: &TableMetadata) -> impl Iterator<Item = (String, Value)> + use<> {
    json!(table)["refs"].as_object().cloned().unwrap_or_default().into_iter()
}

impl LostReferences {
    /// Takes each version of the metadata in turn, with the one just before it if that is still there.
    pub fn follow(&mut self, before: Option<&TableMetadata>, after: &TableMetadata) {
        if let Some(before) = before
            && before.properties().get(EXPIRY_KEY) != after.properties().get(EXPIRY_KEY)
        {
            self.0.extend(references(before).filter_map(|(name, reference)| {
                let snapshot = before.snapshot_for_ref(&name)?.clone();
                Some((name, (reference, snapshot)))
            }));
        }
        self.0.retain(|name, _| after.snapshot_for_ref(name).is_none());
    }

    /// The updates that add one of them again. A catalog takes its snapshot only with a new sequence number and time. The snapshot's
    /// files keep their own numbers, so its rows are the same.
    pub fn next_repair(&self, table: &TableMetadata) -> Option<(&str, Vec<Value>)> {
        let (name, (reference, snapshot)) = self.0.first_key_value()?;
        let mut added = json!({
            "snapshot-id": snapshot.snapshot_id(),
            "sequence-number": table.next_sequence_number(),
            "timestamp-ms": crate::description::now_ms().max(table.last_updated_ms()),
            "manifest-list": snapshot.manifest_list(),
            "summary": snapshot.summary(),
        });
        snapshot.parent_snapshot_id().into_iter().for_each(|id| added["parent-snapshot-id"] = id.into());
        snapshot.schema_id().into_iter().for_each(|id| added["schema-id"] = id.into());
        let mut set = reference.clone();
        set["action"] = "set-snapshot-ref".into();
        set["ref-name"] = name.as_str().into();
        let is_missing = table.snapshot_by_id(snapshot.snapshot_id()).is_none();
        let add = is_missing.then(|| json!({"action": "add-snapshot", "snapshot": added}));
        Some((name, add.into_iter().chain([set]).collect()))
    }
}
