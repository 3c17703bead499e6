//! Fuzz targets for a run's blocks, and for the index of one of its spills.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::LazyLock;

use tidewater_record::{
    BATCH_BYTES, BATCH_ROWS, Codebook, ColumnVector, ColumnarBatch, HashPartitioner, Preset, PresetFields,
    RecordKindId, RowBlock, RowDecoder, hash_vectors,
};
use tidewater_run::{BlockReader, Buckets, ChecksumSeed, Run, RunMemory, RunWriter};
use tidewater_types::{AttemptId, JobId, TaskError};
use xxhash_rust::xxh3::xxh3_64;

/// These ids give checksums a seed of zero.
pub const JOB: JobId = JobId(0);
pub const ATTEMPT: AttemptId = AttemptId { term: 0, serial: 0 };
pub const BUCKETS: u32 = 4;
const CHECKSUM_BYTES: usize = 8;
const SEED: u64 = 1;
/// These kinds have presets. The blocks of the second are sorted, and the last two have blocks of columns, without and with repeats.
const PRESET_KINDS: [RecordKindId; 4] = [RecordKindId(2), RecordKindId(3), RecordKindId(4), RecordKindId(5)];

static CODEBOOK: LazyLock<Codebook> = LazyLock::new(|| {
    let preset = |kind| {
        let sample = [0, 1 << 20, 1 << 21].map(|first| preset_batch(kind, first, 100));
        let fields = PresetFields::learn(&sample, 0..1, true).expect("no strings");
        let preset = Preset::new(&fields, 0..1, SEED).expect("valid fields");
        (kind, if PRESET_KINDS[2..].contains(&kind) { preset.in_words() } else { preset }.into())
    };
    Codebook { presets: PRESET_KINDS.map(preset).into(), uses_classes: true }
});

/// Returns records that need every field encoding.
fn preset_batch(kind: RecordKindId, first: i64, rows: usize) -> ColumnarBatch {
    let vector = |word: &dyn Fn(i64) -> i64| (first..first + rows as i64).map(word).collect::<ColumnVector>();
    let id_bits = if kind == PRESET_KINDS[0] { 40 } else { 20 };
    let id_rows = if kind == PRESET_KINDS[3] { 3 } else { 1 };
    let plain = vector(&|row| row % 3);
    let vectors = vec![
        vector(&|row| xxh3_64(&(row / id_rows).to_le_bytes()) as i64 >> (64 - id_bits)),
        vector(&|row| if row % 5 == 0 { (row % 99 - 60) << 29 | 1 } else { 0 }),
        plain.clone(),
        vector(&|row| row * 1000),
        plain,
        ColumnVector::Constant(5),
        vector(&|row| 1 << (row % 20)),
        vector(&|row| -row),
    ];
    ColumnarBatch { rows, vectors }
}

/// A run of a few batches, each of which needs another layout.
pub fn write(path: &Path, memory: usize, rows: i64) -> Run {
    let buckets = Buckets::all(BUCKETS);
    let mut buffer = HashPartitioner::new(buckets.clone(), 64 << 10, CODEBOOK.clone());
    let mut writer =
        RunWriter::local(path.into(), ChecksumSeed::new(JOB, ATTEMPT), buckets, RunMemory::new(memory));
    let strings = ColumnVector::strings((0..rows as usize).map(|row| &b"Larkspur"[..row % 9]));
    for (kind, step, last) in
        [(0, 1, ColumnVector::ZERO), (0, 1000, strings), (1, i64::MAX / 999, ColumnVector::Constant(5))]
    {
        let words: ColumnVector = (0..rows).map(|row| row * step).collect();
        let vectors = vec![words.clone(), (0..rows).map(|row| -row * row).collect(), words, last];
        let batch = ColumnarBatch { rows: rows as usize, vectors };
        let mut hashes = Vec::new();
        hash_vectors(&batch.vectors, batch.rows, 1, &mut hashes);
        writer.add(&mut buffer, RecordKindId(kind), &batch, &hashes).expect("room on the disk");
    }
    writer.spill(&mut buffer).expect("room on the disk");
    writer.finish()
}

