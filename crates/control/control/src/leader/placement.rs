//! The replica placement for the current members, which is built only when it is needed.

use tidewater_scheduler::ReplicaPlacement;

use crate::context::ControlContext;

#[derive(Default)]
pub(super) struct PlacementCache(Option<ReplicaPlacement>);

impl PlacementCache {
    pub fn get(&mut self, cx: &ControlContext) -> &ReplicaPlacement {
        self.0.get_or_insert_with(|| ReplicaPlacement::new(cx.catalog.members.active()))
    }

    /// Call this when a member joins, leaves or starts to drain.
    pub fn invalidate(&mut self) {
        self.0 = None;
    }
}
