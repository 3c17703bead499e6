//! Describes new files in the form that a transaction of the kernel takes.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, Int64Array, MapBuilder, MapFieldNames, RecordBatch, StringArray,
    StringBuilder, StructArray,
};
use arrow::compute::kernels::temporal::{DatePart, date_part};
use arrow::compute::nullif;
use arrow::datatypes::{DataType, Field, Int32Type};
use delta_kernel::expressions::ColumnName;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

use super::DataFile;
use super::layout::find_column;
use super::local_times::LocalTimes;
use crate::LakeLayout;
use crate::written_statistics::{ColumnStatistics, WrittenStatistics, has_bounds};

pub(super) struct NewFiles<'a> {
    pub layout: &'a LakeLayout,
    pub files: &'a [DataFile],
    pub statistics: &'a WrittenStatistics,
    pub local_times: LocalTimes,
}

impl NewFiles<'_> {
    /// The table's settings say which columns are `indexed`. An error says what the table would do with the files.
    pub fn actions(&self, indexed: &[ColumnName]) -> Result<RecordBatch, String> {
        let now_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let paths = self.files.iter().map(|file| uri_reference(&file.path));
        let columns: [(_, ArrayRef, _); 5] = [
            ("path", Arc::new(StringArray::from_iter_values(paths)), false),
            ("partitionValues", self.partition_values()?, false),
            ("size", self.numbers(|file| file.size), false),
            ("modificationTime", self.numbers(|_| now_ms), false),
            ("stats", self.statistics(indexed), true),
        ];
        Ok(RecordBatch::try_from_iter_with_nullable(columns).expect("each column has a row for each file"))
    }

    fn numbers(&self, number: impl Fn(&DataFile) -> u64) -> ArrayRef {
        Arc::new(Int64Array::from_iter_values(self.files.iter().map(|file| number(file) as i64)))
    }

    fn partition_values(&self) -> Result<ArrayRef, String> {
        let names = MapFieldNames { entry: "key_value".into(), key: "key".into(), value: "value".into() };
        let mut partitions = MapBuilder::new(Some(names), StringBuilder::new(), StringBuilder::new());
        for file in self.files {
            for (name, value) in self.layout.partition_by.iter().zip(&file.partition) {
                let column =
                    find_column(&self.layout.schema, name).expect("a layout has its partition columns");
                partitions.keys().append_value(name);
                partitions.values().append_option(match (value.as_deref(), column.data_type()) {
                    (Some(""), _) => return Err(format!("would read the empty string in \"{name}\" as NULL. Use nullif")),
                    (Some(time), DataType::Date32 | DataType::Timestamp(..)) if time.starts_with(['+', '-']) => {
                        return Err(format!(
                            "could not be read with the partition {name}={time}, whose year is not from 0 to 9999"
                        ));
                    }
                    (Some(time), DataType::Timestamp(_, zone)) => Some(match zone {
                        Some(_) => self.local_times.spelling(name, time)?.unwrap_or_else(|| logged_time(time, true)),
                        None => logged_time(time, false),
                    }),
                    _ => value.clone(),
                });
            }
            partitions.append(true).expect("each key has a value");
        }
        Ok(Arc::new(partitions.finish()))
    }

    fn statistics(&self, indexed: &[ColumnName]) -> ArrayRef {
        let columns =
            self.statistics.0.iter().filter(|it| indexed.contains(&ColumnName::new([it.field.name()])));
        let bounds = |pick: fn(&ColumnStatistics) -> &ArrayRef| {
            struct_of(
                columns
                    .clone()
                    .filter(|it| has_bounds(&it.field) && *it.field.data_type() != DataType::Boolean)
                    .map(|it| (it.field.name().as_str(), with_plain_years(pick(it)))),
            )
        };
        let parts = [
            ("numRecords", Some(self.numbers(|file| file.rows))),
            ("minValues", bounds(|it| &it.minima)),
            ("maxValues", bounds(|it| &it.maxima)),
            (
                "nullCount",
                struct_of(columns.clone().map(|it| (it.field.name().as_str(), it.null_counts.clone()))),
            ),
        ];
        struct_of(parts.into_iter().filter_map(|(name, part)| Some((name, part?)))).expect("there is a part")
    }
}

/// Spells a time as Spark does, some releases of which compare partition values as text.
fn logged_time(time: &str, is_instant: bool) -> String {
    let (seconds, decimals) = time.split_once('.').unwrap_or((time, ""));
    match decimals.trim_end_matches('0') {
        // Without a zone, a reader would assume its own.
        decimals if is_instant => format!("{}.{decimals:0<6}Z", seconds.replacen(' ', "T", 1)),
        "" => seconds.into(),
        decimals => format!("{seconds}.{decimals}"),
    }
}

/// Whether a path in the log is that of one of our files, and is escaped otherwise than [`uri_reference`] does.
pub(super) fn is_lost_by_vacuum(logged: &str) -> bool {
    logged.starts_with("tidewater-")
        && logged.contains('%')
        && uri_reference(&percent_decode_str(logged).decode_utf8_lossy()) != logged
}

/// Escapes exactly what Java's `URI` does. Spark's VACUUM compares paths as text, and deletes a file that is spelled otherwise.
fn uri_reference(path: &str) -> String {
    let spell = |letter: char| match letter {
        _ if "_-!.~'()*,;:$&+=/@".contains(letter) => letter.into(),
        '\u{80}'.. if !letter.is_control() && !letter.is_whitespace() => letter.into(),
        _ => utf8_percent_encode(&letter.to_string(), NON_ALPHANUMERIC).to_string(),
    };
    path.chars().map(spell).collect()
}

/// Returns `None` if there are no fields.
fn struct_of<'a>(fields: impl Iterator<Item = (&'a str, ArrayRef)>) -> Option<ArrayRef> {
    let fields = Vec::from_iter(
        fields.map(|(name, values)| (Arc::new(Field::new(name, values.data_type().clone(), true)), values)),
    );
    (!fields.is_empty()).then(|| Arc::new(StructArray::from(fields)) as _)
}

/// Drops the dates and times whose text readers cannot parse.
fn with_plain_years(bounds: &ArrayRef) -> ArrayRef {
    let Ok(years) = date_part(bounds, DatePart::Year) else { return bounds.clone() };
    let is_remote =
        years.as_primitive::<Int32Type>().iter().map(|year| Some(!matches!(year, Some(1..=9999))));
    nullif(bounds, &BooleanArray::from_iter(is_remote)).expect("the lengths are equal")
}
