"""Times the rollup's shapes in processor seconds and shuffled bytes a row, and checks every answer against DuckDB's.

    python bench/every_shape.py old=OLD/tidewater new=target/release/tidewater --folder /data/shapes
    python bench/every_shape.py target/release/tidewater --folder /data/shapes --only flat wide --memory 1800MiB
    python bench/every_shape.py target/release/tidewater --folder /data/shapes --table /data/scans --sql 'SELECT ...'

The engines take turns, and each writes its result as Parquet. Times are medians, with the worst run in brackets. Bytes
are those that each stage wrote to its runs. At 30 million rows DuckDB spills over 6 GB for `cube`. The exit code is 1 if
an answer differs.
"""

import argparse
import contextlib
import json
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import duckdb

import rollup_shapes
import timing
from rollup_shapes import SHAPES
from timing import TimedCluster

JOB_LIMIT = "600s"
# Tidewater's sums of floats are exact, and DuckDB rounds at each step.
FLOAT_TOLERANCE = 1e-9


def agree(database: duckdb.DuckDBPyConnection, ours: str, theirs: str) -> bool:
    """Compares a digest of all but the DOUBLE columns, and then those group by group."""
    # Our types decide, because DuckDB writes a sum of integers as a DOUBLE.
    types = {row[0]: row[1] for row in database.execute(f"DESCRIBE FROM {ours}").fetchall()}
    key = "hash(0" + "".join(f', "{name}"::{kind}' for name, kind in types.items() if kind != "DOUBLE") + ")"
    digests = [database.execute(f"SELECT count(*), sum({key}) FROM {side}").fetchall() for side in (ours, theirs)]
    differs = " OR ".join(
        f'(a."{name}" IS NULL) != (b."{name}" IS NULL)'
        f' OR abs(a."{name}" - b."{name}") > {FLOAT_TOLERANCE} * greatest(abs(b."{name}"), 1)'
        for name, kind in types.items()
        if kind == "DOUBLE"
    )
    both = f"(SELECT {key} AS _key, * FROM {ours}) a JOIN (SELECT {key} AS _key, * FROM {theirs}) b USING (_key)"
    return digests[0] == digests[1] and not (differs and database.execute(f"FROM {both} WHERE {differs} LIMIT 1").fetchall())


def describe_bytes(report: dict[str, Any]) -> str:
    """Gives the bytes a row in runs, what the last stage spilled, and each stage's share of the tasks' time."""
    rows = max(report["input"]["rows"], 1)
    stages = report["stages"]
    busy_s = [stage["done"] * (stage["mean_task_s"] or 0) for stage in stages]
    parts = [
        f"{stage['name']} {stage['run_bytes'] / rows:.1f} B {seconds / (sum(busy_s) or 1):.0%}"
        for stage, seconds in zip(stages, busy_s, strict=True)
    ]
    total = sum(stage["run_bytes"] for stage in stages) / rows
    return f"{total:5.1f} B a row ({', '.join(parts)}), last stage spilled {stages[-1]['spilled_bytes'] / rows:.1f} B"


def time_shape(options: argparse.Namespace, clusters: dict[str, TimedCluster], scratch: Path, shape: str) -> bool:
    """Prints a line for each engine, and returns whether all answers agreed."""
    table = options.table or rollup_shapes.generate(shape, options.folder, options.rows, options.seed)
    sql = options.sql or SHAPES[shape].sql
    settings = {"threads": options.workers * options.cores, "memory_limit": "12GB", "temp_directory": f"{scratch}/spill"}
    output, report = scratch / "output", scratch / "report.json"
    expected = f"'{scratch}/duckdb.parquet'"
    cpu_s: dict[str, list[float]] = {name: [] for name in ["duckdb", *clusters]}
    notes = {"duckdb": ""}
    wrong = set()
    with duckdb.connect(config=settings) as database:
        database.execute("SET enable_progress_bar = false; SET preserve_insertion_order = false")
        database.execute(f"CREATE VIEW scans AS FROM '{table}/**/*.parquet'")
        for repeat in range(options.repeats):
            if repeat < options.duckdb_repeats:
                before = time.process_time()
                database.execute(f"COPY ({sql}) TO {expected}")
                cpu_s["duckdb"].append(time.process_time() - before)
            for name, cluster in clusters.items():
                shutil.rmtree(output, ignore_errors=True)
                flags = ["--output", output, "--report", report, "--time-limit", JOB_LIMIT, *options.run_option]
                cpu_s[name].append(cluster.timed("run", sql, f"--table=scans={table}", *flags)[0].cpu_seconds)
                notes[name] = describe_bytes(json.loads(report.read_text()))
                if not agree(database, f"'{output}/*.parquet'", expected):
                    wrong.add(name)
    for name, runs in cpu_s.items():
        median = statistics.median(runs)
        times = f"{median:6.2f} CPU s [{max(runs):6.2f}] {median / statistics.median(cpu_s['duckdb']):5.2f} of DuckDB"
        print(f"{shape:9}{name:16}{times}  {notes[name]}{'  WRONG ANSWER' * (name in wrong)}", flush=True)
    return not wrong


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("binaries", nargs="+", type=timing.binary, metavar="[NAME=]PATH")
    add("--folder", type=lambda path: Path(path).resolve(), required=True, help="to keep the generated rows in")
    add("--only", nargs="+", choices=SHAPES, default=SHAPES, metavar="SHAPE", help=", ".join(SHAPES))
    add("--rows", type=int, default=30_000_000, help="of each shape (%(default)s)")
    add("--seed", type=int, default=1)
    add("--table", type=lambda path: Path(path).resolve(), help="other Parquet files to use as `scans`")
    add("--sql", help="another query of `scans`")
    add("--workers", type=int, default=4)
    add("--cores", type=int, default=1, help="of each worker (%(default)s)")
    add("--memory", default="64MiB", help="the cap of each worker (%(default)s)")
    add("--repeats", type=int, default=3)
    add("--duckdb-repeats", type=int, default=3, choices=range(1, 11), metavar="N", help="fewer runs for DuckDB")
    add("--run-option", action="append", default=[], metavar="WORD", help="for `tidewater run`")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    size = ["--workers", options.workers, "--memory", options.memory, "--cores", options.cores]
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="shapes-", dir=options.folder)))
        clusters = {}
        for number, binary in enumerate(options.binaries):
            name = f"{binary.name} {number}" if binary.name in clusters else binary.name
            clusters[name] = stack.enter_context(TimedCluster(binary.path, scratch / f"cluster-{number}", *size))
        verdicts = [time_shape(options, clusters, scratch, it) for it in (["plain"] if options.table else options.only)]
    return not all(verdicts)


if __name__ == "__main__":
    sys.exit(main())
