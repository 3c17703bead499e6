"""Tests queries whose result is large, whose client leaves, or whose workers die."""

import os
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
from adbc_driver_flightsql import dbapi
from harness import ask, eventually, tidewater
from fixture import GATEWAY_PID, connect, raises, rows, assert_equal, waiting_query, write_outside

ENDLESS = "SELECT sum(length(reverse(repeat(CAST(n AS VARCHAR), 20)))) FROM outside"
# Each group has a different text, so that the result is large as Parquet too.
NUMBERS = "SELECT i % 3000000 AS n, hash(i % 3000000) AS noise FROM range(4000000) AS t(i)"
WIDE = "SELECT n, count(*) AS times, repeat(CAST(noise AS VARCHAR), 20) AS text FROM {} GROUP BY n, noise"


def running_job():
    return eventually("a job", lambda: [job["id"] for job in ask("job", "list") if job["state"] == "running"])[0]


def is_cancelled(job):
    assert_equal(eventually("the job to end", lambda: ask("job", "show", job)["error"])["kind"], "cancelled")


def write_endless():
    write_outside("SELECT i % 1000 AS n FROM range(10000000) AS t(i)")
    for name in range(1, 2000):
        os.link("outside/0.parquet", f"outside/{name}.parquet")


def cancelling():
    """The gateway allows one query at a time, so each step also shows that the previous one released its permit."""
    write_endless()

    with connect() as connection, connect() as other, connection.cursor() as cursor, ThreadPoolExecutor() as thread:
        query = thread.submit(cursor.execute, ENDLESS)
        job = running_job()
        is_answered = waiting_query()
        cursor.adbc_cancel()
        with raises(dbapi.OperationalError, "CANCELLED"):
            query.result()
        is_cancelled(job)
        is_answered()

        for ending in [signal.SIGINT, signal.SIGKILL]:
            script = f"import fixture; fixture.rows(fixture.connect(), {ENDLESS!r})"
            with subprocess.Popen([sys.executable, "-B", "-c", script]) as client:
                job = running_job()
                client.send_signal(ending)
                is_cancelled(job)

        # A scan that matches nothing is a job too.
        with other.cursor() as searching:
            query = thread.submit(searching.execute, "SELECT n FROM outside WHERE length(repeat(CAST(n AS VARCHAR), 20)) = 0")
            job = running_job()
            searching.adbc_cancel()
            with raises(dbapi.OperationalError, "CANCELLED"):
                query.result()
            is_cancelled(job)
        assert_equal(rows(other, "SELECT 1"), [(1,)])

        query = thread.submit(cursor.execute, ENDLESS)
        job = running_job()
        os.kill(GATEWAY_PID, signal.SIGTERM)
        with raises(dbapi.OperationalError, ""):
            query.result()
        is_cancelled(job)
        # A statement cannot be closed with its gateway gone.
        os._exit(0)


def writes():
    """The gateway allows one query at a time, and keeps nothing for a write that has committed."""
    with connect() as connection, connection.cursor() as cursor:
        rows(connection, "CREATE TABLE t AS SELECT 1 AS n")
        for sql in ["INSERT INTO t VALUES (2)", "INSERT INTO t SELECT count(*) FROM t"]:
            (partition,), _ = cursor.adbc_execute_partitions(sql)
            assert_equal(rows(connection, "SELECT 1"), [(1,)])
            # The second fetch stands for one that comes late, or to a gateway that has restarted.
            for _ in range(2):
                cursor.adbc_read_partition(partition)
                assert_equal(cursor.fetchall(), [])
        assert_equal(rows(connection, "SELECT count(*) FROM t"), [(3,)])


def unread():
    """The gateway allows one query at a time. If an unfetched result held the permit, its ticket would expire first."""
    write_outside("SELECT i AS n FROM range(1000) AS t(i)")
    queries = ["SELECT 1", "SELECT count(*) FROM outside", "SELECT n FROM outside ORDER BY n"]
    with connect() as connection, connection.cursor() as cursor:
        partitions = [cursor.adbc_execute_partitions(sql)[0][0] for sql in queries]
        for sql, partition in zip(queries, partitions):
            cursor.adbc_read_partition(partition)
            assert_equal(cursor.fetchall(), duckdb.sql(sql).fetchall())


