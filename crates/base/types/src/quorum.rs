//! Checks whether the cluster keeps a Raft majority when it loses one failure domain.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::Member;

/// A failure domain that contains at least half of the workers, so the others cannot form a majority without it. It
/// is displayed as a warning for the operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuorumRisk {
    failure_domain: String,
    workers_in_domain: usize,
    workers: usize,
}

impl QuorumRisk {
    /// Returns `None` if a majority of these members survives the loss of any one failure domain.
    pub fn find<'a>(members: impl IntoIterator<Item = &'a Member>) -> Option<Self> {
        let mut counts = BTreeMap::<&str, usize>::new();
        for member in members {
            *counts.entry(&member.failure_domain).or_default() += 1;
        }
        let workers = counts.values().sum();
        let (failure_domain, workers_in_domain) =
            counts.into_iter().find(|(_, count)| 2 * count >= workers)?;
        Some(Self { failure_domain: failure_domain.into(), workers_in_domain, workers })
    }
}

impl fmt::Display for QuorumRisk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { failure_domain, workers_in_domain, workers } = self;
        write!(f, "this cluster cannot survive the loss of one machine: ")?;
        if workers_in_domain == workers {
            write!(f, "it has no worker outside the failure domain \"{failure_domain}\".")?;
        } else {
            write!(
                f,
                "without the failure domain \"{failure_domain}\", {} of {workers} workers would be left, which is no majority. The \
                 cluster would stop, and its tables would have to be exported with `tidewater recover`.",
                workers - workers_in_domain
            )?;
        }
        write!(f, " Use three machines or more, each with fewer than half of the workers")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ByteCount, WorkerId};

    /// Each character names one worker's failure domain.
    fn risky_domain(domains: &str) -> Option<String> {
        let member = |failure_domain: char| Member {
            id: WorkerId(1),
            address: String::new(),
            failure_domain: failure_domain.into(),
            memory: ByteCount::mib(64),
            cores: 1,
        };
        QuorumRisk::find(&domains.chars().map(member).collect::<Vec<_>>()).map(|risk| risk.failure_domain)
    }

    #[test]
    fn a_failure_domain_with_half_of_the_workers_is_a_risk() {
        for domains in ["a", "aa", "ab", "aab", "aabc", "bcaaa"] {
            assert_eq!(risky_domain(domains).as_deref(), Some("a"), "{domains}");
        }
        for domains in ["", "abc", "aabbc", "abcd"] {
            assert_eq!(risky_domain(domains), None, "{domains}");
        }
    }
}
