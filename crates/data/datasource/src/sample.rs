//! A few rows from all over the input, for the planner.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use tidewater_types::{ByteCount, Failure, InputFormat, InputFile, TaskError};

use crate::budget::ScanMemory;
use crate::open::FileOpener;
use crate::parallel::{THREADS, parallel_map};
use crate::scan::{ScanStats, SliceSequence};
use crate::table::InputTable;
use crate::error::{into_client_failure, retry_local};

/// A sample stops at about this size, however few rows it has.
const MAX_SAMPLE_BYTES: usize = 48 << 20;
/// Each column of each place has buffers of its own, so a wide sample has fewer places.
const MAX_OPEN_COLUMNS: usize = 320;
/// Of tiny files, no more than this many are opened at each place.
const MAX_FILES_PER_STRATUM: usize = 32;
/// Each place is this much further into a file than the last, or even files would all be entered at their
/// starts: every day at midnight. It is the golden section, which keeps step with no number of files.
const STAGGER: f64 = 0.381_966;

#[derive(Clone, Debug)]
pub struct InputSample {
    /// Stretch by stretch, and in the forms that a scan gives.
    pub batches: Vec<RecordBatch>,
    pub estimated_rows: u64,
    /// About how much of the whole input a scan of these columns reads.
    pub column_bytes: ByteCount,
    /// What a scan of these columns would take to hold the largest dictionaries that were seen.
    pub dictionary_bytes: ByteCount,
    /// The size of a row group, in the file that was seen to have the smallest. It is zero for CSV.
    pub row_group_bytes: ByteCount,
}

/// About `rows` rows, from up to 16 even stretches of the input: the same ones every time.
/// A Parquet file can be entered only at a row group, and a CSV file only at its start.
pub fn sample(table: &InputTable, columns: &SchemaRef, rows: usize, open: &dyn FileOpener) -> Result<InputSample, Failure> {
    retry_local(|| take_sample(table, columns, rows, open)).map_err(into_client_failure)
}

fn take_sample(
    table: &InputTable,
    columns: &SchemaRef,
    rows: usize,
    open: &dyn FileOpener,
) -> Result<InputSample, TaskError> {
    let total: u64 = table.files.iter().map(|file| file.size.0).sum();
    let count = (MAX_OPEN_COLUMNS / columns.fields().len().max(1)).clamp(1, THREADS);
    let bound = |stratum: usize| (u128::from(total) * stratum as u128 / count as u128) as u64;
    let stratum = |stratum| {
        let (start, end) = (bound(stratum), bound(stratum + 1));
        let period = (end - start).min(total / table.files.len().max(1) as u64);
        let entry = start + (period as f64 * (stratum as f64 * STAGGER).fract()) as u64;
        let slices = [slices_within(table, entry..end), slices_within(table, start..entry)];
        let slices = slices.into_iter().flatten().take(MAX_FILES_PER_STRATUM).collect();
        let slices =
            SliceSequence::new(table.format, slices, columns.clone(), &table.folders, ScanMemory::for_sampling());
        Stratum { slices, batches: Vec::new(), rows: 0, bytes: 0, has_more: true }
    };
    let mut strata: Vec<Stratum> = (0..count).map(stratum).collect();
    // What a place lacks is made up by the others. Each round ends a place, or else the sample.
    for _ in 0..count {
        let unfinished = strata.iter().filter(|stratum| stratum.has_more).count();
        let rows_left = rows.max(1).saturating_sub(strata.iter().map(|stratum| stratum.rows).sum());
        let bytes_left = MAX_SAMPLE_BYTES.saturating_sub(strata.iter().map(|stratum| stratum.bytes).sum());
        if unfinished == 0 || rows_left == 0 || bytes_left == 0 {
            break;
        }
        let read =
            |stratum: &mut Stratum| stratum.read(rows_left.div_ceil(unfinished), bytes_left.div_ceil(unfinished), open);
        parallel_map(strata.iter_mut().filter(|stratum| stratum.has_more), read)?;
    }
    let seen = strata.iter().map(|stratum| stratum.slices.stats()).fold(ScanStats::default(), ScanStats::merge);
    let scale =
        |count: u64| (u128::from(count) * u128::from(total) / u128::from(seen.file_bytes.max(1))) as u64;
    Ok(InputSample {
        batches: strata.into_iter().flat_map(|stratum| stratum.batches).collect(),
        estimated_rows: scale(seen.rows),
        column_bytes: ByteCount(scale(seen.wanted_bytes)),
        dictionary_bytes: ByteCount(seen.dictionary_bytes as u64),
        row_group_bytes: ByteCount(seen.row_group_bytes.unwrap_or(0)),
    })
}

/// Whether a scan with this much memory has room for all of these columns, at the start of the input.
pub fn columns_fit_in_memory(table: &InputTable, columns: &SchemaRef, memory: usize, open: &dyn FileOpener) -> bool {
    let first = slices_within(table, 0..u64::MAX);
    let mut slices = SliceSequence::new(table.format, first, columns.clone(), &table.folders, ScanMemory::new(memory));
    !slices.next(open).is_err_and(|error| error.is_too_large())
}

struct Stratum {
    slices: SliceSequence,
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
    has_more: bool,
}

impl Stratum {
    fn read(&mut self, more_rows: usize, more_bytes: usize, open: &dyn FileOpener) -> Result<(), TaskError> {
        let (rows, bytes) = (self.rows + more_rows, self.bytes + more_bytes);
        while self.has_more && self.rows < rows && self.bytes < bytes {
            match self.slices.next(open) {
                Ok(Some(batch)) => {
                    self.rows += batch.num_rows();
                    self.bytes += new_bytes(&batch, self.batches.last());
                    self.batches.push(batch);
                }
                // What is too large is for the workers to say, who may have more memory.
                Err(error) if !error.is_too_large() => return Err(error.in_file(&self.slices.name)),
                _ => self.has_more = false,
            }
        }
        Ok(())
    }
}

/// The memory of a batch, but for the dictionaries that it shares with the one before.
fn new_bytes(batch: &RecordBatch, before: Option<&RecordBatch>) -> usize {
    let shared = batch.columns().iter().zip(before.map_or(&[][..], RecordBatch::columns)).filter_map(
        |(now, before)| {
            let (now, before) =
                (now.as_any_dictionary_opt()?.values(), before.as_any_dictionary_opt()?.values());
            Arc::ptr_eq(now, before).then(|| now.get_array_memory_size())
        },
    );
    batch.get_array_memory_size().saturating_sub(shared.sum())
}

/// The first slices of a stretch of the input, with its files laid end to end.
fn slices_within(table: &InputTable, range: Range<u64>) -> Vec<(InputFile, Range<u64>)> {
    let mut end = 0;
    let slice = |file: &InputFile| {
        let start = end;
        end += file.size.0;
        let bytes = match table.format {
            InputFormat::Parquet => range.start.clamp(start, end) - start..range.end.clamp(start, end) - start,
            InputFormat::Csv if range.contains(&start) => 0..file.size.0,
            InputFormat::Csv => 0..0,
        };
        (!bytes.is_empty()).then(|| (file.clone(), bytes))
    };
    table.files.iter().filter_map(slice).take(MAX_FILES_PER_STRATUM).collect()
}
