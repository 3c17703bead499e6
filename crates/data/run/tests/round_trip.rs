//! Every record that is written to a run is read back from the right bucket, and corruption is always
//! detected.

use std::collections::BTreeMap;
use std::path::Path;

use proptest::prelude::*;
use tidewater_record::{
    Codebook, ColumnVector, ColumnarBatch, HashPartitioner, RecordKindId, RowDecoder, hash_vectors,
};
use tidewater_run::{BlockReader, Buckets, ChecksumSeed, Run, RunMemory, RunWriter};
use tidewater_types::{AttemptId, JobId, TaskError};

const ATTEMPT: AttemptId = AttemptId { term: 1, serial: 2 };

/// Three vectors of words and one of strings, in a form that can be compared.
type Record = (u32, [i64; 3], Vec<u8>);

fn records(kind: RecordKindId, batch: &ColumnarBatch) -> Vec<Record> {
    let words: [_; 3] = std::array::from_fn(|vector| batch.vectors[vector].words(batch.rows));
    let record =
        |row| (kind.0, words.each_ref().map(|words| words[row]), batch.vectors[3].string(row).to_vec());
    (0..batch.rows).map(record).collect()
}

/// Vectors whose width changes from batch to batch, so that layouts must too.
fn words(rows: usize) -> impl Strategy<Value = ColumnVector> {
    let vector = |(shift, words): (u32, Vec<i64>)| words.iter().map(|word| word >> shift).collect();
    prop_oneof![
        Just(ColumnVector::ZERO),
        (0..64u32, prop::collection::vec(any::<i64>(), rows)).prop_map(vector)
    ]
}

fn batch() -> impl Strategy<Value = (u32, ColumnarBatch)> {
    (1..600usize).prop_flat_map(|rows| {
        let strings =
            prop::option::of(prop::collection::vec(prop::collection::vec(any::<u8>(), 0..40), rows));
        (0..3u32, words(rows), words(rows), prop::option::of(words(rows)), strings).prop_map(
            move |(kind, a, b, c, strings)| {
                let strings = strings.map_or(ColumnVector::ZERO, |strings| {
                    ColumnVector::strings(strings.iter().map(Vec::as_slice))
                });
                (kind, ColumnarBatch { rows, vectors: vec![a, b.clone(), c.unwrap_or(b), strings] })
            },
        )
    })
}

/// Gives the run, and what each of its buckets should hold. RecordKind 0 is routed by its first vector alone.
fn write(
    folder: &Path,
    batches: &[(u32, ColumnarBatch)],
    buckets: &Buckets,
    memory: usize,
    compresses: bool,
) -> (Run, BTreeMap<u32, Vec<Record>>) {
    let mut buffer = HashPartitioner::new(
        buckets.clone(),
        32 << 10,
        Codebook { uses_classes: compresses, ..Codebook::default() },
    );
    let mut writer = RunWriter::local(
        folder.join("run"),
        ChecksumSeed::new(JobId(1), ATTEMPT),
        buckets.clone(),
        RunMemory::new(memory),
    )
    .with_sorted_blocks(compresses);
    let (mut expected, mut hashes) = (BTreeMap::<u32, Vec<Record>>::new(), Vec::new());
    for (kind, batch) in batches {
        let routing = if *kind == 0 { &batch.vectors[..1] } else { &batch.vectors };
        hash_vectors(routing, batch.rows, (*kind).into(), &mut hashes);
        writer.add(&mut buffer, RecordKindId(*kind), batch, &hashes).unwrap();
        for (record, &hash) in records(RecordKindId(*kind), batch).into_iter().zip(&hashes) {
            expected.entry(buckets.bucket_of(hash)).or_default().push(record);
        }
    }
    writer.spill(&mut buffer).unwrap();
    (writer.finish(), expected)
}

