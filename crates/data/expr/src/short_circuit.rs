//! Short-circuit evaluation of AND and OR. The right side cannot fail for a row that the left side decides,
//! as in `n <> 0 AND 1 / n > 2`.
//!
//! Filtering the rows for the right side costs more than evaluating most conditions. So both sides are
//! evaluated for all rows until that fails once, and only then does filtering begin. The result is the same
//! either way.
//!
//! `NULL AND x` needs `x` to choose between NULL and false. A filter drops the row in both cases, so it does not.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{and_kleene, or_kleene};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, Operator};
use datafusion_physical_expr::expressions::{BinaryExpr, CaseExpr};
use datafusion_physical_expr::{PhysicalExpr, PhysicalExprRef};

use crate::budget;

#[derive(Debug)]
pub(crate) struct ShortCircuit {
    both: BinaryExpr,
    /// Whether the result's reader takes NULL for false.
    is_filter: bool,
    has_failed: AtomicBool,
}

impl ShortCircuit {
    /// The operands are Boolean.
    pub fn compile(left: PhysicalExprRef, operator: Operator, right: PhysicalExprRef) -> PhysicalExprRef {
        Self::over(BinaryExpr::new(left, operator, right), false)
    }

    fn over(both: BinaryExpr, is_filter: bool) -> PhysicalExprRef {
        Arc::new(Self { both, is_filter, has_failed: AtomicBool::new(false) })
    }

    fn evaluate_lazily(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        let rows = batch.num_rows();
        let is_and = *self.both.op() == Operator::And;
        let left = self.both.left().evaluate(batch)?.into_array(rows)?;
        let left = left.as_boolean();
        let is_undecided = |value| match value {
            Some(value) => value == is_and,
            None => !(is_and && self.is_filter),
        };
        let undecided = BooleanArray::from(Vec::from_iter(left.iter().map(is_undecided)));
        if undecided.true_count() == 0 {
            return Ok(left.clone());
        }
        let right = self.both.right().evaluate_selection(batch, &undecided)?.into_array(rows)?;
        Ok(if is_and { and_kleene(left, right.as_boolean()) } else { or_kleene(left, right.as_boolean()) }?)
    }
}

/// Returns a condition that is true for the same rows, and in which a NULL guards what follows it in an AND.
pub(crate) fn as_filter(condition: PhysicalExprRef) -> Result<PhysicalExprRef> {
    if let Some(ShortCircuit { both, .. }) = condition.downcast_ref() {
        let left = as_filter(both.left().clone())?;
        let right = as_filter(both.right().clone())?;
        return Ok(ShortCircuit::over(BinaryExpr::new(left, *both.op(), right), true));
    }
    if condition.downcast_ref::<CaseExpr>().is_some_and(|case| case.expr().is_none()) {
        let operands = condition.children().into_iter().cloned().map(as_filter).collect::<Result<_>>()?;
        return condition.with_new_children(operands);
    }
    Ok(condition)
}

impl PhysicalExpr for ShortCircuit {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        if !self.has_failed.load(Ordering::Relaxed) {
            match budget::scoped(|| self.both.evaluate(batch)) {
                Err(error) if !budget::is_exhausted(&error) || batch.num_rows() == 1 => {
                    self.has_failed.store(true, Ordering::Relaxed)
                }
                outcome => return outcome,
            }
        }
        Ok(ColumnarValue::Array(Arc::new(self.evaluate_lazily(batch)?)))
    }

    fn return_field(&self, _: &Schema) -> Result<FieldRef> {
        Ok(Arc::new(Field::new("", DataType::Boolean, true)))
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        self.both.children()
    }

    fn with_new_children(self: Arc<Self>, children: Vec<PhysicalExprRef>) -> Result<PhysicalExprRef> {
        Ok(Self::over(
            BinaryExpr::new(children[0].clone(), *self.both.op(), children[1].clone()),
            self.is_filter,
        ))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.both.fmt_sql(formatter)
    }
}

impl fmt::Display for ShortCircuit {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.both, formatter)
    }
}

impl PartialEq for ShortCircuit {
    fn eq(&self, other: &Self) -> bool {
        self.both == other.both && self.is_filter == other.is_filter
    }
}

impl Eq for ShortCircuit {}

impl Hash for ShortCircuit {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.both.hash(state);
    }
}
