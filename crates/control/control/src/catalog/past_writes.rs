//! A Bloom filter of the request ids of saves, or of exports, whose outcomes have been forgotten.
//!
//! It never misses such an id, so no retry can repeat its write, however late it comes. It may mistake a new id for an
//! old one, which costs a refusal: one in 10,000 when it holds an id for every 20 of its bits. It then gets a
//! further layer, if the catalog has room. It can also inherit the layers of a cluster whose tables were recovered.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tidewater_types::format::Since;
use tidewater_types::{ByteCount, Failure, JobId};
use xxhash_rust::xxh3::xxh3_64;

use super::refusal;

const BITS_PER_ID: u64 = 10;
/// An id for every 20 bits sets this share of them.
const MAX_PERCENT_SET: usize = 39;
const SAMPLE_BYTES: usize = 4096;
/// A layer with this much for each id mistakes about one new id in 200 million.
const RECOVERED_BYTES_PER_ID: usize = 8;
const MIN_RECOVERED_BYTES: usize = 4096;
/// A piece fits in one log entry.
const PIECE_BYTES: usize = 32 << 10;

/// A part of one layer of a recovered cluster's filter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteFilterPiece {
    layer_hash: u64,
    layer_bytes: u32,
    offset: u32,
    bits: Vec<u8>,
}

impl WriteFilterPiece {
    pub(crate) fn is_too_long(&self) -> bool {
        self.bits.len() > PIECE_BYTES
    }
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PastWrites {
    /// The layer that takes new ids. It is empty until the first is added.
    bits: Vec<u8>,
    #[serde(with = "Since::<13>")]
    full_layers: Vec<Vec<u8>>,
    /// The layers of recovered clusters, by their hashes.
    #[serde(with = "Since::<13>")]
    inherited: BTreeMap<u64, Vec<u8>>,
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
        self.layers().any(|bits| has(bits, id))
    }

    pub fn may_have_inherited(&self, id: JobId) -> bool {
        self.inherited.values().any(|bits| has(bits, id))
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

    /// Returns the pieces of a filter that has the `recent` ids, and then all of this one's.
    pub fn pieces_with(&self, recent: &[JobId]) -> Vec<WriteFilterPiece> {
        let mut newest = Self::default();
        let size = ByteCount((RECOVERED_BYTES_PER_ID * recent.len()).max(MIN_RECOVERED_BYTES) as u64);
        recent.iter().for_each(|&id| newest.add(id, size));
        let mut pieces = Vec::new();
        for layer in newest.layers().chain(self.layers()) {
            let layer_hash = xxh3_64(layer);
            for (bits, offset) in layer.chunks(PIECE_BYTES).zip((0..).step_by(PIECE_BYTES)) {
                pieces.push(WriteFilterPiece {
                    layer_hash,
                    layer_bytes: layer.len() as u32,
                    offset,
                    bits: bits.into(),
                });
            }
        }
        pieces
    }

    pub fn inherited_size(&self) -> ByteCount {
        self.inherited.values().map(|bits| ByteCount(bits.len() as u64)).sum()
    }

    /// A new layer may take no more than `room`.
    pub fn inherit(&mut self, piece: &WriteFilterPiece, room: ByteCount) -> Result<(), Failure> {
        let malformed = || Failure::invalid("the recovered request ids are damaged");
        if (piece.layer_bytes as usize) < MIN_RECOVERED_BYTES {
            return Err(malformed());
        }
        if !self.inherited.contains_key(&piece.layer_hash) && u64::from(piece.layer_bytes) > room.0 {
            return Err(refusal("the catalog has no room for more of them"));
        }
        let layer =
            self.inherited.entry(piece.layer_hash).or_insert_with(|| vec![0; piece.layer_bytes as usize]);
        let start = piece.offset as usize;
        layer.get_mut(start..start + piece.bits.len()).ok_or_else(malformed)?.copy_from_slice(&piece.bits);
        Ok(())
    }

    fn layers(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.full_layers
            .iter()
            .chain(self.inherited.values())
            .chain([&self.bits])
            .filter(|bits| !bits.is_empty())
    }
}

fn has(bits: &[u8], id: JobId) -> bool {
    positions(id, bits.len()).all(|(byte, mask)| bits[byte] & mask != 0)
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

/// This shows what is left of a known bug. See journal/bugs/filter-of-old-saves-filled-up.md.
#[test]
fn expected_failure_mistakes_stay_rare_without_room_for_another_layer() {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

    let id = |number: u32| JobId(BuildHasherDefault::<DefaultHasher>::new().hash_one(number));
    let mut filter = PastWrites::default();
    (0..30_000).for_each(|number| filter.add(id(number), ByteCount(25_000)));
    assert!((100_000..200_000).filter(|&number| filter.may_have(id(number))).count() > 1000);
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

#[test]
fn an_inherited_filter_has_every_id_and_is_stored_once() {
    let id = |number: u32| JobId(xxh3_64(&number.to_le_bytes()));
    let mut lost = PastWrites::default();
    (0..10_000).for_each(|number| lost.add(id(number), ByteCount(100_000)));
    let pieces = lost.pieces_with(&Vec::from_iter((10_000..19_000).map(id)));
    let mut heir = PastWrites::default();
    assert!(heir.inherit(&pieces[0], ByteCount(1000)).is_err());
    for room in [ByteCount(100_000), ByteCount(0)] {
        pieces.iter().for_each(|piece| heir.inherit(piece, room).unwrap());
    }
    assert_eq!(heir.size(), ByteCount(172_000));
    assert!((0..30_000).all(|number| heir.may_have(id(number)) == (number < 19_000)));
    assert_eq!(heir.pieces_with(&[]).len(), pieces.len());
}
