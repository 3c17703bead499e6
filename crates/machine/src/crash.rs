//! Restarting this process in place when it crashes, and telling an out-of-memory kill from another SIGKILL.
//!
//! On a fatal signal the handler calls `execve` on the program, with its original arguments and with a
//! note in the environment. That needs no supervisor, allocates nothing, and does not touch the disk that
//! holds the data. The process keeps its id.

use std::ffi::{CString, OsStr, OsString, c_char, c_int};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, io, ptr, thread};

pub const SIGABRT: i32 = libc::SIGABRT;
const FATAL_SIGNALS: [c_int; 5] = [SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];
/// Its value is the signal's number and then the note, as two hexadecimal digits for each byte.
const NOTE_VARIABLE: &str = "TIDEWATER_CRASH_NOTE";
const HEX_DIGITS: &[u8; 16] = b"0123456789abcdef";
/// The handler waits this many milliseconds for the lock, whose holder may be the thread that crashed.
const MAX_LOCK_ATTEMPTS: u32 = 5000;
const REAP_TIMEOUT: Duration = Duration::from_secs(1);

/// The standard mutex is a futex, so `try_lock` is a single atomic operation and safe in a handler.
static RESTART: Mutex<Option<Restart>> = Mutex::new(None);
/// A forked child inherits the handler, and must not become a second worker.
static OWNER_PID: AtomicU32 = AtomicU32::new(0);

/// The arguments of `execve`, built in advance.
struct Restart {
    program: CString,
    /// Each list ends with a null pointer, and points to strings that are never freed.
    arguments: Vec<*const c_char>,
    /// Its first entry is set to `note` by the handler.
    environment: Vec<*const c_char>,
    /// `NAME=value` and a zero byte. While there is none, a crash ends the process as usual.
    note: Option<Vec<u8>>,
}

// SAFETY: the pointers are to leaked strings that nothing changes.
unsafe impl Send for Restart {}

/// The crash after which this process was restarted in place.
pub struct PreviousCrash {
    pub signal: i32,
    pub note: Vec<u8>,
}

/// Installs the handler, which restarts nothing until [`set_note`] is called. Call it before any thread
/// is started.
pub fn restart_on_fatal_signals() -> io::Result<Option<PreviousCrash>> {
    let previous = env::var(NOTE_VARIABLE).ok().and_then(|value| parse_note(&value));
    // SAFETY: there is no other thread yet that could read the environment.
    unsafe { env::remove_var(NOTE_VARIABLE) };
    if previous.is_some() {
        reap_children();
    }
    let assignment = |(name, value): (OsString, OsString)| [name, value].join(OsStr::new("="));
    let mut environment = leak_strings(env::vars_os().map(assignment))?;
    environment.insert(0, ptr::null());
    let restart = Restart {
        program: CString::new(env::current_exe()?.as_os_str().as_bytes())?,
        arguments: leak_strings(env::args_os())?,
        environment,
        note: None,
    };
    *RESTART.lock().expect("nothing panics with the lock") = Some(restart);
    OWNER_PID.store(std::process::id(), Ordering::Relaxed);
    for signal in FATAL_SIGNALS {
        // SAFETY: an all-zero `sigaction` is valid, and the handler makes only async-signal-safe calls.
        // It runs on the alternate stack that Rust gives each thread, so it survives a stack overflow.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            action.sa_sigaction = on_fatal_signal as extern "C" fn(c_int) as usize;
            action.sa_flags = libc::SA_ONSTACK;
            libc::sigaction(signal, &action, ptr::null_mut());
        }
    }
    Ok(previous)
}

/// With a note, a crash restarts the process and hands the note over. With none, it ends the process.
pub fn set_note(note: Option<&[u8]>) {
    let assignment = note.map(|note| {
        let name = format!("{NOTE_VARIABLE}=00").into_bytes();
        name.into_iter().chain(note.iter().flat_map(|&byte| to_hex(byte))).chain([0]).collect()
    });
    let mut restart = RESTART.lock().expect("nothing panics with the lock");
    let old = restart.as_mut().map(|restart| std::mem::replace(&mut restart.note, assignment));
    // Freeing memory can abort, and the handler would then wait for this lock.
    drop(restart);
    drop(old);
}

