//! Fingerprints a request, so that the cluster can tell a retry from a reused request id.
//!
//! A fingerprint covers what the job computes and saves. Each attempt delivers the job's result itself, so a retry may
//! print it or export it elsewhere. It may not write to the same output in another way.

use std::collections::{BTreeMap, HashMap};
use std::io::ErrorKind;
use std::path::{self, Path, PathBuf};

use arrow::datatypes::FieldRef;
use tidewater_control::protocol::{CatalogVersion, InputDetails, InputFingerprint, RequestFingerprint};
use tidewater_datasource::{RECEIPT_PREFIX, TableSpec};
use tidewater_planner::PlanOverrides;
use tidewater_s3::S3Url;
use tidewater_types::format::encode_oldest;
use tidewater_types::{FileList, InputFile, ReadOptions, TableState};
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::JobOptions;
use crate::links::{enclosing_tables, linked_folders};

const WILDCARDS: [char; 3] = ['*', '?', '['];
const NO_FILES: InputFingerprint = InputFingerprint::Files { listed: 0, read: 0 };

pub(crate) fn fingerprint(
    sql: &str,
    paths: &[&str],
    input: InputFingerprint,
    options: &JobOptions,
) -> RequestFingerprint {
    let digest = |bytes: &[u8]| xxh3_64(bytes) as u32;
    let PlanOverrides { fan_in, levels, merge_on_reducers, task_memory, split_size, compress, .. } =
        options.overrides;
    let overrides = (fan_in, levels, merge_on_reducers, task_memory, split_size, compress);
    RequestFingerprint {
        sql: digest(sql.trim().as_bytes()),
        destination: digest(&encode_oldest(&(&options.destination.table, options.destination.replicas))),
        options: digest(&encode_oldest(&overrides)),
        path: paths.iter().fold(0, |all: u32, path| {
            all.rotate_left(1) ^ digest(normalized(path).as_os_str().as_encoded_bytes())
        }),
        input,
        details: None,
        export: None,
    }
}

/// One table of a statement, as the client found it.
pub(crate) enum FoundInput {
    Cluster {
        name: String,
        state: TableState,
    },
    /// A lake table that can be read, and has no files.
    Empty,
    Other(InputFingerprint),
}

impl FoundInput {
    /// An empty table counts too, so that zero means that no cluster table is read.
    fn stored_files(&self) -> u32 {
        if let Self::Cluster { state, .. } = self { 1 + state.files } else { 0 }
    }

    fn fingerprint(&self) -> InputFingerprint {
        match *self {
            Self::Cluster { state, .. } => InputFingerprint::Table(CatalogVersion(state.version)),
            Self::Empty => InputFingerprint::Absent,
            Self::Other(fingerprint) => fingerprint,
        }
    }
}

/// Fingerprints a statement that reads these tables, and saves to the table `destination`.
pub(crate) fn fingerprint_statement(
    sql: &str,
    paths: &[&str],
    inputs: &[FoundInput],
    destination: Option<&str>,
    options: &JobOptions,
) -> RequestFingerprint {
    let mut destination_version = None;
    let mut others = Vec::new();
    for input in inputs {
        match input {
            FoundInput::Cluster { name, state } if Some(name.as_str()) == destination => {
                destination_version = Some(CatalogVersion(state.version))
            }
            other => others.push(other),
        }
    }
    // A statement runs although one of its tables is empty, so that table must not hide a change in the rest.
    let are_all_empty = others.iter().all(|input| matches!(input, FoundInput::Empty));
    let in_detail = |input: &&FoundInput| match input {
        FoundInput::Empty if !are_all_empty => NO_FILES,
        input => input.fingerprint(),
    };
    let details = InputDetails {
        destination: destination_version,
        others: combine_inputs(others.iter().map(in_detail)),
        other_files: others.iter().map(|input| input.stored_files()).sum(),
        definitions: Some(0),
    };
    let input = combine_inputs(inputs.iter().map(FoundInput::fingerprint));
    RequestFingerprint { details: Some(details), ..fingerprint(sql, paths, input, options) }
}

/// Adds what explicit lists declare to the details, so that the part which release 0.2.0 compares stays the same.
pub(crate) fn with_declarations(fingerprint: RequestFingerprint, digest: u32) -> RequestFingerprint {
    let add = |it: InputDetails| InputDetails { other_files: it.other_files.wrapping_add(digest), ..it };
    RequestFingerprint { details: fingerprint.details.map(add), ..fingerprint }
}

/// Adds the digest of lake tables' columns to the details, where release 0.2.0 does not look.
pub(crate) fn with_lake_columns(mut fingerprint: RequestFingerprint, digest: u64) -> RequestFingerprint {
    if let Some(InputDetails { others: InputFingerprint::Files { listed, read }, .. }) =
        &mut fingerprint.details
    {
        *listed ^= digest;
        *read ^= digest;
    }
    fingerprint
}

