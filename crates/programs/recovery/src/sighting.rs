//! When a collected log was seen in its data folder.
//!
//! Each sighting is an empty file whose name holds all of it, so output folders can be merged by copying.

use std::time::{SystemTime, UNIX_EPOCH};

use crate::source::SourceLog;

const PREFIX: &str = "seen-";

pub(crate) struct Sightings {
    all: Vec<Sighting>,
    /// When any of the logs was last written. The cluster ran at least until then.
    last_write_ms: u128,
}

struct Sighting {
    log_hash: String,
    written_ms: u128,
    /// When the log was known to be its worker's latest. It is 0 if that is not known of any time.
    current_ms: u128,
}

impl Sightings {
    pub fn parse(names: &[String]) -> Self {
        let parse = |name: &String| {
            let (log_hash, times) = name.strip_prefix(PREFIX)?.split_once('-')?;
            let (written, current) = times.split_once('-')?;
            Some(Sighting {
                log_hash: log_hash.into(),
                written_ms: written.parse().ok()?,
                current_ms: current.parse().ok()?,
            })
        };
        let all = Vec::from_iter(names.iter().filter_map(parse));
        Self { last_write_ms: all.iter().map(|it| it.written_ms).fold(1, Ord::max), all }
    }

    /// Whether the log whose hash ends this name was its worker's latest after the last write to any log.
    pub fn is_current(&self, name: &str) -> bool {
        self.all.iter().any(|it| it.current_ms >= self.last_write_ms && name.ends_with(&it.log_hash))
    }

    /// Returns the names of the files that record these logs, which have just been read.
    pub fn additions_for(logs: &[&SourceLog]) -> Vec<String> {
        let last_write_ms = logs.iter().map(|log| millis(log.image.modified)).fold(0, Ord::max);
        // A disk may have come from a machine whose clock is ahead of this one's.
        let now_ms = millis(SystemTime::now()).max(last_write_ms);
        let name = |log: &&SourceLog| {
            let current_ms = if log.may_be_backup { 0 } else { now_ms };
            format!("{PREFIX}{}-{}-{current_ms}", log.image.hash(), millis(log.image.modified))
        };
        logs.iter().map(name).collect()
    }
}

fn millis(time: SystemTime) -> u128 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis()
}
