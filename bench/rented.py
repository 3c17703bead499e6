"""Times the rollup from S3 on small rented machines, scaled down, and prints each stage's share of each limit.

    sudo python bench/rented.py old=OLD/tidewater new=target/release/tidewater --folder /data/rented

The model is a machine of four cores whose link carries 235 MB/s each way, and whose disk writes 151 MB/s and reads 316.
Each worker here gets --cores of those four, and the same share of each rate. The real night has 500 GB of input and a
disk of 237 GB on each machine, which is --disk-share 0.474. The binaries take turns, each run on a new cluster.

A share is of the mean machine. "Floor" is the time that the links need for the bytes that they carried, and "input" the
time that they need for the input alone. The exit code is 1 if a job failed, an answer was wrong or a cap was passed.
"""

import argparse
import bisect
import itertools
import json
import os
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import machine
import rented_machines
import s3_server
import timing
from rented_machines import Fleet, Resources

MODEL = Resources(link_in=235e6, link_out=235e6, disk_write=151e6, disk_read=316e6, cores=4)
ROWS_PER_FILE = 2_000_000
POLL_S = 0.1
INSIDE = "TIDEWATER_BENCH_IN_NAMESPACES"

Samples = list[tuple[float, list[Resources]]]


def generate(options: argparse.Namespace) -> Path:
    folder: Path = options.folder / "lake" / f"scans-{options.rows}"
    if not folder.exists():
        folder.parent.mkdir(parents=True, exist_ok=True)
        sizes = [f"--rows={options.rows}", f"--rows-per-file={ROWS_PER_FILE}"]
        subprocess.run([options.binaries[-1].path, "scans", "write", folder, *sizes], check=True)
    return folder


def mean(machines: list[Resources]) -> Resources:
    return Resources(*(sum(column) / len(machines) for column in zip(*machines, strict=True)))


def shares(samples: Samples, limits: Resources, start: float, end: float) -> Resources:
    """Returns the share of each limit that the mean machine used between the samples around these two times."""
    times = [at for at, _ in samples]
    first = min(max(bisect.bisect(times, start) - 1, 0), len(times) - 2)
    last = max(min(bisect.bisect(times, end), len(times) - 1), first + 1)
    rates = zip(mean(samples[first][1]), mean(samples[last][1]), limits, strict=True)
    return Resources(*((after - before) / (times[last] - times[first]) / limit for before, after, limit in rates))


def show(title: str, report: dict[str, Any], samples: Samples, fleet: Fleet) -> None:
    ended = samples[-1][0]
    seconds = ended - samples[0][0]
    whole = shares(samples, fleet.limits, samples[0][0], ended)
    floor_s = seconds * max(whole.link_in, whole.link_out)
    input_s = report["input"]["bytes"] / len(fleet.devices) / fleet.limits.link_in
    print(f"\n{title}: {seconds:.1f} s, {seconds / floor_s:.2f} of the floor ({floor_s:.1f} s), input {input_s:.1f} s")
    print(f"{'stage':18}{'from':>6}{'to':>6}{'B a row':>9}" + "".join(f"{name:>12}" for name in Resources._fields))
    job_start = ended - report["seconds"]
    total = {"name": "all", "started_s": 0, "ended_s": report["seconds"]}
    for stage in [*report["stages"], total | {"run_bytes": sum(it["run_bytes"] for it in report["stages"])}]:
        start, end = stage["started_s"], stage["ended_s"]
        used = "".join(f"{share:12.0%}" for share in shares(samples, fleet.limits, job_start + start, job_start + end))
        print(f"{stage['name']:18}{start:6.1f}{end:6.1f}{stage['run_bytes'] / report['input']['rows']:9.1f}{used}")
    sys.stdout.flush()


def show_time_line(report: dict[str, Any], samples: Samples, fleet: Fleet) -> None:
    """Prints one character for each sample: the tenths of each limit that the mean machine used, then each link."""
    job_start = samples[-1][0] - report["seconds"]
    steps = [(start, end) for (start, _), (end, _) in itertools.pairwise(samples)]

    def stage_at(at: float) -> str:
        started = [stage["name"][0] for stage in report["stages"] if job_start + stage["started_s"] <= at]
        return str(started[-1]) if started else "-"

    print(f"{'stage':12}" + "".join(stage_at(end) for _, end in steps))
    rows: list[tuple[str, Samples, tuple[str, ...]]] = [("", samples, Resources._fields)]
    rows += [(f" {n}", [(at, [each[n]]) for at, each in samples], ("link_in",)) for n in range(len(fleet.devices))]
    for suffix, own, names in rows:
        used = [shares(own, fleet.limits, start, (start + end) / 2) for start, end in steps]
        for name in names:
            tenths = (min(max(round(getattr(step, name) * 10), 0), 10) for step in used)
            print(f"{name + suffix:12}" + "".join(" 123456789#"[tenth] for tenth in tenths), flush=True)


