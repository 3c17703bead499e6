//! Tells the cluster how a command's statement has ended.

use tidewater_client::{Client, PublicationState, StatementTracker};
use tidewater_types::{Failure, FailureKind, StatementState};

use crate::error::{Error, PUBLICATION, Result};
use crate::interrupt::Interrupts;
use crate::terminal::note;

pub fn state_after(outcome: Result<&(), &Error>) -> StatementState {
    let Err(error) = outcome else { return StatementState::Succeeded };
    match (error, PUBLICATION.close()) {
        (Error::NotExported(failure), _) | (Error::Failed(failure), PublicationState::NothingSent) => {
            StatementState::Failed(failure.clone())
        }
        (Error::Io(error), PublicationState::NothingSent) => {
            StatementState::Failed(Failure::new(FailureKind::Faults, error.to_string()))
        }
        _ => StatementState::Unknown(error.to_string()),
    }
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
            "warning: the cluster was not told the statement's outcome, and will show it as failed: {error}"
        ));
    }
}