/// Hashes each column's name and type, and how it is found in the files.
pub(crate) fn digest_columns<'a>(columns: impl Iterator<Item = &'a FieldRef>, options: &ReadOptions) -> u64 {
    let mappings: HashMap<_, _> = options.column_mapping.iter().map(|it| (&it.name, it)).collect();
    let describe = |column: &'a FieldRef| {
        let identity = mappings.get(column.name()).map(|it| (it.field_id, &it.physical_names));
        (column.name(), (column.data_type().to_string(), identity))
    };
    xxh3_64(&encode_oldest(&BTreeMap::from_iter(columns.map(describe))))
}

/// Returns the digests of the files that were listed, and of those that are read.
pub(crate) fn input_digests(input: InputFingerprint) -> [u64; 2] {
    match input {
        InputFingerprint::Files { listed, read } => [listed, read],
        other => [xxh3_64(&encode_oldest(&other)); 2],
    }
}

/// Combines the fingerprints of a statement's tables. One that is absent or unreadable decides for all.
fn combine_inputs(inputs: impl Iterator<Item = InputFingerprint>) -> InputFingerprint {
    use InputFingerprint::*;
    let combined = inputs.reduce(|one, other| match (one, other) {
        (Unreadable, _) | (_, Unreadable) => Unreadable,
        (Absent, _) | (_, Absent) => Absent,
        _ => {
            let [listed, read] =
                [0, 1].map(|at| input_digests(one)[at].rotate_left(1) ^ input_digests(other)[at]);
            Files { listed, read }
        }
    });
    combined.unwrap_or(Absent)
}

/// If an empty table has made the whole input count as absent, returns the fingerprint with the rest of the input.
pub(crate) fn beside_empty_tables(fingerprint: RequestFingerprint) -> Option<RequestFingerprint> {
    let others = fingerprint.details.filter(|_| fingerprint.input == InputFingerprint::Absent)?.others;
    let input = if others == InputFingerprint::Absent { NO_FILES } else { others };
    Some(RequestFingerprint { input, ..fingerprint })
}

/// If the request uses views or macros, returns the fingerprint that release 0.3.0 gave it.
pub(crate) fn without_definitions(fingerprint: RequestFingerprint) -> Option<RequestFingerprint> {
    let definitions = fingerprint.details?.definitions.filter(|&digest| digest != 0)?;
    Some(RequestFingerprint { options: fingerprint.options ^ definitions, ..fingerprint })
}

/// Returns two digests for the marker of an export. Attempts of one request agree on at least one of them, by
/// the same rule that the cluster applies to input files.
pub(crate) fn request_digests(fingerprint: RequestFingerprint) -> [u64; 2] {
    let inputs = match fingerprint.input {
        InputFingerprint::Files { listed, read } => {
            [InputFingerprint::Files { listed, read: 0 }, InputFingerprint::Files { listed: 0, read }]
        }
        other => [other; 2],
    };
    inputs.map(|input| {
        let bytes = encode_oldest(&RequestFingerprint { input, ..fingerprint });
        xxh3_64(&bytes)
    })
}

/// Hashes each file's name, size, and modification time or ETag. A stamp is left out, since it differs between two
/// listings of the same file.
pub(crate) fn digest_files(files: impl IntoIterator<Item = InputFile>) -> u64 {
    let mut hasher = Xxh3::new();
    for file in files {
        hasher.update(&encode_oldest(&InputFile { stamp: Default::default(), ..file }));
    }
    hasher.digest()
}

/// Normalizes a path, so that `day`, `./day/` and the folder's absolute path are equal.
pub(crate) fn normalized(path: &str) -> PathBuf {
    let absolute = if path.contains("://") { None } else { path::absolute(path).ok() };
    absolute.unwrap_or_else(|| path.into()).components().collect()
}

/// Resolves the links in a path, which need not exist. This blocks.
pub(crate) fn resolved(path: &str) -> PathBuf {
    let path = normalized(path);
    let resolve = |above: &Path| Some(above.canonicalize().ok()?.join(path.strip_prefix(above).ok()?));
    path.ancestors().find_map(resolve).unwrap_or(path.clone())
}

/// Whether a lake table with the UUID of `target` is that table, and neither a copy nor a pinned version. This blocks.
pub(crate) fn follows_commits_to(table: &str, target: &str) -> bool {
    let (Ok(table), Ok(target)) = (TableSpec::parse(table), TableSpec::parse(target)) else { return false };
    let is_pinned = table.get("version").is_some()
        || table.get("snapshot").is_some_and(|name| name != "main")
        || table.path.contains(".metadata.json");
    // The name of an Iceberg table in its catalog does not say where it is.
    !is_pinned && (target.get("catalog").is_some() || resolved(&table.path) == resolved(&target.path))
}

