"""Times the rollup on rented nights with and without a spill store, and prints the store's requests and bytes beside each.

    sudo python bench/spill_store.py target/release/tidewater --folder /data/rented

Three members and some elastic workers each get a fraction of a core, so that a lost worker's share is really lost. The store is
the loopback S3 of s3_server.py, with 30 ms of latency. No link is limited. A disk is a tmpfs. Times are also given over the
first night's, which is clean. The exit code is 1 if a night with a store failed, an answer was wrong or a cap was passed.
"""

import argparse
import contextlib
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import machine
import s3_server
from machine import MEMBERS, Fleet
from rented_machines import CGROUPS, PERIOD_US

INSIDE = "TIDEWATER_BENCH_IN_NAMESPACES"
ROWS_PER_FILE = 2_000_000
STORE = ("--spill-store=s3://spill/night",)
THROUGH = (*STORE, "--write-through")
NO_DISK = "2m"


@dataclass
class Night:
    name: str
    flags: tuple[str, ...] = ()
    # The disk of each elastic worker. A member's is then just enough for its log and the result.
    disk: str | None = None
    # How often the elastic workers are replaced, one by one, in a clean night's time.
    turnover: float = 0
    # When they are all replaced at once, as a share of that time.
    mass_loss_at: float | None = None


NIGHTS = [
    Night("clean"),
    Night("clean, store", STORE),
    Night("clean, through", THROUGH),
    Night("no disks", disk=NO_DISK),
    Night("no disks, store", STORE, NO_DISK),
    *(Night(f"turnover {n}{name}", flags, turnover=n) for n in (1, 2) for name, flags in [("", ()), (", store", STORE)]),
    *(Night(f"all lost{name}", flags, mass_loss_at=0.8) for name, flags in [("", ()), (", store", STORE), (", through", THROUGH)]),
]


def throttle(stack: contextlib.ExitStack, fleet: Fleet, workers: range, cores: float) -> None:
    is_v1 = (CGROUPS / "cpu").is_dir()
    quota_us = round(PERIOD_US * cores)
    settings = {"cpu.cfs_period_us": PERIOD_US, "cpu.cfs_quota_us": quota_us} if is_v1 else {"cpu.max": f"{quota_us} {PERIOD_US}"}
    for n in workers:
        (group := CGROUPS / ("cpu" if is_v1 else "") / f"tidewater-spill-{os.getpid()}-{n}").mkdir()
        stack.callback(machine.remove_cgroup, group)
        for file, value in (settings | {"cgroup.procs": fleet.processes[n].pid}).items():
            (group / file).write_text(str(value))


def describe_requests(log: Path) -> str:
    sizes: dict[str, list[int]] = {"PUT": [], "GET": []}
    for size, method in re.findall(r" 20\d (\d+) (PUT|GET) /spill/night/tidewater-runs/[0-9a-f]{16}/", log.read_text()):
        sizes[method].append(int(size))
    log.write_text("")
    median_mb = statistics.median(sizes["GET"] or [0]) / 1e6
    totals = (f"{len(each):6} {method}s {sum(each) / 1e6:6.0f} MB" for method, each in sizes.items())
    return f"{', '.join(totals)}, median GET {median_mb:.2f} MB"


