"""Spark writes and changes Delta and Iceberg tables, and both engines run the same SQL on them."""

import glob
import os

import harness
import pyarrow as pa
import pyarrow.parquet as pq
import rest_catalog
from lake_checks import refused, run

os.environ["SPARK_LOCAL_IP"] = "127.0.0.1"
from pyspark.sql import SparkSession

SETTINGS = {
    "spark.driver.extraClassPath": ":".join(glob.glob(os.environ["LAKE_JARS"] + "/*.jar")),
    "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=200m -XX:+UseSerialGC",
    "spark.sql.extensions": "io.delta.sql.DeltaSparkSessionExtension,"
    "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
    "spark.sql.catalog.spark_catalog": "org.apache.spark.sql.delta.catalog.DeltaCatalog",
    "spark.sql.catalog.ice": "org.apache.iceberg.spark.SparkCatalog",
    "spark.sql.catalog.ice.type": "hadoop",
    "spark.sql.catalog.ice.cache-enabled": "false",
    "spark.sql.catalog.ice.warehouse": os.path.abspath("ice"),
    "spark.databricks.delta.snapshotPartitions": "1",
    # Several row groups in a file show whether deleted positions survive splits and pruning.
    "spark.hadoop.parquet.block.size": "20000",
    "spark.sql.session.timeZone": "UTC",
    "spark.sql.shuffle.partitions": "1",
    "spark.local.dir": "spark",
    "spark.ui.enabled": "false",
    "spark.ui.showConsoleProgress": "false",
}
spark = SparkSession.builder.master("local[2]").config(map=SETTINGS).getOrCreate()
spark.sparkContext.setLogLevel("ERROR")
sql = spark.sql


def rows(start, end):
    return f"""SELECT CAST(id AS INT) AS n, CAST(id * 0.25 AS DECIMAL(9, 2)) AS price, md5(string(id)) AS note,
        array('a/b: c%', 'Tromsø', NULL)[id % 3] AS city, timestamp_micros(1800000000000000 + id * 1001) AS at,
        if(id % 5 > 0, named_struct('zip', nullif(id % 7, 0)), NULL) AS address FROM range({start}, {end}, 1, 1)"""


def check(query, path, table):
    """Returns what the job reports of its input."""
    found, report = run(query, path)
    wanted = sorted(map(tuple, sql(query.replace(" t ", f" {table} ")).collect()), key=repr)
    assert found == wanted, (query, path, found[:5], wanted[:5])
    return report


def check_changed_table(path, table):
    totals = "SELECT city, address.code, count(*), sum(n), sum(cost), count(DISTINCT note) FROM t GROUP BY 1, 2"
    check(totals, path, table)
    check("SELECT count(*) FROM t ", path, table)
    report = check("SELECT count(*), sum(cost), max(note) FROM t WHERE n BETWEEN 20000 AND 23000", path, table)
    assert report["pruned"]["files"] >= 3 and report["pruned"]["row_groups"] > 0, report
    assert check("SELECT count(*) FROM t WHERE city = 'Tromsø'", path, table)["pruned"]["files"] >= 2


def change(table, alter_type):
    """Deletes and updates rows, and gives the name of a dropped column to a new one."""
    sql(f"DELETE FROM {table} WHERE n % 11 = 0 OR n BETWEEN 5000 AND 19000")
    sql(f"UPDATE {table} SET price = -price WHERE n % 13 = 0")
    sql(f"ALTER TABLE {table} RENAME COLUMN price TO cost")
    sql(f"ALTER TABLE {table} RENAME COLUMN address.zip TO code")
    sql(f"ALTER TABLE {table} DROP COLUMN note")
    sql(f"ALTER TABLE {table} ADD COLUMN note STRING")
    sql(f"ALTER TABLE {table} ALTER COLUMN n TYPE BIGINT")
    alter_type()
    later = f"SELECT n * 1000000000L, price, city, at, named_struct('code', address.zip), note FROM ({rows(30000, 31000)})"
    sql(f"INSERT INTO {table} {later}")


