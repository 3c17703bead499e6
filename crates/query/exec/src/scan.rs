//! Scans a split of a table, without the row groups and the rows that its first filter or its joins rule out.

use std::cell::LazyCell;

use arrow::datatypes::DataType;
use tidewater_datasource::{RowFilter, ScanOutput, SplitScan};
use tidewater_expr::{
    AggregateQuery, ColumnDef, NamedExpr, Operation, PruningPredicate, RowEvaluator, ScalarExpr,
    SerializedType, schema_of,
};
use tidewater_memory::OperatorBudgets;
use tidewater_physical_plan::{Branch, Operator, Source};
use tidewater_types::{JobInput, Split, TaskError, TaskStats};

use crate::context::TaskContext;
use crate::next_split::NextSplit;
use crate::pipeline::Pipeline;
use crate::stage::Output;

const MAX_KEY_CONDITIONS: usize = 16;

pub struct TableScan<'a> {
    pub attempt: &'a TaskContext<'a>,
    pub branch: &'a Branch,
    /// The aggregation that the branch feeds. Its filter is the first if the branch has none.
    pub aggregation: Option<(&'a AggregateQuery, &'a RowEvaluator)>,
    pub budget: OperatorBudgets,
}

impl TableScan<'_> {
    pub fn open(&self, input: &JobInput, split: Split, pipeline: &Pipeline) -> SplitScan {
        let Self { attempt, branch, budget, .. } = *self;
        let (columns, opener) = (schema_of(&branch.columns), attempt.services.input_files());
        let scan = tidewater_datasource::scan(input, split, columns, budget.input, opener);
        let mut scan = scan.with_spill_dir(attempt.temp_dir).with_dictionary_memory(budget.dictionaries);
        scan = scan.with_footer_cache(&mut attempt.job.footers.borrow_mut());
        if attempt.job.budget_beside_broadcasts().is_exhausted_by(budget.input) {
            scan = scan.with_small_batches();
        }
        let Some(keys) = pipeline.key_conditions(&branch.operators) else {
            return scan.with_pruning(Box::new(|_| false));
        };
        let predicate = |condition| PruningPredicate::for_filter(schema_of(&branch.columns), &condition);
        let and = |left, right| ScalarExpr::Apply(Operation::Binary("AND".into()), vec![left, right]);
        match self
            .filter(pipeline)
            .into_iter()
            .chain(keys.into_iter().take(MAX_KEY_CONDITIONS))
            .reduce(and)
            .map(predicate)
        {
            Some(pruning) => scan.with_pruning(Box::new(move |bounds| pruning.may_match(bounds))),
            None => scan,
        }
    }

    /// Reads a split of the stage's input.
    pub fn run(
        &self,
        split: Split,
        pipeline: &mut Pipeline,
        output: &mut Output,
        stats: &mut TaskStats,
    ) -> Result<(), TaskError> {
        let Source::Table(input) = self.branch.source else { unreachable!("only a table has splits") };
        let mut scan = self.open(&self.attempt.job.plan.inputs[input], split, pipeline);
        let read_ahead = &self.attempt.job.read_ahead;
        if self.attempt.job.physical.reads_object_store {
            scan = scan.with_downloads(self.budget.downloads, read_ahead.take().map(|(_, earlier)| earlier));
        }
        let mut next_split = NextSplit::new(self.attempt, input);
        let own_filter = pipeline.first_filter();
        let next_filter = self.aggregation.filter(|_| self.branch.operators.is_empty()).map(|it| it.1);
        let first_filter = own_filter.as_deref().or(next_filter);
        let key_filters = LazyCell::new({
            let conditions = pipeline.key_conditions(&self.branch.operators).unwrap_or_default();
            || self.compile(conditions)
        });

        // Rows that the scan returns are filtered again here. So the scan gets a filter only while nothing passes that one.
        let mut rejecting = first_filter;
        let mut kept_rows = 0;
        while !pipeline.has_enough()
            && let Some(scanned) = next_batch(&mut scan, rejecting)
        {
            self.attempt.report_progress();
            next_split.offer_to(&mut scan);
            let batch = match scanned? {
                ScanOutput::Rows(batch) => batch,
                ScanOutput::Skipped(rows) => {
                    stats.input_rows += rows as u64;
                    continue;
                }
            };
            stats.input_rows += batch.num_rows() as u64;
            let mut has_output = false;
            pipeline.push(&batch, &mut |rows| {
                has_output = true;
                output.add(rows)
            })?;
            let kept = if own_filter.is_some() { pipeline.first_filtered_rows() } else { output.kept_rows() };
            let kept_nothing = std::mem::replace(&mut kept_rows, kept) == kept;
            rejecting = first_filter.filter(|_| kept_nothing);
            // Testing keys skips the rows that a file's statistics could not be shown to rule out.
            if rejecting.is_none() && !has_output {
                let columns = Vec::from_iter(batch.columns().iter().cloned().map(Some));
                rejecting = key_filters.iter().find(|it| !it.may_keep_any(batch.num_rows(), &columns));
            }
        }
        stats.kept_rows = output.kept_rows();
        stats.pruned_row_groups = scan.pruned_row_groups();
        read_ahead.replace(scan.into_read_ahead().map(|it| (self.attempt.task.stage, it)));
        Ok(())
    }

    fn compile(&self, conditions: Vec<ScalarExpr>) -> Vec<RowEvaluator> {
        let column = ColumnDef { name: "a key's bound".into(), data_type: SerializedType(DataType::Boolean) };
        let filters = conditions.into_iter().map(|scalar| NamedExpr { column: column.clone(), scalar });
        let compile = |filter| RowEvaluator::projecting(&self.branch.columns, Some(&filter), &[]).ok();
        filters.take(MAX_KEY_CONDITIONS).filter_map(compile).collect()
    }

    /// The filter may come after scalar subqueries, whose values are known by now.
    fn filter(&self, pipeline: &Pipeline) -> Option<ScalarExpr> {
        let (subqueries, values) = pipeline.leading_constants();
        let filter: &NamedExpr = match self.branch.operators.get(subqueries) {
            None => self.aggregation?.0.filter.as_ref()?,
            Some(Operator::Project { filter, .. }) => filter.as_ref()?,
            Some(_) => return None,
        };
        Some(filter.scalar.with_constants(self.branch.columns.len(), &values))
    }
}

/// If the filter rejects a whole batch, the columns that it does not read are not decoded.
fn next_batch(scan: &mut SplitScan, filter: Option<&RowEvaluator>) -> Option<Result<ScanOutput, TaskError>> {
    let may_keep_any = |rows, columns: &[_]| filter.is_none_or(|it| it.may_keep_any(rows, columns));
    let reads = filter.map_or(&[][..], RowEvaluator::filter_columns);
    scan.next_filtered(reads.contains(&false).then_some(RowFilter { reads, may_keep_any: &may_keep_any }))
}
