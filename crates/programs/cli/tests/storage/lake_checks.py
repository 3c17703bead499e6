"""Helpers for the tests of lake tables."""

import json
import subprocess

import harness
import pyarrow.parquet as pq

outputs = iter(range(1000))


def run(sql, table):
    """Returns a query's rows, sorted, and the `input` section of its job's report."""
    output = f"out{next(outputs)}"
    harness.tidewater("run", sql, "--table", f"t={table}", "--output", output, "--report", "report.json", "--split-size", "64KiB")
    rows = zip(*(column.to_pylist() for column in pq.read_table(output).columns))
    return sorted(rows, key=repr), json.load(open("report.json"))["input"]


def refused(sql, table, words, code=2, **options):
    done = subprocess.run([harness.BINARY, "run", sql, "--table", f"t={table}"], capture_output=True, text=True, timeout=harness.HANG_TIMEOUT_S, **options)
    assert done.returncode == code and words in done.stderr, done
    return done.stderr
