//! Stores the source of a MERGE, and reads it back.
//!
//! A file has neither nominal types nor `CHAR`s, and its names must differ. So the later steps still bind and translate the
//! source's own query, and take only its rows from the file.

use arrow::datatypes::DataType;
use datafusion_common::{Result, internal_err};
use datafusion_expr::LogicalPlan;
use tidewater_expr::kernels;

use super::aggregates::packed_if_interval;
use super::expressions::{storable, tagged};
use super::{Rows, Translator, Value};
use crate::algebra::{ColumnId, Definition};
use crate::change::STORED_SOURCE;
use crate::file_text::FileText;
use crate::functions::reshape::untyped_like;
use crate::typed::TypedExpr;

pub(super) fn as_stored(value: &Value) -> Result<TypedExpr> {
    packed_if_interval(tagged(&storable(value)?)?.typed)
}

impl Translator<'_> {
    /// The [texts](crate::file_text) of these values are stored after them.
    pub(super) fn texts_to_store(&mut self, values: &[Value]) -> Vec<Definition> {
        let define = |(position, value): (usize, &Value)| {
            let scalar = self.plan.file_texts.of(&value.typed)?.raw().scalar;
            let column = self.plan.add_column(&format!("tidewater text {position}"), DataType::Utf8);
            Some(Definition { column, scalar })
        };
        values.iter().enumerate().filter_map(define).collect()
    }

    pub(super) fn stored_source(&mut self, query: &LogicalPlan) -> Result<Rows> {
        let values = self.rows(query)?.values;
        let rel = self.scan(STORED_SOURCE)?.rel;
        let columns = rel.own_columns();
        let text_at = |position: usize| Some((position, self.plan.file_texts.of(&values[position].typed)?));
        let texts = Vec::from_iter((0..values.len()).filter_map(text_at));
        if columns.len() != values.len() + texts.len() {
            return internal_err!(
                "the stored source has {} columns, and its query {}",
                columns.len(),
                values.len()
            );
        }
        let values = values.iter().zip(&columns).map(|(value, &column)| self.read_back(value, column));
        let values = values.collect::<Result<Vec<_>>>()?;
        for ((position, text), &column) in texts.into_iter().zip(&columns[values.len()..]) {
            self.plan.file_texts.insert(&values[position].typed, FileText { column, ..text });
        }
        Ok(Rows::unordered(rel, values))
    }

    fn read_back(&self, value: &Value, column: ColumnId) -> Result<Value> {
        if value.typed.value().is_some() && value.typed.kind.is_none() {
            return Ok(value.clone());
        }
        let original = &value.typed.storage;
        let value = tagged(&storable(value)?)?;
        let stored = TypedExpr::column(column, self.plan.data_type(column));
        value
            .read_as(match &value.typed.storage {
                DataType::Interval(_) => stored.through(kernels::UNPACK_INTERVAL)?,
                own => stored.cast(own)?,
            })?
            .map(|typed| untyped_like(typed, original))
    }
}
