//! Child processes of this same program, which run work that must not be able to harm their parent.
//!
//! A worker's executors and a client's planners are such children. This module is the one protocol that both use:
//!
//! 1. The parent spawns the [`command`], and the child enters through [`run`].
//! 2. They exchange messages over a Unix socket, which is the child's standard input. A message is a length of four
//!    bytes, followed by a value in postcard's encoding.
//! 3. The child exits when the socket closes. If it dies earlier, [`CapturedStderr::explain`] finds the cause.

use std::ffi::CStr;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitCode, ExitStatus, Stdio};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt};

const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_PRINTED_BYTES: u64 = 1000;

/// Returns the command that starts a child with this one argument, the parent's end of its socket, and its
/// standard error. Drop the command once it has been spawned, or the socket stays open after the child dies.
///
/// The child dies with the thread that spawns it, so do not spawn it from a pool whose threads exit.
pub fn command(argument: &str) -> io::Result<(Command, UnixStream, CapturedStderr)> {
    let (socket, child_socket) = UnixStream::pair()?;
    // Nobody reads this until the child has died, so writing to it must never block.
    let (stderr, child_stderr) = UnixStream::pair()?;
    stderr.set_nonblocking(true)?;
    child_stderr.set_nonblocking(true)?;
    // This path is the running program, even if its file has been replaced by another version.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tidewater").arg(argument).env("RUST_BACKTRACE", "0");
    crate::sibling_cache::pass_to(&mut command);
    command.stdin(OwnedFd::from(child_socket)).stdout(Stdio::null()).stderr(OwnedFd::from(child_stderr));
    Ok((command, socket, CapturedStderr(stderr)))
}

/// The main function of a child. It names the process, and calls `serve` with the socket to the parent.
pub fn run(name: &CStr, serve: impl FnOnce(UnixStream) -> io::Result<()>) -> ExitCode {
    match attach(name).and_then(serve) {
        Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
            eprintln!("{error}. This command is internal, and only Tidewater itself can start it.");
            ExitCode::FAILURE
        }
        _ => ExitCode::SUCCESS,
    }
}

fn attach(name: &CStr) -> io::Result<UnixStream> {
    crate::process::configure_as_child(name)?;
    // A backtrace would load the program's symbols, for which there is no memory.
    std::panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        std::process::abort();
    }));
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    // This fails unless it is a socket.
    socket.local_addr()?;
    Ok(socket)
}

/// Takes the file that the parent passed in place of standard output, and points standard output at `/dev/null`,
/// so that a stray `println!` in a library cannot write to that file.
pub fn take_passed_file() -> io::Result<File> {
    let passed = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let null = File::options().write(true).open("/dev/null")?;
    // SAFETY: both descriptors are open, and standard output stays open afterwards.
    if unsafe { libc::dup2(null.as_raw_fd(), libc::STDOUT_FILENO) } < 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(passed)
}

pub struct CapturedStderr(UnixStream);

/// The reason why a child stopped answering.
pub enum ChildFailure {
    OutOfMemory,
    /// A signal from outside ended it, and it had printed nothing.
    Killed,
    Crashed(String),
}

impl CapturedStderr {
    /// Finds out why the child's socket failed with `error`. `status` is its exit status, if it has exited.
    pub fn explain(&self, error: &io::Error, status: Option<ExitStatus>) -> ChildFailure {
        let mut printed = Vec::new();
        let _ = (&self.0).take(MAX_PRINTED_BYTES).read_to_end(&mut printed);
        let printed = String::from_utf8_lossy(&printed).split_whitespace().collect::<Vec<_>>().join(" ");
        match (printed.as_str(), status) {
            ("", Some(status)) if status.signal().is_some_and(is_sent_from_outside) => ChildFailure::Killed,
            ("", Some(status)) => ChildFailure::Crashed(status.to_string()),
            ("", None) => ChildFailure::Crashed(error.to_string()),
            // The standard library prints this when an allocation fails, and then aborts.
            (text, _) if text.starts_with("memory allocation of") => ChildFailure::OutOfMemory,
            // Arrow allocates its buffers itself, and panics when it cannot.
            (text, _) if text.contains("failed to allocate memory for layout") => ChildFailure::OutOfMemory,
            // A new thread maps its own signal stack, and panics when it cannot.
            (text, _) if text.contains("failed to allocate an alternative stack") => {
                ChildFailure::OutOfMemory
            }
            _ => ChildFailure::Crashed(printed),
        }
    }
}

/// A child ignores the signals that ask a process to stop, but one can reach it before it has begun to do so.
fn is_sent_from_outside(signal: i32) -> bool {
    [libc::SIGKILL, libc::SIGTERM, libc::SIGINT, libc::SIGHUP].contains(&signal)
}

/// Returns a whole message, including its length.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; LENGTH_BYTES]).map_err(io::Error::other)?;
    let length = u32::try_from(frame.len() - LENGTH_BYTES).map_err(io::Error::other)?;
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

pub fn send<T: Serialize + ?Sized>(socket: &mut impl Write, message: &T) -> io::Result<()> {
    socket.write_all(&encode(message)?)
}

/// Like [`send`], but makes no copy of a large message.
pub fn send_unbuffered<T: Serialize + ?Sized>(socket: &mut impl Write, message: &T) -> io::Result<()> {
    let length = postcard::experimental::serialized_size(message).map_err(io::Error::other)?;
    let mut socket = io::BufWriter::new(socket);
    socket.write_all(&u32::try_from(length).map_err(io::Error::other)?.to_le_bytes())?;
    postcard::to_io(message, socket).map_err(io::Error::other)?.flush()
}

pub fn receive<T: DeserializeOwned>(socket: &mut impl Read, max_bytes: usize) -> io::Result<T> {
    let mut length = [0; LENGTH_BYTES];
    socket.read_exact(&mut length)?;
    let mut body = allocate_body(u32::from_le_bytes(length), max_bytes)?;
    socket.read_exact(&mut body)?;
    decode(&body)
}

/// Like [`receive_async`], but does not decode the message.
pub async fn receive_encoded(socket: &mut (impl AsyncRead + Unpin), max_bytes: usize) -> io::Result<Vec<u8>> {
    let mut body = allocate_body(socket.read_u32_le().await?, max_bytes)?;
    socket.read_exact(&mut body).await?;
    Ok(body)
}

/// Like [`receive`]. It is not cancellation safe.
pub async fn receive_async<T: DeserializeOwned>(
    socket: &mut (impl AsyncRead + Unpin),
    max_bytes: usize,
) -> io::Result<T> {
    decode(&receive_encoded(socket, max_bytes).await?)
}

fn allocate_body(length: u32, max_bytes: usize) -> io::Result<Vec<u8>> {
    if length as usize > max_bytes {
        let message = format!("a message of {length} bytes is too long");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(vec![0; length as usize])
}

fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_to_stop_is_not_a_crash() {
        let explain = |signal| {
            let (stderr, _) = UnixStream::pair().unwrap();
            CapturedStderr(stderr)
                .explain(&io::ErrorKind::UnexpectedEof.into(), Some(ExitStatus::from_raw(signal)))
        };
        assert!(matches!(explain(libc::SIGTERM), ChildFailure::Killed));
        assert!(matches!(explain(libc::SIGSEGV), ChildFailure::Crashed(_)));
    }
}
