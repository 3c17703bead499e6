//! Errors in reading a file. [`ScanError::in_file`] adds the file's name and converts them to task errors.

use std::alloc::{Layout, handle_alloc_error};
use std::io;

use tidewater_types::{ByteCount, Failure, TaskError};

pub type Result<T, E = ScanError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    #[error("the file is corrupt or truncated ({0})")]
    Corrupt(String),
    #[error("{0} is not supported")]
    Unsupported(String),
    #[error(
        "{what} of {size} is too large for the memory cap, which leaves {limit} for reading input: \
         give each worker more memory"
    )]
    TooLarge { what: &'static str, size: ByteCount, limit: ByteCount },
    /// The file is well formed, but the job cannot use its data.
    #[error("{0}")]
    InvalidData(String),
    /// The file is of a kind that cannot be read as a table, so the user has named the wrong input.
    #[error("{0}")]
    WrongFormat(String),
    /// The file has two meanings, and the user must give an option that says which.
    #[error("{0}")]
    Ambiguous(String),
    #[error("column \"{0}\": {1}")]
    InColumn(String, Box<ScanError>),
    #[error("line {0}: {1}")]
    OnLine(u64, Box<ScanError>),
    /// The disk or the network failed, and the file may be fine.
    #[error(transparent)]
    Task(#[from] TaskError),
}

#[cold]
pub fn corrupt(detail: impl ToString) -> ScanError {
    ScanError::Corrupt(detail.to_string())
}

/// The error of a decompressor. One that allocates in C reports a lack of memory as an error, which says nothing about the file.
/// That ends the process as any other failed allocation does, so its task is retried with smaller buffers.
#[cold]
pub fn codec_error(error: io::Error) -> ScanError {
    if error.kind() == io::ErrorKind::OutOfMemory {
        handle_alloc_error(Layout::new::<u8>());
    }
    corrupt(error)
}

impl ScanError {
    pub fn is_too_large(&self) -> bool {
        match self {
            Self::InColumn(_, error) | Self::OnLine(_, error) => error.is_too_large(),
            _ => matches!(self, Self::TooLarge { .. }),
        }
    }

    fn is_ambiguous(&self) -> bool {
        match self {
            Self::InColumn(_, error) | Self::OnLine(_, error) => error.is_ambiguous(),
            _ => matches!(self, Self::Ambiguous(_)),
        }
    }

    /// The bytes that were refused, if this is a failure to reserve them for `purpose`.
    pub fn bytes_refused_for(&self, purpose: &str) -> Option<usize> {
        match self {
            Self::InColumn(_, error) => error.bytes_refused_for(purpose),
            Self::TooLarge { what, size, .. } if *what == purpose => Some(size.as_usize()),
            _ => None,
        }
    }

    pub fn in_column(self, name: &str) -> Self {
        match self {
            Self::Task(_) => self,
            _ => Self::InColumn(name.into(), Box::new(self)),
        }
    }

    pub fn in_file(self, name: &str) -> TaskError {
        match self {
            Self::Task(error) => error,
            Self::WrongFormat(_) => Failure::invalid(format!("{name}: {self}")).into(),
            _ if self.is_ambiguous() => Failure::invalid(format!("{name}: {self}")).into(),
            _ => Failure::data(format!("{name}: {self}")).into(),
        }
    }
}
