//! Finds and reads an Iceberg table's metadata file without a catalog.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::Read;

use iceberg::spec::{MAIN_BRANCH, TableMetadata};
use serde_json::Value;
use serde_json::value::RawValue;
use tidewater_datasource::{AllowedPaths, parallel_map_with};
use tidewater_types::{Failure, FailureKind};

use crate::storage;

const FOLDER: &str = "metadata";
const GZIP_MAGIC: &[u8] = b"\x1F\x8B";

pub(crate) fn is_metadata_file(name: &str) -> bool {
    name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz")
}

pub(crate) fn has_metadata(allowed: &AllowedPaths, root: &str) -> Result<bool, Failure> {
    // In S3 only the start of the listing is read, and it may hold nothing but manifests, so those count too.
    let is_iceberg = |name: &String| is_metadata_file(name) || name.ends_with("-m0.avro");
    Ok(storage::first_names(allowed, root, FOLDER)?.iter().any(is_iceberg))
}

/// Returns `path` if it is a metadata file, and otherwise the one with the highest version in that table's folder.
///
/// Only a catalog knows which file was committed. Two files of one version mean that a commit has lost a race, or
/// that the table was dropped and created again, so the choice would be a guess.
pub(super) fn find(allowed: &AllowedPaths, path: &str) -> Result<String, Failure> {
    if is_metadata_file(path) {
        return Ok(path.into());
    }
    let root = path.trim_end_matches('/');
    let names = storage::all_names(allowed, root, FOLDER)?;
    let mut versions = Vec::from_iter(names.iter().filter_map(|name| Some((version_of(name)?, name))));
    versions.sort();
    let Some(&(_, latest)) = versions.last() else {
        return Err(Failure::invalid(format!("{root}/{FOLDER} has no Iceberg metadata file with a version")));
    };
    let rivals = match versions[..] {
        [(first, one), (second, other), ..] | [.., (first, one), (second, other)] if first == second => {
            Some((one, other))
        }
        _ => find_other_history(allowed, root, &versions)?.map(|other| (other, latest)),
    };
    match rivals {
        Some((one, other)) => Err(Failure::invalid(format!(
            "the Iceberg table {root} has both {one} and {other}, so its current version is not certain: read it \
             through its catalog, or give the path of one metadata file"
        ))),
        None => Ok(format!("{root}/{FOLDER}/{latest}")),
    }
}

/// Returns a metadata file which shows that the last of the sorted `versions` may not be the current one: it was written
/// later and is no ancestor, or belongs to another table that was still written after this one was created.
///
/// A table may have thousands of files. A second history either holds the first of them, or has one that shares its
/// number, has no successor or is followed by another kind of name, so only those are read.
fn find_other_history<'a>(
    allowed: &AllowedPaths,
    root: &str,
    versions: &[(u64, &'a String)],
) -> Result<Option<&'a String>, Failure> {
    let [(_, first), .., (_, latest)] = *versions else { return Ok(None) };
    let is_break = |pair: &&[(u64, &String)]| {
        pair[1].0 - pair[0].0 != 1 || pair[0].1.starts_with('v') != pair[1].1.starts_with('v')
    };
    let mut suspects = vec![first];
    for pair in versions.windows(2).filter(is_break) {
        suspects.extend([pair[0].1, pair[1].1]);
    }
    suspects.dedup();
    let stamp_of = |name: &String| Stamp::read(allowed, &format!("{root}/{FOLDER}/{name}"));
    let current = stamp_of(latest)?;
    // An old file may be deleted by a commit meanwhile, or be what is left of a failed one.
    let stamps = parallel_map_with(
        &suspects,
        || (),
        |name, ()| match stamp_of(name) {
            Err(failure) if failure.kind == FailureKind::Faults => Err(failure),
            outcome => Ok(outcome.ok()),
        },
    )?;
    let created = stamps[0].as_ref().filter(|first| first.table_uuid == current.table_uuid);
    let created_ms = created.and_then(|first| first.last_updated_ms);
    let is_rival = |name: &str, stamp: &Stamp| {
        if stamp.table_uuid.is_some() && stamp.table_uuid != current.table_uuid {
            return stamp.last_updated_ms >= created_ms;
        }
        // The writers' clocks may differ.
        let is_ancestor = current.ancestors.iter().any(|it| it.rsplit('/').next() == Some(name));
        stamp.last_updated_ms > current.last_updated_ms && !is_ancestor
    };
    let mut stamped = suspects.into_iter().zip(&stamps);
    Ok(stamped
        .find(|(name, stamp)| stamp.as_ref().is_some_and(|it| is_rival(name, it)))
        .map(|(name, _)| name))
}

