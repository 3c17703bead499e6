//! Reads the bounds and the counts of NULLs of new data files from their footers, for the table's metadata.

use std::error::Error;

use arrow::array::{Array, ArrayRef, Int64Array, new_null_array};
use arrow::compute::{SortOptions, cast, concat, sort_limit};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, TimeUnit};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::arrow::parquet_to_arrow_schema;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataReader};
use tidewater_datasource::{AllowedPaths, parallel_map_with};
use tidewater_types::{Failure, FailureKind};

use crate::delta::DataFile;
use crate::{LakeLayout, storage};

/// As in Iceberg's default. Delta's is 32, which its commit applies.
const MAX_COLUMNS: usize = 100;
const TAIL_BYTES: u64 = 32 << 10;
/// The length of the footer, and the magic number.
const TRAILER_BYTES: usize = 8;
/// An array of one value takes far more memory than its value, so those of this many files are joined at a time.
const FILES_PER_BATCH: usize = 256;

pub struct WrittenStatistics(pub(crate) Vec<ColumnStatistics>);

/// Each array has a row for each file, which is NULL where nothing is known.
pub(crate) struct ColumnStatistics {
    pub field: FieldRef,
    pub minima: ArrayRef,
    pub maxima: ArrayRef,
    pub null_counts: ArrayRef,
}

impl WrittenStatistics {
    /// The paths of the files are relative to `folder`.
    pub fn read(folder: &str, files: &[DataFile], layout: &LakeLayout) -> Result<Self, Failure> {
        let is_stored =
            |field: &&FieldRef| !field.data_type().is_nested() && !layout.partition_by.contains(field.name());
        let fields = Vec::from_iter(layout.schema.fields().iter().filter(is_stored).take(MAX_COLUMNS));
        let of_file = |file: &DataFile, (): &mut ()| {
            let path = format!("{}/{}", folder.trim_end_matches('/'), file.path);
            let summarize = || {
                let footer = read_footer(&path, file.size)?;
                let stored = parquet_to_arrow_schema(footer.file_metadata().schema_descr(), None)?;
                fields
                    .iter()
                    .map(|field| ColumnStatistics::of(field, &footer, &stored))
                    .collect::<Result<Vec<_>, _>>()
            };
            summarize()
                .map_err(|error| Failure::new(FailureKind::Faults, format!("the footer of {path}: {error}")))
        };
        let join = |parts: Vec<Vec<ColumnStatistics>>| {
            Vec::from_iter(
                fields
                    .iter()
                    .enumerate()
                    .map(|(at, field)| ColumnStatistics::join(field, parts.iter().map(|it| &it[at]))),
            )
        };
        let batches =
            files.chunks(FILES_PER_BATCH).map(|batch| parallel_map_with(batch, || (), of_file).map(join));
        let batches = batches.collect::<Result<Vec<_>, _>>()?;
        Ok(Self(if batches.is_empty() { Vec::new() } else { join(batches) }))
    }
}

pub(crate) fn read_footer(path: &str, size: u64) -> Result<ParquetMetaData, Box<dyn Error>> {
    let tail = |bytes: u64| {
        storage::read(&AllowedPaths::unrestricted(), path, Some(size.saturating_sub(bytes)..size))
    };
    let mut bytes = tail(TAIL_BYTES)?;
    let &[a, b, c, d, ..] = bytes.last_chunk::<TRAILER_BYTES>().ok_or("the file is too short")?;
    let length = u32::from_le_bytes([a, b, c, d]) as usize + TRAILER_BYTES;
    if length > bytes.len() {
        bytes = tail(length as u64)?;
    }
    let start = bytes.len().checked_sub(length).ok_or("the file is too short")?;
    Ok(ParquetMetaDataReader::decode_metadata(&bytes[start..bytes.len() - TRAILER_BYTES])?)
}

impl ColumnStatistics {
    fn of(field: &FieldRef, footer: &ParquetMetaData, stored: &Schema) -> Result<Self, Box<dyn Error>> {
        let converter =
            StatisticsConverter::try_new(field.name(), stored, footer.file_metadata().schema_descr())?;
        let converter = converter.with_missing_null_counts_as_zero(false);
        let groups = footer.row_groups();
        let nulls = converter.row_group_null_counts(groups)?;
        let has_only_nulls =
            |group: usize| nulls.is_valid(group) && nulls.value(group) as i64 == groups[group].num_rows();
        let extreme = |bounds: ArrayRef, descending| {
            let is_complete = (0..groups.len()).all(|group| bounds.is_valid(group) || has_only_nulls(group));
            match is_complete && !groups.is_empty() && has_bounds(field) {
                true => cast(
                    &sort_limit(&bounds, Some(SortOptions { descending, nulls_first: false }), Some(1))?,
                    field.data_type(),
                ),
                false => Ok(new_null_array(field.data_type(), 1)),
            }
        };
        Ok(Self {
            field: field.clone(),
            minima: extreme(converter.row_group_mins(groups)?, false)?,
            maxima: extreme(converter.row_group_maxes(groups)?, true)?,
            null_counts: std::sync::Arc::new(Int64Array::from(vec![
                nulls.iter().sum::<Option<u64>>().map(|it| it as i64),
            ])),
        })
    }

    fn join<'a>(field: &FieldRef, parts: impl Iterator<Item = &'a Self> + Clone) -> Self {
        let all = |pick: fn(&Self) -> &dyn Array| {
            concat(&Vec::from_iter(parts.clone().map(pick))).expect("the parts have one type")
        };
        Self {
            field: field.clone(),
            minima: all(|it| &it.minima),
            maxima: all(|it| &it.maxima),
            null_counts: all(|it| &it.null_counts),
        }
    }
}

/// The bounds of floats leave out NaN, which readers take for the greatest.
pub(crate) fn has_bounds(field: &Field) -> bool {
    use DataType::{Boolean, Date32, Decimal128, Timestamp, Utf8};
    field.data_type().is_signed_integer()
        || matches!(
            field.data_type(),
            Boolean | Utf8 | Date32 | Decimal128(..) | Timestamp(TimeUnit::Microsecond, _)
        )
}
