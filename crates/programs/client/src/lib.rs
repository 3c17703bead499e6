//! Submitting, watching and fetching, from outside the cluster.
//!
//! A [`Client`] starts from the addresses of a few workers, and follows the leader wherever it moves.
//! SQL is planned here, in a child process ([`Planner`]), so that it never counts against a worker's cap.
//! Rows go straight between the client and the workers that hold them, never through the leader.
//!
//! - Every call ends. One that finds no leader within the client's patience gives
//!   [`Error::NoMajority`]. Only that and [`Error::SaveUnconfirmed`] leave an outcome unknown.
//! - A client talks to one cluster for its whole life, and refuses addresses that disagree about which.
//! - Every request is safe to repeat, because the client names a job or an upload before it asks.
//! - A reader sees one version of a table, whole: it holds a lease on that version while it reads.
//! - Memory does not grow with the size of a table or a result.

mod binding;
mod error;
mod fetch;
mod leader;
mod lease;
mod output;
mod planner;
mod query;
mod fingerprint;
mod table;
mod table_names;
mod upload;

use std::sync::Arc;
use std::time::Duration;

use tidewater_control::protocol::{ClientReply, ClientRequest};
use tidewater_rpc::{ClusterId, Credentials};
use tidewater_storage::ReplicaClient;
use tidewater_types::{Failure, JobId, JobReport, QuorumRisk, WorkerId};
use tokio::runtime::Handle;

pub use error::{Error, Result};
pub use fetch::TableSnapshot;
pub use output::OutputLocation;
pub use planner::{PLANNER_ARGUMENT, Planner, PlannerLimits, StatementKind, planner_main};
pub use query::{JobIdentity, JobOptions, PreparedJob, CheckedQuery, unix_ms};
pub use table::TableHandle;
pub use table_names::check_table_names;
pub use tidewater_control::protocol::{
    ClusterStatus, RequestFingerprint, InputFingerprint, JobSummary, ReadTarget, TableSummary, WorkerState, WorkerStatus,
};
pub use tidewater_plan::{CostEstimate, PlanOverrides};
pub use tidewater_sql::ExplainMode;

use crate::leader::LeaderClient;

/// Clones share their connections and what they know of the cluster.
#[derive(Clone)]
pub struct Client {
    leader: Arc<LeaderClient>,
    remote: Arc<ReplicaClient>,
}

impl Client {
    /// Connects to nobody yet. Call it inside the multi-threaded runtime that will drive the client.
    ///
    /// `patience` bounds each request, and should be several times as long as an election.
    /// With credentials, it talks only to workers that prove themselves, and only over TLS.
    pub fn new(addresses: Vec<String>, leader_timeout: Duration, credentials: Option<Credentials>) -> Self {
        Self::pinned(addresses, None, leader_timeout, credentials)
    }

    /// Like [`Client::new`], but if `cluster` is given, workers of any other cluster are ignored.
    pub fn pinned(
        addresses: Vec<String>,
        cluster: Option<ClusterId>,
        leader_timeout: Duration,
        credentials: Option<Credentials>,
    ) -> Self {
        let leader = Arc::new(LeaderClient::new(addresses, cluster, leader_timeout, credentials));
        Self { remote: Arc::new(ReplicaClient::new(leader.dialer.clone(), Handle::current())), leader }
    }

