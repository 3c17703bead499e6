"""The plug-in never changes an answer. Every query here runs with it on and off, on a standing cluster."""

from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyspark.sql import functions

from harness import check, configured, damage_page_header, damage_row_counts, plan_of, rows_of, without_plugin
from random_queries import TEMPLATES, Generator, write_table


@pytest.fixture(scope="module")
def spark(start_spark, cluster, tmp_path_factory):
    session = start_spark("local[2]", cluster.settings)
    folder = str(tmp_path_factory.mktemp("table"))
    write_table(folder)
    session.read.parquet(folder).createTempView("t")
    yield session
    session.stop()


def outcome(spark, sql):
    """Returns the schema and the rows, or else the error."""
    frame = spark.sql(sql)
    try:
        return frame.schema, rows_of(frame)
    except Exception as error:
        return "Tidewater failed" if "TidewaterException" in str(error) else "Spark failed", str(error)[:500]


def test_random_queries_give_sparks_answers(spark, request):
    first, count = request.config.getoption("--seed"), request.config.getoption("--queries")
    ways, differences = Counter(), []
    # The two versions of Spark get different queries.
    for seed in range(first, first + count):
        generator = Generator(f"{spark.version[:3]} {seed}")
        sql, settings = generator.query(), generator.settings()
        # By these files' statistics, Spark skips row groups in which only a NaN passes the filter.
        settings["spark.sql.parquet.filterPushdown"] = str("special" not in sql)
        with configured(spark, settings):
            expected = without_plugin(spark, lambda: outcome(spark, sql))
            way = "pushed down" if "TidewaterAggregate" in plan_of(spark.sql(sql)) else "declined"
            actual = outcome(spark, sql)
            if actual[0] == "Tidewater failed":
                way = "failed in both" if expected[0] == "Spark failed" else "fell back"
                print(f"Seed {seed} {way}: {actual[1]}")
                with configured(spark, {"spark.tidewater.fallback": "true"}):
                    actual = outcome(spark, sql)
        ways[way] += 1
        # A query may have several errors, and either engine may meet any of them first.
        if actual != expected and not actual[0] == expected[0] == "Spark failed":
            differences.append(seed)
            print(f"Seed {seed} differs, with {settings}: {sql}\n  Spark: {expected[1]}\n  Plug-in: {actual[1]}")
    print(dict(ways))
    assert differences == []
    assert ways["pushed down"] >= count * 0.6 and ways["fell back"] <= count * 0.1, ways


