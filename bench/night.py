#!/usr/bin/env python3
"""Commands for timing a night on many machines. Run each on the machine that it concerns.

Nothing here reaches another machine, except through Tidewater's own client, and only Python's standard library is
needed. Each command prints one line of JSON. Times of day are Unix seconds.

    on every machine   night.py start DATA --listen 10.0.0.7:7440 --peers A,B,C
                       night.py pin DATA
    on a client        night.py found --cluster A,B,C          (once, and not with releases before 0.3)
                       night.py wait --cluster A,B,C --workers 800
                       night.py table --cluster A,B,C --rows 38400000000
                       night.py run clean --cluster A,B,C
                       night.py victims --cluster A,B,C --count 8
    on every machine   night.py lose DATA --among VICTIMS --at T+24 &
    on a client        night.py run bad --cluster A,B,C --at T
                       night.py check clean bad --cluster A,B,C --rows 38400000000
    on every machine   night.py revive DATA
    on a client        night.py table --name small --cluster A,B,C --rows 100000
                       night.py small beside --cluster A,B,C --rate 5

Every command passes its environment on. Export one of these on every machine:

    TIDEWATER_CREDENTIALS=DIR   with a copy of the folder from `tidewater credentials new`, to encrypt
    TIDEWATER_OPEN=true         to run without encryption

The script uses only flags that old versions of Tidewater accept too, so that it can time them.
"""

import argparse
import contextlib
import ctypes
import json
import mmap
import os
import random
import select
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import machine

BUILT = Path(__file__).resolve().parent.parent / "target/release/tidewater"
SMALL_SQL = "SELECT depot, count(*), sum(charge) FROM small GROUP BY depot"


