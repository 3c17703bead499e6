//! `tidewater run`, which checks a query, plans it, submits it, follows the job and fetches the result.

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use tidewater_client::{
    CheckedQuery, Client, ExplainMode, Explanation, InputFingerprint, JobIdentity, JobOptions, LocalResult,
    OutputRequest, PathInput, PlanOverrides, Planner, PlanningTarget, PreparedJob, PublicationState,
    QueryEnvironment, QueryStep, RequestFingerprint, StatementKind, StatementTracker, TemporarySchema, UTC,
    check_table_names, defines_names, split_script,
};
use tidewater_types::{Failure, FailureKind, IoLimits, JobState, OutputDestination, TableManifest};

use super::monitor::JobMonitor;
use super::other_attempts::OtherAttempts;
use super::{ClusterLocation, outcome, warn_of_quorum_risk, warn_of_single_replica};
use crate::args::{DeliveryArgs, PlanOverrideArgs, RunArgs};
use crate::error::{Error, PUBLICATION, Result, invalid_path};
use crate::interrupt::Interrupts;
use crate::local::{ClusterKind, TemporaryCluster, hypothetical_members, size_for_one_query};
use crate::terminal::progress::with_spinner;
use crate::terminal::report::{describe, summary};
use crate::terminal::rows::Format;
use crate::terminal::{count, events, note, print, screen_width, wrap};

const PLANNING: &str = "Planning";

/// Runs each statement of the text in turn, and stops at the first that fails.
pub async fn run(mut args: RunArgs) -> Result<()> {
    if args.events {
        events::enable();
    }
    let script = read_script(&args);
    let interrupts = Interrupts::listen()?;
    if args.cancel_on_eof {
        interrupts.raise_at_end_of_input();
    }
    let name = JobIdentity::new(args.request_id.as_deref());
    let DeliveryArgs { deadline, output, .. } = &args.delivery;
    let output = output.as_deref().filter(|_| !args.temporary_output);
    let tracker = StatementTracker::new(name, args.request_id.as_deref(), deadline.map(Into::into), output)
        .for_user(user_name().as_deref(), args.priority);
    tracker.set_sql(args.sql.as_deref().unwrap_or_default());
    tracker.set_table(args.save.as_deref());
    let monitor = JobMonitor::without_output(name.id, std::mem::take(&mut args.delivery))?;
    let save = args.save.take();
    let time_zone = args.planning.time_zone.take();
    let statements = script.as_deref().ok().and_then(|script| split_script(script).ok()).unwrap_or_default();
    let mut _workers = None;
    if args.cluster.is_none() && statements.len() > 1 && statements.into_iter().any(defines_names) {
        (args.cluster, _workers) =
            Some(interrupts.guard(TemporaryCluster::for_session(args.size)).await?).unzip();
    }
    let temporary_schema = Arc::new(TemporarySchema::new(args.session));
    let mut last = QueryRun {
        temporary_schema: temporary_schema.clone(),
        args: &args,
        name,
        monitor,
        tracker,
        is_recorded: true,
        client: None,
        save,
        time_zone,
        path_inputs: Vec::new(),
        temporary: None,
        is_retry: false,
        new_request: None,
        has_begun_rows: false,
        plan: None,
    };
    let outcome = match (last.run_script(script, &interrupts).await, &args.request_id) {
        (Err(Error::Failed(failure)), _) if last.has_nothing_left_to_do() => {
            note(format!("warning: {failure}"));
            last.skip_published_request()
        }
        (Err(error), Some(id)) => Err(last.other_attempts(id).consider(error, &interrupts).await),
        (outcome, _) => outcome,
    };
    let plan = last.plan.take();
    temporary_schema.close().await;
    last.finish(outcome, &interrupts).await?;
    if args.events {
        events::Event::Succeeded { plan: plan.as_deref() }.emit();
    }
    Ok(())
}

/// The cluster's keys name nobody, so this is only a label.
fn user_name() -> Option<String> {
    std::env::var("USER").ok().filter(|name| !name.is_empty())
}

