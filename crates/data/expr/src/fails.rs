//! The function that tells for which rows a condition fails.
//!
//! The planner uses it to compute something for rows that may turn out not to need it. SQL cannot call it.

use std::fmt;
use std::sync::Arc;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use datafusion_common::Result;
use datafusion_expr::ColumnarValue;
use datafusion_physical_expr::{PhysicalExpr, PhysicalExprRef};

use crate::budget;
use crate::scalar::{Operation, ScalarExpr};

pub const FAILS: &str = "fails";

#[derive(Debug, Eq)]
pub(crate) struct Fails(pub PhysicalExprRef);

impl Fails {
    /// Halves a batch until each part either succeeds or is one row.
    fn find(&self, batch: &RecordBatch, failures: &mut Vec<bool>) -> Result<()> {
        let rows = batch.num_rows();
        match budget::scoped(|| self.0.evaluate(batch)) {
            Ok(_) => failures.extend(std::iter::repeat_n(false, rows)),
            Err(error) if budget::is_exhausted(&error) => return Err(error),
            Err(_) if rows <= 1 => failures.extend(std::iter::repeat_n(true, rows)),
            Err(_) => {
                self.find(&batch.slice(0, rows / 2), failures)?;
                self.find(&batch.slice(rows / 2, rows - rows / 2), failures)?;
            }
        }
        Ok(())
    }
}

impl PhysicalExpr for Fails {
    fn evaluate(&self, batch: &RecordBatch) -> Result<ColumnarValue> {
        let mut failures = Vec::with_capacity(batch.num_rows());
        self.find(batch, &mut failures)?;
        Ok(ColumnarValue::Array(Arc::new(BooleanArray::from(failures))))
    }

    fn return_field(&self, _: &Schema) -> Result<FieldRef> {
        Ok(Arc::new(Field::new("", DataType::Boolean, true)))
    }

    fn children(&self) -> Vec<&PhysicalExprRef> {
        vec![&self.0]
    }

    fn with_new_children(self: Arc<Self>, children: Vec<PhysicalExprRef>) -> Result<PhysicalExprRef> {
        Ok(Arc::new(Self(children[0].clone())))
    }

    fn fmt_sql(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl fmt::Display for Fails {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{FAILS}({})", self.0)
    }
}

impl PartialEq for Fails {
    fn eq(&self, other: &Self) -> bool {
        *self.0 == *other.0
    }
}

impl std::hash::Hash for Fails {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}

impl ScalarExpr {
    /// Whether this is `fails(condition)`.
    pub fn is_failure_of(&self, condition: &Self) -> bool {
        matches!(self, Self::Apply(Operation::Call(name), operands) if name == FAILS && operands.first() == Some(condition))
    }
}
