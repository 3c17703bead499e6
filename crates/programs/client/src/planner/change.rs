//! Takes a change to a table through its steps in the planner process, and keeps track of the files that it affects.
//!
//! [`tidewater_sql::change`] writes the queries. This module gives them their tables, which are subsets of the target's
//! files. A row's file is a partition column like any other, so the workers know nothing of changes.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_datasource::{InputTable, LakeVersion};
use tidewater_expr::TableRead;
use tidewater_expr::relation::Relation;
use tidewater_lake::RowBalance;
use tidewater_sql::change::{
    AFFECTED_FILES, ALL_FILES, ChangeStep, FILE_COLUMN, MATCHED_FILES, STORED_LENGTH_KEY, STORED_SOURCE,
    Tally,
};
use tidewater_sql::{PlanningCatalog, StatementKind, StatementPlan, TableInfo};
use tidewater_types::{Failure, FileLocation, FilePositions, InputFile, TableOperation, WorkerId};

use super::compaction::{self, COMPACTED_FILE_SIZE, CompactionGroup};
use super::lake_reads::{FilesRead, LakeReads, OpenTables};
use super::protocol::{BindRequest, JobRequest};
use super::session::BoundTable;
use super::tiny::Batches;

/// In this order, they follow the statement's own tables. [`STORED_SOURCE`] may follow them.
const SUBSETS: [&str; 3] = [ALL_FILES, MATCHED_FILES, AFFECTED_FILES];

/// What a change does, as far as that is known before its last job.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChangeEffect {
    /// The names of the files that it replaces.
    pub removed_files: BTreeSet<String>,
    /// How many rows it deletes, updates or inserts. It is `None` if those are the rows of its last job.
    pub rows: Option<u64>,
    /// The version of a lake table on whose rows that depends.
    pub read: Option<LakeVersion>,
    /// What the rows that it writes must add up to, if that is known.
    pub balance: Option<RowBalance>,
}

pub(super) struct PendingChange {
    sql: String,
    /// It is `None` if the target is a cluster table.
    pub lake: Option<LakeReads>,
    operation: TableOperation,
    updates_matches: bool,
    /// The position of the target among the statement's own tables.
    pub target: usize,
    own_tables: usize,
    /// The first is being run.
    steps: VecDeque<ChangeStep>,
    /// These two are positions among the target's files.
    matched: BTreeSet<u32>,
    affected: BTreeSet<u32>,
    /// By [`Tally`].
    totals: BTreeMap<i64, u64>,
    /// For OPTIMIZE. See [`tidewater_datasource::FileStatistics::hidden_partitions`].
    hidden_partitions: HashMap<String, String>,
    /// For OPTIMIZE, the holders that the file at each position is to list. See [`compaction`].
    joint_holders: HashMap<u32, Vec<WorkerId>>,
}

impl PendingChange {
    /// Returns `None` unless the statement is a change. An INSERT into a lake table is one that has only its last step.
    pub fn of(request: &BindRequest, opened: &mut OpenTables) -> Result<Option<Self>, Failure> {
        use ChangeStep::*;
        let BindRequest { sql, kind, tables, allowed, .. } = request;
        let Some(target) = tables.iter().position(|(name, _)| Some(name.as_str()) == kind.target()) else {
            return Ok(None);
        };
        let paths = request.paths();
        let (operation, has_one_step, updates_matches) = match *kind {
            StatementKind::Change { operation, takes_all_files, updates_matches, .. } => {
                (operation, takes_all_files, updates_matches)
            }
            StatementKind::Insert { .. } if paths[target].is_some() => (TableOperation::Insert, true, false),
            _ => return Ok(None),
        };
        Ok(Some(Self {
            sql: sql.into(),
            lake: LakeReads::new(&paths, target, opened, allowed)?,
            operation,
            updates_matches,
            target,
            own_tables: tables.len(),
            steps: match operation {
                TableOperation::Merge => [Source, Find, Count, Rewrite].into(),
                _ if matches!(kind, StatementKind::Change { replaces_partitions: true, .. }) => {
                    [Source, Find, Rewrite].into()
                }
                _ if has_one_step => [Rewrite].into(),
                _ => [Find, Rewrite].into(),
            },
            matched: BTreeSet::new(),
            affected: BTreeSet::new(),
            totals: BTreeMap::new(),
            hidden_partitions: HashMap::new(),
            joint_holders: HashMap::new(),
        }))
    }

