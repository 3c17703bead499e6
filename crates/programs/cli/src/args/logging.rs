//! Logging for a worker or a gateway, as text or JSON lines on standard error.
//!
//! A line about a job has the field `job`, so one search finds all of that job's lines on every machine.

use clap::{Args, ValueEnum};
use tidewater_worker::QueuedStderr;
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;
use tracing_subscriber::{fmt, registry};

const DELTA_LIBRARY: &str = "delta_kernel";

#[derive(Clone, Debug, Args)]
pub struct LoggingArgs {
    /// The format of log lines
    #[arg(long, value_enum, value_name = "FORM", env = "TIDEWATER_LOG_FORMAT", default_value = "text")]
    log_format: LogFormat,
    /// The minimum level to log: error, warn, info or debug. Modules may differ, as in
    /// info,tidewater_rpc=debug
    #[arg(long, value_name = "LEVEL", env = "TIDEWATER_LOG", default_value = "info", value_parser = levels)]
    log_level: Targets,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum LogFormat {
    Text,
    /// One JSON object on each line
    Json,
}

impl LoggingArgs {
    /// Installs the subscriber, without starting a thread.
    pub fn start(&self) {
        // A log on a full disk must not end the process.
        let lines = fmt::layer().with_writer(|| QueuedStderr).log_internal_errors(false).with_ansi(false);
        let mut levels = self.log_level.clone();
        // The Delta library logs several lines for each table that is opened.
        if levels.default_level() == Some(LevelFilter::INFO)
            && levels.iter().all(|(module, _)| !module.starts_with(DELTA_LIBRARY))
        {
            levels = levels.with_target(DELTA_LIBRARY, LevelFilter::WARN);
        }
        let filtered = registry().with(levels);
        match self.log_format {
            LogFormat::Text => filtered.with(lines).init(),
            LogFormat::Json => filtered.with(lines.json().flatten_event(true).with_span_list(false)).init(),
        }
    }
}

/// Requires a default level. Otherwise a misspelled level would be taken for a module, and silence all
/// others.
fn levels(text: &str) -> Result<Targets, &'static str> {
    let targets = text.parse::<Targets>().ok().filter(|targets| targets.default_level().is_some());
    targets.ok_or("give error, warn, info or debug, and then any parts, as in info,tidewater_rpc=debug")
}
