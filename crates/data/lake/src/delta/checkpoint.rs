//! Writes checkpoints, without which each statement would read every commit that a table has ever had.

use std::sync::Arc;

use delta_kernel::checkpoint::LastCheckpointHintStats;
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::transaction::CommittedTransaction;
use delta_kernel::{KernelError, KernelResult};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;

use super::engine::DeltaEngine;

/// The commits from one checkpoint to the next, unless the table sets `delta.checkpointInterval`.
const DEFAULT_INTERVAL: u64 = 100;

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
        let checkpoint = snapshot.create_checkpoint_writer(engine)?;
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
