//! Reads an Iceberg table's metadata file, including what is valid but the library refuses.

use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::io::Read;

use iceberg::spec::{MAIN_BRANCH, MetadataLog, TableMetadata, Transform};
use serde_json::Value;
use serde_json::value::RawValue;
use tidewater_datasource::AllowedPaths;
use tidewater_types::Failure;

use crate::storage;

pub(super) const FOLDER: &str = "metadata";
pub(crate) const VERSION_HINT: &str = "version-hint.text";
const GZIP_MAGIC: &[u8] = b"\x1F\x8B";

pub(crate) fn is_metadata_file(name: &str) -> bool {
    name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz")
}

pub(crate) fn has_metadata(allowed: &AllowedPaths, root: &str) -> Result<bool, Failure> {
    // In S3 only the start of the listing is read, and it may hold nothing but manifests, so those count too.
    let is_iceberg = |name: &String| is_metadata_file(name) || name.ends_with("-m0.avro");
    Ok(storage::first_names(allowed, root, FOLDER)?.iter().any(is_iceberg))
}

pub(super) fn name_of(location: &str) -> &str {
    location.rsplit_once('/').map_or(location, |(_, name)| name)
}

/// For which table a metadata file was written, and when by its writer's clock.
pub(super) struct Origin {
    pub table_id: Option<String>,
    pub updated_ms: Option<i64>,
    /// The name of the file that it was built on.
    pub previous: Option<String>,
    /// The list of the request ids that it has recorded.
    pub requests: Option<String>,
}

impl Origin {
    /// The outer error is that of the storage. The inner one says that the file is gone, or is not valid.
    pub fn read(allowed: &AllowedPaths, location: &str) -> Result<Result<Self, Failure>, Failure> {
        let stored = storage::read_if_exists(allowed, location, None)?;
        Ok(stored.ok_or_else(|| storage::missing(location)).and_then(|it| Self::parse(it, location)))
    }

    fn parse(stored: Vec<u8>, location: &str) -> Result<Self, Failure> {
        let json = decompressed(stored, location)?;
        let fields: HashMap<String, &RawValue> =
            serde_json::from_slice(&json).map_err(|error| invalid(location, error))?;
        let parsed = |key: &str| {
            let value = fields.get(key).map_or(Ok(Value::Null), |it| serde_json::from_str(it.get()));
            value.map_err(|error| invalid(location, error))
        };
        let log = parsed("metadata-log")?;
        let previous = log.as_array().and_then(|entries| entries.last()?["metadata-file"].as_str());
        Ok(Self {
            previous: previous.map(|it| name_of(it).into()),
            requests: parsed("properties")?[super::write::COMMITS_KEY].as_str().map(String::from),
            table_id: fields.get("table-uuid").map(|id| id.get().into()),
            updated_ms: fields.get("last-updated-ms").and_then(|time| time.get().parse().ok()),
        })
    }
}

/// `reference` is the tag or the branch that will be looked up, if any.
pub(super) fn read(
    allowed: &AllowedPaths,
    location: &str,
    reference: Option<&str>,
) -> Result<TableMetadata, Failure> {
    parse(decompressed(storage::read(allowed, location, None)?, location)?, location, reference)
}

/// Returns `None` if the file does not exist. A table may have its earlier ones deleted.
pub(super) fn read_if_kept(allowed: &AllowedPaths, location: &str) -> Result<Option<TableMetadata>, Failure> {
    let stored = storage::read_if_exists(allowed, location, None)?;
    stored.map(|it| parse(decompressed(it, location)?, location, None)).transpose()
}

/// Returns the earlier metadata files, the oldest first. A file lists only the latest of them, so this follows those lists until one
/// reaches back to that time, or starts with a file that is gone.
pub(super) fn log_back_to(
    table: &TableMetadata,
    time_ms: i64,
    allowed: &AllowedPaths,
) -> Result<Vec<MetadataLog>, Failure> {
    let mut latest_first = Vec::from_iter(table.metadata_log().iter().rev().cloned());
    let mut visited = HashSet::new();
    while let Some(oldest) = latest_first.last()
        && oldest.timestamp_ms > time_ms
        && visited.insert(oldest.metadata_file.clone())
        && let Some(file) = read_if_kept(allowed, &oldest.metadata_file)?
    {
        latest_first.extend(file.metadata_log().iter().rev().cloned());
    }
    latest_first.reverse();
    Ok(latest_first)
}

