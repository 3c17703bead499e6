//! `count(*)` and `count(x)`.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::DataType;
use tidewater_types::Failure;

use super::{AggregateFunction, ParameterType};
use crate::state::{CompleteGroups, Input, State};

const VALUE: Input = Input::Argument(0);

/// Every group counts its rows, so this needs no state of its own.
pub struct CountRows;

impl AggregateFunction for CountRows {
    fn names(&self) -> &'static [&'static str] {
        &["count_star"]
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[]
    }

    fn result_type(&self, _: &[DataType]) -> DataType {
        DataType::Int64
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        Vec::new()
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        Ok(Arc::new(Int64Array::new(groups.rows(), None)))
    }
}

pub struct Count;

impl AggregateFunction for Count {
    fn names(&self) -> &'static [&'static str] {
        &["count"]
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Any]
    }

    fn result_type(&self, _: &[DataType]) -> DataType {
        DataType::Int64
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Count(VALUE)]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        Ok(Arc::new(Int64Array::new(groups.count(VALUE), None)))
    }
}
