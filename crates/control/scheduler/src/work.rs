//! Counting the scheduler's work, so that a leader can bound its steps without a clock.
//!
//! An *operation* is one look at the record of a task, a run, an attempt or a worker, which takes a few nanoseconds. The containers of
//! those records count them. The same calls always give the same count, so simulations stay repeatable, and tests can limit growth.

use std::cell::Cell;

/// Finding or changing an entry of a tree counts as this many operations.
pub(crate) const TREE_OPERATION: usize = 16;

thread_local! {
    static OPERATIONS: Cell<u64> = const { Cell::new(0) };
}

pub(crate) fn count(operations: usize) {
    OPERATIONS.set(OPERATIONS.get() + operations as u64);
}

/// Limits one loop of a leader's step over workers or actions. What is left must wait for a later step.
#[derive(Clone, Copy, Debug)]
pub struct StepBudget {
    start: u64,
}

impl StepBudget {
    /// About 5 ms.
    pub const OPERATIONS: u64 = 1 << 20;

    /// Encoding one entry of a list counts as this many.
    pub const OPERATIONS_PER_ENTRY_SENT: usize = 4;

    pub fn begin() -> Self {
        Self { start: OPERATIONS.get() }
    }

    /// The operations of all this thread's schedulers since the beginning.
    pub fn used(self) -> u64 {
        OPERATIONS.get() - self.start
    }

    pub fn is_spent(self) -> bool {
        self.used() >= Self::OPERATIONS
    }

    /// Counts the caller's own work, such as the entries of a message that it must encode.
    pub fn charge(self, operations: usize) {
        count(operations);
    }
}
