//! Finds one producer's carries.

use std::collections::{BinaryHeap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use tidewater_batch::{Column, Order, RowSizes, Rows, Value, Workspace};
use tidewater_expr::relation::{PartitionTop, Ranking, WindowCall, WindowSpec};
use tidewater_sort::{RowOrder, Sorter};
use tidewater_types::{Failure, TaskError};

use super::totals::{Outside, Terms, Total};
use super::{Carry, Pick, Segmentation, with_explicit_frames};

/// A candidate for a pick has these columns after the input's. Its id tells it from equal rows.
const PARTITION: usize = 0;
const SEGMENT: usize = 1;
const ID: usize = 2;
const TOTALS_PER_BATCH: usize = 128;

/// Receives carries, and the segment for each of their rows.
type CarrySink<'a> = dyn FnMut(Carry, &Rows, &[u32]) -> Result<(), TaskError> + 'a;

pub struct CarryWriter<'a> {
    calls: Vec<WindowCall>,
    input: SchemaRef,
    candidate_schema: SchemaRef,
    /// That of each sort.
    workspace: Workspace<'a>,
    /// For each segment, all those of its partition.
    partitions: Vec<Range<u32>>,
    /// For each call, the total of each segment.
    totals: Vec<Vec<Total>>,
    /// Each sorter keeps the rows that its pick would take from one segment alone.
    picks: Vec<(Pick, Sorter<'a>)>,
    rows: u64,
}

impl<'a> CarryWriter<'a> {
    /// Each partition is cut into one of `segment_counts`. The segments of all are numbered consecutively.
    pub fn new(
        spec: &WindowSpec,
        input: &SchemaRef,
        segment_counts: &[u32],
        workspace: &Workspace<'a>,
    ) -> Result<Self, Failure> {
        let picks = Segmentation::of(spec, input)
            .ok_or_else(|| Failure::invalid("a window cannot be cut into segments"))?
            .picks;
        let workspace = workspace.with_memory(workspace.memory() / (picks.len() + 1));
        let added = [DataType::UInt32, DataType::UInt32, DataType::UInt64]
            .map(|it| Arc::new(Field::new("", it, true)));
        let candidate_schema = Arc::new(Schema::new([&input.fields()[..], &added].concat()));
        let start = |pick: Pick| {
            let top = PartitionTop { ranking: Ranking::RowNumber, limit: pick.count };
            sorter_by(SEGMENT, &pick, &candidate_schema, &workspace)
                .map(|sorter| (pick, sorter.with_top(1, top)))
        };
        let picks = picks.into_iter().map(start).collect::<Result<_, _>>()?;
        let mut partitions = Vec::new();
        for &count in segment_counts {
            let first = partitions.len() as u32;
            partitions.resize((first + count) as usize, first..first + count);
        }
        let calls = with_explicit_frames(spec).calls;
        let zeros = Outside::nothing(&calls, input, &Rows::empty(input)?)?.earlier;
        let totals = zeros.into_iter().map(|zero| vec![zero; partitions.len()]).collect();
        Ok(Self {
            calls,
            input: input.clone(),
            candidate_schema,
            workspace,
            partitions,
            totals,
            picks,
            rows: 0,
        })
    }

    /// Takes note of some rows, each of which goes to its one of `segments`.
    pub fn add(&mut self, rows: &Rows, segments: &[u32]) -> Result<(), TaskError> {
        for (call, totals) in self.calls.iter().zip(&mut self.totals) {
            let terms = Terms::of(call, &self.input, rows)?;
            segments
                .iter()
                .enumerate()
                .for_each(|(row, &segment)| terms.change(&mut totals[segment as usize], row, 1));
        }
        for (pick, sorter) in &mut self.picks {
            let picked = pick.among(rows, segments);
            let segments = Vec::from_iter(picked.iter().map(|&row| segments[row as usize]));
            let mut candidates = rows.take(&picked);
            candidates.columns.extend([
                Column::new(
                    segments.iter().map(|&segment| self.partitions[segment as usize].start).collect(),
                    None,
                ),
                Column::new(segments, None),
                Column::new(picked.iter().map(|&row| self.rows + u64::from(row)).collect(), None),
            ]);
            sorter.push_rows(candidates)?;
        }
        self.rows += rows.count as u64;
        Ok(())
    }

    pub fn finish(mut self, sink: &mut CarrySink) -> Result<(), TaskError> {
        if self.rows == 0 {
            return Ok(());
        }
        // For how many segments on each side a row has been copied so far. No segment may get it twice.
        let mut copies = HashMap::new();
        for (pick, by_segment) in std::mem::take(&mut self.picks) {
            self.send_pick(&pick, by_segment, &mut copies, sink)?;
        }
        self.partitions
            .chunk_by(PartialEq::eq)
            .try_for_each(|segments| self.send_totals(segments[0].clone(), sink))
    }

    fn send_totals(&self, segments: Range<u32>, sink: &mut CarrySink) -> Result<(), TaskError> {
        let zeros = Outside::nothing(&self.calls, &self.input, &Rows::empty(&self.input)?)?;
        let passes: [(_, _, Vec<u32>); 2] = [
            (Carry::EarlierTotals, zeros.earlier, segments.clone().collect()),
            (Carry::LaterTotals, zeros.later, segments.rev().collect()),
        ];
        for (carry, mut passed, segments) in passes {
            for segments in segments.chunks(TOTALS_PER_BATCH.div_ceil(self.calls.len().max(1))) {
                let column = |(passed, totals): (&mut Total, &Vec<Total>)| {
                    let encoded = segments.iter().map(|&segment| {
                        let before = passed.encode();
                        passed.merge(&totals[segment as usize]);
                        before
                    });
                    Column::of(
                        &(Arc::new(BinaryArray::from_iter_values(encoded)) as ArrayRef),
                        &DataType::Binary,
                    )
                };
                let columns = passed.iter_mut().zip(&self.totals).map(column).collect::<Result<_, _>>()?;
                sink(carry, &Rows { count: segments.len(), columns }, segments)?;
            }
        }
        Ok(())
    }

    /// Visits the candidates from the best to the worst. Each goes to the segments beyond its own, until they have passed
    /// enough better ones.
    fn send_pick(
        &self,
        pick: &Pick,
        by_segment: Sorter,
        copies: &mut HashMap<u64, [u32; 2]>,
        sink: &mut CarrySink,
    ) -> Result<(), TaskError> {
        let limit = self.workspace.batch_limit();
        let mut by_segment = by_segment.finish()?;
        let mut by_partition = sorter_by(PARTITION, pick, &self.candidate_schema, &self.workspace)?;
        while let Some(rows) = by_segment.next_rows(limit)? {
            by_partition.push_rows(rows)?;
        }
        let mut candidates = by_partition.finish()?;
        let mut rivals = Vec::from_iter(pick.sides.iter().map(|_| Rivals::default()));
        while let Some(mut rows) = candidates.next_rows(limit)? {
            let added = rows.columns.split_off(self.input.fields().len());
            let sizes = RowSizes::of(&rows.columns);
            for (&side, rivals) in pick.sides.iter().zip(&mut rivals) {
                let mut sent: (Vec<u32>, Vec<u32>) = Default::default();
                for (row, (&segment, &id)) in
                    (0..).zip(u32::unwrap(&added[SEGMENT].values).iter().zip(u64::unwrap(&added[ID].values)))
                {
                    let wanted = rivals.admit(&self.partitions[segment as usize], segment, side, pick.count);
                    let done = &mut copies.entry(id).or_default()[usize::from(side == Carry::LaterRows)];
                    let steps = std::mem::replace(done, wanted.max(*done)) + 1..=wanted;
                    sent.extend(steps.map(|step| {
                        (row, if side == Carry::EarlierRows { segment + step } else { segment - step })
                    }));
                }
                for piece in sizes.pieces(sent.0.len(), limit, |at| sent.0[at] as usize) {
                    sink(side, &rows.take(&sent.0[piece.clone()]), &sent.1[piece])?;
                }
            }
        }
        Ok(())
    }
}

/// The places of the better candidates so far that lie furthest back. A *place* counts segments in the direction of copying.
#[derive(Default)]
struct Rivals {
    partition: Range<u32>,
    places: BinaryHeap<u32>,
}

impl Rivals {
    /// Returns how many of the following segments need the next candidate.
    fn admit(&mut self, partition: &Range<u32>, segment: u32, side: Carry, count: u64) -> u32 {
        if self.partition != *partition {
            *self = Self { partition: partition.clone(), places: BinaryHeap::new() };
        }
        let place =
            if side == Carry::EarlierRows { segment - partition.start } else { partition.end - 1 - segment };
        self.places.push(place);
        let last_place = if self.places.len() as u64 > count { self.places.pop() } else { None };
        last_place.unwrap_or(partition.len() as u32 - 1) - place
    }
}

impl Pick {
    /// The rows that it would take from each segment of a batch. Of equal rows it takes the first.
    fn among(&self, rows: &Rows, segments: &[u32]) -> Vec<u32> {
        let order = RowOrder::of(self.order.clone());
        let has_values =
            |&row: &u32| self.required.iter().all(|&column| !rows.columns[column].is_null(row as usize));
        let mut all = Vec::from_iter((0..rows.count as u32).filter(has_values));
        all.sort_unstable_by_key(|&row| segments[row as usize]);
        let mut picked = Vec::new();
        for group in all.chunk_by_mut(|&a, &b| segments[a as usize] == segments[b as usize]) {
            let count = group.len().min(self.count as usize);
            group.select_nth_unstable_by(count - 1, |&a, &b| {
                order.compare(rows, a as usize, rows, b as usize).then(a.cmp(&b))
            });
            picked.extend(&group[..count]);
        }
        picked
    }
}

/// Sorts candidates by one of their added columns, and then as a pick wants them.
fn sorter_by<'a>(
    added: usize,
    pick: &Pick,
    schema: &SchemaRef,
    workspace: &Workspace<'a>,
) -> Result<Sorter<'a>, Failure> {
    let by = |added: usize| [(schema.fields().len() - 1 - ID + added, Order::default())];
    Sorter::in_order(schema.clone(), RowOrder::of([&by(added), &pick.order[..], &by(ID)].concat()), workspace)
}
