//! Redirects: the leader's notices that some of an attempt's input is being recomputed, and where the new
//! runs are.

use std::sync::Arc;

use tidewater_types::{RunRedirect, SourceList};
use tokio::sync::watch;

/// All the redirects that one attempt has been sent, in order. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct RedirectLog(watch::Sender<Redirects>);

#[derive(Debug, Default)]
struct Redirects {
    moves: Vec<Arc<[RunRedirect]>>,
    is_suspended: bool,
}

impl RedirectLog {
    /// Appends a redirect. An empty list suspends the attempt: some of its input is lost, and another
    /// redirect will follow.
    pub fn add(&self, moves: Arc<[RunRedirect]>) {
        self.0.send_modify(|state| {
            state.is_suspended = moves.is_empty();
            state.moves.extend((!moves.is_empty()).then_some(moves));
        });
    }

    /// Returns the redirects after the first `seen`.
    pub(crate) fn since(&self, seen: usize) -> Vec<Arc<[RunRedirect]>> {
        self.0.borrow().moves[seen..].to_vec()
    }

    pub(crate) fn count(&self) -> usize {
        self.0.borrow().moves.len()
    }

    /// Waits until there are more than `seen` redirects.
    pub(crate) async fn changed(&self, seen: usize) {
        self.wait_for(|state| state.moves.len() > seen).await;
    }

    /// Waits until the attempt is suspended, or has more than `seen` redirects.
    pub(crate) async fn loss_noticed(&self, seen: usize) {
        self.wait_for(|state| state.is_suspended || state.moves.len() > seen).await;
    }

    pub(crate) async fn resumed(&self) {
        self.wait_for(|state| !state.is_suspended).await;
    }

    async fn wait_for(&self, condition: impl FnMut(&Redirects) -> bool) {
        // The sender is `self`, so the channel cannot close.
        let _ = self.0.subscribe().wait_for(condition).await;
    }
}

/// Applies redirects to a list of sources, in order.
pub(crate) fn apply_redirects(sources: &SourceList, moves: &[Arc<[RunRedirect]>]) -> SourceList {
    moves.iter().fold(sources.clone(), |sources, moves| sources.redirected(moves))
}
