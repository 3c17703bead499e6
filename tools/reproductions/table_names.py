"""Names of tables, schemas and temporary tables."""

import json
import os
import subprocess

from fixtures import connecting, racing, services
from fixtures.changing import SLOW, beside, database, parquet, said
from fixtures.connecting import gateway
from fixtures.racing import LONG_OUTPUT, distant, message, rows, run, started, tables
from fixtures.services import old_binary
from harness import LocalCluster, case, expect, local_cluster, main, ok, options, tidewater, wait
from steps import machines, start


@case
def deleting_orphans_spares_a_row_whose_parent_came_first(folder):
    """A DELETE of the scans that have no parcel deletes none, if every scan was inserted after its parcel was confirmed.

    Bug: 601
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        near, far = ("--cluster", ",".join(cluster.addresses)), ("--cluster", distant(cluster.addresses[cluster.leader()], 0.15))

        def lost_scans(condition):
            ok(run(near, "CREATE OR REPLACE TABLE parcels (id INT); CREATE OR REPLACE TABLE scans (id INT)"))
            with started(near, "; ".join(f"INSERT INTO parcels VALUES ({n}); INSERT INTO scans VALUES ({n})" for n in range(900))) as loader:
                said = ok(run(far, f"DELETE FROM scans WHERE {condition}"))
                loader.kill()
                confirmed = loader.communicate()[1].count("Saved 1 row to scans")
            return sorted(set(range(confirmed)) - set(map(int, rows(near, "SELECT id FROM scans")))), message(said)

        assert lost_scans("id IN (SELECT id FROM scans EXCEPT SELECT id FROM parcels)")[0] == []
        for _ in range(3):
            lost, said = lost_scans("id NOT IN (SELECT id FROM parcels)")
            expect(not lost, f"expected every confirmed scan to remain, and these are gone: {lost}. The DELETE said: {said}")


@case
def a_temporary_table_is_not_hidden_by_another_clients_name(folder):
    """A DELETE from a temporary table does not empty the lake table that another client has given the same name.

    Bug: 602
    """
    with database(folder) as db:
        lake = db.having(lake="lake#format=delta")
        lake.run("CREATE TABLE lake AS SELECT * FROM (VALUES (1), (2), (3)) v(id)")

        def left_after_naming_it(name):
            with subprocess.Popen([options.binary, "shell", *db.flags], stdin=-1, stdout=-1, stderr=-1, text=True,
                                  env={**os.environ, "HOME": str(folder)}) as shell:
                shell.stdin.write(f"CREATE TEMPORARY TABLE stage AS SELECT 100 AS id;\nCREATE VIEW ready_{name} AS SELECT 1;\n")
                shell.stdin.flush()
                wait(lambda: f"ready_{name}" in db.rows("SHOW TABLES"), "the temporary table")
                db.attempt(f"CREATE TABLE {name} LOCATION 'lake'")
                shell.communicate("DELETE FROM stage;\n", timeout=60)
            return lake.rows("SELECT * FROM lake")

        assert left_after_naming_it("other") == ["1", "2", "3"]
        left = left_after_naming_it("stage")
        expect(left == ["1", "2", "3"], f"expected the other client's Delta table to keep 1, 2, 3; it has {left}")


@case
def a_script_changes_its_own_temporary_table(folder):
    """A script's DELETE from its temporary table does not empty a Delta table to which another client has given that name.

    Bug: 602
    """
    with local_cluster(folder) as cluster:

        def rows_left(other_name):
            lake = folder / other_name
            ok(run(cluster, "SELECT * FROM (VALUES (1), (2), (3)) AS v(n)", "--output", lake, "--output-format", "delta"))
            script = f"CREATE TEMPORARY TABLE staging AS SELECT 0 AS n; {LONG_OUTPUT}; DELETE FROM staging"
            with started(cluster, script, "--format", "csv") as client:
                assert client.stdout.readline() == "filler\n"
                assert run(cluster, f"CREATE TABLE {other_name} LOCATION '{lake}'").returncode in (0, 2)
                client.communicate()
            return rows(cluster, "SELECT n FROM t", "--table", f"t={lake}"), client.returncode

        assert rows_left("elsewhere") == (["1", "2", "3"], 0)
        left, code = rows_left("staging")
        expect(left == ["1", "2", "3"], f"expected the other client's Delta table to keep the rows 1, 2 and 3, and it has {left}. The script exited with {code}")


@case
def a_quoted_path_does_not_hide_the_table_of_that_name(folder):
    """In one statement, `scans` is the cluster's table and `'scans'` is the folder.

    Bug: 603
    """
    parquet(folder / "scans/a.parquet", id=[2])
    fill = "CREATE OR REPLACE TABLE scans AS SELECT 1 AS id"
    grow = "CREATE OR REPLACE TABLE scans AS SELECT * FROM scans UNION ALL SELECT * FROM '{}'"
    with database(folder) as db:
        db.run(f"{fill}; {grow.format('./scans')}")
        assert db.rows("SELECT * FROM scans") == ["1", "2"]
        db.run(fill)
        done = db.attempt(grow.format("scans"))
        found, wanted = db.rows("SELECT * FROM scans"), ["1", "2"] if done.returncode == 0 else ["1"]
        expect(found == wanted, f"after {said(done)}, expected the rows {wanted}, got {found}")


@case
def dropping_a_schema_spares_the_tables_of_public(folder):
    """DROP SCHEMA … CASCADE does not drop an older table of `public` whose name starts with the schema's name and a dot.

    Bug: 604
    """
    scratch = "CREATE SCHEMA {0}; CREATE TABLE {0}.trial AS SELECT 0 AS id; DROP SCHEMA {0} CASCADE"
    with database(folder) as db:
        if db.attempt('CREATE TABLE public."scans.2026" AS SELECT 1 AS id').returncode == 2:
            return
        db.run(scratch.format("other"))
        assert db.rows("SELECT table_schema, table_name FROM information_schema.tables") == ["public,scans.2026"]
        db.attempt(scratch.format("scans"))
        read = db.attempt('SELECT * FROM public."scans.2026"', "--format", "csv")
        expect(read.stdout.split() == ["id", "1"], f"expected the row 1; got {said(read)}")


@case
def dropping_a_schema_spares_the_tables_of_another(folder):
    """DROP SCHEMA sales CASCADE does not drop a table that information_schema lists in the schema public.

    Bug: 604
    """
    with local_cluster(folder) as cluster:

        def survives(name, schema):
            if run(cluster, "SELECT 1 AS n", "--save", name).returncode == 2 or run(cluster, f"CREATE SCHEMA {schema}").returncode == 2:
                return True
            listed = rows(cluster, "SELECT table_schema, table_name FROM information_schema.tables")
            assert run(cluster, f"DROP SCHEMA {schema} CASCADE").returncode in (0, 2)
            return f"public,{name}" not in listed or name in tables(cluster)

        assert survives("Costs_2027", "costs") and tables(cluster) == ["Costs_2027"]
        expect(survives("Sales.2027", "sales"),
               f"expected public.\"Sales.2027\" to outlast the empty schema sales, and the tables are now {tables(cluster)}")


@case
def a_restarted_change_looks_its_name_up_again(folder):
    """A DELETE that starts again does not change a table which its name stopped meaning before those rows were written.

    Bug: 606
    """
    with database(folder) as db:
        db = db.having(blue="blue#format=delta", green="green#format=delta")
        db.run("CREATE TABLE blue AS SELECT 1 AS id; CREATE TABLE green AS SELECT 2 AS id")
        switch, delete = "CREATE OR REPLACE TABLE t LOCATION './green'; INSERT OVERWRITE blue VALUES (3)", "DELETE FROM t WHERE {} > 0"
        db.run(f"CREATE TABLE t LOCATION './blue'; {switch}; {delete.format(1)}")
        assert db.rows("SELECT * FROM blue") == ["3"]
        db.run("INSERT OVERWRITE blue VALUES (1); CREATE OR REPLACE TABLE t LOCATION './blue'")
        done = beside(db, delete.format(SLOW), lambda: db.run(switch))
        left = db.rows("SELECT * FROM blue")
        expect(left == ["3"], f"in any order the old table keeps its new row 3; after {said(done)} it has {left}")


@case
def a_save_replaces_the_table_that_sql_means_by_its_name(folder):
    """After `--save NAME` has succeeded, `SELECT * FROM NAME` gives the saved rows, and not the older ones.

    Bug: 608
    """
    with database(folder) as db:
        db.run("CREATE SCHEMA Sales")

        def is_stale(name):
            db.run(f"CREATE OR REPLACE TABLE {name} AS SELECT 'yesterday' AS day")
            done = db.attempt("SELECT 'today' AS day", "--save", name)
            return done.returncode == 0 and db.rows(f"SELECT * FROM {name}") != ["today"]

        assert not is_stale("totals") and not is_stale("sales.totals")
        stale = [name for name in ("public.totals", "Sales.totals") if is_stale(name)]
        expect(not stale, f"after a confirmed save of 'today', these still give 'yesterday': {stale}")


@case
def a_save_replaces_its_table_however_the_name_is_spelled(folder):
    """After `--save Totals` has exited with 0, `SELECT ... FROM totals` does not give the rows from before it.

    Bug: 608
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "CREATE TABLE totals AS SELECT 1 AS night"))
        ok(run(cluster, "SELECT 2 AS night", "--save", "totals"))
        assert rows(cluster, "SELECT night FROM totals") == rows(cluster, "SELECT night FROM Totals") == ["2"]
        saved = run(cluster, "SELECT 3 AS night", "--save", "Totals")
        found = rows(cluster, "SELECT night FROM totals")
        expect(found == (["3"] if saved.returncode == 0 else ["2"]),
               f"expected night 3 after a save that exited with {saved.returncode}, and got {found}. The tables are {tables(cluster)}")


