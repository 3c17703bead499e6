//! Compares every function, operator and cast that takes a pattern or parses text with its reference engine, on generated
//! patterns and texts. Each must give the engine's value, and fail where the engine fails.
//!
//! `TIDEWATER_CASES=20` runs more seeds, each of over 100,000 cases, and `TIDEWATER_SEED=n` starts at another.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::process::Command;
use std::{env, thread};

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::ipc::reader::FileReader;
use arrow::util::display::array_value_to_string;
use tidewater_expr::relation::Relation;
use tidewater_expr::{AggregateQuery, RowEvaluator};
use tidewater_sql::{PLANNING_STACK_BYTES, PlanningCatalog, StatementPlan, TableInfo};
use tidewater_types::{ByteCount, Failure};

/// Parts of the messages for what an engine answers, and docs/reference/functions.md lists as refused.
const LISTED_REFUSALS: [&str; 14] = [
    "is too large",
    "has an unclosed quote",
    "which is not supported",
    "is not supported for the line ends",
    "in Spark and",
    "in Spark but",
    "in Spark: write",
    "in DuckDB: write",
    "is ambiguous",
    "nothing to repeat",
    "months are MM",
    "has only part of a time of day",
    "gives the date in several ways",
    "has no field",
];
/// A function that refused everything would otherwise pass.
const MAX_REFUSED_SHARE: f64 = 0.4;
const SHOWN_MISMATCHES: usize = 8;

#[test]
fn functions_agree_with_duckdb() {
    compare_with("DuckDB", "venv");
}

#[test]
fn functions_agree_with_spark() {
    compare_with("Spark", "spark-4.1-venv");
}

fn compare_with(engine: &str, environment: &str) {
    let cases = ask(engine, environment);
    let planner = thread::Builder::new().stack_size(PLANNING_STACK_BYTES).spawn(move || tally(&cases));
    let mut is_right = true;
    for (form, Tally { values, failures, refusals, mismatches }) in planner.unwrap().join().unwrap() {
        println!(
            "{form}: {values} values, {failures} failures, {refusals} refusals, {} mismatches",
            mismatches.len()
        );
        mismatches.iter().take(SHOWN_MISMATCHES).for_each(|mismatch| println!("    {mismatch}"));
        is_right &=
            mismatches.is_empty() && (refusals as f64) < MAX_REFUSED_SHARE * (values + refusals) as f64;
    }
    assert!(is_right, "some functions differ from {engine}, or refuse too much: see above");
}

/// `ask.py` describes the columns.
fn ask(engine: &str, environment: &str) -> RecordBatch {
    let chosen = |name, otherwise: &str| env::var(name).unwrap_or(otherwise.into());
    let package = Path::new(env!("CARGO_MANIFEST_DIR"));
    let python = package.join(format!("../../../target/{environment}/bin/python"));
    assert!(python.exists(), "this test needs {engine}: run `cargo xtask setup`");
    let scratch = tempfile::tempdir().unwrap();
    let status = Command::new(&python)
        .current_dir(&scratch)
        .env("PYSPARK_PYTHON", &python)
        .env_remove("SPARK_HOME")
        .arg("-B")
        .arg(package.join("tests/references/ask.py"))
        .args([engine, &chosen("TIDEWATER_SEED", "0"), &chosen("TIDEWATER_CASES", "1")])
        .status();
    assert!(status.unwrap().success());
    let file = File::open(scratch.path().join("cases.arrow")).unwrap();
    FileReader::try_new(file, None).unwrap().next().unwrap().unwrap()
}

#[derive(Default)]
struct Tally {
    values: usize,
    failures: usize,
    refusals: usize,
    mismatches: Vec<String>,
}

fn tally(cases: &RecordBatch) -> BTreeMap<String, Tally> {
    let mut tallies = BTreeMap::<String, Tally>::new();
    let mut plans = BTreeMap::new();
    for case in (0..cases.num_rows()).map(|row| cases.slice(row, 1)) {
        let text = |column: &str| case[column].as_string::<i32>().value(0).to_owned();
        let query =
            plans.entry((text("sql"), text("zone"))).or_insert_with_key(|(sql, zone)| plan(sql, zone, cases));
        let found = query.as_ref().map_err(Failure::clone).and_then(|query| evaluate(query, &case));
        let expected = case["answer"].is_valid(0).then(|| text("answer"));
        let may_fail = |failure: &Failure| {
            case["may_fail"].as_boolean().value(0)
                || LISTED_REFUSALS.iter().any(|it| failure.message.contains(it))
        };
        let tally = tallies.entry(text("form")).or_default();
        match (found, expected) {
            (Ok(found), Some(expected)) if found == expected => tally.values += 1,
            (Err(_), None) => tally.failures += 1,
            (Err(failure), _) if may_fail(&failure) => tally.refusals += 1,
            (found, expected) => {
                let found = found.map_err(|failure| failure.message);
                tally.mismatches.push(format!(
                    "{} in {}: {found:?}, not {expected:?}",
                    text("shown"),
                    text("zone")
                ));
            }
        }
    }
    tallies.values_mut().for_each(|tally| tally.mismatches.sort_by_key(String::len));
    tallies
}

fn plan(expression: &str, zone: &str, table: &RecordBatch) -> Result<AggregateQuery, Failure> {
    let table = TableInfo {
        name: "cases".into(),
        schema: table.schema(),
        size: ByteCount(0),
        rows: None,
        char_columns: Vec::new(),
        refused_columns: Vec::new(),
        guarding_columns: Vec::new(),
        spellings: Default::default(),
    };
    let catalog =
        PlanningCatalog { tables: vec![table], time_zone: Some(zone.into()), ..PlanningCatalog::default() };
    let plan = StatementPlan::new(&format!("SELECT max({expression}) FROM cases"), catalog)?;
    let Relation::Aggregate { query, .. } = &plan.plan().nodes[1].relation else { panic!("{}", plan.plan()) };
    Ok((**query).clone())
}

fn evaluate(query: &AggregateQuery, case: &RecordBatch) -> Result<String, Failure> {
    let columns = query.columns();
    let positions =
        Vec::from_iter(columns.fields().iter().map(|it| case.schema().index_of(it.name()).unwrap()));
    let value = RowEvaluator::new(query)?.evaluate(&case.project(&positions).unwrap())?.arguments.remove(0);
    Ok(if value.is_null(0) { "NULL".into() } else { array_value_to_string(&value, 0).unwrap() })
}
