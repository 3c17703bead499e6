//! The parent's side of a planner process.

use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::process::Stdio;
use std::sync::Arc;

use futures::{StreamExt, stream};
use tidewater_format::Open;
use tidewater_machine::{DirectFile, Pages};
use tidewater_model::{Failure, InputFile, TaskError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;

use super::PLANNER_ARGUMENT;
use super::protocol::{Step, ToChild, ToParent, decode, encode};

const MAX_CAUSE_BYTES: u64 = 1000;

/// Dropping it kills the process.
pub struct PlannerProcess {
    child: Child,
    socket: UnixStream,
}

impl PlannerProcess {
    /// The child dies with the calling thread, so do not call this from a pool whose threads retire.
    pub fn start() -> Result<Self, Failure> {
        let start = || {
            let (socket, its_socket) = std::os::unix::net::UnixStream::pair()?;
            socket.set_nonblocking(true)?;
            // This path is the running program, even if its file has been replaced by another version.
            let child = Command::new("/proc/self/exe")
                .arg0("tidewater")
                .arg(PLANNER_ARGUMENT)
                .stdin(OwnedFd::from(its_socket))
                .stdout(Stdio::null())
                .stderr(Stdio::piped())
                .kill_on_drop(true)
                .spawn()?;
            Ok(Self { child, socket: UnixStream::from_std(socket)? })
        };
        start().map_err(|error: io::Error| Failure::internal(format!("cannot start the planner: {error}")))
    }

    /// Gives the step's encoded outcome. After an error, the process is dead.
    pub async fn run(&mut self, step: Step, table_files: Option<Arc<dyn Open>>) -> Result<Vec<u8>, Failure> {
        match self.exchange(step, table_files).await {
            Ok(reply) => Ok(reply),
            Err(error) => Err(self.explain_death(error).await),
        }
    }

    async fn exchange(&mut self, step: Step, table_files: Option<Arc<dyn Open>>) -> io::Result<Vec<u8>> {
        let (reader, mut writer) = self.socket.split();
        writer.write_all(&encode(&ToChild::Run(step), &[])?).await?;
        // A stream keeps a partly received frame when `select!` takes the other branch.
        let mut messages = pin!(stream::try_unfold(reader, |mut reader| async move {
            let mut body = vec![0; reader.read_u64_le().await? as usize];
            reader.read_exact(&mut body).await?;
            io::Result::Ok(Some((decode::<ToParent>(body)?, reader)))
        }));
        // Each of the child's threads waits for its read, which bounds their number.
        let mut reads: JoinSet<io::Result<Vec<u8>>> = JoinSet::new();
        loop {
            tokio::select! {
                Some(message) = messages.next() => match message? {
                    (ToParent::Finished, reply) => return Ok(reply),
                    (ToParent::Read { id, file, bytes }, _) => {
                        let open = table_files.clone().ok_or_else(|| io::Error::other("an unexpected read"))?;
                        reads.spawn_blocking(move || answer_read(&*open, id, &file, bytes));
                    }
                },
                Some(frame) = reads.join_next() => writer.write_all(&frame??).await?,
            }
        }
    }

    async fn explain_death(&mut self, error: io::Error) -> Failure {
        // A process that is already dying keeps its own exit status.
        let _ = self.child.start_kill();
        let status = self.child.wait().await.map_or_else(|error| error.to_string(), |it| it.to_string());
        let mut printed = Vec::new();
        if let Some(stderr) = self.child.stderr.take() {
            let _ = stderr.take(MAX_CAUSE_BYTES).read_to_end(&mut printed).await;
        }
        let cause = match String::from_utf8_lossy(&printed).trim() {
            "" => error.to_string(),
            printed => printed.into(),
        };
        Failure::internal(format!("the planner crashed ({status}), and no job was submitted: {cause}"))
    }
}

/// Blocks, and gives the frame to send.
fn answer_read(open: &dyn Open, id: u64, file: &InputFile, bytes: Range<u64>) -> io::Result<Vec<u8>> {
    let mut buffer = Pages::new(DirectFile::room_for(&bytes));
    let filled: Result<_, TaskError> = open.open(file).and_then(|file| file.read(bytes, &mut buffer));
    match filled {
        Ok(filled) => encode(&ToChild::Bytes { id, outcome: Ok(()) }, &buffer[filled]),
        Err(error) => encode(&ToChild::Bytes { id, outcome: Err(error) }, &[]),
    }
}
