"""Compares lists, maps and structs with Spark, DuckDB and the lake libraries. It runs in a scratch folder, beside a cluster."""

import datetime
import json
import math
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal
from pathlib import Path
from random import Random

import duckdb
import harness
import nested_cases as cases
import pyarrow as pa
import pyarrow.parquet as pq

NUMBERS = pa.list_(pa.int64())
WORDS = pa.list_(pa.string())
TYPES = {
    "n": pa.int64(),
    "s": pa.string(),
    "d": pa.date32(),
    "ts": pa.timestamp("us", "UTC"),
    "a": NUMBERS,
    "b": NUMBERS,
    "w": WORDS,
    "f": pa.list_(pa.float64()),
    "m": pa.map_(pa.string(), pa.int64()),
    "p": pa.struct({"city": pa.string(), "geo": pa.struct({"lat": pa.decimal128(30, 2), "ok": pa.bool_()})}),
    "stops": pa.list_(pa.struct({"city": pa.string(), "tags": WORDS})),
    "grid": pa.list_(NUMBERS),
}
DOCUMENTS = ['{"a": 1, "b": [2, {"c": "x \\" y"}]}', '{"a": null, "b": "é"}', '[1, [2], "x"]', '{"a": "z"}', "{", "", None]
ZONES = ["America/New_York", "Asia/Kolkata", "UTC", None]


def random_value(random, kind, longest):
    if random.random() < 0.12:
        return None
    if pa.types.is_map(kind):
        return [(key, random_value(random, kind.item_type, longest)) for key in random.sample("abc", random.randrange(4))]
    if pa.types.is_list(kind):
        return [random_value(random, kind.value_type, 3) for _ in range(random.randint(0, random.choice([3, longest])))]
    if pa.types.is_struct(kind):
        return {field.name: random_value(random, field.type, longest) for field in kind}
    choices = {
        pa.int64(): [-1, 0, 1, 2, 3],
        pa.string(): ["a", "b", "", 'é "x"', "12"],
        pa.float64(): [0.0, -0.0, 1.5, math.nan],
        pa.bool_(): [True, False],
        pa.decimal128(30, 2): [Decimal("1.50"), Decimal("-12345678901234567890.25")],
        pa.date32(): [datetime.date(2024, 1, 31), datetime.date(2024, 2, 29), datetime.date(2023, 12, 3)],
        pa.timestamp("us", "UTC"): [datetime.datetime(2024, 3, 10, hour, tzinfo=datetime.UTC) for hour in (1, 23)],
    }
    return random.choice(choices[kind])


def random_table(rows, longest):
    random = Random(rows)
    columns = {name: pa.array([random_value(random, kind, longest) for _ in range(rows)], kind) for name, kind in TYPES.items()}
    return pa.table({"id": range(rows), **columns})


def plain(value):
    """Engines may differ in a value's type, such as a date or its midnight, but not in the value."""
    if isinstance(value, dict):
        return {name: plain(part) for name, part in value.items()}
    if isinstance(value, (list, tuple)):
        return [plain(part) for part in value]
    if isinstance(value, datetime.datetime):
        return value.astimezone(datetime.UTC).replace(tzinfo=None) if value.tzinfo else value
    if isinstance(value, datetime.date):
        return datetime.datetime.combine(value, datetime.time())
    if isinstance(value, (int, float, Decimal)) and not isinstance(value, bool):
        return Decimal(str(value)).normalize() + 0
    return value


def rows_of(table):
    return sorted(repr(plain(row)) for row in zip(*(column.to_pylist() for column in table.columns), strict=True))


def run(sql, *flags):
    """Returns the result, or else the exit code and the message."""
    command = [harness.BINARY, "run", sql, "--format", "arrow", *flags]
    done = subprocess.run(command, capture_output=True, timeout=harness.HANG_TIMEOUT_S, check=False)
    return pa.ipc.open_stream(done.stdout).read_all() if done.returncode == 0 else (done.returncode, done.stderr.decode())


