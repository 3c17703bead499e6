//! The tables of `information_schema`, each of which is a view of constant rows.

use tidewater_s3::without_passwords;
use tidewater_sql::{CATALOG, INFORMATION_SCHEMA, TableName, sql_type_name};
use tidewater_types::{Definition, Failure, FailureKind};

use super::Listing;
use crate::{Client, Error, Planner, QueryEnvironment, Result};

/// Returns the text of the view, if the name is that of one.
pub(crate) async fn information_view(
    name: &TableName,
    environment: &QueryEnvironment,
    client: &Client,
    planner: &Planner,
) -> Result<Option<String>> {
    if name.schema.as_deref() != Some(INFORMATION_SCHEMA) {
        return Ok(None);
    }
    let table = &*name.name.to_lowercase();
    let (catalog, columns, constants) = match table {
        "schemata" => ("catalog_name", "schema_name", ""),
        "tables" => ("table_catalog", "table_schema, table_name, table_type, location", ""),
        "views" => ("table_catalog", "table_schema, table_name, view_definition", ""),
        "columns" => (
            "table_catalog",
            "table_schema, table_name, column_name, ordinal_position, data_type",
            ", 'YES' AS is_nullable",
        ),
        _ => return Ok(None),
    };
    let listing = Listing::of(client, environment).await?;
    // This row gives the columns their types, and is then skipped.
    let types = columns.split(", ").map(|column| if column == "ordinal_position" { "0" } else { "''" });
    let mut rows = vec![Vec::from_iter(types).join(",")];
    if table == "schemata" {
        rows.extend(listing.schemas.iter().map(|schema| quoted(schema)));
    }
    for relation in &listing.relations {
        let (schema, name) = listing.parts(&relation.name);
        let mut add = |rest: String| rows.push(format!("{},{},{rest}", quoted(schema), quoted(name)));
        match (table, &relation.definition) {
            ("tables", Some(Definition::View(_))) => add("'VIEW',NULL".into()),
            ("tables", Some(Definition::Location(path))) => {
                add(format!("'BASE TABLE',{}", quoted(&without_passwords(path))))
            }
            ("tables", _) if relation.is_temporary => add("'LOCAL TEMPORARY',NULL".into()),
            ("tables", _) => add("'BASE TABLE',NULL".into()),
            ("views", Some(Definition::View(text))) => add(quoted(text)),
            ("columns", _) if !environment.only_describes => {
                match environment.table_schema(client, &relation.name, planner).await {
                    Ok(schema) => (1..).zip(schema.fields()).for_each(|(position, field)| {
                        let data_type = quoted(&sql_type_name(field.data_type()));
                        add(format!("{},{position},{data_type}", quoted(field.name())))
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
    let first = columns.split(", ").next().unwrap_or(columns);
    Ok(Some(format!(
        "SELECT '{CATALOG}' AS {catalog}, *{constants} FROM (VALUES ({})) AS listed({columns}) WHERE {first} <> ''",
        rows.join("),(")
    )))
}

fn quoted(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
