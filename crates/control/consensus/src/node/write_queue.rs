//! The pending changes to the disk, and the messages that must wait for them.
//!
//! This is group commit: one write is in progress at a time, and all the changes made in the meantime share
//! the next. The caller never blocks. If the disk stalls, this worker only stops sending messages.

use std::time::Duration;
use tidewater_types::format::FormatVersion;

use crate::epoch::CrashVector;
use crate::log::{self, Log};
use crate::membership::IncarnationId;
use crate::message::Transmit;
use crate::state::{ContinuityClaim, Entry, HardState, NodeIdentity};
use crate::{LogWrite, WriteId};

/// This lets a candidate address a large cluster twice. Further messages are dropped, as if they were lost.
const MAX_HELD_MESSAGES: usize = 4096;
/// A follower accepts no more entries while this many bytes are waiting for the next write.
const MAX_WAITING_BYTES: usize = 1 << 20;

pub(super) struct WriteQueue {
    durable: HardState,
    /// The hard state of the latest write, or of the next one if the term or the vote has changed since.
    latest: HardState,
    /// The claim that the next write will store.
    claim: Option<ContinuityClaim>,
    last_write: WriteId,
    writing: Option<WriteBatch>,
    next: Option<WriteBatch>,
}

#[derive(Default)]
struct WriteBatch {
    since: Duration,
    hard_state: HardState,
    replaces_all: bool,
    has_crash_vector: bool,
    first_entry: Option<u64>,
    bytes: usize,
    /// The number of the last `Ready` that is durable once this batch is.
    ready: u64,
    held: Vec<Transmit>,
}

impl WriteQueue {
    pub fn new(hard_state: HardState, claim: Option<ContinuityClaim>, incarnation: IncarnationId) -> Self {
        Self {
            durable: hard_state,
            latest: hard_state,
            claim,
            last_write: WriteId { incarnation, serial: 0 },
            writing: None,
            next: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.writing.is_none() && self.next.is_none()
    }

    pub fn is_full(&self) -> bool {
        self.next.as_ref().is_some_and(|batch| batch.bytes > MAX_WAITING_BYTES)
    }

    pub fn holds_term(&self, term: u64) -> bool {
        self.durable.term == term
    }

    /// Whether the disk records that the entry at `index` is committed.
    pub fn holds_commit(&self, index: u64) -> bool {
        self.durable.commit >= index
    }

    /// Returns how long the oldest pending change has been waiting.
    pub fn oldest_wait(&self, now: Duration) -> Duration {
        self.writing
            .as_ref()
            .or(self.next.as_ref())
            .map_or(Duration::ZERO, |batch| now.saturating_sub(batch.since))
    }

    /// A change of only the commit index causes no write, because a leader will send that index again.
    pub fn record_hard_state(&mut self, now: Duration, hard_state: HardState) {
        if (hard_state.term, hard_state.vote) != (self.latest.term, self.latest.vote) {
            self.latest = HardState { commit: self.latest.commit, ..hard_state };
            self.next(now);
        }
    }

    pub fn record_claim(&mut self, now: Duration, claim: Option<ContinuityClaim>) {
        if std::mem::replace(&mut self.claim, claim) != claim {
            self.next(now);
        }
    }

    pub fn record_crash_vector(&mut self, now: Duration) {
        self.next(now).has_crash_vector = true;
    }

    pub fn record_commit(&mut self, now: Duration, index: u64) {
        if self.latest.commit < index {
            self.next(now);
        }
    }

    pub fn record_entry(&mut self, now: Duration, entry: &Entry) {
        let batch = self.next(now);
        batch.first_entry = Some(batch.first_entry.map_or(entry.at.index, |first| first.min(entry.at.index)));
        batch.bytes += log::memory_size(entry);
    }

    pub fn rewrite(&mut self, now: Duration) {
        self.next(now).replaces_all = true;
    }

    /// Returns whether the `Ready` with this number is already durable.
    pub fn record_ready(&mut self, number: u64) -> bool {
        self.last_batch().map(|batch| batch.ready = number).is_none()
    }

    pub fn send_when_durable(&mut self, transmit: Transmit, outbox: &mut Vec<Transmit>) {
        match self.last_batch() {
            Some(batch) if batch.held.len() >= MAX_HELD_MESSAGES => {}
            Some(batch) => batch.held.push(transmit),
            None => outbox.push(transmit),
        }
    }

    pub fn start_write(
        &mut self,
        version: FormatVersion,
        identity: NodeIdentity,
        hard_state: HardState,
        log: &Log,
        crash_vector: &CrashVector,
        is_caught_up: bool,
    ) -> Option<LogWrite> {
        if self.writing.is_some() {
            return None;
        }
        let batch = self.writing.insert(WriteBatch { hard_state, ..self.next.take()? });
        self.latest = hard_state;
        let snapshot = batch.replaces_all.then(|| log.latest_snapshot().clone());
        let first = snapshot.as_ref().map(|snapshot| snapshot.at.index + 1).or(batch.first_entry);
        let entries = first.into_iter().flat_map(|first| log.entries_from(first)).cloned().collect();
        let crash_vector =
            (batch.replaces_all || batch.has_crash_vector).then(|| crash_vector.encoded().clone());
        self.last_write.serial += 1;
        Some(LogWrite {
            version,
            is_caught_up,
            id: self.last_write,
            identity,
            hard_state,
            claim: self.claim,
            crash_vector,
            snapshot,
            entries,
        })
    }

    /// Releases the messages that waited for the write, and returns the number of the last durable `Ready`.
    pub fn finish_write(&mut self, outbox: &mut Vec<Transmit>) -> u64 {
        let batch = self.writing.take().expect("a write was under way");
        self.durable = batch.hard_state;
        outbox.extend(batch.held);
        batch.ready
    }

    fn next(&mut self, now: Duration) -> &mut WriteBatch {
        self.next.get_or_insert_with(|| WriteBatch { since: now, ..WriteBatch::default() })
    }

    fn last_batch(&mut self) -> Option<&mut WriteBatch> {
        self.next.as_mut().or(self.writing.as_mut())
    }
}
