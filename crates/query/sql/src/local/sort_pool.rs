//! A memory pool in which the partitions of a sort cannot starve each other.
//!
//! A partition gives up the memory for its merge while it spills, and fails if it cannot reserve that again. And one that
//! has read all of its input takes whatever is free for its last merge. So each gets a minimum, and a merge a maximum.

use std::fmt;

use datafusion::execution::memory_pool::{
    FairSpillPool, MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
};
use datafusion_common::{Result, resources_err};

/// How the names of DataFusion's consumers start.
const MERGE: &str = "ExternalSorterMerge[";
const SORTER: &str = "ExternalSorter[";

#[derive(Debug)]
pub struct SortPool {
    pool: FairSpillPool,
    /// What each partition sets aside for its merge. Its rows may always take half as much.
    min_merge_bytes: usize,
    max_merge_bytes: usize,
}

impl SortPool {
    pub fn new(bytes: usize, threads: usize, min_merge_bytes: usize) -> Self {
        Self { pool: FairSpillPool::new(bytes), min_merge_bytes, max_merge_bytes: bytes / threads }
    }
}

impl MemoryPool for SortPool {
    fn name(&self) -> &str {
        self.pool.name()
    }

    fn register(&self, consumer: &MemoryConsumer) {
        self.pool.register(consumer);
    }

    fn unregister(&self, consumer: &MemoryConsumer) {
        self.pool.unregister(consumer);
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.pool.grow(reservation, additional);
    }

    fn shrink(&self, reservation: &MemoryReservation, shrink: usize) {
        self.pool.shrink(reservation, shrink);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let name = reservation.consumer().name();
        let bytes = reservation.size() + additional;
        let is_merge = name.starts_with(MERGE);
        if is_merge && bytes <= self.min_merge_bytes
            || name.starts_with(SORTER) && bytes <= self.min_merge_bytes / 2
        {
            self.pool.grow(reservation, additional);
            Ok(())
        } else if is_merge && bytes > self.max_merge_bytes {
            resources_err!("{name} needs {bytes} bytes, and may have {}", self.max_merge_bytes)
        } else {
            self.pool.try_grow(reservation, additional)
        }
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}

impl fmt::Display for SortPool {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.pool, out)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    #[test]
    fn one_partitions_merge_leaves_room_for_the_other() {
        let pool: Arc<dyn MemoryPool> = Arc::new(SortPool::new(600, 2, 100));
        let [first, second] =
            [0, 1].map(|partition| MemoryConsumer::new(format!("{MERGE}{partition}]")).register(&pool));
        let join = MemoryConsumer::new("join").register(&pool);
        assert!(first.try_grow(301).is_err());
        first.try_grow(300).unwrap();
        join.try_grow(300).unwrap();
        second.try_grow(100).unwrap();
        assert!(second.try_grow(1).is_err());
    }
}
