//! Routes plain rows to their buckets, and writes them to a run.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_batch::{Rows, SizeLimit, hash_rows};
use tidewater_expr::schema_of;
use tidewater_physical_plan::{Routing, RowExchange};
use tidewater_record::{BATCH_BYTES, BATCH_ROWS, ColumnarBatch, HashPartitioner, RecordKindId};
use tidewater_run::{Buckets, RunWriter};
use tidewater_sort::{RangeBounds, RowOrder};
use tidewater_types::{ByteCount, Failure, HashRanges, RowTally, TaskError};

use super::codec;
use crate::context::{OutputSink, TaskContext};
use crate::exchange::ExchangeContext;

/// Writes records whose first column vector is their bucket at the exchange's last level.
pub struct BucketWriter<'a> {
    attempt: &'a TaskContext<'a>,
    partitioner: HashPartitioner,
    writer: RunWriter<OutputSink<'a>>,
    /// The width of one of those buckets in the hash space, rounded down.
    bucket_width: u64,
    hashes: Vec<u64>,
}

impl<'a> BucketWriter<'a> {
    /// A writer for the tasks at `level` of `exchange`. All records must fall in `ranges`, if that is given.
    pub fn new(
        attempt: &'a TaskContext,
        exchange: &ExchangeContext,
        level: usize,
        ranges: Option<HashRanges>,
        memory: usize,
    ) -> Result<Self, TaskError> {
        let buckets = exchange.buckets(level, ranges);
        Ok(Self {
            attempt,
            partitioner: HashPartitioner::new(buckets.clone(), memory, exchange.output_codebook(level)),
            writer: attempt.start_output_run(buckets)?.with_sorted_blocks(exchange.sorts_blocks(level)),
            bucket_width: u64::MAX / u64::from(exchange.buckets(exchange.reduce_level(), None).of),
            hashes: Vec::new(),
        })
    }

    pub fn push(&mut self, records: &ColumnarBatch) -> Result<(), TaskError> {
        self.attempt.report_progress();
        let middle = |&bucket: &i64| bucket as u64 * self.bucket_width + self.bucket_width / 2;
        self.hashes.clear();
        self.hashes.extend(records.vectors[0].words(records.rows).iter().map(middle));
        self.writer.add(&mut self.partitioner, RecordKindId(0), records, &self.hashes)
    }

    pub fn finish(mut self) -> Result<(), TaskError> {
        self.writer.spill(&mut self.partitioner)?;
        self.attempt.count_spill(self.writer.file_bytes());
        Ok(())
    }
}

/// Writes one side of an exchange.
pub struct RowWriter<'a> {
    exchange: &'a RowExchange,
    side: usize,
    schema: SchemaRef,
    router: Router<'a>,
    partitions: Buckets,
    output: BucketWriter<'a>,
    sent: RowTally,
}

enum Router<'a> {
    Hash(&'a [usize]),
    Order(RangeBounds),
}

impl<'a> RowWriter<'a> {
    pub fn new(
        attempt: &'a TaskContext,
        exchange: &'a RowExchange,
        side: usize,
        memory: usize,
    ) -> Result<Self, TaskError> {
        let context = attempt.output_exchange();
        let schema = schema_of(&exchange.sides[side].columns);
        let router = match &exchange.sides[side].routing {
            Routing::Hash(keys) => Router::Hash(keys),
            Routing::Order { order, bounds } => {
                Router::Order(RangeBounds::new(RowOrder::new(&schema, order), bounds))
            }
        };
        Ok(Self {
            exchange,
            side,
            schema,
            router,
            partitions: Buckets::all(context.shape.ranges * exchange.partitions_per_range),
            output: BucketWriter::new(attempt, context, 0, None, memory)?,
            sent: RowTally::default(),
        })
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        // Even the narrowest value becomes a word.
        let rows = (BATCH_BYTES / size_of::<u64>() / batch.num_columns().max(1)).clamp(1, BATCH_ROWS);
        let limit = SizeLimit { rows, bytes: 2 * BATCH_BYTES };
        Rows::for_each_piece(batch, &self.schema.clone(), limit, |rows| {
            let partitions = match &self.router {
                _ if self.partitions.of == 1 => vec![0; rows.count],
                Router::Hash(keys) => {
                    let hashes = hash_rows(&rows.project(keys), self.exchange.seed);
                    hashes.iter().map(|&hash| self.partitions.bucket_of(hash)).collect()
                }
                Router::Order(bounds) => bounds.ranges(&rows),
            };
            self.send(&rows, &partitions)
        })
    }

    /// Sends each row to its one of `partitions`.
    fn send(&mut self, rows: &Rows, partitions: &[u32]) -> Result<(), TaskError> {
        let (sides, side) = (self.exchange.sides.len() as i64, self.side as i64);
        let records =
            codec::encode(partitions.iter().map(|&it| i64::from(it) * sides + side).collect(), rows);
        self.check_size(&records)?;
        self.sent += codec::tally(&records, &mut self.output.hashes);
        self.output.push(&records)
    }

    fn check_size(&self, records: &ColumnarBatch) -> Result<(), Failure> {
        let max = self.output.attempt.job.physical.budget.max_record();
        let bytes = |row| records.vectors.iter().map(|vector| vector.string(row).len()).sum::<usize>();
        if records.string_bytes() <= max || (0..records.rows).all(|row| bytes(row) <= max) {
            return Ok(());
        }
        Err(Failure::data(format!(
            "a row is too large for the memory cap, which allows {} of strings in a row that is joined or sorted: \
             give the workers more memory",
            ByteCount(max as u64)
        )))
    }

    pub fn finish(self) -> Result<RowTally, TaskError> {
        self.output.finish().map(|()| self.sent)
    }
}
