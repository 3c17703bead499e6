//! Builds, takes apart and rewrites expressions over column ids.

use std::collections::HashMap;

use datafusion_common::ScalarValue;
use tidewater_expr::{FAILS, Literal, Operation, ScalarExpr};

use super::{ColumnId, Columns};
use crate::parse::MAX_EXPRESSION_DEPTH;

pub const AND: &str = "AND";
pub const OR: &str = "OR";
pub const EQUALS: &str = "=";
pub const NOT_DISTINCT: &str = "IS NOT DISTINCT FROM";
pub const DISTINCT: &str = "IS DISTINCT FROM";

/// Starts the name of the call that stands for a constant subquery.
const CONSTANT_PREFIX: char = '$';
/// How many nodes an expression may gain when the definitions of its columns are written out.
const MAX_INLINED_NODES: usize = 1000;

pub type Definitions = HashMap<ColumnId, ScalarExpr>;

pub fn literal(value: impl Into<ScalarValue>) -> ScalarExpr {
    ScalarExpr::Literal(Literal::new(&value.into()).expect("the value is not nested"))
}

pub fn as_literal(scalar: &ScalarExpr) -> Option<ScalarValue> {
    let ScalarExpr::Literal(literal) = scalar else { return None };
    literal.value().ok()
}

pub fn binary(left: ScalarExpr, symbol: &str, right: ScalarExpr) -> ScalarExpr {
    ScalarExpr::Apply(Operation::Binary(symbol.into()), vec![left, right])
}

pub fn as_binary(scalar: &ScalarExpr) -> Option<(&ScalarExpr, &str, &ScalarExpr)> {
    let ScalarExpr::Apply(Operation::Binary(symbol), operands) = scalar else { return None };
    Some((&operands[0], symbol, &operands[1]))
}

/// Returns the sides of `=` or IS NOT DISTINCT FROM, if both read columns.
pub fn as_equality(scalar: &ScalarExpr) -> Option<(&ScalarExpr, &str, &ScalarExpr)> {
    as_binary(scalar).filter(|(left, symbol, right)| {
        [EQUALS, NOT_DISTINCT].contains(symbol) && !reads(left).is_empty() && !reads(right).is_empty()
    })
}

/// Like [`as_equality`], but the first side that it returns reads only `left`, and the second only `right`.
pub fn as_key<'a>(
    scalar: &'a ScalarExpr,
    left: &Columns,
    right: &Columns,
) -> Option<(&'a ScalarExpr, &'a str, &'a ScalarExpr)> {
    let (one, symbol, other) = as_equality(scalar)?;
    [(one, symbol, other), (other, symbol, one)]
        .into_iter()
        .find(|(one, _, other)| reads(one).is_subset(left) && reads(other).is_subset(right))
}

pub fn not(condition: ScalarExpr) -> ScalarExpr {
    ScalarExpr::Apply(Operation::Not, vec![condition])
}

pub fn is_null(value: ScalarExpr) -> ScalarExpr {
    ScalarExpr::Apply(Operation::IsNull, vec![value])
}

/// Takes conditions and results in pairs, and perhaps a last result.
pub fn case(operands: Vec<ScalarExpr>) -> ScalarExpr {
    ScalarExpr::Apply(Operation::Case, operands)
}

pub fn only_if(guards: Vec<ScalarExpr>, value: &ScalarExpr) -> ScalarExpr {
    if guards.is_empty() { value.clone() } else { case(vec![all(guards), value.clone()]) }
}

pub fn coalesce(value: ScalarExpr, otherwise: ScalarExpr) -> ScalarExpr {
    case(vec![is_null(value.clone()), otherwise, value])
}

/// Whether a condition fails for a row.
pub fn fails(condition: ScalarExpr) -> ScalarExpr {
    ScalarExpr::Apply(Operation::Call(FAILS.into()), vec![condition])
}

pub fn all(conditions: Vec<ScalarExpr>) -> ScalarExpr {
    chain(conditions, AND).unwrap_or_else(|| literal(true))
}

pub fn any(conditions: Vec<ScalarExpr>) -> ScalarExpr {
    chain(conditions, OR).unwrap_or_else(|| literal(false))
}

/// The tree is balanced, because there may be more operands than an expression may have levels.
fn chain(mut operands: Vec<ScalarExpr>, symbol: &str) -> Option<ScalarExpr> {
    if operands.len() <= 1 {
        return operands.pop();
    }
    let later = operands.split_off(operands.len().div_ceil(2));
    Some(binary(chain(operands, symbol)?, symbol, chain(later, symbol)?))
}

