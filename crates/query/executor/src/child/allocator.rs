//! The global allocator: the system's, with two changes that a hard memory limit calls for.
//!
//! **A failed allocation is repeated without the spare pages, and then ends a child process.** Arrow and others ask
//! for some buffers fallibly, and report a refusal as an error of their own. The job would then fail with a misleading
//! message, and the task would not be retried with smaller buffers.
//!
//! **Buffers are aligned here, and not by `posix_memalign`.** Arrow aligns its buffers to cache lines. For that,
//! glibc finds a larger block and frees its two ends, so a freed buffer leaves a hole that is too small for the
//! next one of the same size. With strings of 700 KiB, a heap that held 4 MiB grew to 21 MiB.

use std::alloc::{GlobalAlloc, Layout, System, handle_alloc_error};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

/// The alignment that `malloc` gives by itself.
const MALLOC_ALIGN: usize = 16;

static ABORTS_ON_FAILURE: AtomicBool = AtomicBool::new(false);

/// A program that calls [`crate::main`] must make this its global allocator.
pub struct ExecutorAllocator;

impl ExecutorAllocator {
    /// Makes a failed allocation abort the process. Its parent can then tell that it ran out of memory.
    pub fn abort_on_failure() {
        ABORTS_ON_FAILURE.store(true, Relaxed);
    }
}

#[inline]
fn checked(allocate: impl Fn() -> *mut u8, layout: Layout) -> *mut u8 {
    let pointer = allocate();
    if pointer.is_null() { retry(&allocate, layout) } else { pointer }
}

#[cold]
fn retry(allocate: &dyn Fn() -> *mut u8, layout: Layout) -> *mut u8 {
    tidewater_sys::release_retained_pages();
    let pointer = allocate();
    if pointer.is_null() && ABORTS_ON_FAILURE.load(Relaxed) {
        handle_alloc_error(layout);
    }
    pointer
}

/// The layout of a block that holds an aligned buffer for `layout`, preceded by the buffer's offset in the block.
#[inline]
fn padded(layout: Layout) -> Option<Layout> {
    Layout::from_size_align(layout.size().checked_add(layout.align())?, MALLOC_ALIGN).ok()
}

/// Places `layout` in a block that `allocate` makes.
#[inline]
fn allocate_aligned(layout: Layout, allocate: impl Fn(Layout) -> *mut u8) -> *mut u8 {
    if layout.align() <= MALLOC_ALIGN {
        return checked(|| allocate(layout), layout);
    }
    let block = checked(|| padded(layout).map_or(std::ptr::null_mut(), &allocate), layout);
    if block.is_null() {
        return block;
    }
    let offset = layout.align() - block.addr() % layout.align();
    // SAFETY: `offset` is a multiple of `MALLOC_ALIGN`, at least that and at most the padding. So the buffer ends
    // within the block, and the word before it is in the block too, and is aligned.
    unsafe {
        let buffer = block.add(offset);
        buffer.cast::<usize>().sub(1).write(offset);
        buffer
    }
}

// SAFETY: each buffer lies in a block of its own from the system's allocator, which gets the block back with the
// layout that it was made with. `handle_alloc_error` does not unwind.
unsafe impl GlobalAlloc for ExecutorAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller promises a size above zero, and padding only adds to it.
        allocate_aligned(layout, |layout| unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        // SAFETY: as in `alloc`.
        allocate_aligned(layout, |layout| unsafe { System.alloc_zeroed(layout) })
    }

    #[inline]
    unsafe fn realloc(&self, buffer: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller promises that `buffer` is ours, with this layout, and that `size` makes a valid one.
        unsafe {
            let new_layout = Layout::from_size_align_unchecked(size, layout.align());
            if layout.align() <= MALLOC_ALIGN {
                return checked(|| System.realloc(buffer, layout, size), new_layout);
            }
            let moved = self.alloc(new_layout);
            if !moved.is_null() {
                moved.copy_from_nonoverlapping(buffer, layout.size().min(size));
                self.dealloc(buffer, layout);
            }
            moved
        }
    }

    #[inline]
    unsafe fn dealloc(&self, buffer: *mut u8, layout: Layout) {
        // SAFETY: the caller promises that `allocate_aligned` made `buffer` with this layout.
        unsafe {
            match padded(layout).filter(|_| layout.align() > MALLOC_ALIGN) {
                Some(block) => System.dealloc(buffer.sub(buffer.cast::<usize>().sub(1).read()), block),
                None => System.dealloc(buffer, layout),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffers_are_aligned_and_keep_their_contents() {
        for align in [1, 16, 32, 64, 4096] {
            for size in [1, 63, 5000, 3 << 20] {
                let layout = Layout::from_size_align(size, align).unwrap();
                // SAFETY: each buffer is used within its size, and is given back with its layout.
                unsafe {
                    let buffer = ExecutorAllocator.alloc_zeroed(layout);
                    assert!(buffer.addr().is_multiple_of(align));
                    assert!(std::slice::from_raw_parts(buffer, size).iter().all(|&byte| byte == 0));
                    buffer.write_bytes(7, size);
                    let grown = ExecutorAllocator.realloc(buffer, layout, 2 * size);
                    assert!(grown.addr().is_multiple_of(align));
                    assert!(std::slice::from_raw_parts(grown, size).iter().all(|&byte| byte == 7));
                    ExecutorAllocator.dealloc(grown, Layout::from_size_align(2 * size, align).unwrap());
                }
            }
        }
    }
}
