//! Prepares a job's output, and decides whether an earlier attempt has written it.

use tidewater_client::{
    CheckedQuery, Client, IntendedExport, JobIdentity, JobOptions, JobStaging, OutputLocation, OutputOptions,
    OutputRequest, PreparedJob, RequestFingerprint, StatementTracker,
};
use tidewater_types::{JobId, JobState};

use super::JobMonitor;
use crate::error::{PUBLICATION, Result};
use crate::terminal::note;

impl JobMonitor {
    pub async fn check_output(&mut self) -> Result<()> {
        if let Some((options, owner)) = self.output_with_owner() {
            self.output = Some(OutputLocation::check(options, owner, PUBLICATION.clone()).await?);
        }
        Ok(())
    }

    /// Makes the folder that the statement itself names its output, in place of any printing.
    pub async fn write_to_folder(&mut self, options: OutputOptions) -> Result<()> {
        self.delivery.set_output_options(options);
        self.print_nothing();
        self.check_output().await
    }

    /// The output, if there is one, and the name under which the job writes there.
    pub fn output_with_owner(&self) -> Option<(OutputOptions, String)> {
        Some((self.delivery.output_options()?, format!("job {}", self.first_id)))
    }

    /// See [`OutputLocation::accept_commit_of`].
    pub async fn accept_commit_of(&mut self, earlier: JobId) -> Result<()> {
        let Some(output) = &mut self.output else { return Ok(()) };
        Ok(output.accept_commit_of(earlier).await?)
    }

    /// Checks that a result with these columns can be written to the output, if there is one.
    pub fn check_schema(&self, schema: &arrow::datatypes::Schema) -> Result<()> {
        Ok(self.output.as_ref().map_or(Ok(()), |output| output.check_schema(schema))?)
    }

    pub fn partition_columns(&self, schema: &arrow::datatypes::Schema) -> Vec<usize> {
        self.output.as_ref().map(|output| output.partition_columns(schema)).unwrap_or_default()
    }

    /// See [`OutputLocation::set_time_zone`].
    pub fn set_time_zone(&mut self, zone: Option<&str>) {
        if let Some(output) = &mut self.output {
            output.set_time_zone(zone);
        }
    }

    /// See [`OutputLocation::bind_to_request`].
    pub fn bind_to_request(&mut self, request: OutputRequest) -> Result<()> {
        self.request = None;
        self.output.as_mut().map_or(Ok(()), |output| output.bind_to_request(request))?;
        self.request = Some(request);
        Ok(())
    }

    pub fn intended_export(&self) -> Option<IntendedExport> {
        self.output.as_ref().map(OutputLocation::intended_export)
    }

    pub fn request(&self) -> Option<OutputRequest> {
        self.request
    }

    /// Whether the output was complete under the job's id when it was checked.
    pub fn was_written_before(&self) -> bool {
        self.output.as_ref().is_some_and(OutputLocation::is_complete)
    }

    /// Whether this client has left the output's rows as they were, even if it has succeeded.
    pub fn has_changed_no_rows(&self) -> bool {
        let keeps_rows = |it: &OutputLocation| it.is_delta() || it.intended_export().replaces_partitions;
        let has_no_rows = self.report.state == JobState::Succeeded && self.report.output.rows == 0;
        self.was_written_before() || has_no_rows && self.output.as_ref().is_some_and(keeps_rows)
    }

    /// Returns whether the query reads the output, and an earlier attempt at its request has written there. The cluster
    /// cannot recognize such a retry, because the write has changed its input.
    pub async fn has_written_own_input(
        &mut self,
        query: &CheckedQuery,
        options: &JobOptions,
    ) -> Result<bool> {
        let (Some(output), Some(given)) = (&mut self.output, self.delivery.output_options()) else {
            return Ok(false);
        };
        Ok(query
            .fingerprint_without(&given.path, options)
            .await?
            .is_some_and(|it| output.bind_to_own_reader(it)))
    }

    /// See [`OutputLocation::is_partly_written`].
    pub fn has_partly_written_output(&self) -> bool {
        self.output.as_ref().is_some_and(OutputLocation::is_partly_written)
    }

    /// If the query writes to an output that its script reads, keeps it from undoing what others write meanwhile.
    pub async fn protect_own_input(&mut self, query: &CheckedQuery, options: &JobOptions) -> Result<()> {
        self.has_listed_input = true;
        let (Some(output), Some(given)) = (&mut self.output, self.delivery.output_options()) else {
            return Ok(());
        };
        let may_conflict = given.replace_partitions || output.is_delta();
        if (may_conflict || given.statement.is_some())
            && query.fingerprint_without(&given.path, options).await?.is_some()
            || may_conflict && query.follows_reader_of(&given.path).await?
        {
            match output.is_delta() && !given.replace_partitions {
                true => output.expect_only_appends(),
                false => output.expect_unchanged_partitions()?,
            }
        }
        Ok(())
    }

    /// Binds the output to a job that the cluster has accepted before. `retry` is the request that it has just recognized.
    pub async fn bind_to_accepted_job(
        &mut self,
        client: &Client,
        retry: Option<RequestFingerprint>,
    ) -> Result<()> {
        if self.output.is_none() {
            return Ok(());
        }
        // If one of a retry's tables is empty, the cluster may have compared none of its files.
        self.has_listed_input &= retry.is_some_and(|it| it.has_comparable_files());
        let original = client.job_fingerprint(self.id).await?;
        self.bind_to_request(OutputRequest::Accepted { original, retry })
    }

    /// See [`OutputLocation::record_baseline`].
    pub async fn record_baseline(
        &mut self,
        client: &Client,
        name: JobIdentity,
        tracker: &StatementTracker,
    ) -> Result<()> {
        let Some(output) = &mut self.output else { return Ok(()) };
        Ok(output.record_baseline(client, name, tracker).await?)
    }

    /// See [`PreparedJob::record_origin`].
    pub fn record_origin(&mut self, client: &Client, job: &mut PreparedJob) {
        job.record_origin(client, self.id, self.output.as_mut().zip(self.delivery.output_options()));
    }

    /// See [`OutputOptions::add_those_of_job`]. If that adds any, the output must be checked again.
    /// It also learns the id by which outputs know the job, so call it before the first check.
    pub async fn adopt_output_options(&mut self, client: &Client) -> Result<()> {
        let Some(mut options) = self.delivery.output_options() else { return Ok(()) };
        self.first_id = client.request_state(self.id).await?.first_id.unwrap_or(self.id);
        if options.add_those_of_job(client, self.id).await? {
            note("The output is written with the options of the job's own statement.");
            self.delivery.set_output_options(options);
            self.output = None;
        }
        Ok(())
    }

    /// See [`OutputLocation::stage_directly`]. Rows that are also printed must be stored.
    pub async fn stage_directly(
        &self,
        job: &mut PreparedJob,
        is_private: bool,
    ) -> Result<Option<JobStaging>> {
        let Some(output) = self.output.as_ref().filter(|_| self.format().is_none()) else { return Ok(None) };
        Ok(output.stage_directly(job, is_private).await?)
    }

    pub fn has_output(&self) -> bool {
        self.output.is_some()
    }
}
