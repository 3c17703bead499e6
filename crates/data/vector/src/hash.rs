//! The hash that routes records and places them in tables.
//!
//! It is the same on every machine, and depends on a record's values but not on how its vectors happen
//! to be held. Each vector adds a term, and a zero or an empty string adds nothing.
//!
//! Whoever supplies the input must not be able to choose keys that collide (hash flooding). So every
//! seed comes from [`random_seed`], and no two keys collide under all seeds:
//!
//! - The first vector's term is a bijection, so keys that differ only there never collide.
//! - Each later vector's term is multilinear in the word's two 32-bit halves (Dietzfelbinger's
//!   multiply-shift family), so keys that differ there collide under about one seed in 2^32 at most.
//!   One multiplication would not do: it carries nothing from a word's top bits downwards, so the top
//!   bits of two vectors could cancel whatever the multipliers.
//! - A string's term is XXH3 with a secret seed.

use std::hash::{BuildHasher, RandomState};
use tidewater_sys::vectorized;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::ColumnVector;

const FINAL_MULTIPLIER: u64 = 0x2d35_8dcc_aa6c_78a5;

/// Folds the high half of a word into the low, and multiplies. With an odd multiplier it can be undone.
#[inline(always)]
fn mix(word: u64, by: u64) -> u64 {
    (word ^ word >> 32).wrapping_mul(by)
}

/// The inverse of an odd number modulo 2^64, by Newton's method.
pub const fn inverse(odd: u64) -> u64 {
    let mut guess = odd;
    while odd.wrapping_mul(guess) != 1 {
        guess = guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess)));
    }
    guess
}

/// A seed that cannot be predicted from outside the process.
pub fn random_seed() -> u64 {
    RandomState::new().hash_one(0u8)
}

/// An odd multiplier with no pattern in it: the output of the SplitMix64 generator at `index`.
fn multiplier(seed: u64, index: usize) -> u64 {
    let mut z = seed.wrapping_add((index as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15));
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    (z ^ (z >> 31)) | 1
}

/// How the words of one vector become terms of the hash.
#[derive(Clone, Copy)]
enum HashTerm {
    Invertible { by: u64 },
    Multilinear { whole_by: u64, high_by: u64 },
}

impl HashTerm {
    fn of_vector(seed: u64, vector: usize) -> Self {
        let by = vector_multiplier(seed, vector);
        match vector {
            0 => Self::Invertible { by },
            _ => Self::Multilinear { whole_by: by, high_by: multiplier(seed, 2 * vector + 2) },
        }
    }

    #[inline(always)]
    fn of_word(self, word: i64) -> u64 {
        let word = word as u64;
        match self {
            Self::Invertible { by } => mix(word, by),
            Self::Multilinear { whole_by, high_by } => {
                word.wrapping_mul(whole_by).wrapping_add((word >> 32).wrapping_mul(high_by))
            }
        }
    }
}

/// The multiplier at index 0 starts the sum, and each vector has the next two.
fn vector_multiplier(seed: u64, vector: usize) -> u64 {
    multiplier(seed, 2 * vector + 1)
}

/// Hashes each row of `vectors` into `hashes`. Different seeds give unrelated hashes.
pub fn hash_vectors(vectors: &[ColumnVector], rows: usize, seed: u64, hashes: &mut Vec<u64>) {
    let terms = || vectors.iter().zip(0..).filter(|(vector, _)| !vector.is_zero());
    let mut start = multiplier(seed, 0);
    for (vector, position) in terms() {
        if let ColumnVector::Constant(word) = vector {
            start = start.wrapping_add(HashTerm::of_vector(seed, position).of_word(*word));
        }
    }
    let varying = || terms().filter(|(vector, _)| !matches!(vector, ColumnVector::Constant(_)));
    if let (Some((ColumnVector::Words(words), position)), 1) = (varying().next(), varying().count()) {
        let term = HashTerm::of_vector(seed, position);
        let words = &words[..];
        hashes.resize(words.len(), 0);
        return vectorized!(&mut hashes[..], |hashes| for (hash, &word) in hashes.iter_mut().zip(words) {
            *hash = mix(start.wrapping_add(term.of_word(word)), FINAL_MULTIPLIER);
        });
    }
    hashes.clear();
    hashes.resize(rows, start);
    for (vector, position) in varying() {
        add_terms(vector, seed, position, hashes);
    }
    vectorized!(&mut hashes[..], |hashes| for hash in hashes {
        *hash = mix(*hash, FINAL_MULTIPLIER);
    });
}

/// Replaces `sums` with each row's sum of terms, leaving out the vector at `skipped`. Only the high bits of a sum are
/// well mixed. It is zero if all those vectors are.
pub fn sum_other_terms(
    vectors: &[ColumnVector],
    skipped: usize,
    rows: usize,
    seed: u64,
    sums: &mut Vec<u64>,
) {
    sums.clear();
    sums.resize(rows, 0);
    for (position, vector) in vectors.iter().enumerate().filter(|&(position, _)| position != skipped) {
        match vector {
            ColumnVector::Constant(0) => {}
            ColumnVector::Constant(_) => {
                add_terms(&ColumnVector::Words(vector.words(rows)), seed, position, sums)
            }
            _ => add_terms(vector, seed, position, sums),
        }
    }
}

