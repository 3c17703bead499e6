"""A cluster on loopback that records what its clients saw, and samples each worker's memory."""

import collections
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "tools/launcher"))
from resident import mapped_kib

CALL_TIMEOUT_S = 300
RECOVERY_TIMEOUT_S = 120
MEMORY_SAMPLE_INTERVAL_S = 0.05


class History:
    """Records events in a file of JSON lines, and counts them."""

    def __init__(self, folder):
        self.file = open(folder / "history.jsonl", "a", buffering=1)
        self.counts = collections.Counter()
        self.violations = []
        self.peak_mib = 0

    def record(self, what, **details):
        self.counts[what] += 1
        self.file.write(json.dumps({"at": time.time(), "what": what, **details}, default=str) + "\n")

    def violation(self, promise, message):
        self.violations.append(promise)
        self.record(f"violation of {promise}", message=message)
        print(f"BROKEN {promise} at {time.strftime('%X')}: {message}", flush=True)

    def print_summary(self):
        for what, count in sorted(self.counts.items()):
            print(f"{count:8}  {what}")
        print(f"{self.peak_mib:8.1f}  MiB, the peak of a worker with its executors")
        print(f"{len(self.violations):8}  violations", flush=True)
        return 1 if self.violations else 0


def wait_until(seconds, condition):
    deadline = time.monotonic() + seconds
    while not (outcome := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return outcome


@contextlib.contextmanager
def repeating(*steps):
    is_over = threading.Event()

    def repeat(step):
        while not is_over.wait(0.05):
            step()

    with ThreadPoolExecutor(len(steps)) as pool:
        threads = [pool.submit(repeat, step) for step in steps]
        try:
            yield
        finally:
            is_over.set()
        for thread in threads:
            thread.result()


def read_proc(path):
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def children(pid):
    try:
        threads = os.listdir(f"/proc/{pid}/task")
    except OSError:
        return []
    return [int(child) for thread in threads for child in read_proc(f"/proc/{pid}/task/{thread}/children").split()]


def descendants(pid):
    return [it for child in children(pid) for it in [child, *descendants(child)]]


def kib(text, name):
    return next((int(line.split()[1]) for line in text.splitlines() if line.startswith(name)), 0)


def process_tree_mib(pid, record_mib):
    """Returns the memory of a worker and its executors, measured as in `src/process_tree.rs`."""
    command = read_proc(f"/proc/{pid}/cmdline")
    processes = [pid] + [it for it in descendants(pid) if read_proc(f"/proc/{it}/cmdline") not in ("", command)]
    statuses = [read_proc(f"/proc/{it}/status") for it in processes]
    peak = max(kib(it, "VmHWM:") for it in statuses)
    if sum(kib(it, "RssAnon:") + kib(it, "RssFile:") + kib(it, "RssShmem:") for it in statuses) > record_mib * 1024:
        maps = [read_proc(f"/proc/{it}/smaps_rollup") for it in processes]
        peak = max(peak, sum(kib(it, "Pss_Anon:") for it in maps) + mapped_kib(processes))
    return peak / 1024


class Client:
    def __init__(self, program, history, cluster):
        self.program = program
        self.history = history
        self.cluster = cluster

    def call(self, *words, kill_after_s=None):
        """Runs a command. The exit code is None if it timed out, and -9 if it was killed as requested."""
        began = time.time()
        command = [self.program, *map(str, words), "--cluster", self.cluster]
        try:
            result = subprocess.run(command, capture_output=True, text=True, timeout=kill_after_s or CALL_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            if kill_after_s:
                self.history.record("fault: kill a client", began=began, sent=words)
                return subprocess.CompletedProcess(command, -signal.SIGKILL, "", "")
            self.history.violation("Ends", f"{command} did not end")
            return subprocess.CompletedProcess(command, None, "", "")
        if "--json" not in words:
            name = words[0] if words[0] == "run" else " ".join(words[:2])
            self.history.record(f"{name}: exit {result.returncode}", began=began, sent=words, got=result.stderr[-1500:])
        return result

    def call_json(self, *words):
        result = self.call(*words, "--json", "--leader-timeout", "5s")
        return json.loads(result.stdout) if result.returncode == 0 else None

    def workers(self):
        return (self.call_json("cluster", "status") or {"workers": []})["workers"]


class Cluster(Client):
    """Each worker's disk is a tmpfs of its own, so the caller must be in a private mount namespace."""

    def __init__(self, options, history, labels, founders=None, name="cluster"):
        self.options = options
        self.folder = options.folder / name
        self.labels = labels
        self.founders = founders or len(labels)
        # The scenario's seed must not choose the addresses, or two runs with one seed would collide.
        network = ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(2))
        self.addresses = [f"127.{network}.{worker + 1}:7440" for worker in range(len(labels))]
        super().__init__(options.program, history, ",".join(self.addresses[: self.founders]))
        self.processes = {}
        # These replace or add to a worker's flags when it next starts.
        self.flags = {}
        self.is_closed = False
        for worker in range(len(labels)):
            self.disk(worker).mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-osize=4G", "tmpfs", self.disk(worker)], check=True)
        self.memory = self.folder / "memory"
        self.memory.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.memory], check=True)
        threading.Thread(target=self.watch_memory, daemon=True).start()

    def __enter__(self):
        for worker in range(self.founders):
            self.start(worker)
        self.call("cluster", "init")
        self.await_recovery()
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)
        self.is_closed = True
        for worker in range(len(self.labels)):
            subprocess.run(["umount", "--lazy", self.disk(worker)], check=True)
        for log in self.folder.glob("*.log"):
            for line in log.read_text().splitlines():
                if "panicked" in line or "it crashed" in line or "worker crashed" in line:
                    self.history.violation("Available", f"{log}: {line}")

    def disk(self, worker):
        return self.folder / str(worker)

    def data(self, worker):
        return self.disk(worker) / "data"

    def runtime(self, worker):
        return self.memory / str(worker)

    def files(self, worker, kind):
        return [Path(folder, name) for folder, _, names in os.walk(self.data(worker) / kind) for name in names]

    def start(self, worker):
        if worker in self.processes:
            return
        self.runtime(worker).mkdir(exist_ok=True)
        flags = {
            "listen": self.addresses[worker],
            "peers": self.cluster,
            "failure-domain": self.labels[worker],
            "cores": self.options.cores,
            "memory": f"{self.options.memory_mib}MiB",
            "data": self.data(worker),
            "runtime-dir": self.runtime(worker),
            "die-with": os.getpid(),
            **self.flags.get(worker, {}),
        }
        command = [self.program, "node", "--open", *(f"--{flag}={value}" for flag, value in flags.items())]
        with open(self.folder / f"{worker}.log", "a") as log:
            self.processes[worker] = subprocess.Popen(command, stderr=log, start_new_session=True)

    def signal(self, worker, number):
        os.killpg(self.processes[worker].pid, number)

    def kill(self, *workers):
        workers = [worker for worker in workers if worker in self.processes]
        for worker in workers:
            if self.processes[worker].poll() is None:
                self.signal(worker, signal.SIGKILL)
            else:
                self.history.violation("Available", f"worker {worker} ended with {self.processes[worker].returncode}")
        for worker in workers:
            self.processes.pop(worker).wait()

    def wipe(self, worker):
        shutil.rmtree(self.data(worker), ignore_errors=True)

    def fill(self, worker):
        """Fills a worker's disk by shrinking it to its current contents."""
        used = shutil.disk_usage(self.disk(worker)).used
        subprocess.run(["mount", f"-oremount,size={used + 4096}", self.disk(worker)], capture_output=True)

    def free_space(self, worker):
        subprocess.run(["mount", "-oremount,size=4G", self.disk(worker)], check=True)

    def leader(self):
        return next((self.addresses.index(it["address"]) for it in self.workers() if it["leader"]), None)

    def await_recovery(self):
        def has_recovered():
            up = {it["address"] for it in self.workers() if it["state"] == "up"}
            return all(self.addresses[worker] in up for worker in self.processes)

        if not (outcome := wait_until(RECOVERY_TIMEOUT_S, has_recovered)):
            self.history.violation("Available", f"not every running worker is up: {self.workers()}")
        return outcome

    def watch_memory(self):
        while not self.is_closed:
            for worker, process in list(self.processes.items()):
                mib = process_tree_mib(process.pid, self.history.peak_mib)
                if mib > max(self.history.peak_mib, self.options.memory_mib):
                    self.history.violation("Bounded", f"worker {worker} took {mib:.1f} MiB")
                self.history.peak_mib = max(self.history.peak_mib, mib)
            time.sleep(MEMORY_SAMPLE_INTERVAL_S)
