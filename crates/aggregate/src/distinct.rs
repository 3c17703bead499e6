//! Counting distinct values, with no set for any group.
//!
//! Rows are routed by their value, so all the rows of one value meet, whatever their groups. Each
//! group that a value touches gains one, and then the value can be forgotten: it will not come again.
//! One pass serves every grouping set, and a hot group costs no more than any other.

use tidewater_model::TaskError;

use crate::duplicates::DuplicateFinder;
use crate::{Batch, Combiner, Emit, Grouping, Stream};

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
            let partials = self.grouping.partials_to_count(column, set, rows);
            let stream = self.grouping.id(Stream::Partials { set });
            let duplicates = self.duplicates.find(self.grouping.routing_lanes(stream, &partials));
            let once = self.grouping.distinct_lanes(column);
            groups.with_table(stream, &partials, emit, |table| {
                table.add_counting(&partials, duplicates, once)
            })?;
        }
        self.duplicates.clear();
        Ok(())
    }
}
