#!/usr/bin/env python3
"""Shows where the time of a job went, on many machines. Only Python's standard library is needed.

    on every machine   export TIDEWATER_LOG=info,tidewater_worker::threads=debug TIDEWATER_LOG_FORMAT=json
                       timeline.py record FOLDER/samples.jsonl &        (and start the workers, with logs in FOLDER/*.log)
    afterwards         timeline.py table JOB_ID FOLDER...               (one folder for each machine)
                       timeline.py waits JOB_ID FOLDER...

A machine has finished a stage when its last attempt of that stage has succeeded. A stage's use of the machines is measured from the
time when 90% of them had finished the stage before, until 90% had finished this one. The machines' clocks must agree.
"""

import argparse
import bisect
import contextlib
import json
import re
import statistics
import time
from collections import Counter
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

INTERVAL_S = 0.5
SECTOR_BYTES = 512
STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
UNITS = {"s": 1.0, "ms": 1e-3, "µs": 1e-6, "ns": 1e-9}
# crates/base/sys/src/waits.rs defines these.
SLOT_WAITS = ["Sizes", "Window", "LastTransfers"]
REQUEST_WAITS = ["Connection", "Answer", "Body", "SourceBuffer", "SourceDisk", "SourceLink"]

Counters = dict[str, float]