    /// Adds the tables that the steps read.
    pub fn add_tables(
        &self,
        catalog: &mut PlanningCatalog,
        tables: &mut Vec<BoundTable>,
    ) -> Result<(), Failure> {
        if let Some(table) =
            catalog.tables.iter().find(|it| SUBSETS.contains(&&*it.name) || it.name == STORED_SOURCE)
        {
            return Err(Failure::invalid(format!("the name \"{}\" is reserved", table.name)));
        }
        for name in SUBSETS {
            let (info, table) = self.subset(name, [], catalog, tables);
            catalog.tables.push(info);
            tables.push(table);
        }
        Ok(())
    }

    /// Plans every step, so that whatever is refused is refused now. Returns the plan of the first.
    pub fn start(
        &mut self,
        catalog: &mut PlanningCatalog,
        tables: &mut [BoundTable],
    ) -> Result<StatementPlan, Failure> {
        for step in self.steps.clone() {
            let planned = StatementPlan::new(&self.sql, PlanningCatalog { step, ..catalog.clone() })?;
            let plans = || planned.prerequisite().into_iter().chain([planned.plan()]);
            for read in plans().flat_map(|plan| plan.table_reads()) {
                let BoundTable { table, opener } = &tables[read.table];
                if read.table >= self.own_tables {
                    table.check_columns(&read.columns, &**opener)?;
                }
            }
            // Any other source is stored, since it is dear to compute, and may break ties differently each time.
            let is_scan = |it: &Relation| {
                matches!(
                    it,
                    Relation::Scan { .. }
                        | Relation::Values { .. }
                        | Relation::Project { .. }
                        | Relation::UnionAll { .. }
                )
            };
            if step == ChangeStep::Source
                && plans().flat_map(|plan| &plan.nodes).all(|it| is_scan(&it.relation))
            {
                self.steps.pop_front();
            }
        }
        if self.steps.len() == 1 && self.operation != TableOperation::Insert {
            self.affected.extend(0..tables[self.target].table.files.len() as u32);
            if self.operation != TableOperation::Optimize {
                self.record(self.target, FilesRead::All);
            }
        }
        for (table, info) in catalog.tables.iter().enumerate() {
            if catalog.partitions.iter().any(|(name, _)| *name == info.name) {
                self.record(table, FilesRead::All);
            }
        }
        self.plan_step(catalog, tables)
    }

    /// Notes the scans of a plan that is about to run. The later subsets are parts of what the scan of [`ALL_FILES`] has read.
    pub fn record_scans(&mut self, scans: Vec<TableRead>) {
        // OPTIMIZE changes no row, so it depends only on the files that it replaces.
        if self.operation != TableOperation::Optimize {
            for scan in scans {
                let table = if scan.table == self.own_tables { self.target } else { scan.table };
                self.record(table, FilesRead::Scan(scan));
            }
        }
    }

    fn record(&mut self, table: usize, files: FilesRead) {
        if let Some(lake) = &mut self.lake {
            lake.record(table, files);
        }
    }

    pub fn step(&self) -> ChangeStep {
        self.steps[0]
    }

    /// Takes the result of the current step, and returns the plan of the next.
    pub fn finish_step(
        &mut self,
        result: BoundTable,
        catalog: &mut PlanningCatalog,
        tables: &mut Vec<BoundTable>,
    ) -> Result<StatementPlan, Failure> {
        let step = self.steps.pop_front();
        if step == Some(ChangeStep::Source) {
            catalog.tables.push(result.info(STORED_SOURCE.into(), true));
            tables.push(result);
        } else {
            self.add_counts(Box::new(crate::snapshot::read(result.table, None, result.opener)))?;
        }
        if step == Some(ChangeStep::Count)
            && self.updates_matches
            && self.total(Tally::Pairs) > self.total(Tally::MatchedRows)
        {
            return Err(Failure::data(
                "several rows of the source match one row of the table, so MERGE cannot tell which to use, and \
                 changed nothing. Keep one for each key, as with QUALIFY row_number() OVER (PARTITION BY ...) = 1",
            ));
        }
        self.plan_step(catalog, tables)
    }

