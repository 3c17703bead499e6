//! The top-level division of a worker's memory cap.

use serde::{Deserialize, Serialize};
use tidewater_types::{ByteCount, Failure, FailureKind, Member};

/// Returns the number of tasks that a worker runs at once.
pub fn slots(member: &Member) -> u32 {
    WorkerBudget::new(member.memory, member.cores).slots
}

/// Orders workers by the tasks that they can run. The memory of one slot decides that, and it falls as the cores rise. The
/// cap comes second, because a task may borrow from the rest of it.
pub fn memory_rank(member: &Member) -> (ByteCount, ByteCount) {
    (WorkerBudget::new(member.memory, member.cores).task, member.memory)
}

/// The budgets of one worker, which are fixed at its start. Together they do not exceed the cap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WorkerBudget {
    /// Machine code, stacks, the Raft state, the catalog, connections and the allocator's fragmentation.
    pub process: ByteCount,
    /// Large control messages, requests and replies, while they are received or wait to be sent. The largest is a
    /// Raft snapshot, which holds the catalog's tables, the open jobs' plans and under 1 MiB of other state.
    pub frames: ByteCount,
    /// Buffers for serving runs to peers.
    pub serving: ByteCount,
    /// Buffers for receiving, serving and repairing replicas.
    pub store: ByteCount,
    /// The indexes of runs, and as many of their blocks as fit.
    pub runs: ByteCount,
    pub slots: u32,
    /// The most that one executor may allocate, including the buffers that the worker holds for it.
    pub task: ByteCount,
    /// Buffers of the connections that tokio-rustls carries. [`WorkerBudget::reserve_for_tls`] takes them from the tasks.
    pub tls_buffers: ByteCount,
    /// Whether `process` is too small for all the code that the worker and its executors may ever have run, so that they
    /// must unmap code from time to time.
    pub must_unmap_code: bool,
    /// The part of `task` that a task does not plan its buffers with. It stays free unless the task cannot do without it.
    task_headroom: ByteCount,
}

/// The division of [`WorkerBudget::store`].
#[derive(Clone, Copy, Debug)]
pub struct StoreBudget {
    /// The buffers for sending replicas, and again those for receiving them.
    pub buffers_each_way: usize,
    /// What transfers keep while they hold no buffer. It limits their number.
    pub transfer_state: usize,
}

impl StoreBudget {
    pub fn new(bytes: ByteCount) -> Self {
        let eighth = bytes.as_usize() / 8;
        Self { buffers_each_way: 3 * eighth, transfer_state: 2 * eighth }
    }
}

/// The free disk space that replicas leave for the log, whose size depends on the memory cap.
#[derive(Clone, Copy, Debug)]
pub struct DiskReserve(pub ByteCount);

impl DiskReserve {
    /// The log holds a snapshot and up to as many bytes of entries, and the next snapshot is written beside it. Each
    /// snapshot may also hold the plans of open jobs.
    pub fn for_cap(cap: ByteCount) -> Self {
        Self(ByteCount(3 * WorkerBudget::max_catalog_size(cap).0 + 2 * WorkerBudget::CLIENT_FRAMES.0))
    }

    /// A small disk under a large cap must still take some tables, so at most half of it is reserved.
    pub fn on_disk_of(self, size: ByteCount) -> ByteCount {
        self.0.min(ByteCount(size.0 / 2))
    }

    /// The results of queries may take a third, which is the share of the snapshot that is on the disk already.
    pub fn left_by_queries(self, size: ByteCount) -> ByteCount {
        ByteCount(self.on_disk_of(size).0 / 3 * 2)
    }
}

/// The limit on inbound connections of each kind. [`WorkerBudget::process`] includes their memory.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionLimits {
    /// The control connections of members. Elastic workers have their own limit, so they cannot delay an election.
    pub peers: usize,
    pub elastic_peers: usize,
    pub peer_data: usize,
    pub clients: usize,
    pub client_data: usize,
}

