//! Builds the log entry that ends a job, with its report and its result.

use std::collections::VecDeque;
use std::mem;

use bytes::Bytes;
use tidewater_consensus::MAX_COMMAND_BYTES;
use tidewater_scheduler::CompletedJob;
use tidewater_types::format::{self, FormatVersion};
use tidewater_types::{Failure, JobId, JobReport, JobState, OutputDestination, SaveMode, TableManifest};

use crate::catalog::{JobCompletion, listing, stored_schema};
use crate::context::ControlContext;
use crate::leader::chunked_proposal;

/// Failure messages are truncated, because they may quote a value from the input and are sent to every
/// worker.
const MAX_FAILURE_BYTES: usize = 4096;
/// Logging a list of N workers makes the leader send N² rows, so a list longer than this is not replicated.
const MAX_WORKERS_LOGGED: usize = 64;
/// The retained reports share a size limit, so the reports of jobs shorter than this omit their plans.
const MIN_SECONDS_TO_KEEP_PLAN: f64 = 1.0;
const MAX_LIST_BYTES: usize = 256 << 10;

/// The per-worker figures of recent jobs that had too many workers for the log. They are lost when the leader
/// changes, and the rest of each report is kept.
#[derive(Default)]
pub(in crate::leader) struct WorkerLists(VecDeque<(JobId, Bytes)>);

impl WorkerLists {
    /// Moves a long list of workers out of a report. Workers that moved no data are dropped first.
    pub fn take_from(&mut self, id: JobId, report: &mut JobReport) {
        if report.workers.len() > MAX_WORKERS_LOGGED {
            report.workers.retain(|worker| worker.spilled_bytes.0 + worker.received_bytes.0 > 0);
        }
        if report.workers.len() > MAX_WORKERS_LOGGED {
            self.0.push_back((
                id,
                crate::encode_for_log(FormatVersion::NEWEST, &mem::take(&mut report.workers)),
            ));
            while self.0.len() > 1
                && self.0.iter().map(|(_, list)| list.len()).sum::<usize>() > MAX_LIST_BYTES
            {
                self.0.pop_front();
            }
        }
    }

    pub fn restore_into(&self, id: JobId, report: &mut JobReport) {
        if let Some((_, list)) = self.0.iter().rfind(|(of, _)| *of == id) {
            report.workers = crate::decode_from_log(list);
        }
    }
}

/// Completes a job's report, and encodes it for the log together with the result.
pub(super) fn build(
    cx: &ControlContext,
    id: JobId,
    mut report: JobReport,
    outcome: Result<CompletedJob, Failure>,
) -> JobCompletion {
    let result = match outcome {
        Ok(CompletedJob { manifest, receipt }) => {
            (report.state, report.progress, report.coverage) = (JobState::Succeeded, 1.0, Some(receipt));
            let schema = stored_schema::pack(cx.catalog.members.cluster_version(), &manifest.schema);
            Ok((schema, chunked_proposal::last(cx, id, &listing::pack(&manifest.files))))
        }
        Err(mut failure) => {
            let kind = failure.kind;
            failure.message.truncate(failure.message.floor_char_boundary(MAX_FAILURE_BYTES));
            (report.state, report.error) = (JobState::Failed, Some(failure));
            (report.output, report.coverage) = Default::default();
            Err(kind)
        }
    };
    if report.seconds < MIN_SECONDS_TO_KEEP_PLAN {
        report.plan.clear();
    }
    let progress = report.progress;
    let seconds = report.seconds;
    let output = report.output.clone();
    let report = crate::encode_for_log(cx.consensus.cluster_version(), &report);
    JobCompletion { result, progress, seconds, output, report }
}

/// Makes the checks of a save that the catalog does not make.
pub(super) fn check_save(
    cx: &ControlContext,
    id: JobId,
    finished: CompletedJob,
) -> Result<CompletedJob, Failure> {
    let destination = cx.catalog.jobs.open(id).map(|open| &open.job.destination);
    let Some(OutputDestination { table: Some(name), mode, expected_rows, removed_files, .. }) = destination
    else {
        return Ok(finished);
    };
    let written = finished.manifest.rows();
    if let Some((fewest, most)) = expected_rows.filter(|&(fewest, most)| !(fewest..=most).contains(&written))
    {
        return Err(Failure::internal(format!(
            "the row counts of the change do not add up, so nothing was changed: it has written {written} rows, but its \
             earlier jobs counted from {fewest} to {most}"
        )));
    }
    let TableManifest { schema, files } = &finished.manifest;
    let as_failure = |refusal: Failure| Failure::data(refusal.message);
    let added = files.len().saturating_sub(removed_files.count());
    if added > 0 || !matches!(mode, SaveMode::Swap(_)) {
        cx.catalog.check_room_for_save(name, *mode, schema, added).map_err(as_failure)?;
    }
    Ok(finished)
}

/// The file list may take half of a log entry. The other half is for the report.
pub(super) fn fits_in_log(finished: CompletedJob) -> Result<CompletedJob, Failure> {
    if format::encode_oldest(&finished.manifest).len() > MAX_COMMAND_BYTES / 2 {
        let files = finished.manifest.files.len();
        return Err(Failure::data(format!("the result has {files} files, too many for one table")));
    }
    Ok(finished)
}
