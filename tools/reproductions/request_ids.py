"""Request ids, their claims, and the outcomes of attempts."""

import contextlib
import os
import signal
import subprocess
import time

from fixtures.changing import database, parquet, said
from fixtures.racing import rows, run, running_jobs, started
from harness import case, expect, local_cluster, main, ok, released, sh, tidewater, wait

ZERO = "(SELECT count(*) FROM range(9000000) AS r(i) WHERE md5(CAST(i AS STRING)) = '')"


@case
def a_request_id_notices_that_its_table_has_become_a_view(folder):
    """A request is refused, and does not succeed with the old rows, once a filtering view has taken its table's name.

    Bug: 991
    """
    with database(folder) as db:
        db.run("CREATE TABLE scans AS SELECT * FROM (VALUES (1), (2)) v(n); CREATE VIEW every AS SELECT * FROM scans")
        direct, control = ((f"SELECT sum(n) AS n FROM {name}", "--save", "totals", "--request-id", name) for name in ("scans", "every"))
        db.run(*control), db.run(*direct)
        db.run("ALTER TABLE scans RENAME TO raw; CREATE VIEW scans AS SELECT * FROM raw WHERE n = 1")
        done, total = db.attempt(*direct), db.rows("SELECT * FROM totals")
        expect(done.returncode == 2 or total == ["1"], f"expected exit 2 or the total 1, and got the total {total} and {said(done)}. "
               f"A request that had used a view from the start exits with {db.attempt(*control).returncode}")


@case
def a_request_id_notices_a_partition_that_only_partitions_reads(folder):
    """A request that calls `partitions(t)` is refused once `t` has a new partition, also if its scan of `t` prunes that one.

    Bug: 992
    """
    with database(folder) as db:
        parquet(folder / "scans/day=1/a.parquet", id=[1])
        db = db.having(scans=folder / "scans")
        latest = "(SELECT max(day) FROM partitions(scans)) AS latest"
        control = f"SELECT {latest}", "--save", "control", "--request-id", "control"
        request = f"SELECT count(*) AS n, {latest} FROM scans WHERE day = 1", "--save", "totals", "--request-id", "night"
        db.run(*control), db.run(*request)
        parquet(folder / "scans/day=2/a.parquet", id=[2])
        assert db.attempt(*control).returncode == 2
        done, found = db.attempt(*request), db.rows("SELECT latest FROM totals")
        expect(done.returncode == 2 or found == ["2"], f"expected exit 2 or the latest day 2, and got {found} and {said(done)}")


@case
def a_retry_whose_input_is_gone_does_not_exit_with_2_while_the_first_attempt_runs(folder):
    """A retry that cannot be planned exits with 4 while the first attempt runs, or else that attempt changes nothing.

    Bug: 994
    """
    with database(folder) as plain:
        db = plain.having(lake=f"{folder}/lake#format=delta")
        db.run("CREATE TABLE lake AS SELECT 0 AS n; CREATE TABLE own AS SELECT 0 AS n")
        found = {}
        for name in "lake", "own":
            db.run("CREATE TABLE staging AS SELECT 0 AS n")
            request = f"UPDATE {name} SET n = n + 1 WHERE n = (SELECT max(n) FROM staging) + {ZERO}", "--request-id", name
            with started(db.flags, *request) as first:
                wait(lambda: running_jobs(plain.flags), "its first job")
                os.killpg(first.pid, signal.SIGSTOP)
                db.run(f"ALTER TABLE staging RENAME TO archived_{name}")
                retry = db.attempt(*request)
                os.killpg(first.pid, signal.SIGCONT)
                first.communicate()
            found[name] = retry.returncode, db.rows(f"SELECT n FROM {name}")
        expect(all(code in (0, 4) or n == ["0"] for code, n in found.values()), f"(the retry's exit code, n afterwards): {found}")


@case
def an_export_of_a_view_can_be_retried_after_the_upgrade(folder):
    """An export that 0.3.0 made from a view without a job is recognized, and not written again.

    Bug: 1082
    """
    request = "SELECT n FROM v", "--output", folder / "out", "--output-format", "delta", "--request-id", "night"
    with local_cluster(folder, binary=released("0.3.0")) as cluster:
        for words in ["CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT n FROM t"], request:
            subprocess.run([released("0.3.0"), "run", *words, *cluster], check=True)
    with database(folder) as db:
        codes = [db.attempt(*request).returncode for _ in range(2)]
        ok(tidewater("cluster", "finalize", *db.flags))
        codes += [db.attempt(*request).returncode for _ in range(2)]
        expect((codes, db.rows("SELECT n FROM 'out'")) == ([0] * 4, ["1"]), f"the retries exited with {codes}")


