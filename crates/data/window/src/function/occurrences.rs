//! For DISTINCT: where each row's value last occurred before it, and where it next occurs (Vogelsgesang et al., 2022).
//!
//! Two external sorts find those positions, by value and then back by position. A frame then needs no set of its values.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema};
use tidewater_batch::{Column, Rows, Value, Workspace};
use tidewater_expr::relation::SortColumn;
use tidewater_sort::{Boundaries, Sorter};
use tidewater_types::{Failure, TaskError};

use crate::buffer::{Cursor, NO_POSITION, RowBuffer};

const PREVIOUS: usize = 1;
const NEXT: usize = 2;

pub struct Occurrences<'a> {
    /// Each row has its position, the previous one and the next one.
    links: RowBuffer<'a>,
    previous: Cursor,
    next: Cursor,
}

impl<'a> Occurrences<'a> {
    /// Afterwards, it uses only half of the workspace.
    pub fn find(
        column: usize,
        schema: &Schema,
        buffer: &mut RowBuffer,
        workspace: &Workspace<'a>,
    ) -> Result<Self, TaskError> {
        let share = |eighths: usize| workspace.with_memory(workspace.memory() / 8 * eighths);
        let limit = workspace.batch_limit();
        let mut by_value =
            ascending(&[schema.field(column).data_type().clone(), DataType::UInt64], 2, &share(4))?;
        buffer.for_each_slice(column, 0..NO_POSITION, |start, values| {
            let count = values.rows();
            let positions = Column::new(Vec::from_iter(start..start + count as u64), None);
            by_value.push_rows(Rows { count, columns: vec![values, positions] })
        })?;

        let mut by_value = by_value.finish()?;
        let mut by_position = ascending(&[const { DataType::UInt64 }; 3], 1, &share(3))?;
        let mut boundaries = Boundaries::new(vec![0], 1);
        // A row's link waits here until the row after it is known.
        let mut links: Vec<[u64; 3]> = Vec::new();
        while let Some(rows) = by_value.next_rows(limit)? {
            for (&position, mark) in u64::unwrap(&rows.columns[1].values).iter().zip(boundaries.marks(&rows))
            {
                let mut link = [position, NO_POSITION, NO_POSITION];
                if let Some(last) = links.last_mut().filter(|_| mark == 0) {
                    (last[NEXT], link[PREVIOUS]) = (position, last[0]);
                }
                links.push(link);
            }
            by_position.push_rows(as_rows(links.drain(..links.len() - 1).as_slice()))?;
        }
        by_position.push_rows(as_rows(&links))?;

        let mut by_position = by_position.finish()?;
        let links = RowBuffer::new(share(1), move || by_position.next_rows(limit));
        Ok(Self { links, previous: Cursor::new(&[PREVIOUS]), next: Cursor::new(&[NEXT]) })
    }

    /// Whether a row's value occurs before it, at `start` or later.
    pub fn has_occurred(&mut self, position: u64, start: u64) -> Result<bool, TaskError> {
        let at = self.previous.seek(&mut self.links, position)?;
        Ok((start..position).contains(&self.previous.number(0, at)))
    }

    /// Whether a row's value occurs after it, and before `end`.
    pub fn occurs_again(&mut self, position: u64, end: u64) -> Result<bool, TaskError> {
        let at = self.next.seek(&mut self.links, position)?;
        Ok(self.next.number::<u64>(0, at) < end)
    }

    pub fn release_before(&mut self, position: u64) {
        self.links.release_before(position);
    }
}

/// A sorter by the first `keys` of some columns.
pub fn ascending<'a>(
    types: &[DataType],
    keys: usize,
    workspace: &Workspace<'a>,
) -> Result<Sorter<'a>, Failure> {
    let schema =
        Schema::new(Vec::from_iter(types.iter().map(|data_type| Field::new("", data_type.clone(), true))));
    let keys =
        Vec::from_iter((0..keys).map(|column| SortColumn { column, descending: false, nulls_first: false }));
    Ok(Sorter::new(Arc::new(schema), &keys, workspace)?.without_tie_breaker())
}

fn as_rows(links: &[[u64; 3]]) -> Rows {
    let column = |at: usize| Column::new(links.iter().map(|link| link[at]).collect(), None);
    Rows { count: links.len(), columns: (0..3).map(column).collect() }
}
