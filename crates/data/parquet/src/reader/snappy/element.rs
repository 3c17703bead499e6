//! Snappy's elements, decoded one at a time.

/// The usual compressors never refer back past the start of a block of this size.
pub const BLOCK: usize = 64 << 10;

/// The header of a literal or a copy.
pub(super) struct Element {
    pub header_bytes: usize,
    pub length: usize,
    /// None for a literal.
    pub offset: Option<usize>,
}

impl Element {
    #[inline]
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let tag = usize::from(*bytes.first()?);
        let extra = match tag & 3 {
            0 => (tag >> 2).saturating_sub(59),
            3 => 4,
            kind => kind,
        };
        let number =
            bytes.get(1..=extra)?.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte));
        let (length, offset) = match tag & 3 {
            0 => (1 + if extra == 0 { tag >> 2 } else { number }, None),
            1 => (4 + (tag >> 2 & 7), Some(tag >> 5 << 8 | number)),
            _ => (1 + (tag >> 2), Some(number)),
        };
        Some(Self { header_bytes: 1 + extra, length, offset })
    }

    pub fn is_within(&self, out: &[u8], filled: usize) -> bool {
        self.length <= out.len() - filled && self.offset <= Some(filled)
    }

    /// The bytes of input that it takes.
    #[cfg(target_arch = "x86_64")]
    pub fn size(&self) -> usize {
        self.header_bytes + if self.offset.is_none() { self.length } else { 0 }
    }

    /// Decodes the first element of `input`, if it is valid and all of it is there.
    #[cfg(target_arch = "x86_64")]
    #[inline]
    pub fn decode_whole(input: &[u8], out: &mut [u8], filled: usize) -> Option<Self> {
        let element = Self::parse(input).filter(|element| element.is_within(out, filled))?;
        match element.offset {
            Some(0) => return None,
            Some(offset) => copy_back(out, filled, offset, element.length),
            None => out[filled..][..element.length]
                .copy_from_slice(input.get(element.header_bytes..element.size())?),
        }
        Some(element)
    }
}

/// A copy that overlaps what it writes repeats a pattern, which doubles with each round.
pub(super) fn copy_back(out: &mut [u8], filled: usize, offset: usize, length: usize) {
    let from = filled - offset;
    let mut done = 0;
    while done < length {
        let piece = (offset + done).min(length - done);
        out.copy_within(from..from + piece, filled + done);
        done += piece;
    }
}
