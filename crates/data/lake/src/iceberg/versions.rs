//! The snapshots of an Iceberg table, and their times.

use iceberg::spec::{SnapshotRef, TableMetadata};
use serde_json::json;
use tidewater_types::{Failure, Moment};

use crate::HistoryEntry;
use crate::description::{parse_time_ms, time_text};

/// In a summary, this names a statement that Iceberg has no operation for.
pub(super) const OPERATION_KEY: &str = "tidewater.operation";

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
    let mut log = table.history().to_vec();
    // RESTORE passes through the old snapshot on its way to the new one.
    log.dedup_by(|later, earlier| {
        let is_passed = later.timestamp_ms == earlier.timestamp_ms
            && table.history().iter().filter(|it| it.snapshot_id == earlier.snapshot_id).count() > 1;
        if is_passed {
            std::mem::swap(later, earlier);
        }
        is_passed
    });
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
    log.iter().rev().filter_map(entry).take(limit).collect()
}
