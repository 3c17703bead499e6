//! The functions that only the Spark dialect has, or in which it differs from the default one.

use arrow::datatypes::DataType::{self, *};
use datafusion_common::{Result, ScalarValue, not_impl_err, plan_err};
use datafusion_expr::Operator;
use tidewater_expr::{Engine, Operation, kernels};

use super::registry::unlisted;
use super::{Call, ScalarFunction, arrays, structs, times};
use crate::coerce::{self, OnFailure, argument};
use crate::operators::binary;
use crate::rules::Parameter::{Any, Date, Double, Integer, Number, Text, Time};
use crate::rules::{Digits, TIMESTAMP};
use crate::spark::rules::{is_lenient, is_match, may_have_exponent, narrowed, or_null};
use crate::typed::TypedExpr;

/// The registry has Spark's function `f` as `spark.f`, which no macro can be called.
pub const PREFIX: &str = "spark.";
/// The argument of an aggregate of numbers.
pub const NUMBER: &str = "of_spark.number";
/// The argument of a percentile that also takes times.
pub const NUMBER_OR_TIME: &str = "of_spark.number_or_time";
/// An interval that was written with hours, minutes or seconds.
pub const WITH_HOURS: &str = "of_spark.with_hours";
/// Takes the average, the sum, the count and the maximum of the same values.
pub const AVERAGE: &str = "of_spark.average";

/// Takes the number of rows of a cell of PIVOT, its aggregate, and then all the aggregates.
pub const PIVOTED: &str = "of_spark.pivoted";

/// Marks each value of a list of VALUES that is written in this dialect. It is taken off when the list is translated.
pub const INLINE_VALUE: &str = "of_spark.inline_value";
/// Evaluates its argument in ANSI mode, in which Spark always converts what it stores.
pub const STRICTLY: &str = "in_ansi_mode";
/// Gives what a column of text would store, which for a field of CSV or JSON is no cast of its value. dbt's adapter writes it.
pub const STORED_AS_TEXT: &str = "stored_as_text";
/// Whether a value is a string with an offset or a zone after its time. Unlike a cast, it prints no other value. dbt's adapter writes it.
pub const NAMES_ZONE: &str = "names_its_zone";
/// Gives NULL for an empty string and for the name of NULL's folder, as a partition's folder does.
pub const PARTITION_VALUE: &str = "as_partition_value";
/// Takes a column of a lasting view and the name of the type that it was made with. It is TRUE, or else the statement is refused.
pub const HAS_TYPE: &str = "has_type_of_view";
/// Takes a string to store in a `VARCHAR`, the length of that, and its name.
pub const WITHIN_LENGTH: &str = "as_varchar";

/// The operators `value[key]` and `~value`.
pub const SUBSCRIPT: &str = "of_spark.subscript";
pub const INVERTED: &str = "of_spark.inverted";

/// `input_file_name()` reads this column. The caller adds it to the tables of a statement that [`reads_file_names`].
pub const FILE_NAME_COLUMN: &str = "input_file_name() of a file's table";

/// Returns the name of the column that the statement's tables need for `input_file_name()`, if it may call that.
pub fn reads_file_names(sql: &str) -> Option<&'static str> {
    (sql.contains(crate::spark::QUERY_MARK) && sql.to_lowercase().contains("input_file_name"))
        .then_some(FILE_NAME_COLUMN)
}

