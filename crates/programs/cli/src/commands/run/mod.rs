//! `tidewater run`, which checks a query, plans it, submits it, follows the job and fetches the result.

mod csv_columns;
mod retries;
mod spark_steps;
mod steps;

use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewater_client::{
    AttachedCatalog, CheckedQuery, Client, ExplainMode, Explanation, Export, JobIdentity, JobOptions,
    OutputOptions, OutputRequest, PathInput, PlanOverrides, Planner, PlanningTarget, PreparedJob,
    PublicationState, QueryEnvironment, RequestFingerprint, SchemaName, StatementKind, StatementTracker,
    Step, Target, TemporarySchema, UTC, check_table_names, defines_names, is_plainly_a_query,
    within_planning_timeout,
};
use tidewater_types::{Failure, FailureKind, IoLimits, OutputDestination};

use self::spark_steps::steps_of;
use super::failure::left_open;
use super::monitor::JobMonitor;
use super::{ClusterLocation, outcome};
use crate::args::{DeliveryArgs, PlanOverrideArgs, RunArgs};
use crate::error::{Error, PUBLICATION, Result, invalid_path};
use crate::interrupt::Interrupts;
use crate::local::{ClusterKind, TemporaryCluster, hypothetical_members, size_for_one_query};
use crate::terminal::progress::with_spinner;
use crate::terminal::rows::Format;
use crate::terminal::{events, note, print, screen_width, wrap};

const PLANNING: &str = "Planning";

