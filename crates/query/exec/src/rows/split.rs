//! The two steps of a task that the leader has split because its range is too large.
//!
//! The first step divides the range into new *partitions*, by another hash. That cannot divide a hot key of a join. So each
//! fragment first counts its rows, and if one side of a partition has far too many, those are *spread* over all partitions
//! by their content. Every fragment of the second step then also probes the other side of those few partitions with its
//! spread rows. If they are build rows, the join is *swapped* for that.
//!
//! If the join keeps that other side's rows without a match, only the fragment that owns them may emit them. So it gets
//! *witnesses*: the spread rows again, without those that would match the same rows as another.
//!
//! If fragments have spread different sides of one partition, its spread build rows count as if they had stayed.
//!
//! Counts do not depend on the order of the rows, so every attempt of a fragment spreads the same ones.
//!
//! A window's hot partitions are cut into the segments that the task's [guide](super::missed_keys) has. The first step is their
//! producer, and each fragment of the second takes its share of them.

use std::collections::BTreeSet;
use std::ops::Range;

use tidewater_batch::{Rows, Sink, hash_rows};

use tidewater_join::Part;
use tidewater_physical_plan::{JoinPlan, Routing, RowExchange};
use tidewater_record::{ColumnVector, ColumnarBatch, RecordKindId};
use tidewater_run::Buckets;
use tidewater_types::{Partitioning, RowTally, TaskError, TaskStats};

use super::reduce::{BUILD, PROBE, Reducer, RowReader, Work};
use super::segments::SegmentRouter;
use super::writer::{CARRIES_SHARE, scattered};
use super::{BucketWriter, DIRECTORY_KIND, codec, missed_keys};
use crate::context::TaskContext;
use crate::pipeline::{Pipeline, compile_join};
use crate::reader::ShuffleReader;
use crate::services::InputStats;

/// The leader gives a fragment about 16 partitions. One is hot if it has the rows of this many.
const HOT_PARTITIONS: u64 = 8;
/// The hashes of the new partitions must not follow from those of the old.
const SEED_STEP: u64 = 0x9e37_79b9;

/// The buckets of a first step's run. Each section has one for each partition, and the directory comes after them.
/// Each segment has one after that.
#[derive(Clone, Copy)]
struct Layout(u32);

/// The sections for each side, after those of the rows that stay.
const WITNESSES: [usize; 2] = [2, 3];
const SPREAD: [usize; 2] = [4, 5];

impl Layout {
    fn bucket(self, section: usize, partition: u32) -> u32 {
        section as u32 * self.0 + partition
    }

    fn span(self, section: usize, partitions: &Range<u32>) -> Range<u32> {
        self.bucket(section, partitions.start)..self.bucket(section, partitions.end)
    }

    /// Each of its records has a hot partition and its side, or -1 and a part of the tally of what the first step has read.
    fn directory(self) -> Range<u32> {
        self.span(SPREAD[PROBE] + 1, &(0..1))
    }

    fn segment(self, number: u32) -> u32 {
        self.directory().end + number
    }

    /// What the fragment with the partitions `own` does for the `hot` ones, of which `side` is spread and probes in `join`.
    fn hot_work(
        self,
        join: &JoinPlan,
        side: usize,
        hot: &BTreeSet<u32>,
        has_spread_build: bool,
        own: &Range<u32>,
    ) -> Vec<Work> {
        let homes = |section, partitions: &BTreeSet<u32>| {
            let partitions = Vec::from_iter(partitions.iter().copied());
            let consecutive = partitions.chunk_by(|a, b| a + 1 == *b);
            Vec::from_iter(consecutive.map(|it| self.span(section, &(it[0]..it[0] + it.len() as u32))))
        };
        let work = |part, partitions: &BTreeSet<u32>, probe| {
            let mut build = homes(PROBE - side, partitions);
            build.extend(has_spread_build.then(|| self.span(SPREAD[BUILD], &(0..self.0))));
            Work {
                part,
                build,
                probe,
                probe_side: side,
                chosen: Some(ChosenPartitions(self, partitions.clone())),
                is_segment: false,
            }
        };
        let owned = BTreeSet::from_iter(hot.range(own.clone()).copied());
        let mut all = Vec::new();
        if !hot.is_empty() && join.emits_for_probe_rows() {
            all.push(work(
                Part::OfProbeRows,
                hot,
                [homes(side, &owned), vec![self.span(SPREAD[side], own)]].concat(),
            ));
        }
        if !owned.is_empty() && !join.may_copy_build_rows() {
            all.push(work(
                Part::BuildRowsAlone,
                &owned,
                [homes(side, &owned), homes(WITNESSES[side], &owned)].concat(),
            ));
        }
        all
    }
}

/// The sizes of the build rows that have stayed in the partitions `own` of a second step.
pub fn input_stats(
    attempt: &TaskContext,
    partitioning: Partitioning,
    own: &Range<u32>,
) -> Result<InputStats, TaskError> {
    let span = Layout(partitioning.buckets).span(BUILD, own);
    attempt.services.input_stats(span.clone(), span.end)
}

