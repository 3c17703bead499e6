//! How a command ends when it does not succeed. Scripts rely on the exit codes.

use std::io::{self, Write};
use std::process::ExitCode;

use tidewater_types::{Failure, FailureKind};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Failed(#[from] Failure),
    /// A change that was asked for may or may not have been made.
    #[error("{0}")]
    Unknown(String),
    /// Trouble with standard output, or with the operating system at large.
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
    /// Tells the user, and gives the exit code.
    pub fn report(&self) -> ExitCode {
        let code = match self {
            // Whoever reads the output, such as `head`, has had enough.
            Self::Io(error) if error.kind() == io::ErrorKind::BrokenPipe => return ExitCode::SUCCESS,
            Self::Failed(Failure { kind: FailureKind::Invalid, .. }) => 2,
            Self::Failed(Failure { kind: FailureKind::Refused, .. }) => 3,
            Self::Unknown(_) => 4,
            Self::Failed(_) | Self::Io(_) => 1,
        };
        // Its lines are left whole, because they may hold a command to copy.
        let _ = writeln!(io::stderr(), "{} {self}", console::style("error:").for_stderr().red().bold());
        ExitCode::from(code)
    }
}

/// For `map_err`, on a path that the user gave: it cannot be used, so nothing runs.
pub fn invalid_path(path: &std::path::Path) -> impl Fn(io::Error) -> Failure {
    move |error| Failure::invalid(format!("{}: {error}", path.display()))
}
