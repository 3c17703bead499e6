//! A Bloom filter of the request ids of saves, or of exports, whose outcomes have been forgotten.
//!
//! It never misses such an id, so no retry can repeat its write, however late it comes. It may mistake a new id for an
//! old one, which costs a refusal: one in 10,000 when it holds an id for every 20 of its bits.

use serde::{Deserialize, Serialize};
use tidewater_types::{ByteCount, JobId};

const BITS_PER_ID: u64 = 10;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PastWrites {
    /// This is empty until the first id is added. After that its length never changes.
    bits: Vec<u8>,
}

impl PastWrites {
    pub fn size(&self) -> ByteCount {
        ByteCount(self.bits.len() as u64)
    }

    pub fn add(&mut self, id: JobId, size_if_new: ByteCount) {
        if self.bits.is_empty() {
            self.bits = vec![0; size_if_new.as_usize().max(1)];
        }
        positions(id, self.bits.len()).for_each(|(byte, mask)| self.bits[byte] |= mask);
    }

    pub fn may_have(&self, id: JobId) -> bool {
        !self.bits.is_empty()
            && positions(id, self.bits.len()).all(|(byte, mask)| self.bits[byte] & mask != 0)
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
