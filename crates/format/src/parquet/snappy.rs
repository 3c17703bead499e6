//! Snappy, a block at a time.
//!
//! The usual compressors work on 64 KiB of input at a time and never refer back past its start. So
//! a page of any size can be inflated through one small window, which the libraries cannot do.
//! Columns of numbers come out as millions of elements of a few bytes, literals and copies in no
//! order, so the main loop treats both alike and has no branch on which it meets.

use std::hint::select_unpredictable;

use crate::stream::{Stream, ends_early};
use crate::trouble::{Result, corrupt};

pub(super) const BLOCK: usize = 64 << 10;
/// The main loop always moves this many bytes, whatever an element's length.
const MOVE: usize = 16;

/// Fills `out` from `input`. Gives false, with `input` in no known place, if the elements reach
/// outside `out`: either their compressor did not work in blocks, or they are corrupt.
pub(super) fn inflate(input: &mut impl Stream, out: &mut [u8]) -> Result<bool> {
    let mut filled = 0;
    while filled < out.len() {
        let used;
        (used, filled) = short_elements(input.fill(1 + MOVE)?, out, filled);
        input.consume(used);
        if filled < out.len() {
            match any_element(input, out, filled)? {
                Some(length) => filled += length,
                None => return Ok(false),
            }
        }
    }
    Ok(true)
}

/// What each tag says.
#[derive(Clone, Copy)]
struct Tag {
    length: u8,
    /// A short copy's offset has its high bits in the tag.
    offset_high: u16,
    /// The bits of the two bytes after the tag that belong to the offset.
    offset_mask: u16,
    /// The least offset that the main loop can take: a copy must not overlap what it writes.
    least_offset: u16,
}

static TAGS: [Tag; 256] = {
    let mut tags = [Tag { length: 0, offset_high: 0, offset_mask: 0, least_offset: u16::MAX }; 256];
    let mut tag = 0;
    while tag < 256 {
        let (length, offset_high, offset_mask) = match tag & 3 {
            0 => (tag / 4 + 1, 0, 0),
            1 => (tag / 4 % 8 + 4, tag / 32 * 256, 0xFF),
            _ => (tag / 4 + 1, 0, 0xFFFF),
        };
        if length <= MOVE && tag & 3 != 3 {
            let least_offset = if tag & 3 == 0 { 0 } else { length as u16 };
            tags[tag] =
                Tag { length: length as u8, offset_high: offset_high as u16, offset_mask, least_offset };
        }
        tag += 1;
    }
    tags
};

/// Decodes elements for as long as they are short and far from the ends of both buffers. Gives the
/// bytes of `input` that it used, and how much of `out` is now filled.
fn short_elements(input: &[u8], out: &mut [u8], mut filled: usize) -> (usize, usize) {
    let (mut used, end, start) = (0, out.len(), out.as_mut_ptr());
    while let Some(element) = input[used..].first_chunk::<{ 1 + MOVE }>()
        && filled + MOVE <= end
    {
        let (byte, tag) = (usize::from(element[0]), TAGS[usize::from(element[0])]);
        let offset = (u16::from_le_bytes([element[1], element[2]]) & tag.offset_mask) | tag.offset_high;
        if offset < tag.least_offset || usize::from(offset) > filled {
            break;
        }
        let is_literal = byte & 3 == 0;
        // SAFETY: `offset <= filled` and `filled + MOVE <= end`, so the bytes read for a copy and
        // the bytes written are within `out`. Those read for a literal are within `element`.
        unsafe {
            let earlier = start.add(filled - usize::from(offset)).cast_const();
            let from = select_unpredictable(is_literal, element[1..].as_ptr(), earlier);
            start.add(filled).cast::<[u8; MOVE]>().write(from.cast::<[u8; MOVE]>().read());
        }
        filled += usize::from(tag.length);
        used += 1 + select_unpredictable(is_literal, (byte >> 2) + 1, byte & 3);
    }
    (used, filled)
}

/// Decodes one element and gives its length, unless it reaches outside `out`.
fn any_element(input: &mut impl Stream, out: &mut [u8], filled: usize) -> Result<Option<usize>> {
    let bytes = input.fill(5)?;
    let tag = usize::from(*bytes.first().ok_or_else(ends_early)?);
    let extra = match tag & 3 {
        0 => (tag >> 2).saturating_sub(59),
        3 => 4,
        kind => kind,
    };
    let number = bytes.get(1..=extra).ok_or_else(ends_early)?;
    let number = number.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte));
    input.consume(1 + extra);
    let (length, offset) = match tag & 3 {
        0 => (1 + if extra == 0 { tag >> 2 } else { number }, None),
        1 => (4 + (tag >> 2 & 7), Some(tag >> 5 << 8 | number)),
        _ => (1 + (tag >> 2), Some(number)),
    };
    match offset {
        Some(0) => return Err(corrupt("a Snappy page refers to nothing")),
        _ if length > out.len() - filled || offset > Some(filled) => return Ok(None),
        None => input.copy_to(&mut out[filled..filled + length])?,
        Some(offset) => {
            // A copy that overlaps what it writes repeats a pattern, which doubles with each round.
            let (from, mut done) = (filled - offset, 0);
            while done < length {
                let piece = (offset + done).min(length - done);
                out.copy_within(from..from + piece, filled + done);
                done += piece;
            }
        }
    }
    Ok(Some(length))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_the_library(
            pieces in prop::collection::vec((prop::collection::vec(0u8..6, 1..40), 1usize..60), 0..400),
        ) {
            let plain: Vec<u8> = pieces.iter().flat_map(|(piece, times)| piece.repeat(times * times / 60 + 1)).collect();
            let packed = snap::raw::Encoder::new().compress_vec(&plain).unwrap();
            let mut input = &packed[..];
            let mut out = vec![0; input.varint().unwrap() as usize];
            for block in out.chunks_mut(BLOCK) {
                prop_assert!(inflate(&mut input, block).unwrap());
            }
            prop_assert_eq!(out, plain);
        }

        #[test]
        fn takes_or_refuses_what_the_library_does(bytes in prop::collection::vec(any::<u8>(), 0..80), size in 0u8..100) {
            let (mut input, mut out) = (&bytes[..], vec![0; size.into()]);
            let mine = matches!(inflate(&mut input, &mut out), Ok(true)).then_some(out);
            let used = if mine.is_some() { bytes.len() - input.len() } else { bytes.len() };
            let theirs = snap::raw::Decoder::new().decompress_vec(&[&[size], &bytes[..used]].concat());
            prop_assert_eq!(mine, theirs.ok());
        }
    }
}
