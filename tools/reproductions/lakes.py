"""Delta and Iceberg tables that Tidewater shares with Spark, deltalake and PyIceberg."""

import json
import os
import time
import uuid

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import computing, filling, retrying
from fixtures.retrying import last_line
from fixtures.services import ONE_WORKER, REFUSED, TOTALS, answer, days, old_release, said, spark
from fixtures.sharing import file_of_ids, is_refused, rest_catalog, rows, run, spark_session
from harness import case, expect, local_cluster, main, ok, open_bug, tidewater


@case
def spark_can_read_an_imported_iceberg_table_after_a_change(folder):
    """Spark can still read and change a table of version 2 that `add_files`, `migrate` or `snapshot` has filled, after Tidewater has changed it.

    Bug: 733
    """
    files = [file_of_ids(folder / "a.parquet", 1, 2), file_of_ids(folder / "b.parquet", 3)]
    with rest_catalog(folder) as (url, _), spark_session(folder, url) as spark:

        def after_delete(name, manifest_version, by_spark=False):
            spark(f"CREATE TABLE rest.db.{name} (id BIGINT) USING iceberg")
            spark(["append_manifest", f"rest.db.{name}", manifest_version, files])
            if by_spark:
                spark(f"DELETE FROM rest.db.{name} WHERE id = 1")
            elif is_refused(run(f"db.{name}#catalog={url}", "DELETE FROM t WHERE id = 1")) and manifest_version == 1:
                spark(f"DELETE FROM rest.db.{name} WHERE id = 1")
            return spark(f"SELECT * FROM rest.db.{name}", may_fail=True)

        assert after_delete("newer", 2) == after_delete("theirs", 1, by_spark=True) == [[2], [3]]
        found = after_delete("ours", 1)
    expect(found == [[2], [3]], f"after Tidewater's DELETE, expected [[2], [3]], and Spark's SELECT {found}")


@case
def an_equality_delete_spares_rows_that_were_imported_later(folder):
    """An Iceberg equality delete does not apply to rows that `add_files` has imported after it, and OPTIMIZE keeps them.

    Bug: 734
    """
    with rest_catalog(folder) as (url, _), spark_session(folder, url) as spark:

        def read_and_optimized(version):
            name, path = f"rest.db.t{version}", f"db.t{version}#catalog={url}"
            spark(f"CREATE TABLE {name} USING iceberg AS SELECT * FROM range(1, 3)")
            spark(["add_equality_deletes", name, *file_of_ids(folder / "deleted.parquet", 1)])
            spark(["append_manifest", name, version, [file_of_ids(folder / "imported.parquet", 1, 3)]])
            assert spark(f"SELECT * FROM {name}") == [[1], [2], [3]]
            read = rows(path)
            assert not is_refused(run(path, "OPTIMIZE t")) or version == 1
            return read, spark(f"SELECT * FROM {name}")

        wanted = ["1", "2", "3"], [[1], [2], [3]]
        assert read_and_optimized(2) == wanted
        found = read_and_optimized(1)
    expect(found == wanted, f"Spark read {wanted[1]}. Tidewater reads {found[0]}, and after its OPTIMIZE Spark reads {found[1]}")


@case
def optimize_keeps_the_times_of_partitions_without_an_offset(folder):
    """OPTIMIZE, DELETE, UPDATE and MERGE do not move the timestamps of the rows that they only copy.

    Bug: 735
    """
    with spark_session(folder, **{"spark.sql.session.timeZone": "America/Chicago"}) as spark:

        def after_optimize(has_offsets):
            table = folder / f"offsets-{has_offsets}"
            spark(f"SET spark.databricks.delta.write.utcTimestampPartitionValues = {has_offsets}")
            spark(f"CREATE TABLE delta.`{table}` USING delta PARTITIONED BY (at) AS SELECT id, TIMESTAMP '2027-01-01 03:00:00' AS at FROM range(0, 2, 1, 2)")
            assert spark(f"SELECT id, string(at) FROM delta.`{table}`") == wanted
            assert is_refused(run(table, "OPTIMIZE t")) == (has_offsets == "false")
            ok(run(f"{table}#writer_zone=America/Chicago", "OPTIMIZE t"))
            return spark(f"SELECT id, string(at) FROM delta.`{table}`")

        wanted = [[0, "2027-01-01 03:00:00"], [1, "2027-01-01 03:00:00"]]
        assert after_optimize("true") == wanted
        found = after_optimize("false")
    expect(found == wanted, f"Spark read {wanted} before Tidewater's OPTIMIZE, and reads {found} after it")


@case
def a_checkpoint_keeps_the_removed_files_of_the_retention_period(folder):
    """After a commit by Tidewater, a plain VACUUM still spares the versions within the table's `delta.deletedFileRetentionDuration`.

    Bug: 736
    """
    day = 86_400
    with spark_session(folder) as spark:

        def first_version_after_vacuum(name, retention):
            table = folder / name
            settings = f"'delta.deletedFileRetentionDuration' = '{retention}', 'delta.checkpointInterval' = '4'"
            spark(f"CREATE TABLE delta.`{table}` USING delta TBLPROPERTIES ({settings}) AS SELECT 1 AS id")
            spark(f"INSERT OVERWRITE delta.`{table}` VALUES (2)")
            commit = table / f"_delta_log/{1:020}.json"
            actions = list(map(json.loads, commit.read_text().splitlines()))
            [removal] = [action["remove"] for action in actions if "remove" in action]
            removal["deletionTimestamp"] -= 10 * day * 1000
            os.utime(table / removal["path"], (time.time() - 60 * day,) * 2)
            commit.write_text("".join(json.dumps(action) + "\n" for action in actions))
            for checksum in commit.parent.glob("*.crc"):
                checksum.unlink()
            spark(f"VACUUM delta.`{table}`")
            assert rows(f"{table}#version=0") == ["1"]
            assert not is_refused(run(table, "INSERT INTO t VALUES (3)")) or name == "short"
            spark(f"VACUUM delta.`{table}`")
            return spark(f"SELECT * FROM delta.`{table}` VERSION AS OF 0", may_fail=True)

        assert first_version_after_vacuum("long", "interval 30 days") == [[1]]
        found = first_version_after_vacuum("short", "30 days")
    expect(found == [[1]], f"the version of ten days ago, in a table that keeps 30 days: expected [[1]], and Spark {found}")


