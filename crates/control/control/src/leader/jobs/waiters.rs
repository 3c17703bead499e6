//! The submissions that have found the queue full, and whose clients keep asking.
//!
//! They get room by priority, and then in the order in which they first asked, or a job that needs most of the queue would
//! never get it. Small plans may overtake, as long as all of them together keep no waiter out. A plan that waits here takes no memory on
//! the workers. A new leader starts with no waiters.
//!
//! The leader is not told when a client gives up, and one that starts again has a new id. So room is kept only for a
//! client that has asked twice, and only for as long as the clients at the front take the room that they are offered.

use std::time::Duration;

use tidewater_types::{Failure, JobId, Priority};

use super::queue::MAX_TIME_OVERTAKEN;
use crate::catalog::PlanSize;
use crate::context::ControlContext;

/// A client asks every second, and loses its place after this long.
const RETENTION: Duration = Duration::from_secs(5);
/// The leader examines one try twice, because it confirms that it still leads before it refuses.
const MIN_TIME_BETWEEN_TRIES: Duration = Duration::from_millis(500);
const MAX_WAITERS: usize = 1024;
/// The limits on all small plans together. Each is half of the least room that a queue with only them has for a waiter.
const MAX_SMALL_PLAN_BYTES: usize = 64 << 10;
const MAX_SMALL_PLANS: usize = 128;

#[derive(Default)]
pub(super) struct Waiters {
    in_order: Vec<Waiter>,
    /// Since when there has been room for whichever waiter was first, although none of them has asked for it.
    unclaimed_since: Option<Duration>,
}

struct Waiter {
    id: JobId,
    priority: Priority,
    plan: PlanSize,
    first_asked_at: Duration,
    asked_at: Duration,
}

impl Waiter {
    fn has_asked_again(&self) -> bool {
        self.asked_at >= self.first_asked_at + MIN_TIME_BETWEEN_TRIES
    }
}

impl Waiters {
    /// Refuses a submission for now, unless the queue has room for it that no earlier waiter needs. A job that has been
    /// [held](super::crowding) needs all of it.
    pub fn check_turn(
        &mut self,
        cx: &ControlContext,
        id: JobId,
        priority: Priority,
        plan: PlanSize,
        must_be_small: bool,
    ) -> Result<(), Failure> {
        let jobs = &cx.catalog.jobs;
        self.in_order.retain(|waiter| cx.uptime < waiter.asked_at + RETENTION && !jobs.knows(waiter.id));
        let place = self.in_order.iter().position(|waiter| waiter.id == id);
        let stays_ahead = |waiter: &Waiter| {
            waiter.priority >= priority || cx.uptime >= waiter.first_asked_at + MAX_TIME_OVERTAKEN
        };
        let new_place = self.in_order.iter().rposition(stays_ahead).map_or(0, |last| last + 1);
        // A plan that has partly arrived has had its turn, and takes room already.
        let earlier = if jobs.staged(id).is_empty() {
            self.plans_ahead(cx, place.unwrap_or(new_place))
        } else {
            Vec::new()
        };
        let together = [&earlier[..], &[plan]].concat();
        let leaves_room =
            |other: &PlanSize| other.bytes + MAX_SMALL_PLAN_BYTES <= plan.room_for_plans.as_usize();
        let may_overtake = is_small(cx, plan) && earlier.iter().all(leaves_room);
        let has_turn = (may_overtake || !must_be_small)
            && jobs.has_room_for(id, if may_overtake { &together[earlier.len()..] } else { &together });
        let first_asked_at = place.map_or(cx.uptime, |place| self.in_order[place].first_asked_at);
        let waiter = Waiter { id, priority, plan, first_asked_at, asked_at: cx.uptime };
        match place {
            Some(place) => self.in_order[place] = waiter,
            None if !has_turn && self.in_order.len() < MAX_WAITERS => self.in_order.insert(new_place, waiter),
            None => {}
        }
        if has_turn { Ok(()) } else { Err(jobs.queue_full(id)) }
    }

    /// Returns the plans for which a submission at this place must leave room.
    fn plans_ahead(&mut self, cx: &ControlContext, place: usize) -> Vec<PlanSize> {
        let earlier = &self.in_order[..place];
        let earlier = Vec::from_iter(earlier.iter().filter(|waiter| waiter.has_asked_again()));
        let is_unclaimed =
            earlier.first().is_some_and(|first| cx.catalog.jobs.has_room_for(first.id, &[first.plan]));
        self.unclaimed_since = is_unclaimed.then(|| self.unclaimed_since.unwrap_or(cx.uptime));
        if self.unclaimed_since.is_some_and(|since| cx.uptime >= since + RETENTION) {
            return Vec::new();
        }
        earlier.iter().map(|waiter| waiter.plan).collect()
    }
}

/// Whether a plan stays within the limits on small plans, together with the open ones.
fn is_small(cx: &ControlContext, plan: PlanSize) -> bool {
    let open = cx.catalog.jobs.all_open().map(|open| open.job.plan.len());
    let small = Vec::from_iter(open.filter(|&bytes| bytes <= MAX_SMALL_PLAN_BYTES));
    small.len() < MAX_SMALL_PLANS && small.iter().sum::<usize>() + plan.bytes <= MAX_SMALL_PLAN_BYTES
}
