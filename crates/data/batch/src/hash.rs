//! The hash of a key of several columns.

use arrow::buffer::NullBuffer;
use xxhash_rust::xxh3::xxh3_64;

use crate::match_values;
use crate::rows::Rows;
use crate::value::Value;

const NULL_WORD: u64 = 0x6a09_e667_f3bc_c909;

/// Rows that are not distinct have the same hash, in every process of one build. If the only column has values of one
/// digit, different values have different hashes too.
pub fn hash_rows(keys: &Rows, seed: u64) -> Vec<u64> {
    let mut hashes = vec![mix(seed ^ NULL_WORD.rotate_left(17)); keys.count];
    for column in &keys.columns {
        match_values!(&column.values,
            numbers => add(&mut hashes, &column.nulls, numbers.iter().map(|&number| word_of(number))),
            strings => add(&mut hashes, &column.nulls, (0..keys.count).map(|row| xxh3_64(strings.get(row)))),
        );
    }
    hashes
}

#[inline(always)]
fn word_of<T: Value>(value: T) -> u64 {
    if T::DIGITS == 1 { value.digit(0) } else { mix(value.digit(0)) ^ value.digit(1) }
}

#[inline(always)]
fn add(hashes: &mut [u64], nulls: &Option<NullBuffer>, words: impl Iterator<Item = u64>) {
    let null_rows = nulls.as_ref().map(|nulls| !nulls.inner());
    let of_nulls = Vec::from_iter(
        null_rows.iter().flat_map(|rows| rows.set_indices()).map(|row| (row, mix(hashes[row] ^ NULL_WORD))),
    );
    tidewater_sys::vectorized!(&mut *hashes, |hashes| {
        hashes.iter_mut().zip(words).for_each(|(hash, word)| *hash = mix(*hash ^ word));
    });
    of_nulls.into_iter().for_each(|(row, hash)| hashes[row] = hash);
}

/// The finalizer of SplitMix64, which is a bijection.
#[inline(always)]
fn mix(mut word: u64) -> u64 {
    word = (word ^ word >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ word >> 31
}