fn read_script(args: &RunArgs) -> Result<String> {
    Ok(match &args.file {
        Some(path) if path == Path::new("-") => {
            std::io::read_to_string(std::io::stdin()).map_err(invalid_path(path))?
        }
        Some(path) => std::fs::read_to_string(path).map_err(invalid_path(path))?,
        None => args.sql.clone().unwrap_or_default(),
    })
}

/// Runs one statement.
struct QueryRun<'a> {
    args: &'a RunArgs,
    name: JobIdentity,
    monitor: JobMonitor,
    tracker: StatementTracker,
    /// Whether a standing cluster is told the outcome. It is not for a statement that runs nothing, such as EXPLAIN.
    is_recorded: bool,
    client: Option<Client>,
    /// The table that the statement saves to.
    save: Option<String>,
    time_zone: Option<String>,
    /// The paths that the script has read so far.
    path_inputs: Vec<PathInput>,
    temporary: Option<TemporaryCluster>,
    temporary_schema: Arc<TemporarySchema>,
    /// Whether the cluster had accepted this request before.
    is_retry: bool,
    /// The request, if it has an id and the cluster had not accepted it.
    new_request: Option<RequestFingerprint>,
    /// Whether rows that are computed in the client may have been delivered.
    has_begun_rows: bool,
    /// What EXPLAIN has printed, if that is the script's latest result.
    plan: Option<String>,
}

