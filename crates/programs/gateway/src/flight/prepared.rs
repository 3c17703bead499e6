//! Stateless prepared statements. A handle contains the SQL text, and binding parameters returns a new
//! handle. So the gateway has none to leak or expire, and they survive its restart. A forged handle is only
//! SQL that its sender could have sent anyway.
//!
//! The gateway itself looks into neither the text nor the values. A planner process does.

use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema};
use arrow_flight::FlightData;
use arrow_flight::sql::{
    ActionClosePreparedStatementRequest, ActionCreatePreparedStatementRequest,
    ActionCreatePreparedStatementResult, Any, Command, CommandPreparedStatementQuery,
    DoPutPreparedStatementResult,
};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message;
use tidewater_client::ParameterMessage;
use tokio::time::{Instant, timeout_at};
use tonic::Status;

use super::budget::Reservation;
use super::caller::Caller;
use super::status::{malformed, unsupported};
use super::{QueryRegistry, decode_command, encoded};

/// One row of parameters comes as a schema and a batch. A longer request is refused, and never cut short.
const MAX_MESSAGES: usize = 8;
/// `$65535` asks for a reply of megabytes.
const SCHEMA_BYTES_PER_PARAMETER: usize = 128;
const BIND_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Message)]
struct Handle {
    #[prost(string, tag = "1")]
    written: String,
    /// With values in place of its placeholders.
    #[prost(string, optional, tag = "2")]
    bound: Option<String>,
    /// A random number, by which closing the statement finds its unfetched results.
    #[prost(fixed64, optional, tag = "3")]
    id: Option<u64>,
}

/// Refuses bad SQL, unless it has placeholders: the types of their values decide what it means.
pub async fn create(
    queries: &QueryRegistry,
    caller: &Caller,
    request: &[u8],
    reservation: &Reservation,
) -> Result<ActionCreatePreparedStatementResult, Status> {
    let request = Any::decode(request).map_err(malformed)?.unpack().map_err(malformed)?;
    let ActionCreatePreparedStatementRequest { query: sql, .. } =
        request.ok_or_else(|| malformed("it names no statement to prepare"))?;
    let values = queries.count_parameters(caller, &sql).await?;
    reservation.grow(values * SCHEMA_BYTES_PER_PARAMETER)?;
    let parameter = |number| Field::new(format!("${number}"), DataType::Null, true);
    Ok(ActionCreatePreparedStatementResult {
        dataset_schema: match values {
            0 => encoded(&*queries.describe(caller, sql.clone(), true).await?)?,
            _ => Default::default(),
        },
        parameter_schema: encoded(&Schema::new((1..=values).map(parameter).collect::<Vec<_>>()))?,
        prepared_statement_handle: Handle { written: sql, bound: None, id: Some(rand::random()) }
            .encode_to_vec()
            .into(),
    })
}

pub fn close(queries: &QueryRegistry, request: &[u8]) -> Result<(), Status> {
    let request = Any::decode(request).map_err(malformed)?.unpack().map_err(malformed)?;
    let ActionClosePreparedStatementRequest { prepared_statement_handle: handle } =
        request.ok_or_else(|| malformed("it names no statement to close"))?;
    decode_handle(&handle)?.id.inspect(|&id| queries.close_prepared(id));
    Ok(())
}

pub fn id_in(command: &Command) -> Option<u64> {
    let Command::CommandPreparedStatementQuery(statement) = command else { return None };
    decode_handle(&statement.prepared_statement_handle).ok()?.id
}

/// What a client asks for with `DoPut`.
pub enum PutRequest {
    /// It has bound the parameters of a query, and gets this new handle.
    Bound(DoPutPreparedStatementResult),
    /// It wants this statement to be run, and gets the number of rows that were written.
    Update { sql: String, may_be_batch: bool },
}

