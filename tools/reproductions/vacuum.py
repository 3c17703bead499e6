"""VACUUM deletes a file only if it can show that the file is the table's own, and that nothing needs it."""

import contextlib
import os
import re
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures import services
from fixtures.keeping import KEEPS_NO_SNAPSHOTS, KEEPS_NOTHING, RETENTION, Lake, age, folder_of, iceberg_in_s3, parquet, pruning, refusing, said, snapshot_of
from fixtures.racing import started
from fixtures.services import s3
from fixtures.sharing import file_of_ids, rest_catalog, spark_session
from harness import case, expect, main, open_bug, tidewater, wait


def is_delta_commit(method, path, _):
    return method == "PUT" and "_delta_log" in path


def is_iceberg_commit(_method, _path, body):
    return b'"updates"' in body


def is_deletion(method, path, body):
    return method == "POST" and "delete" in path and b".parquet" in body


def killed_at(proxy, matches, lake, sql, before=lambda: None):
    """Runs a statement, and kills its client at the first request that matches. That request is not forwarded."""
    is_dead = threading.Event()
    with started(lake.flags, f"USE lake.{lake.schema}; {sql}") as client:
        def kill():
            before()
            os.killpg(client.pid, signal.SIGKILL)
            is_dead.set()
            raise ConnectionError

        proxy.once(matches, kill)
        wait(is_dead.is_set, "the request")


def restore_in_deltalake(name, version):
    from deltalake import DeltaTable

    DeltaTable(f"s3://lake/night/{name}", storage_options={"conditional_put": "etag"}).restore(version)


def expired_table(lake, name):
    """Its version 0 has the row 1, and has expired. The store's times have whole seconds."""
    lake.run(f"CREATE TABLE {name} {KEEPS_NOTHING} AS SELECT 1 AS n; INSERT OVERWRITE {name} SELECT 2")
    time.sleep(1.5)


def table_of_ten_days(folder, lake, name, change):
    """Like `expired_table`, with the default retention, so that nothing that happens later expires."""
    lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n; {change}")
    commit = folder / f"s3/lake/night/{name}/_delta_log/{1:020}.json"
    commit.write_text(re.sub(r'(?<="deletionTimestamp":)\d+', lambda it: str(int(it[0]) - 10 * 86_400_000), commit.read_text()))
    age(folder / "s3/lake/night" / name)


@case
def vacuum_deletes_the_old_files_of_its_own_killed_writes_and_no_others(folder):
    """What a killed write of this table has left goes after three days. Other unlisted files are reported, and stay.

    Bug: 2080
    """
    with s3(folder) as store, services.rest_catalog(folder) as catalog:
        for lake, proxy, is_commit, root in (
            (Lake("s3://lake/night"), store, is_delta_commit, folder / "s3/lake/night"),
            (Lake(catalog.url, "db"), catalog, is_iceberg_commit, folder / "warehouse/db"),
        ):
            def files(name, root=root):
                return {path for pattern in ("*.parquet", "*.avro") for path in (root / name).rglob(pattern)}

            orphans = {}
            for name in ("t", "other"):
                lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n")
                committed = files(name)
                killed_at(proxy, is_commit, lake, f"INSERT INTO {name} VALUES (2)")
                orphans[name] = files(name) - committed
            [moved] = [it.parent for it in orphans["other"] if it.suffix == ".parquet"]
            shutil.move(moved, root / "t" / moved.name)
            parquet(root / "t/part-0.parquet", n=[3])
            before = files("t")
            age(root / "t", days=2)
            expect("under three days old" in lake.run("VACUUM t").stderr and files("t") == before, "young files are gone")
            age(root / "t")
            done = lake.run("VACUUM t")
            expect(before - files("t") == orphans["t"], f"VACUUM gave {said(done)}, and deleted {before - files('t')}")
            expect("not known to be this table's): 2 " in done.stderr and lake.rows("SELECT n FROM t") == ["1"], said(done))


@case
def a_write_whose_files_vacuum_may_delete_is_refused(folder):
    """A commit that arrives three days after its files, and after a VACUUM, leaves the table readable.

    Bug: 1904
    """
    with s3(folder) as store, services.rest_catalog(folder) as catalog:
        for lake, proxy, is_commit, root in (
            (Lake("s3://lake/night"), store, is_delta_commit, folder / "s3/lake/night"),
            (Lake(catalog.url, "db"), catalog, is_iceberg_commit, folder / "warehouse/db"),
        ):
            for name, rival in ("vacuumed", "VACUUM vacuumed"), ("old", "INSERT INTO old VALUES (1)"):
                def meanwhile(lake=lake, table=root / name, rival=rival):
                    age(table)
                    lake.run(rival)

                lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n")
                proxy.once(is_commit, meanwhile)
                done = lake.attempt(f"INSERT INTO {name} VALUES (2)")
                found = lake.rows(f"SELECT DISTINCT n FROM {name}")
                expect(done.returncode == 1 and "three days old" in done.stderr and found == ["1"], f"{said(done)}, and the table gave {found}")


