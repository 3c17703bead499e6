"""A client is killed at the worst moment of a write to a lake table, and an operator acts before the retry."""

import contextlib
import json
import os
import shutil
import signal
from pathlib import Path

from fixtures.racing import message, rows, run, started, watched
from fixtures.services import Proxy, s3
from fixtures.sharing import rest_catalog
from harness import case, expect, local_cluster, main, ok, open_bug
from steps import machines, start


@contextlib.contextmanager
def killing(folder):
    """Yields a cluster, and a function that runs a statement until a condition holds. Nothing reaches the cluster after that."""
    with machines(folder, 1) as fleet:
        start(fleet)
        fleet.ready()

        def kill_once(has_happened, sql, *flags):
            def check(is_from_client):
                if is_from_client and has_happened():
                    os.killpg(client.pid, signal.SIGKILL)
                    raise ConnectionResetError

            with started(("--cluster", watched(fleet.addresses[0], check)), sql, *flags) as client:
                assert client.wait() == -9, client.stderr.read()

        yield ("--cluster", fleet.addresses[0]), kill_once


@case
def the_first_write_of_a_delta_table_is_not_read_before_its_commit(folder):
    """Its folder is not taken for one of plain files, and its retry creates the table.

    Bug: 3201
    """
    with killing(folder) as (cluster, kill_once):
        writes = {"exported": ("SELECT 1 AS n", "--output", folder / "exported", "--output-format", "delta"),
                  "created": ("CREATE TABLE t AS SELECT 1 AS n", "--table", f"t={folder}/created#format=delta")}
        for name, write in writes.items():
            kill_once(lambda name=name: any((folder / name).glob("tidewater-*")), *write, "--request-id", name)
            done = run(cluster, query := f"SELECT n FROM '{folder / name}'")
            expect(done.returncode == 2, f"a reader of the {name} table got {done.stdout}")
            ok(run(cluster, *write, "--request-id", name))
            assert rows(cluster, query) == ["1"]


@case
def a_retry_does_not_give_a_location_its_name_again(folder):
    """The name has been dropped since the first try, which created the table, adopted it, or replaced it under that name.

    Bug: 3202
    """
    with killing(folder) as (cluster, kill_once):
        for name, value in ("adopted", 1), ("replaced", 0):
            ok(run(cluster, f"SELECT {value} AS n", "--output", folder / name, "--output-format", "delta"))
        ok(run(cluster, f"CREATE TABLE replaced LOCATION '{folder}/replaced'"))
        for name in "created", "adopted", "replaced":
            place = f"USING delta LOCATION '{folder / name}'"
            sql = f"CREATE TABLE {name} (n BIGINT) {place}" if name == "adopted" else f"CREATE OR REPLACE TABLE {name} {place} AS SELECT 1 AS n"
            request = sql, "--dialect", "spark", "--request-id", name
            kill_once(lambda name=name: run(cluster, f"SELECT n FROM {name}", "--format", "csv").stdout.split() == ["n", "1"], *request)
            ok(run(cluster, f"DROP TABLE {name}"))
            done = run(cluster, *request)
            expect(done.returncode == 0 and name not in rows(cluster, "SHOW TABLES"), f"the retry for `{name}` said: {message(done)}")


@case
def a_retry_does_not_change_a_delta_table_that_was_restored_from_a_backup(folder):
    """The first try had committed, with or without new files.

    Bug: 3203
    """
    with killing(folder) as (cluster, kill_once):
        for name, sql in ("overwritten", "INSERT OVERWRITE t SELECT 1"), ("emptied", "TRUNCATE t"):
            table = "--table", f"t={(path := folder / name)}"
            ok(run(cluster, "SELECT 0 AS n", "--output", path, "--output-format", "delta"))
            shutil.copytree(path, backup := folder / "backup")
            kill_once((path / f"_delta_log/{1:020}.json").exists, sql, *table, "--request-id", name)
            shutil.rmtree(path)
            backup.rename(path)
            ok(run(cluster, "INSERT INTO t SELECT 2", *table))
            done = run(cluster, sql, *table, "--request-id", name)
            found = done.returncode, rows(cluster, "SELECT n FROM t", *table)
            expect(found == (4, ["0", "2"]), f"the retry of {sql} gave {found}: {message(done)}")


