//! The errors that are the store's, which the leader must tell from those of a worker's disk.

use std::io::{self, ErrorKind};
use std::{error, fmt};

#[derive(Debug)]
pub struct StoreFault(String);

impl StoreFault {
    /// `what` follows the words "the spill store".
    pub fn error(kind: ErrorKind, what: impl Into<String>) -> io::Error {
        io::Error::new(kind, Self(what.into()))
    }

    pub fn is(error: &io::Error) -> bool {
        error.get_ref().is_some_and(|inner| inner.is::<Self>())
    }
}

impl fmt::Display for StoreFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the spill store {}", self.0)
    }
}

impl error::Error for StoreFault {}
