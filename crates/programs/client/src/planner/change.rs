//! Takes a change to a table through its steps in the planner process, and keeps track of the files that it affects.
//!
//! [`tidewater_sql::change`] writes the queries. This module gives them their tables, which are subsets of the target's
//! files. A row's file is a partition column like any other, so the workers know nothing of changes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, Field, Int64Type};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_datasource::{AllowedPaths, InputTable};
use tidewater_expr::TableRead;
use tidewater_expr::relation::Relation;
use tidewater_sql::change::{
    AFFECTED_FILES, ALL_FILES, ChangeStep, FILE_COLUMN, MATCHED_FILES, STORED_SOURCE, Tally,
};
use tidewater_sql::{PlanningCatalog, StatementKind, StatementPlan, TableInfo};
use tidewater_types::{ByteCount, Failure, FileLocation, FilePositions, InputFile, TableOperation};

use super::protocol::{BindRequest, JobRequest, TableSource};
use super::session::{BoundTable, prune};
use super::tiny::Batches;
use crate::fingerprint::is_same_lake_table;

/// OPTIMIZE makes files of about this size, from those that have less than half of it.
const COMPACTED_FILE_SIZE: ByteCount = ByteCount::mib(64);
/// In this order, they follow the statement's own tables. [`STORED_SOURCE`] may follow them.
const SUBSETS: [&str; 3] = [ALL_FILES, MATCHED_FILES, AFFECTED_FILES];

/// What a change does, as far as that is known before its last job.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct ChangeEffect {
    /// The names of the files that it replaces.
    pub removed_files: BTreeSet<String>,
    /// How many rows it deletes, updates or inserts. It is `None` if those are the rows of its last job.
    pub rows: Option<u64>,
    /// Whether that depends on the rows that the table has.
    pub reads_table: bool,
}

pub(super) struct PendingChange {
    sql: String,
    /// The path of a lake table, and where its files may be.
    pub lake: Option<(String, AllowedPaths)>,
    operation: TableOperation,
    updates_matches: bool,
    /// The position of the target among the statement's own tables, followed by those of its other spellings.
    targets: Vec<usize>,
    own_tables: usize,
    /// The first is being run.
    steps: VecDeque<ChangeStep>,
    /// The scans that decide which of the target's files matter.
    reads: Vec<TableRead>,
    /// These two are positions among the target's files.
    matched: BTreeSet<u32>,
    affected: BTreeSet<u32>,
    /// By [`Tally`].
    totals: BTreeMap<i64, u64>,
}

impl PendingChange {
    /// Returns `None` unless the statement is a change. An INSERT into a lake table is one that has only its last step.
    pub fn of(BindRequest { sql, kind, tables, allowed, .. }: &BindRequest) -> Option<Self> {
        use ChangeStep::*;
        let target = tables.iter().position(|(name, _)| Some(name.as_str()) == kind.target())?;
        let path_of =
            |table: usize| if let TableSource::Path(path) = &tables[table].1 { Some(path) } else { None };
        let path = path_of(target);
        let spellings = (0..tables.len()).filter(|&table| path.is_some() && path_of(table) == path);
        let (operation, has_one_step, updates_matches) = match *kind {
            StatementKind::Change { operation, takes_all_files, updates_matches, .. } => {
                (operation, takes_all_files, updates_matches)
            }
            StatementKind::Insert { .. } if path.is_some() => (TableOperation::Insert, true, false),
            _ => return None,
        };
        Some(Self {
            sql: sql.into(),
            lake: path.map(|path| (path.clone(), allowed.clone())),
            operation,
            updates_matches,
            targets: [target].into_iter().chain(spellings).collect(),
            own_tables: tables.len(),
            steps: match operation {
                TableOperation::Merge => [Source, Find, Count, Rewrite].into(),
                _ if has_one_step => [Rewrite].into(),
                _ => [Find, Rewrite].into(),
            },
            reads: Vec::new(),
            matched: BTreeSet::new(),
            affected: BTreeSet::new(),
            totals: BTreeMap::new(),
        })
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
                if read.table == self.own_tables || self.targets.contains(&read.table) {
                    self.reads.push(read);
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
            self.affected.extend(0..tables[self.targets[0]].table.files.len() as u32);
        }
        self.plan_step(catalog, tables)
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
        let files = &tables[self.targets[0]].table.files;
        if self.is_compacting() {
            self.affected = worth_compacting(files, &self.affected);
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
        let mut subset = tables[self.targets[0]].clone();
        let mut files =
            Vec::from_iter(positions.into_iter().map(|at| (subset.table.files[at as usize].clone(), at)));
        // A split joins only adjacent files, and only those that list the same holders.
        if self.is_compacting() {
            for (file, _) in &mut files {
                if let FileLocation::Stored { holders, .. } = &mut file.location {
                    holders.sort();
                }
            }
        }
        files.sort_by_cached_key(|(file, _)| (file.partition_values.clone(), file.holders().to_vec()));
        let (files, positions): (_, Vec<_>) = files.into_iter().unzip();
        subset.table.files = files;
        if name != AFFECTED_FILES {
            let column = Arc::new(Field::new(FILE_COLUMN, DataType::Int64, true));
            subset.table.add_partition_column(column, positions.iter().map(u32::to_string));
        }
        let whole = &catalog.tables[self.targets[0]];
        let share = subset.table.size().0 as f64 / whole.size.0.max(1) as f64;
        let rows = whole.rows.map(|rows| (rows as f64 * share) as u64);
        (TableInfo { rows, ..subset.info(name.into(), false) }, subset)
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
            Some(added) if added < SUBSETS.len() => self.targets[0],
            Some(_) => self.own_tables,
        }
    }

