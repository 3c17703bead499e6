//! A run's blocks, and the index of one of its spills.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use tidewater_model::{AttemptId, JobId, TaskError};
use tidewater_record::{
    BATCH_BYTES, BATCH_ROWS, Batch, CommonWords, Lane, StreamId, hash_lanes, word_hasher,
};
use tidewater_run::{BlockReader, Buckets, Codebook, Partitioner, Run, RunMemory, RunWriter, Seal, Unpacker};
use xxhash_rust::xxh3::xxh3_64;

/// With these, checksums have a seed of zero.
pub const JOB: JobId = JobId(0);
pub const ATTEMPT: AttemptId = AttemptId { term: 0, serial: 0 };
pub const BUCKETS: u32 = 4;
const CHECKSUM_BYTES: usize = 8;
const COMPRESSED_ROWS: usize = 130;

/// The second lane has a dictionary.
struct Codes(CommonWords);

static CODES: LazyLock<Codes> = LazyLock::new(|| Codes(CommonWords::new(&[0, -1]).expect("some words")));

impl Codebook for Codes {
    fn seed(&self, _: StreamId) -> u64 {
        1
    }

    fn common(&self, _: StreamId, lane: usize) -> Option<&CommonWords> {
        (lane == 1).then_some(&self.0)
    }
}

/// A run of a few batches, each of which needs another layout.
pub fn write(path: &Path, memory: usize, rows: i64) -> Run {
    let buckets = Buckets::all(BUCKETS);
    let mut buffer = Partitioner::new(buckets.clone(), 64 << 10);
    let mut writer = RunWriter::local(path.into(), Seal::of(JOB, ATTEMPT), buckets, RunMemory::new(memory));
    let strings = Lane::strings((0..rows as usize).map(|row| &b"Larkspur"[..row % 9]));
    for (stream, step, last) in
        [(0, 1, Lane::ZERO), (0, 1000, strings), (1, i64::MAX / 999, Lane::Constant(5))]
    {
        let words: Lane = (0..rows).map(|row| row * step).collect();
        let lanes = vec![words.clone(), (0..rows).map(|row| -row * row).collect(), words, last];
        let (batch, mut hashes) = (Batch { rows: rows as usize, lanes }, Vec::new());
        hash_lanes(&batch.lanes, batch.rows, 1, &mut hashes);
        writer.add(&mut buffer, StreamId(stream), &batch, &hashes).expect("room on the disk");
    }
    writer.spill(&mut buffer).expect("room on the disk");
    writer.finish()
}

/// A run of one compressed block, with a column of each kind. With `is_hashed`, its first lane routed it.
fn write_compressed(is_hashed: bool) -> Run {
    let (buckets, hash) = (Buckets { span: 0..1, of: BUCKETS }, word_hasher(1));
    let is_kept = |word: &i64| !is_hashed || buckets.of_hash(hash(*word)) == 0;
    let words: Lane =
        (0..).map(|row| row * (i64::MAX / 9999)).filter(is_kept).take(COMPRESSED_ROWS).collect();
    let lane = |word: fn(i64) -> i64| (0..COMPRESSED_ROWS as i64).map(word).collect::<Lane>();
    let (coded, plain) =
        (lane(|row| if row % 5 == 0 { (row - 60) << 9 | 1 } else { 0 }), lane(|row| row % 3));
    let skewed = lane(|row| 1 << (row % 20));
    let lanes =
        vec![words, coded, plain.clone(), lane(|row| row % 7 * 1000), plain, Lane::Constant(5), skewed];
    let mut buffer = Partitioner::new(buckets.clone(), 64 << 10);
    let writer = RunWriter::local("".into(), Seal::of(JOB, ATTEMPT), buckets, RunMemory::new(1 << 20));
    let (mut writer, batch) = (writer.compressing(&*CODES), Batch { rows: COMPRESSED_ROWS, lanes });
    writer.add(&mut buffer, StreamId(0), &batch, &[0; COMPRESSED_ROWS]).expect("in memory");
    writer.spill(&mut buffer).expect("in memory");
    let run = writer.finish();
    assert!(run.bytes() < run.packed_bytes, "this must be compressed");
    run
}

