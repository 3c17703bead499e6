//! Finds the columns of a file that hold durations.
//!
//! Parquet has no type for a duration. It is stored as a plain INT64, and only the Arrow schema in the footer's
//! key-value metadata tells it from a BIGINT. That comes after all row groups, so it is read only when a table's schema
//! is inferred, and only from files that [`crate::ResultWriter`] may have written. A scan needs only the table's type.

use arrow::datatypes::{DataType, FieldRef};
use parquet::arrow::{ARROW_SCHEMA_META_KEY, parquet_to_arrow_schema};
use parquet::file::metadata::{KeyValue, ParquetMetaDataReader};
use tidewater_fileio::{ByteStream, RangeReader, Result, ScanMemory, corrupt};

use super::thrift::{FieldType, ThriftReader, short_bytes};

/// What Arrow's Rust library, and so our writer, calls the root of every schema.
const ARROW_SCHEMA_ROOT: &str = "arrow_schema";
/// The ids of two fields of Thrift's `FileMetaData`.
const SCHEMA: i64 = 2;
const KEY_VALUE_METADATA: i64 = 5;
/// An Arrow schema is held as text, as bytes and decoded.
const ARROW_SCHEMA_COPIES: usize = 3;

/// Returns the top-level columns that are durations. `footer` is positioned just after `encoded_schema`.
pub(super) fn find_durations(
    encoded_schema: &[u8],
    footer: &mut RangeReader,
    budget: &ScanMemory,
) -> Result<Vec<FieldRef>> {
    let schema = ParquetMetaDataReader::decode_schema(encoded_schema).map_err(corrupt)?;
    if schema.name() != ARROW_SCHEMA_ROOT || !skip_to_metadata(footer)? {
        return Ok(Vec::new());
    }
    let mut durations = Vec::new();
    for _ in 0..footer.list()?.0 {
        let mut key = None;
        footer.fields(|reader, id, kind| match (id, kind) {
            (1, FieldType::BINARY) => short_bytes(reader).map(|bytes| key = bytes),
            (2, FieldType::BINARY) if key.as_deref() == Some(ARROW_SCHEMA_META_KEY.as_bytes()) => {
                let length = reader.varint()? as u32 as usize;
                let _reserved = budget.reserve(ARROW_SCHEMA_COPIES * length, "an Arrow schema")?;
                let mut text = Vec::new();
                reader.append_to(&mut text, length)?;
                let entry = KeyValue::new(ARROW_SCHEMA_META_KEY.into(), String::from_utf8(text).ok());
                // An Arrow schema that does not fit the file is ignored, as most readers ignore any.
                if let Ok(arrow) = parquet_to_arrow_schema(&schema, Some(&vec![entry])) {
                    let fields = arrow.fields().iter().cloned();
                    durations
                        .extend(fields.filter(|field| matches!(field.data_type(), DataType::Duration(_))));
                }
                Ok(())
            }
            _ => reader.skip_value(kind),
        })?;
    }
    Ok(durations)
}

/// Returns false if the footer has no key-value metadata.
pub(super) fn skip_to_metadata(footer: &mut RangeReader) -> Result<bool> {
    let mut last = SCHEMA;
    while let Some((id, kind)) = footer.field(last)? {
        if (id, kind) == (KEY_VALUE_METADATA, FieldType::LIST) {
            return Ok(true);
        }
        footer.skip_value(kind)?;
        last = id;
    }
    Ok(false)
}
