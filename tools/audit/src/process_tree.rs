//! Measures a worker's *process tree*: its process and all its descendants, as `/proc` shows them.
//!
//! The memory cap covers the whole tree, but the kernel keeps a high-water mark only for single processes.
//! The tree's memory is therefore sampled. Unlike a cgroup, sampling can miss a peak that is shorter than its
//! interval.

use std::collections::HashSet;
use std::fs;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Weak};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// No worker has a lower cap, so a smaller tree need not be measured exactly.
const MIN_CAP_BYTES: u64 = 48 << 20;

static PAGE_BYTES: LazyLock<u64> =
    LazyLock::new(|| bytes_in(&read(std::process::id(), "smaps"), "KernelPageSize:"));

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
    // That includes the root process, because `posix_spawn` can return before the kernel has replaced its pages.
    let command_line = read(pid, "cmdline");
    if command_line == read(std::process::id(), "cmdline") {
        return;
    }
    let mut process_tree = descendants(pid);
    process_tree.retain(|&child| {
        let its_line = read(child, "cmdline");
        !its_line.is_empty() && its_line != command_line
    });
    process_tree.push(pid);

    let statuses: Vec<String> = process_tree.iter().map(|&member| read(member, "status")).collect();
    let each = |name| statuses.iter().map(move |status| bytes_in(status, name));
    peak_bytes.fetch_max(each("VmHWM:").max().unwrap_or(0), Ordering::Relaxed);
    let max_text = each("RssFile:").max().unwrap_or(0);
    let all_text: u64 = each("RssFile:").sum();
    let max_data: u64 = each("RssAnon:").chain(each("RssShmem:")).sum();
    // Both proportional sizes and mapped pages take a walk of the page tables, so they are read only if they could
    // raise the peak. The second is far slower, and adds only the code that the processes do not share.
    if max_data + all_text <= peak_bytes.load(Ordering::Relaxed) {
        return;
    }
    let maps: Vec<String> = process_tree.iter().map(|&member| read(member, "smaps_rollup")).collect();
    let total = |name| maps.iter().map(|map| bytes_in(map, name)).sum::<u64>();
    let data = total("Pss_Anon:") + total("Pss_Shmem:");
    peak_bytes.fetch_max(data + max_text, Ordering::Relaxed);
    if data + all_text > MIN_CAP_BYTES.max(peak_bytes.load(Ordering::Relaxed)) {
        peak_bytes.fetch_max(total("Pss_Anon:") + mapped_bytes(&process_tree), Ordering::Relaxed);
    }
}

/// Returns the size of the pages of files and of shared memory that any of these processes has resident.
///
/// They run different parts of one program, so the largest `RssFile` is too little. So is `Pss`, because other workers
/// map the same file. This shares no code with the worker's own measurement, which it checks.
fn mapped_bytes(pids: &[u32]) -> u64 {
    /// In an entry of `pagemap`, these bits say that the page is resident, and is not a private copy.
    const PRESENT_AND_FILE: u64 = 1 << 63 | 1 << 61;
    const ENTRY_BYTES: u64 = 8;
    let page_bytes = *PAGE_BYTES;
    let mut pages = HashSet::new();
    for &pid in pids {
        let Ok(page_table) = fs::File::open(format!("/proc/{pid}/pagemap")) else { continue };
        for mapping in file_mappings(&read(pid, "maps")) {
            let mut entries = vec![0; ((mapping.end - mapping.start) / page_bytes * ENTRY_BYTES) as usize];
            // A process that has ended leaves the entries empty.
            let _ = page_table.read_exact_at(&mut entries, mapping.start / page_bytes * ENTRY_BYTES);
            for (page, &entry) in (mapping.offset / page_bytes..).zip(entries.as_chunks().0) {
                if u64::from_ne_bytes(entry) & PRESENT_AND_FILE == PRESENT_AND_FILE {
                    pages.insert((mapping.file, page));
                }
            }
        }
    }
    pages.len() as u64 * page_bytes
}

struct FileMapping {
    /// The device's major and minor numbers, and the inode.
    file: (u64, u64, u64),
    offset: u64,
    start: u64,
    end: u64,
}

/// Parses `maps`, and joins adjacent parts of a file.
fn file_mappings(maps: &str) -> Vec<FileMapping> {
    let hex = |digits: &str| u64::from_str_radix(digits, 16).ok();
    let parse = |line: &str| {
        let mut fields = line.split_ascii_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        let offset = hex(fields.nth(1)?)?;
        let (major, minor) = fields.next()?.split_once(':')?;
        let inode = fields.next()?.parse().ok().filter(|&inode| inode != 0)?;
        Some(FileMapping {
            file: (hex(major)?, hex(minor)?, inode),
            offset,
            start: hex(start)?,
            end: hex(end)?,
        })
    };
    let mut mappings: Vec<_> = maps.lines().filter_map(parse).collect();
    mappings.dedup_by(|next, last| {
        let is_adjacent = last.file == next.file
            && last.end == next.start
            && last.offset + (last.end - last.start) == next.offset;
        if is_adjacent {
            last.end = next.end;
        }
        is_adjacent
    });
    mappings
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
    fn a_process_that_still_shows_the_pages_of_the_watcher_is_not_measured() {
        // A child cannot be held in that state, but this process looks the same in `/proc`.
        let peak_bytes = AtomicU64::new(0);
        sample(std::process::id(), &peak_bytes);
        assert_eq!(peak_bytes.into_inner(), 0);
    }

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
