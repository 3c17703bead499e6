//! `approx_count_distinct`: a HyperLogLog sketch for each group, so that no rows need to be shuffled.
//!
//! A *dense* sketch has 4,096 registers of one byte, for a standard error of 1.6%. A group with few values has a
//! *sparse* one instead, as in HyperLogLog++ (Heule et al., 2013): a set of 32-bit entries, whose size is its count.
//! Which of the two a group ends with depends only on its values, and the hash has no seed. So the result is the same
//! on every run. The estimator is Ertl's ("New cardinality estimation algorithms for HyperLogLog sketches", 2017),
//! which needs no table of corrections.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, Int64Array};
use arrow::buffer::{Buffer, OffsetBuffer};
use arrow::datatypes::DataType;
use tidewater_types::Failure;
use xxhash_rust::xxh3::xxh3_64;

use super::{AggregateFunction, ParameterType};
use crate::merge::Opaque;
use crate::ordinal::{self, StorageClass};
use crate::state::{Argument, CompleteGroups, Derived, Input, State};

static SKETCHES: Derived = Derived { data_type: DataType::Binary, compute: sketch_each_row };
static UNION: Opaque = Opaque { merge, max_bytes: REGISTERS, is_idempotent: true };

const INDEX_BITS: u32 = 12;
const REGISTERS: usize = 1 << INDEX_BITS;
/// A register holds a *rank*: one more than the leading zeros of a hash, after its index.
const MAX_RANK: usize = (u64::BITS - INDEX_BITS + 1) as usize;
/// An entry is the top of a hash, with the hash's rank in its low bits. So it is never zero.
const RANK_MASK: u32 = 63;
const MAX_ENTRIES: usize = 256;

/// A sparse sketch is its entries, big-endian and in falling order, and then zeros up to a power of two.
type SparseEntry = [u8; 4];
const UNUSED: SparseEntry = [0; 4];

pub struct ApproxCountDistinct;

impl AggregateFunction for ApproxCountDistinct {
    fn names(&self) -> &'static [&'static str] {
        &["approx_count_distinct", "approx_distinct"]
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Any]
    }

    fn result_type(&self, _: &[DataType]) -> DataType {
        DataType::Int64
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Opaque(Input::Derived(&SKETCHES), &UNION)]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        let counts = groups.opaque(Input::Derived(&SKETCHES), &UNION).map(estimate);
        Ok(Arc::new(Int64Array::from_iter_values(counts)))
    }
}

fn sketch_each_row(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    let Argument { field, array, .. } = arguments[0];
    let entries: Vec<SparseEntry> = match ordinal::class(field.data_type()) {
        StorageClass::Narrow | StorageClass::Wide => {
            ordinal::words(field, array)?.iter().map(|word| entry_of(&word.to_le_bytes())).collect()
        }
        StorageClass::Bytes => {
            let strings = ordinal::strings(array);
            (0..array.len()).map(|row| entry_of(strings.value(row))).collect()
        }
    };
    let offsets = OffsetBuffer::from_repeated_length(size_of::<SparseEntry>(), entries.len());
    Ok(Arc::new(BinaryArray::new(offsets, Buffer::from_vec(entries.into_flattened()), ordinal::nulls(array))))
}

fn entry_of(value: &[u8]) -> SparseEntry {
    let hash = xxh3_64(value);
    let rank = ((hash << INDEX_BITS).leading_zeros() + 1).min(MAX_RANK as u32);
    ((hash >> 32) as u32 & !RANK_MASK | rank).to_be_bytes()
}

fn is_dense(sketch: &[u8]) -> bool {
    sketch.len() == REGISTERS
}

fn entries(sparse: &[u8]) -> &[SparseEntry] {
    let slots = sparse.as_chunks().0;
    &slots[..slots.partition_point(|&entry| entry != UNUSED)]
}

fn merge(held: &mut [u8], other: &[u8], replacement: &mut Vec<u8>) {
    if is_dense(held) {
        return add_to_registers(held, other);
    }
    if !is_dense(other) {
        if let Ok(entry) = SparseEntry::try_from(other)
            && insert(held.as_chunks_mut().0, entry)
        {
            return;
        }
        write_union(entries(held), entries(other), replacement);
        if replacement.len() <= MAX_ENTRIES * size_of::<SparseEntry>() {
            return replacement.resize(replacement.len().next_power_of_two(), 0);
        }
        replacement.clear();
    }
    replacement.resize(REGISTERS, 0);
    add_to_registers(replacement, held);
    add_to_registers(replacement, other);
}