@pytest.mark.parametrize("kind", TEMPLATES)
def test_every_allowed_expression_is_pushed_down_and_agrees_on_every_row(spark, request, kind):
    generator = Generator(request.config.getoption("--seed"), has_extremes=False)
    values = [f"min({generator.fill(template, 1)})" for template in TEMPLATES[kind] for _ in range(2)]
    with configured(spark, {"spark.sql.codegen.wholeStage": "false"}):
        check(spark, f"SELECT id, {', '.join(values)} FROM t GROUP BY id")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*), sum(n), avg(price), max(s) FROM t WHERE n > 1000",
        "SELECT s, count(*) FROM t WHERE n > 1000 GROUP BY ROLLUP(s)",
        "SELECT 'all', count(*) FROM t WHERE n > 1000 GROUP BY 1",
        "SELECT s, grouping_id(), count(*) FROM t GROUP BY GROUPING SETS ((s), (), (s), (s))",
        "SELECT a, b, c, count(DISTINCT d, s) FROM (SELECT *, n a, n b, 'x' c FROM t) GROUP BY CUBE(a, b, c)",
        "SELECT x, y, grouping_id(), count(*) FROM (SELECT s x, concat(s) y FROM t) GROUP BY CUBE(x, y)",
        "SELECT flag, avg(price), avg(charge), avg(rate), sum(price), avg(DISTINCT price), avg(n) FROM t GROUP BY 1",
        "SELECT d, f, special, min(d), max(d), min(f), count(DISTINCT special), count(DISTINCT s) FROM t GROUP BY ALL",
        "SELECT x_dt, x_ts, bytes, max(x_wide), min(x_big), sum(x_n) FROM t GROUP BY ALL",
        "SELECT d, f, count(*) FROM t WHERE d <> 0 AND f NOT IN (-0.0F, 3.0F) GROUP BY d, f",
        "SELECT s, sum(n) FROM t WHERE upper(city) RLIKE 'O.*' GROUP BY s",
        "SELECT id, (SELECT count(*) FROM t b WHERE b.n = a.id) FROM t a",
        "SELECT id FROM t WHERE n > (SELECT avg(n) FROM t) AND s IN (SELECT max(s) FROM t GROUP BY n)",
        "WITH g AS (SELECT n, count(*) c FROM t GROUP BY n) SELECT * FROM g a JOIN g b ON a.n = b.c",
        "SELECT c, stddev(n) > 0 FROM (SELECT n, count(DISTINCT s) c FROM t GROUP BY n) GROUP BY c",
    ],
)
def test_cases_in_which_the_engines_differ_on_their_own(spark, sql):
    check(spark, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT sum(n) FROM t WHERE N > 1",
        "SELECT S, count(*) FROM t WHERE s <> 'a' GROUP BY S",
        "SELECT sum(x), sum(y) FROM (SELECT big + 1 AS x, BIG + 2 AS y FROM t)",
        "SELECT x, y, grouping_id(), count(*) FROM (SELECT s AS x, S AS y FROM t) GROUP BY CUBE(x, y)",
    ],
)
def test_a_column_that_is_spelled_in_two_ways_is_one_column(spark, sql):
    check(spark, sql)


def test_a_sum_overflows_as_in_spark(spark):
    with pytest.raises(Exception, match="ARITHMETIC_OVERFLOW"):
        spark.sql("SELECT sum(x_big) FROM t").collect()
    with configured(spark, {"spark.sql.ansi.enabled": "false"}):
        check(spark, "SELECT flag, sum(x_big) FROM t GROUP BY flag")


def test_dataframes_are_pushed_down(spark):
    doubled = functions.udf(lambda value: value * 2, "long", useArrow=False)
    distinct = functions.count_distinct
    check(spark, lambda: spark.table("t").cube("flag", "city").agg(doubled(distinct("s")), distinct("n")))
    check(spark, lambda: spark.table("t").repartition("id").where("n > 0").select("s", "day").distinct())


@pytest.mark.parametrize(
    "sql, settings, reason",
    [
        ("SELECT stddev(n) > 0 FROM t", {}, "stddev"),
        ("SELECT count(DISTINCT s COLLATE UTF8_LCASE) FROM t", {}, "UTF8_LCASE"),
        ("SELECT date(ts), count(*) FROM t GROUP BY 1", {"spark.sql.session.timeZone": "Europe/Oslo"}, "Europe/Oslo"),
        ("SELECT max(x_n * 2) FROM t", {"spark.sql.ansi.enabled": "false"}, "ansi.enabled is off"),
        ("SELECT count(*) FROM t a JOIN t b USING (id)", {}, "its input is a Join"),
        ("SELECT count(*) FROM t WHERE d = 0", {}, "may skip -0"),
        ("SELECT max(dt) FROM t", {"spark.sql.parquet.datetimeRebaseModeInRead": "LEGACY"}, "rebase mode"),
        ("SELECT input_file_name(), c FROM (SELECT count(*) AS c FROM t GROUP BY city)", {}, "which file it reads"),
        ("SELECT count(*) FROM (SELECT s, s || s AS x FROM t) GROUP BY CUBE(x, x || s, s || s || s)", {}, "parentheses"),
        ("SELECT count(*) FROM t WHERE city = 'nowhere'", {}, "no files"),
    ],
)
def test_explain_says_why_an_aggregation_stays_in_spark(spark, sql, settings, reason):
    with configured(spark, settings):
        check(spark, sql, declined=reason)


