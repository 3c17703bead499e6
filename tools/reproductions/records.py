"""What the cluster's record of a request id adds to the receipts in its destination, and which exit codes leave the id open."""

import contextlib
import json
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

from fixtures.changing import Catalog, Database, database, parquet, said
from fixtures.operating import gateway, unwritten
from fixtures.racing import started
from fixtures.retrying import BY_DAY, killed_at
from harness import case, expect, main, ok, tidewater, wait


def attached(db, **catalogs):
    return Database(db.folder, [*db.flags, *(word for it in catalogs.items() for word in ("--catalog", "%s=%s" % it))])


def job(db, *words):
    return tidewater("job", *words, *db.flags[:2])


@contextlib.contextmanager
def held_after_commit(db, commit, sql, *flags):
    """Runs a statement until this file of a Delta log exists, and kills its client at the end."""
    calls = "link,linkat,rename,renameat,renameat2"
    holding = "strace", "-f", "-o", "/dev/null", "-P", commit, "-e", f"trace={calls}", "-e", f"inject={calls}:delay_exit=600s"
    with started(db.flags, sql, *flags, prefix=holding) as client:
        wait(lambda: commit.exists() or client.poll() is not None, "the commit")
        assert client.poll() is None, client.stderr.read()
        yield


def commit_of(table, version):
    return table / f"_delta_log/{version:020}.json"


@case
def a_request_that_found_nothing_to_do_never_does_anything(folder):
    """Its retry succeeds and leaves the table alone, although there would now be something to do.

    Bug: 2040
    """
    with database(folder) as plain:
        db = attached(plain, lake=folder / "lake")
        parquet(source := folder / "source.parquet", n=[8])
        drop = "DROP TABLE IF EXISTS lake.night.t", "--request-id", "drop"
        create = f"CREATE TABLE IF NOT EXISTS lake.night.t AS SELECT * FROM '{source}'", "--request-id", "create"
        db.run(*drop)
        db.run("CREATE TABLE lake.night.t AS SELECT 7 AS n")
        db.run(*create)
        db.run(*drop)
        expect((done := db.attempt("SELECT n FROM lake.night.t")).returncode == 0, f"the retry has dropped the table: {said(done)}")
        db.run("DROP TABLE lake.night.t")
        db.run(*create)
        source.unlink()
        db.run(*create)
        expect(db.attempt("SELECT n FROM lake.night.t").returncode == 2, "the retry has created the table")
        other = db.attempt("DROP TABLE IF EXISTS lake.night.other", *drop[1:])
        expect(other.returncode == 2, f"another request with the id gave {said(other)}")


@case
def without_a_cluster_a_drop_that_found_no_table_drops_no_later_one(folder):
    """The catalog's folder keeps its receipt, since there is no table to do so.

    Bug: 2040
    """
    db = Database(folder, ["--catalog", f"lake={folder}/lake", "--workers", 1, "--memory", "128MiB"])
    drop = "DROP TABLE IF EXISTS lake.night.t", "--request-id", "drop"
    db.run(*drop)
    db.run("CREATE TABLE lake.night.t AS SELECT 7 AS n")
    db.run(*drop)
    expect((done := db.attempt("SELECT n FROM lake.night.t")).returncode == 0, f"the retry has dropped the table: {said(done)}")
    assert db.rows("SHOW SCHEMAS IN lake") == ["default", "night"]


@case
def a_retry_leaves_a_table_alone_that_was_made_again(folder):
    """That holds for every kind of change, and also if the client died between its commit and its report.

    Bug: 2041, 1901
    """
    statements = "ALTER TABLE t ADD COLUMN more INT", "DELETE FROM t", "CREATE OR REPLACE TABLE t AS SELECT 3 AS n"
    with database(folder) as plain:
        for number, (sql, is_killed) in enumerate((sql, it) for sql in statements for it in (False, True)):
            db, request = plain.having(t=f"{folder}/t{number}#format=delta"), (sql, "--request-id", number)
            create = "CREATE TABLE t AS SELECT {} AS n, 'a' AS note"
            db.run(create.format(1))
            with held_after_commit(db, commit_of(folder / f"t{number}", 1), *request) if is_killed else contextlib.nullcontext():
                is_killed or db.run(*request)
            shutil.rmtree(folder / f"t{number}")
            db.run(create.format(2))
            retry, rows = db.attempt(*request), db.rows("SELECT * FROM t")
            expect(rows == ["2,a"] and retry.returncode == (4 if is_killed else 2), f"{sql} gave {said(retry)}, and left {rows}")


