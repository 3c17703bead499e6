//! Partitions of instants whose log has a local time of their writer, without its zone.
//!
//! Only the option `writer_zone` makes an instant of such a time. A rewritten file keeps the spelling,
//! since its writer may compare partition values as text.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::DataType;
use delta_kernel::KernelResult;
use delta_kernel::expressions::Scalar;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::schema::PrimitiveType;
use delta_kernel::snapshot::SnapshotRef;
use tidewater_types::Failure;

use super::layout::find_column;
use super::read::{is_from_delta_rs, is_in_unknown_zone};
use super::{DeltaCommit, DeltaWriter};
use crate::LakeLayout;

/// No time zone is further from UTC.
const MAX_OFFSET_US: i64 = 18 * 3600 * 1_000_000;

/// Spells a local time as an instant. As in Spark, a time that the clocks repeat is the earlier one.
pub(super) fn in_utc(value: &str, zone: Tz) -> Option<String> {
    let local = string_to_datetime(&"+00:00".parse::<Tz>().ok()?, value).ok()?.naive_utc();
    Some(format!("{}Z", local.and_local_timezone(zone).earliest()?.naive_utc()))
}

/// By column and instant, the local time of some files, or `None` if one of them has an offset.
#[derive(Default)]
pub(super) struct LocalTimes(BTreeMap<(String, i64), Option<String>>);

impl LocalTimes {
    pub fn spelling(&self, column: &str, value: &str) -> Option<&String> {
        self.0.get(&(column.into(), microseconds(value)?))?.as_ref()
    }
}

impl DeltaWriter {
    pub(super) fn local_times_of(
        &self,
        snapshot: &SnapshotRef,
        layout: &LakeLayout,
        files: &[ScanFile],
    ) -> LocalTimes {
        let mut times = LocalTimes::default();
        let Some(zone) = self.writer_zone else { return times };
        let is_from_delta_rs = LazyCell::new(|| is_from_delta_rs(&self.table, snapshot));
        for name in &layout.partition_by {
            let data_type = find_column(&layout.schema, name).map(|column| column.data_type());
            if !matches!(data_type, Some(DataType::Timestamp(_, Some(_)))) {
                continue;
            }
            for value in files.iter().filter_map(|file| file.partition_values.get(name)) {
                if !is_in_unknown_zone(value, || *is_from_delta_rs) {
                    times.0.extend(microseconds(value).map(|time| ((name.clone(), time), None)));
                } else if let Some(time) = in_utc(value, zone).as_deref().and_then(microseconds) {
                    times.0.entry((name.clone(), time)).or_insert_with(|| Some(value.clone()));
                }
            }
        }
        times
    }

    /// Refuses a commit that may or may not replace a partition, depending on the zone of its writer.
    pub(super) fn check_local_times(
        &self,
        snapshot: &SnapshotRef,
        commit: &DeltaCommit,
    ) -> Result<(), Failure> {
        for (position, name) in commit.layout.partition_by.iter().enumerate() {
            let data_type = find_column(&commit.layout.schema, name).map(|column| column.data_type());
            if !matches!(data_type, Some(DataType::Timestamp(_, Some(_)))) {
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
                     so it may or may not be one to replace. First give its times offsets, by INSERT OVERWRITE t SELECT * \
                     FROM t with a path such as PATH#writer_zone=UTC"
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
