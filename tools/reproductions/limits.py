"""Jobs against the memory cap, small disks and dead connections."""

import json
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
from fixtures import computing, querying, spilling
from fixtures.computing import SMALL, table
from fixtures.networking import Store, ask, forgotten_connections, gateway
from fixtures.racing import run
from fixtures.services import SLOW, memory_cgroup, oom_kills, random_keys, s3, said, slow_input, small_disks, tmpfs
from harness import case, expect, local_cluster, main, ok, options, racy_bug, sh, tidewater, wait
from steps import background, eventually, holders, last_line, machines, numbers, replicas, rollup, rows, scans, show, small_table, start


@case
def an_insert_does_not_wait_minutes_on_a_dead_connection(folder):
    """A pooled connection that has died without a reset delays a statement by seconds, if its worker answers new ones.

    Bug: 831
    """
    with gateway(folder) as (cluster, pid):
        ok(cluster.call("run", "CREATE TABLE t AS SELECT 0 AS k"))
        def insert(k):
            return ThreadPoolExecutor().submit(ask, f"INSERT INTO t VALUES ({k})")
        answers = [insert(k).result(20) for k in (1, 2)]
        assert rows(cluster, "SELECT count(*) FROM t") == ["3"], answers
        with forgotten_connections(pid, [cluster.addresses[(cluster.leader() + 1) % 3]]):
            has_ended = eventually(insert(3).done, 60)
            ok(cluster.call("run", "INSERT INTO t VALUES (4)", timeout=20))
        expect(has_ended, "expected an INSERT of one row to end within 60 s, as another client's does, but it was still waiting")


@case
def consecutive_shuffles_in_passes_end_or_are_refused_within_minutes(folder):
    """Four aggregations in a row, of which one alone runs in passes within seconds, succeed or are refused within three minutes.

    Bug: 832
    """
    table, sql = random_keys(folder), "SELECT k, count(*) AS n FROM t GROUP BY k"
    with small_disks(folder, 4, "24m") as cluster:
        ok(cluster.call("run", f"SELECT max(n) FROM ({sql})", *table))
        for _ in range(3):
            sql = f"SELECT k // 3 + n AS k, count(*) AS n FROM ({sql}) GROUP BY 1"
        # The job needs about as long as its default limit, under which it may rightly go on. This limit outlasts the wait, so only a projection can end it.
        done = cluster.call("run", f"SELECT max(n) FROM ({sql})", *table, "--time-limit", "200s", timeout=180)
        expect(done.returncode is not None, f"expected one row or a refusal, but after 180 s it still ran: {done.stderr.strip()[-150:]!r}")
        expect(done.returncode == 0 or "cannot end within its bound" in done.stderr, f"it failed otherwise: {done.stderr.strip()[-150:]!r}")


@case
def a_long_task_ends_although_the_leader_keeps_changing(folder):
    """A task on a worker that never fails ends although each leader lasts for less time than the task needs.

    Bug: 833
    """
    sh(f"gzip -1 -k {slow_input(folder / 't.csv', 1)}")
    with machines(folder, 4, security=("--open",)) as cluster:
        start(cluster, 0, 1, 2)
        cluster.is_founded = True
        cluster.start(3, flags=["--elastic", "--allow-path", folder])
        cluster.found(0, 1, 2)
        cluster.ready()

        def run(file, term, seconds):
            began, kills = time.monotonic(), 0
            words = ("run", SLOW.replace("700", "4000"), "--table", f"t={folder / file}", "--split-size", "256KiB", "--save", "n")
            with background(cluster, *words) as client:
                while not eventually(lambda: client.poll() is not None, term) and time.monotonic() < began + seconds:
                    cluster.kill(leader := cluster.leader())
                    start(cluster, leader)
                    kills += 1
                return client.poll(), time.monotonic() - began, kills

        code, clean, _ = run("t.csv.gz", 300, 0)
        assert code == 0
        code, splittable, _ = run("t.csv", clean / 3, 10 * clean)
        assert code == 0
        code, seconds, kills = run("t.csv.gz", clean / 3, 2 * max(splittable, 2 * clean))
        expect(code == 0, f"the task takes {clean:.0f} s, and short tasks do the same work in {splittable:.0f} s under these faults, "
               f"but the job had not ended after {seconds:.0f} s and {kills} changes of leader")


