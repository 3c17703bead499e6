//! Tells the cluster how a command's statement has ended.

use std::sync::atomic::{AtomicBool, Ordering};

use tidewater_client::{Client, PublicationState, StatementTracker};
use tidewater_types::{Failure, FailureKind, StatementOutcome, StatementState};

use crate::error::{Error, PUBLICATION, Result};
use crate::interrupt::Interrupts;
use crate::terminal::note;

/// Whether the reader of standard output has gone before it had all the rows.
pub static HAS_LOST_READER: AtomicBool = AtomicBool::new(false);

pub fn state_after(result: Result<&(), &Error>) -> StatementState {
    StatementState::from(match result {
        Err(error) => error.outcome(),
        // The exit code is still 0, so that `| head` does not fail a pipeline.
        Ok(())
            if HAS_LOST_READER.load(Ordering::Relaxed)
                && PUBLICATION.state() == PublicationState::NothingSent =>
        {
            StatementOutcome::NotApplied(Failure::new(
                FailureKind::Cancelled,
                "the reader of its rows closed the pipe",
            ))
        }
        Ok(()) => StatementOutcome::Applied,
    })
}

/// This never changes the command's own outcome.
pub async fn record(
    tracker: &StatementTracker,
    client: &Client,
    state: StatementState,
    interrupts: &Interrupts,
) {
    if let Err(error) = interrupts.until_second(tracker.end(client, state)).await {
        note(format!(
            "warning: the cluster was not told the statement's outcome, and will show it as unknown: {error}"
        ));
    }
}
