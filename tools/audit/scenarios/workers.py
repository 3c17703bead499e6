"""Checks which workers are excluded: the unsuitable ones must be, and healthy but overloaded ones must not."""

import time

import inputs
import jobs
from cluster import Cluster, repeating

SQL = "SELECT k, count(*), sum(i), count(DISTINCT v) FROM t GROUP BY k"


def write_input(options, files, rows):
    columns = {"k": inputs.number(options.seed, 30_000), "v": inputs.number(options.seed + 1, 1 << 40), "i": "i"}
    return inputs.Input(options.folder / "input", columns, files, rows)


def overload(options, history, random, rounds):
    """Forty equal workers have links of 300 KB/s. None may be lost, excluded or called slow."""
    table = write_input(options, 80, 150_000)
    cluster = Cluster(options, history, [f"m{it}" for it in range(40)])
    cluster.flags = {worker: {"network-rate": "300KB"} for worker in range(40)}

    def watch():
        for worker in cluster.workers():
            if worker["state"] != "up" or worker.get("slow") or worker.get("excluded"):
                history.violation("Overload", f"{worker}")
        time.sleep(2)

    with cluster, repeating(watch):
        for _ in rounds:
            report = jobs.run_and_check(cluster, table, SQL, jobs.draw_plan(history, random), options.folder / "output")
            history.record("reports", report=report)
            blamed = [report.get("slow_workers"), report.get("excluded_workers"), report["redone"]["lost_workers"]]
            if any(blamed):
                history.violation("Overload", f"{blamed}")


def unsuitable(options, history, random, rounds):
    """Two of seven workers may not read the input, or have less memory. One more worker fails during the job."""
    table = write_input(options, 40, 100_000)
    with Cluster(options, history, "abcdefg") as cluster:
        for _ in rounds:
            chosen = random.sample(range(7), 2)
            changed = {*chosen, *cluster.flags}
            cluster.flags = {it: random.choice([{"allow-path": "/nowhere"}, {"memory": "48MiB"}]) for it in chosen}
            for worker in changed:
                cluster.kill(worker)
                cluster.start(worker)
                cluster.await_recovery()
            history.record("fault: two unsuitable workers", flags=cluster.flags)
            progress = random.random() * 0.8
            faults = [random.choice(jobs.LOSSES)]
            flags = jobs.draw_plan(history, random) + ["--split-size", "1MiB"]
            jobs.run_with_faults(cluster, table, SQL, flags, faults, lambda it: it["progress"] >= progress, random)
