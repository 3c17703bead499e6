//! Iceberg's part of [VACUUM](crate::vacuum): the expiry of snapshots.
//!
//! What is deleted depends only on what the catalog is seen to have afterwards, and not on its reply to the expiry.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use iceberg::spec::{MAIN_BRANCH, ManifestContentType, SnapshotRef, TableMetadata};
use serde_json::{Value, json};
use tidewater_types::{Failure, FailureKind};

use super::deletes::DeleteFiles;
use super::lost_references::{EXPIRY_KEY, LostReferences, references};
use super::manifests::{LiveFile, Manifests, latest_sequence_number, read_list};
use super::metadata_file::{self, is_metadata_file};
use super::other_entries::OtherEntries;
use super::rest::CommitReply;
use super::write::IcebergWriter;
use crate::commit::TableHistory;
use crate::own_files::OwnFiles;
use crate::storage;
use crate::vacuum::{Census, GC_ENABLED, Need, VacuumTarget};

const MAX_AGE_SETTING: &str = "history.expire.max-snapshot-age-ms";
const MIN_COUNT_SETTING: &str = "history.expire.min-snapshots-to-keep";
const DEFAULT_MAX_AGE_MS: u64 = 5 * 24 * 3600 * 1000;
const MAX_TRIES: u32 = 100;

pub(crate) struct IcebergVacuum {
    writer: IcebergWriter,
    table: Arc<TableMetadata>,
    /// The locations of the earlier metadata files that the census has.
    read_metadata: HashSet<String>,
    lost: LostReferences,
    /// Whether the table may have moved on under another entry. A commit would then hide that from the next VACUUM.
    is_stale: bool,
    has_unused_deletes: bool,
}

impl IcebergVacuum {
    pub fn new(writer: IcebergWriter) -> Result<Self, Failure> {
        Ok(Self {
            table: writer.current.clone().ok_or_else(|| writer.catalog.missing())?,
            writer,
            read_metadata: HashSet::new(),
            lost: LostReferences::default(),
            is_stale: false,
            has_unused_deletes: false,
        })
    }

    fn reload(&mut self, census: &mut Census) -> Result<(), Failure> {
        let latest = self
            .writer
            .reopened()?
            .current
            .filter(|it| it.uuid() == self.table.uuid() && it.location() == self.table.location());
        self.table = latest.ok_or_else(|| {
            Failure::data(format!("{} has just been dropped or moved", self.writer.catalog.name))
        })?;
        self.writer.check_changeable(&self.table)?;
        census.obey(self.prepare_vacuum().map(|(_, retention_s)| retention_s));
        Ok(())
    }

    fn setting(&self, key: &str, default: u64) -> Result<u64, Failure> {
        let invalid =
            |value| self.refuse_vacuum(&format!("sets {key} to \"{value}\", which is not understood"));
        self.table
            .properties()
            .get(key)
            .map_or(Ok(default), |value| value.parse().map_err(|_| invalid(value)))
    }

    /// Says why each snapshot is kept. Unlike in Spark, one is kept for the retention after it was last current, as its readers need.
    fn kept_snapshots(&self, census: &Census) -> Result<HashMap<i64, Need>, Failure> {
        let table = &*self.table;
        let mut kept = HashMap::new();
        let mut keep = |id: i64, need: Need| {
            _ = kept.entry(id).and_modify(|known| *known = need.max(*known)).or_insert(need)
        };
        for snapshot in table.snapshots().filter(|it| it.timestamp_ms() >= census.cutoff_ms) {
            [Some(snapshot.snapshot_id()), snapshot.parent_snapshot_id()]
                .into_iter()
                .flatten()
                .for_each(|id| keep(id, Need::Retained));
        }
        for pair in table.history().windows(2).filter(|pair| pair[1].timestamp_ms >= census.cutoff_ms) {
            pair.iter().for_each(|entry| keep(entry.snapshot_id, Need::Retained));
        }
        let default_count = self.setting(MIN_COUNT_SETTING, 1)?;
        for (name, reference) in references(table) {
            let id = reference["snapshot-id"].as_i64().expect("a reference has a snapshot");
            keep(id, if name == MAIN_BRANCH { Need::Current } else { Need::Tagged });
            let count = reference["min-snapshots-to-keep"].as_u64().unwrap_or(default_count);
            let since_ms = reference["max-snapshot-age-ms"]
                .as_i64()
                .map_or(i64::MAX, |age| census.started_ms.saturating_sub(age));
            let ancestors = std::iter::successors(table.snapshot_by_id(id), |it| {
                table.snapshot_by_id(it.parent_snapshot_id()?)
            });
            for (position, snapshot) in
                (0..table.snapshots().len() as u64).zip(ancestors).filter(|_| reference["type"] == "branch")
            {
                if position < count || snapshot.timestamp_ms() >= since_ms {
                    keep(
                        snapshot.snapshot_id(),
                        if name == MAIN_BRANCH { Need::Retained } else { Need::Tagged },
                    );
                }
            }
        }
        Ok(kept)
    }