@case
def a_hot_partition_does_not_make_a_wide_window_run_out_of_memory(folder):
    """Filling 120 columns forwards succeeds on workers of 64 MiB with a hot key, as it does if that partition is not divided.

    Bug: 834
    """
    count = 60_000
    readings = querying.table(folder, "readings", n=range(count), depot=["hub"] * count, x=[n % 1000 if n % 3 else None for n in range(count)])
    with local_cluster(folder) as cluster:
        def run(distance):
            filled = ", ".join(f"last_value(x + {c} IGNORE NULLS) OVER w AS c{c}" for c in range(120))
            done = tidewater("run", f"SELECT max(earlier), {', '.join(f'max(c{c})' for c in range(120))} "
                             f"FROM (SELECT lag(x, {distance}) OVER w AS earlier, {filled} FROM readings "
                             "WINDOW w AS (PARTITION BY depot ORDER BY n))", "--format", "csv", readings, *cluster, timeout=300)
            return done.stdout.split()[1] if done.returncode == 0 else f"exit {done.returncode}: {done.stderr.strip()[-200:]}"

        wanted = ",".join(map(str, [999, *range(999, 999 + 120)]))
        assert run(2000) == wanted
        got = run(1)
    expect(got == wanted, f"expected {wanted[:30]}..., got {got}")


@case
def many_window_calls_work_on_a_hot_partition(folder):
    """A window that fits a task's memory when its partitions are even also fits when one of them is hot.

    Bug: 834
    """
    calls = 150
    columns = ", ".join(f"nullif(hash(i, {n}) % 4, 0)::BIGINT AS c{n}" for n in range(calls))
    duckdb.sql(f"""COPY (SELECT i AS id, i % 1000 AS even, if(i % 5 < 2, 7, i % 1000) AS hot, {columns} FROM range(150000) t(i))
                   TO '{folder}/t.parquet' (ROW_GROUP_SIZE 25000)""")
    with local_cluster(folder) as cluster:

        def fill(key):
            filled = ", ".join(f"last_value(c{n} IGNORE NULLS) OVER (PARTITION BY {key} ORDER BY id) AS c{n}" for n in range(calls))
            sql = f"SELECT id, {filled} FROM t"
            done = tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--output", folder / key, *cluster, timeout=600)
            digest = "SELECT count(*), sum(hash(x)) FROM ({}) x"
            wanted = duckdb.sql(f"WITH t AS (FROM '{folder}/t.parquet') " + digest.format(sql)).fetchall()
            return wanted, duckdb.sql(digest.format(f"FROM '{folder / key}/*.parquet'")).fetchall() if done.returncode == 0 else last_line(done)

        wanted, got = fill("even")
        assert got == wanted, got
        wanted, got = fill("hot")
        expect(got == wanted, f"expected {wanted[0][0]} rows, as with an even key, but got: {got}")