def difference(ours, theirs):
    if isinstance(ours, tuple):
        return ours
    ours, theirs = rows_of(ours), rows_of(theirs)
    return ours != theirs and next(((a, b) for a, b in zip(ours, theirs, strict=False) if a != b), (len(ours), len(theirs)))


def queries(half):
    os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
    from pyspark.sql import SparkSession

    table = random_table(300, 4)
    for name, values in [("doc", DOCUMENTS), ("zone", ZONES)]:
        table = table.append_column(name, pa.array(values[row % len(values)] for row in range(len(table))))
    pq.write_table(table, "t.parquet", row_group_size=110)
    settings = {"ui.enabled": "false", "ui.showConsoleProgress": "false", "local.dir": "spark", "sql.shuffle.partitions": "1"}
    settings |= {"sql.session.timeZone": "UTC", "driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC"}
    spark = SparkSession.builder.master("local[1]").config(map={f"spark.{k}": v for k, v in settings.items()}).getOrCreate()
    spark.sparkContext.setLogLevel("OFF")
    spark.read.parquet("t.parquet").cache().createTempView("t")
    database = duckdb.connect(config={"threads": 1})
    database.execute("SET TimeZone = 'UTC'; CREATE TABLE t AS FROM 't.parquet'")

    def statements(expressions, whole):
        listed = [case.strip() for line in expressions.strip().splitlines() for case in line.split(";")]
        return [(sql, sql) for sql in [f"SELECT id, {case} AS v FROM t" for case in listed] + whole.strip().splitlines()]

    references = [
        (lambda sql: spark.sql(sql).toArrow(), statements(cases.SPARK_EXPRESSIONS, cases.SPARK_STATEMENTS)),
        (lambda sql: database.sql(sql).to_arrow_table(), statements(cases.DUCKDB_EXPRESSIONS, cases.DUCKDB_STATEMENTS)),
        (lambda sql: database.sql(sql).to_arrow_table(), cases.EQUIVALENTS),
    ]
    mismatches = []
    with ThreadPoolExecutor(3) as pool:
        for reference, all_pairs in references:
            pairs = all_pairs[half::2]
            results = pool.map(lambda pair: run(pair[0], "--table", "t=t.parquet"), pairs)
            for (sql, equivalent), ours in zip(pairs, results, strict=True):
                try:
                    found = difference(ours, reference(equivalent))
                except Exception as error:
                    found = f"the reference failed: {error}"
                mismatches += [f"{sql}\n  {found!s:.400}"] * bool(found)
    for items, code, words in cases.FAILURES[half::2]:
        outcome = run(f"SELECT {items} FROM t", "--table", "t=t.parquet")
        if not (isinstance(outcome, tuple) and outcome[0] == code and words in outcome[1]):
            mismatches.append(f"{items} must fail with '{words}'\n  {outcome!s:.400}")
    assert not mismatches, "\n".join(mismatches)


def expect(table, path, sql="SELECT * FROM t"):
    found = difference(run(sql, *(["--table", f"t={path}"] if path else [])), table)
    assert not found, f"{sql} over {path}: {found!s:.2000}"


def formats():
    table = random_table(3000, 40)
    parquet_files(table)
    table = table.slice(0, 300)
    cluster_tables(table)
    json_lines(table)
    lake_tables(table)


