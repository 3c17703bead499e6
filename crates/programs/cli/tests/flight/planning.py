"""Tests queries that hang, crash or exhaust memory. With one permit, each step shows that the last released it."""

import contextlib
import mmap
import subprocess
import sys
from pathlib import Path

from adbc_driver_flightsql import dbapi
from harness import eventually
from fixture import GATEWAY_PID, connect, raises, rows, assert_equal, waiting_query, write_outside

CONSTANT = "SELECT count(*) FROM outside WHERE n < misbehave('loop')"
SAMPLED = "SELECT sum(misbehave(how)) FROM outside"
SELECTED = "SELECT misbehave(how) FROM outside"
MAX_IDLE_PLANNER_MIB = 48


def planners():
    """Returns the processor time of each of the gateway's children, in clock ticks, and its private memory in MiB."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            if int(fields[1]) == GATEWAY_PID:
                _, resident, shared, *_ = map(int, (process / "statm").read_text().split())
                found.append((int(fields[11]) + int(fields[12]), (resident - shared) * mmap.PAGESIZE / 2**20))
    return found


def has_only_an_idle_planner():
    """One may be kept for the next query."""
    found = planners()
    return len(found) <= 1 and all(ticks <= 50 and mib <= MAX_IDLE_PLANNER_MIB for ticks, mib in found)


def check_recovery(connection):
    eventually("the planner to end", has_only_an_idle_planner)
    # It must be the one that serves that query, and not one that is stuck.
    assert_equal(rows(connection, "SELECT count(*) FROM outside"), [(1,)])
    eventually("one idle planner", has_only_an_idle_planner)


def cancelling():
    write_outside("SELECT 1 AS n, 'loop' AS how")
    # The driver prepares a statement first, unless it is given the text to run directly.
    prepared = "fixture.rows(connection, {!r})"
    direct = "c = connection.cursor(); s = c.adbc_statement; s.set_sql_query({!r}); s.execute_query()"
    with connect() as connection:
        for call in [prepared.format(CONSTANT), direct.format(CONSTANT), prepared.format(SAMPLED), prepared.format(SELECTED)]:
            script = f"import fixture; connection = fixture.connect(); {call}"
            with subprocess.Popen([sys.executable, "-B", "-c", script]) as client:
                try:
                    eventually("a planner to spin", lambda: any(ticks > 50 for ticks, _ in planners()))
                    is_answered = waiting_query()
                finally:
                    client.kill()
            is_answered()
            check_recovery(connection)


def failing():
    write_outside("SELECT 1 AS n, 'loop' AS how")
    with connect() as connection:
        for sql, words in [
            (CONSTANT, "planning timed out after 10s"),
            (SAMPLED, "planning timed out after 10s"),
            (SELECTED, "planning timed out after 10s"),
            ("SELECT misbehave(replace(how, 'loop', 'abort')) FROM outside", "SIGABRT"),
            ("SELECT misbehave('abort')", "SIGABRT"),
            ("SELECT misbehave('panic')", "misbehave() was asked to panic"),
        ]:
            with raises(dbapi.InternalError, words):
                rows(connection, sql)
            check_recovery(connection)


def exhausting():
    write_outside("SELECT 1 AS n, 'allocate gradually' AS how")
    constants = ", ".join(f"repeat('x{number}', 150000)" for number in range(500))
    with connect() as connection:
        for sql in [
            f"SELECT count(*) FROM outside WHERE how NOT IN ({constants})",
            f"SELECT n FROM outside WHERE how NOT IN ({constants})",
            "SELECT misbehave('allocate at once')",
            "SELECT misbehave('allocate fallibly')",
            SAMPLED,
            SELECTED,
        ]:
            with raises(dbapi.InternalError, "needs more than 512 MiB of memory"):
                rows(connection, sql)
            check_recovery(connection)
    peak_kib = int(Path(f"/proc/{GATEWAY_PID}/status").read_text().split("VmHWM:")[1].split()[0])
    assert peak_kib < 100 << 10, peak_kib


def crowding():
    write_outside("SELECT 1 AS n, 'loop' AS how")
    script = f"import fixture; fixture.rows(fixture.connect(), {SAMPLED!r})"
    with contextlib.ExitStack() as stack, connect() as connection:
        for _ in range(3):
            stack.callback(stack.enter_context(subprocess.Popen([sys.executable, "-B", "-c", script])).kill)
        eventually("three planners to spin", lambda: sum(ticks > 50 for ticks, _ in planners()) == 3)
        assert_equal(rows(connection, "SELECT count(*) FROM outside"), [(1,)])
