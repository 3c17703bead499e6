//! What UNNEST, `explode` and `generate_series` compute.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::query::ColumnDef;
use crate::scalar::SerializedType;

/// Gives a row for each element of a list. The row has some of the input's first columns, the element, and its position from zero.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct GenerateSpec {
    /// The column of the lists. A BIGINT stands for the list of all lesser numbers from zero, which then needs no memory.
    pub source: usize,
    /// Whether a list that is empty or NULL gives a row too, whose element and position are NULL.
    pub is_outer: bool,
}

impl GenerateSpec {
    pub fn element_type(source: &DataType) -> Option<DataType> {
        match source {
            DataType::List(element) => Some(element.data_type().clone()),
            DataType::Int64 => Some(DataType::Int64),
            _ => None,
        }
    }

    pub fn fits(&self, input: &[ColumnDef], kept_columns: usize) -> bool {
        kept_columns <= input.len()
            && input.get(self.source).is_some_and(|it| Self::element_type(&it.data_type.0).is_some())
    }

    pub fn output_columns(&self, input: &[ColumnDef], kept_columns: usize) -> Vec<ColumnDef> {
        let element = Self::element_type(&input[self.source].data_type.0).expect("it fits its input");
        let column = |(name, data_type): (&str, _)| ColumnDef {
            name: name.into(),
            data_type: SerializedType(data_type),
        };
        [&input[..kept_columns], &[("element", element), ("position", DataType::Int64)].map(column)].concat()
    }
}
