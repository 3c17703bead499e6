//! The part of the [client protocol](crate::protocol) that gives each request id one outcome.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_types::format::{OptionalSince, Since};
use tidewater_types::{Failure, FailureKind, JobId, LeaderTime};

use crate::fingerprint::RequestFingerprint;
use crate::version::CatalogVersion;

/// The limits of a [`RequestRecord`]'s two values.
pub const MAX_FIRST_SEEN_BYTES: usize = 16 << 10;
pub const MAX_STAGED_BYTES: usize = 128;

/// What the cluster knows of a request id, besides the job that has it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RequestState {
    pub claim: Option<ClaimState>,
    /// Whether a forgotten job that was to be exported had the id. Rarely, this is true of a new id.
    pub may_be_old_export: bool,
    /// The id that stands for the request now, if the job with this one has lost a race, or had its input touched.
    pub successor: Option<JobId>,
    pub first_try: Option<FirstTry>,
    /// It is always absent, and keeps its place in the format.
    pub answered_at: Option<LeaderTime>,
    /// Whether a command has said that the request failed, so that nothing more of it is published.
    #[serde(with = "OptionalSince::<14>")]
    pub is_closed: bool,
    /// If this id is a successor, the one that was derived from the request id. Outputs record that.
    #[serde(with = "OptionalSince::<14>")]
    pub first_id: Option<JobId>,
    /// It is absent if the cluster does not know the id, and until the cluster has format 15.
    #[serde(with = "OptionalSince::<15>")]
    pub record: Option<RequestRecord>,
}

/// The catalog only compares the two values. Their meaning is the client's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestRecord {
    pub phase: RequestPhase,
    /// What the request first saw of its destination, until it is published or closed. It is empty, and proves nothing, if
    /// the catalog has had to make room.
    pub first_seen: Option<Bytes>,
    /// Names the write that was allowed to be published. It is empty for one that began before format 15.
    pub staged: Option<Bytes>,
}

/// How far a client has come with publishing a request. A save is not a client's to publish, and has its job's outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestPhase {
    #[default]
    Open,
    /// An attempt may have published, or may yet.
    Publishing,
    Published,
    /// No attempt has published, and none will.
    Closed,
}

/// A step of one attempt at an export, or at a change to a lake table. It also applies to the successor of its id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PublicationRequest {
    pub id: JobId,
    /// As in [`ClaimRequest::attempt`].
    pub attempt: u64,
    pub has_request_id: bool,
    pub step: PublicationStep,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PublicationStep {
    /// Sets [`RequestRecord::first_seen`], unless an attempt has.
    See(Bytes),
    /// Asks to publish the write that `staged` names. The attempt may go on only if the record is then publishing that write.
    ///
    /// A request that is publishing another write stays with it, unless no other attempt was allowed to, or that write is
    /// `replaces`. An attempt gives that only if it has made sure that the write was never published, and never can be.
    Publish { staged: Bytes, replaces: Option<Bytes> },
    /// Comes before the result is written to another output than the request's own.
    Copy,
    /// The attempt has found the request's receipt, or nothing to do. One that has published only reports its success.
    Confirm,
}

impl PublicationStep {
    pub(crate) fn is_too_long(&self) -> bool {
        match self {
            Self::See(bytes) => bytes.len() > MAX_FIRST_SEEN_BYTES,
            Self::Publish { staged, replaces } => {
                replaces.iter().chain([staged]).any(|it| it.len() > MAX_STAGED_BYTES)
            }
            Self::Copy | Self::Confirm => false,
        }
    }
}

impl RequestRecord {
    /// Whether this, as the reply to [`PublicationStep::Publish`], lets the attempt go on.
    pub fn allows(&self, staged: &[u8]) -> bool {
        self.phase == RequestPhase::Publishing && self.staged.as_deref() == Some(staged)
    }
}

/// What a retry needs in order to compute an ended job's rows again, and to deliver them in that job's place.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstTry {
    pub accepted: CatalogVersion,
    /// The statement's `now()`.
    pub now_us: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClaimState {
    /// An attempt may have committed, or may yet.
    Open,
    /// No attempt that has begun can commit.
    Revoked,
    Committed,
}

/// A step of one attempt at a request that has work to do before, or in place of, the job with its id.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClaimRequest {
    pub id: JobId,
    /// The attempt's [`Statement::attempt`](tidewater_types::Statement::attempt).
    pub attempt: u64,
    pub step: ClaimStep,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum ClaimStep {
    /// Comes before the first job. It is refused if a different request has the id, if the id is closed, or if it would repeat a
    /// forgotten write. Only old logs have a value for `launched`.
    Begin { request: RequestFingerprint, saves_table: bool, launched: Option<LeaderTime> },
    /// Version 14's step before a commit to a lake table.
    Commit,
    /// Version 13's step before a failure is reported. It revokes the other attempts, and leaves the id open.
    GiveUp { launched: Option<LeaderTime> },
    /// Version 13's `job cancel`. It revokes every attempt, and leaves the id open.
    Cancel,
    #[serde(serialize_with = "Since::<14>::variant")]
    Decide(Decision),
}

/// A step that decides whether a request is published. It also applies to the successor of its id.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Decision {
    /// Version 14's step before an export is published.
    Export,
    /// This attempt has published nothing and never will. The id stays open.
    Leave,
    /// Like [`Self::Leave`], but closes the id. It is refused if another attempt may have published, or may yet.
    /// `has_result` says that the attempt knows of its job's success, and that only the export has failed.
    Close { has_result: bool },
    /// Closes the id of a request that waits for a client. It is refused like [`Self::Close`].
    Cancel,
}

/// The refusal of a request whose id is closed.
pub fn closed_request() -> Failure {
    let message = "this request has failed or was cancelled earlier, which is final, so this attempt changed nothing. \
                   Use a new request id to run it";
    Failure::new(FailureKind::Cancelled, message)
}

/// The refusal of a client that would publish without the request's record.
pub fn outdated_writer() -> Failure {
    let message = "this cluster's upgrade has been finalized, so a client of release 0.4.0 can no longer export or change a \
                   lake table through it: upgrade the client, and repeat the command";
    Failure::new(FailureKind::Refused, message)
}