fn add_to_registers(registers: &mut [u8], sketch: &[u8]) {
    if is_dense(sketch) {
        return registers.iter_mut().zip(sketch).for_each(|(held, &rank)| *held = rank.max(*held));
    }
    // An unused slot has the rank zero, which changes nothing.
    for entry in sketch.as_chunks().0.iter().map(|&entry| u32::from_be_bytes(entry)) {
        let held = &mut registers[(entry >> (u32::BITS - INDEX_BITS)) as usize];
        *held = ((entry & RANK_MASK) as u8).max(*held);
    }
}

/// Returns whether the entry is there afterwards. It is not if it is new and no slot is unused.
fn insert(slots: &mut [SparseEntry], entry: SparseEntry) -> bool {
    let Err(at) = slots.binary_search_by(|slot| entry.cmp(slot)) else { return true };
    let has_room = slots.last() == Some(&UNUSED);
    if has_room {
        slots.copy_within(at..slots.len() - 1, at + 1);
        slots[at] = entry;
    }
    has_room
}

fn write_union(mut left: &[SparseEntry], mut right: &[SparseEntry], union: &mut Vec<u8>) {
    while let (Some(a), Some(b)) = (left.first(), right.first()) {
        union.extend_from_slice(a.max(b));
        let order = a.cmp(b);
        left = &left[usize::from(order != Ordering::Less)..];
        right = &right[usize::from(order != Ordering::Greater)..];
    }
    union.extend_from_slice(left.as_flattened());
    union.extend_from_slice(right.as_flattened());
}

fn estimate(sketch: &[u8]) -> i64 {
    if !is_dense(sketch) {
        return entries(sketch).len() as i64;
    }
    let mut registers_by_rank = [0.0; MAX_RANK + 1];
    sketch.iter().for_each(|&rank| registers_by_rank[usize::from(rank)] += 1.0);
    // The paper also corrects for registers that are full, which matters only near 2^64 values.
    let registers = REGISTERS as f64;
    let filled = registers_by_rank[1..].iter().rev().fold(0.0, |sum, count| (sum + count) / 2.0);
    let empty = registers * sigma(registers_by_rank[0] / registers);
    (registers * registers / (2.0 * std::f64::consts::LN_2 * (filled + empty))).round() as i64
}

/// The paper's series `x + x^2 + 2 x^4 + 4 x^8 + ...`, for the share of the registers that are empty.
fn sigma(share: f64) -> f64 {
    let mut power = share;
    let mut weight = 1.0;
    let mut sum = share;
    loop {
        power *= power;
        let next = sum + power * weight;
        if next == sum {
            return sum;
        }
        sum = next;
        weight *= 2.0;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn union_of(sketches: impl Iterator<Item = Vec<u8>>) -> Vec<u8> {
        let merged = |mut held: Vec<u8>, other: Vec<u8>| {
            let mut replacement = Vec::new();
            merge(&mut held, &other, &mut replacement);
            assert!(replacement.len() <= UNION.max_bytes);
            if replacement.is_empty() { held } else { replacement }
        };
        sketches.reduce(merged).unwrap_or_default()
    }

    fn sketch_of(values: impl Iterator<Item = u64>) -> Vec<u8> {
        union_of(values.map(|value| entry_of(&value.to_le_bytes()).to_vec()))
    }

    #[test]
    fn few_values_are_counted_exactly_and_many_within_three_standard_errors() {
        for count in [0, 1, 2, 3, 100, 256] {
            assert_eq!(estimate(&sketch_of((0..count).chain(0..count))), count as i64);
        }
        for count in [257, 1000, 4096, 10_000, 100_000, 3_000_000] {
            let error = estimate(&sketch_of(0..count)) as f64 / count as f64 - 1.0;
            assert!(error.abs() < 0.049, "{count}: {error}");
        }
    }

    proptest! {
        #[test]
        fn the_sketch_does_not_depend_on_how_its_rows_meet(
            parts in prop::collection::vec(prop::collection::vec(any::<u64>(), 1..400), 1..6),
            different in 1..700u64,
        ) {
            let values = |part: &Vec<u64>| Vec::from_iter(part.iter().map(|value| value % different));
            let in_parts = union_of(parts.iter().rev().map(|part| sketch_of(values(part).into_iter())));
            prop_assert_eq!(in_parts, sketch_of(parts.iter().flat_map(values)));
        }
    }
}
