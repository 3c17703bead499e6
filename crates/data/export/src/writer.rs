//! Writes rows to one staged file for each of their partitions, in fixed memory.
//!
//! Several files are open at once, as in Spark's concurrent writer, so rows need no sorting. The files share the memory for
//! row groups, and the largest row group ends when that is used up. Rows of a partition for whose file there is no room go
//! back to the caller.

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take_record_batch;
use arrow::error::ArrowError;
use hashbrown::HashMap;
use tidewater_datasource::ResultWriter;
use tidewater_types::{ByteCount, Failure, TaskError};

use crate::StagedFile;
use crate::partition::{
    PartitionValues, folder_name, format_value, has_plain_folder_names, plain_folder_name,
};
use crate::staging::{StagedWriter, Stager};

/// With less memory than this for each file, row groups would be too short to read quickly.
const MIN_FILE_MEMORY: usize = 512 << 10;
const MIN_COLUMN_MEMORY: usize = 64 << 10;
/// With more, a batch has too few rows for each file.
const MAX_OPEN_FILES: usize = 128;

pub(crate) struct PartitionedWriter {
    stager: Stager,
    keys: Vec<usize>,
    memory: usize,
    max_size: ByteCount,
    next_name: Box<dyn FnMut() -> String>,
    open: Vec<OpenFile>,
    pub staged: Vec<StagedFile>,
}

pub(crate) struct OpenFile {
    /// The partition's values, encoded.
    key: Vec<u8>,
    partition: PartitionValues,
    pub writer: ResultWriter<StagedWriter>,
    rows: u64,
    /// How many rows have come since the last batch that had one for this file.
    pub idle_rows: usize,
}

/// Where the rows of a batch go. It is void once the writer has changed.
#[derive(Default)]
pub(crate) struct Assignment {
    /// The rows for each open file, and then for each that is to be opened.
    rows_by_file: Vec<Vec<u32>>,
    new_keys: Vec<Vec<u8>>,
    /// The rows for whose partitions there is no room.
    pub refused: Vec<u32>,
}

impl Assignment {
    pub fn partitions(&self) -> usize {
        self.rows_by_file.iter().filter(|rows| !rows.is_empty()).count()
    }
}

impl PartitionedWriter {
    /// `keys` are the positions of the partition columns. No file should be much larger than `max_size`.
    pub fn new(
        stager: Stager,
        keys: Vec<usize>,
        memory: usize,
        max_size: ByteCount,
        next_name: impl FnMut() -> String + 'static,
    ) -> Self {
        let next_name = Box::new(next_name);
        Self { stager, keys, memory, max_size, next_name, open: Vec::new(), staged: Vec::new() }
    }

    /// Returns the positions of the rows for whose partitions it has no room.
    pub fn write(&mut self, batch: &RecordBatch) -> Result<Vec<u32>, TaskError> {
        self.write_assigned(batch, self.assign(batch)?)
    }

    pub fn assign(&self, batch: &RecordBatch) -> Result<Assignment, TaskError> {
        if self.keys.is_empty() {
            return Ok(Assignment::default());
        }
        let file_memory =
            MIN_FILE_MEMORY.max(batch.num_columns().saturating_sub(self.keys.len()) * MIN_COLUMN_MEMORY);
        let max_files = (self.memory / file_memory).clamp(1, MAX_OPEN_FILES);
        let keys = tidewater_sort::encode(&batch.project(&self.keys).map_err(internal)?)?;
        let mut files: HashMap<&[u8], usize> = self.open.iter().map(|file| &file.key[..]).zip(0..).collect();
        let mut assigned =
            Assignment { rows_by_file: vec![Vec::new(); files.len()], ..Assignment::default() };
        for (key, row) in keys.iter().flatten().zip(0..) {
            match files.get(key) {
                Some(&file) => assigned.rows_by_file[file].push(row),
                None if files.len() < max_files => {
                    files.insert(key, files.len());
                    assigned.new_keys.push(key.into());
                    assigned.rows_by_file.push(vec![row]);
                }
                None => assigned.refused.push(row),
            }
        }
        Ok(assigned)
    }

