//! This process's identity, the workers' addresses, and the set of workers that have been declared dead.

use std::collections::{HashMap, HashSet};

use tidewater_types::WorkerId;
use tokio::sync::watch;

use crate::PeerIdentity;

#[derive(Debug)]
pub(crate) struct Directory {
    pub me: PeerIdentity,
    pub addresses: HashMap<WorkerId, Box<str>>,
    pub dead: HashSet<WorkerId>,
}

/// Completes when the peer is declared dead. Without a directory, it never completes.
pub(crate) async fn wait_until_dead(directory: &mut Option<watch::Receiver<Directory>>, peer: WorkerId) {
    if let Some(directory) = directory
        && directory.wait_for(|directory| directory.dead.contains(&peer)).await.is_ok()
    {
        return;
    }
    std::future::pending().await
}