impl QueryRun<'_> {
    async fn run_script(&mut self, script: Result<String>, interrupts: &Interrupts) -> Result<()> {
        // The options for the result apply to the last statement, but are checked before the first one runs.
        interrupts.guard(self.monitor.check_output()).await?;
        check_table_names(&self.args.tables)?;
        let sql = script?;
        let statements = split_script(&sql)?;
        let (last, earlier) = statements.split_last().expect("a script has a statement");
        self.tracker.set_sql(last);
        if !earlier.is_empty() && (self.args.detach || self.name.repeatable) {
            return Err(
                Failure::invalid("--detach and --request-id are for one statement, not for several").into()
            );
        }
        // A program that has the last result written gives no format, and could not tell a drawn table from a plan.
        let is_written_for_a_program = self.args.events && (self.save.is_some() || self.monitor.has_output());
        for statement in earlier {
            let name = JobIdentity::new(None);
            let delivery = DeliveryArgs {
                format: self.monitor.format().or(is_written_for_a_program.then_some(Format::Arrow)),
                deadline: self.monitor.deadline(),
                ..DeliveryArgs::default()
            };
            let monitor = JobMonitor::new(name.id, delivery).await?;
            let mut run = QueryRun {
                args: self.args,
                name,
                tracker: StatementTracker::new(name, None, monitor.deadline().map(Into::into), None)
                    .for_user(user_name().as_deref(), self.args.priority),
                is_recorded: true,
                client: None,
                monitor,
                save: None,
                time_zone: self.time_zone.take(),
                path_inputs: std::mem::take(&mut self.path_inputs),
                temporary: None,
                temporary_schema: self.temporary_schema.clone(),
                is_retry: false,
                new_request: None,
                has_begun_rows: false,
                plan: self.plan.take(),
            };
            let outcome = run.run(statement.to_string(), interrupts).await;
            self.time_zone = run.time_zone.take();
            self.path_inputs = std::mem::take(&mut run.path_inputs);
            self.plan = run.plan.take();
            run.finish(outcome, interrupts).await?;
            if self.args.events && PUBLICATION.state() == PublicationState::Published {
                events::Event::Changed.emit();
            }
            PUBLICATION.start_statement();
        }
        self.run(last.to_string(), interrupts).await
    }

    /// Tells a standing cluster the statement's outcome, and writes the report.
    async fn finish(self, outcome: Result<()>, interrupts: &Interrupts) -> Result<()> {
        if let Some(cluster) = self.args.cluster.as_ref().filter(|_| self.is_recorded)
            && let Some(client) = self.client.clone().or_else(|| self.connect(cluster).ok())
        {
            outcome::record(&self.tracker, &client, outcome::state_after(outcome.as_ref()), interrupts).await;
        }
        self.monitor.finish(outcome)
    }

    async fn run(&mut self, sql: String, interrupts: &Interrupts) -> Result<()> {
        self.tracker.set_sql(&sql);
        let checking = CheckedQuery::check(sql.clone(), self.environment(), self.planner());
        let query = interrupts
            .guard(async { Ok::<_, Error>(with_spinner("Looking at the input", checking).await) })
            .await?;
        // Invalid SQL is refused without a cluster, but a retry may come when its input has gone.
        let mut query = if self.name.repeatable && self.args.cluster.is_some() { query } else { Ok(query?) };
        if let Ok(query) = &mut query {
            query.set_earlier_inputs(self.path_inputs.clone());
            self.tracker.set_table(query.written_table().or(self.save.as_deref()));
            self.is_recorded = query.explain_mode() != ExplainMode::Plan;
            query.set_identity(self.name);
            if query.changed_path().is_some() && interrupts.guard(self.is_lake_change_done(query)).await? {
                return Ok(());
            }
            // The cluster remembers request ids only for jobs, so it cannot recognize a retry of the client's own commit.
            if self.args.detach || self.name.repeatable && self.changes_table(query) {
                query.require_job();
            }
        }
        if let Ok(StatementKind::SetTimeZone(zone)) = query.as_ref().map(CheckedQuery::kind) {
            self.refuse_destination()?;
            self.is_recorded = false;
            self.time_zone = Some(zone.clone());
            self.monitor.succeed_locally(None);
            return Ok(());
        }
        if query.as_ref().is_ok_and(|it| it.kind().target().is_none() || it.explain_mode() != ExplainMode::No)
        {
            self.plan = None;
        }
        self.tell_monitor_the_time_zone();
        let Some(cluster) = &self.args.cluster else {
            return self.run_without_cluster(query?, interrupts).await;
        };
        let client = self.connect(cluster)?;
        self.client = Some(client.clone());
        let target = query.as_ref().ok().and_then(|query| query.kind().target()).map(String::from);
        let binding = async {
            let mut query = query?;
            query.bind(Some(&client)).await.map(|()| query)
        };
        match interrupts.guard(with_spinner(PLANNING, binding)).await {
            Ok(query) => self.run_query(&client, query, interrupts).await,
            Err(Error::Failed(cause)) if self.name.repeatable && cause.kind != FailureKind::Cancelled => {
                interrupts.guard(self.recognize_unplanned(&client, &sql, cause)).await?;
                self.save = self.save.take().or(target);
                self.run_final_job(&client, None, false, interrupts).await
            }
            Err(error) => Err(error),
        }
    }

    /// A lake table remembers its own request ids. Returns whether it has this one, which then counts as a success.
    async fn is_lake_change_done(&mut self, query: &mut CheckedQuery) -> Result<bool> {
        if self.args.detach {
            return Err(Failure::invalid(
                "--detach cannot change a lake table, whose commit the client makes",
            )
            .into());
        }
        self.tracker.expect_no_final_job();
        self.monitor.expect_no_final_job();
        let path = query.changed_path().unwrap_or_default();
        self.tracker.set_output(path.split('#').next().unwrap_or(path).as_ref());
        let client = self.args.cluster.as_ref().map(|cluster| self.connect(cluster)).transpose()?;
        if query.explain_mode() == ExplainMode::Plan || !query.was_committed(client.as_ref()).await? {
            return Ok(false);
        }
        PUBLICATION.record_published();
        self.monitor.succeed_locally(Some(0));
        note("The table records that this request has changed it, so nothing new runs.");
        Ok(true)
    }

    fn connect(&self, cluster: &str) -> Result<Client> {
        ClusterLocation::of(cluster)?.connect(self.args.pin, &self.args.keys, self.args.leader_timeout)
    }

    fn other_attempts<'a>(&'a self, request_id: &'a str) -> OtherAttempts<'a> {
        let cluster = self.args.cluster.as_ref().map(|cluster| (self.connect(cluster), request_id));
        OtherAttempts { monitor: &self.monitor, cluster, new_request: self.new_request }
    }

    /// Starts a temporary cluster, unless the statement runs no job.
    async fn run_without_cluster(&mut self, mut query: CheckedQuery, interrupts: &Interrupts) -> Result<()> {
        if let Some(table) = query.cluster_table() {
            let advice = format!("give --table {table}=PATH, or --cluster for a cluster's tables");
            return Err(Failure::invalid(format!("there is no table \"{table}\": {advice}")).into());
        }
        interrupts.guard(query.bind(None)).await?;
        let size = size_for_one_query(self.args.size);
        let options = self.options();
        if query.explain_mode() == ExplainMode::Plan {
            let io_limits =
                IoLimits { link_bytes_per_s: size.network_rate.map(|rate| rate.0), ..IoLimits::default() };
            let target =
                PlanningTarget { workers: hypothetical_members(size), io_limits, ..Default::default() };
            let explanation =
                interrupts.guard(with_spinner(PLANNING, query.explain(target, &options))).await?;
            return self.print_explanation(&explanation, ExplainMode::Plan);
        }
        if !query.has_jobs() && query.explain_mode() == ExplainMode::No {
            self.check_delivery(&query)?;
            interrupts.guard(self.monitor.protect_own_input(&query, &options)).await?;
            if self.name.repeatable {
                if interrupts.guard(self.monitor.has_written_own_input(&query, &options)).await? {
                    return self.skip_published_request();
                }
                self.monitor.bind_to_request(OutputRequest::Local(query.fingerprint(&options)))?;
            }
            let rows = interrupts.guard(query.start_without_cluster(&options)).await?;
            return interrupts.guard(self.deliver_rows(rows)).await;
        }
        let cluster = interrupts
            .guard(self.temporary.insert(TemporaryCluster::new()?).start(size, ClusterKind::Temporary))
            .await?;
        let client = cluster.connect(None, &Default::default(), self.args.leader_timeout.leader_timeout)?;
        self.run_query(&client, query, interrupts).await
    }

    async fn run_query(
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
            note(format!("Nothing was published, so the statement starts again: {failure}"));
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

    fn tell_monitor_the_time_zone(&mut self) {
        self.monitor.set_time_zone(Some(self.time_zone.as_deref().unwrap_or(UTC)));
    }

    /// Whether the command asks only for an output, and this very request had written that before it began.
    fn has_nothing_left_to_do(&self) -> bool {
        let asks_for_more = self.save.is_some() || self.monitor.format().is_some() || self.args.detach;
        self.monitor.was_written_before() && self.monitor.request().is_some() && !asks_for_more
    }

    fn skip_published_request(&mut self) -> Result<()> {
        PUBLICATION.record_published();
        self.tracker.speak_for_earlier_attempt();
        self.monitor.expect_no_final_job();
        self.monitor.succeed_locally(None);
        note("This request has written its output before, so nothing new runs.");
        match self.monitor.format() {
            Some(_) => {
                Err(Failure::invalid("the rows cannot be printed again, since the query reads its output")
                    .into())
            }
            None => Ok(()),
        }
    }

    /// Call this for a statement that has no result.
    fn refuse_destination(&self) -> Result<()> {
        if self.save.is_some() || self.monitor.has_output() {
            let message = "--save and --output are for queries, and this statement has no result";
            return Err(Failure::invalid(message).into());
        }
        Ok(())
    }

    fn check_delivery(&mut self, query: &CheckedQuery) -> Result<()> {
        self.monitor.check_schema(&*query.result_schema()?)?;
        if query.kind().target().is_some() {
            self.refuse_destination()?;
            self.monitor.print_nothing();
        }
        if query.has_jobs() {
            return Ok(());
        }
        if self.args.detach || self.name.repeatable && self.changes_table(query) {
            return Err(
                Failure::invalid("--detach and --request-id need a job, and DROP TABLE has none").into()
            );
        }
        self.tracker.expect_no_final_job();
        self.monitor.expect_no_final_job();
        Ok(())
    }

    fn changes_table(&self, query: &CheckedQuery) -> bool {
        self.save.is_some() || query.kind().target().is_some()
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

    async fn deliver_rows(&mut self, rows: LocalResult) -> Result<()> {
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
    async fn run_final_job(
        &mut self,
        client: &Client,
        prepared: Option<PreparedJob>,
        is_analyzing: bool,
        interrupts: &Interrupts,
    ) -> Result<()> {
        if self.is_retry {
            note(format!("This request was accepted before, as job {}, so nothing new runs.", self.name.id));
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
        let staging = match prepared.as_mut().filter(|_| self.save.is_none() && !self.args.temporary_output) {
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

    /// Succeeds if a request whose planning failed with `cause` is a retry of one that was accepted.
    async fn recognize_unplanned(&mut self, client: &Client, sql: &str, cause: Failure) -> Result<()> {
        let fingerprint = CheckedQuery::fingerprint_unplanned(
            client,
            sql,
            self.environment(),
            &self.options(),
            self.planner(),
            &cause,
        )
        .await?;
        let is_unreadable = fingerprint.input == InputFingerprint::Unreadable;
        match client.recognize(self.name.id, fingerprint).await {
            Ok(true) => self.is_retry = true,
            Ok(false) => return Err(cause.into()),
            // The input's storage is down or hangs, so this may be a retry of a job that has succeeded.
            Err(tidewater_client::Error::Failed(_))
                if is_unreadable && matches!(cause.kind, FailureKind::Faults | FailureKind::Refused) =>
            {
                return Err(Error::Unknown(format!("the input cannot be compared with the job's: {cause}")));
            }
            Err(tidewater_client::Error::Failed(refusal)) if is_unreadable => {
                return Err(Failure::new(refusal.kind, format!("{cause}.\nAlso, {refusal}")).into());
            }
            Err(error) => return Err(error.into()),
        }
        self.monitor.bind_to_accepted_job(client, Some(fingerprint)).await
    }

    fn print_explanation(
        &mut self,
        Explanation { text, estimate }: &Explanation,
        kind: ExplainMode,
    ) -> Result<()> {
        match self.monitor.format() {
            Some(Format::Json) if kind == ExplainMode::Plan => {
                self.print_plan(serde_json::json!({ "estimate": estimate, "plan": text }).to_string())
            }
            _ => self.print_plan(wrap(text.trim_end(), screen_width(), 2)),
        }
    }

    fn print_plan(&mut self, text: String) -> Result<()> {
        print(&text)?;
        self.plan.get_or_insert_default().extend([&text, "\n"]);
        Ok(())
    }

    fn environment(&self) -> QueryEnvironment {
        QueryEnvironment {
            time_zone: self.time_zone.clone(),
            temporary: Some(self.temporary_schema.clone()),
            ..QueryEnvironment::unrestricted(self.args.tables.clone())
        }
    }

    fn planner(&self) -> Planner {
        Planner::new(self.args.planning.limits(crate::args::PlanningArgs::client_memory()))
    }

    fn options(&self) -> JobOptions {
        let PlanOverrideArgs {
            fan_in,
            levels,
            merge_on_reducers,
            waves,
            task_memory,
            split_size,
            compress,
            time_limit,
        } = self.args.tuning;
        JobOptions {
            destination: OutputDestination::new(self.save.clone(), self.args.replicas.replicas),
            overrides: PlanOverrides {
                fan_in,
                levels,
                merge_on_reducers,
                waves,
                task_memory,
                split_size,
                compress,
                time_limit_s: time_limit.map(|time| time.as_secs().try_into().unwrap_or(u32::MAX)),
                io_limits: self.args.limits.into(),
                input_size: self.args.input_size,
            },
        }
    }
}

/// Submits a job, follows it and delivers its result. Ctrl-C cancels it.
pub async fn run_job(
    client: &Client,
    name: JobIdentity,
    prepared: Option<PreparedJob>,
    monitor: &mut JobMonitor,
    interrupts: &Interrupts,
) -> Result<()> {
    let running = async {
        // Ctrl-C never interrupts a submission that has been sent, because the cancellation could then overtake it.
        monitor.submit(client, name, prepared, interrupts).await?;
        tokio::select! {
            ended = monitor.watch(client) => ended,
            () = interrupts.wait_for(1) => monitor.cancel(client).await,
        }
    };
    interrupts.until_second(running).await?;
    monitor.deliver(client, interrupts).await
}
