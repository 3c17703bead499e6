//! Finding groups without hashing, when keys are small numbers, as dictionary codes and flags are.

/// The most bits that a key's lanes may take together.
const MOST_BITS: u32 = 15;
/// The array is paid for by the records that have come, or a table of a few groups would take 128 KiB.
const PLACES_PER_RECORD: usize = 4;
pub const UNKNOWN: u32 = u32::MAX;

/// Remembers the groups that the index has found, in an array by key.
#[derive(Default)]
pub struct Shortcut {
    /// The bits given to each lane.
    widths: Vec<u32>,
    /// Each key's group and one, or zero if it is not known.
    groups: Vec<u32>,
    records: usize,
}

impl Shortcut {
    pub fn bytes(&self) -> usize {
        self.groups.len() * size_of::<u32>()
    }

    /// Each record's place in the array, if the keys are small enough. Wider keys start it afresh.
    pub fn places(&mut self, lanes: &[(usize, &[i64])]) -> Option<Vec<u32>> {
        let mut widths = Vec::with_capacity(lanes.len());
        for (lane, (_, words)) in lanes.iter().enumerate() {
            let width =
                |words: &[i64]| i64::BITS - words.iter().fold(0, |bits, word| bits | word).leading_zeros();
            // A glance at the first words spares most large keys the whole pass.
            let width = Some(width(&words[..words.len().min(8)]))
                .filter(|&first| first <= MOST_BITS)
                .map(|_| width(words))?;
            widths.push(width.max(self.widths.get(lane).copied().unwrap_or(0)));
        }
        let bits = Some(widths.iter().sum::<u32>()).filter(|&bits| bits <= MOST_BITS)?;
        let rows = lanes.first()?.1.len();
        self.records += rows;
        if 1 << bits > self.records * PLACES_PER_RECORD {
            return None;
        }
        if widths != self.widths {
            (self.widths, self.groups) = (widths, vec![0; 1 << bits]);
        }
        let mut places = vec![0; rows];
        for ((_, words), &width) in lanes.iter().zip(&self.widths) {
            places.iter_mut().zip(*words).for_each(|(place, &word)| *place = *place << width | word as u32);
        }
        Some(places)
    }

    /// Each record's group, or [`UNKNOWN`].
    pub fn find(&self, places: &[u32]) -> Vec<u32> {
        places.iter().map(|&place| self.groups[place as usize].wrapping_sub(1)).collect()
    }

    pub fn learn(&mut self, place: u32, group: u32) {
        self.groups[place as usize] = group + 1;
    }
}
