//! Files from the `parquet` crate's writer, in every layout that it has.

use std::fs::{self, File};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use ::parquet::arrow::ArrowWriter;
use ::parquet::basic::{Compression, Encoding, ZstdLevel};
use ::parquet::file::properties::{WriterProperties, WriterPropertiesBuilder, WriterVersion};
use arrow::array::*;
use arrow::compute::{cast, nullif};
use arrow::datatypes::{DataType, Int32Type, Schema, TimeUnit};
use rand::prelude::*;
use tidewater_datasource::{
    FileOpener, PathOpener, ReadAt, ResultWriter, RowFilter, ScanOutput, build_input, cast_to_schema,
    resolve_table, scan,
};
use tidewater_types::{ByteCount, InputFile, InputSplits, TaskError};

use crate::parquet_writers::edit_row_groups;
use crate::{MEMORY, batches, check_refused, read};

fn write(path: &Path, rows: &RecordBatch, properties: WriterPropertiesBuilder) {
    let mut writer =
        ArrowWriter::try_new(File::create(path).unwrap(), rows.schema(), Some(properties.build())).unwrap();
    writer.write(rows).unwrap();
    writer.close().unwrap();
}

fn table(columns: impl IntoIterator<Item = ArrayRef>) -> RecordBatch {
    let named = columns.into_iter().enumerate().map(|(index, column)| (format!("c{index}"), column, true));
    RecordBatch::try_from_iter_with_nullable(named).unwrap()
}

/// A type, and the encodings other than plain and dictionary that it can have.
fn data_types() -> Vec<(DataType, &'static [Encoding])> {
    use DataType::*;
    let integer = &[Encoding::DELTA_BINARY_PACKED, Encoding::BYTE_STREAM_SPLIT][..];
    let bytes = &[Encoding::DELTA_LENGTH_BYTE_ARRAY, Encoding::DELTA_BYTE_ARRAY][..];
    let fixed = &[Encoding::DELTA_BYTE_ARRAY, Encoding::BYTE_STREAM_SPLIT][..];
    let integers = [
        Int8,
        UInt8,
        Int16,
        UInt16,
        Int32,
        UInt32,
        Int64,
        UInt64,
        Date32,
        Decimal128(9, 2),
        Decimal128(18, 3),
    ];
    let times = [Time64(TimeUnit::Microsecond), Timestamp(TimeUnit::Nanosecond, None)];
    (integers.into_iter().chain(times).map(|data_type| (data_type, integer)))
        .chain([Float32, Float64].map(|data_type| (data_type, &integer[1..])))
        .chain([(Utf8, bytes), (Binary, bytes), (Decimal128(30, 4), fixed), (Boolean, &[Encoding::RLE][..])])
        .collect()
}

fn random_column(data_type: &DataType, rows: usize, random: &mut StdRng) -> ArrayRef {
    let (shift, stay) = (random.random_range(0..64), *[0.0, 0.5, 0.99].choose(random).unwrap());
    let mut last = 0;
    let numbers = Int64Array::from_iter_values((0..rows).map(|_| {
        last = if random.random_bool(stay) { last } else { random.random::<i64>() >> shift };
        last
    }));
    let values: ArrayRef = match data_type {
        DataType::Utf8 | DataType::Binary => {
            let text = |&number: &i64| format!("é{number}").repeat(number as usize % 4);
            Arc::new(StringArray::from_iter_values(numbers.values().iter().map(text)))
        }
        DataType::Date32 => cast(&numbers, &DataType::Int32).unwrap(),
        _ => Arc::new(numbers),
    };
    let share = *[0.0, 0.0, 0.02, 0.6, 1.0].choose(random).unwrap();
    let nulls: BooleanArray = (0..rows).map(|_| Some(random.random_bool(share))).collect();
    nullif(&cast(&values, data_type).unwrap(), &nulls).unwrap()
}