@case
def vacuum_spares_a_delta_table_of_the_previous_release_that_this_one_has_changed(folder):
    """After 0.3 has written to a Delta table of 0.2 without a warning, Spark's VACUUM deletes none of its live files.

    Bug: 737
    """
    (source := folder / "t.csv").write_text("city,n\nTromsø,1\nOslo,2\n")
    write = ("run", "SELECT city, sum(n) AS n FROM t GROUP BY city", "--table", f"t={source}", "--output-format", "delta", "--partition-by", "city")
    ok(tidewater(*write, "--output", folder / "new", *ONE_WORKER))
    ok(old_release(*write, "--output", folder / "old", *ONE_WORKER))
    source.write_text("city,n\nBergen,4\n")
    appends = {name: tidewater(*write, "--output", folder / name, *ONE_WORKER) for name in ("new", "old")}
    if appends["old"].returncode != 0:
        rewrite = "INSERT OVERWRITE t SELECT * FROM t"
        assert rewrite in appends["old"].stderr and answer("SELECT sum(n) FROM t", folder / "old") == ["3"]
        ok(tidewater("run", rewrite, "--table", f"t={folder / 'old'}", *ONE_WORKER))
        ok(tidewater(*write, "--output", folder / "old", *ONE_WORKER))
    spark(folder, *(f"VACUUM delta.`{folder / name}` RETAIN 0 HOURS" for name in appends))
    assert answer("SELECT sum(n) FROM t", folder / "new") == ["7"]
    found = answer("SELECT sum(n) FROM t", folder / "old")
    expect(found == ["7"], f"after an append and VACUUM, expected the sum 7, and the query was {found}")


@case
def deltalake_can_change_a_partition_with_a_non_ascii_value(folder):
    """After `deltalake` deletes, overwrites or compacts rows that Tidewater wrote, no row comes back or counts twice.

    Bug: 738
    """
    from deltalake import DeltaTable, write_deltalake

    def after_delete(table):
        assert DeltaTable(table).delete("id = 1")["num_deleted_rows"] == 1
        return rows(table, "SELECT id FROM t")

    def written_by_tidewater(name, city):
        ok(run(f"{folder / name}#format=delta", f"CREATE TABLE t PARTITIONED BY (city) AS SELECT * FROM (VALUES (1, '{city}'), (2, '{city}')) v(id, city)"))
        return folder / name

    write_deltalake(folder / "own", pa.table({"id": [1, 2], "city": ["Tromsø"] * 2}), partition_by=["city"])
    assert after_delete(folder / "own") == ["2"]
    assert after_delete(written_by_tidewater("ascii", "Oslo")) == ["2"]
    found = after_delete(written_by_tidewater("wide", "Tromsø"))
    expect(found == ["2"], f"after deltalake has deleted id 1 of the ids 1 and 2, expected ['2'], and the table has {found}")


@case
def a_renamed_iceberg_column_does_not_get_a_dropped_ones_values(folder):
    """In an imported Iceberg file, a column that was renamed to a dropped column's name keeps its own values, as in Spark and PyIceberg.

    Bug: 739
    """
    names = ["kg", "price", "depot", "route"]
    pq.write_table(pa.table({name: [-1] for name in names} | {f"{name}_new": [7] for name in names}), file := folder / "a.parquet")
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url) as spark:

        def after_renaming(table, suffix):
            catalog.create_table(table, pq.read_schema(file)).add_files([str(file)])
            for name in names:
                spark(f"ALTER TABLE rest.{table} DROP COLUMN {name}")
                spark(f"ALTER TABLE rest.{table} RENAME COLUMN {name}_new TO {name}{suffix}")
            [in_python] = catalog.load_table(table).scan().to_arrow().to_pylist()
            assert spark(f"SELECT * FROM rest.{table}") == [list(in_python.values())] == [[7] * 4]
            return run(f"{table}#catalog={url}", "SELECT * FROM t", "--format", "csv")

        assert ok(after_renaming("db.other_names", "_2")).stdout.split()[1:] == ["7,7,7,7"]
        done = after_renaming("db.same_names", "")
    found = done.stdout.split()[1:]
    expect(is_refused(done) or found == ["7,7,7,7"], f"Spark and PyIceberg read 7,7,7,7, and Tidewater {found}")


@case
def an_added_iceberg_column_is_read_from_files_imported_later(folder):
    """A column that ALTER TABLE has added has its values in Parquet files that are imported afterwards.

    Bug: 740
    """
    from pyiceberg.types import StringType

    pq.write_table(pa.table({"id": [1]}), folder / "monday.parquet")
    pq.write_table(pa.table({"id": [2], "depot": ["Oslo"]}), folder / "tuesday.parquet")
    with rest_catalog(folder) as (url, catalog):
        for name in ["theirs", "ours"]:
            catalog.create_table(f"db.{name}", pa.schema([("id", pa.int64())])).add_files([str(folder / "monday.parquet")])

        def after_import(name):
            catalog.load_table(f"db.{name}").add_files([str(folder / "tuesday.parquet")])
            return rows(f"db.{name}#catalog={url}")

        catalog.load_table("db.theirs").update_schema().add_column("depot", StringType()).commit()
        assert after_import("theirs") == ["1,", "2,Oslo"]
        if is_refused(run(f"db.ours#catalog={url}", "ALTER TABLE t ADD COLUMN depot STRING")):
            return
        found = after_import("ours")
    expect(found == ["1,", "2,Oslo"], f"expected ['1,', '2,Oslo'], and the table has {found}")


@case
def a_delta_file_that_spark_has_removed_is_not_read(folder):
    """A Delta file that was added by its absolute path is no longer read once Spark has removed it.

    Bug: 741
    """
    from deltalake import DeltaTable, write_deltalake
    from deltalake.transaction import AddAction

    pq.write_table(pa.table({"id": [2, 3]}), file := folder / "a.parquet")
    with spark_session(folder) as spark:

        def after_delete(name, path):
            write_deltalake(folder / name, pa.table({"id": [1]}))
            table = DeltaTable(folder / name)
            table.create_write_transaction([AddAction(path, file.stat().st_size, {}, 0, True, '{"numRecords": 2}')], "append", table.schema())
            spark(f"DELETE FROM delta.`{folder / name}` WHERE id = 2")
            assert spark(f"SELECT * FROM delta.`{folder / name}`") == [[1], [3]]
            return run(folder / name, "SELECT * FROM t ORDER BY id", "--format", "csv")

        assert ok(after_delete("qualified", file.as_uri())).stdout.split()[1:] == ["1", "3"]
        done = after_delete("plain", str(file))
        expect(done.stdout.split()[1:] == ["1", "3"], f"Spark reads [1, 3], and Tidewater {done.stdout.split()[1:]}: {said(done)}")
        ok(run(folder / "plain", "UPDATE t SET id = 4 WHERE id = 3"))
        found = spark(f"SELECT * FROM delta.`{folder}/plain`"), rows(folder / "plain")
        expect(found == ([[1], [4]], ["1", "4"]), f"after an UPDATE, Spark and Tidewater read {found}")
    table = DeltaTable(folder / "plain")
    table.create_write_transaction([AddAction(str(file), file.stat().st_size, {}, 0, True, '{"numRecords": 2}')], "append", table.schema())
    expect(rows(folder / "plain") == ["1", "2", "3", "4"], "a file that was added again is not read")


