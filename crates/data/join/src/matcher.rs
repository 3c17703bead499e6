//! Matches batches of probe rows with one table in memory.
//!
//! The rows of a batch walk their lists of build rows together, one step at a time. The pairs are collected in pieces of
//! bounded size, tested against the condition, and turned into rows.

use std::sync::{Arc, Weak};

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::compute::prep_null_mask_filter;
use arrow::datatypes::Int32Type;
use tidewater_batch::{Column, MAX_BATCH_ROWS, NO_ROW, PageVec, RowSizes, Rows, Sink, Workspace};
use tidewater_expr::relation::JoinType;
use tidewater_types::{Failure, TaskError};

use crate::index::KeyIndex;
use crate::output::{MATCHED, RightSummary, Selection, rows_alone, select};
use crate::plan::{Condition, Plan, Side};
use crate::table::{JoinTable, MAX_DICTIONARY_VALUES};

const MET_NULL_BUILD_KEY: u8 = 2;
const MET_NULL_PROBE_KEY: u8 = 4;

pub struct Matcher {
    table: Arc<JoinTable>,
    /// It is empty unless the plan tracks the build side.
    build_states: PageVec<u8>,
    /// The latest dictionary of a single key column, and the first build row for each of its values.
    dictionary_rows: Option<(Weak<dyn Array>, Vec<u32>)>,
}

/// Where a join's output goes, and what else it depends on.
pub struct Emitter<'a, 'b> {
    pub plan: &'a Plan,
    pub workspace: &'a Workspace<'a>,
    pub right: RightSummary,
    pub sink: &'a mut Sink<'b>,
}

/// One batch's visit to the lists of one index.
struct Walk<'a> {
    table: &'a JoinTable,
    batch: &'a RecordBatch,
    probe_states: &'a mut [u8],
    build_states: &'a mut [u8],
    /// What a match adds to the states of its rows.
    mark: u8,
}

#[derive(Default)]
struct Pairs {
    probe: Vec<u32>,
    build: Vec<u32>,
}

impl Matcher {
    pub fn new(plan: &Plan, table: Arc<JoinTable>) -> Self {
        let build_states = PageVec::filled(0, if plan.tracks(&plan.build) { table.rows.count } else { 0 });
        Self { table, build_states, dictionary_rows: None }
    }

    /// Joins probe rows that can match no rows but this table's.
    pub fn join(&mut self, batch: &RecordBatch, out: &mut Emitter) -> Result<(), TaskError> {
        let plan = out.plan;
        let keeps_each_row_once = plan.kind.has_right_columns()
            && plan.tracks(&plan.probe)
            && !plan.tracks(&plan.build)
            && plan.condition.is_none()
            && self.table.index.next_rows().is_none();
        if keeps_each_row_once {
            let pairs =
                Pairs { build: self.first_rows(batch, out)?, probe: (0..batch.num_rows() as u32).collect() };
            return pairs.for_each_piece(&self.table, &RowSizes::default(), out.workspace, |probe, build| {
                out.emit(
                    &self.table,
                    &Selection { probe_columns: batch.columns(), probe, build, marks: None },
                )
            });
        }
        let mut states = vec![0; batch.num_rows()];
        self.emit_matches(batch, &mut states, out)?;
        self.emit_probe_rows(batch, &states, out)
    }

    /// Emits the pairs that match, if the join has pairs, and updates the states of their rows.
    pub fn emit_matches(
        &mut self,
        batch: &RecordBatch,
        states: &mut [u8],
        out: &mut Emitter,
    ) -> Result<(), TaskError> {
        let first_rows = self.first_rows(batch, out)?;
        let table = &*self.table;
        let mut walk =
            Walk { table, batch, probe_states: states, build_states: &mut self.build_states, mark: MATCHED };
        walk.run(&table.index, &first_rows, out)?;
        let Some(correlated) = &table.correlated else { return Ok(()) };
        let (&value, others) = out.plan.probe.keys.split_first().expect("IN has a key");
        walk.mark = MET_NULL_BUILD_KEY;
        walk.run(&correlated.null_rows, &look_up(&correlated.null_rows, batch, others, out)?, out)?;
        let Some(nulls) = batch.column(value).logical_nulls() else { return Ok(()) };
        let mut first_rows = look_up(&correlated.all_rows, batch, others, out)?;
        nulls.valid_indices().for_each(|row| first_rows[row] = NO_ROW);
        walk.mark = MET_NULL_PROBE_KEY;
        walk.run(&correlated.all_rows, &first_rows, out)
    }

    /// Emits the probe rows that appear without a partner, given their final states.
    pub fn emit_probe_rows(
        &self,
        batch: &RecordBatch,
        states: &[u8],
        out: &mut Emitter,
    ) -> Result<(), TaskError> {
        let plan = out.plan;
        if !plan.tracks(&plan.probe) {
            return Ok(());
        }
        let probe = &rows_alone(plan.kind, states, 0);
        let marks = plan.kind.has_mark().then(|| {
            let nulls = plan.probe.keys.first().and_then(|&key| batch.column(key).logical_nulls());
            out.right.marks(probe, states, |row| nulls.as_ref().is_some_and(|nulls| nulls.is_null(row)))
        });
        out.emit(&self.table, &Selection { probe_columns: batch.columns(), probe, build: &[], marks })
    }

