//! Writes checkpoints, without which each statement would read every commit that a table has ever had.

use std::sync::Arc;

use delta_kernel::checkpoint::LastCheckpointHintStats;
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::table_configuration::TableConfiguration;
use delta_kernel::transaction::CommittedTransaction;
use delta_kernel::{KernelError, KernelResult, Snapshot};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use super::engine::DeltaEngine;

/// The commits from one checkpoint to the next, unless the table sets `delta.checkpointInterval`.
const DEFAULT_INTERVAL: u64 = 100;
/// These say which actions are too old for a checkpoint.
const RETENTION_SETTINGS: [&str; 2] =
    ["delta.deletedFileRetentionDuration", "delta.setTransactionRetentionDuration"];

impl DeltaEngine {
    /// The file appears by one put, so no reader sees a part of it. Nothing is removed from the log.
    pub(super) fn write_checkpoint_if_due(&self, commit: &CommittedTransaction) -> KernelResult<()> {
        let interval = commit.post_commit_snapshot().and_then(|it| it.table_properties().checkpoint_interval);
        if commit.post_commit_stats().commits_since_checkpoint < interval.map_or(DEFAULT_INTERVAL, u64::from)
        {
            return Ok(());
        }
        let engine = &*self.engine;
        // The commit's own snapshot may lack some of the protocol's [features](super::features).
        let snapshot = self.snapshot_at(commit.commit_version()).map_err(KernelError::generic)?;
        // A checkpoint would lose the order of such a file's actions, and in time its removal.
        let mut live = Vec::new();
        for files in snapshot.clone().scan_builder().build()?.scan_metadata(engine)? {
            live = files?.visit_scan_files(live, |live, file| live.push(file.path))?;
        }
        if !self.superseded_spellings(&snapshot, &live).map_err(KernelError::generic)?.is_empty() {
            return Ok(());
        }
        let checkpoint = with_plain_settings(&snapshot)?.create_checkpoint_writer(engine)?;
        let actions = checkpoint.checkpoint_data(engine)?;
        let state = actions.state();
        let mut batches = actions.map(|it| it?.apply_selection_vector()?.try_into_record_batch());
        let first = batches.next().ok_or(KernelError::EmptyLog)??;
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let mut writer = ArrowWriter::try_new(Vec::new(), first.schema(), Some(properties))?;
        for batch in [Ok(first)].into_iter().chain(batches) {
            writer.write(&batch?)?;
        }
        let bytes = writer.into_inner()?;
        let state =
            Arc::into_inner(state).ok_or_else(|| KernelError::generic("the log is still being read"))?;
        let hint = LastCheckpointHintStats::from_reconciliation_state(state, bytes.len() as u64, 0)?;
        engine.storage_handler().put(&checkpoint.checkpoint_path()?, bytes.into(), false)?;
        checkpoint.finalize(engine, &hint)
    }
}

/// Spells out the settings that the kernel would take otherwise than Spark. Of periods, it understands only `interval N unit`.
fn with_plain_settings(snapshot: &Snapshot) -> KernelResult<Arc<Snapshot>> {
    let table = snapshot.table_configuration();
    let mut metadata = serde_json::to_value(table.metadata())?;
    for (key, value) in snapshot.metadata_configuration() {
        if let Some(key) = RETENTION_SETTINGS.iter().find(|it| it.eq_ignore_ascii_case(key)) {
            let seconds = interval_seconds(value)
                .ok_or_else(|| KernelError::generic(format!("{key} is not understood")))?;
            metadata["configuration"][key] = format!("interval {seconds} seconds").into();
        } else if key == "delta.checkpoint.writeStatsAsJson" && value == "false" {
            // Spark's default is true. With the kernel's, the checkpoint would have no statistics at all.
            let as_struct = &mut metadata["configuration"]["delta.checkpoint.writeStatsAsStruct"];
            *as_struct =
                (!as_struct.as_str().is_some_and(|it| it.eq_ignore_ascii_case("false"))).to_string().into();
        }
    }
    let metadata = serde_json::from_value(metadata)?;
    let table = TableConfiguration::try_new(
        metadata,
        table.protocol().clone(),
        table.table_root().clone(),
        table.version(),
    )?;
    Snapshot::new(snapshot.log_segment().clone(), table).map(Arc::new)
}

/// Parses an interval such as `30 days` or `INTERVAL 1 WEEK 12 HOURS`, and rounds it up.
pub(super) fn interval_seconds(text: &str) -> Option<u64> {
    let text = text.trim().to_lowercase();
    let words = Vec::from_iter(text.strip_prefix("interval ").unwrap_or(&text).split_whitespace());
    let part = |part: &[&str]| {
        let unit = match part.get(1)?.trim_end_matches('s') {
            "microsecond" => 1e-6,
            "millisecond" => 1e-3,
            "second" => 1.0,
            "minute" => 60.0,
            "hour" => 3600.0,
            "day" => 86_400.0,
            "week" => 604_800.0,
            _ => return None,
        };
        Some(part[0].parse::<f64>().ok()? * unit)
    };
    let seconds: f64 = words.chunks(2).map(part).sum::<Option<_>>()?;
    (!words.is_empty() && seconds >= 0.0).then_some(seconds.ceil() as u64)
}

#[test]
fn an_interval_is_understood_in_full_or_not_at_all() {
    let understood = ["30 days", "INTERVAL 1 WEEK 12 Hours", "interval 1.5 seconds", "1 day -1 hour"];
    assert_eq!(understood.map(interval_seconds), [2_592_000, 648_000, 2, 82_800].map(Some));
    assert_eq!(["", "30", "1 month", "1 day 2", "-1 day"].map(interval_seconds), [None; 5]);
}
