//! How a worker divides its memory.

use serde::{Deserialize, Serialize};

use crate::{ByteCount, Failure};

/// A worker's one budget, divided up front. The parts add up to no more than the cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerBudget {
    /// Program text, stacks, consensus, the catalog, connections, and the allocator's slack.
    pub process: ByteCount,
    /// Large control messages, requests and replies, while they arrive or wait to be read. The largest is a
    /// snapshot: the tables, the open jobs' plans, and under 1 MiB of all else.
    pub frames: ByteCount,
    /// Buffers for serving runs to peers.
    pub serving: ByteCount,
    /// Buffers for taking, serving and repairing table files.
    pub store: ByteCount,
    /// The indexes of runs, and as many of their blocks as fit.
    pub runs: ByteCount,
    pub slots: u32,
    /// The most that a task's process may allocate, with the buffers that the worker holds for it.
    pub task: ByteCount,
}

/// How many connections of each kind others may have open to a worker. [`MemoryPlan::process`] has room for them.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    pub peers: usize,
    pub peer_data: usize,
    pub clients: usize,
    pub client_data: usize,
}

impl ConnectionLimits {
    pub fn for_cap(cap: ByteCount) -> Self {
        const MAX_CONNECTIONS: u64 = 4096;
        let scaled = |at_64_mib: u64| (at_64_mib * (cap.0 >> 20) / 64).min(MAX_CONNECTIONS) as usize;
        Self { peers: scaled(1280), peer_data: scaled(1024), clients: scaled(256), client_data: scaled(128) }
    }
}

impl WorkerBudget {
    /// Below this, the program itself leaves a task too little.
    pub const MIN_CAP: ByteCount = ByteCount::mib(48);

    /// The most that large requests from clients take together while they arrive, and so the largest plan.
    pub const CLIENT_FRAMES: ByteCount = ByteCount::mib(4);

    /// The most that large replies take together while they wait to be read. A larger one takes all of it.
    pub const CLIENT_REPLIES: ByteCount = ByteCount::mib(2);

    /// The catalog must fit one snapshot message, whatever the cap. This is about 1.5 million files.
    pub const MAX_CATALOG_SIZE: ByteCount = ByteCount::mib(56);

    /// A second task is started only when each can have this much.
    const MIN_SHARED_TASK: u64 = 48 << 20;
    /// Past this, a task gains less from more memory than runs do from staying off the disk.
    const MAX_USEFUL_TASK: u64 = 128 << 20;

    pub fn check_cap(cap: ByteCount) -> Result<(), Failure> {
        if cap < Self::MIN_CAP {
            return Err(Failure::invalid(format!(
                "a memory cap of {cap} is too small to work: give each worker at least {}",
                Self::MIN_CAP
            )));
        }
        Ok(())
    }

    /// What the catalog's tables may take: about 70,000 files at 64 MiB.
    pub fn max_catalog_size(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 24).min(Self::MAX_CATALOG_SIZE)
    }

    /// The largest plan that a job may have: about 80,000 files at 64 MiB.
    pub fn max_plan_size(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 32).min(Self::CLIENT_FRAMES)
    }

    /// The most that a client's request may take once decoded. One this large is given a slot's memory.
    pub fn max_request_size(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 3)
    }

    /// Takes from the tasks what the open jobs' plans need, which are long when they list many files.
    pub fn reserve_for_plans(self, plans: ByteCount) -> Self {
        /// A plan is held in the log, in the catalog and by its tasks, and twice more during a snapshot.
        const COPIES: u64 = 5;
        /// `process` has this much room for them. They are charged in steps, so that few changes count.
        const FREE_BYTES: u64 = 1 << 20;
        const STEP: u64 = 256 << 10;
        self.take_from_tasks((COPIES * plans.0).saturating_sub(FREE_BYTES).next_multiple_of(STEP))
    }

    /// Takes from the tasks what TLS needs, if it is in use: its code, and each connection's keys.
    pub fn reserve_for_tls(self, is_encrypted: bool) -> Self {
        self.take_from_tasks(if is_encrypted { 4 << 20 } else { 0 })
    }

    /// What a task divides among its buffers after it has run out of memory.
    pub fn reduced_task(&self) -> ByteCount {
        ByteCount(self.task.0 / 2)
    }

    /// Whether the other slots and the runs have enough to be worth taking, for a task that needs more than its share.
    pub fn has_memory_to_lend(&self) -> bool {
        self.slots > 1 || self.runs.0 > self.task.0 / 8
    }

    /// The buffer through which a task passes data to and from its worker.
    pub fn staging(&self) -> ByteCount {
        ByteCount((self.task.0 / 160).clamp(256 << 10, 4 << 20))
    }

    /// Bounds what a broken executor can make its worker allocate. The largest calls list a task's buckets.
    pub fn max_call_bytes(&self) -> usize {
        self.task.as_usize() / 8
    }

    /// An executor that still has more than this allocated after a task, beside its spare pages, is replaced.
    pub fn max_leftover(&self) -> ByteCount {
        ByteCount(self.task.0 / 6)
    }

    /// The free memory that a task's heap may keep. Returning pages to the kernel and faulting them in again is slow.
    pub fn retained_heap(&self) -> ByteCount {
        ByteCount((self.task.0 / 16).clamp(4 << 20, 64 << 20))
    }

    /// Whether a task's memory is too small to leave free pages in its heap between tasks.
    pub fn is_tight(&self) -> bool {
        self.task < ByteCount::mib(100)
    }

    fn take_from_tasks(self, bytes: u64) -> Self {
        let taken = (bytes / u64::from(self.slots)).min(self.task.0 / 3 * 2);
        let process = ByteCount(self.process.0 + taken * u64::from(self.slots));
        Self { process, task: ByteCount(self.task.0 - taken), ..self }
    }

    pub fn new(cap: ByteCount, cores: u32) -> Self {
        let cap = cap.max(Self::MIN_CAP).0;
        // The catalog and the connections grow with the cap.
        let process = (8 << 20) + cap / 48;
        let frames = Self::max_catalog_size(ByteCount(cap)) + Self::CLIENT_FRAMES + ByteCount::mib(1);
        // Four slots read through at most 32 buffers at once.
        let serving = (cap / 32).min((cap / 128).max(u64::from(cores.max(4)) * (8 << 20))).min(128 << 20);
        let store = (cap / 64).min(64 << 20);
        let shared = cap - process - frames.0 - serving - store;
        // Even the smallest worker keeps its runs' indexes in memory.
        let for_tasks = shared - shared / 24;
        let slots = (for_tasks / Self::MIN_SHARED_TASK).clamp(1, u64::from(cores.max(1)));
        let share = for_tasks / slots;
        // A large worker is likely to be in a large cluster, where only large buckets keep the requests few.
        let task = share.min(Self::MAX_USEFUL_TASK.max(share / 4));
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
