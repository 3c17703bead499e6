//! Replaces some partitions of a Hive-style folder, like Spark's dynamic partition overwrite.
//!
//! Everything that can refuse the replacement comes first, and changes nothing. Then the [`Intent`] commits it.
//! The result is never computed from the folder itself, so it is right whatever the old partitions hold by then.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_datasource::INTENT_RECORD;
use tidewater_export::{StagedData, StagedFile};
use tidewater_types::Failure;

use super::intent::{self, Intent, PartitionFiles};
use super::order::{LateDelivery, PartitionAge, may_be_newer};
use super::owner::Owner;
use super::partitions::{self, Partitions};
use super::receipts::{Receipts, TableLock};
use super::staging::StagingFolder;
use super::tasks::OutputLayout;
use super::{access, arrival, checksums};
use crate::{Error, Result};

/// The old files are deleted this long after the swap. A reader that had just opened an old folder would otherwise
/// list it as empty.
const DELETION_DELAY: Duration = Duration::from_millis(250);

/// A result whose files have been gathered in a staging folder.
pub(super) struct Replacement<'a> {
    pub table: &'a Path,
    pub owner: &'a Owner,
    pub staging: &'a StagingFolder,
    pub layout: &'a OutputLayout,
    pub files: &'a [StagedFile],
}

impl Replacement<'_> {
    /// After [`Error::Failed`], the table has none of the result's rows.
    pub fn publish(&self) -> Result<()> {
        let failed = |error| Error::local(self.table, error);
        let lock = TableLock::acquire(self.table).map_err(failed)?;
        let lost = intent::roll_forward(&lock, self.staging).map_err(failed)?;
        let receipts = Receipts::list(self.table).map_err(failed)?;
        receipts.check_request(self.owner)?;
        if receipts.has_finished(self.owner) {
            return Ok(());
        }
        let intent = self.plan(&receipts)?;
        if let Some(partition) = lost.iter().find(|it| !intent.partitions.contains_key(*it)) {
            return Err(self.still_half_replaced(partition).into());
        }
        let draft = intent.prepare(&receipts.pending_with(self.owner), self.staging).map_err(failed)?;
        match intent.commit(&draft) {
            Err(error) if !self.staging.is_needed() => return Err(failed(error)),
            _ => self.carry_out(&intent, &lock)?,
        }
        drop(lock);
        std::thread::sleep(DELETION_DELAY);
        Ok(())
    }

    /// After an error this tries once more. Only the receipt shows that it has succeeded.
    fn carry_out(&self, intent: &Intent, lock: &TableLock) -> Result<()> {
        let Err(error) = intent.apply(self.staging) else { return Ok(()) };
        if self.staging.is_needed()
            && intent::resume(lock, self.staging).is_ok_and(|lost| lost.is_empty())
            && Receipts::list(self.table).is_ok_and(|receipts| receipts.has_finished(self.owner))
        {
            return Ok(());
        }
        let table = self.table.display();
        Err(Error::OutputUnknown(format!(
            "{table}: {error}. Run the command again to finish the replacement"
        )))
    }

    /// Checks each partition, and moves its replacement to where the intent expects it.
    fn plan(&self, receipts: &Receipts) -> Result<Intent> {
        let failed = |error| Error::local(self.table, error);
        let existing = Partitions::list(self.table, self.layout.partition_fields())?;
        // Another client may have created the table since the files were written.
        if !existing.conform(self.layout.clone())?.has_same_columns(&self.layout.schema)
            || !existing.spells_times_like_columns()
        {
            let table = self.table.display();
            return Err(
                Failure::invalid(format!("the columns of {table} have changed during the export")).into()
            );
        }
        existing.check_padding(self.layout, self.files)?;
        let staging = self.staging.path().file_name().expect("it has a name").into();
        let mut intent = Intent { table: self.table.into(), staging, partitions: BTreeMap::new() };
        for (folder, files) in
            self.new_partitions(&checksums::recorded(self.staging.path()).map_err(failed)?)?
        {
            let partition = existing.place_of(folder)?;
            let (new, old) = (self.staging.output().join(folder), self.table.join(&partition));
            if !self.is_due(receipts, &new, &files, &partition)? {
                continue;
            }
            arrival::record_folders_above(self.table, &partition);
            partitions::check_replaceable(&old, &new)?;
            access::copy_rights_and_owner(&old, &new).map_err(failed)?;
            let staged = intent.staged().join(&partition);
            fs::create_dir_all(staged.parent().expect("it is in the staging folder")).map_err(failed)?;
            fs::rename(&new, &staged).map_err(failed)?;
            intent.partitions.insert(partition, files);
        }
        let targets = Vec::from_iter(intent.partitions.keys().map(|partition| self.table.join(partition)));
        partitions::check_not_table_format(targets.iter().map(PathBuf::as_path))?;
        Ok(intent)
    }

    /// The files of each partition, by its folder in the staged output.
    fn new_partitions(
        &self,
        checksums: &HashMap<u64, u64>,
    ) -> Result<BTreeMap<&Path, PartitionFiles>, Failure> {
        let mut partitions = BTreeMap::<_, PartitionFiles>::new();
        for file in self.files {
            let mut add = || {
                let (folder, name) = file.path.rsplit_once('/')?;
                let StagedData::File { attempt } = &file.data else { return None };
                Some(
                    partitions
                        .entry(Path::new(folder))
                        .or_default()
                        .insert(name.into(), *checksums.get(attempt)?),
                )
            };
            add().ok_or_else(|| Failure::internal(format!("{} was not staged in a partition", file.path)))?;
        }
        Ok(partitions)
    }

    /// Whether `new`, which has these files, is to replace the partition at `place`. A job that is delivered late, or that writes for a second
    /// time, leaves the rows of later jobs alone.
    fn is_due(&self, receipts: &Receipts, new: &Path, files: &PartitionFiles, place: &Path) -> Result<bool> {
        let old = &self.table.join(place);
        let failed = |error| Error::local(old, error);
        let mut age = match &self.owner.late {
            Some(late) => {
                late.age_of_folder(self.table, place, |name| files.contains_key(name)).map_err(failed)?
            }
            None => PartitionAge::NotNewer,
        };
        if let Some(rerun) = receipts.rerun(self.owner) {
            // Receipts are numbered by first writes, which may have come in another order than the requests.
            if age == PartitionAge::Unknown || !self.owner.late.as_ref().is_some_and(LateDelivery::is_ranked)
            {
                age = rerun.age_of(old).map_err(failed)?;
            }
            rerun.label(new).map_err(failed)?;
        }
        match age {
            PartitionAge::NotNewer => Ok(true),
            PartitionAge::Superseded => Ok(false),
            PartitionAge::Unknown => Err(may_be_newer(old).into()),
        }
    }

    fn still_half_replaced(&self, partition: &Path) -> Failure {
        Failure::invalid(format!(
            "an earlier export to {} was interrupted, and its files for {} are lost or damaged. Run that export again \
             first, or remove {} to accept the folder as it is",
            self.table.display(),
            partition.display(),
            self.table.join(INTENT_RECORD).display()
        ))
    }
}
