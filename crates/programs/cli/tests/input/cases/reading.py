"""What the scripts in this folder share. Each takes the binary and a scratch folder, and runs its cases in turn."""

import csv
import io
import os
import re
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog

# No setting of the caller's may send a case to a real cluster, a real bucket or a proxy.
for variable in [name for name in os.environ if re.match("TIDEWATER_|AWS_|.*_proxy$", name, re.I)]:
    del os.environ[variable]

PROJECT = Path(__file__).resolve().parents[6]
TIMEOUT_S = 120
CASES = []


def case(function):
    """Registers a case. It is given an empty folder, and the first line of its docstring says what must hold."""
    CASES.append(function)


def main():
    failures = 0
    for number, function in enumerate(CASES):
        (folder := Path(sys.argv[2], str(number))).mkdir()
        try:
            function(folder)
            wrong = None
        except AssertionError as error:
            wrong = repr(error)
        print(f"FAILED {function.__name__}: {wrong}" if wrong else f"ok {function.__name__}", flush=True)
        failures += bool(wrong)
    sys.exit(failures > 0)


def expect(holds, message):
    assert holds, message


def ok(done):
    if done.returncode != 0:
        raise RuntimeError(f"the case could not be set up: {done.stderr[-400:]}")


def tidewater(*words, **more):
    command = [sys.argv[1], *map(str, words)]
    return subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="replace", timeout=TIMEOUT_S, **more)


def run(sql, path, *flags, **more):
    return tidewater("run", sql, "--table", f"t={path}", "--workers", 1, "--memory", "128MiB", "--format", "csv", *flags, **more)


def problem(sql, path, wanted, *flags, may_refuse=False, **more):
    """Says what is wrong with the answer, if anything. `wanted` lists the rows, or is None if no answer can be right."""
    done = run(sql, path, *flags, **more)
    if done.returncode == 0:
        found = sorted(row or [""] for row in list(csv.reader(io.StringIO(done.stdout)))[1:])
        rows = wanted and sorted(["" if value is None else str(value) for value in row] for row in wanted)
        return None if found == rows else f"`{sql}` gave {found} with exit 0, and should give {rows or 'an error'}"
    is_refusal = done.returncode in (1, 2) and "panicked" not in done.stderr
    return None if is_refusal and (may_refuse or wanted is None) else f"`{sql}` exited with {done.returncode}: {done.stderr.strip()[-200:]}"


def control(*arguments, **more):
    """A neighbouring input that is read correctly already. If this fails, the case proves nothing."""
    if message := problem(*arguments, **more):
        raise RuntimeError(f"the control failed: {message}")


def expect_none(*problems):
    expect(not any(problems), "; ".join(filter(None, problems)))


def write(path, content):
    """Writes text, or a dictionary of columns as Parquet."""
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(content) if isinstance(content, str) else pq.write_table(pa.table(content), path)
    return path


def iceberg_catalog(folder):
    catalog = SqlCatalog("local", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace("db")
    return catalog


def iceberg_table(catalog, name, schema, *partition_by, **properties):
    table = catalog.create_table(f"db.{name}", schema, properties=properties)
    if partition_by:
        with table.update_spec() as spec:
            for column in partition_by:
                spec.add_identity(column)
    return table
