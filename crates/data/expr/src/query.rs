//! The planned form of an aggregation, which the client sends to the workers.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{Field, Schema, SchemaRef};
use serde::{Deserialize, Serialize};
use tidewater_aggregate::AggregateExpr;

use crate::ranks::RankSelection;
use crate::scalar::{ScalarExpr, SerializedType};

/// This many grouping sets make a CUBE of 12 keys.
pub const MAX_GROUPING_SETS: usize = 4096;

/// One aggregation over one table.
///
/// `filter`, `keys` and `arguments` read `columns`. `having`, `select` and `order` read
/// `group_columns`, which are the keys, then the aggregates, then the `groupings`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AggregateQuery {
    pub columns: Vec<ColumnDef>,
    pub filter: Option<NamedExpr>,
    pub keys: Vec<NamedExpr>,
    pub arguments: Vec<NamedExpr>,
    pub sets: Vec<Vec<usize>>,
    pub aggregates: Vec<AggregateExpr>,
    /// For each call of GROUPING, its arguments as positions in `keys`.
    pub groupings: Vec<Vec<usize>>,
    pub group_columns: Vec<ColumnDef>,
    pub having: Option<NamedExpr>,
    pub select: Vec<NamedExpr>,
    pub order: Vec<SortKey>,
    pub limit: Option<u64>,
    pub offset: u64,
    /// It is applied to the ordered result, which then has no limit or offset.
    pub ranks: Option<RankSelection>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ColumnDef {
    pub name: String,
    pub data_type: SerializedType,
}

/// An expression and the column that it produces. Error messages refer to it by that column's name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NamedExpr {
    pub column: ColumnDef,
    pub scalar: ScalarExpr,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    pub expression: NamedExpr,
    pub descending: bool,
    pub nulls_first: bool,
}

impl ColumnDef {
    pub fn field(&self) -> Field {
        Field::new(&self.name, self.data_type.0.clone(), true)
    }
}

pub fn schema_of<'a>(columns: impl IntoIterator<Item = &'a ColumnDef>) -> SchemaRef {
    Arc::new(Schema::new(columns.into_iter().map(ColumnDef::field).collect::<Vec<_>>()))
}

impl AggregateQuery {
    /// The table's columns that must be read, in the table's order. There may be none.
    pub fn columns(&self) -> SchemaRef {
        schema_of(&self.columns)
    }

    /// The distinct expressions that are grouped by.
    pub fn keys(&self) -> Vec<Field> {
        self.keys.iter().map(|key| key.column.field()).collect()
    }

    /// The grouping sets, as sorted positions in [`AggregateQuery::keys`]. A set may repeat.
    /// With no GROUP BY there is one, and it is empty.
    pub fn sets(&self) -> &[Vec<usize>] {
        &self.sets
    }

    /// The distinct expressions that are aggregated. Each is NULL where its FILTER does not hold.
    pub fn arguments(&self) -> Vec<Field> {
        self.arguments.iter().map(|argument| argument.column.field()).collect()
    }

    /// For each argument, the first that has the same value wherever neither is NULL, because they differ only in their conditions.
    pub fn argument_sources(&self) -> Vec<usize> {
        let mut firsts = HashMap::new();
        let source = |(at, argument): (usize, &NamedExpr)| {
            *firsts.entry(argument.scalar.unfiltered().clone()).or_insert(at)
        };
        self.arguments.iter().enumerate().map(source).collect()
    }

    /// The aggregate calls, without duplicates. DISTINCT is dropped where it has no effect, as in `min`.
    pub fn aggregates(&self) -> &[AggregateExpr] {
        &self.aggregates
    }

    pub fn result_schema(&self) -> SchemaRef {
        schema_of(self.select.iter().map(|item| &item.column))
    }

    /// The order in which a selection of ranks needs the result.
    pub fn order_for(&self, ranks: &RankSelection) -> Vec<SortKey> {
        let ascending =
            |it: &NamedExpr| SortKey { expression: it.clone(), descending: false, nulls_first: true };
        self.select.iter().take(ranks.key_columns()).map(ascending).collect()
    }

    /// How many sets come before those that group by a percentile's value. Those only count their rows.
    pub fn aggregated_sets(&self) -> usize {
        let first_value = self.ranks.as_ref().map_or(usize::MAX, |ranks| ranks.group_columns - 1);
        self.sets.iter().take_while(|set| set.iter().all(|&key| key < first_value)).count()
    }

    /// Whether the result's rows must be put in one order. LIMIT and OFFSET need that even without
    /// ORDER BY, so that every run keeps the same rows.
    pub fn is_ordered(&self) -> bool {
        !self.order.is_empty() || self.limit.is_some() || self.offset > 0
    }

    /// Whether any expression is more than a bare column, so that evaluators run DataFusion's code.
    pub fn has_computed_expressions(&self) -> bool {
        self.expressions().any(|expression| !matches!(expression.scalar, ScalarExpr::Column(_)))
    }

    pub(crate) fn expressions(&self) -> impl Iterator<Item = &NamedExpr> {
        let rows = self.filter.iter().chain(&self.keys).chain(&self.arguments);
        let groups =
            self.having.iter().chain(&self.select).chain(self.order.iter().map(|key| &key.expression));
        rows.chain(groups)
    }

    /// The limit and the offset are each at most `i64::MAX`, so their sum cannot overflow.
    pub fn limit(&self) -> Option<u64> {
        self.limit
    }

    pub fn offset(&self) -> u64 {
        self.offset
    }
}
