//! The failure detector. A silent worker is first suspected and then declared dead, once, to every worker.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::WorkerId;

use super::{Session, Sessions};
use crate::context::ControlContext;
use crate::message::{SessionMessage, WorkerCommand};

/// A worker is declared dead when it has sent nothing, or acknowledged nothing, for this long.
pub(super) const DEATH_TIMEOUT: Duration = Duration::from_secs(3);
/// The election has already used much of [`DEATH_TIMEOUT`], so a new leader waits only this long after its
/// sync. If the worker was merely late, its output is still adopted when it reports.
pub(super) const DEATH_TIMEOUT_AFTER_SYNC: Duration = Duration::from_millis(700);
/// A leader with unread heartbeats may itself cause a silence, so silence then accumulates this many times
/// slower.
const BACKLOG_SLOWDOWN: u32 = 8;
/// After this much silence, jobs start to redo a worker's tasks. Unlike a declared death, that is cheap to
/// undo.
const SUSPICION_TIMEOUT: Duration = Duration::from_secs(1);
/// If more than one worker in this many is late at once, the leader or the network is the more likely cause.
const WORKERS_PER_LATE_WORKER: usize = 16;
const LATE_HEARTBEAT: Duration = Duration::from_millis(700);
/// After a wrong suspicion, no worker is suspected for this long.
const SUSPICION_COOLDOWN: Duration = Duration::from_secs(10);

impl Sessions {
    /// Updates the suspects, and returns those that are no longer silent.
    pub fn review_suspects(&mut self, cx: &ControlContext) -> Vec<WorkerId> {
        let silent_for = |time| {
            let is_silent =
                move |session: &Session| session.is_ready() && cx.uptime - session.last_heartbeat_at >= time;
            self.sessions.iter().filter(move |(_, session)| is_silent(session)).map(|(&worker, _)| worker)
        };
        let silent: BTreeSet<_> = silent_for(SUSPICION_TIMEOUT).collect();
        let cleared: Vec<_> = self.suspects.extract_if(.., |worker| !silent.contains(worker)).collect();
        for worker in &cleared {
            tracing::info!(%worker, "was wrongly suspected");
            self.suspicion_cooldown_until = cx.uptime + SUSPICION_COOLDOWN;
        }
        let are_few =
            silent_for(LATE_HEARTBEAT).count() <= self.sessions.len().div_ceil(WORKERS_PER_LATE_WORKER);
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

    /// Declares silent workers dead, and returning workers alive. Returns the sessions that have ended.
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

    /// Declares a stopping worker dead, and tells it that it may exit. Returns its session.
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

    /// Whether workers and clients are told that this worker is dead.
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
