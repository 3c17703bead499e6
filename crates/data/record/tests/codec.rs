//! Tests that every encoded record comes back from the right bucket, and takes about the expected number of bytes.

use std::collections::BTreeMap;
use std::rc::Rc;

use proptest::prelude::*;
use tidewater_record::{
    BATCH_BYTES, BlockCodec, BucketBuffer, Buckets, Codebook, ColumnVector, ColumnarBatch, HashPartitioner,
    Preset, PresetFields, RecordKindId, RowBlock, RowDecoder, RowLayout, hash_vectors,
};
use tidewater_types::TaskError;

const KIND: RecordKindId = RecordKindId(1);
const SEED: u64 = 7;
/// The ranks of a skewed key's common words.
const COMMON: [i64; 5] = [0, 1, 2, 3, 4];

/// A bucket, the words, and the last vector's string.
type Record = (u32, Vec<i64>, Vec<u8>);

/// A block as it would be sent: its bucket, and its serialized layout followed by its rows.
type Sent = (u32, Vec<u8>);

/// The first two vectors route a record.
fn codebook(sample: &[ColumnarBatch], uses_classes: bool) -> Codebook {
    let fields = PresetFields::learn(sample, 0..2, uses_classes);
    let presets = fields.iter().filter_map(|fields| Preset::new(fields, 0..2, SEED));
    Codebook { presets: presets.map(|preset| (KIND, preset.into())).collect(), uses_classes }
}

/// The same with rows of words.
fn word_codebook(sample: &[ColumnarBatch], uses_classes: bool) -> Codebook {
    let fields = PresetFields::learn(sample, 0..2, uses_classes);
    let presets = fields.iter().filter_map(|fields| Preset::new(fields, 0..2, SEED));
    Codebook { presets: presets.map(|preset| (KIND, preset.in_words().into())).collect(), uses_classes }
}

fn hashes(batch: &ColumnarBatch, codebook: &Codebook) -> Vec<u64> {
    let mut hashes = Vec::new();
    match codebook.preset(KIND) {
        Some(preset) => preset.hash(batch, &mut hashes),
        None => hash_vectors(&batch.vectors[..2], batch.rows, SEED, &mut hashes),
    }
    hashes
}

fn records(batch: &ColumnarBatch, buckets: impl Iterator<Item = u32>) -> Vec<Record> {
    let (strings, words) = batch.vectors.split_last().unwrap();
    let words: Vec<_> = words.iter().map(|vector| vector.words(batch.rows)).collect();
    let record = |(row, bucket)| {
        (bucket, words.iter().map(|vector| vector[row]).collect(), strings.string(row).into())
    };
    (0..batch.rows).zip(buckets).map(record).collect()
}

/// Joins neighbouring blocks with the same layout, as a run's writer does.
fn spill(buffer: &BucketBuffer, sent: &mut Vec<Sent>) -> Result<(), TaskError> {
    for bucket in buffer.buckets().span.clone() {
        for same in Vec::from_iter(buffer.blocks(bucket)).chunk_by(|a, b| Rc::ptr_eq(a.layout, b.layout)) {
            let parts = [same[0].layout.serialized()].into_iter().chain(same.iter().map(|block| block.rows));
            sent.push((bucket, parts.flatten().copied().collect()));
        }
    }
    Ok(())
}

fn visit(sent: &[Sent], codebook: &Codebook, mut visit: impl FnMut(RowBlock)) {
    for (bucket, bytes) in sent {
        let layout = Rc::new(RowLayout::parse(bytes, codebook.preset(KIND)).unwrap());
        visit(RowBlock {
            kind: KIND,
            bucket: *bucket,
            layout: &layout,
            rows: &bytes[layout.serialized().len()..],
        });
    }
}

fn map(batches: &[ColumnarBatch], codebook: &Codebook, buckets: u32, memory: usize) -> Vec<Sent> {
    let mut partitioner = HashPartitioner::new(Buckets::all(buckets), memory, codebook.clone());
    let mut sent = Vec::new();
    for batch in batches {
        partitioner.push(KIND, batch, &hashes(batch, codebook), &mut |full| spill(full, &mut sent)).unwrap();
    }
    spill(&partitioner.buffer, &mut sent).unwrap();
    sent
}

