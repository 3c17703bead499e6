//! What the client that submits a job records for any other client that delivers its result.
//!
//! Like [the job's inputs](crate::provenance), the record follows the result's schema, so the cluster keeps it for exactly
//! as long as the result. The layout never changes:
//!
//! ```text
//! SCHEMA  [Baseline  its length  BASELINE_MARK]  JobOrigin  its length  MARK  [the record of the inputs]
//! ```
//!
//! Each record is in postcard, and each length in 4 little-endian bytes.

use std::path::Path;
use std::time::SystemTime;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_control::protocol::{MAX_FIRST_SEEN_BYTES, ReadTarget};
use tidewater_types::{Cause, Failure, JobId};
use xxhash_rust::xxh3::xxh3_64;

use super::baseline::Baseline;
use super::files::FileOutput;
use super::owner::Delivery;
use super::{OutputFormat, OutputLocation, OutputOptions, Storage};
use crate::fingerprint::resolved;
use crate::provenance::{record_after, with_inputs_of, with_record, without_inputs, without_record};
use crate::{
    Client, Error, JobIdentity, PreparedJob, Result, StatementTracker, TableSnapshot, run_blocking, unix_ms,
};

const MARK: &[u8] = b"\0tidewater origin 1";
const BASELINE_MARK: &[u8] = b"\0tidewater baseline 1";
/// This is exact for 8,192 partitions. The plan goes to every worker.
const MAX_BASELINE_BYTES: usize = 64 << 10;
const RECORDED_SIGHT_OVERHEAD_BYTES: usize = 384;
/// The catalog keeps the schema of a saved table for good.
const MAX_SAVED_BASELINE_BYTES: usize = 8 << 10;

#[derive(Serialize, Deserialize)]
pub(crate) struct JobOrigin {
    /// The result of an insert has its table's schema, and so the record of the job that made the table.
    job: u64,
    submission: Submission,
    output: Option<IntendedOutput>,
}

/// Tells the submissions of one job apart. Until an upgrade is finalized, clients of release 0.4.0 also order requests by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Submission {
    cluster: u64,
    /// The length of the cluster's log when the job was planned.
    position: u64,
    time_ms: u64,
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

/// What a request first saw at its output, as an attempt that is about to submit its job knows it.
#[derive(Clone)]
pub(super) struct FirstSight {
    baseline: Baseline,
    /// Whether this very attempt has begun the request.
    is_own: bool,
}

/// The same, as the request's record in the cluster keeps it. The layout never changes.
#[derive(Serialize, Deserialize)]
struct RecordedSight {
    attempt: u64,
    /// The digest of the output's path.
    output: u64,
    baseline: Baseline,
}

impl JobOrigin {
    pub fn of_result(job: JobId, schema: &[u8]) -> Option<Self> {
        record_after::<Self>(without_inputs(schema), MARK).filter(|origin| origin.job == job.0)
    }
}

/// Returns an encoded schema without the records that follow it.
pub(super) fn without_records(schema: &[u8]) -> &[u8] {
    without_record(without_record(without_inputs(schema), MARK), BASELINE_MARK)
}

/// Gives an encoded schema the records that follow `other`.
pub(super) fn with_records_of(schema: &[u8], other: &[u8]) -> Bytes {
    [schema, &other[without_records(other).len()..]].concat().into()
}

impl TableSnapshot {
    pub(super) fn delivery_to(&self, output: &OutputLocation) -> Delivery {
        let Some(origin) = &self.origin else {
            // A client of release 0.3.0 recorded no origin.
            return self.logged_job.map_or(Delivery::Unlogged, |_| Delivery::Late(Baseline::Unknown));
        };
        if output.submission == Some(origin.submission) {
            return Delivery::First;
        }
        let baseline =
            record_after(without_record(without_inputs(&self.manifest().schema), MARK), BASELINE_MARK);
        Delivery::Late(baseline.filter(|_| !self.is_copied_to(output)).unwrap_or(Baseline::Unknown))
    }

    /// A client of release 0.2.0 left no receipt in a plain folder, and told the cluster of no replacement. So a refusal does not show
    /// that its request has published nothing. Nothing here tells its job from one of 0.3.0.
    pub(super) fn in_doubt_if_old(&self, error: Error, output: &OutputLocation) -> Error {
        let is_old_request =
            self.origin.is_none() && self.logged_job.is_some() && output.record.has_request_id();
        match error {
            Error::Failed(refusal @ Failure { cause: Cause::Undeliverable, .. })
                if is_old_request && output.intended.replaces_partitions && !output.is_delta() =>
            {
                Error::AlreadyPublished(format!(
                    "{refusal}. The older client that began this request may have published it"
                ))
            }
            other => other,
        }
    }

