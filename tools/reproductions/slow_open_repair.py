"""Open bugs of repair after long absences, under new leaders and beside jobs, and of what a report says about a pause."""

import json
import signal
import time

import harness
import pyarrow as pa
import pyarrow.parquet as pq
from harness import expect, main, ok, open_bug, racy_bug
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


@open_bug
def a_cluster_can_save_after_a_rack_was_away_for_80_s(folder):
    """Once a rack is back with all its files, the cluster can save as much as before.

    Bug: 3001
    Class: REFUSAL
    Promise: 4.1
    Trigger: disks that are three quarters full of small tables, and one rack of four that is away for over a minute.
    Symptom: only that rack has room, so a save of 7 MiB exits with 1.
    Cause: repair gives the rack up after 60 s, fills the others, and forgets its stand-ins. The rack then deletes its replicas as surplus.
        `Rebalancer` balances each table alone, and skips small ones.
    Fix: rebalance by each disk's total use.
    """
    with four_racks(folder, 8) as cluster:
        pause_a_rack(cluster, 80)
        expect(not (found := failure_to_save(cluster)), f"a save of 7 MiB gave {found}")


@open_bug
def a_rack_gets_its_places_back_although_the_leader_has_changed(folder):
    """A worker that returns before it is given up gets its replicas' places back.

    Bug: 3002
    Class: PROMISE
    Promise: 2.9
    Trigger: the leader restarts while a rack is away.
    Symptom: the rack's replicas stay on the other workers, whose room is then less for good.
    Cause: `StandIns` is only in the leader's memory.
    Fix: as for 3001.
    """
    with four_racks(folder, 8) as cluster:
        expect(not (moved := pause_a_rack(cluster, 0, leader_restarts=3)), f"{moved} replicas did not get their places back")


@open_bug
def repair_does_not_wait_for_a_job_that_reads_no_replica(folder):
    """A death during a long job, which reads only an external file, is repaired as soon as any other.

    Bug: 3003
    Class: PROMISE
    Promise: 2.9
    Trigger: any job is open when a member dies.
    Symptom: files keep two replicas until that job ends, or for 5 minutes.
    Cause: `Repair::is_due` waits if `interrupted_a_job`, which looks only at when the job was accepted.
    Fix: wait only for a job that has work of that worker to redo, and only until it has.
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


def work_redone_after_pauses(folder):
    """Pauses a follower for 2 s in each of some jobs, which is too short for its death. Gives the reports of those that have redone tasks."""
    with machines(folder, 5, memory="96MiB") as cluster:
        for n in range(5):
            cluster.start(n, flags=["--network-rate", "12MB"])
        cluster.found(*range(5))
        cluster.ready()
        ok(cluster.call("scans", "save", "scans", "--rows", 12_000_000, timeout=300))
        for n in range(4):
            follower = (cluster.leader() + 1 + n) % 5
            job = submit(cluster, "SELECT shipment_id, count(*) n, max(scanned_at) m FROM scans GROUP BY 1", "--save", "o", "--split-size", "4MiB")
            time.sleep(1)
            cluster.signal(signal.SIGSTOP, follower)
            time.sleep(2)
            cluster.signal(signal.SIGCONT, follower)
            ok(cluster.call("job", "wait", job, timeout=300))
            if (report := show(cluster, job))["redone"]["tasks"] and report["taken_over_at_s"] is None:
                yield report


@racy_bug
def a_report_names_the_worker_whose_pause_cost_work(folder):
    """A job that has redone tasks says because of which worker.

    Bug: 1920, 3067
    Class: MISREPORT
    Trigger: a worker is paused for long enough to be suspected, and not to be declared dead.
    Symptom: the report has redone tasks, and no lost, slow or excluded worker.
    Cause: `JobReport` has no field for a suspected worker.
    """
    for report in work_redone_after_pauses(folder):
        redone = report["redone"]
        reasons = redone["lost_workers"], report["slow_workers"], report["excluded_workers"], redone["speculative_attempts"]
        expect(any(reasons), f"the report explains nothing of {json.dumps(redone)}")


@racy_bug
def the_stages_of_a_report_add_up_to_its_redone_tasks(folder):
    """Without a change of leader, each redone task is in some stage.

    Bug: 2523, 3067
    Class: MISREPORT
    Trigger: a worker is paused for 2 s.
    Symptom: `redone.tasks` exceeds the stages' sum by one or two.
    Cause: not traced. The merge stage had split tasks, so fragments may count only in the total.
    """
    for report in work_redone_after_pauses(folder):
        total, of_stages = report["redone"]["tasks"], sum(stage["redone"] for stage in report["stages"])
        expect(total == of_stages, f"it has redone {total} tasks, and its stages {of_stages}")


if __name__ == "__main__":
    main()
