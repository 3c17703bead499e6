//! When this command was launched, which tells an attempt that was already running at another's failure from a retry.

use std::fs::read_to_string;
use std::time::{Duration, Instant};

/// The unit of times in `/proc/self/stat`, `USER_HZ`.
const TICK_MS: u64 = 10;
/// Positions among the fields that follow the program's name in that file.
const CHILD_FAULTS_FIELD: usize = 8;
const START_TIME_FIELD: usize = 19;

/// The result is never before the fork. Call this before any child process is started.
pub fn process_start() -> Instant {
    process_age().and_then(|age| Instant::now().checked_sub(age)).unwrap_or_else(Instant::now)
}

/// The kernel's count includes a pause before `main`, but also the time before an `exec`. So it is ignored if the process
/// has had a child: a shell may have run the first attempt, and then replaced itself with the retry.
fn process_age() -> Option<Duration> {
    let stat = read_to_string("/proc/self/stat").ok()?;
    let field = |position| stat.rsplit_once(')')?.1.split_whitespace().nth(position)?.parse::<u64>().ok();
    // A sandbox that does not record the start shows zero.
    let start_tick =
        field(START_TIME_FIELD).filter(|&tick| tick > 0 && field(CHILD_FAULTS_FIELD) == Some(0))?;
    let uptime_s = read_to_string("/proc/uptime").ok()?.split(' ').next()?.parse().ok()?;
    Duration::try_from_secs_f64(uptime_s).ok()?.checked_sub(Duration::from_millis((start_tick + 1) * TICK_MS))
}
