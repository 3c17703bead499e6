//! Reads a range of plain rows one partition at a time, and joins its two sides if it has two.

use std::ops::Range;

use tidewater_batch::{Rows, Sink, Workspace};
use tidewater_expr::schema_of;
use tidewater_physical_plan::RowExchange;
use tidewater_types::{RowTally, TaskError};

use super::codec;
use crate::context::TaskContext;
use crate::pipeline::{Pipeline, compile_join};
use crate::reader::ShuffleReader;
use crate::services::InputStats;

/// Small partitions are read together up to this size, or up to this fraction of an operator's memory.
const MAX_SPAN_BYTES: usize = 4 << 20;
const SPANS_IN_MEMORY: usize = 6;

pub struct Reducer<'a> {
    pub attempt: &'a TaskContext<'a>,
    pub exchange: &'a RowExchange,
    pub sizes: InputStats,
    pub fetch_memory: usize,
    pub workspace: Workspace<'a>,
}

struct RowReader<'a> {
    exchange: &'a RowExchange,
    reader: ShuffleReader<'a>,
    received: RowTally,
}

impl Reducer<'_> {
    /// Returns what it has read.
    pub fn run(&self, pipeline: &mut Pipeline, sink: &mut Sink) -> Result<RowTally, TaskError> {
        let Self { attempt, exchange, .. } = *self;
        let (context, spans) = (attempt.input_exchange(), self.spans());
        let reader = ShuffleReader::new(attempt, context, context.reduce_level(), &spans, self.fetch_memory)?;
        let mut input = RowReader { exchange, reader, received: RowTally::default() };
        let join = exchange.join.as_ref().map(compile_join).transpose()?;
        for sides in spans.chunks(exchange.sides.len()) {
            let output = &mut |batch: &_| pipeline.push(batch, sink);
            match &join {
                None => input.read(&sides[0], 0, output)?,
                Some(join) => {
                    let mut builder = join.builder(&self.workspace);
                    input.read(&sides[0], 0, &mut |batch| builder.push(batch))?;
                    let mut prober = join.prober(builder.finish()?, &self.workspace)?;
                    input.read(&sides[1], 1, &mut |batch| prober.push(batch, output))?;
                    prober.finish(output)?;
                }
            }
            pipeline.flush(exchange.partitioned_operators, sink)?;
        }
        Ok(input.received)
    }

    fn spans(&self) -> Vec<Range<u32>> {
        let InputStats { buckets, packed_sizes, .. } = &self.sizes;
        if self.exchange.sides.len() > 1 {
            return buckets.clone().map(|bucket| bucket..bucket + 1).collect();
        }
        let bytes = (self.workspace.memory() / SPANS_IN_MEMORY).min(MAX_SPAN_BYTES);
        tidewater_run::coalesce_buckets(buckets.start, packed_sizes, bytes as u64)
    }
}

impl RowReader<'_> {
    fn read(&mut self, span: &Range<u32>, side: usize, sink: &mut Sink) -> Result<(), TaskError> {
        let schema = schema_of(&self.exchange.sides[side].columns);
        let layout = Rows::empty(&schema)?;
        let mut hashes = Vec::new();
        self.reader.read_span(span, &mut |_, records| {
            self.received += codec::tally(&records, &mut hashes);
            sink(&codec::decode(&records, &layout).into_batch(&schema))
        })
    }
}
