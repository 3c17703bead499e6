//! Measures a worker's *process tree*: its process and all its descendants, as `/proc` shows them.
//!
//! The memory cap covers the whole tree, but the kernel keeps a high-water mark only for single processes.
//! The tree's memory is therefore sampled. Unlike a cgroup, sampling can miss a peak that is shorter than its
//! interval.

use std::fs;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);

/// Lists the descendants of a process. Each comes before its own children.
pub fn descendants(pid: u32) -> Vec<u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let lists = threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok());
    let lists: Vec<String> = lists.collect();
    let children = lists.iter().flat_map(|list| list.split_whitespace()).filter_map(|id| id.parse().ok());
    children.flat_map(|child| std::iter::once(child).chain(descendants(child))).collect()
}

/// Returns whether any thread of the process is left. The main thread shows as a zombie while others still
/// hold its files.
pub fn is_alive(pid: u32) -> bool {
    let has_ended = |status: &str| status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    fs::read_to_string(format!("/proc/{pid}/status")).is_ok_and(|status| !has_ended(&status))
}

/// Samples the memory of a process tree until this is dropped, or the root process ends.
pub struct MemoryWatch {
    pid: u32,
    peak_bytes: Arc<AtomicU64>,
    sampler: JoinHandle<()>,
}

impl MemoryWatch {
    pub fn start(pid: u32) -> Self {
        let peak_bytes = Arc::new(AtomicU64::new(0));
        let shared_peak = Arc::downgrade(&peak_bytes);
        let sampler = thread::spawn(move || {
            while let Some(peak_bytes) = Weak::upgrade(&shared_peak).filter(|_| is_alive(pid)) {
                sample(pid, &peak_bytes);
                thread::sleep(SAMPLE_INTERVAL);
            }
        });
        Self { pid, peak_bytes, sampler }
    }

    pub fn has_ended(&self) -> bool {
        self.sampler.is_finished()
    }

    /// Returns the largest sample, which is never below the root process's `VmHWM`.
    pub fn peak_bytes(&self) -> u64 {
        if !self.has_ended() {
            sample(self.pid, &self.peak_bytes);
        }
        self.peak_bytes.load(Ordering::Relaxed)
    }
}

/// Raises `peak_bytes` to the tree's current memory. Shared pages and program text count once.
fn sample(pid: u32, peak_bytes: &AtomicU64) {
    // Until a new child has executed its program, it shows its parent's command line and all its parent's pages.
    let command_line = read(pid, "cmdline");
    let mut process_tree = descendants(pid);
    process_tree.retain(|&child| {
        let its_line = read(child, "cmdline");
        !its_line.is_empty() && its_line != command_line
    });
    process_tree.push(pid);

    let statuses: Vec<String> = process_tree.iter().map(|&member| read(member, "status")).collect();
    let each = |name| statuses.iter().map(move |status| bytes_in(status, name));
    peak_bytes.fetch_max(each("VmHWM:").max().unwrap_or(0), Ordering::Relaxed);
    let text = each("RssFile:").max().unwrap_or(0);
    let upper_bound = text + each("RssAnon:").chain(each("RssShmem:")).sum::<u64>();
    // Reading proportional sizes walks the page tables, so it is done only if they could raise the peak.
    if upper_bound > peak_bytes.load(Ordering::Relaxed) {
        let maps = process_tree.iter().map(|&member| read(member, "smaps_rollup"));
        let data: u64 = maps.map(|map| bytes_in(&map, "Pss_Anon:") + bytes_in(&map, "Pss_Shmem:")).sum();
        peak_bytes.fetch_max(text + data, Ordering::Relaxed);
    }
}

/// Returns an empty string if the process has ended.
fn read(pid: u32, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default()).into_owned()
}

fn bytes_in(text: &str, name: &str) -> u64 {
    let field = text.lines().find_map(|line| line.strip_prefix(name));
    field.and_then(|field| field.split_whitespace().next()?.parse::<u64>().ok()).unwrap_or(0) << 10
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn the_memory_of_children_is_added_up() {
        // Each `dd` fills a buffer of 40 MiB, and then waits on a pipe that nobody reads.
        let script = "dd if=/dev/zero bs=40M count=1 & dd if=/dev/zero bs=40M count=1; wait";
        let mut shell = Command::new("sh").args(["-c", script]).stdout(Stdio::piped()).spawn().unwrap();
        let watch = MemoryWatch::start(shell.id());
        let is_seen = crate::wait_until(Duration::from_secs(60), || watch.peak_bytes() >= 80 << 20);
        drop(shell.stdout.take());
        shell.wait().unwrap();
        assert!(is_seen && watch.peak_bytes() < 100 << 20, "{} bytes", watch.peak_bytes());
    }
}
