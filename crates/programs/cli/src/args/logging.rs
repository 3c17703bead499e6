//! The log of a worker or a gateway: lines on standard error, for people or for a collector.
//!
//! A line that concerns a job has the field `job`, so one search finds its whole story on every machine.

use clap::{Args, ValueEnum};
use tidewater_worker::QueuedStderr;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use tracing_subscriber::{fmt, registry};

#[derive(Clone, Debug, Args)]
pub struct LoggingArgs {
    /// The form of log lines
    #[arg(long, value_enum, value_name = "FORM", env = "TIDEWATER_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// The least to log: error, warn, info or debug. Parts may differ, as in info,tidewater_rpc=debug
    #[arg(long, value_name = "LEVEL", env = "TIDEWATER_LOG", default_value = "info", value_parser = levels)]
    log_level: Targets,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    /// One object a line
    Json,
}

impl LoggingArgs {
    /// Starts no thread.
    pub fn start(&self) {
        // A log on a full disk must not end the process.
        let lines = fmt::layer().with_writer(|| QueuedStderr).log_internal_errors(false);
        let filtered = registry().with(self.log_level.clone());
        match self.log_format {
            LogFormat::Text => filtered.with(lines).init(),
            LogFormat::Json => filtered.with(lines.json().flatten_event(true).with_span_list(false)).init(),
        }
    }
}

/// A misspelt level would pass for the name of a part, and silence everything else.
fn levels(text: &str) -> Result<Targets, &'static str> {
    let targets = text.parse::<Targets>().ok().filter(|targets| targets.default_level().is_some());
    targets.ok_or("give error, warn, info or debug, and then any parts, as in info,tidewater_rpc=debug")
}
