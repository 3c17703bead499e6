//! Adapts results to Arrow's JDBC driver.
//!
//! The driver converts an instant to the local time of its column's zone, and back. That merges the two halves of a
//! repeated hour, and the driver takes a zone such as `+05:30` for UTC. So its instants are labelled as UTC.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};

use super::caller::Caller;

/// Release 18.3 names only its gRPC library, so every Java client counts as the driver.
pub fn is_driver(user_agent: &str) -> bool {
    user_agent.contains("grpc-java")
}

/// The schema with which a statement's result is sent to this caller. The values stay as they are.
pub fn schema_for(caller: &Caller, schema: SchemaRef) -> SchemaRef {
    if !caller.is_jdbc {
        return schema;
    }
    let fields = Vec::from_iter(schema.fields().iter().map(in_utc));
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

fn in_utc(field: &FieldRef) -> FieldRef {
    let data_type = match field.data_type() {
        DataType::Timestamp(unit, Some(_)) => DataType::Timestamp(*unit, Some("UTC".into())),
        DataType::List(item) => DataType::List(in_utc(item)),
        DataType::LargeList(item) => DataType::LargeList(in_utc(item)),
        DataType::FixedSizeList(item, size) => DataType::FixedSizeList(in_utc(item), *size),
        DataType::Map(entry, is_sorted) => DataType::Map(in_utc(entry), *is_sorted),
        DataType::Struct(fields) => DataType::Struct(fields.iter().map(in_utc).collect()),
        _ => return field.clone(),
    };
    Arc::new(field.as_ref().clone().with_data_type(data_type))
}
