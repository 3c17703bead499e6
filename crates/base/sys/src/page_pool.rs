//! A pool of fixed-size pages, whose limit can be lowered while it is in use.
//!
//! All pages are in one mapping, and the pool allocates the lowest free page, except when it grows. It is therefore
//! resident only up to its highest used page, and can use huge pages even though pages are freed in any order. To shrink
//! the pool, [lower its limit](PagePool::reserve), [move](PagePool::relocate) the pages above the limit, and
//! [trim](PagePool::trim) it.

use std::sync::{Arc, Mutex, MutexGuard, OnceLock};

use crate::free_list::map_fresh;
use crate::mapping::Mapping;
use crate::{ALIGN, HUGE_PAGE};

pub const PAGE_BYTES: usize = ALIGN;

/// A smaller pool uses no huge pages, because its limit could then change only in steps that are too large.
const MIN_HUGE_POOL_BYTES: usize = 16 * HUGE_PAGE;
/// This fraction of a pool can never be reserved, so that a writer that is filling pages can always finish.
const MIN_LIMIT_DIVISOR: usize = 16;
/// A growing pool is made resident up to this far beyond its lowest free page. Threads that touch a new huge page at the
/// same time each get the kernel to clear one, and all but one of those are thrown away.
const GROWTH_LEAD_BYTES: usize = 16 * HUGE_PAGE;

#[derive(Debug)]
pub struct PagePool {
    /// The mapping is created when the first page is allocated.
    mapping: OnceLock<Mapping>,
    capacity: usize,
    /// The pool becomes resident, and is given back to the kernel, this many bytes at a time.
    step: usize,
    state: Mutex<PoolState>,
}

#[derive(Debug, Default)]
struct PoolState {
    /// One bit for each page that may be resident.
    is_used: Vec<u64>,
    /// No earlier word of `is_used` has a free page.
    first_free_word: usize,
    used_pages: usize,
    resident_bytes: usize,
    reserved_bytes: usize,
}

/// Exclusive ownership of one page of a pool. It must be returned with [`PagePool::free`].
#[derive(Debug)]
pub struct Page(*mut [u8; PAGE_BYTES]);

// SAFETY: a page owns its bytes, like a `Box`.
unsafe impl Send for Page {}

/// A reservation that lowers a pool's limit until it is dropped.
#[derive(Debug)]
pub struct PagePoolReservation {
    pool: Arc<PagePool>,
    bytes: usize,
}

impl PagePool {
    pub fn new(capacity: usize) -> Arc<Self> {
        let step = if capacity >= MIN_HUGE_POOL_BYTES { HUGE_PAGE } else { PAGE_BYTES };
        Arc::new(Self { mapping: OnceLock::new(), capacity, step, state: Mutex::default() })
    }

