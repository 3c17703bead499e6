//! Our own scalar functions, for the cases in which DataFusion agrees with neither Spark nor DuckDB.
//!
//! A plan comes from a client, so every kernel converts its operands and trusts none of their types.

mod dates;
mod decimal;
mod hash;
pub mod json;
mod json_text;
pub mod nested;
mod numbers;
pub(crate) mod operands;
mod text;
mod tuple;
mod url;

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, StringBuilder};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, IntervalUnit, TimeUnit};
use datafusion_common::{Result, ScalarValue};
use datafusion_expr::{ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility};
use tidewater_nested::list_of;

use crate::{date_patterns, like, regex};

pub const DIV: Kernel = Kernel::of_arrays("div", 2, |_| DataType::Int64, numbers::quotient);
pub const DECIMAL_ADD: Kernel = Kernel::of_decimals("decimal_add", decimal::add);
pub const DECIMAL_SUBTRACT: Kernel = Kernel::of_decimals("decimal_subtract", decimal::subtract);
pub const DECIMAL_MULTIPLY: Kernel = Kernel::of_decimals("decimal_multiply", decimal::multiply);
pub const DECIMAL_DIVIDE: Kernel = Kernel::of_decimals("decimal_divide", decimal::divide);
pub const DECIMAL_QUOTIENT: Kernel = Kernel::of_decimals("decimal_quotient", decimal::quotient);
pub const DECIMAL_REMAINDER: Kernel = Kernel::of_decimals("decimal_remainder", decimal::remainder);
pub const TO_34_DIGITS: Kernel =
    Kernel::of_arrays("to_34_digits", 2, |operands| operands[0].clone(), decimal::to_34_digits);
pub const FIRST_GREATEST: Kernel =
    Kernel::of_arrays("first_greatest", ANY_NUMBER, |_| DataType::Float64, numbers::first_greatest);
pub const FIRST_LEAST: Kernel =
    Kernel::of_arrays("first_least", ANY_NUMBER, |_| DataType::Float64, numbers::first_least);
pub const JAVA_SIGNUM: Kernel = Kernel::of_arrays("java_signum", 1, |_| DataType::Float64, numbers::signum);
pub const REMAINDER: Kernel = Kernel::of_arrays("remainder", 2, |_| DataType::Float64, numbers::remainder);
pub const POWER: Kernel = Kernel::of_arrays("java_power", 2, |_| DataType::Float64, numbers::power);
pub const SQUARE_ROOT: Kernel =
    Kernel::of_arrays("square_root", 1, |_| DataType::Float64, numbers::square_root);
pub const IF_POSITIVE: Kernel =
    Kernel::of_arrays("if_positive", 1, |_| DataType::Float64, numbers::if_positive);
pub const SATURATE: Kernel = Kernel::of_arrays("saturate", 1, |_| DataType::Int64, numbers::saturate);
pub const DIVIDE: Kernel = Kernel::of_arrays("divide", 2, |_| DataType::Float64, numbers::divide);
pub const ROUND_FLOAT: Kernel = Kernel::of_arrays("round_float", 2, |_| DataType::Float64, numbers::round);
const WIDTH_BUCKET: Kernel = Kernel::of_arrays("width_bucket", 4, |_| DataType::Int64, numbers::width_bucket);
pub const INTERVAL_LENGTH: Kernel = Kernel::of_arrays(
    "interval_length",
    1,
    |_| DataType::Duration(TimeUnit::Microsecond),
    numbers::interval_length,
);
pub const IN_CALENDAR: Kernel =
    Kernel::of_arrays("in_calendar", 1, |operands| operands[0].clone(), numbers::in_calendar);
pub const SAME_INSTANT: Kernel =
    Kernel::of_arrays("same_instant", 2, |operands| operands[0].clone(), dates::same_instant);
pub const ROUND_TIME: Kernel =
    Kernel::of_arrays("round_time", 2, |operands| operands[0].clone(), dates::round_time);
