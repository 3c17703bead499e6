//! Every scalar function, with its names and its reference engine.

use arrow::datatypes::TimeUnit::{Microsecond, Millisecond, Nanosecond, Second};
use datafusion_common::{Result, plan_err};
use tidewater_expr::{Engine, kernels};

use super::date_patterns::{self, to_timestamp_in};
use super::{
    Call, ScalarFunction, arrays, conditions, json, lambdas, maps, numbers, regex, series, strings, structs,
    times,
};
use crate::clock::Clock;
use crate::context::{CHOOSE, GENERATOR, PADDED};
use crate::rules::Parameter::{Any, Date, Double, Integer, Number, Text, Time};
use crate::typed::TypedExpr;

/// These are the rows of the table of functions in `docs/reference/functions.md`.
pub const SUBJECTS: [(&str, &[ScalarFunction]); 10] = [
    ("Conditions", CONDITIONS),
    ("Numbers", NUMBERS),
    ("Strings", STRINGS),
    ("Regular expressions", REGULAR_EXPRESSIONS),
    ("Fields of times", FIELDS_OF_TIMES),
    ("Arithmetic on times", ARITHMETIC_ON_TIMES),
    ("Conversions of times", CONVERSIONS_OF_TIMES),
    ("Arrays", ARRAYS),
    ("Maps and structs", MAPS_AND_STRUCTS),
    ("JSON", JSON),
];

const fn spark(names: &'static [&'static str]) -> ScalarFunction {
    ScalarFunction::new(names, Some(Engine::Spark))
}

const fn duckdb(names: &'static [&'static str]) -> ScalarFunction {
    ScalarFunction::new(names, Some(Engine::DuckDb))
}

pub(super) const fn unlisted(names: &'static [&'static str]) -> ScalarFunction {
    ScalarFunction::new(names, None)
}

fn refuse_volatile(call: Call) -> Result<TypedExpr> {
    plan_err!("{}() is volatile: work that is done again after a fault must give the same answer", call.name)
}

const CONDITIONS: &[ScalarFunction] = &[
    spark(&["coalesce"]).lowered(conditions::coalesce),
    spark(&["nvl", "ifnull"]).lowered(conditions::nvl),
    spark(&["nullif"]).lowered(conditions::nullif),
    spark(&["greatest"]).lowered(conditions::extreme),
    spark(&["least"]).lowered(conditions::extreme),
    spark(&["if"]).written(&[(3, "CASE WHEN $1 THEN $2 ELSE $3 END")]),
    spark(&["nvl2"]).written(&[(3, "CASE WHEN $1 IS NOT NULL THEN $2 ELSE $3 END")]),
    spark(&["isnull"]).written(&[(1, "$1 IS NULL")]),
    spark(&["isnotnull"]).written(&[(1, "$1 IS NOT NULL")]),
    spark(&["nullifzero"]).written(&[(1, "nullif($1, 0)")]),
    spark(&["zeroifnull"]).written(&[(1, "coalesce($1, 0)")]),
    spark(&["assert_true"])
        .written(&[(1, "assert_true($1, 'the condition is not true')")])
        .taking(&[Any, Text])
        .lowered(|call| call.by_kernel()),
    // Only the builds for tests have its kernel.
    unlisted(&["misbehave"]).taking(&[Text]),
    unlisted(&[crate::bind::OUTER_AGGREGATE]),
    unlisted(&[crate::spark::IN_DIALECT]).lowered(|call| call.mismatch()),
    unlisted(&[CHOOSE]).lowered(conditions::choose),
    unlisted(&["listed_value"]).lowered(conditions::listed_value),
    unlisted(&[crate::expand::MACRO_VALUE]).written(&[(1, "$1")]),
    unlisted(&[crate::precedence::BOUND_BEFORE_COMPARISON]).lowered(conditions::bound_before_comparison),
    unlisted(&["not"]).lowered(conditions::not),
    unlisted(&["tuple"]).lowered(conditions::tuple),
    unlisted(&["tuple_without_nulls"]).lowered(conditions::tuple_without_nulls),
];

