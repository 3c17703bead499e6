//! Reads a range of plain rows one partition at a time, and joins its two sides if it has two.

use std::ops::Range;

use arrow::datatypes::SchemaRef;
use tidewater_batch::{Rows, Sink, Workspace};
use tidewater_expr::schema_of;
use tidewater_join::Part;
use tidewater_physical_plan::RowExchange;
use tidewater_types::{Fragment, RowTally, TaskError};
use tidewater_window::Carry;

use super::LONGEST_ROWS_KIND;
use super::codec;
use super::missed_keys::LongestRows;
use super::segments::carry_of;
use super::split::ChosenPartitions;
use crate::context::TaskContext;
use crate::pipeline::{Pipeline, compile_join};
use crate::reader::ShuffleReader;
use crate::services::InputStats;

/// Small partitions are read together up to this size, or up to this fraction of an operator's memory.
const MAX_SPAN_BYTES: usize = 1 << 20;
const SPANS_IN_MEMORY: usize = 6;

/// The sides of an exchange. One without a join has only the first.
pub const BUILD: usize = 0;
pub const PROBE: usize = 1;

pub struct Reducer<'a> {
    pub attempt: &'a TaskContext<'a>,
    pub exchange: &'a RowExchange,
    pub sizes: InputStats,
    pub fetch_memory: usize,
    pub workspace: Workspace<'a>,
}

/// The spans of buckets that are finished together.
pub(super) struct Work {
    pub part: Part,
    pub build: Vec<Range<u32>>,
    pub probe: Vec<Range<u32>>,
    /// If this is the exchange's build side, the join is swapped.
    pub probe_side: usize,
    pub chosen: Option<ChosenPartitions>,
    /// Whether it is a segment of a window's hot partition.
    pub is_segment: bool,
}

impl Work {
    pub fn whole(build: Range<u32>, probe: Option<Range<u32>>) -> Self {
        let (build, probe) = (vec![build], Vec::from_iter(probe));
        Self { part: Part::Whole, build, probe, probe_side: PROBE, chosen: None, is_segment: false }
    }

    pub fn segment(bucket: u32) -> Self {
        Self { is_segment: true, ..Self::whole(bucket..bucket + 1, None) }
    }
}

pub(super) struct RowReader<'a> {
    reader: ShuffleReader<'a>,
    /// The schema of each side, and no rows in its layout.
    sides: Vec<(SchemaRef, Rows)>,
    carry_layouts: Vec<Rows>,
    pub received: RowTally,
    /// See [`LongestRows`], which only the bucket of a sample has.
    pub longest_row: usize,
}

