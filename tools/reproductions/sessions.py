"""A name means one table: to USE, to either dialect, to a user's grants and to a write."""

import json
import os
import subprocess

from fixtures.dialects import control, gateway_of, rows, spark
from fixtures.services import fetch, rest_catalog
from harness import case, expect, local_cluster, main, ok, options, tidewater


def lines(cluster, sql, *flags):
    return sorted(ok(tidewater("run", sql, "--format", "csv", *cluster, *flags)).stdout.splitlines()[1:])


def attach(folder):
    (folder / "lake").mkdir()
    return "--catalog", f"lake={folder}/lake"


@case
def an_overwrite_after_use_leaves_the_default_schemas_table_alone(folder):
    """After `USE staging`, `INSERT OVERWRITE totals` writes staging.totals and nothing else."""
    with local_cluster(folder) as cluster:
        ok(spark(cluster, f"""CREATE DATABASE staging;
            CREATE TABLE totals (n INT) USING parquet LOCATION '{folder}/production';
            CREATE TABLE staging.totals (n INT) USING parquet LOCATION '{folder}/staging';
            INSERT OVERWRITE totals VALUES (100), (200); INSERT OVERWRITE staging.totals VALUES (1)"""))
        control([rows(spark(cluster, f"SELECT n FROM {it}")) for it in ("totals", "staging.totals")], [[[100], [200]], [[1]]])
        done = spark(cluster, "USE staging; INSERT OVERWRITE TABLE totals VALUES (2)")
        kept, written = (rows(spark(cluster, f"SELECT n FROM {it}")) for it in ("totals", "staging.totals"))
        expect(kept == [[100], [200]] and written == [[2]],
               f"exit {done.returncode}: the default schema's table went from 100 and 200 to {kept}, and staging.totals has {written}")


@case
def a_name_in_spark_catalog_is_not_looked_up_in_another_catalog(folder):
    """After `USE lake`, `spark_catalog.sales.totals` still names the table that is not in the lake."""
    (folder / "lake").mkdir()
    with local_cluster(folder) as cluster:
        cluster = (*cluster, f"--catalog=lake={folder}/lake")
        ok(spark(cluster, """CREATE DATABASE sales; CREATE DATABASE lake.sales; CREATE TABLE sales.totals USING parquet AS SELECT 5 AS kg;
            CREATE TABLE lake.sales.totals USING delta AS SELECT * FROM spark_catalog.sales.totals; TRUNCATE TABLE spark_catalog.sales.totals"""))
        control(rows(spark(cluster, "SELECT * FROM lake.sales.totals")), [[5]])
        done = spark(cluster, "USE lake; TRUNCATE TABLE spark_catalog.sales.totals")
        found = rows(spark(cluster, "SELECT * FROM lake.sales.totals"))
        expect(found == [[5]], f"exit {done.returncode}, and the lake's table, which was not named, has {found}")


@case
def a_table_that_is_made_after_use_of_a_catalog_has_its_partitions(folder):
    """After `USE lake.db`, CREATE TABLE makes the same table as it does with the full name."""
    with rest_catalog(folder) as catalog, local_cluster(folder) as cluster:
        def partitions(use, name):
            made = spark(cluster, f"{use} CREATE TABLE {name} (at TIMESTAMP, kg INT) PARTITIONED BY (days(at))", f"--catalog=lake={catalog.url}")
            files = sorted(folder.glob(f"warehouse/db/{name.split('.')[-1]}/metadata/*.metadata.json"))
            return None if made.returncode else [it["transform"] for it in json.loads(files[-1].read_text())["partition-specs"][-1]["fields"]]

        control(partitions("", "lake.db.first"), ["day"])
        expect((found := partitions("USE lake.db;", "second")) == ["day"], f"expected partitions by day, and got {found}")


@case
def a_read_only_user_cannot_end_the_gateway(folder):
    """A bad name in SHOW is an error, and the gateway goes on serving."""
    (folder / "lake").mkdir()
    with local_cluster(folder) as cluster, gateway_of(folder, cluster, {"guest": "read = []", "ann": ""}, "--catalog", f"lake={folder}/lake") as (server, connect):
        guest = connect("guest")
        assert "INVALID_ARGUMENT" in str(fetch(guest, "SHOW TABLES IN tidewater.other.night")) and fetch(connect("ann"), "SELECT 1") == [(1,)]
        fetch(guest, "SHOW TABLES IN tidewater.lake.night")
        expect(fetch(connect("ann"), "SELECT 1") == [(1,)], f"the gateway ended with {server.poll()}")


