//! Files with the faults and oddities of real writers. Each must give the right answer or be refused.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ::parquet::arrow::ArrowWriter;
use ::parquet::basic::Compression;
use ::parquet::data_type::{
    ByteArray, ByteArrayType, DataType as PhysicalType, Int32Type, Int64Type, Int96, Int96Type,
};
use ::parquet::file::metadata::{
    ColumnChunkMetaData, ParquetMetaDataReader, ParquetMetaDataWriter, RowGroupMetaData,
};
use ::parquet::file::properties::{
    EnabledStatistics, WriterProperties, WriterPropertiesBuilder, WriterVersion,
};
use ::parquet::file::statistics::{Statistics, ValueStatistics};
use ::parquet::file::writer::SerializedFileWriter;
use ::parquet::schema::parser::parse_message_type;
use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use bytes::Bytes;
use tempfile::TempDir;
use tidewater_datasource::{FooterCache, PathOpener, build_input, resolve_table, scan};
use tidewater_types::{ByteCount, InputSplits};

use crate::{MEMORY, check_refused, read};

const WHOLE_FILE: u64 = 1 << 30;

fn scratch() -> (TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("a.parquet");
    (folder, path)
}

fn plain() -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_offset_index_disabled(true)
}

fn write(path: &Path, rows: &RecordBatch, properties: WriterPropertiesBuilder) {
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build())).unwrap();
    writer.write(rows).unwrap();
    fs::write(path, writer.into_inner().unwrap()).unwrap();
}

/// Writes physical values as they are, whether or not they suit the field's logical type.
fn write_physical<T: PhysicalType>(path: &Path, field: &str, values: &[T::T], has_dictionary: bool) {
    let schema = Arc::new(parse_message_type(&format!("message schema {{ required {field}; }}")).unwrap());
    let properties = Arc::new(plain().set_dictionary_enabled(has_dictionary).build());
    let mut file = SerializedFileWriter::new(Vec::new(), schema, properties).unwrap();
    let mut row_group = file.next_row_group().unwrap();
    let mut column = row_group.next_column().unwrap().unwrap();
    column.typed::<T>().write_batch(values, None, None).unwrap();
    column.close().unwrap();
    row_group.close().unwrap();
    fs::write(path, file.into_inner().unwrap()).unwrap();
}

/// Replaces the footer with one that has these changes to its row groups.
pub fn edit_row_groups(path: &Path, edit: impl FnOnce(&mut Vec<RowGroupMetaData>)) {
    let mut bytes = fs::read(path).unwrap();
    let metadata = ParquetMetaDataReader::new().parse_and_finish(&Bytes::from(bytes.clone())).unwrap();
    let mut metadata = metadata.into_builder();
    let mut row_groups = metadata.take_row_groups();
    edit(&mut row_groups);
    let metadata = metadata.set_row_groups(row_groups).build();
    let mut footer = Vec::new();
    ParquetMetaDataWriter::new(&mut footer, &metadata).finish().unwrap();
    bytes.extend(footer);
    fs::write(path, bytes).unwrap();
}

fn set_statistics(chunk: &mut ColumnChunkMetaData, statistics: Statistics) {
    *chunk = chunk.clone().into_builder().set_statistics(statistics).build().unwrap();
}

fn replace_once(path: &Path, old: &[u8], new: &[u8]) {
    let mut bytes = fs::read(path).unwrap();
    let start = bytes.windows(old.len()).position(|window| window == old).expect("the bytes to replace");
    bytes[start..start + old.len()].copy_from_slice(new);
    fs::write(path, bytes).unwrap();
}

fn numbers(path: &Path) -> Vec<i64> {
    let numbers = cast(read(path, WHOLE_FILE).column(0), &DataType::Int64).unwrap();
    numbers.as_primitive::<arrow::datatypes::Int64Type>().values().to_vec()
}

