//! The leader's word that some of an attempt's input has been recomputed on other workers.

use std::sync::Arc;

use tidewater_model::RunMove;
use tokio::sync::watch;

/// All the moves that one attempt has been told of, in order. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct Redirects(watch::Sender<Vec<Arc<[RunMove]>>>);

impl Redirects {
    pub fn add(&self, moves: Arc<[RunMove]>) {
        self.0.send_modify(|all| all.push(moves));
    }

    /// Those after the first `seen`.
    pub(crate) fn since(&self, seen: usize) -> Vec<Arc<[RunMove]>> {
        self.0.borrow()[seen..].to_vec()
    }

    /// Ends when there are more than `seen`.
    pub(crate) async fn changed(&self, seen: usize) {
        // The sender is `self`, so the channel cannot close.
        let _ = self.0.subscribe().wait_for(|all| all.len() > seen).await;
    }
}
