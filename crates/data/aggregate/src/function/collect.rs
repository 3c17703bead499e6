//! Collects the values of a group into a list. The SQL front end builds `array_agg`, `string_agg` and their kin from this.
//!
//! Its arguments are a value and a sort key, and it skips the rows whose key is NULL. A state is a header, some entries in any order,
//! and room for more, which doubles as it fills. The entries are sorted by their key and then their value only when the group is
//! complete, so the result does not depend on how the rows meet.
//!
//! Like any string of a group, a state has a limit. One that would pass it becomes a mark that fails the job if the group is
//! completed. That depends only on the group's values. See `journal/collecting-aggregates.md`.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use tidewater_nested::{Lists, list_of, pack, unpack};
use tidewater_types::{ByteCount, Failure};

use super::{AggregateFunction, ParameterType};
use crate::merge::Opaque;
use crate::ordinal;
use crate::state::{Argument, CompleteGroups, Derived, Input, State};

static STATES: Derived = Derived { data_type: DataType::Binary, compute: state_of_each_row };
static ALL: Opaque = Opaque { merge: merge::<false>, max_bytes: 0, is_idempotent: false };
static DISTINCT: Opaque = Opaque { merge: merge::<true>, max_bytes: 0, is_idempotent: true };

/// A state starts with the size of its entries and their limit. An entry starts with the sizes of its key and its value.
const HEADER_BYTES: usize = 2 * size_of::<u32>();
/// In place of the size of a state's entries, this says that they have passed their limit.
const TOO_LARGE: usize = u32::MAX as usize;
/// A set of up to this size is searched for each new value. A larger one drops its duplicates when it is full.
const SMALL_SET_BYTES: usize = 512;

pub enum Collect {
    All,
    Distinct,
}

/// Whether a state of this kind grows with its group.
pub fn is_collection(opaque: &Opaque) -> bool {
    [&ALL, &DISTINCT].contains(&opaque)
}

impl Collect {
    fn opaque(&self) -> &'static Opaque {
        if let Self::All = self { &ALL } else { &DISTINCT }
    }
}

impl AggregateFunction for Collect {
    fn names(&self) -> &'static [&'static str] {
        if let Self::All = self { &["collect_all"] } else { &["collect_distinct"] }
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Any, ParameterType::Binary]
    }

    fn result_type(&self, arguments: &[DataType]) -> DataType {
        list_of(arguments[0].clone())
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Opaque(Input::Derived(&STATES), self.opaque())]
    }

    /// A group without values gives NULL.
    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        let mut values = Vec::new();
        let mut lengths = Vec::with_capacity(groups.groups);
        let mut sorted = Vec::new();
        for state in groups.opaque(Input::Derived(&STATES), self.opaque()) {
            sorted.clear();
            if !state.is_empty() {
                let [used, limit] = header(state);
                sorted.extend(entries(state));
                sort(&mut sorted, matches!(self, Self::Distinct));
                if used == TOO_LARGE || size_of_all(&sorted) > limit {
                    return Err(Failure::data(format!(
                        "the values of {} in one group are too large for the memory cap, which leaves room for {}: give the \
                         workers more memory",
                        groups.name,
                        ByteCount(limit as u64)
                    )));
                }
            }
            values.extend(
                sorted.iter().map(|entry| entry[HEADER_BYTES + header(entry)[0] - 1..].strip_prefix(&[0])),
            );
            lengths.push(sorted.len());
        }
        let elements = match groups.argument_type(0) {
            string @ (DataType::Utf8 | DataType::Binary) => ordinal::from_strings(string, values.into_iter()),
            other => unpack(values, other).map_err(failure)?,
        };
        let nulls = Some(NullBuffer::from_iter(lengths.iter().map(|&length| length > 0)));
        Lists { offsets: OffsetBuffer::from_lengths(lengths), elements, nulls }.into_list().map_err(failure)
    }
}

fn failure(error: arrow::error::ArrowError) -> Failure {
    Failure::internal(format!("values cannot be collected: {error}"))
}