const NUMBERS: &[ScalarFunction] = &[
    spark(&["abs"]).taking(&[Number]).lowered(numbers::abs),
    spark(&["negative"]).taking(&[Number]).lowered(numbers::negative),
    spark(&["positive"]).taking(&[Number]).lowered(numbers::positive),
    spark(&["signum", "sign"]).taking(&[Double]),
    spark(&["div"]).lowered(numbers::div),
    spark(&["mod"]).written(&[(2, "$1 % $2")]),
    spark(&["try_divide"]).lowered(numbers::try_divide),
    spark(&["pmod"]).lowered(numbers::pmod),
    spark(&["round"]).taking(&[Number, Integer]).lowered(numbers::round),
    spark(&["ceil", "ceiling"]).taking(&[Number, Integer]).lowered(numbers::floor_or_ceil),
    spark(&["floor"]).taking(&[Number, Integer]).lowered(numbers::floor_or_ceil),
    duckdb(&["trunc"]).lowered(numbers::trunc),
    spark(&["rint"]).taking(&[Double]),
    spark(&["power", "pow"]).taking(&[Double]).lowered(|call| numbers::of_doubles(call, kernels::POWER, 2)),
    spark(&["sqrt"]).taking(&[Double]).lowered(|call| numbers::of_doubles(call, kernels::SQUARE_ROOT, 1)),
    spark(&["cbrt"]).taking(&[Double]),
    spark(&["hypot"]).taking(&[Double]),
    spark(&["exp"]).taking(&[Double]),
    spark(&["expm1"]).taking(&[Double]),
    spark(&["ln"]).taking(&[Double]).lowered(numbers::logarithm),
    spark(&["log2"]).taking(&[Double]).lowered(numbers::logarithm),
    spark(&["log10"]).taking(&[Double]).lowered(numbers::logarithm),
    spark(&["log"]).taking(&[Double]).lowered(numbers::log),
    spark(&["sin"]).taking(&[Double]),
    spark(&["cos"]).taking(&[Double]),
    spark(&["tan"]).taking(&[Double]),
    spark(&["cot"]).taking(&[Double]),
    spark(&["asin"]).taking(&[Double]),
    spark(&["acos"]).taking(&[Double]),
    spark(&["atan"]).taking(&[Double]),
    spark(&["atan2"]).taking(&[Double]),
    spark(&["sinh"]).taking(&[Double]),
    spark(&["cosh"]).taking(&[Double]),
    spark(&["tanh"]).taking(&[Double]),
    spark(&["asinh"]).taking(&[Double]),
    spark(&["acosh"]).taking(&[Double]),
    spark(&["atanh"]).taking(&[Double]),
    spark(&["degrees"]).taking(&[Double]),
    spark(&["radians"]).taking(&[Double]),
    spark(&["pi"]),
    spark(&["factorial"]).taking(&[Integer]).lowered(numbers::factorial),
    duckdb(&["gcd"]),
    duckdb(&["lcm"]),
    duckdb(&["iszero"]),
    // The binder turns a call with two arguments into an operator.
    duckdb(&["xor"]).lowered(|call| call.mismatch()),
    spark(&["isnan"]).taking(&[Double]).lowered(numbers::isnan),
    spark(&["nanvl"]).taking(&[Number]).lowered(numbers::nanvl),
    spark(&["width_bucket"]).taking(&[Double, Double, Double, Integer]).lowered(numbers::width_bucket),
    spark(&["bitmap_bucket_number"]).taking(&[Integer]),
    spark(&["bitmap_bit_position"]).taking(&[Integer]),
    spark(&["bitmap_count"]).lowered(numbers::bitmap_count),
    spark(&["hash"]).lowered(numbers::hash),
    unlisted(&["integer_divide"]).lowered(numbers::integer_divide),
    unlisted(&["long_literal"]).lowered(numbers::long_literal),
    unlisted(&["random", "rand"]).lowered(refuse_volatile),
];