@case
def the_first_values_of_thirty_columns_fit_in_a_task(folder):
    """`SELECT id, first(a ORDER BY seen), first(b ORDER BY seen), ... GROUP BY id` works for 30 short strings.

    Bug: 835
    """
    count = 20_000
    columns = {f"c{n}": [f"value {n} of row {row:08}" for row in range(count)] for n in range(30)}
    changes = table(folder, "changes", id=[row // 2 for row in range(count)], seen=range(count), **columns)

    def earliest(call):
        calls = ", ".join(f"{call.format(name)} AS {name}" for name in columns)
        return tidewater("run", f"SELECT id, {calls} FROM changes GROUP BY id ORDER BY id", changes, "--format", "csv", *SMALL)

    wanted = ok(earliest("min_by({}, seen)")).stdout
    done = earliest("first({} ORDER BY seen)")
    expect(done.stdout == wanted, f"expected {count // 2} rows, and got exit {done.returncode}: {done.stderr.strip()[-250:]}")


@case
def from_json_with_a_wide_schema_fits_in_a_task(folder):
    """`from_json` reads rows of 20 small events into an array of structs that have 200 possible fields.

    Bug: 836
    """
    visits = table(folder, "visits", events=[json.dumps([{f"f{(row + n) % 20}": n} for n in range(20)]) for row in range(10_000)])

    def events(width):
        fields = ", ".join(f"f{n} BIGINT" for n in range(width))
        return computing.rows(f"SELECT sum(size(from_json(events, 'ARRAY<STRUCT<{fields}>>'))) AS events FROM visits", visits, *SMALL)

    assert events(20) == [(200_000,)]
    got = events(200)
    expect(got == [(200_000,)], f"expected [(200000,)], and got {got}")


@case
def a_json_file_of_sparse_structs_fits_in_a_task(folder):
    """A scan reads rows of 20 small events, each of which has one of 200 keys.

    Bug: 1040
    """
    events = ([{f"f{(20 * row + n) % 200}": n} for n in range(20)] for row in range(30_000))
    (path := folder / "t.json").write_text("".join(json.dumps({"events": row}) + "\n" for row in events))
    done = tidewater("run", "SELECT * FROM t", f"--table=t={path}", "--output", folder / "out", *SMALL, timeout=600)
    got = duckdb.sql(f"SELECT sum(len(events)) FROM '{folder}/out/*.parquet'").fetchall() if done.returncode == 0 else last_line(done)
    expect(got == [(600_000,)], f"expected [(600000,)], and got {got}")


@case
def a_broadcast_of_many_files_keeps_the_leader_within_its_cap(folder):
    """The leader stays within its cap while it hands out tasks that each read all the files of an earlier stage.

    Bug: 837
    """
    (path := folder / "t.csv").write_text("id,h,v,pad\n" + "".join(f"{n},{n * 7919 % 200_000},{n % 10},{'x' * 60}\n" for n in range(200_000)))
    sql = "SELECT count(*) AS n FROM t x JOIN (SELECT * FROM t WHERE v = 0) y ON x.h = y.id"
    with local_cluster(folder, "--elastic", 37, workers=40) as cluster:

        def peak_mib(*flags):
            job = ok(tidewater("run", sql, "--table", f"t={path}", "--save", "n", "--detach", *flags, *cluster)).stdout.strip()
            deadline = time.monotonic() + 240
            while time.monotonic() < deadline:
                report = json.loads(ok(tidewater("job", "show", job, "--json", *cluster)).stdout)
                joined = sum(stage["done"] + stage["running"] for stage in report["stages"] if stage["name"] == "map 2")
                if joined or report["state"] not in ("queued", "running"):
                    break
                time.sleep(0.3)
            time.sleep(3)
            tidewater("job", "cancel", job, *cluster)
            workers = json.loads(ok(tidewater("cluster", "status", "--json", *cluster)).stdout)["workers"]
            return max(worker["peak_rss_bytes"] for worker in workers) / 2**20

        usual = peak_mib()
        assert usual <= 64, usual
        peak = peak_mib("--split-size", "1KiB")
        expect(peak <= 64, f"expected a peak of at most 64 MiB, as with the default splits ({usual:.0f} MiB), but a worker took {peak:.0f} MiB")


@case
def many_clients_that_list_long_views_keep_the_leader_within_its_cap(folder):
    """A leader of 64 MiB stays within that while 64 clients run SHOW TABLES on a cluster whose views are within their limits.

    Bug: 838
    """

    def peak_mib(name, view_bytes):
        (folder / name).mkdir()
        with local_cluster(folder / name) as cluster:
            workers = json.loads(ok(tidewater("cluster", "status", "--json", *cluster)).stdout)["workers"]
            for n in range(60):
                assert run(cluster, f"CREATE VIEW v{n} AS SELECT '{'x' * view_bytes}' AS s").returncode in (0, 3)
            peak = 0
            for _ in range(4):
                with ThreadPoolExecutor(64) as pool:
                    list(pool.map(lambda _: run(cluster, "SHOW TABLES; SHOW TABLES; SHOW TABLES"), range(64)))
                lines = [line for worker in workers for line in open(f"/proc/{worker['pid']}/status")]
                if (peak := max(int(line.split()[1]) for line in lines if line.startswith("VmHWM")) // 1024) > 64 or view_bytes < 100:
                    break
            return peak

    assert peak_mib("short", 40) <= 64
    peak = peak_mib("long", 40_000)
    expect(peak <= 64, f"expected at most 64 MiB, and the leader's own process reached {peak} MiB")


@case
def a_gateway_finds_the_leader_after_its_idle_connections_have_died(folder):
    """A Flight SQL query is only delayed if the gateway's idle connections have died, while every worker is up and reachable.

    Bug: 840
    """
    with gateway(folder) as (cluster, pid):
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1_000_000)))
        ok(cluster.call("run", "CREATE VIEW one AS SELECT 1 AS n"))
        answers = list(ThreadPoolExecutor(16).map(ask, ["SELECT count(DISTINCT v) FROM t"] * 32))
        assert answers == [[(1_000_000,)]] * 32 and ask("SELECT n FROM one") == [(1,)], answers
        with forgotten_connections(pid, [cluster.addresses[cluster.leader()]]):
            answer = ask("SELECT n FROM one")
            cluster.ready(seconds=5)
        expect(answer == [(1,)], f"expected [(1,)] from a cluster whose three workers are up, but got: {answer}")