fn random_file(path: &Path, max_rows: usize, random: &mut StdRng) -> RecordBatch {
    let codecs = [
        Compression::UNCOMPRESSED,
        Compression::SNAPPY,
        Compression::SNAPPY,
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
        Compression::ZSTD(Default::default()),
        Compression::LZ4,
        Compression::LZ4_RAW,
    ];
    let rows = random.random_range(0..max_rows);
    let mut properties = WriterProperties::builder()
        .set_compression(*codecs.choose(random).unwrap())
        .set_writer_version(if random.random() {
            WriterVersion::PARQUET_1_0
        } else {
            WriterVersion::PARQUET_2_0
        })
        .set_max_row_group_row_count(Some(1 + rows / *[1, 3, 40].choose(random).unwrap()))
        .set_write_batch_size(random.random_range(50..1000))
        .set_data_page_row_count_limit(usize::MAX)
        .set_data_page_size_limit(1 << random.random_range(8..24))
        .set_dictionary_page_size_limit(1 << random.random_range(8..22));
    let (data_types, mut columns) = (data_types(), Vec::new());
    for index in 0..random.random_range(1..6) {
        let (data_type, encodings) = data_types.choose(random).unwrap();
        let encoding = if random.random() { Encoding::PLAIN } else { *encodings.choose(random).unwrap() };
        properties = properties
            .set_column_encoding(format!("c{index}").into(), encoding)
            .set_column_dictionary_enabled(format!("c{index}").into(), random.random_bool(0.4));
        let column = random_column(data_type, rows, random);
        let is_optional = column.null_count() > 0 || random.random();
        columns.push((format!("c{index}"), column, is_optional));
    }
    let rows = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
    write(path, &rows, properties);
    rows
}

#[test]
fn random_files_round_trip_with_any_split_size() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let written = random_file(&path, if seed % 4 == 0 { 120_000 } else { 3_000 }, &mut random);
        let split_size = fs::metadata(&path).unwrap().len() / random.random_range(1..9);
        assert!(read(&path, split_size).columns() == written.columns(), "seed {seed}");
    }
}

#[test]
fn columns_stay_aligned_whichever_batches_a_filter_rejects() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let mut skipped_rows = 0;
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let written = random_file(&path, if seed % 2 == 0 { 120_000 } else { 3_000 }, &mut random);
        let source = resolve_table(path.to_str().unwrap()).unwrap();
        let input = build_input(&source, ByteCount::mib(1024), &PathOpener).unwrap();
        let whole = InputSplits::new(&input).get(&input, 0);
        let mut scan = scan(&input, whole, source.schema.clone(), MEMORY, Arc::new(PathOpener));
        let reads = Vec::from_iter((0..written.num_columns()).map(|_| random.random_bool(0.4)));
        let share_kept = *[0.03, 0.5].choose(&mut random).unwrap();
        let mut position = 0;
        loop {
            let is_kept = random.random_bool(share_kept);
            let may_keep_any = move |rows: usize, columns: &[Option<ArrayRef>], written: &RecordBatch| {
                for (column, expected) in columns.iter().zip(written.slice(position, rows).columns()) {
                    let column = column.as_ref().map(|column| cast(column, expected.data_type()).unwrap());
                    assert!(column.is_none_or(|column| *column == **expected), "seed {seed}");
                }
                is_kept
            };
            let filter = RowFilter {
                reads: &reads,
                may_keep_any: &|rows, columns| may_keep_any(rows, columns, &written),
            };
            position += match scan.next_filtered(Some(filter)).map(Result::unwrap) {
                None => break,
                Some(ScanOutput::Skipped(rows)) => {
                    assert!(!is_kept, "seed {seed}");
                    skipped_rows += rows;
                    rows
                }
                Some(ScanOutput::Rows(batch)) => {
                    let expected = written.slice(position, batch.num_rows());
                    assert!(
                        cast_to_schema(&batch, &source.schema).unwrap().columns() == expected.columns(),
                        "seed {seed}"
                    );
                    batch.num_rows()
                }
            };
        }
        assert_eq!(position, written.num_rows(), "seed {seed}");
    }
    assert!(skipped_rows > 1_000_000);
}

/// An opener that returns the same bytes for every file.
#[derive(Clone)]
struct InMemory(Vec<u8>);

impl FileOpener for InMemory {
    fn open(&self, _: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        Ok(Arc::new(self.clone()))
    }
}

