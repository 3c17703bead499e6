//! Evaluates random expressions over random rows, and expects the values and failures of Spark 4.1 in ANSI
//! mode. In the Spark dialect it also expects Spark's types, and odd seeds have ANSI mode off.
//!
//! `TIDEWATER_CASES=50` runs more seeds, each of several hundred expressions, and `TIDEWATER_SEED=n` starts at
//! another. `TIDEWATER_SPARK_ANSWERS=DIR` keeps Spark's answers there, and uses them again if they exist.

use std::env;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, UInt32Array};
use arrow::compute::{cast, concat, take_record_batch};
use arrow::datatypes::{DataType, Field, Float64Type, TimeUnit};
use arrow::ipc::reader::FileReader;
use arrow::util::display::array_value_to_string;
use tidewater_expr::{AggregateQuery, GroupEvaluator, RowEvaluator};
use tidewater_sql::{SparkSession, sql_type_name};
use tidewater_types::Failure;

/// Libraries of mathematical functions differ in the last bit or two.
const FLOAT_TOLERANCE: f64 = 1e-14;

/// Parts of the messages for what Spark answers, and docs/reference/spark-differences.md lists as refused.
const LISTED_REFUSALS: [&str; 10] = [
    "xxhash64 of a decimal with over 18 digits",
    "JSON of a decimal with over six places",
    "abs cannot take the arguments",
    "Unsupported CAST from Duration",
    "Unsupported CAST from Interval",
    "a duration has no standard text",
    "cannot be cast to a number",
    "signum cannot take the arguments",
    "to_date takes no number",
    "Unsupported CAST from Boolean to",
];

/// Parts of the messages for an overflow, which stays an error with ANSI mode off.
const OVERFLOWS: [&str; 5] =
    ["verflow", "out of range", "Can't cast value", "to store in a Decimal", "Cannot cast to"];

#[derive(Clone, Copy, PartialEq)]
enum Dialect {
    Default,
    Spark { is_ansi: bool },
}

#[test]
fn expressions_give_what_spark_gives() {
    compare_with_spark(4, |_| Dialect::Default);
}

#[test]
fn expressions_of_the_spark_dialect_give_what_spark_gives() {
    compare_with_spark(2, |seed| Dialect::Spark { is_ansi: seed % 2 == 0 });
}

fn compare_with_spark(cases: u64, dialect_of: fn(u64) -> Dialect) {
    let chosen = |name, otherwise: u64| env::var(name).map_or(otherwise, |it| it.parse().unwrap());
    let first_seed = chosen("TIDEWATER_SEED", 0);
    let seeds = first_seed..first_seed + chosen("TIDEWATER_CASES", cases);
    let scratch = tempfile::tempdir().unwrap();
    let folder = env::var_os("TIDEWATER_SPARK_ANSWERS").map_or(scratch.path().into(), PathBuf::from);
    let kind = if dialect_of(0) == Dialect::Default { "default" } else { "dialect" };
    let folder = folder.join(kind);
    std::fs::create_dir_all(&folder).unwrap();
    if !folder.join(format!("{}.answers", seeds.end - 1)).exists() {
        query_spark(&folder, first_seed, seeds.end - first_seed, kind);
    }
    let mut mismatches = Vec::new();
    let mut expressions = 0;
    for seed in seeds {
        let table = read(&folder.join(format!("{seed}.table")));
        let answers = read(&folder.join(format!("{seed}.answers")));
        expressions += answers.num_columns();
        for (field, expected) in answers.schema().fields().iter().zip(answers.columns()) {
            if let Err(mismatch) = check(&table, field, expected, dialect_of(seed)) {
                mismatches.push(format!("seed {seed}: {}: {mismatch}", field.name()));
            }
        }
    }
    println!("{}\n{expressions} expressions", mismatches.join("\n"));
    assert!(mismatches.is_empty(), "{} expressions differ from Spark: see above", mismatches.len());
}

fn query_spark(folder: &Path, first_seed: u64, seeds: u64, kind: &str) {
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let python = package.join("../../../target/spark-4.1-venv/bin/python");
    assert!(python.exists(), "this test needs Spark 4.1: run `cargo xtask setup`");
    let status = Command::new(&python)
        .env("PYSPARK_PYTHON", &python)
        .env_remove("SPARK_HOME")
        .arg("-B")
        .args([&package.join("tests/spark/ask_spark.py"), folder])
        .args([first_seed.to_string(), seeds.to_string(), kind.into()])
        .status();
    assert!(status.unwrap().success());
}