    /// Records each of the table's snapshots, and notes those that are to expire.
    fn record_snapshots(&self, census: &mut Census, otherwise: Need) -> Result<(), Failure> {
        let kept = self.kept_snapshots(census)?;
        let mut snapshots = Vec::from_iter(
            self.table.snapshots().map(|it| (kept.get(&it.snapshot_id()).copied().unwrap_or(otherwise), it)),
        );
        snapshots.sort_by_key(|(need, _)| std::cmp::Reverse(*need));
        for &(need, snapshot) in &snapshots {
            match need {
                Need::Expired => self.record_remains(&self.table, snapshot, need, census)?,
                _ => self.record_snapshot(&self.table, snapshot, need, census)?,
            }
        }
        if otherwise == Need::Expired {
            census.expired_versions = snapshots
                .iter()
                .filter(|(need, _)| *need == Need::Expired)
                .map(|(_, it)| it.snapshot_id())
                .collect();
        }
        let statistics = self.table.statistics_iter().map(|it| (it.snapshot_id, &it.statistics_path));
        for (id, path) in statistics
            .chain(self.table.partition_statistics_iter().map(|it| (it.snapshot_id, &it.statistics_path)))
        {
            census.record(&storage::normalize(path)?, kept.get(&id).copied().unwrap_or(otherwise))?;
        }
        Ok(())
    }

    fn record_snapshot(
        &self,
        table: &TableMetadata,
        snapshot: &SnapshotRef,
        need: Need,
        census: &mut Census,
    ) -> Result<(), Failure> {
        let list = storage::normalize(snapshot.manifest_list())?;
        if census.need_at(&list, None) < Some(need) {
            record_manifests(self.writer.manifests(table, Some(snapshot))?, need, census)?;
        }
        census.record(&list, need)
    }

    /// Records a snapshot that another clean-up may have deleted in part.
    fn record_remains(
        &self,
        table: &TableMetadata,
        snapshot: &SnapshotRef,
        need: Need,
        census: &mut Census,
    ) -> Result<(), Failure> {
        let Err(failure) = self.record_snapshot(table, snapshot, need, census) else { return Ok(()) };
        let (manifests, false) = self.remains_of(table, snapshot)? else { return Err(failure) };
        record_manifests(manifests, need, census)?;
        census.record(&storage::normalize(snapshot.manifest_list())?, need)
    }

    /// Returns the manifests of a snapshot that still exist, and whether that is all of them.
    fn remains_of(
        &self,
        table: &TableMetadata,
        snapshot: &SnapshotRef,
    ) -> Result<(Manifests, bool), Failure> {
        let allowed = &self.writer.allowed;
        let mut manifests = self.writer.manifests(table, None)?;
        let mut is_whole = storage::exists(allowed, snapshot.manifest_list())?;
        for manifest in if is_whole { read_list(allowed, snapshot, table)? } else { Vec::new() } {
            match storage::exists(allowed, &manifest.manifest_path)? {
                true => manifests.files.push(manifest),
                false => is_whole = false,
            }
        }
        Ok((manifests, is_whole))
    }

