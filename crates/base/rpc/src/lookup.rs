//! Questions to the leader about elastic peers.
//!
//! Telling every worker of each elastic worker's arrival and death would cost the leader the square of the fleet. So a
//! worker asks: for a peer's address before its first call, and whether a peer is alive while a transfer has stalled.

use std::collections::HashMap;
use std::fmt;
use std::time::Duration;

use parking_lot::Mutex;
use tidewater_types::WorkerId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

/// A question is lost if the leader changes, and is repeated after this long.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The leader declares a silent worker dead after 3 s, so there is little use in asking much sooner.
const MIN_STALL: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(400);

/// Sends a question about these peers to the leader. Unless it is urgent, it may wait for the next heartbeat.
pub type AskLeader = Box<dyn Fn(Vec<WorkerId>, bool) + Send + Sync>;

pub(crate) struct PeerLookups {
    ask_leader: AskLeader,
    pending: Mutex<HashMap<WorkerId, Question>>,
}

#[derive(Default)]
struct Question {
    asked_at: Option<Instant>,
    is_alive: watch::Sender<bool>,
}

impl PeerLookups {
    pub fn new(ask_leader: AskLeader) -> Self {
        Self { ask_leader, pending: Mutex::default() }
    }

    /// Asks about those of the peers that no recent question covers.
    pub fn ask(&self, mut peers: Vec<WorkerId>, is_urgent: bool) {
        let now = Instant::now();
        let mut pending = self.pending.lock();
        peers.retain(|&peer| {
            let asked_at = &mut pending.entry(peer).or_default().asked_at;
            let is_due = asked_at.is_none_or(|at| now >= at + ANSWER_TIMEOUT);
            if is_due {
                *asked_at = Some(now);
            }
            is_due
        });
        if !peers.is_empty() {
            (self.ask_leader)(peers, is_urgent);
        }
    }

    pub fn answer(&self, peer: WorkerId, is_alive: bool) {
        let mut pending = self.pending.lock();
        if let Some(question) = pending.remove(&peer) {
            question.is_alive.send_replace(is_alive);
        }
        if pending.is_empty() {
            pending.shrink_to_fit();
        }
    }

    /// The caller must apply a timeout.
    pub async fn is_alive(&self, peer: WorkerId, is_urgent: bool) -> bool {
        loop {
            let mut answer = self.pending.lock().entry(peer).or_default().is_alive.subscribe();
            self.ask(vec![peer], is_urgent);
            if let Ok(Ok(())) = timeout(ANSWER_TIMEOUT, answer.changed()).await {
                return *answer.borrow();
            }
        }
    }

    pub async fn until_dead(&self, peer: WorkerId) {
        sleep(MIN_STALL).await;
        while self.is_alive(peer, false).await {
            sleep(POLL_INTERVAL).await;
        }
    }
}

impl fmt::Debug for PeerLookups {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("PeerLookups").finish_non_exhaustive()
    }
}
