//! Small Parquet files for the differential target to start from.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::data_type::{ByteArray, ByteArrayType, DataType as ParquetType, Int64Type, Int96, Int96Type};
use parquet::file::properties::{
    EnabledStatistics, WriterProperties, WriterPropertiesBuilder, WriterVersion,
};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;

use crate::table;

/// Every type in every encoding, and then the layouts and physical types that those files lack.
pub fn files() -> Vec<Vec<u8>> {
    let mut files = table::files();
    files.retain(|file| file.starts_with(b"PAR1"));
    for version in [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0] {
        for has_dictionary in [false, true] {
            let properties = || {
                WriterProperties::builder()
                    .set_writer_version(version)
                    .set_dictionary_enabled(has_dictionary)
                    .set_statistics_enabled(EnabledStatistics::Chunk)
                    .set_offset_index_disabled(true)
            };
            files.push(several_pages_and_columns(properties()));
            files.push(several_pages_and_columns(properties().set_compression(Compression::SNAPPY)));

            // The years 1, 1970 and 9999, as nanoseconds of the day and a Julian day.
            let times = [[0, 0, 1_721_426], [123_000, 0, 2_440_588], [0, 1000, 5_373_484]];
            let times = times.map(|words| Int96::from(words.to_vec()));
            files.push(one_column::<Int96Type>("required int96 c0", &times, properties()));

            let decimals = [&[1][..], &[0xFF, 0x80], &[0; 16], &[0x7F; 9]].map(ByteArray::from);
            files.push(one_column::<ByteArrayType>(
                "required binary c0 (DECIMAL(24, 2))",
                &decimals,
                properties(),
            ));
        }
    }
    // The vectorized Snappy decoder starts only on a page of some hundreds of compressed bytes.
    let numbers = Vec::from_iter((0..400).map(|row: i64| row * row % 311 * 1_000_003));
    let snappy =
        WriterProperties::builder().set_dictionary_enabled(false).set_compression(Compression::SNAPPY);
    files.push(one_column::<Int64Type>("required int64 c0", &numbers, snappy));
    files
}

fn several_pages_and_columns(properties: WriterPropertiesBuilder) -> Vec<u8> {
    let column = |name: &'static str, data_type: DataType, is_nullable: bool| -> (_, ArrayRef, _) {
        let numbers = (0..40).map(|row| (!is_nullable || row % 5 != 0).then_some(row % 13 * 7 - 20));
        (name, cast(&Int64Array::from_iter(numbers), &data_type).expect("a type for numbers"), is_nullable)
    };
    let columns = [
        column("a", DataType::Int16, false),
        column("b", DataType::Utf8, true),
        column("c", DataType::Float16, true),
    ];
    let rows = RecordBatch::try_from_iter_with_nullable(columns).expect("columns of one length");
    let properties = properties
        .set_max_row_group_row_count(Some(24))
        .set_write_batch_size(9)
        .set_data_page_row_count_limit(9);
    let mut writer =
        ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build())).expect("a writer");
    writer.write(&rows).and_then(|()| writer.into_inner()).expect("a file")
}

fn one_column<T: ParquetType>(field: &str, values: &[T::T], properties: WriterPropertiesBuilder) -> Vec<u8> {
    let schema = parse_message_type(&format!("message schema {{ {field}; }}")).expect("a schema");
    let mut file = SerializedFileWriter::new(Vec::new(), Arc::new(schema), Arc::new(properties.build()))
        .expect("a writer");
    let mut row_group = file.next_row_group().expect("a row group");
    let mut column = row_group.next_column().expect("a column writer").expect("one column");
    column.typed::<T>().write_batch(values, None, None).expect("values of the column's type");
    column.close().and_then(|()| row_group.close()).and_then(|_| file.into_inner()).expect("a file")
}
