"""Guarantees of the manual that no other suite shows. Each case names its page."""

import json
import os
import shutil
import stat
import subprocess
import sys
import time

from fixtures.changing import Catalog, database, parquet, said
from harness import Cluster, case, expect, local_cluster, main, ok, options, sh, tidewater, wait
from steps import counts_its_rows, eventually, machines, numbers, replicas, rows, small_table, start

PLAIN_USER = 1234


@case
def a_lake_table_is_created_only_together_with_its_rows(folder):
    """A CREATE TABLE … AS whose job fails leaves no table, and one that succeeds has one version (guide/catalogs.md)."""
    parquet(folder / "words.parquet", word=["1", "2", "three"])
    with database(folder) as plain, Catalog(folder) as catalog:
        for path in f"{folder}/delta#format=delta", catalog.table("t"):
            db = plain.having(t=path, words=folder / "words.parquet")
            create = "CREATE TABLE t AS SELECT {}(word AS INT) AS n FROM words GROUP BY 1"
            assert (done := db.attempt(create.format("CAST"))).returncode == 1, said(done)
            expect((done := db.attempt("SELECT * FROM t")).returncode == 2, f"after the failure, a query of {path} gave {said(done)}")
            db.run(create.format("TRY_CAST"))
            assert db.rows("SELECT count(*), sum(n) FROM t") == ["3,3"]
            expect(len(history := db.rows("DESCRIBE HISTORY t")) == 1, f"{path} has the versions {history}")


@case
def a_statement_reads_one_snapshot_whatever_is_committed_meanwhile(folder):
    """A statement of two jobs reads one snapshot, although a row is inserted after each reply of the catalog (guide/lake.md)."""
    with database(folder) as plain, Catalog(folder) as catalog:
        db, rival = plain.having(t=catalog.table("t")), plain.having(t=f"db.t#catalog=http://127.0.0.1:{catalog.port}")
        db.run("CREATE TABLE t AS SELECT 1 AS n")

        def answer(method, path, body):
            reply = catalog.send(method, path, body)
            if path.split("?")[0].endswith("/tables/t"):
                rival.run("INSERT INTO t VALUES (1)")
            return reply

        catalog.answer = answer
        # The subquery of a LIMIT runs first, as a job of its own.
        [found] = db.rows("SELECT count(*), (SELECT sum(n) FROM t) FROM (SELECT * FROM range(100) LIMIT (SELECT sum(n) FROM t))")
        assert rival.rows("SELECT count(*) FROM t") != ["1"], "nothing was committed meanwhile"
        expect(len(set(found.split(","))) == 1, f"the two jobs counted {found} rows")


@case
def a_cluster_deletes_the_files_that_a_change_has_replaced(folder):
    """After a DELETE, no worker keeps a file that had the deleted rows (guide/changes.md)."""
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        small_table(cluster)

        def files():
            return {name for n in range(3) for name in replicas(cluster, n)}

        assert (old := files())
        ok(cluster.call("run", "DELETE FROM t WHERE v = 5"))
        expect(eventually(lambda: not old & files(), 120), f"the workers still have {old & files()}")
        assert rows(cluster, "SELECT count(*) FROM t") == ["999"]


@case
def an_empty_worker_ends_the_wait_for_a_rebooted_one_only_if_its_disk_is_stated_lost(folder):
    """Clients name the rebooted member, and an empty folder counts only with --replace-lost-disk (operations/failures.md)."""
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        small_table(cluster)
        cluster.kill(1, 2)
        for gone in cluster.markers / "1", cluster.markers / "2", cluster.data(2):
            shutil.rmtree(gone)
        start(cluster, 1)

        def refusal():
            return cluster.call("table", "list", "--leader-timeout", "3s")

        is_named = eventually(lambda: (done := refusal()).returncode == 4 and f"{cluster.addresses[1]} has restarted" in done.stderr, 90)
        expect(is_named, f"a client should name the rebooted worker, and gave {refusal().stderr}")
        start(cluster, 2)
        has_answered, detail = counts_its_rows(cluster, 15)
        expect(not has_answered and "exit code 4" in detail, f"beside an empty worker, a query gave {detail}")
        cluster.kill(2)
        cluster.start(2, flags=["--runtime-dir", cluster.markers / "2", "--replace-lost-disk"])
        has_answered, detail = counts_its_rows(cluster, 90)
        expect(has_answered, f"with --replace-lost-disk, a query gave {detail}")


@case
def a_recovery_names_the_missing_workers_and_its_definitions_can_be_repeated(folder):
    """With too few logs `recover` names the others, and its script runs twice (operations/recovery.md)."""
    parquet(path := folder / "input.parquet", n=[1, 2])
    with database(folder) as db:
        db.run(f"""CREATE SCHEMA s; CREATE TABLE r LOCATION '{path}'; CREATE MACRO m(x) AS x + 1; CREATE VIEW s.v AS SELECT m(n) AS n FROM r;
                   CREATE TABLE t AS SELECT 7 AS n""")
        workers = json.loads(ok(tidewater("cluster", "status", "--json", *db.flags)).stdout)["workers"]
    data = sorted((folder / "cluster/workers").iterdir())
    ok(tidewater("recover", "--data", *data, "--output", folder / "all", "--not-rolled-back"))

    (folder / "new").mkdir()
    with database(folder / "new") as db:
        ok(tidewater("run", "-f", folder / "all/definitions.sql", *db.flags))
        again = tidewater("run", "-f", folder / "all/definitions.sql", *db.flags)
        expect(again.returncode == 0 and db.rows("SELECT * FROM s.v") == ["2", "3"], f"the second run gave {said(again)}")

    done = tidewater("recover", "--data", data[0], "--output", folder / "one", "--not-rolled-back")
    named = [worker["id"] for worker in workers if worker["id"] in done.stderr.replace(str(folder), "")]
    expect(done.returncode == 1 and len(named) == 2, f"one folder of three gave exit {done.returncode}: {done.stderr}")


