"""Apart from its rows, a job sees what it sees without the plug-in: the files that are left, and the partitions."""

import pytest
from pyspark.sql import functions

from harness import configured, plan_of, without_plugin


@pytest.fixture(scope="module")
def spark(start_spark, cluster):
    session = start_spark("local[2]", cluster.settings | {"spark.tidewater.fallback": "true"})
    yield session
    session.stop()


def overwrite(frame, folder):
    frame.write.mode("overwrite").parquet(folder)


def insert_overwrite_directory(frame, folder):
    frame.sparkSession.sql(f"INSERT OVERWRITE DIRECTORY '{folder}' USING parquet SELECT * FROM {{rows}}", rows=frame)


WRITES = {
    "plain": overwrite,
    "partitioned": lambda frame, folder: frame.withColumn("p", functions.lit(1)).write.parquet(folder, "overwrite", "p"),
    "cached": lambda frame, folder: overwrite(frame.cache(), folder),
    "coalesced": lambda frame, folder: overwrite(frame.coalesce(1), folder),
    "lazy checkpoint": lambda frame, folder: overwrite(frame.localCheckpoint(eager=False), folder),
    "directory": insert_overwrite_directory,
}


def left_after(spark, folder, write):
    """Runs a write over a folder of 100 rows. Returns whether it succeeded, and how many rows the folder then has."""
    overwrite(spark.range(0, 100, 1, 2).selectExpr("id % 10 AS k"), str(folder))
    try:
        write()
        succeeded = True
    except Exception:
        succeeded = False
    spark.catalog.clearCache()
    return succeeded, len(spark.read.schema("k long").parquet(str(folder)).collect()) if folder.exists() else 0


@pytest.mark.parametrize("is_adaptive", ["true", "false"])
@pytest.mark.parametrize("write", WRITES)
def test_overwriting_the_input_works_wherever_it_does_in_spark(spark, tmp_path, write, is_adaptive):
    def in_place():
        frame = spark.read.parquet(str(tmp_path)).distinct()
        WRITES[write](frame, str(tmp_path))

    with configured(spark, {"spark.sql.adaptive.enabled": is_adaptive}):
        expected = without_plugin(spark, lambda: left_after(spark, tmp_path, in_place))
        assert left_after(spark, tmp_path, in_place) in [expected, (True, 10)]
    if (write, is_adaptive) == ("plain", "true"):
        assert expected == (True, 10)


@pytest.mark.parametrize("keys", [[], ["k"]])
@pytest.mark.parametrize("total", ["sum(100 % id)", "sum(large)"])
def test_an_aggregation_that_fails_leaves_the_old_output(spark, tmp_path, total, keys):
    spark.range(0, 10, 1, 1).selectExpr("id", "id % 2 AS k", f"{2**62} AS large").write.parquet(str(tmp_path / "in"))
    totals = spark.read.parquet(str(tmp_path / "in")).groupBy(keys).agg(functions.expr(total))
    assert "TidewaterAggregate" in plan_of(totals)
    assert left_after(spark, tmp_path / "out", lambda: overwrite(totals, str(tmp_path / "out"))) == (False, 100)


@pytest.fixture(scope="module")
def table(spark, tmp_path_factory):
    folder = str(tmp_path_factory.mktemp("table"))
    spark.range(0, 600, 1, 2).selectExpr("id", "id % 6 AS k", "id % 2 AS p").write.parquet(folder, "overwrite", "p")
    return spark.read.parquet(folder)


AGGREGATIONS = {
    "by some keys": lambda table: table.repartition(5, "k").distinct(),
    "by a renamed key": lambda table: table.repartition(5, "k").selectExpr("k AS key", "id").distinct(),
    "to one partition": lambda table: table.repartition(1).groupBy("id").count(),
    "coalesced": lambda table: table.coalesce(1).groupBy("id").count(),
    "by another column": lambda table: table.repartition(5, "k").groupBy("id").count(),
}


@pytest.mark.parametrize("aggregation", AGGREGATIONS)
def test_rows_are_in_the_partitions_in_which_spark_has_them(spark, table, aggregation):
    def placed():
        return sorted(AGGREGATIONS[aggregation](table).select("*", functions.spark_partition_id()).collect())

    with configured(spark, {"spark.sql.adaptive.coalescePartitions.enabled": "false"}):
        assert placed() == without_plugin(spark, placed)
    assert ("TidewaterAggregate" in plan_of(AGGREGATIONS[aggregation](table))) == (aggregation == "by another column")


def test_an_aggregated_frame_lists_its_input_files(spark, table):
    def listed():
        return sorted(table.where("p = 1").distinct().inputFiles())

    assert listed() == without_plugin(spark, listed) != []


@pytest.mark.parametrize("layout", ["", "PARTITIONED BY (p)"])
def test_an_insert_between_planning_and_running_is_seen_as_in_spark(spark, tmp_path, layout):
    def counts():
        spark.sql(f"CREATE TABLE growing (id BIGINT, p BIGINT) USING parquet {layout} LOCATION '{tmp_path}'")
        spark.sql("INSERT OVERWRITE growing VALUES (1, 1)")
        frame = spark.sql("SELECT count(id) FROM growing UNION ALL SELECT id FROM growing")
        assert ("TidewaterAggregate" in plan_of(frame)) == (spark.conf.get("spark.tidewater.enabled", "true") == "true")
        spark.sql("INSERT INTO growing VALUES (5, 1), (7, 2)")
        rows = sorted(row[0] for row in frame.collect())
        spark.sql("DROP TABLE growing")
        return rows

    with configured(spark, {"spark.tidewater.fallback": "false"}):
        assert counts() == without_plugin(spark, counts) == [1, 3, 5, 7]
