//! The errors of a command, and their exit codes. Scripts rely on those codes.

use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::LazyLock;

use tidewater_client::{PublicationRecord, PublicationState};
use tidewater_types::{Failure, FailureKind, StatementOutcome};

use crate::terminal::events::{self, Event};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What this process has published. Exit codes 1, 2 and 3 say that it has published nothing.
pub static PUBLICATION: LazyLock<PublicationRecord> = LazyLock::new(PublicationRecord::default);

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Failed(#[from] Failure),
    /// A table was saved, and its export failed without changing the output.
    #[error(transparent)]
    NotExported(Failure),
    /// A requested change may or may not have been made, or the command failed after it was made.
    #[error("{0}")]
    Unknown(String),
    /// A statement of the shell has reported its own error, and exited with this code.
    #[error("a statement {}, so the rest of the input was not run", if *.code == 4 { "has an unknown outcome" } else { "failed" })]
    Statement { code: u8 },
    /// An error on standard output, or another error of the operating system.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<tidewater_client::Error> for Error {
    fn from(error: tidewater_client::Error) -> Self {
        match error {
            tidewater_client::Error::Failed(failure) => Self::Failed(failure),
            unknown => Self::Unknown(unknown.to_string()),
        }
    }
}

impl Error {
    /// Turns a failure into an unknown outcome, if the command has sent or published a change.
    pub fn considering_publication(self) -> Self {
        match (&self, PUBLICATION.close()) {
            (Self::Unknown(_) | Self::NotExported(_) | Self::Statement { .. }, _)
            | (_, PublicationState::NothingSent) => self,
            (_, PublicationState::Sent) => Self::Unknown(format!("{self}, after the change was sent")),
            (_, PublicationState::Published) => {
                Self::Unknown(format!("{self}, after the change was published"))
            }
        }
    }

    /// The outcome of a statement that ends with this error. Nothing can be published after this call.
    pub fn outcome(&self) -> StatementOutcome {
        match (self, PUBLICATION.close()) {
            (Self::NotExported(failure), _) | (Self::Failed(failure), PublicationState::NothingSent) => {
                StatementOutcome::NotApplied(failure.clone())
            }
            (Self::Io(error), PublicationState::NothingSent) => {
                StatementOutcome::NotApplied(Failure::new(FailureKind::Faults, error.to_string()))
            }
            _ => StatementOutcome::Unknown(self.to_string()),
        }
    }

    /// Prints the error, and returns the exit code.
    pub fn report(&self) -> ExitCode {
        let kind = match self.outcome() {
            StatementOutcome::NotApplied(failure) => Some(failure.kind),
            StatementOutcome::Applied | StatementOutcome::Unknown(_) => None,
        };
        let code = match kind {
            _ if let Self::Statement { code } = self => *code,
            Some(FailureKind::Invalid) => 2,
            Some(FailureKind::Refused) => 3,
            Some(_) => 1,
            None => 4,
        };
        if events::is_enabled() {
            Event::Error { kind, message: &self.to_string(), saved: matches!(self, Self::NotExported(_)) }
                .emit();
            return ExitCode::from(code);
        }
        // The message is not wrapped, because it may contain a command to copy.
        let _ = writeln!(io::stderr(), "{} {self}", console::style("error:").for_stderr().red().bold());
        ExitCode::from(code)
    }
}

/// The kind of a failure to deliver a job's result. `Invalid` and `Refused` would say that the statement did not run.
pub fn kind_after_job(cause: FailureKind) -> FailureKind {
    match cause {
        FailureKind::Invalid => FailureKind::Data,
        FailureKind::Refused => FailureKind::Faults,
        other => other,
    }
}

/// Returns a function for `map_err` that turns an error on a path from the user into a bad argument.
pub fn invalid_path(path: &std::path::Path) -> impl Fn(io::Error) -> Failure {
    move |error| Failure::unusable_path(&error, format!("{}: {error}", path.display()))
}
