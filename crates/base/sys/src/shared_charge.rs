//! Charging shared pages to the limit on a process's private memory.
//!
//! The process maps as many private bytes as it uses shared ones, and never touches them. After the use, the pages and
//! their charge are retained like [free pages](crate::retain_free_pages), because two processes would otherwise fault each
//! page in again. They are released together when the memory is needed.

use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use crate::free_list::map_fresh;
use crate::mapping::Mapping;
use crate::{ALIGN, SharedMemory};

struct Charges {
    /// No page may be released unless this is zero.
    in_use: usize,
    retained: Option<Pages>,
}

struct Pages {
    memory: SharedMemory,
    start: usize,
    charge: Mapping,
}

/// No code may allocate while it holds this lock, because the allocator takes the lock when an allocation fails.
fn charges() -> MutexGuard<'static, Charges> {
    static CHARGES: Mutex<Charges> = Mutex::new(Charges { in_use: 0, retained: None });
    CHARGES.lock().expect("a panic ends the process")
}

/// Some shared pages count against the limit, and keep their contents, until this is dropped.
pub struct SharedCharge(Option<Pages>);

impl SharedCharge {
    /// # Safety
    ///
    /// All of a process's charges must start at the same page of the same memory. While it has none, it must hold no slice
    /// from that page on, and no process may rely on those contents.
    pub unsafe fn new(memory: &SharedMemory, range: Range<usize>) -> Self {
        let len = range.len().max(1).next_multiple_of(ALIGN);
        let retained = charges().retained.take_if(|pages| pages.charge.len == len);
        let pages = retained.unwrap_or_else(|| {
            release();
            Pages { memory: memory.clone(), start: range.start, charge: map_fresh(len, false) }
        });
        charges().in_use += 1;
        Self(Some(pages))
    }
}

impl Drop for SharedCharge {
    fn drop(&mut self) {
        let mut charges = charges();
        charges.in_use -= 1;
        let both = [charges.retained.take(), self.0.take()];
        charges.retained = both.into_iter().flatten().max_by_key(|pages| pages.charge.len);
    }
}

pub(crate) fn retained_bytes() -> usize {
    charges().retained.as_ref().map_or(0, |pages| pages.charge.len)
}

/// Returns the retained pages to the kernel.
pub(crate) fn release() {
    let mut charges = charges();
    if let Some(Pages { memory, start, .. }) = &charges.retained.take()
        && charges.in_use == 0
    {
        // SAFETY: there is no charge, and none can be made while we hold the lock.
        unsafe { memory.release_from(*start) };
    }
}
