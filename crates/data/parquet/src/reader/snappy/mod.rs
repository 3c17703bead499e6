//! A streaming Snappy decompressor, which works on one block of 64 KiB at a time.
//!
//! The usual compressors work on 64 KiB of input at a time and never refer back past its start. So a page of any size
//! can be decompressed through one small window, which the libraries cannot do. A numeric column compresses to
//! millions of elements of a few bytes, with literals and copies in unpredictable order, so the main loop handles
//! both without a branch. `avx2` has a faster main loop. The portable one here serves other processors, and the ends
//! of the buffers. The format is described in Snappy's `format_description.txt`.

#[cfg(target_arch = "x86_64")]
mod avx2;
mod element;

use std::hint::select_unpredictable;

use tidewater_fileio::{ByteStream, Result, corrupt, unexpected_eof};

pub(super) use self::element::BLOCK;
use self::element::{Element, copy_back};

/// The main loop always moves this many bytes, whatever an element's length.
const MOVE: usize = 16;

/// Fills `out` from `input`. Returns false, leaving `input` at an unspecified position, if an element reaches outside
/// `out`. Then either the compressor did not work in blocks, or the data is corrupt.
pub(super) fn decompress(input: &mut impl ByteStream, out: &mut [u8]) -> Result<bool> {
    decompress_with(vectorized_elements, input, out)
}

/// Decodes some elements from its input, and returns the bytes used and how much of its output is filled.
type DecodeFn = fn(&[u8], &mut [u8], usize) -> (usize, usize);

fn vectorized_elements(input: &[u8], out: &mut [u8], filled: usize) -> (usize, usize) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        // SAFETY: the processor has AVX2.
        let (used, filled) = unsafe { avx2::elements(input, out, filled) };
        let (more, filled) = short_elements(&input[used..], out, filled);
        return (used + more, filled);
    }
    short_elements(input, out, filled)
}

fn decompress_with(kernel: DecodeFn, input: &mut impl ByteStream, out: &mut [u8]) -> Result<bool> {
    let mut filled = 0;
    while filled < out.len() {
        let used;
        (used, filled) = kernel(input.fill(1 + MOVE)?, out, filled);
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

/// The decoded form of a tag byte.
#[derive(Clone, Copy)]
struct Tag {
    length: u8,
    /// A short copy's offset has its high bits in the tag.
    offset_high: u16,
    /// The bits of the two bytes after the tag that belong to the offset.
    offset_mask: u16,
    /// The least offset that the main loop can take: a copy must not overlap what it writes.
    min_offset: u16,
}

static TAGS: [Tag; 256] = {
    let mut tags = [Tag { length: 0, offset_high: 0, offset_mask: 0, min_offset: u16::MAX }; 256];
    let mut tag = 0;
    while tag < 256 {
        let (length, offset_high, offset_mask) = match tag & 3 {
            0 => (tag / 4 + 1, 0, 0),
            1 => (tag / 4 % 8 + 4, tag / 32 * 256, 0xFF),
            _ => (tag / 4 + 1, 0, 0xFFFF),
        };
        if length <= MOVE && tag & 3 != 3 {
            let min_offset = if tag & 3 == 0 { 0 } else { length as u16 };
            tags[tag] =
                Tag { length: length as u8, offset_high: offset_high as u16, offset_mask, min_offset };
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
        if offset < tag.min_offset || usize::from(offset) > filled {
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
fn any_element(input: &mut impl ByteStream, out: &mut [u8], filled: usize) -> Result<Option<usize>> {
    let element = Element::parse(input.fill(5)?).ok_or_else(unexpected_eof)?;
    input.consume(element.header_bytes);
    match element.offset {
        Some(0) => return Err(corrupt("a Snappy page refers to nothing")),
        _ if !element.is_within(out, filled) => return Ok(None),
        Some(offset) => copy_back(out, filled, offset, element.length),
        None => input.copy_to(&mut out[filled..][..element.length])?,
    }
    Ok(Some(element.length))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Any element that is valid after `filled` bytes of output, and its length.
    fn encode(choice: u8, length: usize, number: usize, filled: usize) -> (Vec<u8>, usize) {
        let offset = |limit: usize| 1 + number % filled.min(if choice & 4 == 0 { 40 } else { limit });
        let tag = (length - 1) as u8 * 4;
        match choice & 3 {
            1 if filled > 0 => {
                let offset = offset(2047);
                (vec![(offset / 256 * 32 + length % 8 * 4 + 1) as u8, offset as u8], 4 + length % 8)
            }
            2 if filled > 0 => ([&[tag + 2], &offset(65_535).to_le_bytes()[..2]].concat(), length),
            3 if filled > 0 && choice < 16 => {
                ([&[tag + 3], &offset(filled).to_le_bytes()[..4]].concat(), length)
            }
            _ => {
                let header = if length <= 60 { vec![tag] } else { vec![240, length as u8 - 1] };
                (
                    header.into_iter().chain((0..length).map(|at| (number >> (at % 50)) as u8)).collect(),
                    length,
                )
            }
        }
    }

    proptest! {
        #[test]
        fn both_loops_agree_with_the_library_on_any_elements_and_any_damage(
            elements in prop::collection::vec((any::<u8>(), prop_oneof![1usize..9, 1usize..65], any::<usize>()), 0..6000),
            damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 0..3),
        ) {
            let mut compressed = vec![0, 7];
            let mut size = 1;
            for (choice, length, number) in elements {
                let (bytes, length) = encode(choice, length, number, size);
                compressed.extend(bytes);
                size += length;
            }
            for (position, byte) in damage {
                *position.get_mut(&mut compressed) = byte;
            }
            let decode = |kernel| {
                let (mut input, mut out) = (&compressed[..], vec![0; size]);
                (matches!(decompress_with(kernel, &mut input, &mut out), Ok(true)) && input.is_empty()).then_some(out)
            };
            let header = [size as u8 | 128, (size >> 7) as u8 | 128, (size >> 14) as u8];
            let theirs = snap::raw::Decoder::new().decompress_vec(&[&header, &compressed[..]].concat()).ok();
            prop_assert!(decode(short_elements) == theirs);
            prop_assert!(decode(vectorized_elements) == theirs);
        }

        #[test]
        fn agrees_with_the_library(
            pieces in prop::collection::vec((prop::collection::vec(0u8..6, 1..40), 1usize..60), 0..400),
        ) {
            let plain: Vec<u8> = pieces.iter().flat_map(|(piece, times)| piece.repeat(times * times / 60 + 1)).collect();
            let compressed = snap::raw::Encoder::new().compress_vec(&plain).unwrap();
            let mut input = &compressed[..];
            let mut out = vec![0; input.varint().unwrap() as usize];
            for block in out.chunks_mut(BLOCK) {
                prop_assert!(decompress(&mut input, block).unwrap());
            }
            prop_assert_eq!(out, plain);
        }

        #[test]
        fn takes_or_refuses_what_the_library_does(bytes in prop::collection::vec(any::<u8>(), 0..80), size in 0u8..100) {
            let (mut input, mut out) = (&bytes[..], vec![0; size.into()]);
            let mine = matches!(decompress(&mut input, &mut out), Ok(true)).then_some(out);
            let used = if mine.is_some() { bytes.len() - input.len() } else { bytes.len() };
            let theirs = snap::raw::Decoder::new().decompress_vec(&[&[size], &bytes[..used]].concat());
            prop_assert_eq!(mine, theirs.ok());
        }
    }
}
