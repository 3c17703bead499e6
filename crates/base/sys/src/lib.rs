//! One machine's memory and disk, used within a cap.
//!
//! The cap is on the process as the kernel sees it, and in a cgroup the page cache counts too. So
//! large buffers are mapped and unmapped by hand ([`Pages`]), shared allowances are reserved before
//! they are used ([`Allowance`]), and files are read and written past the page cache ([`DirectFile`]).
//! Nearly all of Tidewater's `unsafe` system calls are here.

mod memory_pool;
mod cancel;
mod cgroup;
pub mod child;
pub mod crash;
mod disk_meter;
mod file;
mod page_pool;
mod pages;
pub mod process;
mod uring;
mod scratch;
mod shared;
mod free_list;

pub use memory_pool::{MemoryPool, MemoryReservation};
pub use cancel::CancellationToken;
pub use cgroup::available_memory;
pub use disk_meter::{DISK_METER_BYTES, DiskStats};
pub use file::{ALIGN, DirectFile, DiskSpace, align_down, align_up, disk_space};
pub use page_pool::{PAGE_BYTES, Page, PagePool, PagePoolReservation};
pub use pages::{HUGE_PAGE, PageBuffer, Slab, prefetch};
pub use uring::{DirectRead, check_io_uring, read_batch};
pub use scratch::{BlockChecksums, ScratchFile};
pub use shared::{SharedMemory, SharedSlice};
pub use free_list::{retain_free_pages, release_retained_pages, retained_page_bytes};
