//! Flight SQL's metadata requests: the list of tables, and the server's capabilities.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow_flight::error::FlightError;
use arrow_flight::sql::{Command, CommandGetDbSchemas, CommandGetTables};
use tidewater_client::{Error, Listing, QueryEnvironment};
use tidewater_sql::CATALOG;
use tidewater_types::Definition;
use tonic::Status;

use super::caller::Caller;
use super::sql_info;
use super::status::{internal, status, unsupported};
use crate::Gateway;

/// External tables have this type too, because tools filter by it and hide tables of any other type.
const TABLE_TYPE: &str = "TABLE";
const VIEW_TYPE: &str = "VIEW";

#[derive(Default)]
struct Contents {
    catalogs: Vec<String>,
    /// Each with its catalog.
    schemas: Vec<(String, String)>,
    tables: Vec<ListedTable>,
    is_read_only: bool,
    is_spark: bool,
}

struct ListedTable {
    catalog: String,
    schema: String,
    name: String,
    kind: &'static str,
    columns: SchemaRef,
}

pub fn schema(command: Command) -> Result<SchemaRef, Status> {
    Ok(batch(command, &Contents::default())?.schema())
}

pub async fn answer(gateway: &Gateway, caller: &Caller, command: Command) -> Result<RecordBatch, Status> {
    let environment = &caller.environment(gateway);
    let catalogs = environment.catalogs.iter().map(|it| it.name.clone()).collect();
    let mut contents = Contents {
        catalogs,
        is_read_only: !caller.user.may_write,
        is_spark: caller.spark.is_some(),
        ..Contents::default()
    };
    if let Command::CommandGetTables(CommandGetTables { catalog, .. })
    | Command::CommandGetDbSchemas(CommandGetDbSchemas { catalog, .. }) = &command
    {
        let is_wanted = |name: &str| catalog.as_ref().is_none_or(|wanted| wanted == name);
        for listing in Listing::of_catalogs(&gateway.client, environment, is_wanted).await.map_err(status)? {
            if let Command::CommandGetTables(request) = &command {
                contents.tables.extend(tables(gateway, environment, &listing, request).await?);
            }
            contents
                .schemas
                .extend(listing.schemas.into_iter().map(|schema| (listing.catalog.clone(), schema)));
        }
    }
    batch(command, &contents)
}

/// The tables whose names match, with their columns if those were asked for.
async fn tables(
    gateway: &Gateway,
    environment: &QueryEnvironment,
    listing: &Listing,
    request: &CommandGetTables,
) -> Result<Vec<ListedTable>, Status> {
    let mut tables = Vec::new();
    for relation in &listing.relations {
        let (schema, name) = listing.parts(&relation.name);
        let kind =
            if matches!(relation.definition, Some(Definition::View(_))) { VIEW_TYPE } else { TABLE_TYPE };
        let mut entry = ListedTable {
            catalog: listing.catalog.clone(),
            schema: schema.into(),
            name: name.into(),
            kind,
            columns: Arc::new(Schema::empty()),
        };
        // Finding an external table's columns means opening all its files, so the request's filters are
        // applied first.
        if request.include_schema
            && list(request.clone(), std::slice::from_ref(&entry)).map_err(internal)?.num_rows() > 0
        {
            let planner = gateway.planners.planner();
            match environment.table_schema(&gateway.client, &relation.name, &planner).await {
                Ok(schema) => entry.columns = tidewater_nested::top_level(&schema),
                // A table that was just dropped, or whose files are missing, must not hide the others.
                Err(Error::Failed(failure)) => {
                    tracing::warn!(table = relation.name, %failure, "left out of the list of tables");
                    continue;
                }
                Err(unknown) => return Err(status(unknown)),
            }
        }
        tables.push(entry);
    }
    Ok(tables)
}

fn batch(command: Command, contents: &Contents) -> Result<RecordBatch, Status> {
    let built = match command {
        Command::CommandGetCatalogs(request) => {
            let mut builder = request.into_builder();
            builder.append(CATALOG);
            contents.catalogs.iter().for_each(|catalog| builder.append(catalog));
            builder.build()
        }
        Command::CommandGetDbSchemas(request) => {
            let mut builder = request.into_builder();
            contents.schemas.iter().for_each(|(catalog, schema)| builder.append(catalog, schema));
            builder.build()
        }
        Command::CommandGetTableTypes(request) => {
            let mut builder = request.into_builder();
            builder.append(TABLE_TYPE);
            builder.append(VIEW_TYPE);
            builder.build()
        }
        Command::CommandGetTables(request) => list(request, &contents.tables),
        Command::CommandGetSqlInfo(request) => {
            sql_info::describe_server(contents.is_read_only, contents.is_spark)
                .and_then(|server| request.into_builder(&server).build())
        }
        Command::CommandGetPrimaryKeys(_) => Ok(no_primary_keys()),
        Command::CommandGetImportedKeys(_)
        | Command::CommandGetExportedKeys(_)
        | Command::CommandGetCrossReference(_) => Ok(no_foreign_keys()),
        other => return Err(unsupported(other.type_url().rsplit('.').next().unwrap_or_default())),
    };
    built.map_err(internal)
}

fn list(request: CommandGetTables, tables: &[ListedTable]) -> Result<RecordBatch, FlightError> {
    let mut builder = request.into_builder();
    for table in tables {
        builder.append(
            &table.catalog,
            &table.schema,
            &table.name,
            table.kind,
            &super::with_column_metadata(&table.columns),
        )?;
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
