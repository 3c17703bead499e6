"""Request ids, their claims, and the outcomes of attempts."""

import os
import signal
import subprocess

from fixtures.changing import database, parquet, said
from fixtures.racing import running_jobs, started
from harness import case, expect, main, released, wait

ZERO = "(SELECT count(*) FROM range(9000000) AS r(i) WHERE md5(CAST(i AS STRING)) = '')"


@case
def a_request_id_notices_that_its_table_has_become_a_view(folder):
    """A request is refused, and does not succeed with the old rows, once a filtering view has taken its table's name.

    Bug: 991
    """
    with database(folder) as db:
        db.run("CREATE TABLE scans AS SELECT * FROM (VALUES (1), (2)) v(n); CREATE VIEW every AS SELECT * FROM scans")
        direct, control = ((f"SELECT sum(n) AS n FROM {name}", "--save", "totals", "--request-id", name) for name in ("scans", "every"))
        db.run(*control), db.run(*direct)
        db.run("ALTER TABLE scans RENAME TO raw; CREATE VIEW scans AS SELECT * FROM raw WHERE n = 1")
        done, total = db.attempt(*direct), db.rows("SELECT * FROM totals")
        expect(done.returncode == 2 or total == ["1"], f"expected exit 2 or the total 1, and got the total {total} and {said(done)}. "
               f"A request that had used a view from the start exits with {db.attempt(*control).returncode}")


@case
def a_request_id_notices_a_partition_that_only_partitions_reads(folder):
    """A request that calls `partitions(t)` is refused once `t` has a new partition, also if its scan of `t` prunes that one.

    Bug: 992
    """
    with database(folder) as db:
        parquet(folder / "scans/day=1/a.parquet", id=[1])
        db = db.having(scans=folder / "scans")
        latest = "(SELECT max(day) FROM partitions(scans)) AS latest"
        control = f"SELECT {latest}", "--save", "control", "--request-id", "control"
        request = f"SELECT count(*) AS n, {latest} FROM scans WHERE day = 1", "--save", "totals", "--request-id", "night"
        db.run(*control), db.run(*request)
        parquet(folder / "scans/day=2/a.parquet", id=[2])
        assert db.attempt(*control).returncode == 2
        done, found = db.attempt(*request), db.rows("SELECT latest FROM totals")
        expect(done.returncode == 2 or found == ["2"], f"expected exit 2 or the latest day 2, and got {found} and {said(done)}")


@case
def a_retry_whose_input_is_gone_does_not_exit_with_2_while_the_first_attempt_runs(folder):
    """A retry that cannot be planned exits with 4 while the first attempt runs, or else that attempt changes nothing.

    Bug: 994
    """
    with database(folder) as plain:
        db = plain.having(lake=f"{folder}/lake#format=delta")
        db.run("CREATE TABLE lake AS SELECT 0 AS n; CREATE TABLE own AS SELECT 0 AS n")
        found = {}
        for name in "lake", "own":
            db.run("CREATE TABLE staging AS SELECT 0 AS n")
            request = f"UPDATE {name} SET n = n + 1 WHERE n = (SELECT max(n) FROM staging) + {ZERO}", "--request-id", name
            with started(db.flags, *request) as first:
                wait(lambda: running_jobs(plain.flags), "its first job")
                os.killpg(first.pid, signal.SIGSTOP)
                db.run(f"ALTER TABLE staging RENAME TO archived_{name}")
                retry = db.attempt(*request)
                os.killpg(first.pid, signal.SIGCONT)
                first.communicate()
            found[name] = retry.returncode, db.rows(f"SELECT n FROM {name}")
        expect(all(code in (0, 4) or n == ["0"] for code, n in found.values()), f"(the retry's exit code, n afterwards): {found}")


@case
def an_export_of_a_view_can_be_retried_after_the_upgrade(folder):
    """An export that 0.3.0 made from a view without a job is recognized, and not written again.

    Bug: 1082
    """
    with database(folder) as db:
        db.run("CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT n FROM t")
        request = "SELECT n FROM v", "--output", folder / "out", "--output-format", "delta", "--request-id", "night"
        subprocess.run([released("0.3.0"), "run", *request, *db.flags], check=True)
        codes = [db.attempt(*request).returncode for _ in range(2)]
        expect((codes, db.rows("SELECT n FROM 'out'")) == ([0, 0], ["1"]), f"the retries exited with {codes}")


if __name__ == "__main__":
    main()
