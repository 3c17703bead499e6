//! Iceberg's part of [VACUUM](crate::vacuum): the expiry of snapshots.
//!
//! What is deleted depends only on what the catalog is seen to have afterwards, and not on its reply to the expiry.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use iceberg::spec::{MAIN_BRANCH, ManifestContentType, SnapshotRef, TableMetadata};
use serde_json::{Value, json};
use tidewater_datasource::parallel_map_with;
use tidewater_types::{Failure, FailureKind};

use super::manifests::{LiveFile, Manifests};
use super::metadata_file::{self, Origin, is_metadata_file};
use super::rest::CommitReply;
use super::schema::IcebergColumns;
use super::write::IcebergWriter;
use crate::commit::TableHistory;
use crate::storage;
use crate::vacuum::{Census, Need, VacuumTarget};

const MAX_AGE_SETTING: &str = "history.expire.max-snapshot-age-ms";
const MIN_COUNT_SETTING: &str = "history.expire.min-snapshots-to-keep";
const DEFAULT_MAX_AGE_MS: u64 = 5 * 24 * 3600 * 1000;
const MAX_TRIES: u32 = 100;

pub(crate) struct IcebergVacuum {
    writer: IcebergWriter,
    table: Arc<TableMetadata>,
}

impl IcebergVacuum {
    pub fn new(writer: IcebergWriter) -> Result<Self, Failure> {
        Ok(Self { table: writer.current.clone().ok_or_else(|| writer.catalog.missing())?, writer })
    }

    fn reload(&mut self) -> Result<(), Failure> {
        let latest = self
            .writer
            .reopened()?
            .current
            .filter(|it| it.uuid() == self.table.uuid() && it.location() == self.table.location());
        self.table = latest.ok_or_else(|| {
            Failure::data(format!("{} has just been dropped or moved", self.writer.catalog.name))
        })?;
        self.prepare_vacuum().map(drop)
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
            self.record_snapshot(&self.table, snapshot, need, census)?;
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
        if census.need_at(&list) >= Some(need) {
            return Ok(());
        }
        let mut record = || {
            let columns = IcebergColumns::new(table.current_schema(), table)
                .map_err(|error| self.refuse_vacuum(&error.to_string()))?;
            let mut manifests = Manifests::of(&self.writer.allowed, Some(snapshot), table, columns)?;
            let mut outcome = Ok(());
            let mut paths = Vec::new();
            manifests.files.retain(|manifest| {
                let has_files = manifest.has_added_files() || manifest.has_existing_files();
                census.has_marked_rows |=
                    need == Need::Current && manifest.content == ManifestContentType::Deletes && has_files;
                let path = storage::normalize(&manifest.manifest_path);
                let is_new = path.as_ref().map_or(true, |path| census.need_at(path) < Some(need));
                paths.push(path);
                is_new
            });
            paths.into_iter().try_for_each(|path| census.record(&path?, need))?;
            for content in [ManifestContentType::Data, ManifestContentType::Deletes] {
                let location = |entry: LiveFile| storage::normalize(&entry.file.path).map(Some);
                manifests.map_entries(content, location, |it| {
                    outcome = outcome.clone().and_then(|()| census.record(&it, need))
                })?;
            }
            outcome
        };
        match record() {
            // Another clean-up may have got there first. What this one does not learn of is left for its age.
            Err(failure) if need == Need::Expired && failure.kind != FailureKind::Faults => {}
            outcome => outcome?,
        }
        census.record(&list, need)
    }

    /// Returns the earlier versions of the metadata that can still be read, from this time on.
    fn earlier_metadata(&self, since_ms: i64) -> impl Iterator<Item = TableMetadata> {
        let files = self.table.metadata_log().iter().filter(move |it| it.timestamp_ms >= since_ms);
        let tables =
            files.filter_map(|it| metadata_file::read(&self.writer.allowed, &it.metadata_file, None).ok());
        tables.filter(|it| it.uuid() == self.table.uuid())
    }

    /// A killed VACUUM, or another engine's expiry, leaves the files of snapshots that only earlier metadata has.
    fn record_forgotten_snapshots(&self, census: &mut Census) -> Result<(), Failure> {
        let mut seen = HashSet::<i64>::from_iter(self.table.snapshots().map(|it| it.snapshot_id()));
        for earlier in self.earlier_metadata(i64::MIN) {
            let cutoff_ms = census.cutoff_ms;
            for snapshot in earlier
                .snapshots()
                .filter(|it| it.timestamp_ms() < cutoff_ms && seen.insert(it.snapshot_id()))
            {
                self.record_snapshot(&earlier, snapshot, Need::Expired, census)?;
            }
        }
        Ok(())
    }

