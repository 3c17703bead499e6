//! Maps errors to gRPC status codes, from which drivers choose the exception to raise.

use std::fmt::Display;
use std::panic::AssertUnwindSafe;

use futures::FutureExt;
use tidewater_client::Error;
use tidewater_types::{Failure, FailureKind};
use tonic::{Code, Status};

/// The message travels in a header, escaped to up to three times its size, and many clients drop the
/// connection over 8 KiB of headers.
const MAX_MESSAGE_BYTES: usize = 2000;

pub fn status(error: impl Into<Error>) -> Status {
    let error = error.into();
    let code = match &error {
        Error::NoMajority { .. }
        | Error::RetryRefused(_)
        | Error::FoundingUnfinished { .. }
        | Error::SaveUnconfirmed { .. }
        | Error::CommitUnknown(_)
        | Error::OutputUnknown(_)
        | Error::AlreadyPublished(_) => Code::Unavailable,
        Error::Failed(failure) => match failure.kind {
            FailureKind::Invalid => Code::InvalidArgument,
            FailureKind::Refused => Code::ResourceExhausted,
            FailureKind::Data => Code::FailedPrecondition,
            FailureKind::Faults => Code::Aborted,
            FailureKind::Cancelled => Code::Cancelled,
            FailureKind::Internal => Code::Internal,
        },
    };
    truncated(code, error.to_string())
}

/// Makes a panic the failure of this work alone. The panic's own message has gone to the log.
pub async fn catching_panics<T>(work: impl Future<Output = T>) -> Result<T, Failure> {
    let failure = |_| Failure::internal("the gateway has met a bug, and its log says where");
    AssertUnwindSafe(work).catch_unwind().await.map_err(failure)
}

pub fn malformed(error: impl Display) -> Status {
    truncated(Code::InvalidArgument, format!("this is not a Flight SQL request: {error}"))
}

pub fn unsupported(what: &str) -> Status {
    truncated(Code::Unimplemented, format!("the gateway does not offer {what}"))
}

pub fn internal(error: impl Display) -> Status {
    truncated(Code::Internal, error.to_string())
}

fn truncated(code: Code, mut message: String) -> Status {
    if message.len() > MAX_MESSAGE_BYTES {
        message.replace_range(message.floor_char_boundary(MAX_MESSAGE_BYTES).., "…");
    }
    Status::new(code, message)
}

#[tokio::test]
async fn a_panic_is_an_internal_error() {
    let failure = catching_panics(async { "x".parse::<u8>().unwrap() }).await.unwrap_err();
    assert_eq!(status(failure).code(), Code::Internal);
}