def tidewater(args, *words):
    """Returns the command's output. If the command fails, this script exits with the same code."""
    command, environment = list(map(str, [args.binary, *words])), os.environ | {"TIDEWATER_CLUSTER": args.cluster}
    done = subprocess.run(command, env=environment, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        print(done.stderr[-2000:], file=sys.stderr)
        sys.exit(done.returncode)
    return done.stdout.strip()


def sleep_until(moment):
    """Sleeps, and returns how many seconds late it woke."""
    time.sleep(max(0, (moment or 0) - time.time()))
    return round(time.time() - moment, 3) if moment else 0


# ---- On a worker's machine. Its records are kept next to its data folder, because a loss removes that folder.


def beside(args, suffix):
    return args.data.with_name(f"{args.data.name}.{suffix}")


def recorded(args, kind="worker"):
    """Reads a process's record, whose pid is None if it has ended. Pids are reused, so start times are compared."""
    path = beside(args, kind)
    record = json.loads(path.read_text()) if path.exists() else {"pid": None}
    is_running = record["pid"] and machine.started_at(record["pid"]) == record["started"]
    return record if is_running else record | {"pid": None}


def record(args, kind, pid, **more):
    beside(args, kind).write_text(json.dumps({"pid": pid, "started": machine.started_at(pid), **more}))


def end(args, kind):
    if pid := recorded(args, kind)["pid"]:
        handle = os.pidfd_open(pid)
        machine.signal_process_tree(pid, signal.SIGKILL)
        select.select([handle], [], [], 60)  # Its port is free only once its last thread has gone.


def launch(args, command, listen):
    with beside(args, "log").open("a") as log:
        worker = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
    record(args, "worker", worker.pid, command=command, listen=listen)
    return {"pid": worker.pid, "at": round(time.time(), 2)}


def start(args):
    """Start a worker, with its log in DATA.log. Further options go to `tidewater node`."""
    if recorded(args)["pid"]:
        sys.exit(f"a worker is already running in {args.data}")
    args.data.parent.mkdir(parents=True, exist_ok=True)
    words = ["--data", args.data, "--listen", args.listen, "--peers", args.peers, "--memory", args.memory]
    sleep_until(args.at)
    return launch(args, list(map(str, [args.binary, "node", *words, *args.further])), args.listen)


def lose(args):
    """Go silent and lose the disk, like a dead machine, which sends no TCP resets."""
    worker = recorded(args)
    if not worker["pid"] or (args.among is not None and worker["listen"] not in args.among.split(",")):
        return None
    late = sleep_until(args.at)
    machine.signal_process_tree(worker["pid"], signal.SIGSTOP)
    shutil.rmtree(args.data, ignore_errors=True)
    return {"lost": worker["listen"], "late_s": late}


def revive(args):
    """Restart a worker that was lost or has ended. A healthy worker is left alone."""
    worker = recorded(args)
    if "command" not in worker or (worker["pid"] and args.data.exists()):
        return None
    end(args, "worker")
    return launch(args, worker["command"], worker["listen"])


def stop(args):
    """Kill the worker, and release pinned memory. The data stays."""
    end(args, "worker")
    end(args, "pin")


def usage(args):
    """Print the peak memory and CPU time of the worker and its tasks. Tasks are sampled for --sample-s."""
    pid = recorded(args)["pid"] or sys.exit(f"no worker is running in {args.data}")
    with machine.MemorySampler([pid]) as sampled:
        time.sleep(args.sample_s)
    peak_mib = max(machine.peak_mib(pid), sampled.peak_mib)
    return {"peak_mib": round(peak_mib, 1), "cpu_seconds": machine.cpu_seconds(pid)}


def pin(args):
    """Lock the machine's spare memory until `stop`, so that it cannot serve as a cache."""
    end(args, "pin")
    fields = dict(line.split(":") for line in Path("/proc/meminfo").read_text().splitlines())
    mib = max(1, (int(fields["MemAvailable"].split()[0]) >> 10) - args.leave_mib)
    heard, tell = os.pipe()
    if (pid := os.fork()) == 0:
        os.setsid()
        os.closerange(0, 3)
        with contextlib.suppress(OSError):
            Path("/proc/self/oom_score_adj").write_text("1000")  # The kernel must kill this before the worker.
        held = mmap.mmap(-1, mib << 20, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE)
        refused = ctypes.CDLL(None).mlock(ctypes.byref(ctypes.c_char.from_buffer(held)), ctypes.c_size_t(len(held)))
        os.write(tell, b"n" if refused else b"y")
        while True:
            signal.pause()
    os.close(tell)
    answer = os.read(heard, 1) or sys.exit(f"{mib} MiB could not be had")
    args.data.parent.mkdir(parents=True, exist_ok=True)
    record(args, "pin", pid)
    return {"pinned_mib": mib, "locked": answer == b"y"}


# ---- On a client's machine


def workers_up(args):
    workers = json.loads(tidewater(args, "cluster", "status", "--json", "--leader-timeout", "120s"))["workers"]
    return [worker for worker in workers if worker["state"] == "up"]


def found(args):
    """Found the cluster, once these workers have started. The others join by themselves."""
    return {"cluster_id": json.loads(tidewater(args, "cluster", "init", "--json", "--leader-timeout", "300s"))["cluster_id"]}


def wait(args):
    """Wait until enough workers are up, and every table has three replicas. A death takes 3 s to be declared."""
    since, give_up = args.since or time.time(), time.time() + args.limit_s

    def until(is_done, what):
        while not is_done():
            if time.time() > give_up:
                sys.exit(f"after {args.limit_s} s, {what} were still missing; {len(workers_up(args))} workers are up")
            time.sleep(0.25)
        return round(time.time() - since, 2)

    def has_copies():
        return all(table["copies"] >= 3 for table in json.loads(tidewater(args, "table", "list", "--json")))

    ready = until(lambda: len(workers_up(args)) >= args.workers, "workers")
    return {"ready_s": ready, "repaired_s": until(has_copies, "copies")}


def dataset_arguments(args):
    return ["--rows", args.rows, "--seed", args.seed, "--rows-per-file", args.rows_per_file]


def table(args):
    """Generate the table of scans on the workers."""
    started = time.monotonic()
    tidewater(args, "scans", "save", args.name, *dataset_arguments(args), *args.further)
    seconds = round(time.monotonic() - started, 2)
    tables = json.loads(tidewater(args, "table", "list", "--json"))
    return next(made for made in tables if made["name"] == args.name) | {"seconds": seconds}


def victims(args):
    """Choose workers to lose, at random. Prints their addresses, for `lose --among`."""
    workers = sorted(workers_up(args), key=lambda worker: worker["address"])
    random.Random(args.seed).shuffle(workers)
    workers.sort(key=lambda worker: worker["leader"] != args.leader)
    print(",".join(worker["address"] for worker in workers[: args.count]))


def run(args):
    """Run the rollup and save it as NAME. Further options go to `tidewater run`."""
    sql = tidewater(args, "scans", "sql")
    with tempfile.TemporaryDirectory() as scratch:
        path = args.report or Path(scratch) / "report.json"
        late = sleep_until(args.at)
        started = time.monotonic()
        tidewater(args, "run", "--save", args.name, "--report", path, *args.further, "--", sql)
        seconds = time.monotonic() - started
        report = json.loads(path.read_text())
    workers = workers_up(args)
    received = [worker["received_bytes"] for worker in report["workers"]] or [0]
    shuffle, redone, median = report["shuffle"], report["redone"], statistics.median(received)
    return {
        "name": args.name,
        "seconds": round(seconds, 2),
        "job_seconds": round(report["seconds"], 2),
        "late_s": late,
        "stages": {it["name"]: [round(it["started_s"], 2), round(it["ended_s"], 2)] for it in report["stages"]},
        **{key: shuffle[key] for key in ["levels", "fan_in", "connections"]},
        "shuffled_mib": shuffle["bytes"] >> 20,
        "median_transfer_kib": shuffle["median_transfer_bytes"] >> 10,
        "busiest_to_median": round(max(received) / median, 2) if median else None,
        "read_again_percent": round(100 * redone["input_bytes"] / report["input"]["bytes"], 2),
        "speculative_attempts": redone.get("speculative_attempts", redone.get("backup_attempts")),
        "lost": len(redone["lost_workers"]),
        "excluded": len(report.get("excluded_workers", [])),
        "workers_up": len(workers),
        "peak_mib": round(max(worker["peak_rss_bytes"] for worker in workers) / 2**20, 1),
        "leader_peak_mib": next((round(w["peak_rss_bytes"] / 2**20, 1) for w in workers if w["leader"]), None),
    }


def small(args):
    """Run the rollup as `run` does, while small jobs on the table `small` arrive at a steady rate."""

    def answer():
        return sorted(tidewater(args, "run", "--format", "csv", "--", SMALL_SQL).splitlines())

    def seconds_from(due):
        """Times a job from when it was due, so that a delayed job also counts against those behind it."""
        if answer() != expected:
            sys.exit("a small job gave another answer than it does alone")
        return time.time() - due

    expected = answer()
    alone = [seconds_from(time.time()) for _ in range(10)]
    with ThreadPoolExecutor(max_workers=128) as pool:
        due, jobs = args.at or time.time(), []
        rollup = pool.submit(run, args)
        sleep_until(due)
        while not rollup.done():
            jobs.append(pool.submit(seconds_from, due))
            due += 1 / args.rate
            sleep_until(due)
    waits = sorted(job.result() for job in jobs) or [0]
    figures = {"alone": statistics.median(alone), "median": statistics.median(waits)}
    figures |= {"slowest_percent": waits[len(waits) * 99 // 100], "slowest": waits[-1]}
    return rollup.result() | {"small_jobs": len(jobs), "small_s": {k: round(v, 3) for k, v in figures.items()}}


def check(args):
    """Compare saved rollups with the reference, which is computed here unless it is given."""
    expected = args.expected or tidewater(args, "scans", "expect", *dataset_arguments(args))
    wrong = {name: found for name in args.names if (found := tidewater(args, "scans", "digest", name)) != expected}
    print(json.dumps({"exact": not wrong, "expected": expected, "wrong": wrong}))
    sys.exit(bool(wrong))


def parser():
    whole = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = whole.add_subparsers(required=True)

    def add_command(action, *places, **options):
        """Each option is given as its default, or as its type if it has none. A type in a list is required."""
        sub = commands.add_parser(action.__name__, help=action.__doc__, description=action.__doc__, allow_abbrev=False)
        sub.set_defaults(action=action)
        for place in places:
            sub.add_argument(place, type=Path if place == "data" else str, nargs="+" if place == "names" else None)
        for name, given in {"binary": os.environ.get("TIDEWATER", str(BUILT)), **options}.items():
            if given is False:
                how = {"action": "store_true"}
            elif isinstance(given, list):
                how = {"type": given[0], "required": True}
            else:
                how = {"type": given} if isinstance(given, type) else {"type": type(given), "default": given}
            sub.add_argument("--" + name.replace("_", "-"), **how)

    night = {"rows": [int], "seed": 1, "rows_per_file": 2_000_000}
    add_command(start, "data", listen=[str], peers=[str], memory="64MiB", at=float)
    add_command(pin, "data", leave_mib=256)
    add_command(lose, "data", at=float, among=str)
    add_command(usage, "data", sample_s=0.0)
    for action in [revive, stop]:
        add_command(action, "data")
    add_command(found, cluster=[str])
    add_command(wait, cluster=[str], workers=[int], since=float, limit_s=300)
    add_command(table, cluster=[str], name="scans", **night)
    add_command(victims, cluster=[str], count=[int], seed=1, leader=False)
    add_command(run, "name", cluster=[str], at=float, report=Path)
    add_command(small, "name", cluster=[str], at=float, report=Path, rate=5.0)
    add_command(check, "names", cluster=[str], expected=str, **night)
    return whole


def main():
    whole = parser()
    args, further = whole.parse_known_args()
    if further and args.action not in [start, table, run, small]:
        whole.error(f"unrecognized arguments: {' '.join(further)}")
    args.further = further
    if "data" in args:
        args.data = args.data.absolute()
    if (result := args.action(args)) is not None:
        print(json.dumps(result))


if __name__ == "__main__":
    main()
