"""Runs the cases: run.py BINARY SCRATCH FIRST_SEED COUNT [GENERATOR].

A seed gives a query and the planner's settings. Ten seeds in a row share a table and a cluster.
"""

import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from random import Random

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from launcher import LocalCluster

import answers
import queries
import tables

SEEDS_PER_TABLE = 10
TIMEOUT_SECONDS = 180
# A record may take a sixteenth of a task's memory, and one here may hold a value some twenty times.
TASK_MEMORY_FOR_LONGEST_VALUE = {4_096: ["2MiB", "2MiB", "3MiB", "8MiB"], 20_000: ["8MiB"], 66_000: ["22MiB"]}
# Long values are also tried with too little memory. A refusal is then right only if they could exceed a record.
TIGHT_TASK_MEMORY, TIGHT_RECORD_BYTES = "2MiB", (2 << 20) // 16


class Fixture:
    """A table, in files and in DuckDB, and a cluster to query it on."""

    LONGEST_VALUES = [4_096, 4_096, 4_096, 4_096, 20_000, 66_000]

    def __init__(self, binary, folder, number):
        random = Random(f"setting {number}")
        self.folder, self.data = folder, folder / "data"
        self.size = ["--workers", random.choice("1233458"), "--memory", random.choice(["48MiB", "64MiB", "64MiB", "1GiB"])]
        self.cluster = LocalCluster(binary, folder / "cluster", *self.size, timeout_s=TIMEOUT_SECONDS)
        self.tidewater = self.cluster.attempt
        self.is_csv, self.is_stored = random.random() < 0.2, random.random() < 0.2
        self.longest_value = Random(f"length {number}").choice(self.LONGEST_VALUES)
        self.columns = self.random_columns(random)
        self.data.mkdir()
        (tables.write_csv if self.is_csv else tables.write_parquet)(random, self.columns, self.data)
        self.source = f"{self.data}{tables.csv_options(self.columns) if self.is_csv else ''}"
        # DuckDB gets the values themselves, so that a misread file cannot fool both sides. Its
        # optimiser is off because the plainest plan makes the best reference.
        self.database = duckdb.connect(config={"threads": 2})
        self.database.execute("PRAGMA disable_optimizer; PRAGMA disable_progress_bar")
        self.database.from_arrow(tables.to_arrow(self.columns)).create("t")

    def random_columns(self, random):
        return tables.random_table(random, self.is_csv, self.longest_value)

    def __str__(self):
        form = ("CSV" if self.is_csv else "Parquet") + (" in the cluster" if self.is_stored else "")
        return f"{' '.join(self.size)}; {len(self.columns[0].values)} rows of {form}: {', '.join(map(str, self.columns))}"

    def start(self):
        self.cluster.up()
        if self.is_stored:
            outcome = self.tidewater("table", "put", "t", self.source)
            assert outcome.returncode == 0, f"{self}\ntable put: {outcome.stderr}"

    def table_flags(self):
        return [] if self.is_stored else ["--table", f"t={self.source}"]

    def random_query(self, random, generator):
        return generator(random, self.columns).query()

    def random_flags(self, random):
        is_large = sum(file.stat().st_size for file in self.data.iterdir()) > 1 << 20
        choices = {
            "--task-memory": TASK_MEMORY_FOR_LONGEST_VALUE[self.longest_value],
            "--split-size": ["64KiB", "1MiB"] if is_large else ["4KiB", "32KiB"],
            "--levels": "123",
            "--fan-in": "2238",
            "--compress": ["true", "true", "false"],
            # New flags go last, so that each seed keeps its choices for the others.
            "--merge-on-reducers": ["true", "true", "false"],
        }
        return [word for flag, values in choices.items() if random.random() < 0.55 for word in (flag, random.choice(values))]

    def could_outgrow_a_tight_record(self, query):
        """Adds up the longest value of each column, counted as often as a record holds it."""
        def longest(column):
            return max((len(value) for value in column.values if isinstance(value, (str, bytes))), default=0)

        # WHERE adds nothing to a record, and GROUP BY only repeats the outputs.
        carried = re.sub(r" FROM t\b.*?(?= HAVING | ORDER BY |$)", "", query.sql(), flags=re.DOTALL)
        mentions = Counter(re.findall(r"\bc\d+\b", carried))
        return sum(longest(column) * mentions[column.name] for column in self.columns) > TIGHT_RECORD_BYTES

    def tight_mismatch(self, query, flags, tally):
        if self.longest_value <= 4_096 or "--task-memory" not in flags:
            return None
        flags[flags.index("--task-memory") + 1] = TIGHT_TASK_MEMORY
        mismatch = self.mismatch(query, flags, Counter())
        is_refusal = mismatch and "exit code 1" in mismatch and "too large for the memory cap" in mismatch
        if is_refusal and self.could_outgrow_a_tight_record(query):
            tally["were rightly refused in too little memory"] += 1
            return None
        return mismatch

    def mismatch(self, query, flags, tally):
        output, report = self.folder / "output", self.folder / "report.json"
        shutil.rmtree(output, ignore_errors=True)
        outcome = self.tidewater("run", query.sql(), *self.table_flags(), "--output", output, "--report", report, *flags)
        ending = f"exit code {outcome.returncode}: {outcome.stderr[-600:]}"
        try:
            rows = answers.reference(self.database, query)
        except answers.Overflow:
            tally["overflowed, as they must"] += 1
            return None if outcome.returncode == 1 and "overflow" in outcome.stderr else f"no overflow, but {ending}"
        if outcome.returncode != 0:
            return ending
        report = json.loads(report.read_text())
        tally["spilled"] += any(worker["spilled_bytes"] for worker in report["workers"])
        tally["had several levels"] += report["shuffle"]["levels"] > 1
        cap = int(self.size[-1][:-3]) << {"MiB": 20, "GiB": 30}[self.size[-1][-3:]]
        if (peak := max((worker["peak_rss_bytes"] for worker in report["workers"]), default=0)) > cap:
            return f"a worker held {peak} bytes"
        return answers.difference(query, rows, pa.concat_tables(map(pq.read_table, sorted(output.glob("*.parquet")))))


def run_cases(binary, scratch, fixture, generator, seeds):
    tally = Counter()
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        setting = fixture(binary, Path(folder), seeds[0] // SEEDS_PER_TABLE)
        try:
            setting.start()
            for seed in seeds:
                random = Random(f"case {seed}")
                query, flags = setting.random_query(random, generator), setting.random_flags(random)
                try:
                    mismatch = setting.mismatch(query, flags, tally) or setting.tight_mismatch(query, flags, tally)
                except (duckdb.Error, pa.ArrowException, subprocess.TimeoutExpired) as error:
                    mismatch = repr(error)
                tally["failed" if mismatch else "passed"] += 1
                if mismatch:
                    print(f"\nTIDEWATER_SEED={seed}: {mismatch}\n  {query.sql()}\n  {' '.join(flags)} {setting}", flush=True)
        finally:
            setting.cluster.down()
    return tally


def main(binary, scratch, first, count, generator="Generator", fixture=Fixture):
    seeds = range(int(first), int(first) + int(count))
    batches = [list(batch) for _, batch in itertools.groupby(seeds, lambda seed: seed // SEEDS_PER_TABLE)]
    processes = min(max(len(os.sched_getaffinity(0)) // 2, 2), 8)
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        tally = sum(pool.map(partial(run_cases, binary, scratch, fixture, getattr(queries, generator)), batches), Counter())
    print(", ".join(f"{number} {what}" for what, number in tally.items()))
    return tally["passed"] != len(seeds)


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
