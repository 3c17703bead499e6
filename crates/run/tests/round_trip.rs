//! Whatever goes into a run comes out of the right bucket, and damage never goes unnoticed.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::LazyLock;

use proptest::prelude::*;
use tidewater_model::{AttemptId, JobId, TaskError};
use tidewater_record::{BATCH_BYTES, Batch, CommonWords, Lane, StreamId, hash_lanes};
use tidewater_run::{
    Block, BlockReader, Buckets, Codebook, Partitioner, Run, RunMemory, RunWriter, Seal, Unpacker,
};

const ATTEMPT: AttemptId = AttemptId { term: 1, serial: 2 };

/// The second lane has a dictionary.
struct Codes(CommonWords);

static CODES: LazyLock<Codes> = LazyLock::new(|| Codes(CommonWords::new(&COMMON).unwrap()));
const COMMON: [i64; 5] = [0, -1, i64::MIN, i64::MAX, 0x1234_5678_9abc];

impl Codebook for Codes {
    fn seed(&self, stream: StreamId) -> u64 {
        stream.0.into()
    }

    fn common(&self, _: StreamId, lane: usize) -> Option<&CommonWords> {
        (lane == 1).then_some(&self.0)
    }
}

/// Three lanes of words and one of strings, in a form that can be compared.
type Record = (u32, [i64; 3], Vec<u8>);

fn records(stream: StreamId, batch: &Batch) -> Vec<Record> {
    let words: [_; 3] = std::array::from_fn(|lane| batch.lanes[lane].words(batch.rows));
    let record =
        |row| (stream.0, words.each_ref().map(|words| words[row]), batch.lanes[3].string(row).to_vec());
    (0..batch.rows).map(record).collect()
}

/// Lanes of every width and step, which change from batch to batch so that layouts must too.
fn words(rows: usize) -> impl Strategy<Value = Lane> {
    let steps = prop::sample::select(vec![1i64, 1, 3, 1000, 1 << 40, i64::MIN]);
    let spread = (any::<i64>(), 0..64u32, steps, 0..64u32, prop::collection::vec(any::<u64>(), rows));
    let lane = |(base, shift, step, narrowing, draws): (i64, u32, i64, u32, Vec<u64>)| {
        draws
            .iter()
            .map(|draw| (base >> shift).wrapping_add(((draw >> narrowing) as i64).wrapping_mul(step)))
            .collect()
    };
    let mixed = prop::collection::vec(prop_oneof![any::<i64>(), prop::sample::select(&COMMON[..])], rows);
    let skewed = (any::<i64>(), 0..64u32, prop::collection::vec((any::<u64>(), 0..64u32), rows));
    let skewed = skewed.prop_map(|(base, narrowing, draws)| {
        draws.iter().map(|(draw, own)| base.wrapping_add((draw >> narrowing >> own) as i64)).collect()
    });
    prop_oneof![
        skewed,
        mixed.prop_map(Lane::from_iter),
        Just(Lane::ZERO),
        any::<i64>().prop_map(Lane::Constant),
        spread.prop_map(lane)
    ]
}

fn batch() -> impl Strategy<Value = (u32, Batch)> {
    (1..600usize).prop_flat_map(|rows| {
        let strings =
            prop::option::of(prop::collection::vec(prop::collection::vec(any::<u8>(), 0..40), rows));
        (0..3u32, words(rows), words(rows), prop::option::of(words(rows)), strings).prop_map(
            move |(stream, a, b, c, strings)| {
                let strings =
                    strings.map_or(Lane::ZERO, |strings| Lane::strings(strings.iter().map(Vec::as_slice)));
                (stream, Batch { rows, lanes: vec![a, b.clone(), c.unwrap_or(b), strings] })
            },
        )
    })
}