@case
def a_retry_of_an_alteration_leaves_a_recreated_iceberg_table_alone(folder):
    """Bug: 2041"""
    with database(folder) as plain, Catalog(folder) as catalog:
        catalog.proxy.RequestHandlerClass.do_DELETE = catalog.proxy.RequestHandlerClass.forward
        db, request = attached(plain, ice=catalog.url), ("ALTER TABLE ice.db.t DROP COLUMN note", "--request-id", "night")
        db.run("CREATE TABLE ice.db.t AS SELECT 1 AS n, 'old' AS note")
        db.run(*request)
        db.run("DROP TABLE ice.db.t; CREATE TABLE ice.db.t AS SELECT 2 AS n, 'new' AS note")
        retry, rows = db.attempt(*request), db.rows("SELECT * FROM ice.db.t")
        expect(rows == ["2,new"], f"the retry gave {said(retry)}, and left {rows}")


@case
def a_table_gets_its_name_only_after_its_commit(folder):
    """A failed replacement leaves the name as it was. A retry names what a killed one has written, unless the name has moved on.

    Bug: 2042
    """
    def replace(location, day="'monday'"):
        return f"CREATE OR REPLACE TABLE t USING delta PARTITIONED BY (day) LOCATION '{folder / location}' AS SELECT '{location}' AS at, {day} AS day"

    with database(folder) as db:
        db.run(replace("old"))
        failed = db.attempt(replace("bad", "''"))
        expect(failed.returncode == 2 and db.attempt("SELECT * FROM t").returncode == 0, f"after {said(failed)}, the name leads nowhere")
        for name, meanwhile, outcome in ("first", None, (0, ["first"])), ("second", "later", (4, ["later"])):
            before = db.rows("SELECT at FROM t")
            with held_after_commit(db, commit_of(folder / name, 0), replace(name), "--request-id", name):
                expect(db.rows("SELECT at FROM t") == before, "the name came before the commit")
            if meanwhile:
                db.run(replace(meanwhile))
            retry = db.attempt(replace(name), "--request-id", name)
            expect((found := (retry.returncode, db.rows("SELECT at FROM t"))) == outcome, f"the retry gave {found}: {said(retry)}")

        adopt = f"CREATE TABLE u (at STRING, day STRING) USING delta LOCATION '{folder}/old'", "--request-id", "adopt"
        for sql in adopt, adopt, ["DROP TABLE u"], adopt:
            db.run(*sql)
        expect(db.attempt("SELECT * FROM u").returncode == 2, "a retry has given the name again")


@case
def a_retry_succeeds_although_its_table_was_dropped_since(folder):
    """It is still compared with the first try by its other input.

    Bug: 2048
    """
    with database(folder) as plain:
        db = attached(plain, lake=folder / "lake")
        parquet(source := folder / "source.parquet", n=[8])
        request = f"INSERT INTO lake.night.t SELECT n FROM '{source}'", "--request-id", "night"
        db.run("CREATE TABLE lake.night.t (n BIGINT)")
        db.run(*request)
        db.run("DROP TABLE lake.night.t")
        expect((retry := db.attempt(*request)).returncode == 0, f"the retry gave {said(retry)}")
        parquet(source, n=[8, 9])
        expect((other := db.attempt(*request)).returncode == 2, f"a request for other rows gave {said(other)}")


@case
def a_twin_that_began_before_a_replacement_gets_its_requests_outcome(folder):
    """Bug: 2058"""
    with database(folder) as db:
        parquet(numbers := folder / "numbers.parquet", i=range(3_000_000))
        delete = f"DELETE FROM t WHERE n < (SELECT count(DISTINCT md5(CAST(i AS STRING))) FROM '{numbers}')", "--request-id", "night"
        db.run("CREATE TABLE t AS SELECT 1 AS n")
        with started(db.flags, *delete) as slow:
            while not any(it["sql"].startswith("DELETE") for it in json.loads(ok(job(db, "list", "--json")).stdout)):
                assert slow.poll() is None, slow.stderr.read()
            os.killpg(slow.pid, signal.SIGSTOP)
            db.run("COMMENT ON TABLE t IS 'checked'")
            db.run(*delete)
            os.killpg(slow.pid, signal.SIGCONT)
            message = slow.communicate()[1]
        expect(slow.returncode == 0, f"the twin exited with 0, and the first attempt with {slow.returncode}: {message}")


