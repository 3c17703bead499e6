//! Loads a table's metadata from a REST catalog, or from a SQL catalog in SQLite.
//!
//! Credentials come only from the environment, so that a table's path never holds a secret.

use std::collections::HashMap;
use std::error::Error as _;
use std::sync::Arc;
use std::time::Duration;

use iceberg::io::MemoryStorageFactory;
use iceberg::spec::{FormatVersion, TableMetadataRef};
use iceberg::{Catalog, CatalogBuilder, ErrorKind, TableIdent};
use iceberg_catalog_rest::RestCatalogBuilder;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use rusqlite::{Connection, OpenFlags};
use serde_json::Value;
use tidewater_datasource::AllowedPaths;
use tidewater_s3::{RETRY_WINDOW, retry_while, without_secrets};
use tidewater_types::{Failure, FailureKind};

use super::metadata_file;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const TOKEN_VARIABLE: &str = "TIDEWATER_ICEBERG_TOKEN";
const CREDENTIAL_VARIABLE: &str = "TIDEWATER_ICEBERG_CREDENTIAL";
/// What is escaped in a segment of a URL's path: all but the unreserved characters of RFC 3986.
const ESCAPED_IN_URL: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
/// The REST client's properties, and the variables that they come from.
const ENVIRONMENT: [(&str, &str); 4] = [
    ("token", TOKEN_VARIABLE),
    ("credential", CREDENTIAL_VARIABLE),
    ("scope", "TIDEWATER_ICEBERG_SCOPE"),
    ("oauth2-server-uri", "TIDEWATER_ICEBERG_OAUTH2_SERVER_URI"),
];

/// `name` is like `namespace.table`.
pub(super) fn load_table(
    allowed: &AllowedPaths,
    uri: &str,
    warehouse: Option<String>,
    name: &str,
    reference: Option<&str>,
) -> Result<TableMetadataRef, Failure> {
    let (namespace, table) = name.rsplit_once('.').ok_or_else(|| {
        Failure::invalid(format!(
            "{name}: with a catalog, a table's path is its name, such as logistics.scans"
        ))
    })?;
    if uri.starts_with("http://") || uri.starts_with("https://") {
        return load_from_rest(allowed, uri, warehouse, name, reference);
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

fn load_from_rest(
    allowed: &AllowedPaths,
    uri: &str,
    warehouse: Option<String>,
    name: &str,
    reference: Option<&str>,
) -> Result<TableMetadataRef, Failure> {
    let mut properties = HashMap::from([("uri".to_owned(), uri.trim_end_matches('/').to_owned())]);
    properties.extend(warehouse.map(|warehouse| ("warehouse".into(), warehouse)));
    properties.extend(
        ENVIRONMENT.iter().filter_map(|&(key, variable)| Some((key.into(), std::env::var(variable).ok()?))),
    );
    // This fails only if a provider has been installed already.
    let _ = rustls::crypto::aws_lc_rs::default_provider().install_default();
    let failure = |kind, error: &dyn ToString| {
        let message = format!("the catalog {uri} cannot load {name}: {}", error.to_string());
        Failure::new(kind, without_secrets(&message, &[TOKEN_VARIABLE, CREDENTIAL_VARIABLE]))
    };
    let unavailable = |error: &dyn ToString| failure(FailureKind::Faults, error);
    let client =
        reqwest::Client::builder().timeout(REQUEST_TIMEOUT).build().map_err(|error| unavailable(&error))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    // The library puts the names into its URL as they are, where `t?old` or `%74` would name the table `t`.
    let escaped = name.split('.').map(|part| utf8_percent_encode(part, ESCAPED_IN_URL));
    let load = async || {
        // The library wants a storage for the table's files, which are read without it.
        let builder = RestCatalogBuilder::default()
            .with_client(client.clone())
            .with_storage_factory(Arc::new(MemoryStorageFactory));
        builder
            .load("rest", properties.clone())
            .await?
            .load_table(&TableIdent::from_strs(escaped.clone())?)
            .await
    };
    let runtime = runtime.map_err(|error| unavailable(&error))?;
    let loaded = retry_while(is_transient, || runtime.block_on(load()));
    if let Some(json) = loaded.as_ref().err().and_then(unparsed_metadata) {
        let origin = format!("the catalog's description of {name}");
        return Ok(metadata_file::parse(json, &origin, reference)?.into());
    }
    // The library drops the tags and branches of format version 1, so they are read from the metadata file.
    if let Ok(table) = &loaded
        && table.metadata().format_version() == FormatVersion::V1
        && let Some((location, reference)) = table.metadata_location().zip(reference)
        && super::find_snapshot(table.metadata(), reference).is_none()
    {
        return Ok(metadata_file::read(allowed, location, Some(reference))?.into());
    }
    loaded.map(|table| table.metadata_ref()).map_err(|error| match error.kind() {
        ErrorKind::TableNotFound | ErrorKind::NamespaceNotFound => {
            failure(FailureKind::Invalid, &"it has no such table")
        }
        _ => unavailable(&describe(&error)),
    })
}

/// The library's own text has the catalog's whole reply, which may hold keys for S3 or an access token. So only its
/// message, the HTTP status and the cause of a failed connection are kept.
fn describe(error: &iceberg::Error) -> String {
    let mut text = error.message().to_owned();
    if let Some(status) = status_of(error) {
        text += &format!(" ({status})");
    }
    let sources = std::iter::successors(error.source(), |source| (*source).source());
    // A parser's error quotes the value that it could not parse.
    if let Some(cause) = sources.last().filter(|cause| !cause.is::<serde_json::Error>()) {
        text += &format!(": {cause}");
    }
    text
}

/// Returns the HTTP status of a reply, as `503` or as `503 Service Unavailable`.
fn status_of(error: &iceberg::Error) -> Option<String> {
    // In an error that the catalog itself described, the status follows its type.
    let after_type = || Some(first_context(error, "type")?.split_once(", code: ")?.1.to_owned());
    let context =
        ["status", "code"].into_iter().find_map(|key| first_context(error, key)).or_else(after_type)?;
    Some(context.split([',', '}']).next()?.trim().into())
}

/// Whether the catalog was busy, failed or did not answer. These are the faults that are retried for S3.
fn is_transient(error: &iceberg::Error) -> bool {
    if let Some(status) = status_of(error).and_then(|status| status.get(..3)?.parse::<u16>().ok()) {
        return matches!(status, 408 | 429 | 500 | 502..);
    }
    let request = error.source().and_then(|source| source.downcast_ref::<reqwest::Error>());
    request.is_some_and(|it| !it.is_builder() && !it.is_redirect())
        && !describe(error).contains("certificate")
}

/// Returns the table's metadata from a reply that the library could not parse. Only its error's text has that reply.
fn unparsed_metadata(error: &iceberg::Error) -> Option<Vec<u8>> {
    let context = first_context(error, "json")?;
    let reply = serde_json::Deserializer::from_str(&context).into_iter::<Value>().next()?.ok()?;
    serde_json::to_vec(reply.get("metadata")?).ok()
}

/// If the error's context starts with this key, returns all of the text after it. The library has no other access.
fn first_context(error: &iceberg::Error, key: &str) -> Option<String> {
    error.to_string().strip_prefix(&format!("{}, context: {{ {key}: ", error.kind())).map(String::from)
}
