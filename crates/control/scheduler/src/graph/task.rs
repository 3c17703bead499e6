//! The state of one task.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskState {
    /// Its run is lost, but every task that reads the run is already done.
    Unneeded,
    /// Its batch is still open, or one of the batch's runs is lost.
    Blocked,
    /// It waits in one of its locality group's queues.
    Ready,
    /// It is to be retried, and waits for its backoff to end or for the worker that it is pinned to.
    Held,
    Running,
    /// It has been split, and some of its fragments are yet to be done.
    Split,
    Done,
}

impl TaskState {
    /// Whether the task is needed and not done.
    pub fn is_wanted(self) -> bool {
        !matches!(self, Self::Unneeded | Self::Done)
    }

    /// Whether the task is running, or could be.
    pub fn is_runnable(self) -> bool {
        matches!(self, Self::Ready | Self::Held | Self::Running)
    }
}