pub const FUNCTIONS: &[ScalarFunction] = &[
    unlisted(&[NUMBER]).taking(&[Number]).lowered(number),
    unlisted(&[NUMBER_OR_TIME]).lowered(number_or_time),
    unlisted(&[WITH_HOURS]).lowered(with_hours),
    unlisted(&[INLINE_VALUE]).lowered(|call| call.mismatch()),
    unlisted(&[STRICTLY]).lowered(|call| call.mismatch()),
    unlisted(&[STORED_AS_TEXT]).lowered(|call| call.mismatch()),
    unlisted(&[NAMES_ZONE]).lowered(names_zone),
    unlisted(&[PARTITION_VALUE]).lowered(partition_value),
    unlisted(&[HAS_TYPE]).lowered(has_type),
    unlisted(&[WITHIN_LENGTH]).lowered(within_length),
    unlisted(&[PIVOTED]).lowered(pivoted),
    unlisted(&[AVERAGE]).lowered(average),
    unlisted(&["spark.boolean"]).written(&[(1, "CAST($1 AS BOOLEAN)")]),
    unlisted(&["spark.tinyint"]).written(&[(1, "CAST($1 AS TINYINT)")]),
    unlisted(&["spark.smallint"]).written(&[(1, "CAST($1 AS SMALLINT)")]),
    unlisted(&["spark.int"]).written(&[(1, "CAST($1 AS INT)")]),
    unlisted(&["spark.bigint"]).written(&[(1, "CAST($1 AS BIGINT)")]),
    unlisted(&["spark.float"]).written(&[(1, "CAST($1 AS FLOAT)")]),
    unlisted(&["spark.double"]).written(&[(1, "CAST($1 AS DOUBLE)")]),
    unlisted(&["spark.decimal"]).written(&[(1, "CAST($1 AS DECIMAL(10, 0))")]),
    unlisted(&["spark.string"]).written(&[(1, "CAST($1 AS STRING)")]),
    unlisted(&["spark.timestamp"]).written(&[(1, "CAST($1 AS TIMESTAMP)")]),
    unlisted(&["spark.equal_null"]).written(&[(2, "$1 IS NOT DISTINCT FROM $2")]),
    unlisted(&["spark.log"]).written(&[(1, "ln($1)"), (2, "log($1, $2)")]),
    unlisted(&["spark.e"]).written(&[(0, "2.718281828459045e0")]),
    unlisted(&["spark.signum", "spark.sign"])
        .taking(&[Double])
        .lowered(|call| super::numbers::of_doubles(call, kernels::JAVA_SIGNUM, 1)),
    unlisted(&["spark.atan2"]).taking(&[Double]).lowered(atan2),
    unlisted(&["spark.shiftleft"]).written(&[(2, "$1 << $2")]),
    unlisted(&["spark.shiftright"]).written(&[(2, "$1 >> $2")]),
    unlisted(&[INVERTED]).written(&[(1, "xor($1, CAST(-1 AS TINYINT))")]),
    unlisted(&["spark.try_add"]).lowered(|call| try_operator(call, Operator::Plus)),
    unlisted(&["spark.try_subtract"]).lowered(|call| try_operator(call, Operator::Minus)),
    unlisted(&["spark.try_multiply"]).lowered(|call| try_operator(call, Operator::Multiply)),
    unlisted(&["spark.concat"])
        .taking(&[Text])
        .lowered(concat)
        .or_of_arrays(|call| arrays::concat(call.args)),
    unlisted(&["spark.left"]).written(&[(2, "substr($1, 1, $2)")]),
    unlisted(&["spark.right"]).taking(&[Text, Integer]).lowered(right),
    unlisted(&["spark.chr", "spark.char"]).taking(&[Integer]).lowered(chr),
    unlisted(&["spark.space"]).written(&[(1, "repeat(' ', $1)")]),
    unlisted(&["spark.trim"]).written(&[(1, "btrim($1)"), (2, "btrim($2, $1)")]),
    unlisted(&["spark.ltrim"]).written(&[(1, "ltrim($1)"), (2, "TRIM(LEADING $1 FROM $2)")]),
    unlisted(&["spark.rtrim"]).written(&[(1, "rtrim($1)"), (2, "TRIM(TRAILING $1 FROM $2)")]),
    unlisted(&["spark.regexp_replace"]).taking(&[Text]).lowered(regexp_replace),
    unlisted(&["spark.regexp_substr"]).written(&[(2, "nullif(regexp_extract($1, $2, 0), '')")]),
    unlisted(&["spark.date_part", "spark.datepart"]).lowered(date_part),
    unlisted(&["spark.date_trunc"]).taking(&[Any, Time]).lowered(date_trunc),
    unlisted(&["spark.trunc"]).taking(&[Date, Any]).lowered(trunc),
    unlisted(&["spark.from_unixtime"]).written(&[
        (1, "date_format(from_unixtime($1), 'yyyy-MM-dd HH:mm:ss')"),
        (2, "date_format(from_unixtime($1), $2)"),
    ]),
    unlisted(&["spark.try_to_timestamp"]).giving_instants().lowered(|call| try_call(call, "to_timestamp")),
    unlisted(&["spark.try_to_date"]).lowered(|call| try_call(call, "to_date")),
    unlisted(&["spark.unix_date"]).written(&[(1, "datediff($1, DATE '1970-01-01')")]),
    unlisted(&["spark.date_from_unix_date"]).written(&[(1, "date_add(DATE '1970-01-01', $1)")]),
    unlisted(&["spark.make_timestamp"])
        .giving_instants()
        .taking(&[Integer, Integer, Integer, Integer, Integer, Any])
        .lowered(make_timestamp),
    unlisted(&["spark.months_between"]).taking(&[Time, Time, Any]).lowered(months_between),
    unlisted(&["spark.size", "spark.cardinality"]).lowered(size),
    unlisted(&[SUBSCRIPT]).lowered(subscript),
    unlisted(&["spark.xxhash64"]).lowered(xxhash64),
    unlisted(&["spark.date_sub"]).written(&[(2, "date_add($1, -CAST($2 AS INT))")]),
    unlisted(&["spark.parse_url"]).taking(&[Text]).lowered(|call| parse_url(call, !is_lenient())),
    unlisted(&["spark.try_parse_url"]).taking(&[Text]).lowered(|call| parse_url(call, false)),
    unlisted(&["spark.format_string", "spark.printf"]).lowered(super::format_string::lower),
    unlisted(&["spark.unhex"]).taking(&[Text]),
    unlisted(&["spark.url_encode"]).taking(&[Text]),
    unlisted(&["spark.bin"]).taking(&[Integer]),
    unlisted(&["spark.str_to_map"]).taking(&[Text]).lowered(str_to_map),
];

