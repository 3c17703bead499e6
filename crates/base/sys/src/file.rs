//! Files that bypass the page cache with `O_DIRECT`, because a cgroup counts cached pages against its memory limit.

use std::fs::{File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::disk_meter::metered;

/// Direct I/O needs offsets, lengths and buffer addresses that are multiples of this.
pub const ALIGN: usize = 4096;

pub const fn align_down(offset: u64) -> u64 {
    offset & !(ALIGN as u64 - 1)
}

pub const fn align_up(offset: u64) -> u64 {
    align_down(offset + ALIGN as u64 - 1)
}

#[derive(Clone, Copy, Debug, Default)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub size_bytes: u64,
    /// Both are zero if the file system does not limit them.
    pub free_inodes: u64,
    pub inodes: u64,
}

/// Makes the creation, renaming and removal of a folder's entries durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

/// Returns the size and the free space of the file system that contains `folder`.
pub fn disk_space(folder: &Path) -> io::Result<DiskSpace> {
    crate::disk_meter::while_busy(|| space_beside(&File::open(folder)?))
}

fn space_beside(file: &File) -> io::Result<DiskSpace> {
    /// Stands for the space of a file system that states no size, such as ramfs. Its writes fail when it is really full.
    const UNLIMITED_BYTES: u64 = 1 << 48;
    let mut stats = std::mem::MaybeUninit::<libc::statvfs>::uninit();
    // SAFETY: the descriptor is open, and `stats` is read only after the call has filled it.
    unsafe {
        if libc::fstatvfs(file.as_raw_fd(), stats.as_mut_ptr()) != 0 {
            return Err(io::Error::last_os_error());
        }
        let stats = stats.assume_init();
        if stats.f_blocks == 0 {
            return Ok(DiskSpace {
                free_bytes: UNLIMITED_BYTES,
                size_bytes: UNLIMITED_BYTES,
                ..DiskSpace::default()
            });
        }
        Ok(DiskSpace {
            free_bytes: stats.f_bavail * stats.f_frsize,
            // As in the percentage that `df` shows, blocks that are reserved for root do not count.
            size_bytes: (stats.f_blocks.saturating_sub(stats.f_bfree) + stats.f_bavail) * stats.f_frsize,
            free_inodes: stats.f_favail,
            inodes: stats.f_files,
        })
    }
}

/// A file opened for direct I/O, or for buffered I/O if its file system does not support direct I/O.
///
/// The kernel neither reads ahead nor delays writes for such a file, so callers should issue large requests from a
/// separate thread.
#[derive(Debug)]
pub struct DirectFile {
    file: File,
    /// Whether the file uses the page cache on purpose. Its speed then says nothing about the disk, and is not
    /// metered.
    is_cached: bool,
}

impl DirectFile {
    pub fn open(path: &Path) -> io::Result<Self> {
        Self::open_with(OpenOptions::new().read(true), path)
    }

    /// Opens a file for reading data that is already in the page cache. Read-ahead is turned off.
    pub fn open_cached(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        // SAFETY: advice on a descriptor that is open. A refusal is harmless.
        unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_RANDOM) };
        Ok(Self { file, is_cached: true })
    }

    /// Creates or truncates a file, for reading and writing.
    pub fn create(path: &Path) -> io::Result<Self> {
        Self::open_with(OpenOptions::new().read(true).write(true).create(true).truncate(true), path)
    }

    /// Reopens an unlinked file for direct I/O, and truncates it. With `is_cached`, it keeps the file as it is,
    /// buffered.
    pub fn reopen(file: File, is_cached: bool) -> io::Result<Self> {
        if is_cached {
            Ok(Self { file, is_cached: true })
        } else {
            Self::create(Path::new(&format!("/proc/self/fd/{}", file.as_raw_fd())))
        }
    }

    fn open_with(options: &OpenOptions, path: &Path) -> io::Result<Self> {
        crate::disk_meter::while_busy(|| match options.clone().custom_flags(libc::O_DIRECT).open(path) {
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) => options.open(path),
            opened => opened,
        })
        .map(|file| Self { file, is_cached: false })
    }

    /// Returns the underlying file, for metadata, `sync_all` and `set_len`.
    pub fn file(&self) -> &File {
        &self.file
    }

    /// Returns the length of the buffer that [`DirectFile::read`] needs for these bytes.
    pub fn buffer_len_for(bytes: &Range<u64>) -> usize {
        (align_up(bytes.end) - align_down(bytes.start)) as usize
    }

    /// Returns the position in its buffer at which [`DirectFile::read`] stores these bytes.
    pub fn position_in_buffer(bytes: &Range<u64>) -> Range<usize> {
        let first = align_down(bytes.start);
        (bytes.start - first) as usize..(bytes.end - first) as usize
    }

    /// Whether all these bytes are in the page cache. It is always false before Linux 6.5, which added `cachestat`.
    pub fn is_cached(&self, bytes: &Range<u64>) -> bool {
        const CACHESTAT: libc::c_long = 451;
        let (range, mut pages) = ([align_down(bytes.start), Self::buffer_len_for(bytes) as u64], [0u64; 5]);
        // SAFETY: the two arrays have the layouts of `cachestat_range` and `cachestat`.
        let failed =
            unsafe { libc::syscall(CACHESTAT, self.file.as_raw_fd(), range.as_ptr(), pages.as_mut_ptr(), 0) };
        // SAFETY: it only reads a constant.
        let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as u64;
        failed == 0 && pages[0] * page_bytes >= range[1]
    }

    /// Reads the pages that contain `bytes` into the start of an aligned buffer, and returns the position of those
    /// bytes in the buffer. It fails if the file is too short.
    pub fn read(&self, bytes: Range<u64>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        let wanted = Self::position_in_buffer(&bytes);
        let first = align_down(bytes.start);
        let buffer = &mut buffer[..Self::buffer_len_for(&bytes)];
        let read_at = |part: &mut [u8], offset| self.file.read_at(part, first + offset as u64);
        self.metered(buffer.len(), || read_at_least(wanted.end, buffer, read_at))?;
        Ok(wanted)
    }

    fn metered<T>(&self, bytes: usize, operation: impl FnOnce() -> T) -> T {
        if self.is_cached { operation() } else { metered(bytes, operation) }
    }

    /// Writes whole, aligned pages at an aligned offset.
    pub fn write(&self, offset: u64, pages: &[u8]) -> io::Result<()> {
        self.metered(pages.len(), || self.file.write_all_at(pages, offset))
    }

    /// Like [`Self::write`], for data that lasts only as long as its job. It fails rather than use the space that
    /// [`reserve_disk`] has set aside.
    pub fn write_temporary(&self, offset: u64, pages: &[u8]) -> io::Result<()> {
        let reserve = RESERVED_BYTES.load(Ordering::Relaxed);
        if reserve > 0 && space_beside(&self.file)?.free_bytes < reserve + pages.len() as u64 {
            let message = "the disk is full, apart from the space that is kept for the log";
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        self.write(offset, pages)
    }
}

