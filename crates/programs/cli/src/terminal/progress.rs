//! Shows a running job's progress: a bar for each stage on a terminal, and plain lines anywhere else.
//!
//! Each report is drawn as one whole frame, at the terminal's current width.

use std::io::{self, Write};
use std::time::{Duration, Instant};

use console::{Style, Term, truncate_str};
use indicatif::{ProgressBar, ProgressDrawTarget, ProgressStyle};
use tidewater_types::{ByteCount, JobReport, JobState};

use super::events::{self, Event};
use super::report::{percent, rate};
use super::{count, duration, note, width_of};
use crate::args::deadline::Deadline;

/// The minimum and maximum interval between plain lines. It grows so that a long job leaves a short log.
const LOG_LINE_INTERVALS: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];
/// The width that a line of the frame needs besides its name and its bar.
const DETAIL_WIDTH: usize = 42;

pub struct Progress {
    deadline: Option<Deadline>,
    /// This is `None` when standard error is not a terminal.
    screen: Option<Screen>,
    last_line: Instant,
    lost_workers: usize,
    slow_workers: usize,
    excluded_workers: usize,
}

impl Progress {
    pub fn new(deadline: Option<Deadline>) -> Self {
        let screen = (!draw_target().is_hidden()).then(Screen::default);
        Self {
            deadline,
            screen,
            last_line: Instant::now(),
            lost_workers: 0,
            slow_workers: 0,
            excluded_workers: 0,
        }
    }

    pub fn show(&mut self, report: &JobReport) {
        let lost = &report.redone.lost_workers;
        if lost.len() > self.lost_workers {
            self.say(&format!("Lost {}: that work is being redone.", lost[self.lost_workers..].join(", ")));
        }
        self.lost_workers = lost.len();
        for worker in report.slow_workers.iter().skip(self.slow_workers) {
            self.say(&format!(
                "{} has a slow {}: the other workers take over its tasks.",
                worker.id, worker.resource
            ));
        }
        self.slow_workers = report.slow_workers.len();
        for worker in report.excluded_workers.iter().skip(self.excluded_workers) {
            self.say(&format!("Excluded {}, which is alive: {}.", worker.id, worker.reason));
        }
        self.excluded_workers = report.excluded_workers.len();
        if events::is_enabled() {
            return progress_event(report).emit();
        }
        let time_estimate = time_estimate(report, self.deadline.map(Deadline::seconds_left));
        let gap = Duration::from_secs(report.seconds as u64 / 10)
            .clamp(LOG_LINE_INTERVALS[0], LOG_LINE_INTERVALS[1]);
        match &mut self.screen {
            Some(screen) => screen.draw(&frame(report, &time_estimate, width_of(&Term::stderr()))),
            None if self.last_line.elapsed() >= gap && report.progress < 1.0 => {
                self.last_line = Instant::now();
                note(plain_line(report, &time_estimate));
            }
            None => {}
        }
    }

    /// Replaces the bars with a line of text. The bars reappear below it with the next report.
    pub fn say(&mut self, text: &str) {
        self.screen.iter_mut().for_each(|screen| screen.draw(&[]));
        note(text);
    }
}

fn progress_event(report: &JobReport) -> Event<'_> {
    Event::Progress {
        job: &report.id,
        state: report.state,
        fraction: report.progress,
        seconds: report.seconds,
        seconds_left: report.seconds_left(),
        input_rows: report.input.rows,
    }
}

fn draw_target() -> ProgressDrawTarget {
    if events::is_enabled() { ProgressDrawTarget::hidden() } else { ProgressDrawTarget::stderr() }
}

/// The last few lines of the terminal, which are erased when this is dropped.
///
/// The cursor rests at the start of the line below them. If it rested at the end of the last line, as with
/// indicatif, the echo of Ctrl-C would move it down, and the top line would never be erased.
#[derive(Default)]
struct Screen {
    lines: usize,
}

impl Screen {
    /// Draws a frame in one write, so that it is never seen half drawn.
    fn draw(&mut self, lines: &[String]) {
        let up = "\x1b[A";
        let erase_right = "\x1b[K";
        let erase_below = "\x1b[J";
        let room = usize::from(Term::stderr().size().0).saturating_sub(1);
        let new: String = lines.iter().take(room).map(|line| format!("{line}{erase_right}\n")).collect();
        let _ = io::stderr().write_all(format!("\r{}{new}{erase_below}", up.repeat(self.lines)).as_bytes());
        self.lines = lines.len().min(room);
    }
}

impl Drop for Screen {
    fn drop(&mut self) {
        self.draw(&[]);
    }
}

/// Returns a progress bar for a transfer. It shows only on a terminal, and is erased when dropped.
pub fn transfer(name: &str, total: ByteCount) -> ProgressBar {
    let style = style(
        "{prefix:.bold} {wide_bar:.green/black.bright} {percent:>3}%  {bytes_per_sec:>13} · {eta} left",
    );
    ProgressBar::with_draw_target(Some(total.0), draw_target())
        .with_style(style)
        .with_prefix(name.to_string())
}

/// Shows a spinner on a terminal while work of unknown length runs.
pub async fn with_spinner<T>(what: &'static str, work: impl Future<Output = T>) -> T {
    let spinner = ProgressBar::with_draw_target(None, draw_target())
        .with_style(style("{spinner:.cyan} {wide_msg}"))
        .with_message(what);
    let mut work = std::pin::pin!(work);
    loop {
        match tokio::time::timeout(Duration::from_millis(100), &mut work).await {
            Ok(outcome) => return outcome,
            Err(_) => spinner.tick(),
        }
    }
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("a valid template").progress_chars("━╸─")
}

