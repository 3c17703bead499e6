//! Finding many broken links at once.
//!
//! An attempt reports only the first peer that does not answer, and only after a timeout. So once a job has met broken
//! links that no single worker explains, every worker pings a sample of the others. A worker with many broken links is
//! almost sure to show, and each round takes another sample.

use std::collections::BTreeSet;
use std::time::Duration;

use tidewater_types::WorkerId;

use crate::context::ControlContext;
use crate::event::LINK_CHECK_TIMEOUT;
use crate::leader::sessions::{Session, Sessions};
use crate::message::WorkerCommand;

const PEERS_PER_WORKER: usize = 32;
/// The time for the command and the answer to arrive.
const DELIVERY_TIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(in crate::leader) struct LinkCheck {
    rounds: usize,
    /// When the round in progress ends.
    deadline: Option<Duration>,
    /// The workers of that round, without those that have been lost since it began.
    workers: BTreeSet<WorkerId>,
    broken: Vec<(WorkerId, WorkerId)>,
}

impl LinkCheck {
    /// Begins a round, unless one is in progress.
    pub fn start(&mut self, cx: &ControlContext, sessions: &mut Sessions) {
        if self.deadline.is_some() {
            return;
        }
        let is_up =
            |&id: &WorkerId| sessions.get(id).is_some_and(Session::is_ready) && sessions.shares_build(id);
        let workers = Vec::from_iter(cx.workers().map(|member| member.id).filter(is_up));
        let others = workers.len().saturating_sub(1);
        let count = others.min(PEERS_PER_WORKER);
        for (position, &worker) in workers.iter().enumerate() {
            let distances = (0..count).map(|step| 1 + (step * others / count + self.rounds) % others);
            let peers = distances.map(|distance| workers[(position + distance) % workers.len()]);
            sessions.send(worker, WorkerCommand::CheckLinks(peers.collect()));
        }
        self.rounds += 1;
        self.deadline = Some(cx.uptime + LINK_CHECK_TIMEOUT + DELIVERY_TIME);
        self.workers = workers.into_iter().collect();
    }

    pub fn record(&mut self, worker: WorkerId, silent_peers: Vec<WorkerId>) {
        if self.workers.contains(&worker) {
            self.broken.extend(silent_peers.into_iter().take(PEERS_PER_WORKER).map(|peer| (worker, peer)));
        }
    }

    /// The loss of a worker explains its silence, and says nothing about its links.
    pub fn worker_lost(&mut self, worker: WorkerId) {
        self.workers.remove(&worker);
    }

    /// Ends the round if its time is up, and returns the links that it has found broken.
    pub fn finish(&mut self, now: Duration) -> Option<Vec<(WorkerId, WorkerId)>> {
        self.deadline.take_if(|deadline| now >= *deadline)?;
        let workers = std::mem::take(&mut self.workers);
        let mut broken = std::mem::take(&mut self.broken);
        broken.retain(|(caller, peer)| workers.contains(caller) && workers.contains(peer));
        Some(broken)
    }
}
