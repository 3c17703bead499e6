//! Short-circuit evaluation of AND and OR. The right side cannot fail for a row that the left side decides,
//! as in `n <> 0 AND 1 / n > 2`.
//!
//! Filtering the rows for the right side costs more than evaluating most conditions. So both sides are
//! evaluated for all rows until that fails once, and only then does filtering begin. The result is the same
//! either way.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::{and_kleene, or_kleene};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion_common::Result;
use datafusion_expr::{ColumnarValue, Operator};
use datafusion_physical_expr::expressions::BinaryExpr;
use datafusion_physical_expr::{PhysicalExpr, PhysicalExprRef};

use crate::budget;

#[derive(Debug)]
pub(crate) struct ShortCircuit {
    both: BinaryExpr,
    has_failed: AtomicBool,
}

impl ShortCircuit {
    /// The operands are Boolean.
    pub fn compile(left: PhysicalExprRef, operator: Operator, right: PhysicalExprRef) -> PhysicalExprRef {
        Arc::new(Self { both: BinaryExpr::new(left, operator, right), has_failed: AtomicBool::new(false) })
    }

    fn evaluate_lazily(&self, batch: &RecordBatch) -> Result<BooleanArray> {
        let rows = batch.num_rows();
        let is_and = *self.both.op() == Operator::And;
        let left = self.both.left().evaluate(batch)?.into_array(rows)?;
        let left = left.as_boolean();
        let undecided = BooleanArray::from(Vec::from_iter(left.iter().map(|value| value != Some(!is_and))));
        if undecided.true_count() == 0 {
            return Ok(left.clone());
        }
        let right = self.both.right().evaluate_selection(batch, &undecided)?.into_array(rows)?;
        Ok(if is_and { and_kleene(left, right.as_boolean()) } else { or_kleene(left, right.as_boolean()) }?)
    }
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
        Ok(Self::compile(children[0].clone(), *self.both.op(), children[1].clone()))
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
        self.both == other.both
    }
}

impl Eq for ShortCircuit {}

impl Hash for ShortCircuit {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.both.hash(state);
    }
}
