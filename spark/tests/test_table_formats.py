"""Tests Delta and Iceberg tables on a worker that the plug-in starts. Both formats exist only for Spark 4.1."""

from pathlib import Path

import pyspark
import pytest

from harness import check, configured, damage_page_header, damage_row_counts, plan_of

pytestmark = pytest.mark.skipif(not pyspark.__version__.startswith("4.1"), reason="needs Spark 4.1")

ROWS = """SELECT id, id % 3 AS day, concat('d', id % 5) AS depot, CAST(id / 4 AS DECIMAL(9, 2)) AS charge,
                 timestamp_seconds(id * 3600) AS at FROM range(0, 200, 1, 1)"""
QUERY = "SELECT day, depot, count(DISTINCT id), avg(charge), max(at) FROM {} GROUP BY ROLLUP(day, depot)"


@pytest.fixture(scope="module")
def spark(start_spark, tmp_path_factory):
    extensions = [
        "tidewater.spark.TidewaterExtensions",
        "io.delta.sql.DeltaSparkSessionExtension",
        "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    ]
    settings = {
        "spark.plugins": "tidewater.spark.TidewaterPlugin",
        "spark.sql.extensions": ",".join(extensions),
        "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
        "spark.databricks.delta.snapshotPartitions": "1",
        "spark.sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.ice.type": "hadoop",
        "spark.sql.catalog.ice.warehouse": str(tmp_path_factory.mktemp("iceberg")),
    }
    session = start_spark("local[2]", settings)
    yield session
    session.stop()


def test_delta_tables_are_read_at_their_snapshot(spark):
    spark.sql(f"CREATE TABLE scans USING delta PARTITIONED BY (day) AS {ROWS}")
    spark.sql("DELETE FROM scans WHERE id < 20")
    check(spark, QUERY.format("scans WHERE day > 0 AND id < 150"))
    check(spark, QUERY.format("scans VERSION AS OF 0"))

    spark.sql("ALTER TABLE scans SET TBLPROPERTIES (delta.enableDeletionVectors = true)")
    spark.sql("DELETE FROM scans WHERE id = 100")
    check(spark, QUERY.format("scans"), declined="deletion vectors")


def test_a_subquery_is_not_given_a_delta_snapshot_of_its_own(spark):
    spark.sql(f"CREATE TABLE versioned USING delta AS {ROWS}")
    sql = "SELECT sum(id), (SELECT sum(day) FROM versioned) FROM versioned"
    check(spark, sql)
    assert plan_of(spark.sql(sql)).count("TidewaterAggregate") == 1


def test_scans_that_delta_does_not_pin_are_not_given_snapshots_of_their_own(spark):
    spark.sql(f"CREATE TABLE unpinned USING delta AS {ROWS}")
    spark.sql("CREATE TABLE ice.totals (a BIGINT, b BIGINT) USING iceberg")
    twice = "SELECT * FROM (SELECT sum(id) FROM unpinned), (SELECT day FROM unpinned)"

    def plan_of_insert(query):
        return spark.sql(f"EXPLAIN INSERT INTO ice.totals {query}").first()[0]

    assert "TidewaterAggregate" not in plan_of_insert(twice)
    assert "TidewaterAggregate" not in plan_of_insert("SELECT sum(id), (SELECT sum(day) FROM unpinned) FROM unpinned")
    assert "TidewaterAggregate" in plan_of_insert("SELECT sum(id), sum(day) FROM unpinned")
    check(spark, twice)
    with configured(spark, {"spark.databricks.delta.stats.skipping": "false"}):
        assert "TidewaterAggregate" not in plan_of(spark.sql(twice))


def test_integers_that_delta_has_widened_to_decimals_need_no_fallback(spark):
    spark.sql("CREATE TABLE widened (s SMALLINT, i INT, l BIGINT) USING delta TBLPROPERTIES (delta.enableTypeWidening = true)")
    spark.sql(f"INSERT INTO widened VALUES (1, 2, 3), (-32768, {-(2**31)}, {2**63 - 1}), (NULL, NULL, NULL)")
    for column, kind in [("s", "DECIMAL(10, 0)"), ("i", "DECIMAL(12, 2)"), ("l", "DECIMAL(22, 2)")]:
        spark.sql(f"ALTER TABLE widened ALTER COLUMN {column} TYPE {kind}")
    check(spark, "SELECT DISTINCT * FROM widened")


def test_a_delta_table_with_column_mapping_stays_in_spark(spark):
    spark.sql(f"CREATE TABLE mapped USING delta TBLPROPERTIES (delta.columnMapping.mode = 'name') AS {ROWS}")
    check(spark, QUERY.format("mapped"), declined="column mapping")


def test_iceberg_tables_are_read_at_their_snapshot(spark):
    # Small splits make Iceberg divide each file among several tasks.
    sizes = "'read.split.target-size' = 1000, 'write.parquet.row-group-size-bytes' = 100"
    spark.sql(f"CREATE TABLE ice.scans USING iceberg TBLPROPERTIES ({sizes}) AS {ROWS}")
    spark.sql("ALTER TABLE ice.scans CREATE TAG first")
    spark.sql("ALTER TABLE ice.scans ADD PARTITION FIELD day")
    spark.sql("ALTER TABLE ice.scans ADD COLUMN added INT")
    spark.sql(f"INSERT INTO ice.scans SELECT *, 7 FROM ({ROWS})")
    spark.sql("DELETE FROM ice.scans WHERE id = 20")
    check(spark, QUERY.format("ice.scans WHERE day > 0 AND id < 150"))
    check(spark, QUERY.format("ice.scans VERSION AS OF 'first'"))
    check(spark, "SELECT added, count(*) FROM ice.scans GROUP BY 1")
    check(spark, "SELECT content, sum(record_count) FROM ice.scans.files GROUP BY 1", declined="metadata")

    spark.sql("ALTER TABLE ice.scans DROP COLUMN added")
    spark.sql("ALTER TABLE ice.scans ADD COLUMN added INT")
    check(spark, "SELECT added, count(*) FROM ice.scans GROUP BY 1", declined="renamed or replaced")

    spark.sql("ALTER TABLE ice.scans SET TBLPROPERTIES ('write.delete.mode' = 'merge-on-read')")
    spark.sql("DELETE FROM ice.scans WHERE id = 100")
    check(spark, QUERY.format("ice.scans"), declined="delete files")


def test_iceberg_columns_whose_names_are_escaped_in_the_files_stay_in_spark(spark):
    spark.sql("CREATE TABLE ice.names USING iceberg AS SELECT id, id AS `a b`, id AS `a-b`, id AS `2nd` FROM range(9)")
    for name in ["a b", "a-b", "2nd"]:
        check(spark, f"SELECT sum(`{name}`) FROM ice.names", declined="under another name")
    check(spark, "SELECT sum(id) FROM ice.names")

    spark.sql("ALTER TABLE ice.names DROP COLUMN `a b`")
    spark.sql("ALTER TABLE ice.names ADD COLUMN a_x20b BIGINT")
    check(spark, "SELECT sum(a_x20b) FROM ice.names", declined="another column under the name")


EXPIRE = "CALL ice.system.expire_snapshots('{}', TIMESTAMP'2999-01-01', clean_expired_metadata => true)"
FORGOTTEN_HISTORIES = {
    "replaced": [
        "CREATE TABLE ice.{} (k INT) USING iceberg",
        "ALTER TABLE ice.{} ADD COLUMN x INT",
        "INSERT INTO ice.{} VALUES (1, 100)",
        "ALTER TABLE ice.{} DROP COLUMN x",
        "INSERT INTO ice.{} VALUES (2)",
        EXPIRE,
        "ALTER TABLE ice.{} ADD COLUMN x INT",
    ],
    "renamed": [
        "CREATE TABLE ice.{} (x INT) USING iceberg",
        "ALTER TABLE ice.{} RENAME COLUMN x TO y",
        "INSERT INTO ice.{} VALUES (100)",
        "ALTER TABLE ice.{} RENAME COLUMN y TO x",
        "INSERT INTO ice.{} VALUES (2)",
        EXPIRE,
    ],
    "imported": [
        "CREATE TABLE source USING parquet PARTITIONED BY (x) AS SELECT 1 AS k, 100 AS x",
        "CREATE TABLE ice.{} (k INT, x INT) USING iceberg PARTITIONED BY (x)",
        "CALL ice.system.add_files('{}', 'spark_catalog.default.source')",
        "ALTER TABLE ice.{} UNSET TBLPROPERTIES ('schema.name-mapping.default')",
    ],
}


@pytest.mark.parametrize("history", FORGOTTEN_HISTORIES)
def test_iceberg_files_whose_history_the_table_has_forgotten_are_read_by_id(spark, history):
    for statement in FORGOTTEN_HISTORIES[history]:
        spark.sql(statement.format(f"forgotten.{history}"))
    with configured(spark, {"spark.tidewater.fallback": "true"}):
        check(spark, f"SELECT x, count(*) FROM ice.forgotten.{history} GROUP BY x")


def test_the_fallback_reads_the_iceberg_snapshot_that_was_planned(spark):
    spark.sql("CREATE TABLE ice.growing USING iceberg AS SELECT id FROM range(10)")
    unreachable = {"spark.tidewater.cluster": "127.0.0.1:1", "spark.tidewater.timeout": "1s"}
    with configured(spark, unreachable | {"spark.tidewater.fallback": "true"}):
        total = spark.sql("SELECT sum(id) FROM ice.growing")
        assert "TidewaterAggregate" in plan_of(total)
        spark.sql("INSERT INTO ice.growing VALUES (1000)")
        assert total.collect()[0][0] == 45


@pytest.mark.parametrize("table, kind", [("damaged", "delta"), ("ice.db.damaged", "iceberg")])
def test_a_damaged_page_header_that_spark_detects_is_not_aggregated(spark, table, kind):
    spark.sql(f"CREATE TABLE {table} USING {kind} AS SELECT nullif(id, 0) AS id FROM range(0, 50000, 1, 1)")
    query = f"SELECT count(DISTINCT id % 1000) FROM {table}"
    check(spark, query)
    file = spark.sql(f"SELECT input_file_name() FROM {table}").first()[0]
    damage_page_header(Path(file.removeprefix("file:")))
    with configured(spark, {"spark.tidewater.fallback": "true"}), pytest.raises(Exception, match="ChecksumException"):
        print(spark.sql(query).collect())


@pytest.mark.parametrize("name", ["_pos", "_spec_id"])
def test_a_metadata_column_is_not_read_from_a_dropped_column_of_its_name(spark, name):
    table = f"ice.dropped{name}"
    spark.sql(f"CREATE TABLE {table} USING iceberg AS SELECT 1 AS n, 7 AS {name}")
    spark.sql(f"ALTER TABLE {table} DROP COLUMN {name}")
    assert spark.sql(f"SELECT sum({name}) FROM {table}").first()[0] == 0


def test_a_damaged_iceberg_footer_that_spark_detects_is_not_counted(spark):
    spark.sql("CREATE TABLE ice.miscounted USING iceberg AS SELECT id FROM range(0, 50, 1, 1)")
    # Iceberg would answer count(*) from its manifests.
    query = "SELECT sum(1) FROM ice.miscounted"
    check(spark, query)
    file = spark.sql("SELECT input_file_name() FROM ice.miscounted").first()[0]
    damage_row_counts(Path(file.removeprefix("file:")))
    with configured(spark, {"spark.tidewater.fallback": "true"}), pytest.raises(Exception, match="ChecksumException"):
        print(spark.sql(query).collect())


def test_a_column_that_spark_fills_with_positions_is_left_to_spark(spark):
    spark.sql("CREATE TABLE positions USING delta AS SELECT 7L AS _tmp_metadata_row_index")
    query = "SELECT sum(_tmp_metadata_row_index) FROM positions"
    assert spark.sql(query).first()[0] == 0
    check(spark, query, declined="positions")
