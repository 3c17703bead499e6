//! Fits the rows of INSERT INTO to the columns of its table.

use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef, SchemaRef};
use datafusion_common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion_expr::{Cast, Expr, LogicalPlan, Projection, lit};

use crate::context::WITHOUT_ZONE;

/// Returns a plan that has exactly the table's columns. The query's columns go, by position, to the `named` ones,
/// or else to all of them. Each is cast to its column's type, and a column that gets no value is NULL.
pub fn conform(query: LogicalPlan, table: &SchemaRef, named: &[String]) -> Result<LogicalPlan> {
    let mut targets = named.iter().map(|name| position_of(table, name)).collect::<Result<Vec<_>>>()?;
    if named.is_empty() {
        targets.extend(0..table.fields().len());
    }
    let sources = query.schema().columns();
    if sources.len() != targets.len() {
        return plan_err!("INSERT needs {} columns, but its query has {}", targets.len(), sources.len());
    }
    let mut values = vec![None; table.fields().len()];
    for (target, source) in targets.into_iter().zip(sources) {
        if values[target].replace(Expr::Column(source)).is_some() {
            return plan_err!("INSERT names the column \"{}\" twice", table.field(target).name());
        }
    }
    let cast = |(value, column): (Option<Expr>, &FieldRef)| {
        let to = Field::new(WITHOUT_ZONE, column.data_type().clone(), true);
        Expr::Cast(Cast::new_from_field(value.unwrap_or(lit(ScalarValue::Null)).into(), to.into()))
    };
    let exprs = values.into_iter().zip(table.fields()).map(cast).collect();
    let schema = Arc::new(DFSchema::try_from(table.clone())?);
    Ok(LogicalPlan::Projection(Projection::try_new_with_schema(exprs, query.into(), schema)?))
}

fn position_of(table: &SchemaRef, name: &str) -> Result<usize> {
    let in_any_case =
        || table.fields().iter().position(|field| field.name().to_lowercase() == name.to_lowercase());
    table
        .index_of(name)
        .ok()
        .or_else(in_any_case)
        .map_or_else(|| plan_err!("the table has no column \"{name}\""), Ok)
}
