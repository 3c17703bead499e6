//! Bytes that arrive a block at a time, and are decoded where they lie.

use crate::trouble::{Result, Trouble, corrupt};

/// The most bytes that [`Stream::fill`] can be asked to keep together.
pub(crate) const LOOK_AHEAD: usize = 512;

pub(crate) trait Stream {
    /// The next bytes: at least `at_least` of them, unless the stream ends first, and usually many more.
    fn fill(&mut self, at_least: usize) -> Result<&[u8]>;

    /// Passes some of the bytes that `fill` gave.
    fn consume(&mut self, count: usize);

    #[inline]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let bytes = *self.fill(N)?.first_chunk().ok_or_else(ends_early)?;
        self.consume(N);
        Ok(bytes)
    }

    /// A number of seven bits a byte, low bits first.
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
        Err(ends_early())
    }

    fn zigzag(&mut self) -> Result<i64> {
        self.varint().map(|number| (number >> 1) as i64 ^ -((number & 1) as i64))
    }

    /// Hands over exactly `count` bytes, in pieces.
    #[inline]
    fn pour(&mut self, mut count: usize, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        while count > 0 {
            let bytes = self.fill(1)?;
            let piece = bytes.len().min(count);
            if piece == 0 {
                return Err(ends_early());
            }
            take(&bytes[..piece])?;
            self.consume(piece);
            count -= piece;
        }
        Ok(())
    }

    #[inline]
    fn append_to(&mut self, out: &mut Vec<u8>, count: usize) -> Result<()> {
        self.pour(count, |piece| {
            out.extend_from_slice(piece);
            Ok(())
        })
    }

    fn copy_to(&mut self, out: &mut [u8]) -> Result<()> {
        let mut filled = 0;
        self.pour(out.len(), |piece| {
            out[filled..filled + piece.len()].copy_from_slice(piece);
            filled += piece.len();
            Ok(())
        })
    }

    fn skip(&mut self, count: usize) -> Result<()> {
        self.pour(count, |_| Ok(()))
    }
}

impl Stream for &[u8] {
    fn fill(&mut self, _: usize) -> Result<&[u8]> {
        Ok(self)
    }

    fn consume(&mut self, count: usize) {
        *self = &self[count..];
    }
}

#[cold]
pub(crate) fn ends_early() -> Trouble {
    corrupt("its data ends too soon")
}
