//! A first-fit allocator for the buffers that transfers are received into.

use std::collections::BTreeMap;

use tidewater_machine::SharedSlice;

/// The unused parts of one region, by their offsets. Neighbouring parts are always joined.
pub(crate) struct BufferPool {
    free: BTreeMap<usize, SharedSlice>,
    empty: SharedSlice,
}

impl BufferPool {
    pub fn new(mut region: SharedSlice) -> Self {
        let empty = region.split_off(region.len());
        Self { free: BTreeMap::from([(region.range().start, region)]), empty }
    }

    pub fn allocate(&mut self, bytes: usize) -> Option<SharedSlice> {
        if bytes == 0 {
            return Some(self.empty.split_off(0));
        }
        let (&offset, _) = self.free.iter().find(|(_, part)| part.len() >= bytes)?;
        let mut buffer = self.free.remove(&offset)?;
        self.release(buffer.split_off(bytes));
        Some(buffer)
    }

    pub fn release(&mut self, mut buffer: SharedSlice) {
        if buffer.is_empty() {
            return;
        }
        if let Some(next) = self.free.remove(&buffer.range().end) {
            buffer.join(next);
        }
        let start = buffer.range().start;
        match self.free.range_mut(..start).next_back() {
            Some((_, previous)) if previous.range().end == start => previous.join(buffer),
            _ => drop(self.free.insert(start, buffer)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tidewater_machine::SharedMemory;

    use super::*;

    #[test]
    fn buffers_released_in_any_order_are_joined_again() {
        let memory = SharedMemory::create(4096).unwrap();
        // SAFETY: nothing else uses this memory.
        let mut pool = BufferPool::new(unsafe { memory.slice(0..4096) });
        let [first, second, third] = [1000, 2000, 1096].map(|bytes| pool.allocate(bytes).unwrap());
        assert!(pool.allocate(1).is_none());
        pool.release(first);
        pool.release(third);
        assert!(pool.allocate(1097).is_none());
        pool.release(second);
        assert_eq!(pool.allocate(4096).unwrap().range(), 0..4096);
    }
}
