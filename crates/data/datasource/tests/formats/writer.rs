//! The writer's two ways to hold a row group, read back by the `parquet` crate.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BooleanArray, Decimal128Array, Float64Array, Int64Array, RecordBatch, StringArray,
};
use arrow::compute::concat_batches;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tidewater_datasource::ResultWriter;

const MEMORY: usize = 2 << 20;

fn table(columns: usize, rows: usize, string_bytes: impl Fn(usize) -> usize) -> RecordBatch {
    let column = |at: usize| -> ArrayRef {
        let rows = (0..rows).map(|row| (row % 7 != at % 7).then_some(row));
        match at % 4 {
            0 => Arc::new(StringArray::from_iter(
                rows.map(|row| Some(format!("{}{}", row?, "x".repeat(string_bytes(row?))))),
            )),
            1 => Arc::new(Int64Array::from_iter(rows.map(|row| Some((row? * at) as i64)))),
            2 => Arc::new(Float64Array::from_iter(rows.map(|row| Some(row? as f64 / 3.0)))),
            _ => Arc::new(BooleanArray::from_iter(rows.map(|row| Some(row? % 3 == 0)))),
        }
    };
    RecordBatch::try_from_iter_with_nullable((0..columns).map(|at| (format!("c{at}"), column(at), true)))
        .unwrap()
}

/// Writes the rows a few at a time, as a task does, and gives the number of row groups in each file.
fn check(rows: &RecordBatch, batch_rows: usize) -> Vec<usize> {
    let new_writer = || ResultWriter::new(Vec::new(), rows.schema(), MEMORY).unwrap();
    let mut writer = new_writer();
    let mut files = Vec::new();
    for start in (0..rows.num_rows()).step_by(batch_rows) {
        let positions = Int64Array::from_iter_values(
            (start..rows.num_rows().min(start + batch_rows)).map(|row| row as i64),
        );
        writer.write(&arrow::compute::take_record_batch(rows, &positions).unwrap()).unwrap();
        if writer.is_full() {
            files.push(std::mem::replace(&mut writer, new_writer()).finish().unwrap());
        }
    }
    files.push(writer.finish().unwrap());
    let mut batches = Vec::new();
    let mut row_groups = Vec::new();
    for file in files {
        let reader = ParquetRecordBatchReaderBuilder::try_new(Bytes::from(file)).unwrap();
        row_groups.push(reader.metadata().num_row_groups());
        batches.extend(reader.build().unwrap().map(Result::unwrap));
    }
    assert!(concat_batches(&rows.schema(), &batches).unwrap() == *rows);
    row_groups
}

#[test]
fn a_wide_result_has_long_row_groups_and_small_footers() {
    let row_groups = check(&table(1000, 1500, |_| 3), 7);
    assert!(row_groups.len() > 1 && row_groups.iter().all(|&count| count <= 3), "{row_groups:?}");
    assert!(row_groups.iter().sum::<usize>() < 20, "{row_groups:?}");
}

#[test]
fn rows_keep_their_order_when_a_long_one_comes_late() {
    check(&table(4, 3000, |row| if row % 1000 == 999 { 900_000 } else { 10 }), 100);
}

#[test]
fn wide_decimals_of_every_length_and_sign_are_read_back() {
    const ROWS: usize = 20_000;
    let random = |row: usize| (row as i128 + 1).wrapping_mul(0x2d35_8dcc_aa6c_78a5_9e37_79b9_7f4a_7c15);
    let columns: [&dyn Fn(usize) -> Option<i128>; 6] = [
        &|row| Some(random(row) >> (2 + row % 126)),
        &|row| Some(random(row) >> 116),
        &|row| (row % 5000 < 4200 || row % 3 == 0).then_some((row % 4095) as i128),
        &|row| Some(((row % 3) as i128) << 64),
        &|_| Some(0),
        &|_| None,
    ];
    let column = |(at, value): (usize, &&dyn Fn(usize) -> Option<i128>)| {
        (format!("c{at}"), Arc::new(Decimal128Array::from_iter((0..ROWS).map(value))) as ArrayRef, true)
    };
    let rows = RecordBatch::try_from_iter_with_nullable(columns.iter().enumerate().map(column)).unwrap();
    check(&rows, 777);
    (0..columns.len()).for_each(|column| drop(check(&rows.project(&[column]).unwrap(), ROWS)));
    check(&rows.slice(0, 1), 1);
}
