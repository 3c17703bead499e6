"""Times commands on a local cluster that stays up between them."""

import argparse
import os
import time
from dataclasses import dataclass
from pathlib import Path

import machine


@dataclass(frozen=True)
class Timing:
    seconds: float
    # Of the workers and the client together.
    cpu_seconds: float


@dataclass(frozen=True)
class Binary:
    name: str
    path: Path


def binary(text: str) -> Binary:
    """Parses the argument `[NAME=]PATH`."""
    name, _, path = text.rpartition("=")
    if not Path(path).is_file():
        raise argparse.ArgumentTypeError(f"{path} is not a file")
    return Binary(name or Path(path).name, Path(path).resolve())


class TimedCluster(machine.LocalCluster):
    def up(self) -> None:
        super().up()
        self.pids: list[int] = [worker["pid"] for worker in self.workers()]

    def cpu_seconds(self) -> float:
        own = os.times()
        return float(own.children_user + own.children_system + sum(map(machine.cpu_seconds, self.pids)))

    def timed(self, *words: object, times: int = 1) -> tuple[Timing, str]:
        """Returns the total for running a command this many times, and its last output."""
        cpu_before = self.cpu_seconds()
        started = time.monotonic()
        outputs = [self.call(*words) for _ in range(times)]
        return Timing(time.monotonic() - started, self.cpu_seconds() - cpu_before), outputs[-1]
