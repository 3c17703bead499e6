"""Spark writes tables here, both engines run the same SQL, and Spark compares."""

import itertools
import os

import harness
import pyarrow as pa
import pyarrow.parquet as pq

os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
from pyspark.sql import SparkSession

SETTINGS = {
    # Away from UTC, an instant that came back as a local time would have moved.
    "spark.sql.session.timeZone": "America/New_York",
    "spark.sql.shuffle.partitions": "2",
    "spark.local.dir": "spark",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
    "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC",
}
ROWS = """
SELECT id AS n, CAST(id % 100 AS TINYINT) AS tiny, nullif(id % 3, 2) = 0 AS flag, id / 7e0 AS ratio,
    CAST((id - 500) * 0.37 AS DECIMAL(9, 2)) AS cents, CAST(nullif(id, 3) * -1234567.891011 AS DECIMAL(18, 6)) AS money,
    CAST((id - 500) * 1234567890123456.78 AS DECIMAL(22, 2)) AS large,
    CAST((id - 500) * 123456789012345678901.0123456789 AS DECIMAL(38, 10)) AS vast,
    timestamp_micros(-62135596800000000 + id * 315537897599999) AS instant,
    timestampadd(MICROSECOND, id * 987654321, TIMESTAMP_NTZ '2027-03-14 02:30:00') AS wall,
    date_add(DATE '0001-01-01', CAST(id * 3600 AS INT)) AS born, unhex(md5(string(id))) AS raw,
    date_add(DATE '2026-12-31', CAST(id % 2 AS INT)) AS day, array('a/b: c%', 'Tromsø', NULL)[id % 3] AS city
FROM range(0, 1000, 1, 1)
"""
WRITERS = {
    "int96": {"outputTimestampType": "INT96", "writeLegacyFormat": "false"},
    "micros": {"outputTimestampType": "TIMESTAMP_MICROS", "writeLegacyFormat": "false"},
    "legacy": {"outputTimestampType": "INT96", "writeLegacyFormat": "true"},
}
TOTALS = """
SELECT day, city, count(DISTINCT n) AS ns, sum(cents) AS cents, sum(money) AS money, sum(vast) AS vast,
    min(instant) AS earliest, max(wall) AS latest, max(large) AS large
FROM t WHERE day = DATE '2027-01-01' AND cents > -100 GROUP BY ROLLUP (day, city)
"""

spark = SparkSession.builder.master("local[2]").config(map=SETTINGS).getOrCreate()
spark.sparkContext.setLogLevel("ERROR")
outputs = (f"out{number}" for number in itertools.count())


def tidewater(sql, table):
    output = next(outputs)
    harness.tidewater("run", sql, "--table", f"t={table}", "--output", output)
    return spark.read.parquet(output)


def texts(frame):
    """Spark makes the text, since Python's own times would not reach as far."""
    return sorted(map(repr, frame.selectExpr(*(f"hex(string({name}))" for name in frame.columns)).collect()))


def check_rows(found, wanted):
    assert wanted.count() > 0 and texts(found) == texts(wanted), f"{found._show_string()}\n{wanted._show_string()}"


rows = spark.sql(ROWS)
rows.createTempView("t")
for table, settings in WRITERS.items():
    for name, value in settings.items():
        spark.conf.set(f"spark.sql.parquet.{name}", value)
    rows.write.partitionBy("day", "city").parquet(table)
    back = tidewater("SELECT DISTINCT * FROM t", table)
    assert back.dtypes == rows.dtypes, f"{table}: {back.dtypes}"
    check_rows(back, rows)
    check_rows(tidewater(TOTALS, table), spark.sql(TOTALS))

