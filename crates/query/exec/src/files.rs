//! Writes a task's rows as Parquet files, each of which is saved with its replicas, or else straight to the job's output.

use std::io::Write;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use tidewater_batch::{MAX_BATCH_ROWS, RowSizes, SizeLimit};
use tidewater_datasource::{ResultWriter, decode_schema};
use tidewater_export::DirectWriter;
use tidewater_expr::ColumnDef;
use tidewater_memory::OperatorBudgets;
use tidewater_types::{TaskError, ensure_valid};

use crate::context::TaskContext;
use crate::materialized;
use crate::services::ResultFile;

/// A file ends after about this many row groups, or sooner if its footer would not fit in memory.
const ROW_GROUPS_PER_FILE: usize = 64;
/// The writer decodes a batch's dictionaries, which can make it far larger. So it gets this much at a time.
const PIECE: SizeLimit = SizeLimit { rows: MAX_BATCH_ROWS, bytes: 512 << 10 };
const LISTING_BUFFER_BYTES: usize = 512 << 10;

pub struct FileWriter<'a> {
    attempt: &'a TaskContext<'a>,
    budget: OperatorBudgets,
    /// Unlike that of the rows, this schema says how each column is stored.
    schema: SchemaRef,
    /// The columns of the rows, if the files are for later stages and not the result.
    materialized: Option<Vec<ColumnDef>>,
    /// While this is present, the rows go there.
    direct: Option<DirectWriter>,
    open: Option<OpenFile>,
}

struct OpenFile {
    writer: ResultWriter<Box<dyn ResultFile>>,
    rows: u64,
    bytes: usize,
}

impl<'a> FileWriter<'a> {
    pub fn new(attempt: &'a TaskContext, stage: usize, budget: OperatorBudgets) -> Result<Self, TaskError> {
        let columns = attempt.job.physical.output_columns(stage);
        let is_result = stage + 1 == attempt.job.plan.stages.len();
        let schema = match is_result {
            true => decode_schema(&attempt.job.plan.result_schema)?,
            false => materialized::schema(&columns),
        };
        let fits = schema.fields().len() == columns.len() && !columns.is_empty();
        ensure_valid(fits, "its files do not fit their rows")?;
        let direct = attempt.job.output_access.writer(attempt, &schema, budget)?;
        Ok(Self {
            attempt,
            budget,
            schema,
            materialized: (!is_result).then_some(columns),
            direct,
            open: None,
        })
    }

    pub fn write(&mut self, rows: &RecordBatch) -> Result<(), TaskError> {
        let stored = self.materialized.as_ref().map(|columns| materialized::to_stored(rows, columns));
        let stored = stored.transpose()?;
        let rows = stored.as_ref().unwrap_or(rows);
        let sizes = RowSizes::of_arrays(rows.columns());
        sizes.pieces(rows.num_rows(), PIECE, |row| row).try_for_each(|piece| {
            let bytes = piece.clone().map(|row| sizes.bytes(row)).sum();
            self.write_piece(&rows.slice(piece.start, piece.len()), bytes)
        })
    }

    fn write_piece(&mut self, rows: &RecordBatch, bytes: usize) -> Result<(), TaskError> {
        if let Some(direct) = &mut self.direct
            && direct.try_write(rows).inspect_err(|_| self.attempt.services.output_failed())?
        {
            return Ok(());
        }
        self.save_listing()?;
        self.store(rows, bytes)
    }

    fn save_listing(&mut self) -> Result<(), TaskError> {
        let finished = self.direct.take().map(DirectWriter::finish).transpose();
        let listing = finished.inspect_err(|_| self.attempt.services.output_failed())?;
        let Some(listing) = listing.filter(|listing| !listing.files.is_empty()) else { return Ok(()) };
        let bytes = listing.encode()?;
        let mut file = self.attempt.services.create_result_file(LISTING_BUFFER_BYTES)?;
        file.write_all(&bytes)
            .map_err(|error| TaskError::Local(format!("cannot write the result: {error}")))?;
        file.save(listing.files.iter().map(|file| file.rows).sum())
    }

    fn store(&mut self, rows: &RecordBatch, bytes: usize) -> Result<(), TaskError> {
        let memory = self.budget.result_writer();
        let file = match &mut self.open {
            Some(file) => file,
            None => {
                let file = self.attempt.services.create_result_file(self.budget.result_output_buffer())?;
                let writer = ResultWriter::new(file, self.schema.clone(), memory)?;
                self.open.insert(OpenFile { writer, rows: 0, bytes: 0 })
            }
        };
        file.writer.write(rows)?;
        file.rows += rows.num_rows() as u64;
        file.bytes += bytes;
        let is_full = file.writer.is_full() || file.bytes / ROW_GROUPS_PER_FILE >= memory;
        if is_full { self.save() } else { Ok(()) }
    }

    fn save(&mut self) -> Result<(), TaskError> {
        let Some(OpenFile { writer, rows, .. }) = self.open.take() else { return Ok(()) };
        writer.finish()?.save(rows)
    }

    pub fn finish(mut self) -> Result<(), TaskError> {
        self.save_listing()?;
        self.save()
    }
}
