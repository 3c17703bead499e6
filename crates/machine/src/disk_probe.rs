//! Measuring a disk's speed in a few tenths of a second.
//!
//! Requests start small and double, so that a very slow disk is not kept busy for long.

use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use crate::{ALIGN, DirectFile, HUGE_PAGE, Pages, Read, read_together};

const MAX_WRITTEN_BYTES: u64 = 16 << 20;
const MAX_WRITE_TIME: Duration = Duration::from_millis(100);
const FIRST_WRITE_BYTES: usize = 256 << 10;
const MAX_READS: usize = 1024;
const MAX_READ_TIME: Duration = Duration::from_millis(200);
const FIRST_READ_BATCH: usize = 4;
const MAX_READ_BATCH: usize = 64;
/// Consecutive reads are this many pages apart, so that the kernel cannot join them. It is a prime.
const READ_STRIDE: u64 = 7919;

#[derive(Clone, Copy, Debug)]
pub struct DiskSpeed {
    pub written_bytes_per_s: u64,
    pub reads_per_s: u64,
}

/// Writes a file at this path as a spill is written, and reads it as a transfer is read. It leaves no file.
pub fn measure_disk_speed(path: &Path) -> io::Result<DiskSpeed> {
    let file = DirectFile::create(path)?;
    std::fs::remove_file(path)?;
    let mut buffer = Pages::sparse_huge(HUGE_PAGE);
    // Some disks do not store zeros.
    for (number, word) in (1u64..).zip(buffer.words_mut()) {
        *word = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64;
    }

    let started = Instant::now();
    let mut written = 0;
    let mut size = FIRST_WRITE_BYTES;
    while written == 0 || (written < MAX_WRITTEN_BYTES && started.elapsed() < MAX_WRITE_TIME) {
        file.write(written, &buffer[..size])?;
        written += size as u64;
        size = (2 * size).min(HUGE_PAGE);
    }
    let written_bytes_per_s = (written as f64 / started.elapsed().as_secs_f64()) as u64;
    Ok(DiskSpeed { written_bytes_per_s, reads_per_s: measure_reads(&file, written, &mut buffer)? })
}

fn measure_reads(file: &DirectFile, file_bytes: u64, buffer: &mut [u8]) -> io::Result<u64> {
    let page_bytes = ALIGN as u64;
    let started = Instant::now();
    let mut done = 0;
    let mut batch = FIRST_READ_BATCH;
    while done == 0 || (done < MAX_READS && started.elapsed() < MAX_READ_TIME) {
        let offsets = (done as u64..).map(|number| number * READ_STRIDE * page_bytes % file_bytes);
        let places = offsets.zip(buffer.chunks_mut(ALIGN)).take(batch);
        let mut reads: Vec<_> = places
            .map(|(offset, buffer)| Read { file, bytes: offset..offset + page_bytes, buffer })
            .collect();
        read_together(&mut reads).into_iter().try_for_each(|outcome| outcome.map(drop))?;
        done += batch;
        batch = (2 * batch).min(MAX_READ_BATCH);
    }
    Ok((done as f64 / started.elapsed().as_secs_f64()) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_probe_gives_speeds_and_leaves_no_file() {
        let folder = tempfile::tempdir().unwrap();
        let speed = measure_disk_speed(&folder.path().join("probe")).unwrap();
        assert!(speed.written_bytes_per_s > 0);
        assert_eq!(std::fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
