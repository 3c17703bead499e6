//! A first-fit allocator for the buffers that transfers are received into.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;

use parking_lot::Mutex;
use tidewater_sys::SharedSlice;

/// Holds the unused parts of one region, by their offsets. Neighbouring parts are always joined.
#[derive(Clone)]
pub(crate) struct BufferPool {
    free: Arc<Mutex<BTreeMap<usize, SharedSlice>>>,
    pub bytes: usize,
}

/// A part of the pool's region, which returns to the pool when it is dropped.
pub struct Buffer {
    /// This is `None` for an empty buffer.
    slice: Option<SharedSlice>,
    pool: BufferPool,
}

impl BufferPool {
    pub fn new(region: SharedSlice) -> Self {
        Self {
            bytes: region.len(),
            free: Arc::new(Mutex::new(BTreeMap::from([(region.range().start, region)]))),
        }
    }

    pub fn allocate(&self, bytes: usize) -> Option<Buffer> {
        let mut buffer = Buffer { slice: None, pool: self.clone() };
        if bytes > 0 {
            let mut free = self.free.lock();
            let (&offset, _) = free.iter().find(|(_, part)| part.len() >= bytes)?;
            buffer.slice = free.remove(&offset);
        }
        buffer.truncate(bytes);
        Some(buffer)
    }

    fn release(&self, mut slice: SharedSlice) {
        if slice.is_empty() {
            return;
        }
        let mut free = self.free.lock();
        if let Some(next) = free.remove(&slice.range().end) {
            slice.join(next);
        }
        let start = slice.range().start;
        match free.range_mut(..start).next_back() {
            Some((_, previous)) if previous.range().end == start => previous.join(slice),
            _ => drop(free.insert(start, slice)),
        }
    }
}

impl Buffer {
    /// Returns the buffer's offsets in the shared memory.
    pub fn range(&self) -> Range<usize> {
        self.slice.as_ref().map_or(0..0, SharedSlice::range)
    }

    pub(crate) fn truncate(&mut self, bytes: usize) {
        if let Some(slice) = &mut self.slice {
            self.pool.release(slice.split_off(bytes));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.slice.as_deref().unwrap_or_default()
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.slice.as_deref_mut().unwrap_or_default()
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.truncate(0);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_sys::SharedMemory;

    use super::*;

    #[test]
    fn buffers_released_in_any_order_are_joined_again() {
        let memory = SharedMemory::create(4096).unwrap().0;
        // SAFETY: nothing else uses this memory.
        let pool = BufferPool::new(unsafe { memory.slice(0..4096) });
        let [first, second, third] = [1000, 2000, 1096].map(|bytes| pool.allocate(bytes).unwrap());
        assert!(pool.allocate(1).is_none() && pool.allocate(0).is_some());
        drop((first, third));
        assert!(pool.allocate(1097).is_none());
        drop(second);
        assert_eq!(pool.allocate(4096).unwrap().range(), 0..4096);
    }
}
