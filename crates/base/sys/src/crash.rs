//! Records a fatal signal for the next process, and distinguishes an out-of-memory kill from any other SIGKILL.

use std::cell::Cell;
use std::ffi::c_int;
use std::fs::{self, File};
use std::os::fd::IntoRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::ptr;
use std::sync::atomic::{AtomicI32, Ordering};

pub const SIGABRT: i32 = libc::SIGABRT;
/// The signals that indicate a crash, as opposed to a request to exit.
pub const FATAL_SIGNALS: [i32; 5] = [SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];
/// A crashed process ends after this long even if its disk hangs.
const WRITE_TIMEOUT_SECONDS: u32 = 2;

static RECORD_FILE: AtomicI32 = AtomicI32::new(-1);

thread_local! {
    static THREAD_TAG: Cell<u8> = const { Cell::new(0) };
}

/// Installs a handler for the fatal signals. Before the process exits, the handler writes two bytes at the start of
/// `file`: the signal's number, and the tag of the thread that received it.
pub fn record_fatal_signals(file: File) {
    RECORD_FILE.store(file.into_raw_fd(), Ordering::Relaxed);
    for signal in FATAL_SIGNALS {
        // SAFETY: an all-zero `sigaction` is valid, and the handler makes only async-signal-safe calls.
        // It runs on the alternate stack that Rust gives each thread, so it survives a stack overflow.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = on_fatal_signal as extern "C" fn(c_int) as usize;
            action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND | libc::SA_NODEFER;
            libc::sigaction(signal, &action, ptr::null_mut());
        }
    }
}

/// Sets the calling thread's tag for [`record_fatal_signals`]. It is zero until then.
pub fn tag_thread(tag: u8) {
    THREAD_TAG.set(tag);
}

extern "C" fn on_fatal_signal(signal: c_int) {
    let record = [signal as u8, THREAD_TAG.get()];
    // SAFETY: all these calls are async-signal-safe, and `record` outlives the write.
    unsafe {
        libc::alarm(WRITE_TIMEOUT_SECONDS);
        libc::pwrite(RECORD_FILE.load(Ordering::Relaxed), record.as_ptr().cast(), record.len(), 0);
        libc::raise(signal);
        // The first process of a container is immune to its own signals.
        libc::_exit(128 + signal);
    }
}

/// The kernel's counts of out-of-memory kills at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OomCounters {
    /// The kernel's boot id. The counts restart from zero when it changes.
    pub boot_id: String,
    pub on_host: u64,
    /// The inode number of this process's memory cgroup, and the kills in it.
    pub in_cgroup: Option<(u64, u64)>,
}

impl OomCounters {
    pub fn read() -> Self {
        Self {
            boot_id: fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default(),
            on_host: read_oom_kills(Path::new("/proc/vmstat")).unwrap_or(0),
            in_cgroup: cgroup_counter_files()
                .into_iter()
                .find_map(|file| Some((fs::metadata(file.parent()?).ok()?.ino(), read_oom_kills(&file)?))),
        }
    }

    /// Whether a process that read `earlier` can have been killed for lack of memory since then.
    ///
    /// The cgroup's own count decides if it is still the same cgroup. Supervisors such as systemd and
    /// Kubernetes make a new one for each start, and then only the host's count is left.
    pub fn has_kill_since(&self, earlier: &Self) -> bool {
        let has_risen = match (earlier.in_cgroup, self.in_cgroup) {
            (Some((old_cgroup, before)), Some((cgroup, now))) if old_cgroup == cgroup => now > before,
            _ => self.on_host > earlier.on_host,
        };
        has_risen && !self.boot_id.is_empty() && self.boot_id == earlier.boot_id
    }
}

/// Returns the files that may count the kills in this process's cgroup, with the most likely one first.
fn cgroup_counter_files() -> Vec<PathBuf> {
    let folders = crate::cgroup::folders(Path::new("/"));
    folders.into_iter().map(|(folder, version)| folder.join(version.oom_counter)).collect()
}

fn read_oom_kills(file: &Path) -> Option<u64> {
    crate::cgroup::field(file, "oom_kill")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counters(boot_id: &str, on_host: u64, in_cgroup: Option<(u64, u64)>) -> OomCounters {
        OomCounters { boot_id: boot_id.into(), on_host, in_cgroup }
    }

    #[test]
    fn only_a_count_that_rose_within_one_boot_shows_a_kill() {
        let earlier = counters("a", 5, Some((70, 1)));
        assert!(counters("a", 6, Some((70, 2))).has_kill_since(&earlier), "in the same cgroup");
        assert!(counters("a", 6, Some((71, 0))).has_kill_since(&earlier), "in a cgroup that was replaced");
        assert!(!earlier.has_kill_since(&earlier), "a plain SIGKILL");
        assert!(!counters("a", 6, Some((70, 1))).has_kill_since(&earlier), "a kill in another cgroup");
        assert!(!counters("b", 6, Some((70, 2))).has_kill_since(&earlier), "a reboot");
    }
}
