//! The reduce task that merges each group's partials, and computes the result's rows from them.

use tidewater_aggregate::RecordKind;
use tidewater_batch::Sink;
use tidewater_expr::{GroupEvaluator, ResultRows, TopKFilter};
use tidewater_types::{TaskError, TaskStats};

use super::context::ReduceContext;
use super::external_aggregate::ExternalHashAggregate;
use super::order::SortWriter;

/// A group in a table is about this many times the size of a packed partial.
const UNPACKED_GROWTH: usize = 4;
/// Spans are kept this small where the buckets allow, so that the hash table stays in the processor's caches.
const MAX_SPAN_BYTES: usize = 8 << 20;

/// Where a task's result rows go.
trait GroupOutput {
    fn write(&mut self, rows: ResultRows) -> Result<(), TaskError>;

    /// Rows whose sort keys are greater than this are no longer wanted.
    fn threshold_key(&self) -> Option<&[u8]> {
        None
    }
}

impl<F: FnMut(ResultRows) -> Result<(), TaskError>> GroupOutput for F {
    fn write(&mut self, rows: ResultRows) -> Result<(), TaskError> {
        self(rows)
    }
}

impl GroupOutput for SortWriter<'_> {
    fn write(&mut self, rows: ResultRows) -> Result<(), TaskError> {
        self.add(&rows)
    }

    fn threshold_key(&self) -> Option<&[u8]> {
        SortWriter::threshold_key(self)
    }
}

/// Sends the result's rows on to be sorted.
pub fn send_to_order(reduce: ReduceContext, stats: &mut TaskStats) -> Result<(), TaskError> {
    let mut sort_writer = SortWriter::new(reduce)?;
    finish_groups(reduce, stats, &mut sort_writer)?;
    sort_writer.finish()
}

/// The groups are complete and exact, so `sink` gets the same rows in every attempt.
pub fn run(reduce: ReduceContext, stats: &mut TaskStats, sink: &mut Sink) -> Result<(), TaskError> {
    finish_groups(reduce, stats, &mut |finished: ResultRows| sink(&finished.rows))
}

fn finish_groups(
    reduce: ReduceContext,
    stats: &mut TaskStats,
    output: &mut impl GroupOutput,
) -> Result<(), TaskError> {
    let aggregation = reduce.attempt.aggregation;
    let spans = reduce.spans((reduce.budget.table / UNPACKED_GROWTH).min(MAX_SPAN_BYTES));
    let mut reader = reduce.read(&spans)?;
    let (evaluator, mut groups) =
        (GroupEvaluator::new(&aggregation.physical.query)?, ExternalHashAggregate::new(reduce));
    let top_k = TopKFilter::new(&aggregation.physical.query);
    for span in &spans {
        reader.read_span(span, &mut |id, partials| groups.add(id, &partials))?;
        groups.finish(&mut |id, groups| {
            let RecordKind::Partials { set } = aggregation.grouping.kind(id) else {
                unreachable!("only partials come this far")
            };
            stats.grouped_rows += aggregation.grouping.rows_in(set, &groups);
            // The report gives a hot key as a share of the input rows, which only the first aggregation sees.
            if aggregation.physical.is_first {
                aggregation.grouping.offer_hot_keys(set, &groups, &mut stats.hot_keys);
            }
            for groups in groups.chunks(aggregation.grouping.finish_step_rows()) {
                let groups = match output.threshold_key().zip(top_k.as_ref()) {
                    Some((threshold, top_k)) => groups.take(
                        &top_k.contenders(&aggregation.grouping.aggregates_of(set, &groups)?, threshold)?,
                    ),
                    None => groups,
                };
                if groups.rows == 0 {
                    continue;
                }
                let (keys, aggregates) = aggregation.grouping.finish(set, &groups)?;
                for finished in evaluator.slices(set, groups.rows, keys, aggregates) {
                    reduce.attempt.report_progress();
                    let finished = finished?;
                    if finished.rows.num_rows() > 0 {
                        output.write(finished)?;
                    }
                }
            }
            Ok(())
        })?;
    }
    Ok(())
}
