"""Times Tidewater from outside: a fresh local cluster for each run, from submit to saved result."""

import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import time
from dataclasses import dataclass

import machine
from results import ENDED_BEFORE_LOSS, RunFailed

CLIENT_LIMIT_MIB = 256
POLL_S = 0.01


@dataclass(frozen=True)
class Loss:
    after_s: float
    leader: bool
    seed: int


class Cluster(machine.LocalCluster):
    """A local cluster with each worker in a cgroup. Everything that it writes is under `folder`."""

    def __init__(self, binary, folder, workers, memory_mib, environment=None):
        size = "--workers", workers, "--memory", f"{memory_mib}MiB"
        self.environment = os.environ | (environment or {})
        super().__init__(binary, folder / "cluster", *size, env=environment, timeout_s=machine.RUN_TIMEOUT_S)
        self.folder, self.memory_mib = folder, memory_mib
        self.pids, self.cgroups, self.lost = [], [], None

    def up(self):
        super().up()
        self.pids = [worker["pid"] for worker in self.workers()]
        self.cgroups = [machine.add_to_cgroup(pid, self.memory_mib) for pid in self.pids]

    def down(self):
        if self.lost:
            machine.signal_process_tree(self.lost["pid"], signal.SIGKILL)
        super().down()
        for group in filter(None, self.cgroups):
            machine.remove_cgroup(group)

    def call(self, *words):
        done = self.attempt(*words)
        if done.returncode != 0:
            raise RunFailed("failed", done.stderr)
        return done.stdout

    def cpu_seconds(self):
        """The total includes this process's children, of which the client is one."""
        own = os.times()
        workers = sum(machine.cpu_seconds(pid) for pid in self.pids)
        return workers + own.children_user + own.children_system

    def peak_mib(self):
        peaks = [machine.peak_mib(pid) for pid in self.pids]
        if None in peaks:
            raise RunFailed("worker-died", "a worker died by itself")
        return max(peaks)

    def choose_victim(self, loss):
        return random.Random(loss.seed).choice([w for w in self.workers() if w["leader"] == loss.leader])

    def lose(self, victim):
        """Emulates a dead machine, which sends no resets and keeps no disk: pauses the worker and removes its data."""
        self.lost = victim
        machine.signal_process_tree(victim["pid"], signal.SIGSTOP)
        shutil.rmtree(victim["data_dir"], ignore_errors=True)

    def run(self, query, data, output, loss=None, export=None):
        """Returns the run's measurements, and leaves a copy of the saved result in `output`, unless it is exported."""
        report = self.folder / "report.json"
        destination = ["--output", export] if export else ["--save", "result"]
        words = ["run", query.sql, "--table", f"{query.table}={data}", *destination, "--report", report]
        victim = loss and self.choose_victim(loss)
        cpu_before = self.cpu_seconds()
        with machine.MemorySampler(self.pids) as sampled:
            seconds = self.time_job(words, victim, loss and loss.after_s)
        self.peak_mib()  # A worker that died has no CPU time to read.
        cpu_seconds = self.cpu_seconds() - cpu_before
        if not export:
            self.call("table", "get", "result", output)
        measured = {"seconds": seconds, "cpu_seconds": cpu_seconds, "peak_mib": max(self.peak_mib(), sampled.peak_mib)}
        if measured["peak_mib"] > self.memory_mib:
            measured["outcome"] = "over-cap"
        elif loss and not self.lost:
            measured["outcome"] = ENDED_BEFORE_LOSS
        elif not all(self.cgroups):
            measured["outcome"] = "exact-unconfined"
        return measured | traffic(json.loads(report.read_text()))

    def time_job(self, words, victim, lose_after_s):
        log = self.folder / "client.log"
        started = time.monotonic()
        command = self.command(*words)
        with log.open("w") as stderr, subprocess.Popen(command, env=self.environment, stderr=stderr) as job:
            try:
                while job.poll() is None:
                    seconds = time.monotonic() - started
                    if seconds > machine.RUN_TIMEOUT_S:
                        raise RunFailed("timed-out", log.read_text())
                    if (machine.peak_mib(job.pid) or 0) > CLIENT_LIMIT_MIB:
                        raise RunFailed("over-cap", f"the client used over {CLIENT_LIMIT_MIB} MiB")
                    if victim and not self.lost and seconds >= lose_after_s:
                        self.lose(victim)
                    time.sleep(POLL_S)
            finally:
                job.kill()
        if job.returncode != 0:
            raise RunFailed("failed", log.read_text())
        return time.monotonic() - started


def traffic(report):
    """Summarizes network traffic from the job's own report. A hop is a stage that received anything."""
    received = [worker["received_bytes"] for worker in report["workers"]]
    median, source = statistics.median(received), report["input"]
    return {
        "median_received_mib": median / 2**20,
        "busiest_to_median": max(received) / median if median else None,
        "reread_percent": 100 * report["redone"]["input_bytes"] / source["bytes"],
        "hop_bytes_per_row": [
            stage["received_bytes"] / source["rows"] for stage in report["stages"] if stage["received_bytes"]
        ],
    }
