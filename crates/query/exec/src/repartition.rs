//! Repartition: the first step of a reduce task that has been split.
//!
//! It is a merge of some of the task's sources, into buckets that several reduce tasks can share out. Finer
//! buckets cannot divide one hot DISTINCT value. So to spread values, each row becomes a pair for every
//! grouping set, which is combined here and routed by its set, key and value. Every row of the range is
//! treated alike, so no value is counted both as rows and as pairs.

use tidewater_aggregate::{Batch, Combiner, Stream, StreamId};
use tidewater_types::{Partitioning, TaskError, TaskStats};

use crate::attempt::{Attempt, Job};
use crate::input::ExchangeReader;
use crate::outlet::{Outlet, Spool};

pub fn run(attempt: &Attempt, exchange: usize, partitioning: Partitioning) -> Result<TaskStats, TaskError> {
    let Job { plan, program, grouping, .. } = attempt.job;
    let shares = match partitioning.spreads_values {
        true => program.budget.merge(false),
        false => program.merge_shares(program.exchanges[exchange].purpose),
    };
    let level = plan.exchanges[exchange].merges.len();
    let spans = [attempt.input_buckets(exchange, level).0.span];
    let mut reader = ExchangeReader::new(attempt, exchange, level, &spans, shares.input)?;
    let mut outlet = Outlet {
        combiner: Combiner::new(grouping, shares.combiner, program.hot_share),
        spool: Spool::repartitioned(attempt, exchange, partitioning, shares.buffer)?,
    };
    if partitioning.spreads_values {
        reader.read_span(&spans[0], &mut |id: StreamId, records: Batch| match grouping.stream(id) {
            Stream::Rows { column } => {
                attempt.report_progress();
                outlet.add_measures(column, &records)?;
                (0..grouping.sets()).try_for_each(|set| {
                    outlet.add(Stream::Pairs { column, set }, &grouping.pairs_of(column, set, &records))
                })
            }
            stream => outlet.add(stream, &records),
        })?;
    } else {
        outlet.add_span(&mut reader, &spans[0])?;
    }
    outlet.finish()?;
    Ok(TaskStats::default())
}
