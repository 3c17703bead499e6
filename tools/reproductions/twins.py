"""Several attempts at one request. Once any command has said that it failed, none of them publishes anything."""

import contextlib
import json
import os
import resource
import shlex
import signal
import time
import subprocess

import pyarrow as pa
import pyarrow.parquet as pq
from fixtures.changing import Database, database, said
from fixtures.racing import started
from harness import case, expect, local_cluster, main, ok, options, released, tidewater, wait
from steps import machines, start

UPDATE = "UPDATE t SET n = n + 1 WHERE n >= 0"
# It fails in its first job, which does not have the request's id.
FAILING = "UPDATE own SET n = 1 WHERE CAST(concat('x', CAST(n AS STRING)) AS INT) = 1"
# It is refused for lack of a resource, which leaves the request id open.
REFUSED = UPDATE, "--planning-timeout", "1ms"
REPLACE = "--output-format", "parquet", "--partition-by", "day", "--replace-partitions"


@contextlib.contextmanager
def held(db, request, *flags):
    """Starts an attempt that waits for its SQL, and yields a function that sends that and returns the exit code."""
    os.mkfifo(pipe := db.folder / f"{request}.sql")
    with started(db.flags, f"--file={pipe}", "--request-id", request, *flags) as twin, open(pipe, "w") as file:
        pipe.unlink()

        def finish(sql):
            file.write(sql)
            file.close()
            twin.communicate()
            return twin.returncode

        yield finish


def fail(db, request):
    done = db.attempt(FAILING, "--request-id", request)
    assert done.returncode == 1, done.stderr


def job(db, verb, request, *flags):
    return tidewater("job", verb, "--request-id", request, *flags, *db.flags)


def shown(db, request):
    return json.loads(job(db, "show", request, "--json").stdout or "{}")


def slow_query(folder):
    """It takes about a second, and gives one row, with day = 1."""
    if not (path := folder / "numbers.parquet").exists():
        pq.write_table(pa.table({"i": range(3_000_000)}), path)
    return f"SELECT 1 AS day, count(DISTINCT md5(CAST(i AS STRING))) AS n FROM '{path}'"


@contextlib.contextmanager
def paused_during_its_job(db, request, *flags):
    """Starts an export, and stops its client until the job has succeeded. Yields a function that lets it end."""
    with started(db.flags, slow_query(db.folder), "--request-id", request, *flags) as client:
        # The client runs only in slices that are far shorter than its job, however long it takes to ask for the state.
        os.killpg(client.pid, signal.SIGSTOP)
        while shown(db, request).get("job_state") not in ("queued", "running", "succeeded"):
            os.killpg(client.pid, signal.SIGCONT)
            time.sleep(0.05)
            assert client.poll() is None, "the job has ended too soon"
            os.killpg(client.pid, signal.SIGSTOP)
        wait(lambda: shown(db, request)["job_state"] == "succeeded", "the job")

        def finish():
            os.killpg(client.pid, signal.SIGCONT)
            client.communicate()
            return client.returncode

        yield finish


@case
def a_twin_that_is_still_starting_does_not_commit_after_exit_1(folder):
    """An attempt that was running when another exited with 1 changes nothing, nor does a later one. A new id commits.

    Bug: 1287
    """
    statements = UPDATE, "INSERT INTO t VALUES (7)", "DELETE FROM t"
    with database(folder) as plain, contextlib.ExitStack() as stack:
        lake = plain.having(t=f"{folder}/lake#format=delta")
        for db, name in (plain, "own"), (plain, "t"), (lake, "t"):
            db.run(f"CREATE TABLE {name} AS SELECT 0 AS n")
        requests = [(db, f"{kind}-{sql[:6]}", sql) for kind, db in (("cluster", plain), ("lake", lake)) for sql in statements]
        twins = {request: stack.enter_context(held(db, request)) for db, request, _ in requests}
        for db, request, sql in requests:
            before = db.rows("SELECT n FROM t")
            fail(db, request)
            found = twins[request](sql), db.rows("SELECT n FROM t")
            expect(found == (1, before), f"{request}: the rows were {before}, and the twin's exit code and the rows are {found}")
            found = db.attempt(sql, "--request-id", request).returncode, job(plain, "wait", request).returncode, db.rows("SELECT n FROM t")
            expect(found == (1, 1, before), f"{request}: the exit codes of a retry and of `job wait`, and the rows, are {found}")
            db.run(sql, "--request-id", f"{request}-again")
            expect(db.rows("SELECT n FROM t") != before, f"{request}: the new request changed nothing")


