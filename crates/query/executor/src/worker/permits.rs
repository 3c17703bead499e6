//! Permits for the memory that a worker sets aside for its slots.
//!
//! An executor keeps pages between tasks, so it holds its slot's share for as long as it lives. Two things can
//! *claim* shares from the slots: a client's request that is too large for the worker's own buffers, and a task
//! that has run out of memory. While a claim waits, each slot stops its executor as soon as it has no task.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The right to some slots' memory, until it is dropped.
pub type MemoryPermit = OwnedSemaphorePermit;

pub struct SlotMemory {
    /// A permit for each slot. Waiters are served in order.
    shares: Arc<Semaphore>,
    waiting_claims: AtomicUsize,
}

struct WaitingClaim<'a>(&'a AtomicUsize);

impl Drop for WaitingClaim<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl SlotMemory {
    pub(super) fn new(slots: u32) -> Self {
        Self { shares: Arc::new(Semaphore::new(slots as usize)), waiting_claims: AtomicUsize::new(0) }
    }

    /// Acquires a slot's own share. It waits only while claims are served.
    pub(super) async fn own_share(&self) -> MemoryPermit {
        self.shares.clone().acquire_owned().await.expect("never closed")
    }

    /// Waits until this many slots have given up their memory.
    pub async fn claim(&self, slots: u32) -> MemoryPermit {
        if let Ok(permit) = self.shares.clone().try_acquire_many_owned(slots) {
            return permit;
        }
        self.waiting_claims.fetch_add(1, Relaxed);
        let _waiting = WaitingClaim(&self.waiting_claims);
        self.shares.clone().acquire_many_owned(slots).await.expect("never closed")
    }

    pub(super) fn is_claimed(&self) -> bool {
        self.waiting_claims.load(Relaxed) > 0
    }
}
