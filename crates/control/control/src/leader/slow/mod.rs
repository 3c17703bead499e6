//! Slow workers, which `detector` finds.
//!
//! A slow worker stays a member, votes, and keeps its replicas. Jobs give it no tasks and no new replicas,
//! and recompute its runs if that is faster than fetching them. A leader that is itself slow transfers
//! leadership.

mod detector;
mod links;
mod meters;
#[cfg(test)]
mod tests;

pub(super) use self::detector::SlowWorkerDetector;