    /// Whether the job's own statement has named another output.
    pub(super) fn is_copied_to(&self, output: &OutputLocation) -> bool {
        let own = self.origin.as_ref().and_then(|it| it.output.as_ref());
        own.is_some_and(|own| own.path != output.intended.output)
    }
}

impl OutputLocation {
    /// Notes what the output holds, unless an earlier attempt at the request has. Call it before the statement's first job, if
    /// another client could come to deliver its result.
    pub async fn record_baseline(
        &mut self,
        client: &Client,
        name: JobIdentity,
        tracker: &StatementTracker,
    ) -> Result<()> {
        if !self.intended.replaces_partitions || self.first_sight.is_some() || self.is_complete() {
            return Ok(());
        }
        let storage = self.storage.clone();
        let mut sight =
            FirstSight { baseline: run_blocking(move || storage.baseline()).await?, is_own: true };
        if name.repeatable {
            let state = client.request_state(name.id).await?;
            // The request began long ago, or with a job that has failed.
            if state.may_be_old_export || state.first_id.is_some() {
                sight = FirstSight { baseline: Baseline::Unknown, is_own: false };
            }
            let baseline =
                sight.baseline.clone().within(MAX_FIRST_SEEN_BYTES - RECORDED_SIGHT_OVERHEAD_BYTES);
            let own = RecordedSight { attempt: tracker.attempt(), output: self.intended.output, baseline };
            let encoded = postcard::to_allocvec(&own).expect("it has only plain values");
            if let Some(first) = client.record_first_seen(name.id, tracker, encoded).await? {
                // The cluster empties the oldest if it has too many.
                let first =
                    postcard::from_bytes(&first).ok().filter(|it: &RecordedSight| it.output == own.output);
                sight.is_own &= first.as_ref().is_some_and(|it| it.attempt == own.attempt);
                // If nothing has changed, this attempt's own state is the more exact.
                if first.as_ref().is_none_or(|it| it.baseline != own.baseline) {
                    sight.baseline = first.map_or(Baseline::Unknown, |it| it.baseline);
                }
            }
        }
        self.first_sight = Some(sight);
        Ok(())
    }
}

impl Storage {
    /// This blocks.
    fn baseline(&self) -> Result<Baseline> {
        match self {
            Self::Files(FileOutput::Folder(folder)) => {
                Baseline::of_folder(folder.path()).map_err(|error| Error::local(folder.path(), error))
            }
            Self::Files(FileOutput::S3(_)) => Ok(Baseline::Unknown),
            Self::Delta(table) => Ok(Baseline::Delta(table.writer.latest_state()?)),
        }
    }
}

impl PreparedJob {
    /// Records the origin of a statement's last job, which is to have this id. `output` is where this client will export it to.
    pub fn record_origin(
        &mut self,
        client: &Client,
        id: JobId,
        output: Option<(&mut OutputLocation, OutputOptions)>,
    ) {
        if self.may_skip_log {
            return;
        }
        let submission = Submission {
            cluster: client.cluster_id().unwrap_or_default().0,
            position: self.as_of.0,
            time_ms: unix_ms(SystemTime::now()),
        };
        let mut origin = JobOrigin { job: id.0, submission, output: None };
        let mut schema = Bytes::copy_from_slice(without_records(&self.plan.result_schema));
        if let Some((location, options)) = output {
            location.submission = Some(submission);
            if let Some(FirstSight { baseline, is_own }) = location.first_sight.clone() {
                let is_saved = self.plan.destination.table.is_some();
                let limit = if is_saved { MAX_SAVED_BASELINE_BYTES } else { MAX_BASELINE_BYTES };
                schema = with_record(&schema, &baseline.within(limit), BASELINE_MARK);
                if !is_own {
                    (origin.submission, location.submission) = (Submission::default(), None);
                }
            }
            let OutputOptions { format, partition_by, replace_partitions, add_columns, .. } = options;
            let is_delta = format == Some(OutputFormat::Delta) || replace_partitions && location.is_delta();
            let path = location.intended.output;
            origin.output =
                Some(IntendedOutput { path, is_delta, partition_by, replace_partitions, add_columns });
        }
        self.plan.result_schema =
            with_inputs_of(with_record(&schema, &origin, MARK), &self.plan.result_schema);
    }
}

impl OutputOptions {
    /// Adds the options of a job's own statement, if that was to write to the same place and the cluster has its result.
    /// Returns whether it has added any.
    pub async fn add_those_of_job(&mut self, client: &Client, id: JobId) -> Result<bool> {
        let Some(mut result) = TableSnapshot::try_open(client, ReadTarget::Result(id), None).await? else {
            return Ok(false);
        };
        let described =
            |it: &Self| (it.format, it.partition_by.clone(), it.replace_partitions, it.add_columns);
        let given = described(self);
        // Closing an unlogged result, which has no record, would delete it.
        let Some(origin) = result.origin.take() else { return Ok(false) };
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
        Ok(described(self) != given)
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
