"""Rarer faults of one worker: damage to its files, a slow processor, a full disk, a jumping clock, and strangers."""

import contextlib
import functools
import os
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import Any

from lab import children, sh, start_worker, until
from scenarios import stopped

PAGE_BYTES = 4096
ON_RUNS = ["flip-runs", "delete-runs", "truncate-runs", "swap-pages"]
CLOCK_JUMPS_S = [-86_400, -3_600, -20, 20, 3_600, 86_400]
# Adds the seconds that the link CLOCK_OFFSET names to the time of day.
SHIFTED_CLOCK = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    char seconds[16] = {0};
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && readlink(CLOCK_OFFSET, seconds, 15) > 0) time->tv_sec += atol(seconds);
    return result;
}
"""


def files_under(folder: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(folder) for name in names]


def spoil(path: Path, kind: str, rng: Random) -> bool:
    """Damages a file in place, unless it is tiny or has gone."""
    with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
        size = os.fstat(file.fileno()).st_size
        if kind == "delete-runs":
            path.unlink()
        elif size < 2 * PAGE_BYTES:
            return False
        elif kind == "truncate-runs":
            file.truncate(rng.randrange(size))
        elif kind == "swap-pages":
            offsets = [page * PAGE_BYTES for page in rng.sample(range(size // PAGE_BYTES), 2)]
            pages = [os.pread(file.fileno(), PAGE_BYTES, offset) for offset in offsets]
            for page, offset in zip(pages, reversed(offsets), strict=True):
                os.pwrite(file.fileno(), page, offset)
        else:
            byte = os.pread(file.fileno(), 1, offset := rng.randrange(size)) or b"\0"
            os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << rng.randrange(8)]), offset)
        return True
    return False


def spoil_runs(nemesis: Any, rng: Random, victims: list[int], kind: str) -> None:
    """Damages all of a worker's runs, or one of the unlinked files that any executor has open."""
    cluster = nemesis.lab.cluster

    def temporary_files() -> Iterator[Path]:
        for pid in [pid for process in list(cluster.processes.values()) for pid in children(process.pid)]:
            with contextlib.suppress(OSError):
                for path in Path(f"/proc/{pid}/fd").iterdir():
                    if os.readlink(path).startswith(f"{cluster.folder}/n") and path.stat().st_nlink == 0:
                        yield path

    with nemesis.fault(kind, victims, impairs=False) as event:
        if kind == "flip-temporary":
            event["files"] = until(lambda: any(spoil(path, kind, rng) for path in temporary_files()), 5, 0.02)
        else:
            runs = cluster.data(victims[0]) / "runs"
            event["files"] = until(lambda: sum(spoil(path, kind, rng) for path in files_under(runs)), 4, 0.02)


def flip_small_file(nemesis: Any, rng: Random, victims: list[int], kind: str) -> None:
    """Flips a bit of the restart marker, or of a file beside the log, while the worker is down."""
    lab, [n] = nemesis.lab, victims
    with stopped(nemesis, kind, victims):
        data = lab.cluster.data(n)
        paths = files_under(lab.folder / f"markers/{n}") if kind == "flip-marker" else [*data.glob("*"), *data.glob("log/*")]
        if paths := [path for path in paths if path.is_file() and path.stat().st_size and path != data / "log/log"]:
            nemesis.flip(rng, rng.choice(sorted(paths)))


def slow_processor(nemesis: Any, rng: Random, victims: list[int], kind: str) -> None:
    with nemesis.fault(kind, victims, impairs=False):
        for _ in range(10 * rng.choice([3, 10, 25])):
            for how, seconds in (signal.SIGSTOP, 0.092), (signal.SIGCONT, 0.008):
                nemesis.lab.cluster.signal(how, *victims)
                time.sleep(seconds)


def start_twice(nemesis: Any, _rng: Random, victims: list[int], kind: str) -> None:
    lab, [n] = nemesis.lab, victims
    with nemesis.fault(kind, victims, impairs=False):
        flags = ["--data", lab.cluster.data(n), "--listen", "127.0.0.1:0", "--memory", "64MiB", *lab.cluster.flags]
        code = start_worker(lab.binaries[n], flags, lab.scratch(), ["timeout", "--signal=KILL", 20]).wait()
        lab.observe("2.3", f"a second process on the folder of worker {n} was refused", code in (1, 2), True, timed=True)