/// How many row groups are pruned by a predicate that rejects any for which this column has statistics in the footer.
fn prunable_row_groups(path: &Path, column: usize) -> u64 {
    let source = resolve_table(&format!("{}#statistics=trust", path.display())).unwrap();
    let input = build_input(&source, ByteCount(WHOLE_FILE), &PathOpener).unwrap();
    let batches =
        scan(&input, InputSplits::new(&input).get(&input, 0), source.schema, MEMORY, Arc::new(PathOpener));
    let mut batches = batches.with_pruning(Box::new(move |bounds| bounds[column].is_none()));
    batches.by_ref().for_each(|batch| drop(batch.unwrap()));
    batches.pruned_row_groups()
}

fn two_columns() -> RecordBatch {
    let numbers: ArrayRef = Arc::new(Int64Array::from_iter_values(0..400));
    let texts: ArrayRef =
        Arc::new(StringArray::from_iter((0..400).map(|n| (n % 7 != 0).then(|| format!("id{n}")))));
    RecordBatch::try_from_iter_with_nullable([("number", numbers, true), ("text", texts, true)]).unwrap()
}

#[test]
fn statistics_are_used_only_for_the_columns_that_their_writer_gets_right() {
    let (_folder, path) = scratch();
    for (writer, expected) in [
        ("parquet-cpp-arrow version 21.0.0", [1, 1]),
        // It gave dictionary arrays of strings a null count of zero.
        ("parquet-cpp-arrow version 4.0.1", [1, 0]),
        ("parquet-cpp-arrow version 10.0.1", [1, 0]),
        ("Polars", [0, 0]),
        ("a new library version 9.9.9", [0, 0]),
    ] {
        write(&path, &two_columns(), plain().set_created_by(writer.into()));
        assert_eq!([0, 1].map(|column| prunable_row_groups(&path, column)), expected, "{writer}");
    }
}

#[test]
fn bounds_that_cannot_be_relied_on_are_not_used() {
    let (_folder, path) = scratch();
    let values = [ByteArray::from(&[1][..]), ByteArray::from(&[2][..])];
    for (field, expected) in [("binary x", 1), ("binary x (DECIMAL(9, 2))", 0)] {
        write_physical::<ByteArrayType>(&path, field, &values, false);
        assert_eq!(prunable_row_groups(&path, 0), expected, "{field}");
    }

    // The maximum was truncated without being rounded up.
    write(&path, &two_columns(), plain());
    let bounds = ValueStatistics::new(Some("id".into()), Some("id".into()), None, Some(58), false);
    let bounds = Statistics::ByteArray(bounds.with_min_is_exact(false).with_max_is_exact(false));
    edit_row_groups(&path, |row_groups| set_statistics(&mut row_groups[0].columns_mut()[1], bounds));
    assert_eq!(prunable_row_groups(&path, 1), 0);
}

#[test]
fn later_splits_find_their_row_groups_among_thousands_in_any_order() {
    let (_folder, path) = scratch();
    let rows =
        RecordBatch::try_from_iter([("n", Arc::new(Int64Array::from_iter_values(0..3000)) as ArrayRef)]);
    write(&path, &rows.unwrap(), plain().set_max_row_group_row_count(Some(1)));
    edit_row_groups(&path, |groups| groups[500..2000].reverse());
    let source = resolve_table(path.to_str().unwrap()).unwrap();
    let input = build_input(&source, ByteCount(7000), &PathOpener).unwrap();
    let splits = InputSplits::new(&input);
    let mut footers = FooterCache::default();
    for split in (0..splits.count()).rev() {
        let scan =
            || scan(&input, splits.get(&input, split), source.schema.clone(), MEMORY, Arc::new(PathOpener));
        assert!(scan().with_footer_cache(&mut footers).map(Result::unwrap).eq(scan().map(Result::unwrap)));
    }
}

#[test]
fn text_must_be_utf8_in_each_value() {
    let (_folder, path) = scratch();
    for values in [[&b"a"[..], b"\xff"], [b"\xc3", b"\xa9"]] {
        write_physical::<ByteArrayType>(&path, "binary x (UTF8)", &values.map(ByteArray::from), false);
        check_refused(&path, &["not UTF-8"]);
    }
}

