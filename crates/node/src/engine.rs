//! Stands where the engine will: every attempt fails. A cluster can already keep tables.

#![allow(dead_code)]

use std::path::PathBuf;
use std::sync::Arc;

use tidewater_machine::Cancel;
use tidewater_model::{AttemptId, Failure, JobId, JobPlan, MemoryPlan, Sealed, Task, TaskError};
use tidewater_net::{Connection, Dialer};
use tidewater_store::Store;

pub struct EngineConfig {
    pub folder: PathBuf,
    pub memory: MemoryPlan,
    pub store: Arc<Store>,
    pub dialer: Dialer,
    pub runtime: tokio::runtime::Handle,
}

pub struct Engine;

impl Engine {
    pub fn new(_: EngineConfig) -> std::io::Result<Arc<Self>> {
        Ok(Arc::new(Self))
    }

    pub fn run(&self, _: &Arc<JobPlan>, _: &Task, _: &Cancel) -> Result<Sealed, TaskError> {
        Err(Failure::internal("this worker has no engine").into())
    }

    pub async fn serve(&self, _: Connection) {}

    pub fn drop_run(&self, _: JobId, _: AttemptId) {}

    pub fn drop_job(&self, _: JobId) {}
}