@case
def a_creation_that_found_its_table_keeps_its_outcome_beside_job_cancel(folder):
    """Whether `job cancel` comes in time or not, every later attempt ends as the first has.

    Bug: 2532
    """
    with database(folder) as plain, ThreadPoolExecutor() as pool:
        db = attached(plain, lake=folder / "lake")
        for table in "t", "lake.night.t":
            db.run(f"CREATE TABLE {table} AS SELECT 1 AS n")
            for number in range(25):
                request = f"CREATE TABLE IF NOT EXISTS {table} AS SELECT 2 AS n", "--request-id", f"{table}-{number}"
                first = pool.submit(db.attempt, *request)

                def cancel(first=first, request=request):
                    while not first.done():
                        job(db, "cancel", *request[1:])

                for canceller in [pool.submit(cancel) for _ in range(3)]:
                    canceller.result()
                codes = first.result().returncode, db.attempt(*request).returncode
                expect(codes[0] == 4 or codes[0] == codes[1], f"two attempts exited with {codes}")


@case
def a_refusal_whose_cause_can_go_away_leaves_its_id_open_and_says_so(folder):
    """Only bad SQL and a reused id exit with 2, since no other attempt could publish after those.

    Bug: 1919, 3200
    """
    with database(folder) as plain:
        db = attached(plain, lake=folder / "lake")
        db.run("CREATE TABLE taken AS SELECT 1 AS n; CREATE TABLE lake.night.taken AS SELECT 1 AS n; CREATE VIEW seen AS SELECT 1 AS n")
        parquet(folder / "full/other.parquet", n=[1])
        db.run("CREATE TABLE lake.night.kept (n INT) TBLPROPERTIES ('delta.appendOnly' = 'true'); CREATE VIEW shown AS SELECT 1 AS n")
        parquet(folder / "days/day=2/a.parquet", other=[1])
        (folder / "empty.csv").touch()
        cases = [
            (["SELECT * FROM 'late.parquet'", "--save", "a"], lambda: parquet(folder / "late.parquet", n=[1])),
            (["SELECT * FROM 'later/*.parquet'", "--output", "b"], lambda: parquet(folder / "later/1.parquet", n=[1])),
            (["SELECT 1 AS n", "--output", "full"], lambda: shutil.rmtree(folder / "full")),
            (["INSERT INTO missing SELECT 1"], "CREATE TABLE missing (n INT)"),
            (["INSERT INTO lake.night.missing SELECT 1"], "CREATE TABLE lake.night.missing (n INT)"),
            (["CREATE TABLE taken AS SELECT 2 AS n"], "DROP TABLE taken"),
            (["CREATE TABLE lake.night.taken AS SELECT 2 AS n"], "DROP TABLE lake.night.taken"),
            (["CREATE TABLE seen AS SELECT 2 AS n"], "DROP VIEW seen"),
            (["CREATE TABLE s.t AS SELECT 2 AS n"], "CREATE SCHEMA s"),
            (["SELECT 1 AS n, 2 AS more", "--output", "lake/night/kept"], "ALTER TABLE lake.night.kept ADD COLUMN more INT"),
            (["DELETE FROM lake.night.kept"], "ALTER TABLE lake.night.kept SET TBLPROPERTIES ('delta.appendOnly' = 'false')"),
            (["SELECT 1 AS day, 2 AS v", "--output", "days", *BY_DAY], lambda: parquet(folder / "days/day=2/a.parquet", v=[1])),
            (["SELECT n FROM 'empty.csv'", "--save", "filled"], lambda: (folder / "empty.csv").write_text("n\n1\n")),
            (["INSERT INTO shown SELECT 1"], "DROP VIEW shown; CREATE TABLE shown (n INT)"),
        ]
        for number, (words, remedy) in enumerate(cases):
            assert db.attempt(*words).returncode == 2
            request = *words, "--request-id", number
            expect((done := db.attempt(*request)).returncode == 4 and "stays open" in done.stderr, f"{words} gave {said(done)}")
            remedy() if callable(remedy) else db.run(remedy)
            db.run(*request)

        for sql in "SELEC 1", "SELECT nothing FROM taken", "SELECT no_such_function(1)":
            expect((done := db.attempt(sql, "--save", "c", "--request-id", "sql")).returncode == 2, f"{sql} gave {said(done)}")
        db.run("SELECT 1 AS n", "--save", "c", "--request-id", "sql")
        reused = db.attempt("SELECT * FROM 'never.parquet'", "--save", "c", "--request-id", "sql")
        expect(reused.returncode == 2, f"another request with a used id gave {said(reused)}")
        alone = tidewater("run", "SELECT * FROM 'never.parquet'", "--output", "d", "--request-id", "alone", cwd=folder)
        expect(alone.returncode == 4, f"without a cluster, late input gave {said(alone)}")