/// Gives the run, and what each of its buckets should hold. Stream 0 is routed by its first lane alone.
fn write(
    folder: &Path,
    batches: &[(u32, Batch)],
    buckets: &Buckets,
    memory: usize,
    compresses: bool,
) -> (Run, BTreeMap<u32, Vec<Record>>) {
    let mut buffer = Partitioner::new(buckets.clone(), 32 << 10);
    let mut writer = RunWriter::local(
        folder.join("run"),
        Seal::of(JobId(1), ATTEMPT),
        buckets.clone(),
        RunMemory::new(memory),
    );
    if compresses {
        writer = writer.compressing(&*CODES);
    }
    let (mut expected, mut hashes) = (BTreeMap::<u32, Vec<Record>>::new(), Vec::new());
    for (stream, batch) in batches {
        let routing = if *stream == 0 { &batch.lanes[..1] } else { &batch.lanes };
        hash_lanes(routing, batch.rows, CODES.seed(StreamId(*stream)), &mut hashes);
        writer.add(&mut buffer, StreamId(*stream), batch, &hashes).unwrap();
        for (record, &hash) in records(StreamId(*stream), batch).into_iter().zip(&hashes) {
            expected.entry(buckets.of_hash(hash)).or_default().push(record);
        }
    }
    writer.spill(&mut buffer).unwrap();
    (writer.finish(), expected)
}

fn read(run: &Run, bucket: u32, most_rows: usize) -> Result<Vec<Record>, TaskError> {
    let (mut found, mut unpacker) = (Vec::new(), Unpacker::new(most_rows, 4 << 10));
    let mut keep = |stream, batch: Batch| {
        found.extend(records(stream, &batch));
        Ok(())
    };
    let visit = |block: Block| match block.is_compressed() {
        true => keep(block.stream, block.expand(&*CODES)?),
        false => unpacker.feed(block, &mut keep),
    };
    run.read(&(bucket..bucket + 1), visit)?;
    unpacker.flush(&mut keep)?;
    found.sort();
    Ok(found)
}

