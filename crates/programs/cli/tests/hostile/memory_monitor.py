"""Measures the memory of workers from outside, as the kernel counts it."""

import contextlib
import re
import threading
from pathlib import Path

SAMPLE_INTERVAL_S = 0.004


def descendants(pid):
    children = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for listing in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, listing.read_text().split())
    return [process for child in children for process in (child, *descendants(child))]


def kib(pid, file, *fields):
    """Returns the sum of some fields of a file in /proc, or 0 if the process has ended."""
    try:
        lines = Path(f"/proc/{pid}/{file}").read_text().splitlines()
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return sum(int(line.split()[1]) for line in lines if line.split(":")[0] in fields)


def family_kib(pid):
    """Returns the current memory of a process and its descendants. Shared pages and code count once."""
    family = [pid, *descendants(pid)]
    data = sum(kib(process, "smaps_rollup", "Pss_Anon", "Pss_Shmem") for process in family)
    return data + max(kib(process, "status", "RssFile") for process in family)


def allowed_kib(worker, executor):
    """Returns the memory of both processes if the executor allocated up to its limit, or 0 before it has a limit."""
    try:
        limit = re.search(r"Max data size +(\d+)", Path(f"/proc/{executor}/limits").read_text())
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return int(limit[1]) // 1024 + kib(executor, "status", "RssFile") + kib(worker, "status", "RssAnon") if limit else 0


def is_alive(pid):
    return kib(pid, "status", "VmHWM") > 0


class MemoryMonitor:
    """While the block runs, samples each worker together with its descendants. `peak_mib` is the most seen."""

    def __init__(self, pids):
        self.pids = pids
        self.peak_mib = 0
        # The most that a descendant had allocated, which shows how close a task came to its hard limit.
        self.task_mib = 0
        self.allowed_mib = 0
        self.has_ended = threading.Event()
        self.thread = threading.Thread(target=self.sample)

    def __enter__(self):
        for pid in self.pids:
            # This resets the high-water mark, so that an earlier case's peak is not blamed on this one.
            with contextlib.suppress(OSError):
                Path(f"/proc/{pid}/clear_refs").write_text("5")
        self.thread.start()
        return self

    def __exit__(self, *_):
        self.has_ended.set()
        self.thread.join()
        self.note(kib(pid, "status", "VmHWM") for pid in self.pids)

    def sample(self):
        while not self.has_ended.wait(SAMPLE_INTERVAL_S):
            self.note(map(family_kib, self.pids))
            tasks_kib = [kib(task, "status", "VmData") for pid in self.pids for task in descendants(pid)]
            self.task_mib = max(self.task_mib, max(tasks_kib, default=0) / 1024)
            allowed = [allowed_kib(pid, task) for pid in self.pids for task in descendants(pid)]
            self.allowed_mib = max(self.allowed_mib, max(allowed, default=0) / 1024)

    def note(self, sizes_kib):
        self.peak_mib = max(self.peak_mib, max(sizes_kib) / 1024)
