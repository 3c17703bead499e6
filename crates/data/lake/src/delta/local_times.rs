//! Partitions of instants whose log has a local time of their writer, without its zone.
//!
//! A session in UTC reads such a time as if it were in UTC. That is a guess, which must not reach the log for rows that are only copied.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use arrow::datatypes::DataType;
use delta_kernel::KernelResult;
use delta_kernel::expressions::Scalar;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::schema::PrimitiveType;
use delta_kernel::snapshot::SnapshotRef;
use tidewater_types::Failure;

use super::add_actions::NewFiles;
use super::layout::find_column;
use super::read::{is_from_delta_rs, is_in_unknown_zone};
use super::{DeltaCommit, DeltaWriter};

/// No time zone is further from UTC.
const MAX_OFFSET_US: i64 = 18 * 3600 * 1_000_000;

/// The local times of the files from which rows may have been copied, by their column and by what they were read as.
#[derive(Default)]
pub(super) struct LocalTimes(BTreeMap<(String, i64), String>);

impl LocalTimes {
    pub fn spelling(&self, column: &str, value: &str) -> Option<&String> {
        self.0.get(&(column.into(), microseconds(value)?))
    }
}

impl DeltaWriter {
    /// A column's values come from its `sources`, or else from any of the table's files. This refuses to put rows of a local time
    /// and rows of an instant into one file.
    pub(super) fn local_times_to_keep<'a>(
        &self,
        snapshot: &SnapshotRef,
        added: &NewFiles,
        sources: impl Fn(&String) -> Option<&'a [ScanFile]>,
    ) -> Result<LocalTimes, Failure> {
        let is_from_delta_rs = LazyCell::new(|| is_from_delta_rs(&self.table, snapshot));
        let mut kept = LocalTimes::default();
        for (position, name) in added.layout.partition_by.iter().enumerate() {
            let data_type = find_column(&added.layout.schema, name).map(|column| column.data_type());
            if !matches!(data_type, Some(DataType::Timestamp(_, Some(_)))) {
                continue;
            }
            let values = match sources(name) {
                Some(files) => {
                    files.iter().filter_map(|file| file.partition_values.get(name).cloned()).collect()
                }
                None => self.partition_values(snapshot, name).map_err(|error| self.table.failure(error))?,
            };
            let mut instants = BTreeSet::new();
            for value in &values {
                match microseconds(value) {
                    Some(time) if is_in_unknown_zone(value, || *is_from_delta_rs) => {
                        kept.0.insert((name.clone(), time), value.clone());
                    }
                    time => instants.extend(time),
                }
            }
            let is_mixed = |value: &&str| {
                kept.spelling(name, value).is_some()
                    && microseconds(value).is_some_and(|time| instants.contains(&time))
            };
            if let Some(time) =
                added.files.iter().filter_map(|file| file.partition[position].as_deref()).find(is_mixed)
            {
                return Err(self.refuse(&format!(
                    "has the partition {name}={time} both in UTC and in a time zone that the log does not name, so their \
                     rows cannot be rewritten together: rewrite that partition with the engine that wrote it"
                )));
            }
        }
        Ok(kept)
    }

    /// Outside UTC, refuses a commit that may or may not replace a partition, depending on the zone of its writer.
    pub(super) fn check_local_times(
        &self,
        snapshot: &SnapshotRef,
        commit: &DeltaCommit,
    ) -> Result<(), Failure> {
        for (position, name) in commit.layout.partition_by.iter().enumerate() {
            let data_type = find_column(&commit.layout.schema, name).map(|column| column.data_type());
            if commit.is_in_utc || !matches!(data_type, Some(DataType::Timestamp(_, Some(_)))) {
                continue;
            }
            let replaced = commit.files.iter().filter_map(|file| file.partition[position].as_deref());
            let replaced = BTreeSet::from_iter(replaced.filter_map(microseconds));
            let is_near = |time| replaced.range(time - MAX_OFFSET_US..=time + MAX_OFFSET_US).next().is_some();
            let values = self.partition_values(snapshot, name).map_err(|error| self.table.failure(error))?;
            let is_from_delta_rs = LazyCell::new(|| is_from_delta_rs(&self.table, snapshot));
            let mut local_times =
                values.iter().filter(|value| is_in_unknown_zone(value, || *is_from_delta_rs));
            if let Some(time) = local_times.find(|time| microseconds(time).is_some_and(is_near)) {
                return Err(self.refuse(&format!(
                    "has the partition {name}={time}, and the log does not say in which time zone that was written, \
                     so it may or may not be one to replace. Run the statement in UTC, where partitions keep the date \
                     and the hour that their writer saw, or copy the rows to a new table"
                )));
            }
        }
        Ok(())
    }

    fn partition_values(&self, snapshot: &SnapshotRef, column: &str) -> KernelResult<BTreeSet<String>> {
        let mut times = BTreeSet::new();
        for metadata in snapshot.clone().scan_builder().build()?.scan_metadata(&*self.table.engine)? {
            let files =
                metadata?.visit_scan_files(Vec::new(), |files: &mut Vec<ScanFile>, file| files.push(file))?;
            times.extend(files.into_iter().filter_map(|mut file| file.partition_values.remove(column)));
        }
        Ok(times)
    }
}

/// Parses the partition value of an instant, as if a missing offset were zero.
fn microseconds(value: &str) -> Option<i64> {
    match PrimitiveType::Timestamp.parse_scalar(value) {
        Ok(Scalar::Timestamp(microseconds)) => Some(microseconds),
        _ => None,
    }
}
