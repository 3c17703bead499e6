//! Calls every function, operator and cast with every combination of extreme values, as columns and as constants.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::{Field, IntervalMonthDayNano, Schema};
use datafusion_common::ScalarValue;

use tidewater_expr::budget;
use tidewater_expr::compile::compile;
use tidewater_expr::{Literal, ScalarExpr};
use tidewater_sql::ScalarFunction;

const INTEGERS: [i64; 12] =
    [i64::MIN, i64::MIN + 1, -(1 << 32), -(1 << 31), -1, 0, 1, 2, (1 << 31) - 1, 1 << 32, 1 << 62, i64::MAX];
const UNITS: [&str; 16] = [
    "year",
    "quarter",
    "month",
    "week",
    "day",
    "hour",
    "minute",
    "second",
    "millisecond",
    "microsecond",
    "nanosecond",
    "epoch",
    "dow",
    "doy",
    "isodow",
    "isoyear",
];

/// The values of an operand, by the letter that stands for its type.
fn values_of(kind: char) -> ArrayRef {
    let int32 = vec![i32::MIN, -1, 0, 1, 13, 1 << 26, i32::MAX];
    let times =
        vec![i64::MIN, -(1 << 62), -8_334_601_228_800_000_000, -1, 0, 8_210_266_876_799_999_999, i64::MAX];
    let widest = 10i128.pow(38) - 1;
    let decimals = Decimal128Array::from(vec![-widest, -1, 0, 15, widest]);
    let interval = |(months, days, nanoseconds)| IntervalMonthDayNano::new(months, days, nanoseconds);
    let intervals =
        [(i32::MIN, 0, 0), (i32::MAX, 0, 0), (0, i32::MIN, 0), (0, i32::MAX, 0), (0, 0, i64::MIN)];
    let intervals = intervals.into_iter().chain([
        (0, 0, i64::MAX),
        (0, 0, 0),
        (0, 0, -1),
        (0, 0, 1),
        (1, 0, 0),
        (-1, 0, 0),
    ]);
    match kind {
        'i' => Arc::new(Int64Array::from(INTEGERS.to_vec())),
        'j' => Arc::new(Int32Array::from(int32)),
        'u' => Arc::new(UInt64Array::from(vec![0, 1, 1 << 63, u64::MAX])),
        'f' => Arc::new(Float64Array::from(vec![f64::NAN, f64::NEG_INFINITY, f64::MAX, -9.3e18, 0.0, 2.5])),
        'm' => Arc::new(decimals.with_precision_and_scale(38, 0).unwrap()),
        'p' => Arc::new(decimals.with_precision_and_scale(38, 37).unwrap()),
        's' => Arc::new(StringArray::from(vec!["", "a", "a,b,a", "äßa😀"])),
        'x' => Arc::new(StringArray::from(vec![
            "%Q%",
            "%Y %s %+",
            "%z %H",
            "-9223372036854775808",
            "+262142-12-31",
            "1e999",
        ])),
        'n' => Arc::new(TimestampNanosecondArray::from(times)),
        't' => Arc::new(TimestampMicrosecondArray::from(times)),
        'z' => Arc::new(TimestampMicrosecondArray::from(times).with_timezone("+14:00")),
        'y' => Arc::new(TimestampMicrosecondArray::from(times).with_timezone("-12:00")),
        'c' => Arc::new(TimestampMillisecondArray::from(times)),
        'd' => Arc::new(Date32Array::from(int32)),
        'h' => Arc::new(Time64MicrosecondArray::from(vec![i64::MIN, 0, 86_399_999_999, i64::MAX])),
        'v' => Arc::new(IntervalMonthDayNanoArray::from_iter_values(intervals.map(interval))),
        _ => unreachable!("no type has the letter {kind}"),
    }
}

const ALL_KINDS: &str = "ijufmpsxntzycdhv";

/// Every way to pick one item of each list.
fn product<T: Clone>(lists: impl Iterator<Item = Vec<T>>) -> Vec<Vec<T>> {
    lists.fold(vec![Vec::new()], |picks, list| {
        picks
            .iter()
            .flat_map(|pick| list.iter().map(|item| [&pick[..], std::slice::from_ref(item)].concat()))
            .collect()
    })
}

