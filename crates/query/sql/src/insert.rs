//! Fits rows to the columns of their table. Every statement that puts a value in a column casts it to a [`cast_target`].

use std::sync::Arc;

use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use datafusion_common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion_expr::{Case, Cast, Expr, LogicalPlan, Operator, Projection, Values, lit};
use tidewater_expr::Operation;
use tidewater_expr::kernels::ASSERT_TRUE;
use tidewater_parquet::StoredAs;

use crate::coerce::{self, OnFailure};
use crate::context::{Context, WITHOUT_ZONE};
use crate::declared::DeclaredType;
use crate::functions::reshape;
use crate::names::{column, sql_type_name};
use crate::rules::renamed_field;
use crate::statement::TargetColumns;
use crate::typed::TypedExpr;
use crate::{assignment, origins, time_zone};

/// This key in the metadata of a cast's target has the name of the column.
const COLUMN_KEY: &str = "tidewater.column";
/// This key is there too if the statement matches columns [by name](Matching::ByName).
const BY_NAME_KEY: &str = "tidewater.by_name";
/// This key is there too if the value only names rows, and so must not be cut or rounded as a stored one is.
pub const EXACT_KEY: &str = "tidewater.exact";

/// A caller puts this key in the metadata of a column that stands for a partition column, and so has NULL for an empty string.
pub const PARTITION_COLUMN_KEY: &str = "tidewater.partition_column";

/// How a statement pairs values with columns. The fields of structs are paired in the same way.
#[derive(Clone, Copy, PartialEq)]
pub enum Matching {
    ByPosition,
    ByName,
}

/// As the first of the columns that an INSERT names, this stands for all that it does not name.
pub const OTHER_COLUMNS: &str = "all other columns of the table";
pub const ROW_NUMBER: &str = "row of VALUES";

const AMBIGUOUS_OFFSET: &str = " has an offset from UTC, but its column has no zone: CAST it to TIMESTAMP to apply the \
                                offset, or to TIMESTAMP_NTZ to drop it";

/// Returns a plan that has exactly the table's columns. The query's columns, which have these `names`, go to the
/// `columns`. Each is cast to its column's type, and a column that gets no value is NULL.
pub fn conform(
    context: &Context,
    mut query: LogicalPlan,
    table: &SchemaRef,
    columns: &TargetColumns,
    names: &[String],
) -> Result<LogicalPlan> {
    let (named, matching) = match columns {
        TargetColumns::All => (&[][..], Matching::ByPosition),
        TargetColumns::Listed(listed) => (&listed[..], Matching::ByPosition),
        TargetColumns::ByName => (names, Matching::ByName),
    };
    let own_names = named.iter().filter(|it| *it != OTHER_COLUMNS);
    let mut targets = own_names.map(|name| position_of(table, name)).collect::<Result<Vec<_>>>()?;
    if named.first().is_none_or(|it| it == OTHER_COLUMNS) {
        let others = Vec::from_iter((0..table.fields().len()).filter(|it| !targets.contains(it)));
        targets.splice(..0, others);
    }
    let mut sources = Vec::from_iter(query.schema().columns().into_iter().map(Expr::Column));
    if sources.len() != targets.len() {
        return plan_err!("INSERT needs {} columns, but its query has {}", targets.len(), sources.len());
    }
    let columns = Vec::from_iter(targets.iter().map(|&target| table.field(target)));
    if let LogicalPlan::Values(list) = &mut query {
        list.values = cast_each_value(std::mem::take(&mut list.values), &columns);
    } else if let Some((list, is_sorted)) = list_of_values(&mut query).filter(|_| !context.has_inline_tables)
    {
        sources = cast_remaining_values(list, &columns, is_sorted)?;
    }
    let mut values = vec![None; table.fields().len()];
    for (target, source) in targets.into_iter().zip(sources) {
        if values[target].replace(source).is_some() {
            return plan_err!("INSERT names the column \"{}\" twice", table.field(target).name());
        }
    }
    let cast = |(value, column): (Option<Expr>, &FieldRef)| {
        let value = value.unwrap_or(lit(ScalarValue::Null));
        let value = Expr::Cast(Cast::new_from_field(value.into(), cast_target(column, matching)));
        // An instant loses its zone only here, since a later cast would take it for a local time.
        match DeclaredType::instant_of(column) {
            Some(_) => {
                let stored = Field::new(WITHOUT_ZONE, column.data_type().clone(), true);
                Expr::Cast(Cast::new_from_field(value.into(), stored.into()))
            }
            None => value,
        }
    };
    let exprs = values.into_iter().zip(table.fields()).map(cast).collect();
    let schema = Arc::new(DFSchema::try_from(table.clone())?);
    let plan = LogicalPlan::Projection(Projection::try_new_with_schema(exprs, query.into(), schema)?);
    let mut refusal = None;
    let mut leaves = table.fields().iter().flat_map(|column| StoredAs::of_leaves(column));
    if leaves.any(|(_, stored)| matches!(stored, Some(StoredAs::Duration(_)))) {
        origins::trace(context, &plan, &mut |target, origin| {
            refusal = refusal.take().or(check_unit(origin, target).err())
        });
    }
    refusal.map_or(Ok(plan), Err)
}

