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
pub struct SharedMemory(Arc<Mapping>);

#[derive(Debug)]
struct Mapping {
    start: NonNull<u8>,
    len: usize,
    file: File,
}

// SAFETY: the mapping is valid on every thread, and `SharedMemory::slice` makes its callers rule out races.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl SharedMemory {
    pub fn create(len: usize) -> io::Result<Self> {
        // SAFETY: the name is a valid C string.
        let descriptor = unsafe { libc::memfd_create(c"tidewater".as_ptr(), libc::MFD_CLOEXEC) };
        if descriptor < 0 {
            return Err(io::Error::last_os_error());
        }
        // SAFETY: the descriptor was just opened, and nothing else owns it.
        let file = unsafe { File::from_raw_fd(descriptor) };
        file.set_len(len.next_multiple_of(ALIGN) as u64)?;
        Self::map(file)
    }

    /// Maps the whole of a file that another process made with [`SharedMemory::create`].
    pub fn map(file: File) -> io::Result<Self> {
        let len = file.metadata()?.len() as usize;
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: a new mapping at an address of the kernel's choice aliases nothing in this process.
        let start =
            unsafe { libc::mmap(ptr::null_mut(), len, access, libc::MAP_SHARED, file.as_raw_fd(), 0) };
        if start == libc::MAP_FAILED {
            return Err(io::Error::last_os_error());
        }
        let start = NonNull::new(start.cast()).expect("the kernel maps nothing at null");
        Ok(Self(Arc::new(Mapping { start, len, file })))
    }

    pub fn file(&self) -> &File {
        &self.0.file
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
    /// No slice of those pages may exist, in any process.
    pub unsafe fn release_from(&self, offset: usize) {
        assert!(offset.is_multiple_of(ALIGN) && offset <= self.size());
        // SAFETY: the range is within the mapping, and the caller says that nothing refers to it.
        unsafe {
            libc::madvise(self.0.start.add(offset).as_ptr().cast(), self.size() - offset, libc::MADV_REMOVE)
        };
    }
}

impl Drop for Mapping {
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
