//! The client's errors, which distinguish a known failure from an unknown outcome.

use std::io;
use std::path::Path;
use std::time::Duration;

use tidewater_types::{Cause, Failure, FailureKind, JobId, TaskError, WorkerId};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The call failed, and changed nothing.
    #[error(transparent)]
    Failed(#[from] Failure),
    /// No leader answered. If the call asked for a change, that change may or may not have been made.
    #[error("no majority of the workers could be reached in {leader_timeout:.0?} ({detail})")]
    NoMajority { leader_timeout: Duration, detail: String },
    /// `cluster init` ran out of time, and may be repeated.
    #[error("the cluster was not ready after {limit:.0?} ({detail}). It is safe to run the command again")]
    FoundingUnfinished { limit: Duration, detail: String },
    /// The cluster refused a change, but an earlier attempt at it may still take effect.
    #[error("an attempt got no answer and may still take effect, although its retry was refused: {0}")]
    RetryRefused(Failure),
    /// A table was published, but it is not confirmed to survive the loss of a machine.
    #[error(
        "the table was published, but is not confirmed as saved: for {leader_timeout:.0?}, no majority with workers \
         in two failure domains could be reached. Until the others are back, the loss of one machine could undo it"
    )]
    SaveUnconfirmed { leader_timeout: Duration },
    /// The storage failed after a commit to a Delta table was sent.
    #[error("the commit may or may not have been made: {0}")]
    CommitUnknown(String),
    /// The storage failed in the step that makes a folder's files visible.
    #[error("the output may or may not have been published: {0}")]
    OutputUnknown(String),
    /// This attempt has written nothing, but the request has not failed: an earlier attempt has published, or may have.
    #[error("{0}")]
    AlreadyPublished(String),
}

impl From<TaskError> for Error {
    fn from(error: TaskError) -> Self {
        Self::Failed(error.into_client_failure())
    }
}

impl Error {
    /// Wraps an I/O error on a file of the client's own machine.
    pub fn local(path: &Path, error: io::Error) -> Self {
        Failure::new(FailureKind::Faults, format!("{}: {error}", path.display())).into()
    }

    /// See [`Failure::for_now`].
    pub(crate) fn for_now(self) -> Self {
        match self {
            Self::Failed(failure) => failure.for_now().into(),
            unknown => unknown,
        }
    }

    /// Wraps an I/O error that came after an output folder may have changed.
    pub(crate) fn unknown(path: &Path, error: io::Error) -> Self {
        Self::OutputUnknown(format!("{}: {error}", path.display()))
    }
}

/// Runs work that reads files or decodes rows on a blocking thread, so that it cannot delay the renewal of
/// leases.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Failure::internal(error.to_string()))?
}

pub(crate) fn unexpected_reply() -> Error {
    Failure::internal("the leader's reply does not fit the request").into()
}

pub(crate) fn no_worker(worker: WorkerId) -> Error {
    Failure::invalid(format!("the cluster has no worker {worker}")).into()
}

pub(crate) fn no_job(id: JobId) -> Error {
    Failure::invalid(format!("the cluster has no job {id}: it was never accepted, ended long ago, or was a small query under an earlier leader")).into()
}

pub(crate) fn no_table(name: &str) -> Error {
    Failure::invalid(format!("the cluster has no table \"{name}\"")).because(Cause::Missing).into()
}
