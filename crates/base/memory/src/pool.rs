//! Memory accounting with reservations that release themselves, like DataFusion's `MemoryPool`.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// A number of bytes that can be reserved. Clones share the same pool.
#[derive(Clone, Debug)]
pub struct MemoryPool {
    free: Arc<AtomicUsize>,
}

/// Reserved bytes, which return to their pool when this is dropped.
#[derive(Debug)]
pub struct MemoryReservation {
    free: Arc<AtomicUsize>,
    bytes: usize,
}

impl MemoryPool {
    pub fn new(bytes: usize) -> Self {
        Self { free: Arc::new(AtomicUsize::new(bytes)) }
    }

    /// Reserves bytes without waiting. A caller that is refused is expected to spill.
    pub fn try_reserve(&self, bytes: usize) -> Option<MemoryReservation> {
        self.free.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |free| free.checked_sub(bytes)).ok()?;
        Some(MemoryReservation { free: self.free.clone(), bytes })
    }
}

impl MemoryReservation {
    /// Returns all but `bytes` to the pool.
    pub fn shrink_to(&mut self, bytes: usize) {
        let excess = self.bytes.saturating_sub(bytes);
        self.free.fetch_add(excess, Ordering::Relaxed);
        self.bytes -= excess;
    }
}

impl Drop for MemoryReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