/// A query sees some durations as plain numbers, so a cast would not convert their unit.
fn check_unit(origin: &Field, target: &Field) -> Result<()> {
    match StoredAs::conflicting_units(origin, target) {
        Some((found, wanted)) => plan_err!(
            "the table has \"{}\" with the unit {wanted:?}, and \"{}\" has {found:?}. Multiply or divide it",
            column_of(target).unwrap_or_default(),
            origin.name()
        ),
        _ => Ok(()),
    }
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

/// Casts each value by itself, since the common type of the rows may not hold all of them.
fn cast_each_value(rows: Vec<Vec<Expr>>, columns: &[&Field]) -> Vec<Vec<Expr>> {
    let cast = |(value, column): (Expr, &&Field)| cast_to_column(value, column);
    rows.into_iter().map(|row| row.into_iter().zip(columns).map(cast).collect()).collect()
}

/// Numbers the rows of a list, and returns for each column an expression that casts the value of the row with that
/// number. So a row that a limit drops is not cast. Only a sort needs the values in the list, as they were written.
fn cast_remaining_values(list: &mut Values, columns: &[&Field], is_sorted: bool) -> Result<Vec<Expr>> {
    let number = Field::new(ROW_NUMBER, DataType::Int64, false);
    list.schema = list.schema.join(&DFSchema::try_from(Schema::new(vec![number]))?)?.into();
    let mut branches = vec![Vec::new(); columns.len()];
    let cast_rows = cast_each_value(list.values.clone(), columns);
    for (number, (row, cast_row)) in (0_i64..).zip(list.values.iter_mut().zip(cast_rows)) {
        if !is_sorted {
            row.fill(lit(ScalarValue::Null));
        }
        row.push(lit(number));
        for (branches, value) in branches.iter_mut().zip(cast_row) {
            branches.push((column(ROW_NUMBER).eq(lit(number)).into(), value.into()));
        }
    }
    Ok(branches.into_iter().map(|branches| Expr::Case(Case::new(None, branches, None))).collect())
}

fn cast_to_column(value: Expr, column: &Field) -> Expr {
    Expr::Cast(Cast::new_from_field(value.into(), cast_target(column, Matching::ByPosition)))
}

/// The target of a cast to a column. DataFusion may rename it, so its metadata has all that the conversion needs.
pub fn cast_target(column: &Field, matching: Matching) -> FieldRef {
    let data_type = DeclaredType::instant_of(column).unwrap_or(column.data_type().clone());
    let mut target = column.clone().with_data_type(data_type).with_nullable(true);
    target.metadata_mut().insert(COLUMN_KEY, column.name());
    if matching == Matching::ByName {
        target.metadata_mut().insert(BY_NAME_KEY, "");
    }
    target.into()
}

/// The name of the column, if this is a [`cast_target`].
pub fn column_of(target: &Field) -> Option<&str> {
    target.metadata().get(COLUMN_KEY).map(|name| &**name)
}

/// Pairs the fields of a value's structs with those of a [`cast_target`], so that a cast can take them by position.
pub fn matched(value: TypedExpr, target: &Field) -> Result<TypedExpr> {
    match target.metadata().contains_key(BY_NAME_KEY) {
        true => reshape::in_order_of(value, target.data_type()),
        false => Ok(value),
    }
}

/// Lowers a cast to a column. `to` is the column's type, or a finer one that is then rounded.
pub fn lower_cast(value: TypedExpr, target: &Field, to: &DataType) -> Result<TypedExpr> {
    assignment::checked(&value, converted(value.clone(), target, to)?, column_of(target).unwrap_or_default())
}

/// Returns `stored`, which is the cast of `value` to `target`, unless that must be [exact](EXACT_KEY) and is not.
pub fn check_exact(value: &TypedExpr, stored: TypedExpr, target: &Field) -> Result<TypedExpr> {
    match column_of(target).filter(|_| target.metadata().contains_key(EXACT_KEY)) {
        Some(column) => assignment::unchanged(value, stored, column),
        None => Ok(stored),
    }
}

fn converted(mut value: TypedExpr, target: &Field, to: &DataType) -> Result<TypedExpr> {
    if target.metadata().contains_key(PARTITION_COLUMN_KEY) && to.is_string() {
        value = null_if_empty(value)?;
    }
    if tidewater_nested::combine(&value.storage, to, &|_, to| Some(to.clone())).is_none() {
        return plan_err!(
            "{} cannot be cast to {}, which the column \"{}\" is. Build the value from its fields with named_struct, or state the \
             type of a JSON column with PATH#types=COLUMN:TYPE",
            sql_type_name(&value.storage),
            sql_type_name(to),
            column_of(target).unwrap_or_default()
        );
    } else if target.metadata().contains_key(BY_NAME_KEY)
        && let Some([found, wanted]) = renamed_field(&value.storage, to)
    {
        return plan_err!(
            "the column \"{}\" has the field \"{wanted}\" where its value has \"{found}\": to match them by position, CAST the value",
            column_of(target).unwrap_or_default()
        );
    }
    match DeclaredType::of(target) {
        Some(declared @ (DeclaredType::Char(length) | DeclaredType::Varchar(length))) => {
            let problem =
                format!(" is too long for {}, which is {declared}", column_of(target).unwrap_or_default());
            let text = within_length(coerce::cast_exactly(value, to, OnFailure::Error)?, length, problem)?;
            match declared {
                // Scans pad it too, but other readers of the table's files do not.
                DeclaredType::Char(_) => {
                    TypedExpr::call("rpad", vec![text, TypedExpr::constant(length as i64)?])?.cast(to)
                }
                _ => Ok(text),
            }
        }
        Some(_) => coerce::cast_exactly(value, to, OnFailure::Error),
        None => to_undeclared(value, to),
    }
}

/// The name of the folder in which Spark puts NULL, the empty string, and this very text.
pub const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// Gives NULL for each string that Spark stores in the [`NULL_PARTITION`].
pub fn null_if_empty(value: TypedExpr) -> Result<TypedExpr> {
    if value.storage != DataType::Utf8 {
        return Ok(value);
    }
    let [is_empty, names_null] =
        ["", NULL_PARTITION].map(|text| value.clone().binary(Operator::Eq, TypedExpr::constant(text)?));
    TypedExpr::case(vec![
        is_empty?.binary(Operator::Or, names_null?)?,
        TypedExpr::null(&DataType::Utf8)?,
        value,
    ])
}

/// As in Spark, a string may lose trailing spaces in order to fit, and nothing else.
pub fn within_length(text: TypedExpr, length: usize, problem: String) -> Result<TypedExpr> {
    let length = TypedExpr::constant(i64::try_from(length).unwrap_or(i64::MAX))?;
    let needed = TypedExpr::call("character_length", vec![TypedExpr::call("rtrim", vec![text.clone()])?])?;
    let is_too_long = needed.cast(&DataType::Int64)?.binary(Operator::Gt, length.clone())?;
    let message = text.clone().binary(Operator::StringConcat, TypedExpr::constant(problem)?)?;
    let failure = TypedExpr::call(ASSERT_TRUE.name(), vec![TypedExpr::constant(false)?, message])?;
    let kept = TypedExpr::call("left", vec![text, length])?;
    TypedExpr::case(vec![is_too_long, failure.cast(&DataType::Utf8)?, kept.cast(&DataType::Utf8)?])
}

/// A timestamp without a zone may have been declared as TIMESTAMP, which applies a string's offset from UTC, or as
/// TIMESTAMP_NTZ, which drops it. This table does not say which, so a string for which the two differ fails.
fn to_undeclared(value: TypedExpr, to: &DataType) -> Result<TypedExpr> {
    let local = coerce::cast_exactly(value.clone(), to, OnFailure::Error)?;
    let (DataType::Utf8, DataType::Timestamp(unit, None)) = (&value.storage, to) else { return Ok(local) };
    let in_utc = value.clone().cast(&time_zone::utc(*unit))?.cast(to)?;
    let is_ambiguous = in_utc.binary(Operator::NotEq, local.clone())?;
    // No operation only fails, but this cast always does, and its error quotes the text.
    let failure = value.binary(Operator::StringConcat, TypedExpr::constant(AMBIGUOUS_OFFSET)?)?.cast(to)?;
    TypedExpr::apply(Operation::Case, vec![is_ambiguous, failure, local])
}

pub fn position_of(table: &SchemaRef, name: &str) -> Result<usize> {
    let in_any_case =
        || table.fields().iter().position(|field| field.name().to_lowercase() == name.to_lowercase());
    table
        .index_of(name)
        .ok()
        .or_else(in_any_case)
        .map_or_else(|| plan_err!("the table has no column \"{name}\""), Ok)
}
