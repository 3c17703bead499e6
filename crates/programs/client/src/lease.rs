//! Leases, which keep the cluster from deleting a table version or an upload while the client uses it.

use std::time::Duration;

use tidewater_control::protocol::{ClientReply, ClientRequest, LEASE_DURATION};
use tidewater_types::{Failure, FailureKind};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::{Client, Error, Result};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(LEASE_DURATION.as_secs() / 10);

/// A lease that is renewed in the background until it is released or dropped. A dropped lease expires.
pub(crate) struct Lease {
    client: Client,
    renewal_task: JoinHandle<()>,
    /// The outcome of the latest renewal, which is an error if no majority answered.
    renewals: watch::Receiver<Result<()>>,
    renewal: ClientRequest,
    release: ClientRequest,
}

impl Lease {
    pub fn start(client: &Client, renewal: ClientRequest, release: ClientRequest) -> Self {
        let leader = client.leader.clone();
        let (sender, renewals) = watch::channel(Ok(()));
        let request = renewal.clone();
        let renewal_task = tokio::spawn(async move {
            loop {
                sleep(RENEWAL_INTERVAL).await;
                let outcome = match leader.call(&request).await {
                    Err(unknown @ Error::NoMajority { .. }) => Err(unknown),
                    // If the lease is lost, the work that relies on it fails with a better message. The
                    // members are refreshed because news of a worker's death aborts any transfer that is
                    // stuck on it.
                    _ => leader.call(&ClientRequest::Cluster).await.map(drop),
                };
                let _ = sender.send(outcome);
            }
        });
        Self { client: client.clone(), renewal_task, renewals, renewal, release }
    }

    /// Runs work that transfers files, and abandons it once no majority has answered for the leader timeout.
    ///
    /// Transfers have longer timeouts of their own, and cannot tell one lost replica from a lost cluster. A
    /// failed transfer is therefore reported only after the next renewal has shown which it was.
    pub async fn guard<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut renewals = self.renewals.clone();
        let outcome = tokio::select! {
            outcome = work => outcome,
            Ok(lost) = renewals.wait_for(Result::is_err) => return Err(lost.clone().expect_err("waited for")),
        };
        if matches!(outcome, Err(Error::Failed(Failure { kind: FailureKind::Faults, .. }))) {
            self.next_renewal().await?;
        }
        outcome
    }

    /// Waits until a renewal ends, and fails if no majority answered it.
    pub async fn next_renewal(&self) -> Result<()> {
        let mut renewals = self.renewals.clone();
        renewals.mark_unchanged();
        let _ = renewals.changed().await;
        renewals.borrow().clone()
    }

    /// Whether the cluster has deleted what it was to keep, as it may while the client is paused.
    pub async fn is_lost(&self) -> Result<bool> {
        Ok(self.client.leader.call(&self.renewal).await? == ClientReply::NotFound)
    }

    pub async fn release(self) {
        self.renewal_task.abort();
        self.client.leader.send_best_effort(&self.release).await;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.renewal_task.abort();
    }
}