@case
def a_twin_that_is_paused_at_its_launch_does_not_commit_after_exit_1(folder):
    """The same holds for a twin that is stopped before its program has begun.

    Bug: 1287
    """
    with database(folder) as db:
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        with started(db.flags, UPDATE, "--request-id", "r", prefix=["sh", "-c", 'kill -STOP $$; exec "$@"', "sh"]) as twin:
            os.waitpid(twin.pid, os.WUNTRACED)
            fail(db, "r")
            twin.send_signal(signal.SIGCONT)
            twin.communicate()
        found = twin.returncode, db.rows("SELECT n FROM t")
        expect(found == (1, ["0"]), f"the twin's exit code and the rows are {found}")


@case
def a_retry_that_replaces_its_shell_is_no_twin(folder):
    """A shell that runs an attempt, and then the retry with `exec`, gives that retry a process that is older than the failure.

    Bug: 1287
    """
    with database(folder) as db:
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        first, retry = (shlex.join(map(str, [options.binary, "run", *words, *db.flags, "--request-id", "r"])) for words in (REFUSED, [UPDATE]))
        done = subprocess.run(["sh", "-c", f"{first} || {{ echo first=$? >&2; exec {retry}; }}"], capture_output=True, text=True)
        assert "first=4" in done.stderr, done.stderr
        expect(db.rows("SELECT n FROM t") == ["1"], done.stderr)


@case
def overlapping_retries_do_not_fail_each_other_for_ever(folder):
    """After a failure that leaves its id open, a request succeeds although each of its attempts is launched before the previous one has ended.

    Bug: 1344
    """
    with database(folder) as db, contextlib.ExitStack() as stack:
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        finish, codes = stack.enter_context(held(db, "r", *REFUSED[1:])), []
        for _ in range(3):
            previous, finish = finish, stack.enter_context(held(db, "r"))
            codes.append(previous(UPDATE))
        found = [*codes, finish(UPDATE)], db.rows("SELECT n FROM t")
        expect(found == ([4, 0, 0, 0], ["1"]), f"the exit codes and the rows are {found}")


@case
def a_retry_that_waited_in_its_own_process_is_no_twin(folder):
    """A retry succeeds although its process was forked before the failure, as with `flock --no-fork`.

    Bug: 1345
    """
    with database(folder) as db:
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        os.mkfifo(turn := folder / "turn")
        with started(db.flags, UPDATE, "--request-id", "r", prefix=["sh", "-c", 'read line < "$0"; exec "$@"', turn]) as retry:
            assert db.attempt(*REFUSED, "--request-id", "r").returncode == 4
            turn.write_text("go\n")
            told = retry.communicate()[1]
        expect((retry.returncode, db.rows("SELECT n FROM t")) == (0, ["1"]), told)


