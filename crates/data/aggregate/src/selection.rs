//! Finds the values at some ranks of each group by quickselect, so that exact percentiles need not sort all the others.
//!
//! It takes the partials of a set whose last key is the ranked value, and returns far fewer. Each selected value takes over
//! the rows of the values before it, and the last also those after it. So every group keeps its number of rows, and has the
//! same value at each wanted rank. Later stages cannot tell whether a group has been through this.

use tidewater_types::TaskError;
use tidewater_vector::all_rows_where;

use crate::table::{GroupTable, TableSchema};
use crate::{BATCH_BYTES, BatchSink, ColumnVector, ColumnarBatch, Grouping, RecordKind, RecordKindId};

/// The list of values may have twice the room that it needs, and is copied once.
const BYTES_PER_VALUE: usize = 3 * size_of::<Occurrences>();

#[derive(Clone, Copy, Default)]
struct Occurrences {
    value: i64,
    rows: u32,
    group: u32,
}

/// It must be given either all or none of each group's partials.
pub struct ValueSelector {
    kind: RecordKindId,
    key_vectors: usize,
    has_null_flag: bool,
    memory: usize,
    /// This is `None` once the memory has run out. All partials then pass unchanged.
    keys: Option<GroupTable>,
    values: Vec<Occurrences>,
}

impl ValueSelector {
    /// Returns `None` unless the set has a [ranked word](Grouping::ranked_word).
    pub fn new(grouping: &Grouping, set: usize, memory: usize) -> Option<Self> {
        let key_vectors = grouping.ranked_word(set)?;
        Some(Self {
            kind: grouping.id(RecordKind::Partials { set }),
            key_vectors,
            has_null_flag: grouping.key_vectors_of(set) > key_vectors + 1,
            memory,
            keys: Some(GroupTable::new(TableSchema::keys_only(key_vectors), 0)),
            values: Vec::new(),
        })
    }

    pub fn add(&mut self, partials: ColumnarBatch, emit: BatchSink) -> Result<(), TaskError> {
        let marks = partials.vectors[self.key_vectors + usize::from(self.has_null_flag)].words(partials.rows);
        let nulls = all_rows_where(&marks, |mark| (mark != 0) == self.has_null_flag);
        if nulls.len() == partials.rows {
            return emit(self.kind, partials);
        }
        if !nulls.is_empty() {
            emit(self.kind, partials.take(&nulls))?;
        }
        let partials = partials.without(&nulls);
        if !self.try_hold(&partials) {
            self.drain(|values, kept| kept.extend(values.iter().map(|it| (it.value, it.rows.into()))), emit)?;
            emit(self.kind, partials)?;
        }
        Ok(())
    }

    fn try_hold(&mut self, partials: &ColumnarBatch) -> bool {
        let ColumnarBatch { rows, ref vectors } = *partials;
        let keys = ColumnarBatch { rows, vectors: vectors[..self.key_vectors].to_vec() };
        let counts = vectors[vectors.len() - 1].words(rows);
        let room = self.memory.checked_sub((self.values.len() + rows) * BYTES_PER_VALUE);
        let Some((table, room)) = self.keys.as_mut().zip(room) else { return false };
        if table.bytes() > room
            || !table.try_reserve(&keys, room)
            || counts.iter().any(|&count| count >> 32 != 0)
        {
            return false;
        }
        let values = vectors[self.key_vectors].words(rows);
        let held = table.find(&keys.vectors, rows).into_iter().zip(values.iter().zip(&counts));
        self.values.extend(held.map(|(group, (&value, &rows))| Occurrences {
            value,
            rows: rows as u32,
            group,
        }));
        true
    }

    /// `list_ranks` appends the wanted ranks of a group with so many values. They count from zero.
    pub fn finish(
        mut self,
        list_ranks: impl Fn(u64, &mut Vec<u64>),
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let mut ranks = Vec::new();
        let select_ranks = |values: &mut [Occurrences], kept: &mut Vec<(i64, u64)>| {
            let total = rows_of(values);
            ranks.clear();
            list_ranks(total, &mut ranks);
            ranks.sort_unstable();
            ranks.dedup();
            let mut covered = 0;
            select(values, 0..total, &ranks, &mut |rank, value| {
                let end = if Some(&rank) == ranks.last() { total } else { rank + 1 };
                kept.push((value, end - std::mem::replace(&mut covered, end)));
            });
        };
        self.drain(select_ranks, emit)
    }