def listed(db, job_state):
    return [it for it in json.loads(ok(job(db, "list", "--json")).stdout) if it["job_state"] == job_state and "numbers" in it["sql"]]


def with_numbers(db, rows):
    parquet(path := db.folder / "numbers.parquet", i=range(rows))
    return db.having(numbers=path)


@case
def a_request_whose_id_is_open_is_not_shown_as_failed(folder):
    """The failure of a job that is only a step does not settle its request, whose retry may still succeed.

    Bug: 2666
    """
    endless = "SELECT max(md5(CAST(a.i * numbers.i AS STRING))) AS n, 0 AS k FROM numbers JOIN numbers AS a ON a.i % 9 = numbers.i % 9"
    merge = f"MERGE INTO t USING ({endless}) x ON t.k = x.k WHEN MATCHED THEN UPDATE SET n = x.n"
    with database(folder) as plain:
        db = with_numbers(plain, 300_000)
        db.run("CREATE TABLE t AS SELECT '' AS n, 0 AS k")
        with started(db.flags, merge, "--request-id", "night", "--time-limit", "10s") as client:
            wait(lambda: listed(db, "running") or client.poll() is not None, "a job")
            assert client.poll() is None, client.stderr.read()
        [step] = wait(lambda: listed(db, "failed"), "its time limit")
        states = step["state"], json.loads(job(db, "show", step["id"], "--json").stdout)["state"]
        expect("failed" not in states, f"`job list` and `job show` gave {states}")


@case
def job_cancel_stops_a_change_between_its_jobs(folder):
    """That needs no request id, for a cluster's table or a lake's.

    Bug: 2667
    """
    source = "SELECT count(DISTINCT md5(CAST(i AS STRING))) AS n, 0 AS k FROM numbers"
    with database(folder) as plain:
        db = attached(with_numbers(plain, 3_000_000), lake=folder / "lake")
        changes = {"t": f"MERGE INTO t USING ({source}) x ON t.k = x.k WHEN MATCHED THEN UPDATE SET n = x.n", "lake.night.t": f"INSERT INTO lake.night.t {source}"}
        for table, sql in changes.items():
            db.run(f"CREATE TABLE {table} AS SELECT CAST(0 AS BIGINT) AS n, 0 AS k")
            with started(db.flags, sql) as client:
                while not (running := listed(db, "running")):
                    assert client.poll() is None, client.stderr.read()
                os.killpg(client.pid, signal.SIGSTOP)
                wait(lambda: not listed(db, "running"), "the job's end")
                shown = json.loads(ok(job(db, "cancel", running[0]["id"], "--json")).stdout)["state"]
                os.killpg(client.pid, signal.SIGCONT)
                client.communicate()
            found = shown, client.returncode, db.rows(f"SELECT n FROM {table}")
            expect(found == ("failed", 1, ["0"]), f"the state, the exit code and the rows of {table} are {found}")


@case
def only_a_change_of_rows_ends_the_alert_of_a_failed_write(folder):
    """A `table put` that fails raises that alert too.

    Bug: 2203, 2208, 2669
    """
    (folder / "bad.csv").write_text("n\n1\nx\n")
    with database(folder) as plain, gateway(folder, plain.flags) as fetch:
        db = attached(plain, lake=folder / "lake").having(bad=f"{folder}/bad.csv#types=n:INT")
        db.run("CREATE TABLE put AS SELECT 1 AS n; CREATE TABLE lake.night.t AS SELECT 1 AS n; INSERT INTO lake.night.t SELECT 2")
        assert tidewater("table", "put", "put", f"{folder}/bad.csv#types=n:INT", *plain.flags).returncode
        assert db.attempt("INSERT INTO lake.night.t SELECT n FROM bad").returncode
        expect(sorted(found := unwritten(fetch)) == ["put", "t"], f"the alerts are {found}")
        for table, more in ("put", []), ("lake.night.t", ["OPTIMIZE {}", "VACUUM {}"]):
            for sql in "COMMENT ON TABLE {} IS 'checked'", "ALTER TABLE {} ADD COLUMN note STRING", *more:
                db.run(sql.format(table))
                expect(len(found := unwritten(fetch)) == 2, f"after {sql.format(table)}, the alerts are {found}")
        db.run("INSERT INTO put (n) SELECT 3; INSERT INTO lake.night.t (n) SELECT 3")
        assert unwritten(fetch) == []