@case
def a_worker_needs_no_root_and_keeps_its_spilled_rows_private(folder):
    """Workers of a plain user with a umask of 0 open no file to others, in a spill store's folder either (operations/security.md)."""
    def as_user(*words):
        return tidewater(*words, binary=program, user=PLAIN_USER, group=PLAIN_USER, extra_groups=[], umask=0, cwd=folder, env=environment)

    # The checkout need not be open to that user.
    (program := folder / "tidewater").touch()
    (store := folder / "store").mkdir()
    for own in folder, store:
        os.chown(own, PLAIN_USER, PLAIN_USER)
    numbers(folder / "numbers.csv", 300_000).chmod(0o644)
    environment = {"TMPDIR": str(folder), "TIDEWATER_SPILL_STORE": str(store), "TIDEWATER_WRITE_THROUGH": "true"}
    sh(f"mount --bind {options.binary} {program}")
    try:
        ok(as_user("cluster", "up", "--cluster", "c", "--workers", 3, "--cores", 1, "--memory", "128MiB"))
        ok(as_user("run", "SELECT k % 7 AS k, count(DISTINCT v) AS n FROM t GROUP BY 1", "--table", "t=numbers.csv", "--save", "t", "--cluster", "c"))
        assert as_user("run", "SELECT sum(n) FROM t", "--format", "csv", "--cluster", "c").stdout.split()[1:] == ["300000"]
    finally:
        as_user("cluster", "down", "--cluster", "c")
        sh(f"umount -l {program}")
    assert any(store.iterdir()), "the store was not used"
    made = [*store.rglob("*"), *(folder / "c/workers").glob("*/**/*"), *(folder / "c/workers").iterdir()]
    expect(not (shared := [str(path) for path in made if stat.S_IMODE(path.lstat().st_mode) & 0o077]), f"others may use {shared[:5]}")


@case
def an_elastic_worker_stays_with_its_first_cluster(folder):
    """It joins another cluster at the same address only after a restart (operations/elastic.md)."""
    with Cluster(folder, 2) as cluster:
        cluster.peers = [cluster.addresses[:1]] * 2

        def found():
            cluster.launch(0)
            cluster.found(0)
            cluster.ready(0)

        def status():
            done = tidewater("cluster", "status", "--json", "--cluster", cluster.addresses[0])
            return [worker["address"] for worker in json.loads(ok(done).stdout)["workers"]]

        found()
        cluster.launch(1, ["--elastic"])
        cluster.ready()
        cluster.kill(0)
        shutil.rmtree(cluster.data(0))
        cluster.launch(0)
        cluster.found(0)
        wait(status, "the second cluster")
        time.sleep(10)
        expect(status() == cluster.addresses[:1], "the elastic worker has joined the second cluster")
        cluster.kill(1)
        cluster.launch(1, ["--elastic"])
        expect(eventually(lambda: len(status()) == 2, 90), "the elastic worker did not join after its restart")


@case
def a_value_may_be_unnested_into_more_rows_than_fit_in_memory(folder):
    """One row whose two arrays give 4 million rows is counted on workers of 64 MiB (reference/nested.md)."""
    parquet(folder / "t.parquet", a=[list(range(2000))], note=["x" * 100])
    sql = "SELECT count(*), sum(x + y), max(note) = min(note) FROM t, UNNEST(a) AS u(x), UNNEST(a) AS v(y)"
    with local_cluster(folder) as cluster:
        done = tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--format", "csv", *cluster, timeout=600)
    expect(done.stdout.splitlines()[1:] == [f"4000000,{1999 * 4_000_000},true"], f"{done.stdout!r}, {said(done)}")


@case
def python_does_not_call_a_request_retryable_whose_id_is_closed(folder):
    """A program that repeats a save while its error is `retryable` does not repeat a failed request for ever (guide/python.md).

    Bug: 3900
    """
    script = """if True:
        import sys, tidewater_engine as tw
        for options in {}, {"request_id": "night"}, {"request_id": "night"}:
            try:
                tw.Connection(sys.argv[1]).sql(sys.argv[2], save="t", progress=False, **options)
            except tw.Error as error:
                print(type(error).__name__, error.retryable)"""
    # The package has no option for the time limit, which is the simplest way to lose a job.
    (program := folder / "bin/tidewater").parent.mkdir()
    program.write_text(f'#!/bin/sh\nshift\nexec {options.binary} run --time-limit 1s "$@"\n')
    program.chmod(0o755)
    variables = os.environ | {"PATH": f"{program.parent}:{os.environ['PATH']}", "PYTHONPATH": str(options.project / "python")}
    endless = "SELECT max(md5(CAST(i AS STRING))) AS n FROM range(4000000000000) AS t(i)"
    with local_cluster(folder, workers=1) as (_, cluster):
        done = ok(subprocess.run([sys.executable, "-B", "-c", script, cluster, endless], env=variables, capture_output=True, text=True))
    without, *repeated = done.stdout.splitlines()
    assert without == "FaultError True", done.stdout
    expect(repeated == ["FaultError False"] * 2, f"the two attempts with one request id gave {repeated}")


if __name__ == "__main__":
    main()
