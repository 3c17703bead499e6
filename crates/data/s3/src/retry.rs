//! The one policy for retrying a request to a remote service, such as S3 or a catalog.
//!
//! A request that meets a transient fault is repeated with exponential backoff for [`RETRY_WINDOW`], however many
//! attempts that takes. `object_store` applies the policy to each HTTP request, and [`retry_while`] to anything else.
//! The limit is a time and not a count, so nesting the two does not multiply their attempts.

use std::time::{Duration, Instant};

use object_store::{BackoffConfig, RetryConfig};

use crate::error::{Result, S3ErrorKind};

/// A failure is final once this long has passed since the first attempt.
pub const RETRY_WINDOW: Duration = Duration::from_secs(45);
const BACKOFF: BackoffConfig =
    BackoffConfig { init_backoff: Duration::from_millis(50), max_backoff: Duration::from_secs(2), base: 3.0 };

pub(crate) const REQUEST_RETRIES: RetryConfig =
    RetryConfig { backoff: BACKOFF, max_retries: usize::MAX, retry_timeout: RETRY_WINDOW };

/// Repeats a call while it fails with an error that `is_transient`. This blocks.
pub fn retry_while<T, E>(
    is_transient: impl Fn(&E) -> bool,
    mut call: impl FnMut() -> Result<T, E>,
) -> Result<T, E> {
    let started = Instant::now();
    let mut pause = BACKOFF.init_backoff;
    loop {
        match call() {
            Err(error) if is_transient(&error) && started.elapsed() < RETRY_WINDOW => {}
            outcome => return outcome,
        }
        std::thread::sleep(pause);
        pause = pause.mul_f64(BACKOFF.base).min(BACKOFF.max_backoff);
    }
}

/// Also repeats a call after the faults that `object_store` gives up on: a response that it cannot parse, and a write
/// that may have arrived. The caller must know that this is safe.
pub(crate) fn retry_unavailable<T>(call: impl FnMut() -> Result<T>) -> Result<T> {
    retry_while(|error: &crate::S3Error| error.kind == S3ErrorKind::Unavailable, call)
}
