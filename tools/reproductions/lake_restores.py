"""What RESTORE and other engines' rollbacks make of an Iceberg table's columns and partitioning, and tables with a long or broken history."""

import contextlib
import datetime
import os
import re
import shutil
import signal
import subprocess
import time
from unittest.mock import patch

import pyarrow as pa
from fixtures.keeping import ONE_WORKER, Lake, folder_of, parquet, said, snapshot_of
from fixtures.services import s3
from fixtures.sharing import rest_catalog, spark_session
from harness import case, expect, main, ok, options, tidewater, wait


def short_log(deletes_files):
    return f"TBLPROPERTIES ('write.metadata.previous-versions-max' = '2', 'write.metadata.delete-after-commit.enabled' = '{deletes_files}')"


def shape(catalog, name):
    table = catalog.load_table(f"db.{name}")
    return table.schema().column_names, [str(field.transform) for field in table.spec().fields]


@case
def restore_does_not_guess_the_partitioning_of_an_old_snapshot(folder):
    """The snapshot's metadata file has left the log. RESTORE finds it if it exists, and otherwise needs files that the snapshot has added.

    Bug: 3060
    """
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url) as spark:
        lake = Lake(url, "db")
        for name, deletes_files in ("kept", "false"), ("pruned", "true"):
            lake.run(f"CREATE TABLE {name} PARTITIONED BY (months(day)) {short_log(deletes_files)} AS SELECT 0 AS n, DATE '2026-12-01' AS day")
            spark(f"ALTER TABLE rest.db.{name} REPLACE PARTITION FIELD day_month WITH days(day)")
            lake.run(f"COMMENT ON TABLE {name} IS 'by days'")
            without_files = snapshot_of(catalog, name)
            lake.run(f"INSERT INTO {name} VALUES (1, DATE '2027-01-01');" * 2)
            with_files = snapshot_of(catalog, name)
            spark(f"CALL rest.system.rewrite_manifests('db.{name}')")
            rewritten = snapshot_of(catalog, name)
            for snapshot in rewritten, without_files, with_files:
                lake.run(f"CREATE OR REPLACE TABLE {name} AS SELECT 2 AS n, DATE '2027-01-02' AS day;" * 6)
                done = lake.attempt(f"RESTORE {name} VERSION AS OF {snapshot}")
                is_known = name == "kept" or snapshot == with_files
                found = done.returncode, shape(catalog, name)[1]
                expect(found == ((0, ["day"]) if is_known else (2, [])), f"`{name}` has {found[1]}, and RESTORE gave {said(done)}")


@case
def restore_to_a_time_keeps_what_was_altered_before_it(folder):
    """Spark's ALTER TABLE makes no snapshot. If the metadata file of that time is gone, RESTORE is refused.

    Bug: 3063
    """
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url) as spark:
        lake = Lake(url, "db")
        for name, deletes_files, writes in ("idle", "false", 0), ("recent", "true", 1), ("kept", "false", 6), ("pruned", "true", 6):
            lake.run(f"CREATE TABLE {name} PARTITIONED BY (months(day)) {short_log(deletes_files)} AS SELECT DATE '2026-12-01' AS day, '555' AS phone")
            for change in "REPLACE PARTITION FIELD day_month WITH days(day)", "DROP COLUMN phone", "ADD COLUMN note STRING":
                spark(f"ALTER TABLE rest.db.{name} {change}")
            then = datetime.datetime.now(datetime.UTC).isoformat(" ")
            for _ in range(writes):
                lake.run(f"INSERT INTO {name} VALUES (DATE '2027-01-01', 'bad'); ALTER TABLE {name} ADD COLUMNS (late INT); ALTER TABLE {name} DROP COLUMN late"
                         if name == "kept" else f"INSERT INTO {name} VALUES (DATE '2027-01-01', 'bad')")
            done = lake.attempt(f"RESTORE {name} TIMESTAMP AS OF '{then}'")
            found = done.returncode, shape(catalog, name), lake.rows(f"SELECT count(*) FROM {name}")
            code, rows = (2, "7") if name == "pruned" else (0, "1")
            expect(found == (code, (["day", "note"], ["day"]), [rows]), f"`{name}` has {found[1:]}, and RESTORE gave {said(done)}")


