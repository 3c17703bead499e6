//! Large buffers that are mapped directly from the kernel instead of taken from the heap.

use std::cmp::Ordering;
use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::mapping::{HUGE_PAGE, Mapping};
use crate::{align_up, free_list};

/// A buffer that is aligned for direct I/O. Its initial contents are unspecified.
///
/// Unlike heap memory, it never counts against the cap for more than its length, and it stops counting when it is
/// dropped, unless the process [retains free pages](crate::retain_free_pages).
#[derive(Debug)]
pub struct PageBuffer {
    start: NonNull<u8>,
    len: usize,
    owner: PageOwner,
}

#[derive(Debug)]
enum PageOwner {
    /// The buffer has no memory.
    Empty,
    Reusable(Mapping),
    Sparse(#[expect(dead_code, reason = "held until dropped")] Mapping),
    Slab(#[expect(dead_code, reason = "held until dropped")] Slab),
}

// SAFETY: the memory is owned by this value alone, like a `Box<[u8]>`.
unsafe impl Send for PageBuffer {}
// SAFETY: as above; shared references only read.
unsafe impl Sync for PageBuffer {}

fn whole_pages(bytes: usize) -> usize {
    align_up(bytes.max(1) as u64) as usize
}

impl PageBuffer {
    /// Allocates `bytes`, rounded up to whole pages.
    pub fn new(bytes: usize) -> Self {
        Self::reusable(whole_pages(bytes), false)
    }

    /// Creates a buffer that takes no memory until it is resized.
    pub fn empty() -> Self {
        Self { start: NonNull::<i64>::dangling().cast(), len: 0, owner: PageOwner::Empty }
    }

    /// Like [`PageBuffer::new`], but uses huge pages where they fit, so it becomes resident 2 MiB at a time.
    ///
    /// Huge pages are far cheaper to fault in and to access at random. A disk also transfers contiguous physical
    /// memory up to twice as fast as hundreds of scattered pages.
    pub fn huge(bytes: usize) -> Self {
        Self::reusable(whole_pages(bytes), bytes >= HUGE_PAGE)
    }

    /// Like [`PageBuffer::new`], but never reuses retained pages, so only the pages that are touched become
    /// resident.
    pub fn sparse(bytes: usize) -> Self {
        Self::of(free_list::map_fresh(whole_pages(bytes), false), PageOwner::Sparse)
    }

    /// Both [`PageBuffer::sparse`] and [`PageBuffer::huge`].
    pub fn sparse_huge(bytes: usize) -> Self {
        Self::of(free_list::map_fresh(whole_pages(bytes), bytes >= HUGE_PAGE), PageOwner::Sparse)
    }

    fn reusable(len: usize, is_huge: bool) -> Self {
        Self::of(free_list::allocate(len, is_huge), PageOwner::Reusable)
    }

    fn of(mapping: Mapping, owner: fn(Mapping) -> PageOwner) -> Self {
        Self { start: mapping.start, len: mapping.len, owner: owner(mapping) }
    }

    /// Resizes the buffer and keeps its contents. A large buffer is remapped, so it is never resident twice.
    pub fn resize(&mut self, bytes: usize) {
        let len = whole_pages(bytes);
        let PageOwner::Reusable(mapping) = &mut self.owner else {
            let old = std::mem::replace(self, Self::new(len));
            return self[..old.len.min(len)].copy_from_slice(&old[..old.len.min(len)]);
        };
        match len.cmp(&mapping.len) {
            Ordering::Less => free_list::free(mapping.split_off(len)),
            Ordering::Equal => {}
            Ordering::Greater => free_list::grow(mapping, len),
        }
        self.start = mapping.start;
        self.len = len;
    }

    pub fn half_words_mut(&mut self) -> &mut [u32] {
        // SAFETY: as in `words_mut`.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().cast(), self.len / 4) }
    }

    pub fn words(&self) -> &[i64] {
        // SAFETY: the mapping is page-aligned and a whole number of words, and any bits are an `i64`.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr().cast(), self.len / 8) }
    }

    pub fn words_mut(&mut self) -> &mut [i64] {
        // SAFETY: as in `words`, and `&mut self` makes the view unique.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr().cast(), self.len / 8) }
    }
}

/// A bump allocator that divides huge pages into buffers for disk I/O. Clones share the memory.
#[derive(Clone, Debug)]
pub struct Slab(Arc<(PageBuffer, AtomicUsize)>);

impl Slab {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new((PageBuffer::huge(bytes), AtomicUsize::new(0))))
    }

    /// Allocates a buffer if enough of the slab is left. The space is not reused when the buffer is dropped.
    pub fn allocate(&self, bytes: usize) -> Option<PageBuffer> {
        let (whole, used) = &*self.0;
        let len = whole_pages(bytes);
        let at =
            used.fetch_update(Relaxed, Relaxed, |at| Some(at + len).filter(|&end| end <= whole.len)).ok()?;
        // SAFETY: within the mapping, which the buffer keeps alive, and apart from every other buffer.
        // The slab itself never reads or writes it.
        Some(PageBuffer { start: unsafe { whole.start.add(at) }, len, owner: PageOwner::Slab(self.clone()) })
    }
}

/// Prefetches `items[index]` into the processor's cache. An index that is out of bounds is harmless.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing and cannot fault, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(items.as_ptr().wrapping_add(index).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (items, index);
}

/// Like [`prefetch`], but only as far as the L2 cache, which can have several times as many misses outstanding.
#[inline(always)]
pub fn prefetch_to_l2<T>(items: &[T], index: usize) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch reads nothing and cannot fault, whatever the address.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(items.as_ptr().wrapping_add(index).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = (items, index);
}

impl Deref for PageBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: `len` bytes are mapped and initialised for as long as `self` lives.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl DerefMut for PageBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` makes the view unique.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl AsRef<[u8]> for PageBuffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for PageBuffer {
    fn drop(&mut self) {
        if let PageOwner::Reusable(mapping) = std::mem::replace(&mut self.owner, PageOwner::Empty) {
            free_list::free(mapping);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ALIGN;

    #[test]
    fn buffers_keep_their_contents_when_retained_pages_are_split_and_joined() {
        crate::retain_free_pages(16 << 20, None);
        let mut buffers = Vec::from_iter((0..8).map(|_| PageBuffer::empty()));
        let mut random = 1u64;
        for _ in 0..3000 {
            random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let mark = (random >> 61) as usize;
            let bytes = ((random >> 20) as usize % (5 << 20)) >> ((random >> 50) % 8);
            let buffer = &mut buffers[mark];
            let kept = buffer.len().min(bytes);
            match (random >> 56) % 8 {
                0 => *buffer = PageBuffer::new(bytes),
                1 => *buffer = PageBuffer::huge(bytes),
                2 => *buffer = PageBuffer::sparse(bytes),
                _ => {
                    buffer.resize(bytes);
                    assert!(buffer[..kept].iter().step_by(ALIGN).all(|&byte| byte == mark as u8));
                }
            }
            assert_eq!(buffer.len(), whole_pages(bytes));
            buffer.iter_mut().step_by(ALIGN).for_each(|byte| *byte = mark as u8);
        }
    }
}