def parquet_files(table):
    writers = [
        {"data_page_size": 200, "write_batch_size": 7, "row_group_size": 700},
        {"data_page_version": "2.0", "use_dictionary": False, "compression": "zstd", "use_compliant_nested_type": False},
    ]
    for options in writers:
        pq.write_table(table, "t.parquet", **options)
        expect(table, "t.parquet")
        expect(table.take([5, 2900]), "t.parquet", "SELECT * FROM t WHERE id % 2895 = 5")
    harness.tidewater("run", "SELECT * FROM t ORDER BY stops", "--table", "t=t.parquet", "--output", "sorted")
    assert not difference(duckdb.sql("FROM 'sorted/*.parquet'").to_arrow_table(), table)
    harness.tidewater("run", "SELECT *, id % 3 AS k FROM t", "--table", "t=sorted", "--output", "parts", "--partition-by", "k")
    assert not difference(pq.read_table("parts").drop_columns("k"), table)

    long_rows = pa.table({"a": [list(range(length)) for length in (60_000, 0, 3, 50_000)]})
    pq.write_table(long_rows, "long.parquet")
    expect(long_rows, "long.parquet")

    Path("changed").mkdir()
    pq.write_table(pa.table({"a": pa.array([[{"x": 1}, None]], pa.list_(pa.struct({"x": pa.int32()})))}), "changed/1.parquet")
    pq.write_table(pa.table({"a": [[{"y": "b", "X": 1 << 40}]]}), "changed/2.parquet")
    pq.write_table(pa.table({"a": [[{"x": 2}]]}), "changed/3.parquet")
    expect(pa.table({"a": [[{"x": 1, "y": None}, None], [{"x": 1 << 40, "y": "b"}], [{"x": 2}]]}), "changed")
    assert "schema_files=all" in run("SELECT a FROM t", "--table", "t=changed#schema_files=2")[1]


def cluster_tables(table):
    pq.write_table(table, "t.parquet")
    harness.tidewater("table", "put", "t", "t.parquet")
    harness.tidewater("run", "CREATE TABLE u AS SELECT * FROM t; INSERT INTO u SELECT * FROM t")
    expect(pa.concat_tables([table, table]), None, "SELECT * FROM u")
    expect(table.flatten().select(["p.city"]), None, "SELECT p.city FROM t")
    harness.tidewater("run", "CREATE TABLE v (a INT[], p STRUCT<x: DOUBLE>); INSERT INTO v VALUES ([1], struct(2)), ([], NULL)")
    expect(pa.table({"a": [[1], []], "p": [{"x": 2.0}, None]}), None, "SELECT * FROM v")
    harness.tidewater("run", "DROP TABLE t")


def json_lines(table):
    rows = json.loads(harness.tidewater("run", "SELECT * EXCEPT (f, p) FROM t", "--table", "t=t.parquet", "--format", "json"))
    Path("t.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    nested = ["id", "a", "w", "m", "stops", "grid"]
    expect(table.select(nested), "t.jsonl#types=m:MAP<STRING,BIGINT>", f"SELECT {', '.join(nested)} FROM t")
    Path("late.jsonl").write_text('{"p": {"x": 1}}\n' * 300 + '{"p": {"x": 1, "y": 2}}\n')
    expect(pa.table({"p": [{"x": 1, "y": None}, {"x": 1, "y": 2}]}), "late.jsonl", "SELECT DISTINCT * FROM t")
    assert "sample_rows=all" in run("SELECT p FROM t", "--table", "t=late.jsonl#sample_rows=10")[1]


def lake_tables(table):
    import deltalake
    from pyiceberg.catalog.sql import SqlCatalog
    from pyiceberg.types import LongType

    deltalake.write_deltalake("theirs", table)
    expect(table, "theirs")
    for folder, copies in [("ours", 1), ("theirs", 2)]:
        harness.tidewater("run", "SELECT * FROM t", "--table", "t=t.parquet", "--output", folder, "--output-format", "delta")
        assert not difference(deltalake.DeltaTable(folder).to_pyarrow_table(), pa.concat_tables([table] * copies))

    catalog = SqlCatalog("test", uri="sqlite:///catalog.db", warehouse=Path("warehouse").absolute().as_uri())
    catalog.create_namespace("n")
    iceberg = catalog.create_table("n.t", table.schema)
    iceberg.append(table)
    # PyIceberg writes a NULL list of structs as an empty one.
    table = iceberg.scan().to_arrow()
    expect(table, iceberg.metadata_location)
    with iceberg.update_schema() as update:
        update.rename_column("stops.element.city", "town").add_column(("stops", "element", "zip"), LongType())
    expected = "SELECT list_transform(stops, lambda x: if(x IS NULL, NULL, {'town': x.city, 'tags': x.tags, 'zip': NULL}))"
    expect(duckdb.sql(f"{expected} FROM 'warehouse/**/*.parquet'").to_arrow_table(), iceberg.metadata_location, "SELECT stops FROM t")