/// A run of blocks in a preset's layout.
fn write_preset(kind: RecordKindId) -> Run {
    let buckets = Buckets::all(BUCKETS);
    let mut buffer = HashPartitioner::new(buckets.clone(), 64 << 10, CODEBOOK.clone());
    let mut writer =
        RunWriter::local("".into(), ChecksumSeed::new(JOB, ATTEMPT), buckets, RunMemory::new(1 << 20));
    let is_sorted = kind == PRESET_KINDS[1];
    writer = writer.with_sorted_blocks(is_sorted);
    let batch = preset_batch(kind, 1 << 20, if is_sorted { 600 } else { 60 });
    let mut hashes = Vec::new();
    CODEBOOK.preset(kind).expect("a preset").hash(&batch, &mut hashes);
    writer.add(&mut buffer, kind, &batch, &hashes).expect("in memory");
    writer.spill(&mut buffer).expect("in memory");
    writer.finish()
}

fn fix_checksum(bytes: &mut [u8]) {
    if let Some((body, checksum)) = bytes.split_last_chunk_mut() {
        *checksum = xxh3_64(body).to_le_bytes();
    }
}

/// Decodes the blocks and counts their rows. The bytes are fed in pieces, as they arrive from the network.
fn count_rows(input: &[u8]) -> Result<usize, TaskError> {
    let mut bytes = input.to_vec();
    let mut rest = &mut bytes[..];
    while let Some(length @ 1..) = rest.first_chunk().map(|length| u32::from_le_bytes(*length) as usize)
        && let Some(block) = rest.split_off_mut(..length)
    {
        fix_checksum(block);
    }
    let mut reader = BlockReader::new(1 << 20, CODEBOOK.clone());
    let mut merged = HashPartitioner::new(Buckets::all(3 * BUCKETS), 16 << 10, CODEBOOK.clone());
    let mut decoder = RowDecoder::new([3, BATCH_ROWS][input.len() % 2], BATCH_BYTES);
    let mut rows = 0;
    let mut count = |_, batch: ColumnarBatch| {
        // This visits every value, so a vector of the wrong length shows.
        hash_vectors(&batch.vectors, batch.rows, 1, &mut Vec::new());
        rows += batch.rows;
        Ok(())
    };
    for mut piece in bytes.chunks(1 + input.len() / 3) {
        while let Some(block) = reader.next(&mut piece, ChecksumSeed::new(JOB, ATTEMPT), &(0..BUCKETS))? {
            merged.forward(block, &mut |_| Ok(()))?;
            decoder.feed(block, &mut count)?;
        }
    }
    reader.end()?;
    decoder.flush(&mut count)?;
    let mut decode = |block: RowBlock| decoder.feed(block, &mut |_, _| Ok(()));
    (0..3 * BUCKETS).flat_map(|bucket| merged.buffer.blocks(bucket)).try_for_each(&mut decode)?;
    Ok(rows)
}

pub fn decode_blocks(input: &[u8]) {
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
    let fitted = [1, 6, 40, 70].map(|rows| write(Path::new(""), 1 << 20, rows));
    fitted.into_iter().chain(PRESET_KINDS.map(write_preset)).map(blocks_of).collect()
}

/// Reads a run whose stored index starts with these bytes.
pub fn read_index(input: &[u8]) {
    let file = tempfile::NamedTempFile::new().expect("a temporary file");
    let run = write(file.path(), 0, 6);
    let mut index = input.to_vec();
    index.resize(4 * BUCKETS as usize + CHECKSUM_BYTES, 0);
    fix_checksum(&mut index);
    file.as_file().write_all_at(&index, run.bytes()).expect("room on the disk");
    if let Ok(spans) = run.spans(100) {
        spans.iter().for_each(|span| drop(run.read(span, &CODEBOOK, |_| Ok(()))));
    }
    let slices = Run::slices(&[&run], &(1..BUCKETS)).unwrap_or_default();
    assert!(slices.iter().all(|(_, slice)| slice.bytes() <= run.bytes()));
}

pub fn indexes() -> Vec<Vec<u8>> {
    let file = tempfile::NamedTempFile::new().expect("a temporary file");
    let run = write(file.path(), 0, 6);
    let stored = fs::read(file.path()).expect("the run's file");
    let valid = &stored[run.bytes() as usize..][..4 * BUCKETS as usize + CHECKSUM_BYTES];
    let mut index = valid.to_vec();
    fix_checksum(&mut index);
    assert_eq!(index, valid, "this must follow the format");
    vec![index]
}
