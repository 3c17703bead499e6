//! The last check before files count as saved, which confirms that two holders of each file are still alive.
//!
//! It takes seconds to declare a worker dead. Without this check, a save could be confirmed in that time
//! although its replicas were already gone. The check costs one round trip, and does not wait for a third
//! replica.

use std::collections::BTreeSet;

use tidewater_types::{StoredFile, WorkerId};

use super::sessions::Sessions;

pub(super) struct ReplicaCheck {
    number: u64,
    /// The distinct sets of holders that have not been confirmed yet.
    copysets: Vec<Vec<WorkerId>>,
}

impl ReplicaCheck {
    pub fn begin(sessions: &mut Sessions, files: &[StoredFile]) -> Self {
        let holders: BTreeSet<WorkerId> =
            files.iter().flat_map(|file| file.holders.iter().copied()).collect();
        let copysets: BTreeSet<&Vec<WorkerId>> = files.iter().map(|file| &file.holders).collect();
        Self {
            number: sessions.start_replica_check(holders),
            copysets: copysets.into_iter().cloned().collect(),
        }
    }

    pub fn is_answered(&mut self, sessions: &Sessions) -> bool {
        let has_answered = |holder: &&WorkerId| sessions.has_answered(**holder, self.number);
        let is_safe = |set: &mut Vec<WorkerId>| set.iter().filter(has_answered).count() >= set.len().min(2);
        while self.copysets.pop_if(is_safe).is_some() {}
        self.copysets.is_empty()
    }
}