struct Repartitioner<'a> {
    exchange: &'a RowExchange,
    layout: Layout,
    /// For each partition, the side that is spread.
    hot_sides: Vec<Option<usize>>,
    /// The join in which each side probes, and the columns in which its witnesses differ, if it needs any.
    joins: Vec<(JoinPlan, Option<Vec<usize>>)>,
    /// Equal rows of different fragments go to different partitions.
    salt: u32,
    segments: Option<SegmentRouter<'a>>,
    output: BucketWriter<'a>,
}

pub fn repartition(
    attempt: &TaskContext,
    exchange: &RowExchange,
    partitioning: Partitioning,
) -> Result<TaskStats, TaskError> {
    let budget = attempt.job.physical.budget.merge_to_order();
    let layout = Layout(partitioning.buckets);
    let mut buckets = attempt.input_stats(attempt.input_exchange())?.buckets;
    buckets.end -= u32::from(attempt.input_exchange().sampled_window.is_some());
    let segments = missed_keys::segments_of(attempt)?;
    let carry_memory = if segments.is_some() { budget.buffer / CARRIES_SHARE } else { 0 };
    let router = |it| {
        SegmentRouter::new(exchange, it, |number| layout.segment(number), &attempt.workspace(carry_memory))
    };
    let output_buckets = layout.segment(segments.as_ref().map_or(0, |it| it.count() as u32));
    let sides = exchange.sides.len();
    let spans = Vec::from_iter(buckets.map(|bucket| (bucket as usize % sides, bucket..bucket + 1)));
    let with_witnesses = |join: JoinPlan| {
        let compiled = (!join.may_copy_build_rows()).then(|| compile_join(&join)).transpose()?;
        Ok((join, compiled.map(|it| it.matched_columns())))
    };
    let joins = exchange.join.iter().flat_map(|join| [join.swapped(), join.clone()]).map(with_witnesses);
    let joins = joins.collect::<Result<Vec<_>, TaskError>>()?;
    let may_spread = |side: usize| {
        partitioning.spreads_values && joins.get(side).is_some_and(|it| it.0.may_spread_probe_rows())
    };
    let counted = Vec::from_iter(spans.iter().filter(|(side, _)| may_spread(*side)));
    let all = counted.iter().copied().chain(&spans).map(|(_, span)| span.clone());
    let mut input = RowReader::new(attempt, exchange, &Vec::from_iter(all), budget.input)?;
    let mut step = Repartitioner {
        exchange,
        layout,
        hot_sides: Vec::new(),
        joins,
        salt: attempt.task.coverage.iter().next().unwrap_or(0),
        segments: segments.as_ref().map(router).transpose()?,
        output: BucketWriter::with_buckets(attempt, output_buckets, budget.buffer - carry_memory)?,
    };

    let mut counts = vec![[0; 2]; layout.0 as usize];
    for (side, span) in counted {
        input.read_rows(span, *side, &mut |_, rows| {
            partitions_of(exchange, layout, &rows, *side)
                .into_iter()
                .for_each(|at| counts[at as usize][*side] += 1);
            Ok(())
        })?;
    }
    let most_rows = counts.as_flattened().iter().sum::<u64>() / (u64::from(layout.0) / HOT_PARTITIONS).max(2);
    let hot_side = |rows: &[u64; 2]| {
        [BUILD, PROBE].into_iter().max_by_key(|&side| rows[side]).filter(|&side| rows[side] > most_rows)
    };
    step.hot_sides = counts.iter().map(hot_side).collect();

    input.received = RowTally::default();
    for (side, span) in &spans {
        input.read_rows(span, *side, &mut |_, rows| step.add(&rows, *side))?;
    }
    step.finish(input.received)
}

fn partitions_of(exchange: &RowExchange, layout: Layout, rows: &Rows, side: usize) -> Vec<u32> {
    let Routing::Hash(keys) = &exchange.sides[side].routing else {
        unreachable!("only hashed rows are split")
    };
    let hashes = hash_rows(&rows.project(keys), exchange.seed.wrapping_add(SEED_STEP));
    hashes.into_iter().map(|hash| Buckets::all(layout.0).bucket_of(hash)).collect()
}

/// The partitions whose rows some work takes, from buckets that have the spread rows of others too.
pub(super) struct ChosenPartitions(Layout, BTreeSet<u32>);

impl ChosenPartitions {
    pub fn select(&self, exchange: &RowExchange, rows: &Rows, side: usize) -> Rows {
        let partitions = (0..).zip(partitions_of(exchange, self.0, rows, side));
        rows.take(&Vec::from_iter(
            partitions.filter(|(_, partition)| self.1.contains(partition)).map(|it| it.0),
        ))
    }
}

