//! The handle to a cluster, and the requests that need only one round trip to its leader.

use std::sync::Arc;
use std::time::Duration;

use tidewater_control::protocol::{
    ClientReply, ClientRequest, ClusterStatus, JobSummary, Overview, RequestFingerprint, TableSummary,
    WriteFilterPiece,
};
use tidewater_rpc::Credentials;
use tidewater_storage::ReplicaClient;
use tidewater_types::format::{Build, FormatVersion};
use tidewater_types::{ClusterId, Failure, FailureKind, JobId, JobReport, QuorumRisk, Statement, WorkerId};
use tokio::runtime::Handle;

use crate::error::{Error, Result, no_job, no_table, no_worker, unexpected_reply};
use crate::leader::LeaderClient;
use crate::publication::PublicationRecord;
use crate::table_files::ClusterFileOpener;

/// A handle to a cluster. Clones share their connections and their knowledge of the members.
#[derive(Clone)]
pub struct Client {
    pub(crate) leader: Arc<LeaderClient>,
    pub(crate) replicas: ReplicaClient,
    pub(crate) record: PublicationRecord,
}

impl Client {
    /// Creates a client without connecting. Call it inside the multi-threaded runtime that will drive it.
    ///
    /// `leader_timeout` limits each request, and should be several times as long as an election. With
    /// credentials, the client uses TLS and accepts only authenticated workers.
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
        let replicas = ReplicaClient::new(leader.dialer.clone(), Handle::current());
        Self { leader, replicas, record: PublicationRecord::default() }
    }

    /// Records there each table that this client uploads or drops. A job's save is for whoever follows the job to record.
    pub fn recording_to(self, record: PublicationRecord) -> Self {
        Self { record, ..self }
    }

    pub(crate) fn file_opener(&self) -> Arc<ClusterFileOpener> {
        Arc::new(ClusterFileOpener(self.replicas.clone()))
    }

    /// Returns `None` until a worker has answered, unless the id was pinned.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.leader.cluster_id()
    }

    /// Fails if the addresses belong to different clusters, or all to a cluster other than the pinned one. It
    /// waits for as long as the cluster is down. Every request makes this check first.
    pub async fn check_addresses(&self) -> Result<()> {
        Ok(self.leader.check_addresses().await?)
    }

    /// Refuses a cluster whose format is too old to work in. All work begins with this request, for its `as_of`.
    pub async fn cluster(&self) -> Result<ClusterStatus> {
        let cluster = self.cluster_of_any_version().await?;
        if cluster.cluster_version < FormatVersion::OLDEST {
            let message = Build::CURRENT.refusal(cluster.cluster_version);
            return Err(Failure::new(FailureKind::Refused, message).into());
        }
        Ok(cluster)
    }

    /// For the commands with which an operator finishes an earlier upgrade.
    pub async fn cluster_of_any_version(&self) -> Result<ClusterStatus> {
        match self.leader.call(&ClientRequest::Cluster).await? {
            ClientReply::Cluster(cluster) => Ok(cluster),
            _ => Err(unexpected_reply()),
        }
    }

    /// Returns whether the worker at this address answers promptly, even if only to say that it is not the
    /// leader.
    pub async fn is_answering(&self, address: &str) -> bool {
        self.leader.is_answering(address).await
    }

    /// Starts moving a worker's replicas to other workers. The worker leaves the cluster when that is done.
    pub async fn drain(&self, worker: WorkerId) -> Result<()> {
        self.change(ClientRequest::Drain(worker), || no_worker(worker)).await
    }

    /// Removes a dead worker from the cluster permanently.
    pub async fn remove(&self, worker: WorkerId) -> Result<()> {
        self.change(ClientRequest::Remove(worker), || no_worker(worker)).await
    }

    /// Ends an upgrade by raising the cluster version. Builds that do not support it can never be members again.
    pub async fn finalize(&self, version: FormatVersion) -> Result<()> {
        self.change(ClientRequest::Finalize(version), unexpected_reply).await
    }

    pub async fn jobs(&self) -> Result<Vec<JobSummary>> {
        self.list_jobs(ClientRequest::Jobs).await
    }

    /// Like [`Client::jobs`], but cheaper for the leader of a large cluster, and possibly slightly out of
    /// date.
    pub async fn cached_jobs(&self) -> Result<Vec<JobSummary>> {
        self.list_jobs(ClientRequest::JobsUnconfirmed).await
    }

    async fn list_jobs(&self, request: ClientRequest) -> Result<Vec<JobSummary>> {
        match self.leader.call(&request).await? {
            ClientReply::Jobs(jobs) => Ok(jobs),
            _ => Err(unexpected_reply()),
        }
    }

    /// Returns `None` if the cluster never accepted the job, or has forgotten it.
    pub async fn find_job(&self, id: JobId) -> Result<Option<JobReport>> {
        self.request_report(ClientRequest::Job(id)).await
    }

    pub async fn job(&self, id: JobId) -> Result<JobReport> {
        self.find_job(id).await?.ok_or_else(|| no_job(id))
    }

    /// Returns the statement of a job, or the statement that has this id, if the cluster has a record of it.
    pub async fn statement(&self, id: JobId) -> Result<Option<Box<Statement>>> {
        match self.leader.call(&ClientRequest::Statement(id)).await? {
            ClientReply::Statement(statement) => Ok(statement),
            _ => Err(unexpected_reply()),
        }
    }

    /// Like [`Client::cached_jobs`], with the statements that have no job in that list, and the alerts.
    pub async fn overview(&self) -> Result<Overview> {
        match self.leader.call(&ClientRequest::Overview).await? {
            ClientReply::Overview(overview) => Ok(overview),
            _ => Err(unexpected_reply()),
        }
    }

    pub async fn dismiss_alerts(&self, job: JobId) -> Result<()> {
        self.change(ClientRequest::DismissAlerts(job), unexpected_reply).await
    }

    /// Returns whether the cluster has accepted this request before. It fails if another request has the id.
    pub async fn recognize(&self, id: JobId, fingerprint: RequestFingerprint) -> Result<bool> {
        match self.leader.call(&ClientRequest::CheckRetry { id, fingerprint }).await? {
            ClientReply::Done => Ok(true),
            ClientReply::NotFound => Ok(false),
            _ => Err(unexpected_reply()),
        }
    }

    /// Returns the fingerprint of the request that became this job. It is `None` if the job is not known or has no
    /// request id.
    pub async fn job_fingerprint(&self, id: JobId) -> Result<Option<RequestFingerprint>> {
        match self.leader.call(&ClientRequest::Fingerprint(id)).await? {
            ClientReply::Fingerprint(fingerprint) => Ok(Some(fingerprint)),
            ClientReply::NotFound => Ok(None),
            _ => Err(unexpected_reply()),
        }
    }

    /// Long-polls a job. It returns the report as soon as the job ends, or after a short wait if it is still
    /// running. `None` means the same as in [`Client::find_job`].
    pub async fn watch(&self, id: JobId) -> Result<Option<JobReport>> {
        self.request_report(ClientRequest::Watch(id)).await
    }

    /// Cancels a job and returns its final report, which shows success if the job had already committed.
    pub async fn cancel(&self, id: JobId) -> Result<JobReport> {
        self.request_report(ClientRequest::Cancel(id)).await?.ok_or_else(|| no_job(id))
    }

    /// Waits until the tables published so far are recoverable after the loss of any one machine. Call it
    /// after a job that saves a table has succeeded. It returns a risk if such a loss would stop the cluster.
    pub async fn confirm_save(&self) -> Result<Option<QuorumRisk>> {
        match self.leader.call(&ClientRequest::ConfirmSave).await {
            Ok(ClientReply::SaveConfirmed(risk)) => Ok(risk),
            Ok(_) => Err(unexpected_reply()),
            Err(Error::NoMajority { leader_timeout, .. }) => Err(Error::SaveUnconfirmed { leader_timeout }),
            Err(error) => Err(error),
        }
    }

    /// Makes the cluster refuse request ids that have saved tables in a recovered one.
    pub async fn inherit_writes(&self, pieces: Vec<WriteFilterPiece>) -> Result<()> {
        for piece in pieces {
            self.leader.call(&ClientRequest::InheritWrites(piece)).await?;
        }
        Ok(())
    }

    /// Deletes a job's unnamed result, which would otherwise stay until it expires. This is best effort, but outlasts an election.
    pub async fn release(&self, id: JobId) {
        const RELEASE_TIMEOUT: Duration = Duration::from_secs(15);
        let _ = tokio::time::timeout(RELEASE_TIMEOUT, self.release_and_wait(id)).await;
    }

    /// Like [`Client::release`], but waits for a leader.
    pub async fn release_and_wait(&self, id: JobId) -> Result<()> {
        self.change(ClientRequest::Release(id), || no_job(id)).await
    }

    /// Includes the temporary tables of all clients.
    pub(crate) async fn all_tables(&self) -> Result<Vec<TableSummary>> {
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
        .await?;
        self.confirm_save().await.map(drop)
    }

    pub(crate) async fn change(
        &self,
        request: ClientRequest,
        not_found: impl FnOnce() -> Error,
    ) -> Result<()> {
        let changes_table = matches!(
            request,
            ClientRequest::DropTable { .. }
                | ClientRequest::ChangeName(_)
                | ClientRequest::Publish { name: Some(_), .. }
        );
        let pending = changes_table.then(|| self.record.begin()).transpose()?;
        let outcome = self.leader.change(&request).await.and_then(|reply| match reply {
            ClientReply::Done => Ok(()),
            ClientReply::NotFound => Err(not_found()),
            _ => Err(unexpected_reply()),
        });
        match pending {
            Some(pending) => pending.end(outcome),
            None => outcome,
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
