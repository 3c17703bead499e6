//! The tasks of a job that fills a table with sample scans.

use tidewater_datagen::DatasetSpec;
use tidewater_types::{TaskDescription, TaskError, TaskStats};

use crate::services::WorkerServices;

const WRITER_BYTES: usize = 1 << 20;

/// The map task has nothing to read. Each reduce task writes the file that has its range's number.
pub fn run(
    dataset: &DatasetSpec,
    task: &TaskDescription,
    services: &dyn WorkerServices,
) -> Result<TaskStats, TaskError> {
    if !task.sources.is_empty() {
        let file = task.ranges.start.into();
        let rows = dataset.rows_of(file);
        let written = dataset.write_file(file, services.create_result_file(WRITER_BYTES)?);
        let written =
            written.map_err(|error| TaskError::Local(format!("could not write sample scans: {error}")))?;
        written.save(rows.end - rows.start)?;
    }
    Ok(TaskStats::default())
}
