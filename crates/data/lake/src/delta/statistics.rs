//! The bounds of a Delta table's files, from the JSON statistics in its log.
//!
//! A file that is pruned by mistake gives a wrong answer and no error, so the bounds are widened or ignored wherever
//! writers lose precision:
//!
//! - Timestamps are truncated to milliseconds, so the maximum is raised by one.
//! - Delta 3 writes them in the session's zone, without the seconds of its offset. So early ones are widened by a minute.
//! - Strings may be truncated, so the maximum is raised above every string that starts with it.
//! - A footer may lack the bounds of a row group with a string of over 4 KiB, which `deltalake` overlooks. So the bounds
//!   of strings are ignored for files that it may have converted, or has written through pyarrow.
//! - Some writers print decimals through a double, so those of more than 15 digits are ignored.
//! - Floats are ignored, because writers differ on NaN.

use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringArray, new_null_array};
use arrow::compute::concat;
use arrow::datatypes::{DataType, Int64Type, Schema, TimestampMicrosecondType};
use delta_kernel::engine::arrow_data::EngineDataArrowExt;
use delta_kernel::snapshot::SnapshotRef;
use serde_json::value::RawValue;
use tidewater_datasource::{FileStatistics, parallel_map_with, parse_value};
use tidewater_types::Failure;

use super::engine::DeltaEngine;
use super::read::may_be_converted;

const MICROSECONDS_PER_MILLISECOND: i64 = 1000;
const MICROSECONDS_PER_MINUTE: i64 = 60_000_000;
/// A file's time and its table's come from different clocks, which are taken to differ by less than a day.
const MAX_CLOCK_ERROR_MS: i64 = 86_400_000;
/// 1973-01-01 in microseconds since 1970. Since then every zone's offset has been a whole number of minutes.
const START_OF_WHOLE_OFFSETS: i64 = 94_694_400_000_000;

type JsonObject<'a> = HashMap<String, &'a RawValue>;

pub(super) struct DeltaStatistics {
    pub table: DeltaEngine,
    pub snapshot: SnapshotRef,
    /// The physical names on the path of each column.
    pub paths: HashMap<String, Vec<String>>,
}

impl fmt::Debug for DeltaStatistics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the statistics of {}", self.table.name)
    }
}

impl FileStatistics for DeltaStatistics {
    fn visit(
        &self,
        columns: &Schema,
        is_wanted: &(dyn Fn(&str) -> bool + Sync),
        visit: &mut dyn FnMut(&str, Vec<Option<ArrayRef>>),
    ) -> Result<(), Failure> {
        let failed = |error| self.table.failure(error);
        let has_strings = columns.fields().iter().any(|field| *field.data_type() == DataType::Utf8);
        let may_be_converted = has_strings && may_be_converted(&self.table)?;
        // A converted file is older than its table.
        let created = self.snapshot.table_configuration().metadata().created_time();
        let is_later = |modified: Option<i64>| {
            modified
                .zip(created)
                .is_some_and(|(modified, created)| modified.saturating_sub(created) > MAX_CLOCK_ERROR_MS)
        };
        let scan = self.snapshot.clone().scan_builder().without_row_transforms().build().map_err(failed)?;
        for batch in scan.scan_metadata(&*self.table.engine).map_err(failed)? {
            let batch = batch.and_then(|it| it.scan_files.apply_selection_vector()?.try_into_record_batch());
            let batch = batch.map_err(failed)?;
            let strings = |name| batch.column_by_name(name)?.as_string_opt::<i32>();
            let Some((paths, statistics)) = strings("path").zip(strings("stats")) else { continue };
            let times =
                batch.column_by_name("modificationTime").and_then(|it| it.as_primitive_opt::<Int64Type>());
            let Some(times) = times else { continue };
            let files = paths.iter().zip(statistics).zip(times);
            let files =
                Vec::from_iter(files.filter_map(|((path, json), modified)| Some((path?, json?, modified))));
            let bounds = parallel_map_with(
                &files,
                || (),
                |&(path, json, modified), ()| {
                    let name = self.table.locate(path)?;
                    let bounds_strings = is_numbered_part(&name) && (!may_be_converted || is_later(modified));
                    let bounds = || self.bounds(json, columns, bounds_strings);
                    Ok::<_, Failure>(is_wanted(&name).then(bounds).flatten().map(|it| (name, it)))
                },
            );
            bounds?.into_iter().flatten().for_each(|(name, bounds)| visit(&name, bounds));
        }
        Ok(())
    }
}

