"""What the tests share. `main.rs` starts them in a scratch folder, with a cluster and a gateway running."""

import contextlib
import json
import os
import subprocess
import time

import duckdb
from adbc_driver_flightsql import dbapi

URI, TOKEN, GATEWAY_PID = os.environ["URI"], os.environ["TOKEN"], int(os.environ["GATEWAY_PID"])
HANG_S = 120


def connect(token=TOKEN):
    bearer = {"adbc.flight.sql.authorization_header": f"Bearer {token}"}
    return dbapi.connect(URI, db_kwargs=bearer, autocommit=True)


def rows(connection, sql, parameters=None):
    with connection.cursor() as cursor:
        return cursor.execute(sql, parameters).fetchall()


def tidewater(*arguments):
    return subprocess.run([os.environ["BINARY"], *arguments], check=True, stdout=subprocess.PIPE).stdout


def ask(*arguments):
    return json.loads(tidewater(*arguments, "--json"))


def write_outside(sql):
    """Makes the table `outside`, for the gateway and for DuckDB."""
    os.mkdir("outside")
    duckdb.execute("SET enable_progress_bar = false; SET TimeZone = 'UTC'")
    duckdb.execute(f"COPY ({sql}) TO 'outside/0.parquet'; CREATE VIEW outside AS FROM 'outside/0.parquet'")


def eventually(what, found):
    deadline = time.monotonic() + HANG_S
    while not (value := found()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.02)
    return value


@contextlib.contextmanager
def raises(kind, words):
    try:
        yield
    except kind as error:
        assert words in str(error), error
    else:
        raise AssertionError(f"no {kind.__name__} with '{words}'")


def same(got, wanted):
    assert got == wanted, f"got {got!r:.2000}\nwanted {wanted!r:.2000}"
