//! Measuring how much compression shrinks the first exchange, by writing the sample as a map task would.

use std::path::PathBuf;

use tidewater_aggregate::{CommonWords, Encoded, Grouping, Stream, StreamId, hash_lanes};
use tidewater_model::{AttemptId, JobId, TaskError};
use tidewater_run::{Buckets, Codebook, Partitioner, RunWriter, Seal, SpillSink, SpillSummary};

use crate::Program;

const BUFFER_BYTES: usize = 1 << 20;
/// With the buffer, this makes blocks of about the size that a small worker's have.
const BUCKETS: u32 = 24;

/// The size of one DISTINCT column's compressed rows, over their packed size.
pub fn compression_ratio(program: &Program, grouping: &Grouping, column: usize, sample: &[Encoded]) -> f64 {
    let codebook = FirstExchange { program, grouping };
    let stream = grouping.id(Stream::Rows { column });
    let mut buffer = Partitioner::new(Buckets::all(BUCKETS), BUFFER_BYTES);
    let seal = Seal::of(JobId(0), AttemptId { term: 0, serial: 0 });
    let mut writer = RunWriter::new(PathBuf::new(), seal, ByteCounter::default()).compressing(&codebook);
    let mut hashes = Vec::new();
    for rows in sample.iter().map(|rows| rows.rows(column, true)) {
        hash_lanes(grouping.routing_lanes(stream, &rows), rows.rows, codebook.seed(stream), &mut hashes);
        if writer.add(&mut buffer, stream, &rows, &hashes).is_err() || writer.has_spilled() {
            break;
        }
    }
    if !writer.has_spilled() && writer.spill(&mut buffer).is_err() {
        return 1.0;
    }
    let ByteCounter { stored, packed } = writer.into_sink();
    if packed == 0 { 1.0 } else { (stored as f64 / packed as f64).min(1.0) }
}

struct FirstExchange<'a> {
    program: &'a Program,
    grouping: &'a Grouping,
}

impl Codebook for FirstExchange<'_> {
    fn seed(&self, stream: StreamId) -> u64 {
        self.program.seed(0, 0, stream)
    }

    fn common(&self, stream: StreamId, lane: usize) -> Option<&CommonWords> {
        self.grouping.common(stream, lane)
    }
}

/// Takes every spill, so that no file is written, and keeps only its size.
#[derive(Default)]
struct ByteCounter {
    stored: u64,
    packed: u64,
}

impl SpillSink for ByteCounter {
    fn reserve_memory(&mut self, _: usize) -> Result<bool, TaskError> {
        Ok(true)
    }

    fn append(&mut self, _: &[u8], _: &[u32]) -> Result<(), TaskError> {
        Ok(())
    }

    fn finish_spill(&mut self, spill: SpillSummary) -> Result<(), TaskError> {
        self.stored += spill.bucket_ends.last().map_or(0, |&end| u64::from(end));
        self.packed += spill.packed_bytes;
        Ok(())
    }
}
