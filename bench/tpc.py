"""Runs the queries of TPC-H and TPC-DS, checks each answer against DuckDB's, and times both.

    pip install -r bench/tpc-requirements.txt
    python bench/tpc.py target/release/tidewater --scale 5 --folder /data/tpc

The rows and the queries come from DuckDB's extensions, which need a virtual environment of their own. These are not
audited runs, so their times cannot be compared with published ones. The exit code is 1 if a query failed or gave
another answer.
"""

import argparse
import importlib
import math
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb

from machine import LocalCluster

SUITES = {"tpch": "dbgen", "tpcds": "dsdgen"}
# DuckDB rounds a sum of floats at each step, and Tidewater only once.
FLOAT_TOLERANCE = 1e-9

Row = tuple[Any, ...]


def with_extension(suite: str) -> duckdb.DuckDBPyConnection:
    package = Path(importlib.import_module(f"duckdb_extension_{suite}").__path__[0])
    database = duckdb.connect()
    database.load_extension(str(next(package.rglob("*.duckdb_extension"))))
    return database


def generate(suite: str, scale: float, folder: Path) -> list[Path]:
    """Writes each table as Parquet, unless an earlier run has."""
    data = folder / f"{suite}-{scale:g}"
    if not data.exists():
        database = with_extension(suite)
        database.execute(f"CALL {SUITES[suite]}(sf = {scale})")
        staging = Path(tempfile.mkdtemp(dir=folder))
        for (table,) in database.execute("SHOW TABLES").fetchall():
            database.execute(f"COPY {table} TO '{staging / table}.parquet'")
        staging.rename(data)
    return sorted(data.resolve().glob("*.parquet"))


def without_ties(sql: str, columns: int) -> str:
    """Tidewater orders the rows that tie under LIMIT by their columns. This makes DuckDB keep the same rows."""
    if not (parts := re.fullmatch(r"(.*)(\sLIMIT \d+)", sql, re.DOTALL | re.IGNORECASE)):
        return sql
    outermost = parts[1]
    while (shorter := re.sub(r"\([^()]*\)", "", outermost)) != outermost:
        outermost = shorter
    positions = ", ".join(f"{position + 1} NULLS FIRST" for position in range(columns))
    return parts[1] + (", " if "ORDER BY" in outermost.upper() else " ORDER BY ") + positions + parts[2]


def is_same_value(ours: Any, theirs: Any) -> bool:
    """Where DuckDB divides decimals as floats, Tidewater gives a decimal, which is rounded to its last place."""
    if ours is None or not isinstance(theirs, float):
        return bool(ours == theirs)
    last_place = 10.0 ** int(ours.as_tuple().exponent) if isinstance(ours, Decimal) else 0
    return math.isclose(ours, theirs, rel_tol=FLOAT_TOLERANCE, abs_tol=last_place)


def is_same(ours: list[Row], theirs: list[Row]) -> bool:
    def key(row: Row) -> list[tuple[bool, Any]]:
        return [(value is None, round(float(value), 4) if isinstance(value, float | Decimal) else value) for value in row]

    if len(ours) != len(theirs):
        return False
    pairs = zip(sorted(ours, key=key), sorted(theirs, key=key), strict=True)
    return all(is_same_value(*values) for rows in pairs for values in zip(*rows, strict=True))


def tidewater(options: argparse.Namespace, scratch: Path, *words: object) -> subprocess.CompletedProcess[str]:
    """An interrupted client cancels its job."""
    command = ["timeout", "--signal=INT", options.timeout, options.binary, *words, "--cluster", scratch / "cluster"]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True, check=False)


