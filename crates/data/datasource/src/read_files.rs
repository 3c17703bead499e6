//! Reads a little of each of many files, in the client.

use std::collections::VecDeque;

use arrow::datatypes::{Schema, SchemaRef};
use tidewater_fileio::{FileOpener, OpenFile, ReadPool, Result, ScanMemory, TAIL_BYTES};
use tidewater_parquet::{DECLARED_TYPE_KEY, Footer};
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::{Failure, FailureKind, InputFile, ReadOptions, TaskError};

use crate::parallel::{THREADS, parallel_map, parallel_map_with};

/// Opens and reads the files concurrently. `judge` sees each file's outcome, and its first error ends the work.
pub(crate) fn read_each<T, U: Send>(
    files: &[InputFile],
    open: &dyn FileOpener,
    read: impl Fn(&InputFile, OpenFile, &ScanMemory) -> Result<T> + Sync,
    judge: impl Fn(Result<T, Failure>) -> Result<U, Failure> + Sync,
) -> Result<Vec<U>, Failure> {
    let state = || (ReadPool::default(), ScanMemory::for_sampling());
    parallel_map_with(files, state, |file, (pool, budget)| {
        let attempt = || {
            read(file, OpenFile::new(file, open, pool)?, budget).map_err(|error| error.in_file(&file.name()))
        };
        judge(retry_local(attempt).map_err(TaskError::into_client_failure))
    })
}

/// Like [`read_each`], for a `read` that starts with the footer. It has far more requests to S3 in flight than threads.
pub(crate) fn read_footers<T, U: Send>(
    files: &[InputFile],
    open: &dyn FileOpener,
    read: impl Fn(&InputFile, OpenFile, &ScanMemory) -> Result<T> + Sync,
    judge: impl Fn(Result<T, Failure>) -> Result<U, Failure> + Sync,
) -> Result<Vec<U>, Failure> {
    const REQUESTS_PER_THREAD: usize = 8;
    if !files.iter().all(InputFile::is_object_store) {
        return read_each(files, open, read, judge);
    }
    let request = |file: &InputFile| {
        let mut opened = OpenFile::new(file, open, &ReadPool::default())?;
        opened.request_remote_tail(TAIL_BYTES);
        Ok::<_, TaskError>(opened)
    };
    let chunks = parallel_map(files.chunks(files.len().div_ceil(THREADS).max(1)), |files| {
        let budget = ScanMemory::for_sampling();
        let mut requests = files.iter().map(request);
        let mut requested = VecDeque::from_iter(requests.by_ref().take(REQUESTS_PER_THREAD - 1));
        let read_next = |file: &InputFile| {
            requested.extend(requests.next());
            let opened = requested.pop_front().expect("there is a request for each file");
            let outcome = opened
                .and_then(|opened| read(file, opened, &budget).map_err(|error| error.in_file(&file.name())));
            judge(outcome.map_err(TaskError::into_client_failure))
        };
        files.iter().map(read_next).collect::<Result<Vec<U>, Failure>>()
    });
    Ok(chunks?.into_iter().flatten().collect())
}

/// Like [`read_each`], but stops at the first file that cannot be read.
pub(crate) fn read_all<T: Send>(
    files: &[InputFile],
    open: &dyn FileOpener,
    read: impl Fn(OpenFile, &ScanMemory) -> Result<T> + Sync,
) -> Result<Vec<T>, Failure> {
    read_each(files, open, |_, opened, budget| read(opened, budget), |outcome| outcome)
}

/// Returns one of these names, which are in lower case, that some Parquet file has a column of. A file that cannot be read is left
/// for the scan to report, which may prune it.
pub(crate) fn find_in_footers(
    files: &[InputFile],
    names: &[String],
    open: &dyn FileOpener,
) -> Result<Option<String>, Failure> {
    let find = |_: &InputFile, mut file: OpenFile, budget: &ScanMemory| {
        let columns = Footer::read(&mut file, budget)?.columns;
        Ok(columns.iter().find(|it| names.contains(&it.name.to_lowercase())).map(|it| it.name.clone()))
    };
    let unless_damaged = |outcome| match outcome {
        Err(Failure { kind: FailureKind::Data, .. }) => Ok(None),
        outcome => outcome,
    };
    Ok(read_footers(files, open, find, unless_damaged)?.into_iter().flatten().next())
}

