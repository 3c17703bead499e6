"""What the kernel says about a process, and the conditions that every engine starts from."""

import contextlib
import os
import time
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))
MEMORY_MIB = os.sysconf("SC_PAGE_SIZE") * os.sysconf("SC_PHYS_PAGES") >> 20
RUN_LIMIT_S = 600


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


def make_cold(folder):
    sync(folder)  # The kernel drops only clean pages.
    for file in parquet_files(folder):
        with open(file, "rb") as handle:
            os.posix_fadvise(handle.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def peak_mib(pid):
    """The high-water mark of a process's resident memory, or None once it has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for line in Path(f"/proc/{pid}/status").read_text().splitlines():
            if line.startswith("VmHWM"):
                return int(line.split()[1]) / 1024
    return None


def started_at(pid):
    """When a process started, in ticks since boot, or None once it has ended."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
        return int(fields[19]) if fields[0] != "Z" else None
    return None


def cpu_seconds(pid):
    """User and system time of a process, and of the children that it has waited for."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return sum(map(int, fields[11:15])) / os.sysconf("SC_CLK_TCK")


def confine(pid, memory_mib):
    """Puts a process in a cgroup of its own, so that its page cache counts too. None if that is not allowed."""
    v1 = Path("/sys/fs/cgroup/memory")
    base, limit = (v1, "memory.limit_in_bytes") if v1.is_dir() else (v1.parent, "memory.max")
    group = base / f"tidewater-bench-{pid}"
    try:
        group.mkdir()
        (group / limit).write_text(str(memory_mib << 20))
        (group / "cgroup.procs").write_text(str(pid))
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