/// Also returns the bytes of the blocks that had to be decoded.
fn merge(input: &[Sent], codebook: &Codebook, buckets: u32, memory: usize) -> (Vec<Sent>, usize) {
    let mut partitioner = HashPartitioner::new(Buckets::all(buckets), memory, codebook.clone());
    let mut decoder = RowDecoder::new(500, BATCH_BYTES);
    let mut sent = Vec::new();
    let mut decoded_bytes = 0;
    visit(input, codebook, |block| {
        if !partitioner.forward(block, &mut |full| spill(full, &mut sent)).unwrap() {
            decoded_bytes += block.rows.len();
            let mut push = |id, batch| {
                partitioner.push(id, &batch, &hashes(&batch, codebook), &mut |full| spill(full, &mut sent))
            };
            decoder.feed(block, &mut push).and_then(|()| decoder.flush(&mut push)).unwrap();
        }
    });
    spill(&partitioner.buffer, &mut sent).unwrap();
    (sent, decoded_bytes)
}

/// Sorts and expands each block that has a sorted form. Also returns the bytes that were sent.
fn through_sorter(input: &[Sent], codebook: &Codebook) -> (Vec<Sent>, usize) {
    let mut writer = BlockCodec::default();
    let mut reader = BlockCodec::default();
    let mut output = Vec::new();
    let mut sent_bytes = 0;
    visit(input, codebook, |block| {
        let sorted = writer.pack(block.layout, block.rows);
        sent_bytes += sorted.unwrap_or(block.rows).len();
        let block = sorted.map_or(block, |rows| reader.unpack(RowBlock { rows, ..block }).unwrap());
        output.push((block.bucket, [block.layout.serialized(), block.rows].concat()));
    });
    (output, sent_bytes)
}

/// Checks that the blocks hold just the records of the batches, each in its bucket.
fn check(sent: &[Sent], codebook: &Codebook, buckets: u32, max_rows: usize, batches: &[ColumnarBatch]) {
    let mut by_bucket = BTreeMap::<u32, Vec<Sent>>::new();
    sent.iter().for_each(|block| by_bucket.entry(block.0).or_default().push(block.clone()));
    let mut found = Vec::new();
    for (bucket, blocks) in by_bucket {
        let mut decoder = RowDecoder::new(max_rows, 4 << 10);
        let mut keep = |_, batch: ColumnarBatch| {
            found.extend(records(&batch, std::iter::repeat(bucket)));
            Ok(())
        };
        visit(&blocks, codebook, |block| decoder.feed(block, &mut keep).unwrap());
        decoder.flush(&mut keep).unwrap();
    }
    // Each row is hashed alone, so its bucket must not depend on the rest of its batch.
    let bucket_of = |hash| Buckets::all(buckets).bucket_of(hash);
    let expected = batches
        .iter()
        .flat_map(|batch| records(batch, batch.chunks(1).map(|row| bucket_of(hashes(&row, codebook)[0]))));
    let mut expected = Vec::from_iter(expected);
    found.sort();
    expected.sort();
    assert!(found == expected, "{} records came back for {}", found.len(), expected.len());
}

fn random(row: i64, vector: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(&row.to_le_bytes(), vector)
}

/// How the words of one vector are made from the number of their row.
#[derive(Clone, Debug)]
struct Distribution {
    kind: u8,
    base: i64,
    step: i64,
    bits: u32,
    /// One row in this many is an outlier, which may be any word.
    outlier_period: u64,
}

impl Distribution {
    fn word(&self, row: i64, vector: u64) -> i64 {
        let draw = random(row, vector);
        let uniform = draw.unbounded_shr(64 - self.bits) as i64;
        let number = match self.kind {
            _ if random(row, !vector).is_multiple_of(self.outlier_period) => {
                return draw as i64 >> (draw % 64);
            }
            0 => return 0,
            1 => 0,
            2 => uniform,
            3 => (uniform as u64 >> (draw % 64)) as i64,
            4 => (row << (self.bits % 16)) + (draw % 200) as i64,
            5 => -row * 3,
            _ if !draw.is_multiple_of(4) => return COMMON[draw as usize % COMMON.len()],
            _ => uniform,
        };
        self.base.wrapping_add(number.wrapping_mul(self.step))
    }
}

