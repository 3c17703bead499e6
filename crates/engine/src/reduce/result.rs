//! Writing a task's part of the result as Parquet files, each saved with its copies.

use arrow::array::RecordBatch;
use tidewater_format::ResultWriter;
use tidewater_model::{StoredFile, TaskError};
use tidewater_store::FileWriter;

use super::Reduce;

/// A writer holds its file's footer, which grows with every row group, so a file has only so many.
const ROW_GROUPS_PER_FILE: usize = 64;

pub struct ResultFiles<'a> {
    reduce: Reduce<'a>,
    open: Option<OpenFile>,
    saved: Vec<StoredFile>,
}

struct OpenFile {
    writer: ResultWriter<FileWriter>,
    rows: u64,
    bytes: usize,
}

impl<'a> ResultFiles<'a> {
    pub fn new(reduce: Reduce<'a>) -> Self {
        Self { reduce, open: None, saved: Vec::new() }
    }

    pub fn write(&mut self, rows: &RecordBatch) -> Result<(), TaskError> {
        let Reduce { attempt, shares, .. } = self.reduce;
        let file = match &mut self.open {
            _ if rows.num_rows() == 0 => return Ok(()),
            Some(file) => file,
            None => {
                let writer = ResultWriter::new(
                    attempt.engine.store.create(attempt.task.job)?,
                    rows.schema(),
                    shares.result,
                )?;
                self.open.insert(OpenFile { writer, rows: 0, bytes: 0 })
            }
        };
        file.writer.write(rows)?;
        file.rows += rows.num_rows() as u64;
        file.bytes += rows.get_array_memory_size();
        if file.bytes / ROW_GROUPS_PER_FILE >= shares.result { self.save() } else { Ok(()) }
    }

    fn save(&mut self) -> Result<(), TaskError> {
        let Some(OpenFile { writer, rows, .. }) = self.open.take() else { return Ok(()) };
        let attempt = self.reduce.attempt;
        self.saved.push(writer.finish()?.save(rows, &attempt.task.copies, attempt.cancel)?);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<StoredFile>, TaskError> {
        self.save()?;
        Ok(self.saved)
    }
}
