"""The targets, and the figures that are compared with them.

A figure takes Tidewater's worst run and the median run of whatever it is compared with, so a slow run of a peer never
favors Tidewater. One failed run of Tidewater counts as a miss.
"""

from dataclasses import dataclass

import cases
from results import median_seconds

# Below this size, an imbalance in received bytes is random and costs nothing.
MIN_BALANCE_MIB = 16


@dataclass(frozen=True)
class Figure:
    title: str
    value: float | None
    required: float | None
    stretch: float | None = None
    higher_is_better: bool = False
    failed: bool = False

    def meets(self, target):
        return self.value >= target if self.higher_is_better else self.value <= target

    def verdict(self):
        if self.failed:
            return "MISSED: a run failed"
        if self.value is None:
            return "not measured"
        if self.required is None:
            return "stretch met" if self.meets(self.stretch) else "stretch missed"
        if not self.meets(self.required):
            return "MISSED"
        if self.stretch is None:
            return "required met"
        return "stretch met" if self.meets(self.stretch) else "required met, stretch missed"


def binaries(results):
    """Returns the binaries' names. The last is the one that is compared with the targets."""
    names = dict.fromkeys(run.engine for run in results.runs if run.engine not in cases.PEERS)
    return sorted(names, key=lambda name: name != "baseline")


def ratio(a, b):
    return a / b if a is not None and b else None


class Scores:
    """One binary's figures. If a case was run on several inputs, only the last input counts."""

    def __init__(self, results, binary):
        self.series, self.binary = results.series(), binary
        self.inputs = {run.case: (run.rows, run.seed) for run in results.runs}

    def runs(self, case, engine=None, beside=None):
        """Returns a case's runs. With `beside`, it keeps only those with the size and seed of that other case."""
        return self.series.get((case.name, engine or self.binary, *self.inputs.get((beside or case).name, ())), [])

    def median(self, case, engine=None, beside=None):
        return median_seconds(self.runs(case, engine, beside))

    def worst(self, case, measure=lambda run: run.seconds):
        values = [measure(run) for run in self.runs(case) if run.counts]
        return max((value for value in values if value is not None), default=None)

    def figure(self, case, title, value, *targets, **more):
        return Figure(title, value, *targets, failed=any(run.failed for run in self.runs(case)), **more)

    def against(self, case, peer):
        return ratio(self.worst(case), self.median(case, peer))

    def against_case(self, case, other):
        return ratio(self.worst(case), self.median(other, beside=case))

    def main(self):
        rollup, two = cases.ROLLUP, cases.TWO_WORKERS
        scan_only_ratio, duckdb, spark = (self.against(rollup, peer) for peer in (cases.SCAN_ONLY, cases.DUCKDB, cases.SPARK))
        core_seconds = ratio(self.against_case(two, rollup), rollup.cores / two.cores)
        hub = self.against_case(rollup, cases.NO_HUB)
        busiest = self.worst(rollup, lambda run: run.busiest_to_median)
        hop = self.worst(rollup, lambda run: max(run.hop_bytes_per_row, default=0))
        faster = {"higher_is_better": True}
        return [
            self.figure(rollup, "Job time divided by scan-only time (cold cache, cgroup limit, output saved)", scan_only_ratio, 6, 3),
            self.figure(rollup, "Speed against DuckDB with all memory", ratio(1, duckdb), 1.5, 3, **faster),
            self.figure(rollup, "Speed against Spark, tuned", ratio(1, spark), 5, 20, **faster),
            self.figure(two, "Core-seconds a row, 2 workers against 8", core_seconds, 1.25, 1.1),
            self.figure(rollup, "Time with a 30% hub against none", hub, 1.1, 1.0),
            self.figure(rollup, "Bytes received, busiest against median", busiest, 1.5, 1.1),
            self.figure(rollup, "Shuffle bytes an input row, largest hop", hop, 28, 16),
        ]

    def s3(self) -> list[Figure]:
        pairs = cases.STORAGE_PAIRS
        return [self.figure(s3, s3.title, ratio(self.worst(s3), self.median(local)), 1.25) for local, s3 in pairs]

    def workloads(self):
        scan_only_ratio = self.against(cases.FEW_GROUPS, cases.SCAN_ONLY)
        return [
            *(self.figure(case, case.title, self.against(case, cases.DUCKDB), 1.5, 1) for case in cases.WORKLOADS),
            self.figure(cases.FEW_GROUPS, f"{cases.FEW_GROUPS.title}, divided by scan-only time", scan_only_ratio, None, 1),
        ]

    def wide(self):
        def against_duckdb(case):
            required, stretch = (0.5, 0.33) if case == cases.UUID_ROLLUP else (1, 0.5)
            return self.figure(case, case.title, self.against(case, cases.DUCKDB), required, stretch)

        hop = self.worst(cases.UUID_ROLLUP, lambda run: max(run.hop_bytes_per_row, default=0))
        title = "Shuffle bytes an input row with UUID ids, largest hop"
        return [*map(against_duckdb, cases.WIDE), self.figure(cases.UUID_ROLLUP, title, hop, 32)]

    def balance(self):
        def busiest(run):
            return run.busiest_to_median if run.median_received_mib > MIN_BALANCE_MIB else None

        return [self.figure(case, case.title, self.worst(case, busiest), 1.5) for case in cases.WORKLOADS]

    def large(self):
        return [self.figure(case, case.title, self.against_case(case, cases.ROLLUP), 1) for case in cases.LARGE]

    def bad_nights(self):
        clean_s = self.median(cases.CLEAN_NIGHT)
        required, stretch = (1.15 * clean_s + 5, 1.05 * clean_s + 3) if clean_s else (None, None)
        return [self.figure(case, case.title, self.worst(case), required, stretch) for case in cases.BAD_NIGHTS]