/// With ANSI mode off, these give NULL for the arguments that they would otherwise fail on.
const LENIENT: [&str; 5] = ["make_date", "make_timestamp", "next_day", "to_date", "to_timestamp"];
const OF_JSON: [&str; 4] = ["get_json_object", "from_json", "json_array_length", "json_object_keys"];
/// These find every match of their second argument, even an empty one.
const SPLITTING: [&str; 4] = ["regexp_count", "regexp_extract_all", "split", "regexp_replace"];
/// These give an INT in Spark.
const OF_INT: [&str; 5] = ["size", "regexp_count", "regexp_instr", "json_array_length", "date_part"];

/// Nearly all of Spark's functions take an INT where the default dialect's take a BIGINT.
pub(super) fn integer(function: &str, value: TypedExpr) -> Result<TypedExpr> {
    let takes_int = !["bin", "chr", "from_unixtime", "width_bucket", "interval_of"].contains(&function);
    let is_wider =
        value.storage == Utf8 || value.storage.is_numeric() && value.storage.primitive_width() > Some(2);
    argument(if takes_int && is_wider { value.cast(&Int32)? } else { value }, Integer)
}

/// Gives the result of any function what only the Spark dialect does to it.
pub(super) fn finish(name: &str, arguments: &[TypedExpr], mut result: TypedExpr) -> Result<TypedExpr> {
    if OF_JSON.contains(&name) && arguments[0].storage == Utf8 {
        result = unless_single_quoted(&arguments[0], result)?;
    }
    if SPLITTING.contains(&name) {
        result = unless_pair_is_split(name, arguments, result)?;
    }
    match name {
        _ if is_lenient() && LENIENT.contains(&name) && (arguments.len() > 1) => or_null(arguments, result),
        _ if OF_INT.contains(&name) && result.storage == Int64 => Ok(result.with_nominal(Int32)),
        "sequence" if arguments.iter().all(|it| it.nominal.is_integer() || it.nominal.is_null()) => {
            result.cast(&tidewater_nested::list_of(coerce::unify(arguments.into())?.remove(0).nominal))
        }
        "to_json" if tidewater_nested::leaves(&arguments[0].storage).into_iter().any(may_have_exponent) => {
            not_impl_err!(
                "JSON of a decimal with over six places, which Spark may write with an exponent; round it"
            )
        }
        "abs" | "negative" | "round" | "div" => narrowed(result),
        _ => Ok(result),
    }
}

