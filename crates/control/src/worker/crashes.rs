//! The worker's side of [`crate::crash`]: keeping the note current, and reporting what an earlier one says.

use crate::channel::Channel;
use crate::context::Context;
use crate::crash::{CrashCause, CrashNote, CrashReport, Suspect};
use crate::event::Action;
use crate::message::News;

/// A worker that keeps crashing before its reports reach the log keeps only this many of the latest.
const MAX_UNREPORTED: usize = 4;

pub(super) struct CrashReporter {
    note: CrashNote,
    /// Whether the driver holds a note, which it does while this worker takes part in any job.
    is_saved: bool,
    has_changed: bool,
}

impl CrashReporter {
    pub fn new(boot: u64) -> Self {
        Self { note: CrashNote { boot, ..CrashNote::default() }, is_saved: false, has_changed: false }
    }

    /// Takes over the note of the previous process. One that cannot be decoded is no evidence.
    pub fn recover(&mut self, note: &[u8], cause: Option<CrashCause>) {
        let Ok(CrashNote { boot, running, mut unreported }) = postcard::from_bytes(note) else { return };
        if let Some(cause) = cause.filter(|_| !running.is_empty()) {
            unreported.push(CrashReport { boot, cause, suspects: running });
        }
        self.note.unreported = unreported.split_off(unreported.len().saturating_sub(MAX_UNREPORTED));
        self.has_changed = true;
    }

    /// A report is repeated in each session until it is in the log, since a leader may die with it.
    pub fn begin_session(&self, news: &mut Channel<News>) {
        self.note.unreported.iter().cloned().for_each(|report| news.push(News::Crashed(report)));
    }

    /// Call this before the actions that start the attempts in `running` are queued.
    pub fn update(&mut self, cx: &mut Context, running: Vec<Suspect>, has_jobs: bool) {
        let unreported = self.note.unreported.len();
        self.note.unreported.retain(|report| !is_settled(cx, report));
        self.has_changed |= self.note.unreported.len() != unreported || self.note.running != running;
        self.note.running = running;
        let is_needed = has_jobs || !self.note.running.is_empty() || !self.note.unreported.is_empty();
        if std::mem::take(&mut self.has_changed) || is_needed != self.is_saved {
            self.is_saved = is_needed;
            cx.act(Action::SaveCrashNote(is_needed.then(|| crate::encode(&self.note))));
        }
    }
}

/// Whether each suspect's job has either ended or has this crash in its history.
fn is_settled(cx: &Context, report: &CrashReport) -> bool {
    report.suspects.iter().all(|suspect| {
        let open = cx.catalog.jobs.open(suspect.job).filter(|open| open.accepted == suspect.accepted);
        cx.catalog.version >= suspect.accepted
            && open.is_none_or(|open| open.crashes.iter().any(|crash| crash.boot == report.boot))
    })
}
