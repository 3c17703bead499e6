//! `tidewater job`.

use serde_json::json;
use tidewater_client::{JobIdentity, JobSummary, time_zone_of};
use tidewater_types::{JobId, JobReport};

use super::connect;
use super::monitor::JobMonitor;
use super::other_attempts::OtherAttempts;
use crate::args::{DeliveryArgs, JobArgs, JobCommand, JobSelector};
use crate::error::{Error, Result};
use crate::interrupt::Interrupts;
use crate::terminal::report::{describe, state_name, summary};
use crate::terminal::text_table::TextTable;
use crate::terminal::{duration, note, print, print_json, screen_width};

/// The minimum and maximum width of a job's SQL in the list.
const SQL_WIDTHS: [usize; 2] = [16, 80];

pub async fn execute(command: JobCommand) -> Result<()> {
    match command {
        JobCommand::List(target) => list(&connect(&target)?.jobs().await?, target.json),
        JobCommand::Show(JobArgs { job, target }) => {
            let report = connect(&target)?.job(id_of(job)).await?;
            Ok(if target.json { print_json(&report) } else { print(describe(&report)) }?)
        }
        JobCommand::Wait { job, delivery } => wait(job, delivery).await,
        JobCommand::Cancel(JobArgs { job, target }) => {
            let id = id_of(job);
            let report = connect(&target)?.cancel(id).await?;
            note(match &report.error {
                Some(error) => format!("Job {id} has ended: {error}."),
                None => format!("Job {id} had already succeeded."),
            });
            print_if(target.json, &report)
        }
    }
}

async fn wait(JobArgs { job, target }: JobArgs, delivery: DeliveryArgs) -> Result<()> {
    let id = id_of(job);
    let interrupts = Interrupts::listen()?;
    let mut monitor = interrupts.guard(JobMonitor::new(id, delivery)).await?;
    let following = async {
        let client = connect(&target)?;
        // An id that was never accepted is a bad argument, not an unknown outcome.
        client.job(id).await?;
        monitor.bind_to_accepted_job(&client, None).await?;
        match client.cached_jobs().await?.into_iter().find(|job| job.id == id) {
            Some(JobSummary { table: Some(_), .. }) => monitor.expect_save()?,
            Some(_) => {}
            None => monitor.expect_possible_save(),
        }
        monitor.watch(&client).await?;
        let zone = time_zone_of(monitor.report()).map(String::from);
        monitor.set_time_zone(zone.as_deref());
        Ok::<_, Error>(client)
    };
    let followed = tokio::select! {
        biased;
        () = interrupts.wait_for(1) => Err(Error::Unknown("no longer waiting, but the job goes on".into())),
        followed = following => followed,
    };
    // The delivery handles Ctrl-C itself, because it must not be dropped while it publishes.
    let outcome = match followed {
        Ok(client) => match monitor.deliver(&client, &interrupts).await {
            Ok(()) => {
                note(summary(monitor.report()));
                Ok(())
            }
            Err(error) => {
                let others = OtherAttempts { monitor: &monitor, cluster: None, new_request: None };
                Err(others.consider(error, &interrupts).await)
            }
        },
        Err(error) => Err(error),
    };
    let printed = print_if(target.json && monitor.report().state.has_ended(), monitor.report());
    monitor.finish(outcome.and(printed))
}

fn id_of(JobSelector { id, request_id }: JobSelector) -> JobId {
    id.unwrap_or_else(|| JobIdentity::new(request_id.as_deref()).id)
}

fn print_if(as_json: bool, report: &JobReport) -> Result<()> {
    Ok(if as_json { print_json(report) } else { Ok(()) }?)
}

fn list(jobs: &[JobSummary], as_json: bool) -> Result<()> {
    if as_json {
        let entry = |JobSummary { id, state, progress, seconds, sql, table, metadata }: &JobSummary| {
            json!({
                "id": id.to_string(), "state": state, "progress": progress, "seconds": seconds,
                "sql": sql, "table": table, "label": metadata,
            })
        };
        return Ok(print_json(&jobs.iter().map(entry).collect::<Vec<_>>())?);
    }
    let rows = jobs.iter().map(|job| {
        let progress = format!("{:.0}%", job.progress * 100.0);
        vec![job.id.to_string(), state_name(job.state).into(), progress, duration(job.seconds), String::new()]
    });
    let mut grid = TextTable::new(&["job", "state", ">progress", ">time", "sql"], rows);
    let room =
        (screen_width().saturating_sub(grid.width()) + "sql".len()).clamp(SQL_WIDTHS[0], SQL_WIDTHS[1]);
    for (row, job) in grid.rows.iter_mut().zip(jobs) {
        let words =
            job.sql.split(|c: char| c.is_whitespace() || c.is_control()).filter(|word| !word.is_empty());
        row[4] = console::truncate_str(&words.collect::<Vec<_>>().join(" "), room, "…").into();
    }
    Ok(print(grid.draw(screen_width()))?)
}
