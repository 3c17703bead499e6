"""Jobs whose workers restart, are lost or are cut off."""

import contextlib
import json
import os
import random
import signal
import time

from harness import case, expect, main, ok, wait
from steps import machines, rollup, scans, show, spawn, start, submit


def follow(cluster, job, seconds, every_turn=lambda: None):
    """Returns the job's last report once it has ended or the time is over, with the time that it took."""
    began, report = time.monotonic(), {"state": "unknown", "progress": 0}
    while time.monotonic() - began < seconds and report["state"] not in ("succeeded", "failed"):
        every_turn()
        report = latest if (latest := show(cluster, job))["state"] != "unknown" else report
        time.sleep(0.3)
    return report, time.monotonic() - began


def jobs_after_a_moment_of(cluster, client):
    """Lets a client run for far less time than a job takes, and lists the jobs. The client stays stopped, however long that takes."""
    os.killpg(client.pid, signal.SIGCONT)
    time.sleep(0.02)
    os.killpg(client.pid, signal.SIGSTOP)
    return json.loads(ok(cluster.call("job", "list", "--json")).stdout)


def lose_the_holders_of_a_shared_percentile(folder, workers):
    """Kills the largest minority, starting with the holders of a file that later stages read."""
    table = scans(folder, 1_000_000)
    sql = """WITH middles AS (SELECT shipment_id % 20000 AS k, percentile_disc(0.5) WITHIN GROUP (ORDER BY scanned_at) AS middle FROM scans GROUP BY k)
        SELECT k, middle, count(DISTINCT scanned_at) AS later FROM scans JOIN middles ON shipment_id % 20000 = k
        WHERE scanned_at > (SELECT min(middle) FROM middles) GROUP BY k, middle ORDER BY k"""
    minority = (workers - 1) // 2
    with machines(folder, workers, "--network-rate", "2MB") as cluster:
        start(cluster)
        cluster.ready()
        client = spawn(cluster, "run", sql, *table, "--format", "csv", "--leader-timeout", "90s", "--request-id", "night")
        try:
            job = wait(lambda: json.loads(ok(cluster.call("job", "list", "--json")).stdout), "the job")[0]["id"]
            wait(lambda: any(it["name"] == "map 2" and it["running"] + it["done"] for it in show(cluster, job)["stages"]), "a reader of the percentiles")
            holders = {}
            for n in range(workers):
                for name in os.listdir(cluster.data(n) / "files"):
                    holders.setdefault(name, []).append(n)
            cluster.kill(*next((it for it in holders.values() if len(it) >= 3), range(minority))[:minority])
            printed, message = client.communicate(timeout=240)
        finally:
            client.poll() is not None or os.killpg(client.pid, signal.SIGKILL)
        expect(client.returncode == 0, f"a majority and the input were left, but the exit code was {client.returncode}: {message.strip()[-250:]}")
        expect(printed == ok(cluster.call("run", sql, *table, "--format", "csv")).stdout, "the answer is wrong")


@case
def a_job_finishes_beside_one_worker_that_keeps_restarting(folder):
    """One worker of five that restarts every two seconds must not stop a job that the other four can finish.

    See journal/bugs/restarting-worker-stalls-jobs.md.
    """
    table = scans(folder, 4_000_000)
    with machines(folder, 5, "--network-rate", "2MB") as cluster:
        start(cluster)
        cluster.ready()
        victim = (cluster.leader() + 1) % 5
        cluster.kill(victim)
        report, alone = follow(cluster, submit(cluster, rollup(), *table, "--save", "totals"), 90)
        assert report["state"] == "succeeded", f"the control, in which the worker stays dead, did not succeed: {report}"
        start(cluster, victim)
        cluster.ready()
        restarts = [time.monotonic()]

        def restart():
            if time.monotonic() > restarts[-1] + 2:
                cluster.kill(victim)
                start(cluster, victim)
                restarts.append(time.monotonic())

        for _ in range(3):
            report, taken = follow(cluster, submit(cluster, rollup(), *table, "--save", "totals"), 2 * alone + 35, restart)
            expect(report["state"] == "succeeded",
                   f"the job takes {alone:.0f} s without that worker, but was {report['state']} at {report['progress']:.0%} after "
                   f"{taken:.0f} s and {len(restarts) - 1} restarts of it")


@case
def a_job_finishes_although_the_leaders_link_drops_packets(folder):
    """A leader whose link drops a quarter of its packets must not keep 63 healthy workers from finishing a job.

    See journal/bugs/leader-behind-a-bad-link.md.
    """
    table = scans(folder, 4_000_000)
    with machines(folder, 64, "--network-rate", "1MB") as cluster:
        start(cluster)
        cluster.ready(seconds=120)
        report, healthy = follow(cluster, submit(cluster, rollup(), *table, "--save", "totals"), 60)
        assert report["state"] == "succeeded", f"the control, with no loss, did not succeed: {report}"
        leader = cluster.leader()
        for n in range(64):
            source = "!= 10.9.0.254" if n == leader else f"10.9.0.{leader + 1}"
            cluster.inside(n, 'nft "add table t; add chain t in { type filter hook input priority 0; }; '
                              f'add rule t in iifname eth0 ip saddr {source} numgen random mod 100 lt 25 drop"')
        job = ok(cluster.call("run", rollup(), *table, "--save", "totals", "--detach", "--leader-timeout", "90s")).stdout.strip()
        report, taken = follow(cluster, job, 2 * healthy + 60)
        deaths = (folder / f"n{leader}.log").read_text().count("declared dead")
        expect(report["state"] == "succeeded",
               f"the job takes {healthy:.0f} s with no loss, but was {report['state']} at {report['progress']:.0%} after {taken:.0f} s, "
               f"and the leader had declared {deaths} deaths of live workers")


