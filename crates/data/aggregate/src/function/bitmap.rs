//! Spark's bitmaps, each of which is an exact set of up to 32,768 neighbouring integers.
//!
//! Spark's take 4 KiB however few bits are set. `sparse_bitmap_agg` gives [`SPARSE_TAG`] and the positions in order, if that is
//! shorter. Every function takes both forms. Users store them, so neither may change.
//!
//! A state is small while it can be, and its first byte gives its form. A *sparse* one lists
//! its positions in order, and then unused entries. A *dense* one is a bitmap. See `journal/month-to-date.md`.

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
static UNION: Opaque = Opaque { merge, max_bytes: 1 + BITMAP_BYTES, is_idempotent: true };

const BITMAP_BYTES: usize = 4096;
const SPARSE: u8 = 0;
const DENSE: u8 = 1;
const MAX_ENTRIES: usize = 1024;
const UNUSED: Entry = [u8::MAX; 2];
/// It gives a sparse bitmap an odd length, which none of Spark's has. No text starts with it.
const SPARSE_TAG: &[u8] = b"\xffTWB1";

/// A position, with its low byte first.
type Entry = [u8; 2];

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
            Self::Or | Self::CountSparse => &OF_BITMAPS,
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
        match self {
            Self::CountSparse => {
                return Ok(Arc::new(Int64Array::from_iter_values(
                    states.map(|it| Set::of_state(it).count()),
                )));
            }
            Self::ConstructSparse => {
                return Ok(Arc::new(BinaryArray::from_iter_values(
                    states.map(|it| Set::of_state(it).to_shortest()),
                )));
            }
            Self::Construct | Self::Or => {}
        }
        let mut bitmaps = vec![0; groups.groups * BITMAP_BYTES];
        for (bitmap, state) in bitmaps.chunks_mut(BITMAP_BYTES).zip(states) {
            Set::of_state(state).add_to(bitmap);
        }
        let offsets = OffsetBuffer::from_repeated_length(BITMAP_BYTES, groups.groups);
        Ok(Arc::new(BinaryArray::new(offsets, bitmaps.into(), None)))
    }
}

fn of_positions(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    // A number of any type that is out of range is still so as a DOUBLE.
    let positions =
        cast(arguments[0].array, &DataType::Float64).map_err(|error| Failure::internal(error.to_string()))?;
    let mut states =
        BinaryBuilder::with_capacity(positions.len(), (1 + size_of::<Entry>()) * positions.len());
    for position in positions.as_primitive::<Float64Type>() {
        if let Some(position) = position.filter(|it| !(0.0..8.0 * BITMAP_BYTES as f64).contains(it)) {
            return Err(Failure::data(format!(
                "a bitmap has no position {position}: take bitmap_bit_position of the value"
            )));
        }
        states.append_option(position.map(|position| {
            let [low, high] = (position as u16).to_le_bytes();
            [SPARSE, low, high]
        }));
    }
    Ok(Arc::new(states.finish()))
}

/// As in Spark, the bytes beyond a bitmap's size are ignored.
fn of_bitmaps(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    let (bitmaps, nulls) = (ordinal::strings(arguments[0].array), ordinal::nulls(arguments[0].array));
    let mut states = BinaryBuilder::with_capacity(bitmaps.len(), 0);
    let mut state = Vec::new();
    for row in 0..bitmaps.len() {
        if nulls.as_ref().is_some_and(|it| it.is_null(row)) {
            states.append_null();
            continue;
        }
        state.clear();
        match Set::of_bitmap(bitmaps.value(row)) {
            Set::Dense(bytes) if Set::Dense(bytes).count() > MAX_ENTRIES as i64 => {
                state.push(DENSE);
                state.extend_from_slice(&bytes[..bytes.len().min(BITMAP_BYTES)]);
            }
            set => {
                state.push(SPARSE);
                set.list_in(&mut state);
            }
        }
        states.append_value(&state);
    }
    Ok(Arc::new(states.finish()))
}

/// Returns the number of positions in a bitmap of either form.
pub fn bitmap_count(bitmap: &[u8]) -> i64 {
    Set::of_bitmap(bitmap).count()
}

