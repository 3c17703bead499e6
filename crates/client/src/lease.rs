//! Keeping a version or an upload alive while the client works on it.

use std::time::Duration;

use tidewater_control::protocol::{LEASE, Request};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::Client;

const RENEWAL_GAP: Duration = Duration::from_secs(LEASE.as_secs() / 10);

/// Renewed until it is ended or dropped. One that is dropped runs out by itself.
pub(crate) struct Lease {
    client: Client,
    renewing: JoinHandle<()>,
    ending: Request,
}

impl Lease {
    pub fn keep(client: &Client, renewal: Request, ending: Request) -> Self {
        let leader = client.leader.clone();
        let renewing = tokio::spawn(async move {
            loop {
                sleep(RENEWAL_GAP).await;
                // If the lease is lost, the work that relies on it fails with a better message.
                let _ = leader.ask(&renewal).await;
                // A lease is held while files move, and news of a death ends any transfer stuck on it.
                let _ = leader.ask(&Request::Cluster).await;
            }
        });
        Self { client: client.clone(), renewing, ending }
    }

    pub async fn end(self) {
        self.renewing.abort();
        self.client.leader.mention(&self.ending).await;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.renewing.abort();
    }
}