@case
def a_percentile_with_a_request_id_survives_the_loss_of_three_workers_of_seven(folder):
    """A percentile of shared files succeeds when three workers of seven are lost after it has been saved for later stages, also with --request-id.

    See journal/bugs/lost-intermediate-result.md.
    """
    lose_the_holders_of_a_shared_percentile(folder, 7)


@case
def a_percentile_with_a_request_id_survives_the_loss_of_four_workers_of_nine(folder):
    """A percentile of shared files succeeds when four workers of nine are lost after it has been saved for later stages, also with --request-id.

    Four workers can hold all the replicas of a file. See journal/bugs/lost-intermediate-result.md.
    """
    lose_the_holders_of_a_shared_percentile(folder, 9)


@case
def a_percentile_survives_the_loss_of_a_minority_between_its_two_jobs(folder):
    """A percentile of shared files must succeed when three workers of seven are lost, as any other aggregation does.

    See journal/bugs/lost-intermediate-result.md.
    """
    table = scans(folder, 1_000_000)
    sql = "SELECT depot, percentile_disc(0.5) WITHIN GROUP (ORDER BY scanned_at) AS middle FROM scans GROUP BY depot ORDER BY depot"
    # Planning needs this value, so it is a job of its own.
    sql += " LIMIT (SELECT count(DISTINCT scanned_at) FROM scans)"
    with machines(folder, 7, "--network-rate", "5MB") as cluster:
        start(cluster)
        cluster.ready()
        client = spawn(cluster, "run", sql, *table, "--format", "csv", "--leader-timeout", "90s")
        try:
            first = wait(lambda: jobs_after_a_moment_of(cluster, client), "the first job", 300)[0]["id"]
            wait(lambda: show(cluster, first).get("job_state") == "succeeded", "the first job to succeed")
            assert len(json.loads(ok(cluster.call("job", "list", "--json")).stdout)) == 1, "the client was stopped too late"
            holders = {}
            for n in range(7):
                for name in os.listdir(cluster.data(n) / "files"):
                    holders.setdefault(name, []).append(n)
            cluster.kill(*next(it for it in holders.values() if len(it) >= 3)[:3])
            os.killpg(client.pid, signal.SIGCONT)
            printed, message = client.communicate(timeout=120)
        finally:
            client.poll() is not None or os.killpg(client.pid, signal.SIGKILL)
        answer = ok(cluster.call("run", sql, *table, "--format", "csv")).stdout
        expect(client.returncode == 0, f"four of seven workers and the input were left, but the exit code was {client.returncode}: {message.strip()[-250:]}")
        expect(printed == answer, "the answer is wrong")


@case
def a_bit_that_flips_in_a_staged_export_is_noticed(folder):
    """A bit that flips in an export before it is published must fail the export, or at least the reading of it.

    See journal/bugs/exported-pages-without-checksums.md.
    """
    draw = random.Random(1)
    (folder / "t.csv").write_text("k\n" + "".join(f"{draw.getrandbits(62)}\n" for _ in range(2_000_000)))
    sql = "SELECT count(*), sum(k) FROM t"
    with machines(folder, 3, "--network-rate", "4MB") as cluster:
        start(cluster)
        cluster.ready()
        right = ok(cluster.call("run", sql, "--table", f"t={folder / 't.csv'}", "--format", "csv")).stdout
        ok(cluster.call("run", "SELECT k FROM t GROUP BY k", "--table", f"t={folder / 't.csv'}", "--output", folder / "control"))
        assert ok(cluster.call("run", sql, "--table", f"t={folder / 'control'}", "--format", "csv")).stdout == right
        (parent := folder / "exports").mkdir()
        client = spawn(cluster, "run", "SELECT k FROM t GROUP BY k", "--table", f"t={folder / 't.csv'}", "--output", parent / "out")
        staged = []
        while not staged and client.poll() is None:
            with contextlib.suppress(OSError):
                staged = [path for path in parent.glob(".tidewater-staged-*/attempt-*") if path.stat().st_size > 400_000]
        assert staged, "no staged file was seen"
        os.killpg(client.pid, signal.SIGSTOP)
        try:
            with open(staged[0], "r+b") as file:
                byte = os.pread(file.fileno(), 1, 300_001)[0]
                os.pwrite(file.fileno(), bytes([byte ^ 4]), 300_001)
        finally:
            os.killpg(client.pid, signal.SIGCONT)
        client.communicate(timeout=90)
        read = cluster.call("run", sql, "--table", f"t={parent / 'out'}", "--format", "csv")
        expect(client.returncode in (1, 2, 3) or read.returncode in (1, 2, 3) or read.stdout == right,
               f"the export and the reading of it exited with {client.returncode} and {read.returncode}, and gave {read.stdout.split()[1:]} "
               f"in place of {right.split()[1:]}")


if __name__ == "__main__":
    main()
