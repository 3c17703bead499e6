//! Every version of a table that may still be read, and the locations of its files.
//!
//! One log entry publishes a whole version, and after that the holders of its files may change. An insert
//! adds files to its end, also in one entry, so the files that a reader was given stay where they are. A version
//! that is replaced, dropped or released is *retired*. New readers cannot find it by name, but its files stay
//! until the leader, which tracks the readers' leases, purges it. DELETE and the like [swap](super::swaps) some files.

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::format::Since;
use tidewater_types::{
    ByteCount, Cause, Failure, FileId, FilePositions, JobId, OutputReport, SaveMode, StoredFile,
    TableManifest, TableState, WorkerId,
};

use super::listing::{self, MAX_REPLICAS};
use super::swaps::{Swap, Swaps};
use super::{Members, refusal, stored_schema};
use crate::protocol::{CatalogVersion, change_conflict, table_exists};

/// The limit on a table's encoded schema and list of files, which must fit in the reply that opens it. The rest of a
/// message is left for the plan of a job that reads it. This is part of format version 11.
const MAX_MANIFEST_BYTES: usize = (4 << 20) - (128 << 10);
const _: () = assert!(MAX_MANIFEST_BYTES < crate::protocol::MAX_MESSAGE_BYTES);

/// The limit on the list of all tables, which must fit in one reply. The rest is for saves that commit together.
const MAX_LIST_BYTES: usize = crate::protocol::MAX_MESSAGE_BYTES - (256 << 10);
/// The most that an encoded [`crate::protocol::TableSummary`] takes besides its name.
const MAX_SUMMARY_BYTES: usize = 38;