@case
def a_twin_that_first_reaches_the_next_leader_does_not_commit_after_exit_1(folder):
    """An attempt that was running when another exited with 1 changes nothing, although the leader has changed since.

    Bug: 1340
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        db = Database(folder, ["--cluster", ",".join(cluster.addresses)])
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        with held(db, "r") as finish:
            fail(db, "r")
            cluster.kill(cluster.leader())
            found = finish(UPDATE), db.rows("SELECT n FROM t")
        expect(found == (1, ["0"]), f"the twin's exit code and the rows are {found}")


@case
def a_cancelled_export_is_published_by_nobody(folder):
    """After `job cancel`, no paused client, retry or `job wait` exports a job that had already succeeded.

    Bug: 1501
    """
    with database(folder) as db:
        for name, flags in ("new", ()), ("replaced", REPLACE), ("delta", ("--output-format", "delta")):
            output = "--output", folder / name, *flags
            with paused_during_its_job(db, name, *output) as finish:
                cancelled = ok(job(db, "cancel", name))
                codes = finish(), db.attempt(slow_query(folder), *output, "--request-id", name).returncode
            codes += job(db, "wait", name).returncode, job(db, "wait", name, *output).returncode
            found = codes, shown(db, name)["state"], list((folder / name).rglob("*.parquet"))
            expect(found == ((1, 1, 1, 1), "failed", []), f"{name}: {found}, after {said(cancelled)}")


@case
def a_failed_export_that_another_attempt_may_finish_exits_with_4(folder):
    """No command calls an export failed because one client could not write it, since a paused one may still append.

    Bug: 1501
    """
    def forbid_large_files():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (100, 100))

    with database(folder) as db:
        output = "--output", folder / "out", "--output-format", "delta"
        db.run("SELECT 0 AS day, CAST(0 AS BIGINT) AS n", *output)
        with paused_during_its_job(db, "r", *output) as finish:
            retry = tidewater("run", slow_query(folder), *output, "--request-id", "r", *db.flags, preexec_fn=forbid_large_files)
            assert "File too large" in retry.stderr, retry.stderr
            found = retry.returncode, job(db, "wait", "r").returncode, shown(db, "r")["state"], finish(), job(db, "wait", "r").returncode
        expect(found == (4, 4, "unknown", 0, 0), f"the retry, `job wait`, the state, the paused client and `job wait` gave {found}")
        expect(db.rows(f"SELECT count(*) FROM '{folder}/out' WHERE day = 1") == ["1"], "the day is not there once")


@case
def a_refused_replacement_is_not_published_by_its_running_twin(folder):
    """No attempt publishes a replacement of partitions after a retry or `job wait` has exited with 1, "nothing was written".

    Bug: 1425
    """
    with database(folder) as db:
        for name, verb in ("retried", ("run", slow_query(folder))), ("awaited", ("job", "wait")):
            output = "--output", folder / name, *REPLACE
            db.run("SELECT 1 AS day, CAST(1 AS BIGINT) AS n", *output)
            with paused_during_its_job(db, name, *output) as finish:
                pq.write_table(pa.table({"n": [2]}), folder / name / "day=1/other.parquet")
                codes = tidewater(*verb, *output, "--request-id", name, *db.flags).returncode, finish()
            found = codes, sorted(db.rows(f"SELECT n FROM '{folder / name}'"))
            expect(found == ((1, 1), ["1", "2"]), f"{name}: the exit codes and the rows are {found}")


@case
def a_failure_without_a_standing_cluster_leaves_the_id_open(folder):
    """Nothing can close an id without a cluster, so a failed write exits with 4, and its retry may commit.

    Bug: 1340
    """
    words = "run", "SELECT CAST(s AS INT) AS n FROM 'day.csv'", "--output", "out", "--output-format", "delta", "--request-id", "r"
    codes = []
    for value in "x", "1":
        (folder / "day.csv").write_text(f"s,t\n{value},1\n")
        codes.append(tidewater(*words, cwd=folder).returncode)
    expect(codes == [4, 0], f"the exit codes are {codes}")


@case
def a_copy_elsewhere_does_not_settle_an_export(folder):
    """An export whose own output was never written neither succeeds nor fails through `job wait --output` to another place.

    Bug: 1502
    """
    with database(folder) as db:
        output = "--output", folder / "out", "--output-format", "delta"
        with paused_during_its_job(db, "r", *output):
            pass
        db.run("SELECT 'text' AS other", "--output", folder / "unfit", "--output-format", "delta")
        ok(job(db, "wait", "r", "--output", folder / "copy"))
        found = job(db, "wait", "r", "--output", folder / "unfit").returncode, job(db, "wait", "r").returncode, shown(db, "r")["state"]
        expect(found == (4, 4, "unknown"), f"a failed copy, `job wait` and the state gave {found}")
        db.run(slow_query(folder), *output, "--request-id", "r")
        expect(job(db, "wait", "r").returncode == 0 and db.rows(f"SELECT day FROM '{folder}/out'") == ["1"], "the retry did not settle it")


@case
def an_export_that_began_before_finalize_has_one_outcome(folder):
    """A client that was paused before `cluster finalize` asks the record that the cluster has afterwards."""
    with local_cluster(folder, binary=released("0.4.0")):
        pass
    with database(folder) as db, contextlib.ExitStack() as stack:
        finishes = {name: stack.enter_context(paused_during_its_job(db, name, "--output", folder / name)) for name in ("cancelled", "kept")}
        ok(tidewater("cluster", "finalize", *db.flags))
        ok(job(db, "cancel", "cancelled"))
        found = [(finish(), shown(db, name)["state"], any((folder / name).rglob("*.parquet"))) for name, finish in finishes.items()]
        expect(found == [(1, "failed", False), (0, "succeeded", True)], f"the exit codes, states and outputs are {found}")


if __name__ == "__main__":
    main()
