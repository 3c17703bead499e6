//! A running job: a bar for each stage on a terminal, and plain lines anywhere else.
//!
//! Nothing here has a thread or a timer. It draws when it is given a report.

use std::io::{self, IsTerminal};
use std::time::{Duration, Instant};

use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use tidewater_model::{ByteCount, JobReport, JobState, StageReport};

use super::{count, duration, note};
use crate::deadline::Deadline;

/// How often a plain line is written.
const LINE_GAP: Duration = Duration::from_secs(2);

pub struct Progress {
    deadline: Option<Deadline>,
    /// None when standard error is not a terminal.
    bars: Option<Bars>,
    last_line: Instant,
    lost_workers: usize,
}

struct Bars {
    all: MultiProgress,
    heading: ProgressBar,
    job: ProgressBar,
    stages: Vec<ProgressBar>,
}

impl Progress {
    pub fn new(deadline: Option<Deadline>) -> Self {
        let all = MultiProgress::new();
        let bars = (io::stderr().is_terminal() && !all.is_hidden()).then(|| Bars {
            heading: all.add(bar("{prefix:.bold} · {wide_msg}")),
            job: all.add(bar("  {prefix:16} {bar:20.green/black.bright} {percent:>3}%  {wide_msg:.dim}")),
            all,
            stages: Vec::new(),
        });
        Self { deadline, bars, last_line: Instant::now(), lost_workers: 0 }
    }

    pub fn show(&mut self, report: &JobReport) {
        let lost = &report.redone.lost_workers;
        if lost.len() > self.lost_workers {
            self.say(&format!("Lost {}: that work is being redone.", lost[self.lost_workers..].join(", ")));
        }
        self.lost_workers = lost.len();
        let outlook = outlook(report, self.deadline.map(Deadline::seconds_away));
        match &mut self.bars {
            Some(bars) => bars.draw(report, outlook),
            None if self.last_line.elapsed() >= LINE_GAP && report.progress < 1.0 => {
                self.last_line = Instant::now();
                let busy = report.stages.iter().filter(|stage| stage.running > 0);
                let busy = busy.map(|stage| format!(" · {} {}/{}", stage.name, stage.done, stage.tasks));
                note(format!("{:3.0}%  {outlook}{}", report.progress * 100.0, busy.collect::<String>()));
            }
            None => {}
        }
    }

    /// Writes a line above the bars.
    pub fn say(&self, text: &str) {
        match &self.bars {
            Some(bars) => bars.all.suspend(|| note(text)),
            None => note(text),
        }
    }
}

impl Bars {
    fn draw(&mut self, report: &JobReport, outlook: String) {
        while self.stages.len() < report.stages.len() {
            let template = "  {prefix:16} {bar:20.cyan/black.bright} {percent:>3}%  {wide_msg:.dim}";
            self.stages.push(self.all.add(bar(template)));
        }
        for (index, (bar, stage)) in self.stages.iter().zip(&report.stages).enumerate() {
            let read = if index == 0 { report.input.bytes } else { report.stages[index - 1].run_bytes };
            let share = f64::from(stage.done) / f64::from(stage.tasks.max(1));
            set(bar, &stage.name, share, stage_detail(stage, read.0 as f64 * share));
        }
        set(&self.job, "in all", report.progress, format!("{} read", count(report.input.rows, "row")));
        set(&self.heading, &format!("Job {}", report.id), report.progress, outlook);
    }
}

impl Drop for Bars {
    fn drop(&mut self) {
        for bar in self.stages.iter().chain([&self.job, &self.heading]) {
            bar.finish_and_clear();
        }
    }
}

/// A bar for bytes on the move. It shows only on a terminal, and is gone when dropped.
pub fn transfer(name: &str, total: ByteCount) -> ProgressBar {
    let style =
        style("{prefix:18.bold} {bar:20.green/black.bright} {percent:>3}%  {bytes} · {bytes_per_sec}");
    ProgressBar::new(total.0).with_style(style).with_prefix(name.to_string())
}

const STEPS: u64 = 1000;

fn bar(template: &str) -> ProgressBar {
    ProgressBar::hidden().with_style(style(template))
}

fn style(template: &str) -> ProgressStyle {
    ProgressStyle::with_template(template).expect("a valid template").progress_chars("━╸─")
}

fn set(bar: &ProgressBar, name: &str, share: f64, message: String) {
    bar.update(|state| {
        state.set_len(STEPS);
        state.set_pos((share * STEPS as f64) as u64);
    });
    bar.set_prefix(name.to_string());
    bar.set_message(message);
}

fn stage_detail(stage: &StageReport, bytes_read: f64) -> String {
    let seconds = stage.ended_s - stage.started_s;
    match (stage.done, stage.running) {
        (0, 0) => "waiting".into(),
        (0, _) => format!("0/{} tasks", stage.tasks),
        (done, _) => {
            let rate = ByteCount((bytes_read / seconds.max(1e-3)) as u64);
            format!("{done}/{} tasks · {rate}/s", stage.tasks)
        }
    }
}

/// The time taken and the time left, against the seconds until the deadline.
fn outlook(report: &JobReport, due_in_s: Option<f64>) -> String {
    let taken = duration(report.seconds);
    if report.state == JobState::Queued {
        return "queued".into();
    }
    let Some(left_s) = report.seconds_left() else { return taken };
    let margin = match due_in_s.map(|due| due - left_s) {
        None => String::new(),
        Some(spare) if spare >= 0.0 => format!(" · {} to spare", duration(spare)),
        Some(spare) => format!(" · LATE by {}", duration(-spare)),
    };
    format!("{taken} · {} left{margin}", duration(left_s))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_time_left_is_set_against_the_deadline() {
        let report =
            JobReport { state: JobState::Running, progress: 0.25, seconds: 10.0, ..Default::default() };
        assert_eq!(outlook(&report, None), "10.0 s · 30.0 s left");
        assert_eq!(outlook(&report, Some(50.0)), "10.0 s · 30.0 s left · 20.0 s to spare");
        assert_eq!(outlook(&report, Some(25.0)), "10.0 s · 30.0 s left · LATE by 5.0 s");
    }
}