const STRINGS: &[ScalarFunction] = &[
    spark(&["character_length", "length", "char_length", "len"])
        .taking(&[Text])
        .lowered(strings::length)
        .or_of_arrays(arrays::size),
    spark(&["octet_length"]).taking(&[Text]),
    spark(&["bit_length"]).taking(&[Text]),
    duckdb(&["strlen"]).written(&[(1, "octet_length($1)")]),
    spark(&["lower", "lcase"]).taking(&[Text]),
    spark(&["upper", "ucase"]).taking(&[Text]),
    spark(&["initcap"]).taking(&[Text]),
    spark(&["reverse"]).taking(&[Text]).or_of_arrays(arrays::of_one),
    spark(&["ascii"]).taking(&[Text]),
    duckdb(&["chr"]).taking(&[Integer]),
    duckdb(&["concat"]).taking(&[Text]).or_of_arrays(arrays::concat_skipping_nulls),
    spark(&["concat_ws"]).taking(&[Text]).or_of_arrays(arrays::join_all),
    spark(&["repeat"]).taking(&[Text, Integer]),
    spark(&["substr", "substring"]).taking(&[Text, Integer]).lowered(strings::substr),
    duckdb(&["left"]).taking(&[Text, Integer]).lowered(strings::to_length),
    duckdb(&["right"]).taking(&[Text, Integer]),
    spark(&["lpad"]).taking(&[Text, Integer, Text]).lowered(strings::to_length),
    spark(&["rpad"]).taking(&[Text, Integer, Text]).lowered(strings::to_length),
    spark(&["btrim", "trim"]).taking(&[Text]),
    spark(&["ltrim"]).taking(&[Text]),
    spark(&["rtrim"]).taking(&[Text]),
    spark(&["replace"])
        .taking(&[Text])
        .written(&[(2, "replace($1, $2, '')")])
        .lowered(|call| call.by_kernel()),
    spark(&["translate"]).taking(&[Text]),
    spark(&["overlay"]).taking(&[Text, Text, Integer]).lowered(strings::overlay),
    spark(&["split_part"]).taking(&[Text, Text, Integer]).lowered(strings::by_delimiter),
    duckdb(&["string_split"]).taking(&[Text]).lowered(regex::string_split),
    spark(&["substr_index", "substring_index"]).taking(&[Text, Text, Integer]).lowered(strings::by_delimiter),
    spark(&["contains"]).taking(&[Text]).or_of_arrays(arrays::contains),
    spark(&["starts_with", "startswith"]).taking(&[Text]),
    spark(&["ends_with", "endswith"]).taking(&[Text]),
    spark(&["strpos", "instr"]).taking(&[Text]),
    spark(&["locate", "position"])
        .written(&[(2, "strpos($2, $1)")])
        .taking(&[Text, Text, Integer])
        .lowered(strings::locate_from),
    spark(&["find_in_set"]).taking(&[Text]),
    spark(&["levenshtein"]).taking(&[Text]),
    spark(&["soundex"]).taking(&[Text]),
    spark(&["md5"]).taking(&[Text]),
    spark(&["sha1", "sha"]).taking(&[Text]),
    spark(&["crc32"]).taking(&[Text]),
    spark(&["sha2"]).taking(&[Text, Integer]).lowered(strings::sha2),
    duckdb(&["sha256"]).written(&[(1, "sha2($1, 256)")]),
    spark(&["hex"]),
    duckdb(&["to_hex"]).lowered(strings::to_hex),
    duckdb(&["encode"]),
    duckdb(&["decode"]),
    unlisted(&[PADDED]).lowered(strings::padded),
    unlisted(&["uuid"]).lowered(refuse_volatile),
];

const REGULAR_EXPRESSIONS: &[ScalarFunction] = &[
    spark(&["regexp_like", "rlike"]).taking(&[Text]).lowered(regex::like),
    duckdb(&["regexp_matches"]).taking(&[Text]).lowered(regex::matches),
    spark(&["regexp_extract"]).taking(&[Text, Text, Integer]).lowered(regex::extract),
    spark(&["regexp_extract_all"]).taking(&[Text, Text, Integer]).lowered(regex::extract_all),
    spark(&["split"]).taking(&[Text, Text, Integer]).lowered(regex::split),
    spark(&["regexp_count"]).taking(&[Text, Text, Any]).lowered(regex::count),
    spark(&["regexp_instr"]).taking(&[Text, Text, Any]).lowered(regex::instr),
    duckdb(&["regexp_replace"]).taking(&[Text]).lowered(regex::replace),
];