@case
def attempts_that_start_in_one_millisecond_are_told_apart(folder):
    """Of two attempts that start together, one does not exit with 1 and the other then commit.

    Bug: 995
    """
    with database(folder) as plain:
        db = plain.having(t=f"{folder}/t#format=delta")
        db.run("CREATE TABLE t AS SELECT 0 AS n")
        for n in range(4):
            request, before = (f"UPDATE t SET n = n + 1 WHERE n >= {ZERO}", "--request-id", f"r{n}"), db.rows("SELECT n FROM t")
            gate = folder / f"gate{n}"
            os.mkfifo(gate)
            together = ["sh", "-c", f'read _ < {gate}; exec "$@"', "-"]
            with started(db.flags, *request, prefix=together) as one, started(db.flags, *request, prefix=together) as other:
                with open(gate, "w"):
                    db.run("SELECT n FROM t")
                wait(lambda: len(running_jobs(plain.flags)) == 2, "both first jobs")
                for client in one, other:
                    os.killpg(client.pid, signal.SIGSTOP)
                wait(lambda: not running_jobs(plain.flags), "their end")
                one.send_signal(signal.SIGINT)
                for client in one, other:
                    os.killpg(client.pid, signal.SIGCONT)
                    client.communicate()
            after = db.rows("SELECT n FROM t")
            expect(one.returncode != 1 or after == before, f"in round {n}, one attempt exited with 1, and then n went from {before} to {after}")


@case
def a_create_that_lost_its_race_keeps_its_outcome(folder):
    """After `CREATE TABLE IF NOT EXISTS` has exited with 0, `job wait` and every retry of its request id do so too.

    Bug: 996
    """
    with database(folder) as db:
        request = f"CREATE TABLE IF NOT EXISTS t AS SELECT {ZERO} AS n", "--request-id", "night"
        with started(db.flags, *request) as first:
            wait(lambda: running_jobs(db.flags), "its job")
            db.run("CREATE TABLE t AS SELECT 7 AS n")
            first.communicate()
        codes = [first.returncode, tidewater("job", "wait", "--request-id", "night", *db.flags).returncode, db.attempt(*request).returncode]
        db.run("; ".join(["UPDATE t SET n = n"] * 140))
        codes.append(db.attempt(*request).returncode)
        expect(len(set(codes)) == 1, f"the command, `job wait`, a retry and a retry after 280 jobs exited with {codes}")


@case
def a_running_update_is_found_by_its_request_id(folder):
    """`job wait --request-id` and `job cancel --request-id` do not say of a cluster table's running UPDATE that it was never accepted.

    Bug: 999
    """
    with database(folder) as db:
        db.run("CREATE TABLE t AS SELECT 0 AS n")
        with started(db.flags, f"UPDATE t SET n = n + 1 WHERE n >= {ZERO}", "--request-id", "night") as client:
            wait(lambda: running_jobs(db.flags), "its first job")
            done = tidewater("job", "wait", "--request-id", "night", *db.flags)
            client.communicate()
        assert client.returncode == 0 == tidewater("job", "wait", "--request-id", "night", *db.flags).returncode
        expect(done.returncode == 0, f"the UPDATE ran and committed, and `job wait` gave {said(done)}")


@case
def a_lake_change_from_a_copy_of_its_table_can_be_retried(folder):
    """The retry of a Delta change succeeds if its unchanged source is a copy of the table, or the table's `#version` of that time.

    Bug: 1061
    """
    with database(folder) as db:
        db = db.having(t=f"{folder}/t#format=delta")
        db.run("CREATE TABLE t AS SELECT 0 AS n")
        sh(f"cp -a {folder}/t {folder}/copy")
        codes = {}
        for source in "copy", "t#version=1", "t#version=0":  # The last one is the control.
            request = f"INSERT INTO t SELECT n + 1 FROM '{source}'", "--request-id", source
            db.run(*request)
            codes[source] = db.attempt(*request).returncode
        expect(set(codes.values()) == {0}, f"the exit codes of immediate retries, by their source: {codes}")


@case
def a_running_change_is_cancelled_by_its_request_id(folder):
    """After `job cancel --request-id`, a change that is in its first job does not commit, even if its client was paused.

    Bug: 999
    """
    with database(folder) as plain:
        db = plain.having(lake=f"{folder}/lake#format=delta")
        for name in "lake", "own":
            db.run(f"CREATE TABLE {name} AS SELECT 0 AS n")
            with started(db.flags, f"UPDATE {name} SET n = n + 1 WHERE n >= {ZERO}", "--request-id", name) as client:
                wait(lambda: running_jobs(plain.flags), "its first job")
                os.killpg(client.pid, signal.SIGSTOP)
                wait(lambda: not running_jobs(plain.flags), "its end")
                done = tidewater("job", "cancel", "--request-id", name, *plain.flags)
                os.killpg(client.pid, signal.SIGCONT)
                client.communicate()
            found = done.returncode, client.returncode, db.rows(f"SELECT n FROM {name}")
            expect(found == (0, 1, ["0"]), f"{name}: the exit codes of `job cancel` and of the change, and n: {found}")