@case
def a_retry_does_not_create_its_removed_table_again(folder):
    """The first client is killed just after its commit. If it is killed just before, the retry creates the table.

    Bug: 2721
    """
    with database(folder) as plain:
        db, request = plain.having(t=f"{folder}/after#format=delta"), ("CREATE TABLE t AS SELECT 1 AS n", "--request-id", "after")
        with held_after_commit(db, commit := commit_of(folder / "after", 0), *request):
            pass
        shutil.rmtree(folder / "after")
        for _ in range(2):
            done = db.attempt(*request)
            expect(done.returncode == 4 and not commit.exists(), said(done))

        db, request = plain.having(t=f"{folder}/before#format=delta"), ("CREATE TABLE t AS SELECT 1 AS n", "--request-id", "before")
        for _ in range(2):
            assert killed_at(folder, "link,linkat,rename,renameat,renameat2", 1, *request, *db.flags, path=commit_of(folder / "before", 0))
        db.run(*request)
        assert db.rows("SELECT n FROM t") == ["1"]


@case
def a_retry_does_not_create_its_removed_empty_table_again(folder):
    """A creation without rows leaves no data folder. If its client is killed before the commit, the retry creates the table.

    Bug: 2721
    """
    request = "CREATE TABLE t (n INT)", "--request-id"
    with database(folder) as plain:
        db = plain.having(t=f"{folder}/after#format=delta")
        with held_after_commit(db, commit := commit_of(folder / "after", 0), *request, "after"):
            pass
        shutil.rmtree(folder / "after")
        done = db.attempt(*request, "after")
        expect(not commit.exists(), said(done))

        db = plain.having(t=f"{folder}/before#format=delta")
        assert killed_at(folder, "linkat", 1, *request, "before", *db.flags, path=commit_of(folder / "before", 0))
        db.run(*request, "before")
        assert db.rows("SELECT n FROM t") == []

        plain.having(t=f"{folder}/whole#format=delta").run(*request, "whole")
        assert os.listdir(folder / "whole") == ["_delta_log"]


@case
def neither_a_late_idle_change_nor_an_empty_export_ends_the_alert_of_a_failed_write(folder):
    """The change exits with 4 at first, and so has an alert of its own.

    Bug: 3064
    """
    (folder / "bad.csv").write_text("n\n1\nx\n")
    with database(folder) as plain, gateway(folder, plain.flags) as fetch:
        db = attached(plain, lake=folder / "lake").having(bad=f"{folder}/bad.csv#types=n:INT")
        for name, table in ("own", "own"), ("t", "lake.default.t"):
            db.run(f"CREATE TABLE {table} AS SELECT 1 AS n")
            assert db.attempt(f"INSERT INTO {table} SELECT n FROM bad").returncode
            change = f"DELETE FROM {table} WHERE n IN (SELECT n FROM '{folder}/{name}.csv')", "--request-id", name
            assert db.attempt(*change).returncode == 4
            (folder / f"{name}.csv").write_text("n\n99\n")
            db.run(*change)
        expect(sorted(found := unwritten(fetch)) == ["own", "t"], f"after the changes, the alerts are {found}")
        for source in "(SELECT 1 AS n)", "own JOIN own AS other USING (n)":
            db.run(f"SELECT n FROM {source} WHERE n = 7", "--output", folder / "lake/t")
        expect(sorted(found := unwritten(fetch)) == ["own", "t"], f"after the exports, the alerts are {found}")
        db.run("SELECT n FROM own JOIN own AS other USING (n)", "--output", folder / "lake/t")
        assert unwritten(fetch) == ["own"]


if __name__ == "__main__":
    main()
