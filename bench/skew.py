"""Runs joins and windows with one key of 30% on workers of 64 MiB, loses one worker, and checks answers and balance.

    python bench/skew.py target/release/tidewater --rows 80000000 --folder /data/skew

A row takes about 80 bytes in memory, so the default is 20 times the memory of the five workers. The exit code is 1 if
an answer differs from DuckDB's.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import duckdb

from cluster import Cluster, Loss

WORKERS = 5
MEMORY_MIB = 64
JOINED = "SELECT count(*), sum(amount + weight), sum(length(note) + weight) FROM facts {} JOIN keys USING (key)"
QUERIES = {
    "left join": JOINED.format("LEFT"),
    "full join": JOINED.format("FULL"),
    "hot build side": """SELECT count(*), sum(length(a.note)), sum(length(b.note) + b.amount)
        FROM facts a FULL JOIN facts b ON a.key = b.moment""",
    "dense_rank": "SELECT sum(place) FROM (SELECT dense_rank() OVER (ORDER BY moment) AS place FROM facts)",
    "window": """SELECT sum(total), sum(place), sum(length(note) + step) FROM (
        SELECT note, sum(amount) OVER w AS total, rank() OVER w AS place, moment - lag(moment) OVER w AS step
        FROM facts WINDOW w AS (PARTITION BY key ORDER BY moment))""",
}


def generate(database: duckdb.DuckDBPyConnection, folder: Path, rows: int) -> list[str]:
    """Returns the flags that name the tables."""
    key = f"CASE WHEN hash(i, 1) % 10 < 3 THEN 0 ELSE hash(i, 2) % {rows // 8} END::BIGINT * 1000003"
    tables = {
        "facts": f"""SELECT {key} AS key, (hash(i, 3) >> 24)::BIGINT AS moment, i % 1000 AS amount,
            repeat('x', 48) || i % 9973 AS note FROM range({rows}) r(i)""",
        "keys": f"SELECT i * 1000003 AS key, i % 77 AS weight FROM range({rows // 8}) r(i)",
    }
    for name, query in tables.items():
        database.execute(f"COPY ({query}) TO '{folder / name}.parquet'")
        database.execute(f"CREATE VIEW {name} AS FROM '{folder / name}.parquet'")
    return [f"--table={name}={folder / name}.parquet" for name in tables]


def run(binary: Path, folder: Path, words: list[str], lose_after_s: float | None) -> tuple[float, float, list[int]]:
    """Returns the seconds, what the busiest surviving worker received over their mean, and the answer."""
    report = folder / "report.json"
    with tempfile.TemporaryDirectory(dir=folder) as own, Cluster(binary, Path(own), WORKERS, MEMORY_MIB) as cluster:
        victim = cluster.choose_victim(Loss(0, False, 0))
        started = time.monotonic()
        command = cluster.command(*words, "--format=csv", "--report", report)
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as job:
            if lose_after_s:
                time.sleep(lose_after_s)
                cluster.lose(victim)
            output, errors = job.communicate()
        seconds = time.monotonic() - started
    if job.returncode != 0:
        sys.exit(errors)
    workers = json.loads(report.read_text())["workers"]
    received = sorted(worker["received_bytes"] for worker in workers)[bool(lose_after_s) :]
    return seconds, max(received) / statistics.mean(received), list(map(int, output.splitlines()[-1].split(",")))


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=Path)
    parser.add_argument("--rows", type=int, default=80_000_000)
    parser.add_argument("--folder", type=Path, required=True)
    arguments = parser.parse_args()
    is_any_wrong = False
    with tempfile.TemporaryDirectory(dir=arguments.folder.resolve()) as name:
        database = duckdb.connect(config={"temp_directory": name})
        database.execute("SET enable_progress_bar = false")
        tables = generate(database, Path(name), arguments.rows)
        for case, sql in QUERIES.items():
            expected = list(database.execute(sql).fetchall()[0])
            clean = run(arguments.binary, Path(name), ["run", sql, *tables], None)
            lossy = run(arguments.binary, Path(name), ["run", sql, *tables], clean[0] / 2)
            for night, (seconds, busiest, answer) in [("clean", clean), ("one lost", lossy)]:
                outcome = "exact" if answer == expected else "WRONG"
                is_any_wrong |= answer != expected
                print(f"{case}, {night}: {outcome} in {seconds:.1f} s, busiest worker {busiest:.2f}", flush=True)
    return is_any_wrong


if __name__ == "__main__":
    sys.exit(main())