fn put_checksum_right(bytes: &mut [u8]) {
    if let Some((body, checksum)) = bytes.split_last_chunk_mut() {
        *checksum = xxh3_64(body).to_le_bytes();
    }
}

/// How many rows there are. The blocks arrive in pieces, as they do from the network.
fn count_rows(input: &[u8]) -> Result<usize, TaskError> {
    let mut bytes = input.to_vec();
    let mut rest = &mut bytes[..];
    while let Some(length @ 1..) = rest.first_chunk().map(|length| u32::from_le_bytes(*length) as usize)
        && let Some(block) = rest.split_off_mut(..length)
    {
        put_checksum_right(block);
    }
    let (mut reader, mut rows) = (BlockReader::new(1 << 20), 0);
    let mut unpacker = Unpacker::new([3, BATCH_ROWS][input.len() % 2], BATCH_BYTES);
    let mut count = |_, batch: Batch| {
        // This visits every value, so a lane of the wrong length shows.
        hash_lanes(&batch.lanes, batch.rows, 1, &mut Vec::new());
        rows += batch.rows;
        Ok(())
    };
    for mut piece in bytes.chunks(1 + input.len() / 3) {
        while let Some(block) = reader.next(&mut piece, Seal::of(JOB, ATTEMPT), &(0..BUCKETS))? {
            match block.is_compressed() {
                true => count(block.stream, block.expand(&*CODES)?)?,
                false => unpacker.feed(block, &mut count)?,
            }
        }
    }
    reader.end()?;
    unpacker.flush(&mut count).map(|()| rows)
}

pub fn unpack(input: &[u8]) {
    let _ = count_rows(input);
}

pub fn blocks() -> Vec<Vec<u8>> {
    let blocks_of = |run: Run| {
        let mut blocks = Vec::new();
        let keep = |piece: &[u8]| {
            blocks.extend_from_slice(piece);
            Ok(())
        };
        run.read_bytes(&run.buckets.span, keep).expect("in memory");
        assert_eq!(count_rows(&blocks), Ok(run.rows as usize), "this must follow the format");
        blocks
    };
    let packed = [1, 6, 40].map(|rows| write(Path::new(""), 1 << 20, rows));
    packed.into_iter().chain([false, true].map(write_compressed)).map(blocks_of).collect()
}

/// Reads a run whose stored index starts with these bytes.
pub fn look_up(input: &[u8]) {
    let file = tempfile::NamedTempFile::new().expect("a temporary file");
    let run = write(file.path(), 0, 6);
    let mut index = input.to_vec();
    index.resize(4 * BUCKETS as usize + CHECKSUM_BYTES, 0);
    put_checksum_right(&mut index);
    file.as_file().write_all_at(&index, run.bytes()).expect("room on the disk");
    if let Ok(spans) = run.spans(100) {
        spans.iter().for_each(|span| drop(run.read(span, |_| Ok(()))));
    }
    let slices = Run::slices(&[&run], &(1..BUCKETS)).unwrap_or_default();
    assert!(slices.iter().all(|(_, slice)| slice.bytes() <= run.bytes()));
}

pub fn indexes() -> Vec<Vec<u8>> {
    let file = tempfile::NamedTempFile::new().expect("a temporary file");
    let run = write(file.path(), 0, 6);
    let stored = fs::read(file.path()).expect("the run's file");
    let sound = &stored[run.bytes() as usize..][..4 * BUCKETS as usize + CHECKSUM_BYTES];
    let mut index = sound.to_vec();
    put_checksum_right(&mut index);
    assert_eq!(index, sound, "this must follow the format");
    vec![index]
}
