//! Arrow Flight SQL.
//!
//! A client first calls `GetFlightInfo` with a command, and receives a ticket. It passes that to `DoGet` to
//! fetch the rows.
//!
//! - For SQL, the first call lasts as long as the job. So that call reports any failure, and closing it
//!   cancels the job. The ticket is a random number that can be used once (`queries`). A write has no
//!   rows, so its ticket is a constant.
//! - For a metadata request, the ticket is the request itself (`catalog`).
//! - A prepared statement's handle contains its text, so only the client stores it (`prepared`).
//! - A write commits at once, so its connection must have asked for that (`caller`).
//!
//! Left out: bulk ingestion, transactions, sessions and Substrait.

mod budget;
mod caller;
mod catalog;
mod download;
mod execution;
mod jdbc;
mod prepared;
mod queries;
mod sql_info;
mod status;
mod turns;

use std::sync::Arc;

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use arrow_flight::flight_service_server::{FlightService, FlightServiceServer};
use arrow_flight::sql::{Any, Command, DoPutUpdateResult, ProstMessageExt, TicketStatementQuery};
use arrow_flight::{
    Action, ActionType, Criteria, Empty, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo,
    HandshakeRequest, HandshakeResponse, IpcMessage, PollInfo, PutResult, SchemaAsIpc, SchemaResult, Ticket,
};
use axum::http::header::AUTHORIZATION;
use axum::{Router, middleware};
use futures::stream::{self, BoxStream};
use futures::{Stream, StreamExt, TryStreamExt};
use prost::Message;
use prost::bytes::Bytes;
use tonic::service::Routes;
use tonic::{Request, Response, Status, Streaming};

use self::budget::{RequestBudget, Reservation};
use self::caller::{Caller, StatementCall};
use self::prepared::PutRequest;
pub use self::queries::QueryRegistry;
use self::status::{internal, malformed, unsupported};
use crate::Gateway;

/// A prepared statement's handle may hold the longest SQL text twice.
const MAX_REQUEST_BYTES: usize = 1 << 20;
/// Its patterns are compiled to regular expressions, which are hundreds of times as large.
const MAX_METADATA_REQUEST_BYTES: usize = 4 << 10;
/// Half of the largest message that a gRPC client accepts by default.
const MAX_SLICE_BYTES: usize = 2 << 20;
const PREPARE: &str = "CreatePreparedStatement";
const CLOSE_PREPARED: &str = "ClosePreparedStatement";

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

struct FlightSql {
    gateway: Arc<Gateway>,
    queries: Arc<QueryRegistry>,
}

/// The listener refuses a call without a token, before its body is read.
pub fn router(gateway: Arc<Gateway>, queries: Arc<QueryRegistry>) -> Router {
    let budget = RequestBudget::new(gateway.max_queries);
    let server = FlightServiceServer::new(FlightSql { gateway, queries });
    Routes::new(server.max_decoding_message_size(MAX_REQUEST_BYTES))
        .into_axum_router()
        .layer(middleware::from_fn_with_state(budget, budget::reserve))
        .layer(middleware::from_fn(survive_panic))
}

async fn survive_panic(request: axum::extract::Request, next: middleware::Next) -> axum::response::Response {
    let reply = status::catching_panics(next.run(request)).await;
    reply.unwrap_or_else(|failure| status::status(failure).into_http())
}

/// The reply to a call without the token.
pub fn refusal() -> axum::response::Response {
    unauthenticated().into_http()
}

fn unauthenticated() -> Status {
    Status::unauthenticated(
        "give the gateway's token, as the header `authorization: Bearer TOKEN` or as the password",
    )
}

#[tonic::async_trait]
impl FlightService for FlightSql {
    type HandshakeStream = Replies<HandshakeResponse>;
    type ListFlightsStream = Replies<FlightInfo>;
    type DoGetStream = Replies<FlightData>;
    type DoPutStream = Replies<PutResult>;
    type DoExchangeStream = Replies<FlightData>;
    type DoActionStream = Replies<arrow_flight::Result>;
    type ListActionsStream = Replies<ActionType>;

    /// A client that came with a password expects a bearer token for its later calls.
    async fn handshake(&self, request: Request<Streaming<HandshakeRequest>>) -> Reply<Self::HandshakeStream> {
        let caller = Caller::of(&request, &self.gateway)?;
        let mut response = replies([HandshakeResponse::default()]);
        response.metadata_mut().as_mut().insert(AUTHORIZATION, caller.user.token.as_bearer());
        Ok(response)
    }

