//! Routes plain rows to their buckets, and writes them to a run.

use arrow::array::RecordBatch;
use arrow::buffer::NullBuffer;
use arrow::datatypes::SchemaRef;
use tidewater_batch::{Rows, SizeLimit, hash_rows};
use tidewater_expr::relation::JoinType;
use tidewater_expr::schema_of;
use tidewater_physical_plan::{JoinPlan, PARTITION_SORT, Routing, RowExchange};
use tidewater_record::{BATCH_BYTES, BATCH_ROWS, ColumnarBatch, HashPartitioner, RecordKindId};
use tidewater_run::{Buckets, RunWriter};
use tidewater_sort::{RangeBounds, RowOrder};
use tidewater_types::{ByteCount, Cause, Failure, HashRanges, RowTally, TaskError};

use super::missed_keys::{self, LongestRows};
use super::reduce::BUILD;
use super::segments::SegmentRouter;
use super::{LONGEST_ROWS_KIND, codec};
use crate::context::{OutputSink, TaskContext};
use crate::exchange::ExchangeContext;

/// A window's carries may take this share of a writer's memory.
pub(super) const CARRIES_SHARE: usize = 6;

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

    /// A writer for a run that has this many buckets of its own.
    pub fn with_buckets(attempt: &'a TaskContext, count: u32, memory: usize) -> Result<Self, TaskError> {
        Ok(Self {
            attempt,
            partitioner: HashPartitioner::new(
                Buckets::all(count),
                memory,
                attempt.input_exchange().output_codebook(0),
            ),
            writer: attempt.start_output_run(Buckets::all(count))?,
            bucket_width: u64::MAX / u64::from(count),
            hashes: Vec::new(),
        })
    }

    pub fn push(&mut self, records: &ColumnarBatch) -> Result<(), TaskError> {
        self.push_kind(RecordKindId(0), records)
    }

    pub fn push_kind(&mut self, kind: RecordKindId, records: &ColumnarBatch) -> Result<(), TaskError> {
        self.attempt.report_progress();
        let middle = |&bucket: &i64| bucket as u64 * self.bucket_width + self.bucket_width / 2;
        self.hashes.clear();
        self.hashes.extend(records.vectors[0].words(records.rows).iter().map(middle));
        let records = &self.writer.select(records, &mut self.hashes);
        self.writer.add(&mut self.partitioner, kind, records, &self.hashes)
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
    null_keys: NullKeys,
    segments: Option<SegmentRouter<'a>>,
    partitions: Buckets,
    /// Whether the last bucket of each range is for [a sample](missed_keys), and not for a partition.
    samples: bool,
    longest_rows: LongestRows,
    output: BucketWriter<'a>,
    sent: RowTally,
}

enum Router<'a> {
    Hash(&'a [usize]),
    Order(RangeBounds),
}

/// A row with a NULL in one of these columns has no match, so it can go to any partition, or is not needed at all.
#[derive(Default)]
struct NullKeys {
    columns: Vec<usize>,
    are_kept: bool,
}

impl NullKeys {
    fn of(join: &JoinPlan, side: usize) -> Self {
        let is_left = join.builds_left == (side == BUILD);
        let keys = join.spec.keys.iter().skip((join.spec.kind == JoinType::NullAwareMark).into());
        Self {
            columns: keys
                .filter(|key| !key.null_equals_null)
                .map(|key| if is_left { key.left } else { key.right })
                .collect(),
            are_kept: match join.spec.kind {
                JoinType::Full => true,
                JoinType::Inner | JoinType::Semi => false,
                _ => is_left,
            },
        }
    }

    fn among(&self, rows: &Rows) -> Option<NullBuffer> {
        self.columns
            .iter()
            .fold(None, |all, &at| NullBuffer::union(all.as_ref(), rows.columns[at].nulls.as_ref()))
    }
}

