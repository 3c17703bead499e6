//! The process as the kernel sees it.

/// Sets the allocator up for a worker. Call it before any thread is started.
///
/// Left alone, glibc keeps freed memory in an arena per thread, and raises its thresholds as it goes.
pub fn tame_allocator(slots: u32) {
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` only sets parameters.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, slots as i32);
        libc::mallopt(libc::M_MMAP_THRESHOLD, 2 << 20);
        libc::mallopt(libc::M_TRIM_THRESHOLD, 4 << 20);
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
pub fn yield_to_control() {
    // SAFETY: plain system calls on the calling thread. A refusal is harmless.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, libc::gettid() as libc::id_t, 10) };
}

/// The most memory that this process has had resident, in bytes.
pub fn peak_rss_bytes() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    line.and_then(|line| line.trim().trim_end_matches(" kB").parse::<u64>().ok()).unwrap_or(0) << 10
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
