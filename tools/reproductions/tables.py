"""Writes to cluster tables, their versions, full disks and catalogs, and `recover`. Some cases need pyarrow, a C compiler or loop devices."""

import json
import os
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
from harness import Bug, Cluster, case, expect, main, ok, sh, tidewater, wait
from steps import background, disks, has_failed_cleanly, last_line, long_names, machines, numbers, rows, slow_log, small_table, start, tables


def jobs(cluster):
    return json.loads(ok(cluster.call("job", "list", "--json")).stdout)


@case
def a_confirmed_save_is_recovered_without_any_one_machine_although_the_logs_lag(folder):
    """Every worker is killed as soon as a save is confirmed, while other saves run. A letter is a worker's failure domain."""
    names = ["first", "second", "third"]

    def check(cluster):
        confirmed, is_cut = dict.fromkeys(names, 0), threading.Event()

        def save(name):
            (source := cluster.folder / f"{name}.csv").write_text("version,n\n" + "".join(f"{confirmed[name] + 1},{n}\n" for n in range(3000)))
            job = ["run", "SELECT max(version) AS version, n FROM t GROUP BY n", "--table", f"t={source}", "--save", name]
            with background(cluster, *(job if confirmed[name] % 2 else ["table", "put", name, source])) as client:
                while client.poll() is None and not is_cut.wait(0.001):
                    pass
                assert client.returncode == 0 or is_cut.is_set(), client.stderr.read()
                confirmed[name] += client.returncode == 0

        def keep_saving(name):
            while not is_cut.is_set():
                save(name)

        for name in names:
            save(name)
        followers = set(cluster.processes) - {cluster.leader()}
        with ThreadPoolExecutor() as pool:
            writers = [pool.submit(keep_saving, name) for name in names]
            last, deadline = 2 + len(cluster.domains) % 2, time.monotonic() + 180
            try:
                while confirmed["first"] < last and not any(writer.done() for writer in writers):
                    assert time.monotonic() < deadline, "no save was confirmed"
                    for how in signal.SIGCONT, signal.SIGSTOP:
                        cluster.signal(how, *followers)
                        time.sleep(0.0005)
            finally:
                is_cut.set()
                cluster.kill(*cluster.processes)
        for writer in writers:
            writer.result()
        for lost in set(cluster.domains):
            kept = [cluster.data(n) for n, domain in enumerate(cluster.domains) if domain != lost]
            done = tidewater("recover", "--not-rolled-back", "--output", output := cluster.folder / f"without-{lost}", "--data", *kept)
            for name, version in confirmed.items():
                expect((output / "tables" / name).exists(), f"{output} lacks {name}: {done.stderr}")
                found = duckdb.sql(f"SELECT version, list(n ORDER BY n) = range(3000) FROM '{output}/tables/{name}/*.parquet' GROUP BY 1").fetchall()
                expect(found in ([(version, True)], [(version + 1, True)]), f"version {version} of {name} was confirmed, and {output} has {found}")

    for layout in ["ab", "aab", "aaab", "aabb", "abc", "abcde", "aabbc"]:
        (folder / layout).mkdir()
        with machines(folder / layout, len(layout), domains=list(layout)) as cluster:
            start(cluster)
            cluster.ready()
            check(cluster)