impl Call<'_> {
    /// Calls a function of the default dialect that is lowered.
    fn other<const N: usize>(&self, name: &str, arguments: [TypedExpr; N]) -> Result<TypedExpr> {
        ScalarFunction::named(name).expect("it is listed").lower(arguments.into(), self.now)
    }

    fn field(&self, field: &str, time: &TypedExpr) -> Result<TypedExpr> {
        self.other("date_part", [TypedExpr::constant(field)?, time.clone()])?.cast(&Int64)
    }
}

fn with(left: TypedExpr, operator: Operator, right: impl Into<ScalarValue>) -> Result<TypedExpr> {
    binary(left, operator, TypedExpr::constant(right)?)
}

fn number(call: Call) -> Result<TypedExpr> {
    match &call.args[..] {
        [value] if value.is_days() => coerce::as_duration(value.clone()),
        [value] => Ok(value.clone()),
        _ => call.mismatch(),
    }
}

/// Spark takes -0 for 0 here, which changes the angle by up to 2π.
fn atan2(call: Call) -> Result<TypedExpr> {
    let [y, x] = &call.args[..] else { return call.mismatch() };
    call.other("atan2", [y.clone().comparable()?, x.clone().comparable()?])
}

fn partition_value(call: Call) -> Result<TypedExpr> {
    let [value] = &call.args[..] else { return call.mismatch() };
    crate::insert::null_if_empty(value.clone())
}

fn has_type(call: Call) -> Result<TypedExpr> {
    let [value, wanted] = &call.args[..] else { return call.mismatch() };
    let (found, wanted) =
        (crate::spark::view_columns::type_name(&value.nominal), wanted.text().unwrap_or_default());
    match crate::bind::is_same_name(&found, &wanted) {
        true => TypedExpr::constant(true),
        false => plan_err!(
            "a view was made when this column was {wanted}, and it is now {found}: create the view again"
        ),
    }
}

fn names_zone(call: Call) -> Result<TypedExpr> {
    match &call.args[..] {
        [text] if text.storage.is_string() => {
            call.other("regexp_like", [text.clone(), TypedExpr::constant(r":[0-9.]+\s*[A-Za-z+-]")?])
        }
        [_] => TypedExpr::constant(false),
        _ => call.mismatch(),
    }
}

fn within_length(call: Call) -> Result<TypedExpr> {
    let [text, length, name] = &call.args[..] else { return call.mismatch() };
    let (Some(length), Some(name)) = (crate::lower::whole_number(length.clone())?, name.text()) else {
        return call.mismatch();
    };
    let problem = format!(" is too long for {name}, which is VARCHAR({length})");
    crate::insert::within_length(text.clone().cast(&Utf8)?, length.unsigned_abs() as usize, problem)
}

fn number_or_time(call: Call) -> Result<TypedExpr> {
    let [value] = &call.args[..] else { return call.mismatch() };
    if value.storage == Utf8 { value.clone().cast(&Float64) } else { Ok(value.clone()) }
}

fn with_hours(call: Call) -> Result<TypedExpr> {
    let [interval] = &call.args[..] else { return call.mismatch() };
    Ok(TypedExpr { had_hours: true, ..coerce::as_duration(interval.clone())? })
}

/// Spark also reads JSON whose strings are in single quotes, for which the kernels would give NULL.
fn unless_single_quoted(document: &TypedExpr, result: TypedExpr) -> Result<TypedExpr> {
    const SINGLE_QUOTED: &str = r#"(?s)\A\s*[\[{](?:[^"']|"(?:[^"\x5c]|\x5c.)*")*'"#;
    let has_quote = TypedExpr::call("contains", vec![document.clone(), TypedExpr::constant("'")?])?;
    let is_quoted = TypedExpr::case(vec![has_quote, is_match(document.clone(), SINGLE_QUOTED)?])?;
    check(is_quoted.negated_if(true)?, "JSON with strings in single quotes is not supported", result)
}

