//! Spark's bitmaps, each of which is an exact set of up to 32,768 neighbouring integers.
//!
//! Spark's take 4 KiB however few bits are set. Those of `sparse_bitmap_agg` are the entries of their words, in order.
//! Users store both, so neither may change.
//!
//! A state is small while it can be, and its first byte gives its form. A *sparse* one lists
//! the words that are not zero, and then unused entries. A *dense* one is a bitmap. See `journal/month-to-date.md`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BinaryBuilder, Int64Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type};
use tidewater_types::Failure;

use super::{AggregateFunction, ParameterType};
use crate::merge::Opaque;
use crate::ordinal;
use crate::state::{Argument, CompleteGroups, Derived, Input, State};

static OF_POSITIONS: Derived = Derived { data_type: DataType::Binary, compute: of_positions };
static OF_BITMAPS: Derived = Derived { data_type: DataType::Binary, compute: of_bitmaps };
static OF_SPARSE: Derived = Derived { data_type: DataType::Binary, compute: of_sparse_bitmaps };
static UNION: Opaque = Opaque { merge, max_bytes: 1 + BITMAP_BYTES, is_idempotent: true };

const BITMAP_BYTES: usize = 4096;
const SPARSE: u8 = 0;
const DENSE: u8 = 1;
const MAX_ENTRIES: usize = 64;
const ENTRY_BYTES: usize = 10;

/// The index of 64 bits in a bitmap, and those bits. An unused entry has none set.
type Word = (u16, u64);

pub enum Bitmap {
    Construct,
    Or,
    ConstructSparse,
    CountSparse,
}

impl Bitmap {
    fn input(&self) -> Input {
        Input::Derived(match self {
            Self::Construct | Self::ConstructSparse => &OF_POSITIONS,
            Self::Or => &OF_BITMAPS,
            Self::CountSparse => &OF_SPARSE,
        })
    }
}

impl AggregateFunction for Bitmap {
    fn names(&self) -> &'static [&'static str] {
        match self {
            Self::Construct => &["bitmap_construct_agg"],
            Self::Or => &["bitmap_or_agg"],
            Self::ConstructSparse => &["sparse_bitmap_agg"],
            Self::CountSparse => &["sparse_bitmap_or_count"],
        }
    }

    fn parameters(&self) -> &'static [ParameterType] {
        if let Self::Construct | Self::ConstructSparse = self {
            &[ParameterType::Number]
        } else {
            &[ParameterType::Binary]
        }
    }

    fn result_type(&self, _: &[DataType]) -> DataType {
        if let Self::CountSparse = self { DataType::Int64 } else { DataType::Binary }
    }

    fn padded_bytes(&self) -> usize {
        if let Self::Construct | Self::Or = self { BITMAP_BYTES } else { 0 }
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Opaque(self.input(), &UNION)]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        let states = groups.opaque(self.input(), &UNION);
        let count = |state| sorted_words(state).iter().map(|word| i64::from(word.1.count_ones())).sum();
        let entries = |state| Vec::from_iter(sorted_words(state).into_iter().flat_map(entry_of));
        match self {
            Self::CountSparse => return Ok(Arc::new(Int64Array::from_iter_values(states.map(count)))),
            Self::ConstructSparse => return Ok(Arc::new(BinaryArray::from_iter_values(states.map(entries)))),
            Self::Construct | Self::Or => {}
        }
        let mut bitmaps = vec![0; groups.groups * BITMAP_BYTES];
        for (bitmap, state) in bitmaps.chunks_mut(BITMAP_BYTES).zip(states) {
            set_bits(bitmap, state);
        }
        let offsets = OffsetBuffer::from_repeated_length(BITMAP_BYTES, groups.groups);
        Ok(Arc::new(BinaryArray::new(offsets, bitmaps.into(), None)))
    }
}

fn of_positions(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    // A number of any type that is out of range is still so as a DOUBLE.
    let positions =
        cast(arguments[0].array, &DataType::Float64).map_err(|error| Failure::internal(error.to_string()))?;
    let mut states = BinaryBuilder::with_capacity(positions.len(), (1 + ENTRY_BYTES) * positions.len());
    for position in positions.as_primitive::<Float64Type>() {
        if let Some(position) = position.filter(|it| !(0.0..8.0 * BITMAP_BYTES as f64).contains(it)) {
            return Err(Failure::data(format!(
                "a bitmap has no position {position}: take bitmap_bit_position of the value"
            )));
        }
        states.append_option(position.map(|position| {
            let mut state = [SPARSE; 1 + ENTRY_BYTES];
            state[1..].copy_from_slice(&entry_of((position as u16 / 64, 1 << (position as u16 % 64))));
            state
        }));
    }
    Ok(Arc::new(states.finish()))
}