impl ConnectionLimits {
    const LARGEST_FLEET: u64 = 8192;

    pub fn for_cap(cap: ByteCount) -> Self {
        const MAX_CONNECTIONS: u64 = 4096;
        let scaled = |at_64_mib: u64| (at_64_mib * (cap.0 >> 20) / 64).min(MAX_CONNECTIONS) as usize;
        Self {
            peers: scaled(1280),
            // The connections of lost machines linger.
            elastic_peers: Self::max_elastic_workers(cap) / 4 * 5,
            peer_data: (16 * (cap.0 >> 20)).min(2 * Self::LARGEST_FLEET) as usize,
            clients: scaled(256),
            client_data: scaled(128),
        }
    }

    /// Returns how many elastic workers a cluster admits if this is the smallest cap of its members.
    pub fn max_elastic_workers(cap: ByteCount) -> usize {
        (32 * (cap.0 >> 20)).min(Self::LARGEST_FLEET) as usize
    }

    /// Refuses a cluster whose leader could not keep a connection to every worker. `cap` is that of the smallest member.
    pub fn check_cluster_size(cap: ByteCount, members: usize, elastic_workers: usize) -> Result<(), Failure> {
        /// These are left for workers that are joining.
        const SPARE_CONNECTIONS: usize = 16;
        let max_members = Self::for_cap(cap.max(WorkerBudget::MIN_CAP)).peers - SPARE_CONNECTIONS;
        let max_elastic = Self::max_elastic_workers(cap);
        if members <= max_members && elastic_workers <= max_elastic {
            return Ok(());
        }
        let message = format!(
            "a cluster whose smallest member has {cap} can have at most {max_members} members and {max_elastic} elastic \
             workers. Both limits grow with that --memory, up to 256 MiB"
        );
        Err(Failure::new(FailureKind::Refused, message))
    }
}

impl WorkerBudget {
    /// Below this cap, the program itself leaves too little for a task.
    pub const MIN_CAP: ByteCount = ByteCount::mib(48);

    /// The limit on all large client requests that are being received at once. It also limits the size of a plan.
    pub const CLIENT_FRAMES: ByteCount = ByteCount::mib(4);

    /// The limit on all large replies that wait to be read. A reply above this size reserves the whole limit.
    pub const CLIENT_REPLIES: ByteCount = ByteCount::mib(2);

    /// The catalog must fit one snapshot message, whatever the cap. This is about 1.5 million files.
    pub const MAX_CATALOG_SIZE: ByteCount = ByteCount::mib(56);

    /// A plan is held in the log, in the catalog and by its tasks, and twice more during a snapshot.
    const PLAN_COPIES: u64 = 5;
    /// The `process` budget includes this much for plans.
    const FREE_PLAN_BYTES: u64 = 1 << 20;
    /// What a held replica takes in the store's inventory and in the reconciler, besides its entry in the catalog.
    const REPLICA_BYTES: u64 = 160;
    /// What a finished task leaves in its worker until the job ends: the records of its run and of its output.
    const FINISHED_TASK_BYTES: u64 = 900;
    /// The code of TLS, and the keys of all connections.
    const TLS_BYTES: u64 = 8 << 20;
    /// This is enough for four connections with each of 1,000 workers.
    const MAX_TLS_BUFFERS: u64 = 320 << 20;
    /// Enough for the resident code of a worker, and of executors that have evaluated every kind of expression.
    const ALL_CODE_BYTES: u64 = 32 << 20;
    /// A smaller cap cannot spare [`Self::ALL_CODE_BYTES`].
    const MIN_CAP_FOR_ALL_CODE: u64 = 2 << 30;
    /// A worker gets another slot only if every slot then has at least this much.
    const MIN_SHARED_TASK: u64 = 48 << 20;
    /// Beyond this size, memory helps more by keeping runs off the disk than by enlarging a task.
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

