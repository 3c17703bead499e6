//! Keeps the heap blocks that a task frees, for its next allocations of about the same size.
//!
//! Every batch allocates and frees dozens of vectors of a few KiB. The C allocator's own cache stops at 1 KiB, so it
//! would split, sort and coalesce all of them. This is one stack for each size class, as in tcmalloc, of blocks that still
//! belong to the C allocator. So any thread may free or resize any block, whether or not it has a cache.

use std::cell::Cell;
use std::ptr::null_mut;

/// The C allocator's sizes go in steps of this, so ours do too.
const MIN_BYTES: usize = 16;
const MAX_BYTES: usize = 128 << 10;
/// The cache is emptied when it has more than this, which also rids it of sizes that are no longer wanted.
const MAX_CACHED_BYTES: usize = 1 << 20;
/// Each doubling of the size is divided into 2 to the power of this many classes.
const CLASS_BITS: u32 = 3;
const CLASSES: usize = class_below(MAX_BYTES) + 1;

thread_local! {
    static CACHE: Cache = const { Cache { tops: [const { Cell::new(null_mut()) }; CLASSES], bytes: Cell::new(0), is_on: Cell::new(false) } };
}

struct Cache {
    /// The last block that was freed in each class. It starts with a pointer to the one before.
    tops: [Cell<*mut u8>; CLASSES],
    bytes: Cell<usize>,
    is_on: Cell<bool>,
}

/// The largest class whose size is at most `bytes`, which is at least [`MIN_BYTES`] less one.
const fn class_below(bytes: usize) -> usize {
    let shift = bytes.ilog2() - CLASS_BITS;
    ((shift as usize) << CLASS_BITS) + (bytes >> shift) - (1 << CLASS_BITS)
}

fn size_of_class(class: usize) -> usize {
    ((1 << CLASS_BITS) + class % (1 << CLASS_BITS)) << (class >> CLASS_BITS)
}

/// Gives this thread a cache while `work` runs.
pub fn with_block_cache<T>(work: impl FnOnce() -> T) -> T {
    CACHE.with(|cache| cache.is_on.set(true));
    let result = work();
    CACHE.with(|cache| cache.is_on.set(false));
    empty();
    result
}

/// Returns a cached block of at least `bytes`, or else the size to allocate, so that the block can serve this request again.
#[inline]
pub fn take(bytes: usize) -> Result<*mut u8, usize> {
    CACHE.with(|cache| {
        if !cache.is_on.get() || bytes > MAX_BYTES {
            return Err(bytes);
        }
        let class = class_below(bytes.max(1).next_multiple_of(MIN_BYTES) - 1) + 1;
        let block = cache.tops[class].get();
        if block.is_null() {
            return Err(size_of_class(class));
        }
        // SAFETY: `keep` wrote this pointer, and nothing has used the block since.
        cache.tops[class].set(unsafe { block.cast::<*mut u8>().read() });
        cache.bytes.set(cache.bytes.get() - size_of_class(class));
        Ok(block)
    })
}

/// Returns false if the caller must free the block itself.
///
/// # Safety
///
/// The block must come from the C allocator, and must no longer be in use.
#[inline]
pub unsafe fn keep(block: *mut u8) -> bool {
    CACHE.with(|cache| {
        if !cache.is_on.get() {
            return false;
        }
        // SAFETY: as the caller promises, the block is the C allocator's.
        let bytes @ MIN_BYTES.. = unsafe { libc::malloc_usable_size(block.cast()) } / MIN_BYTES * MIN_BYTES
        else {
            return false;
        };
        let class = class_below(bytes);
        let Some(top) = cache.tops.get(class) else { return false };
        if cache.bytes.get() + bytes > MAX_CACHED_BYTES {
            empty();
        }
        // SAFETY: the block is ours now, and is aligned and long enough for a pointer.
        unsafe { block.cast::<*mut u8>().write(top.replace(block)) };
        cache.bytes.set(cache.bytes.get() + size_of_class(class));
        true
    })
}

/// Frees this thread's cached blocks.
#[cold]
pub fn empty() {
    CACHE.with(|cache| {
        cache.bytes.set(0);
        for top in &cache.tops {
            while !top.get().is_null() {
                // SAFETY: as in `take`, and the block is the C allocator's.
                unsafe { libc::free(top.replace(top.get().cast::<*mut u8>().read()).cast()) };
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_serves_its_request_again_and_never_a_larger_one() {
        with_block_cache(|| {
            for bytes in (1..3000).chain((3000..=MAX_BYTES).step_by(997)).chain([MAX_BYTES]) {
                // SAFETY: each block is the C allocator's, and is not used while the cache has it.
                unsafe {
                    let block = take(bytes).unwrap_or_else(|size| libc::malloc(size).cast());
                    assert!(libc::malloc_usable_size(block.cast()) >= bytes);
                    assert!(keep(block));
                    assert!(CACHE.with(|cache| cache.bytes.get()) <= MAX_CACHED_BYTES);
                    if bytes > 1000 {
                        assert_eq!(take(bytes), Ok(block));
                        assert!(keep(block));
                    }
                }
            }
        });
        assert_eq!(take(2000), Err(2000));
    }
}