/// Java finds an empty match between the two halves of a character such as an emoji, and no text in UTF-8 can be divided there.
fn unless_pair_is_split(name: &str, arguments: &[TypedExpr], result: TypedExpr) -> Result<TypedExpr> {
    const HALF: &str = "\u{fffd}";
    let [text, pattern, rest @ ..] = arguments else { return Ok(result) };
    let changes_nothing = match name {
        "split" => pattern.text().is_some_and(|it| it.is_empty()),
        "regexp_replace" => rest.first().and_then(TypedExpr::text).is_some_and(|it| it.is_empty()),
        _ => false,
    };
    if changes_nothing || text.storage != Utf8 || pattern.text().is_none() {
        return Ok(result);
    }
    let [pair, engine, options, marked] =
        [&HALF.repeat(2), Engine::Spark.name(), "g", "<$0>"].map(TypedExpr::constant);
    let matches = TypedExpr::call(
        kernels::REGEXP_REPLACE.name(),
        vec![pair?, pattern.clone(), engine?, options?, marked?],
    )?;
    if !matches.text().is_some_and(|it| it.contains(&format!("{HALF}<>{HALF}"))) {
        return Ok(result);
    }
    let has_pair = is_match(text.clone(), r"[\x{10000}-\x{10FFFF}]")?;
    check(
        has_pair.negated_if(true)?,
        "a pattern that matches an empty text would divide an emoji in Spark",
        result,
    )
}

/// The average of decimals is a decimal with four more places.
fn average(call: Call) -> Result<TypedExpr> {
    let [as_double, sum, count, maximum] = &call.args[..] else { return call.mismatch() };
    let Decimal128(precision, scale) = maximum.nominal else { return Ok(as_double.clone()) };
    let result = Decimal128((precision + 4).min(38), (scale + 4).min(38));
    let count = call.other("nullif", [count.clone(), TypedExpr::constant(0i64)?])?;
    let count = count.cast(&Digits::of(&Int64).expect("it is an integer").data_type())?;
    TypedExpr::call(kernels::DECIMAL_DIVIDE.name(), vec![sum.clone(), count, TypedExpr::null(&result)?])
}

/// If all the aggregates give numbers or Booleans, a cell without rows is NULL, even for a count.
fn pivoted(call: Call) -> Result<TypedExpr> {
    let [rows, own, all @ ..] = &call.args[..] else { return call.mismatch() };
    if !all.iter().all(|it| it.storage.is_numeric() || it.storage == Boolean) {
        return Ok(own.clone());
    }
    TypedExpr::case(vec![with(rows.clone(), Operator::Gt, 0i64)?, own.clone()])
}

fn try_operator(call: Call, operator: Operator) -> Result<TypedExpr> {
    let [left, right] = &call.args[..] else { return call.mismatch() };
    if !call.args.iter().all(|it| it.storage.is_numeric() && !it.is_days()) {
        return call.mismatch();
    }
    or_null(&call.args, narrowed(binary(left.clone(), operator, right.clone())?)?)
}

fn try_call(call: Call, name: &str) -> Result<TypedExpr> {
    let 1..=2 = call.args.len() else { return call.mismatch() };
    if let ("to_timestamp", [Utf8]) = (name, &call.types()[..]) {
        return coerce::cast(call.args[0].clone(), &TIMESTAMP, OnFailure::Null);
    }
    or_null(
        &call.args,
        ScalarFunction::named(name).expect("it is listed").lower(call.args.clone(), call.now)?,
    )
}

