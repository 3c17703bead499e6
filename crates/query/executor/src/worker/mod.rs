//! The worker's side: it starts executors, runs attempts in them, and keeps the runs that they produce.

mod memory;
mod permits;
mod pool;
mod process;
mod session;
mod slot;
mod usage;

pub use self::memory::MemoryUsage;
pub use self::permits::SlotMemory;
pub use self::pool::{ExecutorPool, ExecutorPoolConfig};
pub use self::slot::TaskSlot;
pub use self::usage::ResourceUsage;
