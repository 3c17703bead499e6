//! Flight SQL's metadata requests: the list of tables, and the server's capabilities.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow_flight::error::FlightError;
use arrow_flight::sql::{Command, CommandGetTables};
use tidewater_client::Error;
use tidewater_sql::{CATALOG, SCHEMA};
use tonic::Status;

use super::sql_info;
use super::status::{internal, status, unsupported};
use crate::Gateway;

/// External tables have this type too, because tools filter by it and hide tables of any other type.
const TABLE_TYPE: &str = "TABLE";

pub fn schema(command: Command) -> Result<SchemaRef, Status> {
    Ok(batch(command, &[], false)?.schema())
}

pub async fn answer(gateway: &Gateway, user: &crate::User, command: Command) -> Result<RecordBatch, Status> {
    let tables = match &command {
        Command::CommandGetTables(request) => tables(gateway, request).await?,
        _ => Vec::new(),
    };
    batch(command, &tables, !user.may_write)
}

/// The tables whose names match, with their columns if those were asked for.
async fn tables(gateway: &Gateway, request: &CommandGetTables) -> Result<Vec<(String, SchemaRef)>, Status> {
    let stored = gateway.client.tables().await.map_err(status)?.into_iter().map(|table| table.name);
    let names: BTreeSet<_> =
        stored.chain(gateway.environment.paths.iter().map(|(name, _)| name.clone())).collect();
    let mut tables = Vec::new();
    for name in names {
        let mut entry = (name, Arc::new(Schema::empty()));
        // Finding an external table's columns means opening all its files, so the request's filters are
        // applied first.
        if request.include_schema
            && list(request.clone(), std::slice::from_ref(&entry)).map_err(internal)?.num_rows() > 0
        {
            let planner = gateway.planners.planner();
            match gateway.environment.table_schema(&gateway.client, &entry.0, &planner).await {
                Ok(schema) => entry.1 = schema,
                // A table that was just dropped, or whose files are missing, must not hide the others.
                Err(Error::Failed(failure)) => {
                    tracing::warn!(table = entry.0, %failure, "left out of the list of tables");
                    continue;
                }
                Err(unknown) => return Err(status(unknown)),
            }
        }
        tables.push(entry);
    }
    Ok(tables)
}

fn batch(
    command: Command,
    tables: &[(String, SchemaRef)],
    is_read_only: bool,
) -> Result<RecordBatch, Status> {
    let built = match command {
        Command::CommandGetCatalogs(request) => {
            let mut builder = request.into_builder();
            builder.append(CATALOG);
            builder.build()
        }
        Command::CommandGetDbSchemas(request) => {
            let mut builder = request.into_builder();
            builder.append(CATALOG, SCHEMA);
            builder.build()
        }
        Command::CommandGetTableTypes(request) => {
            let mut builder = request.into_builder();
            builder.append(TABLE_TYPE);
            builder.build()
        }
        Command::CommandGetTables(request) => list(request, tables),
        Command::CommandGetSqlInfo(request) => {
            sql_info::describe_server(is_read_only).and_then(|server| request.into_builder(&server).build())
        }
        Command::CommandGetPrimaryKeys(_) => Ok(no_primary_keys()),
        Command::CommandGetImportedKeys(_)
        | Command::CommandGetExportedKeys(_)
        | Command::CommandGetCrossReference(_) => Ok(no_foreign_keys()),
        other => return Err(unsupported(other.type_url().rsplit('.').next().unwrap_or_default())),
    };
    built.map_err(internal)
}

fn list(request: CommandGetTables, tables: &[(String, SchemaRef)]) -> Result<RecordBatch, FlightError> {
    let mut builder = request.into_builder();
    for (name, schema) in tables {
        builder.append(CATALOG, SCHEMA, name, TABLE_TYPE, schema)?;
    }
    builder.build()
}

// Tables have no keys, but a browser asks for them whenever it opens one. The columns are the protocol's.

fn no_primary_keys() -> RecordBatch {
    let mut fields = key_fields("");
    fields.extend([
        Field::new("key_name", DataType::Utf8, true),
        Field::new("key_sequence", DataType::Int32, false),
    ]);
    RecordBatch::new_empty(Arc::new(Schema::new(fields)))
}

fn no_foreign_keys() -> RecordBatch {
    let mut fields = [key_fields("pk_"), key_fields("fk_")].concat();
    fields.push(Field::new("key_sequence", DataType::Int32, false));
    fields.extend(["fk_key_name", "pk_key_name"].map(|name| Field::new(name, DataType::Utf8, true)));
    fields.extend(["update_rule", "delete_rule"].map(|name| Field::new(name, DataType::UInt8, false)));
    RecordBatch::new_empty(Arc::new(Schema::new(fields)))
}

fn key_fields(prefix: &str) -> Vec<Field> {
    let parts = [("catalog", true), ("db_schema", true), ("table", false), ("column", false)];
    parts.map(|(part, nullable)| Field::new(format!("{prefix}{part}_name"), DataType::Utf8, nullable)).into()
}
