//! Formats a job's report for people.

use indicatif::HumanCount;
use tidewater_types::{
    ByteCount, CoverageReport, DisplayedState, JobReport, JobState, PrunedReport, RedoneReport,
    SlowWorkerReport, StatementReport, WorkerReport,
};

use super::text_table::TextTable;
use super::{count, duration, screen_width, wrap};

/// The column in which details start, after their names.
const DETAIL_COLUMN: usize = 10;

/// Summarizes a successful job in one line.
pub fn summary(report: &JobReport) -> String {
    if report.forgotten {
        let rows = count(report.output.rows, "row");
        return format!(
            "Job {} made {rows}, too many jobs ago for the rest of its report to be kept.",
            report.id
        );
    }
    format!(
        "Job {} turned {} ({}) into {} in {}.",
        report.id,
        count(report.input.rows, "row"),
        report.input.bytes,
        count(report.output.rows, "row"),
        duration(report.seconds)
    )
}

/// Formats a report as `job show` prints it.
pub fn describe_statement(
    StatementReport { report, state, job_state, late_by_s }: &StatementReport,
) -> String {
    let text = match report.stages.is_empty() && report.state.has_ended() {
        true => headline(report, *state, screen_width()),
        false => describe_as(report, *state, screen_width()),
    };
    let remark = match (late_by_s, report.state) {
        (Some(seconds), _) => format!("\nIt missed its deadline by {}.", duration(*seconds)),
        _ if *state == DisplayedState::Unknown => {
            "\nRepeat its command with the same request id, or look at its destination.".into()
        }
        (_, state) if job_state.is_none_or(|own| own == state) => String::new(),
        (_, JobState::Failed) => {
            "\nThe workers had finished this job, and its statement failed after that.".into()
        }
        _ => "\nThe workers have finished this job, but the statement's result has not been delivered yet."
            .into(),
    };
    text + &remark
}

/// Formats the whole report, as EXPLAIN ANALYZE prints it.
pub fn describe(report: &JobReport) -> String {
    describe_within(report, screen_width())
}

fn headline(report: &JobReport, state: DisplayedState, width: usize) -> String {
    let state = match (&report.error, report.state) {
        (Some(error), _) if report.forgotten => {
            return wrap(&format!("Job {}: {error}", report.id), width, 2);
        }
        (None, _) if report.forgotten => return wrap(&summary(report), width, 2),
        (Some(error), _) if state == DisplayedState::Unknown => format!("has an unknown outcome: {error}"),
        (Some(error), _) => format!("failed after {}: {error}", duration(report.seconds)),
        (None, JobState::Succeeded) => format!("succeeded in {}", duration(report.seconds)),
        (None, _) => format!("{}, {:.0}% done", state.name(), report.progress * 100.0),
    };
    wrap(&format!("Job {} {state}", report.id), width, 2)
}

pub fn describe_within(report: &JobReport, width: usize) -> String {
    describe_as(report, DisplayedState::of(report.state, None), width)
}

fn describe_as(report: &JobReport, state: DisplayedState, width: usize) -> String {
    if report.forgotten {
        return headline(report, state, width);
    }
    let mut lines = vec![headline(report, state, width)];
    let grids = [stages(report), hot_keys(report)];
    lines.extend(grids.iter().filter(|grid| !grid.rows.is_empty()).map(|grid| grid.draw(width)));
    for (name, detail) in details(report) {
        let detail = wrap(&detail, width.saturating_sub(DETAIL_COLUMN), 0);
        lines.extend(
            detail
                .lines()
                .zip([name].into_iter().chain(std::iter::repeat("")))
                .map(|(line, name)| format!("{name:DETAIL_COLUMN$}{line}")),
        );
    }
    lines.join("\n")
}

/// Formats a fraction as a percentage, with a decimal if it is below 10%.
pub fn percent(share: f64) -> String {
    match share * 100.0 {
        percent @ 9.95.. => format!("{percent:.0}%"),
        percent @ 0.095.. => format!("{percent:.1}%"),
        _ => "<0.1%".into(),
    }
}

/// Formats the rate at which a stage reads the input, or the runs of the previous stage.
pub fn rate(report: &JobReport, at: usize) -> Option<String> {
    let stage = &report.stages[at];
    let whole = at.checked_sub(1).map_or(report.input.bytes, |before| report.stages[before].run_bytes);
    let read = whole.0 as f64 * f64::from(stage.done) / f64::from(stage.tasks.max(1));
    let seconds = stage.ended_s - stage.started_s;
    (read > 0.0 && seconds > 0.0).then(|| format!("{}/s", ByteCount((read / seconds) as u64)))
}

fn stages(report: &JobReport) -> TextTable {
    let rows = report.stages.iter().enumerate().map(|(at, stage)| {
        let time = |seconds| if stage.done > 0 { duration(seconds) } else { String::new() };
        vec![
            stage.name.clone(),
            format!("{}/{}", stage.done, stage.tasks),
            time(stage.started_s),
            time(stage.ended_s),
            rate(report, at).unwrap_or_default(),
            stage.received_bytes.to_string(),
            stage.spilled_bytes.to_string(),
        ]
    });
    TextTable::new(&["stage", ">tasks", ">from", ">to", ">reading", ">received", ">spilled"], rows)
}

