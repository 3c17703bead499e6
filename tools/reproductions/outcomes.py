"""What exit codes and reports say of a statement, and of its retry."""

import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from fixtures import connecting, operating, racing, retrying, services
from fixtures.changing import SLOW, Catalog, beside, database, parquet, said
from fixtures.racing import SLOWER, message, rows, run, running_jobs, started
from fixtures.retrying import kill_while_it_runs, last_line
from fixtures.services import TOTALS, answer, days, s3
from harness import case, expect, local_cluster, main, ok, options, sh, tidewater, wait
from steps import eventually, machines, slow_log, start


@case
def an_insert_counts_once_across_a_change_of_leader(folder):
    """An INSERT that exits with 0 has added its row once, although its client was cut off for a while after a change of leader.

    Bug: 698
    """
    with machines(folder, 4) as cluster:
        cluster.addresses.pop()  # The last machine is for the clients.
        os.environ.update(slow_disk := slow_log(folder, seconds="'usleep(60000)'"))  # With syncs of 60 ms, more commits are pending.
        start(cluster)
        del os.environ[next(iter(slow_disk))]
        target = "--cluster", ",".join(cluster.addresses), "--leader-timeout", "2m"

        def doubled_rows(other_statements):
            cluster.ready()
            ok(run(target, "CREATE OR REPLACE TABLE t (n INT)"))
            leader = cluster.leader()
            (folder / "slow").touch()
            with contextlib.ExitStack() as stack:
                clients = []
                for n in range(30):
                    script = "; ".join(f"INSERT INTO t VALUES ({100 * n + row})" for row in range(8))
                    clients.append(stack.enter_context(started(target, script, prefix=["nsenter", "-n", "-t", cluster.spaces[3].pid])))
                    time.sleep(0.03)
                clients[-1].stderr.readline()
                cluster.inside(leader, 'nft "add table t; add chain t in { type filter hook input priority 0; }; '
                                       'add rule t in ip saddr 10.9.0.1-10.9.0.3 meta l4proto tcp reject with tcp reset"')
                (folder / "slow").unlink()
                cluster.block([(n, 3) for n in range(3) if n != leader])
                time.sleep(2.5)
                cluster.inside(leader, "nft flush ruleset")
                with ThreadPoolExecutor(12) as pool:
                    list(pool.map(lambda _: ok(run(target, "; ".join(["DROP MACRO IF EXISTS m"] * (other_statements // 12)))), range(12)))
                cluster.heal()
                codes = [client.communicate() and client.returncode for client in clients]
            return {int(n): codes[int(n) // 100] for n in rows(target, "SELECT n FROM t GROUP BY n HAVING count(*) > 1")}

        assert doubled_rows(other_statements=600) == {}
        doubled = doubled_rows(other_statements=4200) or doubled_rows(other_statements=4200)
        expect(not doubled, f"expected each row once. These are in the table twice, with their clients' exit codes: {doubled}")


@case
def a_request_id_is_not_reused_after_its_view_has_changed(folder):
    """A request whose view or macro has been corrected is refused, and does not succeed with the old result.

    Bug: 701
    """
    save = "CREATE OR REPLACE TABLE totals AS SELECT sum(n) AS n FROM {}"
    with database(folder) as db:
        db.run("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) v(n); CREATE VIEW good AS SELECT * FROM t WHERE n = 1")
        db.run(save.format("t WHERE n = 1"), "--request-id", "plain")
        assert db.attempt(save.format("t WHERE n = 2"), "--request-id", "plain").returncode == 2
        db.run(save.format("good"), "--request-id", "night")
        db.run("CREATE OR REPLACE VIEW good AS SELECT * FROM t WHERE n = 2")
        done = db.attempt(save.format("good"), "--request-id", "night")
        found = db.rows("SELECT * FROM totals")
        expect(done.returncode == 2, f"expected exit 2, as the view now sums to 2; got {said(done)} and the total {found}")


@case
def a_request_id_notices_a_corrected_view(folder):
    """A request id that comes again after its view was corrected is refused, and does not give the old view's answer.

    Bug: 701
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "CREATE TABLE scans AS SELECT * FROM (VALUES (1, 10), (2, 20)) AS v(depot, grams)"))
        ok(run(cluster, "CREATE VIEW billed AS SELECT * FROM scans WHERE depot = 1"))
        request = "SELECT sum(grams) AS grams FROM billed", "--request-id", "night"
        assert rows(cluster, *request) == rows(cluster, *request) == ["10"]
        ok(run(cluster, "CREATE OR REPLACE VIEW billed AS SELECT * FROM scans"))
        again = run(cluster, *request, "--format", "csv")
        expect(again.returncode == 2 or again.stdout.split() == ["grams", "30"],
               f"expected exit 2, or the sum 30, and got exit {again.returncode} with {again.stdout.split()}")


@case
def job_wait_does_not_confirm_a_change_that_never_committed(folder):
    """`job wait` exits with 0 only if its statement has succeeded, and not for an UPDATE whose client died before the commit.

    Bug: 709
    """
    with local_cluster(folder) as cluster:

        def outcome(is_killed):
            ok(run(cluster, "SELECT 1 AS n", "--save", "t"))
            with started(cluster, f"UPDATE t SET n = 2 WHERE n < ({racing.SLOW})") as client:
                job = wait(lambda: running_jobs(cluster), "the change's job")[0]
                if not is_killed:
                    client.communicate()
            state = lambda: json.loads(tidewater("job", "show", job, "--json", *cluster).stdout)["state"]  # noqa: E731
            wait(lambda: state() != "running", "the statement to end")
            return tidewater("job", "wait", job, *cluster).returncode, state(), rows(cluster, "SELECT n FROM t")

        assert outcome(is_killed=False) == (0, "succeeded", ["2"])
        code, state, found = outcome(is_killed=True)
        expect(code != 0 or found == ["2"], f"expected exit 1 or 4, since the state is {state} and the table still has {found}, and got exit 0")


@case
def a_lake_change_with_other_input_is_not_taken_for_a_retry(folder):
    """A lake INSERT that reuses a request id with other input is refused, also if that input does not fit the table.

    Bug: 710
    """
    (folder / "monday.csv").write_text("id,depot\n1,A\n")
    (folder / "tuesday.csv").write_text("id,depot,note\n2,B,late\n")
    with database(folder) as db:
        def reuse(db, name):
            db.run(f"CREATE TABLE {name} (id BIGINT, depot STRING)")
            load = f"INSERT INTO {name} SELECT * FROM day", "--request-id", name
            db.having(day="monday.csv").run(*load)
            return db.having(day="tuesday.csv").attempt(*load)

        assert reuse(db, "stored").returncode == 2
        done = reuse(db.having(lake="lake#format=delta"), "lake")
        expect(done.returncode == 2, f"expected exit 2, as for a cluster table; got {said(done)}")


@case
def an_interrupted_retry_does_not_deny_a_lake_commit(folder):
    """Ctrl-C during the retry of a lake change that has been committed does not give exit 1, which asks for a new request id.

    Bug: 711
    """
    load = "INSERT INTO t VALUES (2)", "--request-id", "night"
    with database(folder) as db, Catalog(folder) as catalog:
        db = db.having(t=catalog.table("t"))
        db.run("CREATE TABLE t AS SELECT 1 AS id")
        db.run(*load)
        db.run(*load)
        assert db.rows("SELECT * FROM t") == ["1", "2"]
        is_asking = threading.Event()
        catalog.before_any = lambda: (is_asking.set(), time.sleep(2))
        with subprocess.Popen([options.binary, "run", *load, *db.flags], stdin=subprocess.DEVNULL, stderr=-1, text=True) as retry:
            assert is_asking.wait(60)
            retry.send_signal(signal.SIGINT)
            message = retry.communicate(timeout=60)[1].strip()
        expect(retry.returncode in (0, 4), f"the request has been committed, so expected exit 0 or 4; got {retry.returncode} ({message})")


@case
def an_interrupted_retry_of_a_committed_delta_change_does_not_exit_with_1(folder):
    """Ctrl-C during the retry of an INSERT that a Delta table has committed gives 0 or 4, as it does for a cluster table.

    Bug: 711
    """
    with local_cluster(folder) as cluster:
        workers = json.loads(ok(tidewater("cluster", "status", "--json", *cluster)).stdout)["workers"]
        ok(run(cluster, "SELECT 0 AS n", "--output", folder / "lake", "--output-format", "delta"))
        ok(run(cluster, f"CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE lake LOCATION '{folder / 'lake'}'"))

        def interrupted_retry(table):
            request = f"INSERT INTO {table} VALUES (1)", "--request-id", table
            ok(run(cluster, *request))
            assert rows(cluster, f"SELECT n FROM {table}") == ["0", "1"]
            for worker in workers:
                os.kill(worker["pid"], signal.SIGSTOP)
            with started(cluster, *request) as retry:
                time.sleep(1)
                retry.send_signal(signal.SIGINT)
                time.sleep(0.3)
                for worker in workers:
                    os.kill(worker["pid"], signal.SIGCONT)
                return retry.communicate()[1].strip(), retry.returncode

        assert interrupted_retry("own")[1] in (0, 4)
        said, code = interrupted_retry("lake")
        expect(code in (0, 4), f"expected exit 0 or 4 for a request whose row is in the table, and got {code}: {said}")


@case
def a_failed_attempt_notices_another_that_is_between_its_jobs(folder):
    """An attempt at an UPDATE does not exit with 1 while another attempt with its request id is running, and then commits.

    Bug: 712
    """
    with database(folder) as db:
        db.run("CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE big AS SELECT generate_series AS k FROM generate_series(1, 3000000)")

        def has_job():
            return '"running"' in tidewater("job", "list", "--json", *db.flags).stdout

        def signalled(request, number):
            words = [options.binary, "run", f"UPDATE t SET n = n + 1 WHERE {SLOW} > 0", "--request-id", request, *db.flags]
            client = subprocess.Popen(words, stdin=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            wait(has_job, "the first job")
            client.send_signal(number)
            wait(lambda: not has_job(), "its end")
            return client

        assert signalled("alone", signal.SIGINT).wait() == 1 and db.rows("SELECT n FROM t") == ["0"]
        first = signalled("night", signal.SIGSTOP)
        try:
            code = signalled("night", signal.SIGINT).wait()
        finally:
            first.send_signal(signal.SIGCONT)
        first.wait()
        found = db.rows("SELECT n FROM t")
        expect(code not in (1, 2, 3) or found == ["0"], f"the retry exited with {code}, so expected nothing to be published; n is {found}")


@case
def a_statement_that_has_published_is_not_reported_as_failed(folder):
    """`job show` does not say `failed` for an export whose client was killed after its commit.

    Bug: 713
    """
    with s3(folder) as store, local_cluster(folder, workers=1) as cluster:
        def export(name, is_killed):
            words = [options.binary, "run", TOTALS, *days(folder / "t.csv", (1, 5)), "--output", f"s3://lake/{name}", "--output-format", "delta",
                     "--request-id", name, *cluster]
            if is_killed:
                store.once(lambda method, path, _: method == "PUT" and path.endswith("0.json"), lambda: client.kill())
            client = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            client.wait(120)
            waited = tidewater("job", "wait", "--request-id", name, "--json", *cluster)
            show = lambda: json.loads(tidewater("job", "show", json.loads(waited.stdout)["id"], "--json", *cluster).stdout)["state"]  # noqa: E731
            wait(lambda: show() != "running", "the statement to end")
            return answer(TOTALS, f"s3://lake/{name}", cluster), show(), tidewater("job", "wait", "--request-id", name, *cluster).returncode

        assert export("whole", False) == (["1,5"], "succeeded", 0)
        found, state, code = export("killed", True)
        assert found == ["1,5"], found
        expect(state != "failed" and code in (0, 4), f"the rows are in the table, but the state is {state!r} and `job wait` exits with {code}")


@case
def a_paused_client_does_not_deny_the_folder_that_job_wait_has_published(folder):
    """A client that resumes after `job wait` has published its job's folder does not say that nothing was delivered.

    Bug: 714
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows", 2_000_000, "--rows-per-file", 250_000))
    with local_cluster(folder) as cluster:

        def resumed(name, *flags):
            def job():
                return [job["id"] for job in json.loads(ok(tidewater("job", "list", "--json", *cluster)).stdout) if name in job["sql"]]

            output = "--output", folder / name, *flags, *cluster
            words = options.binary, "run", f"SELECT * FROM scans AS {name} ORDER BY shipment_id", "--table", f"scans={folder}/scans", *output
            with subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as client:
                [accepted] = wait(job, "the job")
                client.send_signal(signal.SIGSTOP)
                try:
                    assert not list((folder / name).rglob("*.parquet")), "the client was too quick"
                    ok(tidewater("job", "wait", accepted, *output))
                finally:
                    client.send_signal(signal.SIGCONT)
                message = client.communicate()[1]
            assert operating.rows(f"SELECT count(*) FROM '{folder / name}'", *cluster) == ["2000000"]
            return client.returncode, message.strip()

        assert resumed("delta", "--output-format", "delta")[0] == 0
        code, message = resumed("plain")
        expect(code in (0, 4), f"the job's rows are in the folder, so expected exit code 0 or 4, and got {code}: …{message[-110:]}")


@case
def a_published_export_is_recognized_after_its_input_has_gone(folder):
    """The retry of a Delta append that has committed does not exit with 2 just because its input has since been removed.

    Bug: 715
    """
    def retry(name, *cluster):
        (path := folder / "new.csv").write_text("depot,n\nOslo,1\n")
        words = ("run", "SELECT depot, sum(n) AS n FROM t GROUP BY 1", "--table", f"t={path}", "--request-id", "load",
                 "--output", folder / name, "--output-format", "delta")
        ok(tidewater(*words, *cluster))
        ok(tidewater(*words, *cluster))
        path.unlink()
        return tidewater(*words, *cluster)

    with local_cluster(folder) as cluster:
        ok(retry("on-a-cluster", *cluster))
    done = retry("without-one", "--workers", 1, "--memory", "128MiB")
    expect(done.returncode in (0, 4), f"the rows are in the table, so expected exit code 0 or 4, and got {done.returncode}: {done.stderr.strip()}")


@case
def a_refused_retry_does_not_call_an_unwritten_export_published(folder):
    """The refusal of a request id does not say that its job "has been published", and warn against a new id, if the export never happened.

    Bug: 716
    """
    (folder / "day.csv").write_text("kg\n1\n2\n")
    with local_cluster(folder) as cluster:

        def after(name, first):
            ok(retrying.run(folder, "SELECT 0 AS kg", "--output", name, "--output-format", "delta"))
            flags = *cluster, "--output", name, "--request-id", name
            code = retrying.run(folder, f"SELECT {first} AS kg FROM 'day.csv'", *flags).returncode
            retry = retrying.run(folder, "SELECT round(avg(kg)) AS kg FROM 'day.csv'", *flags)
            return code, retrying.rows(folder, f"SELECT kg FROM '{name}' WHERE kg > 0"), last_line(retry)

        code, found, message = after("control", "max(kg)")
        assert (code, found) == (0, ["2"]) and "request id" in message, (code, found, message)
        code, found, message = after("totals", "avg(kg)")
        assert code == 1, code
        expect(found or not ("has been published" in message or "in addition" in message),
               f"expected the advice to use a new request id, since nothing was written, and got: {message}")


@case
def job_wait_finds_a_lake_change_by_its_request_id(folder):
    """`job wait --request-id` does not say of a Delta change that has just committed that it was never accepted.

    Bug: 717
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "SELECT 0 AS n", "--output", folder / "lake", "--output-format", "delta"))
        ok(run(cluster, f"CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE lake LOCATION '{folder / 'lake'}'"))

        def waited(table):
            ok(run(cluster, f"UPDATE {table} SET n = n + 1", "--request-id", table))
            return tidewater("job", "wait", "--request-id", table, *cluster)

        assert waited("own").returncode == 0
        done = waited("lake")
        expect(done.returncode == 0, f"expected exit 0, and got {done.returncode}: {message(done)}")


@case
def the_cluster_knows_the_request_id_of_a_tiny_export(folder):
    """The retry of an export whose input has been archived succeeds, also on a day when that input has under 1 MiB.

    Bug: 718
    """
    with local_cluster(folder) as cluster:

        def codes(name, count):
            (folder / "day.csv").write_text("id,kg\n" + "".join(f"{n},{n}\n" for n in range(count)))
            export = "SELECT * FROM day", "--table", "day=day.csv", "--output", name, "--output-format", "delta", "--request-id", name, *cluster
            ok(retrying.run(folder, *export))
            (folder / "day.csv").unlink()
            return retrying.run(folder, *export).returncode, tidewater("job", "wait", "--request-id", name, *cluster).returncode

        assert codes("control", 200_000) == (0, 0)
        found = codes("scans", 3)
        expect(found == (0, 0), f"expected exit 0 from the retry and from `job wait`, and got {found}")


@case
def a_merge_can_be_retried_after_a_pruned_partition_was_added(folder):
    """The retry of a MERGE succeeds if its source has only gained a partition that the statement does not read.

    Bug: 719
    """
    source = "(SELECT id FROM scans WHERE day = 1)"
    with database(folder) as db:
        parquet(folder / "scans/day=1/a.parquet", id=[1])
        db = db.having(scans="scans")
        db.run("CREATE TABLE t (id BIGINT)")

        def retry(sql, day):
            db.run(sql, "--request-id", f"load-{day}")
            parquet(folder / f"scans/day={day}/a.parquet", id=[day])
            return db.attempt(sql, "--request-id", f"load-{day}")

        ok(retry(f"INSERT INTO t SELECT * FROM {source}", 2))
        done = retry(f"MERGE INTO t USING {source} s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *", 3)
        expect(done.returncode == 0, f"expected exit 0, as for an INSERT; got exit {done.returncode}: {' '.join(done.stderr.split())[:110]}")


@case
def an_insert_can_be_retried_after_its_table_was_replaced(folder):
    """The retry of `INSERT … VALUES` gets its job, although the destination has been compacted since.

    Bug: 720
    """
    load = "INSERT INTO t VALUES (2)", "--request-id", "night"
    with database(folder) as db:
        db.run("CREATE TABLE t AS SELECT 1 AS id")
        db.run(*load)
        db.run("INSERT OVERWRITE t SELECT * FROM t")
        db.run(*load)
        db.run("CREATE OR REPLACE TABLE t AS SELECT * FROM t")
        done = db.attempt(*load)
        assert db.rows("SELECT * FROM t") == ["1", "2"]
        expect(done.returncode == 0, f"expected exit 0; got exit {done.returncode}: {' '.join(done.stderr.split())[:140]}")


@case
def a_retry_gets_its_job_after_its_own_table_was_changed(folder):
    """The retry of a request gets the same job if only the table that it wrote has changed since.

    Bug: 720
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 1 AS n"))
        request = "INSERT INTO t VALUES (2)", "--request-id", "load"
        ok(run(cluster, *request))
        ok(run(cluster, "UPDATE t SET n = n + 1"))
        assert run(cluster, *request).returncode == 0
        ok(run(cluster, "CREATE OR REPLACE TABLE t AS SELECT DISTINCT * FROM t", "--request-id", "clean"))
        again = run(cluster, *request)
        assert rows(cluster, "SELECT n FROM t") == ["2", "3"]
        expect(again.returncode == 0, f"expected exit 0, and got {again.returncode}: {message(again)}")


@case
def an_insert_can_be_retried_with_a_format_after_its_input_is_gone(folder):
    """The retry of an INSERT whose input has been deleted succeeds, also if both tries have `--format`.

    Bug: 721
    """
    with database(folder) as db:
        db.run("CREATE TABLE t (id BIGINT)")

        def retry(*flags):
            parquet(folder / "late.parquet", id=[1])
            db.having(late="late.parquet").run("INSERT INTO t SELECT * FROM late", *flags)
            (folder / "late.parquet").unlink()
            return db.having(late="late.parquet").attempt("INSERT INTO t SELECT * FROM late", *flags)

        ok(retry("--request-id", "a"))
        done = retry("--request-id", "b", "--format", "csv")
        expect(done.returncode == 0, f"expected exit 0; got {said(done)}")


@case
def a_retry_with_a_format_settles_an_insert_whose_input_is_gone(folder):
    """The retry of an INSERT whose input has been dropped exits with 0, with `--format` as without.

    Bug: 721
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "CREATE TABLE t (n INT); CREATE TABLE staging AS SELECT 1 AS n"))
        request = "INSERT INTO t SELECT * FROM staging", "--request-id", "load"
        assert [run(cluster, *request, "--format", "csv").returncode for _ in range(2)] == [0, 0]
        ok(run(cluster, "DROP TABLE staging"))
        assert run(cluster, *request).returncode == 0
        again = run(cluster, *request, "--format", "csv")
        expect(again.returncode == 0, f"expected exit 0, and got {again.returncode}: {message(again)}")


@case
def a_paused_update_restarts_beside_another(folder):
    """An UPDATE whose client is paused while another UPDATE commits starts again, and does not exit as bad SQL would.

    Bug: 722
    """
    with database(folder) as db:
        db.run("CREATE TABLE big AS SELECT generate_series AS k FROM generate_series(1, 3000000)")

        def paused_for(seconds):
            db.run("CREATE OR REPLACE TABLE t AS SELECT 1 AS id, 0 AS n; INSERT INTO t VALUES (2, 0)")
            words = [options.binary, "run", f"UPDATE t SET n = 1 WHERE id = 1 AND {SLOW} > 0", *db.flags]
            with subprocess.Popen(words, stdin=subprocess.DEVNULL, stderr=-1, text=True, process_group=0) as client:
                wait(lambda: '"running"' in tidewater("job", "list", "--json", *db.flags).stdout, "the first job")
                os.killpg(client.pid, signal.SIGSTOP)
                try:
                    db.run("UPDATE t SET n = 1 WHERE id = 2")
                    time.sleep(seconds)
                finally:
                    os.killpg(client.pid, signal.SIGCONT)
                message = client.communicate(timeout=120)[1]
            return subprocess.CompletedProcess(words, client.returncode, "", message)

        ok(paused_for(1))
        done = paused_for(22)
        expect(done.returncode == 0, f"expected a restart and exit 0; got {said(done)}")


@case
def an_insert_that_was_paused_outlasts_an_update(folder):
    """An INSERT succeeds although its client was paused for 20 s while another client updated the table.

    Bug: 723
    """
    with local_cluster(folder) as cluster, contextlib.ExitStack() as stack:
        clients = {}
        for table in "quiet", "updated":
            ok(run(cluster, f"CREATE TABLE {table} AS SELECT 0 AS n"))
            clients[table] = stack.enter_context(started(cluster, f"INSERT INTO {table} {SLOWER}"))
            wait(lambda table=table: f"INSERT INTO {table}" in tidewater("job", "list", "--all", "--json", *cluster).stdout, "the insert to begin")
            os.killpg(clients[table].pid, signal.SIGSTOP)
        ok(run(cluster, "UPDATE updated SET n = -1 WHERE n = 0"))
        time.sleep(20)
        for client in clients.values():
            os.killpg(client.pid, signal.SIGCONT)
        said = {table: client.communicate()[1].strip() for table, client in clients.items()}
        assert clients["quiet"].returncode == 0, said
        expect(clients["updated"].returncode == 0, f"expected exit 0, and got {clients['updated'].returncode}: {said['updated']}")


@case
def a_change_that_loses_its_leader_and_a_race_starts_again(folder):
    """An UPDATE beside other writers does not exit with 4 because its leader restarted, if the next leader answers it.

    Bug: 724
    Class: MISREPORT
    Promise: 4.1, 7.8
    Takes: an ordinary fault: the leader is killed while four clients update one table.
    Cause: confirmed by the message. A submission gets no answer, and its repeat is refused as a conflict. The client then thinks that the
        first may still apply, so `can_restart_after` (crates/programs/client/src/statement/steps.rs) is never asked.
    Fix: a conflict is final for every copy of that submission, since the version that it read never returns. So if the leader has no job
        with that id after a read barrier, treat it as a lost race and restart.
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t AS SELECT 0 AS n"))
        failures, stop = [], threading.Event()

        def update():
            while not stop.is_set():
                if (done := cluster.call("run", "UPDATE t SET n = n + 1")).returncode != 0:
                    failures.append(done)

        clients = [threading.Thread(target=update) for _ in range(4)]
        try:
            for client in clients:
                client.start()
            time.sleep(4)
            assert not failures, services.said(failures[0])
            for _ in range(30):
                cluster.kill(leader := cluster.leader())
                start(cluster, leader)
                cluster.ready()
                if eventually(lambda: failures, 1.2):
                    break
        finally:
            stop.set()
            for client in clients:
                client.join()
        expect(not failures, f"expected every UPDATE to succeed, got {[(done.returncode, done.stderr.split('error: ')[-1][:170]) for done in failures]}")


@case
def a_result_that_nobody_received_is_not_shown_as_succeeded(folder):
    """A query whose output is a closed pipe is not listed as succeeded.

    Bug: 726
    """
    with local_cluster(folder, workers=1) as cluster:
        def state(name, output):
            words = [options.binary, "run", TOTALS, *days(folder / "t.csv", (1, 5)), "--report", folder / name, *cluster]
            subprocess.run(words, stdout=output, stderr=subprocess.DEVNULL, timeout=120)
            return json.loads((folder / name).read_text())["state"]

        assert state("read.json", subprocess.PIPE) == "succeeded"
        reader, writer = os.pipe()
        os.close(reader)
        expect(state("closed.json", writer) != "succeeded", "no byte was delivered, and the report's state is 'succeeded'")


@case
def the_id_of_a_lake_change_is_refused_for_another_request(folder):
    """A request id that has changed a Delta table is refused with other SQL or another --table, and publishes nothing more.

    Bug: 727
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "SELECT 0 AS n", "--output", folder / "lake", "--output-format", "delta"))
        ok(run(cluster, f"CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE other AS SELECT 0 AS n; CREATE TABLE lake LOCATION '{folder / 'lake'}'"))

        def reuse_after(table):
            ok(run(cluster, f"UPDATE {table} SET n = n + 1", "--request-id", table))
            return run(cluster, "DELETE FROM other", "--request-id", table).returncode, rows(cluster, "SELECT n FROM other")

        assert reuse_after("own") == (2, ["0"])
        found = reuse_after("lake")
        expect(found == (2, ["0"]), f"expected the exit code and the rows (2, ['0']), and got {found}")


@case
def an_export_whose_result_is_gone_can_be_finished(folder):
    """After "its result was not delivered", the manual's "repeat the command" ends in an export, or in advice that leads to one.

    Bug: 728
    """
    (folder / "one.csv").write_text("n\n1\n")
    night = f"SELECT 1 AS day WHERE {retrying.SLOW}"
    with local_cluster(folder) as cluster:

        def retries(name, next_step):
            flags = "--save", name, "--output", f"{name}-delta", "--output-format", "delta"
            kill_while_it_runs(folder, cluster, name, night, *flags)
            ok(retrying.run(folder, next_step, *cluster))
            return [retrying.run(folder, night, *flags, *cluster, "--request-id", name) for _ in range(3)]

        ok(retries("control", "SELECT * FROM control")[0])
        assert retrying.rows(folder, "SELECT * FROM 'control-delta'") == ["1"]
        tries = retries("totals", "OPTIMIZE totals")
        expect(tries[-1].returncode == 0 or "new request id" in tries[-1].stderr,
               f"expected exit 0, or the advice to use a new id, and got {[done.returncode for done in tries]}: {last_line(tries[-1])}")


@case
def a_change_with_a_request_id_restarts_beside_a_replacement(folder):
    """An UPDATE starts again if its cluster table is replaced during its last job, with a request id as without one.

    Bug: 729
    """
    fill = "CREATE OR REPLACE TABLE t AS SELECT 1 AS n"
    with database(folder) as db:
        db.run(fill)
        ok(beside(db, f"UPDATE t SET n = {SLOW}", lambda: db.attempt(fill)))
        done = beside(db, f"UPDATE t SET n = {SLOW}", lambda: db.attempt(fill), "--request-id", "night")
        expect(done.returncode == 0, f"expected a restart and exit 0; got {said(done)}")
        expect(db.rows("SELECT n FROM t") != ["1"], "the UPDATE did not follow the replacement")
        db.run(fill)
        retry = db.attempt(f"UPDATE t SET n = {SLOW}", "--request-id", "night")
        waited = tidewater("job", "wait", "--request-id", "night", *db.flags)
        other = db.attempt("DELETE FROM t", "--request-id", "night")
        found = retry.returncode, waited.returncode, other.returncode, db.rows("SELECT n FROM t")
        expect(found == (0, 0, 2, ["1"]), f"the exit codes of a retry, `job wait` and another request, and n: {found}")


@case
def a_change_with_a_request_id_restarts_beside_a_save(folder):
    """A change whose table is saved anew during its last job starts again, whether or not it has a request id.

    Bug: 729
    """
    with local_cluster(folder) as cluster:

        def beside_a_save(*flags):
            ok(run(cluster, "SELECT 1 AS n", "--save", "t"))
            with started(cluster, f"INSERT OVERWRITE t {racing.SLOW}", *flags) as change:
                wait(lambda: running_jobs(cluster), "the change's job")
                ok(run(cluster, "SELECT 2 AS n", "--save", "t"))
                return change.communicate()[1].splitlines()[-1], change.returncode

        assert beside_a_save()[1] == 0
        said, code = beside_a_save("--request-id", "night")
        expect(code == 0, f"expected a restart and exit 0, and got {code}: {said}")


@case
def a_quick_update_does_not_wait_for_a_long_insert(folder):
    """Quick UPDATEs of high priority that meet each other do not then wait for a long INSERT of low priority, which they cannot conflict with.

    Bug: 730
    """
    with local_cluster(folder) as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 0 AS n; CREATE TABLE other AS SELECT 0 AS n"))

        def codes_beside_an_insert(table):
            endless = "SELECT count(*) FROM range(100000000000) AS r(n) WHERE md5(CAST(n AS STRING)) = ''"
            job = ok(run(cluster, f"INSERT INTO {table} {endless}", "--detach", "--priority", "low")).stdout.strip()
            with ThreadPoolExecutor(6) as pool:
                words = "run", "UPDATE t SET n = n + 1", "--priority", "high", "--time-limit", "10s", *cluster
                codes = list(pool.map(lambda _: tidewater(*words, timeout=30).returncode, range(6)))
            tidewater("job", "cancel", job, *cluster)
            return codes

        assert codes_beside_an_insert("other") == [0] * 6
        codes = codes_beside_an_insert("t")
        expect(codes == [0] * 6, f"expected six UPDATEs of one row to exit with 0 within 30 s, and got {codes}, where None is still waiting")


@case
def the_gateway_does_not_list_a_committed_lake_change_as_failed(folder):
    """A lake UPDATE that has committed is not listed as `failed` because it was cancelled, or its gateway stopped, during the commit.

    Bug: 902
    """
    from adbc_driver_flightsql import dbapi

    with local_cluster(folder) as cluster, Catalog(folder) as catalog:
        table = "--table", "t=" + catalog.table("t")
        connecting.rows((*cluster, *table), "CREATE TABLE t AS SELECT 0 AS n")
        with connecting.gateway(folder, cluster, *table) as query:
            def update(value, during_commit):
                sql, cursor = f"UPDATE t SET n = {value}", query.connection.cursor()
                catalog.meanwhile = lambda: during_commit(cursor)
                with contextlib.suppress(dbapi.Error):
                    cursor.execute(sql)
                states = wait(lambda: {job["state"] for job in connecting.jobs(cluster) if job["sql"] == sql} - {"running"}, "its end")
                return connecting.rows((*cluster, *table), "SELECT n FROM t") == [str(value)], states

            assert update(1, lambda _: time.sleep(1)) == (True, {"succeeded"})
            found = {"cancel": update(2, lambda cursor: (cursor.adbc_cancel(), time.sleep(1))),
                     "SIGTERM": update(3, lambda _: (query.server.terminate(), time.sleep(11)))}
        expect(not any(is_applied and "failed" in states for is_applied, states in found.values()), f"(applied, listed as): {found}")


@case
def a_full_disk_is_not_a_bad_argument(folder):
    """An UPDATE of a Delta table, or an export, whose disk has no room for a folder does not exit with 2, as bad SQL does.

    Bug: 915
    """
    (disk := folder / "disk").mkdir()
    sh(f"mount -t tmpfs -o size=20m,nr_inodes=1000 tmpfs {disk}")
    try:
        with local_cluster(folder) as cluster:
            table = "--table", f"t={disk}/t#format=delta"
            ok(run(cluster, "CREATE TABLE t AS SELECT 1 AS n", *table))
            ok(run(cluster, "UPDATE t SET n = n + 1", *table))
            state = os.statvfs(disk)
            used = state.f_files - state.f_ffree
            export = "SELECT 1 AS n, 2 AS day", "--output", disk / "out", "--partition-by", "day"
            for spare, words in (0, ("UPDATE t SET n = n + 1", *table)), (0, export), (1, (*export, "--replace-partitions", "--output-format=parquet")):
                sh(f"mount -o remount,nr_inodes={used + spare} {disk}")
                done = run(cluster, *words)
                expect(done.returncode in (1, 3), f"exit {done.returncode}: {last_line(done)}")
    finally:
        sh(f"umount -l {disk}")


@case
def job_wait_does_not_append_copies_of_rows_that_were_deleted(folder):
    """`job wait --output` does not append to a Delta table rows that its job computed from it before a DELETE.

    Bug: 704
    """
    with local_cluster(folder) as cluster:
        table, output = ("--table", f"t={folder / 't'}"), ("--output", folder / "t", "--output-format", "delta")
        ok(run(cluster, "SELECT 1 AS n", *output))

        def append_after(sql):
            job = ok(run(cluster, "SELECT * FROM t", *table, "--detach")).stdout.strip()
            ok(tidewater("job", "wait", job, *cluster))
            ok(run(cluster, sql, *table))
            done = tidewater("job", "wait", job, *output, *cluster)
            return done.returncode, ok(run(cluster, "SELECT n FROM t", *table, "--format", "csv")).stdout.split()[1:]

        assert append_after("SELECT 1") == (0, ["1", "1"])
        found = append_after("DELETE FROM t WHERE n = 1")
        expect(found == (1, []), f"expected exit 1 and no rows, and got {found}")


@case
def job_wait_does_not_advise_removing_the_folder_that_it_delivered(folder):
    """A second `job wait --output` says that the folder has the job's result.

    Bug: 714
    """
    with local_cluster(folder) as cluster:
        job = ok(run(cluster, "SELECT 1 AS n", "--detach")).stdout.strip()
        words = "job", "wait", job, "--output", folder / "out", *cluster
        ok(tidewater(*words))
        again = tidewater(*words)
        expect("remove it" not in again.stderr and "delivered there already" in again.stderr, last_line(again))


@case
def a_paused_attempt_does_not_commit_after_its_retry_has_failed(folder):
    """An attempt that was paused for longer than its lease changes nothing once a retry has exited with 1.

    Bug: 712
    """
    with local_cluster(folder) as cluster:
        table = "--table", f"lake={folder / 'lake'}#format=delta"
        ok(run(cluster, "CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE lake AS SELECT 0 AS n; CREATE TABLE source AS SELECT '0' AS s", *table))
        slow = "(SELECT count(*) FROM range(3000000) AS r(i) WHERE md5(CAST(i AS STRING)) = '')"
        requests = {name: (f"UPDATE {name} SET n = n + 1 WHERE n = (SELECT max(CAST(s AS INT)) FROM source) + {slow}", *table, "--request-id", name)
                    for name in ("own", "lake")}
        with contextlib.ExitStack() as stack:
            paused = []
            for name, words in requests.items():
                paused.append(stack.enter_context(started(cluster, *words)))
                wait(lambda name=name: f"UPDATE {name}" in tidewater("job", "list", "--all", "--json", *cluster).stdout, "its first job")
                os.killpg(paused[-1].pid, signal.SIGSTOP)
            ok(run(cluster, "INSERT INTO source VALUES ('no number')"))
            time.sleep(20)
            retries = [run(cluster, *words).returncode for words in requests.values()]
            for client in paused:
                os.killpg(client.pid, signal.SIGCONT)
            said = [client.communicate()[1] for client in paused]
        values = [ok(run(cluster, f"SELECT n FROM {name}", *table, "--format", "csv")).stdout.split()[1] for name in requests]
        assert 0 not in retries
        expect((1, "1") not in zip(retries, values, strict=True), f"the retries exited with {retries}, and the tables have {values}: {said}")


@case
def a_full_disk_is_no_bad_argument_at_any_step_of_a_replacement(folder):
    """`--replace-partitions`, or `--report`, on a disk that runs out of inodes does not exit with 2, as bad SQL does.

    Bug: 1085
    """
    (disk := folder / "disk").mkdir()
    sh(f"mount -t tmpfs -o size=20m,nr_inodes=1000 tmpfs {disk}")
    try:
        with database(folder) as db:
            export, found = ("SELECT * FROM (VALUES (7, 1), (8, 2)) v(n, day)", "--output", disk / "t", "--partition-by", "day"), {}
            for spare, flags in [(0, ("--report", disk / "report")), *((n, ()) for n in range(25))]:
                sh(f"mount -o remount,nr_inodes=1000 {disk}; rm -rf {disk}/* {disk}/.[a-z]*")
                db.run(f"{export[0]} WHERE day = 1", *export[1:])
                state = os.statvfs(disk)
                sh(f"mount -o remount,nr_inodes={state.f_files - state.f_ffree + spare} {disk}")
                if (done := db.attempt(*export, "--replace-partitions", *flags)).returncode == 2:
                    found[spare] = said(done)
            expect(not found, f"by the number of free inodes: {found}")
    finally:
        sh(f"umount -l {disk}")


@case
def job_wait_tells_of_a_statement_that_failed_before_any_job(folder):
    """`job wait` says what `job show` says of an export that could read no replica of a file while it was planned.

    Bug: 1300
    """
    scans = folder / "scans.csv"
    scans.write_text("depot\n" + "".join(f"{n}\n" for n in range(400_000)))
    with local_cluster(folder) as cluster:
        ok(tidewater("table", "put", "scans", scans, *cluster))
        for replica in [path for path in (folder / "cluster").glob("**/files/**/*") if path.is_file()]:
            replica.unlink()
        failed = run(cluster, "SELECT depot, count(*) AS n FROM scans GROUP BY depot", "--output", folder / "out", "--report", folder / "report")
        assert failed.returncode == 1, said(failed)
        job = json.loads((folder / "report").read_text())["id"]
        shown = json.loads(ok(tidewater("job", "show", job, "--json", *cluster)).stdout)
        assert (shown["state"], shown["job_state"]) == ("failed", None), shown
        waited = tidewater("job", "wait", job, "--json", *cluster)
        expect(waited.returncode == 1 and "succeeded" not in waited.stderr, said(waited))
        expect(json.loads(waited.stdout) == shown, waited.stdout)


if __name__ == "__main__":
    main()
