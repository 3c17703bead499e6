//! `tidewater run`, which checks a query, plans it, submits it, follows the job and fetches the result.

use tidewater_client::{
    CheckedQuery, Client, CostEstimate, ExplainMode, InputFingerprint, JobIdentity, JobOptions,
    PlanOverrides, Planner, PreparedJob, check_table_names,
};
use tidewater_types::{Failure, FailureKind, IoLimits, OutputDestination};

use super::monitor::JobMonitor;
use super::{ClusterLocation, warn_of_single_replica};
use crate::args::{PlanOverrideArgs, RunArgs};
use crate::error::{Error, Result, invalid_path};
use crate::interrupt::Interrupts;
use crate::local::{TemporaryCluster, hypothetical_members, size_for_one_query};
use crate::terminal::progress::with_spinner;
use crate::terminal::report::{describe, summary};
use crate::terminal::rows::Format;
use crate::terminal::{count, note, print, screen_width, wrap};

const PLANNING: &str = "Planning";

pub async fn run(mut args: RunArgs) -> Result<()> {
    let interrupts = Interrupts::listen()?;
    let name = JobIdentity::new(args.request_id.as_deref());
    let monitor = interrupts.guard(JobMonitor::new(name.id, std::mem::take(&mut args.delivery))).await?;
    let mut running = QueryRun { args, name, monitor, temporary: None, is_retry: false };
    let outcome = running.run(&interrupts).await;
    running.monitor.finish(outcome)
}

struct QueryRun {
    args: RunArgs,
    name: JobIdentity,
    monitor: JobMonitor,
    temporary: Option<TemporaryCluster>,
    /// Whether the cluster had accepted this request before.
    is_retry: bool,
}

