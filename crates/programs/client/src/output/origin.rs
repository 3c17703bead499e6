//! What the client that submits a job records for any other client that delivers its result.
//!
//! Like [the job's inputs](crate::provenance), the record follows the result's schema, so the cluster keeps it for exactly
//! as long as the result. The layout never changes:
//!
//! ```text
//! SCHEMA  JobOrigin, in postcard  its length, in 4 little-endian bytes  MARK  [the record of the inputs]
//! ```

use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_control::protocol::{FirstTry, ReadTarget};
use tidewater_types::{JobId, JobState};
use xxhash_rust::xxh3::xxh3_64;

use super::order::{LateDelivery, RequestOrder};
use super::{OutputFormat, OutputLocation, OutputOptions};
use crate::fingerprint::resolved;
use crate::provenance::{record_after, with_inputs_of, with_record, without_inputs, without_record};
use crate::{Client, JobIdentity, PreparedJob, Result, TableSnapshot, run_blocking, unix_ms};

const MARK: &[u8] = b"\0tidewater origin 1";

#[derive(Serialize, Deserialize)]
pub(crate) struct JobOrigin {
    /// The result of an insert has its table's schema, and so the record of the job that made the table.
    job: u64,
    pub(super) order: RequestOrder,
    output: Option<IntendedOutput>,
}

/// The [`OutputOptions`] of the job's statement. The path is a digest, since it may have a password.
#[derive(Serialize, Deserialize)]
struct IntendedOutput {
    path: u64,
    is_delta: bool,
    partition_by: Vec<String>,
    replace_partitions: bool,
    add_columns: bool,
}

impl JobOrigin {
    pub fn of_result(job: JobId, schema: &[u8]) -> Option<Self> {
        record_after::<Self>(without_inputs(schema), MARK).filter(|origin| origin.job == job.0)
    }

    /// Whether the request's output, at the time of its order, was at the resolved path that has this digest.
    pub(super) fn was_bound_for(&self, path: u64) -> bool {
        self.order.is_ranked() && self.output.as_ref().is_some_and(|it| it.path == path)
    }
}

/// Gives an encoded schema the records that follow `other`.
pub(super) fn with_records_of(schema: &[u8], other: &[u8]) -> Bytes {
    [schema, &other[without_record(without_inputs(other), MARK).len()..]].concat().into()
}

impl TableSnapshot {
    /// Only the result of a logged job has an order, since no other rows can be delivered late.
    pub(super) async fn request_order(&self) -> Result<Option<RequestOrder>> {
        match (&self.origin, self.logged_job) {
            (Some(origin), _) => Ok(Some(origin.order)),
            (None, None) => Ok(None),
            // A client of release 0.3.0 records no origin.
            (None, Some(id)) => unranked_order_of(&self.client, id).await.map(Some),
        }
    }
}

/// A job that the cluster no longer lists may be older than any rows.
async fn unranked_order_of(client: &Client, id: JobId) -> Result<RequestOrder> {
    let job = client.jobs().await?.into_iter().find(|job| job.id == id);
    Ok(RequestOrder::unranked(job.map_or(0, |job| job.metadata.submitted_ms)))
}

