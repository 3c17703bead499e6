//! How long an exchange takes when the link or the disk is slower than the cores, and whether prefetching pays.
//!
//! Every time here is for one worker's resource, in seconds. A speed that is unknown counts as unlimited.

/// A task reads only a little ahead, so when its link and its core are equally busy, each waits for the other
/// for this share of the time.
const STALL_SHARE: f64 = 0.35;
/// With its few requests in flight, a task uses at most this share of a link.
const TASK_LINK_USE: f64 = 0.8;
/// Prefetching takes disk space and makes stealing costlier, and a link that looks slow may only be short of
/// processor time. So it must save at least this much.
const MIN_SAVED_SHARE: f64 = 0.15;
const MIN_SAVED_S: f64 = 0.2;

/// How long each resource is busy during one stage.
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    pub cpu_s: f64,
    pub link_s: f64,
    pub disk_s: f64,
}

impl Load {
    /// The time of a stage whose tasks fetch their own input.
    pub fn seconds(self) -> f64 {
        let link_s = self.link_s / TASK_LINK_USE;
        let slower = self.cpu_s.max(link_s);
        let faster = self.cpu_s.min(link_s);
        let stalled = if faster > 0.0 { STALL_SHARE * faster * faster / slower } else { 0.0 };
        (slower + stalled).max(self.disk_s)
    }

    /// The time of work in which no resource waits for another.
    pub fn busiest(self) -> f64 {
        self.cpu_s.max(self.link_s).max(self.disk_s)
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            cpu_s: self.cpu_s + other.cpu_s,
            link_s: self.link_s + other.link_s,
            disk_s: self.disk_s + other.disk_s,
        }
    }
}

/// The seconds that prefetching saves, if that is worthwhile.
///
/// `before` is the load of the stages that it overlaps, which take `before_s` without it. `storing` is the load
/// of writing the prefetched bytes and reading them back.
pub fn time_saved(before: Load, before_s: f64, reduce: Load, storing: Load) -> Option<f64> {
    let without = before_s + reduce.seconds();
    // No reduce task can start before the stage before has ended.
    let in_sequence = before_s + reduce.cpu_s + storing.cpu_s;
    let with = before.plus(reduce).plus(storing).busiest().max(in_sequence);
    Some(without - with).filter(|&saved| saved >= MIN_SAVED_S.max(reduce.seconds() * MIN_SAVED_SHARE))
}
