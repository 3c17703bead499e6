//! Leaves a task's list of sources out of its command if the worker's previous list was the same.
//!
//! The tasks of a batch all read the same runs, and a worker may get a hundred of those tasks. The list grows with the
//! fleet, and so does the number of tasks. After a loss, all those tasks also get the same list of moves, which has an entry for each
//! lost run. It is left out likewise. No real list of moves is empty, and only workers of the leader's build get any.

use std::sync::Arc;

use tidewater_types::{Redirect, RunRedirect, SourceList};

/// Each end of a session has one. Commands arrive exactly once and in order, so the two agree.
#[derive(Default)]
pub(crate) struct RepeatedSources {
    latest: SourceList,
    /// The latest moves since the last task.
    moves: Arc<[RunRedirect]>,
}

impl RepeatedSources {
    /// Empties the list if the worker has it already, and returns whether it did.
    pub fn omit(&mut self, sources: &mut SourceList) -> bool {
        self.moves = Arc::default();
        let is_repeated = !sources.is_empty() && sources.shares_list_with(&self.latest);
        match is_repeated {
            true => sources.set_list_of(&SourceList::default()),
            false => self.remember(sources),
        }
        is_repeated
    }

    pub fn restore(&mut self, sources: &mut SourceList, is_repeated: bool) {
        self.moves = Arc::default();
        match is_repeated {
            true => sources.set_list_of(&self.latest),
            false => self.remember(sources),
        }
    }

    /// Empties a list of moves if the worker has it already, and returns how many are left to send.
    pub fn omit_moves(&mut self, redirect: &mut Redirect) -> usize {
        let Redirect::Moved(moves) = redirect else { return 0 };
        match Arc::ptr_eq(moves, &self.moves) {
            true => *moves = Arc::default(),
            false => self.moves = moves.clone(),
        }
        moves.len()
    }

    pub fn restore_moves(&mut self, redirect: &mut Redirect) {
        match redirect {
            Redirect::Moved(moves) if moves.is_empty() => *moves = self.moves.clone(),
            Redirect::Moved(moves) => self.moves = moves.clone(),
            _ => {}
        }
    }

    fn remember(&mut self, sources: &SourceList) {
        if !sources.is_empty() {
            self.latest = sources.clone();
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_types::{AttemptId, WorkerId};

    use super::*;

    #[test]
    fn a_list_of_moves_is_sent_once_for_all_of_a_workers_readers() {
        let list = |serial| {
            let run = AttemptId { term: 1, serial };
            Redirect::Moved([RunRedirect { old: run, new: run, holder: WorkerId(1) }; 100].into())
        };
        let (first, second, wait) = (list(1), list(2), Redirect::Wait([WorkerId(2)].into()));
        let (mut leader, mut worker) = (RepeatedSources::default(), RepeatedSources::default());
        for (redirect, entries) in
            [(&first, 100), (&wait, 0), (&first, 0), (&second, 100), (&second, 0), (&first, 100)]
        {
            let mut sent = redirect.clone();
            assert_eq!(leader.omit_moves(&mut sent), entries);
            worker.restore_moves(&mut sent);
            assert_eq!(&sent, redirect);
        }
    }
}
