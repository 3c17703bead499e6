//! The Linux system calls with which a worker uses memory, disk and child processes within its memory cap.
//!
//! The cap applies to the resident size that the kernel reports, and a cgroup also counts the page cache. So large
//! buffers are mapped and unmapped explicitly ([`PageBuffer`]), and files bypass the page cache ([`DirectFile`]).
//! Nearly all of Tidewater's `unsafe` system calls are in this crate.

mod cancel;
mod cgroup;
pub mod child;
pub mod crash;
mod disk_meter;
pub mod dns;
mod file;
mod free_list;
mod hashing;
mod lookup;
mod mapped_pages;
mod mapping;
mod page_pool;
mod pages;
mod private;
pub mod process;
mod program_text;
mod scratch;
mod shared;
pub mod sibling_cache;
mod simd;
mod tcp;
mod uring;
mod waits;

pub use cancel::CancellationToken;
pub use cgroup::{available_memory, cgroup_memory_limit};
pub use disk_meter::{DISK_METER_BYTES, DiskStats};
pub use file::{
    ALIGN, DirectFile, DiskSpace, align_down, align_up, disk_space, reserve_disk, reserved_disk, sync_folder,
};
pub use free_list::{
    page_ceiling, release_retained_pages, retain_free_pages, retained_page_bytes, spawn_thread,
};
pub use hashing::HashingWriter;
pub use lookup::look_up;
pub use mapped_pages::MappedPages;
pub use mapping::HUGE_PAGE;
pub use page_pool::{PAGE_BYTES, Page, PagePool, PagePoolReservation};
pub use pages::{PageBuffer, Slab, prefetch, prefetch_to_l2};
pub use private::{make_private_folder, set_private_umask};
pub use scratch::{BlockChecksums, ScratchFile};
pub use shared::{SharedMemory, SharedSlice};
pub use simd::{force_portable_loops, run_vectorized};
pub use tcp::{
    SendProgress, send_progress, send_progress_of_all, set_min_retransmission_time, unanswered_for,
    widen_first_window,
};
pub use uring::{DirectRead, check_io_uring, read_batch};
pub use waits::{Wait, WaitTimer, Waits};
