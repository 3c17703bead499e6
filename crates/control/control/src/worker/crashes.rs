//! The worker's side of [`crate::crash`]. It keeps the crash note current, and reports the previous process's
//! note.

use std::time::Duration;

use tidewater_types::format;

use crate::channel::Channel;
use crate::context::ControlContext;
use crate::crash::{CrashCause, CrashNote, CrashReport, Suspect};
use crate::event::ControlAction;
use crate::message::WorkerEvent;

/// A worker that keeps crashing before its reports reach the log keeps only this many of the latest reports.
const MAX_UNREPORTED: usize = 4;
/// A failed job's tasks may still send requests for this long. Their workers have then heard of its end, or been declared dead.
const TIME_TO_STOP_TASKS: Duration = Duration::from_secs(7);

pub(super) struct CrashReporter {
    note: CrashNote,
    has_changed: bool,
    /// The log knows nothing of an unlogged job, so each report is sent at least once.
    has_had_session: bool,
    failed_jobs_stop_at: Duration,
}

impl CrashReporter {
    pub fn new(incarnation: u64) -> Self {
        Self {
            note: CrashNote { incarnation, ..CrashNote::default() },
            has_changed: false,
            has_had_session: false,
            failed_jobs_stop_at: Duration::ZERO,
        }
    }

    /// Reads the previous process's note. A note that cannot be decoded is ignored.
    pub fn recover(&mut self, note: &[u8], cause: Option<CrashCause>, in_data_thread: bool) {
        let Ok(CrashNote { incarnation, running, has_several_jobs, mut unreported }) = format::decode(note)
        else {
            return;
        };
        if let Some((cause, first)) = cause.zip(running.first()) {
            let ran_one_job = running.iter().all(|suspect| suspect.job == first.job);
            let is_conclusive = ran_one_job && !(in_data_thread && has_several_jobs);
            unreported.push(CrashReport { incarnation, cause, suspects: running, is_conclusive });
        }
        self.note.unreported = unreported.split_off(unreported.len().saturating_sub(MAX_UNREPORTED));
        self.has_changed = true;
    }

    /// Repeats each report in every session until it is in the log, because a leader may die before logging
    /// it.
    pub fn begin_session(&mut self, events: &mut Channel<WorkerEvent>) {
        self.has_had_session = true;
        self.note.unreported.iter().cloned().for_each(|report| events.push(WorkerEvent::Crashed(report)));
    }

    /// Drops a report on the leader's word that it is in the log, which an elastic worker cannot read.
    pub fn forget(&mut self, incarnation: u64) {
        self.note.unreported.retain(|report| report.incarnation != incarnation);
        self.has_changed = true;
    }

    /// The failures that a restarted worker replays do not count, or no crash that soon follows a restart would be conclusive.
    pub fn job_failed(&mut self, now: Duration) {
        if self.has_had_session {
            self.failed_jobs_stop_at = now + TIME_TO_STOP_TASKS;
        }
    }

    /// Call this before the actions that start the attempts in `running` are queued.
    pub fn update(&mut self, cx: &mut ControlContext, running: Vec<Suspect>) {
        let note = &mut self.note;
        let unreported = note.unreported.len();
        note.unreported.retain(|report| !self.has_had_session || !report.is_logged(&cx.catalog));
        let has_several_jobs =
            !running.is_empty() && (cx.known_jobs().count() > 1 || cx.now < self.failed_jobs_stop_at);
        let has_changed = std::mem::take(&mut self.has_changed)
            || note.unreported.len() != unreported
            || (&note.running, note.has_several_jobs) != (&running, has_several_jobs);
        if has_changed {
            (note.running, note.has_several_jobs) = (running, has_several_jobs);
            let is_needed = !note.running.is_empty() || !note.unreported.is_empty();
            cx.act(ControlAction::SaveCrashNote(is_needed.then(|| format::encode_oldest(note).into())));
        }
    }
}