pub const PARSE_TIME: Kernel = Kernel::of_rows(
    "parse_time",
    ANY_NUMBER,
    |operands| operands[0].clone(),
    date_patterns::parse::parse_time,
);
pub const FORMAT_TIME: Kernel =
    Kernel::of_rows("format_time", 4, |_| DataType::Utf8, date_patterns::format::format_time);
pub const PAIR: Kernel = Kernel::of_arrays("pair", 2, |_| DataType::Binary, tuple::encode);
pub const PACK_INTERVAL: Kernel =
    Kernel::of_arrays("pack_interval", 1, |_| DataType::Binary, tuple::pack_interval);
pub const UNPACK_INTERVAL: Kernel = Kernel::of_arrays(
    "unpack_interval",
    1,
    |_| DataType::Interval(IntervalUnit::MonthDayNano),
    tuple::unpack_interval,
);
pub const REJECT_UUID: Kernel = Kernel::of_arrays("reject_uuid", 1, |_| DataType::Binary, text::reject_uuid);
pub const ASSERT_TRUE: Kernel = Kernel::of_arrays("assert_true", 2, |_| DataType::Boolean, text::assert_true);
pub const INITCAP: Kernel = Kernel::of_text("initcap", text::initcap);
pub const PARSE_URL: Kernel = Kernel::of_arrays("parse_url", 3, |_| DataType::Utf8, url::parse_url);
const SPLIT_PART: Kernel = Kernel::of_arrays("split_part", 3, |_| DataType::Utf8, text::split_part);
const SUBSTRING_INDEX: Kernel =
    Kernel::of_arrays("substr_index", 3, |_| DataType::Utf8, text::substring_index);
pub const LIKE: Kernel = Kernel::of_rows("like", 4, |_| DataType::Boolean, like::like_each);
pub const FROM_UTC: Kernel =
    Kernel::of_rows("from_utc_timestamp", 2, |operands| operands[0].clone(), dates::from_utc);
pub const TO_UTC: Kernel =
    Kernel::of_rows("to_utc_timestamp", 2, |operands| operands[0].clone(), dates::to_utc);
pub const TO_LATEST_UTC: Kernel =
    Kernel::of_rows("to_latest_utc", 2, |operands| operands[0].clone(), dates::to_latest_utc);
pub const REGEXP_LIKE: Kernel =
    Kernel::of_rows("regexp_like", 4, |_| DataType::Boolean, regex::kernels::is_match);
pub const REGEXP_EXTRACT: Kernel =
    Kernel::of_rows("regexp_extract", 5, |_| DataType::Utf8, regex::kernels::extract);
pub const REGEXP_COUNT: Kernel =
    Kernel::of_rows("regexp_count", 5, |_| DataType::Int64, regex::kernels::count);
pub const REGEXP_INSTR: Kernel =
    Kernel::of_rows("regexp_instr", 7, |_| DataType::Int64, regex::kernels::position);
pub const REGEXP_REPLACE: Kernel =
    Kernel::of_rows("regexp_replace", 5, |_| DataType::Utf8, regex::kernels::replace);
pub const REGEXP_SPLIT: Kernel =
    Kernel::of_rows("regexp_split", 5, |_| list_of(DataType::Utf8), regex::kernels::split);
pub const REGEXP_EXTRACT_ALL: Kernel =
    Kernel::of_rows("regexp_extract_all", 5, |_| list_of(DataType::Utf8), regex::kernels::extract_all);
const BITMAP_COUNT: Kernel = Kernel::of_arrays("bitmap_count", 1, |_| DataType::Int64, numbers::bitmap_count);
const HASH: Kernel = Kernel::of_arrays("hash", ANY_NUMBER, |_| DataType::Int32, hash::murmur3);
const XXHASH64: Kernel = Kernel::of_arrays("xxhash64", ANY_NUMBER, |_| DataType::Int64, hash::xxhash64);
pub const INTERVAL_OF: Kernel = Kernel::of_arrays(
    "interval_of",
    2,
    |_| DataType::Interval(IntervalUnit::MonthDayNano),
    dates::interval_of,
);
const NEXT_DAY: Kernel = Kernel::of_arrays("next_day", 2, |_| DataType::Date32, dates::next_day);
const WHOLE_UNITS_BETWEEN: Kernel =
    Kernel::of_arrays("whole_units_between", 3, |_| DataType::Int64, dates::whole_units_between);