@case
def restore_takes_each_time_of_an_iceberg_tables_history(folder):
    """The catalog stamps a metadata file a little after its snapshot.

    Bug: 3103
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        lake.run("CREATE TABLE t AS SELECT 1 AS n; ALTER TABLE t ADD COLUMN z INT; INSERT INTO t VALUES (2, 2); INSERT INTO t VALUES (3, 3)")
        wanted = [["1"], ["1,"], ["1,", "2,2"], ["1,", "2,2", "3,3"]]
        for entry, rows in reversed(list(zip(catalog.load_table("db.t").history(), wanted, strict=True))):
            then = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC) + datetime.timedelta(milliseconds=entry.timestamp_ms)
            done = lake.attempt(f"RESTORE t TIMESTAMP AS OF '{then}'")
            expect(done.returncode == 0 and lake.rows("SELECT * FROM t") == rows, f"RESTORE to {rows} gave {said(done)}")


@case
def files_of_a_retyped_partition_column_are_not_misread(folder):
    """RESTORE is refused beside a branch of the replacement. After another engine's rollback, the column is refused until a RESTORE.

    Bug: 3061
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")

        def replaced(name, clause):
            lake.run(f"CREATE TABLE {name} {clause} AS SELECT 1 AS n, CAST(7 AS DECIMAL(9, 0)) AS p")
            first = snapshot_of(catalog, name)
            lake.run(f"CREATE OR REPLACE TABLE {name} PARTITIONED BY (p) AS SELECT 2 AS n, CAST(1.55 AS DECIMAL(9, 2)) AS p")
            expect((found := lake.rows(f"SELECT p FROM {name}")) == ["1.55"], f"the replacement has {found}")
            return first, catalog.load_table(f"db.{name}").manage_snapshots()

        first, snapshots = replaced("branched", "PARTITIONED BY (p)")
        snapshots.create_branch(snapshot_of(catalog, "branched"), "audit").commit()
        done = lake.attempt(f"RESTORE branched VERSION AS OF {first}")
        found = lake.rows("SELECT p FROM branched VERSION AS OF 'audit'")
        expect(found == ["1.55"] and "would misread" in said(done), f"RESTORE gave {said(done)}, and the branch {found}")

        for name, clause in ("parted", "PARTITIONED BY (p)"), ("plain", ""):
            first, snapshots = replaced(name, clause)
            snapshots.set_current_snapshot(snapshot_id=first).commit()
            for sql in f"SELECT p FROM {name}", f"INSERT INTO {name} VALUES (3, 2.5); SELECT n FROM {name} WHERE p = 7", f"OPTIMIZE {name}; DELETE FROM {name} WHERE p < 1":
                expect("had another type" in said(done := lake.attempt(sql)), f"{sql} gave {said(done)} {done.stdout}")
            expect((found := lake.rows(f"SELECT n FROM {name}")) == ["1", "3"], f"the other column has {found}")
            expect((found := lake.rows(f"RESTORE {name} VERSION AS OF {first}; SELECT p FROM {name}")) == ["7"], f"the restored table has {found}")


@case
def a_delta_table_that_is_in_use_again_outlasts_its_old_commits(folder):
    """Another engine has brought it back after a DROP. Once Tidewater has committed to it, no clean-up of its log drops it again.

    Bug: 3062
    """
    from deltalake import DeltaTable, write_deltalake

    lake = Lake(folder)
    uses = {"inserted": lambda: lake.run("INSERT INTO inserted VALUES (3)"), "truncated": lambda: lake.run("TRUNCATE truncated"),
            "widened": lambda: ok(tidewater("run", "SELECT 3 AS n, 4 AS more", "--output", folder / "widened", "--add-columns"))}
    for name, use in uses.items():
        lake.run(f"CREATE TABLE {name} TBLPROPERTIES ('delta.logRetentionDuration' = 'interval 1 seconds') AS SELECT 1 AS n; DROP TABLE {name}")
        write_deltalake(folder / name, pa.table({"n": [2]}), mode="append")
        use()
        DeltaTable(folder / name).delete()
        time.sleep(2)
        (table := DeltaTable(folder / name)).alter.set_table_properties({"delta.checkpointInterval": "10"})
        table.create_checkpoint()
        table.cleanup_metadata()
        assert not (folder / name / f"_delta_log/{3:020}.json").exists()
        done = lake.attempt(f"SELECT {'more' if name == 'widened' else 'n'} FROM {name}")
        expect(done.returncode == 0, f"`{name}` gave {said(done)}")


