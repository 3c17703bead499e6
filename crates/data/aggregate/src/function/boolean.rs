//! `bool_and`, `bool_or` and `count_if`. False is less than true, so the first two are a minimum and a maximum.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array};
use arrow::buffer::NullBuffer;
use arrow::datatypes::DataType;
use tidewater_types::Failure;

use super::{AggregateFunction, ParameterType};
use crate::state::{Argument, CompleteGroups, Derived, Input, State};

const CONDITION: Input = Input::Argument(0);
static TRUE_OR_NULL: Derived = Derived { data_type: DataType::Boolean, compute: null_unless_true };

pub enum BooleanAggregate {
    And,
    Or,
    CountIf,
}

impl AggregateFunction for BooleanAggregate {
    fn names(&self) -> &'static [&'static str] {
        match self {
            Self::And => &["bool_and", "every"],
            Self::Or => &["bool_or"],
            Self::CountIf => &["count_if", "countif"],
        }
    }

    fn parameters(&self) -> &'static [ParameterType] {
        &[ParameterType::Boolean]
    }

    fn result_type(&self, _: &[DataType]) -> DataType {
        match self {
            Self::And | Self::Or => DataType::Boolean,
            Self::CountIf => DataType::Int64,
        }
    }

    fn states(&self, _: &[DataType]) -> Vec<State> {
        vec![match self {
            Self::And => State::Min(CONDITION),
            Self::Or => State::Max(CONDITION),
            Self::CountIf => State::Count(Input::Derived(&TRUE_OR_NULL)),
        }]
    }

    fn finish(&self, groups: &CompleteGroups) -> Result<ArrayRef, Failure> {
        Ok(match self {
            Self::And => groups.min(CONDITION),
            Self::Or => groups.max(CONDITION),
            Self::CountIf => Arc::new(Int64Array::new(groups.count(Input::Derived(&TRUE_OR_NULL)), None)),
        })
    }
}

fn null_unless_true(arguments: &[Argument]) -> Result<ArrayRef, Failure> {
    let conditions = arguments[0].array.as_boolean();
    let is_true = NullBuffer::new(conditions.values().clone());
    let nulls = NullBuffer::union(conditions.nulls(), Some(&is_true));
    Ok(Arc::new(BooleanArray::new(conditions.values().clone(), nulls)))
}