@case
def a_write_to_s3_is_repeated_if_its_connection_falls_silent(folder):
    """One request to S3 that gets no answer does not fail a statement, if the store answers all others.

    Bug: 841
    """
    table = scans(folder, 200_000)
    with Store(folder) as store, local_cluster(folder, env=store.env) as cluster:
        def export(name):
            return tidewater("run", rollup(), *table, "--output", f"s3://lake/{name}", *cluster, env=store.env, timeout=300)
        ok(export("monday"))
        faults = ["swallow"]
        store.fault = lambda chunk: chunk.startswith(b"PUT ") and faults and faults.pop()
        done = export("tuesday")
        assert not faults
        expect(done.returncode == 0, f"expected exit code 0 after one lost request, but got {done.returncode}: {last_line(done)}")


@case
def an_answer_from_s3_that_is_cut_short_is_retried(folder):
    """An UPDATE of a Delta table succeeds although the connection breaks in the middle of one answer from S3.

    Bug: 842
    """
    with s3(folder) as store, local_cluster(folder, workers=1) as cluster:
        flags = ("--table", "t=s3://lake/t#format=delta", *cluster)
        ok(tidewater("run", "CREATE TABLE t (n BIGINT); INSERT INTO t VALUES (0); UPDATE t SET n = n + 1", *flags))
        problems = []
        for name, pattern in ("the completion of _SUCCESS", r"POST .*/_SUCCESS\?uploadId"), ("the 404 for _last_checkpoint", "GET .*/_last_checkpoint"):
            store.once(lambda method, path, _, pattern=pattern: re.match(pattern, f"{method} {path}"), lambda: "cut")
            if (done := tidewater("run", "UPDATE t SET n = n + 1", *flags)).returncode != 0:
                problems.append(f"{name} gave {said(done)}")
        expect(not problems, f"expected exit 0, but a cut in {'; '.join(problems)}")


@case
def a_job_with_idle_workers_outlasts_an_outage_of_s3(folder):
    """A running job outlasts 150 s without S3, on a large cluster as on a small one.

    Bug: 843
    """

    def run(workers):
        with Store(own := folder / str(workers), 9900 + 2 * workers) as store, local_cluster(own, workers=workers, env=store.env) as cluster:
            scans(store.bucket, 2_000_000)
            def call(*words):
                return tidewater(*words, *cluster, env=store.env, timeout=400)
            job = ok(call("run", rollup(), "--table=scans=s3://lake/scans", "--save", "totals", "--detach")).stdout.strip()
            began = time.monotonic()
            store.fault = lambda chunk: time.monotonic() < began + 150 and "close"
            return call("job", "wait", job), time.monotonic() - began

    (small, waited), (large, seconds) = ThreadPoolExecutor(2).map(run, (3, 30))
    assert small.returncode == 0 and waited > 150, (waited, last_line(small))
    expect(large.returncode == 0, f"expected 30 workers to outlast it, as 3 do, but after {seconds:.0f} s: {last_line(large)}")
    assert seconds > 150, "the job had read its input before the outage"


