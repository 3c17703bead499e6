//! Leaves a task's list of sources out of its command if the worker's previous list was the same.
//!
//! The tasks of a batch all read the same runs, and a worker may get a hundred of those tasks. The list grows with the
//! fleet, and so does the number of tasks.

use tidewater_types::SourceList;

/// Each end of a session has one. Commands arrive exactly once and in order, so the two agree.
#[derive(Default)]
pub(crate) struct RepeatedSources {
    latest: SourceList,
}

impl RepeatedSources {
    /// Empties the list if the worker has it already, and returns whether it did.
    pub fn omit(&mut self, sources: &mut SourceList) -> bool {
        let is_repeated = !sources.is_empty() && sources.shares_list_with(&self.latest);
        match is_repeated {
            true => sources.set_list_of(&SourceList::default()),
            false => self.remember(sources),
        }
        is_repeated
    }

    pub fn restore(&mut self, sources: &mut SourceList, is_repeated: bool) {
        match is_repeated {
            true => sources.set_list_of(&self.latest),
            false => self.remember(sources),
        }
    }

    fn remember(&mut self, sources: &SourceList) {
        if !sources.is_empty() {
            self.latest = sources.clone();
        }
    }
}
