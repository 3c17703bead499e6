//! Records whether a commit may have reached the storage. The kernel's errors do not show that.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use delta_kernel::committer::{
    CommitMetadata, CommitResponse, Committer, FileSystemCommitter, PublishMetadata,
};
use delta_kernel::{Engine, FilteredEngineData, KernelResult, KernelResultIterator};

/// A [`FileSystemCommitter`] that counts the puts that it has begun. Clones share the count.
#[derive(Clone, Default)]
pub(super) struct CountingCommitter {
    puts: Arc<AtomicUsize>,
    is_dry_run: bool,
}

impl CountingCommitter {
    /// Returns one that writes nothing, and reports a conflict instead.
    pub fn dry_run() -> Self {
        Self { is_dry_run: true, ..Self::default() }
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
        let actions = actions.collect::<KernelResult<Vec<_>>>()?;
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