@case
def a_job_runs_in_passes_although_no_whole_run_fits_a_disk(folder):
    """A shuffle of about twice the disks runs in passes, however its input is divided into files.

    Bug: 844
    """
    rows = 9_000_000
    for files in (30, 3):
        (folder / f"in{files}").mkdir()
        for n in range(files):
            duckdb.sql(f"""COPY (SELECT md5(i::VARCHAR) || repeat('x', i % 9) AS s FROM range({n * rows // files}, {(n + 1) * rows // files}) t(i))
                           TO '{folder}/in{files}/{n}.csv'""")
        sh(f"ls {folder}/in{files}/*.csv | xargs -n 1 -P 3 gzip -1")
    with spilling.small_disks(folder, 3, 64), machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()

        def count(files):
            done = cluster.call("run", "SELECT count(DISTINCT s) AS n FROM t", "--table", f"t={folder}/in{files}", "--format", "csv",
                                "--deadline", "1h", "--report", folder / "report.json", timeout=600)
            passes = max(stage["passes"] for stage in json.loads((folder / "report.json").read_text())["stages"])
            return done.stdout.split()[-1] if done.returncode == 0 else f"exit code {done.returncode}: {last_line(done)}", passes

        got, passes = count(30)
        assert got == str(rows) and passes > 1, (got, passes)
        got, tried = count(3)
        expect(got == str(rows), f"expected {rows}, as from the same rows in 30 files ({passes} passes), but got, after {tried} passes, {got}")


@case
def a_median_runs_in_passes_on_small_disks(folder):
    """An admitted job with a result of five rows does not fail for lack of disk.

    Bug: 845
    """
    table = random_keys(folder)
    with small_disks(folder, 4, "16m") as cluster:
        assert ok(cluster.call("run", "SELECT count(DISTINCT k) FROM t", *table, "--format", "csv")).stdout.split()[-1] == "9000000"
        done = cluster.call("run", "SELECT g, median(k) FROM t WHERE g < 5 GROUP BY g", *table, timeout=300)
        expect(done.returncode in (0, 3), f"expected five rows or a refusal, got {said(done)}")


@case
def a_save_whose_replicas_cannot_fit_is_refused_before_it_runs(folder):
    """A job whose result, with its replicas, is larger than the free disks is refused, and does not fill them first.

    Bug: 846
    """
    table = random_keys(folder)
    with small_disks(folder, 4, "64m") as cluster:
        def save_keys(groups):
            return cluster.call("run", f"SELECT k, count(*) AS n FROM t WHERE g < {groups} GROUP BY k", *table, "--save", "o", timeout=300)

        ok(save_keys(1))
        done = save_keys(10)
        expect(done.returncode in (0, 3) or "replicas" in done.stderr, f"expected a refusal with exit 3, got {said(done)}")


@case
def a_job_waits_for_holders_that_are_only_restarting(folder):
    """A query of a table ends well although three of seven members, which hold one of its files, are away for a minute.

    Bug: 847
    """
    with machines(folder, 7) as cluster:
        start(cluster)
        cluster.ready()
        small_table(cluster)

        def query(count):
            away = sorted(next(iter(holders(cluster, range(7)).values())))[:count]
            slow = ("run", f"SELECT sum(v) AS n FROM t WHERE v < ({SLOW.replace(' t ', ' s ')})", "--table", f"s={folder}/s.csv", "--save", "n", "--detach")
            job = ok(cluster.call(*slow)).stdout.strip()
            cluster.kill(*away)
            with background(cluster, "job", "wait", job, "--format", "csv") as client:
                began = time.monotonic()
                eventually(lambda: client.poll() is not None, 60)
                seconds = time.monotonic() - began
                if away:
                    start(cluster, *away)
                out, error = client.communicate(timeout=120)
                return out.split()[-1:] if client.returncode == 0 else f"exit {client.returncode} after {seconds:.0f} s: {error.strip()[-200:]}"

        slow_input(folder / "s.csv", 1)
        first = holders(cluster, range(7))
        assert query(0) == ["499500"]
        ok(cluster.call("run", "DROP TABLE n"))
        wait(lambda: holders(cluster, range(7)).keys() == first.keys(), "the result to be deleted")
        found = query(3)
        expect(found == ["499500"], f"expected the sum 499500 once the holders were back, got {found}")


@case
def a_sort_that_is_too_wide_is_refused_before_it_runs(folder):
    """Sorting a table of many columns either works, or is refused with a --memory that would do.

    Bug: 848
    """
    columns = ", ".join(f"nullif(hash(i, {n}) % 4, 0)::{'VARCHAR' if n % 2 else 'INT'} AS c{n}" for n in range(1000))
    duckdb.sql(f"COPY (SELECT i AS id, i % 100 AS k, {columns} FROM range(12000) t(i)) TO '{folder}/t.parquet' (ROW_GROUP_SIZE 2048)")
    with local_cluster(folder) as cluster:
        table = ["--table", f"t={folder}/t.parquet", *cluster]
        ok(tidewater("run", "SELECT * FROM t", "--output", folder / "plain", *table))
        done = tidewater("run", "SELECT * FROM t ORDER BY k, id", "--output", folder / "sorted", *table, timeout=600)
        is_refused = done.returncode in (2, 3) and "--memory" in done.stderr
        expect(done.returncode == 0 or is_refused, f"expected the rows or a refusal, but got exit code {done.returncode}: {last_line(done)}")


