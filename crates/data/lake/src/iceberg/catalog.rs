//! Loads a table's metadata from a REST catalog, or from a SQL catalog in SQLite.

use iceberg::spec::TableMetadataRef;
use rusqlite::{Connection, OpenFlags};
use tidewater_datasource::AllowedPaths;
use tidewater_s3::RETRY_WINDOW;
use tidewater_types::Failure;

use super::metadata_file;
use super::rest::{RestTable, is_rest_catalog};

/// Returns the namespace and the table's own name.
pub(super) fn split_name(name: &str) -> Result<(&str, &str), Failure> {
    name.rsplit_once('.').ok_or_else(|| {
        Failure::invalid(format!(
            "{name}: with a catalog, a table's path is its name, such as logistics.scans"
        ))
    })
}

/// `name` is like `namespace.table`.
pub(super) fn load_table(
    allowed: &AllowedPaths,
    uri: &str,
    warehouse: Option<String>,
    name: &str,
    reference: Option<&str>,
) -> Result<TableMetadataRef, Failure> {
    let (namespace, table) = split_name(name)?;
    if is_rest_catalog(uri) {
        let catalog = RestTable::new(allowed, uri, warehouse, name)?;
        return catalog.load(reference)?.ok_or_else(|| catalog.missing());
    }
    // PyIceberg writes `sqlite:///` before the path, and Spark `jdbc:sqlite:`.
    let database =
        ["sqlite:///", "jdbc:sqlite:", "sqlite:"].iter().find_map(|prefix| uri.strip_prefix(prefix));
    let database = database.ok_or_else(|| {
        let scheme = uri.split(':').next().unwrap_or_default();
        Failure::invalid(format!(
            "a {scheme} catalog is not supported: give a REST catalog's URL, or sqlite:FILE"
        ))
    })?;
    allowed.check(database)?;
    let failed = |error| Failure::invalid(format!("the catalog {database}: {error}"));
    match &find_in_sqlite(database, warehouse, namespace, table).map_err(failed)?[..] {
        [location] => Ok(metadata_file::read(allowed, location, reference)?.into()),
        [] => Err(Failure::invalid(format!("the catalog {database} has no table {name}"))),
        _ => Err(Failure::invalid(format!(
            "{database} has {name} in several catalogs: choose one with warehouse=NAME"
        ))),
    }
}

/// Returns the metadata locations in the table that Iceberg's JDBC catalog and PyIceberg's SQL catalog share.
fn find_in_sqlite(
    database: &str,
    catalog: Option<String>,
    namespace: &str,
    table: &str,
) -> rusqlite::Result<Vec<String>> {
    let connection = Connection::open_with_flags(database, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    connection.busy_timeout(RETRY_WINDOW)?;
    let mut query = connection.prepare(
        "SELECT metadata_location FROM iceberg_tables \
         WHERE catalog_name = coalesce(?1, catalog_name) AND table_namespace = ?2 AND table_name = ?3",
    )?;
    query.query_map((catalog, namespace, table), |row| row.get(0))?.collect()
}

/// Returns the metadata location of every table.
pub(super) fn all_in_sqlite(database: &std::path::Path) -> rusqlite::Result<Vec<String>> {
    let connection = Connection::open_with_flags(database, OpenFlags::SQLITE_OPEN_READ_ONLY)?;
    let mut query = connection.prepare("SELECT metadata_location FROM iceberg_tables")?;
    query.query_map((), |row| row.get(0))?.collect()
}
