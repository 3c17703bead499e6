//! Writes a task's part of the result as Parquet files, each of which is saved with its replicas.

use arrow::array::RecordBatch;
use tidewater_datasource::{ResultWriter, decode_schema};
use tidewater_types::TaskError;

use super::context::ReduceContext;
use crate::services::ResultFile;

/// A file ends after about this many row groups, or sooner if its footer would not fit in memory.
const ROW_GROUPS_PER_FILE: usize = 64;

pub struct ResultSink<'a> {
    reduce: ReduceContext<'a>,
    open: Option<OpenResultFile>,
}

struct OpenResultFile {
    writer: ResultWriter<Box<dyn ResultFile>>,
    rows: u64,
    bytes: usize,
}

impl<'a> ResultSink<'a> {
    pub fn new(reduce: ReduceContext<'a>) -> Self {
        Self { reduce, open: None }
    }

    pub fn write(&mut self, rows: &RecordBatch) -> Result<(), TaskError> {
        let ReduceContext { attempt, budget, .. } = self.reduce;
        let file = match &mut self.open {
            _ if rows.num_rows() == 0 => return Ok(()),
            Some(file) => file,
            None => {
                let file = attempt.services.create_result_file(budget.result_output_buffer())?;
                // Unlike that of the rows, this schema says how each column is stored.
                let schema = decode_schema(&attempt.job.plan.result_schema)?;
                let writer = ResultWriter::new(file, schema, budget.result_writer())?;
                self.open.insert(OpenResultFile { writer, rows: 0, bytes: 0 })
            }
        };
        file.writer.write(rows)?;
        file.rows += rows.num_rows() as u64;
        file.bytes += rows.columns().iter().map(|column| column.get_buffer_memory_size()).sum::<usize>();
        let is_full = file.writer.is_full() || file.bytes / ROW_GROUPS_PER_FILE >= budget.result_writer();
        if is_full { self.save() } else { Ok(()) }
    }

    fn save(&mut self) -> Result<(), TaskError> {
        let Some(OpenResultFile { writer, rows, .. }) = self.open.take() else { return Ok(()) };
        writer.finish()?.save(rows)
    }

    pub fn finish(mut self) -> Result<(), TaskError> {
        self.save()
    }
}