impl Repartitioner<'_> {
    fn add(&mut self, rows: &Rows, side: usize) -> Result<(), TaskError> {
        let mut partitions = partitions_of(self.exchange, self.layout, rows, side);
        if let (Some(segments), Routing::Hash(keys)) =
            (&mut self.segments, &self.exchange.sides[side].routing)
        {
            let keys = rows.project(keys);
            // The first section starts at the first bucket, so a partition's number is its bucket's.
            segments.route(rows, &keys, &hash_rows(&keys, self.exchange.seed), &mut partitions)?;
            return self.send(BUILD, rows, &partitions);
        }
        let (hot, cold): (Vec<u32>, Vec<u32>) = (0..rows.count as u32)
            .partition(|&row| self.hot_sides[partitions[row as usize] as usize] == Some(side));
        if hot.is_empty() {
            return self.send(side, rows, &partitions);
        }
        let homes = |rows: &[u32]| Vec::from_iter(rows.iter().map(|&row| partitions[row as usize]));
        self.send(side, &rows.take(&cold), &homes(&cold))?;
        if let Some(columns) = &self.joins[side].1 {
            let witnesses = Vec::from_iter(unrepeated(&rows.project(columns).take(&hot)).map(|at| hot[at]));
            self.send(WITNESSES[side], &rows.take(&witnesses), &homes(&witnesses))?;
        }
        if side == BUILD || self.joins[side].0.emits_for_probe_rows() {
            let spread = rows.take(&hot);
            self.send(SPREAD[side], &spread, &scattered(&spread, self.salt, self.layout.0))?;
        }
        Ok(())
    }

    fn send(&mut self, section: usize, rows: &Rows, partitions: &[u32]) -> Result<(), TaskError> {
        let buckets = partitions.iter().map(|&partition| i64::from(self.layout.bucket(section, partition)));
        self.output.push_kind(RecordKindId::at(section % 2), &codec::encode(buckets.collect(), rows))
    }

    fn finish(mut self, received: RowTally) -> Result<TaskStats, TaskError> {
        if let Some(segments) = self.segments.take() {
            segments.finish(|kind, rows, buckets| {
                self.output
                    .push_kind(kind, &codec::encode(buckets.iter().map(|&it| i64::from(it)).collect(), rows))
            })?;
        }
        let hot =
            (0..).zip(&self.hot_sides).filter_map(|(partition, side)| Some([partition, (*side)? as i64, 0]));
        let entries = Vec::from_iter(hot.chain([[-1, received.rows as i64, received.checksum as i64]]));
        let mut vectors = vec![ColumnVector::Constant(self.layout.directory().start.into())];
        vectors
            .extend((0..3).map(|field| entries.iter().map(|entry| entry[field]).collect::<ColumnVector>()));
        self.output
            .push_kind(RecordKindId::at(DIRECTORY_KIND), &ColumnarBatch { rows: entries.len(), vectors })?;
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
        let whole = |partitions: &Range<u32>| {
            Work::whole(
                layout.span(BUILD, partitions),
                self.exchange.join.is_some().then(|| layout.span(PROBE, partitions)),
            )
        };
        let mut all = Vec::new();
        let owned_hot = Vec::from_iter((&hot[BUILD] | &hot[PROBE]).range(own.clone()).copied());
        let starts = [own.start].into_iter().chain(owned_hot.iter().map(|partition| partition + 1));
        for (start, &end) in
            starts.zip(owned_hot.iter().chain([&own.end])).filter(|&(start, &end)| start < end)
        {
            all.extend(self.coalesce(start..end).iter().map(whole));
        }
        let segments = missed_keys::segments_of(self.attempt)?.map_or(0, |it| it.count() as u32);
        let first_of = |partition: u32| layout.segment(partition * segments / layout.0);
        all.extend((first_of(own.start)..first_of(own.end)).map(Work::segment));
        if let Some(join) = &self.exchange.join {
            all.extend(layout.hot_work(&join.swapped(), BUILD, &(&hot[BUILD] - &hot[PROBE]), false, own));
            all.extend(layout.hot_work(join, PROBE, &hot[PROBE], !hot[BUILD].is_disjoint(&hot[PROBE]), own));
        }
        self.run_all(&all, pipeline, sink)?;
        Ok(if own.start == 0 { received } else { RowTally::default() })
    }

    fn read_directory(&self, layout: Layout) -> Result<([BTreeSet<u32>; 2], RowTally), TaskError> {
        let context = self.attempt.input_exchange();
        let spans = [layout.directory()];
        let mut reader =
            ShuffleReader::new(self.attempt, context, context.reduce_level(), &spans, self.fetch_memory)?;
        let mut hot = [BTreeSet::new(), BTreeSet::new()];
        let mut received = RowTally::default();
        reader.read_span(&spans[0], &mut |_, entries| {
            for row in 0..entries.rows {
                let field = |at: usize| entries.vectors.get(at).map_or(0, |vector| vector.word(row));
                match u32::try_from(field(1)) {
                    Ok(partition) => hot[field(2) as usize].extend([partition]),
                    Err(_) => received += RowTally { rows: field(2) as u64, checksum: field(3) as u64 },
                }
            }
            Ok(())
        })?;
        Ok((hot, received))
    }
}
