//! Whether the replicated log keeps a majority when one machine is lost.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Member;

/// A label that at least half of the workers have, so that the others are no majority without it.
/// It displays as a warning for the operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumRisk {
    label: String,
    workers_with_label: usize,
    workers: usize,
}

impl QuorumRisk {
    /// None if a majority of these members survives the loss of any one label.
    pub fn of<'a>(members: impl IntoIterator<Item = &'a Member>) -> Option<Self> {
        let mut counts = BTreeMap::<&str, usize>::new();
        for member in members {
            *counts.entry(&member.label).or_default() += 1;
        }
        let workers = counts.values().sum();
        let (label, workers_with_label) = counts.into_iter().find(|(_, count)| 2 * count >= workers)?;
        Some(Self { label: label.into(), workers_with_label, workers })
    }
}

impl fmt::Display for QuorumRisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { label, workers_with_label, workers } = self;
        write!(f, "this cluster cannot survive the loss of one machine: ")?;
        if workers_with_label == workers {
            write!(f, "it has no worker outside the label \"{label}\".")?;
        } else {
            write!(
                f,
                "without the label \"{label}\", {} of {workers} workers would be left, which is no majority. The \
                 cluster would stop, and its tables would have to be exported with `tidewater recover`.",
                workers - workers_with_label
            )?;
        }
        write!(f, " Use three machines or more, each with fewer than half of the workers")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ByteCount, WorkerId};

    /// Each character is one worker's label.
    fn risky_label(labels: &str) -> Option<String> {
        let member = |label: char| Member {
            id: WorkerId(1),
            address: String::new(),
            label: label.into(),
            memory: ByteCount::mib(64),
            cores: 1,
        };
        QuorumRisk::of(&labels.chars().map(member).collect::<Vec<_>>()).map(|risk| risk.label)
    }

    #[test]
    fn a_label_with_half_of_the_workers_is_a_risk() {
        for labels in ["a", "aa", "ab", "aab", "aabc", "bcaaa"] {
            assert_eq!(risky_label(labels).as_deref(), Some("a"), "{labels}");
        }
        for labels in ["", "abc", "aabbc", "abcd"] {
            assert_eq!(risky_label(labels), None, "{labels}");
        }
    }
}
