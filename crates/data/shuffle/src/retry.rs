//! What a reader does when a request to one of its sources fails.
//!
//! One broken connection proves little, so the request is repeated once. If the source has really been lost, the
//! leader has its runs recomputed, and the reader keeps its progress by waiting for them. So an error ends the
//! attempt only after the leader has had time to notice a loss, and has not. It cannot notice by itself that a live worker
//! has lost a run, so the reader tells it. It also tells it of a source that refuses connections, which is then suspected sooner.

use std::time::Duration;

use tidewater_types::TaskError;
use tokio::time::{sleep, timeout};

use crate::reader::AttemptHandle;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// This is longer than the leader takes to declare a silent worker dead.
pub(crate) const LOSS_NOTICE_TIMEOUT: Duration = Duration::from_secs(4);

/// The retry state of one request.
pub(crate) struct RequestRetry {
    attempt: AttemptHandle,
    has_failed: bool,
}

impl RequestRetry {
    pub fn new(attempt: AttemptHandle) -> Self {
        Self { attempt, has_failed: false }
    }

    /// Waits until the request should be made again, or returns the error that ends the attempt. The caller
    /// must drop this future if a redirect replaces the source.
    pub async fn after(&mut self, error: TaskError) -> Result<(), TaskError> {
        let grace = match error {
            TaskError::Peer { .. } if !std::mem::replace(&mut self.has_failed, true) => {
                tracing::debug!(%error, "a request for runs failed, and is repeated");
                sleep(RETRY_DELAY).await;
                return Ok(());
            }
            // A worker that has restarted answers that it has no such run.
            TaskError::Peer { .. } | TaskError::RunLost { .. } => LOSS_NOTICE_TIMEOUT,
            TaskError::Unresponsive { .. } => Duration::ZERO,
            _ => return Err(error),
        };
        let seen = self.attempt.redirects.count();
        if let (TaskError::RunLost { .. } | TaskError::Peer { .. }, Some(report)) =
            (&error, &self.attempt.report_lost_run)
        {
            report(error.clone());
        }
        timeout(grace, self.attempt.redirects.loss_noticed(seen)).await.map_err(|_| error)?;
        self.attempt.redirects.resumed().await;
        self.has_failed = false;
        Ok(())
    }
}