/// Runs each statement of the text in turn, and stops at the first that fails.
pub async fn run(mut args: RunArgs) -> Result<()> {
    if args.events {
        events::enable();
    }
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
    let mut monitor = JobMonitor::without_output(name.id, std::mem::take(&mut args.delivery)).map_err(
        |error| match error {
            Error::Failed(ref failure) if name.repeatable && failure.kind != FailureKind::Invalid => {
                left_open(error)
            }
            error => error,
        },
    )?;
    let save = args.save.take();
    let time_zone = args.planning.time_zone.clone();
    // The options for the result apply to the last statement, but are checked before the first one runs.
    let script = interrupts
        .guard(async {
            within_planning_timeout(args.planning.planning_timeout, monitor.check_output()).await?;
            steps_of(&read_script(&args).await?, &args).await
        })
        .await;
    let statements = script.as_deref().unwrap_or_default();
    let mut _workers = None;
    let has_session =
        statements.len() > 1 && !name.repeatable && statements.iter().any(|it| defines_names(&it.sql));
    if args.cluster.is_none() && has_session {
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
        zone_of_next_script: args.events.then(|| time_zone.as_deref().unwrap_or(UTC).to_owned()),
        time_zone,
        catalogs: AttachedCatalog::parse_all(&args.catalogs)?,
        current: args.current_schema.clone().unwrap_or_default(),
        path_inputs: Vec::new(),
        temporary: None,
        is_retry: false,
        new_request: None,
        only_reads: false,
        has_checked_lake: false,
        has_begun_rows: false,
        plan: None,
    };
    let outcome = match (last.run_script(script, &interrupts).await, &args.request_id) {
        (Err(Error::Failed(failure)), _) if last.has_nothing_left_to_do() => {
            note(format!("warning: {failure}"));
            last.skip_published_request()
        }
        (Err(Error::Failed(failure)), Some(_)) if last.may_miss_lake_commit(&failure) => {
            Err(Error::Unknown(format!(
                "{failure}.\nWhether an earlier attempt at this request has published is not known yet, so repeat this command for the outcome"
            )))
        }
        (Err(error), Some(_)) if !last.only_reads => {
            Err(last.failed_attempt().conclude(error, &interrupts).await)
        }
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

async fn read_script(args: &RunArgs) -> Result<String> {
    let Some(path) = args.file.clone() else { return Ok(args.sql.clone().unwrap_or_default()) };
    let reading = tokio::task::spawn_blocking(move || {
        let is_input = path == Path::new("-");
        let text = if is_input { io::read_to_string(io::stdin()) } else { std::fs::read_to_string(&path) };
        text.map_err(invalid_path(&path))
    });
    Ok(reading.await.map_err(io::Error::from)??)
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
    /// Present for the last statement from a program, to which its connection looks like a session.
    zone_of_next_script: Option<String>,
    catalogs: Vec<AttachedCatalog>,
    current: SchemaName,
    /// The paths that the script has read so far.
    path_inputs: Vec<PathInput>,
    temporary: Option<TemporaryCluster>,
    temporary_schema: Arc<TemporarySchema>,
    /// Whether the cluster had accepted this request before.
    is_retry: bool,
    /// The request, if it has an id and the cluster had not accepted it.
    new_request: Option<RequestFingerprint>,
    /// Whether the statement is known to save, change and export nothing.
    only_reads: bool,
    /// Whether the statement is known to change no lake table, or one that did not have its request id.
    has_checked_lake: bool,
    /// Whether rows that are computed in the client may have been delivered.
    has_begun_rows: bool,
    /// What EXPLAIN has printed, if that is the script's latest result.
    plan: Option<String>,
}

impl QueryRun<'_> {
    async fn run_script(&mut self, script: Result<Vec<Step>>, interrupts: &Interrupts) -> Result<()> {
        check_table_names(&self.args.tables)?;
        let statements = script?;
        self.tracker.set_sql(statements.last().map_or("", |it| &it.sql));
        let needs_one_job = self.args.detach || self.name.repeatable;
        let mut statements = statements.into_iter().peekable();
        while let Some(statement) = statements.next() {
            if needs_one_job && statements.peek().is_some() {
                interrupts.guard(self.require_setting(&statement)).await?;
            }
            let statement = interrupts.guard(self.resolved(statement)).await?;
            if statements.peek().is_none() {
                return self.run(&statement, interrupts).await;
            }
            self.run_separately(&statement, interrupts).await?;
        }
        self.refuse_destination()?;
        self.is_recorded = false;
        self.monitor.succeed_locally(None);
        Ok(())
    }

    /// A statement before the one that has a request id runs again in each retry, so it may have no effect beyond its script.
    async fn require_setting(&self, step: &Step) -> Result<()> {
        match CheckedQuery::parse(step.sql.clone(), self.environment(), self.planner()).await?.kind() {
            StatementKind::SetTimeZone(_) | StatementKind::Use(_) => Ok(()),
            _ => Err(Failure::invalid(
                "--detach and --request-id are for one statement, after any SET and USE, and not for several",
            )
            .into()),
        }
    }

    /// Runs a statement to which the command's options for the result do not apply.
    async fn run_separately(&mut self, statement: &Step, interrupts: &Interrupts) -> Result<()> {
        // A program that has the last result written gives no format, and could not tell a drawn table from a plan.
        let is_written_for_a_program = self.args.events && (self.save.is_some() || self.monitor.has_output());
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
            zone_of_next_script: None,
            catalogs: self.catalogs.clone(),
            current: self.current.clone(),
            path_inputs: self.path_inputs.clone(),
            temporary: None,
            temporary_schema: self.temporary_schema.clone(),
            is_retry: false,
            new_request: None,
            only_reads: false,
            has_checked_lake: false,
            has_begun_rows: false,
            plan: self.plan.take(),
        };
        let outcome = run.run(statement, interrupts).await;
        self.time_zone = run.time_zone.take();
        self.current = run.current.clone();
        // The definition of a table reads none of its rows.
        if !matches!(statement.target, Target::NewFolder(_)) {
            self.path_inputs = std::mem::take(&mut run.path_inputs);
        }
        self.plan = run.plan.take();
        let id = run.name.id;
        run.finish(outcome, interrupts).await?;
        if self.args.events && PUBLICATION.state() == PublicationState::Published {
            events::Event::Changed.emit();
        }
        PUBLICATION.start_statement();
        interrupts.guard(self.monitor.accept_commit_of(id)).await?;
        Ok(())
    }

    /// Tells a standing cluster the statement's outcome, and writes the report.
    async fn finish(self, outcome: Result<()>, interrupts: &Interrupts) -> Result<()> {
        if let Some(cluster) = self.args.cluster.as_ref().filter(|_| self.is_recorded)
            && let Some(client) = self.client.clone().or_else(|| self.connect(cluster).ok())
        {
            if self.monitor.has_changed_no_rows() {
                self.tracker.set_done_before();
            }
            outcome::record(&self.tracker, &client, outcome::state_after(outcome.as_ref()), interrupts).await;
        }
        self.monitor.finish(outcome)
    }

    async fn run(&mut self, step: &Step, interrupts: &Interrupts) -> Result<()> {
        let sql = step.sql.clone();
        self.time_zone = step.time_zone.clone().or(self.time_zone.take());
        self.tracker.set_sql(&sql);
        if let Target::Folder(export) = &step.target {
            let limit = self.args.planning.planning_timeout;
            interrupts.guard(within_planning_timeout(limit, self.write_to_folder(export))).await?;
        }
        let delivers = self.args.detach || self.monitor.has_output() || self.save.is_some();
        self.only_reads = !delivers && is_plainly_a_query(&sql);
        let checking = CheckedQuery::check(sql.clone(), self.environment(), self.planner());
        let query = interrupts
            .guard(async { Ok::<_, Error>(with_spinner("Looking at the input", checking).await) })
            .await?;
        // Invalid SQL is refused without a cluster, but a retry may come when its input has gone.
        let mut query = if self.name.repeatable && self.args.cluster.is_some() {
            query
        } else {
            Ok(query.map_err(|error| self.unplanned(error.into()))?)
        };
        if let Ok(query) = &mut query {
            self.only_reads =
                query.explain_mode() == ExplainMode::Plan || !(delivers || self.changes_table(query));
            // The table to change may be a remembered one. A mistake in the statement is reported when it is bound.
            if let (Some(cluster), Some(_), None) =
                (&self.args.cluster, query.kind().target(), query.changed_path())
            {
                let client = &self.client.insert(self.connect(cluster)?).clone();
                interrupts.guard(self.follow_successor(client)).await?;
                match interrupts.guard(query.resolve_names(Some(client))).await {
                    Err(Error::Failed(failure)) if failure.kind == FailureKind::Invalid => {}
                    outcome => outcome?,
                }
            }
            query.set_earlier_inputs(self.path_inputs.clone());
            self.tracker.set_table(query.written_table().or(self.save.as_deref()));
            self.is_recorded = query.explain_mode() != ExplainMode::Plan;
            query.set_identity(self.name);
            if query.changed_path().is_some() && interrupts.guard(self.is_lake_change_done(query)).await? {
                return Ok(());
            }
            self.has_checked_lake = true;
            // The cluster remembers request ids only for jobs, so it can neither recognize nor order what a client writes alone.
            let exports = self.monitor.has_output() && self.args.cluster.is_some();
            if self.args.detach || self.name.repeatable && (exports || self.changes_table(query)) {
                query.require_job();
            }
        }
        if let Ok(StatementKind::SetTimeZone(zone)) = query.as_ref().map(CheckedQuery::kind) {
            self.refuse_destination()?;
            self.is_recorded = false;
            if self.zone_of_next_script.as_ref().is_some_and(|next| !next.eq_ignore_ascii_case(zone)) {
                return Err(Failure::invalid(
                    "SET TIME ZONE lasts only for the rest of its script: give the connection or the dbt profile a time_zone",
                )
                .into());
            }
            self.time_zone = Some(zone.clone());
            self.monitor.succeed_locally(None);
            return Ok(());
        }
        if let Ok(StatementKind::Use(schema)) = query.as_ref().map(CheckedQuery::kind) {
            return interrupts.guard(self.use_schema(schema)).await;
        }
        if query.as_ref().is_ok_and(|it| it.kind().target().is_none() || it.explain_mode() != ExplainMode::No)
        {
            self.plan = None;
        }
        self.tell_monitor_the_time_zone();
        let Some(cluster) = &self.args.cluster else {
            return self.run_without_cluster(query?, interrupts).await;
        };
        let client = self.client.take().map_or_else(|| self.connect(cluster), Ok)?;
        self.client = Some(client.clone());
        interrupts.guard(self.follow_successor(&client)).await?;
        let name = self.name;
        let binding = async {
            let mut query = query?;
            query.set_identity(name);
            query.bind(Some(&client)).await.map(|()| query)
        };
        match interrupts.guard(with_spinner(PLANNING, binding)).await {
            Ok(query) => self.run_query(&client, query, interrupts).await,
            Err(Error::Failed(cause)) if self.name.repeatable && cause.kind != FailureKind::Cancelled => {
                interrupts.guard(self.recognize_unplanned(&client, &sql, cause)).await?;
                let parsed =
                    interrupts.guard(CheckedQuery::parse(sql, self.environment(), self.planner())).await?;
                if let Some(target) = parsed.kind().target() {
                    self.refuse_destination()?;
                    self.monitor.print_nothing();
                    self.save = Some(target.into());
                }
                self.has_checked_lake = true;
                self.run_final_job(&client, None, false, interrupts).await
            }
            Err(error) => Err(error),
        }
    }

    /// Gives a statement that writes to a plain folder that folder as its output.
    async fn write_to_folder(&mut self, export: &Export) -> Result<()> {
        if self.args.detach || self.name.repeatable {
            return Err(Failure::invalid(
                "--detach and --request-id are not for an INSERT into a plain folder",
            )
            .into());
        }
        self.refuse_destination()?;
        self.tracker.set_output(export.location.as_ref());
        let options = OutputOptions::of_statement(export).await?;
        self.tracker.set_output(&options.path);
        self.monitor.write_to_folder(options).await
    }

    async fn use_schema(&mut self, schema: &SchemaName) -> Result<()> {
        self.refuse_destination()?;
        self.is_recorded = false;
        if self.zone_of_next_script.is_some() {
            return Err(Failure::invalid("USE lasts only for the rest of its script").into());
        }
        let client = self.args.cluster.as_ref().map(|cluster| self.connect(cluster)).transpose()?;
        self.environment().check_schema_exists(schema, client.as_ref()).await?;
        self.current = schema.clone();
        self.monitor.succeed_locally(None);
        Ok(())
    }

    fn connect(&self, cluster: &str) -> Result<Client> {
        ClusterLocation::of(cluster)?.connect(self.args.pin, &self.args.keys, self.args.leader_timeout)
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
        let io_limits =
            IoLimits { link_bytes_per_s: size.network_rate.map(|rate| rate.0), ..IoLimits::default() };
        let target = PlanningTarget { workers: hypothetical_members(size), io_limits, ..Default::default() };
        if query.explain_mode() == ExplainMode::Plan {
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
        // What one worker will be like is known, so a query is planned while it starts. A retry may need no plan.
        let plans_ahead = target.workers.len() == 1
            && *query.kind() == StatementKind::Query
            && query.explain_mode() == ExplainMode::No
            && !self.name.repeatable;
        if plans_ahead {
            self.check_delivery(&query)?;
            query.set_output_partitions(self.monitor.partition_columns(&*query.result_schema()?));
        }
        let temporary = self.temporary.insert(TemporaryCluster::new()?);
        let target = PlanningTarget { free_disk: temporary.free_disk(), ..target };
        let planning = async { if plans_ahead { query.plan_ahead(target, &options).await } else { Ok(()) } };
        let starting = async {
            let (planned, cluster) =
                tokio::join!(with_spinner(PLANNING, planning), temporary.start(size, ClusterKind::Temporary));
            planned.map_err(Error::from).and(cluster)
        };
        let cluster = interrupts.guard(starting).await?;
        let client = cluster.connect(None, &Default::default(), self.args.leader_timeout.leader_timeout)?;
        self.run_query(&client, query, interrupts).await
    }

    fn tell_monitor_the_time_zone(&mut self) {
        self.monitor.set_time_zone(Some(self.time_zone.as_deref().unwrap_or(UTC)));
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
                Failure::invalid("--detach and --request-id need a job, and a statement such as CREATE VIEW or DROP TABLE has none").into()
            );
        }
        self.tracker.expect_no_final_job();
        self.monitor.expect_no_final_job();
        Ok(())
    }

    fn changes_table(&self, query: &CheckedQuery) -> bool {
        self.save.is_some() || query.kind().target().is_some()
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
            save: self.save.clone(),
            export: self.monitor.intended_export(),
            catalogs: self.catalogs.clone(),
            current: self.current.clone(),
            has_no_standing_cluster: self.args.cluster.is_none(),
            planning_timeout: self.args.planning.planning_timeout,
            ..QueryEnvironment::unrestricted(self.args.tables.clone())
        }
    }

    fn planner(&self) -> Planner {
        self.args.planning.planner()
    }

    fn options(&self) -> JobOptions {
        let PlanOverrideArgs {
            fan_in,
            levels,
            merge_on_reducers,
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
                task_memory,
                split_size,
                compress,
                time_limit_s: time_limit.map(|time| time.as_secs().try_into().unwrap_or(u32::MAX)),
                io_limits: self.args.limits.into(),
                input_size: self.args.input_size,
                prices: self.args.prices,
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
