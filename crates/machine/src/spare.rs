//! Mappings that tasks have finished with, kept for the next task.
//!
//! A fresh mapping costs a page fault for each page, and the kernel must clear them all. The tasks of a
//! stage ask for the same sizes, so a mapping is reused only at its exact size, and never holds more memory
//! than its user counted on.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

use crate::pages::Mapping;

/// Keeps the search short.
const MOST_MAPPINGS: usize = 2048;

static LIMIT: AtomicUsize = AtomicUsize::new(0);
static SPARE: Mutex<Spare> = Mutex::new(Spare { oldest_first: VecDeque::new(), bytes: 0 });

struct Spare {
    oldest_first: VecDeque<Mapping>,
    bytes: usize,
}

fn spare() -> MutexGuard<'static, Spare> {
    SPARE.lock().expect("a panic ends the process")
}

/// Lets the process keep this many bytes of mappings that nobody uses. At first it keeps none.
pub fn keep_spare_pages(bytes: usize) {
    LIMIT.store(bytes, Relaxed);
}

/// Gives them all back to the kernel.
pub fn release_spare_pages() {
    let _unmapped_after_the_lock =
        std::mem::replace(&mut *spare(), Spare { oldest_first: VecDeque::new(), bytes: 0 });
}

pub(crate) fn is_kept() -> bool {
    LIMIT.load(Relaxed) > 0
}

pub(crate) fn take(len: usize, is_huge: bool) -> Option<Mapping> {
    let mut spare = is_kept().then(spare)?;
    let at = spare.oldest_first.iter().rposition(|kept| (kept.len, kept.is_huge) == (len, is_huge))?;
    spare.bytes -= len;
    spare.oldest_first.remove(at)
}

pub(crate) fn give(mapping: Mapping) {
    let limit = LIMIT.load(Relaxed);
    if mapping.len > limit {
        return;
    }
    // Declared first, so that they are unmapped after the lock is let go.
    let mut pushed_out = Vec::new();
    let mut spare = spare();
    spare.bytes += mapping.len;
    spare.oldest_first.push_back(mapping);
    while spare.bytes > limit || spare.oldest_first.len() > MOST_MAPPINGS {
        let oldest = spare.oldest_first.pop_front().expect("something is kept");
        spare.bytes -= oldest.len;
        pushed_out.push(oldest);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ALIGN, Pages};

    #[test]
    fn mappings_are_reused_at_their_size_and_within_the_limit() {
        keep_spare_pages(200 * ALIGN);
        let marked = |pages: usize, mark| {
            let mut buffer = Pages::new(pages * ALIGN);
            buffer[0] = mark;
            buffer
        };
        drop([marked(71, 1), marked(72, 2), marked(73, 3)]);
        assert!(spare().bytes <= 200 * ALIGN);
        assert_eq!(Pages::sparse(72 * ALIGN)[0], 0);
        let mut grown = marked(1, 9);
        grown[1] = 8;
        grown.resize(73 * ALIGN);
        assert_eq!((&grown[..2], Pages::new(72 * ALIGN)[0], Pages::new(71 * ALIGN)[0]), (&[9, 8][..], 2, 0));
        release_spare_pages();
        assert_eq!(Pages::new(72 * ALIGN)[0], 0);
    }
}