    fn add_counts(&mut self, batches: Batches) -> Result<(), Failure> {
        for batch in batches {
            let batch = batch?;
            let [files, tallies, counts] =
                [0, 1, 2].map(|column| batch.column(column).as_primitive::<Int64Type>());
            for ((file, &tally), &count) in files.iter().zip(tallies.values()).zip(counts.values()) {
                *self.totals.entry(tally).or_default() += count as u64;
                let file_if = |wanted: [Tally; 2]| {
                    file.filter(|_| wanted.map(|it| it as i64).contains(&tally)).map(|it| it as u32)
                };
                self.matched.extend(file_if([Tally::Pairs, Tally::IdlePairs]));
                self.affected.extend(file_if([Tally::Pairs, Tally::UnmatchedRows]));
            }
        }
        Ok(())
    }

    fn total(&self, tally: Tally) -> u64 {
        self.totals.get(&(tally as i64)).copied().unwrap_or(0)
    }

    fn plan_step(
        &mut self,
        catalog: &mut PlanningCatalog,
        tables: &mut [BoundTable],
    ) -> Result<StatementPlan, Failure> {
        let files = &tables[self.target].table.files;
        if self.is_compacting() {
            if let Some(statistics) = &tables[self.target].table.statistics {
                self.hidden_partitions = statistics.log.hidden_partitions()?;
            }
            for CompactionGroup { positions, holders, .. } in self.worth_compacting(&files.to_vec()) {
                let holders = Vec::from_iter(holders);
                self.joint_holders.extend(positions.into_iter().map(|at| (at, holders.clone())));
            }
            self.affected.retain(|at| self.joint_holders.contains_key(at));
        }
        if self.step() == ChangeStep::Rewrite && self.operation != TableOperation::Insert {
            self.record(self.target, FilesRead::Named(self.removed_files(tables)));
        }
        let all = BTreeSet::from_iter((0..files.len() as u32).filter(|_| self.step() == ChangeStep::Find));
        for ((name, files), position) in
            SUBSETS.into_iter().zip([&all, &self.matched, &self.affected]).zip(self.own_tables..)
        {
            (catalog.tables[position], tables[position]) =
                self.subset(name, files.iter().copied(), catalog, tables);
        }
        catalog.step = self.step();
        StatementPlan::new(&self.sql, catalog.clone())
    }

    fn subset(
        &self,
        name: &str,
        positions: impl IntoIterator<Item = u32>,
        catalog: &PlanningCatalog,
        tables: &[BoundTable],
    ) -> (TableInfo, BoundTable) {
        let mut subset = tables[self.target].clone();
        let mut files = Vec::from_iter(positions.into_iter().map(|at| (subset.table.files.get(at), at)));
        // A split joins only adjacent files, and only those that list the same holders.
        for (file, at) in &mut files {
            if let FileLocation::Stored { holders, .. } = &mut file.location
                && let Some(joint) = self.joint_holders.get(at)
            {
                holders.clone_from(joint);
            }
        }
        files.sort_by_cached_key(|(file, _)| (self.partition_of(file), file.holders().to_vec()));
        let (files, positions): (Vec<_>, Vec<_>) = files.into_iter().unzip();
        subset.table.files = files.into();
        if name != AFFECTED_FILES {
            let column = Arc::new(Field::new(FILE_COLUMN, DataType::Int64, true));
            subset.table.add_partition_column(column, positions.iter().map(u32::to_string));
        }
        let whole = &catalog.tables[self.target];
        let share = subset.table.size().0 as f64 / whole.size.0.max(1) as f64;
        let rows = whole.rows.map(|rows| (rows as f64 * share) as u64);
        let schema = with_stored_lengths(&subset.table).into();
        (TableInfo { rows, schema, ..subset.info(name.into(), false) }, subset)
    }