fn read(run: &Run, bucket: u32, max_rows: usize) -> Result<Vec<Record>, TaskError> {
    let (mut found, mut decoder) = (Vec::new(), RowDecoder::new(max_rows, 4 << 10));
    let mut keep = |kind, batch: ColumnarBatch| {
        found.extend(records(kind, &batch));
        Ok(())
    };
    run.read(&(bucket..bucket + 1), &Codebook::default(), |block| decoder.feed(block, &mut keep))?;
    decoder.flush(&mut keep)?;
    found.sort();
    Ok(found)
}

fn sample() -> Vec<(u32, ColumnarBatch)> {
    let vectors = vec![
        (0..300).collect(),
        (0..300).map(|n| n * n).collect(),
        ColumnVector::Constant(7),
        ColumnVector::ZERO,
    ];
    vec![(0, ColumnarBatch { rows: 300, vectors })]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn records_come_back_from_their_buckets(
        batches in prop::collection::vec(batch(), 1..12),
        buckets in prop_oneof![1..4u32, 1..20u32],
        compresses: bool,
        memory in prop::sample::select(vec![0, 100_000, 100_000_000]),
        max_rows in 1..500usize,
    ) {
        let folder = tempfile::tempdir().unwrap();
        let (run, mut expected) = write(folder.path(), &batches, &Buckets::all(buckets), memory, compresses);
        for bucket in 0..buckets {
            let mut expected = expected.remove(&bucket).unwrap_or_default();
            expected.sort();
            prop_assert_eq!(read(&run, bucket, max_rows).unwrap(), expected);
        }
        drop(run);
        prop_assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}

#[test]
fn small_buckets_are_restored_although_their_lists_take_much_of_the_buffer() {
    let folder = tempfile::tempdir().unwrap();
    let rows = || (0..100_000i64).map(|n| n.wrapping_mul(0x1234_5678_9abc_def1)).collect();
    let batch = ColumnarBatch { rows: 100_000, vectors: vec![rows(), rows(), rows(), ColumnVector::ZERO] };
    let batches = Vec::from_iter(batch.chunks(500).map(|part| (0, part)));
    let (run, expected) = write(folder.path(), &batches, &Buckets::all(16), 0, false);
    let mut buffer = HashPartitioner::new(Buckets::all(20_000), 1 << 20, Codebook::default()).buffer;
    let mut found = Vec::new();
    run.restore_in_spans(&Codebook::default(), &mut buffer, |span, restored| {
        for bucket in span {
            let (mut rows, mut decoder) = (0, RowDecoder::new(500, 4 << 10));
            let mut count = |_, batch: ColumnarBatch| {
                rows += batch.rows;
                Ok(())
            };
            let mut blocks = restored.expect("each bucket fits by itself").blocks(bucket);
            blocks.try_for_each(|block| decoder.feed(block, &mut count))?;
            decoder.flush(&mut count)?;
            found.push((bucket, rows));
        }
        Ok(())
    })
    .unwrap();
    assert_eq!(found, Vec::from_iter(expected.into_iter().map(|(bucket, rows)| (bucket, rows.len()))));
}

#[test]
fn any_flipped_bit_is_noticed() {
    let folder = tempfile::tempdir().unwrap();
    let (run, _) = write(folder.path(), &sample(), &Buckets::all(2), 0, true);
    let path = folder.path().join("run");
    let intact = std::fs::read(&path).unwrap();
    // The index of two buckets, and its checksum, follow the blocks.
    for at in 0..run.bytes() as usize + 16 {
        let mut damaged = intact.clone();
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
    let count = |size: usize, checksum_seed, buckets| {
        let (mut reader, mut blocks) = (BlockReader::new(1 << 20, Codebook::default()), 0);
        for mut piece in buffer[..run.bytes() as usize].chunks(size) {
            while reader.next(&mut piece, checksum_seed, &buckets)?.is_some() {
                blocks += 1;
            }
        }
        reader.end().map(|()| blocks)
    };
    assert!((1..400).all(|size| count(size, run.checksum_seed, 0..4) == Ok(4)));
    assert!(count(100, ChecksumSeed::new(JobId(2), ATTEMPT), 0..4).is_err());
    assert!(count(100, run.checksum_seed, 0..3).is_err());
}
