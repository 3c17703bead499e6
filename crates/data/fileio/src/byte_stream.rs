//! The buffered input that all decoders read. Like `BufRead`, it lets them decode bytes in place.

use crate::error::{Result, ScanError, corrupt};

/// The most contiguous bytes that a caller may request from [`ByteStream::fill`].
pub const MAX_LOOKAHEAD: usize = 512;

pub trait ByteStream {
    /// Returns at least `at_least` of the next bytes, unless the stream ends first, and usually many more.
    fn fill(&mut self, at_least: usize) -> Result<&[u8]>;

    /// Advances past some of the bytes that `fill` returned.
    fn consume(&mut self, count: usize);

    #[inline]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let bytes = *self.fill(N)?.first_chunk().ok_or_else(unexpected_eof)?;
        self.consume(N);
        Ok(bytes)
    }

    /// Reads an unsigned LEB128 integer.
    #[inline]
    fn varint(&mut self) -> Result<u64> {
        let mut number = 0;
        for (index, &byte) in self.fill(10)?.iter().take(10).enumerate() {
            number |= u64::from(byte & 0x7F) << (7 * index);
            if byte < 0x80 {
                self.consume(index + 1);
                return Ok(number);
            }
        }
        Err(unexpected_eof())
    }

    #[inline]
    fn zigzag(&mut self) -> Result<i64> {
        self.varint().map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    /// Consumes exactly `count` bytes, and passes them to `visit` in chunks.
    #[inline]
    fn for_each_chunk(&mut self, mut count: usize, mut visit: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        while count > 0 {
            let bytes = self.fill(1)?;
            let chunk = bytes.len().min(count);
            if chunk == 0 {
                return Err(unexpected_eof());
            }
            visit(&bytes[..chunk])?;
            self.consume(chunk);
            count -= chunk;
        }
        Ok(())
    }

    #[inline]
    fn append_to(&mut self, out: &mut Vec<u8>, count: usize) -> Result<()> {
        self.for_each_chunk(count, |chunk| {
            out.extend_from_slice(chunk);
            Ok(())
        })
    }

    fn copy_to(&mut self, out: &mut [u8]) -> Result<()> {
        let mut filled = 0;
        self.for_each_chunk(out.len(), |chunk| {
            out[filled..filled + chunk.len()].copy_from_slice(chunk);
            filled += chunk.len();
            Ok(())
        })
    }

    fn skip(&mut self, count: usize) -> Result<()> {
        self.for_each_chunk(count, |_| Ok(()))
    }
}

impl ByteStream for &[u8] {
    #[inline]
    fn fill(&mut self, _: usize) -> Result<&[u8]> {
        Ok(self)
    }

    #[inline]
    fn consume(&mut self, count: usize) {
        *self = &self[count..];
    }

    #[inline]
    fn skip(&mut self, count: usize) -> Result<()> {
        self.split_off(..count).map(drop).ok_or_else(unexpected_eof)
    }
}

#[cold]
pub fn unexpected_eof() -> ScanError {
    corrupt("its data ends too soon")
}