@case
def vacuum_keeps_what_another_entry_of_an_iceberg_table_has(folder):
    """Of two entries of one table, neither loses a file to the other's VACUUM, whichever of them has been written to.

    Bug: 2081
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        for number, (commits, own_commits) in enumerate([(2, 0), (1, 0), (1, 1), (2, 3)]):
            old, new = f"old{number}", f"new{number}"
            lake.run(f"CREATE TABLE {old} {KEEPS_NO_SNAPSHOTS} AS SELECT 0 AS n; INSERT INTO {old} VALUES (1)")
            catalog.register_table(f"db.{new}", catalog.load_table(f"db.{old}").metadata_location)
            # VACUUM asks the catalog only about its own namespace.
            lake.run(f"CREATE SCHEMA IF NOT EXISTS lake.other; ALTER TABLE {new} RENAME TO lake.other.{new}")
            new = f"other.{new}"
            lake.run(f"INSERT INTO {new} VALUES (2);" * commits + f"INSERT OVERWRITE {old} VALUES (3);" * own_commits)
            age(folder_of(catalog, old))
            vacuumed = lake.attempt(f"VACUUM {old}; VACUUM {old}")
            found = lake.rows(f"SELECT n FROM {new}")
            expect(found == ["0", "1", *["2"] * commits], f"VACUUM gave {said(vacuumed)}, and the other entry then gave {found}")


@case
def a_commit_that_has_lost_a_race_keeps_no_erased_row(folder):
    """The metadata file of a commit that failed is not taken for another entry of the table."""
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        lake.run(f"CREATE TABLE t {KEEPS_NO_SNAPSHOTS} AS SELECT 0 AS n")
        catalog.register_table("db.loser", catalog.load_table("db.t").metadata_location)
        first = set((root := folder_of(catalog, "t")).rglob("*.parquet"))
        lake.run("INSERT INTO loser VALUES (1); DROP TABLE loser")
        [discarded] = set(root.rglob("*.parquet")) - first
        discarded.unlink()
        done = lake.run("TRUNCATE t; VACUUM t")
        expect(not list(root.rglob("*.parquet")), said(done))


@case
def vacuum_obeys_a_protection_that_is_committed_while_it_runs(folder):
    """A longer retention, or `gc.enabled=false`, protects the files that VACUUM has not deleted yet.

    Bug: 2087
    """
    with s3(folder) as store, services.rest_catalog(folder) as catalog:
        delta, iceberg = Lake("s3://lake/night"), Lake(catalog.url, "db")
        races = [
            (delta, store, is_delta_commit, f"'{RETENTION}' = 'interval 30 days'"),
            (delta, store, is_deletion, "'gc.enabled' = 'false'"),
            (iceberg, catalog, is_iceberg_commit, "'history.expire.max-snapshot-age-ms' = '86400000'"),
            (iceberg, catalog, is_iceberg_commit, "'gc.enabled' = 'false'"),
        ]
        for number, (lake, proxy, moment, setting) in enumerate(races):
            name = f"t{number}"
            lake.run(f"CREATE TABLE {name} {KEEPS_NOTHING if lake is delta else KEEPS_NO_SNAPSHOTS} AS SELECT 1 AS n")
            first = lake.rows(f"DESCRIBE HISTORY {name}")[0].split(",")[0]
            lake.run(f"INSERT OVERWRITE {name} SELECT 2")
            time.sleep(1.5)
            protect = f"ALTER TABLE {name} SET TBLPROPERTIES ({setting})"
            proxy.once(moment, lambda lake=lake, sql=protect: lake.run(sql) and None)
            vacuumed = lake.attempt(f"VACUUM {name}")
            found = lake.rows(f"SELECT n FROM {name} VERSION AS OF {first}")
            expect(vacuumed.returncode == 0 and found == ["1"], f"beside {setting}, VACUUM gave {said(vacuumed)}, and the old version {found}")


@case
def a_rivals_restore_in_s3_keeps_its_files(folder):
    """Another engine restores an expired version just before VACUUM deletes its files, and the table stays whole.

    Bug: 1902
    """
    with s3(folder) as proxy:
        lake = Lake("s3://lake/night")
        expired_table(lake, "t")
        proxy.once(is_deletion, lambda: restore_in_deltalake("t", 0))
        vacuumed = lake.attempt("VACUUM t")
        files = [it for it in (folder / "s3/lake/night/t").rglob("*.parquet") if not it.name.startswith(".")]
        expect(vacuumed.returncode == 0 and len(files) == 2, f"VACUUM gave {said(vacuumed)}, and left {files}")
        assert lake.rows("SELECT n FROM t") == ["1"]
        lake.run("TRUNCATE t")
        time.sleep(1.5)
        lake.run("VACUUM t")
        expect(not (left := list((folder / "s3/lake/night/t").rglob("*.parquet"))), f"the erased table still has {left}")


def kill_vacuum_after_a_restore(proxy, lake, name):
    """The RESTORE comes just before the originals of its files are deleted, and the kill just before VACUUM's last commit."""
    expired_table(lake, name)
    steps = []

    def is_last_commit(*request):
        if is_deletion(*request) and not steps:
            steps.append("restoring")
            restore_in_deltalake(name, 0)
            steps.append("restored")
            return False
        return "restored" in steps and is_delta_commit(*request)

    killed_at(proxy, is_last_commit, lake, f"VACUUM {name}")


