"""Random joins, windows and sorts of skewed tables that are larger than the tasks' memory, compared with DuckDB.

Some cases kill a worker while their job runs. Arguments: the binary, a scratch folder, the first seed and the count.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import duckdb
from launcher import LocalCluster

SEEDS_PER_TABLE = 15
WORKERS = 5
MEMORY_MIB = 64
TIMEOUT_S = 300
# A run of this many cases proves little unless each of these has happened.
FULL_RUN = 30
EVENTS = ["lost a worker", "redid a task", "spilled", "split a task"]


def write_tables(database: duckdb.DuckDBPyConnection, folder: Path, random: Random) -> None:
    """In `a`, the key 7 has about 30% of the rows: all over the table, or in one stretch that a sample can miss."""
    rows = random.choice([300_000, 900_000])
    hot = random.choice(["hash(i, 1) % 10 < 3", f"i BETWEEN {rows // 2} AND {rows * 8 // 10}"])
    for name, count, is_hot in [("a", rows, hot), ("b", rows // 3, f"i < {random.choice([0, 1, 2])}")]:
        salt = random.randrange(1000)
        key = f"CASE WHEN {is_hot} THEN 7 WHEN hash(i, 2) % 12 > 0 THEN 8 + hash(i, {salt}) % {rows // 3} END::BIGINT"
        columns = f"""i AS id, k, 'key ' || k AS name, (hash(i, 3) % 3)::INT AS g,
            CASE WHEN hash(i, 4) % 20 > 0 THEN hash(i, {salt}, 5) % {random.choice([50, 100_000])} END::INT AS t,
            CASE WHEN hash(i, 6) % 4 > 0 THEN (hash(i, 7) % 2001)::INT - 1000 END AS v,
            CASE WHEN hash(i, 8) % 9 > 0 THEN left(md5(i::VARCHAR), (hash(i, 9) % 33)::INT) END AS s"""
        query = f"SELECT {columns} FROM (SELECT i, {key} AS k FROM range({count}) r(i))"
        database.execute(f"COPY ({query}) TO '{folder / name}.parquet' (ROW_GROUP_SIZE 16384)")
        database.execute(f"CREATE TABLE {name} AS FROM '{folder / name}.parquet'")


def random_join(random: Random) -> str:
    left, right = random.sample(["a", random.choice(["b", "b", "(SELECT * FROM b WHERE id % 40 < 2)"])], 2)
    on = random.choice(["l.k = r.k", "l.name = r.name", "l.k = r.k AND l.v % 2 IS NOT DISTINCT FROM r.v % 2"])
    on += random.choice(["", "", " AND l.v < r.v"])
    matches = f"FROM {right} r WHERE {on}"
    kind = random.choice(["INNER", "LEFT", "LEFT", "FULL", "FULL", "EXISTS", "NOT EXISTS", "MARK", "IN", "NOT IN"])
    return {
        "EXISTS": f"SELECT l.id, l.s FROM {left} l WHERE EXISTS (SELECT 1 {matches})",
        "NOT EXISTS": f"SELECT l.id, l.s FROM {left} l WHERE NOT EXISTS (SELECT 1 {matches})",
        "MARK": f"SELECT l.id, l.s, EXISTS (SELECT 1 {matches}) AS m FROM {left} l",
        "IN": f"SELECT l.id, l.s, l.v % 3 IN (SELECT r.t % 3 {matches}) AS m FROM {left} l",
        "NOT IN": f"SELECT l.id, l.k NOT IN (SELECT k FROM {right} WHERE g = 1 AND k > 0 OR id = 5) AS m FROM {left} l",
    }.get(kind, f"SELECT l.id, l.s, r.id AS rid, r.s AS rs FROM {left} l {kind} JOIN {right} r ON {on}")


def random_call(random: Random, partition: str, order: str) -> str:
    """A call that tells peers apart gets an order without ties, because DuckDB would break them in its own way."""
    aggregate = random.choice(["sum(v)", "avg(v)", "sum(v / 4)", "count(*)", "count(s)", "min(s)", "max(v)"])
    aggregate += random.choice(["", "", " FILTER (WHERE g = 1)"])
    nulls = random.choice(["", " IGNORE NULLS"])
    start = random.choice(["UNBOUNDED PRECEDING", "UNBOUNDED PRECEDING", "3 PRECEDING", "CURRENT ROW"])
    end = random.choice(["CURRENT ROW", "CURRENT ROW", "2 FOLLOWING", "UNBOUNDED FOLLOWING"])
    by_row = [aggregate, aggregate, f"first_value(s{nulls})", f"last_value(v{nulls})", f"nth_value(s, 2{nulls})"]
    by_place = ["row_number()", "ntile(7)", f"lag(s{nulls})", f"lead(v, 2, -1{nulls})"]
    return random.choice([
        f"{aggregate} OVER ({partition})",
        f"{aggregate} OVER ({partition} {order} {random.choice(['RANGE', 'GROUPS'])} BETWEEN {start} AND {end})",
        f"{random.choice(['rank', 'dense_rank', 'percent_rank', 'cume_dist'])}() OVER ({partition} {order})",
        f"{random.choice(by_row)} OVER ({partition} {order}, id ROWS BETWEEN {start} AND {end})",
        f"{random.choice(by_place)} OVER ({partition} {order}, id)",
        f"{random.choice(['median(v)', 'count(DISTINCT v % 5)'])} OVER ({partition} {order}, id ROWS 9 PRECEDING)",
    ])


def random_query(random: Random) -> str:
    partition = random.choice(["PARTITION BY k", "PARTITION BY name", "PARTITION BY k, g", "PARTITION BY g", ""])
    order = f"ORDER BY t {random.choice(['ASC', 'DESC'])} NULLS {random.choice(['FIRST', 'LAST'])}"
    calls = ", ".join(f"{random_call(random, partition, order)} AS w{at}" for at in range(random.randint(1, 2)))
    ranked = random.choice([f"row_number() OVER ({partition} {order}, id)", f"rank() OVER ({partition} {order})"])
    return random.choice([
        *[random_join(random)] * 6,
        *[f"SELECT id, {calls} FROM a"] * 6,
        f"SELECT id, {calls} FROM (SELECT a.* FROM a ANTI JOIN b ON a.k = b.k AND a.v < b.v)",
        f"SELECT id, s FROM a QUALIFY {ranked} <= {random.choice([1, 3])}",
        "SELECT DISTINCT ON (name, g) id, s FROM a ORDER BY name, g, t DESC NULLS LAST, id",
        f"SELECT id, s FROM a {order}, id LIMIT {random.choice([10, 200_000])} OFFSET {random.choice([0, 5000])}",
    ])


def reference_sql(sql: str) -> str:
    """DuckDB rounds an average twice. These sums and counts are exact as doubles, so their quotient is rounded once."""
    return re.sub(r"avg\(v\)(.*? OVER \(.*?\))", r"sum(v)\1 / count(v)\1", sql)


class Fixture(LocalCluster):
    def __init__(self, binary: str, folder: Path, seed: int) -> None:
        super().__init__(binary, folder / "cluster", "--workers", WORKERS, "--memory", f"{MEMORY_MIB}MiB", timeout_s=TIMEOUT_S)
        self.folder = folder
        self.database = duckdb.connect(config={"threads": 2})
        self.database.execute("SET enable_progress_bar = false")
        self.tally: Counter[str] = Counter()
        write_tables(self.database, folder, Random(f"tables {seed}"))

    def await_progress(self, client: subprocess.Popen[str], share: float) -> None:
        while client.poll() is None:
            if any(job["state"] == "running" and job["progress"] > share for job in self.ask("job", "list")):
                return
            time.sleep(0.01)

    def mismatch(self, sql: str, flags: list[str], random: Random) -> str | None:
        output, report = self.folder / "output", self.folder / "report.json"
        shutil.rmtree(output, ignore_errors=True)
        self.up()
        victim = random.choice(self.workers())
        tables = [f"--table={name}={self.folder / name}.parquet" for name in "ab"]
        command = self.command("run", sql, *tables, "--output", output, "--report", report, *flags)
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as job:
            if random.random() < 0.25:
                self.await_progress(job, random.uniform(0, 0.5))
                os.kill(victim["pid"], signal.SIGKILL)
            try:
                errors = job.communicate(timeout=TIMEOUT_S)[1]
            finally:
                job.kill()
        if job.returncode != 0:
            return f"exit code {job.returncode}: {errors[-600:]}"
        measured = json.loads(report.read_text())
        self.tally["lost a worker"] += bool(measured["redone"]["lost_workers"] or measured["taken_over_at_s"])
        self.tally["redid a task"] += any(stage["redone"] for stage in measured["stages"])
        self.tally["spilled"] += any(worker["spilled_bytes"] for worker in measured["workers"])
        self.tally["split a task"] += any(stage.get("split") for stage in measured["stages"])
        if (peak := max(worker["peak_rss_bytes"] for worker in measured["workers"])) > MEMORY_MIB << 20:
            return f"a worker held {peak} bytes"
        self.database.execute(f"CREATE OR REPLACE TABLE expected AS {reference_sql(sql)}")
        columns = ", ".join(name for name, *_ in self.database.execute("DESCRIBE expected").fetchall())
        sides = [f"SELECT {columns} FROM expected", f"SELECT {columns} FROM '{output}/*.parquet'"]
        missing, extra = (self.database.execute(f"{x} EXCEPT ALL {y} LIMIT 3").fetchall() for x, y in [sides, sides[::-1]])
        return f"missing {missing}, extra {extra}" if missing or extra else None


def run_cases(binary: str, scratch: str, seeds: list[int]) -> Counter[str]:
    choices = {
        "--task-memory": ["2MiB", "2MiB", "6MiB", ""],
        "--split-size": ["512KiB", ""],
        "--levels": ["2", "", "", ""],
        "--merge-on-reducers": ["true", "", "", ""],
    }
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        fixture = Fixture(binary, Path(folder), seeds[0] // SEEDS_PER_TABLE)
        try:
            for seed in seeds:
                random = Random(f"case {seed}")
                sql = random_query(random)
                flags = [f"{flag}={value}" for flag, values in choices.items() if (value := random.choice(values))]
                mismatch = fixture.mismatch(sql, flags, random)
                fixture.tally["failed" if mismatch else "passed"] += 1
                if mismatch:
                    print(f"\nTIDEWATER_SEED={seed}: {mismatch}\n  {sql}\n  {' '.join(flags)}", flush=True)
        finally:
            fixture.down()
    return fixture.tally


def main(binary: str, scratch: str, first: str, count: str) -> bool:
    batches: dict[int, list[int]] = {}
    for seed in range(int(first), int(first) + int(count)):
        batches.setdefault(seed // SEEDS_PER_TABLE, []).append(seed)
    with ThreadPoolExecutor(2) as pool:
        tally = sum(pool.map(lambda seeds: run_cases(binary, scratch, seeds), batches.values()), Counter[str]())
    print(", ".join(f"{number} {what}" for what, number in tally.items()))
    if missing := [event for event in EVENTS if not tally[event] and int(count) >= FULL_RUN]:
        print(f"No case {' or '.join(missing)}.")
    return tally["passed"] != int(count) or bool(missing)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
