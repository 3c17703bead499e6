//! Large buffers that come straight from the kernel.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::{Deref, DerefMut};
use std::ptr::{self, NonNull};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::{ALIGN, align_up, spare};

pub const HUGE_PAGE: usize = 2 << 20;
/// Up to this size, copying a buffer costs less than moving its mapping.
const CHEAP_COPY: usize = 256 << 10;

/// A buffer that is aligned for direct I/O. It starts with any contents.
///
/// It counts against the cap for no more than its length, and stops counting when this is dropped.
/// The allocator promises neither. Making one may cost system calls and page faults, so reuse it.
#[derive(Debug)]
pub struct Pages {
    start: NonNull<u8>,
    len: usize,
    owner: Owner,
}

#[derive(Debug)]
enum Owner {
    /// It is empty.
    Nobody,
    Reusable(Mapping),
    Sparse(#[expect(dead_code, reason = "held until dropped")] Mapping),
    Slab(#[expect(dead_code, reason = "held until dropped")] Slab),
}

/// Memory from the kernel, which goes back when this is dropped.
#[derive(Debug)]
pub(crate) struct Mapping {
    start: NonNull<u8>,
    pub len: usize,
    pub is_huge: bool,
}

// SAFETY: the memory is owned by this value alone, like a `Box<[u8]>`.
unsafe impl Send for Pages {}
// SAFETY: as above; shared references only read.
unsafe impl Sync for Pages {}
// SAFETY: as above.
unsafe impl Send for Mapping {}

impl Mapping {
    fn new(len: usize, is_huge: bool) -> Self {
        const WRITABLE: i32 = libc::PROT_READ | libc::PROT_WRITE;
        const FLAGS: i32 = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // The slack for alignment is never writable, so it does not count against `RLIMIT_DATA`.
        let (slack, access) = if is_huge { (HUGE_PAGE, libc::PROT_NONE) } else { (0, WRITABLE) };
        // SAFETY: an anonymous mapping at an address of the kernel's choice aliases nothing.
        let first = mapped(unsafe { libc::mmap(ptr::null_mut(), len + slack, access, FLAGS, -1, 0) }, len);
        if !is_huge {
            return Self { start: first, len, is_huge };
        }
        let before = first.align_offset(HUGE_PAGE);
        // SAFETY: the ends are cut off our own new mapping, and the middle is kept.
        // The advice changes no contents, and a refusal is harmless.
        unsafe {
            let start = first.add(before);
            libc::munmap(first.as_ptr().cast(), before);
            libc::munmap(start.add(len).as_ptr().cast(), HUGE_PAGE - before);
            if libc::mprotect(start.as_ptr().cast(), len, WRITABLE) != 0 {
                out_of_memory(len);
            }
            libc::madvise(start.as_ptr().cast(), len, libc::MADV_HUGEPAGE);
            Self { start, len, is_huge }
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `new` made, and no borrow of it is left.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.len) };
    }
}

fn whole_pages(bytes: usize) -> usize {
    align_up(bytes.max(1) as u64) as usize
}

impl Pages {
    /// At least `bytes` long, rounded up to whole pages.
    pub fn new(bytes: usize) -> Self {
        Self::reusable(whole_pages(bytes), false)
    }

    /// No bytes, at no cost, until it is resized.
    pub fn empty() -> Self {
        Self { start: NonNull::<i64>::dangling().cast(), len: 0, owner: Owner::Nobody }
    }

    /// Like [`Pages::new`], but on huge pages as far as they fit, so it becomes resident 2 MiB at a time.
    ///
    /// They are far cheaper to fault in and to address at random. And a disk moves one stretch of
    /// physical memory up to twice as fast as hundreds of scattered pages.
    pub fn huge(bytes: usize) -> Self {
        Self::reusable(whole_pages(bytes), bytes >= HUGE_PAGE)
    }

    /// Like [`Pages::new`], but always fresh, so that only the pages that are touched count.
    pub fn sparse(bytes: usize) -> Self {
        Self::of(Mapping::new(whole_pages(bytes), false), Owner::Sparse)
    }

    /// Both [`Pages::sparse`] and [`Pages::huge`].
    pub fn sparse_huge(bytes: usize) -> Self {
        Self::of(Mapping::new(whole_pages(bytes), bytes >= HUGE_PAGE), Owner::Sparse)
    }

    fn reusable(len: usize, is_huge: bool) -> Self {
        Self::of(spare::take(len, is_huge).unwrap_or_else(|| Mapping::new(len, is_huge)), Owner::Reusable)
    }

    fn of(mapping: Mapping, owner: fn(Mapping) -> Owner) -> Self {
        Self { start: mapping.start, len: mapping.len, owner: owner(mapping) }
    }

    /// Keeps the contents, and never holds a large buffer twice.
    pub fn resize(&mut self, bytes: usize) {
        let len = whole_pages(bytes);
        if len == self.len {
            return;
        }
        let is_cheap = spare::is_kept() && self.len <= CHEAP_COPY;
        let mapping = match (spare::take(len, false), &mut self.owner) {
            (Some(kept), _) => kept,
            (None, Owner::Reusable(mapping)) if !is_cheap => {
                // SAFETY: this is our own mapping, and `&mut self` means that nothing points into it.
                let start =
                    unsafe { libc::mremap(self.start.as_ptr().cast(), self.len, len, libc::MREMAP_MAYMOVE) };
                (self.start, self.len) = (mapped(start, len), len);
                (mapping.start, mapping.len) = (self.start, len);
                return;
            }
            (None, _) => Mapping::new(len, false),
        };
        let old = std::mem::replace(self, Self::of(mapping, Owner::Reusable));
        self[..old.len.min(len)].copy_from_slice(&old[..old.len.min(len)]);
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
        let ((whole, used), len) = (&*self.0, whole_pages(bytes));
        let at =
            used.fetch_update(Relaxed, Relaxed, |at| Some(at + len).filter(|&end| end <= whole.len)).ok()?;
        // SAFETY: within the mapping, which the buffer keeps alive, and apart from every other buffer.
        // The slab itself never reads or writes it.
        Some(Pages { start: unsafe { whole.start.add(at) }, len, owner: Owner::Slab(self.clone()) })
    }
}

fn mapped(start: *mut libc::c_void, len: usize) -> NonNull<u8> {
    if start == libc::MAP_FAILED {
        out_of_memory(len);
    }
    NonNull::new(start.cast()).expect("the kernel maps nothing at null")
}

fn out_of_memory(len: usize) -> ! {
    handle_alloc_error(Layout::from_size_align(len, ALIGN).expect("a size that fits"))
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
        if let Owner::Reusable(mapping) = std::mem::replace(&mut self.owner, Owner::Nobody) {
            spare::give(mapping);
        }
    }
}
