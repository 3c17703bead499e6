//! `sum` and `avg`, which share one exact sum.

use arrow::array::ArrayRef;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use tidewater_types::Failure;

use super::{AggregateFunction, ParameterType};
use crate::state::{CompleteGroups, Input, State};

const VALUE: Input = Input::Argument(0);
/// The digits that Spark adds to a decimal for its sum.
const SPARK_SUM_DIGITS: u8 = 10;

pub struct SumFunction;

impl AggregateFunction for SumFunction {
    fn names(&self) -> &'static [&'static str] {
        &["sum"]
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Number]
    }

    fn result_type(&self, arguments: &[DataType]) -> DataType {
        match &arguments[0] {
            DataType::Decimal128(_, scale) => DataType::Decimal128(DECIMAL128_MAX_PRECISION, *scale),
            number if number.is_integer() => DataType::Decimal128(DECIMAL128_MAX_PRECISION, 0),
            _ => DataType::Float64,
        }
    }

    fn nominal_type(&self, arguments: &[DataType]) -> Option<DataType> {
        match &arguments[0] {
            DataType::Decimal128(digits, scale) => {
                Some(DataType::Decimal128((digits + SPARK_SUM_DIGITS).min(DECIMAL128_MAX_PRECISION), *scale))
            }
            number => number.is_integer().then_some(DataType::Int64),
        }
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Sum(VALUE)]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        groups.sum(VALUE)
    }
}

pub struct Avg;

impl AggregateFunction for Avg {
    fn names(&self) -> &'static [&'static str] {
        &["avg", "mean"]
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Number]
    }

    fn result_type(&self, _: &[DataType]) -> DataType {
        DataType::Float64
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![State::Sum(VALUE)]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        Ok(groups.mean(VALUE))
    }
}
