//! Large buffers that come straight from the kernel and go straight back.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::{ALIGN, align_up};

pub const HUGE_PAGE: usize = 2 << 20;

/// A zeroed buffer, aligned for direct I/O.
///
/// A page counts against the cap only once it is touched, and stops counting when this is dropped.
/// The allocator promises neither. Making one costs system calls and page faults, so reuse it.
#[derive(Debug)]
pub struct Pages {
    start: NonNull<u8>,
    len: usize,
    /// The slab that it was cut from, if it is not a mapping of its own.
    slab: Option<Slab>,
}

// SAFETY: the mapping is owned by this value alone, like a `Box<[u8]>`.
unsafe impl Send for Pages {}
// SAFETY: as above; shared references only read.
unsafe impl Sync for Pages {}

impl Pages {
    /// At least `bytes` long, rounded up to whole pages.
    pub fn new(bytes: usize) -> Self {
        let len = align_up(bytes.max(1) as u64) as usize;
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: an anonymous mapping at an address of the kernel's choice aliases nothing.
        let start =
            unsafe { libc::mmap(ptr::null_mut(), len, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) };
        Self { start: mapped(start, len), len, slab: None }
    }

    /// Like [`Pages::new`], but on huge pages as far as they fit, so it becomes resident 2 MiB at a time.
    ///
    /// They are far cheaper to fault in and to address at random. And a disk moves one stretch of
    /// physical memory up to twice as fast as hundreds of scattered pages.
    pub fn huge(bytes: usize) -> Self {
        if bytes < HUGE_PAGE {
            return Self::new(bytes);
        }
        let mut pages = Self::new(bytes + HUGE_PAGE);
        let (before, len) = (pages.start.align_offset(HUGE_PAGE), pages.len - HUGE_PAGE);
        // SAFETY: the ends are cut off our own new mapping, and `pages` is left owning the middle.
        // The advice changes no contents, and a refusal is harmless.
        unsafe {
            let start = pages.start.add(before);
            libc::munmap(pages.start.as_ptr().cast(), before);
            libc::munmap(start.add(len).as_ptr().cast(), HUGE_PAGE - before);
            libc::madvise(start.as_ptr().cast(), len, libc::MADV_HUGEPAGE);
            (pages.start, pages.len) = (start, len);
        }
        pages
    }

    /// Keeps the contents without copying them. New bytes are zero.
    pub fn resize(&mut self, bytes: usize) {
        assert!(self.slab.is_none());
        let len = align_up(bytes.max(1) as u64) as usize;
        // SAFETY: this is our own mapping, and `&mut self` means that nothing points into it.
        let start = unsafe { libc::mremap(self.start.as_ptr().cast(), self.len, len, libc::MREMAP_MAYMOVE) };
        (self.start, self.len) = (mapped(start, len), len);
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

/// Huge pages, from which buffers for the disk are cut. Clones share them.
#[derive(Clone, Debug)]
pub struct Slab(Arc<(Pages, AtomicUsize)>);

impl Slab {
    pub fn new(bytes: usize) -> Self {
        Self(Arc::new((Pages::huge(bytes), AtomicUsize::new(0))))
    }

    /// A buffer, if there is room. Its room is not used again.
    pub fn cut(&self, bytes: usize) -> Option<Pages> {
        let ((whole, used), len) = (&*self.0, align_up(bytes.max(1) as u64) as usize);
        let at =
            used.fetch_update(Relaxed, Relaxed, |at| Some(at + len).filter(|&end| end <= whole.len)).ok()?;
        // SAFETY: within the mapping, which the buffer keeps alive, and apart from every other buffer.
        // The slab itself never reads or writes it.
        Some(Pages { start: unsafe { whole.start.add(at) }, len, slab: Some(self.clone()) })
    }
}

fn mapped(start: *mut libc::c_void, len: usize) -> NonNull<u8> {
    if start == libc::MAP_FAILED {
        handle_alloc_error(Layout::from_size_align(len, ALIGN).expect("a size that fits"));
    }
    NonNull::new(start.cast()).expect("the kernel maps nothing at null")
}

/// Starts to bring `items[index]` into the cache. An index out of bounds is harmless.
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

impl Deref for Pages {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: `len` bytes are mapped and initialised for as long as `self` lives.
        unsafe { std::slice::from_raw_parts(self.start.as_ptr(), self.len) }
    }
}

impl DerefMut for Pages {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` makes the view unique.
        unsafe { std::slice::from_raw_parts_mut(self.start.as_ptr(), self.len) }
    }
}

impl AsRef<[u8]> for Pages {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl Drop for Pages {
    fn drop(&mut self) {
        if self.slab.is_some() {
            return;
        }
        // SAFETY: this is the mapping that `new` made, and no borrow of it is left.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.len) };
    }
}
