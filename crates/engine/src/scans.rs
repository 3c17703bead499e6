//! The tasks of a job that fills a table with sample scans.

use tidewater_machine::Cancel;
use tidewater_model::{Task, TaskError, TaskStats};
use tidewater_scans::Night;
use tidewater_store::Store;

use crate::attempt::Made;

const WRITER_BYTES: usize = 1 << 20;

/// The map has nothing to read, and each task after it writes the file with its range's number.
pub fn run(night: &Night, task: &Task, store: &Store, cancel: &Cancel) -> Result<Made, TaskError> {
    let mut files = Vec::new();
    if !task.sources.is_empty() {
        let file = task.ranges.start.into();
        let unwritten = |error| TaskError::Local(format!("could not write sample scans: {error}"));
        let (writer, rows) =
            (store.create(task.job, &task.copies, WRITER_BYTES, cancel)?, night.rows_of(file));
        files.push(night.write_file(file, writer).map_err(unwritten)?.save(rows.end - rows.start)?);
    }
    Ok(Made { covers: task.covers.clone(), run: None, files, stats: TaskStats::default() })
}
