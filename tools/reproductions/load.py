"""Many jobs at once: the queue, and the memory of workers and gateways."""

import contextlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, case, expect, main, ok, options, wait
from scans import ROLLUP
from steps import machines, rollup, scans, show, spawn, start, submit, write_scans


def cancel_open_jobs(cluster):
    for job in json.loads(ok(cluster.call("job", "list", "--json")).stdout):
        if job["state"] in ("queued", "running"):
            cluster.call("job", "cancel", job["id"])


def failures(cluster, clients, sql):
    """Lets each of these clients run the query three times, and returns the calls that failed."""
    with ThreadPoolExecutor(clients) as pool:
        calls = pool.map(lambda _: cluster.call("run", sql, "--format", "csv"), range(3 * clients))
        return [done for done in calls if done.returncode != 0]


@case
def a_client_that_waits_for_room_says_so_and_obeys_ctrl_c(folder):
    """A client that finds the queue full says that it waits. After Ctrl-C it exits as cancelled, and saves nothing.

    See journal/bugs/full-queue.md.
    """
    table = scans(folder, 2_000_000)
    (padded := folder / "padded.sql").write_text(rollup() + " -- " + "x" * 250_000)
    with machines(folder, 3, "--network-rate", "100KB") as cluster:
        start(cluster)
        cluster.ready()
        for accepted in range(20):
            client = spawn(cluster, "run", "--file", padded, *table, "--save", f"totals{accepted}", "--detach")
            if message := next((line for line in client.stderr if "queue is full" in line), None):
                break
            assert client.wait() == 0, "a submission failed"
        try:
            expect("Waiting for room" in str(message), f"the client said {message!r}")
            client.send_signal(signal.SIGINT)
            expect(client.wait(60) == 1, f"the exit code was {client.returncode}: {client.stderr.read()}")
        finally:
            client.kill()
        jobs = json.loads(ok(cluster.call("job", "list", "--json")).stdout)
        expect(len(jobs) == accepted, f"the cluster has {len(jobs)} jobs in place of {accepted}")


@case
def ordinary_jobs_are_not_refused_while_the_disks_are_empty(folder):
    """Twenty rollups that are submitted beside one wide query must be accepted or made to wait, and not refused.

    The fourth promise allows a refusal only for lack of disk. Promises 3.2 and 4.1 were changed to allow this one. A night's jobs fail with
    exit code 3 because someone else runs a wide query.

    See journal/bugs/full-queue.md.
    """
    table = scans(folder, 2_000_000)
    sums = ", ".join(f"sum(CAST(weight_g AS DOUBLE) + {n})" for n in range(900))
    with machines(folder, 3, "--network-rate", "200KB") as cluster:
        start(cluster)
        cluster.ready()
        wide = submit(cluster, f"SELECT customer_id, {sums} FROM scans GROUP BY customer_id", *table)
        clients = []
        try:
            for _ in range(20):
                clients.append(spawn(cluster, "run", rollup(), *table, "--detach"))
                with contextlib.suppress(subprocess.TimeoutExpired):
                    clients[-1].wait(2)
                if len(clients) == 15:
                    assert show(cluster, wide)["state"] == "running", "the wide job ended too soon"
            wait(lambda: cancel_open_jobs(cluster) or all(client.poll() is not None for client in clients), "the clients to end", 90)
        finally:
            for client in clients:
                client.poll() is not None or os.killpg(client.pid, signal.SIGKILL)
        refused = [client.stderr.read().strip() for client in clients if client.returncode != 0]
        expect(not refused, f"{len(refused)} of 20 were refused: {refused[:1]}")