/// If the table at a path reads an output, or will once that is written, fingerprints its other files. This blocks.
pub(crate) fn fingerprint_outside(table: &str, files: &FileList, output: &str) -> Option<InputFingerprint> {
    let output = resolved(output);
    let table = resolved(&TableSpec::parse(table).ok()?.path);
    let is_inside = |path: &Path| enclosing_tables(path).any(|it| it == output);
    if is_inside(&table) {
        return Some(NO_FILES);
    }
    let mut is_in_output = HashMap::new();
    let is_outside = |file: &InputFile| {
        let name = file.name();
        let folder = name.rsplit_once('/').map_or(".", |(folder, _)| folder);
        !*is_in_output.entry(folder.to_owned()).or_insert_with(|| is_inside(&resolved(folder)))
    };
    let listed = digest_files(files.iter().filter(is_outside));
    let is_visible = |below: &Path| below.iter().all(|name| !name.to_string_lossy().starts_with(['.', '_']));
    let reads_output = is_in_output.values().any(|&it| it)
        || output.strip_prefix(&table).is_ok_and(is_visible)
        || linked_folders(files).iter().any(|folder| is_inside(folder));
    reads_output.then_some(InputFingerprint::Files { listed, read: listed })
}

/// Returns whether a path certainly has no files. For a glob, the folder before its first wildcard must be
/// empty. This blocks.
pub(crate) fn is_known_empty(path: &str) -> bool {
    let is_path = |spec: &TableSpec| spec.get("catalog").is_none() && !spec.path.starts_with('@');
    let Some(TableSpec { path, .. }) = &TableSpec::parse(path).ok().filter(is_path) else { return false };
    let folder = match path.find(WILDCARDS) {
        Some(wildcard) => path[..wildcard].rsplit_once('/').map_or(".", |(folder, _)| folder),
        None => path,
    };
    // A listing skips names that start with a dot, such as Spark's `.crc` files, unless a part of a glob does too.
    let may_read_hidden = path.find(WILDCARDS).is_some_and(|wildcard| {
        let start = path[..wildcard].rfind('/').map_or(0, |slash| slash + 1);
        path[start..].split('/').any(|part| part.starts_with('.'))
    });
    let ignored_prefix = if may_read_hidden { RECEIPT_PREFIX } else { "." };
    match S3Url::parse(folder) {
        Ok(Some(url)) => {
            url.list().is_ok_and(|listed| listed.is_empty())
                && url.head().is_err_and(|error| error.kind != tidewater_s3::S3ErrorKind::Unavailable)
        }
        Ok(None) => match std::fs::read_dir(folder) {
            // `rm -r folder/*` leaves hidden names, among them the receipts of exports.
            Ok(mut entries) => entries.all(|entry| {
                entry.is_ok_and(|it| it.file_name().to_string_lossy().starts_with(ignored_prefix))
            }),
            Err(error) => error.kind() == ErrorKind::NotFound,
        },
        Err(_) => false,
    }
}

#[test]
fn the_formats_match_the_golden_files() {
    tidewater_golden::check_stored("fingerprints", |formats| {
        let location = tidewater_types::FileLocation::Path { path: "/scans/1".into(), modified_ns: 5 };
        let listed = digest_files([InputFile::new(location, tidewater_types::ByteCount(9))]);
        let input = combine_inputs(
            [InputFingerprint::Files { listed, read: 1 }, InputFingerprint::Table(Default::default())]
                .into_iter(),
        );
        let options = JobOptions {
            destination: tidewater_types::OutputDestination::new(Some("totals".into()), 3),
            overrides: PlanOverrides { fan_in: Some(4), ..PlanOverrides::default() },
        };
        let request = fingerprint("SELECT 1", &["/scans"], input, &options);
        formats.add_value("request", &(request, request_digests(request)));
    });
}

#[test]
fn the_digests_for_markers_are_those_of_the_first_format_version() {
    let options = JobOptions {
        destination: tidewater_types::OutputDestination::new(None, 1),
        overrides: PlanOverrides::default(),
    };
    let table = FoundInput::Cluster { name: "t".into(), state: TableState { version: 7, files: 2 } };
    let old = fingerprint("SELECT 1", &[], table.fingerprint(), &options);
    let new = with_declarations(fingerprint_statement("SELECT 1", &[], &[table], None, &options), 5);
    assert_ne!(new, old);
    assert_eq!(request_digests(new), request_digests(old));
}
