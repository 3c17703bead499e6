//! Submits a planned job.

use std::pin::pin;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use tidewater_control::protocol::{
    BoundInputs, CatalogVersion, ClientReply, ClientRequest, JobSubmission, RequestFingerprint,
};
use tidewater_planner::PlanOverrides;
use tidewater_types::{ByteCount, Cause, Failure, FailureKind, JobId, JobMetadata, JobPlan, SaveMode};
use tokio::time::{Instant, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::fingerprint::fingerprint;
use crate::leader::may_have_forgotten;
use crate::long_lists::store_long_lists;
use crate::target::mode_to_send;
use crate::{Client, Error, JobOptions, Result, StatementTracker, TableSnapshot, unexpected_reply};

/// How often a client asks again while the queue is full.
const QUEUE_POLL_INTERVAL: Duration = Duration::from_secs(1);
/// How often a swap that is in doubt asks again while another swap of its table is open.
const RIVAL_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often a waiting submission renews its [`JobSubmission::as_of`].
const VERSION_RENEWAL_INTERVAL: Duration = Duration::from_secs(5);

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
    /// The job may be refused only for lack of this much disk. The plan has an estimate, which may be far too high.
    pub(crate) min_disk: ByteCount,
    pub(crate) direct_task_size: Option<ByteCount>,
    /// The version of each of the plan's inputs that is a cluster table.
    pub(crate) reads: Vec<Option<CatalogVersion>>,
    pub(crate) fingerprint: RequestFingerprint,
    pub(crate) as_of: CatalogVersion,
    /// See [`JobMetadata::now_us`].
    pub(crate) now_us: u64,
    /// When the client learnt that version.
    pub(crate) as_of_time: Instant,
    pub(crate) statement: Option<(StatementTracker, bool)>,
    /// These keep the files of cluster tables until the job has pinned them.
    pub(crate) snapshots: Vec<TableSnapshot>,
    /// Whether the cluster may run it without its log, and so forget it.
    pub may_skip_log: bool,
}

impl PreparedJob {
    /// Makes the job a part of a statement. `needs_client` says whether the client has more to do after it.
    pub fn of_statement(self, tracker: &StatementTracker, needs_client: bool) -> Self {
        Self { statement: Some((tracker.clone(), needs_client)), ..self }
    }

    /// Says that the client stays, and starts the statement again if the job loses a race at its commit, if an input
    /// file without a digest is touched, or if a row is too long for an export's own sort.
    pub fn allow_restart(&mut self, name: JobIdentity) {
        let mut files = self.plan.inputs.iter().flat_map(|input| input.files.iter());
        let may_be_touched =
            name.repeatable && files.any(|it| it.stamp != Default::default() && it.stamp.digest == 0);
        let may_meet_long_row = name.repeatable
            && self.plan.exchanges.iter().any(|it| it.name.starts_with(tidewater_planner::PARTITION_SORT));
        self.plan.destination.may_restart =
            matches!(self.plan.destination.mode, SaveMode::Swap(_)) || may_be_touched || may_meet_long_row;
    }

    /// Prepares a job that has no input, from a plan that the caller has made.
    pub async fn from_plan(client: &Client, plan: JobPlan) -> Result<Self> {
        let options =
            JobOptions { destination: plan.destination.clone(), overrides: PlanOverrides::default() };
        Ok(Self {
            fingerprint: fingerprint(&plan.sql, &[], BoundInputs::Gone, &options),
            reads: vec![None; plan.inputs.len()],
            min_disk: plan.peak_disk,
            direct_task_size: None,
            plan,
            as_of_time: Instant::now(),
            as_of: client.cluster().await?.as_of,
            now_us: 0,
            statement: None,
            snapshots: Vec::new(),
            may_skip_log: false,
        })
    }

