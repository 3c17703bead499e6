//! Bounds the client's own looks at a lake or an output, whose mount may hang. They are a part of planning, but need no process,
//! since they evaluate none of the user's expressions.

use std::time::Duration;

use tidewater_datasource::AllowedPaths;
use tidewater_types::{Failure, FailureKind};

use crate::{QueryEnvironment, Result};

/// Drops work that must be safe to abandon at any point, once it has taken the planning timeout.
pub async fn within_planning_timeout<T, E: From<Failure>>(
    limit: Duration,
    work: impl Future<Output = Result<T, E>>,
) -> Result<T, E> {
    tokio::time::timeout(limit, work).await.unwrap_or_else(|_| {
        let message = format!(
            "planning timed out after {limit:?}, while it waited for the storage of a table, a catalog or the output. If that is \
             only slow, raise --planning-timeout"
        );
        Err(Failure::new(FailureKind::Refused, message).into())
    })
}

impl QueryEnvironment {
    /// Runs blocking work that publishes nothing. A thread that hangs is left behind, so it is none of the runtime's limited number.
    pub async fn look_at_storage<T: Send + 'static>(
        &self,
        work: impl FnOnce(AllowedPaths) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (allowed, runtime) = (self.allowed.clone(), tokio::runtime::Handle::current());
        let (done, outcome) = tokio::sync::oneshot::channel();
        let looking = std::thread::Builder::new().spawn(move || {
            let _entered = runtime.enter();
            _ = done.send(work(allowed));
        });
        looking
            .map_err(|error| Failure::new(FailureKind::Refused, format!("cannot start a thread: {error}")))?;
        let outcome =
            async { outcome.await.map_err(|_| Failure::internal("a look at the storage has panicked"))? };
        within_planning_timeout(self.planning_timeout, outcome).await
    }
}
