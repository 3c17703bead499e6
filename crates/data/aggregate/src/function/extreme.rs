//! `min` and `max`. `any_value` is another name for `min`, because every attempt of a task must make the same choice.

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use tidewater_types::Failure;

use super::{AggregateFunction, ParameterType};
use crate::state::{CompleteGroups, Input, State};

const VALUE: Input = Input::Argument(0);

pub struct Min;

impl AggregateFunction for Min {
    fn names(&self) -> &'static [&'static str] {
        &["min", "any_value"]
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Any]
    }

    fn result_type(&self, arguments: &[DataType]) -> DataType {
        arguments[0].clone()
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Min(VALUE)]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        Ok(groups.min(VALUE))
    }
}

pub struct Max;

impl AggregateFunction for Max {
    fn names(&self) -> &'static [&'static str] {
        &["max"]
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Any]
    }

    fn result_type(&self, arguments: &[DataType]) -> DataType {
        arguments[0].clone()
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Max(VALUE)]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        Ok(groups.max(VALUE))
    }
}
