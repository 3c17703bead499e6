//! A free list of mapped pages, which lets an executor's next task reuse them without page faults.
//!
//! The kernel zeroes every new page, which costs about as much as filling it. So freed mappings are *retained*, as
//! in jemalloc, in a best-fit free list. A mapping is split to serve a smaller request, and its parts are coalesced
//! when they are freed.
//!
//! Retained pages must never cause a process to run out of memory. So before new pages are mapped, retained ones
//! are evicted until retained and used pages together fit under a *ceiling*. The ceiling is the peak of the used
//! pages, or a configured minimum. If an allocation still fails, [`release_retained_pages`] empties the list.

use std::alloc::{Layout, handle_alloc_error};
use std::sync::{Mutex, MutexGuard};
use std::{io, thread};

use crate::ALIGN;
use crate::mapping::{HUGE_PAGE, Mapping};

/// This limit keeps the linear search short.
const MAX_MAPPINGS: usize = 1024;
/// This covers the stack and the signal stack of an executor's thread, and of a few that are still starting.
const THREAD_HEADROOM_BYTES: usize = 1 << 20;

static FREE_LIST: Mutex<FreeList> = Mutex::new(FreeList::new());

/// No code may allocate while it holds this lock, because the allocator takes the lock when an allocation fails.
fn free_list() -> MutexGuard<'static, FreeList> {
    FREE_LIST.lock().expect("a panic ends the process")
}

/// Allows the process to retain up to `max_bytes` of unused pages. Initially it retains none.
///
/// Call it again when the work changes, because it also resets the ceiling. `ceiling` is what [`page_ceiling`] returned
/// after earlier work of the same kind. Without one, the ceiling is half of `max_bytes`.
pub fn retain_free_pages(max_bytes: usize, ceiling: Option<usize>) {
    let mut list = Vec::with_capacity(MAX_MAPPINGS + 1);
    let mut free_list = free_list();
    list.append(&mut free_list.oldest_first);
    std::mem::swap(&mut free_list.oldest_first, &mut list);
    free_list.max_retained_bytes = max_bytes;
    free_list.ceiling = ceiling.unwrap_or(max_bytes / 2);
    let room = free_list.ceiling.saturating_sub(free_list.used_bytes);
    free_list.evict_down_to(room);
}

/// Returns all retained pages to the kernel.
pub fn release_retained_pages() {
    free_list().evict_down_to(0);
}

/// Starts a thread in a process whose memory is limited. Stacks bypass the allocator, so this first releases the
/// retained pages if they leave no room.
pub fn spawn_thread<T: Send + 'static>(
    builder: thread::Builder,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<thread::JoinHandle<T>> {
    if Mapping::try_new(THREAD_HEADROOM_BYTES, false).is_none() {
        release_retained_pages();
    }
    builder.spawn(work)
}

/// The most bytes that used and retained pages may take together.
pub fn page_ceiling() -> usize {
    free_list().ceiling
}

pub fn retained_page_bytes() -> usize {
    free_list().retained_bytes
}

/// Returns retained pages if there are any that fit, and otherwise new ones. Return them with [`free`].
pub(crate) fn allocate(len: usize, is_huge: bool) -> Mapping {
    let retained = free_list().take(len, is_huge);
    retained.unwrap_or_else(|| {
        let shorter = free_list().take_shorter(len, is_huge);
        if let Some(mut mapping) = shorter {
            grow(&mut mapping, len);
            return mapping;
        }
        free_list().evict_for(len);
        map_fresh(len, is_huge)
    })
}

/// Grows a mapping from [`allocate`] and keeps its contents. It takes at most the added bytes from the kernel.
pub(crate) fn grow(mapping: &mut Mapping, len: usize) {
    let extra = len - mapping.len;
    if free_list().extend(mapping, extra) {
        return;
    }
    let retained = free_list().take_to_grow(len, mapping.is_huge);
    if let Some(retained) = retained {
        // SAFETY: both mappings are ours, they do not overlap, and the new one is the longer.
        unsafe { retained.start.copy_from_nonoverlapping(mapping.start, mapping.len) };
        return free(std::mem::replace(mapping, retained));
    }
    free_list().evict_for(extra);
    retry_or_abort(len, || mapping.try_remap(len));
}