@case
def a_user_of_a_lakes_schema_cannot_use_the_clusters_tables(folder):
    """A grant for `lake.scratch` gives nothing in the cluster's own schemas."""
    (folder / "lake/scratch").mkdir(parents=True)
    flags = "--catalog", f"lake={folder}/lake"
    with local_cluster(folder) as cluster, gateway_of(folder, cluster, {"bob": 'write = ["lake.scratch"]'}, *flags) as (_, connect):
        bob = connect("bob")
        assert "may not" in str(fetch(bob, "CREATE TABLE x AS SELECT 1 AS a")) and fetch(bob, "CREATE TABLE lake.scratch.own AS SELECT 1 AS a") == []
        fetch(bob, 'CREATE TABLE "lake.scratch.x" AS SELECT 1 AS a')
        made = lines(cluster, "SELECT table_schema, table_name FROM information_schema.tables WHERE table_catalog = 'tidewater'")
    expect(not made, f"a user who may write only lake.scratch has made the cluster table {made}")


@case
def the_shell_stays_in_the_schema_that_use_chose(folder):
    """USE chooses a schema once, as in a script."""
    script, found = "SET db = a; USE ${db}; SET db = b; DELETE FROM t;", {}
    with local_cluster(folder) as cluster:
        lines(cluster, "CREATE SCHEMA a; CREATE SCHEMA b")
        for command in ["run", "--file=-"], ["shell"]:
            def send(text, command=command):
                return subprocess.run([options.binary, *command, *cluster, "--dialect", "spark"], input=text, capture_output=True, text=True).returncode

            lines(cluster, "CREATE OR REPLACE TABLE a.t AS SELECT 'a' AS n; CREATE OR REPLACE TABLE b.t AS SELECT 'b' AS n")
            send(script)
            found[command[0]] = lines(cluster, "SELECT * FROM a.t UNION ALL SELECT * FROM b.t"), send("CREATE SCHEMA c; USE c; USE a; DROP SCHEMA c; SELECT 1;")
    assert found["run"] == (["b"], 0), found
    expect(found["shell"] == found["run"], f"the DELETE in schema a left the rows of {found['shell'][0]}, and SELECT 1 after a DROP SCHEMA exited with {found['shell'][1]}")


@case
def spark_sql_finds_a_catalogs_default_schema(folder):
    """After `USE lake`, the name `default.t` means `lake.default.t` in the Spark dialect too."""
    catalog = attach(folder)
    found = {}
    with local_cluster(folder) as cluster:
        for dialect in "tidewater", "spark":
            lines(cluster, "CREATE OR REPLACE TABLE lake.default.t AS SELECT 'old' AS v", *catalog)
            done = tidewater("run", "USE lake; CREATE OR REPLACE TABLE default.t AS SELECT 'new' AS v", "--dialect", dialect, *cluster, *catalog)
            found[dialect] = done.returncode, lines(cluster, "SELECT v FROM lake.default.t", *catalog)
    assert found["tidewater"] == (0, ["new"]), found
    expect(found["spark"] == (0, ["new"]), f"the replacement gave {found['spark']}, and the folder has {sorted(os.listdir(folder / 'lake'))}")


@case
def default_is_one_schema_in_every_form_of_a_name(folder):
    """In the Spark dialect, `default` is the cluster's default schema with or without a catalog, and in a view too."""
    with local_cluster(folder) as cluster:
        cluster = (*cluster, *attach(folder))
        ok(spark(cluster, "CREATE SCHEMA IF NOT EXISTS tidewater.default; CREATE TABLE tidewater.default.t AS SELECT 1 AS n"))
        ok(spark(cluster, "USE lake; CREATE TABLE t AS SELECT 2 AS n; CREATE VIEW spark_catalog.default.v AS SELECT * FROM default.t"))
        for name in "t", "default.t", "public.t", "spark_catalog.default.t":
            expect((found := rows(spark(cluster, f"SELECT {name}.n FROM {name}"))) == [[1]], f"{name} has {found}")
        expect((found := lines(cluster, "SELECT n FROM v")) == ["2"], f"the view of the lake's table has {found}")
        expect((found := lines(cluster, "SHOW SCHEMAS")) == ["public"], f"the schemas are {found}")


