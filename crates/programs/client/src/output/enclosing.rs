//! The tables of which an output folder is a partition, such as `t` and `t/month=1` for `t/month=1/day=2`.
//!
//! A write to a partition's own path is a write to those tables too. So it finishes their interrupted replacements, which would
//! otherwise undo it later, and holds their locks while it exchanges anything.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use tidewater_datasource::INTENT_RECORD;

use super::intent;
use super::past_partitions::PastPartitions;
use super::receipts::{TableLock, if_found};
use super::replace::still_half_replaced;
use crate::{Error, Result};

#[derive(Clone, Debug)]
pub(super) struct EnclosingTables {
    /// The output's absolute path as it was given, and with its links resolved. A link may lead into a table, or out of one.
    paths: [PathBuf; 2],
}

impl EnclosingTables {
    pub fn of(given: &Path, resolved: &Path) -> io::Result<Self> {
        Ok(Self { paths: [std::path::absolute(given)?, resolved.into()] })
    }

    /// Those that exist, with each before the ones inside it. All clients lock them in this order.
    fn list(&self) -> Result<BTreeSet<PathBuf>> {
        let is_partition = |it: &&Path| it.file_name().is_some_and(|it| it.to_string_lossy().contains('='));
        let mut tables = BTreeSet::new();
        for path in &self.paths {
            for table in path.ancestors().take_while(is_partition).filter_map(Path::parent) {
                tables.extend(if_found(table.canonicalize()).map_err(|error| Error::local(table, error))?);
            }
        }
        tables.remove(&self.paths[1]);
        Ok(tables)
    }

    /// Comes before the rename that publishes a new folder. That needs no lock, since it fails if the folder has rows by then.
    pub fn finish_replacements(&self) -> Result<()> {
        self.list()?.iter().try_for_each(|table| finish_replacement(table))
    }

    pub fn lock(&self) -> Result<Vec<TableLock>> {
        let mut locks = Vec::new();
        for table in self.list()? {
            match TableLock::acquire(&table) {
                // A user may have been given only one partition.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => finish_replacement(&table)?,
                lock => {
                    let lock = lock.map_err(|error| Error::local(&table, error))?;
                    finish_locked(&lock)?;
                    locks.push(lock);
                }
            }
        }
        Ok(locks)
    }

    pub fn forget_past_partitions(&self) -> Result<()> {
        self.list()?
            .iter()
            .try_for_each(|it| PastPartitions::forget(it).map_err(|error| Error::local(it, error)))
    }
}

/// Takes the table's lock only if it has an intent record. The path has no links.
pub(super) fn finish_replacement(table: &Path) -> Result<()> {
    let failed = |error| Error::local(table, error);
    if !table.join(INTENT_RECORD).try_exists().map_err(failed)? {
        return Ok(());
    }
    finish_locked(&TableLock::acquire(table).map_err(failed)?)
}

fn finish_locked(lock: &TableLock) -> Result<()> {
    let left = intent::finish_if_interrupted(lock).map_err(|error| Error::local(lock.table(), error))?;
    left.partitions.first().map_or(Ok(()), |it| Err(still_half_replaced(lock.table(), &left, it).into()))
}
