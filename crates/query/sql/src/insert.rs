//! Fits the rows of INSERT INTO to the columns of its table.

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion_common::{Column, DFSchema, Result, ScalarValue, plan_err};
use datafusion_expr::{Cast, Expr, LogicalPlan, Operator, Projection, Values, lit};
use tidewater_expr::Operation;

use crate::coerce::{self, OnFailure};
use crate::context::WITHOUT_ZONE;
use crate::statement::DeclaredTimestamp;
use crate::time_zone;
use crate::typed::TypedExpr;

/// This field name marks a cast to the type of a table's column.
pub const TO_COLUMN: &str = "to column";
/// As [`TO_COLUMN`], for a column that was declared as TIMESTAMP.
pub const TO_INSTANT_COLUMN: &str = "to instant column";

const AMBIGUOUS_OFFSET: &str = " has an offset from UTC, but its column has no zone: CAST it to TIMESTAMP to apply the \
                                offset, or to TIMESTAMP_NTZ to drop it";

/// Returns a plan that has exactly the table's columns. The query's columns go, by position, to the `named` ones,
/// or else to all of them. Each is cast to its column's type, and a column that gets no value is NULL.
pub fn conform(mut query: LogicalPlan, table: &SchemaRef, named: &[String]) -> Result<LogicalPlan> {
    let mut targets = named.iter().map(|name| position_of(table, name)).collect::<Result<Vec<_>>>()?;
    if named.is_empty() {
        targets.extend(0..table.fields().len());
    }
    let mut sources = query.schema().columns();
    if sources.len() != targets.len() {
        return plan_err!("INSERT needs {} columns, but its query has {}", targets.len(), sources.len());
    }
    if let Some((list, is_sorted)) = list_of_values(&mut query) {
        let columns = Vec::from_iter(targets.iter().map(|&target| table.field(target)));
        sources = cast_each_value(list, &columns, is_sorted)?;
    }
    let mut values = vec![None; table.fields().len()];
    for (target, source) in targets.into_iter().zip(sources) {
        if values[target].replace(Expr::Column(source)).is_some() {
            return plan_err!("INSERT names the column \"{}\" twice", table.field(target).name());
        }
    }
    let cast = |(value, column): (Option<Expr>, &FieldRef)| {
        cast_to_column(value.unwrap_or(lit(ScalarValue::Null)), column)
    };
    let exprs = values.into_iter().zip(table.fields()).map(cast).collect();
    let schema = Arc::new(DFSchema::try_from(table.clone())?);
    Ok(LogicalPlan::Projection(Projection::try_new_with_schema(exprs, query.into(), schema)?))
}

/// If a plan is a list of VALUES that is at most limited and sorted, returns the list and whether it is sorted.
fn list_of_values(plan: &mut LogicalPlan) -> Option<(&mut Values, bool)> {
    match plan {
        LogicalPlan::Values(list) => Some((list, false)),
        LogicalPlan::Limit(limit) => list_of_values(Arc::make_mut(&mut limit.input)),
        LogicalPlan::Sort(sort) => Some((list_of_values(Arc::make_mut(&mut sort.input))?.0, true)),
        _ => None,
    }
}

/// Casts each value by itself, since the common type of the rows may not hold all of them, and returns the columns of
/// the results. A sort must still compare the values as they were written, so a sorted list keeps those too.
fn cast_each_value(list: &mut Values, columns: &[&Field], is_sorted: bool) -> Result<Vec<Column>> {
    for row in &mut list.values {
        let values = if is_sorted { row.clone() } else { std::mem::take(row) };
        row.extend(values.into_iter().zip(columns).map(|(value, column)| cast_to_column(value, column)));
    }
    if !is_sorted {
        return Ok(list.schema.columns());
    }
    let field = |position| Field::new(format!("inserted{position}"), DataType::Null, true);
    let added = DFSchema::try_from(Schema::new(Vec::from_iter((0..columns.len()).map(field))))?;
    list.schema = list.schema.join(&added)?.into();
    Ok(added.columns())
}

fn cast_to_column(value: Expr, column: &Field) -> Expr {
    let marker = match DeclaredTimestamp::of(column) {
        Some(DeclaredTimestamp::Instant) => TO_INSTANT_COLUMN,
        Some(DeclaredTimestamp::WithoutZone) => WITHOUT_ZONE,
        None => TO_COLUMN,
    };
    let to = Field::new(marker, column.data_type().clone(), true);
    Expr::Cast(Cast::new_from_field(value.into(), to.into()))
}

/// Lowers a cast to a column that was declared as TIMESTAMP, which applies a string's offset from UTC.
pub fn lower_cast_to_instant(value: TypedExpr, to: &DataType) -> Result<TypedExpr> {
    let value =
        if value.storage == DataType::Utf8 { coerce::cast(value, to, OnFailure::Error)? } else { value };
    coerce::cast_exactly(value, to, OnFailure::Error)
}

/// Lowers a cast to the type of a table's column.
///
/// A timestamp without a zone may have been declared as TIMESTAMP, which applies a string's offset from UTC, or as
/// TIMESTAMP_NTZ, which drops it. This table does not say which, so a string for which the two differ fails.
pub fn lower_cast(value: TypedExpr, to: &DataType) -> Result<TypedExpr> {
    let local = coerce::cast_exactly(value.clone(), to, OnFailure::Error)?;
    let (DataType::Utf8, DataType::Timestamp(unit, None)) = (&value.storage, to) else { return Ok(local) };
    let in_utc = value.clone().cast(&time_zone::utc(*unit))?.cast(to)?;
    let is_ambiguous = in_utc.binary(Operator::NotEq, local.clone())?;
    // No operation only fails, but this cast always does, and its error quotes the text.
    let failure = value.binary(Operator::StringConcat, TypedExpr::constant(AMBIGUOUS_OFFSET)?)?.cast(to)?;
    TypedExpr::apply(Operation::Case, vec![is_ambiguous, failure, local])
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