/// Returns the operands of a chain of AND or of OR, in their order.
pub fn split<'a>(scalar: &'a ScalarExpr, symbol: &str) -> Vec<&'a ScalarExpr> {
    match as_binary(scalar) {
        // The two halves of a weakened term make sense only together.
        Some((left, own, right)) if own == symbol && !left.is_failure_of(right) => {
            [split(left, symbol), split(right, symbol)].concat()
        }
        _ => vec![scalar],
    }
}

/// In a filter, a NULL guards what follows it in an AND. Returns a condition that is true for the same rows, and in which
/// that holds wherever it is used.
pub fn as_in_filter(condition: &ScalarExpr) -> ScalarExpr {
    match condition {
        _ if let Some((left, AND, right)) = as_binary(condition) => {
            binary(binary(as_in_filter(left), NOT_DISTINCT, literal(true)), AND, as_in_filter(right))
        }
        _ if let Some((left, OR, right)) = as_binary(condition) => {
            binary(as_in_filter(left), OR, as_in_filter(right))
        }
        ScalarExpr::Apply(Operation::Case, operands) => case(operands.iter().map(as_in_filter).collect()),
        _ => condition.clone(),
    }
}

/// Stands for the value of a subquery that does not refer to any enclosing query. It reads no column, so it can go
/// wherever a literal can. `column` has the value in that subquery's subplan.
pub fn constant(column: ColumnId) -> ScalarExpr {
    ScalarExpr::Apply(Operation::Call(format!("{CONSTANT_PREFIX}{column}")), Vec::new())
}

pub fn as_constant(scalar: &ScalarExpr) -> Option<ColumnId> {
    let ScalarExpr::Apply(Operation::Call(name), _) = scalar else { return None };
    name.strip_prefix(CONSTANT_PREFIX)?.parse().ok()
}

pub fn as_column(scalar: &ScalarExpr) -> Option<ColumnId> {
    if let ScalarExpr::Column(column) = scalar { Some(*column) } else { None }
}

/// Every node of an expression, in the order in which it is written.
pub fn nodes(scalar: &ScalarExpr) -> impl Iterator<Item = &ScalarExpr> {
    let mut pending = vec![scalar];
    std::iter::from_fn(move || {
        let next = pending.pop()?;
        if let ScalarExpr::Apply(_, operands) = next {
            pending.extend(operands.iter().rev());
        }
        Some(next)
    })
}

pub fn reads(scalar: &ScalarExpr) -> Columns {
    nodes(scalar).filter_map(as_column).collect()
}

/// Replaces the outermost nodes for which there is a replacement.
pub fn replace(scalar: &ScalarExpr, replacement: &impl Fn(&ScalarExpr) -> Option<ScalarExpr>) -> ScalarExpr {
    replacement(scalar).unwrap_or_else(|| match scalar {
        ScalarExpr::Apply(operation, operands) => {
            ScalarExpr::Apply(operation.clone(), operands.iter().map(|it| replace(it, replacement)).collect())
        }
        _ => scalar.clone(),
    })
}

pub fn substitute(scalar: &ScalarExpr, old: &ScalarExpr, new: &ScalarExpr) -> ScalarExpr {
    replace(scalar, &|node| (node == old).then(|| new.clone()))
}

/// Writes out the definitions of an expression's columns, and of theirs. Returns `None` if that makes it too large.
pub fn inline(scalar: &ScalarExpr, definitions: &Definitions) -> Option<ScalarExpr> {
    struct Inliner<'a> {
        definitions: &'a Definitions,
        spare_nodes: usize,
    }
    impl Inliner<'_> {
        fn inline(&mut self, scalar: &ScalarExpr, depth: usize, is_added: bool) -> Option<ScalarExpr> {
            if is_added {
                self.spare_nodes =
                    self.spare_nodes.checked_sub(1).filter(|_| depth <= MAX_EXPRESSION_DEPTH)?;
            }
            match scalar {
                ScalarExpr::Column(column) if let Some(definition) = self.definitions.get(column) => {
                    self.inline(definition, depth, true)
                }
                ScalarExpr::Apply(operation, operands) => {
                    let operands = operands.iter().map(|operand| self.inline(operand, depth + 1, is_added));
                    Some(ScalarExpr::Apply(operation.clone(), operands.collect::<Option<_>>()?))
                }
                _ => Some(scalar.clone()),
            }
        }
    }
    // Writing a definition out once adds nothing to the work, whatever its size.
    let once = reads(scalar).iter().filter_map(|it| definitions.get(it)).map(|it| nodes(it).count()).max();
    Inliner { definitions, spare_nodes: MAX_INLINED_NODES + once.unwrap_or(0) }.inline(scalar, 0, false)
}
