//! The parent's side of a planner process.

use std::io;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use tidewater_datasource::FileOpener;
use tidewater_sys::child::{self, CapturedStderr, ChildFailure};
use tidewater_sys::process::ResidentMemory;
use tidewater_sys::{DirectFile, PageBuffer};
use tidewater_types::{ByteCount, Failure, FailureKind, InputFile};
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

use super::PLANNER_ARGUMENT;
use super::protocol::{PlannerStep, ToChild, ToParent};

/// A running planner process, which is killed when this is dropped.
pub struct PlannerProcess {
    child: Child,
    socket: UnixStream,
    stderr: CapturedStderr,
    memory: ByteCount,
    /// The reads of table files that are in progress. The child reads ahead, so a read can outlast a step.
    /// Each of its threads waits for its own read, which bounds their number.
    reads: JoinSet<io::Result<Vec<u8>>>,
    /// It is kept for the reads that outlast a statement.
    table_files: Option<Arc<dyn FileOpener>>,
}

impl PlannerProcess {
    pub fn start(memory: ByteCount) -> Result<Self, Failure> {
        let start = || {
            let (mut command, socket, stderr) = child::command(PLANNER_ARGUMENT)?;
            command.env("MALLOC_TOP_PAD_", super::child::ARENA_PADDING_BYTES.to_string());
            socket.set_nonblocking(true)?;
            let child = Command::from(command).kill_on_drop(true).spawn()?;
            Ok(Self {
                child,
                socket: UnixStream::from_std(socket)?,
                stderr,
                memory,
                reads: JoinSet::new(),
                table_files: None,
            })
        };
        start().map_err(|error: io::Error| Failure::internal(format!("cannot start the planner: {error}")))
    }

    pub fn if_alive(mut self) -> Option<Self> {
        matches!(self.child.try_wait(), Ok(None)).then_some(self)
    }

    pub fn private_memory(&self) -> ByteCount {
        ByteCount(self.child.id().map_or(0, |pid| ResidentMemory::of(pid).anonymous))
    }

    /// Runs a step and returns its encoded outcome. After an error, the process is dead.
    pub async fn run(
        &mut self,
        step: PlannerStep,
        table_files: Option<Arc<dyn FileOpener>>,
    ) -> Result<Bytes, Failure> {
        self.table_files = table_files.or(self.table_files.take());
        match self.exchange(step).await {
            Ok(reply) => Ok(reply),
            Err(error) => Err(self.explain_death(error).await),
        }
    }

    async fn exchange(&mut self, step: PlannerStep) -> io::Result<Bytes> {
        let (mut reader, mut writer) = self.socket.split();
        writer.write_all(&child::encode(&ToChild::Run { step, memory: self.memory })?).await?;
        loop {
            // The future is pinned so that it keeps a partly received message when `select!` takes the other
            // branch.
            let mut receiving = pin!(child::receive_async(&mut reader, self.memory.as_usize()));
            let message = loop {
                tokio::select! {
                    message = &mut receiving => break message?,
                    Some(answer) = self.reads.join_next() => writer.write_all(&answer??).await?,
                }
            };
            match message {
                ToParent::Finished => break,
                ToParent::Read { id, file, bytes } => {
                    let open =
                        self.table_files.clone().ok_or_else(|| io::Error::other("an unexpected read"))?;
                    self.reads.spawn_blocking(move || answer_read(&*open, id, &file, bytes));
                }
            }
        }
        Ok(child::receive_encoded(&mut reader, self.memory.as_usize()).await?.into())
    }

    async fn explain_death(&mut self, error: io::Error) -> Failure {
        // A process that is already dying keeps its own exit status.
        let _ = self.child.start_kill();
        let status = self.child.wait().await.ok();
        let cause = match self.stderr.explain(&error, status) {
            ChildFailure::OutOfMemory => {
                let message = format!(
                    "the query needs more than {} of memory outside the workers. That holds its constants, its list of \
                     files, a sample of its rows, and its joins, windows and sorts: make those smaller, or raise \
                     --planning-memory",
                    self.memory
                );
                return Failure::new(FailureKind::Refused, message);
            }
            ChildFailure::Killed => format!("it was killed ({error})"),
            ChildFailure::Crashed(cause) => cause,
        };
        Failure::internal(format!("the planner crashed: {cause}"))
    }
}

/// Performs a blocking read, and returns the encoded reply.
fn answer_read(open: &dyn FileOpener, id: u64, file: &InputFile, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let mut buffer = PageBuffer::new(DirectFile::buffer_len_for(&bytes));
    let filled = open.open(file).and_then(|file| file.read(bytes, &mut buffer));
    child::encode(&ToChild::Bytes {
        id,
        outcome: filled.map(|filled| Bytes::copy_from_slice(&buffer[filled])),
    })
}
