//! The restart marker in a machine's memory, and the check that it never lets an old disk vote.

use rand::Rng;
use tidewater_consensus::{PersistentState, WriteId};

use crate::world::World;
use crate::{InjectedBug, Invariant};

/// A slot that is empty or torn matches no log.
#[derive(Clone, Copy, Default)]
pub struct Marker {
    durable: Option<WriteId>,
    pending: Option<WriteId>,
}

impl World {
    /// Compares the marker with the log, as a starting process does. Returns whether the log is current.
    pub fn confirm_log(&mut self, at: usize) -> bool {
        let trusts_boot = self.has_bug(InjectedBug::BootIdTrusted);
        let machine = &mut self.machines[at];
        let Some(last_write) = machine.disk.log.as_ref().map(PersistentState::last_write) else {
            return false;
        };
        let slots = [machine.marker.durable, machine.marker.pending];
        let is_current = slots.contains(&Some(last_write)) || (trusts_boot && slots != [None; 2]);
        if is_current {
            machine.marker.durable = Some(last_write);
        }
        is_current
    }

    /// Updates both slots for a write that has completed.
    pub fn mark_write(&mut self, at: usize, write: WriteId) {
        let lags = self.has_bug(InjectedBug::MarkerLags);
        let marker = &mut self.machines[at].marker;
        *marker = Marker { durable: if lags { marker.pending } else { Some(write) }, pending: Some(write) };
    }

    /// A kill can come at any point of a write, and tears the slot that is being set.
    pub fn mark_interrupted_write(&mut self, at: usize, write: WriteId, has_reached_log: bool) {
        let step = self.random.random_range(0..3);
        let marker = &mut self.machines[at].marker;
        if has_reached_log {
            marker.pending = Some(write);
        }
        let slot = if has_reached_log { &mut marker.durable } else { &mut marker.pending };
        *slot = [*slot, None, Some(write)][step];
        if step == 1 {
            self.count("restart markers torn", at);
        }
    }

    /// Checks that a worker with an old disk has not resumed its epoch. It is called whenever a process has
    /// acted.
    pub fn check_voting_eligibility(&mut self, at: usize) {
        let Some(consensus) = self.consensus(at).filter(|it| it.id().is_some() && !it.is_recovering()) else {
            return;
        };
        let has_resumed = consensus.has_resumed();
        let machine = &mut self.machines[at];
        machine.may_have_voted = true;
        if std::mem::take(&mut machine.is_disk_old) && has_resumed {
            self.violate(
                Invariant::Saved,
                format!("machine {at} has an old disk, and may vote as if it had not"),
            );
        }
    }
}
