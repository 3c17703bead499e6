//! Counting distinct values, with no set for any group.
//!
//! Rows are routed by their value, so all the rows of one value meet, whatever their groups. Each
//! group that a value touches gains one, and then the value can be forgotten: it will not come again.
//! One pass serves every grouping set, and a hot group costs no more than any other.

use tidewater_model::TaskError;

use crate::table::{Shape, Sightings, Table};
use crate::{Batch, Combiner, Emit, Grouping, Stream};

/// Tables are kept for the next batch while they take no more than this together, since a query may have
/// hundreds of DISTINCT columns.
const MAX_KEPT_BYTES: usize = 1 << 20;

pub struct DistinctCounter<'a> {
    grouping: &'a Grouping,
    /// For each DISTINCT column, a table that numbers the values of one batch.
    values: Vec<Option<Table>>,
}

impl<'a> DistinctCounter<'a> {
    pub fn new(grouping: &'a Grouping) -> Self {
        Self { grouping, values: (0..grouping.distinct_columns()).map(|_| None).collect() }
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
        let values = Batch { rows: rows.rows, lanes: self.grouping.value_lanes(column, rows).to_vec() };
        let table =
            self.values[column].get_or_insert_with(|| Table::new(Shape::keys_only(values.lanes.len())));
        table.clear();
        table.make_room(&values, 0);
        let numbers = table.find(&values);
        let order = sort_by_number(&numbers, table.groups());
        let sightings =
            Sightings { values: &numbers, order: &order, once: self.grouping.distinct_lanes(column) };
        for set in 0..self.grouping.sets() {
            let partials = self.grouping.partials_to_count(column, set, rows);
            let stream = self.grouping.id(Stream::Partials { set });
            groups.with_table(stream, &partials, emit, |table| table.add_counting(&partials, &sightings))?;
        }
        if self.values.iter().flatten().map(Table::bytes).sum::<usize>() > MAX_KEPT_BYTES {
            let others = self.values.iter_mut().enumerate().filter(|(other, _)| *other != column);
            others.for_each(|(_, table)| *table = None);
        }
        Ok(())
    }
}

/// A counting sort: the positions of `numbers`, each below `count`, in the order of the numbers.
fn sort_by_number(numbers: &[u32], count: usize) -> Vec<u32> {
    let mut next = vec![0u32; count];
    for &number in numbers {
        next[number as usize] += 1;
    }
    let mut total = 0;
    for slot in &mut next {
        total += std::mem::replace(slot, total);
    }
    let mut order = vec![0; numbers.len()];
    for (position, &number) in (0..).zip(numbers) {
        order[next[number as usize] as usize] = position;
        next[number as usize] += 1;
    }
    order
}