# Rows that come from a table with a CHAR keep that type in Spark's own record in the footer.
codes = spark.sql("SELECT explode(array('a', 'a  ', 'b')) AS code")
codes.withMetadata("code", {"__CHAR_VARCHAR_TYPE_STRING": "char(3)"}).write.parquet("codes")
CODES = "SELECT code, count(*) AS n FROM t WHERE code <= 'a' GROUP BY code"
spark.read.parquet("codes").createOrReplaceTempView("t")
assert tidewater(CODES, "codes").collect() == spark.sql(CODES).collect() == [("a  ", 2)]
assert tidewater(CODES, "codes#types=code:STRING").collect() == [("a", 1)]
harness.tidewater("table", "put", "codes", "codes")
assert tidewater("SELECT count(DISTINCT code) AS n FROM codes", "codes").collect() == [(2,)]

# The legacy calendar. Statistics are in it too: the first of these dates is stored as a later day than the filter's.
OLD = """
SELECT date_add(DATE '0001-01-01', CAST(id * 997 AS INT)) AS born,
    timestamp_micros(-62135596800000000 + id * 86140812345678) AS instant,
    timestampadd(DAY, id * 997, TIMESTAMP_NTZ '0001-01-01 02:30:00') AS wall
FROM range(0, 750, 1, 1) UNION ALL SELECT DATE '1000-01-01', TIMESTAMP '1000-01-01 00:00:00Z', NULL
"""
for mode in ["datetime", "int96"]:
    spark.conf.set(f"spark.sql.parquet.{mode}RebaseModeInWrite", "LEGACY")
for zone, stored in itertools.product(["UTC", "Europe/Oslo"], ["INT96", "TIMESTAMP_MICROS", "TIMESTAMP_MILLIS"]):
    spark.conf.set("spark.sql.session.timeZone", zone)
    spark.conf.set("spark.sql.parquet.outputTimestampType", stored)
    table = next(outputs)
    spark.sql(OLD).write.parquet(table)
    spark.read.parquet(table).createOrReplaceTempView("t")
    columns = "born, wall, instant" if zone == "UTC" else "born, wall"
    for sql in [f"SELECT DISTINCT {columns} FROM t", "SELECT DISTINCT born FROM t WHERE born = DATE '1000-01-01'"]:
        check_rows(tidewater(sql, table), spark.sql(sql))
    if zone != "UTC":
        try:
            tidewater("SELECT min(instant) FROM t", table)
        except AssertionError as error:
            assert "legacy calendar" in str(error), error
        else:
            raise AssertionError(f"{stored}: timestamps of an ambiguous calendar were read")
spark.conf.set("spark.sql.session.timeZone", SETTINGS["spark.sql.session.timeZone"])

# Spark must also be able to read results of types that it never writes, and times that functions compute.
pq.write_table(pa.table({"huge": pa.array([2**64 - 1], pa.uint64()), "nanos": pa.array([1_000_001_999], pa.timestamp("ns"))}), "odd")
MADE = {
    "huge": ("decimal(20,0)", "18446744073709551615"),
    "sum(huge)": ("decimal(38,0)", "18446744073709551615"),
    "CAST(nanos AS TIMESTAMP)": ("timestamp_ntz", "1970-01-01 00:00:01.000001"),
    "date_trunc('month', DATE '2027-01-15')": ("timestamp_ntz", "2027-01-01 00:00:00"),
    "date_trunc('day', '2027-01-15 06:00:00')": ("timestamp_ntz", "2027-01-15 00:00:00"),
    "date_bin(INTERVAL '1 day', DATE '2027-01-15')": ("timestamp_ntz", "2027-01-15 00:00:00"),
    "to_timestamp('2027-01-15T06:00:00.5')": ("timestamp_ntz", "2027-01-15 06:00:00.5"),
    "from_unixtime(60)": ("timestamp_ntz", "1970-01-01 00:01:00"),
    "DATE '2027-01-15' + TIME '06:00:00'": ("timestamp_ntz", "2027-01-15 06:00:00"),
}
made = tidewater(f"SELECT {', '.join(f'{sql} AS c{n}' for n, sql in enumerate(MADE))} FROM t GROUP BY huge, nanos", "odd")
found = zip((kind for _, kind in made.dtypes), made.selectExpr(*(f"string({name})" for name in made.columns)).first())
assert dict(zip(MADE, found)) == MADE, made._show_string(truncate=False) + str(made.dtypes)
