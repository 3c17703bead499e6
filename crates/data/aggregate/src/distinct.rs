//! Counting distinct values, with no set for any group.
//!
//! Rows are routed by their value, so all the rows of one value meet, whatever their groups. Each
//! group that a value touches gains one, and then the value can be forgotten: it will not come again.
//! One pass serves every grouping set, and a hot group costs no more than any other.

use tidewater_types::TaskError;

use crate::duplicates::DuplicateFinder;
use crate::{Batch, Combiner, Emit, Grouping, Lane, Stream};

pub struct DistinctCounter<'a> {
    grouping: &'a Grouping,
    duplicates: DuplicateFinder,
}

impl<'a> DistinctCounter<'a> {
    pub fn new(grouping: &'a Grouping) -> Self {
        Self { grouping, duplicates: DuplicateFinder::new() }
    }

    /// Adds a batch of [`Stream::Rows`] to the partial aggregates in `groups`.
    ///
    /// The batch must hold *every* row of each value that it holds, and no NULL value.
    pub fn count(
        &mut self,
        column: usize,
        rows: &Batch,
        groups: &mut Combiner,
        emit: Emit,
    ) -> Result<(), TaskError> {
        self.duplicates.set_values(self.grouping.value_lanes(column, rows), rows.rows);
        for set in 0..self.grouping.sets() {
            let mut partials = self.grouping.partials_to_count(column, set, rows);
            let stream = self.grouping.id(Stream::Partials { set });
            let key = self.grouping.routing_lanes(stream, &partials);
            let duplicates = self.duplicates.find(key);
            let first_state = key.len();
            for lane in &mut partials.lanes[first_state..][self.grouping.distinct_lanes(column)] {
                *lane = only_in_first_rows(lane, &duplicates.first_of);
            }
            groups.add_with_duplicates(stream, &partials, duplicates, emit)?;
        }
        Ok(())
    }
}

/// A lane of a sum, with zero in every row that repeats an earlier one.
fn only_in_first_rows(lane: &Lane, first_of: &[u16]) -> Lane {
    let masks = first_of.iter().enumerate().map(|(row, &first)| -i64::from(first == row as u16));
    match lane {
        Lane::Constant(0) => Lane::ZERO,
        Lane::Constant(word) => masks.map(|mask| word & mask).collect(),
        Lane::Words(words) => masks.zip(words).map(|(mask, word)| word & mask).collect(),
        Lane::Bytes(_) => {
            Lane::strings(masks.enumerate().map(|(row, mask)| if mask == 0 { &[] } else { lane.string(row) }))
        }
    }
}