/// Returns the [descriptions of tables](tidewater_parquet::schema_with_description) that these Parquet files have.
pub fn descriptions_in(files: &[InputFile], open: &dyn FileOpener) -> Result<Vec<String>, Failure> {
    let read = |mut file: OpenFile, budget: &ScanMemory| {
        Ok(Footer::read(&mut file, budget)?.into_column_types(budget)?.1.description)
    };
    Ok(read_all(files, open, read)?.into_iter().flatten().collect())
}

/// Leaves out the objects that S3 refuses, as it does archived ones, unless that would leave none. They then fail only
/// the queries that do not prune them.
pub(crate) fn without_refused_objects(
    files: Vec<InputFile>,
    open: &dyn FileOpener,
) -> Result<Vec<InputFile>, Failure> {
    let first_byte = 0..1;
    let if_served = |file: &InputFile, buffer: &mut PageBuffer| {
        let is_asked_for = file.is_object_store() && file.size.0 > 0;
        match is_asked_for.then(|| open.open(file)?.read(first_byte.clone(), buffer)) {
            Some(Err(TaskError::UnsuitableWorker(_))) => Ok(None),
            Some(Err(error)) => Err(error.into_client_failure()),
            _ => Ok(Some(file.clone())),
        }
    };
    let served =
        parallel_map_with(&files, || PageBuffer::new(DirectFile::buffer_len_for(&first_byte)), if_served)?;
    let served = Vec::from_iter(served.into_iter().flatten());
    Ok(if served.is_empty() { files } else { served })
}

/// Whether other Arrow readers give the columns of all these Parquet files the same types, and each declares what its table does.
pub fn have_same_written_types(
    files: &[InputFile],
    table: &Schema,
    open: &dyn FileOpener,
) -> Result<bool, TaskError> {
    let [first, others @ ..] = files else { return Ok(true) };
    let state = || (ReadPool::default(), ScanMemory::for_sampling());
    let types = |file: &InputFile, (pool, budget): &mut (ReadPool, ScanMemory)| {
        let footer = Footer::read(&mut OpenFile::new(file, open, pool)?, budget);
        let footer = footer.map_err(|error| error.in_file(&file.name()))?;
        let columns = footer.columns.clone();
        let columns = columns.iter().filter(|it| !it.is_field);
        let written = Vec::from_iter(columns.clone().map(|it| it.written.clone()));
        let stored_as = Vec::from_iter(columns.flat_map(|it| it.leaves()).map(|it| it.stored_as));
        let (_, annotations) =
            footer.into_column_types(budget).map_err(|error| error.in_file(&file.name()))?;
        let is_declared = table.fields().iter().all(|column| {
            let declared = column.metadata().get(DECLARED_TYPE_KEY);
            declared.is_none_or(|it| annotations.declared_types.contains(&(column.name().clone(), it.into())))
        });
        let arrow_types = annotations.arrow_types.unwrap_or_else(|| written.clone());
        Ok::<_, TaskError>(is_declared.then_some((arrow_types, written, stored_as)))
    };
    let expected @ Some(_) = types(first, &mut state())? else { return Ok(false) };
    let agree = parallel_map_with(others, state, |file, state| types(file, state).map(|it| it == expected))?;
    Ok(!agree.contains(&false))
}

/// Retries once after a failure of the client's own disk.
pub(crate) fn retry_local<T>(mut attempt: impl FnMut() -> Result<T, TaskError>) -> Result<T, TaskError> {
    match attempt() {
        Err(TaskError::Local(_)) => attempt(),
        outcome => outcome,
    }
}

/// Decodes all the rows of a Parquet file, and returns their number. It is `None` if they cannot be read, or its statistics are false.
pub fn rows_within_statistics(
    file: &InputFile,
    columns: &SchemaRef,
    options: &ReadOptions,
    memory: usize,
    open: &dyn FileOpener,
) -> Option<u64> {
    let file = OpenFile::new(file, open, &ReadPool::default()).ok()?;
    tidewater_parquet::rows_within_statistics(file, columns, options, &ScanMemory::new(memory)).ok()?
}
