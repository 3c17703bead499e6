"""Episodes in which elastic workers run most of the tasks, and are lost.

They are not recorded as faults, because the loss of an elastic worker excuses no failure.
"""

import contextlib
import os
import random
import re
import signal
import subprocess
import time
from typing import Any

from lab import CALM_LIMIT_S, GRACE_S, GUESTS_HOST, listing, memory_mib, until

FIRST_PORT = 10_000
WORKERS_PER_MEMBER = 2
JOIN_LIMIT_S = 60


class Fleet:
    """The elastic workers of one episode, by their ports. Each new one has a new port and an empty folder."""

    def __init__(self, nemesis: Any, size: int | None = None) -> None:
        self.lab, self.random = nemesis.lab, random.Random(nemesis.random.random())
        self.size = size or WORKERS_PER_MEMBER * self.lab.size
        self.live: dict[int, subprocess.Popen[bytes]] = {}
        self.started: dict[int, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> "Fleet":
        self.fill()
        self.check_all_up()
        return self

    def __exit__(self, *_: object) -> None:
        self.check_all_up()
        self.sample_memory()
        self.check_drafts()
        for port, process in self.started.items():
            with contextlib.suppress(ProcessLookupError):
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            log = (self.lab.folder / f"e{port}.log").read_text(errors="replace")
            self.lab.record("log", name=f"e{port}", crashes=re.findall(r".*(?:panicked|\bcrashed\b).*", log)[:5])
            # Every worker has been stopped by now, perhaps while a task had a draft.
            files = [name for name in listing(self.lab.folder / f"e{port}/files") if not name.endswith(".draft")]
            self.lab.record("leftovers", what="files on elastic workers", promises="4.23", names=files)

    def check_drafts(self) -> None:
        """A task writes its result as a draft before it sends it to the members. A worker that runs on must delete it."""
        drafts = [path for port in self.live for path in (self.lab.folder / f"e{port}/files").rglob("*.draft")]
        until(lambda: not any(path.exists() for path in drafts), CALM_LIMIT_S)
        names = [path.name for path in drafts if path.exists()]
        self.lab.record("leftovers", what="drafts on elastic workers", promises="4.22", names=names)

    def fill(self) -> None:
        lab = self.lab
        while len(self.live) < self.size:
            port = FIRST_PORT + len(list(lab.folder.glob("e*.log")))
            self.live[port] = self.started[port] = lab.start_guest(f"e{port}", port, "--elastic")

    def check_all_up(self) -> None:
        def absent() -> list[int]:
            workers = (self.lab.ask("cluster", "status")[1] or {}).get("workers", [])
            up = {worker["address"] for worker in workers if worker["state"] == "up"}
            return [port for port in self.live if f"{GUESTS_HOST}:{port}" not in up]

        ports = [] if until(lambda: not absent(), JOIN_LIMIT_S) else absent()
        self.lab.record("leftovers", what="elastic workers that are not up", promises="4.23", names=ports)

    def sample_memory(self) -> None:
        for port, process in self.live.items():
            mib = min(memory_mib(process.pid), memory_mib(process.pid))
            self.lab.record("memory", worker=f"e{port}", mib=mib, cap=self.lab.args.memory_mib)

    def lose(self, share: float) -> None:
        """Each victim falls silent for ever, is killed, or gets notice."""
        self.sample_memory()
        for port in self.random.sample(sorted(self.live), round(share * len(self.live))):
            process, how = self.live.pop(port), self.random.choice([signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM])
            if how == signal.SIGTERM:
                self.lab.thread(self.give_notice, port, process)
            else:
                os.killpg(process.pid, how)

    def give_notice(self, port: int, process: "subprocess.Popen[bytes]") -> None:
        start = self.lab.now()
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(GRACE_S + 20)
        self.lab.record("sigterm", worker=f"e{port}", start=start, end=self.lab.now(), exit=process.poll())


def turnover(nemesis: Any, _client: Any) -> None:
    """The elastic workers are replaced about three times over, while a minority of the members has passing faults."""
    with Fleet(nemesis) as fleet:
        is_over = nemesis.after(45)
        faults = nemesis.lab.thread(nemesis.rage, nemesis.PASSING, 6, is_over)
        while not is_over():
            fleet.lose(0.2)
            fleet.fill()
            time.sleep(3)
        time.sleep(GRACE_S + 2)
        faults.join()
        nemesis.await_faults()


def mass_loss(nemesis: Any, _client: Any) -> None:
    """Most of the elastic workers are lost at once, and then all of them together with the leader."""
    with Fleet(nemesis) as fleet:
        time.sleep(5)
        fleet.lose(0.6)
        time.sleep(10)
        fleet.fill()
        time.sleep(5)
        fleet.lose(1)
        nemesis.restart(nemesis.random, [nemesis.lab.leader], "kill")
        time.sleep(GRACE_S + 4)
        fleet.fill()


def short_night(nemesis: Any, _client: Any) -> None:
    """The episode of the short run. The leader is killed, paused and cut off in turn, while elastic workers come and go."""
    lab, rng = nemesis.lab, nemesis.random
    faults = [(nemesis.restart, "restart"), (nemesis.pause, 4), (nemesis.partition, "isolate", 4)]
    with Fleet(nemesis, size=3) as fleet:
        for fault, *how in rng.sample(faults, len(faults)):
            time.sleep(3)
            fleet.lose(0.4)
            fleet.fill()
            nemesis.inject(["flip-runs", "kill-executor"])
            time.sleep(3)
            fault(rng, [lab.leader], *how)
        time.sleep(3)
    nemesis.may_run.clear()


EPISODES = {"short-night": short_night, "elastic-turnover": turnover, "elastic-mass-loss": mass_loss}