    /// Emits the build rows that appear without a partner. All probe rows must have been matched.
    pub fn finish(self, out: &mut Emitter) -> Result<(), TaskError> {
        let plan = out.plan;
        let has_null_key = |row| self.table.rows.columns[plan.build.keys[0]].is_null(row);
        for (number, states) in self.build_states.chunks(MAX_BATCH_ROWS).enumerate() {
            let rows = rows_alone(plan.kind, states, number * MAX_BATCH_ROWS);
            for piece in
                self.table.sizes.pieces(rows.len(), out.workspace.batch_limit(), |at| rows[at] as usize)
            {
                let build = &rows[piece];
                let marks =
                    plan.kind.has_mark().then(|| out.right.marks(build, &self.build_states, has_null_key));
                out.emit(&self.table, &Selection { build, marks, ..Selection::default() })?;
            }
        }
        Ok(())
    }

    fn first_rows(&mut self, batch: &RecordBatch, out: &Emitter) -> Result<Vec<u32>, TaskError> {
        let keys = &out.plan.probe.keys[..];
        let dictionary =
            if let [key] = keys { batch.column(*key).as_dictionary_opt::<Int32Type>() } else { None };
        let Some(dictionary) = dictionary.filter(|it| it.values().len() <= MAX_DICTIONARY_VALUES) else {
            return look_up(&self.table.index, batch, keys, out);
        };
        let values = dictionary.values();
        let (_, by_value) = match &mut self.dictionary_rows {
            Some(latest) if latest.0.ptr_eq(&Arc::downgrade(values)) => latest,
            other => {
                let column = Column::of(values, out.plan.probe.schema.field(keys[0]).data_type())?;
                // The entry after the values is that of NULL.
                let null = column.take_or_null(&[NO_ROW]);
                let first_rows =
                    |it: Column| self.table.index.first_rows(&Rows { count: it.rows(), columns: vec![it] });
                other.insert((Arc::downgrade(values), [column, null].map(first_rows).concat()))
            }
        };
        let null = values.len();
        let mut rows =
            Vec::from_iter(dictionary.keys().values().iter().map(|&key| by_value[null.min(key as usize)]));
        if let Some(nulls) = dictionary.nulls() {
            (!nulls.inner()).set_indices().for_each(|row| rows[row] = by_value[null]);
        }
        Ok(rows)
    }
}

fn look_up(
    index: &KeyIndex,
    batch: &RecordBatch,
    keys: &[usize],
    out: &Emitter,
) -> Result<Vec<u32>, TaskError> {
    map_keys(batch, keys, out, |keys| index.first_rows(keys))
}

/// One result for each row of a probe batch, from some of its columns.
pub fn map_keys<T>(
    batch: &RecordBatch,
    keys: &[usize],
    out: &Emitter,
    results_of: impl Fn(&Rows) -> Vec<T>,
) -> Result<Vec<T>, TaskError> {
    let schema = out.plan.probe.schema.project(keys).expect("the keys have been checked");
    let keys = batch.project(keys).expect("the keys have been checked");
    let mut results = Vec::with_capacity(batch.num_rows());
    Rows::for_each_piece(&keys, &schema, out.workspace.batch_limit(), |keys| {
        results.extend(results_of(&keys));
        Ok(())
    })?;
    Ok(results)
}

impl Emitter<'_, '_> {
    fn emit(&mut self, table: &JoinTable, rows: &Selection) -> Result<(), TaskError> {
        if rows.probe.is_empty() && rows.build.is_empty() {
            return Ok(());
        }
        (self.sink)(&rows.gather(&self.plan.outputs, self.plan, table)?)
    }
}

