//! Why a call gave no result.

use std::io;
use std::path::Path;
use std::time::Duration;

use tidewater_types::{Failure, FailureKind, TaskError};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The outcome is known.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// If the call asked for a change, that change may or may not have been made.
    #[error("no majority of the workers could be reached in {leader_timeout:.0?} ({detail})")]
    NoMajority { leader_timeout: Duration, detail: String },
    /// A table is published, but might not outlast the loss of a machine.
    #[error(
        "the table was published, but is not confirmed as saved: for {leader_timeout:.0?}, no majority with workers \
         of two labels could be reached. Until the others are back, the loss of one machine could undo it"
    )]
    SaveUnconfirmed { leader_timeout: Duration },
}

impl From<TaskError> for Error {
    fn from(error: TaskError) -> Self {
        Self::Failed(to_failure(error))
    }
}

/// What a failed read means to a client, which has nowhere else to try it.
pub(crate) fn to_failure(error: TaskError) -> Failure {
    match error {
        TaskError::Fatal(failure) | TaskError::UnsuitableWorker(failure) => failure,
        TaskError::Cancelled => Failure::new(FailureKind::Cancelled, "cancelled"),
        fault => Failure::new(FailureKind::Faults, fault.to_string()),
    }
}

impl Error {
    /// Trouble with a file on the client's own machine.
    pub fn local(path: &Path, error: io::Error) -> Self {
        Failure::new(FailureKind::Faults, format!("{}: {error}", path.display())).into()
    }
}
