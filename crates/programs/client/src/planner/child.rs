//! The main loop of the planner process.

use std::collections::HashMap;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::net::UnixStream;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use arrow::array::{RecordBatch, RecordBatchOptions};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::Serialize;
use tidewater_datasource::{
    AllowedPaths, FileOpener, InputTable, PathOpener, ReadAt, decode_schema, encode_schema,
    resolve_table_with,
};
use tidewater_expr::PruningPredicate;
use tidewater_planner::PlannedJob;
use tidewater_sql::{PLANNING_STACK_BYTES, StatementPlan};
use tidewater_sys::{DirectFile, child, process};
use tidewater_types::{ByteCount, Failure, InputFile, InputFormat, TaskError};

use super::protocol::{
    BoundStatement, JobRequest, PlannerStep, StatementKind, ToChild, ToParent, encode_batch,
};
use crate::InputFingerprint;
use crate::fingerprint::digest_files;

/// The number of a selection's batches that are buffered, so that reading continues while the parent sends.
const BATCHES_AHEAD: usize = 1;

/// Runs steps until the parent closes the socket.
pub fn main() -> ExitCode {
    child::run(c"tidewater-plan", serve)
}

/// This thread only receives messages, so it notices that the parent has exited even while a step is running.
fn serve(mut socket: UnixStream) -> io::Result<()> {
    let parent = Arc::new(Parent {
        socket: Mutex::new(socket.try_clone()?),
        next_read_id: AtomicU64::new(0),
        pending_reads: Mutex::default(),
    });
    let (steps, pending_steps) = mpsc::channel();
    let mut session =
        Session { parent: parent.clone(), memory: ByteCount(0), input: None, reading: None, rows: None };
    thread::Builder::new().spawn(move || {
        for (step, memory) in pending_steps {
            session.memory = memory;
            session.limit_memory(0);
            let reply = session.run(step);
            session.parent.send(&ToParent::Finished(reply));
        }
    })?;
    loop {
        match child::receive(&mut socket, usize::MAX)? {
            ToChild::Run { step, memory } => steps.send((step, memory)).expect("a panic ends the process"),
            ToChild::Bytes { id, outcome } => {
                let reader = parent.pending_reads.lock().remove(&id).expect("each read is answered once");
                let _ = reader.send(outcome);
            }
        }
    }
}

/// The state that the steps of one query share.
struct Session {
    parent: Arc<Parent>,
    memory: ByteCount,
    input: Option<(InputTable, Arc<dyn FileOpener>)>,
    reading: Option<StatementPlan>,
    /// A selection's encoded batches.
    rows: Option<mpsc::Receiver<Result<Bytes, Failure>>>,
}

impl Session {
    fn run(&mut self, step: PlannerStep) -> Bytes {
        fn reply(outcome: Result<impl Serialize, Failure>) -> Bytes {
            postcard::to_stdvec(&outcome).expect("plain data").into()
        }
        match step {
            PlannerStep::TableName { sql } => reply(self.with_sql_stack(|| tidewater_sql::table_name(&sql))),
            PlannerStep::AnyTableName { sql } => {
                reply(self.with_sql_stack(|| tidewater_sql::any_table_name(&sql)))
            }
            PlannerStep::OpenPath { path, allowed } => reply(self.open_path(&path, allowed)),
            PlannerStep::OpenTable { files, schema } => reply(self.open_table(files, &schema)),
            PlannerStep::Describe { sql, schema } => reply(self.describe(&sql, &schema)),
            PlannerStep::StartSelection => reply(self.start_selection()),
            PlannerStep::NextRows => reply(self.next_rows()),
            PlannerStep::Bind { sql } => reply(self.bind(&sql)),
            PlannerStep::BindPath { sql, path, allowed } => reply(self.bind_path(&sql, &path, allowed)),
            PlannerStep::PlanJob(request) => reply(self.plan_job(*request)),
        }
    }

    fn limit_memory(&self, more: usize) {
        let limit = self.memory.0.saturating_add(more as u64);
        process::limit_private_memory(limit).expect("a process may change its own soft limit");
    }

    /// Raises the memory limit by the size of the parser's stack, which is large but mostly untouched.
    fn with_sql_stack<T>(&self, work: impl FnOnce() -> T) -> T {
        self.limit_memory(PLANNING_STACK_BYTES);
        let outcome = work();
        self.limit_memory(0);
        outcome
    }

    fn open_path(&mut self, path: &str, allowed: AllowedPaths) -> Result<(Bytes, ByteCount), Failure> {
        let open = allowed.wrap(Arc::new(PathOpener));
        let (source, ()) = resolve_table_with(path, &*open, |source| Ok(((), source.schema.clone())))?;
        let found = (encode_schema(&source.schema), size_of_files(&source.files));
        self.input = Some((source, open));
        Ok(found)
    }

    fn open_table(&mut self, files: Vec<InputFile>, schema: &[u8]) -> Result<(), Failure> {
        let schema = decode_schema(schema)?;
        let source = InputTable::new(InputFormat::Parquet, files, schema);
        self.input = Some((source, Arc::new(TableFiles(self.parent.clone()))));
        Ok(())
    }

    fn describe(&mut self, sql: &str, schema: &[u8]) -> Result<(StatementKind, Bytes), Failure> {
        let schema = decode_schema(schema)?;
        let reading = self.with_sql_stack(|| tidewater_sql::plan_statement(sql, &schema))?;
        Ok(match reading {
            // A job's statement is planned again when it is bound.
            StatementPlan::Job(job) => {
                (StatementKind::Job(job.explain), encode_schema(&job.query.result_schema()))
            }
            StatementPlan::Selection(ref selection) => {
                let result = encode_schema(&selection.result_schema());
                self.reading = Some(reading);
                (StatementKind::Selection, result)
            }
        })
    }

