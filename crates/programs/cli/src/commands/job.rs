//! `tidewater job`.

use serde_json::json;
use tidewater_client::{Client, JobIdentity, JobSummary, StatementTracker, time_zone_of};
use tidewater_types::{
    Cause, DisplayedState, Failure, JobId, JobState, Priority, StatementOutcome, StatementReport,
};

use super::failure::FailedAttempt;
use super::monitor::JobMonitor;
use super::{connect, outcome};
use crate::args::{ClusterArgs, DeliveryArgs, JobArgs, JobCommand, JobSelector};
use crate::error::{Error, Result};
use crate::interrupt::Interrupts;
use crate::terminal::report::{describe_statement, summary};
use crate::terminal::text_table::TextTable;
use crate::terminal::{duration, note, print, print_json, screen_width};

/// The minimum and maximum width of a job's SQL in the list.
const SQL_WIDTHS: [usize; 2] = [16, 80];
const USER_WIDTH: usize = 16;

pub async fn execute(command: JobCommand) -> Result<()> {
    match command {
        JobCommand::List { target, all: false } => list(connect(&target)?.jobs().await?, target.json),
        JobCommand::List { target, all: true } => {
            let mut jobs = connect(&target)?.overview().await?.jobs;
            jobs.sort_by_key(|job| job.metadata.submitted_ms);
            list(jobs, target.json)
        }
        JobCommand::Show(JobArgs { job, target }) => {
            let shown = connect(&target)?.statement_report(id_of(job, &target).await?).await?;
            Ok(if target.json { print_json(&shown) } else { print(describe_statement(&shown)) }?)
        }
        JobCommand::Wait { job, delivery } => wait(job, delivery).await,
        JobCommand::Cancel(JobArgs { job, target }) => cancel(id_of(job, &target).await?, &target).await,
        JobCommand::Dismiss(JobArgs { job, target }) => dismiss(job, &target).await,
    }
}

async fn cancel(id: JobId, target: &ClusterArgs) -> Result<()> {
    let client = connect(target)?;
    let cancelled = client.cancel_claim(id).await?;
    let id = if cancelled.is_some() { client.latest_id(id).await? } else { client.latest_job(id).await? };
    let shown = match cancelled {
        Some(cancelled) => cancelled,
        None => match client.cancel(id).await {
            // The job may have failed by itself since the first try, and passed its request id on.
            Ok(_) if client.latest_id(id).await? != id => return Box::pin(cancel(id, target)).await,
            Ok(report) if report.state == JobState::Failed => StatementReport::new(report, None),
            // The job may have ended since the first try, and left its export to a client.
            Ok(_) | Err(tidewater_client::Error::Failed(_)) => match client.cancel_claim(id).await? {
                Some(cancelled) => cancelled,
                None if client.latest_job(id).await? != id => return Box::pin(cancel(id, target)).await,
                None => client.statement_report(id).await?,
            },
            Err(unknown) => return Err(unknown.into()),
        },
    };
    note(match (&shown.report.error, shown.report.state) {
        (Some(error), _) if shown.state == DisplayedState::Unknown => {
            format!("Job {id} could not be cancelled for good, and may still publish: {error}.")
        }
        (Some(error), _) => format!("Job {id} has ended: {error}."),
        (None, JobState::Succeeded) => format!("Job {id} had already succeeded."),
        (None, _) => format!(
            "Job {id} has no work left on the workers. Its statement only reads, or has begun to publish, so it was not cancelled. To end it, stop its client."
        ),
    });
    print_if(target.json, &shown)
}

async fn dismiss(job: JobSelector, target: &ClusterArgs) -> Result<()> {
    let client = connect(target)?;
    // An attempt that had no job with the request's id is listed under an id of its own.
    let attempts = match &job.request_id {
        Some(request_id) => client.attempts(request_id).await?,
        None => Vec::new(),
    };
    let id = id_of(job, target).await?;
    let mut alerts = client.overview().await?.alerts;
    alerts.retain(|alert| alert.job == id || attempts.iter().any(|it| it.listed_id() == alert.job));
    let names = Vec::from_iter(alerts.iter().map(|it| it.destination.name()));
    for job in alerts.iter().map(|alert| alert.job).filter(|&job| job != id).chain([id]) {
        client.dismiss_alerts(job).await?;
    }
    let was_late = client.statement(id).await?.is_some_and(|it| it.late_by_s().is_some());
    note(match names.is_empty() {
        true if was_late => format!("Dismissed the missed deadline of job {id}."),
        true => format!("Job {id} has no alert."),
        false => format!("Dismissed the alert for {}.", names.join(" and ")),
    });
    print_if(target.json, &json!({ "dismissed": names }))
}

