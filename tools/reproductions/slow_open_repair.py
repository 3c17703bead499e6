"""Open bugs of what a report says about a pause."""

import json
import signal
import time

from harness import expect, main, ok, racy_bug
from steps import machines, show, submit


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
        reasons = redone["lost_workers"], redone["silent_workers"], report["slow_workers"], report["excluded_workers"], redone["speculative_attempts"]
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
