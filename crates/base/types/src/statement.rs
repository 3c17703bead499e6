//! The outcome of a statement, as users are shown it.
//!
//! A job's outcome says only that the workers have computed a result. The statement has succeeded when that result has
//! also reached its destination, which is often the client's work. So the cluster records each [`Statement`] beside its
//! jobs. Retries depend only on the job's outcome, which never changes. Whatever is displayed uses the statement's.

use serde::{Deserialize, Serialize, Serializer};

use crate::format::{FormatVersion, OptionalSince};
use crate::{Failure, FailureKind, JobId, JobMetadata, JobReport, JobState, Priority};

/// The progress of a statement whose job has ended, and whose client still works.
const DELIVERY_PROGRESS: f64 = 0.99;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Statement {
    /// If the statement's result is that of a job, this is the job's id.
    pub id: JobId,
    /// The jobs that the cluster has accepted for it. A client leaves this empty.
    pub jobs: Vec<JobId>,
    /// The start of the SQL text.
    pub sql: String,
    pub request_id: Option<String>,
    /// The cluster table that it writes, and whether it has done so.
    pub table: Option<String>,
    pub is_saved: bool,
    /// The absolute path or the URL that it exports to.
    pub output: Option<String>,
    /// Times are in milliseconds since the Unix epoch, by the client's clock.
    pub started_ms: u64,
    pub updated_ms: u64,
    pub due_ms: Option<u64>,
    pub state: StatementState,
    pub priority: Priority,
    pub user: Option<String>,
    /// Whether it found its work done, as a retry does, and so left its output as it was.
    #[serde(with = "OptionalSince::<13>")]
    pub was_done_before: bool,
    /// The rows that a change affects. Its jobs also rewrite the other rows of their files.
    #[serde(with = "OptionalSince::<13>")]
    pub affected_rows: Option<u64>,
    /// A random number that tells this attempt from the others at its request. It is zero if it was not recorded.
    #[serde(with = "OptionalSince::<13>")]
    pub attempt: u64,
    /// The id that comes from its request id. An attempt that ends in its client has another [`Self::id`].
    #[serde(with = "OptionalSince::<13>")]
    pub claim: Option<JobId>,
    /// Whether it has had to start again because another statement changed its table.
    #[serde(with = "OptionalSince::<13>")]
    pub has_lost_race: bool,
    /// Whether the cluster has listed this attempt in the claim, so that it can be revoked.
    #[serde(with = "OptionalSince::<13>")]
    pub has_claimed: bool,
    /// When this attempt's process started, or slightly later. Only old logs have it.
    #[serde(with = "OptionalSince::<13>")]
    pub launched: Option<LeaderTime>,
    /// The newest version that its client knows, if that is at least 15.
    #[serde(with = "OptionalSince::<15>")]
    pub client_format: FormatVersion,
}

/// A moment by the monotonic clock of one term's leader. Format 13 ordered the events of clients by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaderTime {
    pub term: u64,
    pub clock_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StatementState {
    /// Its last job does all that is left, so it does not need its client.
    InJob,
    /// Its client has more to do, and holds a lease on it meanwhile.
    InClient,
    Succeeded,
    Failed(Failure),
    /// The result may or may not have been delivered. The text says why nobody knows.
    Unknown(String),
}

/// How a statement has ended. Its exit code, its record in the cluster and its report all derive from this.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StatementOutcome {
    /// Its result has reached its destination.
    Applied,
    /// Its result has not, and will not without a further attempt.
    NotApplied(Failure),
    /// The text says why nobody knows.
    Unknown(String),
}

impl From<StatementOutcome> for StatementState {
    fn from(outcome: StatementOutcome) -> Self {
        match outcome {
            StatementOutcome::Applied => Self::Succeeded,
            StatementOutcome::NotApplied(failure) => Self::Failed(failure),
            StatementOutcome::Unknown(cause) => Self::Unknown(cause),
        }
    }
}

/// The `state` of reports and lists.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum DisplayedState {
    Queued,
    Running,
    Succeeded,
    Failed,
    Unknown,
}