    /// Returns the limit on the catalog's tables. At a cap of 64 MiB that is about 70,000 files.
    pub fn max_catalog_size(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 24).min(Self::MAX_CATALOG_SIZE)
    }

    /// Returns the limit on a job's plan. At a cap of 64 MiB that is about 80,000 files.
    pub fn max_plan_size(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 32).min(Self::CLIENT_FRAMES)
    }

    /// Returns the limit on a decoded client request. A request this large borrows a slot's memory.
    pub fn max_request_size(cap: ByteCount) -> ByteCount {
        ByteCount(cap.0 / 3)
    }

    /// Moves the memory for the open jobs' plans out of the tasks' budgets. A plan is large if it lists many files.
    pub fn reserve_for_plans(self, plans: ByteCount) -> Self {
        /// Plans are charged in steps, so the budgets rarely change.
        const STEP: u64 = 256 << 10;
        let bytes = (Self::PLAN_COPIES * plans.0).saturating_sub(Self::FREE_PLAN_BYTES);
        self.take_from_tasks(bytes.next_multiple_of(STEP))
    }

    /// Whether plans of this size take any memory from the tasks.
    pub fn are_plans_charged(plans: ByteCount) -> bool {
        Self::PLAN_COPIES * plans.0 > Self::FREE_PLAN_BYTES
    }

    /// Returns the size of the plans that would take as much memory as this many held replicas do.
    pub fn replicas_as_plans(replicas: usize) -> ByteCount {
        ByteCount(replicas as u64 * Self::REPLICA_BYTES / Self::PLAN_COPIES)
    }

    /// Returns the size of the plans that would take as much memory as the records of this many finished tasks do.
    pub fn finished_tasks_as_plans(tasks: usize) -> ByteCount {
        ByteCount(tasks as u64 * Self::FINISHED_TASK_BYTES / Self::PLAN_COPIES)
    }

    /// Returns how many tasks one job may have under a leader with this cap. A task's records there take about 28 bytes.
    pub fn max_scheduled_tasks(cap: ByteCount) -> u64 {
        cap.0 / 128
    }

    /// Returns how many finished tasks a bare majority of the workers can hold, if their records take nearly half of the cap.
    pub fn max_finished_tasks(cap: ByteCount, workers: usize) -> u64 {
        cap.0 / 2048 * (workers as u64 / 2 + 1)
    }

    /// Moves the memory for TLS out of the tasks' budgets, if it is in use. It covers the code and each
    /// connection's state.
    pub fn reserve_for_tls(self, is_encrypted: bool) -> Self {
        /// Strangers can reach such a worker, and fill its frames and its connections at once. On a small worker, the
        /// program's code has taken the memory that those seldom use.
        const FLOOD_BYTES: u64 = 6 << 20;
        let headroom = if is_encrypted && self.must_unmap_code { FLOOD_BYTES } else { 0 };
        Self { task_headroom: ByteCount(headroom / u64::from(self.slots)), ..self }
            .take_from_tasks(if is_encrypted { Self::TLS_BYTES + self.tls_buffers.0 } else { 0 })
    }

    /// Moves the memory for relocated tables out of the tasks' budgets. The worker and each executor have their own.
    pub fn reserve_for_relocations(self, bytes_per_process: u64) -> Self {
        /// The `process` budget includes this much for the shared libraries.
        const FREE_BYTES: u64 = 256 << 10;
        self.take_from_tasks(bytes_per_process.saturating_sub(FREE_BYTES) * u64::from(self.slots + 1))
    }

    /// Moves the memory for the code that only the worker runs out of the tasks' budgets, if `process` is too small for
    /// it. Tasks then have smaller buffers. The limits on a query are derived from the budget without this.
    pub fn reserve_for_worker_code(self) -> Self {
        const WORKER_CODE_BYTES: u64 = 3 << 20;
        if self.task_headroom.0 > 0 {
            // An encrypted worker has set aside enough for a flood, which otherwise pays for this code. Its tasks are
            // too small to lose more of their limit.
            let headroom = self.task_headroom.0 + WORKER_CODE_BYTES / u64::from(self.slots);
            return Self { task_headroom: ByteCount(headroom), ..self };
        }
        self.take_from_tasks(if self.must_unmap_code { WORKER_CODE_BYTES } else { 0 })
    }

    /// Returns the sum of the budgets.
    pub fn cap(&self) -> ByteCount {
        let tasks = ByteCount(self.task.0 * u64::from(self.slots));
        self.process + self.frames + self.serving + self.store + self.runs + tasks
    }

    /// Returns the budget for the first try of a task. It is never less than [`Self::reduced_task`].
    pub fn usual_task(&self) -> ByteCount {
        ByteCount(self.task.0 - self.task_headroom.0.min(self.task.0 / 3))
    }

    /// Returns the budget for the retry of a task that ran out of memory.
    pub fn reduced_task(&self) -> ByteCount {
        ByteCount(self.task.0 / 2)
    }

    /// Whether the other slots and the runs have enough memory to be worth lending to a task that needs more.
    pub fn has_memory_to_lend(&self) -> bool {
        self.slots > 1 || self.runs.0 > self.task.0 / 8
    }

    /// Returns the size of the shared buffer through which an executor and its worker exchange data.
    pub fn staging(&self) -> ByteCount {
        ByteCount((self.task.0 / 160).clamp(256 << 10, 4 << 20))
    }

    /// Returns the limit on a message from an executor, which bounds what a broken one can make its worker
    /// allocate. The largest messages list a task's buckets.
    pub fn max_call_bytes(&self) -> usize {
        self.task.as_usize() / 8
    }

    /// Returns the limit on the table in which a worker keeps the size of each of a task's buckets in each of its sources.
    pub fn source_sizes(&self) -> usize {
        self.task.as_usize() / 48
    }

    /// An executor is replaced if it still has more than this allocated after a task, not counting retained pages.
    pub fn max_leftover(&self) -> ByteCount {
        ByteCount(self.task.0 / 6)
    }

    /// Returns how much free memory an executor's heap may keep. Returning pages and faulting them in again is
    /// slow.
    pub fn retained_heap(&self) -> ByteCount {
        ByteCount((self.task.0 / 16).clamp(4 << 20, 64 << 20))
    }

    /// Whether the task budget is too small to keep free pages in the heap between tasks.
    pub fn is_tight(&self) -> bool {
        self.task < ByteCount::mib(100)
    }

    /// Takes up to half of the runs' memory, and the rest from the tasks.
    pub(crate) fn take_from_runs(self, bytes: u64) -> Self {
        let taken = bytes.min(self.runs.0 / 2);
        Self { process: ByteCount(self.process.0 + taken), runs: ByteCount(self.runs.0 - taken), ..self }
            .take_from_tasks(bytes - taken)
    }

    fn take_from_tasks(self, bytes: u64) -> Self {
        let taken = (bytes / u64::from(self.slots)).min(self.task.0 / 3 * 2);
        let process = ByteCount(self.process.0 + taken * u64::from(self.slots));
        Self { process, task: ByteCount(self.task.0 - taken), ..self }
    }

    pub fn new(cap: ByteCount, cores: u32) -> Self {
        let cap = cap.max(Self::MIN_CAP).0;
        let must_unmap_code = cap < Self::MIN_CAP_FOR_ALL_CODE;
        // The catalog and the connections grow with the cap.
        let process = (8 << 20) + cap / 48 + if must_unmap_code { 0 } else { Self::ALL_CODE_BYTES };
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
            must_unmap_code,
            task_headroom: ByteCount(0),
            tls_buffers: ByteCount((cap / 64).min(Self::MAX_TLS_BUFFERS)),
        }
    }
}
