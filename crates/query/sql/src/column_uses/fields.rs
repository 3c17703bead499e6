//! The fields that a typed plan takes out of structs, however the statement spells that.

use std::collections::{BTreeSet, HashMap};

use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::ScalarValue;
use tidewater_expr::kernels::nested::FIELD;
use tidewater_expr::{Operation, ScalarExpr};
use tidewater_nested::children;
use tidewater_types::ColumnUse::{self, Cast, Computed};

/// See [`tidewater_types::ColumnUses::by_field`].
#[derive(Default)]
pub(super) struct FieldUses(pub HashMap<String, BTreeSet<ColumnUse>>);

impl FieldUses {
    /// `kind` is the use that is made of the expression's value.
    pub fn add(&mut self, scalar: &ScalarExpr, kind: ColumnUse, type_of: &dyn Fn(&ScalarExpr) -> DataType) {
        let ScalarExpr::Apply(operation, operands) = scalar else { return };
        let mut of_operands = Computed;
        match (operation, &operands[..]) {
            (Operation::Cast(to) | Operation::TryCast(to), _) if !to.0.is_string() => of_operands = Cast,
            (Operation::Call(name), [_, parent, ScalarExpr::Literal(position)]) if name == FIELD.name() => {
                if let Ok(ScalarValue::Int64(Some(position))) = position.value()
                    && let Some(field) = children(&type_of(parent)).get(position as usize)
                {
                    self.0.entry(field.name().to_lowercase()).or_default().insert(kind);
                }
            }
            (Operation::Transform(body), [list, others @ ..]) => {
                let element =
                    children(&type_of(list)).first().map_or(DataType::Null, |it| it.data_type().clone());
                let types = [element, DataType::Int64].into_iter().chain(others.iter().map(type_of));
                let variables = Schema::new(Vec::from_iter(types.map(|it| Field::new("", it, true))));
                self.add(body, Computed, &|it| {
                    crate::algebra::failures::type_of(it, &variables).unwrap_or(DataType::Null)
                });
            }
            _ => {}
        }
        operands.iter().for_each(|operand| self.add(operand, of_operands, type_of));
    }
}