UNPIVOTED = "(SELECT flag, n AS a, n % 3 AS b FROM t) UNPIVOT INCLUDE NULLS (v FOR name IN (a, b))"


@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count(*) FROM {UNPIVOTED}",
        f"SELECT flag, count(*) FROM {UNPIVOTED} GROUP BY flag",
        f"SELECT DISTINCT v FROM {UNPIVOTED}",
        "SELECT flag, count(*) FROM (SELECT flag, window(ts, '10 minutes', '5 minutes') FROM t) GROUP BY flag",
        "SELECT DISTINCT flag FROM t GROUP BY CUBE(flag, n)",
    ],
)
def test_copies_of_a_row_that_may_share_a_group_stay_in_spark(spark, sql):
    check(spark, sql, declined="no key tells apart")


def test_copies_of_a_row_that_a_key_tells_apart_are_pushed_down(spark):
    check(spark, f"SELECT name, v, count(*) FROM {UNPIVOTED} GROUP BY name, v")


def test_files_are_read_by_sparks_schema_and_partition_values(spark, tmp_path):
    files = {
        "p=1.50/at=2027-01-01 06%3A30%3A00/a": {"K": pa.array([1, 2], pa.int32()), "p": [7, 8]},
        "p=-2.00/at=__HIVE_DEFAULT_PARTITION__/b c%d#e": {"v": ["x", "y"], "k": [2, 2**40]},
    }
    for name, columns in files.items():
        (tmp_path / name).parent.mkdir(parents=True)
        pq.write_table(pa.table(columns), tmp_path / name)
    table = spark.read.schema("k long, v string, absent int, p decimal(4, 2), at timestamp").parquet(str(tmp_path))
    check(spark, lambda: table.groupBy("p", "at", "v", "absent").sum("k"))
    check(spark, lambda: table.groupBy("_metadata.file_name").count(), declined="is not supported")
    rescaled = spark.read.schema("k long, p decimal(5, 3)").parquet(str(tmp_path))
    check(spark, lambda: rescaled.groupBy("p").count(), declined="the scale of its column")


@pytest.mark.parametrize("schema", ["ts timestamp_ntz", "ntz timestamp", "price int", "unsigned double"])
def test_a_file_that_contradicts_the_schema_is_read_as_spark_reads_it(spark, tmp_path, schema):
    values = "TIMESTAMP'0001-01-01' AS ts, TIMESTAMP_NTZ'0001-01-01' AS ntz, CAST(1 AS DECIMAL(9, 2)) AS price"
    with configured(spark, {f"spark.sql.parquet.{kind}RebaseModeInWrite": "LEGACY" for kind in ["datetime", "int96"]}):
        spark.sql(f"SELECT {values}").write.parquet(str(tmp_path), "overwrite")
    pq.write_table(pa.table({"unsigned": pa.array([4_000_000_000], pa.uint32())}), tmp_path / "unsigned.parquet")
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, lambda: spark.read.schema(schema).parquet(str(tmp_path)).distinct())


def test_a_widening_that_depends_on_a_setting_is_left_to_spark(spark, tmp_path):
    columns = {"unsigned": pa.array([4_000_000_000], pa.uint32()), "day": pa.array([-200_000], pa.date32())}
    pq.write_table(pa.table(columns), tmp_path / "a.parquet")
    table = spark.read.schema("unsigned decimal(22, 2), day timestamp_ntz").parquet(str(tmp_path))
    with configured(spark, {"spark.tidewater.fallback": "true", "spark.sql.parquet.enableVectorizedReader": "false"}):
        check(spark, lambda: table.select("unsigned").distinct())
    with configured(spark, {"spark.sql.parquet.datetimeRebaseModeInRead": "LEGACY"}):
        check(spark, lambda: table.select("day").distinct(), declined="rebase mode")