@case
def temporary_views_hide_the_tables_of_the_current_schema(folder):
    """After USE, a temporary view is still found by its name, and a view's tables are those of the schema that it was made in."""
    script = """CREATE DATABASE a; CREATE DATABASE b; CREATE TABLE b.t AS SELECT 2 AS n; USE a; CREATE TABLE t AS SELECT 1 AS n;
        CREATE TEMP VIEW v AS SELECT n FROM t; CREATE GLOBAL TEMP VIEW g AS SELECT n + 10 AS n FROM v; USE b;
        CREATE TEMP VIEW w AS SELECT g.n FROM global_temp.g; WITH t AS (SELECT 3 AS n) SELECT v.n, w.n AS m, t.n AS k FROM v, w, t"""
    with local_cluster(folder) as cluster:
        expect((found := rows(spark(cluster, script))) == [[1, 11, 3]], f"the rows are {found}")


@case
def a_new_name_in_the_current_catalog_needs_no_catalog(folder):
    """After USE, RENAME TO takes `namespace.table` for a table of the current catalog, as every other clause does."""
    script = """USE lake.db; CREATE TABLE a AS SELECT 1 AS n; ALTER TABLE db.a RENAME TO db.b; ALTER TABLE b RENAME TO lake.db.c;
        ALTER TABLE c RENAME TO d; SHOW TABLES"""
    with rest_catalog(folder) as catalog, local_cluster(folder) as cluster:
        done = tidewater("run", script, "--format", "csv", f"--catalog=lake={catalog.url}", *cluster)
        expect(done.stdout.split() == ["name", "d"], f"exit {done.returncode}: {done.stdout} {done.stderr[-200:]}")


@case
def a_user_of_the_default_schema_cannot_take_another_schema(folder):
    """A user who may write only `lake.default` leaves every other schema as it is."""
    catalog = attach(folder)
    with local_cluster(folder) as cluster, gateway_of(folder, cluster, {"bob": 'write = ["lake.default"]'}, *catalog) as (_, connect):
        lines(cluster, "CREATE SCHEMA lake.finance", *catalog)
        bob = connect("bob")
        assert "may not" in str(fetch(bob, "CREATE TABLE lake.finance.t (a INT)")) and "finance" in lines(cluster, "SHOW SCHEMAS IN lake", *catalog)
        fetch(bob, "CREATE TABLE lake.default.finance (a INT)")
        done = tidewater("run", "CREATE TABLE lake.finance.t (a INT)", *cluster, *catalog)
    expect(done.returncode == 0, f"the schema can no longer be used: {done.stderr.strip()[-150:]}")


@case
def a_creation_that_failed_leaves_no_schema_in_the_way(folder):
    """A table of a folder's default schema can be created after its first creation has failed."""
    create = "CREATE TABLE lake.default.t AS SELECT CAST(concat('{}', id) AS INT) AS n FROM range(3)"
    with local_cluster(folder) as cluster:
        cluster = (*cluster, *attach(folder))
        control(spark(cluster, create.format("x")).returncode, 1)
        expect((done := spark(cluster, create.format("1"))).returncode == 0, done.stderr)


@case
def a_save_after_use_does_not_replace_the_default_schemas_table_of_that_name(folder):
    """`--save` does not follow USE, so it needs its schema if the script means another table by that name."""
    with local_cluster(folder) as cluster:
        ok(tidewater("run", "CREATE SCHEMA s; CREATE TABLE z AS SELECT 1 AS n; CREATE TABLE s.z AS SELECT 2 AS n", *cluster))
        for script in "USE s; SELECT n + 10 AS n FROM z", "USE s; SELECT 12 AS n":
            done = tidewater("run", script, "--save", "Z", *cluster)
            expect(done.returncode == 2 and lines(cluster, "SELECT n FROM z") == ["1"], f"exit {done.returncode}: {done.stderr[-200:]}")
        ok(tidewater("run", 'CREATE TABLE "v1.2" AS SELECT 1 AS n; CREATE TABLE s."v1.2" AS SELECT 2 AS n', *cluster))
        done = tidewater("run", 'USE s; SELECT n FROM "v1.2"', "--save", '"v1.2"', *cluster)
        expect(done.returncode == 2 and lines(cluster, 'SELECT n FROM "v1.2"') == ["1"], f"with quotes, exit {done.returncode}")
        for name in "public.z", "other", "s.z":
            ok(tidewater("run", "USE s; SELECT n + 10 AS n FROM z", "--save", name, *cluster))
            assert lines(cluster, f"SELECT n FROM {name}") == ["12"]


if __name__ == "__main__":
    main()
