//! The idle memory that a small worker [lends](tidewater_memory::WorkerBudget::loan) to its executor.
//!
//! The worker recalls the loan before it uses that memory itself. The executor is then killed, which frees the memory
//! whatever its task is doing, and the attempt starts again without a loan.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_sys::CancellationToken;
use tidewater_types::ByteCount;
use tokio::sync::{OwnedRwLockWriteGuard, RwLock, RwLockReadGuard};

#[derive(Default)]
pub struct Lender {
    /// The borrower holds this exclusively. The worker's own uses of the memory share it.
    memory: Arc<RwLock<()>>,
    state: Mutex<LenderState>,
}

#[derive(Default)]
struct LenderState {
    latest_recall: CancellationToken,
    /// Each recall holds a clone while it waits.
    waiting: Arc<()>,
}

/// The right to borrowed memory. Drop it only after the memory has been freed.
pub struct Loan {
    pub bytes: ByteCount,
    pub recall: CancellationToken,
    _memory: OwnedRwLockWriteGuard<()>,
}

impl Lender {
    /// Returns `None` if the memory is in use, or is wanted.
    pub(super) fn lend(&self, bytes: ByteCount) -> Option<Loan> {
        let mut state = self.state.lock();
        if bytes.0 == 0 || Arc::strong_count(&state.waiting) > 1 {
            return None;
        }
        let memory = self.memory.clone().try_write_owned().ok()?;
        state.latest_recall = CancellationToken::default();
        Some(Loan { bytes, recall: state.latest_recall.clone(), _memory: memory })
    }

    /// Waits until the memory is free. It is not lent again until the result is dropped.
    pub async fn recall(&self) -> RwLockReadGuard<'_, ()> {
        let _waiting = {
            let state = self.state.lock();
            state.latest_recall.cancel();
            state.waiting.clone()
        };
        self.memory.read().await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Waker};

    use super::*;

    #[test]
    fn the_borrower_and_the_worker_never_have_the_memory_at_once() {
        let lender = Lender::default();
        let lend = || lender.lend(ByteCount::mib(1));
        let context = &mut Context::from_waker(Waker::noop());
        let loan = lend().unwrap();
        let attempt = CancellationToken::default();
        let either = attempt.or(&loan.recall);
        assert!(lend().is_none() && !either.is_cancelled());

        let mut recall = pin!(lender.recall());
        assert!(recall.as_mut().poll(context).is_pending());
        assert!(either.is_cancelled() && !attempt.is_cancelled());
        drop(loan);
        assert!(lend().is_none());
        let recalled = recall.poll(context);
        assert!(recalled.is_ready() && lend().is_none());
        drop(recalled);
        assert!(!lend().unwrap().recall.is_cancelled());
    }
}