    fn start_selection(&mut self) -> Result<(), Failure> {
        let Some(StatementPlan::Selection(selection)) = self.reading.take() else {
            return Err(out_of_order());
        };
        let input = self.input.take();
        let (sender, rows) = mpsc::sync_channel(BATCHES_AHEAD);
        let select = move || {
            let emit = |batch: RecordBatch| match batch.num_rows() {
                0 => Ok(()),
                _ => sender.send(encode_batch(&batch)).map_err(|_| out_of_order()),
            };
            let columns = selection.columns();
            let outcome = match input {
                Some((mut source, open)) => {
                    let sieve = selection.pruning_predicate();
                    if let Some(sieve) = &sieve {
                        source.prune(&columns, &|extents| sieve.may_match(extents));
                    }
                    selection.apply(
                        crate::fetch::read(InputTable { schema: columns, ..source }, sieve, open),
                        emit,
                    )
                }
                // A statement with no FROM reads one row of no columns.
                None => {
                    let one_row = RecordBatchOptions::new().with_row_count(Some(1));
                    let row = RecordBatch::try_new_with_options(columns, Vec::new(), &one_row);
                    selection.apply([row.map_err(|_| out_of_order())].into_iter(), emit)
                }
            };
            let _ = outcome.map_err(|failure| sender.send(Err(failure)));
        };
        let started = thread::Builder::new().spawn(select);
        started.map_err(|error| Failure::internal(format!("cannot start the query: {error}")))?;
        self.rows = Some(rows);
        Ok(())
    }

    /// The sender is dropped only after it has sent all rows or a failure, because a panic ends the process.
    fn next_rows(&self) -> Result<Option<Bytes>, Failure> {
        self.rows.as_ref().ok_or_else(out_of_order)?.recv().ok().transpose()
    }

    fn bind(&mut self, sql: &str) -> Result<tidewater_sql::ExplainMode, Failure> {
        let (source, _) = self.input.as_ref().ok_or_else(out_of_order)?;
        let statement = self.with_sql_stack(|| tidewater_sql::plan(sql, &source.schema))?;
        let explain = statement.explain;
        self.reading = Some(StatementPlan::Job(statement));
        Ok(explain)
    }

    fn bind_path(&mut self, sql: &str, path: &str, allowed: AllowedPaths) -> Result<BoundStatement, Failure> {
        self.input = None;
        let open = allowed.wrap(Arc::new(PathOpener));
        let (source, (statement, listed)) = resolve_table_with(path, &*open, |source| {
            let listed = digest_files(&source.files);
            let statement = self.with_sql_stack(|| tidewater_sql::plan(sql, &source.schema))?;
            if let Some(sieve) = PruningPredicate::new(&statement.query) {
                source.prune(&statement.query.columns(), &|extents| sieve.may_match(extents));
            }
            let used = statement.query.columns();
            Ok(((statement, listed), used))
        })?;
        let state = match source.files.len() as u64 + source.folders.pruned_files {
            0 => InputFingerprint::Absent,
            _ => InputFingerprint::Files { listed, read: digest_files(&source.files) },
        };
        let csv_size =
            if source.format == InputFormat::Csv { size_of_files(&source.files) } else { ByteCount(0) };
        let binding = BoundStatement { explain: statement.explain, state, csv_size };
        self.input = Some((source, open));
        self.reading = Some(StatementPlan::Job(statement));
        Ok(binding)
    }

    fn plan_job(&mut self, request: JobRequest) -> Result<PlannedJob, Failure> {
        let (Some(StatementPlan::Job(statement)), Some((source, open))) =
            (self.reading.take(), self.input.take())
        else {
            return Err(out_of_order());
        };
        let JobRequest { sql, workers, speeds, is_encrypted, destination, overrides } = request;
        tidewater_planner::plan(tidewater_planner::PlanRequest {
            sql: &sql,
            query: tidewater_expr::JobQuery::over_table(0, statement.query),
            tables: &[source],
            open,
            workers: &workers,
            speeds,
            is_encrypted,
            destination,
            overrides,
        })
    }
}

fn size_of_files(files: &[InputFile]) -> ByteCount {
    ByteCount(files.iter().map(|file| file.size.0).sum())
}

fn out_of_order() -> Failure {
    Failure::internal("the planner was given a step without those that come before it")
}

type ReadOutcome = Result<Bytes, TaskError>;

struct Parent {
    socket: Mutex<UnixStream>,
    next_read_id: AtomicU64,
    pending_reads: Mutex<HashMap<u64, mpsc::Sender<ReadOutcome>>>,
}

impl Parent {
    fn send(&self, message: &ToParent) {
        let frame = child::encode(message).expect("plain data");
        self.socket.lock().write_all(&frame).expect("the parent kills the planner before it hangs up");
    }

    fn read(&self, file: InputFile, bytes: Range<u64>) -> ReadOutcome {
        let id = self.next_read_id.fetch_add(1, Ordering::Relaxed);
        let (sender, answer) = mpsc::channel();
        self.pending_reads.lock().insert(id, sender);
        self.send(&ToParent::Read { id, file, bytes });
        answer.recv().expect("a pending read is removed only to be answered")
    }
}

/// Opens the files of a cluster table.
struct TableFiles(Arc<Parent>);

impl FileOpener for TableFiles {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        Ok(Arc::new(TableFile { parent: self.0.clone(), file: file.clone() }))
    }
}

struct TableFile {
    parent: Arc<Parent>,
    file: InputFile,
}

impl ReadAt for TableFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let filled = DirectFile::position_in_buffer(&bytes);
        buffer[filled.clone()].copy_from_slice(&self.parent.read(self.file.clone(), bytes)?);
        Ok(filled)
    }
}
