//! What a worker's heartbeat does to its session.

use std::mem;

use tidewater_types::WorkerId;

use super::elastic::Admission;
use super::suspicion::SUSPICION_TIMEOUT;
use super::{Session, SessionPhase, Sessions};
use crate::context::ControlContext;
use crate::message::{ElasticMessage, Heartbeat, SessionId, SessionMessage, WorkerCommand, WorkerEvent};

pub(in crate::leader) enum HeartbeatOutcome {
    Nothing,
    /// The worker has restarted. This is the session of its previous process.
    Restarted(Box<Session>),
    Events {
        is_first: bool,
        events: Vec<WorkerEvent>,
    },
}

impl Sessions {
    pub fn handle_heartbeat(
        &mut self,
        cx: &mut ControlContext,
        worker: WorkerId,
        heartbeat: Heartbeat,
    ) -> HeartbeatOutcome {
        // A worker that restarted with other resources is silent until it has applied its new record, which may be before
        // this leader has. Jobs would then keep the old figures for it. It repeats its heartbeat at every tick.
        let opens_session =
            self.get(worker).is_none_or(|session| session.incarnation != heartbeat.incarnation);
        if opens_session && cx.consensus.has_unapplied_resources(worker) {
            return HeartbeatOutcome::Nothing;
        }
        if worker.is_elastic() && !self.handle_lease_request(cx, worker, &heartbeat) {
            return HeartbeatOutcome::Nothing;
        }
        let Some(session) = self.sessions.get_mut(&worker) else {
            if self.liveness.stop_awaiting(worker) {
                if self.liveness.is_reported_dead(worker) {
                    self.declare(cx, [(worker, true)].into());
                }
                self.open(cx, worker, heartbeat.incarnation, None);
            } else if heartbeat.stopping.is_some() {
                cx.send(worker, SessionMessage::ShutdownAck { incarnation: heartbeat.incarnation });
            } else {
                self.liveness.record_return(worker, heartbeat.incarnation);
            }
            return HeartbeatOutcome::Nothing;
        };
        if session.incarnation != heartbeat.incarnation {
            if session.previous_incarnation == Some(heartbeat.incarnation) && session.is_up() {
                return HeartbeatOutcome::Nothing;
            }
            tracing::warn!(%worker, "restarted");
            let previous_incarnation = Some(session.incarnation);
            let ended = self.close(worker);
            if let Some((known, record)) = cx.roster.get_mut(&worker).zip(heartbeat.lease_request) {
                *known = *record;
            }
            self.open(cx, worker, heartbeat.incarnation, previous_incarnation);
            return ended
                .map_or(HeartbeatOutcome::Nothing, |session| HeartbeatOutcome::Restarted(Box::new(session)));
        }
        session.last_heartbeat_at = cx.uptime;
        session.has_refused = false;
        session.heartbeat_interval = heartbeat.interval.min(SUSPICION_TIMEOUT);
        session.votes = heartbeat.votes;
        session.build = heartbeat.build;
        session.has_other_build = (heartbeat.build, heartbeat.source_hash) != (cx.build, cx.source_hash);
        if session.source_hash.replace(heartbeat.source_hash).is_none() && session.has_other_build {
            tracing::warn!(%worker, "runs another build than the leader, and gets no tasks");
        }
        session.resources = heartbeat.resources;
        session.has_store |= heartbeat.resources.store.is_usable();
        session.stop = session.stop.max(heartbeat.stopping);
        if heartbeat.session_id != session.session_id {
            return HeartbeatOutcome::Nothing;
        }
        let is_first = session.phase == SessionPhase::Opening;
        session.phase = session.phase.max(SessionPhase::Syncing);
        let events = session.channel.receive(heartbeat.batch);
        let left = session.channel.unacknowledged().map(WorkerCommand::memory_size).sum();
        self.memory_size -= mem::replace(&mut session.memory_size, left) - left;
        // A syncing worker is acknowledged at once, because it cannot send more than one window until then.
        if session.channel.has_unsent() || (!session.is_ready() && !events.is_empty()) {
            self.due.insert(worker);
        }
        HeartbeatOutcome::Events { is_first, events }
    }

    /// Answers an elastic worker that asks for that, and admits it if it has no session. Returns whether the heartbeat
    /// concerns a session that was open already.
    fn handle_lease_request(
        &mut self,
        cx: &mut ControlContext,
        worker: WorkerId,
        heartbeat: &Heartbeat,
    ) -> bool {
        let incarnation = heartbeat.incarnation;
        let Some(record) = heartbeat.lease_request.as_deref().filter(|record| record.id == worker) else {
            return self.get(worker).is_some_and(|session| session.incarnation == incarnation);
        };
        let admission = match cx.roster.get(&worker) {
            Some(known) if known.address == record.address => {
                self.due.insert(worker);
                return true;
            }
            Some(known) => Admission::Refuse(format!(
                "the worker at {} has the same id: use another port",
                known.address
            )),
            None if heartbeat.stopping.is_some() && self.elastic.has_departed(worker) => {
                cx.send_at(record.address.clone(), worker, SessionMessage::ShutdownAck { incarnation });
                return false;
            }
            None => self.elastic.admit(cx, record, heartbeat.session_id == SessionId::default()),
        };
        match admission {
            Admission::Admit => {
                tracing::info!(%worker, address = record.address, "admitted an elastic worker");
                cx.roster.insert(worker, record.clone());
                self.open(cx, worker, incarnation, None);
            }
            Admission::Defer => {}
            Admission::Refuse(reason) => {
                tracing::warn!(address = record.address, reason, "refused an elastic worker");
                cx.send_outside_session(
                    record.address.clone(),
                    ElasticMessage::Refused { incarnation, reason },
                );
            }
        }
        false
    }
}
