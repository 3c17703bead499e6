//! Finds the metadata in an Iceberg table's folder that the table's own history does not account for.
//!
//! A table that is registered under a second name, or in a second catalog, keeps its UUID and its folder. Each entry then commits
//! without the other's knowledge, and only the metadata files show that. A commit that has lost a race leaves such a file too.

use std::collections::{BTreeMap, BTreeSet};

use iceberg::spec::TableMetadata;
use serde_json::json;
use tidewater_datasource::{AllowedPaths, parallel_map_with};
use tidewater_types::Failure;

use super::metadata_file::{FOLDER, Origin, is_metadata_file, name_of};

#[derive(Default)]
pub(super) struct OtherEntries {
    /// The location of the last file of each line of commits with this table's UUID, and whether a catalog has certainly had that
    /// line. A single file may be that of a commit that has lost a race, and an old one may be an ancestor.
    pub heads: Vec<(String, bool)>,
    /// Whether a file was built on the table's current version, so that its entry may be a stale one.
    pub is_continued: bool,
    /// Whether a file of any table is later than the current version, or may be.
    pub has_later_file: bool,
}

impl OtherEntries {
    /// `names` is a listing of the metadata folder from before the table was loaded.
    pub fn find(
        table: &TableMetadata,
        root: &str,
        mut names: Vec<String>,
        allowed: &AllowedPaths,
    ) -> Result<Self, Failure> {
        let log = table.metadata_log();
        let logged = Vec::from_iter(log.iter().map(|it| name_of(&it.metadata_file)));
        // The first one that is logged leads to those that no longer are.
        names.retain(|name| {
            is_metadata_file(name) && !name.starts_with('.') && !logged.iter().skip(1).any(|it| it == name)
        });
        let location = |name: &str| format!("{root}/{FOLDER}/{name}");
        let origins = parallel_map_with(&names, || (), |name, ()| Origin::read(allowed, &location(name)))?;
        let updated_ms = Some(table.last_updated_ms());
        let has_later_file =
            origins.iter().any(|it| it.as_ref().map_or(true, |it| it.updated_ms > updated_ms));

        let own_id = Some(json!(table.uuid()).to_string());
        let valid =
            names.iter().zip(origins).filter_map(|(name, origin)| Some((name.as_str(), origin.ok()?)));
        let files = BTreeMap::from_iter(valid.filter(|(_, origin)| origin.table_id == own_id));
        let mut own = BTreeSet::from_iter(logged.iter().skip(1).copied());
        let mut oldest_ms = log.first().map(|it| it.timestamp_ms).or(updated_ms);
        let mut next = logged.first().copied();
        while let Some(name) = next.take().filter(|name| own.insert(name))
            && let Some(origin) = files.get(name)
        {
            oldest_ms = oldest_ms.min(origin.updated_ms);
            next = origin.previous.as_deref();
        }
        let others = Vec::from_iter(files.iter().filter(|(name, _)| !own.contains(*name)));
        let continued = BTreeSet::from_iter(others.iter().filter_map(|(_, it)| it.previous.as_deref()));
        let is_current = |origin: &Origin| {
            origin.updated_ms == updated_ms && origin.previous.as_deref() == logged.last().copied()
        };
        let heads = others.iter().filter(|(name, origin)| !continued.contains(*name) && !is_current(origin));
        // An older file may be an ancestor whose descendants have been deleted.
        let is_certain = |origin: &Origin| {
            origin.updated_ms >= oldest_ms && origin.previous.as_deref().is_some_and(|it| !own.contains(it))
        };
        Ok(Self {
            heads: heads.map(|(name, origin)| (location(name), is_certain(origin))).collect(),
            is_continued: others.iter().any(|(name, origin)| is_current(origin) && continued.contains(*name)),
            has_later_file,
        })
    }
}
