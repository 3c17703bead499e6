//! A set of runs, stored as spans of consecutive attempt ids.
//!
//! The scheduler gives each worker consecutive ids, so all that a worker holds of a stage is a few spans
//! however many runs that is. A task's list of sources therefore grows with the workers, and not with the runs.

use serde::{Deserialize, Serialize};

use crate::AttemptId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunSet {
    /// The first id of each span, and its length.
    spans: Vec<(AttemptId, u32)>,
}

impl RunSet {
    pub fn iter(&self) -> impl Iterator<Item = AttemptId> + '_ {
        self.spans.iter().flat_map(|&(AttemptId { term, serial: first }, count)| {
            (0..count).map(move |offset| AttemptId { term, serial: first.wrapping_add(offset) })
        })
    }

    pub fn len(&self) -> usize {
        self.spans.iter().map(|&(_, count)| count as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns the approximate size of the set on the heap.
    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.spans[..])
    }
}

/// Keeps the order of the ids. Sorted ids make the fewest spans.
impl FromIterator<AttemptId> for RunSet {
    fn from_iter<I: IntoIterator<Item = AttemptId>>(runs: I) -> Self {
        let mut spans: Vec<(AttemptId, u32)> = Vec::new();
        for run in runs {
            match spans.last_mut() {
                Some((first, count))
                    if first.term == run.term && first.serial.checked_add(*count) == Some(run.serial) =>
                {
                    *count += 1
                }
                _ => spans.push((run, 1)),
            }
        }
        spans.shrink_to_fit();
        Self { spans }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consecutive_ids_take_one_span() {
        let ids = |term, serials: std::ops::Range<u32>| serials.map(move |serial| AttemptId { term, serial });
        let runs: Vec<_> = ids(1, 5..500).chain(ids(1, 501..600)).chain(ids(2, 600..610)).collect();
        let set: RunSet = runs.iter().copied().collect();
        assert_eq!((set.spans.len(), set.len()), (3, runs.len()));
        assert!(set.iter().eq(runs));
    }
}
