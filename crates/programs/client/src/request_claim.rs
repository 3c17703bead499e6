//! An attempt's hold on its request's record in the cluster, through which it asks to publish.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_control::protocol::{
    ClaimRequest, ClaimStep, ClientReply, ClientRequest, Decision, PublicationRequest, PublicationStep,
    RequestFingerprint, RequestRecord, RequestState, outdated_writer,
};
use tidewater_types::JobId;
use tidewater_types::format::FormatVersion;

use crate::JobIdentity;
use crate::error::{Error, Result, unexpected_reply};
use crate::leader::LeaderClient;

/// The answer to an attempt that has asked to publish.
#[derive(Clone, Debug, PartialEq)]
pub enum Permission {
    Granted,
    /// The request is bound to another write, which the attempt may only confirm or finish.
    Taken(RequestRecord),
}

#[derive(Clone)]
pub(crate) struct RequestClaim {
    pub leader: Arc<LeaderClient>,
    pub id: JobId,
    pub attempt: u64,
    pub has_request_id: bool,
    /// What a cluster that is not finalized takes in place of asking to publish.
    pub step_of_format_14: ClaimStep,
}

impl RequestClaim {
    pub async fn recorded(&self) -> Result<Option<RequestRecord>> {
        self.record_after(ClientRequest::RequestState(self.id)).await
    }

    /// A request's record has room for one write. So its copy to another output has a record of its own, under an id that is
    /// derived from both. A job without a request id has none.
    pub fn of_copy(&self, destination: u64) -> Option<Self> {
        let id = JobIdentity::new(Some(&format!("\0copy of {} to {destination:016x}", self.id))).id;
        self.has_request_id.then(|| Self { id, ..self.clone() })
    }

    /// Lists the attempt in the record of a [copy](Self::of_copy), which has no job. Returns false if the cluster has no records yet.
    pub async fn enlist(&self) -> Result<bool> {
        if !self.has_records().await? {
            return Ok(false);
        }
        let request = RequestFingerprint { bound: Some(Default::default()), ..Default::default() };
        self.take_step(ClaimStep::Begin { request, saves_table: false, launched: None }).await.map(|()| true)
    }

    /// Says that the attempt has published nothing, and never will.
    pub async fn leave(&self) -> Result<()> {
        self.take_step(ClaimStep::Decide(Decision::Leave)).await
    }

    async fn take_step(&self, step: ClaimStep) -> Result<()> {
        let request = ClaimRequest { id: self.id, attempt: self.attempt, step };
        self.leader.call(&ClientRequest::Claim(request.into())).await.map(drop)
    }

    async fn has_records(&self) -> Result<bool> {
        match self.leader.call(&ClientRequest::Cluster).await? {
            ClientReply::Cluster(cluster) => Ok(cluster.cluster_version >= FormatVersion::V15),
            _ => Err(unexpected_reply()),
        }
    }

    pub async fn ask_to_publish(&self, staged: &[u8], replaces: Option<&[u8]>) -> Result<Permission> {
        let replaces = replaces.map(Bytes::copy_from_slice);
        let record =
            self.ask(PublicationStep::Publish { staged: Bytes::copy_from_slice(staged), replaces }).await?;
        Ok(record.filter(|it| !it.allows(staged)).map_or(Permission::Granted, Permission::Taken))
    }

    /// Returns the record after the step. An upgrade may be finalized at any moment, so the cluster's version is read only now.
    pub async fn ask(&self, step: PublicationStep) -> Result<Option<RequestRecord>> {
        let &Self { id, attempt, has_request_id, .. } = self;
        if !self.has_records().await? {
            if matches!(step, PublicationStep::See(_) | PublicationStep::Confirm) {
                return Ok(None);
            }
            match self.take_step(self.step_of_format_14).await {
                Err(Error::Failed(refusal)) if refusal == outdated_writer() => {}
                outcome => return outcome.map(|()| None),
            }
        }
        let request = PublicationRequest { id, attempt, has_request_id, step };
        self.record_after(ClientRequest::Publication(request.into())).await
    }

    async fn record_after(&self, request: ClientRequest) -> Result<Option<RequestRecord>> {
        match self.leader.call(&request).await? {
            ClientReply::RequestState(RequestState { record, .. }) => Ok(record),
            _ => Err(unexpected_reply()),
        }
    }
}
