//! Which of the collected logs may stand for their workers' present ones.
//!
//! A log proves nothing about what the cluster did after it was collected, and no surviving folder need show that the
//! cluster ran on. So only this run's logs count, and those collected since a time from which the operator states that
//! the cluster has saved nothing.
//!
//! Each [`Sighting`] is an empty file named `seen-COLLECTED-LOG-WRITTEN-CURRENT`, so output folders can be merged by copying.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::source::SourceLog;

pub(crate) struct Sightings<'a>(Vec<Sighting<'a>>);

/// One run's reading of one log.
struct Sighting<'a> {
    /// Whether that run is part of this recovery.
    counts: bool,
    log_hash: &'a str,
    written_ms: u128,
    /// When the log was known to be its worker's latest. It is 0 if that is not known of any time.
    current_ms: u128,
}

impl<'a> Sightings<'a> {
    /// `own` has those of the names that this run has added.
    pub fn parse(names: &'a [String], own: &[String], stopped_since: Option<SystemTime>) -> Self {
        let parse = |name: &'a String| {
            let ["seen", collected, log_hash, written, current] = Vec::from_iter(name.split('-'))[..] else {
                return None;
            };
            let collected = Duration::from_nanos(collected.parse().ok()?);
            Some(Sighting {
                counts: own.contains(name)
                    || stopped_since.is_some_and(|stop| collected >= since_epoch(stop)),
                log_hash,
                written_ms: written.parse().ok()?,
                current_ms: current.parse().ok()?,
            })
        };
        Self(names.iter().filter_map(parse).collect())
    }

    /// Whether the log whose hash ends this name was its worker's latest in this recovery, after the last write to any log.
    pub fn is_current(&self, name: &str) -> bool {
        let last_write_ms = self.0.iter().map(|it| it.written_ms).fold(1, Ord::max);
        self.0.iter().any(|it| name.ends_with(it.log_hash) && it.counts && it.current_ms >= last_write_ms)
    }

    /// Returns the names that record that these logs have just been read.
    pub fn names_for(logs: &[&SourceLog]) -> Vec<String> {
        let now = since_epoch(SystemTime::now());
        let written_ms = |log: &SourceLog| since_epoch(log.image.modified).as_millis();
        // A disk may have come from a machine whose clock is ahead of this one's.
        let now_ms = logs.iter().map(|log| written_ms(log)).fold(now.as_millis(), Ord::max);
        let name = |log: &&SourceLog| {
            let current_ms = if log.may_be_backup { 0 } else { now_ms };
            format!("seen-{}-{}-{}-{current_ms}", now.as_nanos(), log.image.hash(), written_ms(log))
        };
        logs.iter().map(name).collect()
    }
}

fn since_epoch(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
