//! Drops the groups that cannot be in a top K, by their first sort key alone, before their keys are decoded.

use arrow::array::ArrayRef;
use arrow::compute::SortOptions;
use arrow::row::{RowConverter, SortField};
use tidewater_types::Failure;

use crate::query::AggregateQuery;
use crate::scalar::ScalarExpr;

pub struct TopKFilter {
    aggregate: usize,
    converter: RowConverter,
}

impl TopKFilter {
    /// Returns a filter if the query is first ordered by an aggregate, and computes nothing from its groups.
    /// An expression could fail on some group, and the job's outcome would then depend on whether an attempt
    /// had dropped that group.
    pub fn new(query: &AggregateQuery) -> Option<Self> {
        let mut outputs = query.select.iter().chain(query.order.iter().map(|key| &key.expression));
        if query.having.is_some() || !outputs.all(|output| matches!(output.scalar, ScalarExpr::Column(_))) {
            return None;
        }
        let first = query.order.first().filter(|key| !key.expression.column.data_type.0.is_nested())?;
        let ScalarExpr::Column(column) = first.expression.scalar else { return None };
        let aggregate = column.checked_sub(query.keys.len()).filter(|&at| at < query.aggregates.len())?;
        let options = SortOptions { descending: first.descending, nulls_first: first.nulls_first };
        let field = SortField::new_with_options(first.expression.column.data_type.0.clone(), options);
        Some(Self { aggregate, converter: RowConverter::new(vec![field]).ok()? })
    }

    /// Returns the groups that may still be in the top K, because their first sort key does not put them
    /// after `threshold`.
    pub fn contenders(&self, aggregates: &[ArrayRef], threshold: &[u8]) -> Result<Vec<u32>, Failure> {
        let prefixes = self.converter.convert_columns(&aggregates[self.aggregate..][..1]);
        let prefixes =
            prefixes.map_err(|error| Failure::internal(format!("cannot make sort keys: {error}")))?;
        Ok((0..)
            .zip(&prefixes)
            .filter(|(_, prefix)| prefix.data() <= threshold)
            .map(|(group, _)| group)
            .collect())
    }
}
