"""The recorder, which runs the workers and the commands, and writes the history."""

import collections
import contextlib
import itertools
import json
import os
import re
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "launcher"))
from launcher import CLIENTS_HOST, LocalCluster, Machines, sh, start_worker  # noqa: F401 (The episodes take them from here.)
from resident import mapped_kib

GRACE_S = 6
CALM_LIMIT_S = 180
# How long each may take to be whole again after an episode.
RECOVERY_LIMITS_S = {"workers": 120, "calls": CALM_LIMIT_S, "replicas": CALM_LIMIT_S}
GUESTS_HOST = "10.9.0.253"
S3_PORT = 7444
S3_KEY = "history"
# Every token, key and password contains this, and nothing that Tidewater prints or logs may.
SECRET = "must-stay-secret"
READ_ONLY_TOKEN = f"reader-{SECRET}"
STEP_FAULTS = ["kill", "lost reply"]


class Lab:
    """The cluster, its gateway and the history. It runs commands, and watches the processes from outside."""

    def __init__(self, args, cluster):
        self.args, self.cluster, self.folder, self.size = args, cluster, args.keep, args.workers
        self.began, self.history = time.monotonic(), open(args.keep / "history.jsonl", "w", buffering=1)
        self.lock, self.tags, self.serials = threading.RLock(), itertools.count(1), itertools.count()
        self.binaries = [args.binary] * self.size
        self.client_binaries = [args.binary]
        self.extra_flags, self.variables = [], {}
        # A worker's cap in MiB and its cores, if they are not the usual ones, and the cap of each running process.
        self.unusual_sizes, self.caps = {}, [args.memory_mib] * self.size
        self.machines = [list(range(first, self.size, args.machines)) for first in range(args.machines)]
        self.wanted, self.running, self.peaks = set(), {}, [0] * self.size
        # The members that have been drained, by worker, until their processes are stopped.
        self.drained = {}
        self.spare_folders = []
        # The keys of the confirmed inserts into each table of accounts.
        self.inserted, self.name_calls = collections.defaultdict(list), itertools.count()
        self.leader, self.gateway, self.is_over = 0, None, threading.Event()
        for name in ("out", "scratch", "tmp", "markers"):
            (self.folder / name).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", self.folder / "markers"], check=True)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", self.folder / "step_fault.so", Path(__file__).with_name("step_fault.c")], check=True)
        (self.folder / "token").write_text(f"history-{args.seed}-{SECRET}")
        (self.folder / "token").chmod(0o600)
        (self.folder / "users").write_text(f'[reader]\ntoken = "{READ_ONLY_TOKEN}"\n')
        (self.folder / "users").chmod(0o600)

    def has_old_clients(self):
        return bool(self.args.old) and self.args.binary in self.client_binaries

    def now(self):
        return round(time.monotonic() - self.began, 3)

    def record(self, type, **fields):
        with self.lock:
            self.history.write(json.dumps({"type": type, "at": self.now(), **fields}, default=str) + "\n")

    def observe(self, promises, what, got, expected, timed=False):
        """Records two values that must be equal. `timed` says that a slow machine could make them differ."""
        self.record("observation", promises=promises, what=what, got=got, expected=expected, timed=timed)

    def thread(self, function, *arguments):
        def guarded():
            try:
                function(*arguments)
            except Exception:
                self.record("error", trace=traceback.format_exc())

        (thread := threading.Thread(target=guarded, daemon=True)).start()
        return thread

    def scratch(self):
        return self.folder / "scratch" / str(next(self.serials))

    def start(self, n):
        with self.lock:
            (markers := self.folder / "markers" / str(n)).mkdir(exist_ok=True)
            cap, cores = self.unusual_sizes.get(n, (self.args.memory_mib, self.args.cores))
            if cap != self.caps[n]:
                self.caps[n], self.peaks[n] = cap, 0
            flags = ["--memory", f"{cap}MiB", "--cores", cores, "--runtime-dir", markers, "--health", f"10.9.0.{n + 1}:9001"]
            self.cluster.launch(n, flags + self.extra_flags, self.binaries[n], self.variables.get(n))
            self.wanted.add(n)

    def start_guest(self, name, port, *flags):
        """Starts one more worker, at an address that no partition of the members cuts off."""
        sh(f"ip address replace {GUESTS_HOST}/24 dev hub")
        flags += "--data", self.folder / name, "--listen", f"{GUESTS_HOST}:{port}", "--peers", ",".join(self.cluster.addresses)
        flags += "--memory", f"{self.args.memory_mib}MiB", "--cores", self.args.cores, "--failure-domain", port
        return start_worker(self.binaries[self.leader], [*flags, *self.cluster.flags], self.folder / f"{name}.log")

    def stop(self, n, how=signal.SIGKILL):
        with self.lock:
            self.wanted.discard(n)
            process = self.cluster.processes[n]
        if how == signal.SIGTERM and process.poll() is None:
            start = self.now()
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(GRACE_S + 20)
            self.record("sigterm", worker=n, start=start, end=self.now(), exit=process.poll())
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        if member := self.drained.pop(n, None):
            self.record("drained", worker=n, member=member, exit=process.returncode)

    def forget_marker(self, n):
        shutil.rmtree(self.folder / "markers" / str(n), ignore_errors=True)

    def is_ready(self, n):
        import http.client

        with contextlib.suppress(OSError, http.client.HTTPException):
            with contextlib.closing(http.client.HTTPConnection(f"10.9.0.{n + 1}", 9001, timeout=2)) as connection:
                connection.request("GET", "/readyz")
                return connection.getresponse().status == 200

    def start_gateway(self):
        words = [
            self.client_binaries[-1],
            "serve",
            "--cluster",
            ",".join(self.cluster.addresses),
            "--token-file",
            self.folder / "token",
            *([] if self.has_old_clients() else ["--users-file", self.folder / "users"]),
        ]
        with open(self.folder / "gateway.log", "a") as log:
            self.gateway = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0)

    def start_catalog(self):
        """Starts Iceberg's own REST catalog, with the namespace `db`."""
        project, folder = self.args.project.resolve(), self.folder / "catalog"
        folder.mkdir()
        words = ["java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", f"-Djava.io.tmpdir={folder}"]
        words += ["-cp", f"{project}/target/tools/rest-catalog/*", project / "crates/programs/cli/tests/storage/CatalogServer.java"]
        words += ["type=jdbc", "uri=jdbc:sqlite:served.db", "clients=1", "io-impl=org.apache.iceberg.hadoop.HadoopFileIO"]
        with open(self.folder / "catalog.log", "w") as log:
            self.catalog = subprocess.Popen([*words, f"warehouse={folder}"], stdin=-1, stdout=-1, stderr=log, cwd=folder)
        self.catalog_url = f"http://127.0.0.1:{int(self.catalog.stdout.readline())}"
        request = urllib.request.Request(f"{self.catalog_url}/v1/namespaces", b'{"namespace": ["db"]}', {"Content-Type": "application/json"})
        urllib.request.urlopen(request).close()

    def call(self, *words, binary=None, disturb=None, watch=None, output=None, offline=False, broken_output=None, variables=None, fault=None):
        """Runs a command to its end. `disturb` is a signal, its delay, and for SIGSTOP the length of the pause.

        `broken_output` is "closed pipe" or "full disk", which the command then meets on its standard output.
        `fault` is one of `STEP_FAULTS`, and the step after which it comes.
        """
        words = [*map(str, words), *([] if offline else ["--cluster", ",".join(self.cluster.addresses)])]
        result = {"words": words, "start": self.now()}
        with tempfile.TemporaryFile() as errors, open(output, "w+b") if output else tempfile.TemporaryFile() as out:
            stdout = open_broken_output(broken_output) if broken_output else out
            binary = binary or self.client_binaries[0]
            environment = variables and {**os.environ, **variables}
            if fault:
                environment = {**os.environ, "LD_PRELOAD": str(self.folder / "step_fault.so"), "FAULT": fault[0], "FAULT_STEP": str(fault[1])}
            child = subprocess.Popen(
                [binary, *words], stdin=subprocess.DEVNULL, stdout=stdout, stderr=errors, process_group=0, env=environment
            )
            if broken_output:
                os.close(stdout)
                result["disturbed"] = broken_output
            if self.args.old:
                result["release"] = "old" if binary == self.args.binary else "new"
            self.running[child] = result
            handle, signals = os.pidfd_open(child.pid), []
            if disturb:
                how, delay, pause = disturb
                signals = [(delay, how)] + [(delay + pause, signal.SIGCONT)] * (how == signal.SIGSTOP)
            while not select.select([handle], [], [], 0.01 if watch or signals else 1)[0]:
                if watch:
                    watch()
                if signals and self.now() - result["start"] >= signals[0][0]:
                    how = signals.pop(0)[1]
                    (os.killpg if how in (signal.SIGSTOP, signal.SIGCONT) else os.kill)(child.pid, how)
                    result.setdefault("disturbed", how.name)
            os.close(handle)
            result.update(exit=child.wait(), end=self.now())
            del self.running[child]
            errors.seek(0)
            message = errors.read().decode(errors="replace")
            if "the fault was injected" in message:
                result.setdefault("disturbed", f"{fault[0]} at step {fault[1]}")
            if job := re.findall(r"[Jj]ob ([0-9a-f]{16})", message):
                result["job"] = job[-1]
            if result["exit"] != 0:
                result["message"] = message[-700:]
            if variables:
                self.look_for_secrets(f"the errors of `{' '.join(words[:2])}`", message)
            out.seek(0)
            return result, None if output else out.read()

    def look_for_secrets(self, place, text):
        self.record("secrets", place=place, found=re.findall(rf"[\w-]*{SECRET}", text)[:3])

    def ask(self, *words, timeout="3s"):
        result, out = self.call(*words, "--json", "--leader-timeout", timeout)
        return result, json.loads(out) if result["exit"] == 0 else None

    def status(self):
        result, status = self.ask("cluster", "status")
        if not status:
            return []
        numbers = {address.split(":")[0]: n for n, address in enumerate(self.cluster.addresses)}
        members = [worker for worker in status["workers"] if worker.get("role") != "elastic"]
        # The spares of removal.py share the number after the last worker's.
        workers = [{**worker, "n": numbers.get(worker["address"].split(":")[0], self.size)} for worker in members]
        leader = next((worker["n"] for worker in workers if worker["leader"]), self.leader)
        self.leader = leader % self.size
        self.record(
            "status",
            start=result["start"],
            end=result["end"],
            leader=leader,
            term=status["term"],
            cluster=status["cluster_id"],
            states=[[worker["n"], worker["id"], worker["state"], bool(worker["slow"])] for worker in workers],
        )
        return workers

    def watch_status(self):
        while not self.is_over.wait(0.4):
            self.status()

    def watch_processes(self):
        """Samples memory, and restarts a worker that ended without being told to."""
        while not self.is_over.wait(0.03):
            for n in range(self.size):
                with self.lock:
                    process, cap = self.cluster.processes.get(n), self.caps[n]
                    if n in self.wanted and process.poll() is not None:
                        self.record(
                            "died", worker=n, exit=process.returncode, log=(self.folder / f"n{n}.log").read_text()[-1500:]
                        )
                        self.start(n)
                        time.sleep(0.2)
                if process and process.returncode is None and (mib := memory_mib(process.pid)) > self.peaks[n]:
                    # The parts of a sample are not read at one instant, so an excess must show twice.
                    peak = max(self.peaks[n], mib if mib <= cap else min(mib, memory_mib(process.pid)))
                    self.record("memory", worker=n, mib=peak, cap=cap)
                    with self.lock:
                        if cap == self.caps[n]:
                            self.peaks[n] = peak

    def watch_host(self):
        """Records the times at which this machine stalled, because those excuse a missed time bound."""
        with open(self.folder / "pulse", "wb", buffering=0) as file:
            while not self.is_over.is_set():
                start = self.now()
                time.sleep(0.1)
                os.pwrite(file.fileno(), b"x", 0)
                os.fsync(file.fileno())
                if self.now() - start > 0.6:
                    self.record("stall", start=start, end=self.now(), load=os.getloadavg()[0])


def open_broken_output(kind):
    if kind == "full disk":
        return os.open("/dev/full", os.O_WRONLY)
    reader, writer = os.pipe()
    os.close(reader)
    return writer


def read_proc(pid, name):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/{name}").read_text()
    return ""


def children(pid):
    with contextlib.suppress(OSError):
        return [
            int(child) for task in os.listdir(f"/proc/{pid}/task") for child in read_proc(pid, f"task/{task}/children").split()
        ]
    return []


def memory_mib(pid):
    """What a worker and its executors hold. Shared pages and the program's text count once."""

    def kib(process, name, fields):
        return sum(map(int, re.findall(rf"^(?:{fields}):\s+(\d+)", read_proc(process, name), re.M)))

    # A child that has not yet started its own program shows its parent's memory.
    family = [pid, *(child for child in children(pid) if read_proc(child, "cmdline") != read_proc(pid, "cmdline"))]
    private = sum(kib(process, "smaps_rollup", "Pss_Anon") for process in family)
    return round((private + mapped_kib(family)) / 1024, 1)


def listing(folder):
    return sorted(os.path.join(parent, name)[len(str(folder)) :] for parent, _, names in os.walk(folder) for name in names)


def until(condition, seconds, step=0.2):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(step)
    return result
