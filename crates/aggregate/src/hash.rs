//! The hash that routes records and places them in tables.
//!
//! It is the same on every machine, and depends on a record's values but not on how its lanes happen
//! to be held. Each lane adds a term, and a zero or an empty string adds nothing. The hash of a single
//! word can be undone, so a compressed run may store it in the word's place.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Lane;

const FINISH: u64 = 0x2d35_8dcc_aa6c_78a5;

/// Folds the high half of a word into the low, and multiplies. With an odd multiplier it can be undone.
#[inline(always)]
fn mix(word: u64, by: u64) -> u64 {
    (word ^ word >> 32).wrapping_mul(by)
}

#[inline(always)]
fn unmix(mixed: u64, inverse: u64) -> u64 {
    let folded = mixed.wrapping_mul(inverse);
    folded ^ folded >> 32
}

/// The inverse of an odd number modulo 2^64, by Newton's method.
pub fn inverse(odd: u64) -> u64 {
    (0..5).fold(odd, |guess, _| guess.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(guess))))
}

/// An odd multiplier with no pattern in it, from the SplitMix64 generator.
fn multiplier(seed: u64, position: usize) -> u64 {
    let mut z = ((seed << 20) + position as u64 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    (z ^ (z >> 31)) | 1
}

/// Hashes each row of `lanes` into `hashes`. Different seeds give unrelated hashes.
pub fn hash_lanes(lanes: &[Lane], rows: usize, seed: u64, hashes: &mut Vec<u64>) {
    let terms =
        || lanes.iter().enumerate().map(|(at, lane)| (lane, at + 1)).filter(|(lane, _)| !lane.is_zero());
    let mut start = multiplier(seed, 0);
    for (lane, position) in terms() {
        if let Lane::Constant(word) = lane {
            start = start.wrapping_add(mix(*word as u64, multiplier(seed, position)));
        }
    }
    hashes.clear();
    let varying = || terms().filter(|(lane, _)| !matches!(lane, Lane::Constant(_)));
    if let (Some((Lane::Words(words), position)), 1) = (varying().next(), varying().count()) {
        let by = multiplier(seed, position);
        hashes.extend(words.iter().map(|&word| mix(start.wrapping_add(mix(word as u64, by)), FINISH)));
        return;
    }
    hashes.resize(rows, start);
    for (lane, position) in varying() {
        add_terms(lane, multiplier(seed, position), hashes);
    }
    for hash in hashes {
        *hash = mix(*hash, FINISH);
    }
}

/// What [`hash_lanes`] gives for a single lane of words.
pub fn word_hasher(seed: u64) -> impl Fn(i64) -> u64 {
    let (start, by) = (multiplier(seed, 0), multiplier(seed, 1));
    move |word| mix(start.wrapping_add(mix(word as u64, by)), FINISH)
}

/// The single lane that has these hashes.
#[inline(always)]
pub fn unhash(hashes: impl Iterator<Item = u64>, seed: u64) -> Lane {
    let (start, by, finish) = (multiplier(seed, 0), inverse(multiplier(seed, 1)), inverse(FINISH));
    hashes.map(|hash| unmix(unmix(hash, finish).wrapping_sub(start), by) as i64).collect()
}

fn add_terms(lane: &Lane, by: u64, hashes: &mut [u64]) {
    if let Lane::Words(words) = lane {
        for (hash, &word) in hashes.iter_mut().zip(words) {
            *hash = hash.wrapping_add(mix(word as u64, by));
        }
        return;
    }
    for (row, hash) in hashes.iter_mut().enumerate() {
        let string = lane.string(row);
        if !string.is_empty() {
            *hash = hash.wrapping_add(xxh3_64_with_seed(string, by));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hashes(lanes: &[Lane], rows: usize) -> Vec<u64> {
        let mut hashes = Vec::new();
        hash_lanes(lanes, rows, 7, &mut hashes);
        hashes
    }

    #[test]
    fn the_form_of_a_lane_does_not_matter() {
        let varying = Lane::from_iter([1, 2]);
        let short = [Lane::Constant(5), varying.clone(), Lane::ZERO, Lane::ZERO];
        let empty = Lane::strings([&[][..], &[]].into_iter());
        let long = [Lane::from_iter([5, 5]), varying, Lane::from_iter([0, 0]), empty];
        assert_eq!(hashes(&short, 2), hashes(&long, 2));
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
