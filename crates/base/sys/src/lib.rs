//! One machine's memory and disk, used within a cap.
//!
//! The cap is on the process as the kernel sees it, and in a cgroup the page cache counts too. So
//! large buffers are mapped and unmapped by hand ([`Pages`]), shared allowances are reserved before
//! they are used ([`Allowance`]), and files are read and written past the page cache ([`DirectFile`]).
//! Nearly all of Tidewater's `unsafe` system calls are here.

mod allowance;
mod cancel;
mod cgroup;
pub mod child;
pub mod crash;
mod disk_meter;
mod file;
mod page_pool;
mod pages;
pub mod process;
mod ring;
mod scratch;
mod shared;
mod spare;

pub use allowance::{Allowance, Reservation};
pub use cancel::Cancel;
pub use cgroup::available_memory;
pub use disk_meter::{DISK_METER_BYTES, DiskUse};
pub use file::{ALIGN, DirectFile, Disk, align_down, align_up, measure_disk};
pub use page_pool::{PAGE_BYTES, Page, PagePool, Withheld};
pub use pages::{HUGE_PAGE, Pages, Slab, prefetch};
pub use ring::{Read, check_io_uring, read_together};
pub use scratch::{BlockChecksums, ScratchFile};
pub use shared::{SharedMemory, SharedSlice};
pub use spare::{keep_spare_pages, release_spare_pages, spare_page_bytes};