FIRST = "SELECT city, count(*), sum(price), count(DISTINCT note) FROM t GROUP BY 1"


def check_delta():
    for mode in ["name", "id"]:
        path = os.path.abspath(f"delta {mode}")
        table = f"delta.`{path}`"
        features = "'delta.enableDeletionVectors' = 'true', 'delta.enableTypeWidening' = 'true', 'delta.checkpointInterval' = '6'"
        sql(f"""CREATE TABLE {table} USING delta PARTITIONED BY (city)
                TBLPROPERTIES ({features}, 'delta.columnMapping.mode' = '{mode}') AS {rows(0, 30000)}""")
        if mode == "name":
            # The log has this maximum only to the millisecond.
            check("SELECT count(*) FROM t WHERE at >= CAST('2027-01-15 08:00:30.028999' AS TIMESTAMP)", path, table)
            change(table, lambda: sql(f"ALTER TABLE {table} ALTER COLUMN cost TYPE DECIMAL(20, 4)"))
            assert glob.glob(f"{path}/**/deletion_vector*", recursive=True) and glob.glob(f"{path}/_delta_log/*.checkpoint*")
            check_changed_table(path, table)
        check(FIRST, f"{path}#version=0", f"{table} VERSION AS OF 0")

    # A cluster table gets the current rows.
    harness.tidewater("run", 'SELECT address.code AS "address.code" FROM t', "--table", "t=delta name", "--save", "saved")
    totals = "SELECT count(*), sum(address.code) FROM {}"
    wanted = ",".join(map(str, sql(totals.format(f"delta.`{os.path.abspath('delta name')}`")).first()))
    assert harness.tidewater("run", totals.format("saved"), "--format", "csv").endswith(f"\n{wanted}")


def check_rest_catalog():
    """Spark reads the same tables through the same catalog, with Iceberg's own client."""
    sql(f"CREATE TABLE ice.logistics.north.scans USING iceberg AS {rows(0, 100)}")
    uri = rest_catalog.serve(spark, "ice")
    spark.conf.set("spark.sql.catalog.rest", "org.apache.iceberg.spark.SparkCatalog")
    settings = {"type": "rest", "uri": uri, "warehouse": "night", "credential": rest_catalog.CREDENTIAL}
    for name, value in {**settings, "io-impl": "org.apache.iceberg.hadoop.HadoopFileIO"}.items():
        spark.conf.set(f"spark.sql.catalog.rest.{name}", value)
    at = f"#catalog={uri}&warehouse=night"
    for variable, secret in [("TIDEWATER_ICEBERG_TOKEN", "wrong-secret"), ("TIDEWATER_ICEBERG_CREDENTIAL", "night:wrong-secret")]:
        assert "wrong-secret" not in refused(FIRST, f"db.v2{at}", "401", 2, env={**os.environ, variable: secret})
    refused(FIRST, f"db.none{at}", "no such table", env={**os.environ, "TIDEWATER_ICEBERG_TOKEN": rest_catalog.TOKEN})
    os.environ["TIDEWATER_ICEBERG_CREDENTIAL"] = rest_catalog.CREDENTIAL
    for table in ["db.v2", "db.v3", "logistics.north.scans"]:
        check("SELECT city, count(*), sum(n) FROM t GROUP BY 1", table + at, f"rest.{table}")
    check(FIRST, f"db.v3{at}&snapshot=first", "rest.db.v3 VERSION AS OF 'first'")