def send_garbage(nemesis: Any, rng: Random, victims: list[int], kind: str) -> None:
    host, port = nemesis.lab.cluster.addresses[victims[0]].split(":")
    with nemesis.fault(kind, victims, impairs=False), contextlib.ExitStack() as stack, contextlib.suppress(OSError):
        for _ in range(200):
            connection = stack.enter_context(socket.create_connection((host, port), 2))
            connection.send(rng.choice([b"", b"\x16\x03\x01\x3f\xff"]) + rng.randbytes(3000))
        time.sleep(2)


ODD_FAULTS: dict[str, Callable[[Any, Random, list[int], str], None]] = {
    **dict.fromkeys([*ON_RUNS, "flip-temporary"], spoil_runs),
    **dict.fromkeys(["flip-marker", "flip-small-file"], flip_small_file),
    "slow-processor": slow_processor,
    "start-twice": start_twice,
    "garbage": send_garbage,
}


def odd_faults(nemesis: Any, _client: Any) -> None:
    """Each of those faults comes twice, beside passing ones."""
    for kind in nemesis.random.sample(2 * list(ODD_FAULTS), 2 * len(ODD_FAULTS)):
        while not nemesis.launch(functools.partial(ODD_FAULTS[kind], nemesis), 1, None, kind):
            time.sleep(0.2)
        if nemesis.random.random() < 0.3:
            nemesis.inject(nemesis.PASSING)


def deleted_folder(nemesis: Any, _client: Any) -> None:
    """A worker's data folder is deleted while it runs."""
    lab, n = nemesis.lab, nemesis.random.choice([nemesis.lab.leader, *nemesis.everyone])
    nemesis.damaged = [n], lab.now()
    with nemesis.fault("deleted-folder", [n]):
        shutil.rmtree(lab.cluster.data(n), ignore_errors=True)
        time.sleep(nemesis.random.uniform(1, 4))
        lab.stop(n)
        shutil.rmtree(lab.cluster.data(n), ignore_errors=True)
        lab.start(n)


@contextlib.contextmanager
def own_disk(nemesis: Any, n: int) -> Iterator[None]:
    """Moves a worker's data folder to a file system of its own, which `full_disk` can fill."""
    data, aside = nemesis.lab.cluster.data(n), nemesis.lab.scratch()
    with stopped(nemesis, "kill", [n]):
        sh(f"mv {data} {aside} && mkdir {data} && mount -t tmpfs -o size=4G tmpfs {data} && cp -aT {aside} {data} && rm -r {aside}")
    yield
    with stopped(nemesis, "kill", [n]):
        sh(f"cp -a {data} {aside} && umount --lazy {data} && mv -T {aside} {data}")


@contextlib.contextmanager
def full_disk(nemesis: Any, n: int) -> Iterator[None]:
    """Shrinks a worker's `own_disk` to what it holds."""
    data = nemesis.lab.cluster.data(n)

    def shrink() -> bool:
        size = shutil.disk_usage(data).used + PAGE_BYTES
        return subprocess.run(["mount", f"-oremount,size={size}", data], capture_output=True).returncode == 0

    with nemesis.fault("full-disk", [n]):
        until(shrink, 5, 0)
        yield
        sh(f"mount -o remount,size=4G {data}")


def filling_disk(nemesis: Any, _client: Any) -> None:
    n = nemesis.random.choice(nemesis.everyone)
    with own_disk(nemesis, n):
        for _ in range(4):
            with full_disk(nemesis, n):
                time.sleep(nemesis.random.uniform(2, 8))
            time.sleep(2)


def clock_jumps(nemesis: Any, _client: Any) -> None:
    """One worker's time of day jumps by up to a day, either way. The machine's own clock is not touched."""
    lab, n = nemesis.lab, nemesis.random.choice(nemesis.everyone)
    library, offset = lab.scratch(), lab.scratch()
    words = ["cc", "-shared", "-fPIC", f'-DCLOCK_OFFSET="{offset}"', "-o", library, "-xc", "-"]
    subprocess.run(words, input=SHIFTED_CLOCK.encode(), check=True)
    with stopped(nemesis, "kill", [n]):
        lab.variables[n] = {"LD_PRELOAD": str(library)}
    for seconds in nemesis.random.sample(CLOCK_JUMPS_S, len(CLOCK_JUMPS_S)):
        with nemesis.fault("clock-jump", [n], impairs=False, seconds=seconds):
            offset.symlink_to(str(seconds))
            time.sleep(nemesis.random.uniform(3, 10))
            offset.unlink()
    with stopped(nemesis, "kill", [n]):
        del lab.variables[n]


EPISODES = {"odd-faults": odd_faults, "deleted-folder": deleted_folder, "full-disk": filling_disk, "clock-jumps": clock_jumps}
