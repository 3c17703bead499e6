//! Finds the rows for which an expression needs the outcome of a subquery.
//!
//! AND, OR and CASE never fail for a row that does not need the failing part. But a subquery is joined to all rows before
//! the expression around it is computed. So it gets a *guard*, which repeats the conditions that lead to it.

use tidewater_expr::{Operation, ScalarExpr};

use crate::algebra::scalars::{self, AND, DISTINCT, NOT_DISTINCT, OR, as_binary, binary, literal};
use crate::algebra::{ColumnId, Columns};

pub struct GuardFinder<'a> {
    /// The column that stands for the subquery, and a NULL of its type.
    pub column: ColumnId,
    pub null: ScalarExpr,
    /// The columns of the subqueries that are joined later, which a guard cannot read.
    pub unavailable: &'a Columns,
}

impl GuardFinder<'_> {
    /// Returns a condition that is true at least for the rows that need the column, or `None` if all may.
    pub fn guard(&self, scalar: &ScalarExpr, is_filter: bool) -> Option<ScalarExpr> {
        let guard = self.reach(scalar, is_filter).filter(|guard| *guard != literal(true))?;
        // A condition is computed only for the rows that do not need the column within it.
        let guard = scalars::substitute(&guard, &ScalarExpr::Column(self.column), &self.null);
        scalars::reads(&guard).is_disjoint(self.unavailable).then_some(guard)
    }

    /// Returns `None` if the expression does not read the column.
    fn reach(&self, scalar: &ScalarExpr, is_filter: bool) -> Option<ScalarExpr> {
        let ScalarExpr::Apply(operation, operands) = scalar else {
            return (*scalar == ScalarExpr::Column(self.column)).then(|| literal(true));
        };
        let repeated = |it: &ScalarExpr| if is_filter { scalars::as_in_filter(it) } else { it.clone() };
        // The first of these whose condition holds says whether the column is reached.
        let mut branches = Vec::new();
        let if_reached = |it, is_filter| self.reach(it, is_filter).map(|reach| (reach, Some(literal(true))));
        if let Some((left, symbol @ (AND | OR), right)) = as_binary(scalar) {
            let is_undecided = match symbol {
                AND if is_filter => binary(repeated(left), NOT_DISTINCT, literal(true)),
                _ => binary(repeated(left), DISTINCT, literal(symbol == OR)),
            };
            branches.extend(if_reached(left, is_filter));
            branches.push((is_undecided, self.reach(right, is_filter)));
        } else if *operation == Operation::Case {
            let (pairs, otherwise) = operands.as_chunks();
            for [condition, result] in pairs {
                branches.extend(if_reached(condition, is_filter));
                branches.push((repeated(condition), self.reach(result, is_filter)));
            }
            branches.extend(otherwise.iter().map(|result| (literal(true), self.reach(result, is_filter))));
        } else {
            branches.extend(operands.iter().filter_map(|operand| if_reached(operand, false)));
        }
        branches.truncate(branches.iter().rposition(|(_, reach)| reach.is_some())? + 1);
        if branches[0] == (literal(true), Some(literal(true))) {
            return Some(literal(true));
        }
        let operands =
            branches.into_iter().flat_map(|(when, reach)| [when, reach.unwrap_or_else(|| literal(false))]);
        Some(scalars::case(operands.collect()))
    }
}

/// Whether a filter treats a row in the same way if the column is NULL as if it is false.
pub fn takes_null_for_false(filter: &ScalarExpr, column: ColumnId) -> bool {
    match as_binary(filter) {
        Some((left, AND | OR, right)) => {
            takes_null_for_false(left, column) && takes_null_for_false(right, column)
        }
        _ => *filter == ScalarExpr::Column(column) || !scalars::reads(filter).contains(&column),
    }
}