@case
def compacting_a_table_keeps_a_confirmed_insert(folder):
    """An INSERT that exits with 0 is not erased by a compaction that runs at the same time.

    See journal/bugs/replacing-a-table-erased-inserts.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 1_500_000)))
        compact = "CREATE OR REPLACE TABLE t AS SELECT * FROM t"

        def is_running():
            return any(job["state"] == "running" for job in jobs(cluster))

        def insert_during_a_compaction(slowness):
            """Returns whether the compaction ran from before the INSERT until after it. The row must be kept in any case."""
            version = tables(cluster)["t"]["version"]
            # Each filter keeps every row, and takes seconds.
            filters = " AND ".join(f"length(reverse(repeat(CAST(k AS VARCHAR), {1000 + n}))) > 0" for n in range(slowness))
            with background(cluster, "run", f"{compact} WHERE {filters}") as compaction:
                wait(lambda: is_running() or compaction.poll() is not None, "the compaction to start")
                is_unchanged = tables(cluster)["t"]["version"] == version
                insert = cluster.call("run", f"INSERT INTO t VALUES (-1, {slowness})", timeout=10)
                has_overlapped = is_unchanged and is_running()
                compaction.communicate(timeout=100)
            kept = rows(cluster, f"SELECT count(*) FROM t WHERE k = -1 AND v = {slowness}")
            expect(insert.returncode != 0 or kept == ["1"],
                   f"the INSERT exited with 0 and the compaction with {compaction.returncode}, and the inserted row is gone")
            return has_overlapped

        assert any(map(insert_during_a_compaction, [1, 2, 4, 8, 16])), "every compaction ended before its INSERT"
        # Either statement may give way to the other, but each must work alone.
        ok(cluster.call("run", "INSERT INTO t VALUES (-2, 7)"))
        ok(cluster.call("run", compact))
        count = rows(cluster, "SELECT count(*) FROM t WHERE k <> -1")
        expect(count == ["1500001"], f"the table should have 1500001 other rows, and has {count}")


@case
def the_jobs_of_one_statement_agree_on_a_table_that_was_empty(folder):
    """All the jobs of one statement read the same rows of a table, also if the table was empty when it began.

    See journal/bugs/empty-table-in-two-jobs.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start(env=slow_log(folder))
        cluster.ready()
        ok(cluster.call("run", "CREATE TABLE t (k BIGINT)"))
        ok(cluster.call("table", "put", "s", numbers(folder / "s.csv", 10)))
        count = "(SELECT count(*) FROM (SELECT k FROM t UNION ALL SELECT k FROM s) WHERE k > {})"
        sql = f"SELECT {count.format(100)} AS a, {count.format(101)} AS b"
        assert rows(cluster, sql) == ["0,0"]
        earlier = len(jobs(cluster))
        (folder / "slow").touch()
        with background(cluster, "run", sql, "--format", "csv") as client:
            wait(lambda: len(jobs(cluster)) > earlier, "the first job")
            os.killpg(client.pid, signal.SIGSTOP)
            assert len(jobs(cluster)) == earlier + 1, "the client was stopped too late"
            (folder / "slow").unlink()
            ok(cluster.call("run", "INSERT INTO t VALUES (1000), (1001), (1002)"))
            os.killpg(client.pid, signal.SIGCONT)
            answer = client.communicate(timeout=60)[0].split()[1:]
        expect(has_failed_cleanly(client.returncode) or answer in (["0,0"], ["3,3"]),
               f"two counts of the same rows, in one statement, are {answer}")


@case
def an_insert_leaves_a_table_with_a_column_of_nulls_readable(folder):
    """A table stays readable after an INSERT, also if it was stored from a Parquet file with a column of the null type.

    See journal/bugs/insert-into-a-column-of-nulls.md.
    """
    import pyarrow
    import pyarrow.parquet

    pyarrow.parquet.write_table(pyarrow.table({"k": [1, 2], "note": [None, None]}), folder / "t.parquet")
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "t", folder / "t.parquet"))
        assert sorted(rows(cluster, "SELECT * FROM t")) == ["1,", "2,"]
        insert = cluster.call("run", "INSERT INTO t (k) VALUES (3)")
        read = cluster.call("run", "SELECT * FROM t", "--format", "csv")
        expect(read.returncode == 0, f"the INSERT exited with {insert.returncode}, and now the table cannot be read: {last_line(read)}")
        found = sorted(read.stdout.split()[1:])
        expect(found == ["1,", "2,"] + ["3,"] * (insert.returncode == 0), f"the INSERT exited with {insert.returncode}, and the rows are {found}")