@case
def the_first_write_of_a_delta_table_in_s3_is_not_read_before_its_commit(folder):
    """Its data folder is a finished export, and the table has no log yet.

    Bug: 3332
    """
    with s3(folder), local_cluster(folder, workers=1) as cluster:
        write = "SELECT 1 AS n", "--output", "s3://lake/t", "--output-format", "delta"
        ok(run(cluster, *write))
        shutil.rmtree(folder / "s3/lake/t/_delta_log")
        done = run(cluster, query := "SELECT n FROM 's3://lake/t'")
        expect(done.returncode == 2, f"a reader got {done.stdout}")
        ok(run(cluster, *write))
        assert rows(cluster, query) == ["1"]


def retry_after_registering(folder, *variants):
    """Each variant has a name, a number of later commits, and whether the retry uses the cluster."""
    with killing(folder) as (cluster, kill_once), rest_catalog(folder) as (url, catalog):
        lake = "--catalog", f"lake={url}"
        for name, later, has_cluster in variants:
            place = cluster if has_cluster else ("--workers", "1")
            ok(run(cluster, f"CREATE TABLE lake.db.{name} AS SELECT 0 AS n", *lake))
            old = catalog.load_table(table := f"db.{name}").metadata_location
            request = f"INSERT OVERWRITE lake.{table} SELECT 1", *lake, "--request-id", name
            kill_once(lambda table=table, old=old: catalog.load_table(table).metadata_location != old, *request)
            inserts = [f"INSERT INTO lake.{table} SELECT 2"] * later
            for insert in inserts[1:]:
                ok(run(cluster, insert, *lake))
            catalog.drop_table(table)
            catalog.register_table(table, old)
            for insert in inserts:
                ok(run(cluster, insert, *lake))
            done = run(place, *request)
            found = done.returncode, rows(cluster, query := f"SELECT n FROM lake.{table}", *lake)
            expect(found == (4, ["0"] + ["2"] * later), f"the retry for `{name}` gave {found}: {message(done)}")
            ok(run(place, *request[:-1], f"{name}-again"))
            assert rows(cluster, query, *lake) == ["1"]


@case
def a_retry_does_not_change_an_iceberg_table_whose_old_metadata_was_registered_again(folder):
    """The first try had committed. In one variant, others have built on that commit, and have committed after the registration too.

    Bug: 3203
    """
    retry_after_registering(folder, ("idle", 0, True), ("busy", 3, True), ("local", 0, False))


@open_bug
def a_retry_does_not_undo_the_commits_that_followed_the_registration(folder):
    """Nothing was built on the first try's commit, and another has committed after the registration.

    Bug: 3203, 4130
    Cause: The first try's metadata file then has a rival of its version, just as if it had lost a race.
    Fix: See journal/bugs/a-lost-race-refused-its-retry.md.
    """
    retry_after_registering(folder, ("local", 1, False))


@case
def a_retry_finds_an_abandoned_iceberg_commit_without_files_or_in_another_folder(folder):
    """TRUNCATE adds no file, and `write.metadata.path` moves the metadata.

    Bug: 4130
    """
    with killing(folder) as (cluster, kill_once), rest_catalog(folder) as (url, catalog):
        lake = "--catalog", f"lake={url}"
        for table, sql in ("db.emptied", "TRUNCATE lake.db.emptied"), ("db.moved", "INSERT OVERWRITE lake.db.moved SELECT 1"):
            ok(run(cluster, f"CREATE TABLE lake.{table} AS SELECT 0 AS n", *lake))
            if table == "db.moved":
                catalog.load_table(table).transaction().set_properties({"write.metadata.path": f"{folder}/elsewhere"}).commit_transaction()
            old, request = catalog.load_table(table).metadata_location, (sql, *lake, "--request-id", table)
            kill_once(lambda table=table, old=old: catalog.load_table(table).metadata_location != old, *request)
            catalog.drop_table(table)
            catalog.register_table(table, old)
            done = run(cluster, *request)
            found = done.returncode, rows(cluster, f"SELECT n FROM lake.{table}", *lake)
            expect(found == (4, ["0"]), f"the retry of {sql} gave {found}: {message(done)}")