/// An expression over the columns `a0`, `a1` and so on, planned for operands of some types.
struct Call {
    text: String,
    schema: Schema,
    scalar: ScalarExpr,
    operands: Vec<ArrayRef>,
}

impl Call {
    /// Returns `None` if the planner refuses these types.
    fn plan(text: &str, kinds: &[char]) -> Option<Self> {
        let operands: Vec<_> = kinds.iter().map(|&kind| values_of(kind)).collect();
        let field =
            |(at, values): (usize, &ArrayRef)| Field::new(format!("a{at}"), values.data_type().clone(), true);
        let schema = Schema::new(operands.iter().enumerate().map(field).collect::<Vec<_>>());
        let query = tidewater_sql::plan(&format!("SELECT 1 FROM t GROUP BY {text}"), &schema).ok()?.query;
        let scalar = query.keys.first().filter(|_| query.columns.len() == kinds.len())?.scalar.clone();
        Some(Self { text: text.into(), schema, scalar, operands })
    }

    fn rows(&self) -> Vec<Vec<ScalarValue>> {
        let values = |array: &ArrayRef| {
            (0..array.len()).map(|at| ScalarValue::try_from_array(array, at).unwrap()).collect()
        };
        product(self.operands.iter().map(values))
    }

    /// Each bit of `constants` makes an operand a constant. Gives None for an error, and Err for a panic.
    fn evaluate(&self, row: &[ScalarValue], constants: u32) -> Result<Option<ScalarValue>, ()> {
        fn bind(scalar: &ScalarExpr, row: &[ScalarValue], constants: u32) -> ScalarExpr {
            match scalar {
                ScalarExpr::Column(at) if constants >> at & 1 == 1 => {
                    ScalarExpr::Literal(Literal::new(&row[*at]).unwrap())
                }
                ScalarExpr::Apply(operation, operands) => ScalarExpr::Apply(
                    operation.clone(),
                    operands.iter().map(|it| bind(it, row, constants)).collect(),
                ),
                other => other.clone(),
            }
        }
        // Two rows, since some functions take an array of one row for a constant.
        let columns = row.iter().map(|value| value.to_array_of_size(2).unwrap()).collect();
        let batch = RecordBatch::try_new(self.schema.clone().into(), columns).unwrap();
        let evaluate = || {
            budget::reset(budget::SLICE_BYTES);
            let values = compile(&bind(&self.scalar, row, constants), &self.schema)?.evaluate(&batch)?;
            ScalarValue::try_from_array(&values.into_array(2)?, 0)
        };
        catch_unwind(AssertUnwindSafe(evaluate)).map(Result::ok).map_err(drop)
    }

    /// The masks that make no operand a constant, all of them, and all but the first.
    fn constant_masks(&self) -> [u32; 3] {
        [0, !0, !1]
    }
}

fn calls(text: &str, kinds: &[&str]) -> Vec<Call> {
    let kinds = product(kinds.iter().map(|kinds| kinds.chars().collect()));
    kinds.iter().filter_map(|kinds| Call::plan(text, kinds)).collect()
}

fn function_calls() -> Vec<Call> {
    let shapes: [&[&str]; 6] = [
        &[ALL_KINDS],
        &["ijfmpsxtzydh", "ijfmsx"],
        &["ist", "is", "is"],
        &["s", "s", "is", "is"],
        &["s", "s", "i", "i", "s"],
        &["v", "ntzycdh"],
    ];
    let mut all = Vec::new();
    for function in ScalarFunction::all().filter(|function| function.is_lowered()) {
        for kinds in shapes {
            let operands: Vec<_> = (0..kinds.len()).map(|at| format!("a{at}")).collect();
            all.extend(calls(&format!("\"{}\"({})", function.names[0], operands.join(", ")), kinds));
        }
    }
    all
}

