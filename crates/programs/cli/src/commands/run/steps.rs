//! Runs the jobs of a statement that has been bound, and delivers its result.

use std::time::Instant;

use tidewater_client::{
    CheckedQuery, Client, ExplainMode, JobIdentity, LocalResult, OutputRequest, PlanningTarget, PreparedJob,
    PublicationState, QueryStep,
};
use tidewater_types::{JobState, TableManifest};

use super::{PLANNING, QueryRun, run_job};
use crate::args::DeliveryArgs;
use crate::commands::monitor::JobMonitor;
use crate::commands::{warn_of_quorum_risk, warn_of_single_replica};
use crate::error::{Error, PUBLICATION, Result};
use crate::interrupt::Interrupts;
use crate::terminal::progress::with_spinner;
use crate::terminal::report::{describe, summary};
use crate::terminal::rows::Format;
use crate::terminal::{count, note, print};

impl QueryRun<'_> {
    pub(super) async fn run_query(
        &mut self,
        client: &Client,
        mut query: CheckedQuery,
        interrupts: &Interrupts,
    ) -> Result<()> {
        let outcome = match self.run_with_restarts(client, &mut query, interrupts).await {
            Err(Error::Failed(failure)) if query.was_created_meanwhile(&failure) => {
                note("Another client has just created the table, so nothing was saved.");
                self.monitor.succeed_locally(None);
                Ok(())
            }
            // Another attempt at the request may have got further.
            Err(Error::Failed(failure)) if query.changed_path().is_some() => {
                let is_done = interrupts.until_second(self.is_lake_change_done(&mut query)).await;
                is_done.and_then(|is_done| if is_done { Ok(()) } else { Err(failure.into()) })
            }
            outcome => outcome,
        };
        query.close().await;
        outcome
    }

    /// Runs the statement again if it loses an intermediate result before it has published or printed anything.
    async fn run_with_restarts(
        &mut self,
        client: &Client,
        query: &mut CheckedQuery,
        interrupts: &Interrupts,
    ) -> Result<()> {
        let save = self.save.clone();
        loop {
            let failure = match self.run_steps(client, query, interrupts).await {
                Err(Error::Failed(failure)) if query.can_restart_after(&failure) => failure,
                outcome => return outcome,
            };
            let has_failed_job =
                self.monitor.report().state == JobState::Failed || query.has_lost_job(&failure);
            let is_printing = self.has_begun_rows && self.monitor.format().is_some();
            // A request id keeps the outcome of its job.
            if is_printing
                || has_failed_job && self.name.repeatable
                || PUBLICATION.state() != PublicationState::NothingSent
            {
                return Err(failure.into());
            }
            // The cluster has no record of a lost job, so only this leads to its lines in the workers' logs.
            let lost =
                if query.has_lost_job(&failure) { format!(" (job {})", self.name.id) } else { String::new() };
            note(format!("Nothing was published, so the statement starts again: {failure}{lost}"));
            if has_failed_job {
                self.name = JobIdentity::new(None);
                self.tracker = self.tracker.restarted(client, self.name.id).await;
                interrupts.guard(self.monitor.restart(self.name.id, query)).await?;
                self.tell_monitor_the_time_zone();
            }
            self.save = save.clone();
            interrupts.guard(with_spinner(PLANNING, query.restart(client, &failure))).await?;
        }
    }

    async fn run_steps(
        &mut self,
        client: &Client,
        query: &mut CheckedQuery,
        interrupts: &Interrupts,
    ) -> Result<()> {
        let options = self.options();
        let explain = query.explain_mode();
        if explain != ExplainMode::No {
            let explanation = interrupts
                .guard(with_spinner(PLANNING, async {
                    query.explain(PlanningTarget::of(client).await?, &options).await
                }))
                .await?;
            self.print_explanation(&explanation, explain)?;
            if explain == ExplainMode::Plan {
                return Ok(());
            }
        }
        let is_analyzing = explain == ExplainMode::Analyze;
        self.check_delivery(query)?;
        self.path_inputs = query.path_inputs();
        interrupts.guard(self.monitor.protect_own_input(query, &options)).await?;
        self.save = query.destination(&options).table;
        self.tracker.set_table(query.written_table().or(options.destination.table.as_deref()));
        if self.name.repeatable {
            if interrupts.guard(self.monitor.has_written_own_input(query, &options)).await? {
                return self.skip_published_request();
            }
            let fingerprint = query.fingerprint(&options);
            self.is_retry = interrupts.guard(client.recognize(self.name.id, fingerprint)).await?;
            match self.is_retry {
                true => {
                    interrupts.guard(self.monitor.bind_to_accepted_job(client, Some(fingerprint))).await?
                }
                false => {
                    self.monitor.bind_to_request(OutputRequest::New(fingerprint))?;
                    self.new_request = Some(fingerprint);
                }
            }
        }
        if !query.has_jobs() {
            self.tracker.start(client);
        }
        if !(self.args.detach
            || self.name.repeatable
            || self.monitor.has_output()
            || self.monitor.deadline().is_some())
        {
            query.allow_unlogged_job();
        }
        while !self.is_retry {
            match interrupts.guard(with_spinner(PLANNING, query.advance(client, &options))).await? {
                QueryStep::IntermediateJob(job) => {
                    if self.name.repeatable
                        && let Some(record) = interrupts.guard(client.statement(self.name.id)).await?
                        && record.started_ms != self.tracker.started_ms()
                    {
                        self.earlier_attempt = Some(record);
                    }
                    self.run_intermediate_job(client, query, job, interrupts).await?
                }
                QueryStep::FinalJob(job) => {
                    self.run_final_job(client, Some(job), is_analyzing, interrupts).await?;
                    if let Some(rows) = query.changed_rows().filter(|_| !self.args.detach) {
                        note(format!("Rows affected: {rows}."));
                    }
                    return Ok(());
                }
                QueryStep::Rows(rows) if is_analyzing && self.monitor.has_output() => {
                    let started = Instant::now();
                    interrupts.guard(self.deliver_rows(rows)).await?;
                    let analysis = LocalResult::analysis(self.monitor.report().output.rows, started);
                    return self.print_plan(format!("\n{analysis}"));
                }
                QueryStep::Rows(rows) if is_analyzing => {
                    self.print_plan(format!("\n{}", interrupts.guard(rows.analyze()).await?))?;
                    self.monitor.succeed_locally(None);
                    return Ok(());
                }
                QueryStep::Rows(rows) => return interrupts.guard(self.deliver_rows(rows)).await,
                QueryStep::Saved { manifest, risk, .. } => {
                    warn_of_quorum_risk(risk);
                    return self.deliver_saved(client, &manifest, interrupts).await;
                }
                QueryStep::Done(outcome) => {
                    note(outcome);
                    self.monitor.succeed_locally(query.changed_rows());
                    return Ok(());
                }
            }
        }
        self.run_final_job(client, None, is_analyzing, interrupts).await
    }

    async fn run_intermediate_job(
        &mut self,
        client: &Client,
        query: &mut CheckedQuery,
        job: PreparedJob,
        interrupts: &Interrupts,
    ) -> Result<()> {
        let name = JobIdentity::new(None);
        let delivery = DeliveryArgs { deadline: self.monitor.deadline(), ..DeliveryArgs::default() };
        let mut monitor = JobMonitor::new(name.id, delivery).await?;
        let job = job.of_statement(&self.tracker, true);
        let outcome = run_job(client, name, Some(job), &mut monitor, interrupts).await;
        self.monitor.record_intermediate_job(monitor.report());
        outcome?;
        match query.explain_mode() {
            ExplainMode::No => note(summary(monitor.report())),
            _ => self.print_plan(format!("\n{}", describe(monitor.report())))?,
        }
        interrupts.guard(query.add_result(client, name.id)).await
    }

    pub(super) async fn deliver_rows(&mut self, rows: LocalResult) -> Result<()> {
        self.has_begun_rows = true;
        self.monitor.print_unless_exported(Format::Table);
        self.monitor.deliver_rows(rows.schema.clone(), rows.batches()).await
    }

    async fn deliver_saved(
        &mut self,
        client: &Client,
        saved: &TableManifest,
        interrupts: &Interrupts,
    ) -> Result<()> {
        let table = self.save.as_ref().expect("the rows were saved to a table");
        self.tracker.set_saved();
        let rows = saved.rows();
        note(format!("Saved {} to {table}.", count(rows, "row")));
        self.monitor.succeed_locally(Some(rows));
        self.monitor.deliver_table(client, table, saved, interrupts).await
    }

    /// `prepared` is `None` if the cluster has accepted this request before.
    pub(super) async fn run_final_job(
        &mut self,
        client: &Client,
        mut prepared: Option<PreparedJob>,
        is_analyzing: bool,
        interrupts: &Interrupts,
    ) -> Result<()> {
        if self.is_retry {
            note(format!("This request was accepted before, as job {}, so nothing new runs.", self.name.id));
        }
        if let Some(job) = &mut prepared {
            interrupts.guard(self.monitor.record_origin(client, job)).await?;
        }
        if self.save.is_some() {
            self.monitor.expect_save()?;
        }
        if !is_analyzing && self.save.is_none() {
            self.monitor.print_unless_exported(Format::Table);
        }
        let needs_client = self.monitor.delivers() && !self.args.detach;
        let mut prepared = prepared.map(|job| job.of_statement(&self.tracker, needs_client));
        if prepared.is_none() {
            self.tracker.follow_job(client, needs_client);
        }
        if self.args.detach {
            interrupts.until_second(self.monitor.submit(client, self.name, prepared, interrupts)).await?;
            return Ok(print(self.name.id)?);
        }
        let is_private = self.temporary.is_some();
        // The result of a request id can be fetched again after it has been published, so the cluster must store it.
        let is_stored =
            self.save.is_some() || self.args.temporary_output || self.name.repeatable && !is_private;
        let staging = match prepared.as_mut().filter(|_| !is_stored) {
            Some(job) => interrupts.guard(self.monitor.stage_directly(job, is_private)).await?,
            None => None,
        };
        let outcome = run_job(client, self.name, prepared, &mut self.monitor, interrupts).await;
        match staging {
            Some(staging) if !is_private && self.monitor.may_need_delivery(&outcome) => staging.keep(),
            Some(staging) => _ = interrupts.until_second(staging.discard()).await,
            None => {}
        }
        outcome?;
        if is_analyzing {
            self.print_plan(format!("\n{}", describe(self.monitor.report())))?;
        } else {
            note(summary(self.monitor.report()));
        }
        match &self.save {
            Some(table) => {
                let copies = self.monitor.report().output.copies;
                let made = count(copies.into(), "replica");
                note(match self.is_retry {
                    true => format!("That job saved {table}, in {made}. This run did not save it again."),
                    false if copies == 0 => format!("Saved as {table}."),
                    false => format!("Saved as {table}, in {made}."),
                });
                warn_of_single_replica(copies as usize);
            }
            // The result of a job with a request id is kept until it expires, for a client that retries.
            None if self.name.repeatable => {}
            None => client.release(self.name.id).await,
        }
        Ok(())
    }
}