/// Returns the first file of the `log` that has given out this sequence number. Those that are gone are the oldest.
pub(super) fn first_to_reach(
    sequence_number: i64,
    mut log: &[MetadataLog],
    allowed: &AllowedPaths,
) -> Result<Option<TableMetadata>, Failure> {
    let mut first = None;
    while let (before, [middle, after @ ..]) = log.split_at(log.len() / 2) {
        match read_if_kept(allowed, &middle.metadata_file)? {
            Some(file) if file.last_sequence_number() >= sequence_number => {
                (first, log) = (Some(file), before)
            }
            _ => log = after,
        }
    }
    Ok(first)
}

/// `origin` says in errors where the JSON is from.
pub(super) fn parse(json: Vec<u8>, origin: &str, reference: Option<&str>) -> Result<TableMetadata, Failure> {
    let json = reference.and_then(|reference| upgrade_for_reference(&json, reference)).unwrap_or(json);
    let parsed = serde_json::from_slice(&json).or_else(|_| parse_leniently(&json));
    parsed.map_err(|error| invalid(origin, unsupported_in(&json).unwrap_or(error.to_string())))
}

/// The library ignores the tags and branches of format version 1, so a table that has this one is read as version 2.
fn upgrade_for_reference(json: &[u8], reference: &str) -> Option<Vec<u8>> {
    let mut metadata: Value = serde_json::from_slice(json).ok()?;
    if metadata["format-version"] != 1 || reference == MAIN_BRANCH || metadata["refs"][reference].is_null() {
        return None;
    }
    metadata["format-version"] = 2.into();
    metadata["last-sequence-number"] = 0.into();
    serde_json::to_vec(&metadata).ok()
}

fn decompressed(mut json: Vec<u8>, location: &str) -> Result<Vec<u8>, Failure> {
    if json.starts_with(GZIP_MAGIC) {
        let compressed = std::mem::take(&mut json);
        let decompressed = flate2::read::GzDecoder::new(&compressed[..]).read_to_end(&mut json);
        decompressed.map_err(|error| invalid(location, error))?;
    }
    Ok(json)
}

fn invalid(location: &str, error: impl Display) -> Failure {
    Failure::invalid(format!("{location} is not valid Iceberg metadata: {error}"))
}

/// Parses a table with what the library refuses: snapshots with no sequence number or operation, logs that are out of order,
/// no sort orders, dropped partition fields whose column has been dropped too, and types and transforms that it lacks.
fn parse_leniently(json: &[u8]) -> serde_json::Result<TableMetadata> {
    let mut metadata: Value = serde_json::from_slice(json)?;
    let snapshots = metadata.get_mut("snapshots").and_then(Value::as_array_mut);
    for snapshot in snapshots.into_iter().flatten().filter_map(Value::as_object_mut) {
        snapshot.entry("sequence-number").or_insert(0.into());
        // No change passes over such a snapshot, as it would over an append.
        let summary = snapshot.entry("summary").or_insert(Value::Null);
        if summary.is_null() || summary.get("operation").is_none() && summary.is_object() {
            summary["operation"] = "overwrite".into();
        }
    }
    if metadata.is_object() {
        put_logs_in_order(&mut metadata);
        if metadata["sort-orders"].as_array().is_none_or(Vec::is_empty) {
            metadata["sort-orders"] = serde_json::json!([{"order-id": 0, "fields": []}]);
            metadata["default-sort-order-id"] = 0.into();
        }
    }
    replace_void_sources(&mut metadata);
    replace_unknown_transforms(&mut metadata);
    metadata.get_mut("schemas").into_iter().for_each(replace_unknown_types);
    // PyIceberg writes defaults in version 2, where the library refuses them.
    if metadata["format-version"] == 2 && metadata["schemas"].to_string().contains("\"initial-default\":") {
        return serde_json::from_value(metadata.clone()).or_else(|_| {
            metadata["format-version"] = 3.into();
            metadata["next-row-id"] = 0.into();
            serde_json::from_value(metadata)
        });
    }
    serde_json::from_value(metadata)
}

