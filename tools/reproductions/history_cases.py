#!/usr/bin/env python3
"""Short reproductions of the violations that history.py found. They need root, and duckdb."""

import json
import random
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

sys.dont_write_bytecode = True
from harness import Cluster, case, expect, main, ok, options, sh, tidewater, wait
from scans import ROLLUP, write_file


def write_scans(folder, rows=1_000_000):
    folder.mkdir()
    for part in range(8):
        write_file(folder / f"{part}.parquet", part * rows // 8, (part + 1) * rows // 8, rows, 1, 0.3)
    return folder


def versions(cluster):
    return {table["name"]: (table["version"], table["rows"]) for table in json.loads(ok(cluster.call("table", "list", "--json")).stdout)}


def interrupt_once_published(cluster, words, is_published):
    """Lets the client run a millisecond at a time, and presses Ctrl-C as soon as its effect can be seen.

    Returns its exit code and its last message.
    """
    words = [options.binary, *words, "--cluster", ",".join(cluster.addresses)]
    with subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as client:
        while client.poll() is None:
            client.send_signal(signal.SIGSTOP)
            time.sleep(0.02)
            if is_published():
                client.send_signal(signal.SIGINT)
                client.send_signal(signal.SIGCONT)
                break
            client.send_signal(signal.SIGCONT)
            time.sleep(0.001)
        message = client.communicate(timeout=60)[1].strip().splitlines()
        return client.returncode, message[-1] if message else ""


@case
def ctrl_c_does_not_say_that_nothing_was_published_when_it_was(folder):
    """A statement that is interrupted by Ctrl-C and exits with 1, 2 or 3 has published nothing.

    See journal/bugs/exit-code-after-publishing.md.
    """
    (folder / "rows.csv").write_text("k,n\n1,10\n2,20\n")
    totals = "SELECT k, max(n) AS n FROM rows GROUP BY k"
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        for name in ("rows", "ledger"):
            ok(cluster.call("table", "put", name, folder / "rows.csv"))
        ok(cluster.call("run", totals, "--output", folder / "delta", "--output-format", "delta"))

        def commits():
            return sorted((folder / "delta" / "_delta_log").glob("*.json"))

        statements = {
            "INSERT INTO ... VALUES": (["run", "INSERT INTO ledger VALUES (3, 30)"], lambda: versions(cluster)),
            "INSERT INTO ... SELECT": (["run", f"INSERT INTO ledger {totals}"], lambda: versions(cluster)),
            "--save": (["run", totals, "--save", "ledger"], lambda: versions(cluster)),
            "an append to a Delta table": (["run", totals, "--output", folder / "delta"], commits),
            "DROP TABLE": (["run", "DROP TABLE ledger"], lambda: versions(cluster)),
        }
        lies = []
        for name, (words, state) in statements.items():
            for _ in range(5):
                ok(cluster.call("table", "put", "ledger", folder / "rows.csv"))
                before = state()
                code, message = interrupt_once_published(cluster, words, lambda: state() != before)
                if code in (1, 2, 3) and state() != before:
                    lies.append(f"{name} took effect, and exited with {code}: {message}")
                    break
        expect(not lies, "\n    " + "\n    ".join(lies))


def failures(cluster, clients, sql):
    """Lets each of these clients run the query three times, and returns the calls that failed."""
    with ThreadPoolExecutor(clients) as pool:
        calls = pool.map(lambda _: cluster.call("run", sql, "--format", "csv"), range(3 * clients))
        return [done for done in calls if done.returncode != 0]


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

    The brief allows a refusal only for lack of disk. Promise 4.1 says that the queue holds 256 jobs unless their plans reach the limit of 3.2,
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
def a_silent_worker_is_shown_as_down_although_no_leader_lasts(folder):
    """A paused worker is shown as down within 5 s, also if each leader is lost soon after its election.

    See journal/bugs/silence-forgotten-with-the-leader.md.
    """
    with Cluster(folder, 7) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        victim = (leader + 1) % 7
        cluster.signal(signal.SIGSTOP, victim)
        began, states = time.monotonic(), []
        while "down" not in states and time.monotonic() - began < 15:
            previous = leader
            cluster.signal(signal.SIGSTOP, previous)
            others = ",".join(address for n, address in enumerate(cluster.addresses) if n not in (victim, previous))
            workers = json.loads(ok(tidewater("cluster", "status", "--json", "--cluster", others)).stdout)["workers"]
            cluster.signal(signal.SIGCONT, previous)
            workers = {cluster.addresses.index(worker["address"]): worker for worker in workers}
            leader = next(n for n, worker in workers.items() if worker["leader"])
            states.append(workers[victim]["state"])
            time.sleep(0.3)
    expect("down" in states, f"for 15 s, {len(states)} leaders in a row showed a paused worker as {' or '.join(set(states))}")


@case
def dropped_tables_make_room_after_a_change_of_leader(folder):
    """Once the tables that filled the catalog have been dropped, a save succeeds, also under a new leader.

    See journal/bugs/full-catalog.md.
    """
    with Cluster(folder, 3) as cluster:
        def create(table):
            columns = ", ".join(f"{'a_long_name_' * 160}{table}_{n} BIGINT" for n in range(100))
            (folder / "create.sql").write_text(f"CREATE TABLE {table} ({columns})")
            return cluster.call("run", "-f", folder / "create.sql")

        cluster.start()
        cluster.ready()
        tables = 0
        while (done := create(f"t{tables}")).returncode == 0:
            tables += 1
        assert tables and done.returncode == 3, f"the catalog did not fill: {done.stderr}"
        cluster.kill(cluster.leader())
        ok(cluster.call("run", "; ".join(f"DROP TABLE t{n}" for n in range(tables))))
        # Without an election, a dropped table is collected after 2 s.
        time.sleep(4)
        done = create("t0")
    expect(done.returncode == 0, f"4 s after all {tables} tables were dropped, a save exited with {done.returncode}: {done.stderr.strip()}")


@case
def clients_that_gave_up_do_not_keep_the_queue_full(folder):
    """Clients that give up on a full queue and start again, as those of 0.2.0 do, are served once the queue has room.

    It breaks promises 4.1 and 11.1, and came with the fix of bug 112. After one burst, every large plan is refused for as long as a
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
def a_leader_behind_a_saturated_link_declares_no_healthy_worker_dead(folder):
    """Workers whose own links are healthy are not declared dead when a job saturates the leader's link.

    See journal/bugs/leader-behind-a-bad-link.md.
    """
    scans = write_scans(folder / "scans")
    with Cluster(folder, 16) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        ok(cluster.call("run", ROLLUP, f"--table=scans={scans}", "--merge-on-reducers=true", "--detach"))
        shaper = "root tbf rate 400kbit burst 8kb latency 1000ms"
        cluster.inside(leader, f"tc qdisc add dev eth0 {shaper}")
        sh(f"tc qdisc add dev m{leader} {shaper}")
        began, deaths = time.monotonic(), 0
        while not deaths and time.monotonic() - began < 8:
            time.sleep(0.2)
            deaths = (folder / f"n{leader}.log").read_text().count("declared dead")
    expect(not deaths, f"only the leader's link was slow, and it declared {deaths} of the other workers dead")


def put_beside(cluster, leader, rows):
    """Saves a table of one file that the leader does not hold. Returns its name and its three holders."""
    workers = range(len(cluster.addresses))

    def files(n):
        return {path.name for path in (cluster.data(n) / "files").rglob("*") if path.is_file()}

    for table in (f"rows{n}" for n in range(40)):
        before = [files(n) for n in workers]
        ok(cluster.call("table", "put", table, rows))
        holders = [n for n in workers if files(n) - before[n]]
        if len(holders) == 3 and leader not in holders:
            return table, holders
    raise RuntimeError("the leader holds a replica of every table")


@case
def a_read_tries_a_living_holder_that_is_shown_as_down(folder):
    """A client reads a table from a holder that it can reach, although that holder is cut off from the leader.

    See journal/bugs/read-skipped-a-living-holder.md.
    """
    (folder / "rows.csv").write_text("k,n\n1,10\n2,20\n")
    with Cluster(folder, 7) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        table, holders = put_beside(cluster, leader, folder / "rows.csv")
        lost, *living = holders
        cluster.block([link for n in living for link in ((n, leader), (leader, n))])
        wait(lambda: all(cluster.status().get(n, {}).get("state") == "down" for n in living), "two deaths")
        cluster.kill(lost)
        done = cluster.call("run", f"SELECT * FROM {table}", "--format", "csv")
        expect(done.returncode == 0, f"the client can reach two holders, and exited with {done.returncode}: {done.stderr.strip()}")


@case
def a_job_reads_from_holders_that_only_the_leader_cannot_reach(folder):
    """A job reads a table whose holders are alive and reach every worker but the leader (4.1).

    See journal/bugs/leader-cut-off-from-the-holders.md.
    """
    (folder / "rows.csv").write_text("k,n\n1,10\n2,20\n")
    with Cluster(folder, 7) as cluster:
        cluster.start()
        cluster.ready()
        leader = cluster.leader()
        table, holders = put_beside(cluster, leader, folder / "rows.csv")
        cluster.block([link for n in holders for link in ((n, leader), (leader, n))])
        wait(lambda: cluster.leader() != leader or all(cluster.status().get(n, {}).get("state") == "down" for n in holders), "three deaths")
        done = cluster.call("run", f"SELECT k, sum(n) FROM {table} GROUP BY k", "--format", "csv")
        expect(done.returncode == 0, f"only the leader's links are broken, and the query exited with {done.returncode}: {done.stderr.strip()[-250:]}")
        expect(sorted(done.stdout.split()[1:]) == ["1,10", "2,20"], f"the query returned {done.stdout!r}")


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
        run = lambda sql: cluster.call("run", sql, "--format", "csv", timeout=300)
        with ThreadPoolExecutor(52) as clients, MemoryMonitor([process.pid for process in cluster.processes.values()]) as monitor:
            list(clients.map(run, [sql_of(QUERIES["rollup"], n) for n in range(52)]))
            list(clients.map(run, [sql_of(WIDE, n) for n in range(2)]))
        expect(monitor.peak_mib <= 64, f"a worker took {monitor.peak_mib:.1f} MiB")


@case
def a_paused_client_reports_no_failure_once_another_has_finished_its_request(folder):
    """A client does not exit with 1 if its request has published.

    See journal/bugs/paused-client-of-a-finished-request.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t AS SELECT CAST(0 AS BIGINT) AS k, CAST(0 AS BIGINT) AS n"))
        (folder / "s.csv").write_text("x\n" + "".join(f"{i}\n" for i in range(3_000_000)))
        sql = "SELECT k, max(n) AS n FROM (SELECT * FROM t UNION ALL SELECT x % 5 + 1 AS k, count(*) AS n FROM s GROUP BY 1) GROUP BY k"
        words = ["run", sql, "--table", f"s={folder}/s.csv", "--save", "t", "--request-id", "r"]
        has_begun = lambda: any('request_id="r"' in (folder / f"n{n}.log").read_text() for n in range(3))
        command = [options.binary, *words, "--cluster", ",".join(cluster.addresses)]
        paused = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        deadline = time.monotonic() + 60
        while not has_begun() and paused.poll() is None and time.monotonic() < deadline:
            time.sleep(0.002)
        paused.send_signal(signal.SIGSTOP)
        try:
            ok(cluster.call(*words))
            # A lease lasts for 15 s.
            time.sleep(22)
        finally:
            paused.send_signal(signal.SIGCONT)
        errors = paused.communicate(timeout=120)[1]
        expect(paused.returncode in (0, 4), f"exit code {paused.returncode} although the request has published: {errors[-250:]}")


if __name__ == "__main__":
    main()