    async fn get_flight_info(&self, request: Request<FlightDescriptor>) -> Reply<FlightInfo> {
        let caller = Caller::of(&request, &self.gateway)?;
        let descriptor = request.into_inner();
        let command = decode_command(&descriptor.cmd)?;
        let (schema, ticket, rows) = match sql_in(&self.queries, &caller, &command).await? {
            Some(sql) => {
                let prepared = prepared::id_in(&command);
                let call = StatementCall { sql, caller: caller.clone(), may_be_batch: false, prepared };
                let offer = self.queries.run(call).await?;
                let ticket = TicketStatementQuery { statement_handle: offer.ticket };
                (jdbc::schema_for(&caller, offer.schema)?, packed(&ticket), offer.rows)
            }
            None => (catalog::schema(command)?, descriptor.cmd.clone(), None),
        };
        let info = FlightInfo::new()
            .with_endpoint(FlightEndpoint::new().with_ticket(Ticket::new(ticket)))
            .with_total_records(rows.map_or(-1, |rows| rows as i64))
            .with_descriptor(descriptor);
        Ok(Response::new(FlightInfo { schema: encoded(&schema)?, ..info }))
    }

    async fn get_schema(&self, request: Request<FlightDescriptor>) -> Reply<SchemaResult> {
        let caller = Caller::of(&request, &self.gateway)?;
        let command = decode_command(&request.get_ref().cmd)?;
        let schema = match sql_in(&self.queries, &caller, &command).await? {
            Some(sql) => self.queries.describe(&caller, sql, false).await?,
            None => catalog::schema(command)?,
        };
        Ok(Response::new(SchemaResult { schema: encoded(&schema)? }))
    }

    async fn do_get(&self, request: Request<Ticket>) -> Reply<Self::DoGetStream> {
        let caller = Caller::of(&request, &self.gateway)?;
        Ok(match decode_command(&request.get_ref().ticket)? {
            Command::TicketStatementQuery(ticket) => {
                let (schema, batches) = self.queries.fetch(&ticket.statement_handle)?;
                flight_stream(jdbc::schema_for(&caller, schema)?, batches)
            }
            command => {
                let _turn = self.queries.admit(&caller).await;
                let batch = catalog::answer(&self.gateway, &caller, command).await?;
                flight_stream(batch.schema(), stream::iter([Ok(batch)]))
            }
        })
    }

    async fn do_put(&self, request: Request<Streaming<FlightData>>) -> Reply<Self::DoPutStream> {
        let reservation = reservation_of(&request)?;
        let caller = Caller::of(&request, &self.gateway)?;
        let bind_values = |sql, messages| self.queries.bind_parameters(&caller, sql, messages);
        let metadata = match prepared::bind(request.into_inner(), bind_values).await? {
            PutRequest::Bound(handle) => handle.encode_to_vec(),
            PutRequest::Update { sql, may_be_batch } => {
                let call = StatementCall { sql, caller, may_be_batch, prepared: None };
                let record_count = self.queries.update(call).await?.map_or(-1, |rows| rows as i64);
                DoPutUpdateResult { record_count }.encode_to_vec()
            }
        };
        reservation.grow(metadata.len())?;
        Ok(replies([PutResult { app_metadata: metadata.into() }]))
    }

