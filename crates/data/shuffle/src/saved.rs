//! Saving runs in the spill store, and serving those that other workers have saved.
//!
//! The leader sends readers to a worker at the same time as it tells that worker to open a run. So a worker with a store answers
//! that a run which it lacks is [pending](ServeError::Pending), and the reader asks again for a while.

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidewater_run::{Run, RunMemory};
use tidewater_spill_store::{JobFolder, MAX_OUTAGE};
use tidewater_types::{AttemptId, Coverage, JobId, RunTag};
use tokio::sync::Semaphore;

use crate::protocol::ServeError;
use crate::store::{RunStore, StoredRun};

/// How much later than a reader's request the command to open its run may arrive.
const MAX_COMMAND_DELAY: Duration = Duration::from_secs(5);
/// The holder gives up sooner, unless its store fails only now and then.
pub(crate) const MAX_WAIT_FOR_STORE: Duration = MAX_OUTAGE.saturating_mul(4);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
/// Saves must leave buffers for parts to the runs that overflow, and both must leave threads to the readers.
const MAX_SAVES: usize = 2;
const MAX_OPENS: usize = 4;

pub(crate) struct SavedRuns {
    has_store: OnceLock<()>,
    states: Mutex<BTreeMap<(JobId, AttemptId), SaveState>>,
    saves: Semaphore,
    opens: Semaphore,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SaveState {
    Opening,
    InStore,
}

#[derive(Serialize, Deserialize)]
struct Label {
    tag: RunTag,
    coverage: Coverage,
    output: Box<[u8]>,
}

impl SavedRuns {
    pub fn new() -> Self {
        Self {
            has_store: OnceLock::new(),
            states: Mutex::default(),
            saves: Semaphore::new(MAX_SAVES),
            opens: Semaphore::new(MAX_OPENS),
        }
    }

    /// The answer to a reader of a run that is not held here.
    pub fn not_held(&self, job: JobId, run: AttemptId) -> ServeError {
        let detail = "it is not held here".into();
        let is_opening = self.states.lock().contains_key(&(job, run));
        let patience = if is_opening { MAX_WAIT_FOR_STORE } else { MAX_COMMAND_DELAY };
        match self.has_store.get() {
            Some(()) => ServeError::Pending { run, detail, patience, is_outage: false },
            None => ServeError::Run { run, detail },
        }
    }

    pub fn forget(&self, job: JobId, is_dropped: impl Fn(AttemptId) -> bool) {
        self.states.lock().retain(|key, _| key.0 != job || !is_dropped(key.1));
    }
}

impl RunStore {
    /// Call this if the worker has a spill store.
    pub fn expect_saved_runs(&self) {
        self.saved.has_store.get_or_init(|| ());
    }

    /// Copies a run to the store, unless it is there.
    pub async fn save(&self, folder: Arc<JobFolder>, job: JobId, run: AttemptId) -> io::Result<()> {
        let _turn = self.saved.saves.acquire().await;
        let stored = self.get(job, run).map_err(|_| io::Error::other("it is not held here"))?;
        if self.saved.states.lock().get(&(job, run)) != Some(&SaveState::InStore) {
            let label =
                Label { tag: stored.tag, coverage: stored.coverage.clone(), output: stored.output.clone() };
            tokio::task::spawn_blocking(move || stored.run.save(&folder, run, label)).await??;
            self.saved.states.lock().insert((job, run), SaveState::InStore);
            if self.get(job, run).is_err() {
                self.saved.states.lock().remove(&(job, run));
            }
        }
        Ok(())
    }

    /// Serves a saved run from now on, and returns its [`StoredRun::output`]. It waits out a short outage of the store.
    pub async fn open_saved(
        &self,
        folder: Arc<JobFolder>,
        job: JobId,
        run: AttemptId,
        memory: RunMemory,
    ) -> io::Result<Box<[u8]>> {
        self.saved.states.lock().insert((job, run), SaveState::Opening);
        let since = Instant::now();
        let _turn = self.saved.opens.acquire().await;
        let opened = loop {
            let (folder, memory) = (folder.clone(), memory.clone());
            match tokio::task::spawn_blocking(move || Run::open_saved(&folder, run, memory)).await? {
                Err(error) if is_outage(&error) && since.elapsed() < MAX_WAIT_FOR_STORE => {
                    tokio::time::sleep(MAX_RETRY_DELAY).await
                }
                opened => break opened,
            }
        };
        let (opened, Label { tag, coverage, output }) =
            opened.inspect_err(|_| self.saved.forget(job, |it| it == run))?;
        self.insert(job, run, StoredRun { run: opened, tag, coverage, output: output.clone() });
        self.saved.states.lock().insert((job, run), SaveState::InStore);
        Ok(output)
    }
}

pub(crate) fn is_outage(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ResourceBusy
}

/// A reader's wait for one request whose runs are pending.
#[derive(Default)]
pub(crate) struct PendingWait(Option<Instant>);

impl PendingWait {
    /// Returns whether to repeat the request that got this error, after a pause.
    pub async fn should_repeat(&mut self, error: Option<&ServeError>) -> bool {
        let Some(&ServeError::Pending { patience, .. }) = error else { return false };
        let waited = self.0.get_or_insert_with(Instant::now).elapsed();
        if waited < patience {
            tokio::time::sleep((waited / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY)).await;
        }
        waited < patience
    }
}