def test_what_tidewater_cannot_read_falls_back(spark, tmp_path):
    pq.write_table(pa.table({"s": [b"\xff", b"\xfe", b"a"]}), tmp_path / "invalid-utf-8.parquet")
    table = spark.read.schema("s string").parquet(str(tmp_path))
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, lambda: table.groupBy("s").count().select(functions.hex("s"), "count"))


@pytest.mark.parametrize("page_checksums", ["true", "false"])
def test_damage_that_spark_detects_is_not_aggregated(spark, tmp_path, page_checksums):
    options = {"compression": "none", "parquet.page.write-checksum.enabled": page_checksums}
    spark.range(0, 100_000, 1, 1).write.options(**options).parquet(str(tmp_path), "overwrite")
    [file] = tmp_path.glob("*.parquet")
    content = bytearray(file.read_bytes())
    content[5000] ^= 1
    file.write_bytes(content)
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        with pytest.raises(Exception, match="FAILED_READ_FILE"):
            spark.read.parquet(str(tmp_path)).groupBy().sum("id").collect()
        check(spark, lambda: spark.read.option("ignoreCorruptFiles", "true").parquet(str(tmp_path)).groupBy().sum("id"))


def test_a_damaged_page_header_that_spark_detects_is_not_aggregated(spark, tmp_path):
    spark.range(0, 50_000, 1, 1).selectExpr("nullif(id, 0) AS id").write.parquet(str(tmp_path), "overwrite")
    [file] = tmp_path.glob("*.parquet")
    damage_page_header(file)
    with configured(spark, {"spark.tidewater.fallback": "true"}), pytest.raises(Exception, match="FAILED_READ_FILE"):
        print(spark.read.parquet(str(tmp_path)).groupBy().max("id").collect())


def test_sparks_own_files_need_no_fallback_even_if_one_is_empty(spark, tmp_path):
    spark.range(0, 10, 1, 2).where("id >= 5").write.parquet(str(tmp_path), "overwrite")
    assert sorted(pq.read_metadata(file).num_rows for file in tmp_path.glob("*.parquet")) == [0, 5]
    check(spark, lambda: spark.read.parquet(str(tmp_path)).groupBy().sum("id"))


def test_the_fallback_does_not_pad_a_comparison_that_was_a_like(spark):
    spark.sql("CREATE TABLE padded (c CHAR(4)) USING parquet")
    spark.sql("INSERT INTO padded VALUES ('a')")
    unreachable = {"spark.tidewater.cluster": "127.0.0.1:1", "spark.tidewater.timeout": "1s"}
    with configured(spark, unreachable | {"spark.tidewater.fallback": "true", "spark.sql.readSideCharPadding": "false"}):
        check(spark, "SELECT count(*) FROM padded WHERE c LIKE 'a'")


def test_the_buckets_that_spark_skips_are_not_read(spark, tmp_path):
    spark.range(0, 100, 1, 1).selectExpr("id", "id % 5 AS n").write.bucketBy(4, "id").saveAsTable("by_id", path=str(tmp_path))
    spark.sql(f"CREATE TABLE by_n (id BIGINT, n BIGINT) USING parquet CLUSTERED BY (n) INTO 4 BUCKETS LOCATION '{tmp_path}'")
    for enabled in ["true", "false"]:
        with configured(spark, {"spark.sql.sources.bucketing.enabled": enabled}):
            check(spark, "SELECT sum(n) FROM by_id WHERE id IN (1, 2)")
            check(spark, "SELECT sum(id) FROM by_n WHERE n = 1")


@pytest.mark.parametrize("key", ["array(-0.0D)", "named_struct('x', array(-0.0F))"])
def test_a_constant_key_with_a_nested_float_stays_in_spark(spark, key):
    check(spark, f"SELECT k, count(*) FROM (SELECT {key} AS k, n FROM t) GROUP BY ROLLUP(k, n)", declined="is not supported")


