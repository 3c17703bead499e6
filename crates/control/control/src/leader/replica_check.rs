//! The last check before files count as saved: the present processes of two holders of each file say that they have it.
//!
//! A list of holders says only who once fsynced a file. Since then a holder may have died, which takes seconds to notice, or
//! have come back with an old disk, under this leader or an earlier one. So each holder is asked about its files, and is asked
//! again if it gets a new session. The check costs one round trip, and does not wait for a third replica.

use std::collections::{BTreeMap, BTreeSet};

use tidewater_types::{FileId, JobId, StoredFile, WorkerId};

use super::sessions::Sessions;
use crate::message::{OwnedFiles, SessionId, WorkerCommand};

const MAX_FILES_IN_COMMAND: usize = 512;

pub(super) struct ReplicaCheck {
    owner: JobId,
    /// Every holder, with the latest question that it was sent.
    questions: BTreeMap<WorkerId, Option<Question>>,
    copysets: BTreeSet<Copyset>,
    /// The files that some holder lacks, each with its other holders.
    reduced: BTreeMap<FileId, Copyset>,
}

#[derive(Clone, Copy)]
struct Question {
    session_id: SessionId,
    number: u64,
}

/// Workers that may have a file, and how many of them must.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Copyset {
    holders: Vec<WorkerId>,
    needed: usize,
}

impl Copyset {
    fn of(file: &StoredFile) -> Self {
        Self { holders: file.holders.clone(), needed: file.holders.len().min(2) }
    }
}

impl ReplicaCheck {
    /// Every other method must be given the same `files`.
    pub fn new(owner: JobId, files: &[StoredFile]) -> Self {
        let mut copysets = BTreeSet::new();
        copysets.extend(files.iter().map(Copyset::of));
        let questions = copysets.iter().flat_map(|set| &set.holders).map(|&holder| (holder, None)).collect();
        Self { owner, questions, copysets, reduced: BTreeMap::new() }
    }

    /// Asks the holders that have not been asked in their present sessions. Returns whether every file is vouched for.
    pub fn advance(&mut self, sessions: &mut Sessions, files: &[StoredFile]) -> bool {
        self.ask(sessions, files);
        let has_vouched = |holder: &&WorkerId| {
            self.questions[*holder].is_some_and(|question| sessions.has_answered(**holder, question.number))
        };
        let mut copysets = self.copysets.iter().chain(self.reduced.values());
        copysets.all(|set| set.holders.iter().filter(has_vouched).count() >= set.needed)
    }

    pub fn record_absence(&mut self, holder: WorkerId, absent: &BTreeSet<FileId>, files: &[StoredFile]) {
        for file in files.iter().filter(|file| absent.contains(&file.id)) {
            self.reduced
                .entry(file.id)
                .or_insert_with(|| Copyset::of(file))
                .holders
                .retain(|&it| it != holder);
        }
    }

    /// Whether so many holders lack a file that the check can never pass.
    pub fn has_failed(&self) -> bool {
        self.reduced.values().any(|set| set.holders.len() < set.needed)
    }

    fn ask(&mut self, sessions: &mut Sessions, files: &[StoredFile]) {
        let mut unasked = BTreeMap::new();
        for (&holder, question) in &self.questions {
            if let Some(session) = sessions.get(holder).filter(|session| session.is_up())
                && question.is_none_or(|question| question.session_id != session.session_id)
            {
                unasked.insert(holder, (session.session_id, Vec::new()));
            }
        }
        if unasked.is_empty() {
            return;
        }
        for file in files {
            for holder in &file.holders {
                if let Some((_, held)) = unasked.get_mut(holder) {
                    held.push(file.id);
                }
            }
        }
        for (holder, (session_id, held)) in unasked {
            for chunk in held.chunks(MAX_FILES_IN_COMMAND) {
                let check = OwnedFiles { owner: self.owner, files: chunk.to_vec() };
                sessions.send(holder, WorkerCommand::CheckFiles(check));
            }
            // Events arrive in order, so any absence is reported before this is answered.
            let number = sessions.start_replica_check([holder]);
            self.questions.insert(holder, Some(Question { session_id, number }));
        }
    }
}