@case
def a_printed_result_is_removed_although_the_leader_restarted(folder):
    """The files of a result that has been printed whole are removed within seconds, even if the leader crashed meanwhile.

    Bug: 849
    """
    path = numbers(folder / "t.csv", 20_000)
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()

        def files_left(restarts):
            leader = cluster.leader()
            with background(cluster, "run", "SELECT k, min(v) AS v FROM t GROUP BY k", "--table", f"t={path}", "--format", "csv",
                            "--deadline", "1h") as client:
                first = client.stdout.readline()
                assert first and replicas(cluster, leader)
                if restarts:
                    cluster.kill(leader)
                    start(cluster, leader)
                assert len(client.stdout.readlines()) == 20_000 and client.wait() == 0, client.stderr.read()
            count = lambda: sum(len(replicas(cluster, n)) for n in range(3))  # noqa: E731
            eventually(lambda: count() == 0, 45)
            return count()

        assert files_left(False) == 0
        left = files_left(True)
        expect(left == 0, f"expected no file 45 s after the client had exited with 0, but the workers have {left}")


@case
def a_long_row_may_be_sorted_beside_a_large_broadcast(folder):
    """The limit on one row's strings does not fall because a broadcast in the same stage is large.

    Bug: 850
    """
    duckdb.sql(f"""COPY (SELECT i AS id, if(i = 290000, repeat('x', 1800000), i::VARCHAR) AS s FROM range(300000) t(i))
                   TO '{folder}/t.parquet' (ROW_GROUP_SIZE 400000)""")
    with local_cluster(folder) as cluster:

        def sort(values):
            sql = f"SELECT * FROM t WHERE id NOT IN (SELECT -id - 1 FROM t WHERE id < {values}) ORDER BY s"
            return tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--output", folder / str(values), *cluster)

        ok(sort(100))
        done = sort(150_000)
        expect(done.returncode == 0, f"expected the same rows as with 100 values, but got exit code {done.returncode}: {last_line(done)}")


@case
def an_export_to_tmpfs_does_not_fill_the_cgroups_of_the_workers(folder):
    """Workers in cgroups of exactly their cap lose no process to an export to tmpfs.

    Bug: 890
    """
    table = random_keys(folder)
    with tmpfs(folder / "memory", "1g"), memory_cgroup(folder.name, 64 << 20) as group:
        (confined := folder / "confined").write_text(f'#!/bin/sh\necho $$ > {group}/cgroup.procs && exec {options.binary} "$@"\n')
        confined.chmod(0o755)
        with machines(folder, 1) as cluster:
            start(cluster, binary=confined)
            cluster.ready()
            ok(cluster.call("run", "SELECT * FROM t", *table, "--save", "saved", timeout=300))
            outputs = {folder / "memory/direct": ("run", "SELECT * FROM saved", "--output"), folder / "memory/got": ("table", "get", "saved")}
            for output, words in outputs.items():
                done = cluster.call(*words, output, timeout=300)
                expect(oom_kills(group) == 0, f"the kernel killed {oom_kills(group)} of the worker's processes, and the export gave {said(done)}")
                assert ok(done) and duckdb.sql(f"SELECT count(*) FROM '{output}/*.parquet'").fetchall() == [(9_000_000,)]


