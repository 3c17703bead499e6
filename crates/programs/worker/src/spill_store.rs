//! Connecting a worker to its spill store, and keeping jobs out of it.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidewater_control::SavedRun;
use tidewater_control::protocol::CatalogVersion;
use tidewater_datasource::AllowedPaths;
use tidewater_memory::{SpillStoreBudget, WorkerBudget};
use tidewater_rpc::Dialer;
use tidewater_spill_store::{JobFolder, SpillStore, StoreLocation};
use tidewater_types::{Failure, JobId, SpillStoreUse};
use tokio::sync::oneshot::{self, error::TryRecvError};

use crate::config::WorkerConfig;

/// A store that has not answered by then does not keep the worker from starting.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Connected {
    pub store: Arc<SpillStore>,
    /// The worker must still exit if the check at its start ends with a refusal.
    pub late_refusal: Option<oneshot::Receiver<Failure>>,
}

/// Returns the store, if there is one, and the memory that it leaves. This blocks for a moment.
pub(crate) fn connect(
    config: &WorkerConfig,
    memory: WorkerBudget,
) -> Result<(Option<Connected>, WorkerBudget), Failure> {
    let Some(location) = location(config)? else { return Ok((None, memory)) };
    let (budget, memory) = SpillStoreBudget::take_from(memory, config.memory)?;
    let (refused, mut late_refusal) = oneshot::channel();
    let (checking, has_ended) = mpsc::channel::<()>();
    let store = SpillStore::connect(location, budget, move |verdict| {
        let _ = verdict.map_err(|failure| refused.send(failure));
        drop(checking);
    })?;
    let _ = has_ended.recv_timeout(CHECK_TIMEOUT);
    match late_refusal.try_recv() {
        Ok(failure) => Err(failure),
        Err(TryRecvError::Empty) => Ok((Some(Connected { store, late_refusal: Some(late_refusal) }), memory)),
        Err(TryRecvError::Closed) => Ok((Some(Connected { store, late_refusal: None }), memory)),
    }
}

/// Any store is denied by its names. A folder is denied by its real path too, in case it is a link.
pub(crate) fn deny(config: &WorkerConfig, allowed: AllowedPaths) -> Result<AllowedPaths, Failure> {
    Ok(match location(config)? {
        Some(StoreLocation::Folder(folder)) => allowed.deny_mount(&folder),
        _ => allowed,
    })
}

fn location(config: &WorkerConfig) -> Result<Option<StoreLocation>, Failure> {
    config.spill_store.as_deref().map(StoreLocation::parse).transpose()
}

pub(crate) struct StoreAccess {
    store: Arc<SpillStore>,
    intended_use: SpillStoreUse,
    /// It knows the cluster's id, once the worker has joined.
    dialer: Dialer,
}

impl StoreAccess {
    pub fn new(config: &WorkerConfig, store: Arc<SpillStore>, dialer: Dialer) -> Self {
        let intended_use =
            if config.writes_through { SpillStoreUse::WriteThrough } else { SpillStoreUse::WhenNeeded };
        Self { store, intended_use, dialer }
    }

    pub fn current_use(&self) -> SpillStoreUse {
        if self.store.is_usable() { self.intended_use } else { SpillStoreUse::None }
    }

    pub fn job_folder(&self, SavedRun { job, accepted, run }: SavedRun) -> Arc<JobFolder> {
        self.store.open_job(self.dialer.identity().cluster, job, accepted.0, run.term)
    }

    pub fn sweep(&self, version: CatalogVersion, open: Vec<(JobId, CatalogVersion)>) {
        let open = open.into_iter().map(|(job, accepted)| (job, accepted.0)).collect();
        self.store.sweep(self.dialer.identity().cluster, version.0, open);
    }
}
