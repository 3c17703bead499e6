//! The snapshots of an Iceberg table, and their times.

use iceberg::spec::{SnapshotRef, TableMetadata};
use serde_json::json;
use tidewater_types::{Failure, Moment};

use crate::HistoryEntry;
use crate::description::{parse_time_ms, time_text};

/// In a summary, this names a statement that Iceberg has no operation for.
pub(super) const OPERATION_KEY: &str = "tidewater.operation";
/// In the summary of a RESTORE, this is the snapshot that was current before it.
pub(super) const RESTORED_FROM_KEY: &str = "tidewater.restored-from";

pub(super) fn snapshot_at<'a>(table: &'a TableMetadata, moment: &Moment) -> Result<&'a SnapshotRef, String> {
    match moment {
        Moment::Version(reference) => {
            let found =
                table.snapshot_for_ref(reference).or_else(|| table.snapshot_by_id(reference.parse().ok()?));
            found.ok_or_else(|| format!("has no snapshot, tag or branch {reference}"))
        }
        Moment::Time(text) => {
            let time_ms = parse_time_ms(text)
                .map_err(|Failure { message, .. }| format!("cannot be read: {message}"))?;
            let entry = table.history().iter().rfind(|entry| entry.timestamp_ms <= time_ms);
            entry.and_then(|entry| table.snapshot_by_id(entry.snapshot_id)).ok_or_else(|| {
                let first = table.history().first().map_or(String::new(), |it| {
                    format!(": its history begins at {}", time_text(it.timestamp_ms))
                });
                format!("has no snapshot as of {}{first}", time_text(time_ms))
            })
        }
    }
}

/// Returns the times at which the main branch has moved, the latest first. A rollback repeats a snapshot.
pub(super) fn history(table: &TableMetadata, limit: usize) -> Vec<HistoryEntry> {
    let log = table.history();
    // RESTORE passes through the old snapshot on its way to the new one, unless that is the current one.
    let is_passed = |at: usize| {
        let next = log.get(at + 1).and_then(|it| table.snapshot_by_id(it.snapshot_id));
        let Some(restore) = next.filter(|it| it.parent_snapshot_id() == Some(log[at].snapshot_id)) else {
            return false;
        };
        let summary = &restore.summary().additional_properties;
        let has_earlier_entry = |id| log[..at].iter().any(|it| it.snapshot_id == id);
        summary.get(OPERATION_KEY).is_some_and(|it| it == "RESTORE")
            && !has_earlier_entry(restore.snapshot_id())
            && match summary.get(RESTORED_FROM_KEY) {
                Some(id) => *id != log[at].snapshot_id.to_string(),
                None => has_earlier_entry(log[at].snapshot_id),
            }
    };
    let entry = |logged: &iceberg::spec::SnapshotLog| {
        let summary = table.snapshot_by_id(logged.snapshot_id)?.summary();
        let text = |key: &str| summary.additional_properties.get(key).cloned();
        Some(HistoryEntry {
            version: logged.snapshot_id,
            time_ms: logged.timestamp_ms,
            operation: text(OPERATION_KEY).or(Some(summary.operation.as_str().to_uppercase())),
            engine: text("engine-name"),
            details: json!(summary).to_string(),
        })
    };
    (0..log.len()).rev().filter(|&at| !is_passed(at)).filter_map(|at| entry(&log[at])).take(limit).collect()
}
