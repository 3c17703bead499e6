//! Redirects: the leader's notices that some of an attempt's input is being recomputed, and where the new
//! runs are.

use std::sync::Arc;

use tidewater_types::{Redirect, SourceList, TaskError, WorkerId};
use tokio::sync::watch;

/// All the redirects that one attempt has been sent, in order. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct RedirectLog(watch::Sender<Redirects>);

#[derive(Debug, Default)]
struct Redirects {
    /// Those that concern its sources.
    moves: Vec<Redirect>,
    is_suspended: bool,
    dropped_targets: Vec<WorkerId>,
}

impl RedirectLog {
    pub fn add(&self, redirect: Redirect) {
        self.0.send_modify(|state| match redirect {
            Redirect::DropTarget(target) => state.dropped_targets.push(target),
            Redirect::Wait(_) | Redirect::Skip(_) | Redirect::Moved(_) => {
                state.is_suspended = matches!(redirect, Redirect::Wait(_));
                state.moves.push(redirect);
            }
        });
    }

    /// Returns whether the attempt's files need no replica on this worker after all.
    pub fn has_dropped_target(&self, target: WorkerId) -> bool {
        self.0.borrow().dropped_targets.contains(&target)
    }

    /// Returns the changes to the sources after the first `seen`.
    pub(crate) fn since(&self, seen: usize) -> Vec<Redirect> {
        self.0.borrow().moves[seen..].to_vec()
    }

    /// Returns the holders whose runs were being recomputed, as of the first `seen` redirects.
    pub(crate) fn awaited(&self, seen: usize) -> Arc<[WorkerId]> {
        match self.0.borrow().moves[..seen].last() {
            Some(Redirect::Wait(holders)) => holders.clone(),
            _ => Arc::default(),
        }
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

/// Applies redirects, in order, to the sources of a task that must read all of them.
pub(crate) fn apply_redirects(sources: &SourceList, redirects: &[Redirect]) -> Result<SourceList, TaskError> {
    redirects.iter().try_fold(sources.clone(), |sources, redirect| match redirect {
        Redirect::Moved(moves) => Ok(sources.redirected(moves)),
        Redirect::Wait(_) => Ok(sources),
        _ => Err(TaskError::Cancelled),
    })
}
