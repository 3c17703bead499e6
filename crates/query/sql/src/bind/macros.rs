//! Functions that are defined in terms of other SQL.
//!
//! Each means what it means in Spark, or else in DuckDB. A definition uses each argument once, so that nested calls
//! cannot grow exponentially.

use std::ops::ControlFlow;

use datafusion_common::{Result, plan_err};
use datafusion_sql::sqlparser::ast::{self, FunctionArguments};
use datafusion_sql::sqlparser::dialect::GenericDialect;
use datafusion_sql::sqlparser::parser::Parser;

use super::rewrite::{Enclose, plain_arguments};

/// A function's names, its number of arguments, and its definition.
type Macro = (&'static [&'static str], usize, &'static str);

const MACROS: &[Macro] = &[
    // Conditions
    (&["if"], 3, "CASE WHEN $1 THEN $2 ELSE $3 END"),
    (&["nvl2"], 3, "CASE WHEN $1 IS NOT NULL THEN $2 ELSE $3 END"),
    (&["isnull"], 1, "$1 IS NULL"),
    (&["isnotnull"], 1, "$1 IS NOT NULL"),
    (&["nullifzero"], 1, "nullif($1, 0)"),
    (&["zeroifnull"], 1, "coalesce($1, 0)"),
    // Numbers
    (&["mod"], 2, "$1 % $2"),
    (&["try_divide"], 2, "$1 / nullif($2, 0)"),
    // Strings
    (&["strlen"], 1, "octet_length($1)"),
    (&["len"], 1, "length($1)"),
    (&["lcase"], 1, "lower($1)"),
    (&["ucase"], 1, "upper($1)"),
    (&["startswith"], 2, "starts_with($1, $2)"),
    (&["endswith"], 2, "ends_with($1, $2)"),
    // As in Spark, the substring comes first. DataFusion treats `position` as an alias of `strpos`.
    (&["locate", "position"], 2, "strpos($2, $1)"),
    (&["regexp_extract"], 2, "regexp_extract($1, $2, 1)"),
    (&["rlike"], 2, "regexp_like($1, $2)"),
    (&["sha"], 1, "sha1($1)"),
    (&["sha256"], 1, "sha2($1, 256)"),
    // Fields of dates and times
    (&["year"], 1, "date_part('year', $1)"),
    (&["quarter"], 1, "date_part('quarter', $1)"),
    (&["month"], 1, "date_part('month', $1)"),
    (&["week", "weekofyear"], 1, "date_part('week', $1)"),
    (&["day", "dayofmonth"], 1, "date_part('day', $1)"),
    (&["dayofyear"], 1, "date_part('doy', $1)"),
    (&["dayofweek"], 1, "date_part('isodow', $1) % 7 + 1"),
    (&["weekday"], 1, "date_part('isodow', $1) - 1"),
    (&["isodow"], 1, "date_part('isodow', $1)"),
    (&["hour"], 1, "date_part('hour', $1)"),
    (&["minute"], 1, "date_part('minute', $1)"),
    (&["second"], 1, "date_part('second', $1)"),
    (&["dayname"], 1, "date_format(CAST($1 AS DATE), 'E')"),
    (&["monthname"], 1, "date_format(CAST($1 AS DATE), 'MMM')"),
    // Arithmetic on dates and times
    (&["date"], 1, "CAST($1 AS DATE)"),
    (&["date_diff", "datediff"], 2, "CAST(CAST($1 AS DATE) - CAST($2 AS DATE) AS INT)"),
    (&["date_sub"], 2, "date_add($1, -$2)"),
    (&["dateadd"], 2, "date_add($1, $2)"),
    (&["add_months"], 2, "CAST(CAST(CAST($1 AS DATE) AS TIMESTAMP_NTZ) + interval_of('month', $2) AS DATE)"),
    (&["date_add", "dateadd", "timestampadd"], 3, "time_argument($3) + as_written(interval_of($1, $2))"),
    (
        &["timestampdiff", "timediff"],
        3,
        "whole_units_between($1, CAST($2 AS TIMESTAMP_NTZ), CAST($3 AS TIMESTAMP_NTZ))",
    ),
    // Spark takes the unit as a keyword, which `expand` turns into `timestampdiff`. With a string, this is DuckDB's.
    (
        &["date_diff", "datediff"],
        3,
        "boundaries_between($1, CAST($2 AS TIMESTAMP_NTZ), CAST($3 AS TIMESTAMP_NTZ))",
    ),
    // Conversions of times
    (&["epoch"], 1, "date_part('epoch', $1)"),
    (
        &["unix_timestamp", "to_unix_timestamp"],
        1,
        "CAST(CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS DECIMAL(19, 6)) AS BIGINT)",
    ),
    (&["unix_seconds"], 1, "CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS BIGINT)"),
    (
        &["unix_timestamp", "to_unix_timestamp"],
        2,
        "CAST(CAST(to_timestamp(local_as_utc($1), $2) AS DECIMAL(19, 6)) AS BIGINT)",
    ),
    (
        &["unix_millis"],
        1,
        "CAST(floor(CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS DECIMAL(19, 6)) * 1000) AS BIGINT)",
    ),
    (
        &["unix_micros"],
        1,
        "CAST(CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS DECIMAL(19, 6)) * 1000000 AS BIGINT)",
    ),
    (&["timestamp_seconds"], 1, "CAST($1 + 0 AS TIMESTAMP)"),
    (&["timestamp_millis"], 1, "CAST(CAST($1 AS BIGINT) * 0.001 AS TIMESTAMP)"),
    (&["timestamp_micros"], 1, "CAST(CAST($1 AS BIGINT) * 0.000001 AS TIMESTAMP)"),
    (&["from_utc_timestamp"], 2, "timezone('UTC', timezone($2, CAST($1 AS TIMESTAMPTZ)))"),
    (&["to_utc_timestamp"], 2, "timezone($2, timezone('UTC', CAST($1 AS TIMESTAMPTZ)))"),
    (&["strftime"], 2, "to_char($1, strftime_pattern($2))"),
    // `%Ey`, which chrono lacks, is a year from 1969 to 2068, as DuckDB reads `%y`. `%!` asks for the rest of its rules.
    (
        &["strptime"],
        2,
        "to_timestamp($1, replace(replace(strftime_pattern($2), '%y', '%Ey'), '%-y', '%-Ey') || '%!')",
    ),
];

