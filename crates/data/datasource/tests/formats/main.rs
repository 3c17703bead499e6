//! Whole inputs, read through the public interface.

mod csv;
mod csv_content;
mod csv_values;
mod listing;
mod parquet;
mod parquet_writers;
mod sources;
mod writer;

use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use tidewater_datasource::{Paths, conform, cut, pin, scan};
use tidewater_types::{ByteCount, FailureKind, Splits, TaskError};

const MEMORY: usize = 1 << 20;

/// Every batch of every split, as the scan gave it.
fn batches(path: &Path, split_size: u64) -> Result<Vec<RecordBatch>, TaskError> {
    let source = pin(path.to_str().unwrap())?;
    let input = cut(&source, ByteCount(split_size), &Paths)?;
    let splits = Splits::of(&input);
    let one = |split| scan(&input, splits.get(&input, split), source.schema.clone(), MEMORY, Arc::new(Paths));
    (0..splits.count()).flat_map(one).collect()
}

/// All the rows, with their logical types.
fn read(path: &Path, split_size: u64) -> RecordBatch {
    let schema = pin(path.to_str().unwrap()).unwrap().schema;
    let batches = batches(path, split_size).unwrap();
    let batches: Vec<_> = batches.iter().map(|batch| conform(batch, &schema).unwrap()).collect();
    concat_batches(&schema, &batches).unwrap()
}

#[track_caller]
fn check_refused(path: &Path, words: &[&str]) {
    match batches(path, 1 << 20).map(drop) {
        Err(TaskError::Fatal(failure) | TaskError::Unfit(failure))
            if words.iter().all(|word| failure.message.contains(word)) => {}
        other => panic!("wanted a failure with {words:?}, got {other:?}"),
    }
}

/// Checks that the path is refused as a bad argument, before any job could run.
#[track_caller]
fn check_invalid(path: &Path, words: &[&str]) {
    match pin(path.to_str().unwrap()) {
        Err(failure)
            if failure.kind == FailureKind::Invalid
                && words.iter().all(|word| failure.message.contains(word)) => {}
        other => panic!("wanted {path:?} to be refused with {words:?}, got {other:?}"),
    }
}