static RESERVED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Sets how much free disk this process's temporary files must leave.
pub fn reserve_disk(bytes: u64) {
    RESERVED_BYTES.store(bytes, Ordering::Relaxed);
}

pub fn reserved_disk() -> u64 {
    RESERVED_BYTES.load(Ordering::Relaxed)
}

/// Fills at least the first `needed` bytes of `buffer` by calling `read_at` with offsets into it.
///
/// Network and FUSE file systems may return fewer bytes than were asked for anywhere in a file, so only
/// a read that brings nothing new means that the file has ended.
fn read_at_least(
    needed: usize,
    buffer: &mut [u8],
    mut read_at: impl FnMut(&mut [u8], usize) -> io::Result<usize>,
) -> io::Result<()> {
    let mut filled = 0;
    let mut needs_alignment = false;
    while filled < needed {
        let start = if needs_alignment { filled / ALIGN * ALIGN } else { filled };
        match read_at(&mut buffer[start..], start) {
            Ok(count) if start + count > filled => filled = start + count,
            Ok(_) => return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the file ends too soon")),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            // Direct I/O cannot resume in the middle of a page, so that page is read again.
            Err(error) if error.raw_os_error() == Some(libc::EINVAL) && !start.is_multiple_of(ALIGN) => {
                needs_alignment = true;
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PageBuffer;

    #[test]
    fn reads_any_bytes_and_refuses_those_past_the_end() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let bytes: Vec<u8> = (0..10_000u32).map(|n| (n % 251) as u8).collect();
        std::fs::write(&path, &bytes).unwrap();
        let file = DirectFile::open(&path).unwrap();
        let mut buffer = PageBuffer::new(4 * ALIGN);
        let at = file.read(4000..10_000, &mut buffer).unwrap();
        assert_eq!(buffer[at], bytes[4000..]);
        assert!(file.read(9000..10_001, &mut buffer).is_err());
    }

    #[test]
    fn only_temporary_files_must_leave_the_reserve_free() {
        let folder = tempfile::tempdir().unwrap();
        let file = DirectFile::create(&folder.path().join("file")).unwrap();
        let page = PageBuffer::new(ALIGN);
        reserve_disk(1);
        file.write_temporary(0, &page).unwrap();
        reserve_disk(u64::MAX / 2);
        assert_eq!(file.write_temporary(0, &page).unwrap_err().kind(), io::ErrorKind::StorageFull);
        file.write(0, &page).unwrap();
        reserve_disk(0);
    }

    #[test]
    fn a_short_read_is_not_the_end_of_the_file() {
        let file: Vec<u8> = (0..30_000u32).map(|n| (n % 251) as u8).collect();
        for (max_read, is_direct) in [(1, false), (1000, false), (5000, false), (ALIGN, true), (5000, true)] {
            let read_at = |part: &mut [u8], offset: usize| {
                if is_direct && !offset.is_multiple_of(ALIGN) {
                    return Err(io::Error::from_raw_os_error(libc::EINVAL));
                }
                let count = max_read.min(part.len()).min(file.len() - offset);
                part[..count].copy_from_slice(&file[offset..][..count]);
                Ok(count)
            };
            let mut buffer = vec![0; 8 * ALIGN];
            read_at_least(file.len(), &mut buffer, read_at).unwrap();
            assert_eq!(buffer[..file.len()], file);
            let error = read_at_least(file.len() + 1, &mut buffer, read_at).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::UnexpectedEof);
        }
    }
}
