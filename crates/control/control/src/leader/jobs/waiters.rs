//! The submissions that have found the queue full, and whose clients keep asking.
//!
//! They get room in the order in which they first asked, or a job that needs most of the queue would never get it. Small
//! plans may overtake, as long as all of them together keep no waiter out. A plan that waits here takes no memory on
//! the workers. A new leader starts with no waiters.

use std::time::Duration;

use tidewater_types::{Failure, JobId};

use crate::catalog::PlanSize;
use crate::context::ControlContext;

/// A client asks every second, and loses its place after this long.
const RETENTION: Duration = Duration::from_secs(5);
const MAX_WAITERS: usize = 1024;
/// The limits on all small plans together. Each is half of the least room that a queue with only them has for a waiter.
const MAX_SMALL_PLAN_BYTES: usize = 64 << 10;
const MAX_SMALL_PLANS: usize = 128;

/// Oldest first.
#[derive(Default)]
pub(super) struct Waiters(Vec<Waiter>);

struct Waiter {
    id: JobId,
    plan: PlanSize,
    asked_at: Duration,
}

impl Waiters {
    /// Refuses a submission for now, unless the queue has room for it that no earlier waiter needs. A job that has been
    /// [held](super::crowding) needs all of it.
    pub fn check_turn(
        &mut self,
        cx: &ControlContext,
        id: JobId,
        plan: PlanSize,
        must_be_small: bool,
    ) -> Result<(), Failure> {
        let jobs = &cx.catalog.jobs;
        self.0.retain(|waiter| cx.uptime < waiter.asked_at + RETENTION && !jobs.knows(waiter.id));
        let place = self.0.iter().position(|waiter| waiter.id == id);
        let earlier = &self.0[..place.unwrap_or(self.0.len())];
        let together = Vec::from_iter(earlier.iter().map(|waiter| waiter.plan).chain([plan]));
        let leaves_room =
            |waiter: &Waiter| waiter.plan.bytes + MAX_SMALL_PLAN_BYTES <= plan.room_for_plans.as_usize();
        let may_overtake = is_small(cx, plan) && earlier.iter().all(leaves_room);
        let has_turn = (may_overtake || !must_be_small)
            && jobs.has_room_for(id, if may_overtake { &together[earlier.len()..] } else { &together });
        let waiter = Waiter { id, plan, asked_at: cx.uptime };
        match place {
            Some(place) => self.0[place] = waiter,
            None if !has_turn && self.0.len() < MAX_WAITERS => self.0.push(waiter),
            None => {}
        }
        if has_turn { Ok(()) } else { Err(jobs.queue_full(id)) }
    }
}

/// Whether a plan stays within the limits on small plans, together with the open ones.
fn is_small(cx: &ControlContext, plan: PlanSize) -> bool {
    let open = cx.catalog.jobs.all_open().map(|open| open.job.plan.len());
    let small = Vec::from_iter(open.filter(|&bytes| bytes <= MAX_SMALL_PLAN_BYTES));
    small.len() < MAX_SMALL_PLANS && small.iter().sum::<usize>() + plan.bytes <= MAX_SMALL_PLAN_BYTES
}
