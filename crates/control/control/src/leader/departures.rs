//! When a member may go, whether it is drained, found dead, or removed by an operator.
//!
//! A member goes when it has a [`Reason`] to, enough voters stay, and no file needs it. This is the only module that asks
//! consensus for a removal, and it remembers no decision. Each review starts again from the log and from what the workers have
//! said in their present sessions, and withdraws every request that no longer holds.

use std::collections::BTreeSet;

use tidewater_consensus::MIN_MEMBERS_TO_RESIZE;
use tidewater_types::{Failure, WorkerId};

use super::jobs::JobManager;
use super::sessions::Sessions;
use super::{drain, healing};
use crate::catalog::{TableFile, TableStatus, TableVersion, refusal};
use crate::context::ControlContext;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    /// Its [drain] has emptied it.
    Drained,
    /// The leader has [given up](healing) on it.
    Dead,
    /// It is down, and an operator is waiting for its removal.
    Ordered,
}

#[derive(Default)]
pub(super) struct Departures {
    requested: BTreeSet<WorkerId>,
}

impl Reason {
    const ALL: [Self; 3] = [Self::Drained, Self::Dead, Self::Ordered];

    /// Whether a file needs one of its holders, which is to go for this reason.
    fn is_holder_needed(self, sessions: &Sessions, table: &TableVersion, file: &TableFile) -> bool {
        match self {
            // The holder has said that it has nothing, so only a file that repair can still move must wait.
            Self::Drained => file.holders().any(|holder| sessions.has_replica(holder, file.id)),
            Self::Dead => true,
            // Another holder that is down does not count, because its replica may be corrupt or gone.
            Self::Ordered => {
                table.status == TableStatus::Named
                    && !file.holders().any(|holder| sessions.has_confirmed_replica(holder, file.id))
            }
        }
    }
}

impl Departures {
    /// While this is true, call [`Self::review`] at every tick, since consensus may act on a request at any of its own.
    pub fn has_requests(&self) -> bool {
        !self.requested.is_empty()
    }

    pub fn review(
        &mut self,
        cx: &mut ControlContext,
        sessions: &Sessions,
        jobs: &JobManager,
        given_up: &BTreeSet<WorkerId>,
        ordered: impl Iterator<Item = WorkerId>,
    ) {
        let dead = healing::replaced(cx, sessions, given_up).into_iter().map(|worker| (worker, Reason::Dead));
        let absent = dead.chain(ordered.map(|worker| (worker, Reason::Ordered))).filter(|&(worker, _)| {
            sessions.liveness.down_since(worker).is_some() && check_voters(cx, sessions, worker).is_ok()
        });
        // The voters were counted when the drain was accepted, and consensus waits if they have become too few since.
        let drained = drain::emptied(cx, sessions, jobs).map(|worker| (worker, Reason::Drained));
        let mut candidates = BTreeSet::from_iter(absent.chain(drained));
        for (_, table, file) in cx.catalog.tables.files() {
            if candidates.is_empty() {
                break;
            }
            for candidate in file.holders().flat_map(|holder| Reason::ALL.map(|reason| (holder, reason))) {
                if candidates.contains(&candidate) && candidate.1.is_holder_needed(sessions, table, file) {
                    candidates.remove(&candidate);
                }
            }
        }
        // Each removal shifts the votes between failure domains, so dead members go one at a time.
        let mut may_remove_dead = cx.consensus.membership().is_stable();
        candidates.retain(|&(_, reason)| reason != Reason::Dead || std::mem::take(&mut may_remove_dead));
        self.request(cx, candidates.into_iter().map(|(worker, _)| worker).collect());
    }

    fn request(&mut self, cx: &mut ControlContext, leaving: BTreeSet<WorkerId>) {
        for &worker in self.requested.difference(&leaving) {
            cx.consensus.cancel_removal(cx.now, worker);
        }
        for &worker in &leaving {
            if cx.consensus.remove(cx.now, worker).is_ok() && !self.requested.contains(&worker) {
                tracing::info!(%worker, "removing a member that no file needs");
            }
        }
        self.requested = leaving;
    }
}

/// Whether a worker is no member, and no election can need its vote.
pub(super) fn has_left(cx: &ControlContext, worker: WorkerId) -> bool {
    cx.catalog.members.get(worker).is_none() && cx.consensus.departing().all(|member| member.id != worker)
}

/// Refuses to let a worker go if too few voters would stay. A learner counts unless it is down, since it will soon vote.
pub(super) fn check_voters(
    cx: &ControlContext,
    sessions: &Sessions,
    worker: WorkerId,
) -> Result<(), Failure> {
    let members = &cx.catalog.members;
    members.check_enough_without(worker)?;
    let will_vote =
        |&id: &WorkerId| cx.consensus.membership().is_voter(id) || sessions.liveness.down_since(id).is_none();
    let staying = || members.active().map(|member| member.id).filter(|&id| id != worker);
    let are_enough = members.is_temporary() || staying().filter(will_vote).count() >= MIN_MEMBERS_TO_RESIZE;
    match staying().find(|id| !are_enough && !will_vote(id)) {
        None => Ok(()),
        Some(learner) => Err(refusal(format!(
            "without {worker}, fewer than three workers would vote, because {learner} went down before it had joined: first \
             start that one, or add another"
        ))),
    }
}

/// Refuses an operator's removal that [`Departures::review`] would not carry out. Returns false if it is too early to tell.
pub(super) fn check_order(
    cx: &ControlContext,
    sessions: &Sessions,
    worker: WorkerId,
) -> Result<bool, Failure> {
    let is_down = |worker| sessions.liveness.down_since(worker).is_some();
    if !is_down(worker) {
        return Err(Failure::invalid(format!("{worker} is not down: drain it instead")));
    }
    check_voters(cx, sessions, worker)?;
    let tables = &cx.catalog.tables;
    let mut held = tables.files().filter(|(_, _, file)| file.is_held_by(worker));
    let Some((at, _, file)) =
        held.find(|(_, table, file)| Reason::Ordered.is_holder_needed(sessions, table, file))
    else {
        return Ok(true);
    };
    // A holder has yet to say which replicas it lacks.
    if file.holders().any(|holder| sessions.has_replica(holder, file.id)) {
        return Ok(false);
    }
    let name = tables.name_of(at.version).expect("only a named table holds up an operator's removal");
    Err(refusal(match file.holders().find(|&holder| holder != worker && is_down(holder)) {
        Some(other) => format!(
            "{worker} may have the last intact replica of part of table {name}, because {other} is down too: \
             bring one of them back, or drop the table first"
        ),
        None => {
            format!(
                "{worker} has the last replica of part of table {name}: bring it back, or drop the table first"
            )
        }
    }))
}
