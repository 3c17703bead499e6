//! The planner process. Its standard input is the socket to its parent.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::ExitCode;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::thread;

use parking_lot::Mutex;
use serde::Serialize;
use tidewater_format::{Open, Paths, ReadAt, Source, decode_schema, pin_for};
use tidewater_machine::{DirectFile, process};
use tidewater_model::{Failure, InputFile, Location, TaskError};
use tidewater_plan::Planned;
use tidewater_sql::{Sieve, Statement};

use super::protocol::{JobRequest, LENGTH_BYTES, PinnedSource, Step, ToChild, ToParent, decode, encode};
use crate::InputState;
use crate::retry::digest_files;

/// Runs steps until the parent hangs up.
pub fn main() -> ExitCode {
    match serve() {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
            eprintln!("{error}. Only a client or a gateway can start a planner.");
            ExitCode::FAILURE
        }
        _ => ExitCode::SUCCESS,
    }
}

/// This thread only receives, so it notices that the parent has gone whatever a step is doing.
fn serve() -> io::Result<()> {
    process::become_disposable(c"tidewater-plan")?;
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let parent = Arc::new(Parent {
        socket: Mutex::new(socket.try_clone()?),
        next_read_id: AtomicU64::new(0),
        pending_reads: Mutex::default(),
    });
    // Fails unless it is a socket.
    socket.local_addr()?;
    loop {
        let mut length = [0; LENGTH_BYTES];
        socket.read_exact(&mut length)?;
        let mut body = vec![0; u64::from_le_bytes(length) as usize];
        socket.read_exact(&mut body)?;
        match decode(body)? {
            (ToChild::Run(step), _) => {
                let parent = parent.clone();
                thread::Builder::new()
                    .spawn(move || parent.send(&ToParent::Finished, &run(step, &parent)))?;
            }
            (ToChild::Bytes { id, outcome }, bytes) => {
                let reader = parent.pending_reads.lock().remove(&id).expect("each read is answered once");
                let _ = reader.send(outcome.map(|()| bytes));
            }
        }
    }
}

fn run(step: Step, parent: &Arc<Parent>) -> Vec<u8> {
    fn reply(outcome: Result<impl Serialize, Failure>) -> Vec<u8> {
        postcard::to_stdvec(&outcome).expect("plain data")
    }
    match step {
        Step::TableName { sql } => reply(tidewater_sql::table_name(&sql)),
        Step::AnyTableName { sql } => reply(tidewater_sql::any_table_name(&sql)),
        Step::PlanStatement { sql, schema } => {
            reply(decode_schema(&schema).and_then(|schema| tidewater_sql::plan(&sql, &schema)))
        }
        Step::PlanReading { sql, schema } => {
            reply(decode_schema(&schema).and_then(|schema| tidewater_sql::plan_reading(&sql, &schema)))
        }
        Step::Pin { path, allowed } => {
            let pinned =
                pin_for(&path, &*allowed.guard(Arc::new(Paths)), |source| Ok(((), source.schema.clone())));
            reply(pinned.map(|(source, ())| PinnedSource::from(source)))
        }
        Step::BindPath { sql, path, allowed } => {
            reply(bind_path(&sql, &path, &*allowed.guard(Arc::new(Paths))))
        }
        Step::PlanJob(request, source) => reply(plan_job(*request, source, parent)),
    }
}

fn bind_path(
    sql: &str,
    path: &str,
    open: &dyn Open,
) -> Result<(PinnedSource, Statement, InputState), Failure> {
    let (source, (statement, listed)) = pin_for(path, open, |source| {
        let listed = digest_files(&source.files);
        let statement = tidewater_sql::plan(sql, &source.schema)?;
        if let Some(sieve) = Sieve::new(&statement.query) {
            source.prune(&statement.query.columns(), &|extents| sieve.may_pass(extents));
        }
        let used = statement.query.columns();
        Ok(((statement, listed), used))
    })?;
    let state = match source.files.len() as u64 + source.folders.pruned_files {
        0 => InputState::Absent,
        _ => InputState::Files { listed, read: digest_files(&source.files) },
    };
    Ok((source.into(), statement, state))
}

fn plan_job(request: JobRequest, source: PinnedSource, parent: &Arc<Parent>) -> Result<Planned, Failure> {
    let JobRequest { sql, query, allowed, workers, speeds, is_encrypted, destination, overrides } = request;
    tidewater_plan::plan(tidewater_plan::Request {
        sql: &sql,
        query,
        source: &Source::try_from(source)?,
        open: &*allowed.guard(Arc::new(TableFiles(parent.clone()))),
        workers: &workers,
        speeds,
        is_encrypted,
        destination,
        overrides,
    })
}

type ReadOutcome = Result<Vec<u8>, TaskError>;

struct Parent {
    socket: Mutex<UnixStream>,
    next_read_id: AtomicU64,
    pending_reads: Mutex<HashMap<u64, mpsc::Sender<ReadOutcome>>>,
}

impl Parent {
    fn send(&self, message: &ToParent, payload: &[u8]) {
        let frame = encode(message, payload).expect("plain data");
        self.socket.lock().write_all(&frame).expect("the parent kills the planner before it hangs up");
    }

    fn read(&self, file: InputFile, bytes: Range<u64>) -> ReadOutcome {
        let id = self.next_read_id.fetch_add(1, Ordering::Relaxed);
        let (sender, answer) = mpsc::channel();
        self.pending_reads.lock().insert(id, sender);
        self.send(&ToParent::Read { id, file, bytes }, &[]);
        answer.recv().expect("a pending read is removed only to be answered")
    }
}

/// Opens the files of cluster tables, and objects in S3.
struct TableFiles(Arc<Parent>);

impl Open for TableFiles {
    fn open(&self, file: &InputFile) -> Result<Arc<dyn ReadAt>, TaskError> {
        match file.location {
            Location::Path { .. } | Location::Object { .. } => Paths.open(file),
            Location::Stored { .. } => Ok(Arc::new(TableFile { parent: self.0.clone(), file: file.clone() })),
        }
    }
}

struct TableFile {
    parent: Arc<Parent>,
    file: InputFile,
}

impl ReadAt for TableFile {
    fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> Result<Range<usize>, TaskError> {
        let filled = DirectFile::place_of(&bytes);
        buffer[filled.clone()].copy_from_slice(&self.parent.read(self.file.clone(), bytes)?);
        Ok(filled)
    }
}
