//! Generates the input files, and fingerprints the output files.

use std::fmt::Display;
use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use tidewater_datagen::{DatasetSpec, ROLLUP, ResultDigest};

use super::INPUT_TABLE;
use crate::history::{Millis, ObservedRows, RollupRequest, WriteId};

/// A table of numbers has several files, so that a reader could get a mixture.
const NUMBER_FILES: i64 = 4;
const NUMBERS_PER_FILE: i64 = 20_000;

/// Has the same answer as [`ROLLUP`]. The weights' sums are exact as doubles, and the charges' are within far
/// less than half a cent.
const ROLLUP_OF_STRINGS_AND_DOUBLES: &str = "
    SELECT route_id, depot, CAST(substr(customer, 10) AS BIGINT) AS customer_id,
           GROUPING(route_id, depot, customer) AS level,
           count(*) AS scans,
           CAST(sum(weight) * 1024 AS BIGINT) AS weight_g,
           CAST(round(sum(price), 2) AS DECIMAL(18, 2)) AS charge,
           min(scanned_at) AS first_scan,
           max(scanned_at) AS last_scan,
           count(DISTINCT shipment) AS shipments
    FROM (SELECT route_id, depot, scanned_at,
                 'customer-' || CAST(customer_id AS VARCHAR) AS customer,
                 'SHP-' || CAST(shipment_id AS VARCHAR) AS shipment,
                 CAST(weight_g AS DOUBLE) / 1024 AS weight,
                 CAST(charge AS DOUBLE) AS price
          FROM scans)
    GROUP BY GROUPING SETS ((route_id), (depot), (customer))";

/// Has the same answer as [`ROLLUP`]. The first semi join drops scans if its dimension lacks any split, since most
/// customers are rare. The left join finds no match, so it must keep each group exactly once.
const ROLLUP_AS_PIPELINE: &str = "
    SELECT route_id, depot, customer_id,
           GROUPING(route_id, depot, customer_id) AS level,
           sum(scans) AS scans,
           sum(weight_g) AS weight_g,
           sum(charge) AS charge,
           min(first_scan) AS first_scan,
           max(last_scan) AS last_scan,
           count(DISTINCT shipment_id) AS shipments
    FROM (SELECT shipment_id, route_id, depot, customer_id, count(*) AS scans, sum(weight_g) AS weight_g,
                 sum(charge) AS charge, min(scanned_at) AS first_scan, max(scanned_at) AS last_scan
          FROM (SELECT * FROM scans WHERE charge < 20 UNION ALL SELECT * FROM scans WHERE charge >= 20)
          WHERE customer_id IN (SELECT customer_id FROM scans)
          GROUP BY shipment_id, route_id, depot, customer_id)
    LEFT JOIN (SELECT shipment_id AS light_shipment FROM scans WHERE weight_g < 60) ON shipment_id = -1 - light_shipment
    WHERE light_shipment IS NULL AND depot IN (SELECT depot FROM scans)
    GROUP BY GROUPING SETS ((route_id), (depot), (customer_id))";

/// Returns the number of a request's submission that was in progress at a given time.
pub type SubmissionAt<'a> = &'a dyn Fn(u32, Millis) -> u32;

/// A request id is refused with different SQL, so the text cannot identify the submission. The rows carry the
/// time at which the job was planned instead, which falls within exactly one submission.
pub fn tagged_rollup(run: &RollupRequest) -> String {
    let request = run.write_id.request;
    let rollup = match (run.is_pipeline, run.has_strings_and_doubles) {
        (true, _) => ROLLUP_AS_PIPELINE,
        (false, true) => ROLLUP_OF_STRINGS_AND_DOUBLES,
        (false, false) => ROLLUP,
    };
    rollup
        .replacen("SELECT", &format!("SELECT {request} AS request, now() AS planned,"), 1)
        .replace("FROM scans", &format!("FROM {INPUT_TABLE}"))
}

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

/// Writes a small table, and returns its fingerprint.
pub fn write_numbers(write_id: WriteId, folder: &Path) -> io::Result<String> {
    let constant = |value: u32| Arc::new(Int64Array::from_value(value.into(), NUMBERS_PER_FILE as usize));
    let mut digest = ResultDigest::default();
    for file in 0..NUMBER_FILES {
        let numbers = Int64Array::from_iter_values(file * NUMBERS_PER_FILE..(file + 1) * NUMBERS_PER_FILE);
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

fn unreadable(error: impl Display) -> ObservedRows {
    ObservedRows { fingerprint: format!("unreadable: {error}"), ..ObservedRows::default() }
}

fn try_read(
    folder: &Path,
    marks: &[&str],
    submission_at: SubmissionAt,
) -> Result<ObservedRows, Box<dyn std::error::Error>> {
    let (mut content, mut digest) = (ObservedRows::default(), ResultDigest::default());
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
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
