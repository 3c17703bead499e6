//! The two steps of a task that the leader has split because its range is too large.
//!
//! The first step divides the range into new *partitions*, by another hash. That cannot divide a hot key of a join. So each
//! fragment first counts its probe rows, and those of a partition with far too many are *spread* over all partitions by
//! their content. Every fragment of the second step then also joins its spread rows to the build rows of those few
//! partitions.
//!
//! If the join keeps build rows without a match, only the fragment that owns them may emit them. So it gets *witnesses*:
//! the spread rows again, without those that would match the same build rows as another.
//!
//! Counts do not depend on the order of the rows, so every attempt of a fragment spreads the same ones.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewater_batch::{Rows, Sink, hash_rows};

use tidewater_join::Part;
use tidewater_physical_plan::{JoinPlan, Routing, RowExchange};
use tidewater_record::{ColumnVector, ColumnarBatch, RecordKindId};
use tidewater_run::Buckets;
use tidewater_types::{Partitioning, RowTally, TaskError, TaskStats};

use super::reduce::{BUILD, PROBE, Reducer, RowReader, Work};
use super::writer::scattered;
use super::{BucketWriter, FIRST_OTHER_KIND, codec};
use crate::context::TaskContext;
use crate::pipeline::{Pipeline, compile_join};
use crate::reader::ShuffleReader;
use crate::services::InputStats;

/// The leader gives a fragment about 16 partitions. One is hot if it has the rows of this many.
const HOT_PARTITIONS: u64 = 8;
/// The hashes of the new partitions must not follow from those of the old.
const SEED_STEP: u64 = 0x9e37_79b9;

/// The buckets of a first step's run. Each section has one for each partition, and the directory comes after them.
#[derive(Clone, Copy)]
struct Layout(u32);

/// After those of the two sides.
const WITNESSES: usize = 2;
const SPREAD: usize = 3;

impl Layout {
    fn bucket(self, section: usize, partition: u32) -> u32 {
        section as u32 * self.0 + partition
    }

    fn span(self, section: usize, partitions: &Range<u32>) -> Range<u32> {
        self.bucket(section, partitions.start)..self.bucket(section, partitions.end)
    }

    /// Each of its records has a hot partition or -1, and a part of the tally of what the first step has read.
    fn directory(self) -> Range<u32> {
        self.span(SPREAD + 1, &(0..1))
    }
}

/// The sizes of all the buckets that a second step may read.
pub fn input_stats(attempt: &TaskContext, partitioning: Partitioning) -> Result<InputStats, TaskError> {
    let end = Layout(partitioning.buckets).directory().end;
    attempt.services.input_stats(0..end, end)
}

struct Repartitioner<'a> {
    exchange: &'a RowExchange,
    layout: Layout,
    is_hot: Vec<bool>,
    /// The columns in which witnesses differ, if the join needs any.
    witnessed: Option<Vec<usize>>,
    /// Equal rows of different fragments go to different partitions.
    salt: u32,
    output: BucketWriter<'a>,
}

pub fn repartition(
    attempt: &TaskContext,
    exchange: &RowExchange,
    partitioning: Partitioning,
) -> Result<TaskStats, TaskError> {
    let budget = attempt.job.physical.budget.merge_to_order();
    let layout = Layout(partitioning.buckets);
    let buckets = attempt.input_stats(attempt.input_exchange())?.buckets;
    let sides = exchange.sides.len();
    let spans = Vec::from_iter(buckets.map(|bucket| (bucket as usize % sides, bucket..bucket + 1)));
    let may_spread =
        partitioning.spreads_values && exchange.join.as_ref().is_some_and(JoinPlan::may_spread_probe_rows);
    let counted = Vec::from_iter(spans.iter().filter(|(side, _)| may_spread && *side == PROBE));
    let all = counted.iter().copied().chain(&spans).map(|(_, span)| span.clone());
    let mut input = RowReader::new(attempt, exchange, &Vec::from_iter(all), budget.input)?;
    let keeps_build_rows = exchange.join.as_ref().filter(|join| !join.may_copy_build_rows());
    let mut step = Repartitioner {
        exchange,
        layout,
        is_hot: Vec::new(),
        witnessed: keeps_build_rows.map(compile_join).transpose()?.map(|join| join.matched_columns()),
        salt: attempt.task.coverage.iter().next().unwrap_or(0),
        output: BucketWriter::with_buckets(attempt, layout.directory().end, budget.buffer)?,
    };

    let mut counts = vec![0; layout.0 as usize];
    for (_, span) in counted {
        input.read_rows(span, PROBE, &mut |_, rows| {
            step.partitions_of(&rows, PROBE)
                .into_iter()
                .for_each(|partition| counts[partition as usize] += 1);
            Ok(())
        })?;
    }
    let most_rows = counts.iter().sum::<u64>() / (u64::from(layout.0) / HOT_PARTITIONS).max(2);
    step.is_hot = counts.iter().map(|&rows| rows > most_rows).collect();

    input.received = RowTally::default();
    for (side, span) in &spans {
        input.read_rows(span, *side, &mut |_, rows| step.add(&rows, *side))?;
    }
    step.finish(input.received)
}