@case
def slow_planning_on_a_busy_cluster_is_no_reason_to_refuse_a_job(folder):
    """A job is accepted although the cluster has forgotten thousands of others while it was planned.

    Bug: 1180
    """
    with Store(folder) as store, local_cluster(folder, env=store.env) as cluster:
        duckdb.sql(f"COPY (SELECT hash(i) AS k FROM range(400000) t(i)) TO '{store.bucket}/t.parquet' (ROW_GROUP_SIZE 400000)")
        words = "run", "SELECT count(DISTINCT k) AS n FROM t", "--table=t=s3://lake/t.parquet", "--save", "n", "--detach", "--planning-timeout", "1h"
        is_sampling, may_answer = threading.Event(), threading.Event()

        def hold_the_first_page(chunk):
            if re.search(rb"range: bytes=[04]-", chunk, re.I):
                is_sampling.set()
                may_answer.wait()

        store.fault = hold_the_first_page
        with subprocess.Popen([options.binary, *words, *cluster], stdout=-1, stderr=-1, text=True, env=store.env) as client:
            try:
                wait(is_sampling.is_set, "the planner to take its sample")
                client.send_signal(signal.SIGSTOP)
                may_answer.set()
                statement = "CREATE OR REPLACE VIEW v{} AS SELECT 1 AS n;"
                list(ThreadPoolExecutor(8).map(lambda n: ok(tidewater("run", statement.format(n) * 530, *cluster, timeout=900)), range(8)))
                time.sleep(5)
            finally:
                client.send_signal(signal.SIGCONT)
            error = client.communicate(timeout=300)[1]
        expect(client.returncode == 0, f"expected the job to be accepted, got exit {client.returncode}: {error.strip()[-200:]}")


@case
def a_shared_cte_is_broadcast_from_few_files(folder):
    """A small CTE with two readers is gathered before it is broadcast, so that no worker fetches a file from each of its tasks.

    Bug: 1183
    """
    duckdb.sql(f"COPY (SELECT hash(i)::DOUBLE AS x, i % 500 AS k FROM range(1000000) t(i)) TO '{folder}/t.parquet'")
    (folder / "t").mkdir()
    for n in range(40):
        shutil.copy(folder / "t.parquet", folder / f"t/{n}.parquet")
    sql = """WITH d AS (SELECT k, x AS least FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY x) = 1)
             SELECT count(*) FROM t JOIN d ON t.k = d.k AND x = d.least JOIN d AS next ON t.k + 1 = next.k"""
    with local_cluster(folder, workers=17) as cluster:
        done = ok(tidewater("run", sql, f"--table=t={folder}/t", "--format", "csv", "--report", folder / "report.json", *cluster, timeout=300))
        assert done.stdout.split()[-1] == str(499 * 40), done.stdout
        stages = [(stage["name"], stage["tasks"]) for stage in json.loads((folder / "report.json").read_text())["stages"]]
        assert dict(stages)["window"] > 1 and "join" not in dict(stages), stages
        expect(("gather", 1) in stages, f"expected one task to write the broadcast's file, but the stages were {stages}")


@case
def the_time_limit_ends_a_query_over_a_long_series(folder):
    """`--time-limit` bounds a statement that runs in the client, whether it is shorter or longer than the planning timeout.

    Bug: 1186
    """
    words = "run", "SELECT sum(range % 7) AS n FROM range(100000000000000)"
    with local_cluster(folder) as cluster:
        for seconds, flags in (2, ("--save", "t", *cluster)), (2, ()), (25, ("--planning-timeout", "20s")):
            done = tidewater(*words, "--time-limit", f"{seconds}s", *flags, timeout=90)
            expect(done.returncode == 1 and f"bound of {seconds} s" in done.stderr, f"expected it to end at its limit, got {said(done)}")


@case
def a_hot_partition_that_the_sample_misses_is_divided(folder):
    """No task gets all the rows of a window's hot partition, although its rows are at the ends of their row groups.

    Bug: 891
    """
    duckdb.sql(f"""COPY (SELECT hash(i) AS x, if(i % 5 > 0, 0, i) AS seen, if(i % 1024000 > 204800, 0, i) AS missed FROM range(4096000) t(i))
                   TO '{folder}/t.parquet' (ROW_GROUP_SIZE 1024000)""")
    with local_cluster(folder, workers=8) as cluster:

        def busiest_share(key):
            sql = f"SELECT max(n) FROM (SELECT lag(x) OVER (PARTITION BY {key} ORDER BY x) AS n FROM t)"
            ok(tidewater("run", sql, "--table", f"t={folder}/t.parquet", "--report", folder / "report.json", *cluster, timeout=300))
            report = json.loads((folder / "report.json").read_text())
            return max(worker["received_bytes"] for worker in report["workers"]) / report["stages"][0]["run_bytes"]

        seen, missed = busiest_share("seen"), busiest_share("missed")
        expect(missed < 0.5, f"expected no worker to get half of the rows, as when the sample has the key ({seen:.0%}), but one got {missed:.0%}")


