//! A job's report, for people.

use indicatif::HumanCount;
use tidewater_model::{ByteCount, JobReport, JobState, Receipt, WorkerReport};

use super::{count, duration, table};

pub fn state_name(state: JobState) -> &'static str {
    match state {
        JobState::Queued => "queued",
        JobState::Running => "running",
        JobState::Succeeded => "succeeded",
        JobState::Failed => "failed",
    }
}

/// One line on a job that succeeded.
pub fn summary(report: &JobReport) -> String {
    format!(
        "Job {} turned {} ({}) into {} in {}.",
        report.id,
        count(report.input.rows, "row"),
        report.input.bytes,
        count(report.output.rows, "row"),
        duration(report.seconds)
    )
}

/// The whole report: what `job show` and EXPLAIN ANALYZE print.
pub fn describe(report: &JobReport) -> String {
    let state = match (&report.error, report.state) {
        (Some(error), _) => format!("failed after {}: {error}", duration(report.seconds)),
        (None, JobState::Succeeded) => format!("succeeded in {}", duration(report.seconds)),
        (None, state) => format!("{}, {:.0}% done", state_name(state), report.progress * 100.0),
    };
    let mut lines = vec![format!("Job {} {state}", report.id)];
    if !report.stages.is_empty() {
        lines.push(stages(report));
    }
    lines.extend(facts(report).into_iter().map(|(name, fact)| format!("{name:<9} {fact}")));
    lines.join("\n")
}

fn stages(report: &JobReport) -> String {
    let rows = report.stages.iter().map(|stage| {
        vec![
            stage.name.clone(),
            format!("{}/{}", stage.done, stage.tasks),
            duration(stage.started_s),
            duration(stage.ended_s),
            stage.received_bytes.to_string(),
            stage.run_bytes.to_string(),
            stage.spilled_bytes.to_string(),
        ]
    });
    table(&["stage", ">tasks", ">from", ">to", ">received", ">runs", ">spilled"], rows).to_string()
}

fn facts(report: &JobReport) -> Vec<(&'static str, String)> {
    let JobReport { input, output, shuffle, redone, workers, .. } = report;
    let mut facts = vec![("input", format!("{}, {}", count(input.rows, "row"), input.bytes))];
    if report.state == JobState::Succeeded {
        let copies = count(output.copies.into(), "copy");
        facts.push(("output", format!("{}, {}, {copies}", count(output.rows, "row"), output.bytes)));
    }
    facts.push((
        "shuffle",
        format!(
            "{}, fan-in {}; {} in {} (median {}) over {}",
            count(shuffle.levels.into(), "level"),
            shuffle.fan_in,
            shuffle.bytes,
            count(shuffle.transfers, "transfer"),
            shuffle.median_transfer_bytes,
            count(shuffle.connections, "connection")
        ),
    ));
    facts.extend(spread(workers, |worker| worker.received_bytes).map(|fact| ("received", fact)));
    facts.extend(spread(workers, |worker| worker.peak_rss_bytes).map(|fact| ("memory", fact)));
    let lost =
        if redone.lost_workers.is_empty() { "no worker".into() } else { redone.lost_workers.join(", ") };
    let (tasks, backups) = (count(redone.tasks, "task"), count(redone.backup_attempts, "backup attempt"));
    facts.push(("redone", format!("{tasks} and {} of input; {backups}; lost {lost}", redone.input_bytes)));
    facts.extend(report.coverage.as_ref().map(|receipt| ("coverage", coverage(receipt))));
    facts
}

/// The skew of one figure over the workers.
fn spread(workers: &[WorkerReport], figure: impl Fn(&WorkerReport) -> ByteCount) -> Option<String> {
    let mut sorted: Vec<_> = workers.iter().map(|worker| (figure(worker), &worker.id)).collect();
    sorted.sort();
    let (most, worker) = sorted.last()?;
    Some(format!("at most {most} ({worker}); median {}", sorted[sorted.len() / 2].0))
}

fn coverage(receipt: &Receipt) -> String {
    let exchanges = receipt.exchanges.iter().map(|exchange| {
        let (ranges, pieces) =
            (count(exchange.ranges.into(), "range"), count(exchange.pieces.into(), "piece"));
        format!("{}: {ranges} × {pieces}, each once\n{:10}", exchange.name, "")
    });
    format!(
        "{}{} × {} = {} counted",
        exchanges.collect::<String>(),
        count(receipt.kept_rows, "row"),
        count(receipt.grouping_sets.into(), "grouping set"),
        HumanCount(receipt.grouped_rows)
    )
}