impl ReadAt for InMemory {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let bytes = &self.0[bytes.start as usize..bytes.end as usize];
        buffer[..bytes.len()].copy_from_slice(bytes);
        Ok(0..bytes.len())
    }
}

#[test]
#[cfg_attr(not(feature = "slow-tests"), ignore = "in the full tier")]
fn damage_gives_an_error_that_names_the_file_and_never_a_panic() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("damaged.parquet");
    let seeds = std::env::var("TIDEWATER_DAMAGE_SEEDS").map_or(100, |seeds| seeds.parse().unwrap());
    for seed in 0..seeds {
        let mut random = StdRng::seed_from_u64(seed);
        random_file(&path, 300, &mut random);
        let (sound, source) = (fs::read(&path).unwrap(), resolve_table(path.to_str().unwrap()).unwrap());
        let input = build_input(&source, ByteCount::mib(1), &PathOpener).unwrap();
        for _ in 0..200 {
            let mut bytes = sound.clone();
            for _ in 0..random.random_range(1..5) {
                let byte = bytes.choose_mut(&mut random).unwrap();
                *byte =
                    *[0, 0xFF, 0x7F, *byte ^ 1, *byte ^ 0x80, random.random()].choose(&mut random).unwrap();
            }
            let whole = InputSplits::new(&input).get(&input, 0);
            for batch in scan(&input, whole, source.schema.clone(), MEMORY, Arc::new(InMemory(bytes))) {
                match batch {
                    Ok(batch) => {
                        batch.columns().iter().for_each(|one| one.to_data().validate_full().unwrap())
                    }
                    Err(TaskError::Fatal(failure)) if failure.message.contains("damaged.parquet") => {}
                    Err(other) => panic!("seed {seed}: {other}"),
                }
            }
        }
        fs::write(&path, &sound[..random.random_range(0..sound.len())]).unwrap();
        check_refused(&path, &["damaged.parquet", "corrupt or truncated"]);
    }
}

fn one_page_each(codec: Compression) -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_compression(codec)
        .set_max_row_group_row_count(None)
        .set_data_page_row_count_limit(usize::MAX)
        .set_data_page_size_limit(1 << 30)
        .set_dictionary_page_size_limit(1 << 30)
}

#[test]
fn pages_and_dictionaries_may_be_larger_than_memory() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let numbers = || (0..1_000_000).map(|row: i64| row.wrapping_mul(0x2545_F491_4F6C_DD1D));
    let texts = StringArray::from_iter_values(numbers().map(|number| (number >> 20).to_string()));
    let rows = table([Arc::new(Int64Array::from_iter_values(numbers())) as ArrayRef, Arc::new(texts)]);
    for (codec, has_dictionary) in
        [(Compression::SNAPPY, true), (Compression::ZSTD(Default::default()), false)]
    {
        write(&path, &rows, one_page_each(codec).set_dictionary_enabled(has_dictionary));
        assert!(read(&path, 1 << 20) == rows);
    }
}

#[test]
fn an_lz4_page_may_be_larger_than_memory() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let numbers = (0..1_000_000).map(|row: i64| (row / 3).wrapping_mul(0x2545_F491_4F6C_DD1D));
    let rows = table([Arc::new(Int64Array::from_iter_values(numbers)) as ArrayRef]);
    for codec in [Compression::LZ4, Compression::LZ4_RAW] {
        write(&path, &rows, one_page_each(codec).set_dictionary_enabled(false));
        assert!(read(&path, 1 << 30) == rows);
    }
    // fastparquet gives raw blocks the number of Hadoop's codec.
    edit_row_groups(&path, |row_groups| {
        let chunk = &mut row_groups[0].columns_mut()[0];
        *chunk = chunk.clone().into_builder().set_compression(Compression::LZ4).build().unwrap();
    });
    assert!(read(&path, 1 << 30) == rows);
}

