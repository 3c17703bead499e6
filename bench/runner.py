"""Runs cases. Within a case the engines take turns, so that a slow period of the machine affects all of them."""

import contextlib
import itertools
import shutil
import sys
import tempfile
import time
import zlib
from pathlib import Path

import answers
import cases
import machine
import peers
import s3_server
from cluster import Cluster, Loss
from results import ENDED_BEFORE_LOSS, Run, RunFailed, median_seconds

MAX_EARLY_ENDS = 4


class Runner:
    def __init__(self, options, results, folder):
        self.options, self.results, self.folder = options, results, folder
        self.data, self.expected = folder / "data", folder / "expected"
        self.on_disk, self.answered = None, None
        self.first_run = 0 if options.resume else len(results.runs)
        self.deadline = time.monotonic() + 60 * options.minutes

    def run(self, chosen):
        """Returns whether every run was made within the time limit."""
        for case in chosen:
            if case.cores > len(machine.CORES):
                self.results.note(f"{case.name} was left out: it needs {case.cores} cores")
                continue
            engines = [engine for engine in [*case.peers, *self.options.binary] if engine not in self.options.without]
            for repeat, engine in itertools.product(range(self.options.repeats), engines):
                while self.is_due(case, engine, repeat):
                    if time.monotonic() > self.deadline:
                        return False
                    self.results.record(self.run_once(case, engine, repeat))
                    run = self.results.runs[-1]
                    print(f"{case.name} {engine}: {run.seconds or '-'} s, {run.outcome}", file=sys.stderr)
        return True

    def is_due(self, case, engine, repeat):
        """A run is repeated only if it ended before its worker was lost, because it then was not a bad night."""
        runs = self.made(case, engine)
        early = sum(run.outcome == ENDED_BEFORE_LOSS for run in runs)
        return len(runs) - early <= repeat and early < MAX_EARLY_ENDS

    def rows(self, case):
        if case in cases.WIDE:
            return self.options.wide_rows
        return self.options.workload_rows if case in cases.WORKLOADS else self.options.rows

    def made(self, case, engine):
        key = (case.name, engine, self.rows(case), self.options.seed)
        return [run for run in self.results.runs[self.first_run :] if run.key == key]

    def run_once(self, case, engine, repeat):
        key = (case.name, engine, self.rows(case), self.options.seed)
        self.make_data(case)
        with self.scratch() as scratch:
            output = scratch / "output"
            machine.drop_page_cache(self.data)
            try:
                with machine.pinned(case.cores):
                    run = Run(*key, **self.measure(case, engine, repeat, scratch, output))
            except RunFailed as failure:
                if failure.outcome != "out-of-memory":
                    print(str(failure)[-1000:], file=sys.stderr)
                return Run(*key, failure.outcome)
            if engine != cases.SCAN_ONLY and not self.is_exact(case, engine, output, scratch):
                run.outcome = "wrong"
            return run

    def measure(self, case, engine, repeat, scratch, output):
        place = {"data": self.data, "scratch": scratch, "cores": case.cores}
        job = {"parts": case.query.parts, "table": case.query.table, "output": output, **place}
        match engine:
            case cases.SCAN_ONLY:
                return peers.run("scan-only", **place) | {"outcome": "read"}
            case cases.DUCKDB | cases.CLICKHOUSE:
                return peers.run(engine, **job)
            case cases.DATAFUSION:
                return peers.run(engine, **job | {"parts": case.query.two_level_sets or case.query.parts})
            case cases.DUCKDB_EQUAL:
                return peers.run("duckdb", memory_mib=case.workers * case.memory_mib, **job)
            case cases.SPARK:
                return peers.run("spark", output=output, **place)
        if case.export == cases.S3:
            return self.measure_in_s3(case, engine, scratch, output)
        loss = case.lose_at and self.plan_loss(case, engine, repeat)
        with Cluster(self.options.binary[engine], scratch, case.workers, case.memory_mib) as cluster:
            return cluster.run(case.query, self.data, output, loss, case.export and output)

    def measure_in_s3(self, case: cases.Case, engine: str, scratch: Path, output: Path) -> dict:
        """The store has the cores that the case leaves, if there are any, and keeps its objects in memory."""
        with contextlib.ExitStack() as stack:
            store = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
            shutil.copytree(self.data, store / "lake/input")
            environment = stack.enter_context(s3_server.running(store, cores=machine.CORES[case.cores :]))
            with Cluster(self.options.binary[engine], scratch, case.workers, case.memory_mib, environment) as cluster:
                measured = cluster.run(case.query, "s3://lake/input", output, export="s3://lake/output")
            shutil.move(store / "lake/output", output)
        return measured

    def plan_loss(self, case, engine, repeat):
        """The first repeat loses the leader, and the others a follower."""
        clean_s = median_seconds(self.made(cases.CLEAN_NIGHT, engine))
        if clean_s is None:
            raise RunFailed("failed", "no clean night has succeeded, so the loss cannot be timed")
        early = [run.seconds for run in self.made(case, engine) if run.outcome == ENDED_BEFORE_LOSS]
        return Loss(case.lose_at * min([clean_s, *early]), leader=repeat == 0, seed=self.options.seed + repeat)

    def make_data(self, case):
        """Only one input is on disk at a time, unless inputs are kept from one benchmark run to the next."""
        wanted = (case.input, self.rows(case), self.options.seed)
        if self.on_disk == wanted:
            return
        if self.options.keep_inputs:
            name = f"{type(case.input).__name__}-{zlib.crc32(repr(wanted).encode()):08x}"
            self.options.keep_inputs.mkdir(parents=True, exist_ok=True)
            self.data = self.options.keep_inputs / name
        else:
            shutil.rmtree(self.data, ignore_errors=True)
        if not self.data.exists():
            unfinished = self.data.with_suffix(".unfinished")
            shutil.rmtree(unfinished, ignore_errors=True)
            *_, generator = self.options.binary.values()
            case.input.write(unfinished, self.rows(case), self.options.seed, generator)
            unfinished.rename(self.data)
        self.on_disk = wanted
        self.answered = None

    def is_exact(self, case, engine, output, scratch):
        """The reference is DuckDB's first answer: from a timed run if there is one, or else made now."""
        if self.answered != case.query:
            shutil.rmtree(self.expected, ignore_errors=True)
            self.answered = case.query
            if engine == cases.DUCKDB:
                output.rename(self.expected)
                return True
            job = {"parts": case.query.parts, "table": case.query.table, "cores": len(machine.CORES)}
            peers.run("duckdb", data=self.data, output=self.expected, scratch=scratch, **job)
        return answers.same(self.expected, output, scratch)

    @contextlib.contextmanager
    def scratch(self):
        with tempfile.TemporaryDirectory(dir=self.folder) as path:
            yield Path(path)