def crowd():
    write_outside("SELECT i AS n FROM range(1000) AS t(i)")
    clients = 200
    all_connected = threading.Barrier(clients)

    def count(below):
        with connect() as connection:
            all_connected.wait()
            return rows(connection, f"SELECT count(*) FROM outside WHERE n < {below}")

    with ThreadPoolExecutor(clients) as threads:
        assert_equal(list(threads.map(count, range(clients))), [[(below,)] for below in range(clients)])


def digest(batches):
    """Returns the number of rows, a checksum that ignores their order, and their size."""
    count = checksum = size = 0
    for batch in batches:
        [(more,)] = duckdb.from_arrow(batch).aggregate("sum(hash(n, times, text))").fetchall()
        count, checksum, size = count + batch.num_rows, checksum + more, size + batch.nbytes
    return count, checksum, size


def wanted():
    return duckdb.sql(f"SELECT count(*), sum(hash(n, times, text)) FROM ({WIDE.format('outside')})").fetchall()[0]


def with_a_pause(batches, pause):
    yield next(batches)
    pause()
    yield from batches


def stored_bytes():
    folders = [Path(worker["data_dir"]) for worker in ask("cluster", "status")["workers"]]
    return int(subprocess.run(["du", "-sbc", *folders], capture_output=True).stdout.split()[-2])


def streaming():
    write_outside(NUMBERS)
    before = stored_bytes()
    with connect() as connection, connection.cursor() as cursor:
        batches = cursor.execute(WIDE.format("outside")).fetch_record_batch()
        result_bytes = stored_bytes() - before
        count, checksum, size = digest(with_a_pause(batches, lambda: time.sleep(3)))
        assert_equal((count, checksum), wanted())
        status = Path(f"/proc/{GATEWAY_PID}/status").read_text()
        peak = int(status.split("VmHWM:")[1].split()[0]) << 10
        print(f"{size >> 20} MiB passed through a gateway that peaked at {peak >> 20} MiB")
        assert peak < 200 << 20 < size / 5

        cursor.execute("SELECT DISTINCT n, noise FROM outside").fetchone()
    # Unless the gateway releases them, results stay for ten minutes.
    eventually("both results to go", lambda: stored_bytes() - before < min(result_bytes / 10, 20 << 20))


def kill(leader):
    workers = ask("cluster", "status")["workers"]
    os.kill(next(it["pid"] for it in workers if it["leader"] == leader and it.get("pid")), signal.SIGKILL)


def faults():
    write_outside(NUMBERS)
    tidewater("table", "put", "numbers", "outside")
    with connect() as connection, connection.cursor() as cursor, ThreadPoolExecutor() as thread:
        query = thread.submit(cursor.execute, WIDE.format("numbers"))
        job = running_job()
        eventually("some progress", lambda: ask("job", "show", job)["progress"] > 0)
        kill(leader=False)
        kill(leader=True)
        assert not query.done()
        query.result()

        def kill_two_more():
            tidewater("cluster", "up")
            kill(leader=False)
            kill(leader=True)

        assert_equal(digest(with_a_pause(cursor.fetch_record_batch(), kill_two_more))[:2], wanted())


def outage():
    """The client leaves while there is no majority, and the outage outlasts the gateway's timeout."""
    write_endless()
    workers = [worker["pid"] for worker in ask("cluster", "status")["workers"]]
    with subprocess.Popen([sys.executable, "-B", "-c", f"import fixture; fixture.rows(fixture.connect(), {ENDLESS!r})"]) as client:
        job = running_job()
        for worker in workers:
            os.kill(worker, signal.SIGKILL)
        client.kill()
    eventually("the gateway to try in vain", lambda: "could not be cancelled" in Path("gateway.log").read_text())
    tidewater("cluster", "up")
    is_cancelled(job)


def forgotten():
    """`main.rs` pauses the gateway during this insert. It succeeds if the pause comes too late."""
    write_outside("SELECT i AS n FROM range(3000000) AS t(i)")
    with connect() as connection:
        try:
            rows(connection, f"INSERT INTO t {ENDLESS}")
        except dbapi.OperationalError as error:
            assert "Unavailable" in str(error), error
