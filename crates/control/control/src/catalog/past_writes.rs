//! A Bloom filter of the request ids of saves, or of exports, whose outcomes have been forgotten.
//!
//! It never misses such an id, so no retry can repeat its write, however late it comes. It may mistake a new id for an
//! old one, which costs a refusal: one in 10,000 when it holds an id for every 20 of its bits. It then gets a
//! further layer, if the catalog has room.

use serde::{Deserialize, Serialize};
use tidewater_types::format::Since;
use tidewater_types::{ByteCount, JobId};

const BITS_PER_ID: u64 = 10;
/// An id for every 20 bits sets this share of them.
const MAX_PERCENT_SET: usize = 39;
const SAMPLE_BYTES: usize = 4096;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PastWrites {
    /// The layer that takes new ids. It is empty until the first is added.
    bits: Vec<u8>,
    #[serde(with = "Since::<13>")]
    full_layers: Vec<Vec<u8>>,
}

impl PastWrites {
    pub fn size(&self) -> ByteCount {
        self.layers().map(|bits| ByteCount(bits.len() as u64)).sum()
    }

    pub fn add(&mut self, id: JobId, size_if_new: ByteCount) {
        if self.bits.is_empty() {
            self.bits = vec![0; size_if_new.as_usize().max(1)];
        }
        positions(id, self.bits.len()).for_each(|(byte, mask)| self.bits[byte] |= mask);
    }

    pub fn may_have(&self, id: JobId) -> bool {
        self.layers().any(|bits| positions(id, bits.len()).all(|(byte, mask)| bits[byte] & mask != 0))
    }

    /// Whether further ids should go to a new layer.
    pub fn is_crowded(&self) -> bool {
        let sample = &self.bits[..self.bits.len().min(SAMPLE_BYTES)];
        let ones: usize = sample.iter().map(|byte| byte.count_ones() as usize).sum();
        100 * ones > MAX_PERCENT_SET * 8 * sample.len()
    }

    pub fn add_layer(&mut self, size: ByteCount) {
        self.full_layers.push(std::mem::replace(&mut self.bits, vec![0; size.as_usize()]));
    }

    fn layers(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.full_layers.iter().chain([&self.bits]).filter(|bits| !bits.is_empty())
    }
}

/// The id is a hash of the request id already, so double hashing needs only its two halves.
fn positions(JobId(hash): JobId, bytes: usize) -> impl Iterator<Item = (usize, u8)> {
    (0..BITS_PER_ID).map(move |probe| {
        let bit = ((hash >> 32) + probe * u64::from(hash as u32 | 1)) % (8 * bytes as u64);
        ((bit / 8) as usize, 1 << (bit % 8))
    })
}

#[test]
fn no_id_is_missed_and_few_are_mistaken() {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    let id = |number: u32| JobId(BuildHasherDefault::<DefaultHasher>::new().hash_one(number));
    let mut filter = PastWrites::default();
    assert!(!filter.may_have(id(0)));
    (0..100_000).for_each(|number| filter.add(id(number), ByteCount(250_000)));
    assert!((0..100_000).all(|number| filter.may_have(id(number))));
    let mistaken = (100_000..1_100_000).filter(|&number| filter.may_have(id(number))).count();
    assert!(mistaken < 150, "{mistaken} of a million");
}

#[test]
fn layers_keep_mistakes_rare_beyond_the_first_ones_capacity() {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    let id = |number: u32| JobId(BuildHasherDefault::<DefaultHasher>::new().hash_one(number));
    let size = ByteCount(25_000);
    let mut filter = PastWrites::default();
    for number in 0..28_000 {
        if filter.is_crowded() {
            filter.add_layer(size);
        }
        filter.add(id(number), size);
    }
    assert_eq!(filter.size(), ByteCount(3 * size.0));
    assert!((0..28_000).all(|number| filter.may_have(id(number))));
    let mistaken = (100_000..1_100_000).filter(|&number| filter.may_have(id(number))).count();
    assert!(mistaken < 400, "{mistaken} of a million");
}