pub const BOUNDARIES_BETWEEN: Kernel =
    Kernel::of_arrays("boundaries_between", 3, |_| DataType::Int64, dates::boundaries_between);

const ALL: &[Kernel] = &[
    NEXT_DAY,
    WIDTH_BUCKET,
    SPLIT_PART,
    PARSE_URL,
    SUBSTRING_INDEX,
    DIV,
    INITCAP,
    INTERVAL_OF,
    WHOLE_UNITS_BETWEEN,
    BOUNDARIES_BETWEEN,
    PAIR,
    PACK_INTERVAL,
    UNPACK_INTERVAL,
    REJECT_UUID,
    DECIMAL_ADD,
    DECIMAL_SUBTRACT,
    DECIMAL_MULTIPLY,
    DECIMAL_DIVIDE,
    DECIMAL_QUOTIENT,
    DECIMAL_REMAINDER,
    TO_34_DIGITS,
    FIRST_GREATEST,
    FIRST_LEAST,
    JAVA_SIGNUM,
    REMAINDER,
    POWER,
    SQUARE_ROOT,
    IF_POSITIVE,
    SATURATE,
    DIVIDE,
    ROUND_FLOAT,
    INTERVAL_LENGTH,
    IN_CALENDAR,
    SAME_INSTANT,
    ROUND_TIME,
    PARSE_TIME,
    FORMAT_TIME,
    LIKE,
    FROM_UTC,
    TO_UTC,
    TO_LATEST_UTC,
    ASSERT_TRUE,
    REGEXP_LIKE,
    REGEXP_EXTRACT,
    REGEXP_COUNT,
    REGEXP_INSTR,
    REGEXP_REPLACE,
    REGEXP_SPLIT,
    REGEXP_EXTRACT_ALL,
    HASH,
    XXHASH64,
    BITMAP_COUNT,
];

/// In place of a number of operands: one or more.
const ANY_NUMBER: usize = usize::MAX;

/// Appends the result for one string to an empty buffer.
type RewriteFn = fn(&str, &mut String) -> Result<()>;

#[derive(Clone, Copy, Debug)]
pub struct Kernel {
    name: &'static str,
    operands: usize,
    result_type: fn(&[DataType]) -> DataType,
    body: Body,
}

#[derive(Clone, Copy, Debug)]
enum Body {
    /// Every operand has an entry for each row.
    Arrays(fn(&[ArrayRef]) -> Result<ArrayRef>),
    /// A constant has only one entry, so this also takes the number of rows.
    Rows(fn(&[ArrayRef], usize) -> Result<ArrayRef>),
    Text(RewriteFn),
}

pub fn named(name: &str) -> Option<Arc<ScalarUDF>> {
    [ALL, nested::ALL, json::ALL]
        .into_iter()
        .flatten()
        .copied()
        .find(|kernel| kernel.name == name)
        .map(Kernel::function)
}

impl Kernel {
    const fn of_arrays(
        name: &'static str,
        operands: usize,
        result_type: fn(&[DataType]) -> DataType,
        compute: fn(&[ArrayRef]) -> Result<ArrayRef>,
    ) -> Self {
        Self { name, operands, result_type, body: Body::Arrays(compute) }
    }

    const fn of_rows(
        name: &'static str,
        operands: usize,
        result_type: fn(&[DataType]) -> DataType,
        compute: fn(&[ArrayRef], usize) -> Result<ArrayRef>,
    ) -> Self {
        Self { name, operands, result_type, body: Body::Rows(compute) }
    }

