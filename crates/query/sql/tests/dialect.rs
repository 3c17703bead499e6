//! Planning and the two evaluators, without an engine between them.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int32Type};
use arrow::util::display::{ArrayFormatter, FormatOptions};
use tidewater_expr::{AggregateQuery, EvaluatedRows, GroupEvaluator, RowEvaluator};
use tidewater_sql::{ExplainMode, summarize};
use tidewater_types::{Failure, FailureKind};

fn table() -> RecordBatch {
    let decimals = |values: Vec<i128>, precision, scale| {
        Arc::new(Decimal128Array::from(values).with_precision_and_scale(precision, scale).unwrap())
    };
    let columns: [(&str, ArrayRef); 10] = [
        ("i", Arc::new(Int64Array::from(vec![Some(0), Some(7), None]))),
        ("low", Arc::new(Int32Array::from(vec![i32::MIN, 1, 2]))),
        ("u", Arc::new(UInt64Array::from(vec![0, 1, u64::MAX]))),
        ("f", Arc::new(Float64Array::from(vec![-0.0, -f64::NAN, 1e300]))),
        ("charge", decimals(vec![150, -25, 0], 12, 2)),
        ("wide", decimals(vec![6 * 10i128.pow(37), 1, 2], 38, 0)),
        ("Depot", Arc::new(StringArray::from(vec![Some("12"), Some("hub"), None]))),
        ("b", Arc::new(BooleanArray::from(vec![Some(true), Some(false), None]))),
        ("d", Arc::new(Date32Array::from(vec![0, 365, 20_000]))),
        ("at", Arc::new(TimestampMicrosecondArray::from(vec![0, 3_600_000_001, 1 << 54]))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

/// Plans a query and passes it through serialization, as a worker would receive it.
fn plan(sql: &str) -> Result<AggregateQuery, Failure> {
    let query = tidewater_sql::plan(sql, &table().schema())?.query;
    let received: AggregateQuery = postcard::from_bytes(&postcard::to_stdvec(&query).unwrap()).unwrap();
    assert_eq!(received, query);
    Ok(received)
}

fn rows(sql: &str) -> Result<EvaluatedRows, Failure> {
    let (query, table) = (plan(sql)?, table());
    let columns = query.columns();
    let positions: Vec<_> =
        columns.fields().iter().map(|field| table.schema().index_of(field.name()).unwrap()).collect();
    let rows = RowEvaluator::new(&query)?.evaluate(&table.project(&positions).unwrap())?;
    for (field, array) in
        query.keys().iter().zip(&rows.keys).chain(query.arguments().iter().zip(&rows.arguments))
    {
        assert_eq!((field.data_type(), rows.count), (array.data_type(), array.len()), "{sql}");
    }
    Ok(rows)
}

fn show(array: &dyn Array) -> String {
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new().with_null("NULL")).unwrap();
    (0..array.len()).map(|row| formatter.value(row).to_string()).collect::<Vec<_>>().join(" ")
}

/// Checks every case before it fails, and lists those that are wrong.
fn check(cases: &[(&str, &str)], is_right: impl Fn(&str, &str) -> bool, outcome: impl Fn(&str) -> String) {
    let wrong = cases.iter().filter_map(|(case, expected)| {
        let found = outcome(case);
        (!is_right(&found, expected)).then(|| format!("\n{case}\n  expected {expected}\n  found    {found}"))
    });
    let wrong: String = wrong.collect();
    assert!(wrong.is_empty(), "{wrong}");
}

fn check_failures(kind: FailureKind, cases: &[(&str, &str)]) {
    check(
        cases,
        |found, part| found.contains(part),
        |sql| match rows(sql) {
            Err(failure) if failure.kind == kind => failure.message,
            other => format!("another outcome: {:?}", other.err().map(|failure| failure.kind)),
        },
    );
}

const SCALARS: &[(&str, &str)] = &[
    ("i * 2 + 1", "1 15 NULL"),
    ("i / 2", "0.0 3.5 NULL"),
    ("i // 2", "0 3 NULL"),
    ("u // 2", "0 0 9223372036854775807"),
    ("wide // -7", "-8571428571428571428571428571428571428 0 0"),
    ("-i % 4", "0 -3 NULL"),
    ("u + 1", "1 2 18446744073709551616"),
    ("u > i", "false false NULL"),
    ("-charge", "-1.50 0.25 0.00"),
    ("charge * 1.1", "1.650 -0.275 0.000"),
    ("charge * 1e0", "1.5 -0.25 0.0"),
    ("round(charge, 1)", "1.5 -0.3 0.0"),
    ("floor(charge)", "1 -1 0"),
    ("wide IN (1, 2.5)", "false true false"),
    ("i > 0.5", "false true NULL"),
    ("-f", "0.0 NaN -1e300"),
    ("f * 0.5", "-0.0 NaN 5e299"),
    ("power(f, 0.5)", "0.0 NaN 1e150"),
    ("atan2(f, 0.5) < 2", "true false true"),
    ("nanvl(f, 0.5)", "-0.0 0.5 1e300"),
    ("CASE f WHEN 0.0 THEN 1 END", "1 NULL NULL"),
    ("f = 0", "true false false"),
    ("f > 1.5", "false true true"),
    ("f > charge", "false true true"),
    ("f BETWEEN -0.5 AND 0", "true false false"),
    ("f IN (0.0, 1.5)", "true false false"),
    ("coalesce(f, 0.5)", "-0.0 NaN 1e300"),
    ("CASE WHEN b THEN 0.5 ELSE f END", "0.5 NaN 1e300"),
    ("greatest(f, 1.5)", "1.5 NaN 1e300"),
    ("nullif(f, 0)", "NULL NaN 1e300"),
    ("i NOT IN (7, NULL)", "NULL false NULL"),
    ("i NOT BETWEEN 1 AND 9", "true false NULL"),
    ("i = NULL", "NULL NULL NULL"),
    ("NULL", "NULL NULL NULL"),
    ("b IS NOT TRUE", "false true true"),
    ("NOT b OR i IS NULL", "false true true"),
    ("CASE i WHEN 0 THEN 'none' WHEN 7 THEN depot END", "none hub NULL"),
    ("CASE WHEN i <> 0 THEN 14 // i ELSE -1 END", "-1 2 -1"),
    ("CASE WHEN i > 9 THEN 1 / 0 END", "NULL NULL NULL"),
    ("ifnull(i, low)", "0 7 2"),
    ("TRY_CAST(DEPOT AS INT)", "12 NULL NULL"),
    ("upper(t.depot) || '!'", "12! HUB! NULL"),
    ("substring(depot FROM 2)", "2 ub NULL"),
    ("substr(depot, 1, 1) = 'h'", "false true NULL"),
    ("substr(depot, 1, 1) IN ('h', 'x')", "false true NULL"),
    ("lpad(depot, 4, repeat('0', 2))", "0012 0hub NULL"),
    ("repeat(depot, i // 3)", " hubhub NULL"),
    ("length(rpad(depot, 500000))", "500000 500000 NULL"),
    ("length(trim(depot))", "2 3 NULL"),
    ("position('u' IN depot)", "0 2 NULL"),
    ("concat(depot, i)", "120 hub7 "),
    ("depot NOT ILIKE 'H%'", "true false NULL"),
    ("depot ~ '^[0-9]+$'", "true false NULL"),
    ("regexp_matches(depot, 'u')", "false true NULL"),
    ("coalesce(depot::BLOB, NULL)", "3132 687562 NULL"),
    ("year(d)", "1970 1971 2024"),
    ("d + 1", "1970-01-02 1971-01-02 2024-10-05"),
    ("d - DATE '1970-01-02'", "-1 364 19999"),
    ("d >= '1971-01-01'", "false true true"),
    ("EXTRACT(hour FROM at)", "0 1 23"),
    ("at::DATE", "1970-01-01 1970-01-01 2540-11-07"),
    ("at > TIMESTAMP '1970-01-01 01:00:00'", "false true true"),
    ("at > '1970-01-01 01:00:00'", "false true true"),
    ("at > DATE '1971-01-01'", "false false true"),
    ("at > now()", "false false true"),
    ("at + INTERVAL '1 day' > current_date", "false false true"),
    ("date_trunc('month', d)::DATE", "1970-01-01 1971-01-01 2024-10-01"),
];

#[test]
fn scalars() {
    check(
        SCALARS,
        |found, expected| found == expected,
        |scalar| {
            rows(&format!("SELECT DISTINCT {scalar} FROM t"))
                .map_or_else(|failure| failure.message, |rows| show(&rows.keys[0]))
        },
    );
}

#[test]
fn nothing_wraps() {
    check_failures(
        FailureKind::Data,
        &[
            ("SELECT sum(i + 9223372036854775807) FROM t", "i + 9223372036854775807: Arithmetic overflow"),
            ("SELECT sum(low * low) FROM t", "low * low: Arithmetic overflow"),
            ("SELECT sum(-low) FROM t", "overflow"),
            ("SELECT sum(abs(low)) FROM t", "overflow"),
            ("SELECT sum(wide + wide) FROM t", "wide + wide: Arithmetic overflow"),
            ("SELECT sum(u::BIGINT) FROM t", "18446744073709551615"),
            ("SELECT sum(f::INT) FROM t", "Cast error"),
            ("SELECT count(*) FROM t WHERE depot::INT > 1", "WHERE CAST(Depot AS Int32) > 1: Cast error"),
            ("SELECT count(*) FROM t GROUP BY 7 / i", "7 / i: Divide by zero"),
            ("SELECT count(*) FROM t GROUP BY 7 / charge", "Divide by zero"),
            ("SELECT count(*) FROM t GROUP BY 7 // i", "Divide by zero"),
            ("SELECT sum((i * 0 - 9223372036854775807 - 1) // -1) FROM t", "overflow"),
            ("SELECT max(date_format(d, depot)) FROM t", "date pattern 'hub'"),
        ],
    );
}

#[test]
fn a_value_that_cannot_fit_is_never_made() {
    let cases = [
        "repeat(depot, 9223372036854775807)",
        "repeat('a', 1000000000000)",
        "lpad(depot, i * 100000000)",
        "replace(rpad(depot, 100000, 'a'), 'a', repeat('b', 100000))",
        "regexp_replace(rpad(depot, 100000), '', repeat('b', 100000), 'g')",
    ];
    let queries = cases.map(|case| format!("SELECT max(length({case})) FROM t"));
    check_failures(
        FailureKind::Data,
        &queries.each_ref().map(|sql| (&**sql, "too large for the memory cap")),
    );
}

#[test]
fn rows_that_grow_come_in_slices() {
    let depots = StringArray::from_iter_values((0..3000).map(|row| format!("{row:04}")));
    let batch = RecordBatch::try_from_iter([("Depot", Arc::new(depots) as ArrayRef)]).unwrap();
    for (key, length) in [
        ("repeat(depot, 2500)", 10_000),
        ("depot || repeat('a', 9996)", 10_000),
        ("concat_ws(repeat('a', 4994), depot, depot, depot)", 10_000),
        ("CASE WHEN depot <> '' THEN repeat('a', 10000) END", 10_000),
        ("CASE WHEN depot <> '' THEN repeat('a', 10000) ELSE '' END", 10_000),
        ("repeat('a', 10000)", 10_000),
        ("right(rpad(depot, 10000), 3)", 3),
    ] {
        let query = plan(&format!("SELECT DISTINCT {key} FROM t WHERE depot >= '1000'")).unwrap();
        let mut count = 0;
        for rows in RowEvaluator::new(&query).unwrap().slices(&batch).map(Result::unwrap) {
            assert!(rows.count * length <= 1 << 20, "{key}");
            assert!(rows.keys[0].as_string::<i32>().iter().all(|it| it.unwrap().len() == length), "{key}");
            count += rows.count;
        }
        assert_eq!(count, 2000, "{key}");
    }
}

#[test]
fn refusals_explain_the_reason() {
    let deep = format!("SELECT sum(i{}) FROM t", "+1".repeat(100_000));
    let doubling: String = (0..40).map(|n| format!(", a{n} + a{n} AS a{}", n + 1)).collect();
    let from_the_end = format!("SELECT max({}depot{}) FROM t", "substr(".repeat(20), ", -2)".repeat(20));
    let vast = format!("SELECT sum(i) AS a0{doubling} FROM t");
    check_failures(
        FailureKind::Invalid,
        &[
            ("SELEKT 1", "syntax error"),
            ("", "one statement"),
            ("GRANT SELECT ON t TO ann", "GRANT"),
            ("SELECT count(i)", "no FROM"),
            ("SELECT sum(nope) FROM t", "unknown column \"nope\""),
            ("SELECT i, count(*) FROM t", "\"i\" must be in GROUP BY"),
            ("SELECT DISTINCT i FROM t ORDER BY low", "must appear in select list"),
            ("SELECT sum(count(*)) FROM t", "inside another aggregate"),
            ("SELECT count(*) FROM t WHERE sum(i) > 0", "inside WHERE"),
            ("SELECT count(*) FROM t WHERE i", "true or false"),
            ("SELECT count(*) FROM t WHERE random() < 0.5", "volatile"),
            ("SELECT sum(depot) FROM t", "needs a number"),
            ("SELECT sum(*) FROM t", "in place of *"),
            ("SELECT percentile(i, 1.5) FROM t", "from 0 to 1"),
            ("SELECT percentile(i, i) FROM t", "a constant"),
            ("SELECT sum(DISTINCT i, low) FROM t", "one argument"),
            ("SELECT GROUPING(low) FROM t GROUP BY i", "not in GROUP BY"),
            ("SELECT count(*) FROM t GROUP BY 2", "not a position"),
            ("SELECT count(*) FROM t GROUP BY CUBE (i, i, i, i, i, i, i, i, i, i, i, i, i)", "4096"),
            ("SELECT count(*) FROM t LIMIT -1", "LIMIT"),
            (&deep, "deep"),
            (&from_the_end, "too large"),
            (&vast, "too large"),
        ],
    );
}

#[test]
fn the_deepest_expression_allowed_fits_an_ordinary_stack() {
    let found = rows(&format!("SELECT sum(i{}) FROM t", " + 1".repeat(398))).unwrap();
    assert_eq!(show(&found.arguments[0]), "398 405 NULL");
}

#[test]
fn grouping_sets() {
    let cases = [
        ("", "[[]]"),
        ("GROUP BY ()", "[[]]"),
        ("GROUP BY 1, n, low, I", "[[0, 1]]"),
        ("GROUP BY ALL", "[[0]]"),
        ("GROUP BY ROLLUP (1, (low, u))", "[[0, 1, 2], [0], []]"),
        ("GROUP BY i, low WITH ROLLUP", "[[0, 1], [0], []]"),
        ("GROUP BY u, CUBE (i, low)", "[[0, 1, 2], [0, 1], [0, 2], [0]]"),
        ("GROUP BY GROUPING SETS ((i), (low, i), i, (), ())", "[[0], [0, 1], [0], [], []]"),
        ("GROUP BY GROUPING SETS (ROLLUP (i), (low))", "[[0], [], [1]]"),
    ];
    check(
        &cases,
        |found, expected| found == expected,
        |clause| {
            let key = if clause.contains(['i', '1', 'L']) { "i" } else { "1" };
            let query = plan(&format!("SELECT {key} AS n, 'constant', count(*) FROM t {clause}"));
            query.map_or_else(|failure| failure.message, |query| format!("{:?}", query.sets()))
        },
    );
}

#[test]
fn a_filter_keeps_its_argument_from_the_rows_that_it_drops() {
    let found = rows("SELECT sum(14 // i) FILTER (WHERE i <> 0), count(*) FILTER (WHERE b) FROM t").unwrap();
    assert_eq!([show(&found.arguments[0]), show(&found.arguments[1])], ["NULL 2 NULL", "1 NULL NULL"]);
    let nested = "WITH s AS (SELECT 14 // i AS q FROM t WHERE i <> 0) SELECT sum(q) FROM s WHERE q > 1";
    assert_eq!(summarize(nested, &Default::default()).unwrap().tables, ["t"]);
    assert_eq!(show(&rows(nested).unwrap().arguments[0]), "2");
    assert_eq!(rows("SELECT count(*) FROM t WHERE low > 0").unwrap().count, 2);
}

#[test]
fn bare_columns_pass_untouched_in_any_physical_form() {
    let query = plan("SELECT depot, lower(depot), sum(charge), max(charge * 2) FROM t GROUP BY ROLLUP (depot, lower(depot))").unwrap();
    let charge = cast(&table()["charge"], &DataType::Decimal64(12, 2)).unwrap();
    let depot: ArrayRef = Arc::new(DictionaryArray::<Int32Type>::from_iter(["A", "B", "A"]));
    let batch = RecordBatch::try_from_iter([("charge", charge.clone()), ("Depot", depot.clone())]).unwrap();
    let found = RowEvaluator::new(&query).unwrap().evaluate(&batch).unwrap();
    assert!(Arc::ptr_eq(&found.keys[0], &depot) && Arc::ptr_eq(&found.arguments[0], &charge));
    assert_eq!([show(&found.keys[1]), show(&found.arguments[1])], ["a b a", "3.00 -0.50 0.00"]);
}

#[test]
fn results_have_unique_names_and_share_their_aggregates() {
    let sql = "EXPLAIN ANALYZE SELECT depot, DEPOT, count(*), count(1), min(i), min(DISTINCT i) AS depot_1 FROM t GROUP BY 1";
    let statement = tidewater_sql::plan(sql, &table().schema()).unwrap();
    let schema = statement.query.result_schema();
    let names: Vec<_> = schema.fields().iter().map(|field| field.name().as_str()).collect();
    assert_eq!(names, ["Depot", "Depot_1", "count(*)", "count(1)", "min(i)", "depot_1_1"]);
    assert_eq!((statement.explain, statement.query.aggregates().len()), (ExplainMode::Analyze, 2));
}

#[test]
fn options_of_explain_in_parentheses_are_honoured_or_refused() {
    let mode = |options: &str| {
        summarize(&format!("EXPLAIN ({options}) SELECT 1"), &Default::default()).map(|it| it.explain)
    };
    assert_eq!(mode("analyze").unwrap(), ExplainMode::Analyze);
    for options in ["ANALYZE false", "ANALYZE, VERBOSE", "FORMAT JSON", "ANALYSE"] {
        assert_eq!(mode(options).unwrap_err().kind, FailureKind::Invalid, "{options}");
    }
}

#[test]
fn groups_are_filtered_finished_and_given_sort_keys() {
    let sql =
        "SELECT i, depot, GROUPING(i, depot), count(low) AS low FROM t GROUP BY GROUPING SETS (i, depot)
               HAVING low > 1 ORDER BY max(f) DESC LIMIT 1 + 1 OFFSET 3";
    let query = plan(sql).unwrap();
    assert_eq!((query.is_ordered(), query.limit(), query.offset()), (true, Some(2), 3));
    let depots = Arc::new(StringArray::from(vec!["a", "b", "c", "d"]));
    let counts = Arc::new(Int64Array::from(vec![2, 1, 3, 4]));
    let greatest = Arc::new(Float64Array::from(vec![None, None, Some(1.0), Some(-f64::NAN)]));
    let finished = GroupEvaluator::new(&query)
        .unwrap()
        .slices(1, 4, vec![depots], vec![counts, greatest])
        .next()
        .unwrap()
        .unwrap();
    let columns: Vec<_> = finished.rows.columns().iter().map(|column| show(column)).collect();
    assert_eq!(columns, ["NULL NULL NULL", "a c d", "2 2 2", "2 3 4"]);
    let keys = finished.sort_keys.unwrap();
    assert!(keys.value(2) < keys.value(1) && keys.value(1) < keys.value(0));
}
