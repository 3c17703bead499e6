//! Min/max pruning: decides from column statistics alone whether any row could pass WHERE.
//!
//! A column's *bounds* in a file or a row group are a tiny array: a lower bound, an upper bound, and a NULL
//! if the column may have any. Bounds of one row mean that the column has only that value.
//!
//! DataFusion's `PruningPredicate` rewrites the filter into comparisons of statistics. This one has no second
//! set of comparison rules. It splits the filter into a tree of AND and OR, and evaluates each leaf on the
//! bounds with the same code that evaluates the filter on rows:
//!
//! - If each column that a condition reads has only one value, evaluating the condition gives the answer.
//! - A monotonic condition, such as `x > 5`, holds for some row only if it holds at one of the bounds. `x =
//!   5` becomes `x <= 5 AND x >= 5`.
//!
//! Any other condition is assumed to match. So is one whose evaluation fails, and a monotonic one that is NULL at a
//! bound, which says nothing about the values next to that bound.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{DataType, SchemaRef};
use datafusion_physical_expr::PhysicalExprRef;

use crate::budget;
use crate::compile::compile;
use crate::scalar::{Operation, ScalarExpr};

/// A longer IN list is evaluated as one leaf, since each of its values would need two.
const MAX_IN_LIST_LENGTH: usize = 32;
/// Leaves beyond this number are assumed to match, to bound a worker's memory.
const MAX_LEAVES: usize = 256;

pub struct PruningPredicate {
    node: Node,
    columns: SchemaRef,
}

#[derive(Hash)]
enum Node {
    All(Vec<Node>),
    Any(Vec<Node>),
    Leaf { condition: PhysicalExprRef, reads: Vec<bool>, is_monotonic: bool },
}

/// An empty conjunction, which matches any bounds.
const ALWAYS_TRUE: Node = Node::All(Vec::new());

impl PruningPredicate {
    pub fn for_filter(columns: SchemaRef, filter: &ScalarExpr) -> Self {
        let node = PredicateBuilder { columns: &columns, leaves: 0 }.build(filter, true);
        Self { node, columns }
    }

    /// Takes the bounds of each of the predicate's columns, or `None` where they are unknown.
    pub fn may_match(&self, bounds: &[Option<ArrayRef>]) -> bool {
        self.evaluate(&self.node, bounds)
    }

    /// Equal conditions on the same columns have the same digest.
    pub fn digest(&self) -> u64 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one((&self.node, &self.columns))
    }

    /// The columns whose least and greatest values can rule rows out.
    pub fn bounded_columns(&self) -> Vec<String> {
        fn mark(node: &Node, marks: &mut [bool]) {
            match node {
                Node::All(nodes) | Node::Any(nodes) => nodes.iter().for_each(|node| mark(node, marks)),
                Node::Leaf { reads, is_monotonic, .. } => {
                    marks.iter_mut().zip(reads).for_each(|(mark, reads)| *mark |= reads & is_monotonic);
                }
            }
        }
        let mut marks = vec![false; self.columns.fields().len()];
        mark(&self.node, &mut marks);
        let marked = self.columns.fields().iter().zip(marks).filter(|(_, is_marked)| *is_marked);
        marked.map(|(field, _)| field.name().clone()).collect()
    }

    fn evaluate(&self, node: &Node, bounds: &[Option<ArrayRef>]) -> bool {
        match node {
            Node::All(nodes) => nodes.iter().all(|node| self.evaluate(node, bounds)),
            Node::Any(nodes) => nodes.iter().any(|node| self.evaluate(node, bounds)),
            Node::Leaf { condition, reads, is_monotonic } => {
                self.evaluate_leaf(condition, reads, *is_monotonic, bounds).unwrap_or(true)
            }
        }
    }

    /// Returns `None` if the bounds do not decide the condition.
    fn evaluate_leaf(
        &self,
        condition: &PhysicalExprRef,
        reads: &[bool],
        is_monotonic: bool,
        bounds: &[Option<ArrayRef>],
    ) -> Option<bool> {
        let read = bounds.iter().zip(reads).filter(|(_, reads)| **reads);
        let rows = read
            .clone()
            .try_fold(1, |rows, (column_bounds, _)| Some(column_bounds.as_ref()?.len().max(rows)));
        let rows = rows.filter(|&rows| rows == 1 || is_monotonic)?;
        let columns =
            bounds.iter().zip(reads).zip(self.columns.fields()).map(|((column_bounds, &reads), field)| {
                column_bounds
                    .clone()
                    .filter(|_| reads)
                    .unwrap_or_else(|| new_null_array(field.data_type(), rows))
            });
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(Arc::clone(&self.columns), columns.collect(), &options);
        budget::reset(budget::SLICE_BYTES);
        let matches = condition.evaluate(&batch.ok()?).and_then(|matches| matches.into_array(rows)).ok()?;
        let matches = matches.as_boolean_opt()?;
        let is_bound = |row| read.clone().all(|(it, _)| it.as_ref().is_some_and(|it| it.is_valid(row)));
        if rows > 1 && (0..rows).any(|row| matches.is_null(row) && is_bound(row)) {
            return None;
        }
        Some(matches.true_count() > 0)
    }
}

