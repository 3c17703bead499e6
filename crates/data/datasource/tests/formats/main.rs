//! Tests that read whole inputs through the crate's public interface.

mod annotations;
mod csv;
mod csv_content;
mod csv_layout;
mod csv_options;
mod csv_values;
mod folders;
mod json;
mod listing;
mod notations;
mod parquet;
mod parquet_writers;
mod schemas;
mod tables;
mod writer;

use std::collections::HashSet;
use std::path::Path;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use tidewater_datasource::{FooterCache, PathOpener, build_input, cast_to_schema, resolve_table, scan};
use tidewater_types::{ByteCount, ColumnUses, FailureKind, InputSplits, TaskError};

const MEMORY: usize = 1 << 20;

/// Every batch of every split, as the scan gave it.
fn batches(path: &Path, split_size: u64) -> Result<Vec<RecordBatch>, TaskError> {
    let mut source = resolve_table(path.to_str().unwrap())?;
    // These are the uses of a query that selects each column by its name.
    let named = HashSet::from_iter(source.schema.fields().iter().map(|field| field.name().to_lowercase()));
    let uses = ColumnUses { named, ..ColumnUses::of_copy(source.schema.fields().iter().map(|it| it.name())) };
    source.settle_headers(&uses);
    source.settle_doubts(&uses);
    source.check_columns(&source.schema, &PathOpener)?;
    let input = build_input(&source, ByteCount(split_size), &PathOpener)?;
    let splits = InputSplits::new(&input);
    let mut footers = FooterCache::default();
    let one = |split| {
        scan(&input, splits.get(&input, split), source.schema.clone(), MEMORY, Arc::new(PathOpener))
            .with_footer_cache(&mut footers)
    };
    (0..splits.count()).flat_map(one).collect()
}

/// All the rows, with their logical types.
fn read(path: &Path, split_size: u64) -> RecordBatch {
    let schema = resolve_table(path.to_str().unwrap()).unwrap().schema;
    let batches = batches(path, split_size).unwrap();
    let batches: Vec<_> = batches.iter().map(|batch| cast_to_schema(batch, &schema).unwrap()).collect();
    concat_batches(&schema, &batches).unwrap()
}

#[track_caller]
fn check_refused(path: &Path, words: &[&str]) {
    match batches(path, 1 << 20).map(drop) {
        Err(TaskError::Fatal(failure) | TaskError::UnsuitableWorker(failure))
            if words.iter().all(|word| failure.message.contains(word)) => {}
        other => panic!("wanted a failure with {words:?}, got {other:?}"),
    }
}

/// Checks that the path is refused as a bad argument, before any job could run.
#[track_caller]
fn check_invalid(path: &Path, words: &[&str]) {
    match resolve_table(path.to_str().unwrap()).and_then(|table| table.check_headers()) {
        Err(failure)
            if failure.kind == FailureKind::Invalid
                && words.iter().all(|word| failure.message.contains(word)) => {}
        other => panic!("wanted {path:?} to be refused with {words:?}, got {other:?}"),
    }
}
