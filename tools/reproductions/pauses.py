"""What a pause of many machines leaves of the disks for the next job."""

import contextlib
import json
import shutil
import signal
import time

from fixtures.services import tmpfs
from harness import case, expect, main, ok, wait
from steps import holders, machines, rollup, spawn, start

WORKERS = 18


@contextlib.contextmanager
def half_full(place):
    """Eighteen workers whose disks are half full of a table in three replicas."""
    place.mkdir()
    with contextlib.ExitStack() as stack:
        for n in range(WORKERS):
            stack.enter_context(tmpfs(place / f"n{n}", "150m"))
        start(cluster := stack.enter_context(machines(place, WORKERS, "--network-rate", "4MB")))
        cluster.ready(seconds=120)
        ok(cluster.call("scans", "save", "scans", "--rows", 16_000_000, "--rows-per-file", 100_000, timeout=400))
        wait(lambda: mean_replicas(cluster) == 3, "three replicas", 120)
        yield cluster


def mean_replicas(cluster):
    found = holders(cluster, range(WORKERS))
    return sum(map(len, found.values())) / len(found)


def pause_a_third(cluster, seconds):
    leader = cluster.leader()
    victims = [n for n in range(WORKERS) if n != leader][: WORKERS // 3]
    for how in signal.SIGSTOP, signal.SIGCONT:
        for n in victims:
            cluster.signal(how, n)
        time.sleep(seconds if how == signal.SIGSTOP else 0)


@case
def repair_leaves_a_running_job_its_disk_space(folder):
    """A third of the machines are paused three times for 12 s. The rollup then has as much disk as before, since no replica was lost.

    Bug: 2400
    """

    def troubles(name, pauses):
        with half_full(folder / name) as cluster:
            for _ in range(pauses):
                pause_a_third(cluster, 12)
                cluster.ready(seconds=120)
            report = folder / f"{name}.json"
            client = spawn(cluster, "run", rollup(), "--save", "totals", "--report", report, "--merge-on-reducers", "true")
            copies, fullest = mean_replicas(cluster), 0
            while client.poll() is None:
                fullest = max(fullest, *(shutil.disk_usage(cluster.data(n)).used >> 20 for n in range(WORKERS)))
                time.sleep(0.5)
            logs = "".join((cluster.folder / f"n{n}.log").read_text() for n in range(WORKERS))
            found = json.loads(report.read_text())
            full = sum("attempt failed" in line and "disk is full" in line for line in logs.splitlines())
            again = 100 * found["redone"]["input_bytes"] // found["input"]["bytes"]
            return client.returncode or full, (
                f"exit {client.returncode} after {found['seconds']:.0f} s, with {copies:.1f} replicas a file at its start, {fullest} of 150 MiB "
                f"on the fullest disk, {full} lines about attempts that met a full disk, and {again}% of the input read again")

    is_bad, calm = troubles("calm", 0)
    assert not is_bad, calm
    is_bad, after = troubles("paused", 3)
    expect(not is_bad, f"after the pauses: {after}. Without them: {calm}")


if __name__ == "__main__":
    main()