struct PredicateBuilder<'a> {
    columns: &'a SchemaRef,
    leaves: usize,
}

impl PredicateBuilder<'_> {
    /// Builds a test of whether a condition can evaluate to `wanted`. NULL is neither true nor false.
    fn build(&mut self, condition: &ScalarExpr, wanted: bool) -> Node {
        let ScalarExpr::Apply(operation, operands) = condition else {
            return self.leaf(condition, wanted, matches!(condition, ScalarExpr::Column(_)));
        };
        match (operation, &operands[..]) {
            (Operation::Not, [inner]) => self.build(inner, !wanted),
            (Operation::Binary(symbol), [left, right]) => match symbol.as_str() {
                "OR" if wanted && left.is_failure_of(right) => self.build(right, wanted),
                "AND" | "OR" => {
                    let nodes = vec![self.build(left, wanted), self.build(right, wanted)];
                    if (symbol == "AND") == wanted { Node::All(nodes) } else { Node::Any(nodes) }
                }
                _ if !self.compares_with_literal(left, right) => self.leaf(condition, wanted, false),
                "=" | "!=" if (symbol == "=") == wanted => self.equal(left, right),
                // A value that differs from the constant is not between two that equal it.
                "=" | "!=" | "<" | "<=" | ">" | ">=" => self.leaf(condition, wanted, true),
                _ => self.leaf(condition, wanted, false),
            },
            (Operation::IsNull, [value]) => self.leaf(condition, wanted, self.is_order_preserving(value)),
            (Operation::In, [value, list @ ..])
                if wanted
                    && list.len() <= MAX_IN_LIST_LENGTH
                    && list.iter().all(|it| self.compares_with_literal(value, it)) =>
            {
                Node::Any(list.iter().map(|constant| self.equal(value, constant)).collect())
            }
            _ => self.leaf(condition, wanted, false),
        }
    }

    fn equal(&mut self, left: &ScalarExpr, right: &ScalarExpr) -> Node {
        let bound = |symbol: &str| {
            ScalarExpr::Apply(Operation::Binary(symbol.into()), vec![left.clone(), right.clone()])
        };
        Node::All(vec![self.leaf(&bound("<="), true, true), self.leaf(&bound(">="), true, true)])
    }

    fn leaf(&mut self, condition: &ScalarExpr, wanted: bool, is_monotonic: bool) -> Node {
        self.leaves += 1;
        if self.leaves > MAX_LEAVES {
            return ALWAYS_TRUE;
        }
        let mut reads = vec![false; self.columns.fields().len()];
        condition.mark_columns(&mut reads);
        let compiled = match wanted {
            true => compile(condition, self.columns),
            false => compile(&ScalarExpr::Apply(Operation::Not, vec![condition.clone()]), self.columns),
        };
        compiled.map_or(ALWAYS_TRUE, |condition| Node::Leaf { condition, reads, is_monotonic })
    }

    fn compares_with_literal(&self, left: &ScalarExpr, right: &ScalarExpr) -> bool {
        match (left, right) {
            (value, ScalarExpr::Literal(_)) | (ScalarExpr::Literal(_), value) => {
                self.is_order_preserving(value)
            }
            _ => false,
        }
    }

    /// Whether this is a non-decreasing function of one column, and is NULL exactly where that column is.
    fn is_order_preserving(&self, value: &ScalarExpr) -> bool {
        self.order_preserving_type(value).is_some()
    }

    fn order_preserving_type(&self, value: &ScalarExpr) -> Option<DataType> {
        match value {
            ScalarExpr::Column(position) => Some(self.columns.field(*position).data_type().clone()),
            ScalarExpr::Apply(Operation::Canonical, operands) => {
                self.order_preserving_type(operands.first()?)
            }
            ScalarExpr::Apply(Operation::Cast(to), operands) => {
                let (from, to) = (self.order_preserving_type(operands.first()?)?, &to.0);
                let are_both = |is: fn(&DataType) -> bool| is(&from) && is(to);
                let is_instant = |it: &DataType| matches!(it, DataType::Timestamp(_, Some(_)));
                // NaN and the infinities have no decimal, and become NULL. Other numeric casts fail instead.
                let makes_nulls = from.is_floating() && to.is_decimal();
                (from == *to
                    || are_both(is_instant)
                    || (are_both(DataType::is_numeric) && !makes_nulls)
                    || are_both(is_utc_time))
                .then(|| to.clone())
            }
            _ => None,
        }
    }
}