@case
def a_table_is_readable_after_a_rivals_restore_and_a_killed_vacuum(folder):
    """The files that a killed VACUUM has set aside are found by the next reader that needs them, on a disk and in S3.

    Bug: 1929
    """
    with s3(folder) as proxy:
        lake = Lake("s3://lake/night")
        for name, reader in ("t", lake), ("u", Lake(folder / "s3/lake/night")):
            kill_vacuum_after_a_restore(proxy, lake, name)
            expect((found := reader.rows(f"SELECT n FROM {name}")) == ["1"], f"the restored table gave {found}")


@open_bug
def another_engine_can_read_its_restored_table_after_a_killed_vacuum(folder):
    """A VACUUM can be killed at any point, and the table stays readable.

    Bug: 1929
    Cause: Only a missing file makes another engine's RESTORE fail, and only Tidewater knows where it has been set aside.
    Fix: None is possible within the log's retention. See journal/bugs/1902-restore-beside-vacuum.md.
    """
    from deltalake import DeltaTable

    with s3(folder) as proxy:
        kill_vacuum_after_a_restore(proxy, Lake("s3://lake/night"), "t")
        files = DeltaTable(folder / "s3/lake/night/t").file_uris()
        expect(all(os.path.exists(it.removeprefix("file://")) for it in files), f"the current version lacks one of {files}")


@case
def a_tag_that_is_made_as_its_snapshot_expires_is_kept(folder):
    """The tag is there after VACUUM, or after the next one if that is killed, and later commits still work.

    Bug: 1903
    """
    with rest_catalog(folder) as (url, catalog), services.Proxy(int(url.rsplit(":", 1)[1])) as proxy:
        lake = Lake(proxy.url, "db")
        for name in ("t", "killed"):
            lake.run(f"CREATE TABLE {name} {KEEPS_NO_SNAPSHOTS} AS SELECT 0 AS n; INSERT INTO {name} VALUES (1)")
            old, tagged = snapshot_of(catalog, name), []
            lake.run(f"INSERT OVERWRITE {name} SELECT 2")

            def is_repair(*request, name=name, old=old, tagged=tagged):
                if is_iceberg_commit(*request) and not tagged:
                    tagged.append(catalog.load_table(f"db.{name}").manage_snapshots().create_tag(old, "audit").commit())
                    return False
                return is_iceberg_commit(*request)

            if name == "killed":
                killed_at(proxy, is_repair, lake, f"VACUUM {name}")
            else:
                proxy.once(is_repair, lambda: None)
            vacuumed = lake.attempt(f"VACUUM {name}; INSERT INTO {name} VALUES (3); VACUUM {name}")
            found = lake.rows(f"SELECT n FROM {name} VERSION AS OF 'audit'")
            expect(vacuumed.returncode == 0 and found == ["0", "1"], f"VACUUM gave {said(vacuumed)}, and the tag {found}")
            assert sorted(catalog.load_table(f"db.{name}").scan(snapshot_id=old).to_arrow()["n"].to_pylist()) == [0, 1]
            catalog.load_table(f"db.{name}").manage_snapshots().remove_tag("audit").commit()
            lake.run(f"VACUUM {name}")
            expect(list(catalog.load_table(f"db.{name}").refs()) == ["main"], "a tag that was removed has come back")
            expect(len(list(folder_of(catalog, name).rglob("*.parquet"))) == 2, "the files of the removed tag are still there")