impl DisplayedState {
    pub fn of(job: JobState, statement: Option<&Statement>) -> Self {
        // The failure of a job that is only a step does not settle its statement.
        match (job, statement.map(Statement::outcome)) {
            (JobState::Queued, _) => Self::Queued,
            (JobState::Running, _) | (_, Some(None)) => Self::Running,
            (_, Some(Some(StatementOutcome::Unknown(_)))) => Self::Unknown,
            (JobState::Failed, None) | (_, Some(Some(StatementOutcome::NotApplied(_)))) => Self::Failed,
            (JobState::Succeeded, None) | (_, Some(Some(StatementOutcome::Applied))) => Self::Succeeded,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Queued => "queued",
            Self::Running => "running",
            Self::Succeeded => "succeeded",
            Self::Failed => "failed",
            Self::Unknown => "unknown",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Destination {
    Table(String),
    Output(String),
}

/// A destination that a statement failed to write, and that nothing has written since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alert {
    pub destination: Destination,
    /// See [`Statement::listed_id`].
    pub job: JobId,
    pub at_ms: u64,
    pub cause: String,
    /// The request whose retry ends the alert even if it finds its work done.
    #[serde(with = "OptionalSince::<13>")]
    pub request: Option<String>,
    /// Whether that request may have written, or may yet. No other statement then ends the alert, or takes its place.
    #[serde(with = "OptionalSince::<15>")]
    pub is_unsettled: bool,
}

impl Destination {
    pub fn name(&self) -> &str {
        let (Self::Table(name) | Self::Output(name)) = self;
        name
    }
}

impl Statement {
    pub fn new(id: JobId, state: StatementState) -> Self {
        Self {
            id,
            jobs: Vec::new(),
            sql: String::new(),
            request_id: None,
            table: None,
            is_saved: false,
            output: None,
            started_ms: 0,
            updated_ms: 0,
            due_ms: None,
            state,
            priority: Priority::default(),
            user: None,
            was_done_before: false,
            affected_rows: None,
            attempt: 0,
            claim: None,
            has_lost_race: false,
            has_claimed: false,
            launched: None,
            client_format: FormatVersion::NEWEST,
        }
    }

    /// The metadata for one of its jobs.
    pub fn into_metadata(self, submitted_ms: u64) -> JobMetadata {
        JobMetadata {
            request_id: self.request_id.clone(),
            submitted_ms,
            due_ms: self.due_ms,
            priority: self.priority,
            user: self.user.clone(),
            now_us: 0,
            statement: Some(self.into()),
        }
    }

    /// The id under which users find it: that of its last job, if it has one.
    pub fn listed_id(&self) -> JobId {
        self.jobs.last().copied().unwrap_or(self.id)
    }

    pub fn is_same_attempt(&self, other: &Self) -> bool {
        match (self.attempt, other.attempt) {
            (0, _) | (_, 0) => self.started_ms == other.started_ms,
            (own, other) => own == other,
        }
    }

    pub fn has_ended(&self) -> bool {
        !matches!(self.state, StatementState::InJob | StatementState::InClient)
    }

    /// Returns `None` until it has ended.
    pub fn outcome(&self) -> Option<StatementOutcome> {
        match &self.state {
            StatementState::InJob | StatementState::InClient => None,
            StatementState::Succeeded => Some(StatementOutcome::Applied),
            StatementState::Failed(failure) => Some(StatementOutcome::NotApplied(failure.clone())),
            StatementState::Unknown(cause) => Some(StatementOutcome::Unknown(cause.clone())),
        }
    }

    pub fn error(&self) -> Option<Failure> {
        match &self.state {
            StatementState::Failed(failure) => Some(failure.clone()),
            StatementState::Unknown(cause) => Some(Failure::new(
                FailureKind::Faults,
                format!("the result may or may not have been delivered: {cause}"),
            )),
            _ => None,
        }
    }

    /// Returns the state and the progress to display for one of its jobs.
    pub fn displayed(&self, job: JobState, progress: f64) -> (JobState, f64) {
        match (job, &self.state) {
            (JobState::Succeeded, StatementState::Succeeded) => (job, progress),
            (JobState::Succeeded, _) if self.has_ended() => {
                (JobState::Failed, progress.min(DELIVERY_PROGRESS))
            }
            (JobState::Succeeded, _) => (JobState::Running, progress.min(DELIVERY_PROGRESS)),
            _ => (job, progress),
        }
    }

    /// By how many seconds a statement that has succeeded missed its deadline, if it did.
    pub fn late_by_s(&self) -> Option<f64> {
        let due_ms = self.due_ms.filter(|_| self.state == StatementState::Succeeded)?;
        (self.updated_ms > due_ms).then(|| (self.updated_ms - due_ms) as f64 / 1e3)
    }
}

/// A job's report with the state and the error of its statement. This is the JSON of `job show` and `--report`.
#[derive(Clone, Debug)]
pub struct StatementReport {
    pub report: JobReport,
    /// In the JSON, this takes the place of the report's state, which cannot say that an outcome is unknown.
    pub state: DisplayedState,
    /// The state of the workers' part alone. It is `None` if no job was accepted, so the request id is still unused.
    pub job_state: Option<JobState>,
    pub late_by_s: Option<f64>,
}

impl Serialize for StatementReport {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut json = serde_json::to_value(&self.report).map_err(serde::ser::Error::custom)?;
        json["state"] = self.state.name().into();
        json["job_state"] = serde_json::json!(self.job_state);
        json["late_by_s"] = self.late_by_s.into();
        json.serialize(serializer)
    }
}

impl StatementReport {
    pub fn new(mut report: JobReport, statement: Option<&Statement>) -> Self {
        let job_state = report.state;
        if let Some(statement) = statement.filter(|_| job_state == JobState::Succeeded) {
            (report.state, report.progress) = statement.displayed(job_state, report.progress);
            report.error = statement.error();
        }
        Self {
            report,
            state: DisplayedState::of(job_state, statement),
            job_state: Some(job_state),
            late_by_s: statement.and_then(Statement::late_by_s),
        }
    }

    /// The report of a statement that has run no job.
    pub fn without_job(statement: &Statement) -> Self {
        let report = JobReport {
            id: statement.id.to_string(),
            state: JobState::Succeeded,
            progress: f64::from(statement.state == StatementState::Succeeded),
            seconds: statement.updated_ms.saturating_sub(statement.started_ms) as f64 / 1e3,
            sql: statement.sql.clone(),
            ..JobReport::default()
        };
        Self { job_state: None, ..Self::new(report, Some(statement)) }
    }
}

/// Returns at most `max_bytes` of the text, with an ellipsis if that is not all of it.
pub fn abbreviated(text: &str, max_bytes: usize) -> String {
    match text.len() > max_bytes {
        true => format!("{}…", &text[..text.floor_char_boundary(max_bytes - '…'.len_utf8())]),
        false => text.into(),
    }
}