@case
def a_job_and_its_partitions_see_one_version(folder):
    """In one statement, `partitions(t)` and a scan of `t` see the same inserts.

    Bug: 609
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 1 AS n"))

        def mixed_answers(*flags):
            query = "SELECT (SELECT max(_files) FROM partitions(t)) AS files, count(*) AS n FROM t"
            with started(cluster, "; ".join(["INSERT INTO t VALUES (1)"] * 1000)):
                answers = [rows(cluster, query, *flags)[0] for _ in range(30)]
            return [answer for answer in answers if len(set(answer.split(","))) > 1]

        assert mixed_answers() == []
        mixed = mixed_answers("--save", "totals")
        expect(not mixed, f"expected as many files as rows, since each insert adds one of each, and {len(mixed)} of 30 answers differ: {mixed[:5]}")


@case
def a_table_of_the_previous_release_is_not_hidden_by_information_schema(folder):
    """A query of a table that 0.2 saved as `information_schema.tables` gets that table's rows, or an error.

    Bug: 610
    """
    sql = 'SELECT count(*) AS n FROM "{}"'
    with LocalCluster(old_binary(), folder / "cluster", "--workers", 1, "--cores", 1) as old:
        for name in "other.tables", "information_schema.tables":
            old.call("table", "put", name, services.parquet(folder / "t.parquet", n=list(range(50))))
            assert old.call("run", sql.format(name), "--format", "csv").split() == ["n", "50"]
    with LocalCluster(options.binary, folder / "cluster", "--workers", 1, "--cores", 1) as new:
        assert new.call("run", sql.format("other.tables"), "--format", "csv").split() == ["n", "50"]
        done = new.attempt("run", sql.format("information_schema.tables"), "--format", "csv")
        expect(done.returncode != 0 or done.stdout.split() == ["n", "50"], f"expected 50 rows, as in 0.2, got {done.stdout.split()[1:]}")


@case
def another_client_cannot_reach_a_temporary_table(folder):
    """A temporary table is hidden from other clients, which can neither read nor change it.

    Bug: 611
    """
    with database(folder) as db, subprocess.Popen([options.binary, "shell", *db.flags], stdin=-1, stdout=-1, stderr=-1, text=True,
                                                 env={**os.environ, "HOME": str(folder)}) as shell:
        shell.stdin.write("CREATE TEMPORARY TABLE stage AS SELECT 4242 AS id;\nCREATE VIEW ready AS SELECT 1;\n")
        shell.stdin.flush()
        wait(lambda: "ready" in db.rows("SHOW TABLES"), "the temporary table")
        assert db.attempt("SELECT * FROM stage").returncode == 2
        listed = [table["name"] for table in json.loads(ok(tidewater("table", "list", "--json", *db.flags)).stdout)]
        read = [db.attempt(f"SELECT * FROM {name}; DELETE FROM {name}").stdout for name in listed]
        own = shell.communicate("SELECT * FROM stage;\n", timeout=60)[0]
        expect("4242" in own and "4242" not in "".join(read), f"expected it to be hidden; another client has listed, read and emptied {listed}")


@case
def a_temporary_table_is_hidden_from_other_clients(folder):
    """Another client cannot find a script's temporary table in `table list`, and then read it and change the script's answer.

    Bug: 611
    """
    with local_cluster(folder) as cluster:

        def answer(other_client):
            with started(cluster, f"CREATE TEMPORARY TABLE mine AS SELECT 7 AS n; {LONG_OUTPUT}; SELECT count(*) FROM mine", "--format", "csv") as client:
                assert client.stdout.readline() == "filler\n"
                seen = [run(cluster, f'SELECT n FROM {name}; DELETE FROM {name}', "--format", "csv").stdout for name in other_client()]
                return "".join(seen).split(), client.communicate()[0].split()[-1]

        assert answer(lambda: rows(cluster, "SHOW TABLES")) == ([], "1")
        seen, count = answer(lambda: tables(cluster))
        expect((seen, count) == ([], "1"), f"expected the other client to see nothing, and the script to count 1 row. They got {seen} and {count}")


@case
def two_clients_cannot_both_create_one_name(folder):
    """Of two racing CREATE TABLEs whose names differ only in case, one fails, as it does if they run in turn.

    Bug: 612
    """
    with database(folder) as db:
        def codes(slow_name, name):
            rival = []
            done = beside(db, f"CREATE TABLE {slow_name} AS SELECT {SLOW} AS n", lambda: rival.append(db.attempt(f"CREATE TABLE {name} AS SELECT 1 AS n")))
            return [done.returncode, rival[0].returncode]

        assert codes("same", "same").count(0) == 1
        found = codes("Totals", "totals")
        expect(found.count(0) == 1, f"expected one success; got the exit codes {found} and the tables {db.rows('SHOW TABLES')}")


@case
def no_table_is_created_in_a_dropped_schema(folder):
    """If DROP SCHEMA CASCADE and a CREATE TABLE in that schema both exit with 0, the table is gone.

    Bug: 613
    """
    with local_cluster(folder) as cluster:

        def tables_left(is_concurrent):
            ok(run(cluster, "CREATE SCHEMA scratch"))
            job = ok(run(cluster, f"CREATE TABLE scratch.t AS {racing.SLOW}", "--detach")).stdout.strip()
            if not is_concurrent:
                ok(tidewater("job", "wait", job, *cluster))
            dropped = run(cluster, "DROP SCHEMA scratch CASCADE")
            tidewater("job", "wait", job, *cluster)
            return tables(cluster) if dropped.returncode == 0 else []

        assert tables_left(is_concurrent=False) == []
        left = tables_left(is_concurrent=True)
        expect(left == [], f"expected no table once the schema scratch was dropped with all that it has, and found {left}")


@case
def a_rename_does_not_reach_a_table_that_is_hidden(folder):
    """With `--table t=…`, ALTER TABLE t RENAME does not rename the cluster's table `t`, which DROP TABLE t leaves alone too.

    Bug: 614
    """
    with database(folder) as db:
        db.run("CREATE TABLE t AS SELECT 1 AS id")
        lake = db.having(t="t#format=delta")
        lake.run("CREATE TABLE t AS SELECT 2 AS id")
        assert lake.attempt("DROP TABLE t").returncode == 2 and db.rows("SHOW TABLES") == ["t"]
        done = lake.attempt("ALTER TABLE t RENAME TO old")
        found = db.rows("SHOW TABLES")
        expect(found == ["t"], f"after {said(done)}, expected the cluster to have t; it has {found}")


@case
def a_location_may_be_a_list_of_files(folder):
    """`LOCATION` takes `@list.json`, since it takes "anything that --table takes".

    Bug: 615
    """
    parquet(folder / "a.parquet", id=[1])
    (folder / "list.json").write_text(json.dumps({"format": "parquet", "files": [{"path": str(folder / "a.parquet")}]}))
    with database(folder) as db:
        assert db.having(given=f"@{folder}/list.json").rows("SELECT * FROM given") == ["1"]
        done = db.attempt(f"CREATE TABLE t LOCATION '@{folder}/list.json'; SELECT * FROM t", "--format", "csv")
        expect(done.stdout.split() == ["id", "1"], f"expected the row 1; got {said(done)}")


@case
def all_views_that_can_be_stored_can_be_listed(folder):
    """`information_schema.views` can be read when the views take a tenth of the 3 MiB that they may.

    Bug: 616
    """
    count = "SELECT count(*) AS n FROM information_schema.views"
    with database(folder) as db:
        for n in range(7):
            assert n > 3 or db.rows(count) == [str(n)]
            db.run(f"CREATE VIEW v{n} AS SELECT '{'x' * 45_000}' AS note")
        done = db.attempt(count, "--format", "csv")
        expect(done.stdout.split() == ["n", "7"], f"expected 7; got {said(done)}")


@case
def information_schema_lists_as_many_views_as_a_cluster_may_have(folder):
    """`information_schema.views` must work with 300 KiB of definitions, since a cluster may have 3 MiB.

    Bug: 616
    """
    sql = "SELECT table_name FROM information_schema.views WHERE table_name = 'v0'"
    with local_cluster(folder) as cluster:
        for n in range(30):
            connecting.rows(cluster, f"CREATE VIEW v{n} AS SELECT '{'x' * 10_000}' AS a")
            if n == 9:
                assert connecting.rows(cluster, sql) == ["v0"]
        done = tidewater("run", *cluster, "--format", "csv", sql)
        expect(done.stdout.split()[1:] == ["v0"], f"expected the view v0, and got {done.stderr.strip()!r}")


@case
def one_unreadable_table_does_not_hide_the_columns_of_the_others(folder):
    """`information_schema.columns` must work at a gateway although a remembered table lies outside its `--allow-path`.

    Bug: 617
    """
    (folder / "open").mkdir()
    (folder / "closed.csv").write_text("b\n1\n")
    sql = "SELECT column_name FROM information_schema.columns WHERE table_name = 't'"
    with local_cluster(folder) as cluster, gateway(folder, cluster, "--allow-path", folder / "open") as query:
        connecting.rows(cluster, "CREATE TABLE t AS SELECT 1 AS a")
        assert query(sql) == [("a",)]
        connecting.rows(cluster, f"CREATE TABLE other LOCATION '{folder}/closed.csv'")
        found = query(sql)
        expect(found == [("a",)], f"expected the column a of the table t, and got: {found}")


@case
def a_table_renamed_into_public_lasts(folder):
    """After `ALTER TABLE work RENAME TO public.totals` has exited with 0, `public.totals` exists, also if `work` was temporary.

    Bug: 912
    """
    with local_cluster(folder) as cluster:
        def swap(kind):
            ok(run(cluster, "CREATE OR REPLACE TABLE totals AS SELECT 1 AS n"))
            script = f"CREATE {kind} TABLE work AS SELECT n + 1 AS n FROM totals; DROP TABLE totals; ALTER TABLE work RENAME TO public.totals"
            return run(cluster, script), run(cluster, "SELECT n FROM public.totals", "--format", "csv")

        assert swap("")[1].stdout.split() == ["n", "2"]
        done, read = swap("TEMPORARY")
        expect(done.returncode != 0 or read.stdout.split() == ["n", "2"], f"the script exited with 0, and then: {said(read)}")


@case
def a_name_in_public_never_means_a_temporary_table(folder):
    """No statement about `public.t` reads, changes or drops the temporary table `t`.

    Bug: 912
    """
    with local_cluster(folder) as cluster:
        create = "CREATE TEMPORARY TABLE t AS SELECT 1 AS n; CREATE TEMPORARY VIEW w AS SELECT 1 AS n"
        ok(run(cluster, f"{create}; DELETE FROM t; SELECT * FROM w"))
        ok(run(cluster, "CREATE TABLE t AS SELECT 2 AS n; CREATE VIEW v AS SELECT * FROM public.t; DROP TABLE t"))
        for sql in ("DELETE FROM public.t", "UPDATE tidewater.PUBLIC.T SET n = 2", "INSERT INTO public.t VALUES (2)",
                    "INSERT OVERWRITE public.t SELECT 2", "MERGE INTO public.t USING w ON t.n = w.n WHEN MATCHED THEN DELETE",
                    "DROP TABLE IF EXISTS public.t", "ALTER TABLE public.t RENAME TO u", "DROP VIEW public.w", "DESCRIBE public.t",
                    "SELECT * FROM t WHERE n IN (SELECT n FROM public.t)", "CREATE VIEW x AS SELECT * FROM public.t", "SELECT * FROM v"):
            done = run(cluster, f"{create}; {sql}")
            expect(done.returncode != 0 and "hides public." in done.stderr, f"{sql}: {said(done)}")


@case
def partitions_of_a_public_table_are_not_those_of_a_temporary_one(folder):
    """`partitions(public.t)` describes the lasting table or is refused, as `SELECT * FROM public.t` is, while a temporary `t` hides it.

    Bug: 993
    """
    with database(folder) as db:
        script = f"CREATE TEMPORARY TABLE t AS SELECT 1 AS n; {LONG_OUTPUT}; SELECT _files FROM partitions(public.t)"
        with started(db.flags, script, "--format", "csv") as client:
            client.stdout.readline()
            db.run("CREATE TABLE t AS SELECT 1 AS n; INSERT INTO t VALUES (2); INSERT INTO t VALUES (3)")
            found = client.communicate()[0].split()[-1]
        assert db.rows("SELECT _files FROM partitions(public.t)") == ["3"]
        expect(client.returncode == 2 or found == "3", f"expected exit 2 or 3 files, and got exit {client.returncode} and {found}")


@case
def old_tables_that_differ_only_in_case_stay_apart(folder):
    """Each is read by its exact name, and any other spelling is refused."""
    with LocalCluster(old_binary(), folder / "cluster", "--workers", 1, "--cores", 1) as old:
        for n, name in enumerate(["Totals", "totals"]):
            old.call("table", "put", name, services.parquet(folder / f"{n}.parquet", n=[n]))
    with LocalCluster(options.binary, folder / "cluster", "--workers", 1, "--cores", 1) as new:
        found = [new.call("run", f"SELECT n FROM {name}", "--format", "csv").split()[1] for name in ["Totals", "totals"]]
        done = new.attempt("run", "SELECT n FROM TOTALS")
        expect(found == ["0", "1"] and done.returncode == 2 and "could mean the table" in done.stderr, f"{found}, and {said(done)}")


@case
def restoring_two_spellings_of_a_name_replaces_no_table(folder):
    """`table put` stores a table only under the name that it was given.

    Bug: 1080
    """
    with database(folder) as db:
        names = "public.totals", "Totals", "totals"
        codes = [tidewater("table", "put", name, services.parquet(folder / f"{n}.parquet", n=[n]), *db.flags).returncode for n, name in enumerate(names)]
        expect((codes, db.rows("SELECT n FROM totals")) == ([2, 0, 2], ["1"]), f"the puts exited with {codes}")


@case
def a_schema_can_be_created_after_its_table_was_restored(folder):
    """After `table put sales.orders` has succeeded in a new cluster, the schema `sales` can be created.

    Bug: 1081
    """
    with database(folder) as db:
        put = tidewater("table", "put", "sales.orders", services.parquet(folder / "orders.parquet", n=[1]), *db.flags)
        done = db.attempt("CREATE SCHEMA IF NOT EXISTS sales")
        expect(put.returncode == 2 or done.returncode == 0, said(done))


if __name__ == "__main__":
    main()
