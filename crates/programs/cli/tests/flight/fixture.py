"""Connects the ADBC driver to the gateway that `main.rs` has started."""

import contextlib
import os
from concurrent import futures

import duckdb
from adbc_driver_flightsql import dbapi
from harness import HANG_TIMEOUT_S

URI, TOKEN, GATEWAY_PID = os.environ["FLIGHT_URL"], os.environ["TOKEN"], int(os.environ["GATEWAY_PID"])
AUTO_COMMIT = "adbc.flight.sql.rpc.call_header.tidewater-autocommit"


def connect(token=TOKEN):
    bearer = {"adbc.flight.sql.authorization_header": f"Bearer {token}"}
    return dbapi.connect(URI, db_kwargs=bearer | {AUTO_COMMIT: "true"}, autocommit=True)


def rows(connection, sql, parameters=None):
    with connection.cursor() as cursor:
        return cursor.execute(sql, parameters).fetchall()


def write_outside(sql):
    """Makes the table `outside`, for the gateway and for DuckDB."""
    os.mkdir("outside")
    duckdb.execute("SET enable_progress_bar = false; SET TimeZone = 'UTC'")
    duckdb.execute(f"COPY ({sql}) TO 'outside/0.parquet'; CREATE VIEW outside AS FROM 'outside/0.parquet'")


@contextlib.contextmanager
def raises(kind, words):
    try:
        yield
    except kind as error:
        assert words in str(error), error
    else:
        raise AssertionError(f"no {kind.__name__} with '{words}'")


def waiting_query():
    """Starts a query and checks that it waits. Returns a function that checks its answer."""

    def ask():
        with connect() as connection:
            return rows(connection, "SELECT 1")

    query = futures.ThreadPoolExecutor().submit(ask)
    assert futures.wait([query], timeout=11).not_done, query.result()
    return lambda: assert_equal(query.result(HANG_TIMEOUT_S), [(1,)])


def assert_equal(got, wanted):
    assert got == wanted, f"got {got!r:.2000}\nwanted {wanted!r:.2000}"