    fn state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().expect("a panic ends the process")
    }

    fn limit_of(&self, state: &PoolState) -> usize {
        (self.capacity - state.reserved_bytes) / self.step * self.step
    }

    /// Returns the bytes that pages may currently occupy.
    pub fn limit(&self) -> usize {
        self.limit_of(&self.state())
    }

    pub fn used_bytes(&self) -> usize {
        self.state().used_pages * PAGE_BYTES
    }

    pub fn free_bytes(&self) -> usize {
        let state = self.state();
        self.limit_of(&state).saturating_sub(state.used_pages * PAGE_BYTES)
    }

    /// Lowers the limit by `bytes`, unless too little would remain for pages. The caller may use that memory for
    /// something else once the pool [is within the new limit](Self::is_within_limit).
    pub fn reserve(self: &Arc<Self>, bytes: usize) -> Option<PagePoolReservation> {
        let mut state = self.state();
        let min_limit = (self.capacity / MIN_LIMIT_DIVISOR).max(self.step);
        (state.reserved_bytes + bytes + min_limit <= self.capacity).then(|| {
            state.reserved_bytes += bytes;
            PagePoolReservation { pool: self.clone(), bytes }
        })
    }

    pub fn is_within_limit(&self) -> bool {
        let state = self.state();
        state.resident_bytes <= self.limit_of(&state)
    }

    /// Allocates a page below the limit. Its contents are unspecified, and the caller should write to it at once.
    pub fn allocate(&self) -> Option<Page> {
        let mut state = self.state();
        let full_words = state.is_used[state.first_free_word..].iter().take_while(|&&word| word == u64::MAX);
        state.first_free_word += full_words.count();
        let word = state.first_free_word;
        let bit = state.is_used.get(word).map_or(0, |word| word.trailing_ones() as usize);
        let lowest = (word * 64 + bit) * PAGE_BYTES;
        let limit = self.limit_of(&state);
        if lowest >= limit {
            return None;
        }
        // The first page of the next huge page is handed out early, so that only one thread faults it in.
        let lead = if self.step == HUGE_PAGE { lowest.min(GROWTH_LEAD_BYTES) } else { 0 };
        let grows = state.resident_bytes < limit.min(lowest + lead);
        let offset = if grows { state.resident_bytes } else { lowest };
        let number = offset / PAGE_BYTES;
        let words = state.is_used.len().max(number / 64 + 1);
        state.is_used.resize(words, 0);
        state.is_used[number / 64] |= 1 << (number % 64);
        state.used_pages += 1;
        state.resident_bytes = state.resident_bytes.max((offset + PAGE_BYTES).next_multiple_of(self.step));
        let map = || map_fresh(self.capacity / self.step * self.step, self.step == HUGE_PAGE);
        Some(Page(self.mapping.get_or_init(map).start.as_ptr().wrapping_add(offset).cast()))
    }

    pub fn free(&self, pages: impl IntoIterator<Item = Page>) {
        let mut state = self.state();
        for page in pages {
            let number = self.offset_of(&page) / PAGE_BYTES;
            state.is_used[number / 64] &= !(1 << (number % 64));
            state.first_free_word = state.first_free_word.min(number / 64);
            state.used_pages -= 1;
        }
    }

    fn offset_of(&self, page: &Page) -> usize {
        let mapping = self.mapping.get().expect("a page of this pool");
        let offset = page.0.addr().wrapping_sub(mapping.start.as_ptr().addr());
        assert!(offset < mapping.len, "a page of another pool");
        offset
    }

    pub fn bytes<'a>(&'a self, page: &'a Page) -> &'a [u8; PAGE_BYTES] {
        self.offset_of(page);
        // SAFETY: the page lies in the mapping, which `self` keeps alive, and only its holder uses those bytes.
        unsafe { &*page.0 }
    }

    pub fn bytes_mut<'a>(&'a self, page: &'a mut Page) -> &'a mut [u8; PAGE_BYTES] {
        self.offset_of(page);
        // SAFETY: as in `bytes`, and the unique borrow of the page makes the view unique.
        unsafe { &mut *page.0 }
    }

    /// Moves those of `pages` that are above the limit to free pages below it, until no free page is left.
    pub fn relocate<'a>(&self, pages: impl IntoIterator<Item = &'a mut Page>) {
        let limit = self.limit();
        for page in pages.into_iter().filter(|page| self.offset_of(page) >= limit) {
            let Some(mut lower) = self.allocate() else { return };
            *self.bytes_mut(&mut lower) = *self.bytes(page);
            self.free([std::mem::replace(page, lower)]);
        }
    }

    /// Returns all memory above the highest used page to the kernel.
    pub fn trim(&self) {
        let mut state = self.state();
        let words = state.is_used.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
        state.is_used.truncate(words);
        let pages = state.is_used.last().map_or(0, |last| words * 64 - last.leading_zeros() as usize);
        let needed = (pages * PAGE_BYTES).next_multiple_of(self.step);
        if let Some(mapping) = self.mapping.get().filter(|_| needed < state.resident_bytes) {
            // SAFETY: the range is within the mapping. None of its pages is in use, or can be while we hold the lock.
            unsafe {
                let start = mapping.start.as_ptr().add(needed).cast();
                libc::madvise(start, state.resident_bytes - needed, libc::MADV_DONTNEED);
            }
            state.resident_bytes = needed;
        }
    }
}

impl Drop for PagePoolReservation {
    fn drop(&mut self) {
        self.pool.state().reserved_bytes -= self.bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pool_shrinks_to_a_lower_limit_and_keeps_its_contents() {
        let pool = PagePool::new(200 * PAGE_BYTES);
        let mut pages: Vec<_> = std::iter::from_fn(|| pool.allocate()).zip(0u8..).collect();
        assert_eq!(pages.len(), 200);
        pages.iter_mut().for_each(|(page, mark)| pool.bytes_mut(page).fill(*mark));
        pool.free(pages.extract_if(.., |(_, mark)| *mark % 2 == 0).map(|(page, _)| page));

        let reservation = pool.reserve(100 * PAGE_BYTES).unwrap();
        assert!(pool.reserve(100 * PAGE_BYTES).is_none());
        pool.trim();
        assert!(!pool.is_within_limit());
        pool.relocate(pages.iter_mut().map(|(page, _)| page));
        pool.trim();
        assert!(pool.is_within_limit() && pool.allocate().is_none());
        assert!(pages.iter().all(|(page, mark)| *pool.bytes(page) == [*mark; PAGE_BYTES]));

        drop(reservation);
        let page = pool.allocate().unwrap();
        assert_eq!(*pool.bytes(&page), [0; PAGE_BYTES], "the kernel took it back");
    }

    #[test]
    fn a_pool_of_huge_pages_grows_ahead_of_its_use_and_still_fills_exactly() {
        let capacity = 4 * GROWTH_LEAD_BYTES;
        let pool = PagePool::new(capacity);
        let mut pages =
            Vec::from_iter(std::iter::from_fn(|| pool.allocate()).take(capacity / 2 / PAGE_BYTES));
        assert_eq!(pool.state().resident_bytes, capacity / 2 + GROWTH_LEAD_BYTES);
        let _reservation = pool.reserve(HUGE_PAGE).unwrap();
        pages.extend(std::iter::from_fn(|| pool.allocate()));
        let mut offsets = Vec::from_iter(pages.iter().map(|page| pool.offset_of(page)));
        offsets.sort_unstable();
        assert!(offsets.into_iter().eq((0..capacity - HUGE_PAGE).step_by(PAGE_BYTES)));
        assert!(pool.is_within_limit());
    }
}