    /// Reads the earlier versions of the metadata that the census lacks. A killed VACUUM, or another engine's expiry, leaves the
    /// files of snapshots that only those have.
    fn record_earlier_metadata(&mut self, census: &mut Census, follows_expiry: bool) -> Result<(), Failure> {
        let current = self.table.clone();
        let mut seen = HashSet::<i64>::from_iter(current.snapshots().map(|it| it.snapshot_id()));
        let mut before = None;
        for location in current.metadata_log().iter().map(|it| &it.metadata_file) {
            let mut earlier = None;
            if self.read_metadata.insert(location.clone()) {
                earlier = metadata_file::read_if_kept(&self.writer.allowed, location)?;
                // It may be the only one that shows a lost reference.
                if earlier.is_none() && follows_expiry {
                    return Err(storage::missing(location));
                }
            }
            let earlier = earlier.filter(|it| it.uuid() == current.uuid());
            if let Some(earlier) = &earlier {
                self.lost.follow(before.as_ref(), earlier);
                for snapshot in earlier.snapshots() {
                    if snapshot.timestamp_ms() < census.cutoff_ms && seen.insert(snapshot.snapshot_id()) {
                        self.record_remains(earlier, snapshot, Need::Expired, census)?;
                    }
                }
            }
            before = earlier;
        }
        self.lost.follow(before.as_ref(), &current);
        for (name, (_, snapshot)) in self.lost.0.clone() {
            // Another engine may have deleted its files since.
            match self.remains_of(&current, &snapshot)? {
                (_, true) => self.record_snapshot(&current, &snapshot, Need::Tagged, census)?,
                (_, false) => _ = self.lost.0.remove(&name),
            }
        }
        Ok(())
    }

    /// Records the expired snapshots whose manifest lists are among these `names` of the metadata folder, but whose metadata files have
    /// left the log. A table may have many thousands of those files, so each snapshot is found by bisection.
    fn record_unlogged_snapshots(
        &self,
        root: &str,
        names: &[String],
        census: &mut Census,
    ) -> Result<(), Failure> {
        let allowed = &self.writer.allowed;
        let mut whole_log = None;
        let lists =
            HashSet::<&str>::from_iter(names.iter().map(String::as_str).filter(|it| it.starts_with("snap-")));
        for name in &lists {
            let location = format!("{root}/{}/{name}", metadata_file::FOLDER);
            if census.need_at(&location, None).is_some() {
                continue;
            }
            let Some(number) = latest_sequence_number(allowed, &location, &self.table)? else { continue };
            let log = match &mut whole_log {
                Some(log) => log,
                empty => {
                    let log = unless_invalid(metadata_file::log_back_to(&self.table, i64::MIN, allowed))?;
                    empty.insert(log.unwrap_or_else(|| self.table.metadata_log().into()))
                }
            };
            let earlier = unless_invalid(metadata_file::first_to_reach(number, log, allowed))?;
            let Some(earlier) = earlier.flatten() else { continue };
            for snapshot in earlier.snapshots().filter(|_| earlier.uuid() == self.table.uuid()) {
                let is_listed = lists.contains(metadata_file::name_of(snapshot.manifest_list()));
                if is_listed && snapshot.timestamp_ms() < census.cutoff_ms {
                    self.record_remains(&earlier, snapshot, Need::Expired, census)?;
                }
            }
        }
        Ok(())
    }

    /// Keeps all that another entry of the table has.
    fn record_other_entries(&mut self, others: OtherEntries, census: &mut Census) -> Result<(), Failure> {
        self.is_stale = others.is_continued;
        census.has_later_metadata = others.has_later_file;
        // An entry that has made no commit has no file of its own, so only its catalog knows of it.
        if census.has_expired_files() {
            for other in self.writer.catalog.other_entries(&self.table.uuid().to_string())? {
                other.snapshots().try_for_each(|it| self.record_remains(&other, it, Need::Shared, census))?;
            }
        }
        for (location, is_certain) in others.heads {
            let Some(other) = metadata_file::read_if_kept(&self.writer.allowed, &location)? else { continue };
            if is_certain || self.has_files_of_its_own(&other, census)? {
                census.has_later_metadata = true;
                other.snapshots().try_for_each(|it| self.record_remains(&other, it, Need::Shared, census))?;
            }
        }
        Ok(())
    }