@case
def sparks_restore_after_vacuum_finds_its_deletion_vectors(folder):
    """Spark checks only the data files of a version that it restores, so their deletion vectors stay as long as they do.

    Bug: 1905
    """
    (folder / "lake").mkdir()
    lake, table = Lake(folder / "lake"), f"delta.`{folder}/lake/t`"
    with spark_session(folder) as spark:
        properties = f"'delta.enableDeletionVectors' = 'true', '{RETENTION}' = 'interval 0 seconds'"
        spark(f"CREATE TABLE {table} USING delta TBLPROPERTIES ({properties}) AS SELECT * FROM range(0, 4, 1, 1)")
        spark(f"DELETE FROM {table} WHERE id = 0")
        spark(f"DELETE FROM {table} WHERE id = 1")
        # Spark itself refuses a version that is older than the table's retention.
        lake.run(f"VACUUM t; ALTER TABLE t UNSET TBLPROPERTIES ('{RETENTION}')")
        spark(f"RESTORE {table} TO VERSION AS OF 1")
        expect((found := lake.rows("SELECT id FROM t")) == ["1", "2", "3"], f"the restored table gave {found}")
        done = lake.run(f"ALTER TABLE t SET {KEEPS_NOTHING}; TRUNCATE t; VACUUM t")
        expect(not (left := list((folder / "lake/t").rglob("*.bin"))), f"VACUUM gave {said(done)}, and left {left}")


@case
def optimize_and_vacuum_erase_the_delete_files_that_apply_to_nothing(folder):
    """A delete file goes with the last data file that it applies to, and not before.

    Bug: 2090
    """
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url) as spark:
        lake = Lake(url, "db")
        lake.run(f"CREATE TABLE t PARTITIONED BY (day) {KEEPS_NO_SNAPSHOTS} AS SELECT i AS id, i % 2 AS day FROM range(8) g(i)")
        lake.run("ALTER TABLE t SET TBLPROPERTIES ('write.delete.mode' = 'merge-on-read')")
        spark("DELETE FROM rest.db.t WHERE id IN (2, 3)")
        root, rest = folder_of(catalog, "t"), ["0", "1", "4", "5", "6", "7"]
        for sql, count in ("OPTIMIZE t WHERE day = 0", 1), ("OPTIMIZE t", 0):
            done = lake.run(f"{sql}; VACUUM t")
            left = list(root.rglob("*deletes.parquet"))
            expect(len(left) == count and ("OPTIMIZE first" in done.stderr) == bool(count), f"after {sql}, VACUUM gave {said(done)}, and left {left}")
            assert lake.rows("SELECT id FROM t") == rest and spark("SELECT id FROM rest.db.t") == [[int(it)] for it in rest]

        lake.run(f"CREATE TABLE empty (id BIGINT) {KEEPS_NO_SNAPSHOTS}")
        (file := folder_of(catalog, "empty") / "data/deletes.parquet").parent.mkdir(exist_ok=True)
        spark(["add_equality_deletes", "rest.db.empty", *file_of_ids(file, 2)])
        lake.run("VACUUM empty; VACUUM empty")
        expect(not file.exists(), "a delete file that applied to nothing is still there")


