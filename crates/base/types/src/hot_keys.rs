//! Tracks the few groups that have the most rows, for the job's report.
//!
//! The planner estimates them from its sample, so they can be shown as soon as the job starts. Each task that
//! finishes groups reports its own largest groups. A group belongs to only one task, so the final list is exact.

use serde::{Deserialize, Serialize};

use crate::HotKey;

/// The list is short because reports go into the replicated log, and every task sends its list to the leader.
const MAX_HOT_KEYS: usize = 5;

/// The row count and the formatted key of each group, in descending order of rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotKeyTracker(Vec<(u64, String)>);

impl HotKeyTracker {
    /// Returns the row count that a group must exceed to enter the list. A group of one row is never hot.
    pub fn threshold_rows(&self) -> u64 {
        self.0.get(MAX_HOT_KEYS - 1).map_or(1, |(rows, _)| *rows)
    }

    /// Adds a group if it is large enough. Duplicates are ignored, because a query may list a grouping set twice.
    pub fn offer(&mut self, rows: u64, key: impl FnOnce() -> String) {
        if rows > self.threshold_rows() {
            let group = (rows, key());
            if !self.0.contains(&group) {
                self.0.insert(self.0.partition_point(|(more, _)| *more >= rows), group);
                self.0.truncate(MAX_HOT_KEYS);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(rows, key)| self.offer(*rows, || key.clone()));
    }

    pub fn report(&self, all_rows: u64, exact: bool) -> Vec<HotKey> {
        let share = |rows| rows as f64 / all_rows.max(rows) as f64;
        self.0
            .iter()
            .map(|&(rows, ref key)| HotKey { key: key.clone(), rows, share: share(rows), exact })
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_largest_are_kept_once_each() {
        let mut hot_keys = HotKeyTracker::default();
        for rows in [3, 50, 1, 7, 50, 2, 9, 4, 8] {
            hot_keys.offer(rows, || format!("k={rows}"));
        }
        let report = hot_keys.report(100, true);
        assert_eq!(report.iter().map(|key| key.rows).collect::<Vec<_>>(), [50, 9, 8, 7, 4]);
        assert_eq!((report[0].key.as_str(), report[0].share), ("k=50", 0.5));
    }
}
