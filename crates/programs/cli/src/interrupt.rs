//! Handles Ctrl-C. The first press asks for a clean stop, and the second exits immediately.

use std::io;
use std::pin::pin;
use std::time::Duration;

use rustix::process::{Signal, getpid, kill_process};
use tidewater_client::PublicationState;
use tidewater_types::{Failure, FailureKind};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::error::{Error, PUBLICATION, Result};
use crate::terminal::note;

/// The user is told about a second Ctrl-C if the first has had no effect for this long.
const WAITING_NOTE_DELAY: Duration = Duration::from_secs(1);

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

    /// Runs work, and drops it at the first Ctrl-C, unless it is waiting for the outcome of a change that it has sent.
    pub async fn guard<T, E: Into<Error>>(&self, work: impl Future<Output = Result<T, E>>) -> Result<T> {
        let mut work = pin!(work);
        tokio::select! {
            biased;
            () = self.wait_for(1) => {}
            outcome = &mut work => return outcome.map_err(Into::into),
        }
        match PUBLICATION.close() {
            PublicationState::Sent => self.until_second(work).await,
            _ => Err(Failure::new(FailureKind::Cancelled, "cancelled by Ctrl-C").into()),
        }
    }

    /// Runs work that survives the first Ctrl-C, and is abandoned at the second.
    pub async fn until_second<T, E: Into<Error>>(
        &self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T> {
        let abandoned = async {
            self.wait_for(1).await;
            if tokio::time::timeout(WAITING_NOTE_DELAY, self.wait_for(2)).await.is_err() {
                note("Waiting for the cluster to confirm. Press Ctrl-C again to leave now.");
                self.wait_for(2).await;
            }
        };
        tokio::select! {
            outcome = work => outcome.map_err(Into::into),
            () = abandoned => Err(Error::Unknown("interrupted before the cluster had answered".into())),
        }
    }
}