impl PreparedJob {
    /// Gives a statement's last job, which is to have this id, its place in the order of requests. `output` is where this
    /// client will export it to.
    pub async fn record_origin(
        &mut self,
        client: &Client,
        JobIdentity { id, repeatable }: JobIdentity,
        mut output: Option<(&mut OutputLocation, OutputOptions)>,
    ) -> Result<()> {
        if self.may_skip_log {
            return Ok(());
        }
        let order = RequestOrder {
            cluster: client.cluster_id().unwrap_or_default().0,
            position: self.as_of.0,
            time_ms: unix_ms(SystemTime::now()),
        };
        let mut origin = JobOrigin { job: id.0, order, output: None };
        let state = if repeatable { Some(client.request_state(id).await?) } else { None };
        let has_submitted = output.as_mut().is_some_and(|(location, _)| location.owner_mut().order.is_some());
        let earlier_order = match state.map(|it| (it.may_be_old_export, it.first_id)) {
            // The request had its place long ago, and may be older than any rows that it meets.
            Some((true, _)) => Some(RequestOrder::unranked(0)),
            // It starts again, and other requests may have come since another client submitted it.
            Some((_, Some(first))) if !has_submitted => Some(unranked_order_of(client, first).await?),
            _ => None,
        };
        let is_repeat = earlier_order.is_some();
        origin.order = earlier_order.unwrap_or(origin.order);
        if let Some((location, options)) = output {
            if location.has_own_receipt().await? {
                origin.order = RequestOrder::unranked(0);
            }
            location.owner_mut().order = (!is_repeat).then_some(origin.order);
            let OutputOptions { path, format, partition_by, replace_partitions, add_columns } = options;
            let is_delta = format == Some(OutputFormat::Delta) || replace_partitions && location.is_delta();
            let path = digest(&path).await?;
            origin.output =
                Some(IntendedOutput { path, is_delta, partition_by, replace_partitions, add_columns });
        }
        if !origin.order.is_ranked() {
            self.now_us = 0;
        }
        let schema = &self.plan.result_schema;
        self.plan.result_schema = with_inputs_of(with_record(without_inputs(schema), &origin, MARK), schema);
        Ok(())
    }
}

impl OutputLocation {
    /// Makes rows that are computed again take their first job's place in the order of requests.
    pub fn deliver_as(&mut self, client: &Client, first: FirstTry) {
        let cluster = client.cluster_id().unwrap_or_default().0;
        let order = RequestOrder { cluster, position: first.accepted.0, time_ms: first.now_us / 1000 };
        let late = LateDelivery::new(order, Some(self.given_path.clone()));
        let owner = self.owner_mut();
        owner.order = Some(order);
        owner.late = Some(late);
    }

    /// Whether the job's rows have been deleted here since it wrote them, and the cluster no longer has them either.
    pub async fn lacks_expired_result(&self, client: &Client, id: JobId) -> Result<bool> {
        if self.is_complete() || self.is_partly_written() || !self.has_own_receipt().await? {
            return Ok(false);
        }
        let has_succeeded = client.job(id).await?.state == JobState::Succeeded;
        let Some(result) = TableSnapshot::try_open(client, ReadTarget::Result(id), None).await? else {
            return Ok(has_succeeded);
        };
        result.close().await;
        Ok(false)
    }
}

impl OutputOptions {
    /// Adds the options of a job's own statement, if that was to write to the same place and the cluster has its result.
    pub async fn with_those_of_job(mut self, client: &Client, id: JobId) -> Result<Self> {
        let Some(mut result) = TableSnapshot::try_open(client, ReadTarget::Result(id), None).await? else {
            return Ok(self);
        };
        // Closing an unlogged result, which has no record, would delete it.
        let Some(origin) = result.origin.take() else { return Ok(self) };
        result.close().await;
        if let Some(intended) = origin.output
            && intended.path == digest(&self.path).await?
        {
            if intended.is_delta {
                self.format = Some(OutputFormat::Delta);
            } else if intended.replace_partitions {
                // The statement has passed the check for a new output, so it chose plain files or found them.
                self.format.get_or_insert(OutputFormat::Parquet);
            }
            self.replace_partitions |= intended.replace_partitions;
            self.add_columns |= intended.add_columns;
            if self.partition_by.is_empty() {
                self.partition_by = intended.partition_by;
            }
        }
        Ok(self)
    }
}

async fn digest(output: &Path) -> Result<u64> {
    let output = output.to_owned();
    run_blocking(move || Ok(digest_path(&output))).await
}

/// This blocks.
pub(super) fn digest_path(output: &Path) -> u64 {
    xxh3_64(resolved(&output.to_string_lossy()).components().as_path().as_os_str().as_encoded_bytes())
}
