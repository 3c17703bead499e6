//! Translates a list of VALUES in the Spark dialect. Its rows get a common type, and only then those of the columns that store them.

use std::collections::HashSet;

use arrow::datatypes::{DataType, Field, Schema};
use datafusion_common::{Column, DFSchema, DFSchemaRef, Result, plan_err};
use datafusion_expr::{Expr, Values};
use tidewater_nested::children;

use super::expressions::readable;
use super::{Rows, Scope, Translator, Value, no_columns};
use crate::clock::Clock;
use crate::functions::spark::INLINE_VALUE;
use crate::spark::Dialect;
use crate::{coerce, insert};

/// The one column over which a value's casts are lowered.
const WRITTEN: &str = "value";

pub(super) fn is_inline_table(list: &Values) -> bool {
    let mut first = list.values.iter().flatten().next();
    while let Some(Expr::Cast(cast)) = first {
        first = Some(&*cast.expr);
    }
    matches!(first, Some(Expr::ScalarFunction(call)) if call.name() == INLINE_VALUE)
}

impl Translator<'_> {
    pub(super) fn inline_table(&mut self, list: &Values) -> Result<Rows> {
        let mut rows = Vec::from_iter(list.values.iter().map(|_| Rows::default()));
        let empty = no_columns();
        let schema: DFSchemaRef =
            DFSchema::try_from(Schema::new(vec![Field::new(WRITTEN, DataType::Null, true)]))?.into();
        for (position, field) in list.schema.fields().iter().enumerate() {
            let (mut values, mut casts) = (Vec::new(), Vec::new());
            for (row, exprs) in rows.iter_mut().zip(&list.values) {
                let mut cast = exprs[position].clone();
                let written = take_written(&mut cast);
                values.push(self.value(&mut row.rel, &empty, &written)?);
                casts.push(cast);
            }
            give_common_type(&mut values, position)?;
            for ((row, value), cast) in rows.iter_mut().zip(values).zip(&casts) {
                let scope = Scope { schema: schema.clone(), values: vec![value] };
                let value = self.value(&mut row.rel, &scope, cast)?;
                row.values.push(Value { name: field.name().clone(), ..value });
            }
        }
        self.union(rows)
    }
}

fn is_cast_to_column(expr: &Expr) -> bool {
    match (expr, Dialect::of_operation(expr)) {
        (_, Some((_, operation))) => is_cast_to_column(operation),
        (Expr::Cast(cast), _) => insert::column_of(&cast.field).is_some(),
        _ => false,
    }
}

/// Returns the value as the statement has it. What an INSERT has put around it stays, over the column [`WRITTEN`].
fn take_written(expr: &mut Expr) -> Expr {
    let is_added = is_cast_to_column(expr);
    match expr {
        Expr::ScalarFunction(call) if call.name() == INLINE_VALUE => {
            *expr = call.args.remove(0);
            take_written(expr)
        }
        Expr::ScalarFunction(call) if is_added => take_written(&mut call.args[1]),
        Expr::Cast(cast) if is_added => take_written(&mut cast.expr),
        _ => std::mem::replace(expr, Expr::Column(Column::new_unqualified(WRITTEN))),
    }
}

fn is_string_beside_other(own: &DataType, other: &DataType) -> bool {
    let mut parts = children(own).iter().zip(children(other));
    own.is_string() && !other.is_string() && !other.is_null()
        || parts.any(|(own, other)| is_string_beside_other(own.data_type(), other.data_type()))
}

/// Unlike a union, this converts no string, and a part without a type can still take any.
fn give_common_type(values: &mut [Value], position: usize) -> Result<()> {
    let typed = Vec::from_iter(values.iter_mut().filter(|it| !it.typed.nominal.is_null()));
    let types = HashSet::<_>::from_iter(typed.iter().map(|it| &it.typed.nominal));
    if types.len() < 2 {
        return Ok(());
    } else if types.iter().any(|own| types.iter().any(|other| is_string_beside_other(own, other))) {
        return plan_err!(
            "column {} of VALUES has strings beside values of another type, which Spark refuses: cast them to one type",
            position + 1
        );
    }
    let column = typed.iter().map(|value| readable(value)).collect::<Result<Vec<_>>>()?;
    let clock = Clock::of_all(&column);
    // An inline table widens its values by these rules in either mode, so a FLOAT beside an integer stays one.
    let _rules = Dialect::SparkWithoutAnsi.enter();
    for (value, common) in typed.into_iter().zip(coerce::unify(column)?) {
        value.typed = clock.given_to(common);
    }
    Ok(())
}