def test_a_damaged_footer_that_spark_detects_is_not_counted(spark, tmp_path):
    spark.range(0, 50, 1, 1).write.parquet(str(tmp_path), "overwrite")
    table = spark.read.parquet(str(tmp_path))
    check(spark, lambda: table.groupBy().count())
    [file] = tmp_path.glob("*.parquet")
    damage_row_counts(file)
    with configured(spark, {"spark.tidewater.fallback": "true"}), pytest.raises(Exception, match="FAILED_READ_FILE"):
        print(table.count())


def test_an_empty_partition_counts_if_spark_answers_from_the_list_of_partitions(spark):
    spark.sql("CREATE TABLE listed USING parquet PARTITIONED BY (p) AS SELECT 1 AS n, 1 AS p")
    spark.sql("ALTER TABLE listed ADD PARTITION (p = 9)")
    check(spark, "SELECT max(p) FROM listed")
    with configured(spark, {"spark.sql.optimizer.metadataOnly": "true"}):
        assert spark.sql("SELECT max(p) FROM listed").first()[0] == 9
        check(spark, "SELECT max(p), sum(n) FROM listed")


def test_files_beyond_the_declared_buckets_are_left_to_spark(spark, tmp_path):
    spark.range(0, 100, 1, 1).write.bucketBy(4, "id").saveAsTable("in_four", path=str(tmp_path))
    spark.sql(f"CREATE TABLE in_two (id BIGINT) USING parquet CLUSTERED BY (id) INTO 2 BUCKETS LOCATION '{tmp_path}'")
    with configured(spark, {"spark.sql.sources.bucketing.autoBucketedScan.enabled": "false"}):
        check(spark, "SELECT sum(id) FROM in_four")
        assert spark.sql("SELECT sum(id) FROM in_two").first()[0] < sum(range(100))
        check(spark, "SELECT sum(id) FROM in_two", declined="none of the table's buckets")


def test_distinct_values_that_spark_finds_by_bucket_are_left_to_spark(spark, tmp_path):
    spark.range(0, 100, 1, 1).selectExpr("id", "id % 5 AS n").write.bucketBy(4, "id").saveAsTable("as_written", path=str(tmp_path))
    spark.sql(f"CREATE TABLE as_declared (id BIGINT, n BIGINT) USING parquet CLUSTERED BY (n) INTO 4 BUCKETS LOCATION '{tmp_path}'")
    check(spark, "SELECT count(DISTINCT n), sum(id) FROM as_written")
    assert spark.sql("SELECT count(DISTINCT n) FROM as_declared").first()[0] > 5
    check(spark, "SELECT count(DISTINCT n) FROM as_declared", declined="by bucket")
    with configured(spark, {"spark.sql.requireAllClusterKeysForDistribution": "true"}):
        check(spark, "SELECT count(DISTINCT n), sum(DISTINCT n) FROM as_declared", declined="by bucket")
        check(spark, "SELECT id, n, count(*) FROM as_declared GROUP BY id, n")


@pytest.mark.parametrize("condition", ["ts < {}", "{} > ts OR ts IS NULL", "ts <> {}", "ts NOT IN ({}, TIMESTAMP'2000-01-01')"])
def test_a_filter_that_spark_rounds_to_milliseconds_is_left_to_spark(spark, tmp_path, condition):
    def count_in(unit, constant):
        pq.write_table(pa.table({"ts": pa.array([1000]).cast(pa.timestamp("ms", "UTC")).cast(pa.timestamp(unit, "UTC"))}), tmp_path / unit)
        table = spark.read.parquet(str(tmp_path / unit))
        return lambda: table.where(condition.format(f"TIMESTAMP'1970-01-01 00:00:{constant}'")).groupBy().count()

    check(spark, count_in("us", "01.0005"))
    check(spark, count_in("ms", "01.001"))
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, count_in("ms", "01.0005"))