def run_query(
    options: argparse.Namespace, scratch: Path, database: duckdb.DuckDBPyConnection, sql: str, files: list[Path]
) -> tuple[list[float], list[float], str]:
    """The engines take turns, and both write Parquet. Returns the times of each, and a verdict on the answer."""
    output = scratch / "output"
    tables = [f"--table={file.stem}={file}" for file in files if re.search(rf"\b{file.stem}\b", sql)]
    ours, theirs = [], []
    for _ in range(options.repeats):
        shutil.rmtree(output, ignore_errors=True)
        started = time.monotonic()
        database.execute(f"COPY ({sql}) TO '{scratch}/duckdb.parquet'")
        theirs.append(time.monotonic() - started)
        started = time.monotonic()
        done = tidewater(options, scratch, "run", sql, *tables, "--output", output)
        ours.append(time.monotonic() - started)
        if done.returncode != 0:
            return ours, theirs, (done.stderr.strip() or "timed out").splitlines()[-1][:200]
    # TPC-DS 49 ranks quotients of decimals. As DuckDB's floats, two that are equal can differ in the last bit.
    exact = re.sub(r"ORDER BY (\w+_ratio)\)", r"ORDER BY round(\1, 12))", sql)
    expected = database.execute(without_ties(exact, len(database.sql(sql).columns))).fetchall()
    found = database.execute(f"FROM '{output}/*.parquet'").fetchall()
    return ours, theirs, "same" if is_same(found, expected) else "DIFFERENT"


def run_suite(options: argparse.Namespace, scratch: Path, suite: str) -> int:
    """Prints a row of a Markdown table for each query, and returns how many went wrong."""
    numbered = with_extension(suite).execute(f"FROM {suite}_queries()").fetchall()
    queries = {f"{suite} {number}": sql.strip().rstrip("; \n") for number, sql in numbered}
    queries = {name: sql for name, sql in queries.items() if re.fullmatch(options.only, name)}
    if not queries:
        return 0
    files = generate(suite, options.scale, options.folder or scratch)
    settings = {"threads": options.workers, "memory_limit": "8GiB", "temp_directory": str(scratch / "duckdb")}
    database = duckdb.connect(config=settings)
    for file in files:
        database.execute(f"CREATE VIEW {file.stem} AS FROM '{file}'")
    ratios, worst_ratios = [], []
    for name, sql in queries.items():
        ours, theirs, verdict = run_query(options, scratch, database, sql, files)
        best, worst = min(ours) / min(theirs), max(ours) / max(theirs)
        if verdict == "same":
            ratios.append(best)
            worst_ratios.append(worst)
        print(f"| {name} | {min(ours):.2f} | {min(theirs):.2f} | {best:.2f} | {worst:.2f} | {verdict} |", flush=True)
    best, worst = (statistics.geometric_mean(it) if it else math.nan for it in (ratios, worst_ratios))
    print(f"| {suite}, geometric mean | | | {best:.2f} | {worst:.2f} | {len(ratios)} of {len(queries)} the same |")
    return len(queries) - len(ratios)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--scale", type=float, default=5, help="the scale factor (%(default)s)")
    parser.add_argument("--workers", type=int, default=6, help="of one core each, and DuckDB's threads (%(default)s)")
    parser.add_argument("--memory", default="256MiB", help="the cap of each worker (%(default)s)")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each query (%(default)s)")
    parser.add_argument("--timeout", type=int, default=120, help="for each query, in seconds (%(default)s)")
    parser.add_argument("--only", default=".*", metavar="REGEX", help="the queries to run, such as 'tpch (3|17)'")
    parser.add_argument("--folder", type=Path, help="for the cluster, and to keep the generated rows in")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder) as name:
        scratch = Path(name)
        size = ["--workers", options.workers, "--memory", options.memory, "--cores", 1]
        with LocalCluster(options.binary, scratch / "cluster", *size):
            print("| Query | Tidewater, s | DuckDB, s | Best runs' ratio | Worst runs' ratio | Answer |\n" + "|---" * 6 + "|")
            return sum(run_suite(options, scratch, suite) for suite in SUITES) > 0


if __name__ == "__main__":
    sys.exit(main())
