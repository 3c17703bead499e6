//! Snappy's main loop with AVX2.
//!
//! A scalar decoder cannot find an element before it has decoded the tag of the one before, and that chain of
//! loads sets its speed. This one decodes every byte of a window as if it were a tag, 32 at a time, and then
//! works out for each position where the element after the next would start. Following the real elements then
//! takes one dependent load for every two of them.

use std::arch::x86_64::*;
use std::hint::select_unpredictable;

use super::element::{BLOCK, Element};

const VECTOR: usize = 32;
/// The loop always moves this many bytes. Longer elements are decoded one at a time.
const MOVE: usize = 32;
/// The positions at which a pair of elements may start.
const WINDOW: usize = 512;
/// The second element of a pair starts at most `1 + MOVE` bytes after the first.
const PARSED: usize = WINDOW + 2 * VECTOR;
/// The bytes that are read for one window: a tag, and a whole move after it.
const REACH: usize = PARSED + 1 + MOVE;
/// In place of the offset of an element that one move cannot do. It is beyond the start of any block.
const IRREGULAR: u16 = u16::MAX;

/// For each position in a window, the element that would start there.
#[repr(C, align(32))]
struct Tags {
    /// Zero for a literal.
    offsets: [u16; PARSED],
    lengths: [u8; PARSED],
    /// The bytes of input that it takes.
    sizes: [u8; PARSED + VECTOR],
    /// The bytes of input that it and the next one take.
    pair_sizes: [u8; WINDOW],
}

/// Decodes elements for as long as they are valid and far from the ends of both buffers. Returns the bytes of
/// `input` that it used, and how much of `out` is now filled.
#[target_feature(enable = "avx2")]
pub(super) fn elements(input: &[u8], out: &mut [u8], mut filled: usize) -> (usize, usize) {
    let end = out.len().min(BLOCK);
    if input.len() < REACH || filled + 2 * MOVE > end {
        return (0, filled);
    }
    let mut tags = Tags { offsets: [0; _], lengths: [0; _], sizes: [0; _], pair_sizes: [0; _] };
    let mut used = 0;
    while let Some(window) = input[used..].first_chunk()
        && filled + 2 * MOVE <= end
    {
        tags.parse(window);
        let mut at = 0;
        while at < WINDOW && filled + 2 * MOVE <= end {
            (at, filled) = tags.move_pairs(window, at, &mut out[..end], filled);
            if at < WINDOW && filled + 2 * MOVE <= end {
                let Some(element) = Element::decode_whole(&input[used + at..], out, filled) else {
                    return (used + at, filled);
                };
                at += element.size();
                filled += element.length;
            }
        }
        used += at;
    }
    (used, filled)
}

