#!/usr/bin/env python3
"""Runs the rollup on thousands of worker processes on this machine, and loses some of them halfway through.

It prints one line of JSON, and exits with 1 unless the answer is exact, no live worker was declared dead, no worker
exceeded its memory cap, and the leader used under half a core. The members get cores of their own, as they would have
machines of their own. The default size needs about 40 GB of memory, 20,000 threads and 10 GB under --folder.
"""

import argparse
import json
import math
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any

import machine

BUILT = Path(__file__).resolve().parent.parent / "target/release/tidewater"
MAX_LEADER_CORES = 0.5
FILES_PER_WORKER = 2
IDLE_S = 5
POLL_S = 0.25

Worker = dict[str, Any]


class Fleet(machine.LocalCluster):
    def declared_dead(self, members: int) -> set[str]:
        logs = "".join((self.path / f"logs/{number + 1}.log").read_text() for number in range(members))
        return set(re.findall(r"declared dead worker=(\w+)", logs))


class CoreMeter:
    """Measures how many cores a worker has used on average since the meter was made."""

    def __init__(self, worker: Worker) -> None:
        self.pid, self.started = worker["pid"], time.monotonic()
        self.before = machine.cpu_seconds(self.pid)

    def read(self) -> float:
        return round((machine.cpu_seconds(self.pid) - self.before) / (time.monotonic() - self.started), 3)


def separate_members(workers: list[Worker]) -> None:
    """Gives the members and this script an eighth of the cores, and the elastic workers the rest."""
    cores = sorted(os.sched_getaffinity(0))
    reserved = max(2, len(cores) // 8)
    for worker in workers:
        own = cores[:reserved] if worker["role"] == "member" else cores[reserved:] or cores
        for pid in machine.process_tree(worker["pid"]):
            with suppress(FileNotFoundError, ProcessLookupError):
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), own)
    os.sched_setaffinity(0, cores[:reserved])


def roll_up(fleet: Fleet, sql: str, scans: Path, victims: list[Worker]) -> dict[str, Any]:
    """Returns the job's report. A victim is paused and loses its folder, because a dead machine sends no resets."""
    # The planner would leave most workers without a task for so small an input.
    split_bytes = max(file.stat().st_size for file in machine.parquet_files(scans))
    job = fleet.call("run", sql, "--table", f"scans={scans}", "--split-size", split_bytes, "--save", "totals", "--detach")
    while True:
        [summary] = json.loads(fleet.call("job", "list", "--json"))
        if summary["state"] in ("succeeded", "failed"):
            return json.loads(fleet.call("job", "show", job, "--json")) | {"ended_before_loss": bool(victims)}
        if summary["progress"] >= 0.5:
            for victim in victims:
                machine.signal_process_tree(victim["pid"], signal.SIGSTOP)
                shutil.rmtree(victim["data_dir"], ignore_errors=True)
            victims = []
        time.sleep(POLL_S)


def measure(args: argparse.Namespace, fleet: Fleet, scans: Path) -> dict[str, Any]:
    def offline(*words: object) -> str:
        return subprocess.check_output([args.binary, "scans", *map(str, words)], text=True).strip()

    rows = args.workers * args.rows_per_worker
    offline("write", scans, "--rows", rows, "--rows-per-file", args.rows_per_worker // FILES_PER_WORKER)
    expected = offline("expect", "--rows", rows)
    fleet.up()
    before = fleet.ask("cluster", "status")
    separate_members(before["workers"])
    [leader] = [worker for worker in before["workers"] if worker["leader"]]
    others = [worker for worker in before["workers"] if not worker["leader"]]
    victims = random.Random(args.seed).sample(others, math.ceil(args.workers * args.lost_percent / 100))

    meter = CoreMeter(leader)
    time.sleep(IDLE_S)
    idle_cores = meter.read()
    meter = CoreMeter(leader)
    report = roll_up(fleet, offline("sql"), scans, victims)
    busy_cores = meter.read()
    after = fleet.ask("cluster", "status")
    return {
        "workers": args.workers,
        "members": args.members,
        "rows": rows,
        "lost": 0 if report["ended_before_loss"] else len(victims),
        "seconds": round(report["seconds"], 1),
        "tasks": {stage["name"]: stage["tasks"] for stage in report["stages"]},
        "error": report.get("error"),
        "exact": report["state"] == "succeeded" and fleet.call("scans", "digest", "totals") == expected,
        "false_deaths": len(fleet.declared_dead(args.members) - {victim["id"] for victim in victims}),
        "elections": after["term"] - before["term"],
        "leader_idle_cores": idle_cores,
        "leader_busy_cores": busy_cores,
        "leader_peak_mib": round(machine.peak_mib(leader["pid"])),
        "over_cap": sum(it.get("peak_rss_bytes", 0) > it.get("memory_bytes", 0) for it in after["workers"]),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--binary", type=Path, default=BUILT, help="the program")
    parser.add_argument("--folder", type=Path, default=Path(tempfile.gettempdir()), help="where to write")
    parser.add_argument("--workers", type=int, default=2000, help="the number of processes")
    parser.add_argument("--members", type=int, default=5, help="how many of them are not elastic")
    parser.add_argument("--memory", default="64MiB", help="each worker's cap")
    parser.add_argument("--rows-per-worker", type=int, default=100_000, help="the size of the input")
    parser.add_argument("--lost-percent", type=float, default=1, help="the share of the workers that is lost")
    parser.add_argument("--seed", type=int, default=1, help="chooses those workers")
    parser.add_argument("--keep", action="store_true", help="keep the folder, with the workers' logs")
    args = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="fleet-", dir=args.folder)).resolve()
    size = "--workers", args.workers, "--elastic", args.workers - args.members, "--memory", args.memory
    fleet = Fleet(args.binary, folder / "cluster", *size)
    try:
        result = measure(args, fleet, folder / "scans")
    finally:
        fleet.down()
        if not args.keep:
            shutil.rmtree(folder, ignore_errors=True)
    print(json.dumps(result))
    has_faults = result["false_deaths"] or result["elections"] or result["over_cap"]
    has_run = result["exact"] and (result["lost"] or not args.lost_percent)
    sys.exit(0 if has_run and not has_faults and result["leader_busy_cores"] < MAX_LEADER_CORES else 1)


if __name__ == "__main__":
    main()