fn concat(call: Call) -> Result<TypedExpr> {
    let has_text = call.types().contains(&Utf8);
    let parts = call.args.into_iter().map(|it| if has_text { it.cast(&Utf8) } else { Ok(it) });
    let joined = parts.reduce(|left, right| binary(left?, Operator::StringConcat, right?));
    joined.unwrap_or_else(|| TypedExpr::constant(""))
}

fn right(call: Call) -> Result<TypedExpr> {
    let ([text, length], [Utf8, Int64]) = (&call.args[..], &call.types()[..]) else { return call.mismatch() };
    let is_negative = with(length.clone(), Operator::Lt, 0i64)?;
    let length = TypedExpr::case(vec![is_negative, TypedExpr::constant(0i64)?, length.clone()])?;
    call.other("right", [text.clone(), length])
}

fn chr(call: Call) -> Result<TypedExpr> {
    let ([code], [Int64]) = (&call.args[..], &call.types()[..]) else { return call.mismatch() };
    let character = call.other("chr", [with(code.clone(), Operator::BitwiseAnd, 255i64)?])?;
    TypedExpr::case(vec![with(code.clone(), Operator::Lt, 0i64)?, TypedExpr::constant("")?, character])
}

fn regexp_replace(call: Call) -> Result<TypedExpr> {
    let [text, pattern, replacement] = &call.args[..] else { return call.mismatch() };
    if let Some(pattern) = pattern.text() {
        tidewater_expr::regex::check(&pattern, Engine::Spark, "g", replacement.text().as_deref())?;
    }
    let [engine, options] = [Engine::Spark.name(), "g"].map(TypedExpr::constant);
    TypedExpr::call(
        kernels::REGEXP_REPLACE.name(),
        vec![text.clone(), pattern.clone(), engine?, options?, replacement.clone()],
    )
}

fn unit_of(call: &Call, position: usize) -> Result<String> {
    match call.args.get(position).and_then(TypedExpr::text).filter(|_| call.args.len() == 2) {
        Some(unit) => Ok(unit.trim_matches('\'').to_lowercase()),
        None => plan_err!("{} takes a time and a constant unit", call.name),
    }
}

fn date_part(call: Call) -> Result<TypedExpr> {
    let unit = unit_of(&call, 0)?;
    let time = &call.args[1];
    if time.is_days() || coerce::is_length_of_time(&time.storage) {
        return match &*unit {
            "day" | "days" | "d" => call.field("day", time)?.cast(&Int32),
            "hour" | "minute" => call.field(&unit, time)?.cast(&Int8),
            _ => not_impl_err!("extracting {unit} from an interval"),
        };
    }
    let field = match &*unit {
        "year" | "y" | "years" | "yr" | "yrs" => "year",
        "yearofweek" => "isoyear",
        "quarter" | "qtr" => "quarter",
        "month" | "mon" | "mons" | "months" => "month",
        "week" | "w" | "weeks" => "week",
        "day" | "d" | "days" => "day",
        "dayofweek_iso" | "dow_iso" => "isodow",
        "doy" => "doy",
        "hour" | "h" | "hours" | "hr" | "hrs" => "hour",
        "minute" | "m" | "min" | "mins" | "minutes" => "minute",
        "dayofweek" | "dow" => {
            return with(with(call.field("isodow", time)?, Operator::Modulo, 7i64)?, Operator::Plus, 1i64);
        }
        "second" | "s" | "sec" | "seconds" | "secs" => {
            let microseconds =
                call.field("microsecond", &coerce::cast(time.clone(), &TIMESTAMP, OnFailure::Error)?)?;
            return with(microseconds, Operator::Multiply, ScalarValue::Decimal128(Some(1), 6, 6))?
                .cast(&Decimal128(8, 6));
        }
        _ => return plan_err!("Spark has no field {unit}"),
    };
    call.field(field, time)
}

fn date_trunc(mut call: Call) -> Result<TypedExpr> {
    const UNITS: &str =
        "year yyyy yy quarter month mm mon week day dd hour minute second millisecond microsecond";
    let unit = unit_of(&call, 0)?;
    if !UNITS.split(' ').any(|it| it == unit) {
        return plan_err!("Spark gives NULL for the unit {unit}, which it does not know");
    }
    call.args[1] = coerce::cast(call.args[1].clone(), &TIMESTAMP, OnFailure::Error)?;
    times::date_trunc(call)
}

