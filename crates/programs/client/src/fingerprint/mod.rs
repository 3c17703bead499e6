//! Fingerprints a request, so that the cluster can tell a retry from a reused request id.
//!
//! A fingerprint covers what the job computes and saves. Each attempt delivers the job's result itself, so a retry may
//! print it or export it elsewhere. It may not write to the same output in another way.

pub(crate) mod old;

use std::collections::{BTreeMap, HashMap};
use std::io::ErrorKind;
use std::path::{self, Path, PathBuf};

use arrow::datatypes::FieldRef;
use serde::Serialize;
use tidewater_control::protocol::{
    BoundInputs, BoundRequest, CatalogVersion, InputFingerprint, RequestFingerprint,
};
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

/// Fingerprints a request without views or an export, whose input is gone or cannot be read.
pub(crate) fn fingerprint(
    sql: &str,
    paths: &[&str],
    inputs: BoundInputs,
    options: &JobOptions,
) -> RequestFingerprint {
    let PlanOverrides { fan_in, levels, merge_on_reducers, task_memory, split_size, compress, .. } =
        options.overrides;
    let overrides = digest(&(fan_in, levels, merge_on_reducers, task_memory, split_size, compress)) as u32;
    RequestFingerprint {
        sql: xxh3_64(sql.trim().as_bytes()) as u32,
        destination: digest(&(&options.destination.table, options.destination.replicas)) as u32,
        path: paths.iter().fold(0, |all: u32, path| {
            all.rotate_left(1) ^ xxh3_64(normalized(path).as_os_str().as_encoded_bytes()) as u32
        }),
        bound: Some(BoundRequest { overrides, inputs, ..BoundRequest::default() }),
        options: overrides,
        input: if inputs == BoundInputs::Unreadable {
            InputFingerprint::Unreadable
        } else {
            InputFingerprint::Absent
        },
        details: None,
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

/// Sums up a statement's tables. It returns the version of the table `destination`, if that is among them, and the others.
/// `columns` has the digests of what their lists declare and of the columns that are read from lake tables.
pub(crate) fn bind_inputs(
    inputs: &[FoundInput],
    destination: Option<&str>,
    columns: (u32, u64),
) -> (Option<CatalogVersion>, BoundInputs) {
    let mut own_table = None;
    let mut tables = Vec::new();
    let mut files = Vec::new();
    for input in inputs {
        match *input {
            FoundInput::Cluster { ref name, state } if Some(name.as_str()) == destination => {
                own_table = Some(CatalogVersion(state.version));
            }
            FoundInput::Cluster { state, .. } => tables.push((state.version, state.files)),
            FoundInput::Other(InputFingerprint::Files { listed, read }) => files.push(Some([listed, read])),
            FoundInput::Empty => files.push(None),
            FoundInput::Other(_) => {}
        }
    }
    let has = |wanted| inputs.iter().any(|it| matches!(it, FoundInput::Other(found) if *found == wanted));
    // A statement runs although one of its tables is empty, so that table must not hide a change in the rest.
    let are_all_empty = tables.is_empty() && !files.is_empty() && files.iter().all(Option::is_none);
    let others = if has(InputFingerprint::Unreadable) {
        BoundInputs::Unreadable
    } else if has(InputFingerprint::Absent) || are_all_empty {
        BoundInputs::Gone
    } else {
        let [listed, read] =
            [0, 1].map(|at| digest(&Vec::from_iter(files.iter().map(|it| it.map(|it| it[at])))));
        BoundInputs::Found { tables: digest(&tables) as u32, columns: digest(&columns) as u32, listed, read }
    };
    (own_table, others)
}

/// Returns the two digests that an output records, if the request has its bound form. Attempts of one request agree on at
/// least one of them, by the same rule that the cluster applies to input files.
pub(crate) fn request_digests(request: RequestFingerprint) -> Option<[u64; 2]> {
    let BoundRequest { overrides, definitions, own_table, inputs, export: _ } = request.bound?;
    let (shared, files) = match inputs {
        BoundInputs::Found { tables, columns, listed, read } => (Some((tables, columns)), [listed, read]),
        BoundInputs::Gone | BoundInputs::Unreadable => (None, [0; 2]),
    };
    let shared = (request.sql, request.destination, request.path, overrides, definitions, own_table, shared);
    Some([0, 1].map(|at| digest(&(shared, at, files[at]))))
}

pub(crate) fn digest(value: &impl Serialize) -> u64 {
    xxh3_64(&encode_oldest(value))
}

/// Hashes each column's name and type, and how it is found in the files.
pub(crate) fn digest_columns<'a>(columns: impl Iterator<Item = &'a FieldRef>, options: &ReadOptions) -> u64 {
    let mappings: HashMap<_, _> = options.column_mapping.iter().map(|it| (&it.name, it)).collect();
    let describe = |column: &'a FieldRef| {
        let identity = mappings.get(column.name()).map(|it| (it.field_id, &it.physical_names));
        (column.name(), (column.data_type().to_string(), identity))
    };
    digest(&BTreeMap::from_iter(columns.map(describe)))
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
    let is_pinned = table.get("version").or(table.get("timestamp")).is_some()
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
fn the_digests_of_a_bound_request_never_change() {
    let table =
        |name: &str| FoundInput::Cluster { name: name.into(), state: TableState { version: 7, files: 2 } };
    let files = FoundInput::Other(InputFingerprint::Files { listed: 1, read: 2 });
    let (own_table, inputs) =
        bind_inputs(&[table("t"), table("u"), files, FoundInput::Empty], Some("t"), (3, 4));
    let bound = BoundRequest { overrides: 5, definitions: Some(6), own_table, inputs, export: None };
    let request = RequestFingerprint { sql: 7, path: 8, bound: Some(bound), ..Default::default() };
    assert_eq!(request_digests(request), Some([681676282067724002, 12777656268296320332]));
}
