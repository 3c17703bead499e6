//! What is waiting for the disk, and the messages that are waiting behind it.
//!
//! One write is under way at a time, and everything that changes meanwhile goes into the next. The
//! caller is never blocked: a disk that stops only makes this worker fall silent.

use std::time::Duration;

use crate::incarnation::{Claim, Incarnations};
use crate::log::{self, Log};
use crate::message::Transmit;
use crate::roster::Boot;
use crate::saved::{Ballot, Entry, Identity};
use crate::{Write, WriteId};

/// Enough for a candidate to address a large cluster twice over. More are dropped, as if lost.
const MAX_HELD_MESSAGES: usize = 4096;
/// A follower takes no more entries while this much is waiting for its turn at the disk.
const MAX_WAITING_BYTES: usize = 1 << 20;

pub(super) struct Disk {
    durable: Ballot,
    /// The ballot of the latest write, or of the next if the term or vote has changed since.
    latest: Ballot,
    /// The same for the claim.
    claim: Option<Claim>,
    last_write: WriteId,
    writing: Option<Batch>,
    next: Option<Batch>,
}

#[derive(Default)]
struct Batch {
    since: Duration,
    ballot: Ballot,
    replaces_all: bool,
    has_incarnations: bool,
    first_entry: Option<u64>,
    bytes: usize,
    /// The latest of Raft's numbered outputs that is durable once this is.
    ready: u64,
    held: Vec<Transmit>,
}

impl Disk {
    pub fn new(ballot: Ballot, claim: Option<Claim>, boot: Boot) -> Self {
        Self {
            durable: ballot,
            latest: ballot,
            claim,
            last_write: WriteId { boot, serial: 0 },
            writing: None,
            next: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.writing.is_none() && self.next.is_none()
    }

    pub fn is_overwhelmed(&self) -> bool {
        self.next.as_ref().is_some_and(|batch| batch.bytes > MAX_WAITING_BYTES)
    }

    pub fn holds_term(&self, term: u64) -> bool {
        self.durable.term == term
    }

    /// How long the oldest change has been waiting.
    pub fn waited(&self, now: Duration) -> Duration {
        self.writing
            .as_ref()
            .or(self.next.as_ref())
            .map_or(Duration::ZERO, |batch| now.saturating_sub(batch.since))
    }

    /// The commit index alone is not worth a write: a leader will tell it again.
    pub fn note_ballot(&mut self, now: Duration, ballot: Ballot) {
        if (ballot.term, ballot.vote) != (self.latest.term, self.latest.vote) {
            self.latest = Ballot { commit: self.latest.commit, ..ballot };
            self.next(now);
        }
    }

    pub fn note_claim(&mut self, now: Duration, claim: Option<Claim>) {
        if std::mem::replace(&mut self.claim, claim) != claim {
            self.next(now);
        }
    }

    pub fn note_incarnations(&mut self, now: Duration) {
        self.next(now).has_incarnations = true;
    }

    pub fn note_commit(&mut self, now: Duration, index: u64) {
        if self.latest.commit < index {
            self.next(now);
        }
    }

    pub fn note_entry(&mut self, now: Duration, entry: &Entry) {
        let batch = self.next(now);
        batch.first_entry = Some(batch.first_entry.map_or(entry.at.index, |first| first.min(entry.at.index)));
        batch.bytes += log::weight(entry);
    }

    pub fn rewrite(&mut self, now: Duration) {
        self.next(now).replaces_all = true;
    }

    /// Says whether the output with this number is durable already.
    pub fn note_ready(&mut self, number: u64) -> bool {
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
        identity: Identity,
        ballot: Ballot,
        log: &Log,
        incarnations: &Incarnations,
    ) -> Option<Write> {
        if self.writing.is_some() {
            return None;
        }
        let batch = self.writing.insert(Batch { ballot, ..self.next.take()? });
        self.latest = ballot;
        let snapshot = batch.replaces_all.then(|| log.latest_snapshot().clone());
        let first = snapshot.as_ref().map(|snapshot| snapshot.at.index + 1).or(batch.first_entry);
        let entries = first.into_iter().flat_map(|first| log.entries_from(first)).cloned().collect();
        let incarnations =
            (batch.replaces_all || batch.has_incarnations).then(|| incarnations.encoded().clone());
        self.last_write.serial += 1;
        Some(Write {
            id: self.last_write,
            identity,
            ballot,
            claim: self.claim,
            incarnations,
            snapshot,
            entries,
        })
    }

    /// Releases the messages that waited for it, and gives the number of the last durable output.
    pub fn finish_write(&mut self, outbox: &mut Vec<Transmit>) -> u64 {
        let batch = self.writing.take().expect("a write was under way");
        self.durable = batch.ballot;
        outbox.extend(batch.held);
        batch.ready
    }

    fn next(&mut self, now: Duration) -> &mut Batch {
        self.next.get_or_insert_with(|| Batch { since: now, ..Batch::default() })
    }

    fn last_batch(&mut self) -> Option<&mut Batch> {
        self.next.as_mut().or(self.writing.as_mut())
    }
}