@case
def a_retry_commits_to_an_iceberg_table_that_its_first_try_never_reached(folder):
    """The table's folder has the abandoned commit of another request.

    Bug: 3203
    """
    with killing(folder) as (cluster, _), rest_catalog(folder) as (url, catalog), Proxy(int(url.rsplit(":", 1)[1])) as proxy:
        lake = "--catalog", f"lake={proxy.url}"
        ok(run(cluster, "CREATE TABLE lake.db.t AS SELECT 0 AS n", *lake))
        old = catalog.load_table("db.t").metadata_location
        ok(run(cluster, "INSERT INTO lake.db.t SELECT 9", *lake, "--request-id", "other"))
        catalog.drop_table("db.t")
        catalog.register_table("db.t", old)
        request = "INSERT INTO lake.db.t SELECT 1", *lake, "--request-id", "a"

        def kill():
            os.killpg(client.pid, signal.SIGKILL)
            raise ConnectionResetError

        proxy.once(lambda method, path, _: method == "POST" and path.endswith("/tables/t"), kill)
        with started(cluster, *request) as client:
            assert client.wait() == -9, client.stderr.read()
        assert rows(cluster, query := "SELECT n FROM lake.db.t", *lake) == ["0"]
        ok(run(cluster, *request))
        assert rows(cluster, query, *lake) == ["0", "1"]


@case
def a_request_changes_an_iceberg_table_whose_former_bucket_is_gone(folder):
    """The table's log of metadata files still names that bucket. An edited log stands in for the move.

    Bug: 4231
    """
    with s3(folder), rest_catalog(folder) as (url, catalog):
        local = "--workers", "1", "--cores", "1", "--memory", "128MiB", "--catalog", f"lake={url}"
        ok(run(local, "CREATE TABLE lake.db.t AS SELECT 0 AS n; INSERT INTO lake.db.t SELECT 1"))
        file = Path(catalog.load_table("db.t").metadata_location.removeprefix("file:"))
        metadata = json.loads(file.read_text())
        for entry in metadata["metadata-log"]:
            entry["metadata-file"] = f"s3://gone/t/metadata/{Path(entry['metadata-file']).name}"
        file.write_text(json.dumps(metadata))
        file.with_name(f".{file.name}.crc").unlink(missing_ok=True)
        catalog.drop_table("db.t")
        catalog.register_table("db.t", str(file))
        done = run(local, "INSERT INTO lake.db.t SELECT 2", "--request-id", "new")
        expect(done.returncode == 0 and rows(local, "SELECT n FROM lake.db.t") == ["0", "1", "2"], message(done))


@open_bug
def a_retry_finds_its_iceberg_commit_although_the_move_of_the_metadata_was_undone_too(folder):
    """The metadata that is registered again is older than `write.metadata.path`.

    Bug: 4230
    Cause: Nothing in the table or in the request's record names the folder that has the abandoned commit.
    Fix: See journal/bugs/4230-an-abandoned-commit-in-a-forgotten-folder.md.
    """
    with killing(folder) as (cluster, kill_once), rest_catalog(folder) as (url, catalog):
        lake = "--catalog", f"lake={url}"
        ok(run(cluster, "CREATE TABLE lake.db.t AS SELECT 0 AS n", *lake))
        old = catalog.load_table("db.t").metadata_location
        catalog.load_table("db.t").transaction().set_properties({"write.metadata.path": f"{folder}/elsewhere"}).commit_transaction()
        moved, request = catalog.load_table("db.t").metadata_location, ("INSERT OVERWRITE lake.db.t SELECT 1", *lake, "--request-id", "a")
        kill_once(lambda: catalog.load_table("db.t").metadata_location != moved, *request)
        catalog.drop_table("db.t")
        catalog.register_table("db.t", old)
        ok(run(cluster, "INSERT INTO lake.db.t SELECT 2", *lake))
        run(cluster, *request)
        expect((found := rows(cluster, "SELECT n FROM lake.db.t", *lake)) == ["0", "2"], f"the retry left {found}")


if __name__ == "__main__":
    main()
