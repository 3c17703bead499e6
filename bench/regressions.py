"""Times a broad set of work beside the last release, alternately, and flags whatever is over 10% slower.

    pip install -r bench/regressions-requirements.txt
    python bench/regressions.py OLD/tidewater target/release/tidewater --folder /data/regressions

The set is the rollup on each shape and size of worker, the night's steps, TPC-H and TPC-DS, small queries, changes, and
the ways in and out. Suites run side by side, each on eight cores of its own. A case that looks slower gets more runs,
and is judged by the medians of all its runs. The inputs take about 6 GB times --scale.

The exit code is 1 if a case was slower in elapsed or in processor time, failed, or gave another answer than the old
binary. The other scripts here check answers against DuckDB.
"""

import argparse
import contextlib
import multiprocessing
import os
import re
import statistics
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import machine
import s3_server
from regression_suites import SUITES, Case, Inputs
from timing import TimedCluster, Timing

LANE_CORES = 8
MAX_RATIO = 1.1
# A smaller difference is within the granularity of the clocks and of the client's polling.
MIN_DIFFERENCE_S = {"seconds": 0.03, "cpu_seconds": 0.1}
EXTRA_REPEATS = 4


@dataclass
class Comparison:
    name: str
    # The old binary's, then the new one's.
    timings: tuple[list[Timing], list[Timing]] = field(default_factory=lambda: ([], []))
    fault: str = ""

    def medians(self, measure: str) -> list[float]:
        return [statistics.median(getattr(timing, measure) for timing in side) for side in self.timings]

    def ratio(self, measure: str) -> float:
        old, new = self.medians(measure)
        return max(new, 0.01) / max(old, 0.01)

    def verdict(self) -> str:
        if self.fault:
            return self.fault
        for measure, least in MIN_DIFFERENCE_S.items():
            old, new = self.medians(measure)
            if new > max(MAX_RATIO * old, old + least):
                return "SLOWER"
        return ""

    def __str__(self) -> str:
        if self.fault:
            return f"{self.name:38} {self.fault}"
        figures = ["{:6.2f} {:6.2f} {:5.2f}".format(*self.medians(it), self.ratio(it)) for it in MIN_DIFFERENCE_S]
        worst = max(timing.seconds for timing in self.timings[1])
        return f"{self.name:38} {' | '.join(figures)} | {worst:6.2f} {len(self.timings[1]):4} {self.verdict()}"


def compare(name: str, case: Case, clusters: list[TimedCluster], repeats: int) -> Comparison:
    comparison = Comparison(name)
    for repeat in range(repeats + EXTRA_REPEATS):
        if repeat == repeats and not comparison.verdict():
            break
        answers = []
        # Neither binary always finds the caches as the other left them.
        for side in (1, 0) if repeat % 2 else (0, 1):
            try:
                timing, answer = case(clusters[side])
            except Exception as error:  # noqa: BLE001 (Each client library has its own, and the other cases must run.)
                return Comparison(name, fault=f"FAILED in the {('old', 'new')[side]}: {str(error)[-200:]!r}")
            comparison.timings[side].append(timing)
            answers.append(answer)
        if answers[0] != answers[1]:
            return Comparison(name, fault="DIFFERENT ANSWER")
    return comparison


def take_lane(lanes: "multiprocessing.SimpleQueue[list[int]]") -> None:
    os.sched_setaffinity(0, lanes.get())


def prepare(inputs: Inputs, name: str) -> None:
    """Listing the cases makes their inputs."""
    list(SUITES[name].cases(inputs))


def run_suite(options: argparse.Namespace, inputs: Inputs, name: str) -> list[Comparison]:
    suite = SUITES[name]
    size = ["--workers", suite.workers, "--memory", suite.memory, "--cores", suite.cores]
    comparisons = []
    with contextlib.ExitStack() as stack:
        scratch = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=inputs.folder / "lake")))
        s3 = stack.enter_context(s3_server.running(inputs.folder, "--slow=0", "--throttled=0"))
        sides = {"old": options.old, "new": options.new}
        clusters = [stack.enter_context(TimedCluster(sides[it], scratch / it, *size, env=s3)) for it in sides]
        for title, case in suite.cases(inputs):
            comparisons.append(compare(f"{name} {title}", case, clusters, options.repeats))
            print(comparisons[-1], flush=True)
    return comparisons


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    for name in ("old", "new"):
        add(name, type=lambda path: Path(path).resolve(strict=True))
    add("--folder", type=lambda path: Path(path).resolve(), required=True, help="to keep the generated rows in")
    add("--only", default=".*", metavar="REGEX", help=f"the suites to run, of {', '.join(SUITES)}")
    add("--scale", type=float, default=1, help="multiplies every input's rows (%(default)s)")
    add("--repeats", type=int, default=3)
    options = parser.parse_args()
    started = time.monotonic()
    (options.folder / "lake").mkdir(parents=True, exist_ok=True)
    inputs = Inputs(options.folder, options.old, options.scale)
    names = [name for name in SUITES if re.fullmatch(options.only, name)]
    context = multiprocessing.get_context("spawn")
    lanes = context.SimpleQueue()
    lane_count = max(1, len(machine.CORES) // LANE_CORES)
    for lane in range(lane_count):
        lanes.put(machine.CORES[lane * LANE_CORES :][:LANE_CORES])
    with ProcessPoolExecutor(lane_count, context) as pool:
        list(pool.map(prepare, [inputs] * len(names), names))
    os.sync()
    print(f"{'':38} {'seconds':20} | {'processor seconds':20} |\n{'':38}" + "    old    new ratio |" * 2 + "  worst runs")
    with ProcessPoolExecutor(lane_count, context, take_lane, (lanes,)) as pool:
        running = {name: pool.submit(run_suite, options, inputs, name) for name in names}
        results = {name: future.result() for name, future in running.items()}
    print("\nGeometric means of new over old, in seconds and in processor seconds:")
    for name, comparisons in results.items():
        if timed := [it for it in comparisons if not it.fault]:
            means = [statistics.geometric_mean(it.ratio(measure) for it in timed) for measure in MIN_DIFFERENCE_S]
            print(f"{name:16}{means[0]:5.2f}{means[1]:6.2f}")
    flagged = [it for comparisons in results.values() for it in comparisons if it.verdict()]
    print(f"{len(flagged)} of {sum(map(len, results.values()))} cases flagged, in {time.monotonic() - started:.0f} s")
    print(*flagged, sep="\n")
    return bool(flagged)


if __name__ == "__main__":
    sys.exit(main())
