//! The restart marker in a machine's memory, which shows whether its log is the last one that it wrote.

use tidewater_consensus::WriteId;

use crate::InjectedBug;

/// A slot that is empty or torn matches no log.
#[derive(Clone, Copy, Default)]
pub struct Marker {
    durable: Option<WriteId>,
    pending: Option<WriteId>,
}

/// How far the update of a slot had come when the process was killed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SlotUpdate {
    NotStarted,
    Torn,
    Complete,
}

impl Marker {
    /// Compares the marker with the log, as a starting process does. Returns whether the log is current.
    pub fn confirm(&mut self, last_write: WriteId, bug: Option<InjectedBug>) -> bool {
        let slots = [self.durable, self.pending];
        let trusts_boot = bug == Some(InjectedBug::BootIdTrusted);
        let is_current = slots.contains(&Some(last_write)) || (trusts_boot && slots != [None; 2]);
        if is_current {
            self.durable = Some(last_write);
        }
        is_current
    }

    /// Updates both slots for a write that has completed.
    pub fn record_write(&mut self, write: WriteId, bug: Option<InjectedBug>) {
        self.durable = if bug == Some(InjectedBug::MarkerLags) { self.pending } else { Some(write) };
        self.pending = Some(write);
    }

    /// Updates the slots for a write that a kill interrupted, before or after it reached the log.
    pub fn record_interrupted_write(&mut self, write: WriteId, has_reached_log: bool, update: SlotUpdate) {
        if has_reached_log {
            self.pending = Some(write);
        }
        let slot = if has_reached_log { &mut self.durable } else { &mut self.pending };
        match update {
            SlotUpdate::NotStarted => {}
            SlotUpdate::Torn => *slot = None,
            SlotUpdate::Complete => *slot = Some(write),
        }
    }
}
