"""Saved tables under restarts, old disks, rebalancing, crashes and the loss of a majority."""

import collections
import contextlib
import itertools
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow
import pyarrow.parquet

import inputs
import jobs
from cluster import RECOVERY_TIMEOUT_S, Client, Cluster, read_proc, repeating, wait_until

ROWS_IN_A_VERSION = 3000
COPIES = 3


class VersionedTable:
    """A table that one writer replaces with increasing versions. No read may be stale, or mix two versions."""

    def __init__(self, cluster, name):
        self.cluster = cluster
        self.name = name
        self.folder = cluster.folder / name
        self.folder.mkdir()
        self.versions = itertools.count(1)
        self.confirmed = 0
        self.unknown = set()

    def write(self):
        version = next(self.versions)
        source = self.folder / "source"
        source.mkdir(exist_ok=True)
        for file in range(3):
            numbers = range(file, ROWS_IN_A_VERSION, 3)
            rows = pyarrow.table({"version": [version] * len(numbers), "n": numbers})
            pyarrow.parquet.write_table(rows, source / f"{file}.parquet")
        self.unknown.add(version)
        if version % 2:
            result = self.cluster.call("table", "put", self.name, source)
        else:
            sql = "SELECT max(version) AS version, n FROM t GROUP BY n"
            result = self.cluster.call("run", sql, "--table", f"t={source}", "--save", self.name)
        if result.returncode != 4:
            self.unknown.remove(version)
        if result.returncode == 0:
            self.confirmed = version
        return result.returncode == 0

    def read(self):
        oldest = self.confirmed
        output = self.folder / f"read-{threading.get_ident()}"
        result = self.cluster.call("table", "get", self.name, output)
        if result.returncode == 0:
            self.check(output, oldest, self.unknown)
            shutil.rmtree(output)
        elif result.returncode == 2 and oldest:
            self.cluster.history.violation("Saved", f"{self.name} has gone: {result.stderr}")
        return result.returncode == 0

    def check(self, folder, oldest, unknown=frozenset()):
        """A write whose outcome is `unknown` may take effect at any later time."""
        rows = pyarrow.parquet.read_table(folder).to_pydict()
        versions = set(rows["version"])
        if len(versions) != 1 or sorted(rows["n"]) != list(range(ROWS_IN_A_VERSION)):
            self.cluster.history.violation("Exact", f"{self.name} has {len(rows['n'])} rows, of {versions}")
        elif min(versions) < oldest and not versions <= unknown:
            self.cluster.history.violation("Saved", f"{self.name} went back from {oldest} to {versions}")
        else:
            self.cluster.history.record("exact answers")


def await_saves(cluster, tables, after):
    before = [table.confirmed for table in tables]
    if not wait_until(RECOVERY_TIMEOUT_S, lambda: all(it.confirmed > old + 1 for it, old in zip(tables, before))):
        cluster.history.violation("Available", f"nothing could be saved after {after}")


def replace_folder(source, target):
    shutil.rmtree(target, ignore_errors=True)
    subprocess.run(["cp", "-a", source, target], check=True)


def restarts(options, history, random, rounds):
    """Three of five workers save tables. One then returns with an old disk, and meets the two that missed the saves."""
    with Cluster(options, history, "abcde") as cluster:
        tables = [VersionedTable(cluster, name) for name in ["first", "second"]]
        old_disk = cluster.folder / "old-disk"
        old_memory = cluster.folder / "old-memory"
        with repeating(*(it.write for it in tables), *(it.read for it in tables)):
            for _ in rounds:
                victim, *others = random.sample(range(5), 5)
                majority, absent = [victim, *others[:2]], others[2:]
                fault = random.choice(["rolled back", "rolled back and rebooted", "copied and run elsewhere"])
                cluster.kill(victim)
                replace_folder(cluster.data(victim), old_disk)
                replace_folder(cluster.runtime(victim), old_memory)
                if fault == "copied and run elsewhere":
                    shutil.rmtree(cluster.runtime(victim))
                cluster.start(victim)
                cluster.await_recovery()
                await_saves(cluster, tables, "one restart")
                cluster.kill(*absent)
                for _ in range(3):
                    for _ in range(random.randint(1, 3)):
                        restarted = random.sample(majority, random.randint(1, 3))
                        cluster.kill(*restarted)
                        for worker in restarted:
                            cluster.start(worker)
                            history.record("fault: a restart in a bare majority", worker=worker)
                        time.sleep(random.random() * 2)
                    await_saves(cluster, tables, f"restarts of {restarted} among {majority}")
                cluster.kill(*majority)
                replace_folder(old_disk, cluster.data(victim))
                if fault == "rolled back and rebooted":
                    shutil.rmtree(cluster.runtime(victim))
                elif fault == "copied and run elsewhere":
                    replace_folder(old_memory, cluster.runtime(victim))
                history.record(f"fault: {fault}", worker=victim)
                for worker in [victim, *absent]:
                    cluster.start(worker)
                if cluster.call("table", "list", "--leader-timeout", "12s").returncode != 4:
                    history.violation("Saved", f"worker {victim} voted, though it was {fault}")
                jobs.heal(cluster)
                await_saves(cluster, tables, "healing")


