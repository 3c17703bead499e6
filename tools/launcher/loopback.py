"""A few members and any number of elastic workers on loopback, which are added and lost one by one.

A worker may get a small disk, which is a tmpfs. The caller must then be root, in a mount namespace of its own.
"""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any, Self

from launcher import sh, start_worker

MEMBERS = 3
JOIN_LIMIT_S = 60


def free_address() -> str:
    with socket.create_server(("127.0.0.1", 0)) as unused:
        return f"127.0.0.1:{unused.getsockname()[1]}"


class Fleet:
    """Workers are numbered in the order of their start, and the first `MEMBERS` are the members."""

    def __init__(self, binary: object, folder: Path, flags: Sequence[object], member_disk: str | None = None) -> None:
        self.binary, self.folder, self.flags, self.member_disk = binary, folder, flags, member_disk
        self.addresses = [free_address() for _ in range(MEMBERS)]
        self.cluster = ",".join(self.addresses)
        self.processes: list[subprocess.Popen[bytes]] = []
        self.mounts = contextlib.ExitStack()

    def __enter__(self) -> Self:
        try:
            for n in range(MEMBERS):
                self.processes.append(self.start(n, self.member_disk))
            self.call("cluster", "init")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(range(len(self.processes)))
        self.mounts.close()

    def start(self, n: int, disk: str | None = None) -> "subprocess.Popen[bytes]":
        (data := self.folder / f"n{n}").mkdir(parents=True, exist_ok=True)
        if disk:
            sh(f"mount -t tmpfs -o size={disk},mode=700 tmpfs {data}")
            self.mounts.callback(sh, f"umount -l {data}")
        own = [f"--data={data}", f"--listen={self.addresses[n]}", f"--peers={self.cluster}", f"--failure-domain=machine-{n}"]
        role = ["--elastic"] * (n >= MEMBERS)
        return start_worker(self.binary, [*own, "--open", f"--runtime-dir={self.folder}", *role, *self.flags], self.folder / f"n{n}.log")

    def add(self, count: int, disk: str | None = None) -> range:
        """Starts elastic workers, and returns their numbers."""
        added = range(len(self.processes), len(self.processes) + count)
        for n in added:
            self.addresses.append(free_address())
            self.processes.append(self.start(n, disk))
        return added

    def live(self) -> list[int]:
        return [n for n, process in enumerate(self.processes) if process.poll() is None]

    def elastic(self) -> list[int]:
        return [n for n in self.live() if n >= MEMBERS]

    def kill(self, workers: Iterable[int]) -> None:
        victims = [self.processes[n] for n in workers if self.processes[n].poll() is None]
        for process in victims:
            os.killpg(process.pid, signal.SIGKILL)
        for process in victims:
            process.wait()

    def command(self, *words: object) -> list[str]:
        return list(map(str, [self.binary, *words, "--cluster", self.cluster]))

    def call(self, *words: object) -> str:
        done = subprocess.run(self.command(*words), stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if done.returncode:
            raise RuntimeError(f"`{' '.join(map(str, words))[:200]}` exited with {done.returncode}: {done.stderr[-2000:]}")
        return done.stdout.strip()

    def ask(self, *words: object) -> Any:
        return json.loads(self.call(*words, "--json"))

    def wait_until_up(self) -> None:
        deadline = time.monotonic() + JOIN_LIMIT_S
        while sum(it["state"] == "up" for it in self.ask("cluster", "status")["workers"]) < len(self.live()):
            if time.monotonic() > deadline:
                raise TimeoutError("some workers have not joined")
            time.sleep(0.1)

    def logs(self) -> str:
        return "".join(path.read_text(errors="replace") for path in self.folder.glob("n*.log"))

    def store_usage(self) -> Counter[str]:
        """Sums the requests and bytes that the workers have logged for the spill store. Killed workers log none."""
        usage: Counter[str] = Counter()
        for line in re.findall(r"used the spill store.*", self.logs()):
            usage.update({name: int(count) for name, count in re.findall(r"(writes|reads|\w+_bytes)=(\d+)", line)})
        return usage
