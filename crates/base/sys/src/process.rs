//! Resource limits, scheduling priorities and usage statistics of processes.

use std::io;
use std::time::Duration;

pub use crate::program_text::{
    halve_fault_around, limit_fault_around, maps_single_pages, release_program_text, relocated_bytes,
};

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
        let bytes = sizes_of(pid);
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

/// Reads a process's status, and looks sizes up in it. They are zero if it has exited.
fn sizes_of(pid: u32) -> impl Fn(&str) -> u64 {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    move |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        line.and_then(|line| line.trim().trim_end_matches(" kB").parse::<u64>().ok()).unwrap_or(0) << 10
    }
}

/// The bytes of a process that count against [`limit_private_memory`].
pub fn private_memory(pid: u32) -> u64 {
    sizes_of(pid)("VmData:")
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
