//! Large buffers that are mapped directly from the kernel instead of taken from the heap.

use std::alloc::{Layout, handle_alloc_error};
use std::cmp::Ordering;
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::free_list::{free_list, release_retained_pages};
use crate::{ALIGN, align_up};

pub const HUGE_PAGE: usize = 2 << 20;

/// A buffer that is aligned for direct I/O. Its initial contents are unspecified.
///
/// Unlike heap memory, it never counts against the cap for more than its length, and it stops counting when it is
/// dropped, unless the process [retains free pages](crate::retain_free_pages).
#[derive(Debug)]
pub struct PageBuffer {
    start: NonNull<u8>,
    len: usize,
    owner: Owner,
}

#[derive(Debug)]
enum Owner {
    /// The buffer has no memory.
    Empty,
    Reusable(Mapping),
    Sparse(#[expect(dead_code, reason = "held until dropped")] Mapping),
    Slab(#[expect(dead_code, reason = "held until dropped")] Slab),
}

/// An anonymous mapping, which is unmapped when this is dropped.
#[derive(Debug)]
pub(crate) struct Mapping {
    start: NonNull<u8>,
    pub len: usize,
    pub is_huge: bool,
    /// Identifies the `mmap` call that created these pages. `mremap` works only within one such mapping.
    origin: usize,
}

// SAFETY: the memory is owned by this value alone, like a `Box<[u8]>`.
unsafe impl Send for PageBuffer {}
// SAFETY: as above; shared references only read.
unsafe impl Sync for PageBuffer {}
// SAFETY: as above.
unsafe impl Send for Mapping {}
// SAFETY: a shared reference gives access to no bytes, only to their address.
unsafe impl Sync for Mapping {}

impl Mapping {
    pub fn start(&self) -> *mut u8 {
        self.start.as_ptr()
    }

    pub fn new(len: usize, is_huge: bool) -> Self {
        let start = allocate(len, || map(len, is_huge));
        Self { start, len, is_huge, origin: new_origin() }
    }

    fn fresh(len: usize, is_huge: bool) -> Self {
        free_list().evict_for(len);
        Self::new(len, is_huge)
    }

    /// Keeps the first `len` bytes, and returns the rest.
    pub fn split_off(&mut self, len: usize) -> Self {
        assert!(len < self.len && len.is_multiple_of(ALIGN));
        // SAFETY: the address is within the mapping.
        let rest = Self { start: unsafe { self.start.add(len) }, len: self.len - len, ..*self };
        self.len = len;
        rest
    }

    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.origin == next.origin && self.start.addr().get() + self.len == next.start.addr().get()
    }

    pub fn join(&mut self, next: Self) {
        assert!(self.is_followed_by(&next));
        self.len += next.len;
        std::mem::forget(next);
    }

    /// Grows the mapping and keeps its contents. It takes at most the added bytes from the kernel.
    fn grow(&mut self, len: usize) {
        let extra = len - self.len;
        if free_list().extend(self, extra) {
            return;
        }
        let retained = free_list().take_to_grow(len, self.is_huge);
        if let Some(retained) = retained {
            // SAFETY: both mappings are ours, they do not overlap, and the new one is the longer.
            unsafe { retained.start.copy_from_nonoverlapping(self.start, self.len) };
            return std::mem::replace(self, retained).recycle();
        }
        free_list().evict_for(extra);
        let remap = || {
            // SAFETY: this is our own mapping, and `&mut self` means that nothing points into it.
            succeeded(unsafe {
                libc::mremap(self.start.as_ptr().cast(), self.len, len, libc::MREMAP_MAYMOVE)
            })
        };
        self.start = allocate(len, remap);
        self.len = len;
        self.origin = new_origin();
    }

    fn recycle(self) {
        let _unmapped_after_the_lock = free_list().insert(self);
    }
}

fn new_origin() -> usize {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    NEXT.fetch_add(1, Relaxed)
}

fn map(len: usize, is_huge: bool) -> Option<NonNull<u8>> {
    const WRITABLE: i32 = libc::PROT_READ | libc::PROT_WRITE;
    const FLAGS: i32 = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // The slack for alignment is never writable, so it does not count against `RLIMIT_DATA`.
    let (slack, access) = if is_huge { (HUGE_PAGE, libc::PROT_NONE) } else { (0, WRITABLE) };
    // SAFETY: an anonymous mapping at an address of the kernel's choice aliases nothing.
    let first = succeeded(unsafe { libc::mmap(ptr::null_mut(), len + slack, access, FLAGS, -1, 0) })?;
    if !is_huge {
        return Some(first);
    }
    let before = first.align_offset(HUGE_PAGE);
    // SAFETY: the ends are cut off our own new mapping, and the middle is kept.
    // The advice changes no contents, and a refusal is harmless.
    unsafe {
        let start = first.add(before);
        libc::munmap(first.as_ptr().cast(), before);
        libc::munmap(start.add(len).as_ptr().cast(), HUGE_PAGE - before);
        if libc::mprotect(start.as_ptr().cast(), len, WRITABLE) != 0 {
            libc::munmap(start.as_ptr().cast(), len);
            return None;
        }
        libc::madvise(start.as_ptr().cast(), len, libc::MADV_HUGEPAGE);
        Some(start)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: these pages belong to this value alone, and no borrow of them is left.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.len) };
    }
}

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
        Self { start: NonNull::<i64>::dangling().cast(), len: 0, owner: Owner::Empty }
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
        Self::of(Mapping::new(whole_pages(bytes), false), Owner::Sparse)
    }

    /// Both [`PageBuffer::sparse`] and [`PageBuffer::huge`].
    pub fn sparse_huge(bytes: usize) -> Self {
        Self::of(Mapping::new(whole_pages(bytes), bytes >= HUGE_PAGE), Owner::Sparse)
    }

    fn reusable(len: usize, is_huge: bool) -> Self {
        let retained = free_list().take(len, is_huge);
        Self::of(retained.unwrap_or_else(|| Mapping::fresh(len, is_huge)), Owner::Reusable)
    }

    fn of(mapping: Mapping, owner: fn(Mapping) -> Owner) -> Self {
        Self { start: mapping.start, len: mapping.len, owner: owner(mapping) }
    }

    /// Resizes the buffer and keeps its contents. A large buffer is remapped, so it is never resident twice.
    pub fn resize(&mut self, bytes: usize) {
        let len = whole_pages(bytes);
        let Owner::Reusable(mapping) = &mut self.owner else {
            let old = std::mem::replace(self, Self::new(len));
            return self[..old.len.min(len)].copy_from_slice(&old[..old.len.min(len)]);
        };
        match len.cmp(&mapping.len) {
            Ordering::Less => mapping.split_off(len).recycle(),
            Ordering::Equal => {}
            Ordering::Greater => mapping.grow(len),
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
        let ((whole, used), len) = (&*self.0, whole_pages(bytes));
        let at =
            used.fetch_update(Relaxed, Relaxed, |at| Some(at + len).filter(|&end| end <= whole.len)).ok()?;
        // SAFETY: within the mapping, which the buffer keeps alive, and apart from every other buffer.
        // The slab itself never reads or writes it.
        Some(PageBuffer { start: unsafe { whole.start.add(at) }, len, owner: Owner::Slab(self.clone()) })
    }
}

fn succeeded(start: *mut libc::c_void) -> Option<NonNull<u8>> {
    NonNull::new(start.cast()).filter(|_| start != libc::MAP_FAILED)
}

/// Makes a system call that allocates. If it fails, this releases the retained pages and retries. A second failure
/// aborts the process.
fn allocate(len: usize, call: impl Fn() -> Option<NonNull<u8>>) -> NonNull<u8> {
    let start = call().or_else(|| {
        release_retained_pages();
        call()
    });
    start
        .unwrap_or_else(|| handle_alloc_error(Layout::from_size_align(len, ALIGN).expect("a size that fits")))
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
        if let Owner::Reusable(mapping) = std::mem::replace(&mut self.owner, Owner::Empty) {
            mapping.recycle();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_keep_their_contents_when_retained_pages_are_split_and_joined() {
        crate::retain_free_pages(16 << 20);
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
