//! What a change has read of its lake table, under any name, and whether it would read the same now.
//!
//! A table is known by its UUID, and not by the spelling of its path. An older version and a copy have that UUID too, so one
//! name never stands in for another: each is opened, and later checked, through its own path.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tidewater_datasource::{AllowedPaths, InputTable, LakeVersion};
use tidewater_expr::TableRead;
use tidewater_types::{Failure, FailureKind};

use super::session::{BoundTable, open_path, prune};

/// How often a table's names are opened because it changed between one name and the next.
const MAX_OPENINGS: u32 = 100;

/// Tables by their paths. All names of one path share an entry.
pub(super) type OpenTables = BTreeMap<String, BoundTable>;

/// The files on which a change's result depends.
pub(super) enum FilesRead {
    All,
    /// Those that this scan cannot prune.
    Scan(TableRead),
    Named(BTreeSet<String>),
}

pub(super) struct LakeReads {
    /// The path of each of the statement's tables that has the target's UUID, by its position.
    paths: BTreeMap<usize, String>,
    target: usize,
    allowed: AllowedPaths,
    reads: Vec<(usize, FilesRead)>,
}

impl LakeReads {
    /// Finds the names of the table at `paths[target]`, and makes `opened` show all of them as of one moment.
    pub fn new(
        paths: &[Option<String>],
        target: usize,
        opened: &mut OpenTables,
        allowed: &AllowedPaths,
    ) -> Result<Option<Self>, Failure> {
        let Some(target_path) = &paths[target] else { return Ok(None) };
        let uuid = |path: &String| opened[path].table.lake.as_ref().map(|it| &it.uuid);
        let paths = paths.iter().enumerate().filter_map(|(position, path)| Some((position, path.clone()?)));
        let paths = paths.filter(|(_, path)| uuid(path) == uuid(target_path)).collect();
        let reads = Self { paths, target, allowed: allowed.clone(), reads: Vec::new() };
        reads.align(opened).map(|()| Some(reads))
    }

    /// A name agrees with the target if it has the same version, or had one version both before and after the target was opened.
    fn align(&self, opened: &mut OpenTables) -> Result<(), Failure> {
        let target = &self.paths[&self.target];
        let others = BTreeSet::from_iter(self.paths.values().filter(|path| *path != target));
        if others.iter().all(|&path| opened[path].table.lake == opened[target].table.lake) {
            return Ok(());
        }
        for _ in 0..MAX_OPENINGS {
            let version = self.reopen(target, opened)?;
            let mut all_agree = true;
            for &path in &others {
                let before = opened[path].table.lake.clone();
                if before != version {
                    let after = self.reopen(path, opened)?;
                    all_agree &= after == before || after == version;
                }
            }
            if all_agree {
                return Ok(());
            }
        }
        Err(Failure::new(
            FailureKind::Faults,
            "other writers keep changing the table while its names are opened: give them all the same path",
        ))
    }

    fn reopen(&self, path: &str, opened: &mut OpenTables) -> Result<Option<LakeVersion>, Failure> {
        opened.insert(path.into(), open_path(path, self.allowed.clone())?);
        Ok(opened[path].table.lake.clone())
    }

    /// A table that is no name of the target is ignored.
    pub fn record(&mut self, table: usize, files: FilesRead) {
        if self.paths.contains_key(&table) {
            self.reads.push((table, files));
        }
    }

    pub fn is_empty(&self) -> bool {
        self.reads.is_empty()
    }

    /// Returns the target's latest version, if the change would have read there what it has read in `tables`.
    pub fn revalidate(
        &self,
        tables: &[BoundTable],
        time_zone: Option<&str>,
    ) -> Result<Option<LakeVersion>, Failure> {
        let mut latest = OpenTables::new();
        for path in BTreeSet::from_iter(self.paths.values()) {
            self.reopen(path, &mut latest)?;
        }
        self.align(&mut latest)?;
        if let Some(zone) = time_zone {
            latest.values_mut().for_each(|it| it.table.set_time_zone(zone));
        }
        let versions = |table: usize| (&tables[table].table, &latest[&self.paths[&table]].table);
        let has_same_columns = |&table: &usize| {
            let (then, now) = versions(table);
            then.schema == now.schema && then.options.column_mapping == now.options.column_mapping
        };
        let has_same_files = |(table, files): &(usize, FilesRead)| {
            let (then, now) = versions(*table);
            files.of(then) == files.of(now)
        };
        let is_valid = self.paths.keys().all(has_same_columns) && self.reads.iter().all(has_same_files);
        Ok(if is_valid { versions(self.target).1.lake.clone() } else { None })
    }
}

impl FilesRead {
    /// Returns each file's name, with its deleted rows.
    fn of(&self, table: &InputTable) -> BTreeSet<(String, Bytes)> {
        let mut table = table.clone();
        match self {
            Self::All => {}
            Self::Scan(read) => prune(&mut table, read),
            Self::Named(names) => table.files.retain(|file| names.contains(&file.name())),
        }
        table.files.iter().map(|file| (file.name(), file.deletes)).collect()
    }
}