    /// Emits the values and counts that `keep` appends for each group.
    fn drain(
        &mut self,
        mut keep: impl FnMut(&mut [Occurrences], &mut Vec<(i64, u64)>),
        emit: BatchSink,
    ) -> Result<(), TaskError> {
        let Some(mut table) = self.keys.take() else { return Ok(()) };
        let mut values = sorted_by_group(std::mem::take(&mut self.values), table.groups());
        let mut groups = values.chunk_by_mut(|a, b| a.group == b.group);
        table.drain(|keys| {
            let mut kept = Vec::new();
            let mut owners = Vec::new();
            for (row, values) in (0..keys.rows as u32).zip(&mut groups) {
                keep(values, &mut kept);
                owners.resize(kept.len(), row);
            }
            // A long key is repeated for each of its values.
            let key_bytes =
                |row| keys.vectors.iter().map(|vector| 8 + vector.string(row).len()).sum::<usize>();
            let step = (BATCH_BYTES / (24 + (0..keys.rows).map(key_bytes).max().unwrap_or(0))).max(1);
            owners.chunks(step).zip(kept.chunks(step)).try_for_each(|(owners, kept)| {
                let mut partials = keys.take(owners);
                partials.vectors.push(kept.iter().map(|&(value, _)| value).collect());
                partials.vectors.extend(self.has_null_flag.then_some(ColumnVector::Constant(0)));
                partials.vectors.push(kept.iter().map(|&(_, rows)| rows as i64).collect());
                emit(self.kind, partials)
            })
        })
    }
}

/// A counting sort.
fn sorted_by_group(values: Vec<Occurrences>, groups: usize) -> Vec<Occurrences> {
    let mut next = vec![0; groups + 1];
    values.iter().for_each(|it| next[it.group as usize + 1] += 1);
    (1..groups).for_each(|group| next[group] += next[group - 1]);
    let mut sorted = vec![Occurrences::default(); values.len()];
    for occurrences in values {
        let at = &mut next[occurrences.group as usize];
        sorted[*at] = occurrences;
        *at += 1;
    }
    sorted
}

fn rows_of(values: &[Occurrences]) -> u64 {
    values.iter().map(|it| u64::from(it.rows)).sum()
}

/// Visits each of the sorted `ranks` with its value. `span` is the ranks that `values` have.
fn select(
    values: &mut [Occurrences],
    span: std::ops::Range<u64>,
    ranks: &[u64],
    visit: &mut impl FnMut(u64, i64),
) {
    let Some(middle_rank) = ranks.get(ranks.len() / 2) else { return };
    let are_single = span.end - span.start == values.len() as u64;
    let pivot = if are_single { (middle_rank - span.start) as usize } else { values.len() / 2 };
    let (below, pivot, above) = values.select_nth_unstable_by_key(pivot, |it| it.value);
    let start = span.start + rows_of(below);
    let end = start + u64::from(pivot.rows);
    let [first, after] = [start, end].map(|bound| ranks.partition_point(|&rank| rank < bound));
    select(below, span.start..start, &ranks[..first], visit);
    ranks[first..after].iter().for_each(|&rank| visit(rank, pivot.value));
    select(above, end..span.end, &ranks[after..], visit);
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use arrow::datatypes::{DataType, Field};

    use super::*;
    use crate::KeyDictionary;

    /// The sorted values of each group, with their repetitions.
    fn expand(partials: &[ColumnarBatch]) -> BTreeMap<i64, Vec<i64>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for batch in partials {
            for row in 0..batch.rows {
                let [key, value, count] = [0, 1, 2].map(|vector| batch.vectors[vector].word(row));
                groups.entry(key).or_default().extend((0..count).map(|_| value));
            }
        }
        groups.values_mut().for_each(|values| values.sort());
        groups
    }

    #[test]
    fn groups_keep_their_sizes_and_wanted_ranks_in_any_memory() {
        let key = (Field::new("", DataType::Int32, true), KeyDictionary::default());
        let grouping = Grouping::new([key.clone(), key], &[vec![0], vec![0, 1]], 1, [], &[]);
        let vectors: [fn(i64) -> i64; 3] =
            [|row| 1 + row % 7, |row| 1 + row * row % 1009, |row| 1 + row % 7 * (row % 3)];
        let input =
            ColumnarBatch { rows: 7000, vectors: vectors.map(|word| (0..7000).map(word).collect()).into() };
        let ranks = |total: u64| [total / 2, 0, total / 2 + 1, total / 2, total - 2];
        for (memory, max_rows) in [(0, 7000), (200 << 10, 7000), (10 << 20, 7 * 4)] {
            let mut output = Vec::new();
            let mut emit = |_, partials| {
                output.push(partials);
                Ok(())
            };
            let mut selector = ValueSelector::new(&grouping, 1, memory).unwrap();
            input.chunks(500).for_each(|partials| selector.add(partials, &mut emit).unwrap());
            selector.finish(|total, wanted| wanted.extend(ranks(total)), &mut emit).unwrap();
            let summary = |partials: &[ColumnarBatch]| {
                let of = |(key, all): (_, Vec<_>)| {
                    (key, all.len(), ranks(all.len() as u64).map(|at| all[at as usize]))
                };
                Vec::from_iter(expand(partials).into_iter().map(of))
            };
            assert_eq!(summary(&output), summary(std::slice::from_ref(&input)));
            assert_eq!(output.iter().map(|batch| batch.rows).sum::<usize>(), max_rows);
        }
    }
}
