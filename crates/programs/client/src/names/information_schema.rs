//! The tables of `information_schema`, each of which is a view of rows that the client lists.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray};
use serde::{Deserialize, Serialize};
use tidewater_s3::without_passwords;
use tidewater_sql::{INFORMATION_SCHEMA, LISTED_ROWS, TableName, sql_type_name};
use tidewater_types::{Definition, Failure, FailureKind};

use super::Listing;
use crate::{Client, Error, Planner, QueryEnvironment, Result};

/// The rows go to the planner beside the statement, since they may be far longer than a statement can be.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListedRows {
    pub(super) columns: Vec<String>,
    pub(super) rows: Vec<Vec<Option<String>>>,
}

impl ListedRows {
    pub fn to_batch(&self) -> RecordBatch {
        let column = |(position, name): (usize, &String)| {
            let values = StringArray::from_iter(self.rows.iter().map(|row| row[position].as_ref()));
            (name.clone(), Arc::new(values) as ArrayRef, true)
        };
        RecordBatch::try_from_iter_with_nullable(self.columns.iter().enumerate().map(column))
            .expect("each column has a value for each row")
    }
}

pub(crate) fn is_information_view(name: &str) -> bool {
    ["schemata", "tables", "views", "columns"].contains(&&*name.to_lowercase())
}

/// Returns the text of the view and the rows that it reads, if the name is that of one.
pub(crate) async fn information_view(
    name: &TableName,
    environment: &QueryEnvironment,
    client: &Client,
    planner: &Planner,
) -> Result<Option<(String, ListedRows)>> {
    if name.schema.as_deref() != Some(INFORMATION_SCHEMA) {
        return Ok(None);
    }
    let table = &*name.name.to_lowercase();
    let (columns, items) = match table {
        "schemata" => ("catalog_name, schema_name", "*"),
        "tables" => ("table_catalog, table_schema, table_name, table_type, location", "*"),
        "views" => ("table_catalog, table_schema, table_name, view_definition", "*"),
        "columns" => (
            "table_catalog, table_schema, table_name, column_name, number, data_type",
            "table_catalog, table_schema, table_name, column_name, CAST(number AS BIGINT) AS ordinal_position, \
             data_type, 'YES' AS is_nullable",
        ),
        _ => return Ok(None),
    };
    let listings =
        Listing::of_catalogs(client, environment, |_| table != "views" && !environment.only_describes)
            .await?;
    let mut rows = Vec::new();
    for listing in listings.iter().filter(|_| table == "schemata") {
        rows.extend(
            listing.schemas.iter().map(|schema| vec![Some(listing.catalog.clone()), Some(schema.clone())]),
        );
    }
    for (listing, relation) in listings
        .iter()
        .flat_map(|listing| std::iter::repeat(listing).zip(&listing.relations))
        .collect::<Vec<_>>()
    {
        let (schema, name) = listing.parts(&relation.name);
        let mut add = |rest: &[Option<&str>]| {
            rows.push(
                [Some(&*listing.catalog), Some(schema), Some(name)]
                    .iter()
                    .chain(rest)
                    .map(|it| it.map(String::from))
                    .collect(),
            );
        };
        match (table, &relation.definition) {
            ("tables", Some(Definition::View(_))) => add(&[Some("VIEW"), None]),
            ("tables", Some(Definition::Location(path))) => {
                add(&[Some("BASE TABLE"), Some(&without_passwords(path))])
            }
            ("tables", _) if relation.is_temporary => add(&[Some("LOCAL TEMPORARY"), None]),
            ("tables", _) => add(&[Some("BASE TABLE"), None]),
            ("views", Some(Definition::View(text))) => add(&[Some(text)]),
            ("columns", _) if !environment.only_describes => {
                match environment.table_schema(client, &relation.name, planner).await {
                    Ok(schema) => (1..).zip(schema.fields()).for_each(|(position, field): (u64, _)| {
                        let data_type = sql_type_name(field.data_type());
                        add(&[Some(field.name()), Some(&position.to_string()), Some(&data_type)])
                    }),
                    // A view whose table has gone, or a path that cannot be read, must not hide the others.
                    Err(Error::Failed(Failure {
                        kind: FailureKind::Invalid | FailureKind::Data, ..
                    })) => {}
                    Err(error) => return Err(error),
                }
            }
            _ => {}
        }
    }
    let text = format!("SELECT {items} FROM {LISTED_ROWS}(\"{table}\")");
    Ok(Some((text, ListedRows { columns: columns.split(", ").map(String::from).collect(), rows })))
}
