"""What is left of some bugs of lake tables, where nothing in the table or its catalog shows the danger."""

import json
import shutil

from fixtures.keeping import KEEPS_NO_SNAPSHOTS, KEEPS_NOTHING, RETENTION, Lake, refusing, said
from fixtures.services import Proxy, s3
from fixtures.sharing import rest_catalog, spark_session
from harness import expect, main, open_bug


@open_bug
def an_old_retry_without_a_cluster_leaves_the_successor_of_a_table_that_another_engine_dropped_alone(folder):
    """A request changes the tables of one name at most once.

    Bug: 1901
    Cause: Another engine's DROP keeps no ids, the next table has another folder, and the namespace notes only the latest 36.
    Fix: None is possible with a bounded record outside the table.
    """
    with rest_catalog(folder) as (url, catalog):
        lake, request = Lake(url, "db"), ("DELETE FROM lake.db.t", "--request-id", "night")
        lake.run("CREATE TABLE t AS SELECT 1 AS n")
        lake.run(*request)
        for later in range(36):
            lake.run("ALTER TABLE lake.db.t SET TBLPROPERTIES ('night' = 'later')", "--request-id", later)
        catalog.drop_table("db.t")
        lake.run(f"CREATE TABLE t LOCATION '{folder}/elsewhere' AS SELECT 2 AS n")
        retry = lake.attempt(*request)
        expect((found := lake.rows("SELECT n FROM t")) == ["2"], f"the retry gave {said(retry)}, and the new table has {found}")


@open_bug
def vacuum_keeps_the_version_of_an_idle_entry_in_another_catalog(folder):
    """Of two entries of one Iceberg table, neither loses a file to the other's VACUUM.

    Bug: 2081
    Cause: Registering a table writes nothing to its folder, or to the first catalog.
    Fix: None is possible. `gc.enabled=false` is the format's own protection for such a table.
    """
    (folder / "second").mkdir()
    with rest_catalog(folder) as (url, catalog), rest_catalog(folder / "second") as (other_url, other):
        lake = Lake(url, "db")
        lake.run(f"CREATE TABLE t {KEEPS_NO_SNAPSHOTS} AS SELECT 1 AS n")
        other.register_table("db.idle", catalog.load_table("db.t").metadata_location)
        lake.run("INSERT OVERWRITE t SELECT 2; VACUUM t")
        expect((found := Lake(other_url, "db").rows("SELECT n FROM idle")) == ["1"], f"the other entry gave {found}")


@open_bug
def sparks_restore_that_ignores_missing_files_leaves_a_readable_table(folder):
    """Another engine's RESTORE of a version that VACUUM has given up fails, or gives a whole table.

    Bug: 1905
    Cause: With `ignoreMissingFiles`, Spark restores a version without looking for its files.
    Fix: Delete the expired commits too, against the log's own retention.
    """
    lake = Lake(folder / "lake")
    lake.run(f"CREATE TABLE t {KEEPS_NOTHING} AS SELECT 1 AS n; INSERT OVERWRITE t SELECT 2; VACUUM t")
    lake.run(f"ALTER TABLE t UNSET TBLPROPERTIES ('{RETENTION}')")
    with spark_session(folder, **{"spark.sql.files.ignoreMissingFiles": "true"}) as spark:
        spark(f"RESTORE delta.`{folder}/lake/t` TO VERSION AS OF 0", may_fail=True)
    expect((found := lake.rows("SELECT n FROM t")) in (["1"], ["2"]), f"the table gave {found}")


@open_bug
def a_cut_commit_that_nothing_counts_is_noticed(folder):
    """A Delta commit that has lost whole lines is refused.

    Bug: 1916
    Cause: The protocol requires no count, and without one the rest is a valid commit.
    Fix: None is possible for such a writer.
    """
    lake = Lake(folder / "lake")
    lake.run("CREATE TABLE t (n INT) PARTITIONED BY (day INT); INSERT INTO t VALUES (1, 1), (2, 2)")
    commit = folder / f"lake/t/_delta_log/{1:020}.json"
    adds = [line for line in commit.read_text().splitlines() if "add" in json.loads(line)]
    commit.write_text(adds[0])
    expect(isinstance(found := lake.rows("SELECT n FROM t"), str), f"the table gave {found}")


@open_bug
def a_current_spark_with_legacy_settings_replaces_the_first_rows_of_its_table(folder):
    """A Spark that logs local times and compares them as text replaces the rows that Tidewater has inserted.

    Bug: 1332
    Cause: An empty table's log shows the writer's release, and not these settings.
    Fix: Require `partition_times` for every table of another engine, which `--output` cannot give.
    """
    settings = {"spark.sql.sources.partitionOverwriteMode": "dynamic", "spark.databricks.delta.dynamicPartitionOverwrite.parsePartitionValues": "false"}
    lake, table = Lake(folder / "lake"), f"delta.`{folder}/lake/t`"
    with spark_session(folder, **settings) as spark:
        spark("SET spark.databricks.delta.write.utcTimestampPartitionValues = false")
        spark(f"CREATE TABLE {table} (id INT, at TIMESTAMP) USING delta PARTITIONED BY (at)")
        lake.attempt("INSERT INTO t VALUES (1, TIMESTAMPTZ '2027-01-01 06:00:00Z')")
        spark(f"INSERT OVERWRITE {table} VALUES (9, TIMESTAMP '2027-01-01 06:00:00')")
    expect((found := lake.rows("SELECT id FROM t")) == ["9"], f"after Spark's overwrite, the table has {found}")


@open_bug
def the_successor_of_a_removed_delta_table_gets_no_commit_of_the_old_one(folder):
    """A table that is started afresh in S3 is readable, although a client of the old one was paused just before its commit.

    Bug: 3039
    Cause: A conditional put shows only that its own version is free, and another writer may build on it at once.
    Fix: None is possible, since S3 cannot make a put depend on another object.
    """
    with s3(folder) as proxy:
        lake = Lake("s3://lake/night")

        def start_afresh():
            shutil.rmtree(folder / "s3/lake/night/t")
            lake.run("CREATE TABLE t AS SELECT 50 AS n")

        lake.run("CREATE TABLE t AS SELECT 1 AS n")
        proxy.once(lambda method, path, _: method == "PUT" and "_delta_log" in path, start_afresh)
        assert lake.attempt("INSERT INTO t VALUES (4)").returncode == 4
        expect((found := lake.rows("SELECT n FROM t")) == ["50"], f"the new table gave {found}")


@open_bug
def vacuum_passes_another_table_that_its_catalog_cannot_load(folder):
    """One broken table does not stop the VACUUM of the others.

    Bug: 3163
    Cause: That table may be a second entry of the one that is vacuumed, and only loading it would tell.
    Fix: None is safe.
    """
    with rest_catalog(folder) as (url, _), Proxy(int(url.rsplit(":", 1)[1])) as proxy:
        lake = Lake(proxy.url, "db")
        lake.run(f"CREATE TABLE broken (n INT); CREATE TABLE t {KEEPS_NO_SNAPSHOTS} AS SELECT 1 AS n; INSERT OVERWRITE t SELECT 2")
        with refusing(proxy, "/tables/broken", 400):
            done = lake.attempt("VACUUM t")
        assert done.returncode == 0 or "db.broken" in done.stderr, said(done)
        expect(done.returncode == 0, said(done))


if __name__ == "__main__":
    main()
