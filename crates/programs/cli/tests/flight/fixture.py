"""Connects the ADBC driver to the gateway that `main.rs` has started."""

import contextlib
import os

import duckdb
from adbc_driver_flightsql import dbapi

URI, TOKEN, GATEWAY_PID = os.environ["FLIGHT_URL"], os.environ["TOKEN"], int(os.environ["GATEWAY_PID"])


def connect(token=TOKEN):
    bearer = {"adbc.flight.sql.authorization_header": f"Bearer {token}"}
    return dbapi.connect(URI, db_kwargs=bearer, autocommit=True)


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


def assert_equal(got, wanted):
    assert got == wanted, f"got {got!r:.2000}\nwanted {wanted!r:.2000}"