    /// Returns once the job is accepted, by this call or an earlier one. From then on the job does not need
    /// its client. It fails if a different request has the same request id.
    ///
    /// While the queue is full it waits, and calls `on_wait` with the time so far before each pause. It gives up if
    /// `cancelled` ends, but only between two tries, when the outcome of the last one is known.
    pub async fn submit(
        self,
        client: &Client,
        name: JobIdentity,
        on_wait: impl FnMut(Duration),
        cancelled: impl Future<Output = ()>,
    ) -> Result<()> {
        let Self {
            mut plan,
            min_disk,
            mut reads,
            fingerprint,
            as_of,
            now_us,
            as_of_time,
            statement,
            mut snapshots,
            may_skip_log,
            ..
        } = self;
        snapshots.extend(store_long_lists(client, &mut plan, &mut reads).await?);
        plan.destination.mode = mode_to_send(plan.destination.table.as_deref(), plan.destination.mode);
        let fingerprint = name.repeatable.then(|| fingerprint.into());
        let submitted_ms = unix_ms(SystemTime::now());
        let metadata = match &statement {
            Some((tracker, needs_client)) => tracker.for_job(*needs_client).into_metadata(submitted_ms),
            None => JobMetadata { submitted_ms, ..JobMetadata::default() },
        };
        let metadata = JobMetadata { now_us, ..metadata };
        let submission = JobSubmission { id: name.id, fingerprint, as_of, reads, plan, metadata };
        let as_request = if may_skip_log { ClientRequest::SubmitQuery } else { ClientRequest::Submit };
        submit_when_there_is_room(client, as_request, submission, as_of_time, min_disk, on_wait, cancelled)
            .await?;
        if let Some((tracker, needs_client)) = statement {
            tracker.follow_job(client, needs_client);
        }
        futures::future::join_all(snapshots.into_iter().map(TableSnapshot::close)).await;
        Ok(())
    }
}

async fn submit_when_there_is_room(
    client: &Client,
    as_request: fn(JobSubmission) -> ClientRequest,
    mut submission: JobSubmission,
    mut renewed: Instant,
    min_disk: ByteCount,
    mut on_wait: impl FnMut(Duration),
    cancelled: impl Future<Output = ()>,
) -> Result<()> {
    let mut cancelled = pin!(cancelled);
    let started = Instant::now();
    let mut is_in_doubt = false;
    let mut is_overtaken = false;
    let refusal = loop {
        // The cluster may forget thousands of jobs during planning or the wait. This one is not among them if every try was refused.
        if !is_in_doubt && renewed.elapsed() >= VERSION_RENEWAL_INTERVAL {
            submission.as_of = client.cluster().await?.as_of;
            renewed = Instant::now();
        }
        let request = as_request(submission.clone());
        match client.leader.call_noting_doubt(&request, &mut is_in_doubt).await {
            Ok(ClientReply::Done) => return Ok(()),
            Ok(_) => return Err(unexpected_reply()),
            Err(Error::Failed(refusal)) if refusal.cause == Cause::QueueFull => {}
            // An estimate that nearly fills the disks still keeps the job from running beside others.
            Err(Error::Failed(refusal))
                if refusal.cause == Cause::ShortOfDisk && submission.plan.peak_disk > min_disk =>
            {
                submission.plan.peak_disk = ByteCount(submission.plan.peak_disk.0 / 2).max(min_disk);
                continue;
            }
            // No try of a swap can commit once the version that it read has gone, so the next refusal settles them all.
            Err(Error::Failed(refusal)) if is_overtaken => {
                is_in_doubt = may_have_forgotten(submission.as_of, client.cluster().await?.as_of);
                break refusal;
            }
            Err(Error::Failed(refusal))
                if is_in_doubt
                    && refusal.cause == Cause::Conflict
                    && let SaveMode::Swap(read) = submission.plan.destination.mode =>
            {
                is_overtaken = client.tables().await?.iter().all(|table| table.version.0 != read.version);
                if !is_overtaken && timeout(RIVAL_POLL_INTERVAL, &mut cancelled).await.is_ok() {
                    break refusal;
                }
                continue;
            }
            Err(Error::Failed(refusal)) => break refusal,
            Err(error) => return Err(error),
        }
        on_wait(started.elapsed());
        if timeout(QUEUE_POLL_INTERVAL, &mut cancelled).await.is_ok() {
            break Failure::new(FailureKind::Cancelled, "cancelled while it waited for room in the queue");
        }
    };
    Err(if is_in_doubt { Error::RetryRefused(refusal) } else { refusal.into() })
}

/// Converts a time to milliseconds since the Unix epoch, as in a [`JobMetadata`].
pub fn unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}
