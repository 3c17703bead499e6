//! Records whether a commit may have reached the storage. The kernel's errors do not show that.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::{RecordBatch, StringArray};
use delta_kernel::actions::{LOG_PROTOCOL_SCHEMA, Protocol};
use delta_kernel::committer::{
    CommitMetadata, CommitResponse, Committer, FileSystemCommitter, PublishMetadata,
};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::{Engine, FilteredEngineData, KernelResult, KernelResultIterator};

/// A [`FileSystemCommitter`] that counts the puts that it has begun. Clones share the count.
#[derive(Clone, Default)]
pub(super) struct CountingCommitter {
    puts: Arc<AtomicUsize>,
    is_dry_run: bool,
    protocol: Arc<OnceLock<Protocol>>,
}

impl CountingCommitter {
    /// Returns one that writes nothing, and reports a conflict instead.
    pub fn dry_run() -> Self {
        Self { is_dry_run: true, ..Self::default() }
    }

    /// Makes the commit change the table's protocol, for which the kernel has no call.
    pub fn set_protocol(&self, protocol: Protocol) {
        self.protocol.set(protocol).expect("a committer serves one transaction");
    }

    pub fn puts(&self) -> usize {
        self.puts.load(Ordering::SeqCst)
    }
}

impl Committer for CountingCommitter {
    fn commit(
        &self,
        engine: &dyn Engine,
        actions: KernelResultIterator<'_, FilteredEngineData>,
        metadata: CommitMetadata,
    ) -> KernelResult<CommitResponse> {
        // The kernel builds the actions lazily, and one that is invalid must not count as a put.
        let mut actions = actions.collect::<KernelResult<Vec<_>>>()?;
        if let Some(protocol) = self.protocol.get() {
            let json = StringArray::from(vec![serde_json::json!({ "protocol": protocol }).to_string()]);
            let json = ArrowEngineData::new(RecordBatch::try_from_iter([("json", Arc::new(json) as _)])?);
            let action = engine.json_handler().parse_json(Box::new(json), LOG_PROTOCOL_SCHEMA.clone())?;
            actions.push(FilteredEngineData::with_all_rows_selected(action));
        }
        if self.is_dry_run {
            return Ok(CommitResponse::Conflict { version: metadata.version() });
        }
        self.puts.fetch_add(1, Ordering::SeqCst);
        FileSystemCommitter::new().commit(engine, Box::new(actions.into_iter().map(Ok)), metadata)
    }

    fn is_catalog_committer(&self) -> bool {
        false
    }

    fn publish(&self, engine: &dyn Engine, metadata: PublishMetadata) -> KernelResult<()> {
        FileSystemCommitter::new().publish(engine, metadata)
    }
}
