"""Usage: ask.py ENGINE FIRST_SEED SEEDS

Generates the cases whose reference is that engine, asks it, and writes cases.arrow. That has a row for each case: its
operands, the expression in Tidewater's SQL, the session's zone, and the answer as text, or NULL if the engine fails.
"""

import collections
import logging
import os
import sys
from random import Random

import patterns
import pyarrow as pa
import pyarrow.parquet as pq
import times

OPERANDS = pa.schema(
    [
        *[(name, pa.string()) for name in "spr"],
        *[(name, pa.timestamp("us", "UTC")) for name in "ab"],
        ("t", pa.timestamp("us")),
        ("d", pa.date32()),
    ]
)
SPARK_SETTINGS = {
    "spark.sql.ansi.enabled": "true",
    "spark.sql.datetime.java8API.enabled": "true",
    "spark.sql.alwaysInlineCommonExpr": "true",
    "spark.sql.codegen.factoryMode": "NO_CODEGEN",
    "spark.local.dir": ".",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.log.level": "OFF",
    "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC",
}
# The share of cases in which Tidewater gets the pattern as a constant, and not from a column.
CONSTANT_SHARE = 0.1


def operands_of(cases):
    return pa.Table.from_pylist([case.operands for case in cases], OPERANDS)


def ask_duckdb(groups):
    import duckdb

    database = duckdb.connect(config={"threads": 1})
    for (_, zone), cases in groups.items():
        database.execute(f"SET TimeZone = '{zone}'")
        for case in cases:
            try:
                yield database.execute(f"SELECT coalesce(({case.with_constants(case.reference)})::TEXT, 'NULL')").fetchone()[0]
            except (duckdb.Error, UnicodeError):
                yield None


def ask_spark(groups):
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    from pyspark.errors import AnalysisException
    from pyspark.sql import Column, DataFrame, SparkSession

    spark = SparkSession.builder.master("local[1]").config(map=SPARK_SETTINGS).getOrCreate()
    logging.disable()
    jvm = spark._jvm.org.apache.spark.sql
    parser = spark._jsparkSession.sessionState().sqlParser()
    pq.write_table(operands_of([case for cases in groups.values() for case in cases]), "operands.parquet")
    read = spark.read.parquet("operands.parquet")._jdf
    all_rows = read.collectAsList()
    end = 0
    for (reference, zone), cases in groups.items():
        spark.conf.set("spark.sql.session.timeZone", zone)
        start, end = end, end + len(cases)
        # Spark evaluates a projection of local rows at once, with no job.
        own_rows = spark._jvm.java.util.ArrayList(all_rows.subList(start, end))
        rows = DataFrame(spark._jsparkSession.createDataFrame(own_rows, read.schema()), spark)
        # TryEval turns a row's failure into NULL.
        tried = jvm.catalyst.expressions.TryEval(parser.parseExpression(f"coalesce(string({reference}), 'NULL')"))
        try:
            yield from (row[0] for row in rows.select(Column(jvm.classic.ExpressionUtils.column(tried))).collect())
        except AnalysisException:
            yield from [None] * len(cases)


def main(engine, first_seed, seeds):
    groups = collections.defaultdict(list)
    for seed in range(int(first_seed), int(first_seed) + int(seeds)):
        random = Random(seed)
        for generate in patterns.GENERATORS[engine] + times.GENERATORS[engine]:
            for case in generate(random):
                groups[case.reference, case.zone].append(case)
    cases = [case for group in groups.values() for case in group]
    columns = {
        "answer": list({"DuckDB": ask_duckdb, "Spark": ask_spark}[engine](groups)),
        "form": [case.form for case in cases],
        "sql": [
            case.with_constants(case.form, "pr") if case.is_constant or random.random() < CONSTANT_SHARE else case.form
            for case in cases
        ],
        "zone": [case.zone for case in cases],
        "may_fail": [bool(case.may_fail) for case in cases],
        "shown": [repr(case.operands) for case in cases],
    }
    operands = operands_of(cases)
    table = pa.table(dict(zip(operands.column_names, operands.columns, strict=True)) | columns)
    with pa.ipc.new_file("cases.arrow", table.schema) as file:
        file.write_table(table)


main(*sys.argv[1:])
