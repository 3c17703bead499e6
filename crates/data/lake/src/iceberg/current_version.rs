//! Finds the current metadata file of an Iceberg table that is given by its folder.
//!
//! A writer creates its metadata file before it commits, so the files alone never say which one is current. That takes a
//! pointer: the folder's version hint, or the SQLite catalog in its warehouse. A table that has moved to another catalog
//! leaves its old pointer behind, so a pointer is not trusted beside a metadata file that was written after its target.

use std::cell::LazyCell;
use std::path::Path;

use tidewater_datasource::AllowedPaths;
use tidewater_types::Failure;

use super::catalog;
use super::metadata_file::{FOLDER, Origin, VERSION_HINT, is_metadata_file};
use crate::storage;

/// A warehouse holds `NAMESPACE/TABLE`, and its catalog is in it or beside it.
const MAX_FOLDERS_TO_CATALOG: usize = 3;

/// Returns `path` itself if it is a metadata file.
pub(super) fn find(allowed: &AllowedPaths, path: &str) -> Result<String, Failure> {
    if is_metadata_file(path) {
        return Ok(path.into());
    }
    let root = path.trim_end_matches('/');
    let location = |name: &str| format!("{root}/{FOLDER}/{name}");
    let uncertain = |why: String| {
        Failure::invalid(format!(
            "the Iceberg table {root} {why}, so its current version is not certain: only its catalog knows what was \
             committed. Read it as NAMESPACE.TABLE#catalog=URL, or give the path of one .metadata.json file"
        ))
    };
    // The pointers are read first, so that the listing has their targets.
    let hint = storage::read_if_exists(allowed, &location(VERSION_HINT), None)?;
    let in_catalog = if hint.is_some() { None } else { find_in_warehouse(allowed, root) };
    let names = storage::all_names(allowed, root, FOLDER)?;
    let current = match hint {
        Some(hint) => follow_hint(String::from_utf8_lossy(&hint).trim(), &names).ok_or_else(|| {
            uncertain(format!("has a {VERSION_HINT} that does not name one of its metadata files"))
        })?,
        None => in_catalog.as_ref().ok_or_else(|| uncertain(format!("has no {VERSION_HINT}")))?,
    };
    let mut versions = Vec::from_iter(names.iter().filter_map(|name| catalog_version(name)));
    versions.sort_unstable();
    // A table that was dropped and created again counts from zero, so its versions start below the old ones or repeat them.
    let repeated = versions.windows(2).rfind(|pair| pair[0] == pair[1]).map(|pair| &pair[0]);
    let suspects = [versions.last(), versions.first(), repeated];
    let known = LazyCell::new(|| Origin::read(allowed, &location(current))?);
    for rival in names.iter().filter(|name| *name != current) {
        let Some(version) = catalog_version(rival).filter(|it| suspects.contains(&Some(it))) else {
            continue;
        };
        let is_highest = Some(&version) == versions.last();
        let origin = match Origin::read(allowed, &location(rival))? {
            // A writer may have died over this file long ago.
            Err(_) if !is_highest => continue,
            origin => origin?,
        };
        let known = known.as_ref().map_err(Failure::clone)?;
        // An earlier version of the same table may be from a writer whose clock is ahead.
        if origin.updated_ms > known.updated_ms && (is_highest || origin.table_id != known.table_id) {
            return Err(uncertain(format!(
                "has {rival}, which is newer than its last known commit, {current}"
            )));
        }
    }
    Ok(location(current))
}

/// A hint is a version's number, or the name of a file with or without its suffix.
fn follow_hint<'a>(hint: &str, names: &'a [String]) -> Option<&'a String> {
    let only = |is_wanted: &dyn Fn(&str) -> bool| {
        let mut wanted = names.iter().filter(|name| is_metadata_file(name) && is_wanted(name));
        wanted.next().filter(|_| wanted.next().is_none())
    };
    let hint = hint.rsplit('/').next()?;
    let Some(hinted) = hint.parse().ok().or_else(|| hadoop_version(hint)) else {
        return only(&|name| stem(name) == stem(hint));
    };
    // Hadoop's catalog commits by renaming a file to `vN`, and writes the hint only afterwards.
    let renamed = names.iter().filter(|name| is_metadata_file(name)).filter_map(|name| hadoop_version(name));
    match renamed.max().filter(|&latest| latest >= hinted) {
        Some(latest) => only(&|name| hadoop_version(name) == Some(latest)),
        None => only(&|name| catalog_version(name) == Some(hinted)),
    }
}

fn stem(name: &str) -> &str {
    name.split_once('.').map_or(name, |(stem, _)| stem)
}

/// Parses `v12.metadata.json`.
fn hadoop_version(name: &str) -> Option<u64> {
    stem(name).strip_prefix('v')?.parse().ok()
}

/// Parses `00012-UUID.metadata.json`. A bare UUID is a commit of Hadoop's catalog that has not been renamed yet.
pub(super) fn catalog_version(name: &str) -> Option<u64> {
    const UUID_LENGTH: usize = 36;
    let (number, uuid) = stem(name).split_once('-')?;
    number.parse().ok().filter(|_| uuid.len() >= UUID_LENGTH && is_metadata_file(name))
}

/// Returns the name of the metadata file that a local table has in a catalog such as `pyiceberg_catalog.db`. There is none
/// if two tables share the folder, or two catalogs disagree.
fn find_in_warehouse(allowed: &AllowedPaths, root: &str) -> Option<String> {
    let root = Path::new(root).canonicalize().ok()?;
    let folder = root.join(FOLDER).canonicalize().ok()?;
    let above = root.ancestors().skip(1).take(MAX_FOLDERS_TO_CATALOG);
    let entries = above.filter_map(|folder| folder.read_dir().ok()).flatten().flatten();
    let is_catalog =
        |name: &str| name.contains("catalog") && (name.ends_with(".db") || name.ends_with(".sqlite"));
    let databases = entries.filter(|it| is_catalog(&it.file_name().to_string_lossy())).map(|it| it.path());
    let databases = databases.filter(|path| path.is_file() && allowed.check(path).is_ok());
    let own_name = |location: String| {
        let path = storage::normalize(&location).ok()?;
        let (parent, name) = path.rsplit_once('/')?;
        (Path::new(parent).canonicalize().ok()? == folder).then(|| name.to_owned())
    };
    let locations = databases.flat_map(|database| catalog::all_in_sqlite(&database).unwrap_or_default());
    let mut names = locations.filter_map(own_name);
    names.next().filter(|first| names.all(|other| other == *first))
}
