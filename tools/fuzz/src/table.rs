//! Fuzz targets for a table's manifest and for its files: Parquet's footer and pages, and CSV.

use std::io::Write;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, TimeUnit};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, Encoding};
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterVersion};
use tidewater_datasource::{
    PathOpener, build_input, cast_to_schema, decode_schema, encode_schema, resolve_table,
};
use tidewater_types::{ByteCount, FileId, InputSplits, StoredFile, TableManifest, WorkerId};

use crate::encode;

/// The scan is cut short, because a few bytes can stand for billions of rows.
const MAX_BATCHES: usize = 8;

fn rows(types: &[DataType]) -> RecordBatch {
    let numbers = Int64Array::from_iter((0..40).map(|row| (row % 7 != 0).then_some(row % 11 * 9)));
    let column = |(at, data_type)| -> (String, ArrayRef) {
        (format!("c{at}"), cast(&numbers, data_type).expect("a type that numbers can be"))
    };
    RecordBatch::try_from_iter(types.iter().enumerate().map(column)).expect("columns of one length")
}

pub fn manifest() -> TableManifest {
    let zoned = DataType::Timestamp(TimeUnit::Microsecond, Some("+00:00".into()));
    let schema = rows(&[DataType::Utf8, DataType::Decimal128(38, 2), zoned]).schema();
    let holders = vec![WorkerId(1), WorkerId(2), WorkerId(3)];
    let file = |id| StoredFile { id: FileId(id), size: ByteCount(3000), rows: 40, holders: holders.clone() };
    TableManifest { schema: encode_schema(&schema), files: vec![file(1), file(2)] }
}

pub fn manifests() -> Vec<Vec<u8>> {
    vec![encode(&manifest())]
}

/// One client publishes a manifest and others decode it, including the gateway, so its bytes are not trusted.
pub fn open(input: &[u8]) {
    let Ok(manifest) = tidewater_types::format::decode::<TableManifest>(input) else { return };
    let _ = (manifest.rows(), manifest.size());
    if let Ok(schema) = decode_schema(&manifest.schema) {
        encode_schema(&schema);
        RecordBatch::new_empty(schema);
    }
}

pub fn scan(input: &[u8]) {
    let mut file = tempfile::NamedTempFile::new().expect("a temporary file");
    file.write_all(input).expect("room on the disk");
    let options = if input.starts_with(b"{") { "#format=json" } else { "" };
    let Ok(source) = resolve_table(&format!("{}{options}", file.path().display())) else { return };
    let Ok(input) = build_input(&source, ByteCount::mib(1), &PathOpener) else { return };
    let split = InputSplits::new(&input).get(&input, 0);
    let batches = tidewater_datasource::scan(&input, split, source.schema.clone(), 0, Arc::new(PathOpener));
    for batch in batches.map_while(Result::ok).take(MAX_BATCHES) {
        batch.columns().iter().for_each(|column| column.to_data().validate_full().expect("a valid array"));
        let _ = cast_to_schema(&batch, &source.schema);
    }
}

/// Returns a file for each type in each of its encodings. The files cycle through the codecs and the page
/// versions. There are also files of CSV, plain and compressed, and of JSON.
pub fn files() -> Vec<Vec<u8>> {
    use {DataType::*, Encoding::*};
    let numbers = [Int8, UInt32, Int64, Decimal128(9, 2), Timestamp(TimeUnit::Millisecond, None)];
    let numbers = numbers.map(|data_type| (data_type, [DELTA_BINARY_PACKED, BYTE_STREAM_SPLIT]));
    let others = [
        (Utf8, [DELTA_LENGTH_BYTE_ARRAY, DELTA_BYTE_ARRAY]),
        (Decimal128(30, 4), [DELTA_BYTE_ARRAY, BYTE_STREAM_SPLIT]),
        (Float64, [PLAIN, BYTE_STREAM_SPLIT]),
        (Boolean, [PLAIN, RLE]),
    ];
    let packed = [
        Compression::SNAPPY,
        Compression::LZ4_RAW,
        Compression::LZ4,
        Compression::ZSTD(Default::default()),
        Compression::GZIP(Default::default()),
        Compression::BROTLI(Default::default()),
    ];
    let mut compressions =
        packed.into_iter().flat_map(|it| [Compression::UNCOMPRESSED, it]).chain(packed[..1].to_vec()).cycle();
    let mut files = vec![b"city,fare,day\nOslo,1.5,2027-01-01\n\"Ber\"\"gen\",,2027-01-02\n".to_vec()];
    for (data_type, [one, other]) in numbers.into_iter().chain(others) {
        for encoding in [None, Some(PLAIN), Some(one), Some(other)] {
            let version = [WriterVersion::PARQUET_1_0, WriterVersion::PARQUET_2_0][files.len() / 3 % 2];
            let layout = WriterProperties::builder()
                .set_writer_version(version)
                .set_compression(compressions.next().expect("they go round"))
                .set_statistics_enabled(EnabledStatistics::Chunk)
                .set_max_row_group_row_count(Some(30))
                .set_dictionary_enabled(encoding.is_none())
                .set_encoding(encoding.unwrap_or(PLAIN));
            let rows = rows(std::slice::from_ref(&data_type));
            let mut writer =
                ArrowWriter::try_new(Vec::new(), rows.schema(), Some(layout.build())).expect("a writer");
            files.push(writer.write(&rows).and_then(|()| writer.into_inner()).expect("a file"));
        }
    }
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    let gzip = gzip.write_all(&files[0]).and_then(|()| gzip.finish());
    let zstd = zstd::encode_all(&files[0][..], 0);
    files.extend([gzip, zstd].map(|compressed| compressed.expect("a vector can be written to")));
    files.push(br#"{"n": 1.5, "to": {"city": "Troms\u00f8", "days": ["2027-01-01"]}, "s": null}"#.to_vec());
    files
}
