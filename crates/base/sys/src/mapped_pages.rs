//! The resident pages that several processes map from files, with each page counted once.
//!
//! A worker and its executors run different parts of one program, so the largest `RssFile` is too little and the sum is
//! too much. `Pss` is too little as well, because other workers and clients map the same file. Only the page tables
//! give the answer.

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::os::unix::fs::FileExt;

const ENTRY_BYTES: usize = size_of::<u64>();
const ENTRIES_PER_READ: usize = 2048;
/// In an entry of `pagemap`, these bits say that the page is resident, and is not a private copy.
const PRESENT_AND_FILE: u64 = 1 << 63 | 1 << 61;

/// A set of pages of programs, libraries and shared memory. Each file has one bit for each of its pages.
#[derive(Default)]
pub struct MappedPages(HashMap<FileId, Vec<u64>>);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct FileId {
    device: (u64, u64),
    inode: u64,
}

/// Consecutive pages of a file, at consecutive addresses.
struct FileMapping {
    file: FileId,
    offset: u64,
    addresses: Range<u64>,
}

impl MappedPages {
    /// Adds the pages that a process has resident. It fails if the process has exited, or in a sandbox that hides them.
    pub fn add(&mut self, pid: u32) -> io::Result<()> {
        let page_table = File::open(format!("/proc/{pid}/pagemap"))?;
        let page_bytes = page_bytes();
        let mut buffer = vec![0; ENTRIES_PER_READ * ENTRY_BYTES];
        for FileMapping { file, offset, addresses } in file_mappings(pid)? {
            let pages = ((addresses.end - addresses.start) / page_bytes) as usize;
            let first_in_memory = (addresses.start / page_bytes) as usize;
            let first_in_file = (offset / page_bytes) as usize;
            let bits = self.0.entry(file).or_default();
            bits.resize(bits.len().max((first_in_file + pages).div_ceil(64)), 0);
            for done in (0..pages).step_by(ENTRIES_PER_READ) {
                let entries = &mut buffer[..ENTRIES_PER_READ.min(pages - done) * ENTRY_BYTES];
                page_table.read_exact_at(entries, ((first_in_memory + done) * ENTRY_BYTES) as u64)?;
                for (page, &entry) in (first_in_file + done..).zip(entries.as_chunks().0) {
                    let is_counted = u64::from_ne_bytes(entry) & PRESENT_AND_FILE == PRESENT_AND_FILE;
                    bits[page / 64] |= u64::from(is_counted) << (page % 64);
                }
            }
        }
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.0.values().flatten().map(|word| u64::from(word.count_ones())).sum::<u64>() * page_bytes()
    }
}

fn page_bytes() -> u64 {
    // SAFETY: `sysconf` only returns a number.
    unsafe { libc::sysconf(libc::_SC_PAGESIZE) as u64 }
}

/// Adjacent mappings are joined, because [`crate::process::limit_fault_around`] may cut the program into thousands.
fn file_mappings(pid: u32) -> io::Result<Vec<FileMapping>> {
    let mut mappings: Vec<FileMapping> = Vec::new();
    for line in BufReader::new(File::open(format!("/proc/{pid}/maps"))?).split(b'\n') {
        let Some(next) = FileMapping::parse(&String::from_utf8_lossy(&line?)) else { continue };
        match mappings.last_mut() {
            Some(last) if last.is_continued_by(&next) => last.addresses.end = next.addresses.end,
            _ => mappings.push(next),
        }
    }
    Ok(mappings)
}

impl FileMapping {
    /// Parses a line of `maps`. Returns `None` for anonymous memory.
    fn parse(line: &str) -> Option<Self> {
        let hex = |digits: &str| u64::from_str_radix(digits, 16).ok();
        let mut fields = line.split_ascii_whitespace();
        let (start, end) = fields.next()?.split_once('-')?;
        let offset = hex(fields.nth(1)?)?;
        let (major, minor) = fields.next()?.split_once(':')?;
        let inode = fields.next()?.parse().ok().filter(|&inode| inode != 0)?;
        let file = FileId { device: (hex(major)?, hex(minor)?), inode };
        Some(Self { file, offset, addresses: hex(start)?..hex(end)? })
    }

    fn is_continued_by(&self, next: &Self) -> bool {
        self.file == next.file
            && self.addresses.end == next.addresses.start
            && self.offset + (self.addresses.end - self.addresses.start) == next.offset
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;
    use std::process::{Command, Stdio};

    use super::*;

    fn bytes_of(pids: &[u32]) -> u64 {
        let mut pages = MappedPages::default();
        pids.iter().for_each(|&pid| pages.add(pid).unwrap());
        pages.bytes()
    }

    #[test]
    fn pages_that_two_processes_share_count_once_and_the_others_add_up() {
        let mut shell = Command::new("sh");
        shell.args(["-c", "echo; read line"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut shell = shell.spawn().unwrap();
        shell.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        let own = std::process::id();
        // Other tests map and unmap pages of this process, so one set is measured before and after each addition.
        let mut pages = MappedPages::default();
        pages.add(own).unwrap();
        let alone = pages.bytes();
        pages.add(shell.id()).unwrap();
        let added = pages.bytes() - alone;
        // Both map the C library, and only the shell maps its own program.
        assert!(0 < added && added < bytes_of(&[shell.id()]), "{added} bytes");
        shell.wait().unwrap();
    }
}