/// Gives an entry whose writer's clock was behind the time of the entry before it.
fn put_logs_in_order(metadata: &mut Value) {
    let mut updated_ms = metadata["last-updated-ms"].as_i64();
    for log in ["snapshot-log", "metadata-log"] {
        let mut latest_ms = None;
        let entries = metadata.get_mut(log).and_then(Value::as_array_mut).into_iter().flatten();
        for time in entries.filter_map(|entry| entry.get_mut("timestamp-ms")) {
            latest_ms = latest_ms.max(time.as_i64());
            *time = latest_ms.into();
        }
        updated_ms = updated_ms.max(latest_ms);
    }
    metadata["last-updated-ms"] = updated_ms.into();
}

/// A reader must ignore a transform that it does not know, which may have several arguments.
fn replace_unknown_transforms(metadata: &mut Value) {
    for list in ["partition-specs", "sort-orders"] {
        let specs = metadata.get_mut(list).and_then(Value::as_array_mut).into_iter().flatten();
        for field in specs.filter_map(|spec| spec.get_mut("fields")?.as_array_mut()).flatten() {
            let Some(transform) = field["transform"].as_str() else { continue };
            if transform.parse::<Transform>().is_err() || !field["source-ids"][1].is_null() {
                field["transform"] = "unknown".into();
            }
            if let Some(source) = field["source-ids"].get(0).cloned() {
                field["source-id"] = source;
            }
        }
    }
}

/// No file has a column of the type `unknown`, so it is NULL, and a result has that as an INT. A shape is presented as
/// a variant, which fails only the queries that use it.
fn replace_unknown_types(node: &mut Value) {
    match node {
        Value::String(name) if name == "unknown" => *node = "int".into(),
        Value::String(name) if name.starts_with("geometry") || name.starts_with("geography") => {
            *node = "variant".into()
        }
        Value::Array(items) => items.iter_mut().for_each(replace_unknown_types),
        Value::Object(entries) => {
            let has_types = |key: &str| ["fields", "type", "element", "key", "value"].contains(&key);
            entries
                .iter_mut()
                .filter(|(key, _)| has_types(key))
                .for_each(|(_, inner)| replace_unknown_types(inner));
        }
        _ => {}
    }
}

/// The id of the first field of a struct, at any depth of structs, whose type a partition can have.
fn first_primitive_id(parent: &Value) -> Option<&Value> {
    let id_in = |field| match &Value::get(field, "type")? {
        Value::String(name) => (name != "variant").then(|| &field["id"]),
        nested => first_primitive_id(nested),
    };
    parent["fields"].as_array()?.iter().find_map(id_in)
}

/// A `void` partition field is always NULL, so a column that still exists can stand in for its source.
fn replace_void_sources(metadata: &mut Value) {
    let mut schemas = metadata["schemas"].as_array().into_iter().flatten();
    let current = schemas.find(|schema| schema["schema-id"] == metadata["current-schema-id"]);
    let schema = current.unwrap_or(&metadata["schema"]);
    let column_id = first_primitive_id(schema).unwrap_or(&schema["fields"][0]["id"]).clone();
    let specs = metadata.get_mut("partition-specs").and_then(Value::as_array_mut).into_iter().flatten();
    let fields = specs.filter_map(|spec| spec.get_mut("fields")?.as_array_mut()).flatten();
    for field in fields.filter(|field| field["transform"] == "void") {
        field["source-id"] = column_id.clone();
    }
}

/// The library's error does not say what it could not parse, so this looks for what it is known to lack.
fn unsupported_in(json: &[u8]) -> Option<String> {
    const MAX_FORMAT_VERSION: u64 = 3;
    let metadata: Value = serde_json::from_slice(json).ok()?;
    let version = metadata["format-version"].as_u64()?;
    if version > MAX_FORMAT_VERSION {
        return Some(format!("format version {version} is not supported"));
    }
    let since_version_2 = [
        "table-uuid",
        "last-sequence-number",
        "schemas",
        "current-schema-id",
        "partition-specs",
        "default-spec-id",
    ];
    let required = ["location", "last-updated-ms", "last-column-id"]
        .into_iter()
        .chain(since_version_2.into_iter().filter(|_| version > 1));
    let mut snapshots = metadata["snapshots"].as_array().into_iter().flatten();
    let of_snapshot = snapshots.find_map(|it| {
        ["snapshot-id", "timestamp-ms", "manifest-list"].into_iter().find(|key| it[key].is_null())
    });
    let missing = required.filter(|key| metadata[key].is_null()).map(|key| format!("it has no {key}"));
    missing.chain(of_snapshot.map(|key| format!("a snapshot has no {key}"))).next()
}