@open_bug
def a_checkpoint_with_two_spellings_of_a_file_is_read_without_its_commits(folder):
    """A Delta table is read although its checkpoint adds and removes a file under two spellings, and the commits are gone.

    Bug: 741
    Class: REFUSAL
    Cause: the checkpoint does not say which came last, and the kernel pairs the two by their text.
    Fix: none is known. See journal/bugs/removal-under-another-spelling.md.
    """
    from deltalake import DeltaTable, write_deltalake

    pq.write_table(pa.table({"id": [2]}), file := folder / "a.parquet")
    now = int(time.time() * 1000)
    add = {"add": {"path": str(file), "size": file.stat().st_size, "partitionValues": {}, "modificationTime": now, "dataChange": True}}
    remove = {"remove": {"path": file.as_uri(), "deletionTimestamp": now + 1, "dataChange": True}}

    def checkpoint(name, actions, ids):
        write_deltalake(table := folder / name, pa.table({"id": [1]}))
        for version, action in enumerate([*actions, {"commitInfo": {}}], 1):
            (table / f"_delta_log/{version:020}.json").write_text(json.dumps(action))
        DeltaTable(table).create_checkpoint()
        assert rows(table) == ids
        for commit in sorted(table.glob("_delta_log/*.json"))[:-1]:
            commit.unlink()
        logged = pq.read_table(next(table.glob("_delta_log/*.parquet"))).to_pylist()
        return [row[kind] for kind in ("add", "remove") for row in logged if row[kind] and row[kind]["path"].endswith("/a.parquet")]

    assert checkpoint("removed", [add, remove], ["1"]) == checkpoint("restored", [add, remove, add], ["1", "2"])
    done = run(folder / "removed", "SELECT * FROM t", "--format", "csv")
    assert done.returncode == 2 or done.stdout.split()[1:] == ["1"], said(done)
    expect(done.returncode == 0, said(done))


@case
def spark_replaces_a_timestamp_partition_of_tidewater(folder):
    """Spark's dynamic partition overwrite replaces the rows that Tidewater has put into a TIMESTAMP partition of a Delta table.

    Bug: 742
    """
    settings = {"spark.sql.sources.partitionOverwriteMode": "dynamic", "spark.databricks.delta.dynamicPartitionOverwrite.parsePartitionValues": "false"}
    hour = "TIMESTAMP '2027-01-01 06:00:00'"
    with spark_session(folder, **settings) as spark:

        def after_overwrite(name):
            table = f"delta.`{folder / name}`"
            spark(f"CREATE TABLE {table} (id INT, at TIMESTAMP) USING delta PARTITIONED BY (at)")
            spark(f"INSERT INTO {table} VALUES (1, {hour})") if name == "theirs" else ok(run(folder / name, f"INSERT INTO t VALUES (1, {hour})"))
            spark(f"INSERT OVERWRITE {table} VALUES (2, {hour})")
            return rows(folder / name, "SELECT id FROM t")

        assert after_overwrite("theirs") == ["2"]
        found = after_overwrite("ours")
    expect(found == ["2"], f"after Spark has overwritten the partition, expected ['2'], and the table has {found}")


@case
def a_checkpoint_keeps_the_bounds_of_remote_timestamps(folder):
    """After Tidewater has written a Delta checkpoint, Spark's filters still find a row with a timestamp such as 9999-12-31.

    Bug: 743
    """
    settings = "'delta.checkpoint.writeStatsAsJson' = 'false', 'delta.checkpoint.writeStatsAsStruct' = 'true', 'delta.checkpointInterval' = '1'"
    with spark_session(folder) as spark:

        def current_rows(name, end, by_spark=False):
            table = f"delta.`{folder / name}`"
            spark(f"CREATE TABLE {table} (id INT, valid_to TIMESTAMP) USING delta TBLPROPERTIES ({settings})")
            spark(f"INSERT INTO {table} VALUES (1, TIMESTAMP '{end} 00:00:00')")
            insert = "INSERT INTO {} VALUES (2, TIMESTAMP '2026-01-01 00:00:00')"
            spark(insert.format(table)) if by_spark else is_refused(run(folder / name, insert.format("t")))
            return spark(f"SELECT id FROM {table} WHERE valid_to > TIMESTAMP '2027-01-01 00:00:00'")

        assert current_rows("near", "2199-12-31") == current_rows("theirs", "9999-12-31", by_spark=True) == [[1]]
        found = current_rows("ours", "9999-12-31")
    expect(found == [[1]], f"after Tidewater's INSERT, Spark's WHERE valid_to > '2027-01-01' should find [[1]], and finds {found}")


@case
def a_checkpoint_keeps_parsed_statistics(folder):
    """A filter finds 9999-12-31 after Spark's checkpoint of parsed statistics, and after Tidewater's next one, which keeps them.

    Bug: 1120
    """
    with spark_session(folder) as spark:
        for table, more in (folder / "both", ", 'delta.checkpoint.writeStatsAsStruct' = 'true'"), (folder / "one", ""):
            settings = f"'delta.checkpointInterval' = '1', 'delta.checkpoint.writeStatsAsJson' = 'false'{more}"
            spark(f"CREATE TABLE delta.`{table}` (id INT, valid_to TIMESTAMP) USING delta TBLPROPERTIES ({settings})")
            spark(f"INSERT INTO delta.`{table}` VALUES (1, TIMESTAMP '9999-12-31 00:00:00')")
            current = "SELECT id FROM {} WHERE valid_to > TIMESTAMP '2027-01-01 00:00:00'"
            expect(rows(table, current.format("t")) == ["1"], "after Spark's checkpoint, the row is not found")
            ok(run(table, "INSERT INTO t VALUES (2, TIMESTAMP '2026-01-01 00:00:00')"))
            found = rows(table, current.format("t")), spark(current.format(f"delta.`{table}`"))
            expect(found == (["1"], [[1]]), f"after Tidewater's checkpoint, it and Spark find {found}")
            written = [pq.read_table(path)["add"].drop_null().to_pylist() for path in table.glob("_delta_log/*2.checkpoint.parquet")]
            years = sorted(add["stats_parsed"]["maxValues"]["valid_to"].year for adds in written for add in adds if "stats_parsed" in add)
            expect(years == [2026, 9999], f"Tidewater's checkpoint has the bounds {years}")