extern "C" fn on_fatal_signal(signal: c_int) {
    if OWNER_PID.load(Ordering::Relaxed) == std::process::id() {
        restart(signal);
    }
    // SAFETY: both calls are async-signal-safe. The signal ends the process once the handler returns.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// Returns only if the process is not to be restarted, or cannot be.
fn restart(signal: c_int) {
    let locked = (0..MAX_LOCK_ATTEMPTS)
        .find_map(|_| RESTART.try_lock().inspect_err(|_| thread::sleep(Duration::from_millis(1))).ok());
    let Some(mut locked) = locked else { return };
    let Some(Restart { program, arguments, environment, note: Some(note) }) = &mut *locked else { return };
    note[NOTE_VARIABLE.len() + 1..][..2].copy_from_slice(&to_hex(signal as u8));
    environment[0] = note.as_ptr().cast();
    // SAFETY: these calls are async-signal-safe, and both lists are null-terminated lists of C strings.
    // The signal is blocked inside its handler, and the new program would inherit that.
    unsafe {
        let mut nothing: libc::sigset_t = std::mem::zeroed();
        libc::sigemptyset(&mut nothing);
        libc::sigprocmask(libc::SIG_SETMASK, &nothing, ptr::null_mut());
        libc::execve(program.as_ptr(), arguments.as_ptr(), environment.as_ptr());
    }
}

/// Processes that the crashed program had started are still children of this one.
fn reap_children() {
    let children = fs::read_to_string("/proc/thread-self/children").unwrap_or_default();
    for pid in children.split_whitespace().filter_map(|pid| pid.parse().ok()) {
        // SAFETY: a plain system call. A child's id is not reused until it has been reaped.
        unsafe { libc::kill(pid, libc::SIGKILL) };
    }
    let deadline = Instant::now() + REAP_TIMEOUT;
    while Instant::now() < deadline {
        // SAFETY: the status pointer may be null.
        match unsafe { libc::waitpid(-1, ptr::null_mut(), libc::WNOHANG) } {
            ..0 => return,
            0 => thread::sleep(Duration::from_millis(1)),
            _ => {}
        }
    }
}

fn leak_strings(strings: impl Iterator<Item = OsString>) -> io::Result<Vec<*const c_char>> {
    let leak = |string: OsString| Ok(CString::new(string.into_vec())?.into_raw().cast_const());
    strings.map(leak).chain([Ok(ptr::null())]).collect()
}

fn to_hex(byte: u8) -> [u8; 2] {
    [HEX_DIGITS[usize::from(byte >> 4)], HEX_DIGITS[usize::from(byte & 15)]]
}

fn parse_note(value: &str) -> Option<PreviousCrash> {
    let byte_at = |at| u8::from_str_radix(value.get(at..at + 2)?, 16).ok();
    let note = (2..value.len()).step_by(2).map(byte_at).collect::<Option<_>>()?;
    Some(PreviousCrash { signal: byte_at(0)?.into(), note })
}

/// The kernel's counts of out-of-memory kills at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OomCounters {
    /// Changes at each boot of the kernel, when the counts start again.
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
    pub fn show_a_kill_since(&self, earlier: &Self) -> bool {
        let has_risen = match (earlier.in_cgroup, self.in_cgroup) {
            (Some((old_cgroup, before)), Some((cgroup, now))) if old_cgroup == cgroup => now > before,
            _ => self.on_host > earlier.on_host,
        };
        has_risen && !self.boot_id.is_empty() && self.boot_id == earlier.boot_id
    }
}

/// The files that may count this process's cgroup's kills, in either version of cgroups. A container
/// may see its own cgroup at the root of the mount.
fn cgroup_counter_files() -> Vec<PathBuf> {
    let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
    let files = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (mount, file) = match controllers {
            "" => ("/sys/fs/cgroup", "memory.events.local"),
            "memory" => ("/sys/fs/cgroup/memory", "memory.oom_control"),
            _ => return None,
        };
        Some([format!("{mount}{path}/{file}").into(), format!("{mount}/{file}").into()])
    };
    memberships.lines().filter_map(files).flatten().collect()
}

fn read_oom_kills(file: &Path) -> Option<u64> {
    fs::read_to_string(file).ok()?.lines().find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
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
        assert!(counters("a", 6, Some((70, 2))).show_a_kill_since(&earlier), "in the same cgroup");
        assert!(counters("a", 6, Some((71, 0))).show_a_kill_since(&earlier), "in a cgroup that was replaced");
        assert!(!earlier.show_a_kill_since(&earlier), "a plain SIGKILL");
        assert!(!counters("a", 6, Some((70, 1))).show_a_kill_since(&earlier), "a kill in another cgroup");
        assert!(!counters("b", 6, Some((70, 2))).show_a_kill_since(&earlier), "a reboot");
    }
}
