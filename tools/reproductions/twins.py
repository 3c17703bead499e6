"""Attempts at one request that have not reached the cluster yet when another reports a failure."""

import contextlib
import os
import shlex
import signal
import subprocess
import time

from fixtures.changing import Database, database
from fixtures.racing import started
from harness import case, expect, main, open_bug, options
from steps import machines, start

UPDATE = "UPDATE t SET n = n + 1 WHERE n >= 0"
# It fails in a job, and leaves its request id unused.
FAILING = "UPDATE own SET n = 1 WHERE CAST(concat('x', CAST(n AS STRING)) AS INT) = 1"
# The cluster knows a launch only to within the delay of one request.
MAX_REQUEST_DELAY_S = 10


@contextlib.contextmanager
def held(db, request):
    """Starts an attempt that waits for its SQL, and yields a function that sends that and returns the exit code."""
    os.mkfifo(pipe := db.folder / f"{request}.sql")
    with started(db.flags, f"--file={pipe}", "--request-id", request) as twin, open(pipe, "w") as file:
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


@case
def a_twin_that_is_still_starting_does_not_commit_after_exit_1(folder):
    """An attempt that was running when another exited with 1 changes nothing, and a retry that starts afterwards commits.

    Bug: 1287
    """
    statements = UPDATE, "INSERT INTO t VALUES (7)", "DELETE FROM t"
    with database(folder) as plain, contextlib.ExitStack() as stack:
        lake = plain.having(t=f"{folder}/lake#format=delta")
        for db, name in (plain, "own"), (plain, "t"), (lake, "t"):
            db.run(f"CREATE TABLE {name} AS SELECT 0 AS n")
        requests = [(db, f"{kind}-{sql[:6]}", sql) for kind, db in (("cluster", plain), ("lake", lake)) for sql in statements]
        twins = {request: stack.enter_context(held(db, request)) for db, request, _ in requests}
        time.sleep(MAX_REQUEST_DELAY_S)
        for db, request, sql in requests:
            before = db.rows("SELECT n FROM t")
            fail(db, request)
            found = twins[request](sql), db.rows("SELECT n FROM t")
            expect(found == (1, before), f"{request}: the rows were {before}, and the twin's exit code and the rows are {found}")
            db.run(sql, "--request-id", request)
            expect(db.rows("SELECT n FROM t") != before, f"{request}: the retry changed nothing")


@case
def a_twin_that_is_paused_at_its_launch_does_not_commit_after_exit_1(folder):
    """The same holds for a twin that is stopped before its program has begun.

    Bug: 1287
    """
    with database(folder) as db:
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        with started(db.flags, UPDATE, "--request-id", "r", prefix=["sh", "-c", 'kill -STOP $$; exec "$@"', "sh"]) as twin:
            os.waitpid(twin.pid, os.WUNTRACED)
            time.sleep(MAX_REQUEST_DELAY_S)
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
        first, retry = (shlex.join(map(str, [options.binary, "run", sql, *db.flags, "--request-id", "r"])) for sql in (FAILING, UPDATE))
        done = subprocess.run(["sh", "-c", f"{first} || exec {retry}"], capture_output=True, text=True)
        expect(db.rows("SELECT n FROM t") == ["1"], done.stderr)


@case
def overlapping_retries_do_not_fail_each_other_for_ever(folder):
    """After one failure, a request succeeds although each of its attempts is launched before the previous one has ended.

    Bug: 1344
    """
    with database(folder) as db, contextlib.ExitStack() as stack:
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        finish, codes = stack.enter_context(held(db, "r")), []
        for sql in FAILING, UPDATE, UPDATE:
            previous, finish = finish, stack.enter_context(held(db, "r"))
            time.sleep(MAX_REQUEST_DELAY_S)
            codes.append(previous(sql))
        found = [*codes, finish(UPDATE)], db.rows("SELECT n FROM t")
        expect(found == ([1, 1, 4, 0], ["1"]), f"the exit codes and the rows are {found}")


@open_bug
def a_retry_that_waited_in_its_own_process_is_no_twin(folder):
    """A retry succeeds although its process was forked before the failure, as with `flock --no-fork`.

    Bug: 1345
    Class: REFUSAL
    Cause: the kernel records the time of a fork, and not that of an `exec`.
    Fix: see journal/bugs/retry-forked-before-the-failure.md.
    """
    with database(folder) as db:
        db.run("CREATE TABLE own AS SELECT 0 AS n; CREATE TABLE t AS SELECT 0 AS n")
        os.mkfifo(turn := folder / "turn")
        with started(db.flags, UPDATE, "--request-id", "r", prefix=["sh", "-c", 'read line < "$0"; exec "$@"', turn]) as retry:
            time.sleep(MAX_REQUEST_DELAY_S)
            fail(db, "r")
            turn.write_text("go\n")
            told = retry.communicate()[1]
        expect(retry.returncode == 0, told)


@open_bug
def a_twin_that_first_reaches_the_next_leader_does_not_commit_after_exit_1(folder):
    """An attempt that was running when another exited with 1 changes nothing, although the leader has changed since.

    Bug: 1340
    Class: WRONG
    Promise: 5.3
    Cause: the twin's launch and the failure are timed by two leaders, whose clocks cannot be compared.
    Fix: see journal/bugs/twin-under-the-next-leader.md.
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


if __name__ == "__main__":
    main()
