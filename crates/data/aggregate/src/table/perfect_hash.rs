//! Finding groups without hashing, when keys are small numbers, as dictionary codes and flags are.

/// The most bits that a key's vectors may take together.
const MAX_BITS: u32 = 15;
/// The array is paid for by the records that have come, or a table of a few groups would take 128 KiB.
const SLOTS_PER_RECORD: usize = 4;
pub const UNKNOWN: u32 = u32::MAX;

/// Remembers the groups that the index has found, in an array by key.
#[derive(Default)]
pub struct PerfectHashCache {
    /// The bits given to each vector.
    widths: Vec<u32>,
    /// Each key's group and one, or zero if it is not known.
    groups: Vec<u32>,
    records: usize,
}

impl PerfectHashCache {
    pub fn bytes(&self) -> usize {
        self.groups.len() * size_of::<u32>()
    }

    /// Each record's place in the array, if the keys are small enough. Wider keys start it afresh.
    pub fn slots(&mut self, vectors: &[(usize, &[i64])]) -> Option<Vec<u32>> {
        let mut widths = Vec::with_capacity(vectors.len());
        for (vector, (_, words)) in vectors.iter().enumerate() {
            let width =
                |words: &[i64]| i64::BITS - words.iter().fold(0, |bits, word| bits | word).leading_zeros();
            // A glance at the first words spares most large keys the whole pass.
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
