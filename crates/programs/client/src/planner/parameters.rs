//! Binds the parameters of a prepared statement. The gateway does this in a planner process, because a few bytes of
//! Arrow IPC can expand without bound when they are decoded, or cause a panic.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::error::ArrowError;
use arrow::ipc::convert::try_fb_to_schema;
use arrow::ipc::reader::{read_dictionary, read_record_batch};
use arrow::ipc::root_as_message;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_sql::Placeholders;
use tidewater_types::Failure;

/// A message of Arrow IPC, as Flight carries it.
#[derive(Serialize, Deserialize)]
pub struct ParameterMessage {
    pub header: Bytes,
    pub body: Bytes,
}

/// Returns the statement with the row that `messages` hold in place of its placeholders.
pub fn bind_parameters(sql: &str, messages: &[ParameterMessage]) -> Result<String, Failure> {
    let batches = decode(messages)
        .map_err(|error| Failure::invalid(format!("the parameters are not valid Arrow: {error}")))?;
    let values = match batches.as_slice() {
        [] => &[],
        // Rows without columns count too. A driver may send an empty batch for a statement without parameters.
        [row] if row.num_rows() <= 1 => row.columns(),
        _ => return Err(Failure::invalid("a query takes one row of parameters")),
    };
    // Such an integer stands for something else, such as a truth value or a period of pandas.
    for field in batches.iter().flat_map(|row| row.schema_ref().fields()) {
        if let Some(name) = field.extension_type_name().filter(|_| field.data_type().is_integer()) {
            return Err(Failure::invalid(format!("a parameter of type {name} is not supported")));
        }
    }
    Placeholders::find(sql)?.bind(values)
}

fn decode(messages: &[ParameterMessage]) -> Result<Vec<RecordBatch>, ArrowError> {
    let mut schema = None;
    let mut dictionaries = HashMap::new();
    let mut batches = Vec::new();
    for ParameterMessage { header, body } in messages {
        let message = root_as_message(header).map_err(|error| ArrowError::IpcError(error.to_string()))?;
        let body = Buffer::from(&body[..]);
        if let Some(fields) = message.header_as_schema() {
            schema = Some(Arc::new(try_fb_to_schema(fields)?));
        } else if let (Some(dictionary), Some(schema)) = (message.header_as_dictionary_batch(), &schema) {
            read_dictionary(&body, dictionary, schema, &mut dictionaries, &message.version())?;
        } else if let (Some(batch), Some(schema)) = (message.header_as_record_batch(), &schema) {
            batches.push(read_record_batch(
                &body,
                batch,
                schema.clone(),
                &dictionaries,
                None,
                &message.version(),
            )?);
        } else {
            return Err(ArrowError::IpcError(
                "a message is neither a schema nor a batch that follows one".into(),
            ));
        }
    }
    Ok(batches)
}
