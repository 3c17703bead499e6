//! Why a call gave no result.

use std::io;
use std::path::Path;
use std::time::Duration;

use tidewater_model::{Failure, FailureKind, TaskError};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The outcome is known.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// If the call asked for a change, that change may or may not have been made.
    #[error("no majority of the workers could be reached in {patience:.0?} ({detail})")]
    NoMajority { patience: Duration, detail: String },
}

impl From<TaskError> for Error {
    fn from(error: TaskError) -> Self {
        Self::Failed(match error {
            TaskError::Fatal(failure) => failure,
            TaskError::Cancelled => Failure::new(FailureKind::Cancelled, "cancelled"),
            fault => Failure::new(FailureKind::Faults, fault.to_string()),
        })
    }
}

impl Error {
    /// Trouble with a file on the client's own machine.
    pub fn local(path: &Path, error: io::Error) -> Self {
        Failure::new(FailureKind::Faults, format!("{}: {error}", path.display())).into()
    }
}