/// When one of these functions has three arguments, the first is a unit such as DAY.
const TAKE_A_UNIT: [&str; 7] =
    ["date_add", "dateadd", "timestampadd", "date_diff", "datediff", "timestampdiff", "timediff"];

/// Replaces a call of one of these functions by its definition. That may itself be such a call.
/// If the definition has intermediate results, each argument passes through `enclose`.
pub fn expand(expr: &mut ast::Expr, enclose: Enclose) -> Result<()> {
    let Some((mut name, mut arguments)) = plain_call(expr) else { return Ok(()) };
    if let [ast::Expr::Identifier(unit), _, _] = &arguments[..]
        && TAKE_A_UNIT.contains(&name.as_str())
    {
        arguments[0] = ast::Expr::value(ast::Value::SingleQuotedString(unit.value.clone()));
        if name.ends_with("diff") {
            name = "timestampdiff".into();
        }
    }
    let named = || MACROS.iter().filter(|(names, ..)| names.contains(&name.as_str()));
    let Some((.., definition)) = named().find(|(_, count, _)| *count == arguments.len()) else {
        return match named().next() {
            Some(_) if !["date_add", "regexp_extract"].contains(&name.as_str()) => {
                plan_err!("{name} cannot take {} arguments", arguments.len())
            }
            _ => Ok(()),
        };
    };
    let parsed =
        Parser::new(&GenericDialect).try_with_sql(definition).and_then(|mut parser| parser.parse_expr());
    *expr = parsed.expect("each definition is valid SQL");
    let mut operations = 0;
    let _ = ast::visit_expressions(expr, |node| {
        operations += usize::from(!matches!(node, ast::Expr::Value(_)));
        ControlFlow::<()>::Continue(())
    });
    // Spark also defines nvl2 in this way, and does match its test with a key.
    if operations > 1 && name != "nvl2" {
        arguments = arguments.into_iter().map(enclose).collect::<Result<_>>()?;
    }
    let _ = ast::visit_expressions_mut(expr, |node| {
        if let ast::Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(number), .. }) = node {
            let position = number[1..].parse::<usize>().expect("a definition numbers its arguments") - 1;
            *node = ast::Expr::Nested(arguments[position].clone().into());
        }
        ControlFlow::<()>::Continue(())
    });
    expand(expr, enclose)
}

/// Returns the name and the arguments of a call that may be of a macro, and has no clause such as OVER or FILTER.
fn plain_call(expr: &ast::Expr) -> Option<(String, Vec<ast::Expr>)> {
    let ast::Expr::Function(ast::Function {
        name,
        args: FunctionArguments::List(list),
        over: None,
        filter: None,
        ..
    }) = expr
    else {
        return None;
    };
    let name = name.to_string().to_lowercase();
    if list.duplicate_treatment.is_some() || !MACROS.iter().any(|(names, ..)| names.contains(&name.as_str()))
    {
        return None;
    }
    Some((name, plain_arguments(list)?))
}
