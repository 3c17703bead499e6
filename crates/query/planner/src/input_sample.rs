//! Samples of the rows that reach each aggregation.
//!
//! The first aggregation's sample is drawn from each scanned table, in proportion to its size. A later aggregation's
//! sample is the groups of the sample before it. Either passes through the same pipelines that the workers run.

use arrow::array::RecordBatch;
use tidewater_datasource::{FileOpener, InputTable};
use tidewater_exec::{DimensionTables, PipelineEvaluator};
use tidewater_expr::{Pipeline, RowPlan, schema_of};
use tidewater_types::{ByteCount, Failure, TaskError};

/// The assumed selectivity of a filter that rejected the whole sample.
pub const DEFAULT_SELECTIVITY: f64 = 0.1;
/// However small a share of the input a table is, this many of its rows are sampled.
const MIN_ROWS_PER_TABLE: usize = 1024;
/// A join can multiply the rows and the work, so a pipeline is stopped when its output is this many times its input,
/// or has this many bytes, or when it has done this many pieces of work.
const MAX_GROWTH: usize = 2;
const MAX_OUTPUT_BYTES: usize = 64 << 20;
const MAX_PIECES: usize = 4096;

/// Some of the rows that reach an aggregation, before its own filter.
#[derive(Default)]
pub struct RowSample {
    pub batches: Vec<RecordBatch>,
    /// The estimated number of all such rows.
    pub total_rows: f64,
    /// Whether some filter or join rejected the whole sample, and was therefore ignored.
    pub ignores_filter: bool,
}

/// What sampling has shown about the tables that the map tasks read.
#[derive(Default)]
pub struct InputEstimate {
    pub sampled_rows: usize,
    pub rows: f64,
    /// The number of values in the columns that are read, and their size.
    pub values: f64,
    pub column_bytes: f64,
    pub max_columns: usize,
    /// The size of the Parquet dictionaries.
    pub dictionary_bytes: ByteCount,
    /// For each table, the size below which its splits would often be empty, because a row group is never divided.
    pub min_split_sizes: Vec<ByteCount>,
    /// An upper estimate of the string bytes in one row.
    pub max_row_bytes: usize,
}

pub struct Sampler<'a> {
    pub rows: &'a RowPlan,
    pub dimensions: &'a DimensionTables,
}

impl RowSample {
    pub fn rows(&self) -> usize {
        self.batches.iter().map(RecordBatch::num_rows).sum()
    }

    /// Whether these are only some of the rows.
    pub fn is_partial(&self) -> bool {
        self.total_rows > self.rows() as f64
    }
}

impl Sampler<'_> {
    /// Samples about `wanted` rows of `tables`, which has one entry for each scan. The estimates are multiplied by
    /// `scale`.
    pub fn scan(
        &self,
        tables: &[InputTable],
        open: &dyn FileOpener,
        wanted: usize,
        scale: f64,
    ) -> Result<(RowSample, InputEstimate), Failure> {
        let total_bytes = tables.iter().map(size_of_table).sum::<ByteCount>().0.max(1);
        let mut all = RowSample::default();
        let mut stats = InputEstimate::default();
        for (scan, table) in self.rows.scans.iter().zip(tables) {
            let share = size_of_table(table).0 as f64 / total_bytes as f64;
            let wanted = ((wanted as f64 * share) as usize).max(MIN_ROWS_PER_TABLE);
            let columns = &scan.pipeline.columns;
            let sample = tidewater_datasource::sample(table, &schema_of(columns), wanted, open)?;
            let total_rows = sample.estimated_rows as f64 * scale;
            let scanned = RowSample { batches: sample.batches, total_rows, ignores_filter: false };
            stats.sampled_rows += scanned.rows();
            stats.rows += total_rows;
            stats.values += total_rows * columns.len() as f64;
            stats.column_bytes += sample.column_bytes.0 as f64 * scale;
            stats.max_columns = stats.max_columns.max(columns.len());
            stats.dictionary_bytes = stats.dictionary_bytes.max(sample.dictionary_bytes);
            // This is a little less than a row group, so that no split gets two where one would do.
            stats.min_split_sizes.push(ByteCount(sample.row_group_bytes.0 / 4 * 3));
            stats.max_row_bytes = stats.max_row_bytes.max(max_row_bytes(&scanned.batches));

            let output = self.through(&scan.pipeline, scanned)?;
            all.batches.extend(output.batches);
            all.total_rows += output.total_rows;
            all.ignores_filter |= output.ignores_filter;
        }
        Ok((all, stats))
    }

    pub fn through(&self, pipeline: &Pipeline, input: RowSample) -> Result<RowSample, Failure> {
        if pipeline.operators.is_empty() {
            return Ok(input);
        }
        let output = run(&self.dimensions.evaluator(pipeline, self.rows)?, &input);
        if output.rows() > 0 || !input.is_partial() {
            return Ok(output);
        }
        let output = run(&self.dimensions.unfiltered_evaluator(pipeline, self.rows)?, &input);
        Ok(RowSample { total_rows: output.total_rows * DEFAULT_SELECTIVITY, ignores_filter: true, ..output })
    }
}

fn run(evaluator: &PipelineEvaluator, input: &RowSample) -> RowSample {
    let mut batches = Vec::new();
    let max_rows = MAX_GROWTH * input.rows().max(MIN_ROWS_PER_TABLE);
    let [mut input_rows, mut rows, mut bytes, mut pieces] = [0; 4];
    for batch in &input.batches {
        input_rows += batch.num_rows();
        let outcome = evaluator.push(batch, &mut |output| {
            pieces += 1;
            rows += output.num_rows();
            bytes += output.num_rows() * max_row_bytes(std::slice::from_ref(output));
            batches.extend((output.num_rows() > 0).then(|| output.clone()));
            let is_enough = rows > max_rows || bytes > MAX_OUTPUT_BYTES || pieces > MAX_PIECES;
            if is_enough { Err(TaskError::Cancelled) } else { Ok(()) }
        });
        // Evaluation errors are ignored here. The job reports them.
        if matches!(outcome, Err(TaskError::Cancelled)) {
            break;
        }
    }
    let total_rows = input.total_rows / input_rows.max(1) as f64 * rows as f64;
    RowSample { batches, total_rows, ignores_filter: input.ignores_filter }
}

/// An upper estimate of the string bytes in one row.
pub fn max_row_bytes(batches: &[RecordBatch]) -> usize {
    let row_bytes = |batch: &RecordBatch| {
        batch.columns().iter().map(|array| tidewater_datasource::max_value_len(array)).sum()
    };
    batches.iter().map(row_bytes).max().unwrap_or(0)
}

pub fn size_of_table(table: &InputTable) -> ByteCount {
    table.files.iter().map(|file| file.size).sum()
}
