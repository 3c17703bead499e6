//! Resource limits, scheduling priorities and usage statistics of processes.

use std::fs::{File, TryLockError};
use std::io;
use std::ops::Range;
use std::sync::Once;
use std::time::{Duration, Instant};

use crate::{align_down, align_up};

/// How much the kernel maps around a page fault in a file that is cached in single pages.
const FAULT_AROUND_BYTES: u64 = 64 << 10;

/// Configures the C allocator. Call it before any thread is started.
///
/// By default, glibc keeps freed memory in one arena for each thread, and raises its thresholds over time. This
/// limits it to `arenas` arenas, each of which may keep `retained_bytes` of free memory at its top.
pub fn configure_allocator(arenas: u32, retained_bytes: usize) {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` only sets parameters.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, arenas as i32);
        libc::mallopt(libc::M_MMAP_THRESHOLD, (retained_bytes / 2) as i32);
        libc::mallopt(libc::M_TRIM_THRESHOLD, retained_bytes as i32);
    }
}

/// Gives the allocator's free pages back to the kernel.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: `malloc_trim` touches no live allocation.
    unsafe {
        libc::malloc_trim(0)
    };
}

/// Lowers the calling thread's priority, so that heartbeats never wait behind it.
pub fn lower_thread_priority() {
    // SAFETY: plain system calls on the calling thread. A refusal is harmless.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, libc::gettid() as libc::id_t, 10) };
}

/// Raises the calling thread's priority, if the process is allowed to. New threads do not inherit the priority.
///
/// A leader needs a large part of a core. Its fair share is smaller than that when many workers share one machine.
pub fn raise_thread_priority() {
    // SAFETY: plain system calls on the calling thread. A refusal is harmless.
    unsafe {
        let policy = libc::sched_getscheduler(0) | libc::SCHED_RESET_ON_FORK;
        if libc::sched_setscheduler(0, policy, &std::mem::zeroed()) == 0 {
            libc::setpriority(libc::PRIO_PROCESS, libc::gettid() as libc::id_t, -20);
        }
    }
}

/// The resident memory of a process, in bytes.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResidentMemory {
    /// Heap, stacks and other private memory.
    pub anonymous: u64,
    /// Pages of [`crate::SharedMemory`].
    pub shared: u64,
    /// Program text and constants.
    pub file: u64,
    /// The highest sum of the other three fields so far.
    pub peak: u64,
}

impl ResidentMemory {
    /// Returns zeros if the process has exited.
    pub fn of(pid: u32) -> Self {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
        let bytes = |name| {
            let line = status.lines().find_map(|line| line.strip_prefix(name));
            line.and_then(|line| line.trim().trim_end_matches(" kB").parse::<u64>().ok()).unwrap_or(0) << 10
        };
        Self {
            anonymous: bytes("RssAnon:"),
            shared: bytes("RssShmem:"),
            file: bytes("RssFile:"),
            peak: bytes("VmHWM:"),
        }
    }

    pub fn total(&self) -> u64 {
        self.anonymous + self.shared + self.file
    }
}

/// The processor time that all threads of a process have used.
pub fn cpu_time(pid: u32) -> io::Result<Duration> {
    let mut clock = 0;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: both calls are given pointers to live values of the right types.
    unsafe {
        match libc::clock_getcpuclockid(pid as libc::pid_t, &mut clock) {
            0 if libc::clock_gettime(clock, &mut time) == 0 => {}
            0 => return Err(io::Error::last_os_error()),
            code => return Err(io::Error::from_raw_os_error(code)),
        }
    }
    Ok(Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// The time for which a process's main thread has run or has waited for a core.
pub fn runnable_time(pid: u32) -> io::Result<Duration> {
    scheduler_times(&format!("/proc/{pid}/schedstat")).map(|(running, waiting)| running + waiting)
}

/// The time for which the calling thread has waited for a core. It is zero if the kernel does not count it.
pub fn run_queue_time() -> Duration {
    scheduler_times("/proc/thread-self/schedstat").map_or(Duration::ZERO, |(_, waiting)| waiting)
}

fn scheduler_times(path: &str) -> io::Result<(Duration, Duration)> {
    let statistics = std::fs::read_to_string(path)?;
    let mut times = statistics.split_whitespace().map(|field| field.parse().map(Duration::from_nanos).ok());
    times.next().flatten().zip(times.next().flatten()).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// Limits this process's private, writable mappings: its heap, its threads' stacks and its
/// [`crate::PageBuffer`]. An allocation that would pass the limit fails, so the kernel enforces it on C code
/// and on a fragmented heap alike. Pages count from when they are mapped, touched or not.
pub fn limit_private_memory(bytes: u64) -> io::Result<()> {
    set_soft_limit(libc::RLIMIT_DATA as _, bytes)
}

/// Limits the main thread's stack, which [`limit_private_memory`] leaves out.
pub fn limit_main_stack(bytes: u64) -> io::Result<()> {
    set_soft_limit(libc::RLIMIT_STACK as _, bytes)
}

/// An operator's hard limit is never raised.
fn set_soft_limit(resource: i32, value: u64) -> io::Result<()> {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls are given a pointer to a live `rlimit`.
    let failed = unsafe {
        libc::getrlimit(resource as _, &mut limit) != 0 || {
            limit.rlim_cur = value.min(limit.rlim_max);
            libc::setrlimit(resource as _, &limit) != 0
        }
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Configures this process as a child that only its parent manages, and that is cheap to lose.
///
/// The kernel kills it when the thread that spawned it exits, and the out-of-memory killer chooses it first. It
/// writes no core dump. It ignores the signals that stop a whole process group, because the parent may need it to
/// finish its work first.
pub(crate) fn configure_as_child(name: &std::ffi::CStr) -> io::Result<()> {
    // SAFETY: plain system calls on the calling process, and `name` is a valid C string.
    unsafe {
        if libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) != 0 {
            return Err(io::Error::last_os_error());
        }
        libc::prctl(libc::PR_SET_NAME, name.as_ptr());
        for signal in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
            libc::signal(signal, libc::SIG_IGN);
        }
    }
    // Some sandboxes refuse this, and the limits that matter do not depend on it.
    let _ = std::fs::write("/proc/self/oom_score_adj", "1000");
    set_soft_limit(libc::RLIMIT_CORE as _, 0)
}

pub fn open_file_limit() -> usize {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: the call is given a pointer to a live `rlimit`. If it fails, the limit counts as zero.
    unsafe { libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) };
    limit.rlim_cur as usize
}

/// Makes a write beyond the limit on a file's size (`ulimit -f`) fail like one to a full disk. By default the kernel
/// ends the process. Child processes inherit this.
pub fn ignore_file_size_signal() {
    // SAFETY: a plain system call, which installs no handler.
    unsafe { libc::signal(libc::SIGXFSZ, libc::SIG_IGN) };
}

/// Raises the limit on open files as far as is allowed. A leader has two sockets for each worker.
pub fn raise_open_file_limit() {
    let mut limit = libc::rlimit { rlim_cur: 0, rlim_max: 0 };
    // SAFETY: both calls are given a pointer to a live `rlimit`. A refusal is harmless.
    unsafe {
        if libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit) == 0 {
            limit.rlim_cur = limit.rlim_max;
            libc::setrlimit(libc::RLIMIT_NOFILE, &limit);
        }
    }
}

/// Keeps a page fault in the program's code or constants from mapping more than `FAULT_AROUND_BYTES`. Call it first
/// in a process that has a memory cap.
///
/// Since Linux 6.18, a fault maps the whole folio of the page cache, which has up to 2 MiB if the program was recently
/// copied or read. The kernel never maps past the end of a mapping, so this cuts the program into small mappings. Every
/// second one gets a different flag, or the kernel would merge them again. See `journal/large-folios.md`.
pub fn limit_fault_around() {
    let _turn = wait_for_turn_to_split();
    for segment in loaded_segments().iter().filter(|segment| segment.kind == libc::PT_LOAD) {
        split_mapping(segment, FAULT_AROUND_BYTES, libc::MADV_NOHUGEPAGE);
    }
    release_program_text();
}

/// Halves what a page fault maps after [`limit_fault_around`], for the rest of the process's life. Less of the code that
/// never runs is then resident, but the process has twice as many mappings, and takes more faults.
pub fn halve_fault_around() {
    static HALVED: Once = Once::new();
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

/// Gives the `advice` for every second piece of the segment.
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
/// The kernel maps 64 KiB around each fault, and unmaps nothing while the machine has free memory. A process's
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
