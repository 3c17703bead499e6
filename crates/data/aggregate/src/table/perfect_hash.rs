//! Finds groups without hashing if the keys are small integers, such as dictionary codes and flags. The bits of
//! the keys are concatenated to index an array, as in DuckDB's perfect hash aggregate.

/// The most bits that a key's vectors may take together.
const MAX_BITS: u32 = 15;
/// The array may have only this many slots for each record seen. Otherwise a table of a few groups could take 128
/// KiB.
const SLOTS_PER_RECORD: usize = 4;
pub const UNKNOWN: u32 = u32::MAX;

/// Remembers the groups that the index has found, in an array by key.
#[derive(Default)]
pub struct PerfectHashCache {
    /// The bits given to each vector.
    widths: Vec<u32>,
    /// Each key's group number plus one, or zero if the group is not known.
    groups: Vec<u32>,
    records: usize,
}

impl PerfectHashCache {
    pub fn bytes(&self) -> usize {
        self.groups.len() * size_of::<u32>()
    }

    /// Returns each record's slot in the array, if the keys are small enough. Keys that are wider than before
    /// reset the array.
    pub fn slots(&mut self, vectors: &[(usize, &[i64])]) -> Option<Vec<u32>> {
        let mut widths = Vec::with_capacity(vectors.len());
        for (vector, (_, words)) in vectors.iter().enumerate() {
            let width =
                |words: &[i64]| i64::BITS - words.iter().fold(0, |bits, word| bits | word).leading_zeros();
            // Checking the first few words rejects most large keys without a pass over the whole vector.
            let width = Some(width(&words[..words.len().min(8)]))
                .filter(|&first| first <= MAX_BITS)
                .map(|_| width(words))?;
            widths.push(width.max(self.widths.get(vector).copied().unwrap_or(0)));
        }
        let bits = Some(widths.iter().sum::<u32>()).filter(|&bits| bits <= MAX_BITS)?;
        let rows = vectors.first()?.1.len();
        self.records += rows;
        if 1 << bits > self.records * SLOTS_PER_RECORD {
            return None;
        }
        if widths != self.widths {
            (self.widths, self.groups) = (widths, vec![0; 1 << bits]);
        }
        let mut slots = vec![0; rows];
        for ((_, words), &width) in vectors.iter().zip(&self.widths) {
            slots.iter_mut().zip(*words).for_each(|(place, &word)| *place = *place << width | word as u32);
        }
        Some(slots)
    }

    /// Each record's group, or [`UNKNOWN`].
    pub fn find(&self, slots: &[u32]) -> Vec<u32> {
        slots.iter().map(|&place| self.groups[place as usize].wrapping_sub(1)).collect()
    }

    pub fn learn(&mut self, place: u32, group: u32) {
        self.groups[place as usize] = group + 1;
    }
}
