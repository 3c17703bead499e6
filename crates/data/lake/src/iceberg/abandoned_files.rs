//! The metadata files in an Iceberg table's folder that its current version does not lead to, and the requests that they record.
//!
//! Such a file is left by a dropped table, by a commit that has failed inside the catalog, and by one that has succeeded if an older
//! file is then registered again. Nothing tells the last two apart. So a request that has such a file does not commit again, unless the table
//! has a rival of that version, as it has after every lost race, and no commit was built on that file.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::{Duration, Instant};

use iceberg::spec::TableMetadata;
use serde_json::json;
use tidewater_datasource::{AllowedPaths, parallel_map_with};
use tidewater_s3::{S3ErrorKind, S3Url};
use tidewater_types::Failure;

use super::current_version::catalog_version;
use super::metadata_file::{Origin, name_of};
use super::write::{IcebergWriter, digest_in_list};
use crate::commit::TableHistory;
use crate::storage;

/// A catalog writes the file before it commits, so that of a running attempt looks abandoned for a moment.
const MAX_COMMIT_WAIT: Duration = Duration::from_secs(10);
const COMMIT_POLL_INTERVAL: Duration = Duration::from_millis(250);

impl IcebergWriter {
    /// See [`LakeWriter::abandoned_commit`](crate::LakeWriter::abandoned_commit).
    pub(crate) fn abandoned_commit(&self, id: &str) -> Result<Option<String>, Failure> {
        let Some(table) = &self.current else { return Ok(None) };
        let own_id = Some(json!(table.uuid()).to_string());
        // A property can move the metadata, and may have been changed since.
        let earlier = table.metadata_log().iter().filter_map(|it| Some(it.metadata_file.rsplit_once('/')?.0));
        let present = self.location_of("metadata");
        let folders = earlier.chain([present.as_str()]).filter_map(|it| storage::normalize(it).ok());
        let mut files = Vec::new();
        for folder in BTreeSet::from_iter(folders) {
            match last_unlogged_files(table, &folder, &self.allowed) {
                Err(_) if is_in_missing_bucket(&folder) => {}
                found => files.extend(found?),
            }
        }
        let has_id =
            |file: &Origin| file.requests.as_ref().is_some_and(|list| digest_in_list(list, id).is_some());
        let version = |location: &str| catalog_version(name_of(location));
        files.retain(|(_, file)| file.table_id == own_id && has_id(file));
        // A catalog builds only on a file that it has committed.
        let is_built_on =
            |location: &str| files.iter().any(|(_, it)| it.previous.as_deref() == Some(name_of(location)));
        let has_won = files.iter().any(|(location, _)| is_built_on(location));
        let last = files.into_iter().max_by_key(|(location, _)| version(location));
        let Some((location, _)) = last else { return Ok(None) };
        // A commit that has lost a race has the version of the winner, which is one more than the last in the winner's log.
        let may_have_lost = |table: &TableMetadata| {
            let logged = table.metadata_log().iter().filter_map(|it| version(&it.metadata_file));
            !has_won && logged.max().map(|last| last + 1) >= version(&location)
        };
        let started = Instant::now();
        while started.elapsed() < MAX_COMMIT_WAIT {
            let now = self.reopened()?;
            if TableHistory::recorded(&now, id)?.is_some()
                || now.current.as_deref().is_some_and(may_have_lost)
            {
                return Ok(None);
            }
            std::thread::sleep(COMMIT_POLL_INTERVAL);
        }
        Ok(Some(location))
    }
}

/// A table's log may name the bucket that it was moved from. One that is gone has no files, unlike one that refuses the listing.
fn is_in_missing_bucket(folder: &str) -> bool {
    let url = S3Url::parse(folder).ok().flatten();
    url.is_some_and(|url| url.list().is_err_and(|error| error.kind == S3ErrorKind::NotFound))
}

/// Of the files in a folder that the table's log does not list, reads those that end a line of commits.
/// Each comes with its location.
pub(super) fn last_unlogged_files(
    table: &TableMetadata,
    folder: &str,
    allowed: &AllowedPaths,
) -> Result<Vec<(String, Origin)>, Failure> {
    let Some((parent, folder_name)) = folder.rsplit_once('/').filter(|_| allowed.check(folder).is_ok())
    else {
        return Ok(Vec::new());
    };
    let own = HashSet::<&str>::from_iter(table.metadata_log().iter().map(|it| name_of(&it.metadata_file)));
    let mut by_version = BTreeMap::<u64, Vec<String>>::new();
    for name in storage::all_names(allowed, parent, folder_name)? {
        if let Some(version) = catalog_version(&name).filter(|_| !own.contains(name.as_str())) {
            by_version.entry(version).or_default().push(format!("{folder}/{name}"));
        }
    }
    // A table's versions have no gaps, so one ends where a version has more files than the next. Its last file may be that of a
    // commit that failed, so the version before is read too.
    let count = |version| by_version.get(&version).map_or(0, Vec::len);
    let is_last = |version| count(version) > count(version + 1);
    let chosen = by_version.iter().filter(|&(&it, _)| is_last(it) || is_last(it + 1));
    let locations = Vec::from_iter(chosen.flat_map(|(_, locations)| locations.iter().cloned()));
    let origins = parallel_map_with(&locations, || (), |location, ()| Origin::read(allowed, location))?;
    // A file that is not valid was never committed.
    let files = locations.into_iter().zip(origins);
    Ok(files.filter_map(|(location, origin)| Some((location, origin.ok()?))).collect())
}