fn trunc(call: Call) -> Result<TypedExpr> {
    let [Date32, Utf8] = call.types()[..] else { return call.mismatch() };
    super::numbers::trunc(call)
}

fn check(condition: TypedExpr, message: &str, result: TypedExpr) -> Result<TypedExpr> {
    let is_valid = condition.binary(Operator::IsDistinctFrom, TypedExpr::constant(false)?)?;
    let checked =
        TypedExpr::call(kernels::ASSERT_TRUE.name(), vec![is_valid, TypedExpr::constant(message)?])?;
    TypedExpr::case(vec![TypedExpr::apply(Operation::IsNull, vec![checked])?, result])
}

fn make_timestamp(call: Call) -> Result<TypedExpr> {
    use Operator::{And, GtEq, LtEq, Multiply, Plus};
    let [year, month, day, hour, minute, second] = &call.args[..] else { return call.mismatch() };
    let second = coerce::cast(argument(second.clone(), Number)?, &Decimal128(16, 6), OnFailure::Error)?;
    let microsecond = with(second, Multiply, ScalarValue::Decimal128(Some(1_000_000), 7, 0))?.cast(&Int64)?;
    let mut is_valid = TypedExpr::constant(true)?;
    let mut ticks =
        call.other("make_date", [year, month, day].map(Clone::clone))?.cast(&Int32)?.cast(&Int64)?;
    for (field, per_unit, greatest) in
        [(hour, 24i64, 23i64), (minute, 60, 59), (&microsecond, 60_000_000, 60_000_000)]
    {
        let is_within = with(field.clone(), GtEq, 0i64)?.binary(And, with(field.clone(), LtEq, greatest)?)?;
        is_valid = is_valid.binary(And, is_within)?;
        ticks = binary(with(ticks, Multiply, per_unit)?, Plus, field.clone())?;
    }
    let ticks = check(is_valid, "make_timestamp got a time of day that is out of range", ticks)?;
    let local = TypedExpr::call("to_timestamp_micros", vec![ticks])?.cast(&TIMESTAMP)?;
    arrays::null_where_null(&call.args, coerce::cast(local, &TIMESTAMP, OnFailure::Error)?)
}

/// Whole months if both times are on the same day of their months, or on the last. Otherwise a month has 31 days.
fn months_between(call: Call) -> Result<TypedExpr> {
    use Operator::{And, Divide, Eq, Minus, Multiply, Or, Plus};
    let rounds = match call.args.get(2).map(TypedExpr::value) {
        None if call.args.len() == 2 => true,
        Some(Some(ScalarValue::Boolean(Some(rounds)))) if call.args.len() == 3 => rounds,
        _ => return call.mismatch(),
    };
    let parts = |time: &TypedExpr| {
        let time = coerce::cast(time.clone(), &TIMESTAMP, OnFailure::Error)?;
        let date = time.clone().cast(&Date32)?;
        let months =
            binary(with(call.field("year", &date)?, Multiply, 12i64)?, Plus, call.field("month", &date)?)?;
        let midnight = coerce::cast(date.clone(), &TIMESTAMP, OnFailure::Error)?;
        let [ticks, at_midnight] = [time, midnight].map(|it| coerce::cast(it, &Int64, OnFailure::Error));
        let day = call.field("day", &date)?;
        let seconds =
            binary(with(day.clone(), Multiply, 86_400i64)?, Plus, binary(ticks?, Minus, at_midnight?)?)?;
        let is_last = binary(call.other("last_day", [date.clone()])?, Eq, date)?;
        Ok::<_, datafusion_common::DataFusionError>([months, day, seconds, is_last])
    };
    let ([months, day, seconds, is_last], other) = (parts(&call.args[0])?, parts(&call.args[1])?);
    let [other_months, other_day, other_seconds, other_is_last] = other;
    let whole = binary(months, Minus, other_months)?.cast(&Float64)?;
    let is_whole = binary(day, Eq, other_day)?.binary(Or, is_last.binary(And, other_is_last)?)?;
    let fraction = with(binary(seconds, Minus, other_seconds)?, Divide, 31.0 * 86_400.0)?;
    let mut months = binary(whole.clone(), Plus, fraction)?;
    if rounds {
        let scaled = with(with(months, Multiply, 1e8)?, Plus, 0.5)?;
        months = with(TypedExpr::call("floor", vec![scaled])?, Divide, 1e8)?;
    }
    TypedExpr::case(vec![is_whole, whole, months])
}