def check_iceberg():
    for version in [2, 3]:
        path, table = f"ice/db/v{version}", f"ice.db.v{version}"
        sql(f"""CREATE TABLE {table} USING iceberg PARTITIONED BY (city) TBLPROPERTIES ('format-version' = '{version}',
                'write.delete.mode' = 'merge-on-read', 'write.update.mode' = 'merge-on-read',
                'write.parquet.row-group-size-bytes' = '20000') AS {rows(0, 30000)}""")
        sql(f"ALTER TABLE {table} CREATE TAG first")
        change(table, lambda: sql(f"ALTER TABLE {table} REPLACE PARTITION FIELD city WITH bucket(3, n)"))
        assert glob.glob(f"{path}/data/**/*deletes.{'parquet' if version == 2 else 'puffin'}", recursive=True)
        check_changed_table(path, table)
        check(FIRST, f"{path}#snapshot=first", f"{table} VERSION AS OF 'first'")
    check_rest_catalog()

    # Flink writes equality deletes. Spark only reads them, so they are committed through Iceberg's own API.
    path, table = "ice/db/upserts", "ice.db.upserts"
    sql(f"CREATE TABLE {table} USING iceberg AS {rows(0, 9000)}")
    iceberg = spark._jvm.org.apache.iceberg
    api = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, table)
    ids = {name: api.schema().findField(name).fieldId() for name in ["n", "city"]}
    schema = pa.schema(pa.field(name, kind, metadata={"PARQUET:field_id": str(ids[name])})
                       for name, kind in [("n", pa.int32()), ("city", pa.string())])
    keys = os.path.abspath(f"{path}/data/keys.parquet")
    pq.write_table(pa.table({"n": range(6000), "city": ["Tromsø", None] * 3000}, schema), keys)
    key_ids = spark.sparkContext._gateway.new_array(spark._jvm.int, 2)
    key_ids[0], key_ids[1] = ids.values()
    deletes = iceberg.FileMetadata.deleteFileBuilder(api.spec()).ofEqualityDeletes(key_ids).withPath(keys)
    api.newRowDelta().addDeletes(deletes.withFileSizeInBytes(os.path.getsize(keys)).withRecordCount(6000).build()).commit()
    sql(f"INSERT INTO {table} {rows(0, 100)}")
    assert check("SELECT count(*) FROM t ", path, table)["rows"] == 9000 - 2000 + 100
    check("SELECT city, sum(price) FROM t WHERE price > 5 GROUP BY 1", path, table)

    # This query runs in the client.
    picked = harness.tidewater("run", "SELECT n FROM t WHERE n BETWEEN 10 AND 12 ORDER BY n", "--table", "t=ice/db/v3", "--format", "csv")
    assert picked.split() == ["n", "10", "12"], picked

    sql("CREATE TABLE ice.db.orc USING iceberg TBLPROPERTIES ('write.format.default' = 'orc') AS SELECT 1 AS n")
    refused("SELECT count(*) FROM t", "ice/db/orc", "orc format, which is not supported")


def check_imported_bounds():
    # An import records this file's bounds in milliseconds and in hundredths, whatever the table's types.
    os.mkdir("hive")
    columns = {"at": pa.array([1800000000000], pa.timestamp("ms", "UTC")), "price": pa.array([1], pa.int8()).cast(pa.decimal128(9, 2))}
    pq.write_table(pa.table(columns), "hive/a.parquet")
    sql("CREATE TABLE ice.db.imported (at TIMESTAMP, price DECIMAL(12, 4)) USING iceberg")
    sql(f"CALL ice.system.add_files('db.imported', '`parquet`.`{os.path.abspath('hive')}`')")
    sql("INSERT INTO ice.db.imported VALUES (timestamp_micros(0), 0)")
    for condition in ["at > '2027-01-01'", "price = 1"]:
        found, report = run(f"SELECT count(*) FROM t WHERE {condition}", "ice/db/imported")
        assert found == [(1,)] and report["pruned"]["files"] == 1, (condition, found, report)

    # Strings prune a file that the Java library has written, although it has several row groups.
    sql("CREATE TABLE ice.db.words USING iceberg TBLPROPERTIES ('write.parquet.row-group-size-bytes' = '1000') "
        "AS SELECT md5(string(id)) AS word FROM range(0, 1000, 1, 1)")
    assert pq.read_metadata(glob.glob("ice/db/words/data/*.parquet")[0]).num_row_groups > 1
    assert run("SELECT count(*) FROM t WHERE word > 'x'", "ice/db/words")[1]["pruned"]["files"] == 1