def run_night(options: argparse.Namespace, night: Night, folder: Path, clean_s: float, expected: str) -> tuple[float, str]:
    """Returns the night's time, and its verdict."""
    flags = [f"--memory={options.memory_mib}MiB", "--cores=1", *night.flags]
    words = ["run", subprocess.check_output([options.binary, "scans", "sql"], text=True), f"--table=scans={options.table}"]
    words += ["--save=totals", f"--report={folder}/report.json", *options.run_option]
    with contextlib.ExitStack() as groups, Fleet(options.binary, folder, flags, night.disk and options.member_disk) as fleet:
        fleet.add(options.workers - MEMBERS, night.disk)
        throttle(groups, fleet, range(options.workers), options.cores)
        fleet.wait_until_up()
        size = len(fleet.elastic())
        losses = [(night.mass_loss_at, size)] if night.mass_loss_at else []
        losses += [(n / size / night.turnover, 1) for n in range(1, round(options.max_ratio * night.turnover * size))]
        began = time.monotonic()
        with (folder / "client.log").open("w") as log, subprocess.Popen(fleet.command(*words), stderr=log) as client:
            while client.poll() is None and (ratio := (time.monotonic() - began) / clean_s) < options.max_ratio:
                if losses and ratio >= losses[0][0]:
                    count = losses.pop(0)[1]
                    fleet.kill(fleet.elastic()[:count])
                    throttle(groups, fleet, fleet.add(count, night.disk), options.cores)
                time.sleep(0.05)
            seconds = time.monotonic() - began
            client.kill()
        if client.returncode:
            return seconds, "no end" if client.returncode < 0 else f"failed: {(folder / 'client.log').read_text()[-300:]}"
        report = json.loads((folder / "report.json").read_text())
        peak_mib = max(worker["peak_rss_bytes"] for worker in report["workers"]) / 2**20
        is_right = fleet.call("scans", "digest", "totals") == expected and peak_mib <= options.memory_mib
        ends = " ".join(f"{stage['ended_s']:.0f}" for stage in report["stages"])
        return seconds, f"{'exact' if is_right else 'WRONG'}, peak {peak_mib:.0f} MiB, stages end at {ends} s"


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("binary", type=lambda path: Path(path).resolve())
    add("--folder", type=Path, required=True, help="to keep the generated rows in")
    add("--rows", type=int, default=96_000_000, help="in all (%(default)s)")
    add("--workers", type=int, default=12)
    add("--cores", type=float, default=0.25, help="of each worker (%(default)s)")
    add("--memory-mib", type=int, default=256, help="the cap of each worker (%(default)s)")
    add("--member-disk", default="160m", help="on the nights without disks (%(default)s)")
    add("--max-ratio", type=float, default=4, help="a night is given up after this many clean ones (%(default)s)")
    add("--only", default=".*", metavar="PATTERN", help="of the nights after the first")
    add("--repeats", type=int, default=3)
    add("--logs", type=Path, help="a folder to keep the workers' logs in")
    add("--run-option", action="append", default=[], metavar="WORD", help="for `tidewater run`")
    return parser.parse_args()


def main() -> bool:
    options = parse()
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv], os.environ | {INSIDE: "1"})
    machine.sh("ip link set lo up")
    options.table = options.folder.resolve() / "lake" / f"scans-{options.rows}"
    sizes = [f"--rows={options.rows}", f"--rows-per-file={ROWS_PER_FILE}"]
    if not options.table.exists():
        options.table.parent.mkdir(parents=True, exist_ok=True)
        subprocess.run([options.binary, "scans", "write", options.table, *sizes], check=True)
    expected = subprocess.check_output([options.binary, "scans", "expect", *sizes], text=True).strip()
    has_failed, clean_s = False, float("inf")
    for night in [NIGHTS[0], *(it for it in NIGHTS[1:] if re.fullmatch(options.only, it.name))] * options.repeats:
        with tempfile.TemporaryDirectory(prefix="spill-", dir="/dev/shm") as name:
            folder = Path(name)
            (folder / "s3/spill").mkdir(parents=True)
            with s3_server.running(folder / "s3", f"--log={folder}/requests") as environment:
                os.environ.update(environment)
                seconds, verdict = run_night(options, night, folder, clean_s, expected)
            clean_s = seconds if night is NIGHTS[0] else clean_s
            print(f"{night.name:20}{seconds:6.1f} s {seconds / clean_s:5.2f} {describe_requests(folder / 'requests')}; {verdict}", flush=True)
            has_failed |= verdict.startswith("WRONG") or (bool(night.flags) and not verdict.startswith("exact"))
            for path in [*folder.glob("*.log"), *folder.glob("*.json")] if options.logs else []:
                (options.logs / night.name).mkdir(parents=True, exist_ok=True)
                (options.logs / night.name / path.name).write_bytes(path.read_bytes())
    return has_failed


if __name__ == "__main__":
    sys.exit(main())