/// The positions of a bitmap or of a state.
#[derive(Clone, Copy)]
enum Set<'a> {
    Sparse(&'a [Entry]),
    Dense(&'a [u8]),
}

impl<'a> Set<'a> {
    /// As in Spark, any other bytes are a bitmap too.
    fn of_bitmap(bitmap: &'a [u8]) -> Self {
        let are_valid = |entries: &[Entry]| {
            let pairs = entries.iter().zip(entries.iter().skip(1));
            pairs.fold(true, |ascend, (one, next)| ascend & (position_of(one) < position_of(next)))
                && entries.last().is_none_or(|last| usize::from(position_of(last)) < 8 * BITMAP_BYTES)
        };
        match bitmap.strip_prefix(SPARSE_TAG).map(<[u8]>::as_chunks) {
            Some((entries, [])) if are_valid(entries) => Self::Sparse(entries),
            _ => Self::Dense(bitmap),
        }
    }

    fn of_state(state: &'a [u8]) -> Self {
        match state {
            [] => Self::Sparse(&[]),
            [DENSE, bytes @ ..] => Self::Dense(bytes),
            [_, bytes @ ..] => match bytes.as_chunks().0 {
                entries @ [.., UNUSED] => {
                    Self::Sparse(&entries[..entries.partition_point(|&it| it != UNUSED)])
                }
                entries => Self::Sparse(entries),
            },
        }
    }

    fn count(self) -> i64 {
        match self {
            Self::Sparse(entries) => entries.len() as i64,
            Self::Dense(bytes) => words(bytes).map(|word| i64::from(word.count_ones())).sum(),
        }
    }

    fn list_in(self, list: &mut Vec<u8>) {
        match self {
            Self::Sparse(entries) => list.extend_from_slice(entries.as_flattened()),
            Self::Dense(bytes) => {
                for (first, mut word) in (0..8 * BITMAP_BYTES as u16).step_by(64).zip(words(bytes)) {
                    while word != 0 {
                        list.extend((first + word.trailing_zeros() as u16).to_le_bytes());
                        word &= word - 1;
                    }
                }
            }
        }
    }

    fn add_to(self, bitmap: &mut [u8]) {
        match self {
            Self::Sparse(entries) => {
                entries.iter().map(position_of).for_each(|it| bitmap[usize::from(it / 8)] |= 1 << (it % 8))
            }
            Self::Dense(bytes) => bitmap.iter_mut().zip(bytes).for_each(|(held, byte)| *held |= byte),
        }
    }

    fn to_shortest(self) -> Vec<u8> {
        let sparse_bytes = SPARSE_TAG.len() + self.count() as usize * size_of::<Entry>();
        let mut bitmap = Vec::with_capacity(sparse_bytes.min(BITMAP_BYTES));
        if sparse_bytes < BITMAP_BYTES {
            bitmap.extend_from_slice(SPARSE_TAG);
            self.list_in(&mut bitmap);
        } else {
            bitmap.resize(BITMAP_BYTES, 0);
            self.add_to(&mut bitmap);
        }
        bitmap
    }
}

fn position_of(entry: &Entry) -> u16 {
    u16::from_le_bytes(*entry)
}

fn words(bitmap: &[u8]) -> impl Iterator<Item = u64> {
    let (whole, rest) = bitmap.as_chunks();
    let last = rest.iter().rfold(0, |bits, &byte| bits << 8 | u64::from(byte));
    whole.iter().map(|&bits| u64::from_le_bytes(bits)).chain([last])
}

fn merge(held: &mut [u8], other: &[u8], replacement: &mut Vec<u8>) {
    let other = Set::of_state(other);
    if held.len() > BITMAP_BYTES {
        return other.add_to(&mut held[1..]);
    }
    if let (SPARSE, Set::Sparse(&[entry])) = (held[0], other)
        && try_insert(held[1..].as_chunks_mut().0, entry)
    {
        return;
    }
    if let (Set::Sparse(left), Set::Sparse(right)) = (Set::of_state(held), other) {
        replacement.resize(1 + size_of_val(left) + size_of_val(right), SPARSE);
        let entries = unite(left, right, replacement[1..].as_chunks_mut().0);
        if entries <= MAX_ENTRIES {
            // The heap does not reuse a state's old place, so each new one has room to grow.
            replacement.truncate(1 + entries * size_of::<Entry>());
            let grown = 1 + entries.next_power_of_two() * size_of::<Entry>();
            return replacement
                .resize(if replacement.len() <= held.len() { held.len() } else { grown }, UNUSED[0]);
        }
        replacement.clear();
    }
    replacement.push(DENSE);
    replacement.resize(1 + BITMAP_BYTES, 0);
    [Set::of_state(held), other].iter().for_each(|set| set.add_to(&mut replacement[1..]));
}

/// Returns whether there was room.
fn try_insert(entries: &mut [Entry], entry: Entry) -> bool {
    let Err(at) = entries.binary_search_by_key(&position_of(&entry), position_of) else { return true };
    let has_room = entries.last() == Some(&UNUSED);
    if has_room {
        entries.copy_within(at..entries.len() - 1, at + 1);
        entries[at] = entry;
    }
    has_room
}

/// Returns how many entries of `union` it has filled.
fn unite(mut left: &[Entry], mut right: &[Entry], union: &mut [Entry]) -> usize {
    let mut filled = 0;
    while let (Some(one), Some(other)) = (left.first().map(position_of), right.first().map(position_of)) {
        union[filled] = one.min(other).to_le_bytes();
        filled += 1;
        left = &left[usize::from(one <= other)..];
        right = &right[usize::from(other <= one)..];
    }
    let rest = if left.is_empty() { right } else { left };
    union[filled..][..rest.len()].copy_from_slice(rest);
    filled + rest.len()
}
