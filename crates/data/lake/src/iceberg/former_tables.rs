//! The request ids of the tables that had an Iceberg table's name before it.
//!
//! A catalog forgets a dropped table, and with it the ids that it has recorded. So DROP and RENAME first copy them to properties of
//! the namespace. Another engine does not, but most catalogs give the next table the same folder, which still has the old metadata.
//! For the other cases, a request that no cluster remembers leaves a note in the namespace.

use std::collections::HashSet;
use std::fmt::Display;
use std::sync::{Mutex, PoisonError};

use serde_json::{Value, json};
use tidewater_types::{Cause, Failure};
use xxhash_rust::xxh3::xxh3_64;

use super::abandoned_files::last_unlogged_files;
use super::metadata_file::FOLDER;
use super::write::{COMMITS_KEY, IcebergWriter, MAX_REMEMBERED_REQUESTS, digest_in_list};
use crate::storage;

/// A JDBC catalog keeps 1,000 characters of a property's value, and a record has up to 70.
const RECORDS_PER_PROPERTY: usize = 14;
/// A note has 25 characters. All are in one property, since each look for an id loads those of every table in the namespace.
const MAX_NOTES: usize = 36;
const NOTES: &str = "latest";

impl IcebergWriter {
    /// Refuses a request that has changed an earlier table of this name.
    pub(crate) fn check_not_applied_before(&self, id: &str) -> Result<(), Failure> {
        let has_id = |list: &String| digest_in_list(list, id).is_some();
        let properties = self.catalog.namespace_properties()?;
        let own_note = self.note_of(id);
        let is_for_another_table =
            |note: &str| note != own_note && note.split('@').next() == own_note.split('@').next();
        if !self.notes_in(&properties).any(is_for_another_table)
            && !self.kept_lists(&properties).iter().any(has_id)
            && !self.is_in_folder(own_note.clone(), has_id)?
        {
            return Ok(());
        }
        Err(self
            .refuse(
                "had a predecessor that a request with this id has changed or had begun to change, and does not record it, as that table has been dropped \
                 or renamed. So nothing ran now. Only if it should run again, use a new request id",
            )
            .because(Cause::SavedLongAgo))
    }

    /// See [`LakeWriter::note_request`](crate::LakeWriter::note_request).
    pub(crate) fn note_request(&self, id: &str) -> Result<(), Failure> {
        let (own, properties) = (self.note_of(id), self.catalog.namespace_properties()?);
        let earlier = self.notes_in(&properties).filter(|it| *it != own);
        let notes = Vec::from_iter([own.as_str()].into_iter().chain(earlier).take(MAX_NOTES));
        self.catalog.offer_namespace_property(&self.key(NOTES), &notes.join(","))
    }

    /// Has digests of the id and of the table's UUID.
    fn note_of(&self, id: &str) -> String {
        let uuid = self.current.as_ref().or(self.staged.as_ref()).map(|it| it.uuid()).unwrap_or_default();
        format!("{:016x}@{:08x}", xxh3_64(id.as_bytes()), xxh3_64(uuid.as_bytes()) as u32)
    }

    fn notes_in<'a>(&self, properties: &'a Value) -> impl Iterator<Item = &'a str> + use<'a> {
        properties[self.key(NOTES)].as_str().into_iter().flat_map(|list| list.split(','))
    }

    /// Adds the table's latest ids to those that the namespace keeps for its name.
    pub(super) fn keep_requests(&self) -> Result<(), Failure> {
        let Some(own) = self.current.as_ref().and_then(|it| it.properties().get(COMMITS_KEY)) else {
            return Ok(());
        };
        let earlier = self.kept_lists(&self.catalog.namespace_properties()?);
        let mut seen = HashSet::new();
        let records = [own].into_iter().chain(&earlier).flat_map(|list| list.split(','));
        let records = Vec::from_iter(records.filter(|it| seen.insert(*it)).take(MAX_REMEMBERED_REQUESTS));
        let lists = records.chunks(RECORDS_PER_PROPERTY).enumerate();
        self.catalog.set_namespace_properties(
            lists.map(|(number, it)| (self.key(number), it.join(",").into())).collect(),
        )
    }

    /// Some catalogs put the keys in lower case, and one has only 255 characters for them.
    fn key(&self, part: impl Display) -> String {
        format!("{COMMITS_KEY}.{:016x}.{part}", xxh3_64(self.catalog.name.as_bytes()))
    }

    fn kept_lists(&self, properties: &Value) -> Vec<String> {
        (0..).map_while(|number| properties[self.key(number)].as_str().map(String::from)).collect()
    }

    /// A listing takes long in a large table. What its predecessors have recorded never changes, so a request looks only once.
    fn is_in_folder(&self, note: String, has_id: impl Fn(&String) -> bool) -> Result<bool, Failure> {
        static LAST_ABSENT: Mutex<Option<String>> = Mutex::new(None);
        let last_absent = || LAST_ABSENT.lock().unwrap_or_else(PoisonError::into_inner);
        let own = self.current.as_ref().and_then(|it| it.properties().get(COMMITS_KEY));
        // The requests of a predecessor are then older than all that the table itself remembers.
        let is_full = own.is_some_and(|list| list.split(',').count() >= MAX_REMEMBERED_REQUESTS);
        if is_full || last_absent().as_ref() == Some(&note) {
            return Ok(false);
        }
        let is_found = self.lists_in_folder()?.iter().any(has_id);
        *last_absent() = (!is_found && self.current.is_some()).then_some(note);
        Ok(is_found)
    }

    /// Reads the last metadata files of the other tables in the folder.
    fn lists_in_folder(&self) -> Result<Vec<String>, Failure> {
        let Some(table) = self.current.as_ref().or(self.staged.as_ref()) else { return Ok(Vec::new()) };
        let own_id = Some(json!(table.uuid()).to_string());
        let folder = format!("{}/{FOLDER}", storage::normalize(table.location().trim_end_matches('/'))?);
        let files = last_unlogged_files(table, &folder, &self.allowed)?.into_iter();
        Ok(files.filter(|(_, it)| it.table_id != own_id).filter_map(|(_, it)| it.requests).collect())
    }
}