    async fn do_action(&self, request: Request<Action>) -> Reply<Self::DoActionStream> {
        let caller = Caller::of(&request, &self.gateway)?;
        let reservation = reservation_of(&request)?;
        let Action { r#type: action, body } = request.into_inner();
        match action.as_str() {
            PREPARE => {
                let statement = prepared::create(&self.queries, &caller, &body, &reservation).await?;
                Ok(replies([arrow_flight::Result::new(packed(&statement))]))
            }
            CLOSE_PREPARED => prepared::close(&self.queries, &body).map(|()| replies([])),
            _ => Err(unsupported(&action)),
        }
    }

    async fn list_actions(&self, _: Request<Empty>) -> Reply<Self::ListActionsStream> {
        Ok(replies(
            [PREPARE, CLOSE_PREPARED]
                .map(|name| ActionType { r#type: name.into(), description: String::new() }),
        ))
    }

    async fn list_flights(&self, _: Request<Criteria>) -> Reply<Self::ListFlightsStream> {
        Err(unsupported("ListFlights"))
    }

    async fn poll_flight_info(&self, _: Request<FlightDescriptor>) -> Reply<PollInfo> {
        Err(unsupported("PollFlightInfo"))
    }

    async fn do_exchange(&self, _: Request<Streaming<FlightData>>) -> Reply<Self::DoExchangeStream> {
        Err(unsupported("DoExchange"))
    }
}

fn reservation_of<T>(request: &Request<T>) -> Result<Reservation, Status> {
    request.extensions().get().cloned().ok_or_else(|| internal("the call has no reservation"))
}

fn decode_command(bytes: &[u8]) -> Result<Command, Status> {
    let command = Any::decode(bytes).map_err(malformed)?;
    if command.type_url.contains(".CommandGet") && command.value.len() > MAX_METADATA_REQUEST_BYTES {
        return Err(malformed(format!("it asks for metadata in over {MAX_METADATA_REQUEST_BYTES} bytes")));
    }
    Command::try_from(command).map_err(malformed)
}

async fn sql_in(
    queries: &QueryRegistry,
    caller: &Caller,
    command: &Command,
) -> Result<Option<String>, Status> {
    match command {
        Command::CommandStatementQuery(statement) => Ok(Some(statement.query.clone())),
        Command::CommandPreparedStatementQuery(statement) => {
            prepared::sql_of(queries, caller, statement).await.map(Some)
        }
        _ => Ok(None),
    }
}

fn packed(message: &impl ProstMessageExt) -> Bytes {
    message.as_any().encode_to_vec().into()
}

/// JDBC takes a decimal's precision and scale from these keys, and not from its type.
fn with_column_metadata(schema: &Schema) -> Schema {
    let fields = schema.fields().iter().map(|field| {
        let mut field = field.as_ref().clone();
        if let DataType::Decimal128(precision, scale) | DataType::Decimal256(precision, scale) =
            *field.data_type()
        {
            field.metadata_mut().insert("ARROW:FLIGHT:SQL:PRECISION".to_string(), precision.to_string());
            field.metadata_mut().insert("ARROW:FLIGHT:SQL:SCALE".to_string(), scale.to_string());
        }
        field
    });
    Schema::new_with_metadata(Vec::from_iter(fields), schema.metadata().clone())
}

fn encoded(schema: &Schema) -> Result<Bytes, Status> {
    let IpcMessage(bytes) = SchemaAsIpc::new(&with_column_metadata(schema), &IpcWriteOptions::default())
        .try_into()
        .map_err(internal)?;
    Ok(bytes)
}

fn replies<T: Send + 'static, const N: usize>(all: [T; N]) -> Response<Replies<T>> {
    Response::new(stream::iter(all.map(Ok)).boxed())
}

/// The schema goes first, so that a result of no rows has columns too.
fn flight_stream(
    schema: SchemaRef,
    batches: impl Stream<Item = Result<RecordBatch, Status>> + Send + 'static,
) -> Response<Replies<FlightData>> {
    let schema = Arc::new(with_column_metadata(&schema));
    let sent_schema = schema.clone();
    // The encoder refuses a batch whose fields lack any of the schema's metadata.
    let batches = batches.map(move |batch| {
        let (_, columns, rows) = batch?.into_parts();
        let relabelled = columns.into_iter().zip(sent_schema.fields()).map(|(column, field)| {
            let is_same = column.data_type().equals_datatype(field.data_type());
            if is_same { Ok(column) } else { cast(&column, field.data_type()).map_err(internal) }
        });
        let columns = relabelled.collect::<Result<_, _>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(rows)).with_match_field_names(false);
        RecordBatch::try_new_with_options(sent_schema.clone(), columns, &options).map_err(internal)
    });
    let slices =
        batches.map_ok(|batch| stream::iter(split_by_bytes(batch)).map(Ok::<_, Status>)).try_flatten();
    let data = FlightDataEncoderBuilder::new().with_schema(schema).build(slices.map_err(FlightError::from));
    Response::new(data.map_err(Status::from).boxed())
}

/// Halves a batch until each slice fits a message or is one row. Arrow's encoder assumes rows of equal size.
fn split_by_bytes(batch: RecordBatch) -> Vec<RecordBatch> {
    let sizes = batch.columns().iter().map(|column| tidewater_nested::bytes_of(column));
    let rows = batch.num_rows();
    if rows <= 1 || sizes.sum::<usize>() <= MAX_SLICE_BYTES {
        return vec![batch];
    }
    let halves = [batch.slice(0, rows / 2), batch.slice(rows / 2, rows - rows / 2)];
    halves.into_iter().flat_map(split_by_bytes).collect()
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, StringArray};

    use super::*;

    #[tokio::test]
    async fn large_rows_that_come_together_are_sent_in_small_messages() {
        let texts = (0..8000).map(|row| "x".repeat(if row < 30 { 900_000 } else { 0 }));
        let column: ArrayRef = Arc::new(StringArray::from_iter_values(texts));
        let batch = RecordBatch::try_from_iter([("text", column)]).unwrap();
        let replies = flight_stream(batch.schema(), stream::iter([Ok(batch)])).into_inner();
        let sizes: Vec<_> = replies.map_ok(|message| message.encoded_len()).try_collect().await.unwrap();
        assert!(sizes.iter().sum::<usize>() > 27_000_000);
        assert!(sizes.iter().all(|&size| size < 4 << 20), "{sizes:?}");
    }
}
