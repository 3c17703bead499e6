//! Many small reads at once.
//!
//! A range of a run is some tens of kibibytes from each of many spills. Read one by one, each costs a
//! sleep and a wake-up, and the disk sees one request at a time. Through `io_uring` they go down
//! together and wake the thread once. Where the kernel refuses that, they are read one by one.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode, types};

use crate::{DirectFile, align_down};

const DEPTH: usize = 64;

thread_local! {
    static RING: RefCell<Option<IoUring>> =
        RefCell::new(IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(DEPTH as u32).ok());
}

/// What [`DirectFile::read`] takes.
pub struct Read<'a> {
    pub file: &'a DirectFile,
    pub bytes: Range<u64>,
    pub buffer: &'a mut [u8],
}

/// Does each read as [`DirectFile::read`] would, and gives their outcomes in order.
pub fn read_together(reads: &mut [Read]) -> Vec<io::Result<Range<usize>>> {
    let mut filled = vec![0; reads.len()];
    RING.with_borrow_mut(|ring| {
        let Some(ring) = ring.as_mut().filter(|_| reads.len() > 1) else { return };
        reads
            .chunks_mut(DEPTH)
            .zip(filled.chunks_mut(DEPTH))
            .for_each(|(reads, filled)| submit(ring, reads, filled));
    });
    let outcome = |(read, filled): (&mut Read, usize)| match DirectFile::place_of(&read.bytes) {
        place if place.end <= filled => Ok(place),
        // A short or failed read is tried again in the plain way, which says what is wrong.
        _ => read.file.read(read.bytes.clone(), read.buffer),
    };
    reads.iter_mut().zip(filled).map(outcome).collect()
}

/// Notes in `filled` how many bytes each read gave.
fn submit(ring: &mut IoUring, reads: &mut [Read], filled: &mut [usize]) {
    for (number, read) in (0..).zip(reads.iter_mut()) {
        let buffer = &mut read.buffer[..DirectFile::room_for(&read.bytes)];
        let entry = opcode::Read::new(
            types::Fd(read.file.file().as_raw_fd()),
            buffer.as_mut_ptr(),
            buffer.len() as u32,
        );
        // SAFETY: the buffer and the file stay borrowed until the loop below has seen every read end.
        let pushed = unsafe {
            ring.submission().push(&entry.offset(align_down(read.bytes.start)).build().user_data(number))
        };
        pushed.expect("no more reads than the ring is deep");
    }
    let mut pending = reads.len();
    while pending > 0 {
        if let Err(error) = ring.submit_and_wait(pending) {
            // Returning would free buffers that the kernel may still write to.
            assert!(
                matches!(error.raw_os_error(), Some(libc::EINTR | libc::EAGAIN | libc::EBUSY)),
                "io_uring: {error}"
            );
        }
        for ended in ring.completion() {
            filled[ended.user_data() as usize] = ended.result().max(0) as usize;
            pending -= 1;
        }
    }
}