    /// A commit that has lost a race was made again with the same files, or its writer has removed those. An ancestor's files are
    /// still ours, or have been deleted.
    fn has_files_of_its_own(&self, other: &TableMetadata, census: &Census) -> Result<bool, Failure> {
        let latest = other.snapshots().max_by_key(|it| it.sequence_number());
        let Some(snapshot) = latest.filter(|it| self.table.snapshot_by_id(it.snapshot_id()).is_none()) else {
            return Ok(false);
        };
        let (mut manifests, _) = self.remains_of(other, snapshot)?;
        let is_known =
            |path: &str| storage::normalize(path).is_ok_and(|it| census.need_at(&it, None).is_some());
        manifests.files.retain(|it| !is_known(&it.manifest_path));
        let if_own = |entry: LiveFile| {
            let location = storage::normalize(&entry.file.path)?;
            let is_unknown = census.need_at(&location, Some(entry.file.size)).is_none();
            Ok((is_unknown && storage::exists(&self.writer.allowed, &location)?).then_some(()))
        };
        let mut has_own = false;
        for content in [ManifestContentType::Data, ManifestContentType::Deletes] {
            manifests.map_entries(content, if_own, |()| has_own = true)?;
        }
        Ok(has_own)
    }

    /// Sends updates that hold only while no reference moves, and while there is none of the name `new_reference`.
    fn send(&self, updates: Vec<Value>, new_reference: Option<&str>) -> Result<CommitReply, Failure> {
        let unmoved = |(name, reference): (String, Value)| json!({"type": "assert-ref-snapshot-id", "ref": name, "snapshot-id": reference["snapshot-id"]});
        let references = references(&self.table).chain(new_reference.map(|name| (name.into(), Value::Null)));
        let same_table = json!({"type": "assert-table-uuid", "uuid": self.table.uuid()});
        let requirements = Vec::from_iter(references.map(unmoved).chain([same_table]));
        self.writer.catalog.commit(&json!({"requirements": requirements, "updates": updates}), None)
    }

    /// Returns the ids of the snapshots that have expired.
    fn expire_snapshots(&mut self, census: &mut Census) -> Result<Vec<i64>, Failure> {
        let mut expired = Vec::new();
        self.reload(census)?;
        self.record_earlier_metadata(census, false)?;
        for _ in 0..MAX_TRIES {
            self.record_snapshots(census, Need::Expired)?;
            let ids = std::mem::take(&mut census.expired_versions);
            let reply = match self.lost.next_repair(&self.table) {
                Some((name, updates)) => self.send(updates, Some(name))?,
                None if ids.is_empty() || census.is_protected => return Ok(expired),
                None => {
                    let remove = json!({"action": "remove-snapshots", "snapshot-ids": ids});
                    let mark =
                        json!({"action": "set-properties", "updates": {EXPIRY_KEY: storage::new_uuid()}});
                    self.send(vec![remove, mark], None)?
                }
            };
            let lost_before = self.lost.0.len();
            self.reload(census)?;
            self.record_earlier_metadata(census, true)?;
            let gone = Vec::from_iter(ids.into_iter().filter(|&id| self.table.snapshot_by_id(id).is_none()));
            match reply {
                _ if !gone.is_empty() || self.lost.0.len() < lost_before => expired.extend(gone),
                CommitReply::Conflict => {}
                CommitReply::Confirmed => {
                    return Err(Failure::data(
                        "the catalog has confirmed a change of snapshots, and has not made it",
                    ));
                }
                CommitReply::Refused(refusal) | CommitReply::Unconfirmed(refusal) => return Err(refusal),
            }
        }
        Err(Failure::new(FailureKind::Faults, "other writers keep changing the table"))
    }
}

