"""Request ids, interruptions, and what an exit code says was published."""

import json
import signal
import subprocess
import time

from harness import Cluster, case, expect, main, ok, options, wait
from steps import background, has_failed_cleanly, last_line, machines, numbers, rows, slow_log, small_table, start, tables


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
def a_request_id_is_refused_after_an_insert_into_its_input(folder):
    """A request id that is used again after rows were inserted into its input must not return the old answer with exit code 0.

    See journal/bugs/request-id-ignored-inserts.md.
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        small_table(cluster)
        words = ["run", "SELECT count(*) AS n FROM t", "--format", "csv", "--request-id", "tonight"]
        assert ok(cluster.call(*words)).stdout.split() == ["n", "1000"]
        ok(cluster.call("run", "INSERT INTO t SELECT k, sum(v) FROM t GROUP BY k"))
        assert ok(cluster.call(*words[:4])).stdout.split() == ["n", "1007"]
        again = cluster.call(*words)
        # The new answer would be no better, because the request would have run twice (5.1).
        expect(again.returncode == 2, f"the table has 1007 rows, and the answer was {again.stdout.split()} with exit code {again.returncode}")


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
                code, message = interrupt_once_published(cluster, words, lambda: state() != before)  # noqa: B023
                if code in (1, 2, 3) and state() != before:
                    lies.append(f"{name} took effect, and exited with {code}: {message}")
                    break
        expect(not lies, "\n    " + "\n    ".join(lies))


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
        def has_begun():
            return any('request_id="r"' in (folder / f"n{n}.log").read_text() for n in range(3))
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


@case
def a_jobs_result_does_not_gain_the_rows_of_later_inserts(folder):
    """`job wait`, and a retry with the same request id, deliver the rows that the job computed and no others.

    See journal/bugs/result-gains-inserted-rows.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "s", numbers(folder / "s.csv", 2)))
        request = ["run", "SELECT k, count(*) AS n FROM s GROUP BY k", "--save", "totals", "--request-id", "night"]
        first = sorted(ok(cluster.call(*request, "--format", "csv")).stdout.split())
        ok(cluster.call("run", "INSERT INTO totals VALUES (99, 99)"))
        for words in request, ["job", "wait", "--request-id", "night"]:
            done = cluster.call(*words, "--format", "csv")
            expect(has_failed_cleanly(done.returncode) or sorted(done.stdout.split()) == first,
                   f"the job computed {first}, and `{words[0]}` now gives {sorted(done.stdout.split())} with exit code {done.returncode}")


@case
def a_script_whose_reader_has_gone_does_not_report_success(folder):
    """Exit code 0 from `run --save` means that the table was saved, even if the reader of the output has exited.

    See journal/bugs/closed-pipe.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "s", numbers(folder / "s.csv", 100_000)))
        script = "SELECT k, max(v) FROM s GROUP BY k; SELECT count(*) AS n FROM s"
        ok(cluster.call("run", script, "--format", "csv", "--save", "control"))
        with background(cluster, "run", script, "--format", "csv", "--save", "total") as client:
            client.stdout.readline()
            client.stdout.close()
            client.wait(60)
        expect(client.returncode != 0 or "total" in tables(cluster), "`run --save total` exited with 0, and there is no such table")


@case
def an_interrupted_insert_that_exits_with_1_has_inserted_nothing(folder):
    """A statement that Ctrl-C ends with exit code 1 has not changed its table.

    See journal/bugs/exit-code-after-publishing.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start(env=slow_log(folder))
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t (k BIGINT)"))
        (folder / "slow").touch()
        with background(cluster, "run", "INSERT INTO t VALUES (1)") as client:
            wait(lambda: tables(cluster)["t"]["rows"] or client.poll() is not None, "the commit")
            assert client.poll() is None, "the INSERT ended before it could be interrupted"
            client.send_signal(signal.SIGINT)
            message = client.communicate(timeout=60)[1].strip()
        (folder / "slow").unlink()
        count = rows(cluster, "SELECT count(*) FROM t")
        expect(client.returncode not in (1, 2, 3) or count == ["0"],
               f"the INSERT exited with {client.returncode} ({message}), and its row is in the table")


@case
def a_retry_gets_its_job_when_that_replaced_one_of_two_inputs(folder):
    """A retry gets the same job if that job replaced a table which it read together with another input.

    See journal/bugs/retry-of-an-incremental-rollup-refused.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "totals", numbers(folder / "totals.csv", 3)))
        ok(cluster.call("table", "put", "day", numbers(folder / "day.csv", 4)))
        for id, source in ("control", "totals"), ("night", "(SELECT * FROM totals UNION ALL SELECT * FROM day)"):
            request = ["run", f"SELECT k, max(v) AS v FROM {source} GROUP BY k", "--save", "totals", "--request-id", id]
            ok(cluster.call(*request))
            version = tables(cluster)["totals"]["version"]
            retry = cluster.call(*request)
            expect(tables(cluster)["totals"]["version"] == version, "the retry saved the table a second time")
            if id == "control":
                ok(retry)
        expect(retry.returncode == 0, f"nothing but the job has changed anything, and its retry exits with {retry.returncode}: {last_line(retry)}")
        ok(cluster.call("table", "put", "day", numbers(folder / "day.csv", 5)))
        other = cluster.call(*request)
        expect(other.returncode == 2, f"the other input has been replaced, and a request with the same id exits with {other.returncode}")


if __name__ == "__main__":
    main()
