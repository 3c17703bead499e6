//! The limit on the queries that the gateway works on at once, which bounds its memory and its child processes.
//!
//! Further queries wait in one line for each priority, and the lines take turns. A query whose job is long needs almost
//! nothing of the gateway meanwhile, so it gives up its turn, and later waits in a line of its own.

use std::sync::Arc;
use std::time::Duration;

use tidewater_types::Priority;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

const LONG_JOB: Duration = Duration::from_secs(2);

pub struct Turns {
    permits: Arc<Semaphore>,
    long_jobs: Semaphore,
    /// Only the query at the head of a line holds its lock, and waits for a permit.
    lines: [Mutex<()>; Priority::ALL.len()],
    returning: Mutex<()>,
}

pub struct Turn {
    turns: Arc<Turns>,
    permit: Option<OwnedSemaphorePermit>,
}

impl Turns {
    pub fn new(max_queries: u16, max_long_queries: u16) -> Arc<Self> {
        Arc::new(Self {
            permits: Arc::new(Semaphore::new(max_queries.into())),
            long_jobs: Semaphore::new(max_long_queries.into()),
            lines: Default::default(),
            returning: Mutex::default(),
        })
    }

    /// Waits for as long as the client does. The limits on connections and requests bound the number of waiters.
    pub async fn take(self: &Arc<Self>, priority: Priority) -> Turn {
        Turn { turns: self.clone(), permit: Some(self.wait_in(&self.lines[priority as usize]).await) }
    }

    async fn wait_in(&self, line: &Mutex<()>) -> OwnedSemaphorePermit {
        let _head = line.lock().await;
        self.permits.clone().acquire_owned().await.expect("it is never closed")
    }
}

impl Turn {
    /// Waits for a job. The query has its turn again if that succeeds.
    pub async fn follow<T, E>(&mut self, job: impl Future<Output = Result<T, E>>) -> Result<T, E> {
        let mut job = std::pin::pin!(job);
        if let Ok(outcome) = timeout(LONG_JOB, &mut job).await {
            return outcome;
        }
        let turns = self.turns.clone();
        let _place = tokio::select! {
            outcome = &mut job => return outcome,
            place = turns.long_jobs.acquire() => place,
        };
        self.permit = None;
        let result = job.await?;
        self.resume().await;
        Ok(result)
    }

    pub async fn resume(&mut self) {
        if self.permit.is_none() {
            self.permit = Some(self.turns.wait_in(&self.turns.returning).await);
        }
    }

    /// Gives up the turn for a permit that covers what the query still holds.
    pub fn exchange_for(&mut self, permit: OwnedSemaphorePermit) {
        self.permit = Some(permit);
    }
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;
    use futures::stream::FuturesUnordered;

    use super::*;

    #[tokio::test]
    async fn a_crowd_of_one_priority_keeps_no_other_waiting() {
        let turns = Turns::new(1, 0);
        let first = turns.take(Priority::Normal).await;
        let priorities = [Priority::Normal; 50].into_iter().chain([Priority::High, Priority::Low]);
        let mut waiting =
            FuturesUnordered::from_iter(priorities.map(async |it| (turns.take(it).await, it).1));
        assert!(futures::poll!(waiting.next()).is_pending());
        drop(first);
        assert_eq!(
            waiting.take(3).collect::<Vec<_>>().await,
            [Priority::Normal, Priority::High, Priority::Low]
        );
    }
}
