"""Injects faults into jobs at chosen points: while runs are evicted, while a task is split, or at random."""

import contextlib
import glob
import json
import os
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import inputs
from cluster import RECOVERY_TIMEOUT_S, Cluster, children, repeating, wait_until
from damage import PAGE_BYTES, damage

PLANS = {
    "direct": ["--levels", "1", "--merge-on-reducers", "false"],
    "grid": ["--levels", "2"],
    "reduce-side merge": ["--merge-on-reducers", "true"],
}
LOSSES = ["kill", "kill the leader", "restart", "restart the leader", "pause", "pause the leader", "kill executors"]
DISK_FAULTS = ["flip bits", "delete runs", "truncate runs", "swap pages", "fill the disk"]


def flip_temporary_files(cluster, random):
    """Damages the unlinked files that executors have open. It stops after one executor, or at the deadline."""

    def flip_any():
        executors = [pid for process in cluster.processes.values() for pid in children(process.pid)]
        for path in (path for pid in executors for path in glob.glob(f"/proc/{pid}/fd/*")):
            with contextlib.suppress(OSError):
                status = os.stat(path)
                is_on_disk = os.readlink(path).startswith(str(cluster.folder))
                if is_on_disk and status.st_nlink == 0 and status.st_size >= 2 * PAGE_BYTES:
                    damage(path, "flip bits", random)
                    cluster.history.record("bits flipped in temporary files")
                    return True
        return False

    wait_until(5, flip_any)


def inject(cluster, fault, victim, random):
    if fault in ("kill", "kill the leader", "restart", "restart the leader"):
        cluster.kill(victim)
        if fault.startswith("restart"):
            cluster.start(victim)
    elif fault == "empty disk":
        cluster.kill(victim)
        cluster.wipe(victim)
    elif fault == "restart all":
        cluster.kill(*cluster.processes)
        heal(cluster)
    elif fault == "flip bits in temporary files":
        flip_temporary_files(cluster, random)
    elif fault.startswith("pause"):
        cluster.signal(victim, signal.SIGSTOP)
    elif fault == "kill executors":
        for executor in children(cluster.processes[victim].pid):
            try:
                os.kill(executor, signal.SIGKILL)
            except ProcessLookupError:
                pass
    elif fault == "fill the disk":
        cluster.fill(victim)
    else:
        for path in cluster.files(victim, "runs"):
            try:
                damage(path, fault, random)
            except FileNotFoundError:
                pass


def heal(cluster):
    for worker in range(cluster.founders):
        cluster.start(worker)
        cluster.signal(worker, signal.SIGCONT)
        cluster.free_space(worker)
    cluster.await_recovery()


def inject_for_a_while(cluster, fault, random):
    leader = cluster.leader() if "leader" in fault else None
    victim = random.randrange(cluster.founders) if leader is None else leader
    inject(cluster, fault, victim, random)
    cluster.history.record(f"fault: {fault}", worker=victim)
    time.sleep(random.uniform(0, 8))
    heal(cluster)


def run_and_check(client, table, sql, flags, output):
    """Compares the job's answer with DuckDB's, and returns its report."""
    report = output.with_suffix(".json")
    report.unlink(missing_ok=True)
    result = client.call("run", sql, "--table", f"t={table.folder}", "--output", output, "--report", report, *flags)
    if result.returncode != 0:
        client.history.violation("Available", f"{sql} {flags}: {result.returncode}, {result.stderr[-700:]}")
    elif inputs.fingerprint_of_folder(output) == table.answer(sql):
        client.history.record("exact answers")
    else:
        evidence = shutil.copytree(output, output.with_name(f"wrong-{time.time_ns()}"))
        shutil.copytree(table.folder, evidence / "input")
        client.history.violation("Exact", f"{sql} {flags}: see {evidence}")
    shutil.rmtree(output, ignore_errors=True)
    return json.loads(report.read_text()) if report.exists() else {}


def run_with_faults(cluster, table, sql, flags, faults, is_due, random):
    """Injects each fault once `is_due` is true of the job's report. The faults last until the job has ended."""
    with ThreadPoolExecutor() as pool:
        job = pool.submit(run_and_check, cluster, table, sql, flags, cluster.options.folder / "output")

        def is_time():
            running = [it["id"] for it in cluster.call_json("job", "list") or [] if it["state"] == "running"]
            report = running and cluster.call_json("job", "show", running[0])
            return job.done() or (report and is_due(report))

        healthy = set(range(cluster.founders))
        for fault in faults:
            leader = cluster.leader()
            while not is_time():
                time.sleep(0.05)
            if job.done():
                break
            victim = leader if "leader" in fault and leader in healthy else random.choice(sorted(healthy))
            healthy.remove(victim)
            inject(cluster, fault, victim, random)
            cluster.history.record(f"fault: {fault}", worker=victim)
            time.sleep(random.random() * 2)
        report = job.result()
    cluster.history.record("reports", flags=flags, faults=faults, report=report)
    if any(stage.get("split") for stage in report.get("stages", [])):
        cluster.history.record("jobs that reported a split task")
    if report.get("redone", {}).get("input_bytes"):
        cluster.history.record("jobs that read input again")
    heal(cluster)