def read_counters() -> Counters:
    """A tunnel or a stacked disk counts its bytes twice, so only the busiest device is read."""
    ticks = map(int, Path("/proc/stat").read_text().split()[1:])
    devices = (line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    link = max((row for row in devices if row[0] != "lo"), key=lambda row: int(row[1]))
    disk = max((line.split() for line in Path("/proc/diskstats").read_text().splitlines()), key=lambda row: int(row[9]))
    ours = 0
    for process in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, _, rest = process.read_text().rpartition(")")
            if "(tidewater" in name:
                ours += sum(map(int, rest.split()[11:15]))
    return {
        "at": round(time.time(), 3),
        **dict(zip(STATES, ticks, strict=False)),
        "ours": ours,
        "received": int(link[1]),
        "sent": int(link[9]),
        "read": int(disk[5]) * SECTOR_BYTES,
        "written": int(disk[9]) * SECTOR_BYTES,
        "disk_ms": int(disk[12]),
    }


def record(args: argparse.Namespace) -> None:
    """Write this machine's counters to a file, until --seconds have passed."""
    end = time.monotonic() + args.seconds
    with args.file.open("a", buffering=1) as file:
        while time.monotonic() < end:
            file.write(json.dumps(read_counters(), separators=(",", ":")) + "\n")
            time.sleep(INTERVAL_S)


@dataclass
class Attempt:
    stage: int
    started: float
    ended: float
    waits: Counter[str]
    """The seconds of each kind of wait since the worker's last attempt. Under `KIND count` is their number."""


def read_waits(event: dict[str, str]) -> Counter[str]:
    waits: dict[str, float] = {"blocked": int(event.get("blocked_ms", 0)) / 1e3, "received": int(event.get("received", 0))}
    for kind, count, microseconds in re.findall(r"(\w+)=(\d+)/(\d+)", event.get("waits", "")):
        waits |= {kind: int(microseconds) / 1e6, f"{kind} count": int(count)}
    return Counter(waits)


@dataclass
class Machine:
    name: str
    samples: list[Counters]
    attempts: list[Attempt]

    @classmethod
    def read(cls, folder: Path, job: str) -> "Machine":
        attempts = []
        for line in (line for log in folder.glob("*.log") for line in log.read_text().splitlines()):
            if job in line and "an attempt succeeded" in line:
                event = json.loads(line)
                event |= event.get("fields", {})
                number, unit = re.split(r"(?<=\d)(?=[^\d.])", event["took"])
                ended = datetime.fromisoformat(event["timestamp"]).timestamp()
                attempts.append(Attempt(int(event["stage"]), ended - float(number) * UNITS[unit], ended, read_waits(event)))
        return cls(folder.name, [json.loads(line) for line in (folder / "samples.jsonl").read_text().splitlines()], attempts)

    def counters_at(self, moment: float) -> Counters:
        after = min(max(1, bisect.bisect(self.samples, moment, key=lambda it: it["at"])), len(self.samples) - 1)
        first, second = self.samples[after - 1 : after + 1]
        part = (moment - first["at"]) / (second["at"] - first["at"])
        return {name: first[name] + part * (second[name] - first[name]) for name in first}

    def use(self, start: float, end: float) -> Counters:
        before, after = self.counters_at(start), self.counters_at(end)
        used = {name: after[name] - before[name] for name in before}
        percent = 100 / max(1, sum(used[state] for state in STATES))
        busy = sum(used[state] for state in ["user", "nice", "system", "irq", "softirq"])
        return {
            "Tidewater %": used["ours"] * percent,
            "other CPU %": (busy - used["ours"]) * percent,
            "stolen %": used["steal"] * percent,
            "waiting for disk %": used["iowait"] * percent,
            "idle %": used["idle"] * percent,
            "disk busy %": used["disk_ms"] / 10 / used["at"],
            **{f"{name} MB/s": used[name] / 1e6 / used["at"] for name in ["received", "read", "written"]},
            "attempts running": sum(max(0, min(end, it.ended) - max(start, it.started)) for it in self.attempts) / used["at"],
        }


def print_row(cells: list[object]) -> None:
    print("|", " | ".join(f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in cells), "|")


def table(args: argparse.Namespace) -> None:
    """Print each stage's ends, the machines' mean use, and that of the machines which were last."""
    machines = [machine for folder in args.folders if (machine := Machine.read(folder, args.job)).attempts]
    origin = start = min(attempt.started for machine in machines for attempt in machine.attempts)
    names = list(machines[0].use(origin, origin + 1))
    print_row(["stage", "half done", "90%", "last", "attempts each", "mean attempt s", *names])
    print_row(["---"] * (6 + len(names)))
    for stage in sorted({attempt.stage for machine in machines for attempt in machine.attempts}):
        work = [(machine, own) for machine in machines if (own := [it for it in machine.attempts if it.stage == stage])]
        work.sort(key=lambda pair: max(it.ended for it in pair[1]))
        ends = [max(it.ended for it in own) for _, own in work]
        half, most = ends[len(ends) // 2], ends[len(ends) * 9 // 10]
        # A stage that ends with the one before is shown over the same time.
        period = (start, most) if most > start + INTERVAL_S else (origin, most + INTERVAL_S)
        rows: list[tuple[str, list[object], list[tuple[Machine, list[Attempt]]]]]
        rows = [(str(stage), [it - origin for it in (half, most, ends[-1])], work)]
        rows += [(f"last: {work[at][0].name}", ["", "", ends[at] - origin], [work[at]]) for at in range(len(work))[::-1][: args.last]]
        for label, times, shown in rows:
            uses = [machine.use(*period) for machine, _ in shown]
            lengths = [it.ended - it.started for _, own in shown for it in own]
            means = [statistics.fmean(use[name] for use in uses) for name in names]
            print_row([label, *times, len(lengths) / len(shown), f"{statistics.fmean(lengths):.2f}", *means])
        start = max(start, most)
    print(f"\nTimes are seconds from the first attempt's start, at {origin:.2f}.")


def waits(args: argparse.Namespace) -> None:
    """Print what each stage's slots waited for, as shares of their attempts' time, and what the mean request and chunk waited for."""
    attempts = [attempt for folder in args.folders for attempt in Machine.read(folder, args.job).attempts]
    print_row(["stage", "slot s", "MB/s a slot", "running %", *(f"{kind} %" for kind in SLOT_WAITS), "other waits %", "requests", "new connections", *(f"{kind} ms" for kind in REQUEST_WAITS)])
    print_row(["---"] * (7 + len(SLOT_WAITS) + len(REQUEST_WAITS)))
    for stage in sorted({attempt.stage for attempt in attempts}):
        own = [attempt for attempt in attempts if attempt.stage == stage]
        seconds, total = sum(it.ended - it.started for it in own), sum((it.waits for it in own), Counter[str]())
        fetching = [total[kind] for kind in SLOT_WAITS]
        shares = [100 * it / seconds for it in [seconds - total["blocked"], *fetching, total["blocked"] - sum(fetching)]]
        means = [1e3 * total[kind] / max(1, total[f"{kind} count"]) for kind in REQUEST_WAITS]
        print_row([stage, seconds, total["received"] / 1e6 / seconds, *shares, total["Answer count"], total["Connection count"], *means])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    recording = commands.add_parser("record", help=record.__doc__)
    recording.add_argument("file", type=Path)
    recording.add_argument("--seconds", type=float, default=3600)
    recording.set_defaults(action=record)
    tabulating = commands.add_parser("table", help=table.__doc__)
    tabulating.add_argument("job")
    tabulating.add_argument("folders", type=Path, nargs="+")
    tabulating.add_argument("--last", type=int, default=3, help="how many of the last machines to show")
    tabulating.set_defaults(action=table)
    waiting = commands.add_parser("waits", help=waits.__doc__)
    waiting.add_argument("job")
    waiting.add_argument("folders", type=Path, nargs="+")
    waiting.set_defaults(action=waits)
    args = parser.parse_args()
    args.action(args)


if __name__ == "__main__":
    main()
