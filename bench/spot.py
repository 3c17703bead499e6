#!/usr/bin/env python3
"""Times the rollup from S3 on machines that come and go, with no operator, and checks every answer.

    spot.py FOLDER                     every night, with all the workers on this machine
    spot.py FOLDER spot --seeds 1 2 3 4 5

| Night  | What happens                                                                      | Compared with |
|--------|-----------------------------------------------------------------------------------|---------------|
| alone  | Nothing                                                                           |               |
| shared | Three other statements run too, each a twentieth of the size                      |               |
| spot   | The same, and 30% of the workers vanish in the middle, the leader among them.     | shared        |
|        | Half of them get notice. One more dies later, and 2% are five times as slow       |               |
| notice | 30% of the workers vanish in the middle, after notice                             | alone         |
| mixed  | Nothing, and 60% of the workers are elastic                                       |               |
| mass   | All those elastic workers vanish at three quarters of the time                    | mixed         |
| few    | Nothing, on a quarter of the workers and of the rows                              |               |
| grow   | The other workers join them at a tenth of the time                                | few           |

A worker that vanishes goes silent and loses its disk. A fifth of a night later, an empty one starts at a new address.
The input is made in FOLDER, and served by s3_server.py. Choose --rows so that a clean night lasts at least a minute.
A cgroup holds each worker to --core-share, which needs root. Survivors would otherwise get the cores of the lost.

On several machines, start the same command on all of them, for one night at a time. Nothing but Tidewater's own traffic
passes between them. The first machine is the client. Export TIDEWATER_CREDENTIALS or TIDEWATER_OPEN, as for night.py.

    spot.py FOLDER spot --hosts A,B,C --index 0 --at UNIX_SECONDS --known alone=62 shared=71

An input that is too large for one machine comes from --stores: see s3_shards.py. Those need both of the night's tables.

Each night prints one line of JSON. The exit code is 1 if an answer was wrong or missing, or a memory limit was passed.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import machine
import s3_server
import s3_shards
from spot_workers import Fleet

BUILT = Path(__file__).resolve().parent.parent / "target/release/tidewater"
# Each night's events are timed by another night.
TIMED_BY = {"shared": "alone", "spot": "shared", "notice": "alone", "mass": "mixed", "grow": "few"}
TARGETS = {"spot": 1.5, "notice": 1.3, "mass": 2.2, "grow": 0.6}
NOTICE = 0.1
REPLACEMENT_DELAY = 0.2
OTHER_STATEMENTS_AT = (0.2, 0.5, 0.8)
CLIENT_LIMIT_MIB = 256
POLL_S = 0.05

# When it happens, as a share of the night that times it, what happens, and to which worker.
Event = tuple[float, Callable[[int], None], int]


def schedule(night: str, fleet: Fleet, seed: int) -> list[Event]:
    """Every machine computes the same events, and carries out those of its own workers."""
    draw = random.Random(seed)
    size = fleet.options.workers
    leader = fleet.leader()
    others = draw.sample([worker for worker in range(size) if worker != leader], size - 1)
    lost = round(0.3 * size)
    losses: list[tuple[float, int]] = []
    warned: list[tuple[float, int]] = []
    match night:
        case "spot":
            losses = [(draw.uniform(0.45, 0.55), worker) for worker in [leader, *others[: lost - 1]]]
            warned = draw.sample(losses, lost // 2)
            losses.append((draw.uniform(0.58, 0.65), others[lost - 1]))
            for worker in others[-max(1, round(0.02 * size)) :]:
                fleet.slow_down(worker, 5)
        case "notice":
            warned = losses = [(0.5, worker) for worker in others[:lost]]
        case "mass":
            losses = [(0.75, worker) for worker in sorted(fleet.elastic)]
        case "grow":
            return [(0.1, fleet.start, worker) for worker in range(fleet.size, size)]
    events: list[Event] = [(at - NOTICE, fleet.give_notice, worker) for at, worker in warned]
    for at, worker in losses:
        replacement = size + worker
        if worker in fleet.elastic:
            fleet.elastic.add(replacement)
        back = at + REPLACEMENT_DELAY
        events += [(at, fleet.lose, worker), (back, fleet.free_machine, worker), (back, fleet.start, replacement)]
    return sorted(events, key=lambda event: event[0])


def scans(options: argparse.Namespace, rows: int) -> str:
    """Makes this many scans unless they exist. Their files have the same ETags on every machine."""
    folder = options.folder / "lake" / f"scans-{rows}"
    if not (options.stores or folder.exists()):
        partial = folder.with_suffix(".partial")
        shutil.rmtree(partial, ignore_errors=True)
        partial.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run([options.binary, "scans", "write", partial, "--rows", str(rows)], check=True)
        for file in partial.iterdir():
            os.utime(file, (1, 1))
        partial.rename(folder)
    return f"s3://lake/{folder.name}"


def expected(options: argparse.Namespace, rows: int) -> str:
    """The reference takes minutes for a long night, so it is kept."""
    path = options.folder / f"expected-{rows}"
    if not path.exists():
        path.write_text(subprocess.check_output([options.binary, "scans", "expect", f"--rows={rows}"], text=True))
    return path.read_text()


def rollup(fleet: Fleet, name: str, rows: int, due: float) -> dict[str, Any]:
    """Runs the rollup at that time of day, and saves it under this name."""
    report = fleet.folder / f"{name}.json"
    words = ["run", fleet.call("scans", "sql"), "--table", f"scans={scans(fleet.options, rows)}"]
    command = fleet.command(*words, "--save", name, "--report", report, *fleet.options.run_option)
    time.sleep(max(0, due - time.time()))
    started, client_mib = time.time(), 0
    with subprocess.Popen(command, env=fleet.environment, stderr=subprocess.DEVNULL) as client:
        while client.poll() is None and time.time() < started + fleet.options.limit_s:
            client_mib = max(client_mib, machine.peak_mib(client.pid) or 0)
            time.sleep(POLL_S)
        client.kill()
    measured = {"seconds": round(time.time() - started, 1), "client_mib": round(client_mib), "code": client.returncode}
    return json.loads(report.read_text()) | measured


def run_night(options: argparse.Namespace, night: str, seed: int, known: dict[str, float]) -> dict[str, Any] | None:
    """Returns the night's figures, on the client's machine."""
    part = 4 if night in ("few", "grow") else 1
    elastic = round(0.6 * options.workers) if night in ("mixed", "mass") else options.elastic
    statements = {"totals": (options.rows // part, 0.0)}
    if night in ("shared", "spot"):
        statements |= {
            f"other{n}": (options.rows // 20, at * known["alone"]) for n, at in enumerate(OTHER_STATEMENTS_AT)
        }
    for rows, _ in statements.values():
        scans(options, rows)
    with contextlib.ExitStack() as stack:
        pool = stack.enter_context(ThreadPoolExecutor(len(statements)))
        store = s3_shards.running(options.stores) if options.stores else s3_server.running(options.folder)
        environment = stack.enter_context(store)
        fleet = Fleet(options, options.workers // part, elastic, environment, stack)
        events = schedule(night, fleet, seed)
        start = options.at or time.time()
        if time.time() > start + 1:
            sys.exit("the workers were not ready at --at")
        own = statements if options.index == 0 else {}
        running = {name: pool.submit(rollup, fleet, name, rows, start + at) for name, (rows, at) in own.items()}
        is_over = (lambda: all(job.done() for job in running.values())) if own else fleet.is_dismissed
        while not is_over():
            while events and time.time() >= start + events[0][0] * known[TIMED_BY[night]]:
                _, action, worker = events.pop(0)
                action(worker)
            time.sleep(POLL_S)
        if not own:
            return None
        reports = {name: job.result() for name, job in running.items()}
        if options.logs:
            (options.logs / f"{night}-{seed}.json").write_text(json.dumps(reports))
        errors = [report["error"] or report["code"] for report in reports.values() if report["code"]]
        is_exact = not errors and all(
            fleet.call("scans", "digest", name) == expected(options, rows)
            for name, (rows, _) in own.items()
        )
        fleet.dismiss()
    main = reports["totals"]
    peaks = [worker["peak_rss_bytes"] / 2**20 for report in reports.values() for worker in report["workers"]]
    return {
        "night": night,
        "seed": seed,
        "seconds": main["seconds"],
        "exact": is_exact,
        "errors": errors,
        "events_missed": len(events),
        "others_s": [report["seconds"] for report in reports.values()][1:],
        "stages": [[it["name"], round(it["started_s"], 1), round(it["ended_s"], 1)] for it in main["stages"]],
        "read_again_percent": round(100 * main["redone"]["input_bytes"] / max(1, main["input"]["bytes"])),
        "peak_mib": round(max(peaks, default=0), 1),
        "client_mib": main["client_mib"],
    }


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("folder", type=lambda path: Path(path).resolve(), help="for the input, which is kept, and the workers' data")
    add("nights", nargs="*", metavar="NIGHT", help="those that they are compared with run first")
    add("--binary", type=Path, default=BUILT)
    add("--rows", type=int, default=200_000_000, help="(%(default)s)")
    add("--workers", type=int, default=16, help="on all the machines together (%(default)s)")
    add("--elastic", type=int, default=0, help="how many of them are elastic, unless the night says (%(default)s)")
    add("--memory-mib", type=int, default=64, help="the cap of each (%(default)s)")
    add("--core-share", type=float, default=0.08, help="the cores of each (%(default)s)")
    add("--network-rate", default="20MB", help="the link of each to the others (%(default)s)")
    add("--run-option", action="append", default=[], help="for `tidewater run`, as in --run-option=--levels=1")
    add("--seeds", type=int, nargs="+", default=[1], help="a night with faults runs once for each")
    add("--known", nargs="+", default=[], metavar="NIGHT=SECONDS", help="nights that need not run again")
    add("--limit-s", type=float, default=900, help="give up a statement after this long (%(default)s)")
    add("--logs", type=Path, metavar="FOLDER", help="keep the workers' logs and the jobs' reports here")
    add("--hosts", type=lambda text: text.split(","), help="the machines, which take the workers in turn")
    add("--stores", nargs="+", metavar="HOST:PORT", help="the servers that hold the input, in the order of their shards")
    add("--index", type=int, default=0, help="this machine's position in --hosts")
    add("--at", type=float, help="when the night starts. Leave time to make the input and to start the workers")
    options = parser.parse_args()
    if unknown := set(options.nights) - {*TIMED_BY, *TIMED_BY.values()}:
        parser.error(f"there is no night {min(unknown)}")
    return options


def main() -> int:
    options = parse()
    known = {night: float(seconds) for night, seconds in (pair.split("=") for pair in options.known)}

    def with_earlier(night: str) -> list[str]:
        earlier = TIMED_BY.get(night)
        return [*with_earlier(earlier), night] if earlier and earlier not in known else [night]

    nights = dict.fromkeys(night for wanted in options.nights or TARGETS for night in with_earlier(wanted))
    runs = [(night, seed) for night in nights for seed in (options.seeds if night in TARGETS else [0])]
    if "spot" in nights and "alone" not in {*known, *nights}:
        sys.exit("give the seconds of the night `alone` too, since they time the other statements")
    if options.hosts and not (len(runs) == 1 and options.at):
        sys.exit("on several machines, give one night and one seed, --at, and the nights before it with --known")
    has_failed = False
    for night, seed in runs:
        if not (result := run_night(options, night, seed, known)):
            continue
        known[night] = result["seconds"]
        if night in TARGETS:
            result |= {"ratio": round(result["seconds"] / known[TIMED_BY[night]], 2), "target": TARGETS[night]}
        print(json.dumps(result), flush=True)
        is_bounded = result["peak_mib"] <= options.memory_mib and result["client_mib"] <= CLIENT_LIMIT_MIB
        has_failed |= not (result["exact"] and is_bounded)
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
