//! Emits an aggregation as an [`AggregateQuery`], which takes over the filters and computed columns below it.

use datafusion_common::Result;
use tidewater_aggregate::AggregateExpr;
use tidewater_expr::relation::Relation;
use tidewater_expr::{AggregateQuery, ColumnDef, NamedExpr};

use super::stream::{Stream, condition};
use super::{Emitter, percentiles};
use crate::algebra::{Aggregate, Columns, Function};
use crate::names::UniqueNames;

/// GROUPING gives a bit for each argument, in a signed 64-bit integer.
pub const MAX_GROUPING_ARGUMENTS: usize = 63;

/// An aggregation over positions.
pub struct Aggregation {
    pub input: Vec<ColumnDef>,
    pub filter: Option<NamedExpr>,
    pub keys: Vec<NamedExpr>,
    pub sets: Vec<Vec<usize>>,
    /// The calls of GROUPING come last.
    pub calls: Vec<PlacedCall>,
}

#[derive(Clone)]
pub struct PlacedCall {
    pub result: ColumnDef,
    pub function: Function,
    pub is_distinct: bool,
    pub arguments: Vec<NamedExpr>,
}

impl Emitter<'_> {
    /// `reads` are the columns that the aggregation reads, and `rows` is the estimate of its groups.
    pub(super) fn aggregate(&mut self, aggregate: &Aggregate, reads: &Columns, rows: u64) -> Result<Stream> {
        let values = Vec::from_iter(aggregate.row_values().map(|value| value.column));
        let needed = reads | &values.iter().copied().collect();
        let input = self.stream(&aggregate.input, reads)?;
        let input =
            aggregate.row_values().try_fold(input, |input, value| self.define(input, value, &needed))?;
        let input = self.over_node(input, &values)?;

        let mut layout = values[..aggregate.keys.len()].to_vec();
        let mut aggregation = Aggregation {
            input: self.emitted.columns(input.node).to_vec(),
            filter: condition(&input.filters, &input.layout, "WHERE")?,
            keys: self.outputs(&input, &layout)?,
            sets: aggregate.sets.clone(),
            calls: Vec::new(),
        };
        let mut calls = aggregate.calls.clone();
        calls.sort_by_key(|call| matches!(call.function, Function::Grouping(_)));
        for call in calls {
            layout.push(call.column);
            aggregation.calls.push(PlacedCall {
                result: self.plan.columns[call.column].clone(),
                function: call.function,
                is_distinct: call.is_distinct,
                arguments: self
                    .outputs(&input, &Vec::from_iter(call.arguments.iter().map(|it| it.column)))?,
            });
        }
        let mut node = input.node;
        if aggregation.calls.iter().any(|call| matches!(call.function, Function::Percentile(_))) {
            let (counts, combination) = percentiles::split(aggregation)?;
            let counts = Relation::Aggregate { input: node, query: counts.into() };
            node = self.emitted.push(counts, rows);
            let set = &combination.keys[aggregate.keys.len()].column;
            layout.insert(aggregate.keys.len(), self.plan.add_column(&set.name, set.data_type.0.clone()));
            aggregation = combination;
        }
        Ok(Stream { groups: Some(aggregation.into_query().into()), rows, ..self.reader_of(node, layout) })
    }
}

impl Aggregation {
    /// Returns a query without a select list. Its group columns are the keys, and then the calls.
    pub fn into_query(self) -> AggregateQuery {
        let mut query = AggregateQuery {
            columns: self.input,
            filter: self.filter,
            group_columns: Vec::new(),
            keys: self.keys,
            sets: self.sets,
            arguments: Vec::new(),
            aggregates: Vec::new(),
            groupings: Vec::new(),
            having: None,
            select: Vec::new(),
            order: Vec::new(),
            limit: None,
            offset: 0,
            ranks: None,
        };
        let mut names = UniqueNames::default();
        for key in &mut query.keys {
            key.column.name = names.claim(&key.column.name);
            query.group_columns.push(key.column.clone());
        }
        for PlacedCall { result, function, is_distinct: distinct, arguments } in self.calls {
            query.group_columns.push(ColumnDef { name: names.claim(&result.name), ..result.clone() });
            let position = |argument: NamedExpr| {
                let known = query.arguments.iter().position(|known| known.scalar == argument.scalar);
                query.arguments.extend(known.is_none().then_some(argument));
                known.unwrap_or(query.arguments.len() - 1)
            };
            let arguments = arguments.into_iter().map(position).collect();
            match function {
                Function::Plain(function) => {
                    query.aggregates.push(AggregateExpr { function, arguments, distinct, name: result.name })
                }
                Function::Grouping(keys) => query.groupings.push(keys),
                Function::Percentile(_) => unreachable!("an aggregation with percentiles is split first"),
            }
        }
        query
    }
}
