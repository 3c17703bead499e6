//! The last check before files are called saved: are two holders of each still there?
//!
//! A death takes seconds to be declared. Without this, a table could be confirmed in those seconds on
//! the strength of copies that were already gone. It costs one round trip, and waits for no third copy.

use std::collections::BTreeSet;

use tidewater_types::{StoredFile, WorkerId};

use super::links::Links;

pub(super) struct RollCall {
    number: u64,
    /// The distinct sets of holders that have not been seen to answer.
    copysets: Vec<Vec<WorkerId>>,
}

impl RollCall {
    pub fn begin(links: &mut Links, files: &[StoredFile]) -> Self {
        let holders: BTreeSet<WorkerId> =
            files.iter().flat_map(|file| file.holders.iter().copied()).collect();
        let copysets: BTreeSet<&Vec<WorkerId>> = files.iter().map(|file| &file.holders).collect();
        Self { number: links.call_roll(holders), copysets: copysets.into_iter().cloned().collect() }
    }

    pub fn is_answered(&mut self, links: &Links) -> bool {
        let has_answered = |holder: &&WorkerId| links.has_answered(**holder, self.number);
        let is_safe = |set: &mut Vec<WorkerId>| set.iter().filter(has_answered).count() >= set.len().min(2);
        while self.copysets.pop_if(is_safe).is_some() {}
        self.copysets.is_empty()
    }
}
