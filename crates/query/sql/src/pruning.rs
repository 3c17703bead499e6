//! Whether any row could pass WHERE, told from the extents of its columns alone.
//!
//! A column's *extent* in a file or a row group is a tiny array: a value no greater than any of its
//! own, one no less, and a NULL if it may have any. An extent of one row is the column's only value.
//!
//! There is no second set of rules for comparing. The filter is cut into *probes*, which are run on the
//! extents by the same code that runs the filter on rows:
//!
//! - If each column that a condition reads has only one value, the condition itself tells.
//! - A condition that changes its mind at one point as a column grows, such as `x > 5`, holds for some
//!   row only if it holds at an end of the extent. `x = 5` is `x <= 5` and `x >= 5`.
//!
//! Anything else may pass, and so may whatever fails to compute.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions, new_null_array};
use arrow::datatypes::{DataType, SchemaRef};

use crate::compile::{PhysicalExprRef, compile};
use crate::scalar::{Operation, ScalarExpr};
use crate::{AggregateQuery, budget};

/// A longer list is only tried as a whole, since each of its values would take two probes.
const MAX_IN_LIST_LENGTH: usize = 32;
/// A filter past this many probes is not worth its memory on a worker.
const MAX_LEAVES: usize = 256;

pub struct PruningPredicate {
    node: Node,
    columns: SchemaRef,
}

enum Node {
    All(Vec<Node>),
    Any(Vec<Node>),
    Leaf { condition: PhysicalExprRef, reads: Vec<bool>, is_monotonic: bool },
}

/// It holds for any extents.
const ALWAYS_TRUE: Node = Node::All(Vec::new());

impl PruningPredicate {
    /// None for a query with no filter.
    pub fn new(query: &AggregateQuery) -> Option<Self> {
        let columns = query.columns();
        let node = PredicateBuilder { columns: &columns, leaves: 0 }.build(&query.filter.as_ref()?.scalar, true);
        Some(Self { node, columns })
    }

    /// Takes the extent of each of [`AggregateQuery::columns`], or None where it is not known.
    pub fn may_match(&self, bounds: &[Option<ArrayRef>]) -> bool {
        self.evaluate(&self.node, bounds)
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

    /// None if it cannot tell.
    fn evaluate_leaf(
        &self,
        condition: &PhysicalExprRef,
        reads: &[bool],
        is_monotonic: bool,
        bounds: &[Option<ArrayRef>],
    ) -> Option<bool> {
        let mut read = bounds.iter().zip(reads).filter(|(_, reads)| **reads);
        let rows = read.try_fold(1, |rows, (column_bounds, _)| Some(column_bounds.as_ref()?.len().max(rows)));
        let rows = rows.filter(|&rows| rows == 1 || is_monotonic)?;
        let columns =
            bounds.iter().zip(reads).zip(self.columns.fields()).map(|((column_bounds, &reads), field)| {
                column_bounds.clone().filter(|_| reads).unwrap_or_else(|| new_null_array(field.data_type(), rows))
            });
        let options = RecordBatchOptions::new().with_row_count(Some(rows));
        let batch = RecordBatch::try_new_with_options(Arc::clone(&self.columns), columns.collect(), &options);
        budget::reset(budget::SLICE_BYTES);
        let matches = condition.evaluate(&batch.ok()?).and_then(|matches| matches.into_array(rows)).ok()?;
        Some(matches.as_boolean_opt()?.true_count() > 0)
    }
}

struct PredicateBuilder<'a> {
    columns: &'a SchemaRef,
    leaves: usize,
}

impl PredicateBuilder<'_> {
    /// A test for whether a condition can come out as `wanted`. NULL is neither true nor false.
    fn build(&mut self, condition: &ScalarExpr, wanted: bool) -> Node {
        let ScalarExpr::Apply(operation, operands) = condition else {
            return self.leaf(condition, wanted, matches!(condition, ScalarExpr::Column(_)));
        };
        match (operation, &operands[..]) {
            (Operation::Not, [inner]) => self.build(inner, !wanted),
            (Operation::Binary(symbol), [left, right]) => match symbol.as_str() {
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
        let bound =
            |symbol: &str| ScalarExpr::Apply(Operation::Binary(symbol.into()), vec![left.clone(), right.clone()]);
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
            (value, ScalarExpr::Literal(_)) | (ScalarExpr::Literal(_), value) => self.is_order_preserving(value),
            _ => false,
        }
    }

    /// Whether this is made from one column, never falls as that grows, and is NULL just where that is.
    fn is_order_preserving(&self, value: &ScalarExpr) -> bool {
        self.order_preserving_type(value).is_some()
    }

    fn order_preserving_type(&self, value: &ScalarExpr) -> Option<DataType> {
        match value {
            ScalarExpr::Column(position) => Some(self.columns.field(*position).data_type().clone()),
            ScalarExpr::Apply(Operation::Canonical, operands) => self.order_preserving_type(operands.first()?),
            ScalarExpr::Apply(Operation::Cast(to), operands) => {
                let (from, to) = (self.order_preserving_type(operands.first()?)?, &to.0);
                let are_both = |is: fn(&DataType) -> bool| is(&from) && is(to);
                (from == *to || are_both(DataType::is_numeric) || are_both(is_utc_time))
                    .then(|| to.clone())
            }
            _ => None,
        }
    }
}

/// In other zones, the clock is sometimes put back.
fn is_utc_time(kind: &DataType) -> bool {
    match kind {
        DataType::Timestamp(_, zone) => matches!(zone.as_deref(), None | Some("UTC" | "+00:00")),
        other => *other == DataType::Date32,
    }
}