@case
def an_export_converts_nested_timestamps_in_the_sessions_zone(folder):
    """`--output` to a Delta table converts a timestamp in a struct, a list or a map as it converts one at the top level.

    Bug: 744
    """
    table, zone = folder / "table", ["--time-zone", "America/Chicago"]
    query = "SELECT x AS at, named_struct('at', x) AS stop FROM (SELECT CAST('2027-01-01 03:00:00' AS TIMESTAMP_NTZ) AS x)"
    wanted = ["2027-01-01T09:00:00Z,2027-01-01T09:00:00Z"]
    ok(run(f"{table}#format=delta", "CREATE TABLE t (at TIMESTAMP, stop STRUCT<at: TIMESTAMP>)"))
    ok(run(table, f"INSERT INTO t {query}", *zone))
    assert rows(table, "SELECT t.at, stop.at FROM t") == wanted
    if not is_refused(run(table, query, *zone, "--output", table)):
        found = rows(table, "SELECT t.at, stop.at FROM t")
        expect(found == wanted * 2, f"one local time was exported to a column and to a struct's field: expected {wanted * 2}, and the table has {found}")


@case
def a_nested_iceberg_uuid_keeps_its_type(folder):
    """PyIceberg can still read a table with a `uuid` or `fixed` in a struct or a list after Tidewater has changed it.

    Bug: 745
    """
    with rest_catalog(folder) as (url, catalog):

        def after_delete(name, column):
            data = pa.table({"id": [1, 2], "key": column})
            catalog.create_table(f"db.{name}", data.schema).append(data)
            assert catalog.load_table(f"db.{name}").scan().to_arrow().to_pylist() == data.to_pylist()
            wanted = data.to_pylist()[0 if is_refused(run(f"db.{name}#catalog={url}", "DELETE FROM t WHERE id = 1")) else 1:]
            try:
                return wanted, catalog.load_table(f"db.{name}").scan().to_arrow().to_pylist()
            except Exception as error:
                return wanted, repr(error)

        keys = pa.array([uuid.UUID(int=n).bytes for n in (1, 2)], pa.uuid())
        wanted, found = after_delete("flat", keys)
        assert found == wanted and len(found) == 1, found
        wanted, found = after_delete("nested", pa.StructArray.from_arrays([keys], ["parcel"]))
    expect(found == wanted, f"after Tidewater's DELETE, expected {wanted}, and PyIceberg gives {found}")


@case
def an_insert_honors_an_iceberg_columns_write_default(folder):
    """An INSERT that leaves out an Iceberg column with a write default stores that default, as Spark does, or is refused.

    Bug: 746
    """
    with rest_catalog(folder) as (url, catalog):
        path = f"db.t#catalog={url}"
        catalog.create_table("db.t", pa.schema([("id", pa.int64()), ("pieces", pa.int64())])).update_schema().set_default_value("pieces", 7).commit()
        with spark_session(folder, url) as spark:
            spark("INSERT INTO rest.db.t (id) VALUES (1)")
        ok(run(path, "INSERT INTO t VALUES (2, 7)"))
        assert rows(path) == ["1,7", "2,7"]
        if not is_refused(run(path, "INSERT INTO t (id) VALUES (3)")):
            expect(rows(path) == ["1,7", "2,7", "3,7"], f"expected ['1,7', '2,7', '3,7'], and the table has {rows(path)}")


@case
def full_iceberg_bounds_are_values_of_the_file(folder):
    """If an Iceberg table's metrics mode is `full`, a new file's bounds of a string are its true extremes, or absent.

    Bug: 747
    """
    with rest_catalog(folder) as (url, catalog):

        def bounds(value):
            name = f"db.t{len(value)}"
            catalog.create_table(name, pa.schema([("url", pa.string())]), properties={"write.metadata.metrics.default": "full"})
            ok(run(f"{name}#catalog={url}", f"INSERT INTO t VALUES ('{value}')"))
            [task] = catalog.load_table(name).scan().plan_files()
            return {bound.decode() for part in (task.file.lower_bounds, task.file.upper_bounds) for bound in (part or {}).values()}

        assert bounds("a" * 60) <= {"a" * 60}
        found = bounds("a" * 70)
    expect(found <= {"a" * 70}, f"the only value is 70 times a, and the bounds are {sorted(found)}")


@case
def a_delete_keeps_the_early_dates_that_spark_reads_in_its_legacy_mode(folder):
    """After Tidewater deletes one row of a Delta table, Spark with the LEGACY rebase mode still reads 0001-01-01 in another.

    Bug: 748
    """
    with filling.spark_session(folder) as spark:
        def dates(name, delete):
            table = f"delta.`{folder / name}`"
            spark(f"CREATE TABLE {table} USING delta AS SELECT * FROM VALUES (1, DATE '0001-01-01'), (2, DATE '2027-01-01') v(id, d)")
            assert filling.answer("SELECT d FROM t WHERE id = 1", folder / name) == ["0001-01-01"]
            delete(folder / name)
            [[seen]] = spark(f"SELECT CAST(d AS STRING) FROM {table} WHERE id = 1")
            spark(f"UPDATE {table} SET id = 3 WHERE id = 1")
            return [seen, *filling.answer("SELECT d FROM t WHERE id = 3", folder / name)]

        for direction in "Read", "Write":
            spark(f"SET spark.sql.parquet.datetimeRebaseModeIn{direction}=LEGACY")
        assert dates("own", lambda path: spark(f"DELETE FROM delta.`{path}` WHERE id = 2")) == ["0001-01-01"] * 2
        found = dates("shared", lambda path: filling.answer("DELETE FROM t WHERE id = 2", path))
        expect(found == ["0001-01-01"] * 2, f"expected 0001-01-01. Spark reads {found[0]}, and after its UPDATE of another column Tidewater reads {found[1]}")


@case
def a_delta_commit_that_is_cut_at_the_end_of_a_line_is_refused(folder):
    """A commit that Tidewater wrote is not read as whole when it has lost its last line.

    Bug: 749
    """
    out = folder / "out"
    write = ("run", TOTALS, "--output", out, "--output-format", "delta", "--partition-by", "day", *ONE_WORKER)
    ok(tidewater(*write, *days(folder / "a.csv", (1, 1))))
    ok(tidewater(*write, *days(folder / "b.csv", (2, 10), (3, 100))))
    assert answer("SELECT sum(n) FROM t", out) == ["111"]
    lines = (commit := max(out.glob("_delta_log/*.json"))).read_text().splitlines(keepends=True)
    commit.write_text("".join(lines[:max(n for n, line in enumerate(lines) if line.startswith('{"add"'))]))
    found = answer("SELECT sum(n) FROM t", out)
    expect(found in (["111"], REFUSED), f"expected the sum 111 or a refusal, got {found}")


