//! The catalog that a worker's saved log describes, for recovery when no cluster is running.

use tidewater_consensus::{ConsensusEvent, PersistentState};
use tidewater_types::{Definition, FileId, JobId, TableManifest};

use crate::catalog::Catalog;
use crate::decode_from_log;
use crate::protocol::{CatalogVersion, WriteFilterPiece};

#[derive(Debug, Default)]
pub struct ReplayedCatalog(Catalog);

impl ReplayedCatalog {
    /// Applies the log up to `last_index`, whether or not it is known to be committed that far.
    pub fn new(saved: &PersistentState, last_index: u64) -> Self {
        let mut catalog = Catalog::default();
        saved.replay(last_index, |event| match event {
            ConsensusEvent::Restore(snapshot) => catalog = decode_from_log(&snapshot),
            ConsensusEvent::Membership(membership) => catalog.set_membership(membership),
            ConsensusEvent::Committed { index, command } => {
                catalog.apply(CatalogVersion(index), decode_from_log(&command), &mut Vec::new());
            }
            other => unreachable!("a replay does not deliver {other:?}"),
        });
        Self(catalog)
    }

    /// The current version of each named table, in the order of the names.
    pub fn tables(&self) -> impl Iterator<Item = (&str, CatalogVersion, TableManifest)> {
        let tables = &self.0.tables;
        tables.names().map(|(name, version)| {
            (name, version, tables.get(version).expect("a named version is never forgotten").manifest())
        })
    }

    /// The files of every version. They include those of inserts that are too old for [`Self::has_ended`] to know.
    pub fn files(&self) -> impl Iterator<Item = FileId> {
        self.0.tables.files().map(|(_, _, file)| file.id)
    }

    /// The views, macros, schemas and remembered tables, in the order of their names.
    pub fn definitions(&self) -> Vec<(String, Definition)> {
        self.0.definitions.matching(None)
    }

    /// A filter of every request id that has written something, or is closed.
    pub fn write_filter(&self) -> Vec<WriteFilterPiece> {
        self.0.jobs.write_filter()
    }

    pub fn has_table(&self, name: &str) -> bool {
        self.0.tables.named(name).is_some()
    }

    /// Whether this job or upload has begun and not ended.
    pub fn is_open(&self, job: JobId) -> bool {
        self.0.jobs.is_open(job)
    }

    /// Whether this job or upload is known to have ended, so that the catalog accounts for its files.
    pub fn has_ended(&self, job: JobId) -> bool {
        self.0.jobs.outcome(job).is_some() || self.0.tables.made_by(job).is_some()
    }
}