@racy_bug
def a_rollup_ends_while_workers_keep_restarting_without_their_runs(folder):
    """A job ends within its time limit although one worker after another restarts and loses its runs.

    Bug: 889
    Class: HANG
    Promise: 4.1
    Takes: a restart without runs about twelve times in the time that the job usually needs.
    Cause: each loss maps whole splits again, however few ranges still need them (journal/ending-under-steady-losses.md).
    Fix: none is known. Recomputing only the unfinished ranges would tolerate somewhat more losses.
    """
    table = scans(folder, 20_000_000)
    with machines(folder, 8) as cluster:
        start(cluster)
        cluster.ready()
        began = time.monotonic()
        ok(cluster.call("run", rollup(), *table, "--save", "clean", timeout=600))
        clean = time.monotonic() - began
        victims, restarts = sorted(set(range(8)) - {cluster.leader()}), 0
        job = ok(cluster.call("run", rollup(), *table, "--save", "bad", "--time-limit", f"{10 * clean:.0f}s", "--detach")).stdout.strip()
        while show(cluster, job)["state"] in ("unknown", "queued", "running"):
            time.sleep(clean / 12)
            cluster.kill(victim := victims[restarts % len(victims)])
            shutil.rmtree(folder / f"n{victim}/runs", ignore_errors=True)
            start(cluster, victim)
            restarts += 1
            assert restarts < 1000, "the job outlived its time limit"
        report = show(cluster, job)
        expect(report["state"] == "succeeded", f"expected a job of {clean:.0f} s to succeed, but after {restarts} restarts: {report.get('error')}")


@case
def the_merges_of_a_compact_shuffle_fit_in_their_memory(folder):
    """No task of the rollup runs out of memory because its shuffle is compact and merged.

    Bug: 1922
    Class: CRASH
    Promise: 3.5, 33.4
    Trigger: a compact shuffle with a merge level, on small workers whose merges fill their buffers. Three workers and
        20 million scans are enough. It also happens at 64 MiB with `--compress true --levels 2`.
    Symptom: expected no executor to run out of memory, as with a plain shuffle. Many merges did, and were run again.
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows", 20_000_000, "--rows-per-file", 2_000_000, timeout=300))
    table = ("--table", f"scans={folder / 'scans'}")
    with local_cluster(folder, memory="48MiB") as cluster:

        def retries(compress):
            words = "--save", "totals", "--merge-on-reducers", "true", "--compress", compress, "--report", folder / "report.json"
            ok(tidewater("run", rollup(), *table, *words, *cluster, timeout=300))
            job = json.loads((folder / "report.json").read_text())["id"]
            lines = [line for log in (folder / "cluster").rglob("*.log") for line in log.read_text(errors="replace").splitlines()]
            assert any(job in line for line in lines), "the logs do not name the job"
            return sum("ran out of memory" in line and job in line for line in lines)

        assert retries("false") == 0
        for _ in range(2):
            count = retries("true")
            expect(count == 0, f"expected no task to run out of memory, as with a plain shuffle, but {count} did")


@case
def the_default_plan_of_800_small_workers_merges_no_compact_shuffle(folder):
    """Hundreds of small workers get no compact shuffle with merges, unless a slow link or disk is stated.

    Bug: 2005
    Class: PROMISE
    Promise: 33.10
    Trigger: The rollup of 200 to 300 GB on 800 workers of 64 MiB, with no option. That is plain use.
    Symptom: EXPLAIN showed a compact shuffle and a stage `distinct merge 1`, which is slower than a plain one.
    """
    ok(tidewater("scans", "write", folder / "scans", "--rows=12000000", "--rows-per-file=500000"))
    sql = "EXPLAIN " + ok(tidewater("scans", "sql")).stdout

    def merges_compact_rows(size):
        flags = f"--table=scans={folder / 'scans'}", "--workers=800", "--memory=64MiB", "--cores=1", f"--input-size={size}"
        plan = ok(tidewater("run", sql, *flags)).stdout
        return "The shuffle is compact" in plan and "Stage distinct merge" in plan

    assert not merges_compact_rows("1100GB"), "the control"
    sizes = [size for size in ["100GB", "200GB", "300GB", "500GB"] if merges_compact_rows(size)]
    expect(not sizes, f"the default plan merges a compact shuffle for {', '.join(sizes)}")


if __name__ == "__main__":
    main()
