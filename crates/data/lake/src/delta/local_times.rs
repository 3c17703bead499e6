//! Partitions of instants whose log has a local time of their writer, without its zone.
//!
//! Only the option `writer_zone` makes an instant of such a time. A rewritten file keeps its spelling, since its writer
//! may compare partition values as text. For any other new file beside such times, no spelling suits every reader: that
//! writer overlooks a time with an offset, and a reader in another zone moves a time without. So the user must choose.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use arrow::array::timezone::Tz;
use arrow::compute::kernels::cast_utils::string_to_datetime;
use arrow::datatypes::DataType;
use delta_kernel::expressions::Scalar;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::schema::PrimitiveType;
use delta_kernel::snapshot::SnapshotRef;
use tidewater_datasource::TableSpec;
use tidewater_types::Failure;

use super::DeltaWriter;
use super::add_actions::NewFiles;
use super::layout::find_column;
use super::read::{is_from_delta_rs, is_in_unknown_zone};
use super::write::LiveFiles;
use crate::LakeLayout;

/// What a table's path says about its partition times.
#[derive(Clone, Copy, Default)]
pub(crate) struct TimeOptions {
    /// The zone of those that have no offset.
    pub writer_zone: Option<Tz>,
    /// How new files log theirs.
    spelling: Option<TimeSpelling>,
}

#[derive(Clone, Copy)]
enum TimeSpelling {
    Utc,
    Local(Tz),
}

impl TimeOptions {
    pub fn take_from(spec: &mut TableSpec) -> Result<Self, Failure> {
        let writer_zone =
            spec.take_parsed("writer_zone", "a time zone, such as UTC or Europe/Oslo", |it| it.parse().ok())?;
        let spelling =
            spec.take_parsed("partition_times", "utc, or local with a writer_zone", |it| match it {
                "utc" => Some(TimeSpelling::Utc),
                "local" => writer_zone.map(TimeSpelling::Local),
                _ => None,
            })?;
        Ok(Self { writer_zone, spelling })
    }
}

/// Spells a local time as an instant. As in Spark, a time that the clocks repeat is the earlier one.
pub(super) fn in_utc(value: &str, zone: Tz) -> Option<String> {
    let local = string_to_datetime(&"+00:00".parse::<Tz>().ok()?, value).ok()?.naive_utc();
    Some(format!("{}Z", local.and_local_timezone(zone).earliest()?.naive_utc()))
}

/// The reverse of [`in_utc`], in Spark's spelling. The later of a repeated time has none.
fn as_local_time(value: &str, zone: Tz) -> Option<String> {
    let instant = string_to_datetime(&"+00:00".parse::<Tz>().ok()?, value).ok()?;
    let local = instant.with_timezone(&zone).naive_local().format("%Y-%m-%d %H:%M:%S%.6f").to_string();
    let local = local.trim_end_matches('0').trim_end_matches('.');
    (microseconds(&in_utc(local, zone)?)? == instant.timestamp_micros()).then(|| local.into())
}

/// How a commit logs the instants of its files.
#[derive(Default)]
pub(super) struct LocalTimes {
    /// By column and instant, the local time of the files that it rewrites, or `None` if one of them has an offset.
    rewritten: BTreeMap<(String, i64), Option<String>>,
    stated: Option<TimeSpelling>,
}

impl LocalTimes {
    pub fn stated_by(options: TimeOptions) -> Self {
        Self { rewritten: BTreeMap::new(), stated: options.spelling }
    }

    /// Returns the local time to log for an instant, or `None` if it gets an offset.
    pub fn spelling(&self, column: &str, value: &str) -> Result<Option<String>, String> {
        match (self.rewritten(column, value), self.stated) {
            (Some(kept), _) => Ok(kept.clone()),
            (None, Some(TimeSpelling::Local(zone))) => as_local_time(value, zone).map(Some).ok_or_else(|| {
                format!(
                    "cannot have the partition {column}={value} UTC as a local time, which readers would take for another \
                     instant. Give partition_times=utc"
                )
            }),
            (None, _) => Ok(None),
        }
    }

    fn rewritten(&self, column: &str, value: &str) -> Option<&Option<String>> {
        self.rewritten.get(&(column.into(), microseconds(value)?))
    }
}

impl DeltaWriter {
    /// The spellings for a commit that rewrites these files.
    pub(super) fn local_times_of(
        &self,
        snapshot: &SnapshotRef,
        layout: &LakeLayout,
        files: &[ScanFile],
    ) -> Result<LocalTimes, Failure> {
        let mut times = LocalTimes::stated_by(self.times);
        let is_from_delta_rs = LazyCell::new(|| is_from_delta_rs(&self.table, snapshot));
        for (_, name) in partitions_of_instants(layout) {
            for value in files.iter().filter_map(|file| file.partition_values.get(name)) {
                if !is_in_unknown_zone(value, || is_from_delta_rs.clone())? {
                    times.rewritten.extend(microseconds(value).map(|time| ((name.clone(), time), None)));
                } else if let Some(zone) = self.times.writer_zone
                    && let Some(time) = in_utc(value, zone).as_deref().and_then(microseconds)
                {
                    times.rewritten.entry((name.clone(), time)).or_insert_with(|| Some(value.clone()));
                }
            }
        }
        Ok(times)
    }

