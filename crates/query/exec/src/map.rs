//! The map task, which reads a split of the input and writes a run for the first exchange.

use tidewater_datasource::{RowFilter, ScanOutput};
use tidewater_expr::RowEvaluator;
use tidewater_types::{Failure, TaskError, TaskStats};

use crate::context::{AggregationTask, JobContext};
use crate::mapper::Mapper;
use crate::pipeline::open_scan;

pub fn run(attempt: &AggregationTask) -> Result<TaskStats, TaskError> {
    let JobContext { plan, splits, rows, .. } = attempt.job;
    let physical = &attempt.aggregation.physical;
    let split =
        attempt.task.coverage.iter().next().ok_or_else(|| Failure::internal("a map task has no split"))?;
    let (input, slices) = splits.get(&plan.inputs, split);
    let pipeline = attempt.prepare_pipeline(&rows.scans[input].pipeline)?;
    let evaluator = RowEvaluator::new(&physical.query)?;
    let mut mapper = Mapper::new(attempt, &evaluator)?;
    if split == 0 {
        mapper.add_empty_groups()?;
    }

    let budget = physical.map_budget();
    let read = rows.scans[input].read(Some(&physical.query));
    let scan = open_scan(&plan.inputs[input], slices, read, budget.input, attempt.services.input_files());
    let mut scan = scan.with_spill_dir(attempt.temp_dir).with_dictionary_memory(budget.dictionaries);
    if physical.budget.is_exhausted_by(budget.input) {
        scan = scan.with_small_batches();
    }
    let first_filter = pipeline.first_filter(&evaluator);
    let may_keep_any = |rows, columns: &[_]| first_filter.is_none_or(|it| it.may_keep_any(rows, columns));
    let reads = first_filter.map_or(&[][..], RowEvaluator::filter_columns);
    let filter = reads.contains(&false).then_some(RowFilter { reads, may_keep_any: &may_keep_any });

    let mut stats = TaskStats::default();
    // Rows that the scan returns are filtered again here, so the scan applies the filter only while nothing passes
    // it.
    let mut kept_nothing = true;
    while let Some(scanned) = scan.next_filtered(filter.filter(|_| kept_nothing)) {
        attempt.report_progress();
        match scanned? {
            ScanOutput::Rows(batch) => {
                stats.input_rows += batch.num_rows() as u64;
                pipeline.push(&batch, &mut |rows| mapper.add(rows))?;
            }
            ScanOutput::Skipped(rows) => stats.input_rows += rows as u64,
        }
        kept_nothing = mapper.kept_rows() == stats.kept_rows;
        stats.kept_rows = mapper.kept_rows();
    }
    stats.pruned_row_groups = scan.pruned_row_groups();
    // Free the scan's memory before the run is finished.
    drop(scan);
    stats.routed_rows = mapper.finish()?;
    Ok(stats)
}
