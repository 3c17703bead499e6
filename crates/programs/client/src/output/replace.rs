//! Replaces some partitions of a Hive-style folder, like Spark's dynamic partition overwrite.
//!
//! Everything that can refuse the replacement comes first, and changes nothing. Then the [`Intent`] commits it.
//! The result is never computed from the folder itself, so it is right whatever the old partitions hold by then.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tidewater_datasource::INTENT_RECORD;
use tidewater_export::{StagedData, StagedFile};
use tidewater_types::Failure;

use super::baseline::{self, Baseline, FolderState};
use super::intent::{self, Intent, PartitionFiles, Remainder};
use super::owner::{Delivery, Owner};
use super::partitions::{self, Partitions};
use super::past_partitions::PastPartitions;
use super::receipts::{Receipts, TableLock, if_found};
use super::staging::StagingFolder;
use super::tasks::OutputLayout;
use super::{access, checksums, enclosing};
use crate::{Error, Result};

/// The old files are deleted this long after the swap, so that Polars fails if it had just opened an old folder.
/// Other engines miss that partition anyway, and Tidewater lists it again. `journal/cost-of-writes.md` has the cost.
pub(super) const DELETION_DELAY: Duration = Duration::from_millis(250);

/// A result whose files have been gathered in a staging folder.
pub(super) struct Replacement<'a> {
    pub table: &'a Path,
    pub owner: &'a Owner,
    pub staging: &'a StagingFolder,
    pub layout: &'a OutputLayout,
    pub files: &'a [StagedFile],
}

impl Replacement<'_> {
    /// Returns false if another attempt has published the result. After [`Error::Failed`], the table has none of its rows.
    pub fn publish(&self) -> Result<bool> {
        let failed = |error| Error::local(self.table, error);
        let lock = TableLock::acquire(self.table).map_err(failed)?;
        let left = intent::roll_forward(&lock, self.staging).map_err(failed)?;
        let receipts = Receipts::list(self.table).map_err(failed)?;
        if receipts.has_published(self.owner, !self.files.is_empty())? {
            return Ok(false);
        }
        if let Some(partition) = left.changed.as_ref().filter(|_| receipts.is_replacing(self.owner)) {
            return Err(Error::OutputUnknown(still_half_replaced(self.table, &left, partition).message));
        }
        self.finish_inner_replacements()?;
        let intent = self.plan(&receipts)?;
        if let Some(partition) = left.partitions.iter().find(|it| !intent.partitions.contains_key(*it)) {
            return Err(still_half_replaced(self.table, &left, partition).into());
        }
        let draft = intent.prepare(&receipts.pending_with(self.owner), self.staging).map_err(failed)?;
        match intent.commit(&draft) {
            Err(error) if !self.staging.is_needed() => Err(failed(error)),
            _ => self.carry_out(&intent, &lock).map(|()| true),
        }
    }

    /// After an error this tries once more. Only the receipt shows that it has succeeded.
    fn carry_out(&self, intent: &Intent, lock: &TableLock) -> Result<()> {
        let Err(error) = intent.apply(self.staging) else { return Ok(()) };
        if self.staging.is_needed()
            && intent::resume(lock, self.staging).is_ok_and(|left| left.is_empty())
            && Receipts::list(self.table).is_ok_and(|receipts| receipts.has_finished(self.owner))
        {
            return Ok(());
        }
        let table = self.table.display();
        Err(Error::OutputUnknown(format!(
            "{table}: {error}. Run the command again to finish the replacement"
        )))
    }

    /// A folder between the table and a partition may have been the output of a replacement that was interrupted.
    fn finish_inner_replacements(&self) -> Result<()> {
        let nested = self.files.iter().filter(|file| file.partition.len() > 1);
        let folders = BTreeSet::from_iter(nested.filter_map(|file| Path::new(&file.path).parent()));
        if folders.is_empty() {
            return Ok(());
        }
        let existing = Partitions::list(self.table, self.layout.partition_fields())?;
        let mut between = BTreeSet::new();
        for folder in folders {
            let place = existing.place_of(folder)?;
            between.extend(
                place.ancestors().skip(1).filter(|it| it.file_name().is_some()).map(|it| self.table.join(it)),
            );
        }
        for folder in between {
            let resolved = if_found(folder.canonicalize()).map_err(|error| Error::local(&folder, error))?;
            resolved.map_or(Ok(()), |it| enclosing::finish_replacement(&it))?;
        }
        Ok(())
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
        let mut intent = Intent::new(self.table, staging);
        let mut changed = BTreeSet::new();
        let is_unfinished = receipts.is_partly_written(self.owner);
        for (folder, files) in
            self.new_partitions(&checksums::recorded(self.staging.path()).map_err(failed)?)?
        {
            let partition = existing.place_of(folder)?;
            let (new, old) = (self.staging.output().join(folder), self.table.join(&partition));
            partitions::check_replaceable(&old, &new)?;
            // The request's own interrupted attempt may have swapped it.
            if !(is_unfinished && intent::has_only(&old, &files).map_err(failed)?) {
                changed.insert(folder);
            }
            access::copy_rights_and_owner(&old, &new).map_err(failed)?;
            let staged = intent.staged().join(&partition);
            fs::create_dir_all(staged.parent().expect("it is in the staging folder")).map_err(failed)?;
            fs::rename(&new, &staged).map_err(failed)?;
            intent.partitions.insert(partition, files);
        }
        check_unchanged(self.table, self.owner, receipts, &changed)?;
        PastPartitions::learn(self.table, existing.innermost()).map_err(failed)?;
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
}