fn distribution() -> impl Strategy<Value = Distribution> {
    let steps = prop::sample::select(vec![1i64, 1, 1, 3, 1000, 1 << 40, i64::MIN]);
    let periods = prop::sample::select(vec![u64::MAX, u64::MAX, u64::MAX, 2000, 300, 10]);
    let bits = prop_oneof![0..=64u32, Just(64)];
    (0..7u8, any::<i64>(), 0..64u32, steps, bits, periods).prop_map(
        |(kind, base, shift, step, bits, outlier_period)| Distribution {
            kind,
            base: base >> shift,
            step,
            bits,
            outlier_period,
        },
    )
}

/// The distributions' vectors are followed by an alias of the last one, and by a string in one row of
/// `string_period`.
fn batch(distributions: &[Distribution], first: i64, rows: usize, string_period: u64) -> ColumnarBatch {
    let numbers = || first..first + rows as i64;
    let vector = |(vector, distribution): (u64, &Distribution)| match Vec::from_iter(
        numbers().map(|row| distribution.word(row, vector)),
    ) {
        words if first % 2 == 0 && words.iter().all(|&word| word == words[0]) => {
            ColumnVector::Constant(words[0])
        }
        words => ColumnVector::Words(words.into()),
    };
    let mut vectors: Vec<_> = (0..).zip(distributions).map(vector).collect();
    vectors.push(vectors[vectors.len() - 1].clone());
    let length = |row| if random(row, 98).is_multiple_of(string_period) { random(row, 99) % 70 } else { 0 };
    let strings: Vec<_> = numbers().map(|row| vec![row as u8; length(row) as usize]).collect();
    let are_empty = strings.iter().all(Vec::is_empty);
    vectors.push(if are_empty {
        ColumnVector::ZERO
    } else {
        ColumnVector::strings(strings.iter().map(Vec::as_slice))
    });
    ColumnarBatch { rows, vectors }
}

const fn plain(kind: u8, bits: u32) -> Distribution {
    Distribution { kind, base: 0, step: 1, bits, outlier_period: u64::MAX }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(600))]

    #[test]
    fn records_come_back_from_their_buckets_before_and_after_a_merge(
        mut distributions in prop::collection::vec(distribution(), 3..16),
        has_one_routing_vector: bool,
        places in prop::collection::vec((prop_oneof![0..3000i64, 0..1i64 << 24], 1..700usize), 1..8),
        sampled in 0..8usize,
        string_period in prop::sample::select(vec![u64::MAX, u64::MAX, 200, 1]),
        (uses_classes, sorts_blocks, has_words) in any::<(bool, bool, bool)>(),
        (buckets, finer) in (prop_oneof![1..3u32, 1..20u32], 1..5u32),
        max_rows in 1..500usize,
    ) {
        if has_one_routing_vector {
            distributions[1] = plain(0, 0);
        }
        let batches: Vec<_> = places.iter().map(|&(first, rows)| batch(&distributions, first, rows, string_period)).collect();
        let codebook = if has_words { word_codebook } else { codebook }(&batches[..sampled.min(batches.len())], uses_classes);
        let mapped = map(&batches, &codebook, buckets, 32 << 10);
        let mapped = if sorts_blocks { through_sorter(&mapped, &codebook).0 } else { mapped };
        check(&mapped, &codebook, buckets, max_rows, &batches);
        for buckets in [buckets * finer, finer] {
            let (merged, _) = merge(&mapped, &codebook, buckets, 32 << 10);
            check(&merged, &codebook, buckets, max_rows, &batches);
        }
    }
}

/// Random ids, a key with common words, a skewed amount, and a time that rises. Fields of fixed width would take 24 bytes.
const SCANS: [Distribution; 5] =
    [plain(2, 64), plain(0, 0), plain(6, 40), plain(3, 30), Distribution { step: 1000, ..plain(4, 0) }];