/// `bind_values` returns a statement with the values that it is given in place of its placeholders.
pub async fn bind<F: Future<Output = Result<String, Status>>>(
    messages: impl Stream<Item = Result<FlightData, Status>>,
    bind_values: impl FnOnce(String, Vec<ParameterMessage>) -> F,
) -> Result<PutRequest, Status> {
    let late = |_| Status::deadline_exceeded("the parameters did not arrive");
    let deadline = Instant::now() + BIND_TIMEOUT;
    let mut incoming = std::pin::pin!(messages);
    let mut messages = Vec::from_iter(timeout_at(deadline, incoming.try_next()).await.map_err(late)??);
    let descriptor = messages.first().and_then(|first: &FlightData| first.flight_descriptor.as_ref());
    let command = decode_command(&descriptor.ok_or_else(|| malformed("it has no command"))?.cmd)?;
    let (mut handle, is_update) = match command {
        Command::CommandStatementUpdate(statement) => {
            return Ok(PutRequest::Update { sql: statement.query, may_be_batch: false });
        }
        Command::CommandPreparedStatementQuery(it) => (decode_handle(&it.prepared_statement_handle)?, false),
        Command::CommandPreparedStatementUpdate(it) => (decode_handle(&it.prepared_statement_handle)?, true),
        _ => return Err(unsupported("bulk ingestion. To store files as a table, use `tidewater table put`")),
    };
    let rest = incoming.take(MAX_MESSAGES).try_collect::<Vec<_>>();
    messages.extend(timeout_at(deadline, rest).await.map_err(late)??);
    if messages.len() > MAX_MESSAGES {
        return Err(Status::invalid_argument(format!(
            "a query takes one row of parameters, in at most {MAX_MESSAGES} messages"
        )));
    }
    let data = messages.into_iter().filter(|message| !message.data_header.is_empty());
    let data = data.map(|message| ParameterMessage { header: message.data_header, body: message.data_body });
    let sql = bind_values(handle.written.clone(), data.collect()).await?;
    if is_update {
        // Binding changes the text of every statement that has parameters.
        return Ok(PutRequest::Update { may_be_batch: sql == handle.written, sql });
    }
    handle.bound = Some(sql);
    Ok(PutRequest::Bound(DoPutPreparedStatementResult {
        prepared_statement_handle: Some(handle.encode_to_vec().into()),
    }))
}

pub async fn sql_of(
    queries: &QueryRegistry,
    caller: &Caller,
    statement: &CommandPreparedStatementQuery,
) -> Result<String, Status> {
    match decode_handle(&statement.prepared_statement_handle)? {
        Handle { bound: Some(sql), .. } => Ok(sql),
        Handle { written, .. } => queries.bind_parameters(caller, written, Vec::new()).await,
    }
}

fn decode_handle(handle: &[u8]) -> Result<Handle, Status> {
    Handle::decode(handle).map_err(malformed)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Decimal128Array, RecordBatch, StringArray, TimestampMicrosecondArray};
    use arrow_flight::FlightDescriptor;
    use arrow_flight::utils::batches_to_flight_data;
    use futures::stream;

    use super::*;

    async fn bind_here(sql: String, messages: Vec<ParameterMessage>) -> Result<String, Status> {
        tidewater_client::bind_parameters(&sql, &messages).map_err(crate::flight::status::status)
    }

    #[tokio::test]
    async fn a_second_row_is_refused_however_many_messages_come_before_it() {
        let row =
            RecordBatch::try_from_iter([("", Arc::new(StringArray::from(vec!["a"])) as ArrayRef)]).unwrap();
        let handle =
            Handle { written: "INSERT INTO t VALUES (?)".into(), ..Handle::default() }.encode_to_vec();
        let command = CommandPreparedStatementQuery { prepared_statement_handle: handle.into() };
        for others in 0..2 * MAX_MESSAGES {
            let mut messages = batches_to_flight_data(&row.schema(), [&row, &row]).unwrap();
            messages[0].flight_descriptor = Some(FlightDescriptor::new_cmd(crate::flight::packed(&command)));
            messages.splice(2..2, vec![FlightData::default(); others]);
            assert!(bind(stream::iter(messages).map(Ok), bind_here).await.is_err(), "{others}");
        }
    }

    #[tokio::test]
    async fn no_damage_to_one_byte_of_the_parameters_causes_a_panic() {
        let values: [ArrayRef; 4] = [
            Arc::new(StringArray::from(vec!["a"])),
            Arc::new(StringArray::from(vec![None::<&str>])),
            Arc::new(Decimal128Array::from(vec![15])),
            Arc::new(TimestampMicrosecondArray::from(vec![1]).with_timezone("+01:00")),
        ];
        let row = RecordBatch::try_from_iter(values.map(|value| ("", value))).unwrap();
        let mut valid = batches_to_flight_data(&row.schema(), [&row]).unwrap();
        let handle = Handle { written: "SELECT ?, ?, ?, ?".into(), ..Handle::default() }.encode_to_vec();
        let command = CommandPreparedStatementQuery { prepared_statement_handle: handle.into() };
        valid[0].flight_descriptor = Some(FlightDescriptor::new_cmd(crate::flight::packed(&command)));
        assert!(bind(stream::iter(valid.clone()).map(Ok), bind_here).await.is_ok());
        for (message, in_header) in [(0, true), (1, true), (1, false)] {
            let part = |data: &FlightData| {
                if in_header { data.data_header.to_vec() } else { data.data_body.to_vec() }
            };
            for at in 0..part(&valid[message]).len() {
                for byte in (0..32).chain([0x7f, 0x80, 0xff]) {
                    let mut damaged = valid.clone();
                    let mut bytes = part(&valid[message]);
                    bytes[at] = byte;
                    let FlightData { data_header, data_body, .. } = &mut damaged[message];
                    *(if in_header { data_header } else { data_body }) = bytes.into();
                    let _ = bind(stream::iter(damaged).map(Ok), bind_here).await;
                }
            }
        }
    }
}