/// Other time zones do not preserve order, because their clocks are sometimes put back.
fn is_utc_time(kind: &DataType) -> bool {
    match kind {
        DataType::Timestamp(_, zone) => matches!(zone.as_deref(), None | Some("UTC" | "+00:00")),
        other => *other == DataType::Date32,
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Float64Array;
    use arrow::compute::{cast, concat};
    use arrow::datatypes::{Field, Schema};
    use datafusion_common::ScalarValue;

    use super::*;
    use crate::scalar::{Literal, SerializedType};

    fn values_of(data_type: &DataType) -> Vec<ArrayRef> {
        let large = [-1e300, -1e19, -200.0, -1.5, 0.0, 0.5, 1.0, 100.25, 300.0, 1e19, 1e300];
        let doubles = [&[f64::NEG_INFINITY][..], &large, &[f64::INFINITY, f64::NAN]].concat();
        let values = doubles.iter().map(|&it| cast(&Float64Array::from(vec![it]), data_type).unwrap());
        values.filter(|value| value.is_valid(0)).collect()
    }

    fn conditions(to: &DataType) -> Vec<ScalarExpr> {
        let value =
            ScalarExpr::Apply(Operation::Cast(SerializedType(to.clone())), vec![ScalarExpr::Column(0)]);
        let one = ScalarValue::Int8(Some(1)).cast_to(to).unwrap();
        let operands = vec![value.clone(), ScalarExpr::Literal(Literal::new(&one).unwrap())];
        let compare = |symbol: &str| ScalarExpr::Apply(Operation::Binary(symbol.into()), operands.clone());
        let mut conditions = Vec::from(["=", "<", ">"].map(compare));
        conditions.push(ScalarExpr::Apply(Operation::IsNull, vec![value]));
        let negated = conditions.iter().map(|it| ScalarExpr::Apply(Operation::Not, vec![it.clone()]));
        conditions.iter().cloned().chain(negated).collect()
    }

    #[test]
    fn no_numeric_cast_prunes_a_value_that_matches() {
        use DataType::*;
        let types = [Int8, Int64, UInt64, Float32, Float64, Decimal128(10, 2), Decimal128(38, 4)];
        for from in &types {
            let columns = Arc::new(Schema::new(vec![Field::new("x", from.clone(), true)]));
            let values = values_of(from);
            for condition in types.iter().flat_map(conditions) {
                let predicate = PruningPredicate::for_filter(columns.clone(), &condition);
                let compiled = compile(&condition, &columns).unwrap();
                let matches = |value: &ArrayRef| {
                    let row = RecordBatch::try_new(columns.clone(), vec![value.clone()]).unwrap();
                    let outcome = compiled.evaluate(&row).and_then(|it| it.into_array(1));
                    outcome.is_ok_and(|it| it.as_boolean().true_count() == 1)
                };
                for (min, max) in (0..values.len()).flat_map(|max| (0..=max).map(move |min| (min, max))) {
                    let bounds = concat(&[&values[min], &values[max]]).unwrap();
                    let is_needed = values[min..=max].iter().any(matches);
                    let is_kept = predicate.may_match(&[Some(bounds.clone())]);
                    assert!(is_kept || !is_needed, "{condition:?} prunes {bounds:?}");
                }
            }
        }
    }
}