/// Refuses a late delivery unless these partitions are as its request first saw them.
pub(super) fn check_unchanged(
    table: &Path,
    owner: &Owner,
    receipts: &Receipts,
    partitions: &BTreeSet<&Path>,
) -> Result<()> {
    let failed = |error| Error::local(table, error);
    let Delivery::Late(first) = &owner.delivery else { return Ok(()) };
    let now = FolderState::of(table).map_err(failed)?;
    let mut partitions = partitions.iter().copied();
    let refusal = match first {
        Baseline::Folder(first) => {
            // The partitions of the request's own intent record are in the set already.
            let past = if_found(PastPartitions::of(table))
                .map_err(failed)?
                .flatten()
                .filter(|_| !receipts.is_replacing(owner));
            let gone = past.and_then(|past| first.find_come_and_gone(&now, &past, partitions.clone()));
            first.find_change(now, partitions).or(gone).map(|it| baseline::changed(&table.join(it)))
        }
        // Whatever format the request expected, it found nothing.
        Baseline::Delta(None) => {
            partitions.find(|it| now.has(it)).map(|it| baseline::changed(&table.join(it)))
        }
        Baseline::Delta(Some(_)) => Some(baseline::changed(table)),
        Baseline::Unknown if receipts.is_new_folder() => None,
        Baseline::Unknown => {
            let past = PastPartitions::of(table).map_err(failed)?;
            let may_have_had = |it: &&Path| now.has(it) || past.as_ref().is_none_or(|past| past.may_have(it));
            partitions.find(may_have_had).map(|it| baseline::unproven(&table.join(it)))
        }
    };
    refusal.map_or(Ok(()), |refusal| Err(refusal.into()))
}

/// `partition` is one of those that are `left`.
pub(super) fn still_half_replaced(table: &Path, left: &Remainder, partition: &Path) -> Failure {
    let cause = match &left.changed {
        Some(changed) if left.is_of_old_release => format!(
            "its client was of release 0.4.0, which did not record whether {} has changed since. To replace its partitions \
             anyway, run that export with a new request id if it has one",
            changed.display()
        ),
        Some(changed) => format!(
            "{} has been changed since. To replace that too, run that export with a new request id if it has one",
            changed.display()
        ),
        None => {
            format!("its files for {} are lost or damaged. Run that export again first", partition.display())
        }
    };
    Failure::invalid(format!(
        "an earlier export to {} was interrupted, and {cause}, or remove {} to accept the folder as it is",
        table.display(),
        table.join(INTENT_RECORD).display()
    ))
    .for_now()
}