@case
def vacuum_keeps_a_file_that_was_moved_to_the_name_of_an_expired_one(folder):
    """A loader that delivers each night's file under one name does not lose the new one to the old one's expiry.

    Bug: 2088
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        table = catalog.create_table("db.t", pa.schema([("n", pa.int64())]), properties={"history.expire.max-snapshot-age-ms": "0"})
        table.add_files([str(file := parquet(folder_of(catalog, "t") / "data/scans.parquet", n=[1]))])
        lake.run("TRUNCATE t; VACUUM t")
        assert not file.exists()
        age(parquet(file, n=[2, 3]))
        done = lake.run("VACUUM t")
        expect(file.exists(), said(done))


@case
def vacuum_keeps_the_files_that_were_at_a_new_iceberg_tables_location(folder):
    """The Parquet files that a folder had before an Iceberg table was created there outlast that table's VACUUM.

    Bug: 2080
    """
    with rest_catalog(folder) as (url, _):
        lake = Lake(url, "db")
        files = [parquet(folder / f"scans/day={day}/part-0.parquet", n=[day]) for day in (1, 2)]
        age(folder / "scans")
        created = lake.attempt(f"CREATE TABLE scans (n BIGINT) PARTITIONED BY (day BIGINT) LOCATION '{folder}/scans'")
        vacuumed = lake.attempt("VACUUM scans")
        expect(all(file.exists() for file in files), f"the folder's own files are gone: CREATE gave {said(created)}, and VACUUM {said(vacuumed)}")


@case
def vacuum_keeps_a_file_that_was_just_moved_into_the_folder(folder):
    """A file that has been in a table's folder for a second is not deleted as an orphan.

    Bug: 2088
    """
    with rest_catalog(folder) as (url, catalog):
        lake, found = Lake(url, "db"), {}
        for name, days in (("young", 0), ("t", 10)):
            table = catalog.create_table(f"db.{name}", pa.schema([("n", pa.int64())]))
            age(delivered := parquet(folder / "inbox/scans.parquet", n=[1, 2]), days)
            (data := folder_of(catalog, name) / "data").mkdir()
            with table.transaction() as change:
                change.add_files([str(delivered.rename(data / delivered.name))])
                lake.attempt(f"VACUUM {name}")
            found[name] = lake.rows(f"SELECT n FROM {name}")
        assert found["young"] == ["1", "2"], found
        expect(found["t"] == ["1", "2"], f"the loader's commit succeeded, and the table gave {found['t']}")


@case
def vacuum_erases_a_removed_data_file_whatever_its_name(folder):
    """VACUUM deletes or reports an expired data file that has no extension.

    Bug: 2089
    """
    with rest_catalog(folder) as (url, catalog):
        lake, left = Lake(url, "db"), {}
        for name, file_name in (("control", "000000_0.parquet"), ("t", "000000_0")):
            table = catalog.create_table(f"db.{name}", pa.schema([("customer", pa.string())]), properties={"history.expire.max-snapshot-age-ms": "0"})
            table.add_files([str(file := parquet(folder_of(catalog, name) / "data" / file_name, customer=["ann", "bob"]))])
            lake.run(f"DELETE FROM {name} WHERE customer = 'ann'")
            time.sleep(0.1)
            done = lake.attempt(f"VACUUM {name}")
            left[name] = file.exists() and done.returncode == 0 and file_name not in done.stderr
        assert not left["control"]
        expect(not left["t"], f"the deleted customer is still in {file.name}, and VACUUM gave {said(done)}")


@case
def truncate_and_vacuum_erase_an_iceberg_tables_delete_files(folder):
    """After OPTIMIZE or TRUNCATE, and VACUUM, no file has the key of a deleted row.

    Bug: 2090
    """
    with rest_catalog(folder) as (url, catalog), spark_session(folder, url) as spark:
        lake = Lake(url, "db")
        lake.run(f"CREATE TABLE t {KEEPS_NO_SNAPSHOTS} AS SELECT * FROM (VALUES (1), (2), (3)) v(id)")
        root = folder_of(catalog, "t")
        spark(["add_equality_deletes", "rest.db.t", *file_of_ids(root / "data/deletes.parquet", 2)])
        assert lake.rows("SELECT id FROM t") == ["1", "3"]
        lake.run("OPTIMIZE t; TRUNCATE t")
        time.sleep(0.1)
        done = lake.run("VACUUM t")
        left = [file.name for file in root.rglob("*.parquet")]
        assert set(left) <= {"deletes.parquet"}, left
        expect(not left, f"the empty table still has {left}, and VACUUM gave {said(done)}")


@case
def vacuum_keeps_a_racing_tag_although_s3_refuses_the_metadata_that_shows_it(folder):
    """A VACUUM that cannot read the metadata before its expiry deletes nothing, and the next one brings the tag back.

    Bug: 2632
    """
    with iceberg_in_s3(folder) as (store, proxy, catalog):
        lake = Lake(proxy.url, "db")
        for status in (403, 404):
            name = f"t{status}"
            lake.run(f"CREATE TABLE {name} {KEEPS_NO_SNAPSHOTS} AS SELECT 1 AS n")
            old = snapshot_of(catalog, name)
            lake.run(f"INSERT OVERWRITE {name} SELECT 2")
            time.sleep(1.5)
            with contextlib.ExitStack() as faults:
                def tag(name=name, old=old, status=status, faults=faults):
                    catalog.load_table(f"db.{name}").manage_snapshots().create_tag(old, "audit").commit()
                    faults.enter_context(refusing(store, catalog.load_table(f"db.{name}").metadata_location.rsplit("/")[-1], status, ["HEAD"]))

                proxy.once(is_iceberg_commit, tag)
                failed = lake.attempt(f"VACUUM {name}")
            found = lake.rows(f"VACUUM {name}; SELECT n FROM {name} VERSION AS OF 'audit'")
            expect(failed.returncode == 4 and found == ["1"], f"VACUUM gave {said(failed)}, and after the next one the tag gave {found}")


@case
def vacuum_in_s3_erases_a_deleted_partitions_value(folder):
    """After DELETE and VACUUM in S3, none of Tidewater's own marker objects names the erased partition.

    Bug: 2633
    """
    with iceberg_in_s3(folder) as (_, proxy, _):
        for lake, root, setting in (Lake(proxy.url, "db"), "wh/db/t/data", KEEPS_NO_SNAPSHOTS), (Lake("s3://lake/night"), "night/t", KEEPS_NOTHING):
            lake.run(f"CREATE TABLE t PARTITIONED BY (who) {setting} AS SELECT * FROM (VALUES ('erased', 1), ('other', 2)) v(who, n)")
            lake.run("DELETE FROM t WHERE n = 1")
            time.sleep(1.5)
            done = lake.run("VACUUM t")
            files = [path for path in (folder / "s3/lake" / root).glob("tidewater-*/**/*") if path.is_file()]
            expect(not (left := [it.name for it in files if b"erased" in it.read_bytes()]), f"after {said(done)}, the key is still in {left}")
            assert lake.rows("SELECT n FROM t") == ["2"]


@case
def vacuum_keeps_a_second_entry_although_old_metadata_is_pruned(folder):
    """VACUUM keeps the files of another entry that has commits of its own, also with `write.metadata.delete-after-commit.enabled`.

    Bug: 2750
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        catalog.create_namespace("other")
        for prunes in "false", "true":
            old, new = f"old_{prunes}", f"new_{prunes}"
            lake.run(f"CREATE TABLE {old} TBLPROPERTIES ('history.expire.max-snapshot-age-ms' = '0', {pruning(prunes)}) AS SELECT 0 AS n")
            catalog.register_table(f"other.{new}", catalog.load_table(f"db.{old}").metadata_location)
            lake.run(f"INSERT INTO other.{new} VALUES (2);" * 2 + f"INSERT INTO {old} VALUES (3);" * 5)
            age(folder_of(catalog, old))
            vacuumed = lake.attempt(f"VACUUM {old}")
            found = lake.rows(f"SELECT n FROM other.{new}")
            expect(found == ["0", "2", "2"], f"with pruning {prunes}, VACUUM gave {said(vacuumed)}, and the other entry then gave {found}")


