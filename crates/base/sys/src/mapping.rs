//! Anonymous memory mappings, which can be split and joined.

use std::ptr::{self, NonNull};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::ALIGN;

pub const HUGE_PAGE: usize = 2 << 20;

/// An anonymous mapping, which is unmapped when this is dropped.
#[derive(Debug)]
pub(crate) struct Mapping {
    pub start: NonNull<u8>,
    pub len: usize,
    pub is_huge: bool,
    /// Identifies the `mmap` call that created these pages. `mremap` works only within one such mapping.
    origin: usize,
}

// SAFETY: the memory is owned by this value alone, like a `Box<[u8]>`.
unsafe impl Send for Mapping {}
// SAFETY: a shared reference gives access to no bytes, only to their address.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Returns `None` if the kernel refuses.
    pub fn try_new(len: usize, is_huge: bool) -> Option<Self> {
        Some(Self { start: map(len, is_huge)?, len, is_huge, origin: new_origin() })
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

    /// Grows the mapping and keeps its contents, which may move. Returns `None` if the kernel refuses.
    pub fn try_remap(&mut self, len: usize) -> Option<()> {
        // Huge pages stay whole only if they move by a multiple of their size.
        let (flags, target) = match self.is_huge {
            true => {
                (libc::MREMAP_FIXED, reserve_addresses(len, self.start.addr().get() % HUGE_PAGE)?.as_ptr())
            }
            false => (0, ptr::null_mut()),
        };
        // SAFETY: this is our own mapping, `&mut self` means that nothing points into it, and any target is ours
        // too. A failed call may have unmapped the target already, so it is left alone, which only wastes addresses.
        let start = unsafe {
            libc::mremap(self.start.as_ptr().cast(), self.len, len, libc::MREMAP_MAYMOVE | flags, target)
        };
        self.start = succeeded(start)?;
        self.len = len;
        self.origin = new_origin();
        Some(())
    }
}

fn new_origin() -> usize {
    static NEXT: AtomicUsize = AtomicUsize::new(0);
    NEXT.fetch_add(1, Relaxed)
}

fn map(len: usize, is_huge: bool) -> Option<NonNull<u8>> {
    const WRITABLE: i32 = libc::PROT_READ | libc::PROT_WRITE;
    if !is_huge {
        return map_anonymous(len, WRITABLE);
    }
    let start = reserve_addresses(len, 0)?;
    // SAFETY: this is our own new mapping. The advice changes no contents, and a refusal is harmless.
    unsafe {
        if libc::mprotect(start.as_ptr().cast(), len, WRITABLE) != 0 {
            libc::munmap(start.as_ptr().cast(), len);
            return None;
        }
        libc::madvise(start.as_ptr().cast(), len, libc::MADV_HUGEPAGE);
    }
    Some(start)
}

fn map_anonymous(len: usize, access: i32) -> Option<NonNull<u8>> {
    const FLAGS: i32 = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: an anonymous mapping at an address of the kernel's choice aliases nothing.
    succeeded(unsafe { libc::mmap(ptr::null_mut(), len, access, FLAGS, -1, 0) })
}

/// Maps `len` inaccessible bytes that start `offset` bytes into a huge page. They do not count against `RLIMIT_DATA`.
fn reserve_addresses(len: usize, offset: usize) -> Option<NonNull<u8>> {
    let first = map_anonymous(len + HUGE_PAGE, libc::PROT_NONE)?;
    let before = offset.wrapping_sub(first.addr().get()) % HUGE_PAGE;
    // SAFETY: the ends are cut off our own new mapping, and the middle is kept.
    unsafe {
        let start = first.add(before);
        libc::munmap(first.as_ptr().cast(), before);
        libc::munmap(start.add(len).as_ptr().cast(), HUGE_PAGE - before);
        Some(start)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: these pages belong to this value alone, and no borrow of them is left.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.len) };
    }
}

fn succeeded(start: *mut libc::c_void) -> Option<NonNull<u8>> {
    NonNull::new(start.cast()).filter(|_| start != libc::MAP_FAILED)
}
