//! Records whether a commit may have reached the storage. The kernel's errors do not show that.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use arrow::array::{RecordBatch, StringArray};
use delta_kernel::actions::{LOG_METADATA_SCHEMA, LOG_PROTOCOL_SCHEMA, Protocol};
use delta_kernel::committer::{
    CommitMetadata, CommitResponse, Committer, FileSystemCommitter, PublishMetadata,
};
use delta_kernel::engine::arrow_data::ArrowEngineData;
use delta_kernel::expressions::ColumnName;
use delta_kernel::schema::SchemaRef;
use delta_kernel::{Engine, FilteredEngineData, KernelResult, KernelResultIterator};
use serde_json::{Value, json};

/// Actions of one kind, as lines of JSON.
type Actions = (SchemaRef, Vec<String>);

/// A [`FileSystemCommitter`] that counts the puts that it has begun. Clones share the count.
#[derive(Clone, Default)]
pub(super) struct CountingCommitter {
    puts: Arc<AtomicUsize>,
    is_dry_run: bool,
    /// The kernel has no calls for these. They take the place of its own actions of the same kind.
    added: Arc<Mutex<Vec<Actions>>>,
}

impl CountingCommitter {
    /// Returns one that writes nothing, and reports a conflict instead.
    pub fn dry_run() -> Self {
        Self { is_dry_run: true, ..Self::default() }
    }

    pub fn set_protocol(&self, protocol: Protocol) {
        self.add_actions(LOG_PROTOCOL_SCHEMA.clone(), vec![json!({ "protocol": protocol }).to_string()]);
    }

    pub fn set_metadata(&self, metadata: Value) {
        self.add_actions(LOG_METADATA_SCHEMA.clone(), vec![json!({ "metaData": metadata }).to_string()]);
    }

    pub fn add_actions(&self, schema: SchemaRef, lines: Vec<String>) {
        self.added.lock().expect("a panic ends the process").push((schema, lines));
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
        let added = std::mem::take(&mut *self.added.lock().expect("a panic ends the process"));
        for kind in added.iter().flat_map(|(schema, _)| schema.fields()) {
            actions.retain(|it| !it.data().has_field(&ColumnName::new([kind.name()])));
        }
        for (schema, lines) in added {
            let json = ArrowEngineData::new(RecordBatch::try_from_iter([(
                "json",
                Arc::new(StringArray::from(lines)) as _,
            )])?);
            actions.push(FilteredEngineData::with_all_rows_selected(
                engine.json_handler().parse_json(Box::new(json), schema)?,
            ));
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
