//! Task isolation: each of a worker's slots runs its tasks in a child process, the *executor*.
//!
//! A task runs a user's query on a user's data, so it may panic, abort, allocate without bound or never
//! end. None of that may reach the worker, which votes, holds tables and serves the runs of other jobs.
//! The split is the one between Spark's executors and its external shuffle service, except that here the
//! worker also does the fetching, so an executor has no connections to other workers and no keys.
//!
//! | A task that                  | is stopped by                  | and then                             |
//! |------------------------------|--------------------------------|--------------------------------------|
//! | is cancelled                 | `SIGKILL`                      | its slot is free                     |
//! | allocates too much           | `RLIMIT_DATA`                  | is tried again with smaller buffers, |
//! |                              |                                | and then with the worker's memory    |
//! | panics, aborts or overflows  | its own death                  | is reported as crashed               |
//! | computes without progress    | a limit on its processor time  | fails its job                        |
//!
//! The executor makes blocking calls to the worker over a Unix socket (`protocol`). Bulk data goes through
//! shared memory: the worker receives shuffle transfers straight into it. The executor reads input files
//! and writes spills itself. `child` is the executor's side, and `worker` is the worker's.

mod child;
mod protocol;
mod worker;

pub use child::{ExecutorAllocator, Extension, main};
pub use protocol::ARGUMENT;
pub use tidewater_exec::WorkerServices;
pub use tidewater_shuffle::AttemptHandle;
pub use worker::{ExecutorPool, ExecutorPoolConfig, MemoryUsage, ResourceUsage, SlotMemory, TaskSlot};