    /// None until a worker has answered, unless the id was pinned.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.leader.cluster_id()
    }

    /// Waits for as long as the cluster is down. Fails if the addresses belong to different clusters, or
    /// all to another than the pinned one. Every request makes this check first.
    pub async fn check_addresses(&self) -> Result<()> {
        Ok(self.leader.check_addresses().await?)
    }

    pub async fn cluster(&self) -> Result<ClusterStatus> {
        match self.leader.call(&ClientRequest::Cluster).await? {
            ClientReply::Cluster(cluster) => Ok(cluster),
            _ => Err(unexpected_reply()),
        }
    }

    /// Whether the worker at this address answers promptly, be it only to say that it does not lead.
    pub async fn is_answering(&self, address: &str) -> bool {
        self.leader.is_answering(address).await
    }

    /// Begins moving a worker's copies away. It leaves the cluster when that is done.
    pub async fn drain(&self, worker: WorkerId) -> Result<()> {
        self.change(ClientRequest::Drain(worker), || no_worker(worker)).await
    }

    /// Removes a dead worker for good.
    pub async fn remove(&self, worker: WorkerId) -> Result<()> {
        self.change(ClientRequest::Remove(worker), || no_worker(worker)).await
    }

    pub async fn jobs(&self) -> Result<Vec<JobSummary>> {
        self.list_jobs(ClientRequest::Jobs).await
    }

    /// Like [`Client::jobs`], but cheap for the leader of a large cluster, and perhaps a moment out of date.
    pub async fn cached_jobs(&self) -> Result<Vec<JobSummary>> {
        self.list_jobs(ClientRequest::JobsUnconfirmed).await
    }

    async fn list_jobs(&self, request: ClientRequest) -> Result<Vec<JobSummary>> {
        match self.leader.call(&request).await? {
            ClientReply::Jobs(jobs) => Ok(jobs),
            _ => Err(unexpected_reply()),
        }
    }

    /// None if the cluster never accepted the job, or has forgotten it.
    pub async fn find_job(&self, id: JobId) -> Result<Option<JobReport>> {
        self.request_report(ClientRequest::Job(id)).await
    }

    pub async fn job(&self, id: JobId) -> Result<JobReport> {
        self.find_job(id).await?.ok_or_else(|| no_job(id))
    }

    /// Gives the report as soon as the job ends, or after a moment if it goes on. Call it in a loop.
    /// None is as in [`Client::find_job`].
    pub async fn watch(&self, id: JobId) -> Result<Option<JobReport>> {
        self.request_report(ClientRequest::Watch(id)).await
    }

    /// Gives the final report, which says that the job succeeded if it was too late to stop.
    pub async fn cancel(&self, id: JobId) -> Result<JobReport> {
        self.request_report(ClientRequest::Cancel(id)).await?.ok_or_else(|| no_job(id))
    }

    /// Waits until the tables published so far would be recoverable after the loss of any one machine.
    /// Call it when a job that saves a table has succeeded. It also says if such a loss would stop the cluster.
    pub async fn confirm_save(&self) -> Result<Option<QuorumRisk>> {
        match self.leader.call(&ClientRequest::ConfirmSave).await {
            Ok(ClientReply::SaveConfirmed(risk)) => Ok(risk),
            Ok(_) => Err(unexpected_reply()),
            Err(Error::NoMajority { leader_timeout, .. }) => Err(Error::SaveUnconfirmed { leader_timeout }),
            Err(error) => Err(error),
        }
    }

    /// Lets go of a job's unnamed result, which would otherwise stay until it expires.
    pub async fn release(&self, id: JobId) {
        self.leader.send_best_effort(&ClientRequest::Release(id)).await;
    }

    /// As [`Client::release`], for a caller that has time to wait for a leader.
    pub async fn release_and_wait(&self, id: JobId) -> Result<()> {
        self.change(ClientRequest::Release(id), || no_job(id)).await
    }

    pub async fn tables(&self) -> Result<Vec<TableSummary>> {
        match self.leader.call(&ClientRequest::Tables).await? {
            ClientReply::Tables(tables) => Ok(tables),
            _ => Err(unexpected_reply()),
        }
    }

    pub async fn drop_table(&self, name: &str) -> Result<()> {
        let as_of = self.cluster().await?.as_of;
        self.change(ClientRequest::DropTable { id: JobId(rand::random()), name: name.into(), as_of }, || {
            no_table(name)
        })
        .await
    }

    async fn change(&self, request: ClientRequest, not_found: impl FnOnce() -> Error) -> Result<()> {
        match self.leader.call(&request).await? {
            ClientReply::Done => Ok(()),
            ClientReply::NotFound => Err(not_found()),
            _ => Err(unexpected_reply()),
        }
    }

    async fn request_report(&self, request: ClientRequest) -> Result<Option<JobReport>> {
        match self.leader.call(&request).await? {
            ClientReply::Job(report) => Ok(Some(*report)),
            ClientReply::NotFound => Ok(None),
            _ => Err(unexpected_reply()),
        }
    }
}

/// Runs work that reads files or decodes rows, away from the threads that keep leases alive.
pub async fn run_blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    tokio::task::spawn_blocking(work).await.map_err(|error| Failure::internal(error.to_string()))?
}

fn unexpected_reply() -> Error {
    Failure::internal("the leader's reply does not fit the request").into()
}

fn no_worker(worker: WorkerId) -> Error {
    Failure::invalid(format!("the cluster has no worker {worker}")).into()
}

fn no_job(id: JobId) -> Error {
    Failure::invalid(format!("the cluster has no job {id}: it was never accepted, or ended long ago")).into()
}

fn no_table(name: &str) -> Error {
    Failure::invalid(format!("the cluster has no table \"{name}\"")).into()
}
