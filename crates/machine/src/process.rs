//! The process as the kernel sees it.

/// Sets the allocator up for a worker. Call it before any thread is started.
///
/// Left alone, glibc keeps freed memory in an arena per thread, and raises its thresholds as it goes.
/// It may keep an eighth of a task's memory in each. Giving pages back interrupts every core that the
/// process runs on, so a large worker should do it seldom.
pub fn tame_allocator(slots: u32, task_bytes: usize) {
    let kept = (task_bytes / 8).clamp(4 << 20, 64 << 20) as i32;
    #[cfg(target_env = "gnu")]
    // SAFETY: `mallopt` only sets parameters.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, slots as i32);
        libc::mallopt(libc::M_MMAP_THRESHOLD, kept / 2);
        libc::mallopt(libc::M_TRIM_THRESHOLD, kept);
        if slots > 1 {
            // Or an arena grows a few pages at a time, and each time stops every task that maps memory.
            libc::mallopt(libc::M_TOP_PAD, kept / 2);
        }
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

/// Raises the calling thread's priority, where the process may. Threads that it starts do not inherit this.
///
/// A leader needs a good part of a core, which a fair share is not when many workers have one machine.
pub fn take_precedence() {
    // SAFETY: plain system calls on the calling thread. A refusal is harmless.
    unsafe {
        let policy = libc::sched_getscheduler(0) | libc::SCHED_RESET_ON_FORK;
        if libc::sched_setscheduler(0, policy, &std::mem::zeroed()) == 0 {
            libc::setpriority(libc::PRIO_PROCESS, libc::gettid() as libc::id_t, -20);
        }
    }
}

/// The memory that this process has resident, and the most that it has had.
pub struct Resident {
    pub now_bytes: u64,
    pub peak_bytes: u64,
}

pub fn resident() -> Resident {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let bytes = |name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name));
        line.and_then(|line| line.trim().trim_end_matches(" kB").parse::<u64>().ok()).unwrap_or(0) << 10
    };
    Resident { now_bytes: bytes("VmRSS:"), peak_bytes: bytes("VmHWM:") }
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

/// Unmaps the pages of code and constants that have been used so far. They stay in the page cache,
/// and those that are needed again come back for the price of a minor fault.
///
/// The kernel maps 64 KiB around each fault and never takes any back, so without this a worker's
/// resident size counts all the code of every stage that it has ever run.
pub fn release_program_text() {
    unsafe extern "C" fn release(object: *mut libc::dl_phdr_info, _: usize, _: *mut libc::c_void) -> i32 {
        // SAFETY: the loader passes a live description of a loaded object, with its headers.
        let (base, headers) = unsafe {
            (
                (*object).dlpi_addr,
                std::slice::from_raw_parts((*object).dlpi_phdr, (*object).dlpi_phnum.into()),
            )
        };
        for segment in headers.iter().filter(|it| it.p_type == libc::PT_LOAD && it.p_flags & libc::PF_W == 0)
        {
            let start = crate::align_up(base + segment.p_vaddr);
            let length = crate::align_down(base + segment.p_vaddr + segment.p_filesz).saturating_sub(start);
            // SAFETY: these pages were never writable, so the file gives the same bytes again.
            unsafe { libc::madvise(start as *mut _, length as usize, libc::MADV_DONTNEED) };
        }
        0
    }
    // SAFETY: the callback uses only what it is given, and does not unwind.
    unsafe { libc::dl_iterate_phdr(Some(release), std::ptr::null_mut()) };
}
