//! Adds the [texts](crate::file_text) of inferred columns to the operators that give columns new ids.

use arrow::datatypes::DataType;
use datafusion_common::Result;

use super::{Rows, Translator, Value};
use crate::algebra::{ColumnId, scalars};
use crate::file_text::FileText;

impl Translator<'_> {
    /// Returns the further columns of a scan.
    pub(super) fn scanned_texts(&mut self, table: usize, values: &[Value]) -> Vec<ColumnId> {
        let spellings = &self.context.tables()[table].spellings;
        let add = |value: &Value| {
            let spelling = *spellings.get(&value.name)?;
            let column = self.plan.add_column(&value.name, DataType::Utf8);
            self.plan.file_texts.insert(&value.typed, FileText { column, spelling });
            Some(column)
        };
        values.iter().filter_map(add).collect()
    }

    /// A column of a union has a text if each branch has one, or is text itself.
    pub(super) fn union(&mut self, mut inputs: Vec<Rows>) -> Result<Rows> {
        let width = inputs[0].values.len();
        let mut spellings = Vec::new();
        for position in 0..width {
            let texts = &self.plan.file_texts;
            let column = || inputs.iter().map(|input| &input.values[position]);
            let Some(spelling) = column().filter_map(|it| texts.of(&it.typed)).map(|it| it.spelling).max()
            else {
                continue;
            };
            let text_of = |Value { typed, name }: &Value| {
                let typed = match typed.nominal {
                    DataType::Utf8 | DataType::Null => typed.clone().cast(&DataType::Utf8).ok()?,
                    _ => texts.of(typed)?.raw(),
                };
                Some(Value { typed, name: name.clone() })
            };
            if let Some(added) = column().map(text_of).collect::<Option<Vec<_>>>() {
                inputs.iter_mut().zip(added).for_each(|(input, text)| input.values.push(text));
                spellings.push((position, spelling));
            }
        }
        let mut rows = self.union_of_values(inputs)?;
        for (text, (position, spelling)) in rows.values.split_off(width).iter().zip(spellings) {
            let column = scalars::as_column(&text.typed.scalar).expect("a union's text is a column");
            self.plan.file_texts.insert(&rows.values[position].typed, FileText { column, spelling });
        }
        Ok(rows)
    }
}