#[test]
fn rows_stay_together_whatever_the_order_of_the_chunks_in_the_file() {
    let (_folder, path) = scratch();
    let rows = two_columns();
    let reordered = |column: usize, order: [usize; 4]| {
        let parts = order.map(|row_group| rows.column(column).slice(100 * row_group, 100));
        arrow::compute::concat(&parts.each_ref().map(AsRef::as_ref)).unwrap()
    };
    for orders in [[[0, 1, 2, 3], [1, 0, 2, 3]], [[3, 2, 1, 0], [3, 2, 1, 0]], [[2, 3, 0, 1], [0, 3, 2, 1]]] {
        write(&path, &rows, plain().set_max_row_group_row_count(Some(100)));
        edit_row_groups(&path, |row_groups| {
            let written = row_groups.clone();
            for (column, order) in orders.iter().enumerate() {
                for (row_group, &source) in row_groups.iter_mut().zip(order) {
                    row_group.columns_mut()[column] = written[source].column(column).clone();
                }
            }
        });
        assert_eq!(read(&path, WHOLE_FILE).columns(), [reordered(0, orders[0]), reordered(1, orders[1])]);
    }

    edit_row_groups(&path, |row_groups| row_groups[3].columns_mut()[0] = row_groups[0].column(0).clone());
    check_refused(&path, &["two column chunks overlap"]);
}

#[test]
fn a_chunk_with_more_pages_than_its_row_group_has_rows_is_refused() {
    let (_folder, path) = scratch();
    write(&path, &two_columns(), plain().set_write_batch_size(100).set_data_page_row_count_limit(100));
    edit_row_groups(&path, |row_groups| {
        row_groups[0] = row_groups[0].clone().into_builder().set_num_rows(200).build().unwrap();
    });
    check_refused(&path, &["more rows than its row group"]);
}

#[test]
fn a_compressed_page_that_is_marked_uncompressed_is_never_read_as_it_lies() {
    // The end of a version 2 page's header: no repetition levels, and `is_compressed`.
    const MARKED_COMPRESSED: &[u8] = b"\x15\x00\x11\x00\x00";
    const MARKED_UNCOMPRESSED: &[u8] = b"\x15\x00\x12\x00\x00";
    let (_folder, path) = scratch();
    // Snappy makes noise a little longer, so there are enough bytes to be taken for the values.
    let noise = Vec::from_iter((1..50).map(|n: i64| n.wrapping_mul(0x2545_F491_4F6C_DD1D)));
    let rows =
        RecordBatch::try_from_iter([("x", Arc::new(Int64Array::from(noise.clone())) as ArrayRef)]).unwrap();
    let write_by = |writer: &str| {
        let properties = plain()
            .set_created_by(writer.into())
            .set_writer_version(WriterVersion::PARQUET_2_0)
            .set_encoding(::parquet::basic::Encoding::PLAIN)
            .set_data_page_v2_compression_ratio_threshold(2.0)
            .set_compression(Compression::SNAPPY);
        write(&path, &rows, properties);
        replace_once(&path, MARKED_COMPRESSED, MARKED_UNCOMPRESSED);
    };
    write_by("parquet-cpp version 1.5.1-SNAPSHOT");
    assert_eq!(numbers(&path), noise);
    write_by("another writer");
    check_refused(&path, &["column \"x\"", "not of the size that it says"]);
}