pub(crate) fn free(mapping: Mapping) {
    let _unmapped_after_the_lock = free_list().insert(mapping);
}

/// Maps new pages that the free list does not track.
pub(crate) fn map_fresh(len: usize, is_huge: bool) -> Mapping {
    retry_or_abort(len, || Mapping::try_new(len, is_huge))
}

/// Makes a system call that allocates. If it fails, this releases the retained pages and retries. A second failure
/// aborts the process.
fn retry_or_abort<T>(len: usize, mut call: impl FnMut() -> Option<T>) -> T {
    let allocated = call().or_else(|| {
        release_retained_pages();
        call()
    });
    allocated
        .unwrap_or_else(|| handle_alloc_error(Layout::from_size_align(len, ALIGN).expect("a size that fits")))
}

struct FreeList {
    oldest_first: Vec<Mapping>,
    retained_bytes: usize,
    max_retained_bytes: usize,
    used_bytes: usize,
    ceiling: usize,
}

impl FreeList {
    const fn new() -> Self {
        Self { oldest_first: Vec::new(), retained_bytes: 0, max_retained_bytes: 0, used_bytes: 0, ceiling: 0 }
    }

    /// Allocates from the start of the smallest retained mapping that is long enough.
    fn take(&mut self, len: usize, is_huge: bool) -> Option<Mapping> {
        let (index, _) = self.fitting(len, is_huge).min_by_key(|(_, retained)| retained.len)?;
        Some(self.take_from(index, len))
    }

    /// Takes the largest mapping that is shorter than `len`, if a fresh one of that length would evict others. Growing it
    /// takes only the missing pages from the kernel.
    fn take_shorter(&mut self, len: usize, is_huge: bool) -> Option<Mapping> {
        if self.used_bytes + self.retained_bytes + len <= self.ceiling {
            return None;
        }
        let shorter = self.fitting(0, is_huge).filter(|(_, retained)| retained.len < len);
        let (index, longest) = shorter.max_by_key(|(_, retained)| retained.len)?;
        Some(self.take_from(index, longest.len))
    }

    /// Like [`FreeList::take`], but uses the largest mapping, so that the buffer can keep growing in place.
    fn take_to_grow(&mut self, len: usize, is_huge: bool) -> Option<Mapping> {
        let (index, _) = self.fitting(len, is_huge).max_by_key(|(_, retained)| retained.len)?;
        Some(self.take_from(index, len))
    }

    /// Extends a mapping in place, if enough retained pages follow it.
    fn extend(&mut self, mapping: &mut Mapping, extra: usize) -> bool {
        let found =
            self.fitting(extra, mapping.is_huge).find(|(_, retained)| mapping.is_followed_by(retained));
        let Some((index, _)) = found else { return false };
        mapping.join(self.take_from(index, extra));
        true
    }

    /// Evicts retained pages so that `bytes` more can be mapped under the ceiling, and counts those bytes as used.
    fn evict_for(&mut self, bytes: usize) {
        self.used_bytes += bytes;
        self.ceiling = self.ceiling.max(self.used_bytes);
        self.evict_down_to(self.ceiling - self.used_bytes);
    }

    /// Retains a freed mapping. If it is too large, it is returned, so the caller can unmap it without holding the
    /// lock.
    #[must_use]
    fn insert(&mut self, mut mapping: Mapping) -> Option<Mapping> {
        self.used_bytes -= mapping.len;
        if mapping.len > self.max_retained_bytes {
            return Some(mapping);
        }
        self.retained_bytes += mapping.len;
        if let Some(index) = self.oldest_first.iter().position(|retained| mapping.is_followed_by(retained)) {
            mapping.join(self.oldest_first.remove(index));
        }
        if let Some(index) = self.oldest_first.iter().position(|retained| retained.is_followed_by(&mapping)) {
            let mut before = self.oldest_first.remove(index);
            before.join(mapping);
            mapping = before;
        }
        self.oldest_first.push(mapping);
        self.evict_down_to(self.max_retained_bytes);
        None
    }

