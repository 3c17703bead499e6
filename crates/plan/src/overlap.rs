//! How long an exchange takes when the link or the disk is slower than the cores.
//!
//! Every time here is for one worker's resource, in seconds. A speed that is unknown counts as unlimited.

/// A task reads only a little ahead, so when its link and its core are equally busy, each waits for the other
/// for this share of the time.
const STALL_SHARE: f64 = 0.35;
/// With its few requests in flight, a task uses at most this share of a link.
const TASK_LINK_USE: f64 = 0.8;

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
}