/// Records the manifests and their files. A manifest is recorded last, so that it is read again after a failure.
fn record_manifests(mut manifests: Manifests, need: Need, census: &mut Census) -> Result<(), Failure> {
    let mut paths = Vec::new();
    for manifest in std::mem::take(&mut manifests.files) {
        let path = storage::normalize(&manifest.manifest_path)?;
        if census.need_at(&path, None) < Some(need) {
            paths.push(path);
            manifests.files.push(manifest);
        }
    }
    let mut outcome = Ok(());
    for content in [ManifestContentType::Data, ManifestContentType::Deletes] {
        let describe = |entry: LiveFile| Ok(Some((storage::normalize(&entry.file.path)?, entry.file.size)));
        manifests.map_entries(content, describe, |(location, size)| {
            outcome = outcome.clone().and_then(|()| census.record_sized(&location, Some(size), need))
        })?;
    }
    outcome.and_then(|()| paths.iter().try_for_each(|path| census.record(path, need)))
}

impl VacuumTarget for IcebergVacuum {
    fn prepare_vacuum(&self) -> Result<(String, u64), Failure> {
        self.writer.check_changeable(&self.table)?;
        if let Some(value) =
            self.table.properties().get(GC_ENABLED).filter(|it| !it.eq_ignore_ascii_case("true"))
        {
            return Err(self.refuse_vacuum(&format!("sets {GC_ENABLED} to {value}")));
        }
        let root = storage::normalize(self.table.location().trim_end_matches('/'))?;
        Ok((root, self.setting(MAX_AGE_SETTING, DEFAULT_MAX_AGE_MS)?.div_ceil(1000)))
    }

    fn take_census(&mut self, census: &mut Census) -> Result<(), Failure> {
        let (root, _) = self.prepare_vacuum()?;
        let allowed = self.writer.allowed.clone();
        let names = storage::all_names(&allowed, &root, metadata_file::FOLDER)?;
        self.reload(census)?;
        self.record_snapshots(census, Need::Expired)?;
        self.record_earlier_metadata(census, false)?;
        self.record_unlogged_snapshots(&root, &names, census)?;
        self.record_other_entries(OtherEntries::find(&self.table, &root, names, &allowed)?, census)?;
        if self.is_stale {
            census.expired_versions.clear();
            self.record_snapshots(census, Need::Retained)?;
        }
        let current = self.writer.manifests(&self.table, self.table.current_snapshot())?;
        let deletes = DeleteFiles::of(&current, |_| false)?;
        census.has_marked_rows = !deletes.used.is_empty();
        self.has_unused_deletes = !deletes.unused.is_empty();
        Ok(())
    }

    fn expire(&mut self, census: &mut Census, has_orphans: bool) -> Result<(), Failure> {
        if self.is_stale {
            return Ok(());
        }
        census.expired_versions = self.expire_snapshots(census)?;
        if (has_orphans || self.has_unused_deletes) && !census.is_protected {
            self.writer.commit_same_rows()?;
        }
        Ok(())
    }

    fn catch_up(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.reload(census)?;
        self.record_snapshots(census, Need::Retained)
    }

    fn own_files(&self) -> OwnFiles {
        self.writer.own_files()
    }

    fn owns_metadata(&self, path: &str) -> bool {
        path.rsplit_once('/')
            .is_some_and(|(folder, name)| folder == metadata_file::FOLDER && is_metadata_file(name))
    }

    fn refuse_vacuum(&self, why: &str) -> Failure {
        self.writer.refuse(&format!("{why}, so VACUUM is refused"))
    }
}

/// For old metadata that could only show more files to delete. If it is damaged, those stay.
fn unless_invalid<T>(outcome: Result<T, Failure>) -> Result<Option<T>, Failure> {
    match outcome {
        Err(failure) if failure.kind == FailureKind::Invalid => Ok(None),
        outcome => outcome.map(Some),
    }
}