@case
def a_job_that_succeeds_alone_succeeds_beside_other_jobs(folder):
    """A job whose input has one line of 2.5 MB, and which succeeds alone, must not fail because other jobs are open.

    The third promise says that excess data spills, and the fourth allows a delay. Promise 3.2 was changed to allow this failure. It has exit code 1, and
    blames the data.

    See journal/bugs/job-fails-beside-large-plans.md.
    """
    table = scans(folder, 2_000_000)
    rows = [f"key {n % 10},a\n" for n in range(400_000)]
    rows[333_333] = "key," + "x" * 2_500_000 + "\n"
    (folder / "long.csv").write_text("k,s\n" + "".join(rows))
    words = ["run", "SELECT k, sum(length(s)) FROM t GROUP BY k", "--table", f"t={folder / 'long.csv'}", "--format", "csv"]
    (padded := folder / "padded.sql").write_text(rollup() + " -- " + "x" * 250_000)
    with machines(folder, 8, "--network-rate", "100KB") as cluster:
        start(cluster)
        cluster.ready()
        answer = sorted(ok(cluster.call(*words)).stdout.split())
        others = []
        # A submission that finds no room may wait for it.
        while len(others) < 5 and (other := cluster.call("run", "--file", padded, *table, "--detach", timeout=30)).returncode is not None:
            others.append(ok(other).stdout.strip())
        assert others and all(show(cluster, job)["state"] in ("queued", "running") for job in others), "the other jobs are not open"
        client = spawn(cluster, *words)
        with contextlib.suppress(subprocess.TimeoutExpired):
            client.wait(30)
        for job in others:
            cluster.call("job", "cancel", job)
        printed, message = client.communicate(timeout=60)
        expect(client.returncode == 0, f"it succeeds alone, but beside {len(others)} jobs the exit code was {client.returncode}: {message.strip()[-200:]}")
        expect(sorted(printed.split()) == answer, "the answer is wrong")


@case
def concurrent_queries_of_a_healthy_cluster_do_not_fail(folder):
    """Thirty-two clients that query a cluster table at once all get their answers, when nothing has failed.

    See journal/bugs/readers-fail-at-the-connection-limit.md.
    """
    sql = "SELECT depot, count(DISTINCT shipment_id) AS n, sum(charge) AS charge, min(scanned_at) AS first FROM scans GROUP BY depot"
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "scans", write_scans(folder / "scans")))
        if control := failures(cluster, 2, sql):
            ok(control[0])
        failed = failures(cluster, 32, sql)
        expect(not failed, f"{len(failed)} of 96 queries failed, and no worker had a fault: {failed and failed[0].stderr.strip()[-200:]}")