@contextlib.contextmanager
def lagging(cluster, workers, random):
    """Lets the workers run only briefly at a time, so that their logs fall behind. They are left paused."""

    def step():
        for number in [signal.SIGCONT, signal.SIGSTOP]:
            for worker in workers:
                cluster.signal(worker, number)
            time.sleep(random.random() * 0.001)

    with repeating(step):
        yield


def recover(options, history, random, rounds):
    """Kills every worker as soon as a save is confirmed, and then recovers without each machine in turn."""
    for number in rounds:
        labels = random.choice(["ab", "aab", "aaab", "aabb", "abc", "abc", "abcde", "aabbc"])
        with Cluster(options, history, labels, name=f"cluster-{number}") as cluster:
            tables = [VersionedTable(cluster, name) for name in ["first", "second", "third"]]
            for table in tables:
                table.write()
            with repeating(*(lambda it=it: cluster.processes and it.write() for it in tables[1:])):
                with lagging(cluster, set(cluster.processes) - {cluster.leader()}, random):
                    for _ in range(random.randint(1, 3)):
                        tables[0].write()
                cluster.kill(*cluster.processes)
                confirmed = [table.confirmed for table in tables]
                for lost in sorted(set(labels)):
                    output = cluster.folder / f"without-{lost}"
                    folders = [cluster.data(worker) for worker, it in enumerate(labels) if it != lost]
                    command = [options.program, "recover", "--output", output, "--data", *folders]
                    result = subprocess.run(command, capture_output=True, text=True)
                    history.record(f"recover: exit {result.returncode}", labels=labels, got=result.stderr)
                    for table, oldest in zip(tables, confirmed):
                        if (output / "tables" / table.name).exists():
                            table.check(output / "tables" / table.name, oldest)
                        else:
                            history.violation("Saved", f"{output} of {labels} lacks {table.name}: {result.stderr}")
                # This lets the writes that were in progress finish.
                jobs.heal(cluster)


