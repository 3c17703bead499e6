"""CREATE, REPLACE, ALTER, RESTORE and DROP of Delta and Iceberg tables that other engines share."""

import time

import pyarrow as pa
from fixtures.keeping import KEEPS_NOTHING, Lake, said
from fixtures.services import s3
from fixtures.sharing import spark_session
from harness import case, expect, main, ok, tidewater


@case
def an_export_does_not_bring_back_a_table_that_was_just_dropped(folder):
    """An append and a DROP leave a Delta table as if one had run after the other, and so leave no table.

    Bug: 2043
    """
    with s3(folder) as proxy:
        lake = Lake("s3://lake/night")
        lake.run("CREATE TABLE t AS SELECT 1 AS n")
        proxy.once(lambda method, path, _: method == "PUT" and "_delta_log" in path, lambda: lake.run("DROP TABLE t") and None)
        done = tidewater("run", "SELECT 2 AS n", "--output", "s3://lake/night/t", *lake.flags)
        expect("has been dropped" in (found := lake.rows("SELECT n FROM t")), f"the export gave {said(done)}, and the table {found}")


@case
def a_dropped_delta_table_to_which_another_engine_adds_rows_is_in_use_again(folder):
    """Rows that another engine adds to a dropped table are not hidden, and emptying that table does not drop it."""
    from deltalake import write_deltalake

    lake = Lake(folder / "lake")
    lake.run("CREATE TABLE t AS SELECT 1 AS n; DROP TABLE t")
    write_deltalake(folder / "lake/t", pa.table({"n": [2]}), mode="append")
    expect((found := lake.rows("SELECT n FROM t")) == ["2"], f"the table gave {found}")
    expect((found := lake.rows("TRUNCATE t; SELECT n FROM t")) == [], f"the emptied table gave {found}")


@case
def a_dropped_delta_table_stays_dropped_after_sparks_vacuum(folder):
    """Another engine's maintenance, which changes no row, does not bring a dropped table back.

    Bug: 2099
    """
    (folder / "lake").mkdir()
    lake, found = Lake(folder / "lake"), {}
    with spark_session(folder) as spark:
        for name, statement in (("control", "DESCRIBE HISTORY"), ("t", "VACUUM")):
            lake.run(f"CREATE TABLE {name} AS SELECT 1 AS n; DROP TABLE {name}")
            spark(f"{statement} delta.`{folder}/lake/{name}`")
            created = lake.run(f"CREATE TABLE IF NOT EXISTS {name} AS SELECT 5 AS n")
            found[name] = lake.rows(f"SELECT n FROM {name}")
    assert found["control"] == ["5"], found
    expect(found["t"] == ["5"], f"CREATE TABLE IF NOT EXISTS gave {said(created)}, and the table has the rows {found['t']}")


@case
def vacuum_does_not_fail_an_export_that_reads_its_table(folder):
    """A VACUUM, which changes no row, lets an export append to the Delta table that it reads.

    Bug: 2097
    """
    with s3(folder) as proxy:
        lake, outcomes = Lake("s3://lake/night"), {}
        for name, rival in (("control", "INSERT INTO control VALUES (7)"), ("t", "VACUUM t")):
            lake.run(f"CREATE TABLE {name} {KEEPS_NOTHING} AS SELECT 1 AS n; INSERT OVERWRITE {name} SELECT 2")
            time.sleep(1.5)
            proxy.once(lambda method, path, _: method == "PUT" and "_delta_log" in path, lambda sql=rival: lake.run(sql) and None)
            outcomes[name] = tidewater("run", f"SELECT n + 1 AS n FROM lake.default.{name}", "--output", f"s3://lake/night/{name}", *lake.flags)
        ok(outcomes["control"])
        expect(outcomes["t"].returncode == 0, f"beside VACUUM, the export gave {said(outcomes['t'])}")


if __name__ == "__main__":
    main()
