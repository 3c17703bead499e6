//! Looks for a commit in a Delta table's log. A commit's id is in its `txn` action, whose version is the digest.

use tidewater_types::Failure;

use super::DeltaWriter;
use super::features::without_unused_features;
use super::read::uuid_of;
use crate::commit::{CommitRecord, Position, TableHistory};

impl TableHistory for DeltaWriter {
    fn reopened(&self) -> Result<Self, Failure> {
        let snapshot = self.table.latest_snapshot()?.map(without_unused_features).transpose();
        let snapshot = snapshot.map_err(|error| self.table.failure(error))?;
        let is_dropped = snapshot.as_ref().map_or(Ok(false), |it| self.table.is_dropped(it))?;
        Ok(Self { snapshot, is_dropped, ..self.clone() })
    }

    fn uuid(&self) -> Option<String> {
        self.snapshot.as_ref().map(uuid_of)
    }

    fn recorded(&self, id: &str) -> Result<Option<i64>, Failure> {
        self.transaction_version(id)
    }

    fn commit_at(&self, position: i64, record: CommitRecord) -> Result<Position, Failure> {
        if self.next_version() <= position {
            return Ok(Position::Free);
        }
        let is_own = self.table.has_recorded(position as u64, record)?;
        Ok(if is_own { Position::OwnCommit } else { Position::OtherCommit })
    }
}
