"""Compares the cases in `scalar_cases` with DuckDB and Spark. It runs in a scratch folder, beside a cluster."""

import datetime
import math
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path

import duckdb
import harness
import pyarrow as pa
import pyarrow.parquet as pq

import nested_cases
import scalar_cases as cases

os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
from pyspark.sql import SparkSession

ROWS = """
SELECT id, n::BIGINT AS n, m::BIGINT AS m, small::INT AS small, big::BIGINT AS big, price::DECIMAL(9, 2) AS price,
    x::DOUBLE AS x, single::FLOAT AS single, s, digits, d::DATE AS d, ts::TIMESTAMP AS ts,
    TIMESTAMP '2024-03-01 00:00:00' AS start, loose, pattern
FROM (VALUES
    (1, 7, 2, 3, 9007199254740993, '2.50', '2.675', '2.675', 'hello', '007', '2024-03-03', '2024-03-05 01:02:03',
        '2024-3-5', 'yyyy'),
    (2, -7, -3, -2, -9007199254740995, '-2.75', '-2.5', '0.1', ' héllo wORLD-x ', '10', '2024-01-31',
        '2024-03-01 13:45:59.5', ' 2024-03-05 ', 'MM/dd'),
    (3, 1250, 1, 5, 10, '100.05', '1.005', '-1.5', 'a,b,٣', ' 9 ', '2021-01-01', '1969-12-31 23:59:58.00012',
        '2024-03-05 1:02:03', 'd'),
    (4, 15, -8, 1, 0, '0.01', '1234.25', '3', '', '-1', '2000-02-29', '2024-11-03 12:00:00', '2024-03-05T23:00:00', 'y'),
    (5, NULL, 4, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
) AS rows(id, n, m, small, big, price, x, single, s, digits, d, ts, loose, pattern)
"""
SEEN = "TIMESTAMPTZ '2024-03-10 04:30:00+00' + to_hours(CAST(id // 2 + id % 2 * 5712 AS BIGINT))"
SPARK_SETTINGS = {
    "spark.sql.session.timeZone": "UTC",
    "spark.local.dir": "spark",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC",
}
# Libraries of mathematical functions differ in the last bit or two.
FLOAT_TOLERANCE = 1e-14
FUNCTIONS_SOURCE = Path(__file__).parents[4] / "query/sql/src/functions/registry.rs"


def plain(value):
    """Engines may differ in a result's type, such as a date or its midnight, but not in its value."""
    if isinstance(value, pa.MonthDayNano):
        return datetime.timedelta(days=30 * value.months + value.days, microseconds=value.nanoseconds // 1000)
    if isinstance(value, datetime.datetime):
        return value.astimezone(datetime.UTC).replace(tzinfo=None) if value.tzinfo else value
    if isinstance(value, datetime.date):
        return datetime.datetime.combine(value, datetime.time())
    return value


def is_same(ours, theirs):
    if isinstance(ours, float) and isinstance(theirs, (float, Decimal)):
        return math.isclose(ours, theirs, rel_tol=FLOAT_TOLERANCE)
    return ours == theirs


def values(table):
    return [plain(value) for value in table.sort_by("id")["v"].to_pylist()]


def select(expression):
    if expression in cases.listed(cases.SPARK_AGGREGATES):
        return f"SELECT id % 2 AS id, {expression} AS v FROM t GROUP BY 1"
    return f"SELECT DISTINCT id, {expression} AS v FROM t"


def run(expression, *flags):
    """Returns the values, or else the exit code and the message."""
    with tempfile.TemporaryDirectory(dir=".") as folder:
        command = [harness.BINARY, "run", select(expression), "--table", "t=t.parquet", "--output", folder, *flags]
        done = subprocess.run(command, capture_output=True, text=True, timeout=harness.HANG_TIMEOUT_S)
        return values(pq.read_table(folder)) if done.returncode == 0 else (done.returncode, done.stderr)


def untested_functions(expressions):
    declared = re.findall(r"(?:spark|duckdb)\(&\[(.*?)\]\)", FUNCTIONS_SOURCE.read_text(), re.DOTALL)
    assert len(declared) > 100
    nested = [nested_cases.SPARK_EXPRESSIONS, nested_cases.SPARK_STATEMENTS, nested_cases.DUCKDB_EXPRESSIONS, nested_cases.DUCKDB_STATEMENTS]
    compared = " ".join([*expressions, *nested, *(ours for ours, _ in nested_cases.EQUIVALENTS)])
    called = set(re.findall(r"\w+(?=\()|current_\w+", re.sub(r"'[^']*'", "", compared).lower()))
    return [names for names in declared if called.isdisjoint(re.findall(r"\w+", names))]


def main():
    database = duckdb.connect()
    database.execute(f"SET TimeZone = 'UTC'; CREATE TABLE t AS SELECT *, {SEEN} AS seen FROM ({ROWS}); COPY t TO 't.parquet'")
    builder = SparkSession.builder.master("local[1]").config(map=SPARK_SETTINGS)
    spark = builder.getOrCreate()
    spark.read.parquet("t.parquet").cache().createTempView("t")
    engines = {"DuckDB": lambda sql: database.sql(sql).to_arrow_table(), "Spark": lambda sql: spark.sql(sql).toArrow()}

    both = cases.listed(cases.SPARK_AND_DUCKDB)
    comparisons = [(case, "DuckDB", case) for case in both + cases.listed(cases.DUCKDB)]
    comparisons += [(case, "Spark", case) for case in both + cases.listed(cases.SPARK) + cases.listed(cases.SPARK_AGGREGATES)]
    comparisons += [(case, "DuckDB", equivalent) for case, equivalent in cases.DUCKDB_EQUIVALENTS]
    expressions = sorted({case for case, _, _ in comparisons} | set(cases.REFUSED))
    with ThreadPoolExecutor(2) as pool:
        outcomes = dict(zip(expressions, pool.map(run, expressions)))

    mismatches = [f"{name} has no case" for name in untested_functions(expressions)]
    for case, engine, equivalent in comparisons:
        ours = outcomes[case]
        try:
            theirs = values(engines[engine](select(equivalent).replace("DISTINCT id,", "id,")))
        except Exception as error:
            mismatches.append(f"{equivalent}\n  {engine} failed: {str(error)[:200]}")
            continue
        if not isinstance(ours, list) or len(ours) != len(theirs) or not all(map(is_same, ours, theirs)):
            mismatches.append(f"{case}\n  Tidewater: {ours}\n  {engine}: {theirs}")
    spark.conf.set("spark.sql.session.timeZone", cases.ZONE)
    for case in cases.listed(cases.SPARK_IN_ZONE):
        ours, theirs = run(case, "--time-zone", cases.ZONE), values(engines["Spark"](select(case)))
        if ours != theirs:
            mismatches.append(f"{case}, in {cases.ZONE}\n  Tidewater: {ours}\n  Spark: {theirs}")
    for case, words in cases.REFUSED.items():
        outcome = outcomes[case]
        if isinstance(outcome, list) or outcome[0] != 2 or words not in outcome[1]:
            mismatches.append(f"{case} must be refused with '{words}'\n  Tidewater: {outcome}")
    print("\n".join(mismatches + [f"{len(expressions)} expressions, {len(mismatches)} mismatches"]))
    return bool(mismatches)


sys.exit(main())
