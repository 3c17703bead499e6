"""Tests users, priorities and small queries."""

import os
import signal
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import duckdb
from adbc_driver_flightsql import dbapi
from fixture import (
    AUTO_COMMIT,
    GATEWAY_PID,
    URI,
    assert_equal,
    connect,
    raises,
    rows,
    write_outside,
)
from harness import ask, eventually, tidewater
from lifetimes import ENDLESS, running_job, write_endless


def connect_as(name, priority=None):
    options = {
        "username": "ignored",
        "password": f"token-of-{name}",
        AUTO_COMMIT: "true",
    }
    if priority:
        options["adbc.flight.sql.rpc.call_header.tidewater-priority"] = priority
    return dbapi.connect(URI, db_kwargs=options, autocommit=True)


def users():
    with connect_as("night") as night:
        rows(night, "CREATE TABLE t AS SELECT 1 AS n")
    with connect_as("ann") as ann:
        writes = [
            "INSERT INTO t VALUES (2)",
            "DROP TABLE t",
            "CREATE TABLE u AS SELECT 1 AS n",
        ]
        for sql in [*writes, f"EXPLAIN ANALYZE {writes[0]}"]:
            with raises(dbapi.Error, "read-only for ann"):
                rows(ann, sql)
    cases = [
        ("ann", None, "normal"),
        ("ann", "low", "low"),
        ("night", "high", "high"),
        ("guest", None, "low"),
    ]
    for name, asked, given in cases:
        with connect_as(name, asked) as connection:
            assert_equal(rows(connection, "SELECT count(DISTINCT n) FROM t"), [(1,)])
        job = ask("job", "list")[-1]
        assert_equal((job["user"], job["priority"]), (name, given))
    refused = [
        ("ann", "high", "highest priority is normal"),
        ("ann", "top", "low, normal or high"),
        ("eve", None, "token"),
    ]
    for name, priority, words in refused:
        with raises(dbapi.Error, words), connect_as(name, priority) as connection:
            rows(connection, "SELECT 1")
    tidewater("run", "SELECT count(DISTINCT n) FROM t", "--priority=high")
    assert_equal(ask("job", "list")[-1]["priority"], "high")


def grants():
    [catalog] = [word for word in Path(f"/proc/{GATEWAY_PID}/cmdline").read_text().split("\0") if word.startswith("--catalog=")]
    tables = ["sales.t", "secret.t", "t", "lake.open.t", "lake.secret.t"]
    script = [f"CREATE SCHEMA {name}" for name in ["sales", "scratch", "secret"]] + [f"CREATE TABLE {name} AS SELECT 1 AS n" for name in tables]
    tidewater("run", ";".join([*script, "CREATE VIEW sales.v AS SELECT * FROM secret.t"]), catalog)
    with connect_as("bob") as bob:
        rows(bob, "CREATE TABLE scratch.own AS SELECT * FROM sales.t UNION ALL SELECT * FROM lake.open.t")
        assert_equal(rows(bob, "SELECT sum(n) FROM scratch.own"), [(2,)])
        for sql in [
            *(f"SELECT * FROM {name}" for name in ["secret.t", "secret.absent", '"secret.t"', "t", "sales.v", "lake.secret.t VERSION AS OF 0"]),
            *(f"SELECT * FROM {name}" for name in ['"lake.secret.t"', "partitions(lake.secret.t)", "'/etc/hostname'"]),
            *(f"{words} lake.secret.t" for words in ["DESCRIBE", "DESCRIBE HISTORY", "DESCRIBE EXTENDED", "SHOW TBLPROPERTIES", "VACUUM"]),
            "SHOW TABLES IN lake.secret",
            "INSERT INTO sales.t VALUES (2)",
            "ALTER TABLE scratch.own RENAME TO sales.own",
            "CREATE VIEW scratch.v AS SELECT * FROM secret.t",
            "DROP SCHEMA secret CASCADE",
        ]:
            with raises(dbapi.Error, "this user may"):
                rows(bob, sql)
        listed = rows(bob, "SELECT table_schema, table_name FROM information_schema.tables ORDER BY 1, 2")
        assert_equal(listed, [("open", "t"), ("sales", "t"), ("sales", "v"), ("scratch", "own")])
        catalogs = bob.adbc_get_objects(depth="tables").read_all().to_pylist()
        schemas = {(it["catalog_name"], schema["db_schema_name"]) for it in catalogs for schema in it["catalog_db_schemas"]}
        assert_equal(schemas, {("lake", "open"), ("tidewater", "sales"), ("tidewater", "scratch")})
    with raises(urllib.error.HTTPError, "403"):
        urllib.request.urlopen(urllib.request.Request(f"{os.environ['HTTP_URL']}/api/overview", headers={"Authorization": "Bearer token-of-bob"}))


