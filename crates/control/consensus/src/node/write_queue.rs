//! What is waiting for the disk, and the messages that are waiting behind it.
//!
//! One write is under way at a time, and everything that changes meanwhile goes into the next. The
//! caller is never blocked: a disk that stops only makes this worker fall silent.

use std::time::Duration;

use crate::epoch::{ContinuityClaim, CrashVector};
use crate::log::{self, Log};
use crate::message::Transmit;
use crate::membership::IncarnationId;
use crate::state::{HardState, Entry, NodeIdentity};
use crate::{LogWrite, WriteId};

/// Enough for a candidate to address a large cluster twice over. More are dropped, as if lost.
const MAX_HELD_MESSAGES: usize = 4096;
/// A follower takes no more entries while this much is waiting for its turn at the disk.
const MAX_WAITING_BYTES: usize = 1 << 20;

pub(super) struct WriteQueue {
    durable: HardState,
    /// The ballot of the latest write, or of the next if the term or vote has changed since.
    latest: HardState,
    /// The same for the claim.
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
    /// The latest of Raft's numbered outputs that is durable once this is.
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

    /// How long the oldest change has been waiting.
    pub fn oldest_wait(&self, now: Duration) -> Duration {
        self.writing
            .as_ref()
            .or(self.next.as_ref())
            .map_or(Duration::ZERO, |batch| now.saturating_sub(batch.since))
    }

    /// The commit index alone is not worth a write: a leader will tell it again.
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

    /// Says whether the output with this number is durable already.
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
        identity: NodeIdentity,
        hard_state: HardState,
        log: &Log,
        crash_vector: &CrashVector,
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
            id: self.last_write,
            identity,
            hard_state,
            claim: self.claim,
            crash_vector,
            snapshot,
            entries,
        })
    }

    /// Releases the messages that waited for it, and gives the number of the last durable output.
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