/// Which table a metadata file belongs to, and when it was written.
struct Stamp {
    table_uuid: Option<String>,
    last_updated_ms: Option<i64>,
    /// The locations of the latest files that it descends from.
    ancestors: Vec<String>,
}

impl Stamp {
    fn read(allowed: &AllowedPaths, location: &str) -> Result<Self, Failure> {
        let json = read_json(allowed, location)?;
        let fields: HashMap<String, &RawValue> =
            serde_json::from_slice(&json).map_err(|error| invalid(location, error))?;
        let log =
            fields.get("metadata-log").and_then(|log| serde_json::from_str::<Vec<Value>>(log.get()).ok());
        let ancestors = log.iter().flatten().filter_map(|entry| entry["metadata-file"].as_str());
        Ok(Self {
            ancestors: ancestors.map(String::from).collect(),
            table_uuid: fields.get("table-uuid").map(|uuid| uuid.get().into()),
            last_updated_ms: fields.get("last-updated-ms").and_then(|time| time.get().parse().ok()),
        })
    }
}

/// Parses `v12.metadata.json` and `00012-UUID.metadata.json`. A bare UUID is a commit that has not been renamed yet.
fn version_of(name: &str) -> Option<u64> {
    const UUID_LENGTH: usize = 36;
    let stem = name.split('.').next().filter(|_| is_metadata_file(name))?;
    let numbered =
        || stem.split_once('-').filter(|(_, uuid)| uuid.len() >= UUID_LENGTH).map(|(number, _)| number);
    stem.strip_prefix('v').or_else(numbered)?.parse().ok()
}

/// `reference` is the tag or the branch that will be looked up, if any.
pub(super) fn read(
    allowed: &AllowedPaths,
    location: &str,
    reference: Option<&str>,
) -> Result<TableMetadata, Failure> {
    parse(read_json(allowed, location)?, location, reference)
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

fn read_json(allowed: &AllowedPaths, location: &str) -> Result<Vec<u8>, Failure> {
    let mut json = storage::read(allowed, location, None)?;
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

/// Parses a table with remains of format version 1 that the library refuses: snapshots with no sequence number, and
/// dropped partition fields whose column has been dropped too.
fn parse_leniently(json: &[u8]) -> serde_json::Result<TableMetadata> {
    let mut metadata: Value = serde_json::from_slice(json)?;
    let snapshots = metadata.get_mut("snapshots").and_then(Value::as_array_mut);
    for snapshot in snapshots.into_iter().flatten().filter_map(Value::as_object_mut) {
        snapshot.entry("sequence-number").or_insert(0.into());
    }
    replace_void_sources(&mut metadata);
    serde_json::from_value(metadata)
}

/// A `void` partition field is always NULL, so any column that still exists can stand in for its source.
fn replace_void_sources(metadata: &mut Value) {
    let mut schemas = metadata["schemas"].as_array().into_iter().flatten();
    let current = schemas.find(|schema| schema["schema-id"] == metadata["current-schema-id"]);
    let column_id = current.unwrap_or(&metadata["schema"])["fields"][0]["id"].clone();
    let specs = metadata.get_mut("partition-specs").and_then(Value::as_array_mut).into_iter().flatten();
    let fields = specs.filter_map(|spec| spec.get_mut("fields")?.as_array_mut()).flatten();
    for field in fields.filter(|field| field["transform"] == "void") {
        field["source-id"] = column_id.clone();
    }
}

/// The library's error does not say what it could not parse, so this looks for what it is known to lack.
pub(super) fn unsupported_in(json: &[u8]) -> Option<String> {
    const MAX_FORMAT_VERSION: u64 = 3;
    let metadata: Value = serde_json::from_slice(json).ok()?;
    let version = metadata["format-version"].as_u64()?;
    if version > MAX_FORMAT_VERSION {
        return Some(format!("format version {version} is not supported"));
    }
    let schemas = metadata["schemas"].to_string();
    let is_used = |name: &&str| schemas.contains(&format!("\"type\":\"{name}"));
    ["geometry", "geography", "unknown"]
        .into_iter()
        .find(is_used)
        .map(|name| format!("the type {name} is not supported"))
}