@case
def vacuum_keeps_a_second_entry_that_has_no_commit_of_its_own(folder):
    """VACUUM keeps all that another entry in the same catalog has, also if that entry has only been read.

    Bug: 2751
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        for commits in 1, 0:
            old, new = f"old{commits}", f"new{commits}"
            lake.run(f"CREATE TABLE {old} TBLPROPERTIES ('history.expire.max-snapshot-age-ms' = '0') AS SELECT 0 AS n")
            catalog.register_table(f"db.{new}", catalog.load_table(f"db.{old}").metadata_location)
            lake.run(f"INSERT INTO {new} VALUES (2);" * commits + f"INSERT INTO {old} VALUES (3)")
            vacuumed = lake.attempt(f"VACUUM {old}")
            found = lake.rows(f"SELECT n FROM {new}")
            expect(found == ["0", *["2"] * commits], f"with {commits} commits, VACUUM gave {said(vacuumed)}, and the other entry then gave {found}")


@case
def vacuum_erases_deleted_rows_after_another_engine_has_cleaned_the_log(folder):
    """DELETE, the retention and VACUUM erase a row, although a routine checkpoint and log clean-up came before the VACUUM.

    Bug: 2753
    """
    from deltalake import DeltaTable, write_deltalake

    lake = Lake(folder)
    for name in "kept", "cleaned":
        settings = f"'{RETENTION}' = 'interval 2 seconds', 'delta.logRetentionDuration' = 'interval 2 seconds'"
        lake.run(f"CREATE TABLE {name} TBLPROPERTIES ({settings}) AS SELECT * FROM (VALUES ('ann'), ('bob')) v(who); DELETE FROM {name} WHERE who = 'ann'")
        time.sleep(3)
        write_deltalake(folder / name, pa.table({"who": ["cy"]}), mode="append")
        (table := DeltaTable(folder / name)).create_checkpoint()
        if name == "cleaned":
            table.cleanup_metadata()
        age(folder / name)
        done = lake.run(f"VACUUM {name}")
        left = [path for path in (folder / name).glob("tidewater-*/*.parquet") if "ann" in pq.read_table(path)["who"].to_pylist()]
        expect(not left, f"the deleted row is still in a file of the table `{name}`, after {said(done)}")


@case
def vacuum_erases_another_engines_file_that_only_an_old_checkpoint_names(folder):
    """A tombstone that has left the commits and the latest checkpoint still shows that its file was the table's.

    Bug: 2753
    """
    from deltalake import DeltaTable, write_deltalake

    for n in (1, 2):
        write_deltalake(folder / "t", pa.table({"n": [n]}), mode="overwrite")
    DeltaTable(folder / "t").create_checkpoint()
    Lake(folder).run(f"ALTER TABLE t SET {KEEPS_NOTHING}; INSERT INTO t VALUES (3)")
    DeltaTable(folder / "t").create_checkpoint()
    (folder / f"t/_delta_log/{0:020}.json").unlink()
    (folder / f"t/_delta_log/{1:020}.json").write_text('{"commitInfo":{}}')
    done = Lake(folder).run("VACUUM t")
    expect(len(list((folder / "t").glob("*.parquet"))) == 1, said(done))
    assert Lake(folder).rows("SELECT n FROM t") == ["2", "3"]


class Gate:
    """Delays the first request that matches, until it is opened."""

    def __init__(self, matches):
        self.matches, self.reached, self.opened = matches, threading.Event(), threading.Event()

    def __call__(self, method, path, _):
        if not self.reached.is_set() and self.matches(method, path):
            self.reached.set()
            self.opened.wait(60)

    def wait(self):
        assert self.reached.wait(60), "the request did not come"


@case
def two_vacuums_beside_a_restore_leave_the_table_whole(folder):
    """In S3, a version that another engine restores has its files, although two VACUUMs overlap.

    Bug: 2758
    """
    from deltalake import DeltaTable

    with s3(folder) as store, services.Proxy(store.server.server_port) as one, services.Proxy(store.server.server_port) as two, \
            services.Proxy(store.server.server_port) as other, ThreadPoolExecutor() as pool:
        lake = Lake("s3://lake/night")
        def race(name):
            table_of_ten_days(folder, lake, name, f"INSERT OVERWRITE {name} SELECT 2")
            copy, deletion = Gate(lambda m, p: m == "PUT" and p.endswith(".parquet")), Gate(lambda m, p: copy.reached.is_set() and "?delete" in p)
            restoring, end = (Gate(lambda m, p: m == "PUT" and "_delta_log" in p) for _ in range(2))
            two.before, other.before, one.before = lambda *it: copy(*it) or deletion(*it), restoring, end

            def vacuum(proxy):
                return pool.submit(lake.attempt, f"VACUUM {name}", env=os.environ | {"AWS_ENDPOINT_URL": proxy.url})

            second = vacuum(two)
            copy.wait()
            settings = {"conditional_put": "etag", "aws_endpoint_url": other.url}
            restored = pool.submit(lambda: DeltaTable(f"s3://lake/night/{name}", storage_options=settings).restore(0))
            restoring.wait()
            if name == "early":
                copy.opened.set()
                deletion.wait()
            first = vacuum(one)
            end.wait()
            copy.opened.set()
            deletion.wait()
            restoring.opened.set()
            restored.result()
            end.opened.set()
            first.result()
            deletion.opened.set()
            outcomes = [said(it.result()) for it in (first, second)]
            found = lake.rows(f"SELECT n FROM {name}")
            expect(found == ["1"], f"with the second copy {name}, the VACUUMs gave {outcomes}, and the table {found}."
                                   f" After one more: {lake.attempt(f'VACUUM {name}').returncode}, {lake.rows(f'SELECT n FROM {name}')}")

        race("early")
        race("late")


@case
def vacuum_keeps_a_users_copy_in_a_hidden_folder(folder):
    """VACUUM keeps the files that a user has copied to a hidden folder of the table.

    Bug: 2761
    """
    lake = Lake(folder)
    lake.run("CREATE TABLE t (n INT); INSERT INTO t VALUES (1)")
    [written] = {path.parent for path in (folder / "t").glob("tidewater-*/*.parquet")}
    copies = [shutil.copytree(written, folder / "t" / name) for name in ("_renamed", f"_hold/{written.name}")]
    age(folder / "t")
    done = lake.run("VACUUM t")
    expect(not (lost := [str(it) for it in copies if not list(it.glob("*.parquet"))]), f"{lost} is gone after {said(done)}")


@case
def a_repeated_vacuum_in_s3_erases_what_the_failed_one_did_not(folder):
    """After a VACUUM in S3 has failed, repeating it erases the expired files.

    Bug: 2762
    """
    with s3(folder) as store:
        lake, healthy = Lake("s3://lake/night"), store.server.RequestHandlerClass

        class Refusing(healthy):
            def do_PUT(self):
                if not self.path.endswith("00003.json"):
                    return self.forward()
                self.rfile.read(int(self.headers["Content-Length"]))
                self.send_error(403)

        for name in "whole", "failed":
            table_of_ten_days(folder, lake, name, f"TRUNCATE {name}")
            store.server.RequestHandlerClass = Refusing if name == "failed" else healthy
            lake.attempt(f"VACUUM {name}")
            store.server.RequestHandlerClass = healthy
            done = lake.run(f"VACUUM {name}")
            expect(not list((folder / "s3/lake/night" / name).rglob("*.parquet")), f"the expired file of `{name}` is there after {said(done)}")


@case
def vacuum_keeps_the_version_of_an_idle_entry_in_another_namespace(folder):
    """Of two entries of one Iceberg table, neither loses a file to the other's VACUUM.

    Bug: 2081
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        lake.run(f"CREATE TABLE t {KEEPS_NO_SNAPSHOTS} AS SELECT 1 AS n")
        catalog.create_namespace("other")
        catalog.register_table("other.idle", catalog.load_table("db.t").metadata_location)
        lake.run("INSERT OVERWRITE t SELECT 2; VACUUM t")
        expect((found := lake.rows("SELECT n FROM other.idle")) == ["1"], f"the other entry gave {found}")