    /// A catalog gives a new table the folder of one that was dropped or renamed.
    fn shares_folder(&self) -> Result<bool, Failure> {
        let root = storage::normalize(self.table.location().trim_end_matches('/'))?;
        let own = BTreeSet::from_iter(
            self.table.metadata_log().iter().filter_map(|it| it.metadata_file.rsplit('/').next()),
        );
        let mut names = storage::all_names(&self.writer.allowed, &root, metadata_file::FOLDER)?;
        names.retain(|name| is_metadata_file(name) && !name.starts_with('.') && !own.contains(name.as_str()));
        let is_foreign = |name: &String, (): &mut ()| {
            let origin =
                Origin::read(&self.writer.allowed, &format!("{root}/{}/{name}", metadata_file::FOLDER))?;
            Ok(!origin.is_ok_and(|it| it.table_id == Some(json!(self.table.uuid()).to_string())))
        };
        parallel_map_with(&names, || (), is_foreign).map(|found| found.contains(&true))
    }

    /// The protocol cannot make a commit depend on there being no new tag, and a catalog drops the tags of the snapshots that expire.
    fn check_no_tag_was_lost(&self, since_ms: i64, expired: &[i64]) -> Result<(), Failure> {
        let is_expired =
            |reference: &Value| reference["snapshot-id"].as_i64().is_some_and(|id| expired.contains(&id));
        let before = self
            .earlier_metadata(since_ms)
            .filter(|it| expired.iter().any(|&id| it.snapshot_by_id(id).is_some()))
            .last();
        match before.and_then(|it| references(&it).find(|(_, reference)| is_expired(reference))) {
            Some((name, _)) => Err(Failure::data(format!(
                "the tag or branch {name} was made while its snapshot expired, and the catalog has dropped it. No file was deleted, \
                 and the earlier metadata file of {} still has it",
                self.writer.catalog.name
            ))),
            None => Ok(()),
        }
    }
}

fn references(table: &TableMetadata) -> impl Iterator<Item = (String, Value)> + use<> {
    json!(table)["refs"].as_object().cloned().unwrap_or_default().into_iter()
}

impl VacuumTarget for IcebergVacuum {
    fn prepare_vacuum(&self) -> Result<(String, u64), Failure> {
        self.writer.check_changeable(&self.table)?;
        if let Some(value) =
            self.table.properties().get("gc.enabled").filter(|it| !it.eq_ignore_ascii_case("true"))
        {
            return Err(self.refuse_vacuum(&format!("sets gc.enabled to {value}")));
        }
        let root = storage::normalize(self.table.location().trim_end_matches('/'))?;
        Ok((root, self.setting(MAX_AGE_SETTING, DEFAULT_MAX_AGE_MS)?.div_ceil(1000)))
    }

    fn take_census(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.reload()?;
        self.record_snapshots(census, Need::Expired)?;
        self.record_forgotten_snapshots(census)?;
        census.is_folder_shared = self.shares_folder()?;
        Ok(())
    }

    fn expire(&mut self, census: &mut Census) -> Result<(), Failure> {
        let mut expired = Vec::new();
        self.reload()?;
        for _ in 0..MAX_TRIES {
            self.record_snapshots(census, Need::Expired)?;
            if census.expired_versions.is_empty() {
                census.expired_versions = expired;
                return Ok(());
            }
            let unmoved = |(name, reference): (String, Value)| json!({"type": "assert-ref-snapshot-id", "ref": name, "snapshot-id": reference["snapshot-id"]});
            let same_table = json!({"type": "assert-table-uuid", "uuid": self.table.uuid()});
            let requirements = Vec::from_iter(references(&self.table).map(unmoved).chain([same_table]));
            let updates = [json!({"action": "remove-snapshots", "snapshot-ids": census.expired_versions})];
            let since_ms = self.table.last_updated_ms();
            let reply = self
                .writer
                .catalog
                .commit(&json!({"requirements": requirements, "updates": updates}), None)?;
            self.reload()?;
            let gone = Vec::from_iter(
                census.expired_versions.iter().copied().filter(|&id| self.table.snapshot_by_id(id).is_none()),
            );
            self.check_no_tag_was_lost(since_ms, &gone)?;
            match reply {
                _ if !gone.is_empty() => expired.extend(gone),
                CommitReply::Conflict => {}
                CommitReply::Confirmed => {
                    return Err(Failure::data("the catalog has kept the snapshots that were to expire"));
                }
                CommitReply::Refused(refusal) | CommitReply::Unconfirmed(refusal) => return Err(refusal),
            }
        }
        Err(Failure::new(FailureKind::Faults, "other writers keep changing the table"))
    }

    fn catch_up(&mut self, census: &mut Census) -> Result<(), Failure> {
        self.reload()?;
        self.record_snapshots(census, Need::Retained)
    }

    fn owns_metadata(&self, path: &str) -> bool {
        path.rsplit_once('/')
            .is_some_and(|(folder, name)| folder == metadata_file::FOLDER && is_metadata_file(name))
    }

    fn refuse_vacuum(&self, why: &str) -> Failure {
        self.writer.refuse(&format!("{why}, so VACUUM is refused"))
    }
}