def test_bytes_of_a_fixed_length_are_no_string(spark, tmp_path):
    pq.write_table(pa.table({"fixed": pa.array([b"abc"], pa.binary(3)), "varying": [b"abc"]}), tmp_path / "a.parquet")
    table = spark.read.schema("fixed string, varying string").parquet(str(tmp_path))
    check(spark, lambda: table.select("varying").distinct())
    with configured(spark, {"spark.tidewater.fallback": "true"}), pytest.raises(Exception, match="DATA_TYPE_MISMATCH"):
        print(table.select("fixed").distinct().collect())


@pytest.mark.parametrize("condition", ["price < {}", "- {} < price", "price NOT IN ({}, 7)"])
def test_a_filter_that_overflows_the_decimal_of_a_file_is_left_to_spark(spark, tmp_path, condition):
    spark.sql("SELECT CAST(1.25 AS DECIMAL(5, 2)) AS price").write.parquet(str(tmp_path), "overwrite")
    table = spark.read.schema("price decimal(20, 2)").parquet(str(tmp_path))
    check(spark, lambda: table.where(condition.format("999.99")).groupBy().count())
    # In 32 bits, these constants are 1.25.
    wrapped = "42949671.71" if condition.startswith("-") else "42949674.21"
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, lambda: table.where(condition.format(wrapped)).groupBy().count())


@pytest.mark.parametrize("setting, value", [("caseSensitive", "true"), ("parquet.datetimeRebaseModeInRead", "LEGACY")])
def test_a_setting_that_changes_between_planning_and_running_applies_as_in_spark(spark, tmp_path, setting, value):
    pq.write_table(pa.table({"N": [1], "day": pa.array([-200_000], pa.date32())}), tmp_path / "a.parquet")

    def run():
        frame = spark.read.schema("n long, day date").parquet(str(tmp_path)).selectExpr("max(n)", "unix_date(max(day))")
        assert ("TidewaterAggregate" in plan_of(frame)) == (spark.conf.get("spark.tidewater.enabled", "true") == "true")
        with configured(spark, {f"spark.sql.{setting}": value, "spark.tidewater.fallback": "true"}):
            return tuple(frame.collect()[0])

    assert run() == without_plugin(spark, run) != (1, -200_000)


@pytest.mark.parametrize("kind", ["DATE", "TIMESTAMP"])
def test_a_filter_that_spark_moves_to_the_end_of_the_julian_calendar_is_left_to_spark(spark, tmp_path, kind):
    with configured(spark, {"spark.sql.parquet.outputTimestampType": "TIMESTAMP_MICROS"}):
        spark.sql(f"SELECT {kind}'1582-10-10' AS at").write.parquet(str(tmp_path), "overwrite")
    query = f"SELECT count(*) FROM parquet.`{tmp_path}` WHERE at >= {kind}"
    for day in ["0001-01-01", "1582-10-04", "1582-10-15", "1900-01-01", "9999-12-31"]:
        check(spark, f"{query}'{day}'")
    assert spark.sql(f"{query}'1582-10-07'").first()[0] == 0
    check(spark, f"{query}'1582-10-07'", declined="Julian")


@pytest.mark.parametrize("kind", [pa.int8(), pa.int32()], ids=str)
def test_a_list_that_overflows_the_integers_of_a_file_is_left_to_spark(spark, tmp_path, kind):
    pq.write_table(pa.table({"n": pa.array([5], kind), "wide": [5]}), tmp_path / "a.parquet")
    table = spark.read.schema("n long, wide long").parquet(str(tmp_path))
    # In 32 bits, this is 5.
    large = 2**32 + 5
    check(spark, lambda: table.where(f"n NOT IN (1, 2) AND n IN (5, {large}) AND n <> {large} AND wide NOT IN (1, {large})").groupBy().count())
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, lambda: table.where(f"n NOT IN (1, {large})").groupBy().count())