/// One of `count` partitions for each row, which depends only on the row and on the `salt`.
pub(super) fn scattered(rows: &Rows, salt: u32, count: u32) -> Vec<u32> {
    hash_rows(rows, salt.into()).into_iter().map(|hash| Buckets::all(count).bucket_of(hash)).collect()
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
            Routing::SampledOrder { order, stage } => {
                let (columns, partitions) =
                    (&exchange.sides[side].columns, context.shape.ranges * exchange.partitions_per_range);
                Router::Order(super::bounds::from_sample(attempt, *stage, columns, order, partitions)?)
            }
            Routing::Order { order, bounds } => {
                Router::Order(RangeBounds::new(RowOrder::new(&schema, order), bounds))
            }
        };
        let carry_memory = if exchange.segments.is_some() { memory / CARRIES_SHARE } else { 0 };
        let segments = exchange.segments.as_ref().map(|segments| {
            SegmentRouter::new(
                exchange,
                segments,
                |it| exchange.bucket_of_segment(it, context.shape.ranges),
                &attempt.workspace(carry_memory),
            )
        });
        let samples = context.sampled_window.is_some();
        Ok(Self {
            samples,
            longest_rows: LongestRows::default(),
            null_keys: exchange.join.as_ref().map(|join| NullKeys::of(join, side)).unwrap_or_default(),
            segments: segments.transpose()?,
            exchange,
            side,
            schema,
            router,
            partitions: Buckets::all(
                context.shape.ranges * (exchange.partitions_per_range - u32::from(samples)),
            ),
            output: BucketWriter::new(attempt, context, 0, None, memory - carry_memory)?,
            sent: RowTally::default(),
        })
    }

    pub fn add(&mut self, batch: &RecordBatch) -> Result<(), TaskError> {
        // Even the narrowest value becomes a word.
        let rows = (BATCH_BYTES / size_of::<u64>() / batch.num_columns().max(1)).clamp(1, BATCH_ROWS);
        let limit = SizeLimit { rows, bytes: 2 * BATCH_BYTES };
        Rows::for_each_piece(batch, &self.schema.clone(), limit, |mut rows| {
            let mut nulls = self.null_keys.among(&rows);
            if let Some(nulls) = nulls.take_if(|_| !self.null_keys.are_kept) {
                rows = rows.take(&Vec::from_iter(nulls.inner().set_indices_u32()));
            }
            let mut partitions = self.route(&rows)?;
            if let Some(nulls) = nulls {
                let unmatched = Vec::from_iter((!nulls.inner()).set_indices_u32());
                let targets =
                    scattered(&rows.take(&unmatched), self.output.attempt.task_number(), self.partitions.of);
                unmatched
                    .into_iter()
                    .zip(targets)
                    .for_each(|(row, target)| partitions[row as usize] = target);
            }
            self.send(RecordKindId::at(self.side), &rows, &partitions)
        })
    }

    fn route(&mut self, rows: &Rows) -> Result<Vec<u32>, TaskError> {
        let keys = match &self.router {
            _ if self.partitions.of == 1 && self.segments.is_none() => return Ok(vec![0; rows.count]),
            Router::Order(bounds) => return Ok(bounds.ranges(rows)),
            Router::Hash(keys) => rows.project(keys),
        };
        let hashes = hash_rows(&keys, self.exchange.seed);
        let mut partitions = Vec::from_iter(hashes.iter().map(|&hash| self.partitions.bucket_of(hash)));
        if !self.exchange.hot_keys.is_empty() {
            self.spread_hot_keys(rows, &hashes, &mut partitions)?;
        }
        if self.samples {
            let ranges = Buckets::all(self.partitions.of / (self.exchange.partitions_per_range - 1));
            partitions
                .iter_mut()
                .zip(&hashes)
                .for_each(|(partition, &hash)| *partition += ranges.bucket_of(hash));
        } else if let Some(segments) = &mut self.segments {
            let ranges = Buckets::all(self.partitions.of / self.exchange.partitions_per_range);
            let skipped = self.exchange.segments_per_range();
            partitions
                .iter_mut()
                .zip(&hashes)
                .for_each(|(partition, &hash)| *partition += ranges.bucket_of(hash) * skipped);
            segments.route(rows, &keys, &hashes, &mut partitions)?;
        }
        Ok(partitions)
    }

    /// Moves each probe row of a hot key to one of that key's ranges, or copies each build row to all the others.
    fn spread_hot_keys(
        &mut self,
        rows: &Rows,
        hashes: &[u64],
        partitions: &mut [u32],
    ) -> Result<(), TaskError> {
        let RowExchange { hot_keys, partitions_per_range, .. } = self.exchange;
        let nulls = self.null_keys.among(rows);
        let ways_of = |(row, hash): (u32, &u64)| {
            let at = hot_keys.binary_search_by_key(hash, |key| key.0).ok()?;
            nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row as usize)).then_some((row, hot_keys[at].1))
        };
        let (hot, ways): (Vec<u32>, Vec<u32>) = (0..).zip(hashes).filter_map(ways_of).unzip();
        let count = self.partitions.of;
        let moved = |home: u32, ranges: u32| (home + ranges * partitions_per_range) % count;
        if self.side != BUILD {
            let draws = scattered(&rows.take(&hot), self.output.attempt.task_number(), u32::MAX);
            for ((row, ways), draw) in hot.into_iter().zip(ways).zip(draws) {
                partitions[row as usize] = moved(partitions[row as usize], draw % ways);
            }
            return Ok(());
        }
        (1..ways.iter().copied().fold(1, u32::max)).try_for_each(|ranges| {
            let copied = Vec::from_iter(
                hot.iter().zip(&ways).filter(|(_, ways)| ranges < **ways).map(|(&row, _)| row),
            );
            let targets = Vec::from_iter(copied.iter().map(|&row| moved(partitions[row as usize], ranges)));
            self.send(RecordKindId::at(BUILD), &rows.take(&copied), &targets)
        })
    }

    /// Sends each row to its one of `partitions`. With one side, those are the buckets.
    fn send(&mut self, kind: RecordKindId, rows: &Rows, partitions: &[u32]) -> Result<(), TaskError> {
        let (sides, side) = (self.exchange.sides.len() as i64, self.side as i64);
        let records =
            codec::encode(partitions.iter().map(|&it| i64::from(it) * sides + side).collect(), rows);
        self.check_size(&records)?;
        self.sent += codec::tally(&records, &mut self.output.hashes);
        let per_range = self.exchange.partitions_per_range;
        let last_of_range = |row: usize| i64::from((partitions[row] + 1).next_multiple_of(per_range) - 1);
        let mut sampled: Vec<u32> = Vec::new();
        if self.samples {
            self.longest_rows.add(rows, &records, last_of_range);
            let producer = self.output.attempt.task_number();
            sampled.extend(
                (0..)
                    .zip(&self.output.hashes)
                    .filter(|it| missed_keys::is_sampled(*it.1, producer))
                    .map(|it| it.0),
            );
        }
        self.output.push_kind(kind, &records)?;
        if sampled.is_empty() {
            return Ok(());
        }
        let buckets = sampled.iter().map(|&row| last_of_range(row as usize)).collect();
        self.output.push_kind(kind, &codec::encode(buckets, &rows.take(&sampled)))
    }

    fn check_size(&self, records: &ColumnarBatch) -> Result<(), Failure> {
        let max = self.output.attempt.job.physical.budget.max_record();
        let bytes = |row| records.vectors.iter().map(|vector| vector.string(row).len()).sum::<usize>();
        if records.string_bytes() <= max || (0..records.rows).all(|row| bytes(row) <= max) {
            return Ok(());
        }
        let is_optional = self.output.attempt.output_exchange().shape.name.starts_with(PARTITION_SORT);
        Err(Failure::data(format!(
            "a row is too large for the memory cap, which allows {} of strings in a row that is joined or sorted: \
             give the workers more memory",
            ByteCount(max as u64)
        ))
        .because(if is_optional { Cause::RowTooLongToSort } else { Cause::Other }))
    }

    pub fn finish(mut self) -> Result<RowTally, TaskError> {
        if let Some(segments) = self.segments.take() {
            segments.finish(|kind, rows, buckets| self.send(kind, rows, buckets))?;
        }
        if let Some(records) = self.longest_rows.into_records() {
            self.output.push_kind(RecordKindId::at(LONGEST_ROWS_KIND), &records)?;
        }
        self.output.finish().map(|()| self.sent)
    }
}
