//! The request ids of the tables that had an Iceberg table's name before it.
//!
//! A catalog forgets a dropped table, and with it the ids that it has recorded. So DROP and RENAME first copy them to properties of
//! the namespace. Another engine does not, but most catalogs give the next table the same folder, which still has the old metadata.

use std::collections::{BTreeMap, HashSet};

use serde_json::{Value, json};
use tidewater_datasource::parallel_map_with;
use tidewater_types::{Cause, Failure};

use super::current_version::catalog_version;
use super::metadata_file::{FOLDER, Origin, name_of};
use super::write::{COMMITS_KEY, IcebergWriter, MAX_REMEMBERED_REQUESTS};
use crate::storage;

/// A JDBC catalog keeps 1,000 characters of a property's value, and a record has up to 70.
const RECORDS_PER_PROPERTY: usize = 14;

impl IcebergWriter {
    /// Refuses a request that has changed an earlier table of this name.
    pub(crate) fn check_not_applied_before(&self, id: &str) -> Result<(), Failure> {
        let has_id =
            |list: &String| list.split(',').any(|it| it.split_once('=').is_some_and(|(own, _)| own == id));
        if !self.kept_lists()?.iter().any(has_id) && !self.lists_in_folder()?.iter().any(has_id) {
            return Ok(());
        }
        Err(self
            .refuse(
                "had a predecessor that a request with this id has changed, and does not record it, as that table has been dropped \
                 or renamed. So nothing ran now. Only if it should run again, use a new request id",
            )
            .because(Cause::SavedLongAgo))
    }

    /// Adds the table's latest ids to those that the namespace keeps for its name.
    pub(super) fn keep_requests(&self) -> Result<(), Failure> {
        let Some(own) = self.current.as_ref().and_then(|it| it.properties().get(COMMITS_KEY)) else {
            return Ok(());
        };
        let earlier = self.kept_lists()?;
        let mut seen = HashSet::new();
        let records = [own].into_iter().chain(&earlier).flat_map(|list| list.split(','));
        let records = Vec::from_iter(records.filter(|it| seen.insert(*it)).take(MAX_REMEMBERED_REQUESTS));
        let lists = records.chunks(RECORDS_PER_PROPERTY).enumerate();
        self.catalog.set_namespace_properties(
            lists.map(|(number, it)| (self.key(number), it.join(",").into())).collect(),
        )
    }

    /// Some catalogs put the keys in lower case, and one has only 255 characters for them.
    fn key(&self, number: usize) -> String {
        format!("{COMMITS_KEY}.{:016x}.{number}", xxhash_rust::xxh3::xxh3_64(self.catalog.name.as_bytes()))
    }

    fn kept_lists(&self) -> Result<Vec<String>, Failure> {
        let properties: Value = self.catalog.namespace_properties()?;
        Ok((0..).map_while(|number| properties[self.key(number)].as_str().map(String::from)).collect())
    }

    /// Reads the last metadata files of the other tables in the folder.
    fn lists_in_folder(&self) -> Result<Vec<String>, Failure> {
        let Some(table) = self.current.as_ref().or(self.staged.as_ref()) else { return Ok(Vec::new()) };
        let root = storage::normalize(table.location().trim_end_matches('/'))?;
        if self.allowed.check(format!("{root}/{FOLDER}")).is_err() {
            return Ok(Vec::new());
        }
        let own =
            HashSet::<&str>::from_iter(table.metadata_log().iter().map(|it| name_of(&it.metadata_file)));
        let mut by_version = BTreeMap::<u64, Vec<String>>::new();
        for name in storage::all_names(&self.allowed, &root, FOLDER)? {
            if let Some(version) = catalog_version(&name).filter(|_| !own.contains(name.as_str())) {
                by_version.entry(version).or_default().push(name);
            }
        }
        // A table's versions have no gaps, so one ends where a version has more files than the next. Its last file may be that of a
        // commit that failed, so the version before is read too.
        let count = |version| by_version.get(&version).map_or(0, Vec::len);
        let is_last = |version| count(version) > count(version + 1);
        let last = by_version.iter().filter(|(version, _)| is_last(**version) || is_last(**version + 1));
        let names = Vec::from_iter(last.flat_map(|(_, names)| names));
        let read =
            |name: &&String, (): &mut ()| Origin::read(&self.allowed, &format!("{root}/{FOLDER}/{name}"));
        // A file that is not valid was never committed.
        let origins = parallel_map_with(&names, || (), read)?.into_iter().flatten();
        let own_id = Some(json!(table.uuid()).to_string());
        Ok(origins.filter(|it| it.table_id != own_id).filter_map(|it| it.requests).collect())
    }
}
