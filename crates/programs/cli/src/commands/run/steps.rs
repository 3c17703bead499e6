//! Runs the jobs of a statement that has been bound, and delivers its result.

use std::time::Instant;

use tidewater_client::{
    CheckedQuery, Client, ExplainMode, Frontend, JobIdentity, JobOptions, LastStep, LocalResult,
    OutputRequest, PlanningTarget, PreparedJob, StatementTracker,
};
use tidewater_types::{Failure, JobId, JobState, TableManifest};

use super::{PLANNING, QueryRun, run_job};
use crate::args::DeliveryArgs;
use crate::commands::monitor::JobMonitor;
use crate::commands::{warn_of_quorum_risk, warn_of_single_replica};
use crate::error::{Error, Result};
use crate::interrupt::Interrupts;
use crate::terminal::progress::with_spinner;
use crate::terminal::report::{describe, summary};
use crate::terminal::rows::Format;
use crate::terminal::{count, note, print};

/// The command's part in running a statement.
struct Steps<'a, 'b> {
    run: &'a mut QueryRun<'b>,
    client: &'a Client,
    options: &'a JobOptions,
    interrupts: &'a Interrupts,
}

impl Frontend for Steps<'_, '_> {
    type Outcome = ();
    type Error = Error;

    fn failure_in(error: &Error) -> Option<&Failure> {
        if let Error::Failed(failure) = error { Some(failure) } else { None }
    }

    fn tracker(&self) -> &StatementTracker {
        &self.run.tracker
    }

    async fn interruptible<T>(&self, work: impl Future<Output = tidewater_client::Result<T>>) -> Result<T> {
        self.interrupts.guard(work).await
    }

    async fn planning<T>(&self, work: impl Future<Output = tidewater_client::Result<T>>) -> Result<T> {
        self.interrupts.guard(with_spinner(PLANNING, work)).await
    }

    async fn begin(&mut self, query: &mut CheckedQuery) -> Result<Option<()>> {
        let &mut Self { ref mut run, client, options, interrupts } = self;
        query.set_output_partitions(run.monitor.partition_columns(&*query.result_schema()?));
        let explain = query.explain_mode();
        if explain != ExplainMode::No {
            let explaining = async { query.explain(PlanningTarget::of(client).await?, options).await };
            run.print_explanation(&interrupts.guard(with_spinner(PLANNING, explaining)).await?, explain)?;
            if explain == ExplainMode::Plan {
                return Ok(Some(()));
            }
        }
        run.check_delivery(query)?;
        run.path_inputs = query.path_inputs();
        interrupts.guard(run.monitor.protect_own_input(query, options)).await?;
        run.save = query.destination(options).table;
        run.tracker.set_table(query.written_table().or(options.destination.table.as_deref()));
        if run.name.repeatable {
            if interrupts.guard(run.monitor.has_written_own_input(query, options)).await? {
                return run.skip_published_request().map(Some);
            }
            let fingerprint = query.fingerprint(options);
            run.is_retry = interrupts.guard(client.recognize(run.name.id, fingerprint)).await?;
            if run.is_retry {
                interrupts.guard(run.monitor.bind_to_accepted_job(client, Some(fingerprint))).await?;
                return run
                    .run_final_job(client, None, explain == ExplainMode::Analyze, interrupts)
                    .await
                    .map(Some);
            }
            run.monitor.bind_to_request(OutputRequest::New(fingerprint))?;
            run.new_request = Some(fingerprint);
        }
        if !query.has_jobs() {
            run.tracker.start(client);
        } else if run.args.cluster.is_some() {
            interrupts.guard(run.monitor.record_baseline(client, run.name, &run.tracker)).await?;
        }
        if !(run.args.detach
            || run.name.repeatable
            || run.monitor.has_output()
            || run.monitor.deadline().is_some())
        {
            query.allow_unlogged_job();
        }
        Ok(None)
    }

    async fn run_intermediate_job(&mut self, query: &CheckedQuery, job: PreparedJob) -> Result<JobId> {
        let &mut Self { ref mut run, client, interrupts, .. } = self;
        let name = JobIdentity::new(None);
        let delivery = DeliveryArgs { deadline: run.monitor.deadline(), ..DeliveryArgs::default() };
        let mut monitor = JobMonitor::new(name.id, delivery).await?;
        let outcome = run_job(client, name, Some(job), &mut monitor, interrupts).await;
        run.monitor.record_intermediate_job(monitor.report());
        outcome?;
        match query.explain_mode() {
            ExplainMode::No => note(summary(monitor.report())),
            _ => run.print_plan(format!("\n{}", describe(monitor.report())))?,
        }
        Ok(name.id)
    }