/// A keyed bijection on the numbers of a given width. It serves as a hash that can be stored in place of the
/// number.
#[derive(Clone, Copy, Debug)]
pub struct Permutation {
    mask: u64,
    /// At least half the width, so that folding twice changes nothing.
    fold: u32,
    start: u64,
    by: u64,
    by_inverse: u64,
}

impl Permutation {
    pub fn new(seed: u64, width: u8) -> Self {
        let by = vector_multiplier(seed, 0);
        let mask = u64::MAX >> (64 - width);
        Self { mask, fold: width.div_ceil(2).into(), start: multiplier(seed, 0), by, by_inverse: inverse(by) }
    }

    #[inline(always)]
    pub fn apply(self, number: u64) -> u64 {
        let mixed = number.wrapping_mul(self.by).wrapping_add(self.start) & self.mask;
        (mixed ^ mixed >> self.fold).wrapping_mul(FINAL_MULTIPLIER) & self.mask
    }

    #[inline(always)]
    pub fn invert(self, image: u64) -> u64 {
        let folded = image.wrapping_mul(const { inverse(FINAL_MULTIPLIER) }) & self.mask;
        (folded ^ folded >> self.fold).wrapping_sub(self.start).wrapping_mul(self.by_inverse) & self.mask
    }
}

fn add_terms(vector: &ColumnVector, seed: u64, position: usize, hashes: &mut [u64]) {
    if let ColumnVector::Words(words) = vector {
        let term = HashTerm::of_vector(seed, position);
        let words = &words[..];
        return vectorized!(hashes, |hashes| for (hash, &word) in hashes.iter_mut().zip(words) {
            *hash = hash.wrapping_add(term.of_word(word));
        });
    }
    let string_seed = vector_multiplier(seed, position);
    vector.for_each_string(|row, string| {
        hashes[row] = hashes[row].wrapping_add(xxh3_64_with_seed(string, string_seed))
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hashes(vectors: &[ColumnVector], rows: usize) -> Vec<u64> {
        let mut hashes = Vec::new();
        hash_vectors(vectors, rows, 7, &mut hashes);
        hashes
    }

    #[test]
    fn the_form_of_a_vector_does_not_matter() {
        let varying = ColumnVector::from_iter([1, 2]);
        let short = [ColumnVector::Constant(5), varying.clone(), ColumnVector::ZERO, ColumnVector::ZERO];
        let empty = ColumnVector::strings([&[][..], &[]].into_iter());
        let long = [ColumnVector::from_iter([5, 5]), varying, ColumnVector::from_iter([0, 0]), empty];
        assert_eq!(hashes(&short, 2), hashes(&long, 2));
    }

    /// Each vector varies only in the top bits of its word, or of each half of it.
    #[test]
    fn the_top_bits_of_different_vectors_do_not_cancel() {
        const ROWS: usize = 1 << 12;
        for pattern in [1 << 61, 1 << 61 | 1 << 29, 1 << 29] {
            let digit = |row: usize, vector: usize| (row >> (3 * vector) & 7) as i64;
            let vector = |vector| (0..ROWS).map(|row| digit(row, vector).wrapping_mul(pattern)).collect();
            let mut hashes = hashes(&(0..4).map(vector).collect::<Vec<ColumnVector>>(), ROWS);
            hashes.sort_unstable();
            hashes.dedup();
            assert_eq!(hashes.len(), ROWS, "{pattern:x}");
        }
    }

    #[test]
    fn keys_chosen_against_one_seed_spread_under_a_seed_that_differs_in_any_bit() {
        const ROWS: usize = 6400;
        let unmix = |mixed: u64, by| mix(mixed.wrapping_mul(inverse(by)), 1);
        let unhash = |hash| {
            unmix(unmix(hash, FINAL_MULTIPLIER).wrapping_sub(multiplier(7, 0)), vector_multiplier(7, 0))
                as i64
        };
        let chosen = [(0..ROWS as u64).map(unhash).collect()];
        assert!(hashes(&chosen, ROWS).into_iter().eq(0..ROWS as u64));
        for bit in 0..64 {
            let mut hashes = Vec::new();
            hash_vectors(&chosen, ROWS, 7 ^ 1 << bit, &mut hashes);
            let mut counts = [0u32; 64];
            hashes.iter().for_each(|hash| counts[(hash >> 58) as usize] += 1);
            assert!(counts.iter().all(|count| (50..150).contains(count)), "bit {bit}: {counts:?}");
        }
    }

    #[test]
    fn a_permutation_can_be_undone_and_spreads_patterned_numbers_evenly() {
        for (seed, (width, shift)) in
            (0..).zip([(32, 0), (32, 16), (41, 10), (41, 25), (64, 0), (64, 32), (64, 48)])
        {
            let permutation = Permutation::new(seed, width);
            let mut counts = [0u32; 64];
            for number in (0..64_000).map(|n| n << shift) {
                assert_eq!(permutation.invert(permutation.apply(number)), number);
                counts[(permutation.apply(number) >> (width - 6)) as usize] += 1;
            }
            assert!(counts.iter().all(|count| (850..1150).contains(count)), "{width}, {shift}: {counts:?}");
        }
    }

    #[test]
    fn patterned_keys_spread_evenly() {
        for shift in [0, 10, 32, 47] {
            let mut counts = [0u32; 64];
            for hash in hashes(&[(0..64_000).map(|n| n << shift).collect()], 64_000) {
                counts[(hash >> 58) as usize] += 1;
            }
            assert!(counts.iter().all(|count| (850..1150).contains(count)), "{shift}: {counts:?}");
        }
    }
}
