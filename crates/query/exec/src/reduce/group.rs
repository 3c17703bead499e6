//! The reduce task that merges each group's partials, and computes the result's rows from them.

use tidewater_aggregate::RecordKind;
use tidewater_expr::{GroupEvaluator, ResultRows};
use tidewater_types::{TaskError, TaskStats};

use super::ReduceContext;
use super::external_aggregate::ExternalHashAggregate;
use super::order::SortWriter;
use super::result::ResultSink;

/// A group in a table is about this many times the size of a packed partial.
const UNPACKED_GROWTH: usize = 4;
/// Spans are kept this small where the buckets allow, so that the hash table stays in the processor's caches.
const MAX_SPAN_BYTES: usize = 8 << 20;

pub fn run(reduce: ReduceContext, stats: &mut TaskStats) -> Result<(), TaskError> {
    if reduce.attempt.job.physical.query.is_ordered() {
        let mut sort_writer = SortWriter::new(reduce)?;
        finish_groups(reduce, stats, |finished| sort_writer.add(&finished))?;
        sort_writer.finish()
    } else {
        let mut files = ResultSink::new(reduce);
        finish_groups(reduce, stats, |finished| files.write(&finished.rows))?;
        files.finish()
    }
}

fn finish_groups(
    reduce: ReduceContext,
    stats: &mut TaskStats,
    mut emit: impl FnMut(ResultRows) -> Result<(), TaskError>,
) -> Result<(), TaskError> {
    let job = reduce.attempt.job;
    let spans = reduce.spans((reduce.budget.table / UNPACKED_GROWTH).min(MAX_SPAN_BYTES));
    let mut reader = reduce.read(&spans)?;
    let (evaluator, mut groups) =
        (GroupEvaluator::new(&job.physical.query)?, ExternalHashAggregate::new(reduce));
    for span in &spans {
        reader.read_span(span, &mut |id, partials| groups.add(id, &partials))?;
        groups.finish(&mut |id, groups| {
            let RecordKind::Partials { set } = job.grouping.kind(id) else {
                unreachable!("only partials come this far")
            };
            stats.grouped_rows += job.grouping.rows_in(set, &groups);
            job.grouping.offer_hot_keys(set, &groups, &mut stats.hot_keys);
            let (keys, aggregates) = job.grouping.finish(set, &groups)?;
            evaluator.slices(set, groups.rows, keys, aggregates).try_for_each(|finished| {
                reduce.attempt.report_progress();
                match finished? {
                    finished if finished.rows.num_rows() == 0 => Ok(()),
                    finished => emit(finished),
                }
            })
        })?;
    }
    Ok(())
}