@case
def restore_gives_imported_columns_their_names_back(folder):
    """Spark has dropped a column of imported files, and added another of its name. An earlier version has the old one, and so has RESTORE.
    Without the old metadata file, both are refused.

    Bug: 3068
    """
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url) as spark:
        lake = Lake(url, "db")
        for name, deletes_files in ("kept", "false"), ("pruned", "true"):
            lake.run(f"CREATE TABLE {name} (n BIGINT, code STRING) {short_log(deletes_files)}")
            catalog.load_table(f"db.{name}").add_files([str(parquet(folder / f"{name}.parquet", n=[1], code=["a"]))])
            imported = snapshot_of(catalog, name)
            spark(f"ALTER TABLE rest.db.{name} DROP COLUMN code")
            spark(f"ALTER TABLE rest.db.{name} ADD COLUMN code BIGINT")
            lake.run(f"INSERT INTO {name} VALUES (2, 2);" * 2)
            expect(lake.rows(f"SELECT n FROM {name} VERSION AS OF {imported}") == ["1"], "its other column was not read")
            read = lake.attempt(f"SELECT count(*) FILTER (WHERE code = 'a') + 776 FROM {name} VERSION AS OF {imported}")
            expect("no longer shows" in said(read) if name == "pruned" else "777" in read.stdout, f"that version gave {read.stdout} {said(read)}")
            done = lake.attempt(f"RESTORE {name} VERSION AS OF {imported}")
            if name == "pruned":
                expect("no longer shows" in said(done), said(done))
            else:
                found = lake.rows(f"SELECT * FROM {name}"), spark(f"SELECT * FROM rest.db.{name}")
                expect(found == (["1,a"], [[1, "a"]]), f"RESTORE gave {said(done)}, and the table {found}")


