//! Records whether a command has changed a table or an output, so that it never reports a change as a plain failure.
//!
//! Every step that makes rows visible, or drops them, begins a [`PendingPublication`] before it sends anything. Once the
//! record is closed no step can begin, so a caller that closes it and finds [`PublicationState::NothingSent`] may
//! abandon its work, even if a part of that is still running on another thread.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_control::protocol::{PublicationStep, RequestRecord};
use tidewater_types::{Failure, FailureKind};

use crate::request_claim::{Permission, RequestClaim};
use crate::{Error, Result};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PublicationState {
    /// Nothing was sent, or whatever was sent is known to have had no effect.
    NothingSent,
    /// A change was sent, and its outcome is not known.
    Sent,
    Published,
}

/// Clones share the record.
#[derive(Clone, Default)]
pub struct PublicationRecord(Arc<Mutex<Record>>);

#[derive(Default)]
struct Record {
    pending: usize,
    is_published: bool,
    is_closed: bool,
    /// The claim through which the statement's export asks to publish.
    claim: Option<RequestClaim>,
}

/// A change that may have been sent. If this is dropped, the change's outcome stays unknown.
#[must_use]
pub struct PendingPublication(PublicationRecord);

impl PublicationRecord {
    pub fn state(&self) -> PublicationState {
        match *self.0.lock() {
            Record { pending: 1.., .. } => PublicationState::Sent,
            Record { is_published: true, .. } => PublicationState::Published,
            _ => PublicationState::NothingSent,
        }
    }

    /// Keeps any further change from beginning.
    pub fn close(&self) -> PublicationState {
        self.0.lock().is_closed = true;
        self.state()
    }

    pub fn begin(&self) -> Result<PendingPublication> {
        let mut record = self.0.lock();
        if record.is_closed {
            return Err(Failure::new(FailureKind::Cancelled, "cancelled before it was published").into());
        }
        record.pending += 1;
        Ok(PendingPublication(self.clone()))
    }

    /// Records a change that an earlier attempt at the same request has made.
    pub fn record_published(&self) {
        self.0.lock().is_published = true;
    }

    /// Forgets the changes of a script's earlier statements, which have succeeded.
    pub fn start_statement(&self) {
        let mut record = self.0.lock();
        record.is_published = false;
        record.claim = None;
    }

    /// Closes the record, and turns a failure into an unknown outcome if a change was sent before it.
    pub fn conclude(&self, error: Error) -> Error {
        match (error, self.close()) {
            (Error::Failed(failure), PublicationState::Sent | PublicationState::Published) => {
                Error::CommitUnknown(format!("{failure}, after the change was sent"))
            }
            (error, _) => error,
        }
    }

    pub(crate) fn require(&self, claim: RequestClaim) {
        self.0.lock().claim = Some(claim);
    }

    /// Returns a record that only holds the [claim of a copy](RequestClaim::of_copy).
    pub(crate) fn of_copy(&self, destination: u64) -> Self {
        let claim = self.0.lock().claim.as_ref().and_then(|it| it.of_copy(destination));
        Self(Arc::new(Mutex::new(Record { claim, ..Record::default() })))
    }

    pub(crate) fn has_request_id(&self) -> bool {
        self.0.lock().claim.as_ref().is_some_and(|it| it.has_request_id)
    }

    pub(crate) fn has_claim(&self) -> bool {
        self.0.lock().claim.is_some()
    }

    /// Runs a step with the export's claim, and blocks. Without a standing cluster there is none, and the result is `alone`.
    fn with_claim<T>(&self, alone: T, step: impl AsyncFnOnce(RequestClaim) -> Result<T>) -> Result<T> {
        let Some(claim) = self.0.lock().claim.clone() else { return Ok(alone) };
        tokio::runtime::Handle::current().block_on(step(claim))
    }

    /// Returns the cluster's record of the export's request. Like the methods below, this blocks.
    pub fn recorded(&self) -> Result<Option<RequestRecord>> {
        self.with_claim(None, async |claim| claim.recorded().await)
    }

    /// See [`PublicationStep::Publish`]. It fails if the id is closed.
    pub fn ask_to_publish(&self, staged: &[u8], replaces: Option<&[u8]>) -> Result<Permission> {
        self.with_claim(Permission::Granted, async |claim| claim.ask_to_publish(staged, replaces).await)
    }

    /// See [`PublicationStep::Copy`].
    pub fn ask_to_copy(&self) -> Result<()> {
        self.with_claim((), async |claim| claim.ask(PublicationStep::Copy).await.map(drop))
    }

    /// See [`RequestClaim::enlist`].
    pub(crate) fn enlist(&self) -> Result<bool> {
        self.with_claim(false, async |claim| claim.enlist().await)
    }

    /// See [`RequestClaim::leave`].
    pub(crate) fn leave(&self) -> Result<()> {
        self.with_claim((), async |claim| claim.leave().await)
    }

    /// See [`PublicationStep::Confirm`].
    pub fn confirm(&self) -> Result<()> {
        self.with_claim((), async |claim| claim.ask(PublicationStep::Confirm).await.map(drop))
    }

    /// Runs the blocking step that publishes an export. It returns [`Error::Failed`] only if it has changed nothing.
    pub(crate) fn publish(&self, step: impl FnOnce() -> Result<()>) -> Result<()> {
        self.begin()?.end(step())
    }
}

impl PendingPublication {
    /// Records an outcome that is certain.
    pub fn settle(self, is_published: bool) {
        let mut record = self.0.0.lock();
        record.pending -= 1;
        record.is_published |= is_published;
    }

    pub(crate) fn end(self, outcome: Result<()>) -> Result<()> {
        if matches!(outcome, Ok(()) | Err(Error::Failed(_) | Error::AlreadyPublished(_))) {
            self.settle(outcome.is_ok());
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_certain_failure_counts_as_nothing_sent() {
        let state_after = |outcome| {
            let record = PublicationRecord::default();
            let _ = record.publish(|| outcome);
            record.state()
        };
        assert_eq!(state_after(Ok(())), PublicationState::Published);
        assert_eq!(state_after(Err(Failure::invalid("refused").into())), PublicationState::NothingSent);
        assert_eq!(state_after(Err(Error::CommitUnknown("lost".into()))), PublicationState::Sent);
    }

    #[test]
    fn nothing_is_sent_once_the_record_is_closed() {
        let record = PublicationRecord::default();
        assert_eq!(record.close(), PublicationState::NothingSent);
        assert!(record.publish(|| unreachable!()).is_err());
    }
}
