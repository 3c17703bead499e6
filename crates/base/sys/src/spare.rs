//! A pool of the pages that a process has finished with, so that its next task need not fault them in again.
//!
//! The kernel clears every fresh page, which costs about as much as filling it. The pool is a best-fit free
//! list: a spare mapping is split to serve a smaller request, and its parts are joined when they come back.
//!
//! The pool should never be the reason that a process runs out of memory. So a fresh mapping first evicts spare
//! ones, until spare and used pages together take no more than the *ceiling*: the most that was in use at once, or a
//! stated minimum. If an allocation fails all the same, [`release_spare_pages`] empties the pool.

use std::sync::{Mutex, MutexGuard};

use crate::pages::Mapping;

/// Keeps the search short.
const MAX_MAPPINGS: usize = 1024;

static POOL: Mutex<Pool> = Mutex::new(Pool::new());

/// Nothing allocates under this lock, because the allocator takes it when it fails.
pub(crate) fn pool() -> MutexGuard<'static, Pool> {
    POOL.lock().expect("a panic ends the process")
}

/// Lets the process keep up to `max_bytes` of pages that nobody uses. At first it keeps none.
///
/// Call it again when the work changes, because it also lowers the ceiling, to half of `max_bytes`.
pub fn keep_spare_pages(max_bytes: usize) {
    let mut list = Vec::with_capacity(MAX_MAPPINGS + 1);
    let mut pool = pool();
    list.append(&mut pool.oldest_first);
    std::mem::swap(&mut pool.oldest_first, &mut list);
    pool.max_spare_bytes = max_bytes;
    pool.ceiling = max_bytes / 2;
    let room = pool.ceiling.saturating_sub(pool.used_bytes);
    pool.evict_down_to(room);
}

/// Returns every spare page to the kernel.
pub fn release_spare_pages() {
    pool().evict_down_to(0);
}

pub fn spare_page_bytes() -> usize {
    pool().spare_bytes
}

pub(crate) struct Pool {
    oldest_first: Vec<Mapping>,
    spare_bytes: usize,
    max_spare_bytes: usize,
    used_bytes: usize,
    ceiling: usize,
}

impl Pool {
    const fn new() -> Self {
        Self { oldest_first: Vec::new(), spare_bytes: 0, max_spare_bytes: 0, used_bytes: 0, ceiling: 0 }
    }

    /// Takes the start of the smallest spare mapping that is long enough.
    pub fn take(&mut self, len: usize, is_huge: bool) -> Option<Mapping> {
        let (index, _) = self.fitting(len, is_huge).min_by_key(|(_, spare)| spare.len)?;
        Some(self.take_from(index, len))
    }

    /// As [`Pool::take`], but from the largest, so that the buffer can go on growing in place.
    pub fn take_to_grow(&mut self, len: usize, is_huge: bool) -> Option<Mapping> {
        let (index, _) = self.fitting(len, is_huge).max_by_key(|(_, spare)| spare.len)?;
        Some(self.take_from(index, len))
    }

    /// Lengthens a mapping in place, if enough spare pages follow it.
    pub fn extend(&mut self, mapping: &mut Mapping, extra: usize) -> bool {
        let found = self.fitting(extra, mapping.is_huge).find(|(_, spare)| mapping.is_followed_by(spare));
        let Some((index, _)) = found else { return false };
        mapping.join(self.take_from(index, extra));
        true
    }

    /// Call it before taking this many bytes from the kernel.
    pub fn make_room(&mut self, bytes: usize) {
        self.used_bytes += bytes;
        self.ceiling = self.ceiling.max(self.used_bytes);
        self.evict_down_to(self.ceiling - self.used_bytes);
    }

    /// Returns the mapping if it is too large to keep, so that it can be unmapped without the lock.
    #[must_use]
    pub fn give(&mut self, mut mapping: Mapping) -> Option<Mapping> {
        self.used_bytes -= mapping.len;
        if mapping.len > self.max_spare_bytes {
            return Some(mapping);
        }
        self.spare_bytes += mapping.len;
        if let Some(index) = self.oldest_first.iter().position(|spare| mapping.is_followed_by(spare)) {
            mapping.join(self.oldest_first.remove(index));
        }
        if let Some(index) = self.oldest_first.iter().position(|spare| spare.is_followed_by(&mapping)) {
            let mut before = self.oldest_first.remove(index);
            before.join(mapping);
            mapping = before;
        }
        self.oldest_first.push(mapping);
        self.evict_down_to(self.max_spare_bytes);
        None
    }

    /// Huge pages may serve any request.
    fn fitting(&self, len: usize, is_huge: bool) -> impl Iterator<Item = (usize, &Mapping)> {
        self.oldest_first
            .iter()
            .enumerate()
            .filter(move |(_, spare)| (spare.is_huge || !is_huge) && spare.len >= len)
    }

    fn take_from(&mut self, index: usize, len: usize) -> Mapping {
        self.spare_bytes -= len;
        self.used_bytes += len;
        self.ceiling = self.ceiling.max(self.used_bytes);
        let spare = &mut self.oldest_first[index];
        if spare.len == len {
            return self.oldest_first.remove(index);
        }
        let rest = spare.split_off(len);
        std::mem::replace(spare, rest)
    }

    fn evict_down_to(&mut self, bytes: usize) {
        while self.spare_bytes > bytes || self.oldest_first.len() > MAX_MAPPINGS {
            self.spare_bytes -= self.oldest_first.remove(0).len;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ALIGN;

    fn pool_of(pages: &[usize], ceiling_pages: usize) -> Pool {
        let mut pool = Pool { max_spare_bytes: 100 * ALIGN, ceiling: ceiling_pages * ALIGN, ..Pool::new() };
        let mappings = Vec::from_iter(pages.iter().map(|pages| Mapping::new(pages * ALIGN, false)));
        mappings.iter().for_each(|mapping| pool.make_room(mapping.len));
        mappings.into_iter().for_each(|mapping| drop(pool.give(mapping)));
        pool
    }

    fn spare_pages(pool: &Pool) -> Vec<usize> {
        pool.oldest_first.iter().map(|spare| spare.len / ALIGN).collect()
    }

    #[test]
    fn a_mapping_is_split_for_smaller_requests_and_joined_again() {
        let mut pool = pool_of(&[50, 20], 0);
        let [mut first, second, third] = [5, 12, 10].map(|pages| pool.take(pages * ALIGN, false).unwrap());
        assert_eq!(spare_pages(&pool), [40, 3]);
        assert!(pool.take(41 * ALIGN, false).is_none() && pool.take(ALIGN, true).is_none());
        assert!(!pool.extend(&mut first, ALIGN));
        assert!(pool.give(second).is_none());
        assert!(pool.extend(&mut first, ALIGN));
        assert!(pool.give(third).is_none() && pool.give(first).is_none());
        assert_eq!((spare_pages(&pool), pool.used_bytes), (vec![50, 20], 0));
    }

    #[test]
    fn spare_pages_never_raise_the_peak_above_the_ceiling() {
        let mut pool = pool_of(&[10, 20, 30], 70);
        pool.make_room(10 * ALIGN);
        assert_eq!(spare_pages(&pool), [10, 20, 30]);
        pool.make_room(15 * ALIGN);
        assert_eq!(spare_pages(&pool), [30]);
        assert_eq!(spare_pages(&pool_of(&[60, 101, 50], 0)), [50]);
    }
}
