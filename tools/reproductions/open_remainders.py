"""What is left of bugs that were fixed in part. Each case first shows that it holds without its trigger."""

import os
import re
import signal
import time

import pyarrow as pa
from fixtures.dialects import answer, control, spark
from fixtures.keeping import KEEPS_NOTHING, ONE_WORKER, Lake, age, folder_of, parquet, said
from fixtures.sharing import rest_catalog
from harness import expect, local_cluster, main, ok, open_bug, released, tidewater
from output import stopped_at
from overwrites import create, days_on_disk
from overwrites import spark as spark_database


def run(sql, *flags):
    return tidewater("run", sql, "--format", "csv", *ONE_WORKER, *flags)


@open_bug
def vacuum_keeps_a_file_of_the_same_size_that_was_moved_to_an_expired_name(folder):
    """VACUUM deletes only the file that an expired version had, and not its successor.

    Bug: 2088
    Class: LOSS
    Cause: A manifest records only a file's name and size, and a move keeps its time.
    """
    with rest_catalog(folder) as (url, catalog):
        lake, kept = Lake(url, "db"), {}
        for name, later in ("larger", [2, 3]), ("equal", [2]):
            table = catalog.create_table(f"db.{name}", pa.schema([("n", pa.int64())]), properties={"history.expire.max-snapshot-age-ms": "0"})
            table.add_files([str(file := parquet(folder_of(catalog, name) / "data/scans.parquet", n=[1]))])
            lake.run(f"TRUNCATE {name}")
            age(parquet(file, n=later))
            lake.run(f"VACUUM {name}")
            kept[name] = file.exists()
        assert kept["larger"]
        expect(kept["equal"], "the new file was deleted")


@open_bug
def a_killed_overwrite_keeps_a_file_that_arrived_just_before_its_exchange(folder):
    """A statement that rewrites its own folder loses no file that it has not read, even if its client is killed.

    Bug: 2144
    Class: LOSS
    Cause: Only the client undoes the exchange, once it has seen that the old folder has changed.
    """
    with spark_database(folder) as db:
        kept = {}
        for name in "alive", "killed":
            table = create(db, name)
            parquet(table / "day=1/a.parquet", n=[1, 1])
            sql = f"INSERT OVERWRITE {name} SELECT DISTINCT * FROM {name}"
            with stopped_at(trace := folder / f"{name}.trace", table, "renameat2", "run", sql, *db.flags):
                parquet(next(folder.glob(".tidewater-staged-*/*/day=1/a.parquet")).with_name("b.parquet"), n=[2])
                if name == "killed":
                    os.kill(int(re.search(r"^(\d+) +--- stopped by SIGSTOP", trace.read_text(), re.M)[1]), signal.SIGKILL)
            db.rows(f"SELECT * FROM {name}")
            kept[name] = ("day=1", 2) in days_on_disk(table)
        assert kept["alive"]
        expect(kept["killed"], "the table lacks the rows of the file that had arrived")


@open_bug
def a_client_of_0_4_0_vacuums_nothing_after_finalize(folder):
    """A finalized cluster refuses the lake statements of an old client, whose VACUUM deletes other programs' files.

    Bug: 3066
    Class: PROMISE
    Cause: Such a statement asks the cluster only what a query asks.
    """
    with local_cluster(folder, workers=1) as cluster:
        flags = *cluster, "--catalog", f"lake={folder}/lake"
        ok(tidewater("run", f"CREATE TABLE lake.db.t {KEEPS_NOTHING} AS SELECT 1 AS n", *flags))
        age(foreign := parquet(folder / "lake/db/t/other.parquet", n=[2]))
        ok(tidewater("run", "VACUUM lake.db.t", *flags))
        assert foreign.exists()
        done = tidewater("run", "VACUUM lake.db.t", *flags, binary=released("0.4.0"))
        expect(foreign.exists(), f"the file was deleted, with {said(done)}")


