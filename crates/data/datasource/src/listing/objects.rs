//! Lists the data files of a location in S3.

use std::collections::{HashMap, HashSet};

use glob::Pattern;
use tidewater_parquet::MAGIC;
use tidewater_s3::{FolderListing, ListedObject, S3ErrorKind, S3Url};
use tidewater_types::{ByteCount, Failure, FileLocation, InputFile, InputFormat};

use super::databricks::{COMMITTED, split};
use super::exports::ExportRoots;
use super::names::{
    ListedFile, WILDCARDS, format_by_suffix, format_of, format_of_upload, is_hidden, is_hidden_file,
    matches_name, parse_glob_part, skips_file,
};
use super::table_format::{self, MARKERS, SNAPSHOT_PREFIX, TableMarker};
use crate::parallel::{THREADS, parallel_map, parallel_map_with};

/// If the location `ends_with_slash`, a glob matches only folders.
pub(super) fn list(
    url: &S3Url,
    ends_with_slash: bool,
    stated: Option<InputFormat>,
) -> Result<Vec<ListedFile>, Failure> {
    let key = url.key();
    let prefix = match key.find(WILDCARDS) {
        Some(wildcard) => key[..wildcard].to_owned(),
        None if key.is_empty() => String::new(),
        None => format!("{key}/"),
    };
    let globs = [key, &Pattern::escape(key)].map(|glob| parse_glob(url, glob));
    let is_needed = |key: &str| {
        // As on a disk, `a//b` may be meant as `a/b`.
        let names = Vec::from_iter(key.split('/').filter(|name| !matches!(*name, "" | "." | "..")));
        globs.iter().flatten().any(|parts| reaches(parts, &names, ends_with_slash))
    };
    let listed = url.list_needed(&prefix, is_needed);
    // The key of a single object lists nothing, and some credentials may read an object but not list its bucket.
    let may_be_an_object = match &listed {
        Ok(listed) => listed.is_empty(),
        Err(error) => error.kind == S3ErrorKind::Rejected,
    };
    if may_be_an_object && !key.is_empty() {
        match url.head() {
            Ok(object) => {
                return Ok(Vec::from_iter(listed_object(
                    object.into(),
                    stated,
                    stated.or(Some(InputFormat::Csv)),
                )?));
            }
            Err(error) if error.kind == S3ErrorKind::Unavailable => return Err(error.into_client_failure()),
            Err(_) => {}
        }
    }
    let listed = listed.map_err(tidewater_s3::S3Error::into_client_failure)?;
    // As on a disk, a name that exists is not a glob, whatever characters it has.
    let as_folder = format!("{key}/");
    let is_folder = listed.iter().any(|listed| listed.url.key().starts_with(&as_folder));
    let is_named = |listed: &&ListedObject| !is_folder && key.contains(WILDCARDS) && listed.url.key() == key;
    if let Some(object) = listed.iter().find(is_named) {
        return Ok(Vec::from_iter(listed_object(object.clone(), stated, stated.or(Some(InputFormat::Csv)))?));
    }
    let glob = if is_folder { Pattern::escape(key) } else { key.to_owned() };
    let mut exports = ExportRoots::in_listing(&listed);
    let table_roots = table_roots(url, &prefix, &listed, &mut exports)?;
    let keys = listed.iter().filter(|_| !exports.is_empty()).map(|listed| listed.url.key().into()).collect();
    let markers = listed.iter().filter(|it| split(it.url.key()).1.starts_with(COMMITTED));
    let mut with_commits =
        HashSet::<String>::from_iter(markers.map(|it| split(&it.url.to_string()).0.into()));
    let matched = matching(url, &glob, ends_with_slash, listed)?;
    matched.iter().try_for_each(|listed| check_not_table_format(&listed.url, &table_roots))?;
    exports.check(url, &prefix, &keys, &matched)?;
    let found = parallel_map_with(&matched, || (), |listed, ()| listed_object(listed.clone(), stated, None))?;
    let mut found: Vec<ListedFile> = found.into_iter().flatten().collect();
    // A prefix such as `t/part-` hides the markers beside the files that it matches.
    let spelled = url.to_string().strip_suffix(&key[prefix.len().min(key.len())..]).map(String::from);
    with_commits.extend(spelled.filter(|_| !split(&prefix).1.is_empty()).map(|it| split(&it).0.into()));
    for file in &mut found {
        file.may_be_beside_commits = with_commits.contains(split(&file.path).0);
    }
    if found.is_empty() {
        return Err(Failure::invalid(format!("no Parquet, CSV or JSON file is at {url}")));
    }
    Ok(found)
}

