//! The layout of a group's state: which vectors a query's aggregates need, and how each is merged and finished.
//!
//! The first vector counts rows. It is followed by the *measures*, which every row updates. Last come the vectors
//! of each DISTINCT column, which a row updates only if its value is new to the group.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, new_null_array};
use arrow::datatypes::{DataType, Field};
use tidewater_types::Failure;

use crate::extremes::StringExtremes;
use crate::function::registry::{AggregateExpr, AggregateFunctionRef};
use crate::key::DictionaryRemap;
use crate::merge::MergeOp;
use crate::single_rows::SingleRows;
use crate::state::{Argument, Column, CompleteGroups, Input, State, StatePart, position_of};
use crate::{ColumnVector, KeyDictionary, ordinal};

/// How large a group's state can be.
pub struct StateSize {
    /// This includes the vectors that stay zero.
    pub vectors: usize,
    pub opaque_bytes: usize,
}

impl StateSize {
    pub fn of(arguments: &[Field], aggregates: &[AggregateExpr]) -> Self {
        let ops = StateLayout::new(arguments, &[], aggregates).ops;
        Self { vectors: ops.len(), opaque_bytes: ops.iter().map(|op| op.max_bytes()).sum() }
    }
}

#[derive(Debug)]
pub struct StateLayout {
    aggregates: Vec<AggregateExpr>,
    /// The query's arguments, and then what its aggregates derive from them.
    columns: Vec<Column>,
    pub ops: Arc<[MergeOp]>,
}

impl StateLayout {
    /// An argument beyond the end of `dictionaries` has none.
    pub fn new(arguments: &[Field], dictionaries: &[KeyDictionary], aggregates: &[AggregateExpr]) -> Self {
        let mut columns = Vec::from_iter(arguments.iter().map(|field| Column::new(field.clone(), None)));
        let mut needed = Vec::new();
        for aggregate in aggregates {
            for state in aggregate.states(arguments) {
                let (State::Count(input)
                | State::Sum(input)
                | State::Min(input)
                | State::Max(input)
                | State::Opaque(input, _)) = state;
                let known = position_of(&columns, &aggregate.arguments, input);
                if let (None, Input::Derived(derived)) = (known, input) {
                    let field = Field::new(&aggregate.name, derived.data_type.clone(), true);
                    columns.push(Column::new(field, Some((derived, aggregate.arguments.clone()))));
                }
                let at = known.unwrap_or(columns.len() - 1);
                let parts = StatePart::needed_for(state, aggregate.distinct, &columns[at].field);
                needed.extend(parts.into_iter().map(|part| (at, part)));
            }
        }
        needed.sort_by_key(|&(at, part)| (part.is_distinct(), at));
        let mut ops = vec![MergeOp::COUNT];
        for (at, part) in needed {
            let column = &mut columns[at];
            if column.vectors_of(part).is_some() {
                continue;
            }
            let first = ops.len();
            ops.extend(part.ops(&column.field));
            column.parts.push((part, first..ops.len()));
            if matches!(part, StatePart::Min | StatePart::Max)
                && ops[first..].iter().any(|op| op.holds_strings())
            {
                let dictionary = dictionaries.get(at).cloned().unwrap_or_default();
                column.extremes.get_or_insert_with(|| StringExtremes::new(column.field.clone(), &dictionary));
            }
        }
        Self { aggregates: aggregates.to_vec(), columns, ops: ops.into() }
    }

    /// Returns the fields of the arguments, followed by those of the derived columns.
    pub fn fields(&self) -> impl Iterator<Item = &Field> {
        self.columns.iter().map(|column| &column.field)
    }

    /// The arguments that are counted once per value, each with its vectors: a count, then any sum.
    pub fn distinct_columns(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        self.columns.iter().enumerate().filter_map(|(argument, column)| {
            let count = column.vectors_of(StatePart::DistinctCount)?;
            Some((
                argument,
                count.start..column.vectors_of(StatePart::DistinctSum).map_or(count.end, |sum| sum.end),
            ))
        })
    }

    /// The arguments of some rows, followed by the columns that are derived from them.
    pub fn with_derived(&self, arguments: &[ArrayRef], max_bytes: usize) -> Result<Vec<ArrayRef>, Failure> {
        let argument =
            |&at: &usize| Argument { field: &self.columns[at].field, array: &arguments[at], max_bytes };
        let array = |(at, column): (usize, &Column)| match &column.derivation {
            None => Ok(arguments[at].clone()),
            Some((derived, from)) => (derived.compute)(&Vec::from_iter(from.iter().map(argument))),
        };
        self.columns.iter().enumerate().map(array).collect()
    }

    /// About the most bytes that one of these rows has in its derived strings, each of which copies its arguments.
    pub fn derived_row_bytes(&self, arguments: &[ArrayRef]) -> usize {
        let derivations = self.columns.iter().filter_map(|column| column.derivation.as_ref());
        let copied = derivations
            .filter(|(derived, _)| derived.data_type == DataType::Binary)
            .flat_map(|(_, from)| from);
        let mut longest = vec![None; arguments.len()];
        copied.map(|&at| *longest[at].get_or_insert_with(|| ordinal::longest(&arguments[at]))).sum()
    }

    /// Appends the measures of input rows, each row a group of its own. Each column has an array and a remap.
    pub fn encode(
        &self,
        arrays: &[ArrayRef],
        remaps: &mut [DictionaryRemap],
        vectors: &mut Vec<ColumnVector>,
    ) -> Result<(), Failure> {
        vectors.push(ColumnVector::Constant(1));
        for ((column, array), remap) in self.columns.iter().zip(arrays).zip(remaps) {
            column.encode(array, remap, vectors)?;
        }
        Ok(())
    }

    /// Arguments with the same number in `sources` are equal wherever they are not NULL.
    pub fn single_rows(&self, sources: &[usize]) -> SingleRows {
        SingleRows::new(&self.columns, sources, self.measure_vectors())
    }

    /// How many of the states come before those of the DISTINCT columns.
    pub fn measure_vectors(&self) -> usize {
        self.distinct_columns().next().map_or(self.ops.len(), |(_, states)| states.start)
    }

    pub fn aggregate_count(&self) -> usize {
        self.aggregates.len()
    }

    pub fn padded_bytes(&self) -> usize {
        self.aggregates.iter().map(|aggregate| aggregate.function.padded_bytes()).sum()
    }

    /// The aggregates' results, from the states of complete groups. If they have `only_row_counts`, all results but
    /// `count(*)` are NULL.
    pub fn finish(
        &self,
        vectors: &[ColumnVector],
        rows: usize,
        only_row_counts: bool,
    ) -> Result<Vec<ArrayRef>, Failure> {
        let finish = |aggregate: &AggregateExpr| {
            if only_row_counts && aggregate.function != AggregateFunctionRef::COUNT_ROWS {
                let types = aggregate.arguments.iter().map(|&at| self.columns[at].field.data_type().clone());
                return Ok(new_null_array(&aggregate.function.result_type(&Vec::from_iter(types)), rows));
            }
            aggregate.function.finish(&CompleteGroups {
                columns: &self.columns,
                name: &aggregate.name,
                arguments: &aggregate.arguments,
                distinct: aggregate.distinct,
                vectors,
                groups: rows,
            })
        };
        self.aggregates.iter().map(finish).collect()
    }
}
