//! The reduce task that merges each group's partials, and computes the result's rows from them.

use std::ops::Range;

use tidewater_aggregate::{BatchSink, RecordKind, ValueSelector};
use tidewater_batch::Sink;
use tidewater_expr::{GroupEvaluator, ResultRows, TopKFilter};
use tidewater_types::{TaskError, TaskStats};

use super::context::ReduceContext;
use super::external_aggregate::ExternalHashAggregate;
use super::order::SortWriter;
use super::ranks::wanted_ranks;
use crate::reader::ShuffleReader;

/// A group in a table, with the table's spare room, is up to this many times the size of a packed partial.
const UNPACKED_GROWTH: usize = 10;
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

/// Reads a span's partials. If it has all the values of its groups, it selects among as many of them as fit in `memory`.
fn read_selecting(
    reduce: ReduceContext,
    reader: &mut ShuffleReader,
    span: &Range<u32>,
    memory: usize,
    add: BatchSink,
) -> Result<(), TaskError> {
    let grouping = &reduce.attempt.aggregation.grouping;
    let Some(ranks) = reduce.attempt.aggregation.physical.query.ranks.as_ref().filter(|_| memory > 0) else {
        return reader.read_span(span, add);
    };
    let first_ranked = grouping.aggregated_sets().end;
    let selector = |set| ValueSelector::new(grouping, set, memory / (grouping.sets() - first_ranked));
    let mut selectors = Vec::from_iter((0..grouping.sets()).map(selector));
    reader.read_span(span, &mut |id, partials| match grouping.kind(id) {
        RecordKind::Partials { set } if let Some(selector) = &mut selectors[set] => {
            selector.add(partials, add)
        }
        _ => add(id, partials),
    })?;
    // Each of the query's own sets has one set for each ranked value.
    for (selector, value) in selectors.drain(first_ranked..).zip((0..ranks.ranked_values).cycle()) {
        let list_ranks = |total, wanted: &mut Vec<u64>| wanted.extend(wanted_ranks(ranks, value, total));
        selector.map_or(Ok(()), |selector| selector.finish(list_ranks, add))?;
    }
    Ok(())
}

fn finish_groups(
    mut reduce: ReduceContext,
    stats: &mut TaskStats,
    output: &mut impl GroupOutput,
) -> Result<(), TaskError> {
    let aggregation = reduce.attempt.aggregation;
    // A fragment may have only some of a group's values.
    let selects = aggregation.physical.gathers_values && reduce.attempt.task.fragment.is_none();
    let selector_memory = if selects { reduce.budget.table / 3 * 2 } else { 0 };
    reduce.budget.table -= selector_memory;
    let spans = reduce.spans((reduce.budget.table / UNPACKED_GROWTH).min(MAX_SPAN_BYTES));
    let mut reader = reduce.read(&spans)?;
    let (evaluator, mut groups) =
        (GroupEvaluator::new(&aggregation.physical.query)?, ExternalHashAggregate::new(reduce));
    let top_k = TopKFilter::new(&aggregation.physical.query);
    for span in &spans {
        read_selecting(reduce, &mut reader, span, selector_memory, &mut |id, partials| {
            groups.add(id, &partials)
        })?;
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
