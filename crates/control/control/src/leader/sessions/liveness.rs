//! From silence to suspicion, and from suspicion to a death that is declared once, to everyone.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::WorkerId;

use super::{Session, Sessions};
use crate::context::ControlContext;
use crate::message::{SessionMessage, WorkerCommand};

/// A worker is dead when it has sent nothing, or acknowledged nothing, for this long.
pub(super) const DEATH_TIMEOUT: Duration = Duration::from_secs(3);
/// The election has already taken much of [`DEATH_TIMEOUT`], so a new leader allows only this much
/// beyond its gathering. If that proves hasty, the worker's sealed work is still taken when it reports.
pub(super) const DEATH_TIMEOUT_AFTER_SYNC: Duration = Duration::from_millis(700);
/// A leader with reports still to read may be the cause of a silence, which then counts this much slower.
const BACKLOG_SLOWDOWN: u32 = 8;
/// After this much silence, jobs begin to do without a worker. That is cheap to undo, unlike a death.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// When more than one in this many are late at once, the leader or the network is the likelier cause.
const WORKERS_PER_LATE_WORKER: usize = 16;
const LATE_HEARTBEAT: Duration = Duration::from_millis(700);
/// After a mistake, nobody is suspected for this long.
const SUSPICION_COOLDOWN: Duration = Duration::from_secs(10);

impl Sessions {
    /// Updates the suspects, and gives those that have been heard from after all.
    pub fn review_suspects(&mut self, cx: &ControlContext) -> Vec<WorkerId> {
        let silent_for = |time| {
            let is_silent = move |session: &Session| session.is_ready() && cx.uptime - session.last_heartbeat_at >= time;
            self.sessions.iter().filter(move |(_, session)| is_silent(session)).map(|(&worker, _)| worker)
        };
        let silent: BTreeSet<_> = silent_for(SUSPICION_TIMEOUT).collect();
        let cleared: Vec<_> = self.suspects.extract_if(.., |worker| !silent.contains(worker)).collect();
        for worker in &cleared {
            tracing::info!(%worker, "was wrongly suspected");
            self.suspicion_cooldown_until = cx.uptime + SUSPICION_COOLDOWN;
        }
        let are_few = silent_for(LATE_HEARTBEAT).count() <= self.sessions.len().div_ceil(WORKERS_PER_LATE_WORKER);
        if are_few && cx.uptime >= self.suspicion_cooldown_until {
            self.suspects = silent;
        }
        cleared
    }

    pub fn is_suspect(&self, worker: WorkerId) -> bool {
        self.suspects.contains(&worker)
    }

    pub fn suspects(&self) -> impl Iterator<Item = WorkerId> {
        self.suspects.iter().copied()
    }

    /// Declares deaths and returns. Gives the sessions that have ended.
    pub fn tick(&mut self, cx: &ControlContext, elapsed: Duration) -> Vec<(WorkerId, Session)> {
        let mut dead: Vec<_> =
            self.awaited.extract_if(.., |_, at| cx.uptime >= *at).map(|(id, _)| id).collect();
        let counted = if mem::take(&mut self.has_backlog) { elapsed / BACKLOG_SLOWDOWN } else { elapsed };
        for (&worker, session) in &mut self.sessions {
            session.last_heartbeat_at = cx.uptime.min(session.last_heartbeat_at + (elapsed - counted));
            if session.channel.tick(counted) {
                self.due.insert(worker);
            }
            if (cx.uptime - session.last_heartbeat_at).max(session.channel.stalled()) >= DEATH_TIMEOUT {
                dead.push(worker);
            }
        }
        let ended = dead.iter().filter_map(|&worker| Some((worker, self.close(worker)?))).collect();
        let returning = mem::take(&mut self.returning);
        let deaths = dead.into_iter().map(|worker| (worker, false));
        self.declare(cx, deaths.chain(returning.keys().map(|&worker| (worker, true))).collect());
        for (worker, incarnation) in returning {
            self.open(cx, worker, incarnation, None);
        }
        ended
    }

    /// Declares a stopping worker dead, and tells it so. Gives its session.
    pub fn release_stopping(&mut self, cx: &mut ControlContext, worker: WorkerId) -> Option<Session> {
        let session = self.close(worker)?;
        self.stopped.insert(worker);
        self.declare(cx, [(worker, false)].into());
        cx.send(worker, SessionMessage::ShutdownAck { incarnation: session.incarnation });
        Some(session)
    }

    pub(super) fn declare(&mut self, cx: &ControlContext, changes: Arc<[(WorkerId, bool)]>) {
        if changes.is_empty() {
            return;
        }
        for &(worker, alive) in changes.iter() {
            self.presumed_dead.remove(&worker);
            if alive {
                tracing::info!(%worker, "heard from again");
                self.down.remove(&worker);
                self.stopped.remove(&worker);
                continue;
            }
            self.down.insert(worker, cx.uptime);
            if self.has_stopped(worker) {
                tracing::info!(%worker, "has stopped");
            } else {
                tracing::warn!(%worker, "declared dead");
            }
        }
        for (&worker, session) in &mut self.sessions {
            session.channel.push(WorkerCommand::Liveness { changes: changes.clone() });
            self.due.insert(worker);
        }
    }

    /// Whether workers and clients are told that it is dead.
    pub fn is_reported_dead(&self, worker: WorkerId) -> bool {
        self.down.contains_key(&worker) || self.presumed_dead.contains(&worker)
    }

    pub fn down_since(&self, worker: WorkerId) -> Option<Duration> {
        self.down.get(&worker).copied()
    }

    pub fn has_stopped(&self, worker: WorkerId) -> bool {
        self.stopped.contains(&worker)
    }
}
