//! Expands a glob on this machine.
//!
//! The `glob` crate matches the names, but does not walk the folders: its walker silently leaves out names
//! that are not UTF-8, broken links, and files in folders that cannot be searched. Each would lose rows.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use tidewater_types::Failure;

use super::folder::{check_depth, unreadable};
use super::names::{WILDCARDS, is_hidden, matches_name, parse_glob_part, skips_file};
use crate::AllowedPaths;

/// The paths that match, except hidden ones that the pattern does not spell out. A path may repeat.
pub(super) fn expand(pattern: &str, allowed: &AllowedPaths) -> Result<Vec<PathBuf>, Failure> {
    let mut paths = vec![PathBuf::from(if pattern.starts_with('/') { "/" } else { "" })];
    for part in pattern.split('/').filter(|part| !part.is_empty()) {
        let matcher =
            parse_glob_part(part).map_err(|error| Failure::invalid(format!("{pattern}: {error}")))?;
        let mut matches = Vec::new();
        for folder in paths {
            if !is_folder(&folder)? {
                continue;
            }
            if part == "**" {
                add_folders(folder, allowed, 0, &mut matches)?;
            } else if part.contains(WILDCARDS) {
                let is_skipped = |name: &str| skips_file(part, name) && folder.join(name).is_file();
                matches.extend(children(&folder, allowed, |name| {
                    matches_name(&matcher, name) && !is_skipped(name)
                })?);
            } else if exists(&folder.join(part))? {
                matches.push(folder.join(part));
            }
        }
        paths = matches;
    }
    if pattern.ends_with('/') {
        paths.retain(|path| !path.is_file());
    }
    Ok(paths)
}

/// Adds a folder and all the folders below it.
fn add_folders(
    folder: PathBuf,
    allowed: &AllowedPaths,
    depth: u32,
    folders: &mut Vec<PathBuf>,
) -> Result<(), Failure> {
    check_depth(&folder, depth)?;
    for child in children(&folder, allowed, |name| !is_hidden(name))? {
        if is_folder(&child)? {
            add_folders(child, allowed, depth + 1, folders)?;
        }
    }
    folders.push(or_current(&folder).into());
    Ok(())
}

fn children(
    folder: &Path,
    allowed: &AllowedPaths,
    matches: impl Fn(&str) -> bool,
) -> Result<Vec<PathBuf>, Failure> {
    allowed.check_searchable(or_current(folder))?;
    let mut children = Vec::new();
    for entry in super::folder::entries(or_current(folder))? {
        let name = entry.file_name();
        let text = name.to_string_lossy();
        if matches(&text) {
            children.push(folder.join(name));
        }
    }
    children.sort();
    Ok(children)
}

/// A broken link is an error, because it may stand for a folder on a disk that is not mounted.
fn is_folder(path: &Path) -> Result<bool, Failure> {
    fs::metadata(or_current(path)).map(|metadata| metadata.is_dir()).map_err(|error| unreadable(path, &error))
}

fn exists(path: &Path) -> Result<bool, Failure> {
    match fs::symlink_metadata(path) {
        Ok(_) => Ok(true),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(false),
        Err(error) => Err(unreadable(path, &error)),
    }
}

fn or_current(path: &Path) -> &Path {
    if path.as_os_str().is_empty() { Path::new(".") } else { path }
}
