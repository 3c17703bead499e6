"""Runs the steps of a whole night, checks each result against DuckDB's, and times both.

    python bench/steps.py target/release/tidewater --rows 48000000 --folder /data/steps

It also shows the memory of the client with its planner, and how many times longer a step takes than on a tenth of the
rows. The exit code is 1 if a step failed or gave another result. With --spark, a second table compares Tidewater with
Spark, whose results are checked too but do not change the exit code.
"""

import argparse
import contextlib
import math
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

import duckdb

from machine import LocalCluster
from peers import SPARK_SETTINGS

TABLES = ["scans", "shipments", "depots"]
PARTITIONED_BY = {"backfill": "day", "etl": "event"}


class Run(NamedTuple):
    seconds: float
    client_mib: int
    error: str


class Passed(NamedTuple):
    """A step for which Tidewater gave DuckDB's result."""

    step: str
    sql: str
    seconds: float
    digest: object


def generate(options: argparse.Namespace, rows: int) -> Path:
    data = options.folder.resolve() / f"steps-{rows}"
    if not data.exists():
        command = [options.binary, "scans", "write", data, f"--rows={rows}", "--realistic"]
        subprocess.run(command, capture_output=True, check=True)
    return Path(data)


def resident_kib(pid: int) -> int:
    """That of a process and its children."""
    with contextlib.suppress(OSError):
        own = re.findall(r"VmRSS:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
        children = " ".join(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
        return sum(map(int, own)) + sum(resident_kib(int(child)) for child in children.split())
    return 0


def run_tidewater(options: argparse.Namespace, scratch: Path, data: Path, step: str, sql: str) -> Run:
    shutil.rmtree(scratch / "output", ignore_errors=True)
    flags = [f"--table={table}={data / table}" for table in TABLES]
    flags += [f"--partition-by={PARTITIONED_BY[step]}"] if step in PARTITIONED_BY else []
    command = [options.binary, "run", sql, *flags, "--output", scratch / "output", "--cluster", scratch / "cluster"]
    started, peak_kib = time.monotonic(), 0
    with (scratch / "errors").open("w") as errors, subprocess.Popen(command, stderr=errors) as client:
        while client.poll() is None:
            peak_kib = max(peak_kib, resident_kib(client.pid))
            time.sleep(0.005)
    error = f"exit code {client.returncode}: {(scratch / 'errors').read_text()[-200:]!r}" if client.returncode else ""
    return Run(time.monotonic() - started, peak_kib >> 10, error)


def run_duckdb(database: duckdb.DuckDBPyConnection, output: Path, step: str, sql: str) -> float:
    shutil.rmtree(output, ignore_errors=True)
    output.mkdir()
    target = f"'{output}/rows.parquet'"
    if step in PARTITIONED_BY:
        target = f"'{output}' (FORMAT parquet, PARTITION_BY ({PARTITIONED_BY[step]}))"
    started = time.monotonic()
    database.execute(f"COPY ({sql}) TO {target}")
    return time.monotonic() - started


def run_spark(spark: Any, output: Path, step: str, sql: str) -> float:
    """Rewrites the three things in steps.sql that Spark spells differently."""
    shutil.rmtree(output, ignore_errors=True)
    sql = re.sub(r"(string_agg\([^()]*) (ORDER BY)", r"\1) WITHIN GROUP (\2", sql)
    sql = re.sub(r"epoch(\((?:[^()]|\([^()]*\))*\))", r"(unix_micros(timestamp\1) / 1e6)", sql)
    sql = sql.replace("depot ORDER BY weight_g)", "depot ORDER BY weight_g NULLS LAST)")
    spark._jvm.System.gc()  # Spark deletes the earlier steps' shuffle files only after a collection.
    started = time.monotonic()
    spark.sql(sql).write.parquet(str(output), partitionBy=PARTITIONED_BY.get(step))
    return time.monotonic() - started


def digest(database: duckdb.DuckDBPyConnection, output: Path) -> object:
    """It depends on neither the order of the rows nor the types of their numbers."""
    rows = database.sql(f"FROM '{output}/**/*.parquet'")
    values = [
        f"{name}::DOUBLE" if re.search("INT|DECIMAL", str(kind)) else name
        for name, kind in sorted(zip(rows.columns, map(str, rows.types), strict=True))
    ]
    return rows.aggregate(f"count(*), sum(hash({', '.join(values)}))").fetchall()


def compare_with_spark(
    database: duckdb.DuckDBPyConnection, cores: int, scratch: Path, data: Path, passed: list[Passed]
) -> None:
    """All steps share one session, whose start is not timed."""
    from pyspark.sql import SparkSession  # Only --spark needs it installed.

    settings: dict[str, Any] = {**SPARK_SETTINGS, "spark.local.dir": str(scratch / "spark")}
    print("\n| Step | Tidewater, s | Spark, s | Ratio | Spark's result |\n" + "|---" * 5 + "|")
    ratios = []
    with SparkSession.builder.master(f"local[{cores}]").config(map=settings).getOrCreate() as spark:
        for table in TABLES:
            spark.read.parquet(str(data / table)).createTempView(table)
        for step, sql, ours_s, expected in passed:
            theirs_s = run_spark(spark, scratch / "output", step, sql)
            verdict = "same" if digest(database, scratch / "output") == expected else "DIFFERENT"
            ratios.append(ours_s / theirs_s)
            print(f"| {step} | {ours_s:.2f} | {theirs_s:.2f} | {ratios[-1]:.2f} | {verdict} |", flush=True)
    print(f"| Geometric mean | | | {statistics.geometric_mean(ratios):.2f} | |")


def run_steps(options: argparse.Namespace, scratch: Path) -> bool:
    """Prints a Markdown table, and returns whether all results were the same."""
    steps = re.findall(r"^-- (\w+)\n(.*);$", Path(__file__).with_suffix(".sql").read_text(), re.MULTILINE)
    steps = [(step, sql) for step, sql in steps if re.fullmatch(options.only, step)]
    data, tenth = generate(options, options.rows), generate(options, options.rows // 10)
    settings = {"threads": options.workers, "memory_limit": "8GiB", "temp_directory": str(scratch / "duckdb")}
    database = duckdb.connect(config=settings)
    database.execute("SET enable_progress_bar = false")
    for table in TABLES:
        database.execute(f"CREATE VIEW {table} AS FROM '{data / table}/*.parquet'")
    print("| Step | Tidewater, s | DuckDB, s | Ratio | Client, MiB | Over a tenth | Result |\n" + "|---" * 7 + "|")
    ratios, passed = [], []
    for step, sql in steps:
        small = run_tidewater(options, scratch, tenth, step, sql)
        ours = run_tidewater(options, scratch, data, step, sql)
        found = None if ours.error else digest(database, scratch / "output")
        theirs_s = run_duckdb(database, scratch / "output", step, sql)
        verdict = (
            ours.error or small.error or ("same" if found == digest(database, scratch / "output") else "DIFFERENT")
        )
        if verdict == "same":
            ratios.append(ours.seconds / theirs_s)
            passed.append(Passed(step, sql, ours.seconds, found))
        times = f"{ours.seconds:.2f} | {theirs_s:.2f} | {ours.seconds / theirs_s:.2f}"
        print(f"| {step} | {times} | {ours.client_mib} | {ours.seconds / small.seconds:.1f} | {verdict} |", flush=True)
    mean = statistics.geometric_mean(ratios) if ratios else math.nan
    print(f"| Geometric mean | | | {mean:.2f} | | | {len(ratios)} of {len(steps)} the same |")
    if options.spark and passed:
        compare_with_spark(database, options.workers, scratch, data, passed)
    return len(ratios) == len(steps)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--rows", type=int, default=48_000_000, help="of scans (%(default)s)")
    parser.add_argument("--workers", type=int, default=6, help="of one core each, and DuckDB's threads (%(default)s)")
    parser.add_argument("--memory", default="256MiB", help="the cap of each worker (%(default)s)")
    parser.add_argument("--only", default=".*", metavar="REGEX", help="the steps to run, such as 'dedupe|sort'")
    parser.add_argument("--spark", action="store_true", help="then time Spark, with as many threads (needs Java 17)")
    parser.add_argument("--folder", type=Path, required=True, help="for the cluster, and to keep the generated rows in")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.folder.resolve()) as name:
        size = [f"--workers={options.workers}", f"--memory={options.memory}", "--cores=1"]
        with LocalCluster(options.binary, Path(name, "cluster"), *size):
            return not run_steps(options, Path(name))


if __name__ == "__main__":
    sys.exit(main())
