//! Adapts results to Arrow's JDBC driver.
//!
//! The driver converts an instant to the local time of its column's zone, and back. That merges the two halves of a
//! repeated hour, and the driver takes a zone such as `+05:30` for UTC. So its instants are labelled as UTC.
//!
//! Its getters for the classes of `java.sql` shift every timestamp and time by the JVM's offset from UTC. No call says
//! which getter will be used, or in which zone. So such columns are sent only to a connection that asks for them.

use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef, Schema, SchemaRef};
use tonic::Status;

use super::caller::{ALLOW_TIMES_HEADER, Caller};

/// Release 18.3 names only its gRPC library, so every Java client counts as the driver.
pub fn is_driver(user_agent: &str) -> bool {
    user_agent.contains("grpc-java")
}

/// The schema with which a statement's result is sent to this caller. The values stay as they are.
pub fn schema_for(caller: &Caller, schema: SchemaRef) -> Result<SchemaRef, Status> {
    if !caller.is_jdbc {
        return Ok(schema);
    }
    if !caller.allows_times
        && let Some(column) = schema.fields().iter().find(|field| has_times(field))
    {
        return Err(Status::invalid_argument(format!(
            "the column {} has timestamps or times, which the JDBC driver shifts by hours unless the JVM is in UTC. Start \
             Java with -Duser.timezone=UTC, or read timestamps only with getObject(column, OffsetDateTime.class) or \
             LocalDateTime.class). Then add {ALLOW_TIMES_HEADER}=true to the URL's parameters. Or cast the column to STRING",
            column.name()
        )));
    }
    let fields = Vec::from_iter(schema.fields().iter().map(in_utc));
    Ok(Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone())))
}

fn has_times(field: &FieldRef) -> bool {
    let schema = Schema::new([field.clone()]);
    let is_time = |data_type: &DataType| {
        matches!(data_type, DataType::Timestamp(..) | DataType::Time32(_) | DataType::Time64(_))
    };
    schema.flattened_fields().iter().any(|part| is_time(part.data_type()))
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
