//! Decides which row groups a filter rules out, and whether the statistics that say so can be believed.

use std::cell::{Cell, RefCell};
use std::ops::Range;

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::Schema;
use tidewater_fileio::{OpenFile, Result, ScanMemory};
use tidewater_types::StatisticsPolicy;

use super::footer::{Footer, RowGroupSelection};
use super::nested::Shape;
use super::page_statistics::{self, WantedChunk};
use super::projection::ProjectedField;
use super::statistics::Statistics;
use crate::types::stored_type;

/// The pages' statistics of this many column chunks are read together. It limits their memory.
const MAX_PENDING_CHUNKS: usize = 512;

/// How a scan skips row groups.
#[derive(Clone, Copy)]
pub struct Pruning<'a> {
    /// Like [`PruningFn`](tidewater_fileio::PruningFn), for the columns that are read from the file.
    pub may_match: &'a dyn Fn(Vec<Option<ArrayRef>>) -> bool,
    pub policy: StatisticsPolicy,
}

/// Selects the row groups of a slice that may have matching rows, and gives the columns their file's calendar.
pub(super) fn select_row_groups(
    file: &mut OpenFile,
    footer: Footer,
    slice: &Range<u64>,
    (wanted, columns): (&Schema, &mut [ProjectedField]),
    pruning: Option<Pruning>,
    budget: &ScanMemory,
) -> Result<RowGroupSelection> {
    let leaves = Vec::from_iter(columns.iter().flat_map(|it| &it.leaves).map(|column| column.leaf));
    let pruning = pruning.filter(|it| it.policy != StatisticsPolicy::Ignore);
    let filter = pruning.map(|pruning| Filter { pruning, wanted, columns, unreliable_leaves: &[] });
    let is_needed =
        |statistics: &[Statistics], rows| filter.as_ref().is_none_or(|it| it.may_match(statistics, rows));
    let mut selection = footer.select_row_groups(&leaves, slice, pruning.and(Some(&is_needed)), budget)?;
    for column in columns.iter_mut().flat_map(|it| &mut it.leaves) {
        column.leaf.rebase = selection.calendar.rebase_for(column.leaf.physical, &column.decoded);
    }
    let Some(pruning) = pruning.filter(|_| selection.pruned_row_groups > 0) else { return Ok(selection) };

    // The writer's name and its checksum come last in the footer, so only now is it known what the statistics are worth.
    let mut unreliable_leaves = std::mem::take(&mut selection.unreliable_leaves);
    let mut needs_pages = pruning.policy == StatisticsPolicy::Confirm;
    if let Some(recorded) = selection.statistics_checksum.as_ref().filter(|_| needs_pages) {
        needs_pages = false;
        if Footer::read(file, budget)?.into_statistics_checksum(budget)? != *recorded {
            unreliable_leaves = leaves.iter().map(|leaf| leaf.index).collect();
        }
    }
    let is_rebased = columns.iter().flat_map(|it| &it.leaves).any(|column| column.leaf.rebase.is_some());
    if !needs_pages && !is_rebased && unreliable_leaves.is_empty() {
        return Ok(selection);
    }
    drop(selection);
    let filter = Filter { pruning, wanted, columns, unreliable_leaves: &unreliable_leaves };
    let for_pages = file.clone();
    let confirmation = RefCell::new(Confirmation::new(&filter, &for_pages, budget));
    let is_needed = |statistics: &[Statistics], rows| {
        let may_match = filter.may_match(statistics, rows);
        if needs_pages {
            confirmation.borrow_mut().add(may_match, statistics, rows);
        }
        may_match
    };
    let selection =
        Footer::read(file, budget)?.select_row_groups(&leaves, slice, Some(&is_needed), budget)?;
    let Some(are_needed) = confirmation.into_inner().corrections() else { return Ok(selection) };
    drop(selection);
    let next = Cell::new(0);
    let is_needed = |_: &[Statistics], _| are_needed.get(next.replace(next.get() + 1)) != Some(&false);
    Footer::read(file, budget)?.select_row_groups(&leaves, slice, Some(&is_needed), budget)
}

struct Filter<'a> {
    pruning: Pruning<'a>,
    wanted: &'a Schema,
    columns: &'a [ProjectedField],
    unreliable_leaves: &'a [usize],
}

