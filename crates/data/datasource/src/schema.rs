//! The encoding of a table's schema in plans and in the catalog, which is Arrow's IPC format.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use arrow::ipc::convert::{IpcSchemaEncoder, try_fb_to_schema};
use arrow::ipc::root_as_schema;
use arrow::ipc::writer::DictionaryTracker;
use bytes::Bytes;
use tidewater_nested::map_leaves;
use tidewater_parquet::StoredAs;
use tidewater_types::Failure;

pub fn encode_schema(schema: &Schema) -> Bytes {
    let mut dictionaries = DictionaryTracker::new(false);
    let encoded = IpcSchemaEncoder::new().with_dictionary_tracker(&mut dictionaries).schema_to_fb(schema);
    Bytes::copy_from_slice(encoded.finished_data())
}

pub fn decode_schema(bytes: &[u8]) -> Result<SchemaRef, Failure> {
    let unsound = |error: String| Failure::internal(format!("a table's schema cannot be read: {error}"));
    let encoded = root_as_schema(bytes).map_err(|error| unsound(error.to_string()))?;
    try_fb_to_schema(encoded).map(Arc::new).map_err(|error| unsound(error.to_string()))
}

/// Gives the type INT to each column and part that has the null type, or is stored so. A cluster table needs that to take inserts.
pub fn without_null_types(schema: &Schema) -> SchemaRef {
    let typed = |field: &FieldRef| {
        let mut leaves = StoredAs::of_leaves(field).into_iter().map(|(_, stored)| stored);
        if !leaves.clone().any(|it| it == Some(StoredAs::Null)) {
            return field.clone();
        }
        let data_type =
            map_leaves(field.data_type(), &|it| if it.is_null() { DataType::Int32 } else { it.clone() });
        let field = StoredAs::mark_leaves(field, |_| leaves.next()?.filter(|it| *it != StoredAs::Null));
        field.with_data_type(data_type).into()
    };
    Arc::new(Schema::new_with_metadata(
        Vec::from_iter(schema.fields().iter().map(typed)),
        schema.metadata().clone(),
    ))
}

/// The number of columns that a Parquet file of this schema has. A reader needs memory for each.
pub fn leaf_count(schema: &Schema) -> usize {
    schema.fields().iter().map(|field| tidewater_nested::leaves(field.data_type()).len()).sum()
}
