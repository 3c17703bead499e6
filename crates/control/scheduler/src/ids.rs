//! The numbers by which the scheduler's parts refer to tasks, workers and locality groups.

/// A worker's index in one job's list of workers. It is small enough to store for every task.
pub type WorkerIdx = u16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TaskId {
    pub stage: usize,
    pub index: u32,
    /// Zero for a whole task. The fragments of one that has been split are numbered from one.
    pub fragment: u16,
}

impl TaskId {
    pub fn whole(stage: usize, index: u32) -> Self {
        Self { stage, index, fragment: 0 }
    }

    pub fn is_fragment(self) -> bool {
        self.fragment > 0
    }

    /// The whole task, which is the task itself unless it is a fragment.
    pub fn parent(self) -> Self {
        Self::whole(self.stage, self.index)
    }
}

/// A worker's position in one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupMembership {
    pub stage: u16,
    pub group: u32,
    pub member: u32,
}