@case
def job_wait_knows_a_lake_change_whose_record_is_gone(folder):
    """`job wait --request-id` exits with 0 for a committed Delta change, after other statements have pushed out its record.

    Bug: 1060
    """
    with database(folder) as plain:
        db = plain.having(lake=f"{folder}/lake#format=delta")
        db.run("CREATE TABLE lake AS SELECT 0 AS n; CREATE TABLE own AS SELECT 0 AS n")
        db.run("UPDATE lake SET n = n + 1", "--request-id", "night")
        while '"night"' in tidewater("job", "list", "--all", "--json", *plain.flags).stdout:
            db.run("; ".join([f"INSERT OVERWRITE own SELECT length('{'x' * 500}')"] * 50))
        done = tidewater("job", "wait", "--request-id", "night", *plain.flags)
        expect(done.returncode == 0, said(done))


@case
def an_update_that_is_paused_while_it_plans_starts_again(folder):
    """An UPDATE whose client is paused during planning, while another UPDATE commits, starts again and reports no lost file.

    Bug: 1062
    """
    update = "UPDATE t SET n = n + 1 WHERE n >= 0"
    with database(folder) as db, contextlib.ExitStack() as stack:
        db.run("CREATE TABLE t AS SELECT 0 AS n")
        began = time.monotonic()
        db.run(f"EXPLAIN {update}")
        planning, clients = time.monotonic() - began, []
        for n in range(60):
            clients.append(stack.enter_context(started(db.flags, update)))
            time.sleep(planning * n / 40)
            os.killpg(clients[-1].pid, signal.SIGSTOP)
        db.run(update)
        time.sleep(25)
        errors = []
        for client in clients:
            os.killpg(client.pid, signal.SIGCONT)
            text = client.communicate()[1]
            if client.returncode not in (0, 4):  # A pause can outlast --leader-timeout.
                errors.append((client.returncode, text.strip()[-170:]))
        expect(not errors, f"{len(errors)} of 60 failed, and n is {db.rows('SELECT n FROM t')}: {sorted(set(errors))[:3]}")


@case
def a_request_id_survives_the_recovery_of_its_table(folder):
    """After `recover` and `table put`, the retry of an INSERT adds no rows.

    Bug: 884
    """
    insert = "INSERT INTO t VALUES (1)", "--request-id", "night"
    for name in "old", "new":
        (folder / name).mkdir()
    with local_cluster(folder / "old") as cluster:
        ok(run(cluster, "CREATE TABLE t AS SELECT 0 AS n"))
        ok(run(cluster, *insert))
        ok(tidewater("cluster", "down", *cluster))
        ok(tidewater("recover", "--not-rolled-back", "--data", *(folder / "old/cluster/workers").iterdir(), "--output", folder / "saved"))
    with local_cluster(folder / "new") as cluster:
        ok(tidewater("table", "put", "t", folder / "saved/tables/t", *cluster))
        run(cluster, *insert)
        ok(run(cluster, "INSERT INTO t VALUES (2)", "--request-id", "next night"))
        found = rows(cluster, "SELECT n FROM t")
        expect(found == ["0", "1", "2"], f"after the retry, the table has {found}")


@case
def a_retry_passes_an_unfinished_upload_in_a_pruned_partition(folder):
    """A retry gets its job while a file is being uploaded to a partition that it does not read.

    Bug: 1125
    """
    for day in 1, 2:
        (folder / f"scans/day={day}").mkdir(parents=True)
    (folder / "scans/day=1/a.csv").write_text("n\n1\n")
    save = "SELECT n FROM 'scans' WHERE day = 1", "--save", "t", "--request-id", "night"
    with database(folder) as db:
        db.run(*save)
        (folder / "scans/day=2/a.csv.part").write_text("n\n2")
        retry = db.attempt(*save)
        expect(retry.returncode == 0, said(retry))


@case
def an_unfinished_upload_is_never_read_or_skipped(folder):
    """A query that needs the partition of an unfinished upload is refused, and one that prunes it sees nothing of that file.

    Bug: 1125
    """
    with database(folder) as plain:
        for suffix, whole, half in ("csv", "n\n1\n", "n,more\nx,2"), ("json", '{"n":1}', '{"n":"x","more":2}'), ("parquet", None, "PA"):
            for day in 1, 2:
                (folder / f"{suffix}/day={day}").mkdir(parents=True)
            first = folder / f"{suffix}/day=1/a.{suffix}"
            first.write_text(whole) if whole else parquet(first, n=[1])
            (folder / f"{suffix}/day=2/a.{suffix}.part").write_text(half)
            for path in suffix, f"{suffix}/*/*":
                db = plain.having(t=path)
                found = db.rows("SELECT * FROM t WHERE day = 1"), db.rows("SELECT sum(n) FROM t WHERE day < 2")
                expect(found == (["1,1"], ["1"]), f"{path}: {found}")
                for sql in "SELECT * FROM t", "SELECT count(*) FROM t", "SELECT DISTINCT day FROM t", "SELECT max(day) FROM t", "SELECT n FROM t LIMIT 2":
                    done = db.attempt(sql)
                    expect(done.returncode == 2 and ".part" in done.stderr, f"{path}, {sql}: {said(done)}")
            done = tidewater("table", "put", "copy", folder / suffix, *plain.flags)
            expect(done.returncode == 2, f"table put of {suffix}: {said(done)}")


if __name__ == "__main__":
    main()