#[test]
fn a_large_window_that_is_first_needed_within_a_row_group_loses_and_repeats_no_row() {
    const ROW_GROUP: usize = 100_000;
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    // The keys' dictionary takes memory. The texts' pages are small until the middle of the second row
    // group, and then need zstd's window of 4 MiB.
    let keys = Int64Array::from_iter_values(0..3 * ROW_GROUP as i64);
    let text = |row: usize| row.to_string().repeat(if row < ROW_GROUP * 3 / 2 { 1 } else { 30 });
    let texts = StringArray::from_iter_values((0..keys.len()).map(text));
    let rows = table([Arc::new(keys) as ArrayRef, Arc::new(texts)]);
    let properties = one_page_each(Compression::ZSTD(ZstdLevel::try_new(9).unwrap()))
        .set_max_row_group_row_count(Some(ROW_GROUP))
        .set_write_batch_size(1000)
        .set_data_page_row_count_limit(ROW_GROUP / 4)
        .set_column_dictionary_enabled("c1".into(), false);
    write(&path, &rows, properties);
    assert!(read(&path, 1 << 30) == rows);
}

#[test]
fn the_pages_of_the_first_columns_leave_room_for_those_of_the_last() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let rows = table(vec![Arc::new(Int64Array::from_iter_values(0..60_000)) as ArrayRef; 40]);
    write(&path, &rows, one_page_each(Compression::ZSTD(Default::default())).set_dictionary_enabled(false));
    assert!(read(&path, 1 << 30) == rows);
}

#[test]
fn wide_values_make_short_batches_and_one_that_cannot_fit_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("wide.parquet");
    let wide = |lengths: &[usize]| {
        let texts = StringArray::from_iter_values(lengths.iter().map(|&length| "x".repeat(length)));
        let numbers = Int32Array::from_iter_values(0..lengths.len() as i32);
        table([Arc::new(numbers) as ArrayRef, Arc::new(texts)])
    };
    let rows = wide(&[vec![100_000; 200], vec![5; 9_000], vec![2_000_000]].concat());
    for has_dictionary in [false, true] {
        write(&path, &rows, one_page_each(Compression::SNAPPY).set_dictionary_enabled(has_dictionary));
        assert!(read(&path, 1 << 30) == rows);
        for batch in batches(&path, 1 << 30).unwrap() {
            let texts = cast(batch.column(1), &DataType::Utf8).unwrap();
            assert!(texts.as_string::<i32>().iter().flatten().map(str::len).sum::<usize>() < 2_500_000);
        }
        write(
            &path,
            &wide(&[5, 20_000_000]),
            one_page_each(Compression::SNAPPY).set_dictionary_enabled(has_dictionary),
        );
        check_refused(&path, &["wide.parquet", "column \"c1\"", "a single value of 19.1 MiB is too large"]);
    }
}

#[test]
fn a_dictionary_is_shared_by_its_batches_and_decimals_stay_narrow() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let texts = StringArray::from_iter_values((0..10_000).map(|row| ["a", "b"][row % 2]));
    let money = Decimal128Array::from_iter_values(0..10_000).with_precision_and_scale(12, 2).unwrap();
    write(&path, &table([Arc::new(texts) as ArrayRef, Arc::new(money)]), WriterProperties::builder());
    let batches = batches(&path, 1 << 30).unwrap();
    let values = |batch: usize| batches[batch].column(0).as_dictionary::<Int32Type>().values();
    assert!(Arc::ptr_eq(values(0), values(1)));
    assert_eq!(
        (batches[0].num_rows(), batches[0].column(1).data_type()),
        (4096, &DataType::Decimal64(12, 2))
    );
}

#[test]
fn reads_only_the_columns_asked_for_beside_nested_ones_or_none_at_all() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let lists =
        ListArray::from_iter_primitive::<Int32Type, _, _>((0..9_000).map(|row| Some([Some(row), None])));
    let numbers: ArrayRef = Arc::new(Int32Array::from_iter_values(0..9_000));
    write(&path, &table([Arc::new(lists) as ArrayRef, numbers.clone()]), WriterProperties::builder());
    let source = resolve_table(path.to_str().unwrap()).unwrap();
    let input = build_input(&source, ByteCount::mib(1), &PathOpener).unwrap();
    let columns = |schema: Schema| {
        scan(&input, InputSplits::new(&input).get(&input, 0), schema.into(), MEMORY, Arc::new(PathOpener))
    };
    assert_eq!(columns(Schema::empty()).map(|batch| batch.unwrap().num_rows()).sum::<usize>(), 9_000);
    assert_eq!(
        columns(source.schema.project(&[1]).unwrap()).next().unwrap().unwrap().column(0),
        &numbers.slice(0, 4096)
    );
}

