//! A few rows from all over the input, for the planner.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use tidewater_types::{ByteCount, Failure, Format, InputFile, TaskError};

use crate::budget::Budget;
use crate::open::Open;
use crate::parallel::{THREADS, in_parallel};
use crate::scan::{Density, Slices};
use crate::source::Source;
use crate::trouble::{for_good, retry_local};

/// A sample stops at about this size, however few rows it has.
const MOST_BYTES: usize = 48 << 20;
/// Each column of each place has buffers of its own, so a wide sample has fewer places.
const MOST_OPEN_COLUMNS: usize = 320;
/// Of tiny files, no more than this many are opened at each place.
const FILES_PER_PLACE: usize = 32;
/// Each place is this much further into a file than the last, or even files would all be entered at their
/// starts: every day at midnight. It is the golden section, which keeps step with no number of files.
const STAGGER: f64 = 0.381_966;

#[derive(Clone, Debug)]
pub struct Sample {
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
pub fn sample(source: &Source, columns: &SchemaRef, rows: usize, open: &dyn Open) -> Result<Sample, Failure> {
    retry_local(|| take_sample(source, columns, rows, open)).map_err(for_good)
}

fn take_sample(
    source: &Source,
    columns: &SchemaRef,
    rows: usize,
    open: &dyn Open,
) -> Result<Sample, TaskError> {
    let total: u64 = source.files.iter().map(|file| file.size.0).sum();
    let count = (MOST_OPEN_COLUMNS / columns.fields().len().max(1)).clamp(1, THREADS);
    let bound = |place: usize| (u128::from(total) * place as u128 / count as u128) as u64;
    let place = |place| {
        let (start, end) = (bound(place), bound(place + 1));
        let period = (end - start).min(total / source.files.len().max(1) as u64);
        let entry = start + (period as f64 * (place as f64 * STAGGER).fract()) as u64;
        let slices = [slices_within(source, entry..end), slices_within(source, start..entry)];
        let slices = slices.into_iter().flatten().take(FILES_PER_PLACE).collect();
        let slices =
            Slices::new(source.format, slices, columns.clone(), &source.folders, Budget::for_a_glance());
        Place { slices, batches: Vec::new(), rows: 0, bytes: 0, has_more: true }
    };
    let mut places: Vec<Place> = (0..count).map(place).collect();
    // What a place lacks is made up by the others. Each round ends a place, or else the sample.
    for _ in 0..count {
        let going = places.iter().filter(|place| place.has_more).count();
        let rows_left = rows.max(1).saturating_sub(places.iter().map(|place| place.rows).sum());
        let bytes_left = MOST_BYTES.saturating_sub(places.iter().map(|place| place.bytes).sum());
        if going == 0 || rows_left == 0 || bytes_left == 0 {
            break;
        }
        let read =
            |place: &mut Place| place.read(rows_left.div_ceil(going), bytes_left.div_ceil(going), open);
        in_parallel(places.iter_mut().filter(|place| place.has_more), read)?;
    }
    let seen = places.iter().map(|place| place.slices.density()).fold(Density::default(), Density::plus);
    let scale =
        |count: u64| (u128::from(count) * u128::from(total) / u128::from(seen.file_bytes.max(1))) as u64;
    Ok(Sample {
        batches: places.into_iter().flat_map(|place| place.batches).collect(),
        estimated_rows: scale(seen.rows),
        column_bytes: ByteCount(scale(seen.wanted_bytes)),
        dictionary_bytes: ByteCount(seen.dictionary_bytes as u64),
        row_group_bytes: ByteCount(seen.row_group_bytes.unwrap_or(0)),
    })
}

/// Whether a scan with this much memory has room for all of these columns, at the start of the input.
pub fn has_room_for_columns(source: &Source, columns: &SchemaRef, memory: usize, open: &dyn Open) -> bool {
    let first = slices_within(source, 0..u64::MAX);
    let mut slices = Slices::new(source.format, first, columns.clone(), &source.folders, Budget::new(memory));
    !slices.next(open).is_err_and(|trouble| trouble.is_too_large())
}

struct Place {
    slices: Slices,
    batches: Vec<RecordBatch>,
    rows: usize,
    bytes: usize,
    has_more: bool,
}

impl Place {
    fn read(&mut self, more_rows: usize, more_bytes: usize, open: &dyn Open) -> Result<(), TaskError> {
        let (rows, bytes) = (self.rows + more_rows, self.bytes + more_bytes);
        while self.has_more && self.rows < rows && self.bytes < bytes {
            match self.slices.next(open) {
                Ok(Some(batch)) => {
                    self.rows += batch.num_rows();
                    self.bytes += new_bytes(&batch, self.batches.last());
                    self.batches.push(batch);
                }
                // What is too large is for the workers to say, who may have more memory.
                Err(trouble) if !trouble.is_too_large() => return Err(trouble.in_file(&self.slices.name)),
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
fn slices_within(source: &Source, stretch: Range<u64>) -> Vec<(InputFile, Range<u64>)> {
    let mut end = 0;
    let slice = |file: &InputFile| {
        let start = end;
        end += file.size.0;
        let bytes = match source.format {
            Format::Parquet => stretch.start.clamp(start, end) - start..stretch.end.clamp(start, end) - start,
            Format::Csv if stretch.contains(&start) => 0..file.size.0,
            Format::Csv => 0..0,
        };
        (!bytes.is_empty()).then(|| (file.clone(), bytes))
    };
    source.files.iter().filter_map(slice).take(FILES_PER_PLACE).collect()
}