impl Tags {
    #[target_feature(enable = "avx2")]
    fn parse(&mut self, window: &[u8; REACH]) {
        let all = |byte: u8| _mm256_set1_epi8(byte as i8);
        for at in (0..PARSED).step_by(VECTOR) {
            let tag = load(&window[at..]);
            let first = load(&window[at + 1..]);
            let second = load(&window[at + 2..]);
            let kind = _mm256_and_si256(tag, all(3));
            let is_literal = _mm256_cmpeq_epi8(kind, all(0));
            let is_short_copy = _mm256_cmpeq_epi8(kind, all(1));
            let upper = _mm256_and_si256(_mm256_srli_epi16(tag, 2), all(63));
            let short_length = _mm256_add_epi8(_mm256_and_si256(upper, all(7)), all(4));
            let length = _mm256_blendv_epi8(_mm256_add_epi8(upper, all(1)), short_length, is_short_copy);
            let size = _mm256_add_epi8(_mm256_blendv_epi8(kind, length, is_literal), all(1));
            store(&mut self.lengths[at..], length);
            store(&mut self.sizes[at..], size);

            let high = _mm256_blendv_epi8(
                second,
                _mm256_and_si256(_mm256_srli_epi16(tag, 5), all(7)),
                is_short_copy,
            );
            let low = _mm256_andnot_si256(is_literal, first);
            let high = _mm256_andnot_si256(is_literal, high);
            let is_low_enough =
                _mm256_or_si256(is_literal, _mm256_cmpeq_epi8(_mm256_max_epu8(low, length), low));
            let overlaps = _mm256_andnot_si256(is_low_enough, _mm256_cmpeq_epi8(high, all(0)));
            let is_long =
                _mm256_or_si256(_mm256_cmpgt_epi8(length, all(MOVE as u8)), _mm256_cmpeq_epi8(kind, all(3)));
            // All ones make `IRREGULAR`.
            let is_irregular = _mm256_or_si256(overlaps, is_long);
            let low = _mm256_or_si256(low, is_irregular);
            let high = _mm256_or_si256(high, is_irregular);
            let halves = [_mm256_unpacklo_epi8(low, high), _mm256_unpackhi_epi8(low, high)];
            store(&mut self.offsets[at..], _mm256_permute2x128_si256(halves[0], halves[1], 0x20));
            store(
                &mut self.offsets[at + VECTOR / 2..],
                _mm256_permute2x128_si256(halves[0], halves[1], 0x31),
            );
        }
        // A shuffle picks among 16 bytes, and the next element starts 2 to 48 bytes after the first of them.
        let positions = load(&std::array::from_fn::<u8, VECTOR, _>(|at| (at as u8 % 16).wrapping_sub(2)));
        for at in (0..WINDOW).step_by(VECTOR) {
            let size = load(&self.sizes[at..]);
            let next = _mm256_add_epi8(size, positions);
            let near = _mm256_shuffle_epi8(load(&self.sizes[at + 2..]), next);
            let middle = _mm256_shuffle_epi8(load(&self.sizes[at + 18..]), next);
            let far = _mm256_shuffle_epi8(load(&self.sizes[at + 34..]), next);
            let next_size = _mm256_blendv_epi8(near, middle, _mm256_cmpgt_epi8(next, all(15)));
            let next_size = _mm256_blendv_epi8(next_size, far, _mm256_cmpgt_epi8(next, all(31)));
            store(&mut self.pair_sizes[at..], _mm256_add_epi8(size, next_size));
        }
    }

    /// Decodes pairs of elements from position `at`, until it meets an irregular one or the end of the window
    /// or of `out`. Returns the position and the length of the output there.
    #[inline]
    fn move_pairs(
        &self,
        window: &[u8; REACH],
        mut at: usize,
        out: &mut [u8],
        mut filled: usize,
    ) -> (usize, usize) {
        assert!(out.len() <= usize::from(IRREGULAR) + 1);
        let start = out.as_mut_ptr();
        while at < WINDOW && filled + 2 * MOVE <= out.len() {
            for position in [at, at + usize::from(self.sizes[at])] {
                // SAFETY: the second position is reached only if the first element is regular, and so takes at
                // most `1 + MOVE` bytes. Both are thus below `PARSED`, and a move from just after either is
                // within `window`. A regular element is at most `MOVE` long, so both moves end within `out`, and
                // a copy's starts there too, because its offset is at most `filled`.
                unsafe {
                    let offset = usize::from(*self.offsets.get_unchecked(position));
                    if offset > filled {
                        return (position, filled);
                    }
                    let earlier = start.add(filled - offset).cast_const();
                    let from = select_unpredictable(offset == 0, window.as_ptr().add(position + 1), earlier);
                    start.add(filled).cast::<[u8; MOVE]>().write(from.cast::<[u8; MOVE]>().read());
                    filled += usize::from(*self.lengths.get_unchecked(position));
                }
            }
            at += usize::from(self.pair_sizes[at]);
        }
        (at, filled)
    }
}

#[inline]
#[target_feature(enable = "avx2")]
fn load(bytes: &[u8]) -> __m256i {
    // SAFETY: the slice has been checked to hold a vector.
    unsafe { _mm256_loadu_si256(bytes[..VECTOR].as_ptr().cast()) }
}

/// `T` is `u8` or `u16`.
#[inline]
#[target_feature(enable = "avx2")]
fn store<T: Into<u16>>(numbers: &mut [T], vector: __m256i) {
    // SAFETY: the slice has been checked to hold a vector, and any bits are a valid integer.
    unsafe { _mm256_storeu_si256(numbers[..VECTOR / size_of::<T>()].as_mut_ptr().cast(), vector) }
}