def check_runs_are_removed(cluster):
    def left():
        return [path for worker in cluster.processes for path in cluster.files(worker, "runs")]

    if not wait_until(RECOVERY_TIMEOUT_S, lambda: not left()):
        cluster.history.violation("Tidy", f"runs were left: {left()[:5]}")


def draw_plan(history, random):
    name = random.choice(list(PLANS))
    history.record(f"plan: {name}")
    return PLANS[name] + [f"--compress={random.choice(['true', 'false'])}"]


def splits(options, history, random, rounds):
    table, queries = inputs.hot_values(options.folder / "input", options.seed)
    with Cluster(options, history, "abcdef") as cluster:
        for _ in rounds:
            # After a late loss, the recomputed tasks are split among idle slots.
            progress = random.choice([0, 0, 0.7, 0.85])

            def is_split(report):
                return report["progress"] >= progress and any(it["split"] for it in report.get("stages", []))

            faults = random.choices(LOSSES + ["flip bits", "delete runs"], k=random.randint(1, 2))
            run_with_faults(cluster, table, random.choice(queries), draw_plan(history, random), faults, is_split, random)
        check_runs_are_removed(cluster)


def evictions(options, history, random, rounds):
    table, [sql] = inputs.large_runs(options.folder / "input", options.seed, width=options.memory_mib * 3 // 8)
    with Cluster(options, history, "abc") as cluster:
        for _ in rounds:
            progress = random.random() * 0.8

            def has_evicted(report):
                names = [path.name for worker in range(3) for path in cluster.files(worker, "runs")]
                return report["progress"] >= progress and sum("evicted" in name for name in names) >= 3

            faults = [random.choice(2 * DISK_FAULTS + LOSSES + 3 * ["flip bits in temporary files"])]
            flags = draw_plan(history, random) + ["--replicas", "2", "--split-size", "2MiB"]
            flags += random.choice([[], ["--task-memory", "16MiB"]])
            run_with_faults(cluster, table, sql, flags, faults, has_evicted, random)
        check_runs_are_removed(cluster)


def crowding(options, history, random, rounds):
    """Jobs that evict and jobs that split share the workers' memory, while one fault follows another."""
    large = inputs.large_runs(options.folder / "input", options.seed, width=options.memory_mib // 4)
    hot = inputs.hot_values(options.folder / "hot-input", options.seed)
    with Cluster(options, history, "abc") as cluster:

        def client(name, table, queries):
            def step():
                flags = draw_plan(history, random) + ["--replicas", "2"]
                run_and_check(cluster, table, random.choice(queries), flags, options.folder / name)

            return step

        with repeating(client("first", *large), client("second", *hot), client("third", *hot)):
            for _ in rounds:
                time.sleep(random.uniform(2, 10))
                inject_for_a_while(cluster, random.choice(DISK_FAULTS + LOSSES), random)
        check_runs_are_removed(cluster)


def outliers(options, history, random, rounds):
    with Cluster(options, history, "abcd") as cluster:
        for _ in rounds:
            table, queries = inputs.outliers(options.folder / "input", random)
            history.record("inputs", columns=table.columns)
            for sql in queries:
                progress = random.random() * 0.7
                faults = [random.choice(["restart", "restart the leader", "kill executors"])] * (random.random() < 0.3)
                flags = draw_plan(history, random)
                run_with_faults(cluster, table, sql, flags, faults, lambda it: it["progress"] >= progress, random)


def pipelines(options, history, random, rounds):
    """Joins, unions and nested aggregations run on hot values, so their tasks spill and are split."""
    table, _ = inputs.hot_values(options.folder / "input", options.seed)
    with Cluster(options, history, "abcde") as cluster:
        for _ in rounds:
            progress = random.random() * 0.9
            faults = random.choices(LOSSES + DISK_FAULTS + 4 * ["flip bits in temporary files"], k=random.randint(1, 2))
            flags = draw_plan(history, random) + random.choice([[], ["--task-memory", "16MiB"]])
            sql = random.choice(inputs.PIPELINES)
            run_with_faults(cluster, table, sql, flags, faults, lambda it: it["progress"] >= progress, random)
        check_runs_are_removed(cluster)
