//! Who this process is, where the workers are, and which of them have been declared dead.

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

/// Ends when the peer is declared dead. With no directory to watch, it never does.
pub(crate) async fn wait_until_dead(directory: &mut Option<watch::Receiver<Directory>>, peer: WorkerId) {
    if let Some(directory) = directory
        && directory.wait_for(|directory| directory.dead.contains(&peer)).await.is_ok()
    {
        return;
    }
    std::future::pending().await
}