async fn wait(JobArgs { job, target }: JobArgs, delivery: DeliveryArgs) -> Result<()> {
    let mut next = Some(id_of(job, &target).await?);
    let interrupts = Interrupts::listen()?;
    while let Some(id) = next {
        next = wait_for(id, &target, delivery.clone(), &interrupts).await?;
    }
    Ok(())
}

/// Returns the job's successor, if the outcome of its request is that one's.
async fn wait_for(
    id: JobId,
    target: &ClusterArgs,
    delivery: DeliveryArgs,
    interrupts: &Interrupts,
) -> Result<Option<JobId>> {
    let mut successor = None;
    let name = JobIdentity { id, repeatable: false };
    let tracker =
        StatementTracker::new(name, None, delivery.deadline.map(Into::into), delivery.output.as_deref());
    let mut monitor = JobMonitor::without_output(id, delivery)?;
    let following = async {
        let client = connect(target)?;
        // An id that was never accepted is a bad argument, not an unknown outcome.
        let job_state = match client.statement_report(id).await?.job_state {
            None => monitor.await_final_job(&client).await?,
            known => known,
        };
        let Some(job_state) = job_state else {
            if monitor.delivers() {
                return Err(Failure::invalid(format!("the cluster has no job {id}, and so no result")).into());
            }
            monitor.expect_no_final_job();
            monitor.follow_statement(&client).await?;
            return Ok(client);
        };
        let statement = client.statement(id).await?;
        if monitor.delivers() && statement.as_ref().is_some_and(|statement| statement.id != id) {
            let message = format!(
                "job {id} is only a step of its statement, and does not have its result: run the statement again"
            );
            return Err(Failure::invalid(message).into());
        }
        let last_job = statement.as_ref().map_or(id, |it| it.id);
        let has_request_id = statement.as_ref().is_some_and(|it| it.claim.is_some());
        let to_same_output = statement.filter(|it| tracker.has_output_of(it));
        match prepare_output(&mut monitor, &client).await {
            // The statement's own options for its output are known only once the job has a result.
            Err(Error::Failed(_)) if !job_state.has_ended() && to_same_output.is_some() => {}
            // The folder has changed since or has no seal, and may still have the only copy of the rows.
            Err(Error::Failed(in_use))
                if in_use.cause == Cause::Exists
                    && to_same_output.is_some_and(|it| it.outcome() == Some(StatementOutcome::Applied)) =>
            {
                let message = format!(
                    "the output folder is not empty, because job {id} has been delivered there already. Keep it, since \
                     the cluster may have no other copy"
                );
                return Err(in_use.reworded(message).into());
            }
            prepared => prepared?,
        }
        match client.cached_jobs().await?.into_iter().find(|job| job.id == id) {
            Some(JobSummary { table: Some(_), .. }) => monitor.expect_save()?,
            Some(_) => {}
            None => monitor.expect_possible_save(),
        }
        if monitor.delivers() {
            tracker.follow_job(&client, true);
        }
        let mut watched = monitor.watch(&client).await;
        if watched.is_err() && last_job != id && has_request_id && monitor.report().state == JobState::Failed
        {
            // The failure of an earlier job does not settle its request.
            watched = monitor.follow_statement(&client).await;
        }
        if watched.is_ok() && !monitor.delivers() {
            monitor.confirm_save(&client, interrupts).await?;
            watched = monitor.follow_statement(&client).await;
        }
        if matches!(watched, Err(Error::Failed(_) | Error::NotExported(_))) {
            successor = Some(client.latest_id(last_job).await?).filter(|&latest| latest != last_job);
        }
        watched?;
        if !job_state.has_ended() {
            prepare_output(&mut monitor, &client).await?;
        }
        let zone = time_zone_of(monitor.report()).map(String::from);
        monitor.set_time_zone(zone.as_deref());
        Ok::<_, Error>(client)
    };
    let followed = tokio::select! {
        biased;
        () = interrupts.wait_for(1) => Err(Error::Unknown("no longer waiting, but the job goes on".into())),
        followed = following => followed,
    };
    if successor.is_some() {
        return Ok(successor);
    }
    // The delivery handles Ctrl-C itself, because it must not be dropped while it publishes.
    let outcome = match followed {
        Ok(client) => deliver(id, &mut monitor, &tracker, &client, interrupts)
            .await
            .map(|()| note(summary(monitor.report()))),
        Err(error) => Err(error),
    };
    let outcome = outcome.map_err(|error| monitor.record_failure(error));
    let printed = print_if(target.json && monitor.report().state.has_ended(), &monitor.statement_report());
    outcome.and_then(|()| monitor.finish(printed)).map(|()| None)
}

async fn prepare_output(monitor: &mut JobMonitor, client: &Client) -> Result<()> {
    monitor.adopt_output_options(client).await?;
    if !monitor.has_output() {
        monitor.check_output().await?;
    }
    monitor.bind_to_accepted_job(client, None).await
}

