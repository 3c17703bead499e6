//! Checks that a change has written as many rows as its earlier jobs counted. Those jobs are separate queries, so a fault
//! in any of them would otherwise drop or repeat rows unnoticed.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidewater_datasource::{RowDeletes, parallel_map_with};
use tidewater_types::{Failure, InputFile};

use crate::written_statistics::read_footer;

#[derive(Clone, Serialize, Deserialize)]
pub struct RowBalance {
    pub removed_files: Vec<InputFile>,
    /// A MERGE counts its deleted rows together with its updated ones.
    pub deleted: RangeInclusive<u64>,
    pub inserted: u64,
}

impl RowBalance {
    /// It passes if a removed file's rows cannot be counted: the file has equality deletes, or a rival has replaced and purged it.
    pub fn check(&self, written: u64) -> Result<(), Failure> {
        let counts =
            parallel_map_with(&self.removed_files, || (), |file, ()| Ok::<_, Failure>(live_rows(file)))?;
        counts.into_iter().sum::<Option<u64>>().map_or(Ok(()), |removed| self.compare(removed, written))
    }

    fn compare(&self, removed: u64, written: u64) -> Result<(), Failure> {
        let Self { deleted, inserted, .. } = self;
        if (removed + inserted).checked_sub(written).is_some_and(|missing| deleted.contains(&missing)) {
            return Ok(());
        }
        Err(Failure::internal(format!(
            "the row counts of the change do not add up, so nothing was changed: it would replace {removed} rows by {written}, \
             but inserts {inserted} and deletes from {} to {}",
            deleted.start(),
            deleted.end()
        )))
    }
}

fn live_rows(file: &InputFile) -> Option<u64> {
    let deleted = RowDeletes::count(file)?;
    let footer = read_footer(&file.name(), file.size.0).ok()?;
    footer.row_groups().iter().map(|group| group.num_rows() as u64).sum::<u64>().checked_sub(deleted)
}

#[test]
fn one_row_too_many_or_too_few_is_refused() {
    let balance = RowBalance { removed_files: Vec::new(), deleted: 2..=3, inserted: 5 };
    assert_eq!(
        [11, 12, 13, 14, 16].map(|written| balance.compare(10, written).is_ok()),
        [false, true, true, false, false]
    );
    assert!(balance.check(3).is_ok() && balance.check(4).is_err());
}