    pub fn affected_files(&self) -> FilePositions {
        self.affected.iter().copied().collect()
    }

    pub fn effect(&self, tables: &[BoundTable]) -> ChangeEffect {
        let files = &tables[self.targets[0]].table.files;
        let changed =
            [Tally::MatchedRows, Tally::UnmatchedRows, Tally::InsertedRows].map(|it| self.total(it));
        ChangeEffect {
            removed_files: self.affected.iter().map(|&at| files[at as usize].name()).collect(),
            rows: match self.operation {
                TableOperation::Insert | TableOperation::Overwrite => None,
                TableOperation::Optimize => Some(0),
                _ => Some(changed.iter().sum()),
            },
            reads_table: self.operation != TableOperation::Insert || !self.reads.is_empty(),
        }
    }

    /// Whether the change would have read the same rows in the `latest` state of its table.
    pub fn is_valid_on(&self, latest: &InputTable, tables: &[BoundTable]) -> bool {
        let read = &tables[self.targets[0]].table;
        let identity = |file: &InputFile| (file.name(), file.deletes.clone());
        let relevant = |table: &InputTable| -> BTreeSet<(String, Bytes)> {
            if self.operation == TableOperation::Optimize || self.is_whole_overwrite() {
                return table.files.iter().map(identity).collect();
            }
            let unpruned = |read| {
                let mut table = table.clone();
                prune(&mut table, read);
                table.files
            };
            self.reads.iter().flat_map(unpruned).map(|file| identity(&file)).collect()
        };
        let now = relevant(latest);
        read.schema == latest.schema
            && match self.operation {
                TableOperation::Optimize => {
                    self.affected.iter().all(|&at| now.contains(&identity(&read.files[at as usize])))
                }
                _ => relevant(read) == now,
            }
    }

    fn is_whole_overwrite(&self) -> bool {
        self.operation == TableOperation::Overwrite
            && self.reads.iter().all(|read| read.table != self.own_tables)
    }
}

/// Gives every path that leads to a statement's target the target's own spelling, so that the commit checks what was read there.
pub fn spell_like_target(BindRequest { kind, tables, .. }: &mut BindRequest) {
    let target = tables.iter().find(|(name, _)| Some(name.as_str()) == kind.target());
    let Some((_, TableSource::Path(target))) = target else { return };
    let target = target.clone();
    for (_, source) in tables {
        if let TableSource::Path(path) = source
            && is_same_lake_table(path, &target)
        {
            path.clone_from(&target);
        }
    }
}

/// Chooses the files that have deleted rows, and the small ones that can be joined with another.
fn worth_compacting(files: &[InputFile], candidates: &BTreeSet<u32>) -> BTreeSet<u32> {
    let mut groups = BTreeMap::<_, Vec<u32>>::new();
    let has_deletes = |position: u32| !files[position as usize].deletes.is_empty();
    for &position in candidates {
        let file = &files[position as usize];
        if file.size.0 < COMPACTED_FILE_SIZE.0 / 2 || has_deletes(position) {
            groups
                .entry((&file.partition_values, BTreeSet::from_iter(file.holders())))
                .or_default()
                .push(position);
        }
    }
    groups.into_values().filter(|group| group.len() > 1 || has_deletes(group[0])).flatten().collect()
}