    /// Without partition columns, even an empty batch starts a file.
    pub fn write_assigned(
        &mut self,
        batch: &RecordBatch,
        assigned: Assignment,
    ) -> Result<Vec<u32>, TaskError> {
        let stored = Vec::from_iter((0..batch.num_columns()).filter(|column| !self.keys.contains(column)));
        let columns = batch.project(&stored).map_err(internal)?;
        if self.keys.is_empty() {
            if self.open.is_empty() {
                self.start_file(Vec::new(), batch, &columns, 1)?;
            }
            self.append(0, &columns)?;
        }
        let files = assigned.rows_by_file.len();
        let mut new_keys = assigned.new_keys.into_iter();
        for (file, rows) in assigned.rows_by_file.into_iter().enumerate() {
            let Some(first) = rows.first().map(|&row| row as usize) else {
                self.open[file].idle_rows += batch.num_rows();
                continue;
            };
            if file == self.open.len() {
                let key = new_keys.next().expect("each new file has one");
                self.start_file(key, &batch.slice(first, 1), &columns, files)?;
            }
            self.append(file, &take_rows(&columns, rows)?)?;
        }
        Ok(assigned.refused)
    }

    /// Opens a file for the partition of `row`, as one of this many `files`.
    fn start_file(
        &mut self,
        key: Vec<u8>,
        row: &RecordBatch,
        columns: &RecordBatch,
        files: usize,
    ) -> Result<(), TaskError> {
        let mut path = String::new();
        let mut partition = PartitionValues::new();
        for &column in &self.keys {
            let value = format_value(row.column(column), 0).map_err(|error| {
                Failure::data(format!("a partition value cannot be written as text: {error}"))
            })?;
            let field = row.schema_ref().field(column);
            path += &match has_plain_folder_names(row.schema_ref()) {
                true => plain_folder_name(field.name(), value.as_deref()),
                false => folder_name(field, value.as_deref())?,
            };
            path.push('/');
            partition.push(value);
        }
        let file = self.stager.create(path + &(self.next_name)(), self.max_size, files)?;
        let file = if self.keys.is_empty() { file } else { file.spooled(&self.stager)? };
        let writer = ResultWriter::new(file, columns.schema(), self.memory / files)?;
        self.open.push(OpenFile { key, partition, writer, rows: 0, idle_rows: 0 });
        Ok(())
    }

    fn append(&mut self, file: usize, rows: &RecordBatch) -> Result<(), TaskError> {
        let open = &mut self.open[file];
        open.rows += rows.num_rows() as u64;
        open.idle_rows = 0;
        open.writer.write(rows)?;
        // A file that was opened beside fewer others has more than its share.
        let held = |file: &OpenFile| file.writer.row_group_bytes();
        let limit = self.memory / 4 * 3;
        while self.open.iter().map(held).sum::<usize>() > limit {
            self.open.iter_mut().max_by_key(|file| held(file)).expect("one is open").writer.flush()?;
        }
        Ok(())
    }

    pub fn close_files(&mut self, is_chosen: impl Fn(&OpenFile) -> bool) -> Result<(), TaskError> {
        for OpenFile { partition, writer, rows, .. } in self.open.extract_if(.., |file| is_chosen(file)) {
            self.staged.push(writer.finish()?.finish(partition, rows)?);
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<StagedFile>, TaskError> {
        self.close_files(|_| true)?;
        Ok(self.staged)
    }
}

/// The positions are in ascending order.
pub(crate) fn take_rows(batch: &RecordBatch, rows: Vec<u32>) -> Result<RecordBatch, Failure> {
    match rows[..] {
        [first, .., last] if (last - first) as usize == rows.len() - 1 => {
            Ok(batch.slice(first as usize, rows.len()))
        }
        _ => take_record_batch(batch, &UInt32Array::from(rows)).map_err(internal),
    }
}

pub(crate) fn internal(error: ArrowError) -> Failure {
    Failure::internal(format!("cannot partition the result: {error}"))
}
