//! An elastic worker's lease, and its search for the leader.
//!
//! The worker's session is its lease. It asks for one with its record in a heartbeat, and asks again whenever the leader
//! has been silent for a while. If that goes unanswered, it asks the members in turn who leads. A leader is replaced
//! only after a second of silence, so the search has begun by the time that there is a successor to find.

use std::time::Duration;

use tidewater_types::{ClusterId, Member};

use crate::context::ControlContext;
use crate::event::ControlAction;
use crate::message::ElasticMessage;

/// The leader's silence after which a heartbeat asks for an answer. That is every other heartbeat, busy or idle.
const BUSY_RENEWAL_INTERVAL: Duration = Duration::from_millis(450);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(800);
/// An answer costs the leader more than a heartbeat does, so a large fleet asks less often. A new leader waits for that.
const RENEWAL_INTERVAL_PER_WORKER: Duration = Duration::from_micros(250);
const ANSWER_TIMEOUT: Duration = Duration::from_millis(300);
/// A leader that has been silent for this long has declared the worker dead, or is dead itself.
const LEASE_DURATION: Duration = Duration::from_secs(5);
/// This limits the whole fleet to 10,000 questions a second.
const SEARCH_INTERVAL_PER_WORKER: Duration = Duration::from_micros(100);
const MAX_SEARCH_INTERVAL: Duration = Duration::from_millis(500);

pub(crate) struct Lease {
    pub me: Member,
    seeds: Vec<String>,
    /// The only cluster that this process works for: the operator's choice, or else the first that answered.
    cluster: Option<ClusterId>,
    foreign_cluster: Option<ClusterId>,
    renewed_at: Duration,
    expires_at: Duration,
    unanswered_since: Option<Duration>,
    next_search_at: Duration,
    searches: usize,
    elastic_workers: u32,
}

impl Lease {
    pub fn new(me: Member, seeds: Vec<String>, cluster: Option<ClusterId>) -> Self {
        Self {
            // Each worker begins with another member.
            searches: me.id.0 as usize,
            me,
            seeds,
            cluster,
            foreign_cluster: None,
            renewed_at: Duration::ZERO,
            expires_at: Duration::ZERO,
            unanswered_since: None,
            next_search_at: Duration::ZERO,
            elastic_workers: 0,
        }
    }

    /// Call this for each message from the leader.
    pub(super) fn renew(&mut self, now: Duration, elastic_workers: u32) {
        self.elastic_workers = elastic_workers;
        self.renewed_at = now;
        self.expires_at = now + LEASE_DURATION;
        self.unanswered_since = None;
    }

    /// Returns the lease request for a heartbeat that is being sent now, if one is due.
    pub(super) fn request(
        &mut self,
        now: Duration,
        is_in_session: bool,
        is_busy: bool,
    ) -> Option<Box<Member>> {
        let interval = if is_busy { BUSY_RENEWAL_INTERVAL } else { RENEWAL_INTERVAL };
        let interval = interval + RENEWAL_INTERVAL_PER_WORKER * self.elastic_workers;
        (!is_in_session || now >= self.renewed_at + interval).then(|| {
            self.unanswered_since.get_or_insert(now);
            Box::new(self.me.clone())
        })
    }

    /// Asks the next member who leads, if that is in doubt.
    pub(super) fn search(&mut self, cx: &mut ControlContext) {
        if cx.uptime >= self.expires_at {
            cx.set_leader(cx.term, None);
        }
        let is_overdue = self.unanswered_since.is_some_and(|since| cx.uptime >= since + ANSWER_TIMEOUT);
        if (cx.leader.is_some() && !is_overdue) || cx.uptime < self.next_search_at {
            return;
        }
        let interval =
            ((cx.uptime - self.renewed_at) / 32).max(SEARCH_INTERVAL_PER_WORKER * self.elastic_workers);
        self.next_search_at = cx.uptime + interval.clamp(crate::TICK / 2, MAX_SEARCH_INTERVAL);
        self.searches += 1;
        // The seeds still matter once the members are known, because all of those may have been replaced since.
        let members = &cx.catalog.members;
        let member = members.iter().nth(self.searches % members.count().max(1)).map(|member| &member.address);
        let seed = self.seeds.get(self.searches % self.seeds.len().max(1));
        let seed = seed.filter(|&seed| cx.leader.is_none() && Some(seed) != member);
        for address in Vec::from_iter(member.into_iter().chain(seed).cloned()) {
            cx.send_outside_session(
                address,
                ElasticMessage::FindLeader { reply_to: self.me.address.clone() },
            );
        }
    }

    /// Handles an [`ElasticMessage::Leader`], and returns whether it was news.
    pub(super) fn follow(
        &mut self,
        cx: &mut ControlContext,
        cluster: ClusterId,
        term: u64,
        leader: Option<Member>,
    ) -> bool {
        let id = leader.as_ref().map(|leader| leader.id);
        let own = *self.cluster.get_or_insert(cluster);
        if own != cluster && self.foreign_cluster.replace(cluster) != Some(cluster) {
            tracing::warn!(
                "a peer belongs to cluster {cluster}, and this process works only for cluster {own}"
            );
        }
        if own != cluster || term < cx.term {
            return false;
        }
        if cx.cluster != cluster {
            cx.cluster = cluster;
            cx.act(ControlAction::Joined { id: cx.me, cluster });
        }
        // A leader that has moved is first known by its old address.
        cx.roster = id.zip(leader).into_iter().collect();
        if (term, id) == (cx.term, cx.leader) {
            return false;
        }
        cx.set_leader(term, id);
        self.expires_at = cx.uptime + LEASE_DURATION;
        true
    }
}