const FIELDS_OF_TIMES: &[ScalarFunction] = &[
    spark(&["date_part", "datepart"]).lowered(times::date_part),
    spark(&["year"]).written(&[(1, "date_part('year', $1)")]),
    spark(&["quarter"]).written(&[(1, "date_part('quarter', $1)")]),
    spark(&["month"]).written(&[(1, "date_part('month', $1)")]),
    spark(&["week", "weekofyear"]).written(&[(1, "date_part('week', $1)")]),
    spark(&["day", "dayofmonth"]).written(&[(1, "date_part('day', $1)")]),
    spark(&["dayofyear"]).written(&[(1, "date_part('doy', $1)")]),
    spark(&["dayofweek"]).written(&[(1, "date_part('isodow', $1) % 7 + 1")]),
    spark(&["weekday"]).written(&[(1, "date_part('isodow', $1) - 1")]),
    duckdb(&["isodow"]).written(&[(1, "date_part('isodow', $1)")]),
    duckdb(&["epoch"]).written(&[(1, "date_part('epoch', $1)")]),
    spark(&["hour"]).written(&[(1, "date_part('hour', $1)")]),
    spark(&["minute"]).written(&[(1, "date_part('minute', $1)")]),
    spark(&["second"]).written(&[(1, "CAST(date_part('second', $1) AS INT)")]),
    spark(&["dayname"]).written(&[(1, "date_format(CAST($1 AS DATE), 'E')")]),
    spark(&["monthname"]).written(&[(1, "date_format(CAST($1 AS DATE), 'MMM')")]),
];

const ARITHMETIC_ON_TIMES: &[ScalarFunction] = &[
    spark(&["now", "current_timestamp"]).giving_instants().lowered(times::now),
    spark(&["current_date", "today"]).lowered(times::current_date),
    duckdb(&["current_time"]).lowered(times::current_time),
    spark(&["date_add", "dateadd"])
        .written(&[(3, "time_argument($3) + as_written(interval_of($1, $2))")])
        .lowered(times::date_add)
        .with_bare_unit("timestampadd"),
    spark(&["date_sub"]).written(&[(2, "date_add($1, -$2)")]),
    spark(&["timestampadd"])
        .written(&[(3, "time_argument($3) + as_written(interval_of($1, $2))")])
        .with_bare_unit("timestampadd"),
    spark(&["add_months"])
        .written(&[(2, "CAST(CAST(CAST($1 AS DATE) AS TIMESTAMP_NTZ) + interval_of('month', $2) AS DATE)")]),
    // With the unit as a string, which Spark refuses, this is DuckDB's.
    spark(&["date_diff", "datediff"])
        .written(&[
            (2, "CAST(CAST($1 AS DATE) - CAST($2 AS DATE) AS INT)"),
            (3, "boundaries_between($1, $2, $3)"),
        ])
        .with_bare_unit("timestampdiff"),
    spark(&["timestampdiff", "timediff"])
        .written(&[(3, "whole_units_between($1, CAST(time_argument($2) AS TIMESTAMP_NTZ), CAST(time_argument($3) AS TIMESTAMP_NTZ))")])
        .with_bare_unit("timestampdiff"),
    spark(&["last_day"]).taking(&[Date]),
    spark(&["next_day"]).taking(&[Date, Text]).lowered(times::next_day),
    spark(&["date_trunc", "datetrunc"]).taking(&[Any, Time]).lowered(times::date_trunc),
    duckdb(&["date_bin"]).lowered(times::date_bin),
    unlisted(&["interval_of"]).taking(&[Any, Integer]).lowered(times::in_unit),
    unlisted(&["whole_units_between"]).lowered(times::in_unit),
    unlisted(&["boundaries_between"]).lowered(times::boundaries_between),
    unlisted(&["time_argument"]).taking(&[Time]).lowered(times::time_argument),
    unlisted(&["as_written"]).lowered(times::as_written),
];