fn parse_glob(url: &S3Url, glob: &str) -> Result<Vec<Pattern>, Failure> {
    let parts: Result<Vec<_>, _> = glob.split_terminator('/').map(parse_glob_part).collect();
    let mut parts = parts.map_err(|error| Failure::invalid(format!("{url}: {error}")))?;
    parts.dedup_by(|one, other| one.as_str() == "**" && one == other);
    Ok(parts)
}

/// Selects the objects that a folder or a glob matches.
fn matching(
    url: &S3Url,
    glob: &str,
    only_folders: bool,
    mut listed: Vec<ListedObject>,
) -> Result<Vec<ListedObject>, Failure> {
    let parts = parse_glob(url, glob)?;
    let parents: HashSet<&str> = listed.iter().flat_map(|listed| folders_of(listed.url.key())).collect();
    let parents: HashSet<String> = parents.iter().map(|folder| folder.trim_end_matches('/').into()).collect();
    listed.retain(|ListedObject { url: object, size, .. }| {
        let key = object.key();
        // Some tools represent a folder by an empty object. Any other empty Parquet file is a truncated one.
        let is_truncated = || format_by_suffix(key) == Some(InputFormat::Parquet) && !parents.contains(key);
        (*size > 0 || is_truncated()) && reaches(&parts, &Vec::from_iter(key.split('/')), only_folders)
    });
    Ok(listed)
}

/// Whether the parts of a glob match a key's names, or those of a folder above it, as they would on a disk.
fn reaches(parts: &[Pattern], names: &[&str], only_folders: bool) -> bool {
    match (parts, names) {
        ([], []) => !only_folders,
        ([], [folders @ .., file]) => !folders.iter().any(|name| is_hidden(name)) && !is_hidden_file(file),
        ([part, ..], [file]) if skips_file(part.as_str(), file) && part.as_str() != "**" => false,
        (_, []) => false,
        ([part, more @ ..], [name, below @ ..]) if part.as_str() == "**" => {
            reaches(more, names, only_folders) || (!is_hidden(name) && reaches(parts, below, only_folders))
        }
        ([part, more @ ..], [name, below @ ..]) => {
            matches_name(part, name) && reaches(more, below, only_folders)
        }
    }
}

/// `otherwise` is the format to assume if neither the name nor the content shows one.
fn listed_object(
    listed: ListedObject,
    stated: Option<InputFormat>,
    otherwise: Option<InputFormat>,
) -> Result<Option<ListedFile>, Failure> {
    let object = listed.into_object().map_err(tidewater_s3::S3Error::into_client_failure)?;
    let path = object.url.to_string();
    let format = format_of(&path, object.size, stated, || {
        let mut start = vec![0; object.size.min(MAGIC.len() as u64) as usize];
        match object.read(0, &mut start) {
            // An archived object fails only the queries that do not prune it.
            Err(error) if error.kind == S3ErrorKind::Rejected && otherwise.is_none() => Ok(MAGIC.to_vec()),
            read => read.map(|()| start).map_err(tidewater_s3::S3Error::into_client_failure),
        }
    })?;
    let (format, refusal) = if let Some(format) = format.or(otherwise) {
        (format, None)
    } else if let Some((format, refusal)) = format_of_upload(&path, object.size)? {
        (format, Some(refusal))
    } else {
        return Ok(None);
    };
    let location = FileLocation::Object { url: path.as_str().into(), etag: object.etag.into() };
    let file = InputFile::new(location, ByteCount(object.size));
    Ok(Some(ListedFile { format, file, path, may_be_beside_commits: false, refusal }))
}

/// The folders that hold a key, from the bucket's root (`""`) inwards. Each but the root ends in a slash.
pub(super) fn folders_of(key: &str) -> impl Iterator<Item = &str> {
    [""].into_iter().chain(key.match_indices('/').map(|(slash, _)| &key[..=slash]))
}