@case
def a_truncated_decimal_that_does_not_fit_fails_cleanly(folder):
    """An Iceberg partition value that does not fit its type fails the statement, and does not abort the process.

    Bug: 750
    """
    with rest_catalog(folder) as (url, _):
        path = f"db.t#catalog={url}"
        ok(run(path, "CREATE TABLE t (id INT, rate DECIMAL(2, 1)) PARTITIONED BY (truncate(1000, rate))"))
        ok(run(path, "INSERT INTO t VALUES (1, 0.5)"))
        done = run(path, "INSERT INTO t VALUES (2, -0.5)")
    expect(done.returncode in (0, 1, 2), f"expected an error, and the client ends with {done.returncode}: {' '.join(done.stderr.split())[:330]}")


@case
def a_null_struct_does_not_pass_not_null_of_its_delta_field(folder):
    """Tidewater commits no row that breaks a Delta table's NOT NULL on a struct's field, after which Spark cannot change that file.

    Bug: 751
    """
    table = folder / "table"
    with spark_session(folder) as spark:
        spark(f"CREATE TABLE delta.`{table}` (id INT, address STRUCT<zip: INT NOT NULL>) USING delta")
        assert "NOT NULL" in spark(f"INSERT INTO delta.`{table}` VALUES (2, NULL)", may_fail=True)
        ok(run(table, "INSERT INTO t VALUES (1, named_struct('zip', 7))"))
        spark(f"UPDATE delta.`{table}` SET id = id + 10")
        if is_refused(run(table, "INSERT INTO t VALUES (2, NULL)")):
            return
        found = spark(f"OPTIMIZE delta.`{table}`", may_fail=True)
    expect(isinstance(found, list), f"expected a refusal, as in Spark. The INSERT exits with 0, and Spark's next OPTIMIZE {found}")


@case
def delta_files_have_partition_columns_if_the_table_requires_it(folder):
    """In a Delta table with the writer feature `materializePartitionColumns`, every new file has the partition columns.

    Bug: 752
    """
    table = folder / "table"
    def columns():
        return sorted(pq.read_schema(file).names for file in table.glob("**/part-*.parquet"))
    with spark_session(folder) as spark:
        feature = "'delta.feature.materializePartitionColumns' = 'supported'"
        spark(f"CREATE TABLE delta.`{table}` USING delta PARTITIONED BY (p) TBLPROPERTIES ({feature}) AS SELECT 1 AS id, 1 AS p")
    assert columns() == [["id", "p"]]
    if not is_refused(run(table, "INSERT INTO t VALUES (2, 2)")):
        expect(columns() == [["id", "p"]] * 2, f"expected the columns id and p in both files, and they have {columns()}")


@case
def a_change_feed_under_its_older_name_takes_only_inserts(folder):
    """A DELETE from a Delta table whose change feed is set by `delta.enableChangeDataCapture` is refused, or reports only its own rows.

    Bug: 753
    """
    with spark_session(folder) as spark:

        def changes(setting):
            table = folder / setting
            spark(f"CREATE TABLE delta.`{table}` USING delta TBLPROPERTIES ('delta.{setting}' = 'true') AS SELECT * FROM range(0, 2, 1, 1)")
            if is_refused(run(table, "DELETE FROM t WHERE id = 1")):
                spark(f"DELETE FROM delta.`{table}` WHERE id = 1")
            return spark(f"SELECT id, _change_type FROM table_changes('delta.`{table}`', 1)")

        assert changes("enableChangeDataFeed") == [[1, "delete"]]
        found = changes("enableChangeDataCapture")
    expect(found == [[1, "delete"]], f"expected a refusal or [[1, 'delete']], and the feed has {found}")


@case
def a_partitions_version_changes_with_a_field_inside_an_array(folder):
    """`_version` changes when a field of an array's structs is dropped and added again, which makes it NULL in every row.

    Bug: 754
    """
    from pyiceberg.catalog.sql import SqlCatalog
    from pyiceberg.types import LongType

    catalog = SqlCatalog("lake", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace("shop")
    data = pa.table({"parcel": [{"id": 1, "kg": 2}], "parcels": [[{"id": 1, "kg": 2}]]})
    scans = catalog.create_table("shop.scans", data.schema)
    scans.append(data)

    def seen():
        source = f"--table=scans={scans.metadata_location.removeprefix('file://')}"
        return computing.rows("SELECT * FROM scans", source), computing.rows("SELECT _version FROM partitions(scans)", source)

    def after_renewing(column, field):
        with scans.update_schema() as schema:
            schema.delete_column(field)
        with scans.update_schema() as schema:
            schema.add_column((column, "kg"), LongType())
        return seen()

    first, second, third = seen(), after_renewing("parcel", "parcel.kg"), after_renewing("parcels", "parcels.element.kg")
    assert first[0] != second[0] != third[0] and first[1] != second[1]
    expect(second[1] != third[1], f"the rows changed from {second[0]} to {third[0]}, and the version is still {third[1]}")


@case
def optimize_compacts_an_iceberg_table_with_a_partition_transform(folder):
    """OPTIMIZE joins the small files of each partition of an Iceberg table that is partitioned by `day(at)`, and then leaves them alone.

    Bug: 755
    """
    with rest_catalog(folder) as (url, catalog):

        def optimized(name, partition):
            path = f"db.{name}#catalog={url}"
            def files():
                return {task.file.file_path for task in catalog.load_table(f"db.{name}").scan().plan_files()}
            ok(run(path, f"CREATE TABLE t (at TIMESTAMP, note STRING) PARTITIONED BY ({partition})"))
            for _ in range(2):
                ok(run(path, "INSERT INTO t SELECT CAST(range % 16 * 86400 AS TIMESTAMP), sha2(CAST(range AS STRING), 256) FROM range(960000)"))
            assert len(files()) >= 32
            ok(run(path, "OPTIMIZE t"))
            once = files()
            ok(run(path, "OPTIMIZE t"))
            return len(once), len(once - files())

        def is_compact(left, rewritten):
            return left <= 20 and rewritten <= 8
        assert is_compact(*optimized("plain", "at"))
        left, rewritten = optimized("hidden", "day(at)")
    expect(is_compact(left, rewritten), f"expected about 16 files for 16 days. OPTIMIZE leaves {left}, and a second one rewrites {rewritten} of them")


@case
def equality_deletes_that_outgrow_a_task_are_applied(folder):
    """An Iceberg file with a million equality deletes is read on workers of 64 MiB.

    Bug: 756
    """
    schema, statements = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})]), []
    for count in 1000, 1_000_000:
        pq.write_table(pa.table({"id": range(count)}, schema), path := folder / f"deletes{count}.parquet")
        statements += [f"CREATE TABLE ice.db.t{count} USING iceberg AS SELECT id FROM range(2000000)", "\n".join([
            "# Spark's SQL writes no equality deletes.",
            "iceberg = spark._jvm.org.apache.iceberg",
            f"table = iceberg.spark.Spark3Util.loadIcebergTable(spark._jsparkSession, 'ice.db.t{count}')",
            "(ids := spark._sc._gateway.new_array(spark._jvm.int, 1))[0] = 1",
            f"file = iceberg.FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(ids).withPath('{path}')",
            f"table.newRowDelta().addDeletes(file.withFileSizeInBytes({path.stat().st_size}).withRecordCount({count}).build()).commit()"])]
    spark(folder, *statements)
    with local_cluster(folder) as cluster:
        assert answer("SELECT min(id) FROM t", folder / "ice/db/t1000", cluster) == ["1000"]
        done = tidewater("run", "SELECT min(id) FROM t", "--table", f"t={folder}/ice/db/t1000000", "--format", "csv", *cluster)
        expect(done.stdout.split()[1:] == ["1000000"], f"expected 1000000, got {said(done)}")


