//! Submits a planned job.

use std::time::{SystemTime, UNIX_EPOCH};

use tidewater_control::protocol::{
    CatalogVersion, ClientRequest, InputFingerprint, JobSubmission, RequestFingerprint,
};
use tidewater_planner::PlanOverrides;
use tidewater_types::{JobId, JobMetadata, JobPlan};
use xxhash_rust::xxh3::xxh3_64;

use crate::fingerprint::fingerprint;
use crate::long_lists::store_long_lists;
use crate::target::mode_to_send;
use crate::{Client, JobOptions, Result, TableSnapshot, unexpected_reply};

/// A job's id, which the client chooses before it submits the job.
#[derive(Clone, Copy, Debug)]
pub struct JobIdentity {
    pub id: JobId,
    /// Whether the id comes from a request id, so that a client may submit the same job again.
    pub repeatable: bool,
}

impl JobIdentity {
    /// Derives the id from a request id. Without one, the id is random.
    pub fn new(request_id: Option<&str>) -> Self {
        let id = request_id.map_or_else(rand::random, |request| xxh3_64(request.as_bytes()));
        Self { id: JobId(id), repeatable: request_id.is_some() }
    }
}

/// A job that is ready to submit.
pub struct PreparedJob {
    pub(crate) plan: JobPlan,
    /// The version of each of the plan's inputs that is a cluster table.
    pub(crate) reads: Vec<Option<CatalogVersion>>,
    pub(crate) fingerprint: RequestFingerprint,
    pub(crate) as_of: CatalogVersion,
    pub(crate) metadata: JobMetadata,
    /// These keep the files of cluster tables until the job has pinned them.
    pub(crate) snapshots: Vec<TableSnapshot>,
}

impl PreparedJob {
    /// Tells whoever watches the cluster what the job is called, and when it is due.
    pub fn with_metadata(self, request_id: Option<String>, due: Option<SystemTime>) -> Self {
        Self { metadata: JobMetadata { request_id, due_ms: due.map(unix_ms), ..self.metadata }, ..self }
    }

    /// Prepares a job that has no input, from a plan that the caller has made.
    pub async fn from_plan(client: &Client, plan: JobPlan) -> Result<Self> {
        let options =
            JobOptions { destination: plan.destination.clone(), overrides: PlanOverrides::default() };
        Ok(Self {
            fingerprint: fingerprint(&plan.sql, &[], InputFingerprint::Absent, &options),
            reads: vec![None; plan.inputs.len()],
            plan,
            as_of: client.cluster().await?.as_of,
            metadata: JobMetadata::default(),
            snapshots: Vec::new(),
        })
    }

    /// Returns once the job is accepted, by this call or an earlier one. From then on the job does not need
    /// its client. It fails if a different request has the same request id.
    pub async fn submit(self, client: &Client, name: JobIdentity) -> Result<()> {
        let Self { mut plan, mut reads, fingerprint, as_of, metadata, mut snapshots } = self;
        snapshots.extend(store_long_lists(client, &mut plan, &mut reads).await?);
        plan.destination.mode = mode_to_send(plan.destination.table.as_deref(), plan.destination.mode);
        let fingerprint = name.repeatable.then(|| fingerprint.into());
        let metadata = JobMetadata { submitted_ms: unix_ms(SystemTime::now()), ..metadata };
        let submission = JobSubmission { id: name.id, fingerprint, as_of, reads, plan, metadata };
        client.change(ClientRequest::Submit(submission), unexpected_reply).await?;
        futures::future::join_all(snapshots.into_iter().map(TableSnapshot::close)).await;
        Ok(())
    }
}

/// Converts a time to milliseconds since the Unix epoch, as in a [`JobMetadata`].
pub fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