impl QueryRun {
    async fn run(&mut self, interrupts: &Interrupts) -> Result<()> {
        let Some((client, prepared)) = interrupts.guard(self.prepare()).await? else { return Ok(()) };
        let (request_id, due) = (self.args.request_id.clone(), self.monitor.deadline().map(Into::into));
        let prepared = prepared.map(|prepared| prepared.with_label(request_id, due));
        let explained = prepared.as_ref().filter(|prepared| prepared.explain != ExplainMode::No);
        if let Some(prepared) = &prepared {
            self.monitor.check_schema(&*prepared.result_schema()?)?;
        }
        let analyzing = explained.is_some();
        if let Some(prepared) = explained {
            self.explain(prepared.explanation(), prepared.estimate(), prepared.explain)?;
            if prepared.explain == ExplainMode::Plan {
                return Ok(());
            }
        }
        if self.is_retry {
            note(format!("This request was accepted before, as job {}, so nothing new runs.", self.name.id));
        }
        if self.args.detach {
            until_second_interrupt(submit(&client, self.name, prepared), interrupts).await?;
            return Ok(print(self.name.id)?);
        }
        if !analyzing && self.args.save.is_none() {
            self.monitor.print_unless_exported(Format::Table);
        }
        if self.args.save.is_some() {
            self.monitor.expect_save();
        }
        run_job(&client, self.name, prepared, &mut self.monitor, interrupts).await?;
        if analyzing {
            print(format!("\n{}", describe(self.monitor.report())))?;
        } else {
            note(summary(self.monitor.report()));
        }
        match &self.args.save {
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

    /// Plans the job. The plan is `None` if the job already exists and cannot be planned again. The whole
    /// result is `None` if the query was an EXPLAIN that has been answered without a cluster.
    async fn prepare(&mut self) -> Result<Option<(Client, Option<PreparedJob>)>> {
        check_table_names(&self.args.tables)?;
        let sql = match &self.args.file {
            Some(path) => std::fs::read_to_string(path).map_err(invalid_path(path))?,
            None => self.args.sql.clone().unwrap_or_default(),
        };
        let checking = CheckedQuery::check(sql.clone(), self.args.tables.clone(), self.planner());
        let query = with_spinner("Looking at the input", checking).await;
        let Some(cluster) = &self.args.cluster else { return self.prepare_without_cluster(query?).await };
        // Bad SQL is refused without a cluster. With a request id the error waits, because a retry is valid
        // even after its input has been deleted.
        let query = if self.name.repeatable { query } else { Ok(query?) };
        let client = ClusterLocation::of(cluster)?.connect(
            self.args.pin,
            &self.args.keys,
            self.args.leader_timeout,
        )?;
        match with_spinner(PLANNING, async { client.prepare(query?, self.options()).await }).await {
            Ok(prepared) => {
                if self.name.repeatable && prepared.explain != ExplainMode::Plan {
                    self.is_retry = client.recognize(self.name.id, prepared.fingerprint).await?;
                    self.monitor.bind_to_request(prepared.fingerprint, !self.is_retry)?;
                }
                Ok(Some((client, Some(prepared))))
            }
            Err(tidewater_client::Error::Failed(cause)) if self.name.repeatable => {
                self.recognize_unplanned(&client, &sql, cause).await?;
                Ok(Some((client, None)))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// Succeeds if a request whose planning failed with `cause` is a retry of one that was accepted.
    async fn recognize_unplanned(&mut self, client: &Client, sql: &str, cause: Failure) -> Result<()> {
        let fingerprint =
            client.fingerprint_unplanned(sql, &self.args.tables, &self.options(), self.planner()).await?;
        let is_unreadable = fingerprint.input == InputFingerprint::Unreadable;
        match client.recognize(self.name.id, fingerprint).await {
            Ok(true) => self.is_retry = true,
            Ok(false) => return Err(cause.into()),
            // The input's storage is down, so this may be a retry of a job that has succeeded.
            Err(tidewater_client::Error::Failed(_)) if is_unreadable && cause.kind == FailureKind::Faults => {
                return Err(Error::Unknown(format!("the input cannot be compared with the job's: {cause}")));
            }
            Err(tidewater_client::Error::Failed(refusal)) if is_unreadable => {
                return Err(Failure::new(refusal.kind, format!("{cause}.\nAlso, {refusal}")).into());
            }
            Err(error) => return Err(error.into()),
        }
        self.monitor.bind_to_request(fingerprint, false)
    }

    async fn prepare_without_cluster(
        &mut self,
        query: CheckedQuery,
    ) -> Result<Option<(Client, Option<PreparedJob>)>> {
        if let Some(table) = query.cluster_table() {
            let advice = format!("give --table {table}=PATH, or --cluster for a cluster's tables");
            return Err(Failure::invalid(format!("there is no table \"{table}\": {advice}")).into());
        }
        let size = size_for_one_query(self.args.size);
        if query.needs_no_cluster() {
            let link_bytes_per_s = size.network_rate.map(|rate| rate.0);
            let speeds = IoLimits { link_bytes_per_s, ..IoLimits::default() };
            let planning = query.plan_for(hypothetical_members(size), speeds, self.options());
            let planned = with_spinner(PLANNING, planning).await?;
            self.explain(&planned.explanation, planned.estimate, ExplainMode::Plan)?;
            return Ok(None);
        }
        let cluster = self.temporary.insert(TemporaryCluster::new()?).start(size).await?;
        let client = Client::new(cluster.addresses(), self.args.leader_timeout.leader_timeout, None);
        let prepared = with_spinner(PLANNING, client.prepare(query, self.options())).await?;
        if self.name.repeatable {
            self.monitor.bind_to_request(prepared.fingerprint, true)?;
        }
        Ok(Some((client, Some(prepared))))
    }

    fn explain(&self, text: &str, estimate: CostEstimate, kind: ExplainMode) -> Result<()> {
        match self.monitor.format() {
            Some(Format::Json) if kind == ExplainMode::Plan => {
                Ok(print(serde_json::json!({ "estimate": estimate, "plan": text }))?)
            }
            _ => Ok(print(wrap(text.trim_end(), screen_width(), 2))?),
        }
    }

    fn planner(&self) -> Planner {
        Planner::new(self.args.planning.limits(crate::args::PlanningArgs::CLIENT_MEMORY))
    }

    fn options(&self) -> JobOptions {
        let PlanOverrideArgs { fan_in, levels, merge_on_reducers, task_memory, split_size, compress } =
            self.args.tuning;
        JobOptions {
            destination: OutputDestination {
                table: self.args.save.clone(),
                replicas: self.args.replicas.replicas,
            },
            overrides: PlanOverrides {
                fan_in,
                levels,
                merge_on_reducers,
                task_memory,
                split_size,
                compress,
                speeds: self.args.limits.into(),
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
        // Ctrl-C never interrupts a submission, because the cancellation could then overtake it.
        submit(client, name, prepared).await?;
        tokio::select! {
            ended = monitor.watch(client) => ended,
            () = interrupts.wait_for(1) => monitor.cancel(client).await,
        }
    };
    until_second_interrupt(running, interrupts).await?;
    interrupts.guard(monitor.deliver(client)).await
}

async fn submit(client: &Client, name: JobIdentity, prepared: Option<PreparedJob>) -> Result<()> {
    match prepared {
        Some(prepared) => Ok(client.submit(name, prepared).await?),
        None => Ok(()),
    }
}

/// Runs work that survives the first Ctrl-C, and is abandoned at the second.
async fn until_second_interrupt(
    work: impl Future<Output = Result<()>>,
    interrupts: &Interrupts,
) -> Result<()> {
    let abandoned = async {
        interrupts.wait_for(1).await;
        tokio::select! {
            () = interrupts.wait_for(2) => {}
            () = tokio::time::sleep(std::time::Duration::from_secs(1)) => {
                note("Waiting for the cluster to confirm. Press Ctrl-C again to leave now.");
                interrupts.wait_for(2).await;
            }
        }
    };
    tokio::select! {
        outcome = work => outcome,
        () = abandoned => Err(Error::Unknown("interrupted before the cluster had answered".into())),
    }
}
