//! Child processes of this same program, which run work that must not be able to hurt its parent.
//!
//! A worker's executors and a client's planners are such children. Each has a Unix socket to its parent as its
//! standard input. A message on it is a length of four bytes, and then a value in postcard's encoding.

use std::ffi::CStr;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

use serde::Serialize;
use serde::de::DeserializeOwned;

const LENGTH_BYTES: usize = size_of::<u32>();
const MAX_PRINTED_BYTES: u64 = 1000;

/// Gives the command that starts a child with this one argument, the parent's end of its socket, and its
/// standard error. Drop the command once it has been spawned, or the socket stays open after the child dies.
///
/// The child dies with the thread that spawns it, so do not do that in a pool whose threads retire.
pub fn command(argument: &str) -> io::Result<(Command, UnixStream, CapturedStderr)> {
    let (socket, child_socket) = UnixStream::pair()?;
    // Nobody reads this until the child has died, so writing to it must never block.
    let (stderr, child_stderr) = UnixStream::pair()?;
    stderr.set_nonblocking(true)?;
    child_stderr.set_nonblocking(true)?;
    // This path is the running program, even if its file has been replaced by another version.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tidewater").arg(argument).env("RUST_BACKTRACE", "0");
    command.stdin(OwnedFd::from(child_socket)).stderr(OwnedFd::from(child_stderr));
    Ok((command, socket, CapturedStderr(stderr)))
}

/// The first thing that a child calls. It gives the socket to its parent.
pub fn attach(name: &CStr) -> io::Result<UnixStream> {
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

pub struct CapturedStderr(UnixStream);

/// What a child printed as it died.
pub enum LastOutput {
    OutOfMemory,
    Message(String),
    Nothing,
}

impl CapturedStderr {
    pub fn read(&self) -> LastOutput {
        let mut printed = Vec::new();
        let _ = (&self.0).take(MAX_PRINTED_BYTES).read_to_end(&mut printed);
        let printed = String::from_utf8_lossy(&printed).split_whitespace().collect::<Vec<_>>().join(" ");
        match printed.as_str() {
            "" => LastOutput::Nothing,
            // The standard library prints this when an allocation fails, and then aborts.
            text if text.starts_with("memory allocation of") => LastOutput::OutOfMemory,
            // Arrow allocates its buffers itself, and panics when it cannot.
            text if text.contains("failed to allocate memory for layout") => LastOutput::OutOfMemory,
            _ => LastOutput::Message(printed),
        }
    }
}

/// A whole message, with its length.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> io::Result<Vec<u8>> {
    let mut frame = postcard::to_extend(message, vec![0; LENGTH_BYTES]).map_err(io::Error::other)?;
    let length = u32::try_from(frame.len() - LENGTH_BYTES).map_err(io::Error::other)?;
    frame[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
    Ok(frame)
}

/// Takes what follows a message's length.
pub fn decode<T: DeserializeOwned>(body: &[u8]) -> io::Result<T> {
    postcard::from_bytes(body).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

pub fn send<T: Serialize + ?Sized>(socket: &mut impl Write, message: &T) -> io::Result<()> {
    socket.write_all(&encode(message)?)
}

pub fn receive<T: DeserializeOwned>(socket: &mut impl Read, max_bytes: usize) -> io::Result<T> {
    let mut length = [0; LENGTH_BYTES];
    socket.read_exact(&mut length)?;
    let length = u32::from_le_bytes(length) as usize;
    if length > max_bytes {
        return Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("a message of {length} bytes is too long"),
        ));
    }
    let mut body = vec![0; length];
    socket.read_exact(&mut body)?;
    decode(&body)
}
