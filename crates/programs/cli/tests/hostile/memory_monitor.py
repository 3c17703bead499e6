"""Measures the memory of workers from outside, as the kernel counts it."""

import contextlib
import re
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[5] / "tools/launcher"))
from resident import mapped_kib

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


def allocation_limit_kib(executor):
    """Returns 0 before the executor has a limit."""
    try:
        limit = re.search(r"Max data size +(\d+)", Path(f"/proc/{executor}/limits").read_text())
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return int(limit[1]) // 1024 if limit else 0


def highest_limit_kib(executors):
    return max(map(allocation_limit_kib, executors), default=0)


def is_alive(pid):
    return kib(pid, "status", "VmHWM") > 0


class MemoryMonitor:
    """While the block runs, samples each worker together with its descendants. `peak_mib` is the most seen."""

    def __init__(self, pids):
        self.pids = pids
        self.peak_mib = 0
        # The most that a descendant had allocated, which shows how close a task came to its hard limit.
        self.task_mib = 0
        # The most that a worker would have had, if its executor had allocated up to that limit.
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
            for pid in self.pids:
                self.sample_worker(pid)

    def sample_worker(self, pid):
        """Shared pages and code count once."""
        tasks = descendants(pid)
        family = [pid, *tasks]
        private = sum(kib(process, "smaps_rollup", "Pss_Anon") for process in family)
        shared = sum(kib(process, "status", "RssShmem") for process in tasks)
        texts = [kib(process, "status", "RssFile") for process in family]
        limit = highest_limit_kib(tasks)
        # Shared memory counts against an executor's limit.
        allowed_data = limit + kib(pid, "status", "RssAnon") if limit else 0
        self.task_mib = max([self.task_mib, *(kib(task, "status", "VmData") / 1024 for task in tasks)])
        # Counting the pages one by one is slow, so it is done only if the code that is not shared could raise a peak.
        if private + shared + sum(texts) > self.peak_mib * 1024 or allowed_data + sum(texts) > self.allowed_mib * 1024:
            mapped = mapped_kib(family)
            self.note([private + mapped])
            if limit:
                # Shared memory may have been touched or released meanwhile, and must not be taken for code.
                code = min(mapped - shared, sum(texts))
                # A job with more code lowers the limit before it runs that code. If one began during the count, its
                # pages must not be added to the earlier limit.
                lowered_by = max(0, limit - (highest_limit_kib(tasks) or limit))
                allowed = allowed_data + max(code - lowered_by, *texts)
                self.allowed_mib = max(self.allowed_mib, allowed / 1024)

    def note(self, sizes_kib):
        self.peak_mib = max(self.peak_mib, max(sizes_kib) / 1024)
