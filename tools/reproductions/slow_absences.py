"""What a pause of some workers costs a job, and what its report says of that."""

import json
import signal
import time

from harness import case, expect, main, ok, wait
from pauses import WORKERS, half_full
from steps import holders, machines, rollup, show, submit


def work_redone_after_pauses(folder):
    """Pauses a follower for 2 s in each of some jobs, which is too short for its death. Gives the reports of those that have redone tasks."""
    with machines(folder, 5, memory="96MiB") as cluster:
        for n in range(5):
            cluster.start(n, flags=["--network-rate", "12MB"])
        cluster.found(*range(5))
        cluster.ready()
        ok(cluster.call("scans", "save", "scans", "--rows", 12_000_000, timeout=300))
        reports = []
        for n in range(4):
            follower = (cluster.leader() + 1 + n) % 5
            job = submit(cluster, "SELECT shipment_id, count(*) n, max(scanned_at) m FROM scans GROUP BY 1", "--save", "o", "--split-size", "4MiB")
            time.sleep(1)
            cluster.signal(signal.SIGSTOP, follower)
            time.sleep(2)
            cluster.signal(signal.SIGCONT, follower)
            ok(cluster.call("job", "wait", job, timeout=300))
            if (report := show(cluster, job))["redone"]["tasks"] and report["taken_over_at_s"] is None:
                reports.append(report)
        assert reports, "no pause cost any work"
        return reports


@case
def a_report_names_the_worker_whose_pause_cost_work(folder):
    """A job that has redone tasks says because of which worker.

    Bug: 1920, 3067
    """
    for report in work_redone_after_pauses(folder):
        redone = report["redone"]
        reasons = redone["lost_workers"], redone["silent_workers"], report["slow_workers"], report["excluded_workers"], redone["speculative_attempts"]
        expect(any(reasons), f"the report explains nothing of {json.dumps(redone)}")


@case
def the_stages_of_a_report_add_up_to_its_redone_tasks(folder):
    """Without a change of leader, each redone task is in some stage.

    Bug: 2523, 3067
    """
    for report in work_redone_after_pauses(folder):
        total, of_stages = report["redone"]["tasks"], sum(stage["redone"] for stage in report["stages"])
        expect(total == of_stages, f"it has redone {total} tasks, and its stages {of_stages}")


@case
def a_job_that_must_wait_for_a_third_of_the_machines_does_not_redo_their_work(folder):
    """A third of the machines, with all the replicas of some input, are paused for 25 s. The job keeps its runs, and blames nobody.

    Bug: 2400
    """
    with half_full(folder / "cluster") as cluster:
        leader = cluster.leader()
        of_one_file = next(it for it in holders(cluster, range(WORKERS)).values() if leader not in it)
        victims = list(dict.fromkeys([*of_one_file, *(n for n in range(WORKERS) if n != leader)]))[: WORKERS // 3]
        job = submit(cluster, rollup(), "--save", "totals", "--merge-on-reducers", "true")
        wait(lambda: show(cluster, job)["progress"] > 0.2, "some progress")
        cluster.signal(signal.SIGSTOP, *victims)
        time.sleep(25)
        cluster.signal(signal.SIGCONT, *victims)
        ok(cluster.call("job", "wait", job, timeout=300))
        report = show(cluster, job)
        again = report["redone"]["input_bytes"] / report["input"]["bytes"]
        passes = max(stage["passes"] for stage in report["stages"])
        expect(again < 0.33 and not passes and not report["excluded_workers"],
               f"it read {again:.0%} of its input again, made {passes} passes, and excluded {report['excluded_workers']}")


if __name__ == "__main__":
    main()