impl Repartitioner<'_> {
    fn partitions_of(&self, rows: &Rows, side: usize) -> Vec<u32> {
        let Routing::Hash(keys) = &self.exchange.sides[side].routing else {
            unreachable!("only hashed rows are split")
        };
        let hashes = hash_rows(&rows.project(keys), self.exchange.seed.wrapping_add(SEED_STEP));
        hashes.into_iter().map(|hash| Buckets::all(self.layout.0).bucket_of(hash)).collect()
    }

    fn add(&mut self, rows: &Rows, side: usize) -> Result<(), TaskError> {
        let partitions = self.partitions_of(rows, side);
        let (hot, cold): (Vec<u32>, Vec<u32>) = (0..rows.count as u32)
            .partition(|&row| side == PROBE && self.is_hot[partitions[row as usize] as usize]);
        if hot.is_empty() {
            return self.send(side, rows, &partitions);
        }
        let homes = |rows: &[u32]| Vec::from_iter(rows.iter().map(|&row| partitions[row as usize]));
        self.send(side, &rows.take(&cold), &homes(&cold))?;
        if let Some(columns) = &self.witnessed {
            let witnesses = Vec::from_iter(unrepeated(&rows.project(columns).take(&hot)).map(|at| hot[at]));
            self.send(WITNESSES, &rows.take(&witnesses), &homes(&witnesses))?;
        }
        if self.exchange.join.as_ref().is_some_and(JoinPlan::emits_for_probe_rows) {
            let spread = rows.take(&hot);
            self.send(SPREAD, &spread, &scattered(&spread, self.salt, self.layout.0))?;
        }
        Ok(())
    }

    fn send(&mut self, section: usize, rows: &Rows, partitions: &[u32]) -> Result<(), TaskError> {
        let buckets = partitions.iter().map(|&partition| i64::from(self.layout.bucket(section, partition)));
        self.output.push_kind(RecordKindId::at(section.min(PROBE)), &codec::encode(buckets.collect(), rows))
    }

    fn finish(mut self, received: RowTally) -> Result<TaskStats, TaskError> {
        let hot =
            (0..).zip(&self.is_hot).filter(|(_, is_hot)| **is_hot).map(|(partition, _)| [partition, 0, 0]);
        let entries = Vec::from_iter(hot.chain([[-1, received.rows as i64, received.checksum as i64]]));
        let mut vectors = vec![ColumnVector::Constant(self.layout.directory().start.into())];
        vectors
            .extend((0..3).map(|field| entries.iter().map(|entry| entry[field]).collect::<ColumnVector>()));
        self.output
            .push_kind(RecordKindId::at(FIRST_OTHER_KIND), &ColumnarBatch { rows: entries.len(), vectors })?;
        self.output.finish().map(|()| TaskStats::default())
    }
}

/// The positions of some rows among which each distinct one occurs. A frequent one nearly always occurs once.
fn unrepeated(rows: &Rows) -> impl Iterator<Item = usize> {
    let mut latest = [None; 256];
    let hashes = hash_rows(rows, 0);
    (0..rows.count).filter(move |&row| {
        latest[usize::from(hashes[row] as u8)]
            .replace(row)
            .is_none_or(|earlier| !rows.equals(row, rows, earlier))
    })
}

impl Reducer<'_> {
    /// The second step, for some of the new partitions. One fragment returns the tally of the whole first step.
    pub(super) fn run_fragment(
        &self,
        partitioning: Partitioning,
        own: &Range<u32>,
        pipeline: &mut Pipeline,
        sink: &mut Sink,
    ) -> Result<RowTally, TaskError> {
        let layout = Layout(partitioning.buckets);
        let (hot, received) = self.read_directory(layout)?;
        let work = |part, partitions: &Range<u32>, sections: &[usize]| Work {
            part,
            build: vec![layout.span(BUILD, partitions)],
            probe: sections.iter().map(|&section| layout.span(section, partitions)).collect(),
        };
        let mut all = Vec::new();
        for partitions in &self.coalesce(own.clone()) {
            match &self.exchange.join {
                None => all.push(work(Part::Whole, partitions, &[])),
                Some(join)
                    if join.may_copy_build_rows() || hot.range(partitions.clone()).next().is_none() =>
                {
                    all.push(work(Part::Whole, partitions, &[PROBE]));
                }
                Some(join) => {
                    all.extend(
                        join.emits_for_probe_rows().then(|| work(Part::OfProbeRows, partitions, &[PROBE])),
                    );
                    all.push(work(Part::BuildRowsAlone, partitions, &[PROBE, WITNESSES]));
                }
            }
        }
        if !hot.is_empty() && self.exchange.join.as_ref().is_some_and(JoinPlan::emits_for_probe_rows) {
            let build =
                hot.iter().map(|&partition| layout.span(BUILD, &(partition..partition + 1))).collect();
            all.push(Work { part: Part::OfProbeRows, build, probe: vec![layout.span(SPREAD, own)] });
        }
        self.run_all(&all, pipeline, sink)?;
        Ok(if own.start == 0 { received } else { RowTally::default() })
    }

    fn read_directory(&self, layout: Layout) -> Result<(BTreeSet<u32>, RowTally), TaskError> {
        let context = self.attempt.input_exchange();
        let spans = [layout.directory()];
        let mut reader =
            ShuffleReader::new(self.attempt, context, context.reduce_level(), &spans, self.fetch_memory)?;
        let mut hot = BTreeSet::new();
        let mut received = RowTally::default();
        reader.read_span(&spans[0], &mut |_, entries| {
            for row in 0..entries.rows {
                let field = |at: usize| entries.vectors.get(at).map_or(0, |vector| vector.word(row));
                hot.extend(u32::try_from(field(1)));
                received += RowTally { rows: field(2) as u64, checksum: field(3) as u64 };
            }
            Ok(())
        })?;
        Ok((hot, received))
    }
}
