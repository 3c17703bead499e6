//! Functions of JSON text. Each also takes a nested value, such as a column of a JSON file, in place of its text.

use arrow::datatypes::DataType;
use datafusion_common::{Result, plan_err};
use datafusion_expr::Operator::StringConcat;
use datafusion_sql::sqlparser::parser::Parser;
use datafusion_sql::sqlparser::tokenizer::Token;
use tidewater_expr::Engine;
use tidewater_expr::kernels::json::{EXTRACT, GET_OBJECT, Path, TO_JSON};
use tidewater_nested::children;

use super::Call;
use crate::coerce::argument;
use crate::context::part_type;
use crate::dialect::SqlDialect;
use crate::names::sql_type_name;
use crate::rules::Parameter;
use crate::typed::TypedExpr;

/// The Spark dialect has kernels of its own.
fn kernel_of(call: &Call) -> String {
    let prefix = if crate::spark::rules::is_spark() { super::spark::PREFIX } else { "" };
    format!("{prefix}{}", call.name)
}

fn text(value: &TypedExpr) -> Result<TypedExpr> {
    if !value.storage.is_nested() {
        return argument(value.clone(), Parameter::Text)?.cast(&DataType::Utf8);
    }
    check_parts(&value.storage, false)?;
    value.clone().through(TO_JSON)
}

fn check_parts(data_type: &DataType, is_read: bool) -> Result<()> {
    match (data_type, children(data_type)) {
        (DataType::Binary | DataType::Duration(_), _) => {
            plan_err!("JSON cannot have {}: use a string", sql_type_name(data_type))
        }
        (DataType::Map(..), [key, _]) if is_read && !key.data_type().is_string() => {
            plan_err!("the keys of a map in JSON are strings")
        }
        (_, parts) => parts.iter().try_for_each(|part| check_parts(part.data_type(), is_read)),
    }
}

pub(super) fn of_text(call: Call) -> Result<TypedExpr> {
    let [document] = &call.args[..] else { return call.mismatch() };
    TypedExpr::call(&kernel_of(&call), vec![text(document)?])
}

/// A bad constant is refused before anything runs. A number stands for the path to that element.
pub(super) fn extract(call: Call) -> Result<TypedExpr> {
    let [document, written] = &call.args[..] else { return call.mismatch() };
    // Spark's `to_json` would cut a time to milliseconds.
    let as_text =
        |leaf: &DataType| if matches!(leaf, DataType::Timestamp(..)) { DataType::Utf8 } else { leaf.clone() };
    let document = &document.clone().cast(&tidewater_nested::map_leaves(&document.storage, &as_text))?;
    let mut path = argument(written.clone(), Parameter::Text)?.cast(&DataType::Utf8)?;
    if written.storage.is_integer() {
        path = TypedExpr::constant("$[")?
            .binary(StringConcat, path)?
            .binary(StringConcat, TypedExpr::constant("]")?)?;
    }
    if let Some(path) = path.text() {
        Path::parse(&path, if call.name == GET_OBJECT.name() { Engine::Spark } else { Engine::DuckDb })?;
    }
    Ok(TypedExpr {
        is_json: call.name == EXTRACT.name(),
        ..TypedExpr::call(&kernel_of(&call), vec![text(document)?, path])?
    })
}

pub(super) fn to_json(call: Call) -> Result<TypedExpr> {
    match &call.args[..] {
        [value] if value.storage.is_nested() => text(value),
        _ => call.mismatch(),
    }
}

/// Its schema is a type, or the fields of a struct.
pub(super) fn from_json(call: Call) -> Result<TypedExpr> {
    let [document, schema] = &call.args[..] else { return call.mismatch() };
    let parse = |name: &str| {
        let mut parser = Parser::new(&SqlDialect).try_with_sql(name).ok()?;
        parser.parse_data_type().ok().filter(|_| parser.peek_token() == Token::EOF)
    };
    let name =
        schema.text().and_then(|schema| parse(&schema).or_else(|| parse(&format!("STRUCT<{schema} >"))));
    let Some(data_type) = name.as_ref().map(part_type).transpose()?.filter(DataType::is_nested) else {
        return plan_err!(
            "the schema of from_json must be a constant such as 'id BIGINT, tags ARRAY<STRING>'"
        );
    };
    check_parts(&data_type, true)?;
    TypedExpr::call(&kernel_of(&call), vec![text(document)?, TypedExpr::null(&data_type)?])
}
