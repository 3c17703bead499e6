//! The repartition task, which is the first step of a reduce task that the leader has split.
//!
//! It merges some of the task's sources into buckets that several reduce tasks can divide among them. Finer buckets
//! cannot divide one hot DISTINCT value. To spread such values, each row becomes a pair for every grouping set,
//! which is combined here and routed by its set, key and value. Every row of the range is treated alike, so no
//! value is counted both as rows and as pairs.

use tidewater_aggregate::{CascadingCombiner, ColumnarBatch, Combiner, RecordKind, RecordKindId};
use tidewater_types::{Partitioning, TaskError, TaskStats};

use crate::context::{AggregationContext, AggregationTask};
use crate::reader::ShuffleReader;
use crate::writer::{PartitionWriter, ShuffleWriter};

pub fn run(
    attempt: &AggregationTask,
    exchange: usize,
    partitioning: Partitioning,
) -> Result<TaskStats, TaskError> {
    let AggregationContext { exchanges, physical, grouping, .. } = attempt.aggregation;
    let memory = attempt.within_unused_memory(physical.budget);
    let budget = match partitioning.spreads_values {
        true => memory.merge(false),
        false => physical.merge_budget(physical.exchanges[exchange].kind, memory),
    };
    let level = exchanges[exchange].reduce_level();
    let spans = [attempt.input_buckets(&exchanges[exchange], level).0.span];
    let mut reader = ShuffleReader::new(attempt, &exchanges[exchange], level, &spans, budget.input)?;
    let mut output = ShuffleWriter {
        combiner: CascadingCombiner::new(
            grouping,
            Combiner::new(grouping, budget.combiner, physical.hot_share),
        ),
        partition_writer: PartitionWriter::repartitioned(attempt, exchange, partitioning, budget.buffer)?,
    };
    if partitioning.spreads_values {
        reader.read_span(
            &spans[0],
            &mut |id: RecordKindId, records: ColumnarBatch| match grouping.kind(id) {
                RecordKind::Rows { column, .. } => {
                    attempt.report_progress();
                    output.add_measures(column, &records)?;
                    grouping.aggregated_sets().try_for_each(|set| {
                        output
                            .add(RecordKind::Pairs { column, set }, &grouping.pairs_of(column, set, &records))
                    })
                }
                kind => output.add(kind, &records),
            },
        )?;
    } else {
        output.add_span(&mut reader, &spans[0])?;
    }
    output.finish()?;
    Ok(TaskStats::default())
}