fn scans(
    distributions: &[Distribution],
    batches: impl Iterator<Item = i64>,
    string_period: u64,
) -> Vec<ColumnarBatch> {
    batches.map(|number| batch(distributions, number * 2000, 2000, string_period)).collect()
}

fn row_bytes(sent: &[Sent], batches: &[ColumnarBatch]) -> f64 {
    let bytes: usize = sent.iter().map(|(_, bytes)| bytes.len()).sum();
    bytes as f64 / batches.iter().map(|batch| batch.rows).sum::<usize>() as f64
}

#[test]
fn a_preset_drops_the_bits_of_the_bucket_of_common_words_and_of_the_time_of_day() {
    let codebook = codebook(&scans(&SCANS, (0..8).map(|n| n << 20), u64::MAX), true);
    let batches = scans(&SCANS, 3 << 20..(3 << 20) + 50, u64::MAX);
    let mapped = map(&batches, &codebook, 64, 4 << 20);
    check(&mapped, &codebook, 64, 2048, &batches);
    assert!(row_bytes(&mapped, &batches) < 14.6, "{}", row_bytes(&mapped, &batches));
    let (merged, decoded_bytes) = merge(&mapped, &codebook, 256, 4 << 20);
    check(&merged, &codebook, 256, 2048, &batches);
    assert_eq!(decoded_bytes, 0);
}

#[test]
fn a_preset_drops_the_bits_of_the_bucket_wherever_the_id_is_and_however_many_words_it_has() {
    for (id, id_bytes) in [([plain(0, 0), plain(2, 64)], 8.0), ([plain(2, 64), plain(2, 64)], 16.0)] {
        let batches = scans(&[id[0].clone(), id[1].clone(), plain(2, 8)], 0..50, u64::MAX);
        let codebook = codebook(&batches[..8], true);
        let mapped = map(&batches, &codebook, 256, 4 << 20);
        assert!(row_bytes(&mapped, &batches) < id_bytes + 0.1, "{}", row_bytes(&mapped, &batches));
        let (merged, decoded_bytes) = merge(&mapped, &codebook, 512, 4 << 20);
        check(&merged, &codebook, 512, 2048, &batches);
        assert_eq!(decoded_bytes, 0);
    }
}

#[test]
fn the_blocks_of_a_bucket_can_be_gathered_together() {
    let batches = scans(&SCANS.map(|it| Distribution { outlier_period: 500, ..it }), 0..5, 300);
    let codebook = codebook(&batches[..1], true);
    let mut partitioner = HashPartitioner::new(Buckets::all(16), 1 << 20, codebook.clone());
    for batch in &batches {
        partitioner.push(KIND, batch, &hashes(batch, &codebook), &mut |_| panic!("there is room")).unwrap();
    }
    let sorted = |batches: &[ColumnarBatch]| {
        let mut all = Vec::from_iter(batches.iter().flat_map(|batch| records(batch, std::iter::repeat(0))));
        all.sort();
        all
    };
    for max_rows in [1, 2, 255, 257, 20_000] {
        let mut blocks = Vec::from_iter((0..16).flat_map(|bucket| partitioner.buffer.blocks(bucket)));
        let mut decoder = RowDecoder::new(max_rows, BATCH_BYTES);
        let mut found = Vec::new();
        while !decoder.gather_all(&mut blocks).unwrap() {
            found.extend(decoder.take());
        }
        found.extend(decoder.take());
        assert!(found.iter().all(|batch| batch.rows <= max_rows) && sorted(&found) == sorted(&batches));
    }
}

#[test]
fn sorting_saves_a_byte_of_each_row_with_or_without_a_preset() {
    let batches = scans(&SCANS, 0..50, u64::MAX);
    for sample in [&batches[..], &[]] {
        let codebook = codebook(sample, true);
        let mapped = map(&batches, &codebook, 64, 4 << 20);
        let (expanded, sent_bytes) = through_sorter(&mapped, &codebook);
        check(&expanded, &codebook, 64, 2048, &batches);
        assert!(sent_bytes as f64 / 100_000.0 < row_bytes(&mapped, &batches) - 1.0, "{sent_bytes}");
    }
}

