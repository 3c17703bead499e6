//! The casts that a statement makes without saying so, when it stores a value in a column.
//!
//! They are those of SQL's store assignment, and some that keep every value. Any other would give the value another meaning,
//! as when milliseconds are taken for seconds, so the statement must spell it out.

use arrow::datatypes::{DataType, TimeUnit};
use datafusion_common::{Result, plan_err};
use datafusion_expr::Operator;

use crate::coerce::is_length_of_time;
use crate::guards;
use crate::names::sql_type_name;
use crate::operators::binary;
use crate::typed::TypedExpr;

/// Returns `stored`, which is the cast of `value` to the type of this column, if that may be made implicitly.
pub fn checked(value: &TypedExpr, stored: TypedExpr, column: &str) -> Result<TypedExpr> {
    let to = &stored.storage;
    let from = if is_length_of_time(to) { value.clone() } else { value.clone().days_as_number() }.nominal;
    if from.is_numeric() && *to == DataType::Boolean {
        let is_changed = binary(stored.clone().cast(&DataType::Int8)?, Operator::NotEq, value.clone())?;
        let problem = format!("only the numbers 0 and 1 can be stored in the BOOLEAN column \"{column}\"");
        return guards::unless(is_changed, &problem, stored);
    }
    let of_leaves = |from: &DataType, to: &DataType| is_assignable(from, to).then(|| to.clone());
    if tidewater_nested::combine(&from, to, &of_leaves).is_some() {
        return Ok(stored);
    }
    let advice = match to {
        DataType::Timestamp(..) if from.is_numeric() => {
            "for seconds since 1970 write to_timestamp(x), and for milliseconds to_timestamp(x / 1000)"
        }
        DataType::Utf8 if from.is_nested() => {
            "write to_json(x), or keep a file's own text with PATH#types=COLUMN:VARCHAR"
        }
        _ => "if that is meant, CAST the value",
    };
    plan_err!(
        "{} cannot be stored in the {} column \"{column}\": {advice}",
        sql_type_name(&from),
        sql_type_name(to)
    )
}

fn is_assignable(from: &DataType, to: &DataType) -> bool {
    let are_both = |is_of_kind: fn(&DataType) -> bool| is_of_kind(from) && is_of_kind(to);
    from == to
        || from.is_null()
        || from.is_string()
        || to.is_string() && !from.is_nested()
        || to.is_numeric() && (from.is_numeric() || *from == DataType::Boolean)
        || are_both(|it| matches!(it, DataType::Date32 | DataType::Date64 | DataType::Timestamp(..)))
        || are_both(|it| matches!(it, DataType::Time32(_) | DataType::Time64(_)))
        || are_both(is_length_of_time)
        || are_both(DataType::is_binary)
}

/// Returns `stored`, unless the cast has cut or rounded `value`. It would then name the rows of another value.
pub fn unchanged(value: &TypedExpr, stored: TypedExpr, column: &str) -> Result<TypedExpr> {
    let value = match (&value.storage, &stored.storage) {
        (DataType::Utf8, DataType::Date32) => {
            value.clone().cast(&DataType::Timestamp(TimeUnit::Microsecond, None))?
        }
        (DataType::Utf8, DataType::Timestamp(TimeUnit::Second | TimeUnit::Millisecond, zone)) => {
            value.clone().cast(&DataType::Timestamp(TimeUnit::Microsecond, zone.clone()))?
        }
        (DataType::Utf8, DataType::Decimal128(_, 1..)) => value.clone(),
        // The nearest float is what a number means in a column of floats.
        (from, to) if from.is_numeric() && (to.is_integer() || to.is_decimal()) => value.clone(),
        (DataType::Timestamp(..), DataType::Date32 | DataType::Timestamp(..)) => value.clone(),
        _ => return Ok(stored),
    };
    let is_changed = binary(stored.clone(), Operator::NotEq, value)?;
    let problem = format!("PARTITION gives \"{column}\" a value that its type would cut or round");
    match is_changed.value() == Some(true.into()) {
        true => plan_err!("{problem}"),
        false => guards::unless(is_changed, &problem, stored),
    }
}