fn size(call: Call) -> Result<TypedExpr> {
    let size =
        call.other("size", [call.args.first().map_or_else(|| call.mismatch(), |it| Ok(it.clone()))?])?;
    if is_lenient() { call.other("coalesce", [size, TypedExpr::constant(-1i32)?]) } else { Ok(size) }
}

/// An array counts from 0.
fn subscript(call: Call) -> Result<TypedExpr> {
    let [value, key] = &call.args[..] else { return call.mismatch() };
    let is_field = structs::has_fields(&value.storage) && key.storage == Utf8;
    if !matches!(value.storage, DataType::List(_)) || is_field {
        return structs::subscript(call);
    } else if is_lenient() {
        return call.other("get", [value.clone(), key.clone()]);
    }
    let index = arrays::integer(key)?;
    let element = call.other("element_at", [value.clone(), with(index.clone(), Operator::Plus, 1i64)?])?;
    let is_valid = with(index, Operator::GtEq, 0i64)?;
    if is_valid.value() == Some(true.into()) {
        return Ok(element);
    }
    arrays::null_where_null(&call.args, check(is_valid, "the index of an array is negative", element)?)
}

fn str_to_map(call: Call) -> Result<TypedExpr> {
    let 1..=3 = call.args.len() else { return call.mismatch() };
    let delimiter =
        |position: usize, default| call.args.get(position).cloned().map_or(TypedExpr::constant(default), Ok);
    let pairs = call.other("split", [call.args[0].clone(), delimiter(1, ",")?])?;
    let part = |position: i64| {
        super::lambdas::transform(pairs.clone(), |pair, _| {
            let both = call.other("split", [pair, delimiter(2, ":")?, TypedExpr::constant(2i64)?])?;
            call.other("get", [both, TypedExpr::constant(position)?])
        })
    };
    super::maps::of_arrays(part(0)?, part(1)?)
}

/// The library hashes other bytes of a wide decimal than Spark does.
fn xxhash64(call: Call) -> Result<TypedExpr> {
    let mut leaves = call.args.iter().flat_map(|it| tidewater_nested::leaves(&it.nominal));
    if leaves.any(|it| matches!(it, Decimal128(19.., _) | UInt64)) {
        return not_impl_err!("xxhash64 of a decimal with over 18 digits");
    }
    super::numbers::hash(call)
}

fn parse_url(call: Call, is_strict: bool) -> Result<TypedExpr> {
    let ([url, part] | [url, part, _]) = &call.args[..] else { return call.mismatch() };
    let of = |part| {
        TypedExpr::call(kernels::PARSE_URL.name(), vec![url.clone(), part, TypedExpr::constant(is_strict)?])
    };
    let Some(key) = call.args.get(2) else { return of(part.clone()) };
    // As in Spark, the key is a regular expression. One with a group would move that of the value.
    let (Some("QUERY"), Some(key)) =
        (part.text().as_deref(), key.text().filter(|it| !it.contains(['(', '|'])))
    else {
        return not_impl_err!(
            "parse_url with a key, unless that is a plain constant and the part is 'QUERY',"
        );
    };
    let (query, pattern) = (of(part.clone())?, TypedExpr::constant(format!("(&|\\A){key}=([^&]*)"))?);
    let value = call.other("regexp_extract", [query.clone(), pattern.clone(), TypedExpr::constant(2i64)?])?;
    TypedExpr::case(vec![call.other("regexp_like", [query, pattern])?, value])
}