#[test]
fn a_sorted_block_that_is_cut_or_changed_gives_rows_or_an_error() {
    let batches = [batch(&SCANS, 0, 200, u64::MAX)];
    let codebook = codebook(&batches, true);
    let mut sorter = BlockCodec::default();
    visit(&map(&batches, &codebook, 1, 1 << 20), &codebook, |block| {
        let sorted = sorter.pack(block.layout, block.rows).unwrap().to_vec();
        for at in 0..sorted.len() {
            assert!(sorter.unpack(RowBlock { rows: &sorted[..at], ..block }).is_err(), "cut at {at}");
            for byte in [0, 7, 12, 0x55, 0xff] {
                let changed = [&sorted[..at], &[byte], &sorted[at + 1..]].concat();
                let _ = sorter.unpack(RowBlock { rows: &changed, ..block });
            }
        }
    });
}

#[test]
fn columns_are_shorter_than_rows_of_bits_and_store_a_repeated_id_once() {
    let packed_bytes = |batches: &[ColumnarBatch]| {
        let codebook = word_codebook(batches, true);
        let (unpacked, sent_bytes) = through_sorter(&map(batches, &codebook, 32, 8 << 20), &codebook);
        check(&unpacked, &codebook, 32, 2048, batches);
        check(&merge(&unpacked, &codebook, 96, 1 << 20).0, &codebook, 96, 2048, batches);
        sent_bytes as f64 / 100_000.0
    };
    let mut batches = scans(&SCANS, 0..50, u64::MAX);
    let of_bits = row_bytes(&map(&batches, &codebook(&batches, true), 32, 8 << 20), &batches);
    for is_portable in [true, false] {
        tidewater_sys::force_portable_loops(is_portable);
        assert!(packed_bytes(&batches) < of_bits - 1.0, "{} against {of_bits}", packed_bytes(&batches));
    }
    (10..50).for_each(|at| batches[at].vectors[0] = batches[at % 10].vectors[0].clone());
    assert!(packed_bytes(&batches) < of_bits - 5.0, "{} against {of_bits}", packed_bytes(&batches));
}

#[test]
fn only_the_chosen_rows_are_added_whether_or_not_they_fit() {
    let batches = scans(&SCANS.map(|it| Distribution { outlier_period: 500, ..it }), 0..1, 300);
    let is_chosen = Vec::from_iter((0..2000).map(|row| random(row, 50).is_multiple_of(3)));
    let chosen = batches[0].take(&tidewater_record::all_rows_where(&is_chosen, |it| it));
    for codebook in [codebook, word_codebook].map(|learn| learn(&scans(&SCANS, 0..1, u64::MAX), true)) {
        let mut partitioner = HashPartitioner::new(Buckets::all(4), 16 << 10, codebook.clone());
        let (hashes, mut sent) = (hashes(&batches[0], &codebook), Vec::new());
        partitioner
            .push_chosen(KIND, &batches[0], &hashes, &is_chosen, &mut |full| spill(full, &mut sent))
            .unwrap();
        spill(&partitioner.buffer, &mut sent).unwrap();
        check(&sent, &codebook, 4, 2048, std::slice::from_ref(&chosen));
    }
}

#[test]
fn a_block_of_columns_that_is_cut_or_changed_gives_rows_or_an_error() {
    for id_bits in [64, 6] {
        let ids = Distribution { step: 0x1234_5678_9abc_def1, ..plain(2, id_bits) };
        let batches = [batch(&[&[ids], &SCANS[1..]].concat(), 0, 200, u64::MAX)];
        let codebook = word_codebook(&batches, true);
        let mut codec = BlockCodec::default();
        visit(&map(&batches, &codebook, 1, 1 << 20), &codebook, |block| {
            let packed = codec.pack(block.layout, block.rows).unwrap().to_vec();
            for at in 0..packed.len() {
                assert!(codec.unpack(RowBlock { rows: &packed[..at], ..block }).is_err(), "cut at {at}");
                for byte in [0, 1, 63, 64, 0x55, 0xff] {
                    let changed = [&packed[..at], &[byte], &packed[at + 1..]].concat();
                    let _ = codec.unpack(RowBlock { rows: &changed, ..block });
                }
            }
        });
    }
}