    fn partition_of(&self, file: &InputFile) -> (Bytes, Option<&String>) {
        (file.partition_values.clone(), self.hidden_partitions.get(&file.name()))
    }

    /// Chooses the files that have deleted rows, and the small ones that can be joined with another.
    fn worth_compacting(&self, files: &[InputFile]) -> Vec<CompactionGroup> {
        let mut partitions = BTreeMap::<_, Vec<u32>>::new();
        let has_deletes = |position: u32| !files[position as usize].deletes.is_empty();
        for &position in &self.affected {
            let file = &files[position as usize];
            if file.size.0 < COMPACTED_FILE_SIZE.0 / 2 || has_deletes(position) {
                partitions.entry(self.partition_of(file)).or_default().push(position);
            }
        }
        let groups = partitions.into_values().flat_map(|positions| compaction::group(files, positions));
        groups.filter(|group| group.positions.len() > 1 || has_deletes(group.positions[0])).collect()
    }

    fn is_compacting(&self) -> bool {
        self.operation == TableOperation::Optimize && self.step() == ChangeStep::Rewrite
    }

    /// Each task writes its own files, so OPTIMIZE needs large tasks.
    pub fn adjust(&self, request: &mut JobRequest) {
        if self.is_compacting() {
            request.overrides.split_size.get_or_insert(COMPACTED_FILE_SIZE);
        }
    }

    /// Returns the parent's number for a table. To the parent, a stored source follows the statement's own tables.
    pub fn table_in_parent(&self, table: usize) -> usize {
        match table.checked_sub(self.own_tables) {
            None => table,
            Some(added) if added < SUBSETS.len() => self.target,
            Some(_) => self.own_tables,
        }
    }

    pub fn affected_files(&self) -> FilePositions {
        self.affected.iter().copied().collect()
    }

    fn removed_files(&self, tables: &[BoundTable]) -> BTreeSet<String> {
        self.affected.iter().map(|&at| tables[self.target].table.files.get(at).name()).collect()
    }

    pub fn effect(&self, tables: &[BoundTable]) -> ChangeEffect {
        let reads_lake_table = self.lake.as_ref().is_some_and(|reads| !reads.is_empty());
        let changed =
            [Tally::MatchedRows, Tally::UnmatchedRows, Tally::InsertedRows].map(|it| self.total(it));
        ChangeEffect {
            removed_files: self.removed_files(tables),
            rows: match self.operation {
                TableOperation::Insert | TableOperation::Overwrite => None,
                TableOperation::Optimize => Some(0),
                _ => Some(changed.iter().sum()),
            },
            read: if reads_lake_table { tables[self.target].table.lake.clone() } else { None },
            balance: self.balance(&tables[self.target].table.files.to_vec()),
        }
    }

    fn balance(&self, files: &[InputFile]) -> Option<RowBalance> {
        let [matched, unmatched] = [Tally::MatchedRows, Tally::UnmatchedRows].map(|it| self.total(it));
        let deleted = match self.operation {
            TableOperation::Update | TableOperation::Optimize => 0..=0,
            TableOperation::Delete => unmatched..=unmatched,
            TableOperation::Merge if self.updates_matches => 0..=matched + unmatched,
            TableOperation::Merge => matched..=matched + unmatched,
            _ => return None,
        };
        let removed_files = self.affected.iter().map(|&at| files[at as usize].clone()).collect();
        Some(RowBalance { removed_files, deleted, inserted: self.total(Tally::InsertedRows) })
    }
}

fn with_stored_lengths(table: &InputTable) -> Schema {
    let mut fields = Vec::from_iter(table.schema.fields().iter().map(|it| it.as_ref().clone()));
    for (name, length) in &table.string_lengths {
        for field in fields.iter_mut().filter(|it| it.name() == name) {
            field.metadata_mut().insert(STORED_LENGTH_KEY, length.to_string());
        }
    }
    Schema::new_with_metadata(fields, table.schema.metadata().clone())
}
