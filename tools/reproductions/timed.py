"""Cases that wait ten minutes or need a quiet machine, so only `run.py --long` runs them."""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from fixtures.changing import Database, database, said
from fixtures.connecting import rows
from fixtures.racing import distant, running_jobs, started
from fixtures.restarting import NIGHT, UPDATE, doomed_update
from fixtures.retrying import killed_at
from harness import case, expect, local_cluster, main, ok, options, tidewater, wait
from steps import machines, start


def empty(out):
    """Does `rm -r out/*`."""
    for path in out.glob("[!.]*"):
        shutil.rmtree(path) if path.is_dir() else path.unlink()


@case
def a_cancel_that_meets_a_lost_race_stops_the_successor(folder):
    """Once `job cancel --request-id` has said that the job has ended and changed nothing, the request does not commit.

    Bug: 1113
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        db = Database(folder, ("--cluster", ",".join(cluster.addresses)))
        far = distant(cluster.addresses[cluster.leader()], 0.15)

        def cancelled(request, pause_after):
            with doomed_update(db, "--request-id", request) as (client, job):
                cancel = subprocess.Popen([options.binary, "job", "cancel", "--request-id", request, "--cluster", far], stderr=-1, text=True)
                began = time.monotonic()
                if pause_after:
                    time.sleep(pause_after)
                    cancel.send_signal(signal.SIGSTOP)
                    wait(lambda: job not in running_jobs(db.flags), "the job's end")
                    client.send_signal(signal.SIGSTOP)
                    cancel.send_signal(signal.SIGCONT)
                told, took = cancel.communicate()[1].strip(), time.monotonic() - began
                assert cancel.returncode == 0 and db.rows("SELECT n FROM t") == ["1"], told
                client.send_signal(signal.SIGCONT)
                return took, told, client.wait(), db.rows("SELECT n FROM t")

        took, _, code, rows = cancelled("control", None)
        assert (code, rows) == (1, ["1"])
        for early in 0.8, 0.9, 0.7, 1.0, 0.6, 1.1, 0.8, 1.4, *(took - 0.3 * trips for trips in range(2, 9)):  # Each round trip takes 0.3 s.
            _, told, code, rows = cancelled(f"night{time.monotonic()}", took - early)
            expect(rows == ["1"], f"`job cancel` exited with 0 and said {told!r}, and then the UPDATE exited with {code} and made n {rows}")


@case
def a_cancel_stops_more_than_16_attempts(folder):
    """After `job cancel` has said that a request was cancelled, and one attempt has exited with 1, no paused attempt commits.

    Bug: 1114
    """
    with database(folder) as db:
        db.run("CREATE TABLE big AS SELECT generate_series AS k FROM generate_series(1, 12000000)")

        def outcome(retries):
            name = "--request-id", f"r{retries}"
            with doomed_update(db, *name) as (first, job), contextlib.ExitStack() as stack:
                first.send_signal(signal.SIGSTOP)
                for n in range(1, retries + 1):
                    last = stack.enter_context(started(db.flags, UPDATE, *name))
                    assert "accepted before" in last.stderr.readline()
                    os.killpg(last.pid, signal.SIGKILL if n < retries else signal.SIGSTOP)
                wait(lambda: job not in running_jobs(db.flags), "the job's end")
                assert "was cancelled" in ok(tidewater("job", "cancel", *name, *db.flags)).stderr
                os.killpg(last.pid, signal.SIGCONT)
                assert last.wait() == 1
                first.send_signal(signal.SIGCONT)
                return first.wait(), db.rows("SELECT n FROM t")

        assert outcome(15) == (1, ["1"])
        code, rows = outcome(16)
        expect(rows == ["1"], f"after the cancel and a retry's exit 1, the first attempt exited with {code} and made n {rows}")


@case
def a_late_refill_keeps_the_time_of_its_request(folder):
    """A tiny export that refills its output after 10 minutes writes the partition that it first wrote, or fails.

    Bug: 1115
    """
    with database(folder) as db:
        out = folder / "out"
        export = "SELECT minute(now()) AS day, 1 AS n", "--output", out, "--partition-by", "day", "--replace-partitions", "--output-format=parquet", *NIGHT
        db.run(*export)
        first = [path.name for path in out.glob("day=*")]
        time.sleep(608)
        empty(out)
        done = db.attempt(*export)
        again = [path.name for path in out.glob("day=*")]
        expect(done.returncode != 0 or again == first, f"the request wrote {first}, and its retry {again}")


@case
def a_late_refill_does_not_block_a_later_request(folder):
    """A correction whose client was killed can be delivered after an older tiny export has tried to refill its partition.

    Bug: 1116
    """
    with database(folder) as db:
        to = "--output", folder / "out", "--partition-by", "day", "--replace-partitions", "--output-format=parquet"
        old = "SELECT 2 AS day, 'old' AS who", *to, *NIGHT
        db.run(*old)
        time.sleep(608)
        empty(folder / "out")
        assert killed_at(folder, "fsync", 1, "SELECT 2 AS day, 'new' AS who", *to, "--request-id", "fix", *db.flags)
        assert not list((folder / "out").glob("day=*")), "the correction was delivered before its client was killed"
        done = db.attempt(*old)
        expect(done.returncode == 4, f"the old request was not refused: {said(done)}")
        done = tidewater("job", "wait", "--request-id", "fix", *to, *db.flags)
        expect(done.returncode == 0, said(done))
        expect((found := db.rows(f"SELECT who FROM '{folder}/out'")) == ["new"], f"the output has {found}")


@case
def a_very_late_retry_of_a_save_is_refused_whatever_its_table_is_now(folder):
    """After 9,300 other saves, retries exit with 2: that of an INSERT whose table has moved to Delta, and that of a CREATE TABLE.

    Bug: 1128
    """
    with database(folder) as db:
        requests = ("CREATE TABLE t (n INT)", "--request-id", "first"), ("INSERT INTO t VALUES (1)", *NIGHT)
        for request in requests:
            db.run(*request)
        db.having(d="d#format=delta").run(f"CREATE TABLE d AS SELECT * FROM t; DROP TABLE t; CREATE TABLE t LOCATION '{folder}/d'")
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(lambda n: db.run("SELECT 1 AS n LIMIT 0", "--save", f"f{n % 4}", "--request-id", f"f{n}"), range(9300)))
        retries = [db.attempt(*request) for request in requests]
        refused = all(done.returncode == 2 and "almost certainly saved" in done.stderr for done in retries)
        expect(refused and db.rows("SELECT n FROM t") == ["1"], f"the retries gave {[said(done) for done in retries]}")


@case
def a_large_csv_whose_last_row_has_a_label_can_be_read(folder):
    """A CSV file of 1.5 GB is read although its last row has the brand Total.

    Bug: 1284
    """
    numbers = ",1" * 20 + "\n"
    with open(folder / "t.csv", "w") as file:
        file.write("station,brand," + ",".join(f"c{n}" for n in range(20)) + "\n")
        for _ in range(310):
            file.write(("s,Shell" + numbers) * 100_000)
        file.write("s,Total" + numbers)
    done = tidewater("run", f"SELECT sum(c0) FROM '{folder}/t.csv'", "--format", "csv", "--workers", 1, "--cores", 1, "--memory", "128MiB", timeout=240)
    expect(done.stdout.split()[1:] == ["31000001"], f"exit {done.returncode}: {done.stderr[-400:]}")


@case
def a_paused_twin_does_not_commit_after_exit_1(folder):
    """If an attempt exits with 1 while its twin is paused, the twin no longer commits.

    Bug: 1287
    """
    with local_cluster(folder, workers=1, memory="256MiB") as cluster:
        rows(cluster, "CREATE TABLE t AS SELECT 0 AS n")
        change = "run", "UPDATE t SET n = n + 1 WHERE n >= 0", *cluster, "--request-id"

        def paused(has_claimed):
            child = subprocess.Popen([options.binary, *change, "r"], stdin=subprocess.DEVNULL, stderr=-1, text=True)
            while has_claimed and "turned" not in (child.stderr.readline() or "turned"):
                pass
            child.send_signal(signal.SIGSTOP)
            return child

        twin, first = paused(False), paused(True)
        first.send_signal(signal.SIGINT)
        first.send_signal(signal.SIGCONT)
        first.communicate()
        if first.returncode == 1:
            ok(tidewater(*change, "new"))
        twin.send_signal(signal.SIGCONT)
        twin.communicate()
        found = rows(cluster, "SELECT n FROM t")
        expect(found != ["2"], f"exit {first.returncode}, a new id as the guide says, then the twin's exit {twin.returncode}: n is {found}")


if __name__ == "__main__":
    main()
