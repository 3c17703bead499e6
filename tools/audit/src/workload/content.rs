//! Generates the input files, and fingerprints the output files.

use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tidewater_datagen::{DatasetSpec, ResultDigest};

use crate::history::{Millis, ObservedRows, WriteId};

/// A table of numbers has several files, so that a reader could get a mixture.
const NUMBER_FILES: i64 = 4;

/// Returns the number of a request's submission that was in progress at a given time.
pub type SubmissionAt<'a> = &'a dyn Fn(u32, Millis) -> u32;

/// Writes the scans, and returns the fingerprint of their rollup.
pub fn write_dataset(night: &DatasetSpec, folder: &Path) -> io::Result<String> {
    fs::create_dir_all(folder)?;
    for file in 0..night.files() {
        let written = night.write_file(file, File::create(folder.join(format!("{file}.parquet")))?)?;
        // A job pins each file's modification time, so copies on different machines must agree on it.
        written.set_modified(UNIX_EPOCH)?;
    }
    Ok(night.reference().to_string())
}

/// Writes a table of numbers, and returns its fingerprint.
pub fn write_numbers(write_id: WriteId, numbers_per_file: i64, folder: &Path) -> io::Result<String> {
    let constant = |value: u32| Arc::new(Int64Array::from_value(value.into(), numbers_per_file as usize));
    let mut digest = ResultDigest::default();
    for file in 0..NUMBER_FILES {
        let numbers = Int64Array::from_iter_values(file * numbers_per_file..(file + 1) * numbers_per_file);
        digest = digest + digest_of_numbers(&numbers);
        let columns: [(_, ArrayRef); 3] = [
            ("request", constant(write_id.request)),
            ("submission", constant(write_id.submission)),
            ("number", Arc::new(numbers)),
        ];
        let batch = RecordBatch::try_from_iter(columns).map_err(io::Error::other)?;
        let out = File::create(folder.join(format!("{file}.parquet")))?;
        let mut writer = ArrowWriter::try_new(out, batch.schema(), None)?;
        writer.write(&batch)?;
        writer.close()?;
    }
    Ok(digest.to_string())
}

fn digest_of_numbers(numbers: &Int64Array) -> ResultDigest {
    let cube = |number: Option<i64>| (number.unwrap_or(-1) as u128).wrapping_pow(3);
    numbers.iter().map(|number| ResultDigest { rows: 1, hash: cube(number) }).sum()
}

/// Returns `None` if the folder does not exist. An unreadable folder gets a fingerprint that matches nothing.
pub fn read(folder: &Path, submission_at: SubmissionAt) -> Option<ObservedRows> {
    folder.exists().then(|| try_read(folder, &[], submission_at).unwrap_or_else(unreadable))
}

/// Reads a folder as readers of S3 must: only once it has `_SUCCESS`, and without the two markers.
pub fn read_export(folder: &Path, submission_at: SubmissionAt) -> Option<ObservedRows> {
    folder
        .join("_SUCCESS")
        .exists()
        .then(|| try_read(folder, &["_STARTED", "_SUCCESS"], submission_at).unwrap_or_else(unreadable))
}

fn files_under(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    Ok(files)
}

fn unreadable(error: impl Display) -> ObservedRows {
    ObservedRows { fingerprint: format!("unreadable: {error}"), ..ObservedRows::default() }
}

fn try_read(
    folder: &Path,
    marks: &[&str],
    submission_at: SubmissionAt,
) -> Result<ObservedRows, Box<dyn std::error::Error>> {
    let (mut content, mut digest) = (ObservedRows::default(), ResultDigest::default());
    for path in files_under(folder)? {
        if marks.iter().any(|mark| path.ends_with(mark)) {
            continue;
        }
        for batch in ParquetRecordBatchReaderBuilder::try_new(File::open(path)?)?.build()? {
            let batch = batch?;
            let column = |name| -> Result<Int64Array, Box<dyn std::error::Error>> {
                let column = batch.column_by_name(name).ok_or(format!("no column {name}"))?;
                Ok(cast(column, &DataType::Int64)?.as_primitive::<Int64Type>().clone())
            };
            // An upload's rows name their submission, and a rollup's rows have a time in microseconds.
            let is_upload = batch.column_by_name("submission").is_some();
            let marks = column(if is_upload { "submission" } else { "planned" })?;
            for (&request, &mark) in column("request")?.values().iter().zip(marks.values()) {
                let request = request.try_into()?;
                let submission = match is_upload {
                    true => mark.try_into()?,
                    false => submission_at(request, (mark / 1000).try_into()?),
                };
                content.write_ids.insert(WriteId { request, submission });
            }
            let part = column("number").map(|numbers| digest_of_numbers(&numbers));
            digest = digest + part.or_else(|_| ResultDigest::of_batch(&batch))?;
        }
    }
    content.fingerprint = digest.to_string();
    Ok(content)
}
