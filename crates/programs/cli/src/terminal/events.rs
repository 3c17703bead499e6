//! With `run --events`, standard error carries one JSON object on each line, for a program to read.
//!
//! The Python package depends on this format, which `docs/guide/python.md` describes.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};

use serde::Serialize;
use tidewater_types::{FailureKind, JobState};

static IS_ENABLED: AtomicBool = AtomicBool::new(false);

#[derive(Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event<'a> {
    Progress {
        job: &'a str,
        state: JobState,
        fraction: f64,
        seconds: f64,
        seconds_left: Option<f64>,
        input_rows: u64,
    },
    Message {
        message: &'a str,
    },
    /// A statement of a script has changed a table, and more statements follow.
    Changed,
    /// The command fails. There is no kind if the outcome is unknown.
    Error {
        kind: Option<FailureKind>,
        message: &'a str,
        /// Whether the statement has saved its table, and only its export has failed.
        #[serde(skip_serializing_if = "std::ops::Not::not")]
        saved: bool,
    },
    /// The command has done and delivered everything. This is for a parent that cannot learn its exit code.
    Succeeded {
        /// The text of the last result, if that is an EXPLAIN's. On standard output nothing says where it starts.
        #[serde(skip_serializing_if = "Option::is_none")]
        plan: Option<&'a str>,
    },
}

pub fn enable() {
    IS_ENABLED.store(true, Ordering::Relaxed);
}

pub fn is_enabled() -> bool {
    IS_ENABLED.load(Ordering::Relaxed)
}

impl Event<'_> {
    pub fn emit(&self) {
        let line = serde_json::to_string(self).expect("an event is valid JSON") + "\n";
        let _ = io::stderr().write_all(line.as_bytes());
    }
}
