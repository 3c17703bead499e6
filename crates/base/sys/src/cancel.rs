//! Cooperative cancellation of blocking work from another thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

/// A flag that long-running work checks between its steps. Clones share the flag.
#[derive(Clone, Debug, Default)]
pub struct CancellationToken {
    flag: Arc<AtomicBool>,
    linked: Option<Arc<Self>>,
}

impl CancellationToken {
    pub fn cancel(&self) {
        self.flag.store(true, Ordering::Relaxed);
    }

    pub fn is_cancelled(&self) -> bool {
        self.flag.load(Ordering::Relaxed) || self.linked.as_ref().is_some_and(|other| other.is_cancelled())
    }

    /// Returns a clone that also counts as cancelled when `other` is.
    pub fn or(&self, other: &Self) -> Self {
        let linked = self.linked.as_ref().map_or_else(|| other.clone(), |earlier| earlier.or(other));
        Self { flag: self.flag.clone(), linked: Some(Arc::new(linked)) }
    }
}
