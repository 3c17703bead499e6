//! The operands of a kernel that does not have its constants written out. A constant has one entry, which serves every row.

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::datatypes::DataType;
use datafusion_common::Result;

use super::convert;
use crate::Engine;

pub(crate) struct Texts(StringArray);

impl Texts {
    pub fn of(operand: &ArrayRef) -> Result<Self> {
        Ok(Self(convert(operand, &DataType::Utf8)?.as_string().clone()))
    }

    pub fn at(&self, row: usize) -> Option<&str> {
        entry(&self.0, row).map(|entry| self.0.value(entry))
    }

    /// The value of an operand that the planner allows only as a constant.
    pub fn first(&self) -> Option<&str> {
        self.at(0)
    }
}

pub(crate) struct Integers(pub Int64Array);

impl Integers {
    pub fn of(operand: &ArrayRef) -> Result<Self> {
        Ok(Self(convert(operand, &DataType::Int64)?.as_primitive().clone()))
    }

    pub fn at(&self, row: usize) -> Option<i64> {
        entry(&self.0, row).map(|entry| self.0.value(entry))
    }
}

/// Returns `None` for a NULL.
fn entry(operand: &impl Array, row: usize) -> Option<usize> {
    Some(row.min(operand.len().checked_sub(1)?)).filter(|entry| operand.is_valid(*entry))
}

pub(crate) fn engine_of(operand: &ArrayRef) -> Result<Option<Engine>> {
    Texts::of(operand)?.first().map(Engine::named).transpose()
}
