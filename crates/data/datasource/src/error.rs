//! Error handling in the client, where no scheduler retries the work.

use tidewater_types::{Failure, FailureKind, TaskError};

/// Converts a task's error to the failure of the whole command.
pub fn into_client_failure(error: TaskError) -> Failure {
    match error {
        TaskError::Fatal(failure) | TaskError::UnsuitableWorker(failure) => failure,
        other => Failure::new(FailureKind::Faults, other.to_string()),
    }
}

/// Retries once after a failure of the client's own disk.
pub(crate) fn retry_local<T>(mut attempt: impl FnMut() -> Result<T, TaskError>) -> Result<T, TaskError> {
    match attempt() {
        Err(TaskError::Local(_)) => attempt(),
        outcome => outcome,
    }
}