@case
def a_delta_table_with_a_widened_partition_column_can_be_changed(folder):
    """DELETE, UPDATE, MERGE, OPTIMIZE and `--replace-partitions` work after a Delta partition column's type has been widened.

    Bug: 757
    """
    table = folder / "table"
    with spark_session(folder) as spark:
        spark(f"CREATE TABLE delta.`{table}` USING delta PARTITIONED BY (rate) TBLPROPERTIES ('delta.enableTypeWidening' = 'true')"
              " AS SELECT id, CAST(1.5 AS DECIMAL(9, 2)) AS rate FROM range(3)")
        ok(run(table, "DELETE FROM t WHERE id = 0"))
        spark(f"ALTER TABLE delta.`{table}` ALTER COLUMN rate TYPE DECIMAL(12, 4)")
    done = run(table, "DELETE FROM t WHERE id = 1")
    holds = rows(table) == ["2,1.5000"] if done.returncode == 0 else "widen" in done.stderr
    expect(holds, f"expected the row ['2,1.5000'] to be left, and the DELETE exits with {done.returncode}: {done.stderr.strip()[-100:]}")


@case
def an_upgraded_iceberg_table_without_its_old_partition_column_can_be_changed(folder):
    """An INSERT works after a partition column was dropped in Iceberg's version 1, whatever the type of the table's first column.

    Bug: 758
    """
    with rest_catalog(folder) as (url, _), spark_session(folder, url) as spark:

        def after_insert(name, columns):
            spark(f"CREATE TABLE rest.db.{name} ({columns}, p STRING) USING iceberg PARTITIONED BY (p) TBLPROPERTIES ('format-version' = '1')")
            for change in ["DROP PARTITION FIELD p", "DROP COLUMN p", "SET TBLPROPERTIES ('format-version' = '2')"]:
                spark(f"ALTER TABLE rest.db.{name} {change}")
            done = run(f"db.{name}#catalog={url}", "INSERT INTO t (id) VALUES (1)")
            return spark(f"SELECT id FROM rest.db.{name}") if done.returncode == 0 else done.stderr.splitlines()[-1]

        assert after_insert("flat", "id INT, box STRUCT<kg: INT>") == [[1]]
        found = after_insert("nested", "box STRUCT<kg: INT>, id INT")
    expect(found == [[1]], f"expected [[1]], and got {found}")


@case
def a_delta_partition_column_may_start_with_an_underscore(folder):
    """A Delta table whose partition column is named like `_day` can be changed.

    Bug: 759
    """
    from deltalake import write_deltalake

    def delete(column):
        write_deltalake(table := folder / f"by{column}", pa.table({"id": [1, 2], column: [5, 5]}), partition_by=[column])
        done = run(table, "DELETE FROM t WHERE id = 1")
        return rows(table) if done.returncode == 0 else done.stderr.splitlines()[-1]

    assert delete("day") == ["2,5"]
    found = delete("_day")
    expect(found == ["2,5"], f"expected ['2,5'], and got {found}")


@case
def a_column_of_local_times_can_be_added_to_a_delta_table(folder):
    """`--add-columns` adds a CSV file's new column of timestamps to a Delta table that Tidewater has created.

    Bug: 760
    """
    def add(name, time):
        ok(retrying.run(folder, "SELECT 1 AS id", "--output", name, "--output-format", "delta"))
        (folder / "day.csv").write_text(f"id,delivered_at\n2,{time}\n")
        return retrying.run(folder, "SELECT * FROM 'day.csv'", "--output", name, "--add-columns")

    ok(add("control", "2027-03-01 10:00:00Z"))
    done = add("scans", "2027-03-01 10:00:00")
    expect(done.returncode == 0, f"exit {done.returncode}: {last_line(done)}")
    ok(run(folder / "control", "ALTER TABLE t ADD COLUMN at TIMESTAMP_NTZ; INSERT INTO t VALUES (3, NULL, TIMESTAMP '2027-03-01 10:00:00')"))
    with spark_session(folder) as spark:
        for name, column in ("scans", "delivered_at"), ("control", "at"):
            found = spark(f"SELECT typeof({column}), hour({column}) FROM delta.`{folder / name}` WHERE {column} IS NOT NULL")
            expect(found == [["timestamp_ntz", 10]], f"Spark reads {found}")
        table = f"delta.`{folder}/theirs`"
        spark(f"CREATE TABLE {table} (id INT) USING delta")
        refusal = spark(f"ALTER TABLE {table} ADD COLUMN at TIMESTAMP_NTZ", may_fail=True)
        assert "DELTA_FEATURES_REQUIRE_MANUAL_ENABLEMENT" in refusal, refusal
        alter = folder / "theirs", "ALTER TABLE t ADD COLUMN at TIMESTAMP_NTZ"
        expect(run(*alter).returncode == 2, "Spark's table has gained a feature that Spark itself would not add")
        spark(f"ALTER TABLE {table} SET TBLPROPERTIES ('delta.feature.timestampNtz' = 'supported')")
        ok(run(*alter))


@case
def a_query_that_writes_to_its_own_input_keeps_times_without_an_offset(folder):
    """INSERT and INSERT OVERWRITE do not move the local times that they copy within a table. `--output` is refused.

    Bug: 939
    """
    with spark_session(folder, **{"spark.sql.session.timeZone": "America/Chicago"}) as spark:
        spark("SET spark.databricks.delta.write.utcTimestampPartitionValues = false")
        for name, code, count, sql, *flags in [
            ["inserted", 0, 2, "INSERT INTO t SELECT * FROM t"],
            ["overwritten", 0, 1, "INSERT OVERWRITE t SELECT * FROM t"],
            ["replaced", 2, 1, "SELECT * FROM t", "--output", folder / "replaced", "--replace-partitions"],
            ["appended", 2, 1, "SELECT * FROM t", "--output", folder / "appended"],
        ]:
            table = folder / name
            spark(f"CREATE TABLE delta.`{table}` USING delta PARTITIONED BY (at) AS SELECT 1 AS id, TIMESTAMP '2027-01-01 03:00:00' AS at")
            done = tidewater("run", sql, "--table", f"t={table}#writer_zone=America/Chicago&partition_times=utc", *flags)
            assert done.returncode == code and (not code or "first give all its times offsets" in done.stderr), said(done)
            found = spark(f"SELECT string(at) FROM delta.`{table}`")
            expect(found == [["2027-01-01 03:00:00"]] * count, f"after {sql} {flags}, Spark reads {found}")
        ok(tidewater("run", "INSERT OVERWRITE t SELECT 1, TIMESTAMPTZ '2027-01-01 03:00:00Z'", "--table", f"t={table}"))
        assert spark(f"SELECT string(at) FROM delta.`{table}`") == [["2026-12-31 21:00:00"]]