impl Walk<'_> {
    fn run(&mut self, index: &KeyIndex, first_rows: &[u32], out: &mut Emitter) -> Result<(), TaskError> {
        let plan = out.plan;
        let needs_one_match = !plan.kind.has_right_columns();
        if needs_one_match && plan.condition.is_none() {
            self.mark_lists(plan, index, first_rows);
            return Ok(());
        }
        let probe = select(first_rows, 0, |row| row != NO_ROW);
        let mut step = Pairs { build: probe.iter().map(|&row| first_rows[row as usize]).collect(), probe };
        // Probe rows that are not repeated take no more than their batch does.
        let Some(next) = index.next_rows() else { return self.visit(&step, &RowSizes::default(), out) };
        let sizes = RowSizes::of_arrays(self.batch.columns());
        let skips_decided =
            needs_one_match && plan.condition.as_ref().is_some_and(|condition| condition.is_total);
        let decided = |side| if skips_decided && plan.build.side == side { self.mark | MATCHED } else { 0 };
        let (build_decided, probe_decided) = (decided(Side::Left), decided(Side::Right));
        let mut pairs = Pairs::default();
        while !step.probe.is_empty() {
            let start = pairs.probe.len();
            pairs.probe.extend(&step.probe);
            pairs.build.extend(&step.build);
            if build_decided != 0 {
                pairs.retain(start, |_, build| self.build_states[build as usize] & build_decided == 0);
            }
            if pairs.probe.len() > MAX_BATCH_ROWS / 2 {
                self.visit(&std::mem::take(&mut pairs), &sizes, out)?;
            }
            step.build.iter_mut().for_each(|row| *row = next[*row as usize]);
            step.retain(0, |probe, build| {
                (build != NO_ROW) & (self.probe_states[probe as usize] & probe_decided == 0)
            });
        }
        self.visit(&pairs, &sizes, out)
    }

    /// Without a condition, all rows of a list match, so each list is walked at most once.
    fn mark_lists(&mut self, plan: &Plan, index: &KeyIndex, first_rows: &[u32]) {
        if plan.build.side == Side::Right {
            let states = self.probe_states.iter_mut().zip(first_rows);
            return states.for_each(|(state, &row)| *state |= self.mark * u8::from(row != NO_ROW));
        }
        let next = index.next_rows();
        for at in select(first_rows, 0, |row| row != NO_ROW) {
            let mut row = first_rows[at as usize];
            let Some(next) = next else {
                self.build_states[row as usize] |= self.mark;
                continue;
            };
            while row != NO_ROW && self.build_states[row as usize] & self.mark == 0 {
                self.build_states[row as usize] |= self.mark;
                row = next[row as usize];
            }
        }
    }

    fn visit(&mut self, pairs: &Pairs, probe_sizes: &RowSizes, out: &mut Emitter) -> Result<(), TaskError> {
        let plan = out.plan;
        pairs.for_each_piece(self.table, probe_sizes, out.workspace, |probe, build| {
            let mut rows = Selection { probe_columns: self.batch.columns(), probe, build, marks: None };
            let matches;
            if let Some(condition) = &plan.condition {
                out.workspace.report_progress();
                matches = self.test(plan, condition, &rows)?;
                (rows.probe, rows.build) = (&matches.probe, &matches.build);
            }
            for (input, rows, states) in [
                (&plan.probe, rows.probe, &mut *self.probe_states),
                (&plan.build, rows.build, &mut *self.build_states),
            ] {
                if plan.tracks(input) && mark_rows(rows, self.mark, states) && plan.kind == JoinType::Single {
                    return Err(
                        Failure::data("a subquery that is used as a value gave more than one row").into()
                    );
                }
            }
            if plan.emits_pairs() { out.emit(self.table, &rows) } else { Ok(()) }
        })
    }

    fn test(&self, plan: &Plan, condition: &Condition, candidates: &Selection) -> Result<Pairs, Failure> {
        let mut matches = Pairs::default();
        let mut start = 0;
        for tested in condition.evaluator.slices(&candidates.gather(&condition.operands, plan, self.table)?) {
            let tested = tested?;
            let holds = tested.keys[0].as_boolean();
            let holds = if holds.null_count() > 0 { prep_null_mask_filter(holds) } else { holds.clone() };
            for at in holds.values().set_indices() {
                matches.probe.push(candidates.probe[start + at]);
                matches.build.push(candidates.build[start + at]);
            }
            start += tested.count;
        }
        Ok(matches)
    }
}

/// Returns whether any of the rows had the mark already.
fn mark_rows(rows: &[u32], mark: u8, states: &mut [u8]) -> bool {
    let mut earlier = 0;
    for &row in rows {
        earlier |= states[row as usize];
        states[row as usize] |= mark;
    }
    earlier & mark != 0
}

impl Pairs {
    /// Filters the pairs from `start` on. It does not branch on the test.
    #[inline(always)]
    fn retain(&mut self, start: usize, keeps: impl Fn(u32, u32) -> bool) {
        let mut count = start;
        for at in start..self.probe.len() {
            let pair = (self.probe[at], self.build[at]);
            (self.probe[count], self.build[count]) = pair;
            count += usize::from(keeps(pair.0, pair.1));
        }
        self.probe.truncate(count);
        self.build.truncate(count);
    }

    fn for_each_piece(
        &self,
        table: &JoinTable,
        probe_sizes: &RowSizes,
        workspace: &Workspace,
        mut visit: impl FnMut(&[u32], &[u32]) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let uniform =
            probe_sizes.uniform_bytes().zip(table.sizes.uniform_bytes()).map(|(probe, build)| probe + build);
        let bytes_at = |at: usize| {
            probe_sizes.bytes(self.probe[at] as usize) + table.sizes.bytes(self.build[at] as usize)
        };
        RowSizes::cut(self.probe.len(), workspace.batch_limit(), uniform, bytes_at)
            .try_for_each(|piece| visit(&self.probe[piece.clone()], &self.build[piece]))
    }
}
