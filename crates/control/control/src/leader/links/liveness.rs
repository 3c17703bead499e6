//! From silence to suspicion, and from suspicion to a death that is declared once, to everyone.

use std::collections::BTreeSet;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use tidewater_types::WorkerId;

use super::{Link, Links};
use crate::context::Context;
use crate::message::{Body, Order};

/// A worker is dead when it has sent nothing, or acknowledged nothing, for this long.
pub(super) const DEAD_AFTER: Duration = Duration::from_secs(3);
/// The election has already taken much of [`DEAD_AFTER`], so a new leader allows only this much
/// beyond its gathering. If that proves hasty, the worker's sealed work is still taken when it reports.
pub(super) const DEAD_AFTER_GATHERING: Duration = Duration::from_millis(700);
/// A leader with reports still to read may be the cause of a silence, which then counts this much slower.
const SLOWER_WHEN_BEHIND: u32 = 8;
/// After this much silence, jobs begin to do without a worker. That is cheap to undo, unlike a death.
const SUSPECT_AFTER: Duration = Duration::from_secs(1);
/// When more than one in this many are late at once, the leader or the network is the likelier cause.
const MOST_LATE_SHARE: usize = 16;
const LATE_AFTER: Duration = Duration::from_millis(700);
/// After a mistake, nobody is suspected for this long.
const SUSPICION_RESTS: Duration = Duration::from_secs(10);

impl Links {
    /// Updates the suspects, and gives those that have been heard from after all.
    pub fn review_suspects(&mut self, cx: &Context) -> Vec<WorkerId> {
        let silent_for = |time| {
            let is_silent = move |link: &Link| link.is_ready() && cx.awake - link.heard_at >= time;
            self.sessions.iter().filter(move |(_, link)| is_silent(link)).map(|(&worker, _)| worker)
        };
        let silent: BTreeSet<_> = silent_for(SUSPECT_AFTER).collect();
        let cleared: Vec<_> = self.suspects.extract_if(.., |worker| !silent.contains(worker)).collect();
        for worker in &cleared {
            tracing::info!(%worker, "was wrongly suspected");
            self.suspicion_rests_until = cx.awake + SUSPICION_RESTS;
        }
        let are_few = silent_for(LATE_AFTER).count() <= self.sessions.len().div_ceil(MOST_LATE_SHARE);
        if are_few && cx.awake >= self.suspicion_rests_until {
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
    pub fn tick(&mut self, cx: &Context, elapsed: Duration) -> Vec<(WorkerId, Link)> {
        let mut dead: Vec<_> =
            self.unheard.extract_if(.., |_, at| cx.awake >= *at).map(|(id, _)| id).collect();
        let counted = if mem::take(&mut self.is_behind) { elapsed / SLOWER_WHEN_BEHIND } else { elapsed };
        for (&worker, link) in &mut self.sessions {
            link.heard_at = cx.awake.min(link.heard_at + (elapsed - counted));
            if link.channel.tick(counted) {
                self.due.insert(worker);
            }
            if (cx.awake - link.heard_at).max(link.channel.stalled()) >= DEAD_AFTER {
                dead.push(worker);
            }
        }
        let ended = dead.iter().filter_map(|&worker| Some((worker, self.close(worker)?))).collect();
        let returning = mem::take(&mut self.returning);
        let deaths = dead.into_iter().map(|worker| (worker, false));
        self.declare(cx, deaths.chain(returning.keys().map(|&worker| (worker, true))).collect());
        for (worker, boot) in returning {
            self.open(cx, worker, boot, None);
        }
        ended
    }

    /// Declares a stopping worker dead, and tells it so. Gives its session.
    pub fn see_off(&mut self, cx: &mut Context, worker: WorkerId) -> Option<Link> {
        let link = self.close(worker)?;
        self.stopped.insert(worker);
        self.declare(cx, [(worker, false)].into());
        cx.send(worker, Body::Farewell { boot: link.boot });
        Some(link)
    }

    pub(super) fn declare(&mut self, cx: &Context, changes: Arc<[(WorkerId, bool)]>) {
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
            self.down.insert(worker, cx.awake);
            if self.has_stopped(worker) {
                tracing::info!(%worker, "has stopped");
            } else {
                tracing::warn!(%worker, "declared dead");
            }
        }
        for (&worker, link) in &mut self.sessions {
            link.channel.push(Order::Liveness { changes: changes.clone() });
            self.due.insert(worker);
        }
    }

    /// Whether workers and clients are told that it is dead.
    pub fn is_said_dead(&self, worker: WorkerId) -> bool {
        self.down.contains_key(&worker) || self.presumed_dead.contains(&worker)
    }

    pub fn down_since(&self, worker: WorkerId) -> Option<Duration> {
        self.down.get(&worker).copied()
    }

    pub fn has_stopped(&self, worker: WorkerId) -> bool {
        self.stopped.contains(&worker)
    }
}
