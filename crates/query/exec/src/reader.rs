//! The shuffle reader, which verifies fetched blocks and decodes them into batches of records.

use std::ops::Range;

use tidewater_record::{BATCH_BYTES, BATCH_ROWS, BatchSink, CorruptBlock, RowBlock, RowDecoder};
use tidewater_run::{BlockReader, ChecksumSeed};
use tidewater_types::TaskError;

use crate::context::TaskContext;
use crate::exchange::ExchangeContext;
use crate::services::ShuffleInput;

/// Reads a task's part of one exchange, one span of buckets at a time.
pub struct ShuffleReader<'a> {
    attempt: &'a TaskContext<'a>,
    sub_buckets: u32,
    transfers: Box<dyn ShuffleInput + 'a>,
    blocks: BlockReader,
}

impl<'a> ShuffleReader<'a> {
    pub fn new(
        attempt: &'a TaskContext<'a>,
        exchange: &ExchangeContext,
        level: usize,
        spans: &[Range<u32>],
        memory: usize,
    ) -> Result<Self, TaskError> {
        let transfers = attempt.services.fetch(spans, memory)?;
        let (_, sub_buckets) = attempt.input_buckets(exchange, level);
        Ok(Self {
            attempt,
            sub_buckets,
            transfers,
            blocks: BlockReader::new(exchange.max_block_bytes, exchange.local_codebook()),
        })
    }

    /// Emits the records of the next span.
    pub fn read_span(&mut self, span: &Range<u32>, emit: BatchSink) -> Result<(), TaskError> {
        let mut decoder = RowDecoder::new(BATCH_ROWS, BATCH_BYTES);
        self.read_blocks(span, |block| decoder.feed(block, emit))?;
        decoder.flush(emit)
    }

    /// Visits the blocks of the next span. Each is first checked against its run's checksum seed.
    pub fn read_blocks(
        &mut self,
        span: &Range<u32>,
        mut visit: impl FnMut(RowBlock) -> Result<(), TaskError>,
    ) -> Result<(), TaskError> {
        let sub_buckets = span.start * self.sub_buckets..span.end * self.sub_buckets;
        while let Some(transfer) = self.transfers.next_transfer()? {
            self.attempt.report_progress();
            let holder = transfer.holder;
            for (number, &(run, mut bytes)) in (1..).zip(&transfer.pieces) {
                let lost = |corrupt: CorruptBlock| TaskError::RunLost {
                    holder,
                    run,
                    detail: corrupt.0.into(),
                    is_in_store: false,
                };
                let checksum_seed = ChecksumSeed::new(self.attempt.task.job, run);
                while let Some(block) =
                    self.blocks.next(&mut bytes, checksum_seed, &sub_buckets).map_err(lost)?
                {
                    visit(block)?;
                }
                if number < transfer.pieces.len() || transfer.is_last_of_source {
                    self.blocks.end().map_err(lost)?;
                }
            }
        }
        Ok(())
    }
}
