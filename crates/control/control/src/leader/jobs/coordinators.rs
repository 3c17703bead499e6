//! The members that run no tasks, because a large cluster needs their processors and their memory.

use tidewater_memory::ConnectionLimits;
use tidewater_types::{MIN_WORKERS_FOR_DEDICATED_LEADER, WorkerId};

use crate::context::ControlContext;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Coordinators {
    None,
    Leader,
    /// Every elastic worker connects to every member during an election. Beside a task, that many connections would take
    /// a member over its cap.
    AllMembers,
}

impl Coordinators {
    pub fn of(cx: &ControlContext) -> Self {
        let max_elastic = || ConnectionLimits::max_elastic_workers(cx.catalog.members.smallest_cap());
        if cx.worker_count() < MIN_WORKERS_FOR_DEDICATED_LEADER {
            Self::None
        } else if cx.roster.is_empty() || cx.roster.len() <= max_elastic() / 2 {
            Self::Leader
        } else {
            Self::AllMembers
        }
    }

    pub fn include(self, cx: &ControlContext, member: WorkerId) -> bool {
        self == Self::AllMembers || (self == Self::Leader && member == cx.me)
    }
}
