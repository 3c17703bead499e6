//! Handles Ctrl-C. The first press asks for a clean stop, and the second exits immediately.

use std::io;

use rustix::process::{Signal, getpid, kill_process};
use tidewater_types::{Failure, FailureKind};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::error::{Error, Result};

/// Counts presses of Ctrl-C. Until one of these is created, Ctrl-C simply ends the process.
pub struct Interrupts(watch::Receiver<u32>);

impl Interrupts {
    pub fn listen() -> Result<Self> {
        let (count, counted) = watch::channel(0);
        let mut presses = signal(SignalKind::interrupt())?;
        tokio::spawn(async move {
            while presses.recv().await.is_some() {
                count.send_modify(|count| *count += 1);
            }
        });
        Ok(Self(counted))
    }

    /// Makes the end of standard input count as one press.
    pub fn raise_at_end_of_input(&self) {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            let _ = kill_process(getpid(), Signal::INT);
        });
    }

    /// Waits until Ctrl-C has been pressed this many times in total.
    pub async fn wait_for(&self, presses: u32) {
        let _ = self.0.clone().wait_for(|&count| count >= presses).await;
    }

    /// Runs work, and drops it at the first Ctrl-C.
    pub async fn guard<T, E: Into<Error>>(&self, work: impl Future<Output = Result<T, E>>) -> Result<T> {
        tokio::select! {
            biased;
            () = self.wait_for(1) => Err(Failure::new(FailureKind::Cancelled, "cancelled by Ctrl-C").into()),
            outcome = work => outcome.map_err(Into::into),
        }
    }
}
