"""Tests the gateway over TLS, with the stock ADBC driver and Python's HTTPS, while its ports are flooded."""

import contextlib
import os
import pathlib
import random
import socket
import ssl
import sys
import urllib.error
import urllib.request

from adbc_driver_flightsql import DatabaseOptions, dbapi

flight, http, token = os.environ["FLIGHT_URL"], os.environ["HTTP_URL"], os.environ["TOKEN"]
keys, other_keys = sys.argv[1:]
assert flight.startswith("grpc+tls://") and http.startswith("https://")
TRUSTING = ssl.create_default_context(cafile=f"{keys}/ca.pem")
TOTALS = "SELECT city, sum(fare) FROM t GROUP BY city ORDER BY city"


def connect(uri=flight, token=token, keys=keys):
    options = {DatabaseOptions.AUTHORIZATION_HEADER.value: f"Bearer {token}"}
    if keys:
        options[DatabaseOptions.TLS_ROOT_CERTS.value] = pathlib.Path(keys, "ca.pem").read_text()
    return dbapi.connect(uri, db_kwargs=options, autocommit=True)


def rows(connection, sql=TOTALS):
    with connection.cursor() as cursor:
        return cursor.execute(sql).fetchall()


def refused(words, sql=TOTALS, **how):
    try:
        with connect(**how) as connection:
            rows(connection, sql)
    except dbapi.Error as error:
        assert words in str(error), error
        return str(error)
    raise AssertionError(f"{sql} was answered with {how}")


def status(path, token=None, padding=""):
    headers = {"Padding": padding} | ({"Authorization": f"Bearer {token}"} if token else {})
    try:
        return urllib.request.urlopen(urllib.request.Request(http + path, headers=headers), context=TRUSTING).status
    except urllib.error.HTTPError as error:
        return error.code


def flood_port(url):
    """Opens twice as many connections as the port allows. One in five completes the handshake, and then stalls."""
    host, port = url.split("//")[1].split(":")
    half_a_hello = b"\x16\x03\x01\x3f\x00\x01\x00\xff\x00" + bytes(16_000)
    for number in range(512):
        stream = socket.create_connection((host, int(port)))
        with contextlib.suppress(OSError):
            if number % 5 == 0:
                stream = TRUSTING.wrap_socket(stream, server_hostname=host)
            words = [b"GET / HTTP/1.1\r\nSlow: ", b"", b"\x16", half_a_hello, random.Random(number).randbytes(3000)]
            stream.sendall(words[number % 5])
        yield stream


refused("token", token="not-the-token")
refused("certificate", keys=other_keys)
refused("", uri=flight.replace("+tls", ""), keys=None)
for path in ["/", "/main.js", "/metrics", "/api/overview", "/api/jobs/1", "/nothing"]:
    assert status(path) == status(path, "not-the-token") == 401, path
assert status("/healthz") == status("/metrics", token) == 200
with contextlib.suppress(OSError):
    assert status("/metrics", token, "x" * 100_000) == 431

with connect() as earlier:
    expected = rows(earlier)
    assert [(city, int(fares)) for city, fares in expected] == [("Bergen", 7), ("Oslo", 15)]
    unauthenticated = [*flood_port(flight), *flood_port(http)]
    # The oldest connection must have been evicted. If it had timed out, so would the newest, which is as silent.
    for oldest, newest in [(unauthenticated[1], unauthenticated[511]), (unauthenticated[513], unauthenticated[1023])]:
        assert oldest.recv(1) == b""
        newest.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            raise AssertionError(f"it was closed: {newest.recv(1)}")
    with connect() as later:
        assert rows(earlier) == rows(later) == expected
    assert status("/metrics", token) == 200

# A user who can write in a table's folder must learn nothing by linking to a file elsewhere.
os.symlink(os.path.abspath("secret.csv"), "data/link.csv")
for sql in [TOTALS, f"EXPLAIN {TOTALS}", "SELECT * FROM t"]:
    assert "password" not in refused("--allow-path", sql)