const CONVERSIONS_OF_TIMES: &[ScalarFunction] = &[
    spark(&["date"]).written(&[(1, "CAST($1 AS DATE)")]),
    spark(&["make_date"]).taking(&[Integer]),
    duckdb(&["make_time"]),
    spark(&["date_format", "to_char"]).taking(&[Time, Any]).lowered(date_patterns::date_format),
    duckdb(&["strftime"]).taking(&[Time, Any]).lowered(date_patterns::strftime),
    duckdb(&["strptime"]).with_clock(date_patterns::clock_of_strptime).lowered(date_patterns::strptime),
    spark(&["to_date"]).lowered(date_patterns::to_date),
    duckdb(&["to_time"]).lowered(date_patterns::to_time),
    spark(&["to_timestamp"]).with_clock(Clock::of_conversion).lowered(date_patterns::to_timestamp),
    spark(&["to_timestamp_seconds"])
        .with_clock(Clock::of_conversion)
        .lowered(|call| to_timestamp_in(call, Second)),
    spark(&["to_timestamp_millis"])
        .with_clock(Clock::of_conversion)
        .lowered(|call| to_timestamp_in(call, Millisecond)),
    spark(&["to_timestamp_micros"])
        .with_clock(Clock::of_conversion)
        .lowered(|call| to_timestamp_in(call, Microsecond)),
    spark(&["to_timestamp_nanos"])
        .with_clock(Clock::of_conversion)
        .lowered(|call| to_timestamp_in(call, Nanosecond)),
    spark(&["to_unixtime"]).lowered(date_patterns::to_unixtime),
    spark(&["from_unixtime"]).giving_instants().taking(&[Integer, Any]).lowered(times::from_unixtime),
    spark(&["unix_timestamp", "to_unix_timestamp"]).written(&[
        (1, "CAST(CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS DECIMAL(19, 6)) AS BIGINT)"),
        (2, "CAST(CAST(to_timestamp(local_as_utc($1), $2) AS DECIMAL(19, 6)) AS BIGINT)"),
    ]),
    spark(&["unix_seconds"]).written(&[(1, "CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS BIGINT)")]),
    spark(&["unix_millis"]).written(&[(
        1,
        "CAST(floor(CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS DECIMAL(19, 6)) * 1000) AS BIGINT)",
    )]),
    spark(&["unix_micros"]).written(&[(
        1,
        "CAST(CAST(CAST(local_as_utc($1) AS TIMESTAMP) AS DECIMAL(19, 6)) * 1000000 AS BIGINT)",
    )]),
    spark(&["timestamp_seconds"]).written(&[(1, "CAST($1 + 0 AS TIMESTAMP)")]),
    spark(&["timestamp_millis"]).written(&[(1, "CAST(CAST($1 AS BIGINT) * 0.001 AS TIMESTAMP)")]),
    spark(&["timestamp_micros"]).written(&[(1, "CAST(CAST($1 AS BIGINT) * 0.000001 AS TIMESTAMP)")]),
    spark(&["from_utc_timestamp"])
        .giving_instants()
        .taking(&[Any, Text])
        .lowered(|call| times::shifted(call, kernels::FROM_UTC)),
    spark(&["to_utc_timestamp"])
        .giving_instants()
        .taking(&[Any, Text])
        .lowered(|call| times::shifted(call, kernels::TO_UTC)),
    duckdb(&["timezone"]).giving_instants().lowered(times::at_time_zone),
    duckdb(&["to_local_time"]).lowered(times::giving_local_time),
    unlisted(&["local_as_utc"]).lowered(times::local_as_utc),
];