    /// Yields the mappings that can serve a request. A mapping of huge pages can serve either kind.
    fn fitting(&self, len: usize, is_huge: bool) -> impl Iterator<Item = (usize, &Mapping)> {
        self.oldest_first
            .iter()
            .enumerate()
            .filter(move |(_, retained)| (retained.is_huge || !is_huge) && retained.len >= len)
    }

    fn take_from(&mut self, index: usize, len: usize) -> Mapping {
        self.retained_bytes -= len;
        self.used_bytes += len;
        self.ceiling = self.ceiling.max(self.used_bytes);
        let retained = &mut self.oldest_first[index];
        if retained.len == len {
            return self.oldest_first.remove(index);
        }
        let rest = retained.split_off(len);
        std::mem::replace(retained, rest)
    }

    fn evict_down_to(&mut self, bytes: usize) {
        while self.retained_bytes > bytes || self.oldest_first.len() > MAX_MAPPINGS {
            let excess = self.retained_bytes.saturating_sub(bytes);
            let oldest = &mut self.oldest_first[0];
            // The kernel does not free part of a huge page at once, so the cut is made between two.
            let unit = if oldest.is_huge { HUGE_PAGE } else { ALIGN };
            let start = oldest.start.addr().get();
            let kept = ((start + oldest.len.saturating_sub(excess)) / unit * unit).saturating_sub(start);
            let evicted =
                if excess > 0 && kept > 0 { oldest.split_off(kept) } else { self.oldest_first.remove(0) };
            self.retained_bytes -= evicted.len;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn free_list_of(pages: &[usize], ceiling_pages: usize) -> FreeList {
        let mut free_list =
            FreeList { max_retained_bytes: 100 * ALIGN, ceiling: ceiling_pages * ALIGN, ..FreeList::new() };
        let mappings = Vec::from_iter(pages.iter().map(|pages| map_fresh(pages * ALIGN, false)));
        mappings.iter().for_each(|mapping| free_list.evict_for(mapping.len));
        mappings.into_iter().for_each(|mapping| drop(free_list.insert(mapping)));
        free_list
    }

    fn retained_pages(free_list: &FreeList) -> Vec<usize> {
        free_list.oldest_first.iter().map(|retained| retained.len / ALIGN).collect()
    }

    #[test]
    fn a_mapping_is_split_for_smaller_requests_and_joined_again() {
        let mut free_list = free_list_of(&[50, 20], 0);
        let [mut first, second, third] =
            [5, 12, 10].map(|pages| free_list.take(pages * ALIGN, false).unwrap());
        assert_eq!(retained_pages(&free_list), [40, 3]);
        assert!(free_list.take(41 * ALIGN, false).is_none() && free_list.take(ALIGN, true).is_none());
        assert!(!free_list.extend(&mut first, ALIGN));
        assert!(free_list.insert(second).is_none());
        assert!(free_list.extend(&mut first, ALIGN));
        assert!(free_list.insert(third).is_none() && free_list.insert(first).is_none());
        assert_eq!((retained_pages(&free_list), free_list.used_bytes), (vec![50, 20], 0));
    }

    #[test]
    fn retained_pages_never_raise_the_peak_above_the_ceiling() {
        let mut free_list = free_list_of(&[10, 20, 30], 70);
        free_list.evict_for(10 * ALIGN);
        assert_eq!(retained_pages(&free_list), [10, 20, 30]);
        free_list.evict_for(15 * ALIGN);
        assert_eq!(retained_pages(&free_list), [15, 30]);
        assert_eq!(retained_pages(&free_list_of(&[60, 101, 50], 0)), [50, 50]);
    }

    #[test]
    fn a_request_that_would_evict_mappings_grows_the_longest_instead() {
        let mut free_list = free_list_of(&[10, 30, 20], 100);
        assert!(free_list.take_shorter(40 * ALIGN, false).is_none());
        assert_eq!(free_list.take_shorter(41 * ALIGN, false).map(|mapping| mapping.len), Some(30 * ALIGN));
        assert_eq!(retained_pages(&free_list), [10, 20]);
    }
}