/// As in Spark, the bytes beyond a bitmap's size are ignored.
fn of_bitmaps(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    let (bitmaps, nulls) = (ordinal::strings(arguments[0].array), ordinal::nulls(arguments[0].array));
    let state = |row| {
        let bitmap = bitmaps.value(row);
        let bitmap = &bitmap[..bitmap.len().min(BITMAP_BYTES)];
        let mut sparse = vec![SPARSE];
        sparse.extend(words_of_bitmap(bitmap).flat_map(entry_of));
        if sparse.len() / ENTRY_BYTES <= MAX_ENTRIES { sparse } else { [&[DENSE], bitmap].concat() }
    };
    let states =
        (0..bitmaps.len()).map(|row| nulls.as_ref().is_none_or(|it| it.is_valid(row)).then(|| state(row)));
    Ok(Arc::new(BinaryArray::from_iter(states)))
}

fn of_sparse_bitmaps(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    let (bitmaps, nulls) = (ordinal::strings(arguments[0].array), ordinal::nulls(arguments[0].array));
    let mut states = BinaryBuilder::new();
    for row in 0..bitmaps.len() {
        let is_valid = nulls.as_ref().is_none_or(|it| it.is_valid(row));
        let mut state = [&[SPARSE][..], if is_valid { bitmaps.value(row) } else { &[] }].concat();
        let entries = words(&state).filter(|word| usize::from(word.0) < BITMAP_BYTES / 8).count();
        if state.len() != 1 + entries * ENTRY_BYTES || !words(&state).is_sorted_by(|one, next| one.0 < next.0)
        {
            return Err(Failure::data("sparse_bitmap_or_count takes only the results of sparse_bitmap_agg"));
        }
        if entries > MAX_ENTRIES {
            let sparse = std::mem::replace(&mut state, [&[DENSE][..], &[0; BITMAP_BYTES]].concat());
            set_bits(&mut state[1..], &sparse);
        }
        states.append_option(is_valid.then_some(state));
    }
    Ok(Arc::new(states.finish()))
}

fn words_of_bitmap(bitmap: &[u8]) -> impl Iterator<Item = Word> {
    let (whole, rest) = bitmap.as_chunks();
    let last = rest.iter().rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
    (0..).zip(whole.iter().map(|&bits| u64::from_le_bytes(bits)).chain([last])).filter(|word| word.1 != 0)
}

fn sorted_words(state: &[u8]) -> Vec<Word> {
    let mut words = match state {
        [] => Vec::new(),
        [DENSE, bitmap @ ..] => words_of_bitmap(bitmap).collect(),
        _ => words(state).collect(),
    };
    words.sort_unstable();
    words
}

fn entry_of((index, bits): Word) -> [u8; ENTRY_BYTES] {
    *(u128::from(index) << 64 | u128::from(bits)).to_le_bytes().first_chunk().expect("an entry is shorter")
}

fn word_of(&[bits @ .., low, high]: &[u8; ENTRY_BYTES]) -> Word {
    (u16::from_le_bytes([low, high]), u64::from_le_bytes(bits))
}

fn words(sparse: &[u8]) -> impl Iterator<Item = Word> {
    sparse[1..].as_chunks().0.iter().map(word_of).take_while(|word| word.1 != 0)
}

/// Returns whether there was room.
fn try_insert(sparse: &mut [u8], (index, bits): Word) -> bool {
    let has_room = |(held, bits): Word| held == index || bits == 0;
    let entry = sparse[1..].as_chunks_mut().0.iter_mut().find(|entry| has_room(word_of(entry)));
    entry.map(|entry| *entry = entry_of((index, bits | word_of(entry).1))).is_some()
}

fn set_bits(bitmap: &mut [u8], state: &[u8]) {
    let or =
        |held: &mut [u8], bytes: &[u8]| held.iter_mut().zip(bytes).for_each(|(held, byte)| *held |= byte);
    match state {
        [] => {}
        [DENSE, bytes @ ..] => or(bitmap, bytes),
        _ => words(state)
            .for_each(|(index, bits)| or(&mut bitmap[8 * usize::from(index)..][..8], &bits.to_le_bytes())),
    }
}

fn merge(held: &mut [u8], other: &[u8], replacement: &mut Vec<u8>) {
    if held.len() > BITMAP_BYTES {
        return set_bits(&mut held[1..], other);
    }
    if [held[0], other[0]] == [SPARSE; 2] {
        let left_over = words(other).filter(|&word| !try_insert(held, word)).count();
        let entries = (held.len() / ENTRY_BYTES + left_over).next_power_of_two();
        if left_over == 0 {
            return;
        } else if entries <= MAX_ENTRIES {
            replacement.extend_from_slice(held);
            replacement.resize(1 + entries * ENTRY_BYTES, 0);
            return words(other).for_each(|word| _ = try_insert(replacement, word));
        }
    }
    replacement.push(DENSE);
    replacement.resize(1 + BITMAP_BYTES, 0);
    [held, other].iter().for_each(|state| set_bits(&mut replacement[1..], state));
}