@case
def a_delta_table_that_was_restored_from_its_shallow_clone_is_read(folder):
    """A Delta table is readable after Spark has restored it from its own shallow clone, as it is in 0.3.0.

    Bug: 1083
    """
    table, backup = folder / "t", folder / "backup"
    with spark_session(folder) as spark:
        spark(f"CREATE TABLE delta.`{table}` USING delta AS SELECT * FROM range(3)")
        spark(f"CREATE TABLE delta.`{backup}` SHALLOW CLONE delta.`{table}`")
        assert rows(table) == rows(backup) == ["0", "1", "2"]
        spark(f"DELETE FROM delta.`{table}`")
        spark(f"CREATE OR REPLACE TABLE delta.`{table}` SHALLOW CLONE delta.`{backup}`")
        assert spark(f"SELECT * FROM delta.`{table}`") == [[0], [1], [2]] and list(table.glob("_delta_log/*2.checkpoint.parquet"))
    done = run(table, "SELECT * FROM t ORDER BY id", "--format", "csv")
    expect(done.stdout.split() == ["id", "0", "1", "2"], f"exit {done.returncode}: {done.stdout} {done.stderr[-250:]}")


@case
def a_null_struct_that_deltalake_wrote_does_not_stop_changes(folder):
    """A row can be deleted from a table in which `deltalake` has stored a NULL in an optional struct with a required field.

    Bug: 1084
    """
    from deltalake import DeltaTable, write_deltalake

    def table(name, second):
        address = pa.array([{"zip": 1}, second], pa.struct([pa.field("zip", pa.int64(), nullable=False)]))
        write_deltalake(folder / name, pa.table({"id": [1, 2], "address": address}))
        return folder / name

    ok(run(table("full", {"zip": 2}), "DELETE FROM t WHERE id = 1"))
    assert DeltaTable(table("theirs", None)).delete("id = 1")["num_deleted_rows"] == 1
    done = run(table("ours", None), "DELETE FROM t WHERE id = 1")
    expect(done.returncode == 0, f"exit {done.returncode}: {done.stderr[-160:]}")


@case
def equality_deletes_in_parts_leave_room_for_both_files(folder):
    """A zstd file with 60,000 equality deletes is read on a worker of 64 MiB.

    Bug: 1086
    """
    with rest_catalog(folder) as (url, _):
        with spark_session(folder, url) as spark:
            data, deletes = f"{folder}/rows.parquet", f"{folder}/deleted.parquet"
            for path, numbers in (data, "range(1000000)"), (deletes, "range(0, 120000, 2)"):
                duckdb.sql(f"SET threads = 1; COPY (SELECT md5(i::VARCHAR) AS id FROM {numbers} t(i)) TO '{path}' (FIELD_IDS {{id: 1}}, COMPRESSION zstd)")
            spark("CREATE TABLE rest.db.t (id STRING) USING iceberg")
            spark(["append_manifest", "rest.db.t", 2, [[data, 1_000_000]]])
            spark(["add_equality_deletes", "rest.db.t", deletes, 60_000])
        done = tidewater("run", f"SELECT count(*) AS n FROM 'db.t#catalog={url}'", "--format", "csv", "--workers", 1, "--cores", 1, "--memory", "64MiB")
    expect(done.stdout.split() == ["n", "940000"], said(done))


def hours_after(folder, *statements):
    """Runs each statement on a table of its own, whose one partition is 09:00 in Chicago, without an offset."""
    with spark_session(folder, **{"spark.sql.session.timeZone": "America/Chicago"}) as spark, local_cluster(folder, workers=1) as cluster:
        spark("SET spark.databricks.delta.write.utcTimestampPartitionValues = false")
        for number, sql in enumerate(statements):
            table = folder / f"t{number}"
            spark(f"CREATE TABLE delta.`{table}` USING delta PARTITIONED BY (at) AS SELECT 1 AS id, TIMESTAMP '2027-01-01 09:00:00' AS at")
            ok(tidewater("run", sql, "--table", f"t={table}#writer_zone=America/Chicago&partition_times=utc", *cluster))
            yield [hour for _, hour in spark(f"SELECT id, hour(at) FROM delta.`{table}`")]


@case
def new_and_copied_times_keep_their_instants_beside_local_times(folder):
    """Spark reads the right hour for a new instant whose INSERT reads another column, and for a local time that a MERGE copies.

    Bug: 1089
    """
    insert = "INSERT INTO t SELECT max(id) + 1, TIMESTAMPTZ '2027-01-01 03:00:00-06:00' FROM t"
    merge = "MERGE INTO t USING (SELECT id + 1 AS id, at FROM t) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"
    found = list(hours_after(folder, insert, merge))
    expect(found == [[9, 3], [9, 9]], f"Spark reads the hours {found}")


@case
def rows_that_return_from_another_table_keep_times_without_an_offset(folder):
    """Rows that go back into their Delta table through a temporary one keep their times.

    Bug: 1090
    """
    returns = [
        "INSERT OVERWRITE t SELECT * FROM k",
        "DELETE FROM t; INSERT INTO t SELECT * FROM k",
        "CREATE TEMPORARY TABLE j AS SELECT id + 1 AS id, at AS seen FROM k; UPDATE j SET id = 5; INSERT INTO t SELECT * FROM j",
        "INSERT INTO k SELECT 2, at FROM k; MERGE INTO t USING k ON t.id = k.id WHEN NOT MATCHED THEN INSERT *",
        "INSERT INTO t SELECT id + 1, TIMESTAMPTZ '2027-01-01 03:00:00-06:00' FROM k",
    ]
    found = list(hours_after(folder, *(f"CREATE TEMPORARY TABLE k AS SELECT * FROM t; {sql}" for sql in returns)))
    expect(found == [[9], [9], [9, 9], [9, 9], [9, 3]], f"Spark reads the hours {found}")


