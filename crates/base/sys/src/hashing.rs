//! Hashes a file while it is written.

use std::io::{self, Write};

use xxhash_rust::xxh3::Xxh3;

/// A writer that hashes the bytes that pass through it.
pub struct HashingWriter<W> {
    inner: W,
    hasher: Xxh3,
}

impl<W> HashingWriter<W> {
    pub fn new(inner: W) -> Self {
        Self { inner, hasher: Xxh3::new() }
    }

    /// Returns the inner writer, and the hash of all that it was given.
    pub fn finish(self) -> (W, u64) {
        (self.inner, self.hasher.digest())
    }
}

impl<W: Write> Write for HashingWriter<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let written = self.inner.write(bytes)?;
        self.hasher.update(&bytes[..written]);
        Ok(written)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}