@open_bug
def a_view_that_0_4_0_made_keeps_its_types(folder):
    """A lasting view of the Spark dialect gives the types that it was made with, or is refused.

    Bug: 2143
    Class: WRONG
    Cause: 0.4.0 recorded no types.
    """
    old = released("0.4.0")
    with local_cluster(folder, workers=1, binary=old) as cluster:
        ok(spark(cluster, "CREATE TABLE t AS SELECT 7 AS n; CREATE VIEW old AS SELECT n FROM t", binary=old))
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))
        ok(spark(cluster, "CREATE VIEW new AS SELECT n FROM t; DROP TABLE t; CREATE TABLE t AS SELECT 7.5D AS n"))
        wanted = answer(cluster, "SELECT n FROM new")
        assert wanted in (None, [[7]]), wanted
        expect((found := answer(cluster, "SELECT n FROM old")) in (None, wanted), f"it gave {found}")


@open_bug
def a_csv_table_of_the_default_dialect_of_0_4_0_keeps_its_rules(folder):
    """Such a table has the same rows in both dialects, or is refused, although its options are those that 0.4.0 wrote for Spark.

    Bug: 2841
    Class: WRONG
    Cause: Nothing else in its definition says which dialect has made it.
    """
    old = released("0.4.0")
    for name in "c/f.csv", "c/older/f.csv":
        (folder / name).parent.mkdir()
        (folder / name).write_text("a\n")
    path = f"{folder}/c#format=csv&header=false&totals=keep&empty_rows=keep&delimiter=,&schema=s:VARCHAR"
    with local_cluster(folder, workers=1, binary=old) as cluster:
        ok(tidewater("run", f"CREATE TABLE old LOCATION '{path}'", *cluster, binary=old))
    with local_cluster(folder, workers=1) as cluster:
        ok(tidewater("cluster", "finalize", *cluster))
        ok(tidewater("run", f"CREATE TABLE new LOCATION '{path}'", *cluster))
        control(answer(cluster, "SELECT count(*) FROM new"), [[2]])
        expect((found := answer(cluster, "SELECT count(*) FROM old")) in (None, [[2]]), f"it gave {found}")


@open_bug
def a_shared_aggregation_computes_no_argument_that_no_reader_needs(folder):
    """A CTE's aggregate does not fail for a group that is read only where that aggregate is not needed.

    Bug: 2291
    Class: REFUSAL
    Cause: The aggregation is computed once, with every call for every group that any reader keeps.
    """
    table = "--table", f"events={parquet(folder / 'events.parquet', kind=['number', 'text'], text=['5', 'abc'])}"
    cte = "WITH sums AS (SELECT kind, sum(CAST(text AS INT)) AS n, count(*) AS c FROM events GROUP BY kind)"
    readers = "SELECT n FROM sums WHERE kind = 'number'", "SELECT c FROM sums WHERE kind = 'text'"
    control([ok(run(f"{cte} {reader}", *table)).stdout.split()[1] for reader in readers], ["5", "1"])
    done = run(f"{cte} {' UNION ALL '.join(readers)}", *table)
    expect(done.returncode == 0, said(done))


@open_bug
def a_dropped_delta_table_that_another_engine_has_used_stays_visible(folder):
    """A table that another engine has filled after its DROP exists, even once that engine has emptied it and cleaned its log.

    Bug: 3062
    Class: REFUSAL
    Cause: Its log is then that of a dropped table which has only been vacuumed.
    """
    from deltalake import DeltaTable, write_deltalake

    lake = Lake(folder)
    lake.run("CREATE TABLE t TBLPROPERTIES ('delta.logRetentionDuration' = 'interval 1 seconds') AS SELECT 1 AS n; DROP TABLE t")
    write_deltalake(folder / "t", pa.table({"n": [2]}), mode="append")
    DeltaTable(folder / "t").delete()
    control(lake.rows("SELECT count(*) FROM t"), ["0"])
    time.sleep(2)
    (table := DeltaTable(folder / "t")).alter.set_table_properties({"delta.checkpointInterval": "10"})
    table.create_checkpoint()
    table.cleanup_metadata()
    expect((found := lake.rows("SELECT count(*) FROM t")) == ["0"], found)


if __name__ == "__main__":
    main()