    /// Names the Spark with a Delta before 3.3 that has made the table's first or its last commit, if one has.
    fn writer_of_local_times(&self, snapshot: &SnapshotRef) -> Result<Option<String>, Failure> {
        let is_old = |engine: &&str| {
            let release = || {
                let mut numbers =
                    engine.split_once("Delta-Lake/")?.1.split('.').map(|it| it.parse::<u32>().ok());
                Some((numbers.next()??, numbers.next()??))
            };
            release().is_some_and(|it| it < (3, 3))
        };
        let commits = [self.table.commit_info(snapshot.version())?, self.table.commit_info(0)?];
        Ok(commits.iter().filter_map(|info| info["engineInfo"].as_str()).find(is_old).map(String::from))
    }

    /// Refuses to choose the spelling of a new time if the table has local times in files that are not `overwritten`, or has no times
    /// yet and a writer that logs local ones.
    pub(super) fn check_local_times(
        &self,
        snapshot: &SnapshotRef,
        added: &NewFiles,
        overwritten: &LiveFiles,
    ) -> Result<(), Failure> {
        let is_from_delta_rs = LazyCell::new(|| is_from_delta_rs(&self.table, snapshot));
        for (position, name) in partitions_of_instants(added.layout) {
            let mut new = added.files.iter().filter_map(|file| file.partition[position].as_deref());
            if added.local_times.stated.is_some()
                || new.all(|it| added.local_times.rewritten(name, it).is_some())
            {
                continue;
            }
            let mut values = BTreeSet::new();
            let mut has_times = false;
            let collect = |file: &ScanFile| {
                has_times |= file.partition_values.get(name).is_some_and(|it| !it.is_empty());
                if !overwritten.contains_key(&file.path) {
                    values.extend(file.partition_values.get(name).cloned());
                }
                Ok(false)
            };
            self.select_files(snapshot, collect, drop).map_err(|error| self.table.failure(error))?;
            if !has_times && let Some(writer) = self.writer_of_local_times(snapshot)? {
                return Err(self.refuse(&format!(
                    "has been written by {writer}, which logs the times of \"{name}\" without an offset, and would keep those with \
                     one when it overwrites their partition. If it still does that, change the table in SQL, with a path such as \
                     PATH#writer_zone=UTC&partition_times=local. Otherwise give partition_times=utc for the first rows"
                )));
            }
            for time in &values {
                if !is_in_unknown_zone(time, || is_from_delta_rs.clone())? {
                    continue;
                }
                return Err(self.refuse(&format!(
                    "has the partition {name}={time}, and the log does not say in which time zone that was written, so no \
                     spelling of a new time suits every reader. If that writer still overwrites partitions, change the \
                     table in SQL, with a path such as PATH#writer_zone=UTC&partition_times=local. Otherwise give \
                     partition_times=utc, or first give all its times offsets, as --output needs, by INSERT OVERWRITE t \
                     SELECT * FROM t with PATH#writer_zone=UTC"
                )));
            }
        }
        Ok(())
    }
}

/// The partition columns that hold instants, with their positions among the partition columns.
fn partitions_of_instants(layout: &LakeLayout) -> impl Iterator<Item = (usize, &String)> {
    layout.partition_by.iter().enumerate().filter(|(_, name)| {
        let data_type = find_column(&layout.schema, name).map(|column| column.data_type());
        matches!(data_type, Some(DataType::Timestamp(_, Some(_))))
    })
}

/// Parses the partition value of an instant, as if a missing offset were zero.
fn microseconds(value: &str) -> Option<i64> {
    match PrimitiveType::Timestamp.parse_scalar(value) {
        Ok(Scalar::Timestamp(microseconds)) => Some(microseconds),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_instant_has_a_local_time_only_if_that_is_read_back_as_the_same_instant() {
        let in_oslo = |time| as_local_time(time, "Europe/Oslo".parse().unwrap());
        assert_eq!(in_oslo("2027-01-01 09:00:00").unwrap(), "2027-01-01 10:00:00");
        assert_eq!(in_oslo("2027-07-01 09:00:10.250").unwrap(), "2027-07-01 11:00:10.25");
        assert_eq!(in_oslo("2027-10-31 00:30:00").unwrap(), "2027-10-31 02:30:00");
        assert_eq!(in_oslo("2027-10-31 01:30:00"), None);
    }
}
