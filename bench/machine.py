"""Measures processes through /proc, and sets up the same starting conditions for every engine."""

import contextlib
import itertools
import os
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tools/launcher"))
from launcher import CLIENTS_HOST, LocalCluster, Machines, sh, start_worker  # noqa: F401 (The benchmarks take them from here.)
from loopback import MEMBERS, Fleet  # noqa: F401
from resident import mapped_kib

CORES = sorted(os.sched_getaffinity(0))
MEMORY_MIB = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") >> 20
RUN_TIMEOUT_S = 600
SAMPLE_INTERVAL_S = 0.02


@contextlib.contextmanager
def pinned(cores):
    """Processes that start in this block have the same first few cores, whichever engine they are."""
    os.sched_setaffinity(0, CORES[:cores])
    try:
        yield
    finally:
        os.sched_setaffinity(0, CORES)


def parquet_files(folder):
    return sorted(Path(folder).rglob("*.parquet"))


def sync(folder):
    for file in parquet_files(folder):
        with open(file, "rb") as handle:
            os.fsync(handle)


def drop_page_cache(folder):
    sync(folder)  # The kernel drops only clean pages.
    for file in parquet_files(folder):
        with open(file, "rb") as handle:
            os.posix_fadvise(handle.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def process_tree(pid):
    """Lists a process and its descendants. A worker runs its tasks in child processes."""
    children = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, listing.read_text().split())
    return [pid, *(process for child in children for process in process_tree(child))]


def signal_process_tree(pid, number):
    """The parent gets the signal first, so that it cannot start a child that the list lacks, or replace one."""
    before = process_tree(pid)
    os.kill(pid, number)
    for process in {*before, *process_tree(pid)} - {pid}:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, number)


def memory_mib(pid, file, *fields):
    """Sums some fields of one of the process's files in /proc. Returns None once the process has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        lines = [line.split() for line in Path(f"/proc/{pid}/{file}").read_text().splitlines()]
        if found := [int(line[1]) for line in lines if line[0].removesuffix(":") in fields]:
            return sum(found) / 1024
    return None


def peak_mib(pid):
    """Returns the high-water mark of one process's resident memory, or None once it has ended."""
    return memory_mib(pid, "status", "VmHWM")


def process_tree_mib(pid):
    """Returns the current memory of a process and its descendants. Shared pages and program text count once."""
    processes = process_tree(pid)
    if len(processes) == 1:
        return memory_mib(pid, "status", "VmRSS") or 0
    private = sum(memory_mib(process, "smaps_rollup", "Pss_Anon") or 0 for process in processes)
    return private + mapped_kib(processes) / 1024


class MemorySampler:
    """Samples some process trees in turn until the block ends. The kernel keeps no peak for a whole tree."""

    def __init__(self, pids):
        self.peak_mib = 0
        self.stopped = threading.Event()
        self.thread = threading.Thread(target=self.sample, args=[pids])

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.stopped.set()
        self.thread.join()

    def sample(self, pids):
        for pid in itertools.cycle(pids):
            self.peak_mib = max(self.peak_mib, process_tree_mib(pid))
            if self.stopped.wait(SAMPLE_INTERVAL_S):
                return


def started_at(pid):
    """Returns the start time of a process in ticks since boot, or None once it has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return int(fields[19]) if fields[0] != "Z" else None
    return None


def cpu_seconds(pid):
    """Returns the user and system time of a process and its descendants, including those that have ended."""

    def ticks(process):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
            return sum(map(int, fields[11:15]))
        return None

    # A child that is reaped between two readings moves its time to its parent, so then all are read again.
    while True:
        processes = process_tree(pid)
        readings = list(map(ticks, processes))
        if readings[0] is None:
            raise ProcessLookupError(f"process {pid} has ended")
        if None not in readings:
            return sum(readings) / os.sysconf("SC_CLK_TCK")


def add_to_cgroup(pid, limit_mib):
    """Puts a process tree in a new cgroup, so that its page cache counts too. Returns None if that is not allowed."""
    v1 = Path("/sys/fs/cgroup/memory")
    base, limit = (v1, "memory.limit_in_bytes") if v1.is_dir() else (v1.parent, "memory.max")
    group = base / f"tidewater-bench-{pid}"
    try:
        group.mkdir()
        (group / limit).write_text(str(limit_mib << 20))
        # Children that start after the first write are born in the cgroup.
        (group / "cgroup.procs").write_text(str(pid))
        for child in process_tree(pid)[1:]:
            with contextlib.suppress(ProcessLookupError):
                (group / "cgroup.procs").write_text(str(child))
    except OSError:
        remove_cgroup(group)
        return None
    return group


def remove_cgroup(group):
    """A killed process takes a moment to leave its cgroup."""
    deadline = time.monotonic() + 5
    while group.exists() and time.monotonic() < deadline:
        try:
            group.rmdir()
        except OSError:
            time.sleep(0.05)