impl DeltaStatistics {
    fn bounds(&self, json: &str, columns: &Schema, bounds_strings: bool) -> Option<Vec<Option<ArrayRef>>> {
        let statistics: JsonObject = serde_json::from_str(json).ok()?;
        let section = |name: &str| serde_json::from_str::<JsonObject>(statistics.get(name)?.get()).ok();
        let (minima, maxima) = section("minValues").zip(section("maxValues"))?;
        let null_counts = section("nullCount").unwrap_or_default();
        let column_bounds = |name: &String, data_type: &DataType| {
            let path = self.paths.get(name).filter(|_| bounds_strings || *data_type != DataType::Utf8)?;
            let min =
                shift_early_instant(parse(lookup(&minima, path)?, data_type)?, -MICROSECONDS_PER_MINUTE);
            let max = raise(parse(lookup(&maxima, path)?, data_type)?)?;
            let max = shift_early_instant(max, MICROSECONDS_PER_MINUTE);
            let may_have_nulls = lookup(&null_counts, path) != Some("0");
            concat(&[&min, &max, &new_null_array(data_type, may_have_nulls.into())]).ok()
        };
        Some(columns.fields().iter().map(|field| column_bounds(field.name(), field.data_type())).collect())
    }
}

/// Whether a file is named like `part-00000-…`, as those of Spark, delta-rs and Tidewater are, and pyarrow's are not.
fn is_numbered_part(path: &str) -> bool {
    let name = path.rsplit('/').next().and_then(|name| name.strip_prefix("part-")?.split_once('-'));
    name.is_some_and(|(number, _)| number.len() >= "00000".len() && number.parse::<u64>().is_ok())
}

/// Returns the JSON text at a path of nested objects.
fn lookup<'a>(object: &JsonObject<'a>, path: &[String]) -> Option<&'a str> {
    let (name, rest) = path.split_first()?;
    let value = object.get(name)?.get();
    if rest.is_empty() { Some(value) } else { lookup(&serde_json::from_str(value).ok()?, rest) }
}

fn parse(json: &str, data_type: &DataType) -> Option<ArrayRef> {
    match *data_type {
        DataType::Utf8 | DataType::Date32 | DataType::Timestamp(..) => {
            parse_value(&serde_json::from_str::<String>(json).ok()?, data_type)
        }
        DataType::Decimal128(precision, _) if u32::from(precision) <= f64::DIGITS => {
            parse_value(json, data_type)
        }
        _ if data_type.is_integer() => parse_value(json, data_type),
        _ => None,
    }
}

/// Moves a bound of instants that may have been written with a truncated offset.
fn shift_early_instant(bound: ArrayRef, microseconds: i64) -> ArrayRef {
    if !matches!(bound.data_type(), DataType::Timestamp(_, Some(_))) {
        return bound;
    }
    let shift = |it: i64| if it < START_OF_WHOLE_OFFSETS { it.saturating_add(microseconds) } else { it };
    let shifted =
        bound.as_primitive::<TimestampMicrosecondType>().unary::<_, TimestampMicrosecondType>(shift);
    Arc::new(shifted.with_data_type(bound.data_type().clone()))
}

/// Returns an upper bound for the values that a recorded maximum may stand for.
fn raise(max: ArrayRef) -> Option<ArrayRef> {
    match max.data_type() {
        DataType::Timestamp(..) => {
            let times = max.as_primitive::<TimestampMicrosecondType>();
            let raised = times
                .unary::<_, TimestampMicrosecondType>(|it| it.saturating_add(MICROSECONDS_PER_MILLISECOND));
            Some(Arc::new(raised.with_data_type(max.data_type().clone())))
        }
        DataType::Utf8 => {
            let mut text = max.as_string::<i32>().value(0).to_owned();
            // Writers append one of these to a truncated maximum, in the belief that nothing sorts above it.
            // Older ones may also cut a surrogate pair in two, whose first half becomes `?`.
            while text.ends_with(['?', '\u{7F}', '\u{FFFD}', char::MAX]) {
                text.pop();
            }
            let last = (text.pop()?..=char::MAX).nth(1)?;
            text.push(last);
            Some(Arc::new(StringArray::from(vec![text])))
        }
        _ => Some(max),
    }
}