@case
def two_clients_can_create_one_table_if_it_does_not_exist(folder):
    """`CREATE TABLE IF NOT EXISTS` succeeds, also when another client creates the table at the same moment.

    See journal/bugs/concurrent-create-if-not-exists.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start(env=slow_log(folder))
        cluster.ready()
        (folder / "slow").touch()
        script = "CREATE TABLE IF NOT EXISTS t (k BIGINT); INSERT INTO t VALUES (1)"
        with background(cluster, "run", script) as first, background(cluster, "run", script) as second:
            outcomes = [(client.communicate(timeout=100)[1].strip(), client.returncode) for client in (first, second)]
        expect(all(code == 0 for _, code in outcomes), f"the two scripts ended with {outcomes}")
        (folder / "slow").unlink()
        count = rows(cluster, "SELECT count(*) FROM t")
        expect(count == ["2"], f"both scripts inserted a row and exited with 0, and the table has {count[0]}")


@case
def a_cluster_whose_tables_fill_its_disks_can_still_drop_one(folder):
    """A cluster that has filled its disks with its own saves still answers, and can drop a table to make room.

    See journal/bugs/saves-fill-the-disks.md.
    """
    with disks(folder, range(3), 40), Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "s", numbers(folder / "s.csv", 200_000)))
        ok(cluster.call("run", "CREATE TABLE t (k BIGINT, v BIGINT)"))
        def free():
            return min(shutil.disk_usage(cluster.data(n)).free for n in range(3))
        # Each insert takes under half of what is left, so none fails for lack of room.
        while free() > 48 << 10:
            count = min(200_000, free() // 24)
            if cluster.call("run", f"INSERT INTO t SELECT k, max(v) FROM s WHERE k < {count} GROUP BY k").returncode != 0:
                break
        assert free() < 28 << 20, "the inserts stopped before they had filled the disks"
        # Later jobs need only the log. Their long text stands for the many more that a scheduler would retry.
        unanswered = 0
        for _ in range(16):
            query = f"SELECT count(*) FROM s /* {'x' * 40_000} */"
            unanswered += cluster.call("run", query, "--detach", "--leader-timeout", "10s").returncode == 4
            if unanswered == 3:
                break
        dropped = cluster.call("table", "drop", "t", "--leader-timeout", "15s")
        if dropped.returncode == 0:
            return
        cluster.kill(0, 1, 2)
        cluster.start()
        again = cluster.call("table", "drop", "t", "--leader-timeout", "15s")
        raise Bug(f"with {free()} bytes free, `table drop` exits with {dropped.returncode}, and with {again.returncode} "
                  f"after every worker is restarted: {last_line(dropped)}")


@case
def a_cluster_whose_tables_fill_its_disks_still_answers_a_query(folder):
    """A cluster that has filled its disks with its own saves answers a query with a small result.

    See journal/bugs/saves-fill-the-disks.md.
    """
    with disks(folder, range(3), 40), Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "s", numbers(folder / "s.csv", 200_000)))
        ok(cluster.call("run", "CREATE TABLE t (k BIGINT, v BIGINT)"))
        for count in 200_000, 12_500:
            while cluster.call("run", f"INSERT INTO t SELECT k, max(v) FROM s WHERE k < {count} GROUP BY k").returncode == 0:
                pass
        assert shutil.disk_usage(cluster.data(0)).free > 15 << 20, "the inserts took the reserve"
        # The long text of these jobs makes the log take what the inserts have left.
        for _ in range(8):
            done = cluster.call("run", f"SELECT count(*) FROM s /* {'x' * 40_000} */")
            expect(done.returncode == 0, f"a count exits with {done.returncode}: {last_line(done)}")


@case
def a_worker_stays_within_its_cap_with_as_many_table_files_as_are_allowed(folder):
    """A worker of 64 MiB stays within its cap when it holds 66,000 table files, which docs/operations/sizing.md allows.

    See journal/bugs/start-with-many-replicas-exceeded-the-cap.md.
    """
    import pyarrow
    import pyarrow.parquet

    # Each input file has one row and a hole of 65 MiB, so it is a split of its own, and is stored as one tiny file.
    sh(f"mount -t tmpfs -o size=20T,nr_inodes=0 none {folder}")
    try:
        pyarrow.parquet.write_table(pyarrow.table({"k": [1]}), folder / "row.parquet")
        row = (folder / "row.parquet").read_bytes()
        footer = int.from_bytes(row[-8:-4], "little") + 8
        with open(folder / "sparse", "wb") as sparse:
            sparse.write(row[:-footer])
            sparse.seek(65 << 20)
            sparse.write(row[-footer:])
        (folder / "input/p=1").mkdir(parents=True)
        for n in range(66_000):
            os.link(folder / "sparse", folder / f"input/p=1/{n}.parquet")
        ok(tidewater("scans", "write", folder / "scans", "--rows", 3_000_000))
        with Cluster(folder, 1) as cluster:
            def peak_in_rollup():
                ok(cluster.call("run", tidewater("scans", "sql").stdout, "--table", f"scans={folder}/scans", "--save", "totals"))
                time.sleep(2)
                return cluster.status()[0]["peak_rss_bytes"] / 2**20

            cluster.start()
            cluster.ready()
            before = peak_in_rollup()
            assert before <= 64, f"the control took {before:.0f} MiB"
            def put():
                return cluster.call("table", "put", "t", folder / "input", timeout=400, env={**os.environ, "TMPDIR": str(folder)})
            files = 66_000
            while (done := put()).returncode == 3 and files > 6_000:
                files -= 6_000
                for n in range(files, files + 6_000):
                    (folder / f"input/p=1/{n}.parquet").unlink()
            ok(done)
            assert tables(cluster)["t"]["files"] == files, "the input files were merged, so the worker holds too few"
            cluster.kill(0)
            cluster.start()
            cluster.ready()
            after = peak_in_rollup()
            expect(after <= 64, f"the rollup takes a worker of 64 MiB to {before:.0f} MiB without the table, and to {after:.0f} MiB beside its {files} files")
    finally:
        sh(f"umount -l {folder}")


@case
def tables_can_be_read_when_the_catalog_is_full(folder):
    """A save that would overfill the catalog is refused, and queries of the tables that exist go on.

    The save that crosses the limit succeeds. From then on every job is refused with exit code 3, even a count of a small
    table, until a table is dropped. Results that are kept for a request id count too. Promise 4.1 names only a full
    queue as a reason to refuse a job.

    See journal/bugs/full-catalog.md.
    """
    with Cluster(folder, 3) as cluster:
        cluster.start()
        cluster.ready()
        ok(cluster.call("table", "put", "small", numbers(folder / "small.csv", 10)))
        for made in range(1000):
            columns = ", ".join(f"{name} BIGINT" for name in long_names(1000, 100))
            if (last := cluster.call("run", f"CREATE TABLE wide{made} ({columns})")).returncode != 0:
                break
        assert made > 0 and last.returncode in (2, 3), f"the catalog was not filled: after {made} tables, exit code {last.returncode}"
        read = cluster.call("run", "SELECT count(*) FROM small", "--format", "csv")
        expect(read.stdout.split()[1:] == ["10"], f"after {made} empty tables of 1,000 columns, a count exits with {read.returncode}: {last_line(read)}")


@case
def recover_mentions_an_insert_that_no_log_marks_as_committed(folder):
    """`recover` offers, or at least warns of, an INSERT that succeeded and that nobody waited for.

    See journal/bugs/recover-omits-an-insert.md.
    """
    def recovered_rows(name, statement):
        (folder / name).mkdir()
        with Cluster(folder / name, 3) as cluster:
            cluster.start()
            cluster.ready()
            ok(cluster.call("table", "put", "t", numbers(folder / "t.csv", 10)))
            ok(cluster.call("run", statement, "--detach"))
            wait(lambda: tables(cluster)["t"]["rows"] == 20, "the job to commit")
            cluster.kill(0, 1, 2)
        data = [word for n in range(3) for word in ("--data", cluster.data(n))]
        done = tidewater("recover", "--not-rolled-back", *data, "--output", folder / name / "rescued", "--json")
        report = json.loads(done.stdout)
        return [table["rows"] for table in report["tables"]], bool(done.returncode or report["warnings"] or report["unlisted"])

    doubled = "SELECT k, count(*) AS v FROM (SELECT k FROM t UNION ALL SELECT k + 10 FROM t) GROUP BY k"
    control = recovered_rows("save", f"CREATE OR REPLACE TABLE t AS {doubled}")
    assert 20 in control[0], f"the control, a save, was not offered: {control}"
    # A later write to a log would record the commit, and hide the bug. So there are three trials.
    for trial in range(3):
        found = recovered_rows(f"insert{trial}", "INSERT INTO t SELECT k, count(*) FROM t GROUP BY k")
        expect(20 in found[0] or found[1], f"the table had 20 rows, and `recover` exits with 0 and no warning, and offers only {found[0]}")


@case
def dropped_tables_make_room_after_a_change_of_leader(folder):
    """Once the tables that filled the catalog have been dropped, a save succeeds, also under a new leader.

    See journal/bugs/full-catalog.md.
    """
    with Cluster(folder, 3) as cluster:
        def create(table):
            columns = ", ".join(f"{name} BIGINT" for name in long_names(100, 1920))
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
def recover_succeeds_after_a_damaged_log_has_healed(folder):
    """After the loss of one machine, `recover` must exit with 0 although a survivor once had a damaged log and has long caught up.

    See journal/bugs/recover-after-a-healed-log.md.
    """
    with machines(folder, 3) as cluster:
        start(cluster)
        cluster.ready()
        for name in "abc":
            small_table(cluster, name)
        cluster.kill(0)
        log = cluster.data(0) / "log" / "log"
        contents = bytearray(log.read_bytes())
        contents[len(contents.rstrip(b"\0")) * 3 // 4] ^= 1
        log.write_bytes(contents)
        start(cluster, 0)
        wait((cluster.data(0) / "quarantine").exists, "the damage to be found")
        time.sleep(4)
        cluster.ready()
        small_table(cluster, "d")
        time.sleep(2)
        cluster.kill(0, 1, 2)
    ok(tidewater("recover", "--not-rolled-back", "--data", folder / "n1", "--data", folder / "n2", "--output", folder / "control"))
    done = tidewater("recover", "--not-rolled-back", "--data", folder / "n0", "--data", folder / "n1", "--output", folder / "rescued")
    expect((found := sorted(os.listdir(folder / "rescued" / "tables"))) == list("abcd"), f"of four tables, only {found} were exported")
    expect(done.returncode == 0, f"every table was exported, but the exit code was {done.returncode}: {done.stderr.strip()[-200:]}")


if __name__ == "__main__":
    main()
