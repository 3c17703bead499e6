"""Statements that race."""

import contextlib
import json
import os
import signal

from fixtures.changing import Database, database, parquet
from fixtures.racing import started
from harness import case, expect, main, ok, tidewater, wait

# It takes about a second on the table of `with_numbers`.
SLOW = "SELECT count(DISTINCT md5(CAST(i AS STRING))) AS n FROM numbers"


def with_numbers(db):
    parquet(path := db.folder / "numbers.parquet", i=range(3_000_000))
    return db.having(numbers=path)


def attached(db, **catalogs):
    return Database(db.folder, [*db.flags, *(word for it in catalogs.items() for word in ("--catalog", "%s=%s" % it))])


def jobs(db):
    return json.loads(ok(tidewater("job", "list", "--all", "--json", *db.flags[:2])).stdout)


@contextlib.contextmanager
def paused_during_its_job(db, sql, *flags):
    """Starts a statement, and stops its client until the job has succeeded. Yields a function that lets it end."""
    earlier = {job["id"] for job in jobs(db)}

    def own(state):
        return [job for job in jobs(db) if job["id"] not in earlier and job["job_state"] == state]

    with started(db.flags, sql, *flags) as client:
        wait(lambda: own("running") or client.poll() is not None, "the job")
        assert client.poll() is None, client.stderr.read()
        os.killpg(client.pid, signal.SIGSTOP)
        wait(lambda: own("succeeded"), "the job's end")

        def finish():
            os.killpg(client.pid, signal.SIGCONT)
            client.communicate()
            return client.returncode

        yield finish


@case
def an_insert_beside_a_replacement_of_a_delta_table_fits_one_order(folder):
    """An INSERT comes before a replacement, which removes its rows, or after it, and then fills the new columns by position.

    Bug: 2051
    """
    with database(folder) as plain:
        db = attached(with_numbers(plain), lake=folder / "lake")
        for name in "control", "lake.night.t":
            db.run(f"CREATE TABLE {name} (a BIGINT, b BIGINT)")
            with paused_during_its_job(db, f"INSERT INTO {name} SELECT n, 7 FROM ({SLOW})") as finish:
                db.run(f"CREATE OR REPLACE TABLE {name} (b BIGINT, a BIGINT)")
                finish()
            rows = db.rows(f"SELECT b, a FROM {name}")
            assert name != "control" or rows == [], rows
            expect(rows in ([], ["3000000,7"]), f"(b, a) should be [] or ['3000000,7'], and is {rows}")


if __name__ == "__main__":
    main()