impl Filter<'_> {
    fn may_match(&self, statistics: &[Statistics], rows: u64) -> bool {
        (self.pruning.may_match)(self.bounds(|_, leaf| Some(&statistics[leaf]), rows))
    }

    /// `statistics_of` takes the position of a wanted column, and the index of its leaf in the file.
    fn bounds<'s>(
        &self,
        statistics_of: impl Fn(usize, usize) -> Option<&'s Statistics>,
        rows: u64,
    ) -> Vec<Option<ArrayRef>> {
        let of_column = |(at, column): (usize, &ProjectedField)| match (&column.shape, &column.leaves[..]) {
            (Shape::Missing, _) => Some(new_null_array(self.wanted.field(at).data_type(), 1)),
            (Shape::Leaf(_), [column]) if !self.unreliable_leaves.contains(&column.leaf.index) => {
                column.bounds(statistics_of(at, column.leaf.index)?, rows)
            }
            _ => None,
        };
        self.columns.iter().enumerate().map(of_column).collect()
    }

    /// For a row group that is ruled out, returns columns that are enough for that. Mostly they are the `last` one's.
    fn deciding_columns(&self, statistics: &[Statistics], rows: u64, last: Vec<usize>) -> Vec<usize> {
        let of_last = self.bounds(|at, leaf| last.contains(&at).then(|| &statistics[leaf]), rows);
        if !(self.pruning.may_match)(of_last) {
            return last;
        }
        let mut bounds = self.bounds(|_, leaf| Some(&statistics[leaf]), rows);
        let decides = |&at: &usize| {
            let Some(own) = bounds[at].take_if(|_| !self.columns[at].leaves.is_empty()) else { return false };
            let decides = (self.pruning.may_match)(bounds.clone());
            bounds[at] = decides.then_some(own);
            decides
        };
        (0..self.columns.len()).filter(decides).collect()
    }
}

/// Checks the row groups that the footer rules out against their [`page_statistics`].
struct Confirmation<'a> {
    filter: &'a Filter<'a>,
    file: &'a OpenFile,
    budget: &'a ScanMemory,
    /// One for each row group of the slice so far.
    are_needed: Vec<bool>,
    has_corrections: bool,
    deciding_columns: Vec<usize>,
    /// The row groups that have yet to be checked, each with its deciding columns. `chunks` has those columns' chunks.
    pending: Vec<(usize, Vec<usize>)>,
    chunks: Vec<WantedChunk>,
}

impl<'a> Confirmation<'a> {
    fn new(filter: &'a Filter, file: &'a OpenFile, budget: &'a ScanMemory) -> Self {
        Self {
            filter,
            file,
            budget,
            are_needed: Vec::new(),
            has_corrections: false,
            deciding_columns: Vec::new(),
            pending: Vec::new(),
            chunks: Vec::new(),
        }
    }

    /// Takes the slice's next row group, and what the footer says of it.
    fn add(&mut self, is_needed: bool, statistics: &[Statistics], rows: u64) {
        self.are_needed.push(is_needed);
        if is_needed {
            return;
        }
        let last = std::mem::take(&mut self.deciding_columns);
        self.deciding_columns = self.filter.deciding_columns(statistics, rows, last);
        if self.deciding_columns.is_empty() {
            return;
        }
        self.pending.push((self.are_needed.len() - 1, self.deciding_columns.clone()));
        for &at in &self.deciding_columns {
            let column = &self.filter.columns[at].leaves[0];
            let locations = statistics[column.leaf.index].locations.clone();
            self.chunks.push(WantedChunk {
                locations,
                leaf: column.leaf,
                kind: stored_type(&column.decoded),
                rows,
            });
        }
        if self.chunks.len() >= MAX_PENDING_CHUNKS {
            self.check_pending();
        }
    }

    fn check_pending(&mut self) {
        let chunks = std::mem::take(&mut self.chunks);
        let found = page_statistics::read(self.file, &chunks, self.budget);
        let mut first = 0;
        for (row_group, columns) in self.pending.drain(..) {
            let of_pages = |at, _| found[first + columns.iter().position(|it| *it == at)?].as_ref();
            let is_needed = (self.filter.pruning.may_match)(self.filter.bounds(of_pages, chunks[first].rows));
            self.are_needed[row_group] = is_needed;
            self.has_corrections |= is_needed;
            first += columns.len();
        }
    }

    /// Returns whether each row group is needed, unless the footer was right about all of them.
    fn corrections(mut self) -> Option<Vec<bool>> {
        if !self.pending.is_empty() {
            self.check_pending();
        }
        self.has_corrections.then_some(self.are_needed)
    }
}
