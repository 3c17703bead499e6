//! The executor's end of the socket and of the shared memory.

use std::ops::Range;
use std::os::unix::net::UnixStream;

use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use tidewater_sys::child;
use tidewater_sys::{SharedMemory, SharedSlice};
use tidewater_types::TaskError;

use crate::protocol::{Delivery, ExecutorCall, SharedLayout};

/// Threads make one call at a time. If the worker disconnects during a call, the process exits.
pub struct WorkerChannel {
    socket: Mutex<UnixStream>,
    shared: SharedMemory,
    layout: SharedLayout,
}

impl WorkerChannel {
    pub fn new(socket: UnixStream, shared: SharedMemory, layout: SharedLayout) -> Self {
        Self { socket: Mutex::new(socket), shared, layout }
    }

    pub fn staging_bytes(&self) -> usize {
        self.layout.staging.len()
    }

    /// Locks the socket between two attempts, so that a thread left over from the first cannot make a call while
    /// the worker is not listening.
    pub fn lock(&self) -> MutexGuard<'_, UnixStream> {
        self.socket.lock()
    }

    /// Makes a call that has no answer.
    pub fn notify(&self, call: &ExecutorCall) {
        or_exit(child::send(&mut *self.socket.lock(), call));
    }

    pub fn call<T: DeserializeOwned>(&self, call: &ExecutorCall) -> Result<T, TaskError> {
        round_trip(&mut self.socket.lock(), call)
    }

    /// Passes `bytes` to the worker, in as many calls as the staging area needs.
    pub fn write(&self, bytes: &[u8], mut call: impl FnMut(usize) -> ExecutorCall) -> Result<(), TaskError> {
        let mut socket = self.socket.lock();
        bytes.chunks(self.staging_bytes()).try_for_each(|chunk| {
            // SAFETY: we hold the lock and no call is under way, so the staging area is this thread's.
            let mut staging = unsafe { self.shared.slice(self.layout.staging.clone()) };
            staging[..chunk.len()].copy_from_slice(chunk);
            drop(staging);
            round_trip(&mut socket, &call(chunk.len()))
        })
    }

    /// Makes a call that is answered with a part of the staging area, and copies that to `buffer`.
    pub fn read(&self, call: &ExecutorCall, buffer: &mut [u8]) -> Result<(), TaskError> {
        let mut socket = self.socket.lock();
        let filled: Range<usize> = round_trip(&mut socket, call)?;
        // SAFETY: as in `write`.
        buffer.copy_from_slice(&unsafe { self.shared.slice(self.layout.staging.clone()) }[filled]);
        Ok(())
    }

    /// # Safety
    ///
    /// The slice must be dropped before the next [`ExecutorCall::NextTransfer`] or [`ExecutorCall::Finished`].
    pub unsafe fn delivered_bytes(&self, delivery: &Delivery) -> SharedSlice {
        // SAFETY: the worker leaves a delivery's buffer alone until then.
        unsafe { self.shared.slice(delivery.buffer.clone()) }
    }
}

fn round_trip<T: DeserializeOwned>(socket: &mut UnixStream, call: &ExecutorCall) -> Result<T, TaskError> {
    or_exit(child::send(socket, call).and_then(|()| child::receive(socket, usize::MAX)))
}

fn or_exit<T>(outcome: std::io::Result<T>) -> T {
    outcome.unwrap_or_else(|error| {
        eprintln!("lost the connection to the worker: {error}");
        std::process::exit(1)
    })
}