    /// It takes two decimals, and then a NULL of the result's type.
    const fn of_decimals(name: &'static str, compute: fn(&[ArrayRef]) -> Result<ArrayRef>) -> Self {
        Self::of_arrays(name, 3, |operands| operands[2].clone(), compute)
    }

    const fn of_text(name: &'static str, rewrite: RewriteFn) -> Self {
        Self { name, operands: 1, result_type: |_| DataType::Utf8, body: Body::Text(rewrite) }
    }

    pub fn name(self) -> &'static str {
        self.name
    }

    pub fn function(self) -> Arc<ScalarUDF> {
        let signature = match self.body {
            Body::Text(_) => Signature::string(1, Volatility::Immutable),
            _ if self.operands == ANY_NUMBER => Signature::variadic_any(Volatility::Immutable),
            _ => Signature::any(self.operands, Volatility::Immutable),
        };
        Arc::new(Function { kernel: self, signature }.into())
    }

    /// Evaluates the kernel on constant operands.
    pub fn of_constants(self, operands: &[ScalarValue]) -> Result<ScalarValue> {
        let operands = Vec::from_iter(operands.iter().cloned().map(ColumnarValue::Scalar));
        ScalarValue::try_from_array(&self.compute(&operands, 1)?, 0)
    }

    fn compute(self, operands: &[ColumnarValue], rows: usize) -> Result<ArrayRef> {
        let arrays = |entries| operands.iter().map(|it| it.to_array(entries)).collect::<Result<Vec<_>>>();
        match self.body {
            Body::Arrays(compute) => compute(&arrays(rows)?),
            Body::Rows(compute) => compute(&arrays(1)?, rows),
            Body::Text(rewrite) => rewrite_each(&operands[0].to_array(rows)?, rewrite),
        }
    }
}

fn rewrite_each(strings: &ArrayRef, rewrite: RewriteFn) -> Result<ArrayRef> {
    let strings = convert(strings, &DataType::Utf8)?;
    let mut results = StringBuilder::with_capacity(strings.len(), 0);
    let mut result = String::new();
    for string in strings.as_string::<i32>() {
        result.clear();
        string.map(|string| rewrite(string, &mut result)).transpose()?;
        results.append_option(string.map(|_| &result));
    }
    Ok(Arc::new(results.finish()))
}

/// A cast that fails on a value that does not fit.
pub(crate) fn convert(array: &ArrayRef, to: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(array, to, &CastOptions { safe: false, ..CastOptions::default() })?)
}

/// Adapts a kernel to DataFusion's interface. Two adapters are equal if their names are.
#[derive(Debug)]
struct Function {
    kernel: Kernel,
    signature: Signature,
}

impl ScalarUDFImpl for Function {
    fn name(&self) -> &str {
        self.kernel.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, operands: &[DataType]) -> Result<DataType> {
        Ok((self.kernel.result_type)(operands))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        for_rows(&call.args, |rows| self.kernel.compute(&call.args, rows))
    }
}

/// Calls `compute` with the operands' number of rows. If all are constants, that is one, and the result is a constant too.
pub(crate) fn for_rows(
    operands: &[ColumnarValue],
    compute: impl FnOnce(usize) -> Result<ArrayRef>,
) -> Result<ColumnarValue> {
    let rows = operands.iter().find_map(|operand| match operand {
        ColumnarValue::Array(array) => Some(array.len()),
        ColumnarValue::Scalar(_) => None,
    });
    let result = compute(rows.unwrap_or(1))?;
    match rows {
        None => ScalarValue::try_from_array(&result, 0).map(ColumnarValue::Scalar),
        Some(_) => Ok(ColumnarValue::Array(result)),
    }
}

impl PartialEq for Function {
    fn eq(&self, other: &Self) -> bool {
        self.kernel.name == other.kernel.name
    }
}

impl Eq for Function {}

impl Hash for Function {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.kernel.name.hash(state);
    }
}
