//! Keeping the resident part of the program small.
//!
//! The program has over 150 MiB of code and constants, and the few MiB that a process runs are scattered through it. On a
//! page fault the kernel maps 64 KiB, or since Linux 6.18 a whole folio of up to 2 MiB, and all of that counts against
//! the memory cap. There are two ways to prevent it:
//!
//! - A mapping that is registered with `userfaultfd` gets exactly one page for each fault. Registering takes a few system
//!   calls. No page is ever protected, so no fault waits for a handler. This needs Linux 6.7, and the default seccomp
//!   profiles of containers deny it.
//! - Otherwise the program is cut into thousands of small mappings, since a fault never maps past the end of one. That
//!   takes tens of milliseconds, and leaves more than twice as much resident.
//!
//! See `journal/single-page-faults.md`.

use std::fs::{File, TryLockError};
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::sync::{Once, OnceLock};
use std::time::{Duration, Instant};

use crate::{align_down, align_up};

/// How much the kernel maps around a page fault in a file that is cached in single pages.
const FAULT_AROUND_BYTES: u64 = 64 << 10;

/// The program stays registered for as long as this `userfaultfd` is open.
static REGISTRATION: OnceLock<OwnedFd> = OnceLock::new();

/// Limits what a page fault in the program maps: to one page if possible, and otherwise to `FAULT_AROUND_BYTES`. Call it
/// first in a process that has a memory cap.
pub fn limit_fault_around() {
    let mut segments = loaded_segments();
    // This leaves out the vDSO, which cannot be registered.
    segments.retain(|it| {
        it.kind == libc::PT_LOAD && it.file_backed.end - it.file_backed.start > FAULT_AROUND_BYTES
    });
    if let Some(registration) = register(&segments) {
        REGISTRATION.get_or_init(|| registration);
    } else {
        let _turn = wait_for_turn_to_split();
        segments.iter().for_each(|segment| split_mapping(segment, FAULT_AROUND_BYTES, libc::MADV_NOHUGEPAGE));
    }
    release_program_text();
}

/// Whether [`limit_fault_around`] has made only the pages that are used resident.
pub fn maps_single_pages() -> bool {
    REGISTRATION.get().is_some()
}

/// Registers the segments for asynchronous write protection, which is the only mode that accepts any file.
fn register(segments: &[ElfSegment]) -> Option<OwnedFd> {
    /// With this flag, the call needs no privileges.
    const UFFD_USER_MODE_ONLY: libc::c_int = 1;
    const UFFD_API: u64 = 0xaa;
    const UFFD_FEATURE_WP_ASYNC: u64 = 1 << 15;
    const UFFDIO_REGISTER_MODE_WP: u64 = 1 << 1;
    const UFFDIO_API: libc::Ioctl = libc::_IOWR::<[u64; 3]>(UFFD_API as u32, 0x3f);
    const UFFDIO_REGISTER: libc::Ioctl = libc::_IOWR::<[u64; 4]>(UFFD_API as u32, 0);

    // SAFETY: nothing else owns the new descriptor. The arrays have the layouts of `uffdio_api` and `uffdio_register`.
    // Neither registering nor the advice changes any contents.
    unsafe {
        let opened = libc::syscall(libc::SYS_userfaultfd, libc::O_CLOEXEC | UFFD_USER_MODE_ONLY);
        let descriptor = (opened >= 0).then(|| OwnedFd::from_raw_fd(opened as libc::c_int))?;
        let call = |request, fields: &mut [u64]| {
            (libc::ioctl(descriptor.as_raw_fd(), request, fields.as_mut_ptr()) == 0).then_some(())
        };
        call(UFFDIO_API, &mut [UFFD_API, UFFD_FEATURE_WP_ASYNC, 0])?;
        for segment in segments {
            let start = align_down(segment.file_backed.start);
            let length = align_up(segment.file_backed.end) - start;
            call(UFFDIO_REGISTER, &mut [start, length, UFFDIO_REGISTER_MODE_WP, 0])?;
        }
        for segment in segments {
            // A folio of 2 MiB would still be mapped whole, as one huge page.
            let start = align_down(segment.file_backed.start);
            libc::madvise(start as *mut _, (segment.file_backed.end - start) as usize, libc::MADV_NOHUGEPAGE);
        }
        Some(descriptor)
    }
}

/// If [`limit_fault_around`] had to cut the program into mappings, this halves them. Less of the code that never runs is
/// then resident, but the process takes more faults.
pub fn halve_fault_around() {
    static HALVED: Once = Once::new();
    if maps_single_pages() {
        return;
    }
    HALVED.call_once(|| {
        let _turn = wait_for_turn_to_split();
        for segment in loaded_segments().iter().filter(|it| it.kind == libc::PT_LOAD && !it.is_writable) {
            // A core dump leaves these pages out in any case, since the file has them.
            split_mapping(segment, FAULT_AROUND_BYTES / 2, libc::MADV_DONTDUMP);
        }
        release_program_text();
    });
}

