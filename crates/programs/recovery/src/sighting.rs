//! Which of the collected logs may stand for their workers' present ones.
//!
//! A *collection* is one run's reading of data folders. Its logs prove nothing about what the cluster did afterwards, so
//! collections add up only while they can be parts of one recovery. They cannot if any log was written in between, or if a
//! recovery succeeded in between: that one needed nothing more, so it may have been a rehearsal.
//!
//! Each fact is an empty file whose name holds all of it, so output folders can be merged by copying.
//!
//! | Name | Meaning |
//! |---|---|
//! | `collection-ID` | The collection took place |
//! | `seen-ID-LOG-WRITTEN-CURRENT` | It read this log. See [`Sighting`] |
//! | `used-ID-OUTPUT` | It was part of a recovery that succeeded in that output folder |
//! | `retired-ID` | Another collection has followed that success |

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use crate::source::SourceLog;

pub(crate) struct Sightings<'a> {
    all: Vec<Sighting<'a>>,
    /// The collections that are not retired.
    collections: BTreeSet<&'a str>,
    /// Each collection that a successful recovery used, with the id of its output folder.
    uses: Vec<(&'a str, &'a str)>,
}

struct Sighting<'a> {
    collection: &'a str,
    log_hash: &'a str,
    written_ms: u128,
    /// When the log was known to be its worker's latest. It is 0 if that is not known of any time.
    current_ms: u128,
}

impl<'a> Sightings<'a> {
    pub fn parse(names: &'a [String]) -> Self {
        let mut parsed = Self { all: Vec::new(), collections: BTreeSet::new(), uses: Vec::new() };
        let mut retired = BTreeSet::new();
        for name in names {
            match Vec::from_iter(name.split('-'))[..] {
                ["collection", collection] => _ = parsed.collections.insert(collection),
                ["used", collection, output] => parsed.uses.push((collection, output)),
                ["retired", collection] => _ = retired.insert(collection),
                ["seen", collection, log_hash, written, current] => {
                    if let (Ok(written_ms), Ok(current_ms)) = (written.parse(), current.parse()) {
                        parsed.all.push(Sighting { collection, log_hash, written_ms, current_ms });
                    }
                }
                _ => {}
            }
        }
        parsed.collections.retain(|collection| !retired.contains(collection));
        parsed
    }

    /// Whether the log whose hash ends this name was its worker's latest in this recovery, after the last write to any log.
    pub fn is_current(&self, name: &str) -> bool {
        let last_write_ms = self.all.iter().map(|it| it.written_ms).fold(1, Ord::max);
        let mut of_log = self.all.iter().filter(|it| name.ends_with(it.log_hash));
        of_log.any(|it| it.current_ms >= last_write_ms && self.collections.contains(it.collection))
    }

    /// Returns the facts that record a new collection, which has just read these logs.
    pub fn facts_of_collection(&self, logs: &[&SourceLog]) -> Vec<String> {
        let now = SystemTime::now();
        let collection = format!("{}.{}", since_epoch(now).as_nanos(), std::process::id());
        let written_ms = |log: &SourceLog| since_epoch(log.image.modified).as_millis();
        // A disk may have come from a machine whose clock is ahead of this one's.
        let now_ms = logs.iter().map(|log| written_ms(log)).fold(since_epoch(now).as_millis(), Ord::max);
        let sightings = logs.iter().map(|log| {
            let current_ms = if log.may_be_backup { 0 } else { now_ms };
            format!("seen-{collection}-{}-{}-{current_ms}", log.image.hash(), written_ms(log))
        });
        let retirements = self.uses.iter().map(|(used, _)| retirement(used));
        retirements.chain([format!("collection-{collection}")]).chain(sightings).collect()
    }

    /// Returns the facts that follow if collections have been copied into this output since it last succeeded. A success
    /// in another output retires nothing, since one machine's part of a recovery may have been enough by itself.
    pub fn facts_of_merge(&self, output: &str) -> Vec<String> {
        let used = BTreeSet::from_iter(self.uses.iter().filter(|it| it.1 == output).map(|it| it.0));
        if self.collections.is_subset(&used) {
            return Vec::new();
        }
        used.into_iter().map(retirement).collect()
    }

    pub fn facts_of_success(&self, output: &str) -> Vec<String> {
        self.collections.iter().map(|collection| format!("used-{collection}-{output}")).collect()
    }
}

fn retirement(collection: &str) -> String {
    format!("retired-{collection}")
}

fn since_epoch(time: SystemTime) -> Duration {
    time.duration_since(UNIX_EPOCH).unwrap_or_default()
}
