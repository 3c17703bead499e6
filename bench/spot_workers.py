"""This machine's part of a cluster whose workers come and go. Workers are numbered, and no number is used twice."""

import argparse
import contextlib
import json
import math
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

import machine

# Some systems give outgoing connections the ports from 16,384 on.
FIRST_PORT = 12_440
FOUNDERS = 3
# A joining worker and a client are given this many addresses, so that some of them survive.
SEEDS = 12
START_TIMEOUT_S = 300
# A short period makes a worker slow. A long one would make it fast, with pauses.
PERIOD_US = 25_000
MIN_QUOTA_US = 1_000
# The client saves a table of this name to tell the other machines that the night is over.
LAST_TABLE = "dismissed"
ASK_INTERVAL_S = 3


class Fleet:
    """Each method that takes a worker does nothing if that is another machine's."""

    def __init__(
        self, options: argparse.Namespace, size: int, elastic: int, s3: dict[str, str], stack: contextlib.ExitStack
    ) -> None:
        """Starts the first `size` workers, and waits until all are up. Closing `stack` ends and removes them."""
        self.options, self.size, self.stack = options, size, stack
        self.elastic = set(range(options.workers - elastic, options.workers))
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="workers-", dir=options.folder)))
        self.runtime_folder = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        # Each run has a loopback address of its own, so that several can share a machine.
        self.hosts = options.hosts or [f"127.{100 + (os.getpid() >> 16)}.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"]
        self.seeds = ",".join(map(self.address, range(min(size, options.workers - elastic, SEEDS))))
        self.environment = os.environ | s3 | {"TIDEWATER_CLUSTER": self.seeds}
        if not options.hosts and "TIDEWATER_CREDENTIALS" not in os.environ:
            self.environment["TIDEWATER_OPEN"] = "true"
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.ask_at = 0.0
        self.question: subprocess.Popen[bytes] | None = None
        for worker in range(size):
            self.start(worker)
        if options.index == 0:
            founders = ",".join(map(self.address, range(FOUNDERS)))
            # Another machine may still be making its input.
            self.call("cluster", "init", "--cluster", founders, "--leader-timeout", f"{START_TIMEOUT_S}s")
        deadline = time.time() + START_TIMEOUT_S
        while sum(worker["state"] == "up" for worker in self.status()) < size:
            if time.time() > deadline:
                raise TimeoutError("some workers have not joined")
            time.sleep(0.5)

    def address(self, worker: int) -> str:
        return f"{self.hosts[worker % len(self.hosts)]}:{FIRST_PORT + worker}"

    def command(self, *words: object) -> list[str]:
        return list(map(str, [self.options.binary, *words]))

    def call(self, *words: object) -> str:
        return subprocess.check_output(self.command(*words), env=self.environment, text=True)

    def status(self) -> list[dict[str, Any]]:
        words = ["cluster", "status", "--json", "--leader-timeout", f"{START_TIMEOUT_S}s"]
        return json.loads(self.call(*words))["workers"]

    def leader(self) -> int:
        address = next(worker["address"] for worker in self.status() if worker["leader"])
        return int(address.rpartition(":")[2]) - FIRST_PORT

    def start(self, worker: int) -> None:
        options = self.options
        if worker % len(self.hosts) != options.index:
            return
        flags = {
            "data": self.folder / str(worker),
            "runtime-dir": self.runtime_folder,
            "listen": self.address(worker) if self.hosts[0].startswith("127.") else f"0.0.0.0:{FIRST_PORT + worker}",
            "advertise": self.address(worker),
            "peers": self.seeds,
            "failure-domain": f"machine-{worker}",
            "allow-path": "s3://lake",
            "memory": f"{options.memory_mib}MiB",
            "cores": math.ceil(options.core_share),
            "network-rate": options.network_rate,
        }
        words = [f"--{name}={value}" for name, value in flags.items()] + ["--elastic"] * (worker in self.elastic)
        group = self.cgroup(worker)
        group.mkdir()
        self.stack.callback(machine.remove_cgroup, group)
        self.slow_down(worker, 1)
        # The shell joins the cgroup first, so that the worker is slow from its start.
        prefix = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', group]
        log = (options.logs or self.folder) / f"{worker}.log"
        self.processes[worker] = machine.start_worker(
            options.binary, words, log, prefix, self.environment, process_group=None
        )
        self.stack.callback(self.processes[worker].wait)
        self.stack.callback(self.signal, worker, signal.SIGKILL)

    def cgroup(self, worker: int) -> Path:
        v1 = Path("/sys/fs/cgroup/cpu")
        return (v1 if v1.is_dir() else v1.parent) / f"tidewater-spot-{os.getpid()}-{worker}"

    def slow_down(self, worker: int, times: float) -> None:
        if not (group := self.cgroup(worker)).exists():
            return
        share = self.options.core_share / times
        quota_us = max(round(PERIOD_US * share), MIN_QUOTA_US)
        if (group / "cpu.max").exists():
            (group / "cpu.max").write_text(f"{quota_us} {round(quota_us / share)}")
        else:
            (group / "cpu.cfs_period_us").write_text(str(round(quota_us / share)))
            (group / "cpu.cfs_quota_us").write_text(str(quota_us))

    def signal(self, worker: int, number: int) -> None:
        if worker in self.processes and self.processes[worker].poll() is None:
            machine.signal_process_tree(self.processes[worker].pid, number)

    def give_notice(self, worker: int) -> None:
        if worker in self.processes:
            self.processes[worker].terminate()

    def lose(self, worker: int) -> None:
        """A machine that has vanished sends no TCP resets, so the worker is paused and not killed."""
        self.signal(worker, signal.SIGSTOP)
        shutil.rmtree(self.folder / str(worker), ignore_errors=True)

    def free_machine(self, worker: int) -> None:
        """Releases a lost worker's memory and open files, which its replacement needs."""
        self.signal(worker, signal.SIGKILL)

    def dismiss(self) -> None:
        if len(self.hosts) > 1:
            self.call("scans", "save", LAST_TABLE, "--rows", 1)
            time.sleep(3 * ASK_INTERVAL_S)

    def is_dismissed(self) -> bool:
        """Never waits for the cluster, since an event may be due meanwhile."""
        if self.question and self.question.poll() is not None:
            answer, self.question = self.question.communicate()[0], None
            if LAST_TABLE.encode() in answer:
                time.sleep(3 * ASK_INTERVAL_S)  # The other machines need a majority to hear it too.
                return True
        if not self.question and time.time() >= self.ask_at:
            self.ask_at = time.time() + ASK_INTERVAL_S
            command = self.command("table", "list")
            self.question = subprocess.Popen(command, env=self.environment, stdout=subprocess.PIPE)
        return time.time() > self.options.at + 2 * self.options.limit_s