#[test]
fn outliers_and_strings_cost_only_their_own_rows_whether_or_not_the_sample_has_any() {
    let with_outliers = SCANS.map(|distribution| Distribution { outlier_period: 5000, ..distribution });
    for (sampled, string_period) in [(&SCANS, u64::MAX), (&with_outliers, 5000)] {
        let codebook = codebook(&scans(sampled, (0..8).map(|n| n << 20), string_period), true);
        let batches = scans(&with_outliers, 3 << 20..(3 << 20) + 50, 5000);
        let mapped = map(&batches, &codebook, 64, 4 << 20);
        assert!(row_bytes(&mapped, &batches) < 14.8, "{}", row_bytes(&mapped, &batches));
        let (merged, decoded_bytes) = merge(&mapped, &codebook, 256, 4 << 20);
        check(&merged, &codebook, 256, 2048, &batches);
        assert!(decoded_bytes < 10_000, "{decoded_bytes}");
    }
}

#[test]
fn a_vector_that_repeats_with_a_short_period_fits_its_preset() {
    let vectors = vec![
        (0..1 << 16).map(|row| random(row, 0) as i64).collect(),
        ColumnVector::ZERO,
        (0..1 << 16).map(|row| row % 64).collect(),
        ColumnVector::ZERO,
    ];
    let batches = [ColumnarBatch { rows: 1 << 16, vectors }];
    let codebook = codebook(&batches, true);
    assert_eq!(merge(&map(&batches, &codebook, 4, 4 << 20), &codebook, 8, 4 << 20).1, 0);
}

#[test]
fn a_fitted_layout_narrows_again_when_its_records_do() {
    let wide = scans(&[plain(2, 20), plain(0, 0), plain(2, 64)], 0..1, u64::MAX);
    let batches = [wide, scans(&[plain(2, 20), plain(0, 0), plain(2, 4)], 1..40, u64::MAX)].concat();
    let codebook = codebook(&[], true);
    let mapped = map(&batches, &codebook, 4, 4 << 20);
    check(&mapped, &codebook, 4, 2048, &batches);
    assert!(row_bytes(&mapped, &batches) < 3.6, "{}", row_bytes(&mapped, &batches));
}

#[test]
fn a_few_strings_do_not_cost_the_other_rows_their_classes() {
    let codebook = codebook(&[], true);
    let [plain, with_strings] = [u64::MAX, 1000].map(|period| {
        let batches = scans(&SCANS, 0..20, period);
        let mapped = map(&batches, &codebook, 4, 4 << 20);
        check(&mapped, &codebook, 4, 2048, &batches);
        row_bytes(&mapped, &batches)
    });
    assert!(with_strings < plain + 0.2, "{with_strings} against {plain}");
}

#[test]
fn a_few_large_numbers_do_not_widen_the_small_ones() {
    let skewed =
        |period: i64| (0..1000).map(|row| if row % period == 0 { row << 30 } else { row % 4 }).collect();
    let batches =
        [ColumnarBatch { rows: 1000, vectors: vec![skewed(50), skewed(51), skewed(52), ColumnVector::ZERO] }];
    let codebook = codebook(&[], true);
    let mapped = map(&batches, &codebook, 1, 1 << 20);
    check(&mapped, &codebook, 1, 2048, &batches);
    assert!(row_bytes(&mapped, &batches) < 2.2, "{}", row_bytes(&mapped, &batches));
}

#[test]
fn wide_records_that_encode_small_do_not_come_back_in_huge_batches() {
    let vectors = [(0..4000).collect()].into_iter().chain((1..1000).map(ColumnVector::Constant)).collect();
    let codebook = Codebook::default();
    let mut check_size = |_, batch: ColumnarBatch| {
        assert!(batch.rows * 8 * batch.vectors.len() <= BATCH_BYTES, "{} rows at once", batch.rows);
        Ok(())
    };
    let mut decoder = RowDecoder::new(4000, BATCH_BYTES);
    let mapped = map(&[ColumnarBatch { rows: 4000, vectors }], &codebook, 1, 1 << 20);
    visit(&mapped, &codebook, |block| decoder.feed(block, &mut check_size).unwrap());
}
