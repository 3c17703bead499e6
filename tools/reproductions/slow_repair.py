"""Repair after long absences, under new leaders and beside jobs."""

import signal
import time

import harness
import pyarrow as pa
import pyarrow.parquet as pq
from harness import case, expect, main, ok, racy_bug
from racks import RACKS, WORKERS, failure_to_save, four_racks
from steps import eventually, holders, machines, show, start, submit, tables

# Importing `racks` has registered its cases.
harness.CASES.clear()


def pause_a_rack(cluster, seconds, leader_restarts=0):
    """Returns how many replicas are not in their old places, 50 s after the rack's return."""
    assert not (before := failure_to_save(cluster)), before
    places = holders(cluster, range(WORKERS))
    away = RACKS[(cluster.leader() + 3) % WORKERS]
    rack, others = ([n for n in range(WORKERS) if (RACKS[n] == away) == is_away] for is_away in (True, False))
    cluster.signal(signal.SIGSTOP, *rack)
    until = time.monotonic() + seconds
    time.sleep(12)
    for _ in range(leader_restarts):
        cluster.kill(leader := cluster.leader())
        start(cluster, leader)
        cluster.ready(*others)
        time.sleep(7)
    time.sleep(max(0, until - time.monotonic()))
    cluster.signal(signal.SIGCONT, *rack)
    cluster.ready(seconds=120)
    time.sleep(10)
    eventually(lambda: holders(cluster, range(WORKERS)) == places, 40)
    now = holders(cluster, range(WORKERS))
    return sum(len(workers.intersection(rack) - now.get(file, set())) for file, workers in places.items())


@case
def a_cluster_can_save_after_a_rack_was_away_for_80_s(folder):
    """Once a rack is back with all its files, the cluster can save as much as before.

    Bug: 3001
    """
    with four_racks(folder, 8) as cluster:
        pause_a_rack(cluster, 80)
        expect(not (found := failure_to_save(cluster)), f"a save of 7 MiB gave {found}")


@racy_bug
def a_rack_gets_its_places_back_although_the_leader_has_changed(folder):
    """A worker that returns before it is given up gets its replicas' places back.

    Bug: 3002
    Class: PROMISE
    Promise: 2.9
    Trigger: disks that are three quarters full, and leaders that restart while a rack is away.
    Symptom: the rack gets its places back, but seconds later rebalancing moves 5 to 8 of its replicas away.
    Cause: not traced. Shares are probably judged before the dropped stand-ins are reported as surplus or as free space.
    Fix: let rebalancing wait until the workers' reports show that.
    """
    with four_racks(folder, 8) as cluster:
        expect(not (moved := pause_a_rack(cluster, 0, leader_restarts=3)), f"{moved} replicas did not get their places back")


@case
def repair_does_not_wait_for_a_job_that_reads_no_replica(folder):
    """A death during a long job, which reads only an external file, is repaired as soon as any other.

    Bug: 3003
    """
    pq.write_table(pa.table({"k": pa.array(range(10**6, 9 * 10**6))}), folder / "t.parquet", row_group_size=10000)
    with machines(folder, 4) as cluster:
        start(cluster)
        cluster.ready()
        ok(cluster.call("scans", "save", "saved", "--rows", 40000, "--rows-per-file", 2000))
        job = submit(cluster, "SELECT max(md5(repeat(CAST(k AS STRING), 3000))) AS m FROM t", "--table", f"t={folder}/t.parquet",
                     "--split-size", "64KiB", "--save", "other", "--priority", "low")
        cluster.kill((cluster.leader() + 1) % 4)
        time.sleep(5)
        is_repaired = eventually(lambda: tables(cluster)["saved"]["copies"] == 3, 40)
        assert show(cluster, job)["state"] == "running"
        expect(is_repaired, "45 s after the death, the table lacks replicas")


if __name__ == "__main__":
    main()
