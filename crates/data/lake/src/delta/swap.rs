//! Delta's part of a [swap of files](crate::change).

use std::collections::BTreeSet;

use arrow::datatypes::Schema;
use delta_kernel::scan::state::ScanFile;
use delta_kernel::snapshot::SnapshotRef;
use delta_kernel::transaction::UpdateTableOperation;
use tidewater_types::{Alteration, Cause, Failure, TableOperation};

use super::add_actions::NewFiles;
use super::committer::CountingCommitter;
use super::local_times::LocalTimes;
use super::write::{DeltaWriter, LiveFiles, UpdateKind};
use crate::change::SwapTarget;
use crate::commit::Reply;
use crate::{ChangeIntent, FileSwap, LakeLayout};

impl SwapTarget for DeltaWriter {
    fn prepare(&mut self, intent: &ChangeIntent) -> Result<LakeLayout, Failure> {
        use TableOperation::{Alter, Create, Delete, Insert, Merge, Optimize, Overwrite, Replace, Update};
        let restores = matches!(intent.alteration, Some(Alteration::Restore(_)));
        self.removes_files = match intent.operation {
            Create | Insert => false,
            Alter => restores || matches!(intent.alteration, Some(Alteration::Drop { .. })),
            Replace | Overwrite | Delete | Update | Merge | Optimize => true,
        };
        self.copies_rows = matches!(intent.operation, Delete | Update | Merge | Optimize);
        self.table.allowed.check(&self.table.name)?;
        if intent.operation == Create && self.exists() && !self.is_dropped() {
            return Err(self.refuse("exists already").because(Cause::Exists));
        } else if !restores && !matches!(intent.operation, Create | Replace) {
            self.check_not_dropped()?;
        }
        match &intent.alteration {
            Some(alteration) if !self.removes_files && *alteration != Alteration::AddColumns => {
                self.check_protocol()?
            }
            _ => self.check_features()?,
        }
        self.rehearse_removal()?;
        if let Some((column, transform)) = intent.partition_by.iter().find(|(_, it)| it != "identity") {
            return Err(self.refuse(&format!(
                "can be partitioned only by columns, and not by the {transform} of \"{column}\""
            )));
        }
        let schema = self.snapshot.as_ref().map(|snapshot| snapshot.schema());
        for column in schema.iter().flat_map(|schema| schema.fields()) {
            let name = column.name();
            if intent.needs_defaults && column.metadata().contains_key("CURRENT_DEFAULT") {
                return Err(self.refuse(&format!(
                    "has a DEFAULT for \"{name}\", which is not supported: give every column a value"
                )));
            }
        }
        if !intent.defines_table() {
            let layout = self.layout(&intent.columns, &[])?;
            let partitions =
                Vec::from_iter(layout.partition_by.iter().map(|name| (name.clone(), "identity".into())));
            return intent.check_overwritten(&partitions).map(|()| layout).map_err(|why| self.refuse(&why));
        }
        let partition_by = Vec::from_iter(intent.partition_by.iter().map(|(column, _)| column.clone()));
        let layout =
            Self { snapshot: None, ..self.clone() }.layout_of_new_table(&intent.columns, &partition_by)?;
        self.check_local_time_feature(&intent.columns)?;
        let definition = self.definition_after(intent, &layout)?;
        if self.kept_snapshot(intent).is_none() {
            return Ok(layout);
        }
        let kept =
            definition.schema().map_err(|error| self.refuse(&format!("would not be valid: {error}")))?;
        self.layout_in(&kept, &intent.columns, &[])
    }

    fn has_only_appends_since(&self, read: Option<i64>, operation: TableOperation) -> Result<bool, Failure> {
        let Some((latest, read)) = self.snapshot.as_ref().zip(read) else { return Ok(false) };
        let read = read as u64;
        for version in read + 1..=latest.version() {
            if !self.is_passable(version, operation != TableOperation::Replace)? {
                return Ok(false);
            }
        }
        Ok(read <= latest.version())
    }

    fn was_replaced_since(&self, opened: &Self) -> Result<bool, Failure> {
        let Some((latest, opened)) = self.snapshot.as_ref().zip(opened.snapshot.as_ref()) else {
            return Ok(false);
        };
        if latest.table_configuration().metadata() == opened.table_configuration().metadata() {
            return Ok(false);
        }
        for version in opened.version() + 1..=latest.version() {
            if self.may_replace_table(version)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn send_swap(&self, swap: &FileSwap, _: &Self) -> Result<Reply, Failure> {
        let mut added = NewFiles {
            layout: &swap.layout,
            files: &swap.added,
            statistics: &swap.statistics,
            local_times: LocalTimes::stated_by(self.times),
        };
        let Some(snapshot) = &self.snapshot else {
            return self.send_creation(
                swap.record(),
                &added,
                Some(self.definition_after(&swap.intent, &swap.layout)?),
            );
        };
        if swap.intent.defines_table() {
            return self.send_redefinition(snapshot, swap, &added);
        }
        let committer = CountingCommitter::default();
        let kind = update_kind(swap, &swap.layout.schema);
        let mut update =
            self.begin_update(snapshot, kind, &committer).map_err(|error| self.table.failure(error))?;
        let (removed, paths) = self.remove_files(snapshot, swap, &mut update)?;
        // An overwrite is how a table's times get their offsets.
        if matches!(swap.intent.operation, TableOperation::Overwrite) {
            self.check_local_times(snapshot, &added, &paths)?;
        } else {
            added.local_times = self.local_times_of(snapshot, &swap.layout, &removed)?;
            self.check_local_times(snapshot, &added, &LiveFiles::new())?;
        }
        self.send(update, &committer, swap.record(), &added)
    }
}

impl DeltaWriter {
    fn remove_files(
        &self,
        snapshot: &SnapshotRef,
        swap: &FileSwap,
        update: &mut delta_kernel::transaction::Transaction,
    ) -> Result<(Vec<ScanFile>, LiveFiles), Failure> {
        let mut removed = Vec::new();
        let is_removed = |file: &ScanFile| {
            let is_removed = self.table.locate(&file.path).is_ok_and(|name| swap.removed.contains(&name));
            removed.extend(is_removed.then(|| file.clone()));
            Ok(is_removed)
        };
        let found = match swap.removed.is_empty() {
            true => Ok(Default::default()),
            false => self.select_files(snapshot, is_removed, |entries| update.remove_files(entries)),
        };
        let found = found.map_err(|error| self.table.failure(error))?;
        // A file may be there under [several spellings](super::respelled_paths).
        let locations = BTreeSet::from_iter(found.keys().filter_map(|path| self.table.locate(path).ok()));
        if locations.len() != swap.removed.len() {
            return Err(self.refuse("no longer has a file that this statement has rewritten"));
        }
        self.check_kept_paths(snapshot, &found).map(|()| (removed, found))
    }
}

fn update_kind<'a>(swap: &FileSwap, columns: &'a Schema) -> UpdateKind<'a> {
    let operation = match swap.intent.operation {
        TableOperation::Insert | TableOperation::Overwrite => UpdateTableOperation::Write,
        TableOperation::Delete => UpdateTableOperation::Delete,
        TableOperation::Update => UpdateTableOperation::Update,
        TableOperation::Merge => UpdateTableOperation::Merge,
        TableOperation::Optimize => UpdateTableOperation::Optimize,
        TableOperation::Create | TableOperation::Replace | TableOperation::Alter => {
            unreachable!("these redefine the table")
        }
    };
    UpdateKind {
        operation,
        is_blind_append: !swap.reads_table && !swap.added.is_empty(),
        columns: Some(columns),
    }
}