def run_night(options: argparse.Namespace, binary: timing.Binary, fleet: Fleet, s3: dict[str, str], expected: str) -> bool:
    environment = os.environ | s3 | {"TIDEWATER_CLUSTER": ",".join(fleet.machines.addresses)}

    def call(*words: str) -> str:
        return subprocess.check_output([binary.path, *words], env=environment, text=True).strip()

    workers: list[dict[str, Any]] = []
    while sum(worker["state"] == "up" for worker in workers) < options.workers:
        time.sleep(POLL_S)
        workers = json.loads(call("cluster", "status", "--json"))["workers"]
    victim = fleet.machines.addresses.index(next(worker["address"] for worker in workers if not worker["leader"]))
    path, log = fleet.machines.folder / "report.json", fleet.machines.folder / "client.log"
    words = ["run", call("scans", "sql"), f"--table=scans=s3://lake/scans-{options.rows}", "--save=totals"]
    command = [str(binary.path), *words, f"--report={path}", *options.run_option]
    samples = [(time.monotonic(), fleet.used())]
    with log.open("w") as errors, subprocess.Popen(command, env=environment, stderr=errors) as client:
        while client.poll() is None:
            time.sleep(POLL_S)
            samples.append((time.monotonic(), fleet.used()))
            if options.lose_at is not None and samples[-1][0] - samples[0][0] >= options.lose_at:
                fleet.lose(victim)
    if client.returncode:
        print(f"\n{binary.name}: FAILED: {log.read_text()[-600:]}")
        return False
    report = json.loads(path.read_text())
    is_exact = call("scans", "digest", "totals") == expected
    peak_mib = max(worker["peak_rss_bytes"] for worker in report["workers"]) / 2**20
    show(f"{binary.name}, {'exact' if is_exact else 'WRONG'}, peak {peak_mib:.0f} MiB", report, samples, fleet)
    if options.time_line:
        show_time_line(report, samples, fleet)
    if options.plan:
        print(report["plan"])
    return bool(is_exact and peak_mib <= options.memory_mib)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("binaries", nargs="+", type=timing.binary, metavar="[NAME=]PATH")
    add("--folder", type=lambda path: Path(path).resolve(), required=True, help="to keep the generated rows in")
    add("--rows", type=int, default=192_000_000, help="in all (%(default)s)")
    add("--workers", type=int, default=8)
    add("--cores", type=int, default=1, help="of each worker (%(default)s)")
    add("--memory-mib", type=int, default=256, help="the cap of each worker (%(default)s)")
    add("--disk-share", type=float, default=3, help="a disk's size over its machine's share of the input (%(default)s)")
    add("--lose-at", type=float, metavar="SECONDS", help="when one worker vanishes")
    add("--state-limits", action="store_true", help="tell the workers their bandwidths with flags")
    add("--slowdown", type=float, default=1, help="divides every limit, for a small or busy machine (%(default)s)")
    add("--time-line", action="store_true", help="print the use of each limit, about ten times a second")
    add("--plan", action="store_true", help="print each job's plan")
    add("--repeats", type=int, default=3)
    add("--run-option", action="append", default=[], metavar="WORD", help="for `tidewater run`")
    return parser.parse_args()


def main() -> bool:
    options = parse()
    if INSIDE not in os.environ:
        os.execvpe("unshare", ["unshare", "--net", "--mount", sys.executable, "-B", *sys.argv], os.environ | {INSIDE: "1"})
    input_bytes = sum(file.stat().st_size for file in machine.parquet_files(generate(options)))
    disk_bytes = round(options.disk_share * input_bytes / options.workers)
    expect = [options.binaries[-1].path, "scans", "expect", f"--rows={options.rows}", f"--rows-per-file={ROWS_PER_FILE}"]
    expected = subprocess.check_output(expect, text=True).strip()
    limits = Resources(*(limit * options.cores / MODEL.cores / options.slowdown for limit in MODEL))
    flags = ["--open", "--allow-path=s3://lake", f"--memory={options.memory_mib}MiB", f"--cores={options.cores}"]
    if options.state_limits:
        flags += [f"--link-bandwidth={limits.link_in / 1e6:.0f}MB", f"--disk-bandwidth={limits.disk_write / 1e6:.0f}MB"]
    domains = [f"machine-{n}" for n in range(options.workers)]
    verdicts = []
    machine.sh("ip link set lo up")
    with (
        machine.Machines(options.binaries[0].path, options.folder, domains, flags) as machines,
        s3_server.running(options.folder, f"--host={machine.CLIENTS_HOST}") as s3,
    ):
        s3["NO_PROXY"] = machine.CLIENTS_HOST
        for binary in options.binaries * options.repeats:
            machines.binary = binary.path
            with rented_machines.running(machines, limits, disk_bytes, s3) as fleet:
                verdicts.append(run_night(options, binary, fleet, s3, expected))
    return not all(verdicts)


if __name__ == "__main__":
    sys.exit(main())