fn sample() -> Vec<(u32, Batch)> {
    let lanes = vec![(0..300).collect(), (0..300).map(|n| n * n).collect(), Lane::Constant(7), Lane::ZERO];
    vec![(0, Batch { rows: 300, lanes })]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn records_come_back_from_their_buckets(
        batches in prop::collection::vec(batch(), 1..12),
        buckets in prop_oneof![1..4u32, 1..20u32],
        compresses: bool,
        memory in prop::sample::select(vec![0, 100_000, 100_000_000]),
        most_rows in 1..500usize,
    ) {
        let folder = tempfile::tempdir().unwrap();
        let (run, mut expected) = write(folder.path(), &batches, &Buckets::all(buckets), memory, compresses);
        for bucket in 0..buckets {
            let mut expected = expected.remove(&bucket).unwrap_or_default();
            expected.sort();
            prop_assert_eq!(read(&run, bucket, most_rows).unwrap(), expected);
        }
        drop(run);
        prop_assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}

#[test]
fn compression_drops_the_bits_of_order_and_bucket_and_of_common_words() {
    let (mut ids, buckets) = (Vec::new(), Buckets { span: 700..701, of: 1024 });
    hash_lanes(&[(0..1 << 20).collect()], 1 << 20, 99, &mut ids);
    let (ids, mut hashes): (Lane, _) = (ids.into_iter().map(|id| id as i64).collect(), Vec::new());
    hash_lanes(std::slice::from_ref(&ids), 1 << 20, 0, &mut hashes);
    let rows: Vec<_> = (0..1 << 20).filter(|&row| buckets.of_hash(hashes[row as usize]) == 700).collect();
    let common = (0..1 << 20).map(|row| COMMON[row % 2 * 2]).collect();
    let batch = Batch { rows: 1 << 20, lanes: vec![ids, common, Lane::ZERO, Lane::ZERO] }.take(&rows);

    let folder = tempfile::tempdir().unwrap();
    let (run, mut expected) = write(folder.path(), &[(0, batch)], &buckets, 0, true);
    let mut expected = expected.remove(&700).unwrap();
    expected.sort();
    assert_eq!(read(&run, 700, 1).unwrap(), expected);
    assert_eq!(run.packed_bytes, 16 * run.rows);
    assert!(run.bytes() < 7 * run.rows, "{} bytes for {} rows", run.bytes(), run.rows);
}

/// The bytes that a row takes in a compressed run of one bucket, after checking that the rows come back.
fn compressed_row_bytes(batches: &[(u32, Batch)]) -> f64 {
    let folder = tempfile::tempdir().unwrap();
    let (run, mut expected) = write(folder.path(), batches, &Buckets::all(1), 0, true);
    let mut expected = expected.remove(&0).unwrap();
    expected.sort();
    assert_eq!(read(&run, 0, 1).unwrap(), expected);
    run.bytes() as f64 / run.rows as f64
}

#[test]
fn a_few_large_numbers_do_not_widen_the_small_ones() {
    let skewed =
        |period: i64| (0..1000).map(|row| if row % period == 0 { row << 30 } else { row % 4 }).collect();
    let lanes = vec![skewed(50), skewed(51), skewed(52), Lane::ZERO];
    let bytes = compressed_row_bytes(&[(0, Batch { rows: 1000, lanes })]);
    assert!(bytes < 2.0, "{bytes}");
}

#[test]
fn rows_with_different_layouts_share_a_compressed_block() {
    // The batches are too short to compress alone, and keep outgrowing their layouts.
    let batch = |number: i64| {
        let times = (0..20).map(|row| 1_700_000_000_000 + (number * 20 + row) * 1000).collect();
        (0, Batch { rows: 20, lanes: vec![times, Lane::Constant(number / 25), Lane::ZERO, Lane::ZERO] })
    };
    let bytes = compressed_row_bytes(&Vec::from_iter((0..50).map(batch)));
    assert!(bytes < 0.6, "{bytes}");
}

#[test]
fn wide_records_that_pack_small_do_not_come_back_in_huge_batches() {
    let lanes = [(0..4000).collect()].into_iter().chain((1..1000).map(Lane::Constant)).collect();
    let (folder, batch) = (tempfile::tempdir().unwrap(), Batch { rows: 4000, lanes });
    let mut buffer = Partitioner::new(Buckets::all(1), 1 << 20);
    let (path, seal) = (folder.path().join("run"), Seal::of(JobId(1), ATTEMPT));
    let mut writer = RunWriter::local(path, seal, Buckets::all(1), RunMemory::new(0)).compressing(&*CODES);
    writer.add(&mut buffer, StreamId(0), &batch, &[0; 4000]).unwrap();
    writer.spill(&mut buffer).unwrap();
    let visit = |block: Block| {
        let rows = if block.is_compressed() { block.expand(&*CODES)?.rows } else { 0 };
        assert!(rows * batch.group_bytes() <= 4 * BATCH_BYTES, "{rows} rows at once");
        Ok(())
    };
    writer.finish().read(&(0..1), visit).unwrap();
}

#[test]
fn any_flipped_bit_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let (run, _) = write(folder.path(), &sample(), &Buckets::all(2), 0, true);
    let path = folder.path().join("run");
    let sound = std::fs::read(&path).unwrap();
    // The index of two buckets, and its checksum, follow the blocks.
    for at in 0..run.bytes() as usize + 16 {
        let mut damaged = sound.clone();
        damaged[at] ^= 1 << (at % 8);
        std::fs::write(&path, damaged).unwrap();
        assert!(read(&run, 0, 100).and(read(&run, 1, 100)).is_err(), "byte {at}");
    }
}

#[test]
fn blocks_may_arrive_in_pieces_of_any_size_but_only_from_their_own_run_and_range() {
    let folder = tempfile::tempdir().unwrap();
    let (run, _) = write(folder.path(), &sample(), &Buckets::all(4), 0, false);
    let buffer = std::fs::read(folder.path().join("run")).unwrap();
    let count = |size: usize, seal, buckets| {
        let (mut reader, mut blocks) = (BlockReader::new(1 << 20), 0);
        for mut piece in buffer[..run.bytes() as usize].chunks(size) {
            while reader.next(&mut piece, seal, &buckets)?.is_some() {
                blocks += 1;
            }
        }
        reader.end().map(|()| blocks)
    };
    assert!((1..400).all(|size| count(size, run.seal, 0..4) == Ok(4)));
    assert!(count(100, Seal::of(JobId(2), ATTEMPT), 0..4).is_err());
    assert!(count(100, run.seal, 0..3).is_err());
}