def overtaking():
    write_endless()
    with (
        connect() as connection,
        connect() as other,
        connection.cursor() as cursor,
        ThreadPoolExecutor() as thread,
    ):
        query = thread.submit(cursor.execute, ENDLESS)
        running_job()
        assert_equal(rows(other, "SELECT 1"), [(1,)])
        assert not query.done()
        cursor.adbc_cancel()


def planner_ids():
    found = set()
    for thread in Path(f"/proc/{GATEWAY_PID}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            found.update((thread / "children").read_text().split())
    return found


def freshness():
    write_outside("SELECT 0 AS n")
    joined = "SELECT count(DISTINCT t.n), max(outside.n) FROM t JOIN outside ON t.n <= outside.n"
    seen = set()
    with connect() as connection:
        rows(connection, "CREATE TABLE t AS SELECT 0 AS n")
        for n in range(1, 20):
            # Only the sample of a file that has not changed lately is kept.
            time.sleep(3 * (n == 1))
            assert_equal(rows(connection, joined), [(n, n - 1)])
            tidewater("run", f"INSERT INTO t VALUES ({n})")
            duckdb.execute(f"COPY (SELECT {n} AS n) TO 'outside/0.parquet'")
            seen |= planner_ids()
    assert len(seen) < 10, seen


def surprise():
    # The sample misses the last rows of the row group, which are the only long ones.
    noise = "array_to_string(list_transform(range(400), lambda part: md5((1000 * i + part)::VARCHAR)), '')"
    write_outside(
        f"SELECT i AS n, CASE WHEN i > 2000000 THEN {noise} ELSE '' END AS text FROM range(2002000) AS t(i)"
    )
    sql = "SELECT n, text FROM outside WHERE n % 1000 = 0 OR text <> '' ORDER BY n"
    with connect() as connection:
        assert_equal(rows(connection, sql), duckdb.sql(sql).fetchall())
    assert_equal(
        len(tidewater("run", sql, "--table=outside=outside", "--format=csv").splitlines()),
        1 + len(duckdb.sql(sql)),
    )
    assert_equal(
        [
            ask("job", "show", job["id"])["output"]["copies"]
            for job in ask("job", "list")
        ],
        [1, 3, 1, 3],
    )


def faults():
    """Every answer must be that of some version of the table, and no older than the last insert that was confirmed."""
    confirmed = [0]
    is_over = threading.Event()

    def analyse():
        answers = 0
        with connect() as connection:
            while not is_over.is_set():
                at_least = confirmed[0]
                [(count, total)] = rows(
                    connection, "SELECT count(DISTINCT n), sum(n) FROM t WHERE n > 0"
                )
                assert count >= at_least and (total or 0) == count * (count + 1) // 2, (
                    at_least,
                    count,
                    total,
                )
                answers += 1
        return answers

    def insert():
        n = confirmed[0] + 1
        tidewater("run", f"INSERT INTO t VALUES ({n})", f"--request-id=insert-{n}")
        confirmed[0] = n

    tidewater("run", "CREATE TABLE t AS SELECT 0 AS n")
    with ThreadPoolExecutor(8) as threads:
        analysts = [threads.submit(analyse) for _ in range(8)]
        try:
            for is_leader in [True, False]:
                for fault in [signal.SIGKILL, signal.SIGSTOP]:
                    insert()
                    victim = next(
                        it["pid"]
                        for it in ask("cluster", "status")["workers"]
                        if it["leader"] == is_leader
                    )
                    os.kill(victim, fault)
                    insert()
                    time.sleep(2)
                    if fault == signal.SIGSTOP:
                        os.kill(victim, signal.SIGCONT)
                    tidewater("cluster", "up")
                    eventually(
                        "all workers",
                        lambda: (
                            {it["state"] for it in ask("cluster", "status")["workers"]}
                            == {"up"}
                        ),
                    )
        finally:
            is_over.set()
        assert all(analyst.result() > 0 for analyst in analysts)
