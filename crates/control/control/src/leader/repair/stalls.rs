//! The targets whose urgent moves make no progress.
//!
//! A worker whose disk hangs still sends heartbeats, and fetches one file at a time, so each urgent file in its queue would wait for the
//! timeouts of all before it. Instead, all of them get other targets once it has finished nothing for too long.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewater_types::{ByteCount, FileId, WorkerId};

use crate::context::ControlContext;

/// A target has this long for a file, and the time that it takes at a rate that only a failing machine falls below.
const PATIENCE: Duration = Duration::from_secs(3);
const MIN_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// A target that has stalled is avoided for this long, unless it finishes a move.
const MEMORY: Duration = Duration::from_secs(120);
/// The source may be the slow one, and each further target would take a share of it.
const MAX_REDIRECTS: u8 = 2;

#[derive(Default)]
pub(super) struct Stalls {
    last_finished: BTreeMap<WorkerId, Duration>,
    stalled_at: BTreeMap<WorkerId, Duration>,
    redirects: BTreeMap<FileId, u8>,
}

impl Stalls {
    pub fn finished(&mut self, target: WorkerId, now: Duration) {
        self.last_finished.insert(target, now);
        self.stalled_at.remove(&target);
    }

    /// Call this before each pass.
    pub fn expire(&mut self, cx: &ControlContext) {
        self.last_finished.retain(|&worker, _| cx.catalog.members.get(worker).is_some());
        self.stalled_at.retain(|_, at| cx.uptime < *at + MEMORY);
        self.redirects.retain(|&file, _| cx.catalog.tables.move_of(file).is_some());
    }

    /// Call this for each target that has urgent moves, with the time of the oldest and the size of the largest.
    pub fn review(&mut self, target: WorkerId, planned_at: Duration, size: ByteCount, now: Duration) {
        let since = self.last_finished.get(&target).map_or(planned_at, |&at| at.max(planned_at));
        if now > since + PATIENCE + Duration::from_secs_f64(size.0 as f64 / MIN_BYTES_PER_SECOND) {
            self.stalled_at.insert(target, now);
        }
    }

    pub fn has_stalled(&self, target: WorkerId) -> bool {
        self.stalled_at.contains_key(&target)
    }

    pub fn may_redirect(&self, file: FileId) -> bool {
        self.redirects.get(&file).is_none_or(|&count| count < MAX_REDIRECTS)
    }

    pub fn redirected(&mut self, file: FileId) {
        *self.redirects.entry(file).or_default() += 1;
    }
}