    async fn finish(&mut self, query: &mut CheckedQuery, step: LastStep) -> Result<()> {
        let &mut Self { ref mut run, client, interrupts, .. } = self;
        let is_analyzing = query.explain_mode() == ExplainMode::Analyze;
        match step {
            LastStep::FinalJob(job) => {
                run.run_final_job(client, Some(job), is_analyzing, interrupts).await?;
                if let Some(rows) = query.changed_rows().filter(|_| !run.args.detach) {
                    note(format!("Rows affected: {rows}."));
                }
            }
            LastStep::Rows(rows) if is_analyzing && run.monitor.has_output() => {
                let started = Instant::now();
                interrupts.guard(run.deliver_rows(rows)).await?;
                let analysis = LocalResult::analysis(run.monitor.report().output.rows, started);
                run.print_plan(format!("\n{analysis}"))?;
            }
            LastStep::Rows(rows) if is_analyzing => {
                run.print_plan(format!("\n{}", interrupts.guard(rows.analyze()).await?))?;
                run.monitor.succeed_locally(None);
            }
            LastStep::Rows(rows) => interrupts.guard(run.deliver_rows(rows)).await?,
            LastStep::Saved { manifest, risk } => {
                warn_of_quorum_risk(risk);
                run.deliver_saved(client, &manifest, interrupts).await?;
            }
            LastStep::Done(outcome) => {
                note(outcome);
                run.monitor.succeed_locally(query.changed_rows());
            }
        }
        Ok(())
    }

    async fn prepare_restart(&mut self, query: &CheckedQuery, failure: &Failure) -> Result<bool> {
        let &mut Self { ref mut run, client, options, interrupts } = self;
        let has_failed_job = run.monitor.report().state == JobState::Failed || query.has_lost_job(failure);
        let is_printing = run.has_begun_rows && run.monitor.format().is_some();
        let has_successor = interrupts.until_second(run.follow_successor(client)).await?;
        // A request id keeps the outcome of its job, unless it has passed to another.
        if is_printing || has_failed_job && run.name.repeatable && !has_successor {
            return Ok(false);
        }
        // The cluster has no record of a lost job, so only this leads to its lines in the workers' logs.
        let lost =
            if query.has_lost_job(failure) { format!(" (job {})", run.name.id) } else { String::new() };
        note(format!("Nothing was published, so the statement starts again: {failure}{lost}"));
        if has_successor {
            run.tracker.follow_job(client, true);
        } else if has_failed_job {
            run.name = JobIdentity::new(None);
            run.tracker = run.tracker.restarted(client, run.name.id).await;
            interrupts.guard(run.monitor.restart(run.name.id, query)).await?;
            run.tell_monitor_the_time_zone();
        }
        run.save.clone_from(&options.destination.table);
        Ok(true)
    }
}

impl QueryRun<'_> {
    pub(super) async fn run_query(
        &mut self,
        client: &Client,
        mut query: CheckedQuery,
        interrupts: &Interrupts,
    ) -> Result<()> {
        let options = &self.options();
        let outcome = query.run(client, options, &mut Steps { run: self, client, options, interrupts }).await;
        let outcome = match outcome {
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

    /// Whether the job of a `CREATE TABLE IF NOT EXISTS` has succeeded without saving.
    async fn has_found_table(&self, client: &Client) -> bool {
        self.monitor.report().output.copies == 0
            && matches!(client.statement(self.name.id).await, Ok(Some(it)) if it.was_done_before && it.output.is_none())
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
            self.monitor.record_origin(client, job);
            if !self.args.detach {
                job.allow_restart(self.name);
            }
        }
        self.require_claim(client);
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
            Some(table) if !self.is_retry && self.has_found_table(client).await => {
                note(format!("Another client has created {table} first, so nothing was saved."));
            }
            Some(table) => {
                let copies = self.monitor.report().output.copies;
                let made = count(copies.into(), "replica");
                note(match self.is_retry {
                    true if self.monitor.report().output.rows == 0 => {
                        format!("That job wrote no rows to {table}. This run did not save it again.")
                    }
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