def rebalancing(options, history, random, rounds):
    """Injects a second fault while replicas move to a worker that is new, empty or back after a repair."""
    sql = "SELECT route_id, count(*), sum(weight_g), count(DISTINCT shipment_id) FROM t GROUP BY route_id"
    scans = ["--rows", "1500000", "--rows-per-file", "25000", "--seed", str(options.seed)]
    subprocess.run([options.program, "scans", "write", options.folder / "input", *scans], check=True, capture_output=True)
    rows = inputs.fingerprint_of_folder(options.folder / "input")
    totals = inputs.fingerprint(f"WITH t AS (FROM '{options.folder}/input/*.parquet') {sql}")
    with Cluster(options, history, "abcdefg", founders=6) as cluster:
        cluster.call("scans", "save", "t", *scans).check_returncode()
        names = {path.name for worker in range(6) for path in cluster.files(worker, "files")}

        def replicas_by_worker():
            return {it: names & {path.name for path in cluster.files(it, "files")} for it in range(7)}

        def fewest_copies():
            # A replica that moves during one listing is seen by the other.
            first, second = replicas_by_worker(), replicas_by_worker()
            counts = collections.Counter(name for it in first for name in first[it] | second[it])
            return min(counts[name] for name in names)

        def running_replicas():
            return sum(len(held) for worker, held in replicas_by_worker().items() if worker in cluster.processes)

        def is_balanced():
            counts = [len(held) for worker, held in replicas_by_worker().items() if worker in cluster.processes]
            return sum(counts) == COPIES * len(names) and min(counts) >= 0.55 * sum(counts) / len(counts)

        def check(words, output, expected):
            result = cluster.call(*words, output)
            if result.returncode != 0:
                history.violation("Available", f"{words}: {result.returncode}, {result.stderr[-700:]}")
            elif inputs.fingerprint_of_folder(output) != expected:
                history.violation("Exact", f"{words}")
            else:
                history.record("exact answers")
            shutil.rmtree(output, ignore_errors=True)
            time.sleep(1)

        def query():
            check(["run", sql, "--output"], options.folder / "output", totals)

        def read():
            check(["table", "get", "t"], options.folder / "read", rows)

        with repeating(query, read):
            for number in rounds:
                cause = "join" if number == 1 else random.choice(["empty disk", "return after repair"])
                target = 6 if cause == "join" else random.randrange(6)
                cluster.kill(target)
                if cause == "empty disk":
                    cluster.wipe(target)
                elif cause == "return after repair":
                    if not wait_until(RECOVERY_TIMEOUT_S, lambda: running_replicas() >= COPIES * len(names)):
                        history.violation("Repaired", f"the replicas of worker {target} were not made again")
                held = replicas_by_worker()[target]
                cluster.start(target)
                history.record(f"fault: {cause}", worker=target)
                wait_until(RECOVERY_TIMEOUT_S, lambda: replicas_by_worker()[target] != held and fewest_copies() >= COPIES)
                time.sleep(random.random() ** 3)
                fault = random.choice(["kill", "restart the leader", "pause", "pause the leader", "fill the disk"])
                leader = cluster.leader() if "leader" in fault else None
                victim = random.choice([target, random.randrange(6)]) if leader is None else leader
                history.record(f"fault: {fault}", worker=victim, is_balanced=is_balanced())
                jobs.inject(cluster, fault, victim, random)
                if wait_until(random.uniform(2, 14), lambda: fewest_copies() < COPIES):
                    history.violation("Saved", "a replica was deleted, and left its file with too few")
                cluster.start(victim)
                cluster.signal(victim, signal.SIGCONT)
                cluster.free_space(victim)
                cluster.await_recovery()
                if wait_until(RECOVERY_TIMEOUT_S, lambda: is_balanced() and fewest_copies() >= COPIES):
                    history.record("rebalanced")
                else:
                    history.violation("Repaired", f"replicas: {[len(it) for it in replicas_by_worker().values()]}")


def supervisor(options, history, random, rounds):
    """Crashes a local cluster's workers during jobs. They must restart, and `cluster down` must leave no process."""
    columns = {"k": inputs.number(options.seed, 3000), "v": inputs.number(options.seed + 1, 500_000), "i": "i"}
    table = inputs.Input(options.folder / "input", columns, 20, 250_000)
    sql = "SELECT k, count(*), sum(i), count(DISTINCT v) FROM t GROUP BY k"
    client = Client(options.program, history, str(options.folder / "cluster"))
    client.call("cluster", "up", "--workers", 5, "--cores", 1, "--memory", f"{options.memory_mib}MiB")

    def query():
        jobs.run_and_check(client, table, sql, [], options.folder / "output")

    def pids():
        return {it["id"]: it["pid"] for it in client.workers() if it["state"] == "up" and it.get("pid")}

    try:
        for _ in rounds:
            with ThreadPoolExecutor() as pool:
                before = wait_until(RECOVERY_TIMEOUT_S, lambda: len(found := pids()) == 5 and found) or pids()
                job = pool.submit(query)
                time.sleep(random.random())
                # Each job gets only one crash, because a task that crashes two workers correctly fails its job.
                victim = random.choice(sorted(before))
                number = random.choice([signal.SIGABRT, signal.SIGSEGV, signal.SIGBUS, signal.SIGKILL])
                os.kill(before[victim], number)
                history.record(f"fault: {number.name}", worker=victim)
                job.result()
            if number == signal.SIGKILL:
                if wait_until(2, lambda: pids().get(victim, before[victim]) != before[victim]):
                    history.violation("Available", f"{victim} was killed, and did not stay down")
                client.call("cluster", "up")
            if not wait_until(RECOVERY_TIMEOUT_S, lambda: pids().get(victim, before[victim]) != before[victim]):
                history.violation("Available", f"{victim} was not restarted after {number.name}")
    finally:
        client.call("cluster", "down")

    def left():
        return [it for it in os.listdir("/proc") if it.isdigit() and client.cluster in read_proc(f"/proc/{it}/cmdline")]

    if not wait_until(10, lambda: not left()):
        history.violation("Tidy", f"processes were left: {left()}")