fn state_of_each_row(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    let &[value, key] = arguments else { unreachable!("the function has two parameters") };
    let values = match value.field.data_type() {
        DataType::Utf8 | DataType::Binary => ordinal::strings(value.array),
        other => cast(value.array, other).and_then(|values| pack(&values)).map_err(failure)?,
    };
    let [null_values, nulls] = [value.array, key.array].map(ordinal::nulls);
    let keys = ordinal::strings(key.array);
    // A full state may have room for as much again.
    let limit = value.max_bytes.min(TOO_LARGE / 4) / 2;
    let mut states = Vec::new();
    let mut offsets = Vec::with_capacity(keys.len() + 1);
    offsets.push(0);
    for row in 0..keys.len() {
        if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
            let is_null = null_values.as_ref().is_some_and(|nulls| nulls.is_null(row));
            let (key, value) = (keys.value(row), if is_null { &[] } else { values.value(row) });
            states.extend_from_slice(&header_of(HEADER_BYTES + key.len() + 1 + value.len(), limit));
            states.extend_from_slice(&header_of(key.len() + 1, value.len()));
            states.extend_from_slice(key);
            // The key's last byte says whether the value is NULL, which so comes last.
            states.push(is_null.into());
            states.extend_from_slice(value);
        }
        offsets.push(states.len() as i32);
    }
    Ok(Arc::new(BinaryArray::new(OffsetBuffer::new(offsets.into()), states.into(), None)))
}

fn header(bytes: &[u8]) -> [usize; 2] {
    let both = u64::from_le_bytes(*bytes.first_chunk().expect("a whole header"));
    [both as u32 as usize, (both >> 32) as usize]
}

fn header_of(first: usize, second: usize) -> [u8; HEADER_BYTES] {
    (first as u64 | (second as u64) << 32).to_le_bytes()
}

/// A state that is too large has none.
fn entries(state: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = state[HEADER_BYTES..].get(..header(state)[0]).unwrap_or_default();
    std::iter::from_fn(move || {
        let [key, value] = header(Some(rest).filter(|rest| !rest.is_empty())?);
        rest.split_off(..HEADER_BYTES + key + value)
    })
}

fn size_of_all(entries: &[&[u8]]) -> usize {
    entries.iter().map(|entry| entry.len()).sum()
}

/// No key starts another, so a key and its value can be compared as one string.
fn sort(entries: &mut Vec<&[u8]>, is_distinct: bool) {
    entries.sort_by_key(|entry| &entry[HEADER_BYTES..]);
    if is_distinct {
        entries.dedup();
    }
}

fn merge<const IS_DISTINCT: bool>(held: &mut [u8], other: &[u8], replacement: &mut Vec<u8>) {
    let ([used, limit], [added, _]) = (header(held), header(other));
    let give_up = |held: &mut [u8]| held[..HEADER_BYTES].copy_from_slice(&header_of(TOO_LARGE, limit));
    if used.max(added) == TOO_LARGE {
        return give_up(held);
    }
    if IS_DISTINCT
        && used <= SMALL_SET_BYTES
        && entries(other).all(|new| entries(held).any(|known| known == new))
    {
        return;
    }
    let new = &other[HEADER_BYTES..][..added];
    if let Some(room) = held[HEADER_BYTES + used..].get_mut(..added) {
        room.copy_from_slice(new);
        return held[..HEADER_BYTES].copy_from_slice(&header_of(used + added, limit));
    }
    let mut distinct = Vec::new();
    if IS_DISTINCT {
        distinct.extend(entries(held).chain(entries(other)));
        sort(&mut distinct, true);
    }
    let parts: &[&[u8]] = if IS_DISTINCT { &distinct } else { &[&held[HEADER_BYTES..][..used], new] };
    let total = size_of_all(parts);
    if total > limit {
        return give_up(held);
    }
    replacement.extend_from_slice(&header_of(total, limit));
    parts.iter().for_each(|part| replacement.extend_from_slice(part));
    // A set stays in its place unless it is nearly full, so that a few new values do not move it each time.
    let fits = HEADER_BYTES + total + total / 2 <= held.len();
    replacement.resize(if fits { held.len() } else { HEADER_BYTES + 2 * total }, 0);
}