#[test]
fn a_result_is_read_back_with_the_types_of_its_table() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    let mut random = StdRng::seed_from_u64(0);
    let zoned = DataType::Timestamp(TimeUnit::Microsecond, Some("+02:00".into()));
    let seconds = Arc::new(TimestampSecondArray::from_iter_values(0..60_000)) as ArrayRef;
    let data_types = data_types()
        .into_iter()
        .map(|(data_type, _)| data_type)
        .chain([DataType::Duration(TimeUnit::Second)]);
    let columns: Vec<_> =
        data_types.map(|data_type| random_column(&data_type, 60_000, &mut random)).collect();
    let others = [cast(&seconds, &zoned).unwrap(), seconds, new_null_array(&DataType::Null, 60_000)];
    let rows = table(columns.into_iter().chain(others));
    let mut writer = ResultWriter::new(File::create(&path).unwrap(), rows.schema(), 1 << 20).unwrap();
    writer.write(&rows).unwrap();
    writer.finish().unwrap();

    let input =
        build_input(&resolve_table(path.to_str().unwrap()).unwrap(), ByteCount::mib(1024), &PathOpener)
            .unwrap();
    let schema =
        tidewater_datasource::decode_schema(&tidewater_datasource::encode_schema(&rows.schema())).unwrap();
    let batches =
        scan(&input, InputSplits::new(&input).get(&input, 0), schema.clone(), MEMORY, Arc::new(PathOpener));
    let batches: Vec<_> = batches.map(|batch| cast_to_schema(&batch.unwrap(), &schema).unwrap()).collect();
    assert!(arrow::compute::concat_batches(&schema, &batches).unwrap() == rows);
}

#[test]
fn a_snappy_page_may_refer_back_past_a_block() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    // Noise is stored as one literal a block. The last block's becomes a copy from the page's start.
    // No size changes: a copy with a four-byte offset is as long as a literal of four bytes.
    let mut random = StdRng::seed_from_u64(0);
    let mut numbers: Vec<i32> = (0..=2 * 16_384).map(|_| random.random()).collect();
    let rows = |numbers: &[i32]| {
        RecordBatch::try_from_iter([("c0", Arc::new(Int32Array::from(numbers.to_vec())) as ArrayRef)])
            .unwrap()
    };
    write(&path, &rows(&numbers), one_page_each(Compression::SNAPPY).set_dictionary_enabled(false));
    let mut bytes = fs::read(&path).unwrap();
    let literal = [&[3 << 2], &numbers[2 * 16_384].to_le_bytes()[..]].concat();
    let at = bytes.windows(5).position(|five| five == literal).unwrap();
    bytes[at..at + 5].copy_from_slice(&[3 << 2 | 3, 0, 0, 2, 0]);
    fs::write(&path, bytes).unwrap();
    numbers[2 * 16_384] = numbers[0];
    assert!(read(&path, 1 << 30).columns() == rows(&numbers).columns());
}

#[test]
fn dictionaries_on_disk_are_read_in_any_order() {
    let folder = tempfile::tempdir().unwrap();
    let (path, mut random) = (folder.path().join("a.parquet"), StdRng::seed_from_u64(0));
    let mut number = |_| random.random_bool(0.9).then(|| random.random_range(0..900_000));
    let numbers: Int64Array = (0..1_200_000).map(&mut number).collect();
    let text = |number: i64| number.to_string().repeat(number as usize % 5);
    let strings: StringArray = numbers.iter().map(|number| number.map(text)).collect();
    let rows = table([Arc::new(numbers) as ArrayRef, Arc::new(strings)]);
    write(&path, &rows, one_page_each(Compression::SNAPPY));
    assert!(read(&path, 1 << 30).columns() == rows.columns());
}