def overwrite_with_local_times_after(folder, changes, options=""):
    settings = {"spark.sql.sources.partitionOverwriteMode": "dynamic", "spark.databricks.delta.dynamicPartitionOverwrite.parsePartitionValues": "false"}
    hour = "TIMESTAMP '2027-01-01 06:00:00'"
    with spark_session(folder, **settings) as spark:
        spark("SET spark.databricks.delta.write.utcTimestampPartitionValues = false")
        for zone, sql in changes:
            table = folder / sql.split()[0]
            spark(f"SET spark.sql.session.timeZone = {zone}")
            spark(f"CREATE TABLE delta.`{table}` USING delta PARTITIONED BY (at) AS SELECT id, {hour} AS at FROM range(0, 4, 1, 2)")
            ok(run(f"{table}#writer_zone={zone}{options}", sql))
            assert (table / f"_delta_log/{1:020}.json").exists()
            spark(f"INSERT OVERWRITE delta.`{table}` VALUES (9, {hour})")
            expect((found := rows(table, "SELECT id FROM t")) == ["9"], f"after {sql} and Spark's overwrite, the table has {found}")


@case
def spark_replaces_a_local_time_partition_that_tidewater_rewrote(folder):
    """After a rewrite, a Spark that logs local times and compares them as text still replaces that partition.

    Bug: 1329
    """
    overwrite_with_local_times_after(folder, [("UTC", "DELETE FROM t WHERE id = 0"), ("America/Chicago", "OPTIMIZE t")])


@case
def spark_replaces_a_local_time_partition_that_tidewater_added_to(folder):
    """With `partition_times=local`, such a Spark also replaces the rows that Tidewater has inserted.

    Bug: 1332
    """
    insert = "INSERT INTO t VALUES (5, TIMESTAMPTZ '2027-01-01 06:00:00Z')"
    merge = "MERGE INTO t USING (SELECT 5 AS id, TIMESTAMPTZ '2027-01-01 12:00:00Z' AS at) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *"
    overwrite_with_local_times_after(folder, [("UTC", insert), ("America/Chicago", merge)], "&partition_times=local")


@case
def new_times_beside_local_times_need_a_stated_spelling(folder):
    """Whatever would log a new time beside times without an offset is refused, until the path says how to spell it.

    Bug: 1332
    """
    table, noon = folder / "t", "TIMESTAMPTZ '2027-02-01 12:00:00Z'"
    ok(tidewater("run", "SELECT n, n AS k, TIMESTAMPTZ '2027-01-01 09:00:00Z' AS at FROM (VALUES (1), (2)) v(n)",
                 "--output", table, "--output-format", "delta", "--partition-by", "k", "--partition-by", "at"))
    commit = table / f"_delta_log/{0:020}.json"
    commit.write_text(commit.read_text().replace("2027-01-01T09:00:00.000000Z", "2027-01-01 09:00:00"))
    stated, insert = f"{table}#writer_zone=America/Chicago", f"INSERT INTO t VALUES (3, 3, {noon})"
    for done in [
        run(table, insert),
        run(stated, insert),
        run(stated, f"UPDATE t SET at = {noon} WHERE n = 1"),
        run(stated, f"INSERT OVERWRITE t PARTITION (k = 1) SELECT 3, {noon}"),
        run(stated, f"MERGE INTO t USING (SELECT 3 AS n, 3 AS k, {noon} AS at) s ON t.n = s.n WHEN NOT MATCHED THEN INSERT *"),
        run(table, f"SELECT 3 AS n, 3 AS k, {noon} AS at", "--output", table),
        run(f"{table}#partition_times=local", insert),
        run(f"{stated}&partition_times=local", "INSERT INTO t VALUES (3, 3, TIMESTAMPTZ '2027-11-07 01:30:00-06:00')"),
    ]:
        expect(done.returncode == 2 and "partition_times" in done.stderr, f"{done.args}: {said(done)}")
    assert list(table.glob("_delta_log/*.json")) == [commit]
    for version, spelling, logged in (1, "local", "2027-02-01 06:00:00"), (2, "utc", "2027-02-01T12:00:00.000000Z"):
        ok(run(f"{stated}&partition_times={spelling}", insert))
        expect(f'"at":"{logged}"' in (table / f"_delta_log/{version:020}.json").read_text(), f"{spelling} did not log {logged}")
    found = ok(run(stated, "SELECT hour(at) AS h FROM t ORDER BY n", "--format", "csv")).stdout.split()
    expect(found == ["h", "15", "15", "12", "12"], f"the hours are {found}")


@case
def times_without_an_offset_need_their_writers_zone(folder):
    """Whatever would read, rewrite or replace such a partition is refused in UTC too, and changes nothing.

    Bug: 1090
    """
    table = folder / "t"
    ok(tidewater("run", "SELECT n, TIMESTAMPTZ '2027-01-01 09:00:00Z' AS at FROM (VALUES (1), (2)) v(n)",
                 "--output", table, "--output-format", "delta", "--partition-by", "at"))
    commit = table / f"_delta_log/{0:020}.json"
    commit.write_text(commit.read_text().replace("2027-01-01T09:00:00.000000Z", "2027-01-01 09:00:00"))
    stated = f"{table}#writer_zone=America/Chicago"
    with local_cluster(folder, workers=1) as cluster:
        for done in [
            run(table, "CREATE TABLE k AS SELECT * FROM t", *cluster),
            run(table, "DELETE FROM t WHERE n = 1", *cluster),
            run(table, "DELETE FROM t WHERE at = TIMESTAMPTZ '2027-01-01 09:00:00Z'", *cluster),
            run(table, "DELETE FROM t WHERE at = TIMESTAMPTZ '2027-01-01 15:00:00Z'", *cluster),
            run(table, "UPDATE t SET n = 3 WHERE n = 1", *cluster),
            run(table, "MERGE INTO t USING (SELECT 1 AS n) s ON t.n = s.n WHEN MATCHED THEN DELETE", *cluster),
            run(stated, "SELECT * FROM t", "--output", table, "--replace-partitions", *cluster),
            tidewater("table", "put", "k", table, *cluster),
        ]:
            expect(done.returncode == 2 and "writer_zone" in done.stderr, f"{done.args}: {said(done)}")
        assert list(table.glob("_delta_log/*.json")) == [commit]
        ok(run(stated, "DELETE FROM t WHERE n = 1 AND at = TIMESTAMPTZ '2027-01-01 15:00:00Z'", *cluster))
        assert ok(run(stated, "SELECT n, hour(at) AS h FROM t", "--format", "csv")).stdout.split() == ["n,h", "2,15"]
        assert "writer_zone" in run(table, "SELECT * FROM t").stderr
        ok(run(stated, "INSERT OVERWRITE t SELECT * FROM t"))
        assert ok(run(table, "SELECT n, hour(at) AS h FROM t", "--format", "csv")).stdout.split() == ["n,h", "2,15"]


if __name__ == "__main__":
    main()
