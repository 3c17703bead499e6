//! The encoding of a table's schema in plans and in the catalog, which is Arrow's IPC format.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use arrow::ipc::convert::{IpcSchemaEncoder, try_fb_to_schema};
use arrow::ipc::root_as_schema;
use arrow::ipc::writer::DictionaryTracker;
use bytes::Bytes;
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

/// Gives each column of the null type the type INT, as every result does. A cluster table needs that to take inserts.
pub fn without_null_types(schema: &Schema) -> SchemaRef {
    let typed = |field: &FieldRef| match field.data_type() {
        DataType::Null => Arc::new(field.as_ref().clone().with_data_type(DataType::Int32)),
        _ => field.clone(),
    };
    Arc::new(Schema::new_with_metadata(
        Vec::from_iter(schema.fields().iter().map(typed)),
        schema.metadata().clone(),
    ))
}