fn read(path: &Path) -> RecordBatch {
    FileReader::try_new(File::open(path).unwrap(), None).unwrap().next().unwrap().unwrap()
}

/// Checks each row by itself, and then all the rows that have a value together.
fn check(table: &RecordBatch, field: &Field, expected: &ArrayRef, dialect: Dialect) -> Result<(), String> {
    let mut sql = Ok(format!("SELECT DISTINCT {} FROM t", field.name()));
    if let Dialect::Spark { is_ansi } = dialect {
        let session = SparkSession::new(&[("spark.sql.ansi.enabled".into(), is_ansi.to_string())]).unwrap();
        sql = sql.and_then(|sql| session.translate_alone(&sql));
    }
    let query = match sql.and_then(|sql| tidewater_sql::plan(&sql, &table.schema())) {
        Ok(statement) => statement.query,
        Err(refusal) if LISTED_REFUSALS.iter().any(|words| refusal.message.contains(words)) => {
            return Ok(());
        }
        Err(refusal) => return Err(format!("refused: {}", refusal.message)),
    };
    let columns = query.columns();
    let positions = columns.fields().iter().map(|field| table.schema().index_of(field.name()).unwrap());
    let input = table.project(&positions.collect::<Vec<_>>()).unwrap();
    let mismatch = |row: usize, ours: String, spark: String| {
        let values = input.columns().iter().map(|column| format!("{:?}", text(column, row)));
        format!("for [{}], Tidewater gives {ours}, and Spark {spark}", values.collect::<Vec<_>>().join(", "))
    };
    let demands = field.metadata()["demands"].as_bytes();
    let compare = |found: &ArrayRef, at: usize, row: usize| {
        let tolerance = (demands[row] == b'a').then_some(FLOAT_TOLERANCE);
        let [ours, spark] = [found, expected].map(|it| sql_type_name(it.data_type()));
        if dialect != Dialect::Default && ours != spark {
            return Err(format!("Tidewater gives the type {ours}, and Spark {spark}"));
        }
        match is_same(&found.slice(at, 1), &expected.slice(row, 1), tolerance) {
            true => Ok(()),
            false => Err(mismatch(row, describe(found, at), describe(expected, row))),
        }
    };
    let mut with_values = Vec::new();
    for (row, demand) in demands.iter().enumerate() {
        match (demand, evaluate(&query, &input, &[row as u32])) {
            (b'-', _) | (b'f' | b'n', Err(_)) => {}
            (b'f', Ok(found)) if dialect == Dialect::Default && is_beyond(&found, expected.data_type()) => {}
            (_, Err(failure))
                if dialect == (Dialect::Spark { is_ansi: false })
                    && OVERFLOWS.iter().any(|it| failure.message.contains(it)) => {}
            (_, Err(failure))
                if dialect == Dialect::Default
                    && failure.message.contains("no common type that holds this value")
                    && has_rounded(&expected.slice(row, 1), field.name(), &input.slice(row, 1)) => {}
            (b'f', Ok(found)) => return Err(mismatch(row, describe(&found, 0), "fails".into())),
            (_, Err(failure)) => {
                return Err(mismatch(row, format!("'{}'", failure.message), describe(expected, row)));
            }
            (_, Ok(found)) => {
                compare(&found, 0, row)?;
                with_values.extend((*demand != b'n').then_some(row as u32));
            }
        }
    }
    let found =
        evaluate(&query, &input, &with_values).map_err(|failure| format!("together: {}", failure.message))?;
    with_values.iter().enumerate().try_for_each(|(at, &row)| compare(&found, at, row as usize))
}

/// Evaluates the query as if each row were a group.
fn evaluate(query: &AggregateQuery, input: &RecordBatch, rows: &[u32]) -> Result<ArrayRef, Failure> {
    let batch = match input.num_columns() {
        0 => input.slice(0, rows.len()),
        _ => take_record_batch(input, &UInt32Array::from(rows.to_vec())).unwrap(),
    };
    let rows = RowEvaluator::new(query)?.evaluate(&batch)?;
    let groups = GroupEvaluator::new(query)?;
    let slices = groups.slices(0, rows.count, rows.keys, Vec::new()).collect::<Result<Vec<_>, _>>()?;
    Ok(concat(&slices.iter().map(|slice| &**slice.rows.column(0)).collect::<Vec<_>>()).unwrap())
}