/// Splitting a mapping takes a kernel lock that all processes of the program share, and its waiters spin. A
/// job starts all of a machine's executors at once, so they take turns by locking the program's file. The
/// holder of that lock may have been paused, so a process that has waited too long continues without it.
fn wait_for_turn_to_split() -> Option<File> {
    const MAX_WAIT: Duration = Duration::from_millis(100);
    const POLL_INTERVAL: Duration = Duration::from_micros(300);
    let program = File::open("/proc/self/exe").ok()?;
    let deadline = Instant::now() + MAX_WAIT;
    while matches!(program.try_lock(), Err(TryLockError::WouldBlock)) && Instant::now() < deadline {
        std::thread::sleep(POLL_INTERVAL);
    }
    Some(program)
}

/// Gives the `advice` for every second piece of the segment, so that the kernel cannot merge the pieces again.
fn split_mapping(segment: &ElfSegment, piece_bytes: u64, advice: libc::c_int) {
    let addresses = align_down(segment.file_backed.start)..align_up(segment.file_backed.end);
    let stride = 2 * piece_bytes;
    for start in (addresses.start.next_multiple_of(stride)..addresses.end).step_by(stride as usize) {
        let length = piece_bytes.min(addresses.end - start);
        // SAFETY: neither advice changes any contents. A kernel without huge pages refuses the one about them, and has
        // no large folios.
        unsafe { libc::madvise(start as *mut _, length as usize, advice) };
    }
}

/// Unmaps the pages of code and constants that have been used so far. They stay in the page cache, and a minor fault
/// maps again those that are still needed.
///
/// The kernel unmaps nothing while the machine has free memory. A process's
/// resident size therefore includes all code that it has ever run. This lowers that figure, by which the memory cap is
/// judged, but frees no memory. Only workers with a small cap need it: see `journal/position-independence.md`.
pub fn release_program_text() {
    for segment in loaded_segments() {
        if segment.kind == libc::PT_LOAD && !segment.is_writable {
            let start = align_up(segment.file_backed.start);
            let length = align_down(segment.file_backed.end).saturating_sub(start);
            // SAFETY: these pages were never writable, so the file supplies the same bytes again.
            unsafe { libc::madvise(start as *mut _, length as usize, libc::MADV_DONTNEED) };
        }
    }
}

/// Returns the bytes of tables that the loader has patched in this process, because the program or a library is at a
/// random address. Those pages are private, whereas they are shared and mostly never read at a fixed address.
pub fn relocated_bytes() -> u64 {
    let tables = loaded_segments().into_iter().filter(|it| it.kind == libc::PT_GNU_RELRO && it.is_relocated);
    tables.map(|it| it.file_backed.end - it.file_backed.start).sum()
}

struct ElfSegment {
    kind: u32,
    is_writable: bool,
    is_relocated: bool,
    file_backed: Range<u64>,
}

/// Returns the ELF segments of the program and of its shared libraries.
fn loaded_segments() -> Vec<ElfSegment> {
    unsafe extern "C" fn collect(object: *mut libc::dl_phdr_info, _: usize, out: *mut libc::c_void) -> i32 {
        // SAFETY: the loader passes a live description of an object, and `out` is the vector below.
        let (object, out) = unsafe { (&*object, &mut *out.cast::<Vec<ElfSegment>>()) };
        // SAFETY: the description includes the object's program headers.
        let headers = unsafe { std::slice::from_raw_parts(object.dlpi_phdr, object.dlpi_phnum.into()) };
        out.extend(headers.iter().map(|header| {
            let start = object.dlpi_addr + header.p_vaddr;
            ElfSegment {
                kind: header.p_type,
                is_writable: header.p_flags & libc::PF_W != 0,
                is_relocated: object.dlpi_addr != 0,
                file_backed: start..start + header.p_filesz,
            }
        }));
        0
    }
    let mut segments: Vec<ElfSegment> = Vec::new();
    // SAFETY: the callback uses only its arguments, and does not unwind.
    unsafe { libc::dl_iterate_phdr(Some(collect), (&raw mut segments).cast()) };
    segments
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;
    use crate::ALIGN;

    #[test]
    fn a_fault_maps_little_of_the_program() {
        static CONSTANTS: [u8; 4 << 20] = [7; 4 << 20];
        limit_fault_around();
        halve_fault_around();
        let middle = std::hint::black_box(&CONSTANTS[1 << 20..3 << 20]);
        assert_eq!(middle[middle.len() / 2], 7);
        let mut entries = vec![0; middle.len() / ALIGN * 8];
        let first = middle.as_ptr().addr() / ALIGN * 8;
        File::open("/proc/self/pagemap").unwrap().read_exact_at(&mut entries, first as u64).unwrap();
        let present =
            entries.as_chunks().0.iter().filter(|&&entry| u64::from_ne_bytes(entry) >> 63 == 1).count();
        assert!((1..=if maps_single_pages() { 1 } else { 8 }).contains(&present), "{present} pages");
    }
}
