//! Validation of a query that a worker has received from a client.
//!
//! The code that runs a query trusts its column positions and types, so they are checked here first. The
//! result type of each expression is checked later, when it is compiled.

use arrow::datatypes::DataType;
use tidewater_types::{Failure, ensure_valid};

use crate::query::AggregateQuery;
use crate::query::{ColumnDef, MAX_GROUPING_SETS, NamedExpr};
use crate::scalar::{Operation, ScalarExpr};
use crate::types;

impl AggregateQuery {
    pub fn check(&self) -> Result<(), Failure> {
        let is_supported = |value: &NamedExpr| {
            types::logical(&value.column.data_type.0).as_ref() == Some(&value.column.data_type.0)
        };
        let of_rows = || self.keys.iter().chain(&self.arguments);
        let of_groups = || self.select.iter().chain(self.order.iter().map(|key| &key.expression));
        ensure_valid(of_rows().chain(of_groups()).all(is_supported), "a value has an unsupported type")?;
        let is_condition = |condition: &NamedExpr| condition.column.data_type.0 == DataType::Boolean;
        ensure_valid(
            self.filter.iter().chain(&self.having).all(is_condition),
            "a condition is not true or false",
        )?;
        let fit = of_rows().chain(&self.filter).all(|it| it.fits(&self.columns))
            && of_groups().chain(&self.having).all(|it| it.fits(&self.group_columns));
        ensure_valid(fit && !self.select.is_empty(), "an expression does not fit its columns")?;

        let are_keys = |keys: &Vec<usize>| keys.iter().all(|&key| key < self.keys.len());
        let is_set = |set: &Vec<usize>| are_keys(set) && set.is_sorted_by(|a, b| a < b);
        let are_sets = (1..=MAX_GROUPING_SETS).contains(&self.sets.len()) && self.sets.iter().all(is_set);
        ensure_valid(
            are_sets && self.groupings.iter().all(are_keys),
            "a grouping set refers to a missing key",
        )?;

        let keys = self.keys.iter().map(|key| Some(key.column.data_type.0.clone()));
        let arguments = self.arguments();
        let made = keys
            .chain(self.aggregates.iter().map(|aggregate| aggregate.checked_result_type(&arguments)))
            .chain(self.groupings.iter().map(|_| Some(DataType::Int64)));
        let declared = self.group_columns.iter().map(|column| Some(column.data_type.0.clone()));
        ensure_valid(made.eq(declared), "the group columns do not match the keys and aggregates")?;
        let keeps_all_rows = self.limit.is_none() && self.offset == 0;
        ensure_valid(
            self.ranks.iter().all(|ranks| {
                keeps_all_rows && ranks.fits(&self.result_schema()) && self.order == self.order_for(ranks)
            }),
            "its percentiles do not fit its result",
        )?;
        ensure_valid(self.limit.unwrap_or(0).max(self.offset) <= i64::MAX as u64, "its limit is too large")
    }
}

impl NamedExpr {
    pub fn fits(&self, input: &[ColumnDef]) -> bool {
        match self.scalar {
            ScalarExpr::Column(at) => {
                input.get(at).is_some_and(|column| column.data_type == self.column.data_type)
            }
            _ => self.scalar.reads_within(input.len()),
        }
    }
}

impl ScalarExpr {
    fn reads_within(&self, columns: usize) -> bool {
        match self {
            Self::Column(at) => *at < columns,
            Self::Literal(_) => true,
            Self::Apply(Operation::Transform(lambda), operands)
                if !lambda.reads_within(operands.len() + 1) =>
            {
                false
            }
            Self::Apply(_, operands) => operands.iter().all(|operand| operand.reads_within(columns)),
        }
    }
}