/// Whether Spark's answer is one of the expression's literals or columns, without some of that number's digits.
fn has_rounded(spark: &ArrayRef, expression: &str, row: &RecordBatch) -> bool {
    let DataType::Decimal128(_, scale) = *spark.data_type() else { return false };
    let literals = expression.split([' ', ',', '(', ')']).map(String::from);
    let columns = row.columns().iter().filter(|it| it.data_type().is_decimal()).map(|it| text(it, 0));
    let is_longer = |number: &String| {
        number.split_once('.').is_some_and(|(_, places)| places.trim_end_matches('0').len() > scale as usize)
    };
    let longer = StringArray::from_iter_values(literals.chain(columns).filter(is_longer));
    let rounded = cast(&longer, spark.data_type()).unwrap();
    spark.is_valid(0) && (0..rounded.len()).any(|at| text(&rounded, at) == text(spark, 0))
}

/// Whether Spark overflowed where Tidewater stores the value in a wider type.
fn is_beyond(found: &ArrayRef, spark_type: &DataType) -> bool {
    let is_exact = |it: &DataType| it.is_integer() || it.is_decimal();
    is_exact(found.data_type()) && found.is_valid(0) && cast(found, spark_type).is_ok_and(|it| it.is_null(0))
}

/// Integers and decimals may differ in precision, but not in scale. Times may differ in unit and zone.
fn is_same(ours: &ArrayRef, spark: &ArrayRef, tolerance: Option<f64>) -> bool {
    use DataType::*;
    if ours.is_null(0) || spark.is_null(0) {
        return ours.is_null(0) && spark.is_null(0);
    }
    let ticks = |times: &ArrayRef, unit: DataType| cast(&cast(times, &unit).unwrap(), &Int64).unwrap();
    let is_exact = |it: &DataType| it.is_integer() || it.is_decimal();
    match (ours.data_type(), spark.data_type(), tolerance) {
        (Float64, Float64, Some(tolerance)) if text(ours, 0) != text(spark, 0) => {
            let [ours, spark] = [ours, spark].map(|it| it.as_primitive::<Float64Type>().value(0));
            (ours - spark).abs() <= tolerance * spark.abs()
        }
        (Timestamp(_, zone), Timestamp(..), _) => {
            *ticks(ours, Timestamp(TimeUnit::Microsecond, zone.clone())) == *cast(spark, &Int64).unwrap()
        }
        (Duration(_), Duration(_), _) => {
            *ticks(ours, spark.data_type().clone()) == *cast(spark, &Int64).unwrap()
        }
        (left, right, _) if left.is_nested() => right.is_nested() && text(ours, 0) == text(spark, 0),
        (left, right, _) => {
            (left == right || is_exact(left) && is_exact(right)) && text(ours, 0) == text(spark, 0)
        }
    }
}

fn text(values: &ArrayRef, row: usize) -> String {
    match values.is_null(row) {
        true => "NULL".into(),
        false => array_value_to_string(values, row)
            .unwrap_or_else(|_| format!("{:?}", values.slice(row, 1).to_data().buffers())),
    }
}

fn describe(values: &ArrayRef, row: usize) -> String {
    format!("{:?} ({})", text(values, row), values.data_type())
}

#[test]
fn every_function_of_the_spark_dialect_is_compared_with_spark_and_is_in_the_manual() {
    let compared = [
        include_str!("expressions.py"),
        include_str!("dialect_forms.py"),
        include_str!("../../../../programs/cli/tests/storage/spark_dialect.py"),
    ]
    .concat();
    let is_called = |name: &str| {
        let starts_word =
            |(at, _): (usize, &str)| !compared[..at].ends_with(|it: char| it.is_alphanumeric() || it == '_');
        compared.match_indices(&format!("{name}(")).any(starts_word)
    };
    let names = tidewater_sql::spark_function_names();
    assert_eq!(Vec::from_iter(names.iter().filter(|it| !is_called(it))), [&""; 0]);
    let list = names.join(" ");
    let manual = include_str!("../../../../../docs/guide/spark-sql.md").replace('\n', " ");
    assert!(manual.contains(&format!("```text {list} ```")), "docs/guide/spark-sql.md should have:\n{list}");
}