fn frame(report: &JobReport, time_estimate: &TimeEstimate, width: usize) -> Vec<String> {
    let style_for_stderr = || Style::new().for_stderr();
    let name_width = report.stages.iter().map(|stage| stage.name.len()).fold("hottest".len(), usize::max);
    let bar_width = width.saturating_sub(name_width + DETAIL_WIDTH).clamp(6, 30);
    let line = |name: &str, colour: Style, share: f64, detail: String| {
        let done = ((share * bar_width as f64) as usize).min(bar_width);
        let (done, left) = (
            colour.apply_to("━".repeat(done)),
            style_for_stderr().dim().apply_to("─".repeat(bar_width - done)),
        );
        format!(
            "  {name:name_width$} {done}{left} {:>3}%  {}",
            (share * 100.0) as u32,
            style_for_stderr().dim().apply_to(detail)
        )
    };
    let margin = time_estimate.margin.as_ref().map(|margin| {
        let colour =
            if time_estimate.is_late { style_for_stderr().red().bold() } else { style_for_stderr().green() };
        colour.apply_to(margin).to_string()
    });
    let times = time_estimate.times.iter().cloned().chain(margin).collect::<Vec<_>>().join(" · ");
    let title = style_for_stderr().bold().apply_to(format!("Job {}", report.id));
    let mut lines = vec![format!("{title} · {times}")];
    if console::measure_text_width(&lines[0]) >= width {
        lines = vec![title.to_string(), format!("  {times}")];
    }
    lines.push(line(
        "in all",
        style_for_stderr().green(),
        report.progress,
        format!("{} read", count(report.input.rows, "row")),
    ));
    for (at, stage) in report.stages.iter().enumerate() {
        let share = f64::from(stage.done) / f64::from(stage.tasks.max(1));
        let detail =
            if stage.done + stage.running == 0 { "waiting".into() } else { tasks(report, at, " · ") };
        lines.push(line(&stage.name, style_for_stderr().cyan(), share, detail));
    }
    if let Some(hot) = report.hot_keys.first().filter(|hot| !hot.exact) {
        lines.push(format!("  {:name_width$} about {} of rows: {}", "hottest", percent(hot.share), hot.key));
    }
    // Lines are truncated, because a wrapped line would make the count of lines to erase wrong.
    lines.iter().map(|line| truncate_str(line, width.saturating_sub(1).max(1), "…").into()).collect()
}

/// Formats the progress as one line of ASCII, for a log.
fn plain_line(report: &JobReport, time_estimate: &TimeEstimate) -> String {
    let busy = report.stages.iter().enumerate().filter(|(_, stage)| stage.running > 0);
    let busy: String =
        busy.map(|(at, stage)| format!("; {} {}", stage.name, tasks(report, at, ", "))).collect();
    let times =
        time_estimate.times.iter().chain(&time_estimate.margin).cloned().collect::<Vec<_>>().join(", ");
    format!("Job {} {:3}%: {times}{busy}", report.id, (report.progress * 100.0) as u32)
}

fn tasks(report: &JobReport, at: usize, separator: &str) -> String {
    let stage = &report.stages[at];
    let redone = (stage.redone > 0).then(|| format!("{} redone", stage.redone));
    let parts = [Some(format!("{}/{} tasks", stage.done, stage.tasks)), redone, rate(report, at)];
    parts.into_iter().flatten().collect::<Vec<_>>().join(separator)
}

/// The time taken, the time left, and the margin to the deadline.
struct TimeEstimate {
    times: Vec<String>,
    margin: Option<String>,
    is_late: bool,
}

fn time_estimate(report: &JobReport, due_in_s: Option<f64>) -> TimeEstimate {
    let taken = duration(report.seconds);
    let left_s = report.seconds_left();
    let taken = if report.state == JobState::Queued { format!("queued for {taken}") } else { taken };
    let spare_s = due_in_s.map(|due| due - left_s.unwrap_or(0.0));
    TimeEstimate {
        times: [taken].into_iter().chain(left_s.map(|left| format!("{} left", duration(left)))).collect(),
        margin: spare_s.map(|spare| match left_s {
            None if spare >= 0.0 => format!("due in {}", duration(spare)),
            _ => margin(spare),
        }),
        is_late: spare_s.is_some_and(|spare| spare < 0.0),
    }
}

pub fn margin(spare_s: f64) -> String {
    if spare_s >= 0.0 {
        format!("{} to spare", duration(spare_s))
    } else {
        format!("LATE by {}", duration(-spare_s))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_is_set_against_the_deadline() {
        let line = |progress, due_in_s| {
            let report = JobReport {
                id: "j".into(),
                state: JobState::Running,
                progress,
                seconds: 10.0,
                ..Default::default()
            };
            plain_line(&report, &time_estimate(&report, due_in_s))
        };
        assert_eq!(line(0.25, None), "Job j  25%: 10.0 s, 30.0 s left");
        assert_eq!(line(0.25, Some(50.0)), "Job j  25%: 10.0 s, 30.0 s left, 20.0 s to spare");
        assert_eq!(line(0.25, Some(25.0)), "Job j  25%: 10.0 s, 30.0 s left, LATE by 5.0 s");
        assert_eq!(line(0.0, Some(25.0)), "Job j   0%: 10.0 s, due in 25.0 s");
        assert_eq!(line(0.0, Some(-2.0)), "Job j   0%: 10.0 s, LATE by 2.0 s");
    }
}