fn check_no_panic(calls: Vec<Call>) {
    assert!(!calls.is_empty());
    let mut panics = BTreeMap::<String, Vec<String>>::new();
    for call in &calls {
        for row in call.rows() {
            if let Some(mask) =
                call.constant_masks().into_iter().find(|&mask| call.evaluate(&row, mask).is_err())
            {
                panics
                    .entry(call.text.clone())
                    .or_default()
                    .push(format!("{row:?}, constants {:b}", mask & 7));
            }
        }
    }
    let summary = panics.iter().map(|(text, rows)| {
        format!("{text}, {} times: {} ... {}\n", rows.len(), rows[0], rows[rows.len() - 1])
    });
    assert!(panics.is_empty(), "these calls panic:\n{}", summary.collect::<String>());
}

#[test]
fn no_function_panics() {
    check_no_panic(function_calls());
}

#[test]
fn no_function_of_dates_panics() {
    let mut all = calls("date_bin(a0, a1, a2)", &["v", "ntzych", "nth"]);
    all.extend(calls("regexp_instr(a0, 'a', a1, a2, '', a3)", &["s", "i", "i", "i"]));
    for unit in UNITS {
        all.extend(calls(&format!("date_trunc('{unit}', a0)"), &["ntzycdh"]));
        all.extend(calls(&format!("date_part('{unit}', a0)"), &["ntzycdhv"]));
    }
    check_no_panic(all);
}

#[test]
fn no_operator_or_cast_panics() {
    let mut all = calls("-a0", &[ALL_KINDS]);
    for operator in ["+", "-", "*", "/", "%", "<", "<<", ">>", "&", "||"] {
        all.extend(calls(&format!("a0 {operator} a1"), &[ALL_KINDS, ALL_KINDS]));
    }
    let numbers = ["TINYINT", "BIGINT", "BIGINT UNSIGNED", "FLOAT", "DECIMAL(38, 30)", "DECIMAL(5, 0)"];
    let others = [
        "BOOLEAN",
        "VARCHAR",
        "DATE",
        "TIME",
        "TIMESTAMP",
        "TIMESTAMP(0)",
        "TIMESTAMP(9)",
        "TIMESTAMPTZ",
        "INTERVAL",
    ];
    for to in numbers.into_iter().chain(others) {
        all.extend(calls(&format!("CAST(a0 AS {to})"), &[ALL_KINDS]));
        all.extend(calls(&format!("TRY_CAST(a0 AS {to})"), &[ALL_KINDS]));
    }
    all.extend(calls("a0 AT TIME ZONE '-11:00'", &["ntzycd"]));
    check_no_panic(all);
}

/// A position or a count far beyond the end of a string means the same however far beyond it is.
#[test]
fn huge_positions_in_strings_do_not_wrap() {
    let moderate = |value: &ScalarValue| match value {
        ScalarValue::Int64(Some(number)) => ScalarValue::Int64(Some((*number).clamp(-1000, 1000))),
        other => other.clone(),
    };
    let mut wrong = BTreeMap::new();
    let texts = [
        "left(a0, a1)",
        "right(a0, a1)",
        "substr(a0, a1)",
        "substr_index(a0, ',', a1)",
        "split_part(a0, ',', a1)",
        "lpad(a0, a1)",
        "rpad(a0, a1, 'xy')",
        "repeat(a0, a1)",
        "overlay(a0 PLACING 'x' FROM a1)",
        "regexp_count(a0, 'a', a1)",
        "substr(a0, a1, a2)",
        "overlay(a0 PLACING 'x' FROM a1 FOR a2)",
        "regexp_instr(a0, 'a', a1, a2)",
    ];
    for text in texts {
        let kinds = if text.contains("a2") { &['s', 'i', 'i'][..] } else { &['s', 'i'] };
        let call = Call::plan(text, kinds).expect(text);
        // Two huge numbers can cancel out.
        let is_huge = |value: &&ScalarValue| moderate(value) != **value;
        for row in call.rows().iter().filter(|row| row.iter().filter(is_huge).count() == 1) {
            let expected = call.evaluate(&row.iter().map(moderate).collect::<Vec<_>>(), 0);
            for mask in call.constant_masks() {
                let found = call.evaluate(row, mask);
                if found != Ok(None) && found != expected {
                    wrong
                        .entry(call.text.clone())
                        .or_insert(format!("{row:?} gives {found:?}, not {expected:?}"));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