@case
def vacuum_takes_no_failure_of_its_catalog_for_the_absence_of_an_entry(folder):
    """Nor does it overlook a namespace that differs only in case. A catalog need not list namespaces.

    Bug: 3161, 3163
    """
    with rest_catalog(folder) as (url, catalog), services.Proxy(int(url.rsplit(":", 1)[1])) as proxy:
        lake = Lake(proxy.url, "db")
        for namespace in "other", "DB":
            catalog.create_namespace(namespace)
        faults = [("other", "/tables/idle", 500), ("other", "/other/tables", 401), ("DB", "no request", 500), ("db", "/v1/namespaces ", 501)]
        for number, (namespace, text, status) in enumerate(faults):
            lake.run(f"CREATE TABLE t{number} {KEEPS_NO_SNAPSHOTS} AS SELECT 1 AS n")
            catalog.register_table(entry := f"{namespace}.idle{number}", catalog.load_table(f"db.t{number}").metadata_location)
            lake.run(f"INSERT OVERWRITE t{number} SELECT 2")
            healthy, once = proxy.server.RequestHandlerClass, [status]

            def answer(request, text=text, once=once):
                return request.send_error(once.pop()) if once and text in request.path.split("?")[0] + " " else request.forward()

            proxy.server.RequestHandlerClass = type("Failing", (healthy,), {"do_GET": answer})
            done = tidewater("run", f"VACUUM lake.db.t{number}", *lake.flags)
            proxy.server.RequestHandlerClass = healthy
            expect((done.returncode == 0) == (status != 401), f"after {status}: {said(done)}")
            files = [task.file.file_path for task in catalog.load_table(entry).scan().plan_files()]
            expect(files and all(os.path.exists(it.removeprefix("file:")) for it in files), f"{entry} has lost files after {status}")


@case
def vacuum_passes_a_damaged_metadata_file_that_has_left_the_log(folder):
    """Another engine has expired snapshots, and left their manifest lists.

    Bug: 3161
    """
    with rest_catalog(folder) as (url, catalog):
        lake = Lake(url, "db")
        properties = "'write.metadata.previous-versions-max' = '2', 'history.expire.max-snapshot-age-ms' = '0'"
        lake.run(f"CREATE TABLE t (n BIGINT) TBLPROPERTIES ({properties});" + "INSERT INTO t VALUES (3);" * 3)
        table = catalog.load_table("db.t")
        table.maintenance.expire_snapshots().by_ids([it.snapshot_id for it in table.snapshots() if it != table.current_snapshot()]).commit()
        lake.run("INSERT INTO t VALUES (3);" * 5)
        sorted(folder_of(catalog, "t").glob("metadata/*.metadata.json"))[-5].write_text("")
        done = lake.attempt("VACUUM t")
        expect(done.returncode == 0 and lake.rows("SELECT count(*) FROM t") == ["8"], said(done))


if __name__ == "__main__":
    main()