/// The memory that a name, a version and a file are counted as. A command's effect depends on these, so they must be
/// the same in every build, whatever layout its compiler chooses.
const NAME_BYTES: usize = 32;
const VERSION_BYTES: usize = 64;
const FILE_BYTES: usize = 40;
const _: () = assert!(size_of::<(String, CatalogVersion)>() == NAME_BYTES);
const _: () = assert!(size_of::<TableVersion>() == VERSION_BYTES && size_of::<TableFile>() == FILE_BYTES);

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Tables {
    names: BTreeMap<String, CatalogVersion>,
    versions: BTreeMap<CatalogVersion, TableVersion>,
    moves: BTreeMap<FileId, ReplicaMove>,
    #[serde(with = "Since::<12>")]
    swaps: Swaps,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TableVersion {
    pub made_by: JobId,
    pub status: TableStatus,
    /// The number of replicas that each file should have.
    pub replicas: u8,
    /// In its [stored form](stored_schema).
    schema: Bytes,
    pub files: Box<[TableFile]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum TableStatus {
    Named,
    /// A job's result that was not saved under a name, and waits for its client to read it.
    Unnamed,
    Retired,
}

/// A [`StoredFile`] in 40 bytes with no allocation, because every worker keeps every file in memory.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TableFile {
    pub id: FileId,
    pub size: ByteCount,
    pub rows: u64,
    /// Worker ids count up from 1, so they fit in 32 bits. Unused elements are 0.
    holders: [u32; MAX_REPLICAS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileRef {
    pub version: CatalogVersion,
    pub position: u32,
}

/// A replica that is being created. The move is in the catalog before any data is sent, so the target never
/// deletes the file as garbage. The target becomes a holder only after it reports that the file is fsynced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReplicaMove {
    pub file: FileRef,
    /// The holder that the target replaces, if any.
    pub from: Option<WorkerId>,
    pub to: WorkerId,
    pub planned: CatalogVersion,
}

impl TableFile {
    pub fn holders(&self) -> impl Iterator<Item = WorkerId> + use<> {
        self.holders.into_iter().filter(|&id| id != 0).map(|id| WorkerId(id.into()))
    }

    pub fn is_held_by(&self, worker: WorkerId) -> bool {
        self.holders().any(|holder| holder == worker)
    }

    pub fn stored(&self) -> StoredFile {
        StoredFile { id: self.id, size: self.size, rows: self.rows, holders: self.holders().collect() }
    }

    fn set_holders(&mut self, holders: impl Iterator<Item = WorkerId>) {
        self.holders = [0; MAX_REPLICAS];
        for (place, holder) in self.holders.iter_mut().zip(holders) {
            *place = holder.0 as u32;
        }
    }
}

impl TableVersion {
    pub(super) fn new(
        made_by: JobId,
        replicas: u8,
        schema: Bytes,
        listing: &[u8],
        members: &Members,
    ) -> Self {
        let pack = |stored: StoredFile| {
            let mut file =
                TableFile { id: stored.id, size: stored.size, rows: stored.rows, holders: [0; MAX_REPLICAS] };
            let holders = stored.holders.iter().enumerate().filter(|&(at, holder)| {
                members.get(*holder).is_some() && !stored.holders[..at].contains(holder)
            });
            file.set_holders(holders.map(|(_, &holder)| holder));
            file
        };
        let files = listing::unpack(listing).map(pack).collect();
        Self { made_by, status: TableStatus::Unnamed, replicas, schema, files }
    }

    /// Returns how many files, from the first, have exactly the bytes and the rows of `output`.
    pub(super) fn files_adding_up_to(&self, output: &OutputReport) -> Option<usize> {
        let mut bytes = output.bytes.0;
        let mut rows = output.rows;
        let mut count = 0;
        while bytes > 0 {
            let file = self.files.get(count)?;
            bytes = bytes.checked_sub(file.size.0)?;
            rows = rows.checked_sub(file.rows)?;
            count += 1;
        }
        (rows == 0).then_some(count)
    }

    /// The number of replicas that each file should have in a cluster of this many failure domains.
    pub fn wanted_replicas(&self, domains: usize) -> usize {
        usize::from(self.replicas).min(domains).clamp(1, MAX_REPLICAS)
    }

    /// No replica is given up unless this many others remain.
    pub fn fewest_replicas(&self) -> usize {
        self.wanted_replicas(2)
    }

    pub fn footprint(&self) -> usize {
        VERSION_BYTES + self.schema.len() + self.files.len() * FILE_BYTES
    }

    pub fn manifest(&self) -> TableManifest {
        self.manifest_of(self.files.iter())
    }

    pub fn manifest_of<'a>(&self, files: impl Iterator<Item = &'a TableFile>) -> TableManifest {
        TableManifest {
            schema: stored_schema::unpack(&self.schema),
            files: files.map(TableFile::stored).collect(),
        }
    }
}

impl Tables {
    pub fn get(&self, version: CatalogVersion) -> Option<&TableVersion> {
        self.versions.get(&version)
    }

    pub fn named(&self, name: &str) -> Option<CatalogVersion> {
        self.names.get(name).copied()
    }

    pub fn state_of(&self, name: &str) -> Option<TableState> {
        let version = self.named(name)?;
        Some(TableState { version: version.0, files: self.get(version)?.files.len() as u32 })
    }

    pub fn name_of(&self, version: CatalogVersion) -> Option<&str> {
        self.names().find(|&(_, named)| named == version).map(|(name, _)| name)
    }

    pub fn names(&self) -> impl Iterator<Item = (&str, CatalogVersion)> {
        self.names.iter().map(|(name, &version)| (name.as_str(), version))
    }

    pub fn made_by(&self, job: JobId) -> Option<CatalogVersion> {
        self.iter().rev().find(|(_, table)| table.made_by == job).map(|(version, _)| version)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (CatalogVersion, &TableVersion)> {
        self.versions.iter().map(|(&version, table)| (version, table))
    }

    pub fn files(&self) -> impl Iterator<Item = (FileRef, &TableVersion, &TableFile)> {
        self.iter().flat_map(|(version, table)| {
            (0..).zip(&table.files).map(move |(position, file)| (FileRef { version, position }, table, file))
        })
    }

    /// Returns the files that a reader of this version was given, whichever versions have them now.
    pub fn files_of(&self, version: CatalogVersion) -> Vec<&TableFile> {
        self.swaps.files_of(version, |version| self.get(version).map_or(&[], |table| &table.files))
    }

    /// Returns the versions that have files of one that `is_needed`.
    pub(super) fn heirs(&self, is_needed: impl Fn(CatalogVersion) -> bool) -> BTreeSet<CatalogVersion> {
        self.swaps.heirs(is_needed)
    }

    /// Returns the version with which this one's table was created. Only swaps lie between them.
    pub fn origin_of(&self, version: CatalogVersion) -> CatalogVersion {
        self.swaps.origin_of(version)
    }

    /// Whether a swap has made or retired this version.
    pub fn is_swapped(&self, version: CatalogVersion) -> bool {
        self.origin_of(version) != self.swaps.latest_of(version)
    }

    pub fn file(&self, at: FileRef) -> Option<&TableFile> {
        self.get(at.version)?.files.get(at.position as usize)
    }

    pub fn move_of(&self, file: FileId) -> Option<&ReplicaMove> {
        self.moves.get(&file)
    }

    pub fn moves(&self) -> impl Iterator<Item = (FileId, &ReplicaMove)> {
        self.moves.iter().map(|(&file, planned)| (file, planned))
    }

    /// Frees the schemas of the versions from `first` on, and points them at equal bytes in `held`. That is a snapshot or
    /// an entry, which the log keeps in memory anyway. This changes no value.
    ///
    /// A snapshot has all schemas in this order, so afterwards none of them keeps an older buffer alive.
    pub fn share_schemas(&mut self, first: CatalogVersion, held: &Bytes) {
        let mut rest = &held[..];
        for (_, table) in self.versions.range_mut(first..) {
            let Some(start) = memchr::memmem::find(rest, &table.schema) else { return };
            let (schema, after) = rest[start..].split_at(table.schema.len());
            table.schema = held.slice_ref(schema);
            rest = after;
        }
    }

    /// Estimates the memory that the tables would take with `more_files` more files.
    pub fn footprint(&self, more_files: usize) -> ByteCount {
        let names = self.names.keys().map(|name| name.len() + NAME_BYTES);
        let tables = self.versions.values().map(TableVersion::footprint);
        ByteCount((names.chain(tables).sum::<usize>() + more_files * FILE_BYTES) as u64)
    }

    /// The part of [`Self::footprint`] that the versions with this status take.
    pub fn footprint_of(&self, status: TableStatus) -> ByteCount {
        let tables = self.versions.values().filter(|table| table.status == status);
        ByteCount(tables.map(TableVersion::footprint).sum::<usize>() as u64)
    }

    /// The footprint after a save, once the version that it replaces and all retired ones have been purged.
    pub fn footprint_after_save(&self, name: &str, mode: SaveMode, schema: &[u8], files: usize) -> ByteCount {
        let with_files =
            self.footprint(files).as_usize() - self.footprint_of(TableStatus::Retired).as_usize();
        let bytes = match (mode, self.named(name).and_then(|version| self.get(version))) {
            (SaveMode::Append { .. } | SaveMode::Swap(_), _) => with_files,
            (_, Some(replaced)) => with_files + VERSION_BYTES + schema.len() - replaced.footprint(),
            (_, None) => with_files + VERSION_BYTES + schema.len() + NAME_BYTES + name.len(),
        };
        ByteCount(bytes as u64)
    }

    /// Fails if the tables could no longer be listed after a save under this name.
    pub fn check_room_for_name(&self, name: &str) -> Result<(), Failure> {
        let names = self.names.keys().map(String::as_str).chain([name]);
        let list_bytes: usize = names.map(|name| name.len() + MAX_SUMMARY_BYTES).sum();
        if list_bytes > MAX_LIST_BYTES && self.named(name).is_none() {
            let count = self.names.len();
            return Err(refusal(format!(
                "the cluster has {count} tables, and could not list more: drop some"
            )));
        }
        Ok(())
    }

    /// Fails if a save in this mode cannot be published now.
    pub fn check_save(&self, name: Option<&str>, mode: SaveMode) -> Result<(), Failure> {
        let Some(name) = name else { return Ok(()) };
        match (mode, self.named(name)) {
            (SaveMode::Create, Some(_)) => Err(table_exists(name)),
            (SaveMode::Swap(read), _)
                if self.state_of(name).is_none_or(|it| it.version != read.version || it < read) =>
            {
                Err(change_conflict(name))
            }
            (SaveMode::Append { version }, current)
                if current != Some(self.swaps.latest_of(CatalogVersion(version))) =>
            {
                // Once the version has been purged, swaps of it cannot be told from a replacement.
                let is_purged = self.get(CatalogVersion(version)).is_none();
                Err(Failure::invalid(format!(
                    "the table \"{name}\" was dropped or replaced during the insert"
                ))
                .because(if is_purged { Cause::VersionPurged } else { Cause::Other }))
            }
            (SaveMode::ReplaceUnchanged(read), _) => read.check_unchanged(name, self.state_of(name)),
            _ => Ok(()),
        }
    }

    /// Fails if the table could no longer be opened after a save of these files.
    pub fn check_length(
        &self,
        name: Option<&str>,
        mode: SaveMode,
        removed: &FilePositions,
        schema: &[u8],
        files: impl Iterator<Item = impl Borrow<StoredFile>>,
    ) -> Result<(), Failure> {
        let Some(name) = name else { return Ok(()) };
        let appended_to = match mode {
            SaveMode::Append { .. } | SaveMode::Swap(_) => self.named(name).and_then(|it| self.get(it)),
            _ => None,
        };
        let kept = appended_to.into_iter().flat_map(|table| (0..).zip(&table.files));
        let kept = kept.filter(|&(position, _)| !removed.contains(position)).map(|(_, file)| file);
        let kept_bytes: usize = kept.map(|file| listed_bytes(file.size, file.rows)).sum();
        let added_bytes: usize = files.map(|file| listed_bytes(file.borrow().size, file.borrow().rows)).sum();
        let schema_bytes = stored_schema::unpacked_len(appended_to.map_or(schema, |table| &table.schema));
        if schema_bytes + kept_bytes + added_bytes <= MAX_MANIFEST_BYTES {
            return Ok(());
        }
        let advice = match appended_to {
            Some(_) => "compact it with CREATE OR REPLACE TABLE, or insert into another table",
            None => "divide it into several tables",
        };
        Err(refusal(format!("the table \"{name}\" would have too many files to be opened: {advice}")))
    }

    /// [`Self::check_save`] must have passed.
    pub(super) fn publish(
        &mut self,
        version: CatalogVersion,
        name: Option<String>,
        mode: SaveMode,
        removed: FilePositions,
        mut table: TableVersion,
    ) {
        if let (Some(_), SaveMode::Append { version }) = (&name, mode) {
            let version = self.swaps.latest_of(CatalogVersion(version));
            let target = self.versions.get_mut(&version).expect("a named version exists");
            target.files = std::mem::take(&mut target.files).into_iter().chain(table.files).collect();
            return;
        }
        if let Some(name) = name {
            if let SaveMode::Swap(read) = mode {
                self.inherit_files(CatalogVersion(read.version), removed, version, &mut table);
            }
            self.drop_name(&name);
            self.names.insert(name, version);
            table.status = TableStatus::Named;
        }
        self.versions.insert(version, table);
    }

    /// Moves the files of the `old` version that are not `removed` to the start of the new one.
    fn inherit_files(
        &mut self,
        old: CatalogVersion,
        removed: FilePositions,
        into: CatalogVersion,
        new: &mut TableVersion,
    ) {
        let table = self.versions.get_mut(&old).expect("a named version exists");
        let files = table.files.len() as u32;
        let mut left = Vec::new();
        let mut kept = Vec::new();
        for (position, file) in (0..).zip(std::mem::take(&mut table.files)) {
            let (version, list) =
                if removed.contains(position) { (old, &mut left) } else { (into, &mut kept) };
            if let Some(planned) = self.moves.get_mut(&file.id) {
                planned.file = FileRef { version, position: list.len() as u32 };
            }
            list.push(file);
        }
        table.files = left.into();
        kept.extend(std::mem::take(&mut new.files).into_iter().filter(|file| file.rows > 0));
        new.files = kept.into();
        new.schema = Bytes::copy_from_slice(&table.schema);
        new.replicas = table.replicas;
        self.swaps.record(old, Swap { into, files, removed });
    }

    /// Returns whether a table had this name.
    pub(super) fn drop_name(&mut self, name: &str) -> bool {
        let table = self.names.remove(name).and_then(|version| self.versions.get_mut(&version));
        table.map(|table| table.status = TableStatus::Retired).is_some()
    }

    pub(super) fn rename(&mut self, name: &str, to: String) {
        if let Some(version) = self.names.remove(name) {
            self.names.insert(to, version);
        }
    }

    pub(super) fn release(&mut self, job: JobId) {
        for table in self.versions.values_mut() {
            if table.made_by == job && table.status == TableStatus::Unnamed {
                table.status = TableStatus::Retired;
            }
        }
    }

    pub(super) fn purge(&mut self, version: CatalogVersion) {
        if self.get(version).is_none_or(|table| table.status != TableStatus::Retired) {
            return;
        }
        let purged = self.versions.remove(&version).expect("it is retired");
        if let Some(earlier) = self.swaps.predecessor_of(version) {
            let table =
                self.versions.get_mut(&earlier).expect("a swap goes with the version that it retired");
            table.files = self.swaps.absorb_next(earlier, std::mem::take(&mut table.files), purged.files);
            for (position, file) in (0..).zip(&table.files) {
                self.moves.entry(file.id).and_modify(|it| it.file = FileRef { version: earlier, position });
            }
        }
        self.swaps.forget(version);
        self.moves.retain(|_, planned| planned.file.version != version);
    }

    /// Records a move, which replaces any earlier move of the same file. It is ignored if a swap has changed the
    /// positions of the files since the leader `planned` it.
    pub(super) fn plan_move(&mut self, proposed: ReplicaMove, at: CatalogVersion) {
        let is_stale = self.swaps.retired_at(proposed.file.version).is_some_and(|it| it > proposed.planned);
        if let Some(file) = self.file(proposed.file).filter(|_| !is_stale) {
            self.moves.insert(file.id, ReplicaMove { planned: at, ..proposed });
        }
    }

    /// Returns the file's new holders, unless the move has already finished or been replaced.
    pub(super) fn finish_move(&mut self, id: FileId, planned: CatalogVersion) -> Option<Vec<WorkerId>> {
        let ReplicaMove { file, from, to, .. } = *self.moves.get(&id).filter(|it| it.planned == planned)?;
        self.moves.remove(&id);
        let file = self.versions.get_mut(&file.version)?.files.get_mut(file.position as usize)?;
        let active = file.holders().filter(|&holder| holder != to && Some(holder) != from);
        file.set_holders([to].into_iter().chain(active));
        Some(file.holders().collect())
    }

    pub(super) fn keep_holders(&mut self, is_member: impl Fn(WorkerId) -> bool) {
        for file in self.versions.values_mut().flat_map(|table| &mut table.files) {
            file.set_holders(file.holders().filter(|&holder| is_member(holder)));
        }
        self.moves.retain(|_, planned| is_member(planned.to));
    }
}

/// Returns the most that a file takes in an encoded manifest, wherever its replicas move.
fn listed_bytes(size: ByteCount, rows: u64) -> usize {
    const ID_BYTES: usize = 10;
    // Three bytes hold the ids of the first two million workers that a cluster admits.
    const HOLDERS_BYTES: usize = 1 + 3 * MAX_REPLICAS;
    let varint_bytes = |number: u64| number.max(1).ilog2() as usize / 7 + 1;
    ID_BYTES + varint_bytes(size.0) + varint_bytes(rows) + HOLDERS_BYTES
}

#[test]
fn schemas_move_to_each_new_snapshot_and_keep_their_values() {
    let schemas = ["ab", "", "b", "ab", "\0\0", "another"];
    let mut tables = Tables::default();
    for (number, schema) in (1..).zip(schemas) {
        let (status, files) = (TableStatus::Named, Box::default());
        let table = TableVersion { made_by: JobId(7), status, replicas: 1, schema: schema.into(), files };
        tables.versions.insert(CatalogVersion(number), table);
    }
    let snapshots = [(); 2].map(|()| Bytes::from(tidewater_types::format::encode_oldest(&tables)));
    snapshots.iter().for_each(|snapshot| tables.share_schemas(CatalogVersion(0), snapshot));
    let manifests = Vec::from_iter(tables.versions.values().map(TableVersion::manifest));
    assert!(snapshots[0].is_unique() && !snapshots[1].is_unique());
    assert_eq!(Vec::from_iter(manifests.iter().map(|manifest| &manifest.schema)), schemas);
    drop(tables);
    assert!(snapshots[1].is_unique());
}

#[test]
fn every_table_that_is_accepted_can_be_listed() {
    let mut tables = Tables::default();
    let mut list = Vec::new();
    for name in (0..17_000).map(|number| format!("{number:0255}")) {
        // Checking a name visits all the others, so the first ones are added without that.
        if list.len() > 13_000 && tables.check_room_for_name(&name).is_err() {
            break;
        }
        let version = CatalogVersion(u64::MAX);
        tables.names.insert(name.clone(), version);
        let bytes = ByteCount(u64::MAX);
        list.push(crate::protocol::TableSummary {
            name,
            version,
            rows: u64::MAX,
            bytes,
            files: u32::MAX,
            copies: 4,
        });
    }
    assert_eq!(tables.check_room_for_name(&list[0].name), Ok(()));
    let reply = tidewater_types::format::encode_oldest(&crate::protocol::ClientReply::Tables(list));
    assert!(reply.len() <= crate::protocol::MAX_MESSAGE_BYTES);
}