@case
def vacuum_erases_the_files_of_a_snapshot_that_another_engine_expired_long_ago(folder):
    """The metadata files that name the snapshot have left the log, and are still in the folder.

    Bug: 3069
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        lake.run("CREATE TABLE t (n BIGINT) TBLPROPERTIES ('write.metadata.previous-versions-max' = '2', 'history.expire.max-snapshot-age-ms' = '1')")
        lake.run("INSERT INTO t VALUES (3);" * 4)
        catalog.load_table("db.t").append(pa.table({"n": [1, 2]}))
        [erased] = folder_of(catalog, "t").glob("data/00000-*.parquet")
        lake.run("DELETE FROM t WHERE n = 1")
        catalog.load_table("db.t").maintenance.expire_snapshots().older_than(datetime.datetime.now(datetime.UTC)).commit()
        lake.run("INSERT INTO t VALUES (3);" * 8)
        time.sleep(1.5)
        done = lake.run("VACUUM t")
        expect(not erased.exists(), f"VACUUM gave {said(done)}")
        expect((found := lake.rows("SELECT count(*) FROM t WHERE n > 0")) == ["13"], f"the table has {found} rows")


@case
def a_commit_into_the_successor_of_a_removed_delta_table_is_no_success(folder):
    """The folder is removed and the table made again just before the commit arrives. One that follows a gap is taken back.

    Bug: 3039
    """
    with s3(folder) as proxy:
        lake = Lake("s3://lake/night")

        def start_afresh(name):
            shutil.rmtree(next(folder.glob(f"**/lake/night/{name}")))
            lake.run(f"CREATE TABLE {name} AS SELECT 50 AS renamed")

        for name, inserts, advice in ("gap", 2, "taken back"), ("adjacent", 0, "RESTORE that to version 0"):
            lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n;" + f"INSERT INTO {name} VALUES (2);" * inserts)
            proxy.once(lambda method, path, _: method == "PUT" and "_delta_log" in path, lambda name=name: start_afresh(name))
            done = lake.attempt(f"INSERT INTO {name} VALUES (4)")
            expect(done.returncode == 4 and advice in " ".join(done.stderr.split()), said(done))
            if name == "adjacent":
                lake.run(f"RESTORE {name} VERSION AS OF 0")
            expect((found := lake.rows(f"SELECT * FROM {name}")) == ["50"], f"the new table gave {found}")


@case
def a_commit_that_has_moved_with_its_table_gets_no_advice_to_restore_the_successor(folder):
    """The client is paused just after its commit, and the successor reaches the same version.

    Bug: 3160
    """
    lake, commit, trace = Lake(folder / "lake"), folder / f"lake/t/_delta_log/{1:020}.json", folder / "trace"
    lake.run("CREATE TABLE t AS SELECT 1 AS n")
    trace.touch()
    words = ["strace", "-f", "-b", "execve", "-o", trace, "-P", commit, "-e", "inject=linkat:signal=STOP:when=1",
             options.binary, "run", "INSERT INTO t VALUES (2)", "--table", f"t={folder}/lake/t", *ONE_WORKER]
    with subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as client:
        stopped = wait(lambda: re.search(r"^(\d+) +--- stopped by SIGSTOP", trace.read_text(), re.M), "the client to stop")
        (folder / "lake/t").rename(folder / "archived")
        lake.run("CREATE TABLE t AS SELECT 50 AS renamed; INSERT INTO t VALUES (51)")
        os.kill(int(stopped[1]), signal.SIGCONT)
        error = client.communicate()[1]
    expect(client.returncode in (0, 4) and "RESTORE" not in error, error)
    assert lake.rows("SELECT * FROM t") == ["50", "51"]


@case
def a_dropped_delta_table_that_others_may_have_used_is_not_created_over(folder):
    """Only another engine has filled it, emptied it and cleaned its log. It keeps its settings until a statement says to replace it.

    Bug: 3062
    """
    from deltalake import DeltaTable, write_deltalake

    lake = Lake(folder)
    lake.run("CREATE TABLE t TBLPROPERTIES ('delta.logRetentionDuration' = 'interval 1 seconds', 'owner' = 'ops') AS SELECT 1 AS n; DROP TABLE t")
    write_deltalake(folder / "t", pa.table({"n": [2]}), mode="append")
    DeltaTable(folder / "t").delete()
    time.sleep(2)
    (table := DeltaTable(folder / "t")).alter.set_table_properties({"delta.checkpointInterval": "10"})
    table.create_checkpoint()
    table.cleanup_metadata()
    assert not (folder / f"t/_delta_log/{3:020}.json").exists()
    for clause in "IF NOT EXISTS", "":
        done = lake.attempt(f"CREATE TABLE {clause} t (other INT)")
        settings = DeltaTable(folder / "t").metadata().configuration
        expect(done.returncode == 2 and "CREATE OR REPLACE" in done.stderr and "owner" in settings, f"{said(done)}, and the table has {settings}")
    assert lake.rows("CREATE OR REPLACE TABLE t AS SELECT 5 AS other; SELECT other FROM t") == ["5"]


@case
def a_commit_whose_log_cannot_be_checked_afterwards_is_no_success(folder):
    """The table is started afresh just before the commit arrives, and the store then refuses to show the log.

    Bug: 3039
    """
    with s3(folder) as proxy, contextlib.ExitStack() as refusal:
        lake = Lake("s3://lake/night")

        def start_afresh():
            shutil.rmtree(folder / "s3/lake/night/t")
            lake.run("CREATE TABLE t AS SELECT 50 AS renamed")
            healthy = proxy.server.RequestHandlerClass
            # Connections that are open keep their handlers, so the class itself changes.
            for method in "do_GET", "do_HEAD":
                refusal.enter_context(patch.object(healthy, method, lambda request: request.send_error(403)))

        lake.run("CREATE TABLE t AS SELECT 1 AS n")
        proxy.once(lambda method, path, _: method == "PUT" and "_delta_log" in path, start_afresh)
        done = lake.attempt("INSERT INTO t VALUES (4)")
        expect(done.returncode == 4, said(done))


if __name__ == "__main__":
    main()
