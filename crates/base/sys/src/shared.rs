//! Memory that two processes share.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd};
use std::ptr::{self, NonNull};
use std::sync::Arc;

use crate::ALIGN;

/// A mapping of an anonymous file. Another process shares it by mapping the same file.
///
/// Only pages that have been touched take memory. Clones refer to the same mapping.
#[derive(Clone, Debug)]
pub struct SharedMemory(Arc<SharedMapping>);

#[derive(Debug)]
struct SharedMapping {
    start: NonNull<u8>,
    len: usize,
}

// SAFETY: the mapping is valid on every thread, and `SharedMemory::slice` makes its callers rule out races.
unsafe impl Send for SharedMapping {}
// SAFETY: as above.
unsafe impl Sync for SharedMapping {}

impl SharedMemory {
    /// Also returns the file, for the other process. Its size is sealed, because a process that truncated it would
    /// crash the other one with SIGBUS.
    pub fn create(len: usize) -> io::Result<(Self, File)> {
        let flags = libc::MFD_CLOEXEC | libc::MFD_ALLOW_SEALING;
        // SAFETY: the name is a valid C string.
        let descriptor = unsafe { libc::memfd_create(c"tidewater".as_ptr(), flags) };
        if descriptor < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor was just opened, and nothing else owns it.
        let file = unsafe { File::from_raw_fd(descriptor) };
        file.set_len(len.next_multiple_of(ALIGN) as u64)?;
        let seals = libc::F_SEAL_SHRINK | libc::F_SEAL_GROW | libc::F_SEAL_SEAL;
        // SAFETY: the descriptor is open, and this command takes an integer.
        if unsafe { libc::fcntl(file.as_raw_fd(), libc::F_ADD_SEALS, seals) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok((Self::map(&file)?, file))
    }

    /// Maps the whole of a file that another process made with [`SharedMemory::create`].
    pub fn map(file: &File) -> io::Result<Self> {
        let len = file.metadata()?.len() as usize;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: a new mapping at an address of the kernel's choice aliases nothing in this process.
        let start =
            unsafe { libc::mmap(ptr::null_mut(), len, access, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let start = NonNull::new(start.cast()).expect("the kernel maps nothing at null");
        Ok(Self(Arc::new(SharedMapping { start, len })))
    }

    pub fn size(&self) -> usize {
        self.0.len
    }

    pub(crate) fn as_ptr(&self) -> *const u8 {
        self.0.start.as_ptr()
    }

    /// Returns exclusive access to the bytes in `range`.
    ///
    /// # Safety
    ///
    /// While the slice exists, no other thread or process may use those bytes.
    pub unsafe fn slice(&self, range: Range<usize>) -> SharedSlice {
        assert!(range.start <= range.end && range.end <= self.size(), "{range:?} is outside the mapping");
        SharedSlice { memory: self.clone(), range }
    }

    /// Returns the pages from `offset` on to the kernel. They read as zeros afterwards, in both processes.
    ///
    /// # Safety
    ///
    /// No slice of those pages may be in use, in any process.
    pub unsafe fn release_from(&self, offset: usize) {
        assert!(offset.is_multiple_of(ALIGN) && offset <= self.size());
        // SAFETY: the range is within the mapping, and the caller says that nothing refers to it.
        unsafe {
            libc::madvise(self.0.start.add(offset).as_ptr().cast(), self.size() - offset, libc::MADV_REMOVE)
        };
    }
}

impl Drop for SharedMapping {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `map` made, and every slice of it held a reference to it.
        unsafe { libc::munmap(self.start.as_ptr().cast(), self.len) };
    }
}

/// Part of a [`SharedMemory`] that its holder alone may use.
#[derive(Debug)]
pub struct SharedSlice {
    memory: SharedMemory,
    range: Range<usize>,
}

impl SharedSlice {
    /// Returns the slice's position in the mapping.
    pub fn range(&self) -> Range<usize> {
        self.range.clone()
    }

    /// Keeps the first `len` bytes, and returns the rest.
    pub fn split_off(&mut self, len: usize) -> Self {
        assert!(len <= self.range.len());
        let middle = self.range.start + len;
        let rest = Self { memory: self.memory.clone(), range: middle..self.range.end };
        self.range.end = middle;
        rest
    }

    /// Appends the slice that starts where this one ends.
    pub fn join(&mut self, next: Self) {
        assert!(Arc::ptr_eq(&self.memory.0, &next.memory.0) && self.range.end == next.range.start);
        self.range.end = next.range.end;
    }
}

impl std::ops::Deref for SharedSlice {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the range is within the mapping, and this value is its only user.
        unsafe {
            std::slice::from_raw_parts(self.memory.0.start.add(self.range.start).as_ptr(), self.range.len())
        }
    }
}

impl std::ops::DerefMut for SharedSlice {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and `&mut self` makes the view unique.
        unsafe {
            std::slice::from_raw_parts_mut(
                self.memory.0.start.add(self.range.start).as_ptr(),
                self.range.len(),
            )
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_cannot_be_resized_but_its_pages_can_be_released() {
        let (memory, file) = SharedMemory::create(2 * ALIGN).unwrap();
        assert!(file.set_len(0).is_err() && file.set_len(4 * ALIGN as u64).is_err());
        let other = SharedMemory::map(&file).unwrap();
        // SAFETY: each slice is dropped before the next one is made.
        unsafe {
            memory.slice(0..2 * ALIGN).fill(7);
            memory.release_from(ALIGN);
            assert_eq!(*other.slice(ALIGN - 1..ALIGN + 1), [7, 0]);
        }
    }
}
