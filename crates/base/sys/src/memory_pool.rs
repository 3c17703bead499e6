//! A part of the budget that several holders share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Bytes that may be reserved. Clones share them.
#[derive(Clone, Debug)]
pub struct MemoryPool {
    free: Arc<AtomicUsize>,
}

/// Reserved bytes, which go back when this is dropped.
#[derive(Debug)]
pub struct MemoryReservation {
    free: Arc<AtomicUsize>,
    bytes: usize,
}

impl MemoryPool {
    pub fn new(bytes: usize) -> Self {
        Self { free: Arc::new(AtomicUsize::new(bytes)) }
    }

    /// Never waits: whoever is refused uses the disk instead.
    pub fn try_reserve(&self, bytes: usize) -> Option<MemoryReservation> {
        self.free.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |free| free.checked_sub(bytes)).ok()?;
        Some(MemoryReservation { free: self.free.clone(), bytes })
    }
}

impl MemoryReservation {
    /// Gives back all but `bytes`.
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