@case
def a_few_readers_of_a_table_of_many_inserts_do_not_fail(folder):
    """Sixteen clients that read a table of a year's daily inserts at once all get their rows, when nothing has failed.

    See journal/bugs/readers-fail-at-the-connection-limit.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE ledger (k BIGINT, n BIGINT)"))
        ok(cluster.call("run", ";".join(f"INSERT INTO ledger VALUES ({day}, 1)" for day in range(365)), timeout=600))
        if control := failures(cluster, 1, "SELECT * FROM ledger"):
            ok(control[0])
        failed = failures(cluster, 16, "SELECT * FROM ledger")
        expect(not failed, f"{len(failed)} of 48 reads failed, and no worker had a fault: {failed and failed[0].stderr.strip()[-200:]}")


@case
def sixty_rollups_are_not_refused_on_large_workers(folder):
    """Sixty rollups that are submitted together to workers of 2 GiB are accepted or made to wait, and not refused.

    Promise 4.1 says that the queue holds 256 jobs unless their plans reach the limit of 3.2,
    which grows with the cap, and the changelog says about 90 on workers of 64 MiB. In fact about 40 rollups fill it on workers of any size.

    See journal/bugs/full-queue.md.
    """
    table = "--table", f"scans={write_scans(folder / 'scans')}"
    # The slow links only keep the jobs open.
    with Cluster(folder, 3, "--network-rate", "100KB", memory="2GiB") as cluster:
        cluster.start()
        cluster.ready()
        for accepted in range(60):
            done = cluster.call("run", ROLLUP, *table, "--detach", timeout=20)
            expect(done.returncode != 3, f"after {accepted} rollups, the next was refused: {done.stderr.strip()[-200:]}")
            if done.returncode is None:
                break  # It waits for room.
            ok(done)


@case
def clients_that_gave_up_do_not_keep_the_queue_full(folder):
    """Clients that give up on a full queue and start again, as those of 0.2.0 do, are served once the queue has room.

    It breaks promise 4.1. After one burst, every large plan is refused for as long as a
    few such clients go on, with "the queue is full, with 0 jobs".

    Cause: `Waiters::check_turn` (waiters.rs in crates/control/control) keeps room for 5 s for each submission that it has refused.
    A client that starts again has a new id, so it waits behind its own earlier tries, and adds one more.

    Fix: keep room only for a waiter that has asked a second time.
    """
    (folder / "quick.csv").write_text("k\n1\n")
    (folder / "slow.csv").write_text("k\n" + "".join(f"{n * n}\n" for n in range(500_000)))
    (folder / "large.sql").write_text("SELECT k, count(*) FROM t GROUP BY k -- " + "x" * 250_000)
    with Cluster(folder, 3, "--network-rate", "20KB") as cluster, ThreadPoolExecutor(12) as pool:
        def submit(name):
            """Returns the job's id, or nothing if the client was told to wait."""
            words = ["run", "-f", folder / "large.sql", f"--table=t={folder / name}", "--detach", "--cluster", ",".join(cluster.addresses)]
            with subprocess.Popen([options.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as client:
                if any("Waiting for room" in line for line in client.stderr):
                    client.kill()
                return client.stdout.read().strip() if client.wait() == 0 else ""

        def submit_several():
            return list(pool.map(submit, ["quick.csv"] * 24))

        cluster.start()
        cluster.ready()
        jobs = list(iter(lambda: submit("slow.csv"), ""))
        assert jobs, "the first job was not accepted"
        submit_several()
        list(pool.map(lambda job: ok(cluster.call("job", "cancel", job)), jobs))
        began, accepted = time.monotonic(), []
        while not any(accepted) and time.monotonic() - began < 6:
            accepted += submit_several()
    expect(any(accepted), f"for 6 s after the last job had ended, all {len(accepted)} submissions were told that the queue was full")


@case
def a_gateway_stays_near_its_documented_size_after_many_queries(folder):
    """A gateway that runs two queries at a time holds about 100 MiB, and 15 MiB for each of them.

    See journal/bugs/gateway-kept-freed-memory.md.
    """
    from adbc_driver_flightsql import dbapi

    scans, token, limit_mib = write_scans(folder / "scans"), "a-token-for-this-test", 100 + 2 * 15
    (folder / "token").write_text(token)
    (folder / "token").chmod(0o600)
    with Cluster(folder, 1) as cluster, ThreadPoolExecutor(8) as pool:
        cluster.start()
        cluster.ready()
        shipments = "SELECT shipment_id, count(*) AS n, sum(charge) AS charge, min(scanned_at) AS first FROM scans GROUP BY 1"
        for table, sql in {"totals": ROLLUP, "shipments": shipments}.items():
            ok(cluster.call("run", sql, f"--table=scans={scans}", "--save", table))
        words = [options.binary, "serve", "--cluster", cluster.addresses[0], "--token-file", folder / "token"]
        gateway = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)

        def size_mib(field):
            with open(f"/proc/{gateway.pid}/status") as status:
                return next(int(line.split()[1]) for line in status if line.startswith(field)) // 1024

        def fetch(sql):
            settings = {"adbc.flight.sql.authorization_header": f"Bearer {token}"}
            with dbapi.connect(url, db_kwargs=settings, autocommit=True) as connection, connection.cursor() as cursor:
                cursor.execute(sql)
                cursor.fetch_arrow_table()

        def read(end):
            while time.monotonic() < end and size_mib("VmHWM") <= limit_mib:
                fetch(random.choice(["SELECT * FROM totals", "SELECT * FROM shipments", "SELECT max(scans) FROM totals"]))

        try:
            url = gateway.stdout.readline().split()[1]
            list(pool.map(read, [time.monotonic() + 10] * 2))
            mib = size_mib("VmHWM")
            # A slow machine runs too few queries in that time, so a fixed number follows.
            list(pool.map(fetch, ["SELECT * FROM shipments"] * 32))
            idle_mib = size_mib("VmRSS")
        finally:
            gateway.kill()
            gateway.communicate()
    expect(mib <= limit_mib, f"with two queries at a time, the gateway held {mib} MiB")
    expect(idle_mib <= 100, f"once its queries had ended, the gateway held {idle_mib} MiB")


@case
def wide_queries_after_a_burst_of_rollups_leave_the_workers_within_their_cap(folder):
    """No worker of 64 MiB exceeds its cap when two queries of 900 sums follow 52 rollups.

    Promise 3.1. See journal/bugs/wide-queries-after-a-burst.md.
    """
    sys.path.append(str(options.project / "crates/programs/cli/tests/hostile"))
    from memory_monitor import MemoryMonitor
    sys.path.append(str(options.project / "tools/history"))
    from workload import QUERIES, WIDE, sql_of

    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "scans", write_scans(folder / "scans")))
        def run(sql):
            return cluster.call("run", sql, "--format", "csv", timeout=300)
        with ThreadPoolExecutor(52) as clients, MemoryMonitor([process.pid for process in cluster.processes.values()]) as monitor:
            list(clients.map(run, [sql_of(QUERIES["rollup"], n) for n in range(52)]))
            list(clients.map(run, [sql_of(WIDE, n) for n in range(2)]))
        expect(monitor.peak_mib <= 64, f"a worker took {monitor.peak_mib:.1f} MiB")


if __name__ == "__main__":
    main()