#[test]
fn int96_keeps_far_dates_and_refuses_to_drop_nanoseconds() {
    const DAY: i64 = 86_400_000_000;
    const EPOCH: i64 = 2_440_588 * DAY;
    let int96 = |day: i64, nanoseconds: i64| {
        Int96::from(vec![nanoseconds as u32, (nanoseconds >> 32) as u32, day as u32])
    };
    let as_spark_writes = |microseconds: i64| {
        let julian = microseconds.wrapping_add(EPOCH);
        int96(julian / DAY, julian % DAY * 1000)
    };
    // The start of the year 1, either side of 1970, the end of 9999, and a day in 290000.
    let times = [-62_135_596_800_000_000, -1, 1, 253_402_300_799_999_999, 9_089_380_393_200_000_000];
    let (_folder, path) = scratch();
    for has_dictionary in [false, true] {
        write_physical::<Int96Type>(&path, "int96 x", &times.map(as_spark_writes), has_dictionary);
        assert_eq!(numbers(&path), times);
        write_physical::<Int96Type>(
            &path,
            "int96 x",
            &[int96(2_461_407, 1000), int96(2_461_407, 1001)],
            has_dictionary,
        );
        check_refused(&path, &["column \"x\"", "INT96 timestamp has nanoseconds", "TIMESTAMP(NANOS)"]);
        write_physical::<Int96Type>(&path, "int96 x", &[int96(i32::MAX.into(), 0)], has_dictionary);
        check_refused(&path, &["column \"x\"", "outside the range"]);
    }
}

#[test]
fn the_nanos_logical_type_keeps_every_digit() {
    let (_folder, path) = scratch();
    for field in [
        "int64 x (TIMESTAMP(NANOS, true))",
        "int64 x (TIMESTAMP(NANOS, false))",
        "int64 x (TIME(NANOS, false))",
    ] {
        write_physical::<Int64Type>(&path, field, &[1, 1001, 86_399_999_999_999], false);
        assert_eq!(numbers(&path), [1, 1001, 86_399_999_999_999], "{field}");
    }
}

#[test]
fn a_value_that_its_type_cannot_hold_is_refused() {
    let (_folder, path) = scratch();
    for (annotation, value) in [("INT_8", 128), ("INT_16", -32_769), ("UINT_8", 256), ("UINT_16", -32_769)] {
        write_physical::<Int32Type>(&path, &format!("int32 x ({annotation})"), &[1, value], false);
        check_refused(&path, &["column \"x\"", "outside the range"]);
    }
    write_physical::<Int32Type>(&path, "int32 x (UINT_8)", &[255, -1, -128], false);
    assert_eq!(numbers(&path), [255, 255, 128]);

    write_physical::<Int64Type>(&path, "int64 x (DECIMAL(9, 2))", &[1 << 40], true);
    check_refused(&path, &["column \"x\"", "more than the declared 9 digits"]);

    let wide = |first: u8| [ByteArray::from([&[first][..], &[0; 15], &[7]].concat())];
    write_physical::<ByteArrayType>(&path, "binary x (DECIMAL(38, 0))", &wide(0), false);
    assert_eq!(numbers(&path), [7]);
    write_physical::<ByteArrayType>(&path, "binary x (DECIMAL(38, 0))", &wide(1), false);
    check_refused(&path, &["column \"x\"", "outside the range"]);
}

#[test]
fn an_encrypted_column_under_a_plaintext_footer_is_refused() {
    let (_folder, path) = scratch();
    write_physical::<Int32Type>(&path, "int32 x", &[1], false);
    let mut bytes = fs::read(&path).unwrap();
    // After the ends of `ColumnMetaData` and `ColumnChunk` come the row group's size and its one row.
    let is_chunk_end = |window: &[u8]| matches!(window, [0, 0, 0x16, _, 0x16, 2]);
    let chunk_end = bytes.windows(6).rposition(is_chunk_end).unwrap() + 1;
    // Field 8, `crypto_metadata`, saying that the column is encrypted with the footer's key.
    let crypto_metadata = *b"\x5c\x1c\x00\x00";
    bytes.splice(chunk_end..chunk_end, crypto_metadata);
    let length_offset = bytes.len() - 8;
    let length = bytes[length_offset..].first_chunk_mut().unwrap();
    *length = (u32::from_le_bytes(*length) + crypto_metadata.len() as u32).to_le_bytes();
    fs::write(&path, bytes).unwrap();
    check_refused(&path, &["an encrypted column is not supported"]);
}