/// The roots of table formats that a listing of `prefix` may reach into, with the marker of each. The exports
/// above the prefix are found by the same requests, and are added to `exports`.
fn table_roots(
    url: &S3Url,
    prefix: &str,
    listed: &[ListedObject],
    exports: &mut ExportRoots,
) -> Result<HashMap<String, &'static TableMarker>, Failure> {
    let mut roots = HashMap::new();
    for key in listed.iter().map(|listed| listed.url.key()) {
        for root in folders_of(key) {
            let Some((folder, name)) = key[root.len()..].split_once('/') else { continue };
            let marker =
                MARKERS.iter().find(|marker| marker.folder == folder && marker.is_confirmed_by(name));
            roots.extend(marker.map(|marker| (root.to_owned(), marker)));
        }
    }
    // The listing shows nothing else of the folders above the prefix, so each is asked for its markers.
    let above: Vec<&str> = folders_of(prefix).filter(|folder| *folder != prefix).collect();
    for folders in above.chunks(THREADS) {
        let markers = parallel_map(folders.iter(), |folder| {
            let all_children = children_of(url, folder)?.filter(|children| children.is_complete);
            let export = ExportRoots::look_up(url, folder, all_children.as_ref())?;
            Ok((find_marker(url, folder, all_children.as_ref())?, export))
        })?;
        for (folder, (marker, export)) in folders.iter().zip(markers) {
            roots.extend(marker.map(|marker| ((*folder).to_owned(), marker)));
            if let Some(is_finished) = export {
                exports.insert(folder, is_finished);
            }
        }
    }
    Ok(roots)
}

/// Returns `None` for a folder that the credentials may not list, because a policy that allows only one prefix is common.
fn children_of(url: &S3Url, folder: &str) -> Result<Option<FolderListing>, Failure> {
    match url.list_children(folder) {
        Ok(children) => Ok(Some(children)),
        Err(error) if error.kind == S3ErrorKind::Rejected => Ok(None),
        Err(error) => Err(error.into_client_failure()),
    }
}

/// Usually makes no request, if it has all of the folder's children. A folder that the credentials may not list
/// counts as having no marker.
fn find_marker(
    url: &S3Url,
    folder: &str,
    all_children: Option<&FolderListing>,
) -> Result<Option<&'static TableMarker>, Failure> {
    for marker in &MARKERS {
        if all_children.is_some_and(|all| !all.names.iter().any(|name| name == marker.folder)) {
            continue;
        }
        let inside = children_of(url, &format!("{folder}{}/", marker.folder))?;
        let Some(inside) = inside else { continue };
        if inside.names.is_empty() && !inside.is_complete {
            return Err(Failure::data(format!(
                "{url} may be part of {}: the listing of {folder}{} is truncated and has no continuation token",
                marker.format, marker.folder
            )));
        }
        if inside.names.iter().any(|name| marker.is_confirmed_by(name)) {
            return Ok(Some(marker));
        }
        if !inside.is_complete {
            let snapshots = url.list_prefix(&format!("{folder}{}/{SNAPSHOT_PREFIX}", marker.folder));
            let snapshots = snapshots.map_err(tidewater_s3::S3Error::into_client_failure)?;
            if snapshots.iter().any(|listed| marker.is_confirmed_by(listed.url.name())) {
                return Ok(Some(marker));
            }
        }
    }
    Ok(None)
}

fn check_not_table_format(
    object: &S3Url,
    table_roots: &HashMap<String, &TableMarker>,
) -> Result<(), Failure> {
    let location = object.to_string();
    let bucket = location.strip_suffix(object.key()).expect("a location ends in its key");
    match folders_of(object.key()).find_map(|folder| table_roots.get_key_value(folder)) {
        Some((root, marker)) => {
            Err(table_format::refusal(format!("{bucket}{root}").trim_end_matches('/'), marker.format))
        }
        None => table_format::check_data_file(&location),
    }
}

/// Finds the root and the format of a table that this folder is, or lies in.
pub fn table_format_above(folder: &S3Url) -> Result<Option<(String, &'static str)>, Failure> {
    let location = folder.to_string();
    let bucket = location.strip_suffix(folder.key()).expect("a location ends in its key");
    let key = format!("{}/", folder.key());
    let roots = Vec::from_iter(folders_of(key.trim_start_matches('/')));
    let tables = parallel_map_with(
        &roots,
        || (),
        |root, ()| {
            let all_children = children_of(folder, root)?.filter(|children| children.is_complete);
            let marker = find_marker(folder, root, all_children.as_ref())?;
            Ok::<_, Failure>(
                marker.map(|marker| (format!("{bucket}{root}").trim_end_matches('/').into(), marker.format)),
            )
        },
    )?;
    Ok(tables.into_iter().flatten().next())
}
