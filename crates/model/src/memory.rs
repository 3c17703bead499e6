//! How a worker divides its memory.

use serde::{Deserialize, Serialize};

use crate::{ByteCount, Failure};

/// A worker's one budget, divided up front. The parts add up to no more than the cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryPlan {
    /// Program text, stacks, consensus, the catalog, connections, and the allocator's slack.
    pub process: ByteCount,
    /// Large control messages, requests and replies, while they arrive or wait to be read. The largest is a
    /// snapshot: the tables, the open jobs' plans, and under 1 MiB of all else.
    pub frames: ByteCount,
    /// Buffers for serving runs to peers.
    pub serving: ByteCount,
    /// Buffers for taking, serving and repairing table files.
    pub store: ByteCount,
    /// The indexes of runs, and whole runs while they fit.
    pub runs: ByteCount,
    pub slots: u32,
    /// The most that a task's process may allocate, with the buffers that the worker holds for it.
    pub task: ByteCount,
}

impl MemoryPlan {
    /// Below this, the program itself leaves a task too little.
    pub const SMALLEST_CAP: ByteCount = ByteCount::mib(48);

    /// The most that large requests from clients take together while they arrive, and so the largest plan.
    pub const CLIENT_FRAMES: ByteCount = ByteCount::mib(4);

    /// A second task is started only when each can have this much.
    const ROOMY_TASK: u64 = 48 << 20;
    /// Past this, a task gains less from more memory than runs do from staying off the disk.
    const AMPLE_TASK: u64 = 128 << 20;

    pub fn check_cap(cap: ByteCount) -> Result<(), Failure> {
        if cap < Self::SMALLEST_CAP {
            return Err(Failure::invalid(format!(
                "a memory cap of {cap} is too small to work: give each worker at least {}",
                Self::SMALLEST_CAP
            )));
        }
        Ok(())
    }

    /// What the catalog's tables may take: about 70,000 files at 64 MiB.
    pub fn tables(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 24)
    }

    /// The largest plan that a job may have: about 80,000 files at 64 MiB.
    pub fn largest_plan(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 32).min(Self::CLIENT_FRAMES)
    }

    /// Takes from the tasks what the open jobs' plans need, which are long when they list many files.
    pub fn beside_plans(self, plans: ByteCount) -> Self {
        /// A plan is held in the log, in the catalog and by its tasks, and twice more during a snapshot.
        const COPIES: u64 = 5;
        /// `process` has this much room for them. They are charged in steps, so that few changes count.
        const ROOM: u64 = 1 << 20;
        const STEP: u64 = 256 << 10;
        self.taking((COPIES * plans.0).saturating_sub(ROOM).next_multiple_of(STEP))
    }

    /// Takes from the tasks what TLS needs, if it is in use: its code, and each connection's keys.
    pub fn beside_encryption(self, is_encrypted: bool) -> Self {
        self.taking(if is_encrypted { 4 << 20 } else { 0 })
    }

    /// What a task divides among its buffers after it has run out of memory.
    pub fn reduced_task(&self) -> ByteCount {
        ByteCount(self.task.0 / 2)
    }

    /// Whether the other slots and the runs have enough to be worth taking, for a task that needs more than its share.
    pub fn has_much_more_than_a_task(&self) -> bool {
        self.slots > 1 || self.runs.0 > self.task.0 / 8
    }

    /// The buffer through which a task passes data to and from its worker.
    pub fn staging(&self) -> ByteCount {
        ByteCount((self.task.0 / 160).clamp(256 << 10, 4 << 20))
    }

    /// The free memory that a task's heap may keep. Returning pages to the kernel and faulting them in again is slow.
    pub fn retained_heap(&self) -> ByteCount {
        ByteCount((self.task.0 / 16).clamp(4 << 20, 64 << 20))
    }

    /// Whether a task's memory is too small to leave free pages in its heap between tasks.
    pub fn is_tight(&self) -> bool {
        self.task < ByteCount::mib(100)
    }

    fn taking(self, bytes: u64) -> Self {
        let taken = (bytes / u64::from(self.slots)).min(self.task.0 / 3 * 2);
        let process = ByteCount(self.process.0 + taken * u64::from(self.slots));
        Self { process, task: ByteCount(self.task.0 - taken), ..self }
    }

    pub fn divide(cap: ByteCount, cores: u32) -> Self {
        let cap = cap.max(Self::SMALLEST_CAP).0;
        let process = (8 << 20) + cap / 48;
        let frames = Self::tables(ByteCount(cap)) + Self::CLIENT_FRAMES + ByteCount::mib(1);
        let serving = (cap / 32).min(128 << 20);
        let store = (cap / 64).min(64 << 20);
        let shared = cap - process - frames.0 - serving - store;
        let for_tasks = shared - shared / 24;
        let slots = (for_tasks / Self::ROOMY_TASK).clamp(1, u64::from(cores.max(1)));
        let share = for_tasks / slots;
        let task = share.min(Self::AMPLE_TASK.max(share / 4));
        Self {
            process: ByteCount(process),
            frames,
            serving: ByteCount(serving),
            store: ByteCount(store),
            runs: ByteCount(shared - task * slots),
            slots: slots as u32,
            task: ByteCount(task),
        }
    }
}

/// How the memory for runs is used.
#[derive(Clone, Copy, Debug)]
pub struct RunBudget {
    bytes: usize,
}

impl RunBudget {
    /// Blocks are kept in pages of this size. Each bucket of a stage has one that is partly empty.
    pub const PAGE_BYTES: usize = 4 << 10;
    /// What it takes to find one spill's blocks in one bucket.
    pub const INDEX_BYTES_PER_BLOCK: usize = 16;

    pub fn new(bytes: usize) -> Self {
        Self { bytes }
    }

    /// The buffer through which blocks are evicted.
    pub fn write_buffer(self) -> usize {
        (self.bytes / 16).clamp(Self::PAGE_BYTES, 4 << 20)
    }

    /// What blocks and indexes share. The rest is the write buffer, and the lists of pages.
    pub fn pool(self) -> usize {
        self.bytes.saturating_sub(self.write_buffer() + self.bytes / 256)
    }

    pub fn max_indexes(self) -> usize {
        self.bytes / 2
    }

    /// What one eviction writes. A writer that finds memory full waits for this much.
    pub fn eviction_batch(self) -> usize {
        (self.bytes / 64).clamp((self.bytes / 2).min(4 << 20), 64 << 20)
    }

    /// What is kept free of `limit` bytes, so that spills of this size seldom wait for an eviction.
    pub fn headroom(limit: usize, spill: usize) -> usize {
        (2 * spill).clamp(limit / 64, limit / 8)
    }

    /// Whether a spill is worth evicting other blocks from `limit` bytes. A larger one would gain too little from
    /// being merged with others, so it is kept only if there is `free` room, and is otherwise written by its task.
    pub fn admits(limit: usize, free: usize, spill: usize, buckets: usize) -> bool {
        spill + buckets * Self::PAGE_BYTES <= free.max(limit / 4)
    }

    /// For the planner: the size of a read of one bucket, on a worker that holds this many spills of this size.
    pub fn read_size(self, spills: f64, spill: f64, buckets: f64) -> f64 {
        let indexes = (spills * buckets) as usize * Self::INDEX_BYTES_PER_BLOCK;
        let limit = self.pool().saturating_sub(indexes);
        let are_merged =
            indexes <= self.max_indexes() && Self::admits(limit, 0, spill as usize, buckets as usize);
        (if are_merged { (2.0 * limit as f64).min(spills * spill).max(spill) } else { spill }) / buckets
    }
}
