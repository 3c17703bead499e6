"""Injects faults into one mechanism of real workers, and checks the results. Exits with 1 if a promise is broken."""

import argparse
import itertools
import os
import random
import sys
import time
from pathlib import Path

import jobs
import tables
import workers
import writes
from cluster import History

ON_JOBS = [jobs.splits, jobs.evictions, jobs.crowding, jobs.outliers, jobs.pipelines, workers.overload, workers.unsuitable]
ON_TABLES = [tables.restarts, tables.recover, tables.rebalancing, tables.supervisor, writes.commits]
SCENARIOS = {scenario.__name__: scenario for scenario in ON_JOBS + ON_TABLES}
PRIVATE_MOUNTS = "TIDEWATER_AUDIT_HAS_PRIVATE_MOUNTS"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("folder", type=lambda it: Path(it).resolve(), help="a new folder, for the history and the logs")
    parser.add_argument("--program", type=os.path.abspath, default="target/release/tidewater")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=int, default=300)
    parser.add_argument("--memory-mib", type=int, default=64)
    parser.add_argument("--cores", type=int, default=1)
    options = parser.parse_args()
    if PRIVATE_MOUNTS not in os.environ:
        os.execvpe("unshare", ["unshare", "--mount", sys.executable, *sys.argv], {**os.environ, PRIVATE_MOUNTS: "1"})
    options.folder.mkdir()
    history = History(options.folder)
    deadline = time.monotonic() + options.seconds
    rounds = itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count())
    SCENARIOS[options.scenario](options, history, random.Random(options.seed), rounds)
    return history.print_summary()


if __name__ == "__main__":
    sys.exit(main())
