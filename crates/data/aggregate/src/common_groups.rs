//! Gives the *common* groups of each grouping set positions in an array.
//!
//! The plan says how many of each key's smallest codes are common. Those are ranks, or places in a dictionary of strings. A group is
//! common if all of its keys are, and its position is their codes in mixed radix. Any other group is *rare*. Which groups are common
//! depends only on the plan, so every task agrees on who adds a row's measures: the map for a common group, and the reducer for a rare one.

use std::ops::Range;

use tidewater_sys::vectorized;

use crate::ColumnVector;

/// The position of every rare group.
pub const RARE: u32 = u32::MAX;

#[derive(Debug)]
pub struct CommonGroups {
    /// For each set, its keys: their vectors in a row, and how many of their codes are common.
    sets: Vec<Vec<(Range<usize>, u32)>>,
    /// The number of common groups in each set.
    sizes: Vec<u32>,
    /// In this set the map counts each row of a common group twice, and whoever reads the row takes one back. So the job's row counts
    /// add up only if both the partials and the rows have arrived exactly once.
    pub checked_set: usize,
}

impl CommonGroups {
    /// The limit on the common groups of all sets together.
    pub const MAX: u32 = 1 << 22;

    /// `key_starts` has the first vector of each key. Returns `None` if there would be too many groups.
    pub(crate) fn new(codes: &[u32], key_starts: &[usize], sets: &[Vec<usize>]) -> Option<Self> {
        let key = |&key: &usize| Some((key_starts[key]..key_starts[key + 1], *codes.get(key)?));
        let keys = |set: &Vec<usize>| set.iter().map(key).collect::<Option<Vec<_>>>();
        let sets = sets.iter().map(keys).collect::<Option<Vec<_>>>()?;
        let size = |keys: &Vec<(_, u32)>| keys.iter().try_fold(1u32, |size, key| size.checked_mul(key.1));
        let sizes = sets.iter().map(size).collect::<Option<Vec<_>>>()?;
        let checked_set = (0..sets.len()).min_by_key(|&set| sizes[set])?;
        let total = sizes.iter().try_fold(0u32, |total, &size| total.checked_add(size))?;
        (total <= Self::MAX).then_some(Self { sets, sizes, checked_set })
    }

    pub fn sizes(&self) -> &[u32] {
        &self.sizes
    }

    pub fn total(&self) -> usize {
        self.sizes.iter().sum::<u32>() as usize
    }

    /// Appends the position of each row's group in one set. `keys` starts with the vectors of all keys.
    pub(crate) fn locate(&self, set: usize, keys: &[ColumnVector], rows: usize, positions: &mut Vec<u32>) {
        let filled = positions.len();
        positions.resize(filled + rows, 0);
        let positions = &mut positions[filled..];
        for (vectors, codes) in &self.sets[set] {
            let codes = *codes;
            let words = keys[vectors.start].words(rows);
            let words = &words[..];
            vectorized!(
                &mut *positions,
                |positions| for (position, &word) in positions.iter_mut().zip(words) {
                    let is_common = ((word as u64) < u64::from(codes)) & (*position != RARE);
                    *position =
                        if is_common { position.wrapping_mul(codes).wrapping_add(word as u32) } else { RARE };
                }
            );
            for vector in keys[vectors.clone()][1..].iter().filter(|vector| !vector.is_zero()) {
                if let ColumnVector::Bytes(_) = vector {
                    vector.for_each_string(|row, _| positions[row] = RARE);
                    continue;
                }
                for (position, &word) in positions.iter_mut().zip(&vector.words(rows)[..]) {
                    *position = if word == 0 { *position } else { RARE };
                }
            }
        }
    }

    /// Returns the key vectors of one set's groups at these positions.
    pub(crate) fn keys_at(&self, set: usize, positions: &[u32]) -> Vec<ColumnVector> {
        let mut keys = Vec::new();
        let mut stride = self.sizes[set];
        for (vectors, codes) in &self.sets[set] {
            stride /= codes;
            keys.push(match self.sets[set].len() {
                1 => positions.iter().map(|&position| i64::from(position)).collect(),
                _ => positions.iter().map(|position| i64::from(position / stride % codes)).collect(),
            });
            keys.extend(vectors.clone().skip(1).map(|_| ColumnVector::ZERO));
        }
        keys
    }
}