async fn deliver(
    id: JobId,
    monitor: &mut JobMonitor,
    tracker: &StatementTracker,
    client: &Client,
    interrupts: &Interrupts,
) -> Result<()> {
    let delivering = async {
        if monitor.has_output() {
            client.require_claim_for_followed_export(id, tracker).await?;
        }
        monitor.deliver(client, interrupts).await
    };
    let outcome = match delivering.await {
        Err(error) if monitor.has_output() => {
            let attempt =
                FailedAttempt { monitor, tracker, client: Some(Ok(client.clone())), id, new_request: None };
            Err(attempt.conclude(error, interrupts).await)
        }
        outcome => outcome,
    };
    if outcome.is_ok() && monitor.was_written_before() {
        note(
            "The result has been delivered there already. Keep it, since the cluster may have no other copy.",
        );
    }
    if monitor.has_changed_no_rows() {
        tracker.set_done_before();
    }
    if monitor.delivers() {
        outcome::record(tracker, client, outcome::state_after(outcome.as_ref()), interrupts).await;
    }
    outcome
}

/// The start of an id names the one listed job or statement that has it.
async fn id_of(JobSelector { id, request_id }: JobSelector, target: &ClusterArgs) -> Result<JobId> {
    let Some(text) = id else {
        return Ok(connect(target)?.id_of_request(&request_id.unwrap_or_default()).await?);
    };
    let whole: JobId = text.parse().map_err(Failure::invalid)?;
    if text.len() >= whole.to_string().len() {
        return Ok(whole);
    }
    let overview = connect(target)?.overview().await?;
    let ids = overview.jobs.iter().map(|job| job.id).chain(overview.alerts.iter().map(|alert| alert.job));
    let mut matching = ids.filter(|id| id.to_string().starts_with(&text.to_ascii_lowercase()));
    match matching.next() {
        Some(id) if matching.all(|other| other == id) => Ok(id),
        Some(_) => {
            Err(Failure::invalid(format!("several jobs have an id that starts with {text}: give more of it"))
                .into())
        }
        None => Err(Failure::invalid(format!("the cluster lists no job whose id starts with {text}")).into()),
    }
}

fn print_if(as_json: bool, value: &impl serde::Serialize) -> Result<()> {
    Ok(if as_json { print_json(value) } else { Ok(()) }?)
}

fn list(jobs: Vec<JobSummary>, as_json: bool) -> Result<()> {
    if as_json {
        let entry = |job: JobSummary| {
            let job_state = job.state;
            let state = DisplayedState::of(job_state, job.metadata.statement.as_deref());
            let JobSummary { id, progress, seconds, sql, table, metadata, .. } = job.displayed();
            let statement = metadata.statement.as_deref();
            let has_job = statement.is_none_or(|it| !it.jobs.is_empty());
            json!({
                "id": id.to_string(), "state": state, "job_state": has_job.then_some(job_state),
                "progress": progress, "seconds": seconds, "sql": sql, "table": table,
                "user": metadata.user, "priority": metadata.priority,
                "output": statement.and_then(|it| it.output.as_ref()),
                "late_by_s": statement.and_then(|it| it.late_by_s()),
                "label": {
                    "request_id": metadata.request_id, "submitted_ms": metadata.submitted_ms, "due_ms": metadata.due_ms,
                },
            })
        };
        return Ok(print_json(&jobs.into_iter().map(entry).collect::<Vec<_>>())?);
    }
    let rows = jobs.iter().map(|job| {
        let state = DisplayedState::of(job.state, job.metadata.statement.as_deref());
        let job = job.clone().displayed();
        let is_late = job.metadata.statement.as_ref().is_some_and(|it| it.late_by_s().is_some());
        let state = format!("{}{}", state.name(), if is_late { " late" } else { "" });
        let progress = format!("{:.0}%", job.progress * 100.0);
        let priority =
            Some(job.metadata.priority).filter(|&it| it != Priority::Normal).map(|it| format!("({it})"));
        let owner = Vec::from_iter(
            job.metadata.user.as_deref().map(|it| one_line(it, USER_WIDTH)).into_iter().chain(priority),
        );
        vec![job.id.to_string(), state, progress, duration(job.seconds), owner.join(" "), String::new()]
    });
    let mut grid = TextTable::new(&["job", "state", ">progress", ">time", "user", "sql"], rows);
    let room =
        (screen_width().saturating_sub(grid.width()) + "sql".len()).clamp(SQL_WIDTHS[0], SQL_WIDTHS[1]);
    for (row, job) in grid.rows.iter_mut().zip(jobs) {
        row[5] = one_line(&job.sql, room);
    }
    Ok(print(grid.draw(screen_width()))?)
}

fn one_line(text: &str, width: usize) -> String {
    let words = text.split(|c: char| c.is_whitespace() || c.is_control()).filter(|word| !word.is_empty());
    console::truncate_str(&words.collect::<Vec<_>>().join(" "), width, "…").into()
}