fn hot_keys(report: &JobReport) -> TextTable {
    let rows = report
        .hot_keys
        .iter()
        .map(|hot| vec![hot.key.clone(), HumanCount(hot.rows).to_string(), percent(hot.share)]);
    let title =
        if report.hot_keys.iter().all(|hot| hot.exact) { "hottest keys" } else { "hottest keys, estimated" };
    TextTable::new(&[title, ">rows", ">share"], rows)
}

fn details(report: &JobReport) -> Vec<(&'static str, String)> {
    let JobReport { input, output, shuffle, redone, workers, .. } = report;
    let mut details = vec![("input", format!("{}, {}", count(input.rows, "row"), input.bytes))];
    if input.object_store.requests > 0 {
        let requests = count(input.object_store.requests, "request");
        details.push(("S3", format!("{} read in {requests}", input.object_store.bytes)));
    }
    if input.pruned != PrunedReport::default() {
        let PrunedReport { files, file_bytes, row_groups } = input.pruned;
        let files = count(files, "file");
        let row_groups = count(row_groups, "row group");
        details
            .push(("pruned", format!("{files} ({file_bytes}) by their folders, {row_groups} by statistics")));
    }
    if report.state == JobState::Succeeded {
        let copies = count(output.copies.into(), "replica");
        details.push(("output", format!("{}, {}, {copies}", count(output.rows, "row"), output.bytes)));
    }
    details.push((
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
    let spilled: ByteCount = report.stages.iter().map(|stage| stage.spilled_bytes).sum();
    let spill = describe_skew(workers, "wrote", |worker| worker.spilled_bytes);
    details.push((
        "spill",
        spill.map_or(spilled.to_string(), |describe_skew| format!("{spilled}; {describe_skew}")),
    ));
    details.extend(
        describe_skew(workers, "received", |worker| worker.received_bytes).map(|detail| ("skew", detail)),
    );
    details.extend(report.stages.iter().filter(|stage| stage.split > 0).map(|stage| {
        let tasks = count(stage.split.into(), "task");
        (
            "split",
            format!("{tasks} of stage {}, into {}", stage.name, count(stage.fragments.into(), "fragment")),
        )
    }));
    details.extend(
        describe_skew(workers, "peaked at", |worker| worker.peak_rss_bytes).map(|detail| ("memory", detail)),
    );
    let list = |ids: &[String]| {
        ids.join(", ") + if ids.len() < RedoneReport::MAX_LOST_WORKERS { "" } else { ", and perhaps more" }
    };
    let mut lost =
        if redone.lost_workers.is_empty() { "no worker".into() } else { list(&redone.lost_workers) };
    if !redone.silent_workers.is_empty() {
        lost += &format!("; briefly silent: {}", list(&redone.silent_workers));
    }
    let unlisted = |label, workers: u32| {
        (workers > 0).then(|| (label, format!("and {}", count(workers.into(), "more worker"))))
    };
    let tasks = count(redone.tasks, "task");
    let backups = count(redone.speculative_attempts, "backup attempt");
    details.push(("redone", format!("{tasks} and {} of input; {backups}; lost {lost}", redone.input_bytes)));
    details.extend(report.slow_workers.iter().map(|worker| ("slow", slow_worker(worker))));
    details.extend(unlisted("slow", report.unlisted_slow_workers));
    details.extend(report.excluded_workers.iter().map(|worker| {
        ("excluded", format!("{} after {}: {}", worker.id, duration(worker.at_s), worker.reason))
    }));
    details.extend(unlisted("excluded", report.unlisted_excluded_workers));
    details.extend(report.coverage.as_ref().map(|receipt| ("coverage", coverage(receipt))));
    details
}

fn slow_worker(worker: &SlowWorkerReport) -> String {
    let SlowWorkerReport { id, resource, relative_rate, at_s } = worker;
    let rate = percent(*relative_rate);
    format!("{id} had a slow {resource} after {}, with {rate} of the other workers' rate", duration(*at_s))
}

/// Compares the worker that has the largest value with the median. Returns `None` if every value is zero.
fn describe_skew(
    workers: &[WorkerReport],
    verb: &str,
    figure: impl Fn(&WorkerReport) -> ByteCount,
) -> Option<String> {
    let mut sorted: Vec<_> = workers.iter().map(|worker| (figure(worker), &worker.id)).collect();
    sorted.sort();
    let (max, worker) = sorted.last().filter(|(max, _)| max.0 > 0)?;
    Some(match sorted[(sorted.len() - 1) / 2].0 {
        ByteCount(0) => format!("{worker} {verb} {max}, and most workers nothing"),
        median => format!("{worker} {verb} {max}, {:.2} times the median", max.0 as f64 / median.0 as f64),
    })
}

fn coverage(receipt: &CoverageReport) -> String {
    let exchanges = receipt.exchanges.iter().map(|exchange| {
        let ranges = count(exchange.ranges.into(), "range");
        let pieces = count(exchange.pieces.into(), "piece");
        format!("{}: {ranges} × {pieces}, each once\n", exchange.name)
    });
    format!(
        "{}{} kept, {} sent to groups, {} counted",
        exchanges.collect::<String>(),
        count(receipt.kept_rows, "row"),
        HumanCount(receipt.routed_rows),
        HumanCount(receipt.grouped_rows)
    )
}
