//! Binds a client to one cluster.
//!
//! Every worker names its cluster in its handshake. A client uses one cluster for its whole life: the one
//! that the user pinned, or else the first one that answers. It never sends a request to a worker of another
//! cluster. Before its first request, an unpinned client also checks that all its seed addresses belong to
//! the same cluster, so that the outcome does not depend on which of them answered first.

use std::collections::BTreeMap;

use tidewater_types::{ClusterId, Failure};

pub(crate) struct ClusterBinding {
    /// This is `None` until a worker has answered, unless the user pinned an id.
    id: Option<ClusterId>,
    is_pinned: bool,
    /// The addresses that the user gave, each with the cluster that last answered there.
    given: BTreeMap<String, Option<ClusterId>>,
    has_reached_cluster: bool,
}

impl ClusterBinding {
    pub fn new(addresses: &[String], pinned: Option<ClusterId>) -> Self {
        let given = addresses.iter().map(|address| (address.clone(), None)).collect();
        Self { id: pinned, is_pinned: pinned.is_some(), given, has_reached_cluster: false }
    }

    pub fn id(&self) -> Option<ClusterId> {
        self.id
    }

    /// Returns the addresses to compare before the first request. A pinned client compares none.
    pub fn addresses_to_compare(&self) -> Vec<String> {
        self.given.keys().filter(|_| !self.is_pinned).cloned().collect()
    }

    /// Records a handshake, and returns whether the worker belongs to this client's cluster.
    pub fn observe(&mut self, address: &str, cluster: ClusterId) -> bool {
        if let Some(answered) = self.given.get_mut(address) {
            *answered = Some(cluster);
        }
        let is_ours = *self.id.get_or_insert(cluster) == cluster;
        self.has_reached_cluster |= is_ours;
        is_ours
    }

    /// Returns an error if the answers so far prove that the addresses are wrong.
    pub fn mismatch(&self) -> Option<Failure> {
        if self.is_pinned {
            return self.pin_not_found().filter(|_| self.given.values().all(Option::is_some));
        }
        let (address, cluster) = self.answers().next()?;
        let (other_address, other) = self.answers().find(|&(_, other)| other != cluster)?;
        Some(Failure::invalid(format!(
            "the addresses belong to different clusters: {address} is in cluster {cluster}, and \
             {other_address} is in cluster {other}. Correct --cluster, or choose one with --cluster-id"
        )))
    }

    /// Returns an error if every worker that has answered belongs to a cluster other than the pinned one.
    pub fn pin_not_found(&self) -> Option<Failure> {
        let pinned = self.id.filter(|_| !self.has_reached_cluster)?;
        let (address, other) = self.answers().next()?;
        Some(Failure::invalid(format!(
            "no worker of cluster {pinned} was found: {address} is in cluster {other}. Check --cluster and \
             --cluster-id"
        )))
    }

    fn answers(&self) -> impl Iterator<Item = (&String, ClusterId)> {
        self.given.iter().filter_map(|(address, cluster)| Some((address, (*cluster)?)))
    }
}