const ARRAYS: &[ScalarFunction] = &[
    spark(&["array", "list_value"]).lowered(|call| arrays::of(call.args)),
    spark(&["size", "cardinality", "array_size", "array_length"]).lowered(arrays::size),
    spark(&["element_at"]).lowered(structs::element_at),
    spark(&["try_element_at"]).lowered(structs::element_at),
    spark(&["get"]).lowered(structs::element_at),
    spark(&["slice"]).lowered(arrays::slice),
    spark(&["array_contains"]).lowered(arrays::with_value),
    duckdb(&["list_contains"]).written(&[(2, "array_contains(array_compact($1), $2)")]),
    spark(&["array_position"]).lowered(arrays::with_value),
    spark(&["array_remove"]).lowered(arrays::with_value),
    spark(&["array_append"]).lowered(arrays::with_value),
    spark(&["array_prepend"]).lowered(arrays::with_value),
    spark(&["array_compact"]).lowered(arrays::of_one),
    spark(&["array_distinct"]).lowered(arrays::of_one),
    spark(&["array_min", "list_min"]).lowered(arrays::of_one),
    spark(&["array_max", "list_max"]).lowered(arrays::of_one),
    spark(&["array_sort", "list_sort"]).lowered(arrays::of_one),
    spark(&["sort_array"]).written(&[(1, "sort_array($1, true)")]).lowered(arrays::with_value),
    spark(&["flatten"]).lowered(arrays::of_one),
    spark(&["array_union"]).lowered(arrays::of_sets),
    spark(&["array_intersect"]).lowered(arrays::of_sets),
    spark(&["array_except"]).lowered(arrays::of_sets),
    spark(&["arrays_overlap"]).lowered(arrays::overlap),
    spark(&["array_repeat"]).lowered(arrays::repeat),
    spark(&["array_join", "array_to_string"]).lowered(arrays::join),
    spark(&["sequence"]).lowered(series::array),
    duckdb(&["generate_series"]).lowered(series::array),
    duckdb(&["range"]).lowered(series::array),
    spark(&["transform", "list_transform"]).of_lambda(lambdas::transformed),
    spark(&["filter", "list_filter"]).of_lambda(lambdas::tested),
    spark(&["exists"]).of_lambda(lambdas::tested),
    spark(&["forall"]).of_lambda(lambdas::tested),
    unlisted(&[lambdas::LAMBDA]).lowered(|call| call.mismatch()),
    unlisted(&[lambdas::VARIABLE]).lowered(|call| call.mismatch()),
    unlisted(&[GENERATOR]).lowered(|call| call.mismatch()),
    unlisted(&["elements_of"]).lowered(structs::elements_of),
    unlisted(&["series_length"]).lowered(series::length),
    unlisted(&["series_value"]).lowered(series::value),
];

const MAPS_AND_STRUCTS: &[ScalarFunction] = &[
    spark(&["map"]).written(&[(0, "map_from_arrays([], [])")]).lowered(maps::lower),
    spark(&["map_from_arrays"]).lowered(maps::lower),
    spark(&["map_from_entries"]).lowered(maps::lower),
    spark(&["map_concat"]).lowered(maps::lower),
    spark(&["map_keys"]).lowered(maps::lower),
    spark(&["map_values"]).lowered(maps::lower),
    spark(&["map_entries"]).lowered(maps::lower),
    spark(&["map_contains_key"]).lowered(maps::lower),
    spark(&["map_filter"]).of_lambda(lambdas::tested),
    spark(&["transform_keys"]).of_lambda(lambdas::transformed),
    spark(&["transform_values"]).of_lambda(lambdas::transformed),
    spark(&["named_struct"]).lowered(structs::named),
    duckdb(&["row"]).lowered(structs::row),
    unlisted(&["subscript"]).lowered(structs::subscript),
    unlisted(&[structs::FIELD_OR]).lowered(structs::field_or),
    unlisted(&["field_at"]).lowered(structs::field_at),
];

const JSON: &[ScalarFunction] = &[
    spark(&["get_json_object"]).lowered(json::extract),
    spark(&["from_json"]).giving_instants().lowered(json::from_json),
    spark(&["to_json"]).lowered(json::to_json),
    spark(&["json_array_length"]).lowered(json::of_text),
    spark(&["json_object_keys"]).lowered(json::of_text),
    duckdb(&["json_extract"]).lowered(json::extract),
    duckdb(&["json_extract_string"]).lowered(json::extract),
    duckdb(&["json_valid"]).lowered(json::of_text),
];

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_is_declared_twice() {
        for function in ScalarFunction::all() {
            for name in function.names {
                assert_eq!(ScalarFunction::named(name).unwrap().names, function.names);
            }
        }
    }

    #[test]
    fn the_manual_names_every_function_and_its_reference() {
        let row = |(subject, functions): (&str, &[ScalarFunction])| {
            let [spark, duckdb] = [Engine::Spark, Engine::DuckDb].map(|engine| {
                let own = functions.iter().filter(|function| function.reference == Some(engine));
                Vec::from_iter(own.map(|function| format!("`{}`", function.names.join("` = `")))).join(", ")
            });
            format!("| {subject} | {spark} | {duckdb} |\n")
        };
        let table = SUBJECTS.map(row).concat();
        assert!(
            include_str!("../../../../../docs/reference/functions.md").contains(&table),
            "docs/reference/functions.md should have:\n{table}"
        );
    }
}
