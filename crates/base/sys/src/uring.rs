//! Batches of small reads through `io_uring`.
//!
//! Reading one range of a run takes some tens of KiB from each of many spills. With `pread`, every read costs a
//! sleep and a wake-up, and the disk sees one request at a time. With `io_uring`, the reads are submitted together
//! and the thread wakes once. If the kernel refuses to create a ring or to accept reads through it, this module
//! falls back to `pread` and logs one warning.

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Once;

use io_uring::{IoUring, cqueue, opcode, types};

use crate::disk_meter::metered;
use crate::{DirectFile, align_down};

const QUEUE_DEPTH: usize = 64;

thread_local! {
    static RING: RefCell<Option<IoUring>> = RefCell::new(open_ring().inspect_err(log_fallback).ok());
}

/// Opens a ring and passes one empty operation through it, because a seccomp filter may allow
/// `io_uring_setup` and still deny `io_uring_enter`.
fn open_ring() -> io::Result<IoUring> {
    let mut ring =
        IoUring::builder().setup_single_issuer().setup_defer_taskrun().build(QUEUE_DEPTH as u32)?;
    // SAFETY: the operation refers to no buffer and no file.
    unsafe { ring.submission().push(&opcode::Nop::new().build()) }.expect("an empty queue");
    complete(&mut ring, 1, |_| {})?;
    Ok(ring)
}

/// Logs now, rather than in the middle of the first large job, if `io_uring` cannot be used.
pub fn check_io_uring() {
    if let Err(error) = open_ring() {
        log_fallback(&error);
    }
}

fn log_fallback(error: &io::Error) {
    static LOGGED: Once = Once::new();
    LOGGED.call_once(|| {
        tracing::warn!(%error, "io_uring is unavailable, so spilled data is read with pread, which is slower");
    });
}

/// The arguments of one [`DirectFile::read`].
pub struct DirectRead<'a> {
    pub file: &'a DirectFile,
    pub bytes: Range<u64>,
    pub buffer: &'a mut [u8],
}

/// Performs each read as [`DirectFile::read`] would, and returns the results in order.
pub fn read_batch(reads: &mut [DirectRead]) -> Vec<io::Result<Range<usize>>> {
    let mut filled = vec![0; reads.len()];
    RING.with_borrow_mut(|slot| {
        let Some(ring) = slot.as_mut().filter(|_| reads.len() > 1) else { return };
        let mut batches = reads.chunks_mut(QUEUE_DEPTH).zip(filled.chunks_mut(QUEUE_DEPTH));
        if let Err(error) = batches.try_for_each(|(reads, filled)| submit(ring, reads, filled)) {
            log_fallback(&error);
            // Its queue still points at these buffers, so it must never be entered again.
            *slot = None;
        }
    });
    let outcome = |(read, filled): (&mut DirectRead, usize)| match DirectFile::position_in_buffer(&read.bytes)
    {
        position if position.end <= filled => Ok(position),
        // A short or failed read is repeated with `pread`, which either completes it or reports the error.
        _ => read.file.read(read.bytes.clone(), read.buffer),
    };
    reads.iter_mut().zip(filled).map(outcome).collect()
}

/// Submits the reads, and stores in `filled` how many bytes each returned. After an error, the ring must be
/// dropped.
fn submit(ring: &mut IoUring, reads: &mut [DirectRead], filled: &mut [usize]) -> io::Result<()> {
    for (number, read) in (0..).zip(reads.iter_mut()) {
        let buffer = &mut read.buffer[..DirectFile::buffer_len_for(&read.bytes)];
        let entry = opcode::Read::new(
            types::Fd(read.file.file().as_raw_fd()),
            buffer.as_mut_ptr(),
            buffer.len() as u32,
        );
        // SAFETY: the buffer and the file stay borrowed until `complete` returns. By then each read
        // has ended, or was never seen by the kernel and goes with the ring.
        let pushed = unsafe {
            ring.submission().push(&entry.offset(align_down(read.bytes.start)).build().user_data(number))
        };
        pushed.expect("no more reads than the ring is deep");
    }
    let bytes = reads.iter().map(|read| DirectFile::buffer_len_for(&read.bytes)).sum();
    let on_end = |ended: cqueue::Entry| filled[ended.user_data() as usize] = ended.result().max(0) as usize;
    metered(bytes, || complete(ring, reads.len(), on_end))
}

/// Submits the `pending` operations that are queued, and waits for them. It returns an error only when
/// none is in flight, because the kernel may write to the buffer of one that is.
fn complete(ring: &mut IoUring, mut pending: usize, mut on_end: impl FnMut(cqueue::Entry)) -> io::Result<()> {
    while pending > 0 {
        let entered = ring.submit_and_wait(pending);
        let pending_before = pending;
        for ended in ring.completion() {
            on_end(ended);
            pending -= 1;
        }
        let is_idle = ring.submission().len() == pending;
        if is_idle && pending == pending_before {
            return Err(entered.err().unwrap_or_else(|| io::Error::other("io_uring_enter accepted nothing")));
        }
        if let Err(error) = entered {
            let is_transient = matches!(error.raw_os_error(), Some(libc::EINTR | libc::EAGAIN | libc::EBUSY));
            assert!(is_idle || is_transient, "io_uring failed with reads in flight: {error}");
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    use super::*;
    use crate::{ALIGN, PageBuffer};

    /// Makes one system call fail on the calling thread.
    fn deny(syscall: i64, errno: i32) {
        let rules = [(syscall, Vec::new())].into();
        let architecture = std::env::consts::ARCH.try_into().unwrap();
        let filter =
            SeccompFilter::new(rules, SeccompAction::Allow, SeccompAction::Errno(errno as u32), architecture);
        seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
    }

    fn check_reads(file: &DirectFile, contents: &[u8]) {
        let mut pages = PageBuffer::new(contents.len());
        let mut reads = Vec::new();
        for (start, buffer) in (7..).step_by(ALIGN).zip(pages.chunks_mut(ALIGN)) {
            reads.push(DirectRead { file, bytes: start..start + 100, buffer });
        }
        for (position, read) in read_batch(&mut reads).into_iter().zip(&reads) {
            assert_eq!(
                read.buffer[position.unwrap()],
                contents[read.bytes.start as usize..read.bytes.end as usize]
            );
        }
    }

    #[test]
    fn reads_succeed_whichever_call_a_seccomp_filter_denies() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let contents: Vec<u8> = (0..2 * QUEUE_DEPTH * ALIGN).map(|n| (n % 251) as u8).collect();
        std::fs::write(&path, &contents).unwrap();
        let file = DirectFile::open(&path).unwrap();
        for syscall in [libc::SYS_io_uring_setup, libc::SYS_io_uring_enter] {
            // EAGAIN looks transient, and 0 looks like success, so either could be retried forever.
            for errno in [libc::EPERM, libc::ENOSYS, libc::EAGAIN, 0] {
                // With 0, the setup would appear to return the descriptor of standard input.
                if (syscall, errno) == (libc::SYS_io_uring_setup, 0) {
                    continue;
                }
                for has_ring_already in [false, true] {
                    let on_new_thread = || {
                        if has_ring_already {
                            check_reads(&file, &contents);
                        }
                        deny(syscall, errno);
                        check_reads(&file, &contents);
                        check_reads(&file, &contents);
                    };
                    std::thread::scope(|scope| scope.spawn(on_new_thread).join().unwrap());
                }
            }
        }
    }
}
