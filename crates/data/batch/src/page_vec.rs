//! A vector of numbers that lives in pages of its own once it is large.

use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use arrow::buffer::{Buffer, MutableBuffer, ScalarBuffer};
use arrow::datatypes::ArrowNativeType;
use tidewater_sys::{HUGE_PAGE, PageBuffer};

const MAX_HEAP_BYTES: usize = 32 << 10;

/// Unlike a `Vec`, it does not fragment the heap, it reuses the pages of earlier tasks, and it grows by only a quarter.
pub struct PageVec<T> {
    storage: Storage,
    len: usize,
    items: PhantomData<T>,
}

enum Storage {
    Heap(MutableBuffer),
    Pages(PageBuffer),
}

impl<T: ArrowNativeType> PageVec<T> {
    /// The values are unspecified.
    pub fn with_len(len: usize) -> Self {
        Self { storage: Storage::new(len * size_of::<T>()), len, items: PhantomData }
    }

    pub fn filled(value: T, len: usize) -> Self {
        let mut items = Self::with_len(len);
        items.fill(value);
        items
    }

    /// Appends `count` unspecified values, and returns them.
    pub fn grow(&mut self, count: usize) -> &mut [T] {
        let start = self.len;
        self.len += count;
        let capacity = self.storage.as_ref().len();
        if self.len * size_of::<T>() > capacity {
            self.storage.grow((self.len * size_of::<T>()).max(capacity + capacity / 4));
        }
        &mut self[start..]
    }

    pub fn into_buffer(self) -> ScalarBuffer<T> {
        let buffer = match self.storage {
            Storage::Heap(heap) => heap.into(),
            Storage::Pages(mut pages) => {
                pages.resize(self.len * size_of::<T>());
                Buffer::from(bytes::Bytes::from_owner(Storage::Pages(pages)))
            }
        };
        ScalarBuffer::new(buffer, 0, self.len)
    }
}

impl<T: ArrowNativeType> Deref for PageVec<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        // SAFETY: the storage is initialized, aligned for any native type and long enough, and any bits are such a value.
        unsafe { std::slice::from_raw_parts(self.storage.as_ref().as_ptr().cast(), self.len) }
    }
}

impl<T: ArrowNativeType> DerefMut for PageVec<T> {
    #[inline]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`, and `&mut self` makes the view unique.
        unsafe { std::slice::from_raw_parts_mut(self.storage.bytes_mut().as_mut_ptr().cast(), self.len) }
    }
}

impl Storage {
    fn new(bytes: usize) -> Self {
        match bytes {
            ..=MAX_HEAP_BYTES => Self::Heap(MutableBuffer::from_len_zeroed(bytes)),
            _ => Self::Pages(PageBuffer::huge(bytes)),
        }
    }

    fn grow(&mut self, bytes: usize) {
        match self {
            Self::Pages(pages) if (pages.len() < HUGE_PAGE) == (bytes < HUGE_PAGE) => pages.resize(bytes),
            _ => {
                let old = std::mem::replace(self, Self::new(bytes));
                self.bytes_mut()[..old.as_ref().len()].copy_from_slice(old.as_ref());
            }
        }
    }

    #[inline]
    fn bytes_mut(&mut self) -> &mut [u8] {
        match self {
            Self::Heap(heap) => heap,
            Self::Pages(pages) => pages,
        }
    }
}

impl AsRef<[u8]> for Storage {
    #[inline]
    fn as_ref(&self) -> &[u8] {
        match self {
            Self::Heap(heap) => heap,
            Self::Pages(pages) => pages,
        }
    }
}
