//! The outputs and lake tables that [schedulers](crate::requests) publish to. Each step here is atomic, as a rename or a
//! commit is.

use std::collections::BTreeMap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Published,
    ReportedFailed,
}

/// One request's destination, and what has become of the request.
#[derive(Debug, Default)]
pub struct Destination {
    pub outcome: Option<Outcome>,
    /// Whether a retry has refused, since the write that was allowed can be neither confirmed nor finished.
    pub is_given_up: bool,
    pub has_receipt: bool,
    /// The attempt whose sight of it the cluster has kept.
    pub first_seen: Option<u64>,
    /// Rises when the table is dropped and made again.
    pub generation: u64,
    /// The files that each attempt has staged, until they are published.
    pub staged: BTreeMap<u64, Staged>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Staged {
    Ready,
    /// A retry has made sure that they will never be published.
    Revoked,
}

impl Destination {
    /// An operator puts back the output as it was before the request, or drops the table and makes it again.
    pub fn roll_back(&mut self) {
        self.has_receipt = false;
        self.generation += 1;
    }

    /// Returns whether it has published the files.
    pub fn publish_staged(&mut self, files: u64) -> bool {
        let is_possible = !self.has_receipt && self.staged.get(&files) == Some(&Staged::Ready);
        if is_possible {
            self.staged.remove(&files);
            self.has_receipt = true;
        }
        is_possible
    }

    /// Returns whether it has committed to the table, which was opened in this generation.
    pub fn commit(&mut self, generation: u64) -> bool {
        let is_possible = !self.has_receipt && self.generation == generation;
        self.has_receipt |= is_possible;
        is_possible
    }
}
