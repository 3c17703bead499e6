//! A part of the budget that several holders share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// Bytes that may be reserved. Clones share them.
#[derive(Clone, Debug)]
pub struct Allowance {
    free: Arc<AtomicUsize>,
}

/// Reserved bytes, which go back when this is dropped.
#[derive(Debug)]
pub struct Reservation {
    free: Arc<AtomicUsize>,
    bytes: usize,
}

impl Allowance {
    pub fn new(bytes: usize) -> Self {
        Self { free: Arc::new(AtomicUsize::new(bytes)) }
    }

    /// Never waits: whoever is refused uses the disk instead.
    pub fn try_reserve(&self, bytes: usize) -> Option<Reservation> {
        self.free.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |free| free.checked_sub(bytes)).ok()?;
        Some(Reservation { free: self.free.clone(), bytes })
    }
}

impl Reservation {
    /// Gives back all but `bytes`.
    pub fn shrink_to(&mut self, bytes: usize) {
        let spare = self.bytes.saturating_sub(bytes);
        self.free.fetch_add(spare, Ordering::Relaxed);
        self.bytes -= spare;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}