impl Reducer<'_> {
    /// Returns what it has read.
    pub fn run(&self, pipeline: &mut Pipeline, sink: &mut Sink) -> Result<RowTally, TaskError> {
        if let Some(Fragment::Reduce(partitioning, own)) = &self.attempt.task.fragment {
            return self.run_fragment(*partitioning, own, pipeline, sink);
        }
        let buckets = self.sizes.buckets.clone();
        let alone = |bucket: u32| bucket..bucket + 1;
        let all: Vec<_> = match self.exchange.join {
            Some(_) => {
                buckets.step_by(2).map(|bucket| Work::whole(alone(bucket), Some(alone(bucket + 1)))).collect()
            }
            None => {
                let segments = buckets.end - self.exchange.segments_per_range()..buckets.end;
                let has_sample = self.attempt.input_exchange().sampled_window.is_some();
                let partitions = self.coalesce(buckets.start..segments.start - u32::from(has_sample));
                partitions
                    .into_iter()
                    .map(|span| Work::whole(span, None))
                    .chain(segments.map(Work::segment))
                    .collect()
            }
        };
        self.run_all(&all, pipeline, sink)
    }

    pub(super) fn run_all(
        &self,
        all: &[Work],
        pipeline: &mut Pipeline,
        sink: &mut Sink,
    ) -> Result<RowTally, TaskError> {
        let Self { attempt, exchange, .. } = *self;
        let spans = Vec::from_iter(all.iter().flat_map(|work| work.build.iter().chain(&work.probe)).cloned());
        let mut input = RowReader::new(attempt, exchange, &spans, self.fetch_memory)?;
        let join = exchange.join.as_ref().map(compile_join).transpose()?;
        for Work { part, build, probe, probe_side, chosen, is_segment } in all {
            let swapped =
                exchange.join.as_ref().filter(|_| *probe_side == BUILD).map(|it| compile_join(&it.swapped()));
            match swapped.transpose()?.as_ref().or(join.as_ref()).map(|join| join.part(*part)) {
                None => {
                    if *is_segment {
                        pipeline.segment()?;
                    }
                    let schema = input.sides[BUILD].0.clone();
                    input.read_rows(&build[0], BUILD, &mut |carry, rows| match carry {
                        Some(carry) => pipeline.segment()?.push_carry(carry, rows),
                        None => pipeline.push(&rows.into_batch(&schema), sink),
                    })?;
                }
                Some(join) => {
                    let output = &mut |batch: &_| pipeline.push(batch, sink);
                    let mut read = |spans: &[Range<u32>], side: usize, sink: &mut Sink| {
                        let schema = input.sides[side].0.clone();
                        let visit = &mut |_, rows: Rows| {
                            let rows =
                                chosen.as_ref().map(|it| it.select(exchange, &rows, side)).unwrap_or(rows);
                            sink(&rows.into_batch(&schema))
                        };
                        spans.iter().try_for_each(|span| input.read_rows(span, side, visit))
                    };
                    let mut builder = join.builder(&self.workspace);
                    read(build, PROBE - probe_side, &mut |batch| builder.push(batch))?;
                    let mut prober = join.prober(builder.finish()?, &self.workspace)?;
                    read(probe, *probe_side, &mut |batch| prober.push(batch, output))?;
                    prober.finish(output)?;
                }
            }
            pipeline.flush(exchange.partitioned_operators, sink)?;
        }
        Ok(input.received)
    }

    pub(super) fn coalesce(&self, buckets: Range<u32>) -> Vec<Range<u32>> {
        let bytes = (self.workspace.memory() / SPANS_IN_MEMORY).min(MAX_SPAN_BYTES);
        let sizes =
            &self.sizes.packed_sizes[(buckets.start - self.sizes.buckets.start) as usize..][..buckets.len()];
        tidewater_run::coalesce_buckets(buckets.start, sizes, bytes as u64)
    }
}

impl<'a> RowReader<'a> {
    pub fn new(
        attempt: &'a TaskContext<'a>,
        exchange: &RowExchange,
        spans: &[Range<u32>],
        memory: usize,
    ) -> Result<Self, TaskError> {
        let context = attempt.input_exchange();
        let schemas = exchange.sides.iter().map(|side| schema_of(&side.columns));
        let sides = schemas
            .map(|schema| Rows::empty(&schema).map(|layout| (schema, layout)))
            .collect::<Result<Vec<_>, _>>()?;
        let window = exchange.segments.iter().map(|it| &it.window).chain(&context.sampled_window);
        let carries = window.flat_map(|it| Carry::ALL.map(|carry| carry.schema(it, &sides[BUILD].0)));
        Ok(Self {
            reader: ShuffleReader::new(attempt, context, context.reduce_level(), spans, memory)?,
            carry_layouts: carries.map(|schema| Rows::empty(&schema)).collect::<Result<_, _>>()?,
            sides,
            received: RowTally::default(),
            longest_row: 0,
        })
    }

    pub fn read_rows(
        &mut self,
        span: &Range<u32>,
        side: usize,
        visit: &mut dyn FnMut(Option<Carry>, Rows) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let mut hashes = Vec::new();
        self.reader.read_span(span, &mut |kind, records| {
            if kind.index() == LONGEST_ROWS_KIND {
                self.longest_row = self.longest_row.max(LongestRows::longest_in(&records));
                return Ok(());
            }
            self.received += codec::tally(&records, &mut hashes);
            let carry = carry_of(kind);
            let layout = carry.map_or(&self.sides[side].1, |carry| &self.carry_layouts[carry as usize]);
            visit(carry, codec::decode(&records, layout))
        })
    }
}
